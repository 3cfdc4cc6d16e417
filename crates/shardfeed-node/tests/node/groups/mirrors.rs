//! Members that are never online together.

use std::time::Duration;

use shardfeed_core::codec::encode_value;
use shardfeed_core::{Topic, UserId};
use shardfeed_node::App;
use shardfeed_node::app::AppConfig;
use shardfeed_node::app::feed::PageRequest;
use shardfeed_node::app::groups::{
    GroupState, MirrorConfig, MirrorPolicy, MirrorState, NewGroup, WaitingFor,
};
use shardfeed_node::app::identity::IdentitySource;
use shardfeed_node::testing::NodeIndex;
use shardfeed_store::AttributeOwner;

use super::devices::revoke_device;
use super::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY, RIGHT_RELAY};

const NAME: &str = "Tea growers of the upper valley";

/// Replaces the fixture's group by one that has `mirrors` and one message.
pub(super) fn create_mirrored_group(fixture: &mut Fixture, mirrors: &[NodeIndex]) {
    let mirror_ids = mirrors
        .iter()
        .map(|node| fixture.get_user_id(*node))
        .collect();
    let group = NewGroup {
        name: NAME.into(),
        members_can_invite: true,
        mirror_ids: Some(mirror_ids),
    };
    fixture.group_id = fixture.call(FOUNDER, |app, _| app.create_group(group));
    fixture.send_message(FOUNDER, "history");
}

fn create_fixture(seed: u64) -> Fixture {
    let mut fixture = Fixture::new(seed);
    create_mirrored_group(&mut fixture, &[LEFT_RELAY]);
    fixture
}

pub(super) fn add_relay(fixture: &mut Fixture, mirrors: MirrorConfig) -> NodeIndex {
    let node = fixture.network.add_node(AppConfig {
        is_relay: true,
        mirrors,
        ..AppConfig::default()
    });
    fixture.network.connect(node, LEFT_RELAY);
    node
}

/// Lets `online` finish syncing, then replaces it by `offline`.
pub(super) fn swap_online_device(fixture: &mut Fixture, online: NodeIndex, offline: NodeIndex) {
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.disconnect(online, LEFT_RELAY);
    fixture.network.connect(offline, LEFT_RELAY);
}

/// Adds a user whose root is on the relays and whose device is offline.
fn add_offline_user(fixture: &mut Fixture) -> NodeIndex {
    let node = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.disconnect(node, LEFT_RELAY);
    node
}

#[track_caller]
pub(super) fn wait_for_mirror_state(fixture: &mut Fixture, mirror: NodeIndex, state: MirrorState) {
    let mirror_id = fixture.get_user_id(mirror);
    fixture.wait_for_value(Some(state), |fixture| {
        let members = fixture.call(FOUNDER, App::list_members);
        members
            .iter()
            .find(|member| member.user_id == mirror_id)?
            .mirror_state
    });
}

#[test]
fn first_contact_needs_no_overlap() {
    let mut fixture = Fixture::new(1);
    let partner = add_offline_user(&mut fixture);
    let [mirror_id, partner_id] = [LEFT_RELAY, partner].map(|node| fixture.get_user_id(node));
    fixture.call(FOUNDER, |app, _| app.set_default_mirrors(&[mirror_id]));
    fixture.group_id = fixture.call(FOUNDER, |app, _| app.create_direct_group(partner_id, None));
    fixture.send_message(FOUNDER, "hello");
    swap_online_device(&mut fixture, FOUNDER, partner);
    fixture.wait_for_state(partner, GroupState::Invited);
    assert_eq!(fixture.get_view(partner).unwrap().mirror_ids, [mirror_id]);
    fixture.accept_invitation(partner);
    fixture.wait_for_texts(partner, &["hello"]);
    fixture.send_message(partner, "reply");
    swap_online_device(&mut fixture, partner, FOUNDER);
    fixture.wait_for_texts(FOUNDER, &["hello", "reply"]);
    let view = fixture.get_view(FOUNDER).unwrap();
    assert_eq!(
        (view.member_count, view.mirror_count, view.waiting_for),
        (2, 1, None)
    );
    assert_eq!(fixture.count_ciphertexts(LEFT_RELAY), 2);
    fixture.wait_for_texts(LEFT_RELAY, &[]);
}

#[test]
fn chat_without_a_mirror_reports_what_it_waits_for() {
    let mut fixture = Fixture::new(2);
    let invitee = add_offline_user(&mut fixture);
    fixture.call_with_user(FOUNDER, App::invite_member, invitee);
    fixture.send_message(FOUNDER, "hello");
    swap_online_device(&mut fixture, FOUNDER, invitee);
    fixture.wait_for_state(invitee, GroupState::Invited);
    fixture.call(invitee, App::join_group);
    let list_reasons = |fixture: &mut Fixture| {
        fixture.network.run_for(DELIVERY_TIMEOUT);
        [FOUNDER, invitee].map(|node| fixture.get_view(node).unwrap().waiting_for)
    };
    assert_eq!(
        list_reasons(&mut fixture),
        [Some(WaitingFor::Delivery), Some(WaitingFor::Admission)]
    );
    assert_eq!(fixture.count_logs(LEFT_RELAY), 0);
    fixture.network.connect(FOUNDER, LEFT_RELAY);
    assert_eq!(list_reasons(&mut fixture), [None; 2]);
}

#[test]
fn new_epoch_is_readable_on_the_first_visit_and_not_to_the_excluded() {
    check_exclusion_without_overlap(40);
}

#[test]
#[ignore = "runs 1,000 nodes for several minutes"]
fn exclusion_in_a_group_of_1000_needs_no_overlap() {
    check_exclusion_without_overlap(1_000);
}

fn check_exclusion_without_overlap(member_count: usize) {
    let mut fixture = create_fixture(3);
    let [inviter, excluded] = [LEFT_RELAY; 2].map(|relay| fixture.add_member(relay));
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.disconnect(FOUNDER, LEFT_RELAY);
    let members = Vec::from_iter((0..member_count).map(|_| {
        let member = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
        fixture.network.run_for(Duration::from_secs(2));
        fixture.network.disconnect(member, LEFT_RELAY);
        fixture.call_with_user(inviter, App::invite_member, member);
        member
    }));
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.disconnect(inviter, LEFT_RELAY);
    for &member in &members {
        fixture.network.connect(member, LEFT_RELAY);
        fixture.accept_invitation(member);
        fixture.wait_for_value(None, |fixture| {
            fixture.get_view(member).unwrap().waiting_for
        });
        fixture.network.disconnect(member, LEFT_RELAY);
    }
    let reader = members[0];
    // Only the mirror knows the devices of this invitee when the epoch starts.
    let invitee = add_offline_user(&mut fixture);
    fixture.network.connect(inviter, LEFT_RELAY);
    fixture.call_with_user(inviter, App::invite_member, invitee);
    // The founder excludes before it has heard of the others.
    swap_online_device(&mut fixture, inviter, FOUNDER);
    fixture.call_with_user(FOUNDER, App::exclude_member, excluded);
    fixture.send_message(FOUNDER, "after");
    swap_online_device(&mut fixture, FOUNDER, reader);
    fixture.wait_for_texts(reader, &["history", "after"]);
    swap_online_device(&mut fixture, reader, invitee);
    fixture.accept_invitation(invitee);
    fixture.wait_for_texts(invitee, &["history", "after"]);
    swap_online_device(&mut fixture, invitee, excluded);
    fixture.wait_for_state(excluded, GroupState::Excluded);
    assert_eq!(fixture.count_ciphertexts(excluded), 1);
    fixture.network.disconnect(excluded, LEFT_RELAY);
    for &member in members[1..].iter().rev().step_by(member_count / 40) {
        fixture.network.connect(member, LEFT_RELAY);
        fixture.wait_for_texts(member, &["history", "after"]);
        fixture.network.disconnect(member, LEFT_RELAY);
    }
    fixture.wait_for_texts(LEFT_RELAY, &[]);
}

#[test]
fn recovered_user_reads_the_epochs_from_before_and_after_the_loss() {
    let mut fixture = create_fixture(4);
    let [member, excluded] = [LEFT_RELAY; 2].map(|relay| fixture.add_member(relay));
    let phrase = fixture.call(member, |app, _| app.get_recovery_phrase());
    fixture.network.run_for(DELIVERY_TIMEOUT);
    for node in [member, excluded] {
        fixture.network.disconnect(node, LEFT_RELAY);
    }
    fixture.call_with_user(FOUNDER, App::exclude_member, excluded);
    fixture.send_message(FOUNDER, "after");
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.disconnect(FOUNDER, LEFT_RELAY);
    let recovered = fixture.add_device(LEFT_RELAY, IdentitySource::Recover(phrase));
    fixture.wait_for_texts(recovered, &["history", "after"]);
    revoke_device(&mut fixture, recovered, member);
    fixture.send_message(recovered, "recovered");
    swap_online_device(&mut fixture, recovered, FOUNDER);
    fixture.wait_for_texts(FOUNDER, &["history", "after", "recovered"]);
    swap_online_device(&mut fixture, FOUNDER, member);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    assert_eq!(fixture.count_ciphertexts(member), 1);
}

#[test]
fn device_that_no_package_names_requests_the_secret() {
    let mut fixture = create_fixture(5);
    let member = fixture.network.add_device();
    let code = fixture.call_with_user(FOUNDER, App::invite_member, member);
    swap_online_device(&mut fixture, FOUNDER, member);
    fixture.call(member, |app, _| app.join_group_by_code(&code));
    fixture.wait_for_value(1, |fixture| fixture.count_ciphertexts(member));
    assert_eq!(
        fixture.get_view(member).unwrap().waiting_for,
        Some(WaitingFor::Key)
    );
    fixture.send_message(member, "while waiting");
    for (online, offline) in [(member, FOUNDER), (FOUNDER, member)] {
        swap_online_device(&mut fixture, online, offline);
        fixture.wait_for_texts(offline, &["history", "while waiting"]);
    }
}

#[test]
fn read_state_and_history_reach_a_laptop_that_is_never_on_with_the_phone() {
    let mut fixture = create_fixture(6);
    let phone = fixture.add_member(LEFT_RELAY);
    let mirror_id = fixture.get_user_id(LEFT_RELAY);
    fixture.call(phone, |app, _| app.set_default_mirrors(&[mirror_id]));
    fixture.send_message(FOUNDER, "welcome");
    fixture.wait_for_texts(phone, &["history", "welcome"]);
    fixture.call(phone, App::mark_read);
    let laptop = fixture.link_device(phone, LEFT_RELAY);
    let count_unread = |fixture: &mut Fixture| -> u64 {
        let list = fixture.call(laptop, |app, _| app.list_unread(&PageRequest::default()));
        list.groups.iter().map(|group| group.unread_count).sum()
    };
    fixture.wait_for_texts(laptop, &["history", "welcome"]);
    fixture.wait_for_value(0, count_unread);
    fixture.network.disconnect(laptop, LEFT_RELAY);

    fixture.send_message(FOUNDER, "read");
    fixture.wait_for_texts(phone, &["history", "welcome", "read"]);
    fixture.call(phone, App::mark_read);
    fixture.send_message(FOUNDER, "unread");
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.disconnect(FOUNDER, LEFT_RELAY);
    swap_online_device(&mut fixture, phone, laptop);
    fixture.wait_for_texts(laptop, &["history", "welcome", "read", "unread"]);
    fixture.wait_for_value(1, count_unread);
    let default = fixture.call(laptop, |app, _| app.get_default_mirrors());
    assert_eq!(default.mirror_ids, [mirror_id]);
}

#[test]
fn group_loses_nothing_when_one_of_two_mirrors_is_lost() {
    let mut fixture = Fixture::new(7);
    let second = add_relay(&mut fixture, MirrorConfig::default());
    create_mirrored_group(&mut fixture, &[RIGHT_RELAY, second]);
    let [member, excluded] = [LEFT_RELAY; 2].map(|relay| fixture.add_member(relay));
    fixture.network.run_for(DELIVERY_TIMEOUT);
    // The second mirror gets the new epoch and its package from the first.
    for node in [member, excluded, second] {
        fixture.network.disconnect(node, LEFT_RELAY);
    }
    fixture.call_with_user(FOUNDER, App::exclude_member, excluded);
    fixture.send_message(FOUNDER, "after");
    swap_online_device(&mut fixture, FOUNDER, second);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.stop_node(RIGHT_RELAY);
    fixture.network.connect(member, LEFT_RELAY);
    fixture.wait_for_texts(member, &["history", "after"]);
}

#[test]
fn replaced_mirror_deletes_the_group_and_gets_nothing_more() {
    let mut fixture = create_fixture(8);
    wait_for_mirror_state(&mut fixture, LEFT_RELAY, MirrorState::Active);
    let mirror_ids: [Vec<UserId>; 2] =
        [RIGHT_RELAY, LEFT_RELAY].map(|node| vec![fixture.get_user_id(node)]);
    fixture.call(FOUNDER, |app, group_id| {
        app.set_mirrors(group_id, &mirror_ids[0])
    });
    fixture.send_message(FOUNDER, "after");
    fixture.wait_for_value([0, 2], |fixture| {
        [LEFT_RELAY, RIGHT_RELAY].map(|node| fixture.count_ciphertexts(node))
    });
    assert_eq!(fixture.count_logs(LEFT_RELAY), 0);
    fixture.call(FOUNDER, |app, group_id| {
        app.set_mirrors(group_id, &mirror_ids[1])
    });
    fixture.wait_for_value([2, 0], |fixture| {
        [LEFT_RELAY, RIGHT_RELAY].map(|node| fixture.count_ciphertexts(node))
    });
}

#[test]
fn member_list_shows_each_state_of_a_mirror() {
    let mut fixture = Fixture::new(9);
    let config = MirrorConfig {
        policy: MirrorPolicy::Manual,
        quota_bytes: 50_000,
    };
    let mirror = add_relay(&mut fixture, config);
    create_mirrored_group(&mut fixture, &[mirror]);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    wait_for_mirror_state(&mut fixture, mirror, MirrorState::Pending);
    assert_eq!(fixture.count_logs(mirror), 0);
    fixture.accept_invitation(mirror);
    wait_for_mirror_state(&mut fixture, mirror, MirrorState::Active);
    fixture.network.disconnect(mirror, LEFT_RELAY);
    wait_for_mirror_state(&mut fixture, mirror, MirrorState::Unreachable);
    fixture.network.connect(mirror, LEFT_RELAY);
    fixture.send_message(FOUNDER, &"x".repeat(50_000));
    wait_for_mirror_state(&mut fixture, mirror, MirrorState::Full);
    fixture.send_message(FOUNDER, "refused");
    fixture.network.run_for(DELIVERY_TIMEOUT);
    assert_eq!(fixture.count_ciphertexts(mirror), 2);
    assert_eq!(
        fixture.get_view(FOUNDER).unwrap().waiting_for,
        Some(WaitingFor::Delivery)
    );
    create_mirrored_group(&mut fixture, &[mirror]);
    wait_for_mirror_state(&mut fixture, mirror, MirrorState::Full);
}

#[test]
fn mirror_learns_no_name_by_request_or_by_invitation() {
    let mut fixture = create_fixture(10);
    let desktop = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
    fixture.call_with_user(FOUNDER, App::add_mirror, desktop);
    fixture.accept_invitation(desktop);
    for node in [LEFT_RELAY, desktop] {
        fixture.wait_for_value(1, |fixture| fixture.count_ciphertexts(node));
        assert_eq!(fixture.get_view(node).unwrap().name, "");
        let records = fixture.call(node, |app, group_id| {
            Ok(app
                .get_store()
                .list_records(AttributeOwner::Topic(Topic::Group(group_id)), &[])?)
        });
        let bytes = encode_value(&records);
        assert!(
            !records.is_empty()
                && !bytes
                    .windows(NAME.len())
                    .any(|window| window == NAME.as_bytes())
        );
    }
}

#[test]
#[should_panic(expected = "the mirror keeps superseded read marks")]
fn mirror_prunes_superseded_read_marks() {
    const MESSAGE_COUNT: u64 = 40;
    let mut fixture = Fixture::new(6);
    let phone = fixture.add_member(LEFT_RELAY);
    let mirror_id = fixture.get_user_id(LEFT_RELAY);
    fixture.call(phone, |app, _| app.set_default_mirrors(&[mirror_id]));
    fixture.link_device(phone, LEFT_RELAY);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    // The group has no mirror, so its messages do not count.
    let count_entries =
        |fixture: &mut Fixture| fixture.network.get_store(LEFT_RELAY).count_entries();
    let initial_count = count_entries(&mut fixture);
    for _ in 0..MESSAGE_COUNT {
        fixture.send_message(FOUNDER, "message");
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.call(phone, App::mark_read);
    }
    fixture.network.run_for(24 * 60 * DELIVERY_TIMEOUT);
    assert_eq!(fixture.count_ciphertexts(LEFT_RELAY), 0);
    let mark_count = count_entries(&mut fixture) - initial_count;
    assert!(
        mark_count < MESSAGE_COUNT / 2,
        "the mirror keeps superseded read marks: {mark_count}"
    );
}
