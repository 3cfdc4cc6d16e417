//! Recovery of groups that only the lost device held.

use shardfeed_node::App;
use shardfeed_node::app::groups::GroupState;
use shardfeed_node::app::identity::IdentitySource;
use shardfeed_node::testing::NodeIndex;

use super::devices::revoke_device;
use super::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY};

/// Disconnects the founder's device and returns one that has replaced it as the primary.
fn recover_founder(fixture: &mut Fixture) -> NodeIndex {
    let phrase = fixture.call(FOUNDER, |app, _| app.get_recovery_phrase());
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.disconnect(FOUNDER, LEFT_RELAY);
    let recovered = fixture.add_device(LEFT_RELAY, IdentitySource::Recover(phrase));
    fixture.wait_for_value(true, |fixture| {
        fixture.call(recovered, |app, _| Ok(app.is_device_linked()))
    });
    recovered
}

#[track_caller]
fn assert_stays_joining(fixture: &mut Fixture, node: NodeIndex) {
    fixture.network.run_for(DELIVERY_TIMEOUT);
    assert_eq!(fixture.get_view(node).unwrap().state, GroupState::Joining);
}

#[test]
fn one_member_group_is_usable_after_recovery_and_merges_with_a_found_device() {
    let mut fixture = Fixture::new(1);
    fixture.send_message(FOUNDER, "before");
    let recovered = recover_founder(&mut fixture);
    fixture.wait_for_state(recovered, GroupState::Member);
    fixture.send_message(recovered, "after");
    let member = fixture.add_invitee(recovered, LEFT_RELAY);
    fixture.wait_for_texts(member, &["after"]);

    fixture.network.connect(FOUNDER, LEFT_RELAY);
    fixture.assert_agreement(&[FOUNDER, recovered, member]);
    for node in [FOUNDER, recovered, member] {
        fixture.wait_for_texts(node, &["before", "after"]);
    }
}

#[test]
fn restarted_group_bars_the_revoked_device_and_its_invitee() {
    for is_revoked_first in [false, true] {
        let mut fixture = Fixture::new(2);
        let recovered = recover_founder(&mut fixture);
        if !is_revoked_first {
            fixture.wait_for_state(recovered, GroupState::Member);
        }
        revoke_device(&mut fixture, recovered, FOUNDER);
        fixture.wait_for_state(recovered, GroupState::Member);
        fixture.send_message(recovered, "after");

        let invitee = fixture.add_invitee(FOUNDER, FOUNDER);
        for node in [FOUNDER, invitee] {
            fixture.network.connect(node, recovered);
            fixture.assert_agreement(&[recovered]);
            assert_eq!(fixture.count_ciphertexts(node), 0);
        }
        fixture.wait_for_texts(recovered, &["after"]);
    }
}

#[test]
fn unused_restarted_group_keeps_a_member_that_the_keyring_missed() {
    let mut fixture = Fixture::new(5);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.disconnect(FOUNDER, LEFT_RELAY);
    let member = fixture.add_invitee(FOUNDER, FOUNDER);
    fixture.send_message(FOUNDER, "founder");
    fixture.send_message(member, "member");
    fixture.wait_for_texts(member, &["founder", "member"]);
    fixture.network.disconnect(member, FOUNDER);

    let phrase = fixture.call(FOUNDER, |app, _| app.get_recovery_phrase());
    let recovered = fixture.add_device(LEFT_RELAY, IdentitySource::Recover(phrase));
    fixture.wait_for_state(recovered, GroupState::Member);
    revoke_device(&mut fixture, recovered, FOUNDER);
    fixture.network.connect(member, LEFT_RELAY);
    fixture.assert_agreement(&[recovered, member]);
    fixture.wait_for_texts(recovered, &["founder", "member"]);
}

#[test]
fn group_with_a_withdrawn_invitation_is_not_restarted() {
    let mut fixture = Fixture::new(3);
    let invitee = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
    fixture.call_with_user(FOUNDER, App::invite_member, invitee);
    fixture.call_with_user(FOUNDER, App::exclude_member, invitee);
    let recovered = recover_founder(&mut fixture);
    assert_stays_joining(&mut fixture, recovered);
}

#[test]
fn restart_waits_until_an_offline_second_device_is_removed() {
    let mut fixture = Fixture::new(4);
    let tablet = fixture.link_device(FOUNDER, LEFT_RELAY);
    fixture.network.stop_node(tablet);
    let recovered = recover_founder(&mut fixture);
    revoke_device(&mut fixture, recovered, FOUNDER);
    assert_stays_joining(&mut fixture, recovered);
    let founder_id = fixture.call(FOUNDER, |app, _| Ok(app.get_device_id()));
    fixture.call(recovered, |app, _| {
        app.revoke_device_with_links(founder_id, true)
    });
    fixture.wait_for_state(recovered, GroupState::Member);
    fixture.send_message(recovered, "after");
    fixture.wait_for_texts(recovered, &["after"]);
}

#[test]
fn chat_of_a_revoked_device_restarts_beside_a_third_live_device() {
    for flags in 0..8 {
        let [is_primary_stale, has_laptop_joined, has_mirror] =
            [1, 2, 4].map(|flag| flags & flag != 0);
        let mut fixture = Fixture::new(22);
        let [phone, laptop] = [(); 2].map(|()| fixture.link_device(FOUNDER, LEFT_RELAY));
        let partner = fixture.network.add_device();
        fixture.disconnect_nodes(&[FOUNDER, laptop][..2 - usize::from(has_laptop_joined)]);
        let group_id = fixture.open_chat(phone, partner);
        fixture.choose_mirrors(phone, &[LEFT_RELAY][usize::from(!has_mirror)..]);
        fixture.send_message(phone, "first");
        fixture.disconnect_nodes(&[phone, laptop][..1 + usize::from(has_laptop_joined)]);
        if !is_primary_stale {
            fixture.reconnect_nodes(&[FOUNDER]);
        }
        revoke_device(&mut fixture, FOUNDER, phone);
        fixture.reconnect_nodes(&[FOUNDER][usize::from(!is_primary_stale)..]);
        assert_eq!(fixture.open_chat(FOUNDER, partner), group_id);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        let state = fixture.call(FOUNDER, |app, group_id| Ok(app.get_group(group_id)?.state));
        assert_eq!(state, GroupState::Member, "the chat does not restart");
        fixture.send_message(FOUNDER, "second");
        fixture.network.connect(partner, LEFT_RELAY);
        fixture.accept_invitation(partner);
        fixture.reconnect_nodes(&[laptop]);
        fixture.send_message(laptop, "third");
        for node in [FOUNDER, laptop, partner] {
            fixture.wait_for_value(true, |fixture| {
                let texts = fixture.list_texts(node);
                texts.contains("second")
                    && texts.contains("third")
                    && (texts.contains("first") || !has_laptop_joined)
            });
        }
    }
}

#[test]
fn restarted_chat_merges_with_an_answer_that_only_a_third_device_holds() {
    let mut fixture = Fixture::new(23);
    let [phone, laptop] = [(); 2].map(|()| fixture.link_device(FOUNDER, LEFT_RELAY));
    let partner = fixture.network.add_device();
    fixture.disconnect_nodes(&[FOUNDER]);
    fixture.open_chat(phone, partner);
    fixture.send_message(phone, "first");
    fixture.disconnect_nodes(&[phone, laptop]);
    fixture.network.connect(laptop, phone);
    fixture.network.connect(partner, phone);
    fixture.accept_invitation(partner);
    fixture.send_message(partner, "answer");
    fixture.wait_for_texts(laptop, &["first", "answer"]);
    for node in [laptop, partner] {
        fixture.network.disconnect(node, phone);
    }
    revoke_device(&mut fixture, FOUNDER, phone);
    fixture.reconnect_nodes(&[FOUNDER]);
    fixture.send_message(FOUNDER, "second");
    fixture.reconnect_nodes(&[partner, laptop]);
    fixture.assert_agreement(&[FOUNDER, laptop, partner]);
    fixture.send_message(partner, "third");
    for node in [FOUNDER, laptop, partner] {
        fixture.wait_for_texts(node, &["first", "answer", "second", "third"]);
    }
}

#[test]
fn device_hands_over_to_a_chat_that_restarted_without_it() {
    // Whether the old phone is retired or revoked, and whether the user leaves before it returns.
    for (is_retired, has_left) in [
        (Some(true), false),
        (Some(true), true),
        (None, true),
        (Some(false), false),
    ] {
        let mut fixture = Fixture::new(24);
        let partner = fixture.network.add_device();
        fixture.open_chat(FOUNDER, partner);
        fixture.send_message(FOUNDER, "first");
        let phrase = fixture.call(FOUNDER, |app, _| app.get_recovery_phrase());
        let old_id = fixture.call(FOUNDER, |app, _| Ok(app.get_device_id()));
        fixture.disconnect_nodes(&[FOUNDER]);
        let phone = fixture.add_device(LEFT_RELAY, IdentitySource::Recover(phrase));
        fixture.wait_for_state(phone, GroupState::Member);
        fixture.call(phone, |app, _| match is_retired {
            Some(true) => app.retire_device(old_id),
            Some(false) => app.revoke_device(old_id),
            None => Ok(()),
        });
        fixture.send_message(phone, "second");
        fixture.reconnect_nodes(&[partner]);
        fixture.accept_invitation(partner);
        fixture.wait_for_texts(partner, &["second"]);
        if has_left {
            fixture.call(phone, shardfeed_node::App::leave_group);
        }
        fixture.reconnect_nodes(&[]);
        fixture.reconnect_nodes(&[FOUNDER]);
        let expected = &["first", "second"][usize::from(is_retired == Some(false))..];
        for &node in &[partner, phone][..2 - usize::from(has_left)] {
            fixture.wait_for_texts(node, expected);
        }
        assert!(!fixture.list_texts(FOUNDER).contains("second"));
    }
}

#[test]
fn revoked_device_hands_over_to_a_restarted_chat_that_the_partner_never_answers() {
    let mut fixture = Fixture::new(25);
    let partner = fixture.network.add_device();
    fixture.open_chat(FOUNDER, partner);
    fixture.send_message(FOUNDER, "first");
    let phone = recover_founder(&mut fixture);
    fixture.wait_for_state(phone, GroupState::Member);
    revoke_device(&mut fixture, phone, FOUNDER);
    fixture.reconnect_nodes(&[]);
    fixture.reconnect_nodes(&[FOUNDER]);
    fixture.wait_for_texts(phone, &[]);
    let list = fixture.call(phone, |app, _| app.list_late_entries(&Default::default()));
    let entry_ids = Vec::from_iter(list.entries.iter().map(|late| late.entry.entry_id));
    fixture.call(phone, |app, _| app.keep_late_entries(&entry_ids));
    fixture.wait_for_texts(phone, &["first"]);
    fixture.reconnect_nodes(&[partner]);
    fixture.accept_invitation(partner);
    fixture.wait_for_texts(partner, &["first"]);
}
