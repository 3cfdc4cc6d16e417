//! Revocations across recoveries, and of devices with many logs.

use serde_json::json;
use shardfeed_core::tree::MAX_CUTOFFS;
use shardfeed_node::app::feed::{Audience, EntryQuery, NewEntry, PageRequest};
use shardfeed_node::app::groups::NewGroup;
use shardfeed_node::app::identity::{DeviceState, IdentitySource};
use shardfeed_node::testing::NodeIndex;

use super::fixture::{FOLLOWER, Fixture, PRIMARY, RELAY};

/// Revokes `stolen`, then recovers the user from a relay that missed the revocation.
fn recover_from_outdated_relay(fixture: &mut Fixture, stolen: NodeIndex) -> NodeIndex {
    let outdated_relay = fixture.network.add_relay();
    fixture.publish_post(stolen, "kept");
    fixture.connect_and_sync(outdated_relay, RELAY);
    fixture.network.disconnect(outdated_relay, RELAY);
    fixture.network.disconnect(stolen, RELAY);
    let stolen_id = fixture.get_device_id(stolen);
    fixture.call(PRIMARY, |app| app.revoke_device(stolen_id));
    fixture.publish_post(stolen, "hidden");
    fixture.run_sync();
    let recovered = fixture.start_recovery();
    fixture.network.stop_node(PRIMARY);
    fixture.connect_and_sync(recovered, outdated_relay);
    assert_eq!(
        fixture.get_device_state(recovered, stolen_id),
        Some(DeviceState::Live)
    );
    recovered
}

fn count_visible_entries(fixture: &mut Fixture, node: NodeIndex) -> usize {
    let (mut request, mut entry_count) = (PageRequest::default(), 0);
    loop {
        let page = fixture.call(node, |app| {
            app.list_entries(&EntryQuery::default(), &request)
        });
        entry_count += page.entries.len();
        request.after = page.next;
        if request.after.is_none() {
            return entry_count;
        }
    }
}

#[test]
fn revocation_known_to_one_node_outlives_an_outdated_recovery() {
    for informed in [FOLLOWER, RELAY] {
        let mut fixture = Fixture::new(1);
        let stolen = fixture.pair_device();
        let recovered = recover_from_outdated_relay(&mut fixture, stolen);
        fixture.network.disconnect(FOLLOWER, RELAY);
        fixture.connect_and_sync(stolen, recovered);
        fixture.network.disconnect(stolen, recovered);

        fixture.connect_and_sync(stolen, informed);
        fixture.assert_view(&[informed], &["kept"], &[]);
        assert!(!fixture.is_linked(stolen));

        fixture.connect_and_sync(recovered, informed);
        fixture.assert_view(&[informed], &["kept"], &[]);
        assert_eq!(
            fixture.list_posts(recovered, |post| !post.entry.late),
            ["kept"]
        );
        let stolen_id = fixture.get_device_id(stolen);
        assert_eq!(
            fixture.get_device_state(recovered, stolen_id),
            Some(DeviceState::Revoked)
        );
    }
}

#[test]
fn revocation_whose_signer_was_revoked_still_bars_its_target() {
    let mut fixture = Fixture::new(2);
    let stolen = fixture.pair_device();
    let member_id = fixture.call(FOLLOWER, |app| Ok(app.get_user_id()));
    let code = fixture.call(PRIMARY, |app| {
        let group_id = app.create_group(NewGroup {
            name: "group".into(),
            members_can_invite: false,
            mirror_ids: None,
        })?;
        app.invite_member(group_id, member_id)
    });
    let group_id = fixture.call(FOLLOWER, |app| app.join_group_by_code(&code));
    let [lost_id, stolen_id] = [PRIMARY, stolen].map(|node| fixture.get_device_id(node));
    let recovered = recover_from_outdated_relay(&mut fixture, stolen);
    fixture.call(recovered, |app| app.revoke_device(lost_id));
    fixture.connect_and_sync(recovered, RELAY);
    assert_eq!(
        fixture.get_device_state(recovered, stolen_id),
        Some(DeviceState::Suspended)
    );
    fixture.follow_new_user(recovered);
    fixture.send_message(FOLLOWER, group_id, "later");
    fixture.connect_and_sync(stolen, RELAY);
    fixture.assert_view(&[recovered, FOLLOWER, RELAY], &["kept"], &[]);
    assert_eq!(fixture.list_follows(stolen), []);
    assert_eq!(fixture.list_messages(stolen, group_id), [""; 0]);
    assert_eq!(fixture.list_messages(recovered, group_id), ["later"]);
}

#[test]
fn devices_linked_by_a_stolen_primary_are_revoked_only_on_request() {
    for include_linked in [false, true] {
        let mut fixture = Fixture::new(3);
        let earlier_id = fixture.link_keys(PRIMARY, 1).unwrap();
        fixture.run_sync();
        fixture.network.disconnect(PRIMARY, RELAY);
        let recovered = fixture.start_recovery();
        fixture.connect_and_sync(recovered, RELAY);
        let own_id = fixture.link_keys(recovered, 2).unwrap();
        let code = fixture.call(PRIMARY, |app| app.create_link_code());
        let later = fixture.start_device(IdentitySource::Link(code));
        let later_id = fixture.get_device_id(later);
        fixture.publish_post(later, "post");
        fixture.connect_and_sync(later, PRIMARY);
        fixture.connect_and_sync(PRIMARY, RELAY);
        assert_eq!(
            fixture.get_device_state(recovered, later_id),
            Some(DeviceState::Live)
        );

        let stolen_id = fixture.get_device_id(PRIMARY);
        fixture.call(recovered, |app| {
            app.revoke_device_with_links(stolen_id, include_linked)
        });
        let expected = if include_linked {
            DeviceState::Revoked
        } else {
            DeviceState::Suspended
        };
        assert_eq!(
            [later_id, earlier_id, own_id]
                .map(|device_id| fixture.get_device_state(recovered, device_id)),
            [expected, expected, DeviceState::Live].map(Some)
        );
    }
}

#[test]
fn revocation_preserves_more_logs_than_one_record_holds() {
    const LOG_COUNT: usize = MAX_CUTOFFS + 100;
    let mut fixture = Fixture::new(4);
    let stolen = fixture.pair_device();
    fixture.call(stolen, |app| {
        (0..LOG_COUNT).try_for_each(|index| {
            app.publish_entry(&NewEntry::new(
                Audience::Public(index.to_string()),
                &json!({}),
            ))
            .map(drop)
        })
    });
    fixture.run_sync();
    fixture.network.disconnect(stolen, RELAY);
    let stolen_id = fixture.get_device_id(stolen);
    fixture.call(PRIMARY, |app| app.revoke_device(stolen_id));
    for purpose in ["7", "new"] {
        fixture.publish_text(stolen, purpose, "hidden").unwrap();
    }
    fixture.run_sync();
    fixture.connect_and_sync(stolen, RELAY);
    for node in [PRIMARY, RELAY, FOLLOWER] {
        assert_eq!(
            count_visible_entries(&mut fixture, node),
            LOG_COUNT,
            "{node:?}"
        );
    }

    // A recovery from a follower restates the partitions on a new chain.
    let (recovered, lost_id) = (fixture.start_recovery(), fixture.get_device_id(PRIMARY));
    fixture.network.disconnect(FOLLOWER, RELAY);
    fixture.connect_and_sync(recovered, FOLLOWER);
    fixture.call(recovered, |app| app.revoke_device(lost_id));
    fixture.connect_and_sync(recovered, RELAY);
    for node in [recovered, RELAY, FOLLOWER] {
        assert_eq!(
            count_visible_entries(&mut fixture, node),
            LOG_COUNT,
            "{node:?}"
        );
    }
}

#[test]
fn group_suspends_the_target_of_a_revoked_signer_until_it_is_confirmed() {
    for is_retirement in [false, true] {
        let mut fixture = Fixture::new(6);
        // `PRIMARY` links `target` and is never revoked, so only the roster can suspend `target`.
        let [target, signer] = [(); 2].map(|()| fixture.pair_device());
        let target_id = fixture.get_device_id(target);
        let member = fixture.network.add_device();
        fixture.network.connect(member, RELAY);
        let group_id = fixture.create_group(member, &[PRIMARY, FOLLOWER]);
        let phrase = fixture.call(PRIMARY, |app| app.get_recovery_phrase());
        fixture.call(signer, |app| app.claim_primary(&phrase));
        fixture.publish_post(target, "kept");
        fixture.sync_and_disconnect(&[PRIMARY, signer, target, member, FOLLOWER]);
        let recovered = fixture.start_device(IdentitySource::Recover(phrase));
        fixture.connect_and_sync(recovered, RELAY);
        fixture.revoke_device(recovered, signer);
        fixture.call(signer, |app| match is_retirement {
            true => app.retire_device(target_id),
            false => app.revoke_device(target_id),
        });
        fixture.publish_post(target, "hidden");
        fixture.connect_and_sync(signer, member);
        fixture.network.stop_node(signer);
        assert_eq!(
            fixture.get_device_state(recovered, target_id),
            Some(DeviceState::Live)
        );

        fixture.connect_and_sync(member, RELAY);
        assert_eq!(
            fixture.get_device_state(recovered, target_id),
            Some(DeviceState::Suspended)
        );
        fixture.connect_and_sync(FOLLOWER, RELAY);
        fixture.send_message(FOLLOWER, group_id, "later");
        fixture.connect_and_sync(target, RELAY);
        assert_eq!(fixture.list_posts(FOLLOWER, |_| true), ["kept"]);
        assert_eq!(fixture.list_messages(target, group_id), [""; 0]);
        assert_eq!(fixture.list_messages(recovered, group_id), ["later"]);

        fixture.call(recovered, |app| app.confirm_device(target_id));
        fixture.run_sync();
        fixture.send_message(target, group_id, "resumed");
        fixture.run_sync();
        for node in [target, FOLLOWER] {
            assert_eq!(fixture.list_messages(node, group_id), ["later", "resumed"]);
        }
    }
}
