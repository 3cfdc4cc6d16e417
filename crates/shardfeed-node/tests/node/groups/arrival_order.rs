//! Devices reach the same state whichever member they meet first.

use shardfeed_node::App;
use shardfeed_node::app::feed::PageRequest;
use shardfeed_node::app::groups::GroupState;
use shardfeed_node::app::identity::{IdentitySource, LateKind};
use shardfeed_node::testing::NodeIndex;

use super::devices::revoke_device;
use super::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY, RIGHT_RELAY};

fn sync_pair(fixture: &mut Fixture, dialler: NodeIndex, listener: NodeIndex) {
    fixture.network.connect(dialler, listener);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.disconnect(dialler, listener);
}

/// Returns a member's primary, phone and tablet. All three are offline, and the phone has left.
fn leave_on_phone(fixture: &mut Fixture) -> [NodeIndex; 3] {
    let primary = fixture.add_member(LEFT_RELAY);
    let [phone, tablet] = [(); 2].map(|()| fixture.link_device(primary, LEFT_RELAY));
    fixture.send_message(tablet, "before");
    fixture.network.run_for(DELIVERY_TIMEOUT);
    for node in [FOUNDER, primary, phone, tablet] {
        fixture.network.disconnect(node, LEFT_RELAY);
    }
    fixture.call(phone, App::leave_group);
    [primary, phone, tablet]
}

#[test]
fn devices_and_roster_agree_on_the_departure_of_a_revoked_device() {
    // Each bit of `case` selects one meeting before the revocation.
    for case in 0..32 {
        let mut fixture = Fixture::new(case);
        let [primary, phone, tablet] = leave_on_phone(&mut fixture);
        let meetings = [
            (phone, FOUNDER),
            (phone, LEFT_RELAY),
            (tablet, FOUNDER),
            (tablet, LEFT_RELAY),
            (primary, FOUNDER),
        ];
        for (index, (dialler, listener)) in meetings.into_iter().enumerate() {
            if case >> index & 1 == 1 {
                sync_pair(&mut fixture, dialler, listener);
            }
        }
        revoke_device(&mut fixture, primary, phone);
        for node in [FOUNDER, primary, tablet] {
            fixture.network.connect(node, LEFT_RELAY);
            fixture.network.run_for(DELIVERY_TIMEOUT);
        }

        let (has_primary_notice, has_tablet_setting) =
            (case & 0b10001 == 0b10001, case & 0b1010 == 0b1010);
        let is_member = !has_primary_notice && !has_tablet_setting;
        let expected = if is_member {
            GroupState::Member
        } else {
            GroupState::Left
        };
        for node in [primary, tablet] {
            assert_eq!(
                fixture.get_view(node).unwrap().state,
                expected,
                "{case:05b} {node:?}"
            );
        }
        assert_eq!(
            fixture.list_user_ids(FOUNDER).len() == 2,
            is_member,
            "{case:05b}"
        );
        if is_member {
            fixture.send_message(tablet, "after");
            for node in [FOUNDER, tablet] {
                fixture.wait_for_texts(node, &["before", "after"]);
            }
        }
    }
}

#[test]
fn void_departure_is_listed_for_review() {
    for (listener, is_kept) in [
        (FOUNDER, true),
        (FOUNDER, false),
        (LEFT_RELAY, true),
        (LEFT_RELAY, false),
    ] {
        let mut fixture = Fixture::new(1);
        let [primary, phone, tablet] = leave_on_phone(&mut fixture);
        sync_pair(&mut fixture, phone, listener);
        revoke_device(&mut fixture, primary, phone);
        for node in [FOUNDER, primary, tablet] {
            fixture.network.connect(node, LEFT_RELAY);
            fixture.network.run_for(DELIVERY_TIMEOUT);
        }
        let list_late =
            |app: &mut App, _| Ok(app.list_late_entries(&PageRequest::default())?.entries);
        let late = fixture.call(tablet, list_late);
        assert_eq!(
            Vec::from_iter(late.iter().map(|late| late.kind)),
            [LateKind::Departure]
        );
        let decide = if is_kept {
            App::keep_late_entries
        } else {
            App::delete_late_entries
        };
        fixture.call(tablet, |app, _| decide(app, &[late[0].entry.entry_id]));
        fixture.assert_agreement(&[FOUNDER, primary, tablet][..if is_kept { 1 } else { 3 }]);
        assert!(fixture.call(primary, list_late).is_empty());
    }
}

#[test]
fn nobody_joins_through_a_party_that_its_inviter_or_primary_removed() {
    for (is_revocation, is_new_device) in
        [(false, false), (false, true), (true, false), (true, true)]
    {
        let mut fixture = Fixture::new(2);
        let removed = match is_revocation {
            true => fixture.link_device(FOUNDER, RIGHT_RELAY),
            false => fixture.add_member(RIGHT_RELAY),
        };
        fixture.start_partition();
        match is_revocation {
            true => revoke_device(&mut fixture, FOUNDER, removed),
            false => fixture.call_with_user(FOUNDER, App::exclude_member, removed),
        }
        fixture.send_message(removed, "unseen");
        let joiner = if is_new_device {
            let code = fixture.call(FOUNDER, |app, _| app.create_link_code());
            let joiner = fixture.add_device(LEFT_RELAY, IdentitySource::Link(code));
            while fixture.get_view(joiner).is_none() {
                fixture.network.run_for(std::time::Duration::from_millis(1));
            }
            fixture.network.disconnect(joiner, LEFT_RELAY);
            fixture.network.connect(joiner, RIGHT_RELAY);
            joiner
        } else {
            let joiner = fixture.add_device(RIGHT_RELAY, IdentitySource::NewUser);
            let code = fixture.call_with_user(FOUNDER, App::invite_member, joiner);
            fixture.call(joiner, |app, _| app.join_group_by_code(&code));
            joiner
        };
        fixture.network.run_for(DELIVERY_TIMEOUT);
        assert_eq!(fixture.get_view(joiner).unwrap().state, GroupState::Joining);
        fixture.end_partition();
        fixture.assert_agreement(&[FOUNDER, joiner]);
        for node in [FOUNDER, joiner] {
            fixture.wait_for_texts(node, &[]);
        }
    }
}

#[test]
fn recovered_device_does_not_join_through_a_member_that_its_user_excluded() {
    let mut fixture = Fixture::new(3);
    let excluded = fixture.add_member(RIGHT_RELAY);
    let phrase = fixture.call(FOUNDER, |app, _| app.get_recovery_phrase());
    fixture.start_partition();
    fixture.call_with_user(FOUNDER, App::exclude_member, excluded);
    sync_pair(&mut fixture, FOUNDER, LEFT_RELAY);
    fixture.end_partition();
    let recovered = fixture.add_device(LEFT_RELAY, IdentitySource::Recover(phrase));
    fixture.network.run_for(DELIVERY_TIMEOUT);
    assert_eq!(
        fixture.get_view(recovered).unwrap().state,
        GroupState::Joining
    );
    fixture.network.connect(FOUNDER, LEFT_RELAY);
    fixture.assert_agreement(&[FOUNDER, recovered]);
}

#[test]
fn admin_accepts_its_notice_before_or_after_the_demotion_of_the_signer() {
    for is_demotion_first in [false, true] {
        let mut fixture = Fixture::new(4);
        let senior = fixture.add_admin(RIGHT_RELAY);
        let junior = fixture.add_admin(if is_demotion_first {
            LEFT_RELAY
        } else {
            RIGHT_RELAY
        });
        fixture.start_partition();
        fixture.call_with_user(senior, App::exclude_member, junior);
        fixture.call_with_user(FOUNDER, App::demote_admin, senior);
        fixture.end_partition();
        fixture.wait_for_state(junior, GroupState::Excluded);
        fixture.assert_agreement(&[FOUNDER, senior]);
    }
}

#[test]
fn later_primary_stays_a_member_whichever_revocation_arrives_first() {
    for relay in [LEFT_RELAY, RIGHT_RELAY] {
        let mut fixture = Fixture::new(5);
        let member = fixture.add_member(relay);
        let laptop = fixture.link_device(FOUNDER, RIGHT_RELAY);
        let phrase = fixture.call(FOUNDER, |app, _| app.get_recovery_phrase());
        fixture.start_partition();
        revoke_device(&mut fixture, FOUNDER, laptop);
        fixture.call(laptop, |app, _| app.claim_primary(&phrase));
        revoke_device(&mut fixture, laptop, FOUNDER);
        fixture.end_partition();
        fixture.assert_agreement(&[laptop, member]);
        fixture.send_message(member, "after");
        fixture.wait_for_texts(laptop, &["after"]);
        assert_eq!(fixture.count_ciphertexts(FOUNDER), 0);
    }
}

#[test]
fn devices_accept_the_departure_of_a_retired_device() {
    let mut fixture = Fixture::new(6);
    let [primary, phone, tablet] = leave_on_phone(&mut fixture);
    sync_pair(&mut fixture, phone, FOUNDER);
    let phone_id = fixture.call(phone, |app, _| Ok(app.get_device_id()));
    fixture.call(primary, |app, _| app.retire_device(phone_id));
    sync_pair(&mut fixture, tablet, primary);
    for node in [primary, tablet] {
        fixture.network.connect(node, FOUNDER);
        fixture.wait_for_state(node, GroupState::Left);
    }
}

#[test]
fn primary_that_has_not_synced_the_group_voids_a_departure() {
    let mut fixture = Fixture::new(7);
    let primary = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
    let code = fixture.call_with_user(FOUNDER, App::invite_member, primary);
    fixture.wait_for_state(primary, GroupState::Invited);
    let phone = fixture.link_device(primary, LEFT_RELAY);
    fixture.call(primary, App::join_group);
    while fixture.get_view(primary).unwrap().state != GroupState::Member {
        fixture.network.run_for(std::time::Duration::from_millis(1));
    }
    fixture.network.disconnect(primary, LEFT_RELAY);
    fixture.call(phone, |app, _| app.join_group_by_code(&code));
    fixture.wait_for_state(phone, GroupState::Member);
    fixture.call(phone, App::leave_group);
    sync_pair(&mut fixture, phone, LEFT_RELAY);
    revoke_device(&mut fixture, primary, phone);
    fixture.network.connect(primary, LEFT_RELAY);
    fixture.assert_agreement(&[FOUNDER, primary]);
}
