//! An invite code admits its invitee while the inviter is offline.

use shardfeed_core::Topic;
use shardfeed_node::App;
use shardfeed_node::app::groups::GroupState;
use shardfeed_node::app::identity::IdentitySource;
use shardfeed_node::testing::NodeIndex;
use shardfeed_store::{LogKind, Scope};

use super::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY};

/// Enters the code that the offline `inviter` issues to `invitee`.
fn enter_new_code(fixture: &mut Fixture, inviter: NodeIndex, invitee: NodeIndex) {
    let code = fixture.call_with_user(inviter, App::invite_member, invitee);
    fixture.call(invitee, |app, _| app.join_group_by_code(&code));
}

fn restart_node(fixture: &mut Fixture, node: NodeIndex) {
    let store = fixture.network.stop_node(node);
    fixture.network.start_node(node, store).unwrap();
}

/// Returns a member and an offline user that has entered a code before the proof of its exclusion.
fn enter_code_before_removal_proof(fixture: &mut Fixture) -> [NodeIndex; 2] {
    let [member, user] = [LEFT_RELAY; 2].map(|relay| fixture.add_member(relay));
    fixture.disconnect_nodes(&[user]);
    fixture.call_with_user(FOUNDER, App::exclude_member, user);
    fixture.disconnect_nodes(&[FOUNDER]);
    enter_new_code(fixture, FOUNDER, user);
    [member, user]
}

/// Returns an offline member that lacks an exclusion, and the excluded user, which has its removal proof.
fn exclude_without_member(fixture: &mut Fixture) -> [NodeIndex; 2] {
    let [member, user] = [LEFT_RELAY; 2].map(|relay| fixture.add_member(relay));
    fixture.disconnect_nodes(&[member]);
    fixture.call_with_user(FOUNDER, App::exclude_member, user);
    fixture.wait_for_state(user, GroupState::Excluded);
    fixture.disconnect_nodes(&[FOUNDER]);
    [member, user]
}

/// Asserts that `user` joins through `member`, and that the founder agrees when it returns.
#[track_caller]
fn assert_admission(fixture: &mut Fixture, member: NodeIndex, user: NodeIndex) {
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.wait_for_state(user, GroupState::Member);
    fixture.send_message(member, "member");
    fixture.send_message(user, "user");
    for node in [member, user] {
        fixture.wait_for_texts(node, &["member", "user"]);
    }
    fixture.reconnect_nodes(&[FOUNDER]);
    fixture.assert_agreement(&[FOUNDER, member, user]);
    for node in [FOUNDER, member, user] {
        fixture.wait_for_texts(node, &["member", "user"]);
        assert!(fixture.list_late_texts(node).is_empty());
    }
}

#[test]
fn code_that_precedes_the_exclusion_removal_proof_admits() {
    for is_restarted in [false, true] {
        let mut fixture = Fixture::new(1);
        let [member, user] = enter_code_before_removal_proof(&mut fixture);
        if is_restarted {
            restart_node(&mut fixture, user);
        }
        fixture.reconnect_nodes(&[user]);
        assert_admission(&mut fixture, member, user);
    }
}

#[test]
fn departure_cancels_a_code_that_precedes_the_exclusion_removal_proof() {
    let mut fixture = Fixture::new(2);
    let [member, user] = enter_code_before_removal_proof(&mut fixture);
    fixture.call(user, App::leave_group);
    fixture.reconnect_nodes(&[user]);
    fixture.reconnect_nodes(&[FOUNDER]);
    fixture.assert_agreement(&[FOUNDER, member]);
    fixture.wait_for_state(user, GroupState::Left);
}

#[test]
fn code_of_a_second_inviter_admits_a_joiner_that_was_excluded() {
    let mut fixture = Fixture::new(3);
    let member = fixture.add_member(LEFT_RELAY);
    let user = fixture.network.add_device();
    enter_new_code(&mut fixture, member, user);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.call_with_user(FOUNDER, App::exclude_member, user);
    fixture.disconnect_nodes(&[FOUNDER]);
    enter_new_code(&mut fixture, FOUNDER, user);
    fixture.reconnect_nodes(&[user]);
    assert_admission(&mut fixture, member, user);
}

#[test]
fn excluded_user_rejoins_through_a_member_that_lacks_the_exclusion() {
    for seed in 0..8 {
        let mut fixture = Fixture::new(seed);
        let [member, user] = exclude_without_member(&mut fixture);
        enter_new_code(&mut fixture, FOUNDER, user);
        if seed % 2 == 1 {
            restart_node(&mut fixture, user);
        }
        fixture.reconnect_nodes(&[member]);
        assert_admission(&mut fixture, member, user);
    }
}

#[test]
fn second_exclusion_ends_an_admission_through_a_stale_member() {
    let mut fixture = Fixture::new(5);
    let [member, user] = exclude_without_member(&mut fixture);
    enter_new_code(&mut fixture, FOUNDER, user);
    fixture.call_with_user(FOUNDER, App::exclude_member, user);
    fixture.reconnect_nodes(&[member]);
    fixture.reconnect_nodes(&[FOUNDER]);
    fixture.assert_agreement(&[FOUNDER, member]);
    fixture.wait_for_state(user, GroupState::Excluded);
}

#[test]
fn second_device_joins_with_the_invitation_from_the_keyring() {
    let mut fixture = Fixture::new(6);
    let member = fixture.add_member(LEFT_RELAY);
    let phone = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
    let code = fixture.call(phone, |app, _| app.create_link_code());
    let tablet = fixture.add_device(LEFT_RELAY, IdentitySource::Link(code));
    fixture.disconnect_nodes(&[FOUNDER, member, phone]);
    enter_new_code(&mut fixture, FOUNDER, tablet);
    fixture.disconnect_nodes(&[tablet]);
    fixture.reconnect_nodes(&[phone, member]);
    assert_admission(&mut fixture, member, phone);
}

/// Returns the sequence and the size of the last entry in the only keyring log of the user of `node`.
fn measure_keyring_head(fixture: &mut Fixture, node: NodeIndex) -> (u64, usize) {
    fixture.call(node, |app, _| {
        let (topic, store) = (Topic::User(app.get_user_id()), app.get_store());
        let logs = store.list_logs_of_kind(&topic, LogKind::Public)?;
        let log = logs
            .iter()
            .find(|log| log.scope == Scope::Complete)
            .unwrap();
        let entry = store.get_entry(log.key, log.head.sequence)?.unwrap();
        Ok((log.head.sequence, entry.payload.len()))
    })
}

#[test]
fn acceptance_and_follow_have_keyring_entries_of_equal_size() {
    let mut fixture = Fixture::new(7);
    fixture.link_device(FOUNDER, LEFT_RELAY);
    let (user, founder_id) = (fixture.network.add_device(), fixture.get_user_id(FOUNDER));
    fixture.call(user, |app, _| app.follow_user(founder_id, None));
    let (sequence, byte_count) = measure_keyring_head(&mut fixture, user);
    enter_new_code(&mut fixture, FOUNDER, user);
    assert_eq!(
        measure_keyring_head(&mut fixture, user),
        (sequence + 1, byte_count)
    );
}

#[test]
fn signer_of_a_repeated_invitation_reports_a_void_addition() {
    for is_confirmed in [false, true] {
        let mut fixture = Fixture::new(8);
        let (admin, inviter) = (
            fixture.add_admin(LEFT_RELAY),
            fixture.add_member(LEFT_RELAY),
        );
        let user = fixture.network.add_device();
        fixture.disconnect_nodes(&[FOUNDER, inviter]);
        fixture.call_with_user(inviter, App::invite_member, user);
        fixture.call(inviter, App::leave_group);
        fixture.reconnect_nodes(&[inviter]);
        fixture.disconnect_nodes(&[inviter]);
        fixture.reconnect_nodes(&[user]);
        fixture.wait_for_state(user, GroupState::Invited);
        fixture.call_with_user(FOUNDER, App::exclude_member, inviter);
        fixture.reconnect_nodes(&[FOUNDER]);
        fixture.call(user, App::join_group);
        fixture.wait_for_state(user, GroupState::Excluded);
        assert!(fixture.get_view(user).unwrap().awaits_confirmation);
        if is_confirmed {
            fixture.call_with_user(FOUNDER, App::invite_member, user);
            fixture.assert_agreement(&[FOUNDER, admin, user]);
        } else {
            fixture.assert_agreement(&[FOUNDER, admin]);
            assert_eq!(fixture.get_view(user).unwrap().epoch_id, None);
        }
    }
}

#[test]
fn rejoin_after_a_purge_marks_no_earlier_message_as_late() {
    for is_restarted in [false, true] {
        let mut fixture = Fixture::new(9);
        let [member, user] = [LEFT_RELAY; 2].map(|relay| fixture.add_member(relay));
        fixture.send_message(user, "early");
        fixture.disconnect_nodes(&[member]);
        fixture.call_with_user(FOUNDER, App::exclude_member, user);
        fixture.wait_for_state(user, GroupState::Excluded);
        fixture.call(user, App::leave_and_delete_group);
        fixture.wait_for_value(0, |fixture| fixture.count_ciphertexts(user));
        fixture.disconnect_nodes(&[FOUNDER]);
        if is_restarted {
            restart_node(&mut fixture, user);
        }
        enter_new_code(&mut fixture, FOUNDER, user);
        fixture.reconnect_nodes(&[member]);
        fixture.wait_for_state(user, GroupState::Member);
        for node in [member, user] {
            fixture.wait_for_texts(node, &["early"]);
            assert_eq!(fixture.list_late_texts(node), [""; 0]);
        }
    }
}

#[test]
fn record_of_an_exclusion_keeps_the_messages_that_its_device_lacks() {
    let mut fixture = Fixture::new(10);
    let [member, phone] = [LEFT_RELAY; 2].map(|relay| fixture.add_member(relay));
    let tablet = fixture.link_device(phone, LEFT_RELAY);
    fixture.disconnect_nodes(&[tablet]);
    fixture.send_message(phone, "early");
    fixture.disconnect_nodes(&[phone, member]);
    fixture.call_with_user(FOUNDER, App::exclude_member, phone);
    fixture.reconnect_nodes(&[tablet]);
    fixture.wait_for_state(tablet, GroupState::Excluded);
    fixture.disconnect_nodes(&[FOUNDER]);
    fixture.reconnect_nodes(&[member]);
    fixture.network.run_for(4 * DELIVERY_TIMEOUT);
    assert_eq!(fixture.list_user_ids(member).len(), 2);
    assert_eq!(fixture.list_late_texts(member), [""; 0]);
}

/// Returns an offline member that holds only the exclusion of a user, and that user, which holds
/// only the envelope of its next invitation. The founder is offline.
fn deliver_envelope_before_removal_proof(fixture: &mut Fixture) -> [NodeIndex; 2] {
    let [member, user] = [LEFT_RELAY; 2].map(|relay| fixture.add_member(relay));
    fixture.disconnect_nodes(&[user]);
    fixture.call_with_user(FOUNDER, App::exclude_member, user);
    fixture.disconnect_nodes(&[member]);
    fixture.call_with_user(FOUNDER, App::invite_member, user);
    fixture.disconnect_nodes(&[FOUNDER]);
    fixture.reconnect_nodes(&[user]);
    assert_eq!(fixture.get_view(user).unwrap().state, GroupState::Member);
    [member, user]
}

#[test]
fn envelope_that_precedes_the_exclusion_removal_proof_invites() {
    for is_restarted in [false, true] {
        let mut fixture = Fixture::new(11);
        let [member, user] = deliver_envelope_before_removal_proof(&mut fixture);
        if is_restarted {
            restart_node(&mut fixture, user);
        }
        fixture.reconnect_nodes(&[member]);
        fixture.accept_invitation(user);
        assert_admission(&mut fixture, member, user);
    }
}

#[test]
fn departure_dismisses_an_envelope_that_precedes_the_exclusion_removal_proof() {
    let mut fixture = Fixture::new(12);
    let [member, user] = deliver_envelope_before_removal_proof(&mut fixture);
    fixture.call(user, App::leave_group);
    fixture.reconnect_nodes(&[member]);
    assert_eq!(fixture.get_view(user).unwrap().state, GroupState::Left);
}

#[test]
fn envelope_that_precedes_the_departure_of_another_device_invites() {
    for has_setting in [false, true] {
        let mut fixture = Fixture::new(13);
        let [member, phone] = [LEFT_RELAY; 2].map(|relay| fixture.add_member(relay));
        let tablet = fixture.link_device(phone, LEFT_RELAY);
        fixture.disconnect_nodes(&[tablet]);
        fixture.call(phone, App::leave_group);
        fixture.disconnect_nodes(&[phone]);
        fixture.call_with_user(FOUNDER, App::invite_member, phone);
        fixture.disconnect_nodes(&[FOUNDER, member]);
        fixture.reconnect_nodes(&[tablet]);
        if has_setting {
            fixture.network.disconnect(tablet, LEFT_RELAY);
            fixture.network.connect(tablet, phone);
            fixture.network.run_for(DELIVERY_TIMEOUT);
            fixture.network.disconnect(tablet, phone);
            fixture.network.connect(tablet, LEFT_RELAY);
        }
        fixture.reconnect_nodes(&[member]);
        fixture.accept_invitation(tablet);
        assert_admission(&mut fixture, member, tablet);
    }
}
