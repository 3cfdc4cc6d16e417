//! A mirror that has deleted a group, and members whose rosters still list it.

use shardfeed_node::App;
use shardfeed_node::app::groups::{GroupState, MirrorState};
use shardfeed_node::testing::NodeIndex;

use super::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY, RIGHT_RELAY};
use super::mirror_refills::{copy_store, replace_store};
use super::mirrors::{create_mirrored_group, swap_online_device, wait_for_mirror_state};

const MIRROR: NodeIndex = LEFT_RELAY;

fn create_fixture(seed: u64) -> Fixture {
    let mut fixture = Fixture::new(seed);
    create_mirrored_group(&mut fixture, &[MIRROR]);
    fixture
}

fn set_mirrors(fixture: &mut Fixture, admin: NodeIndex, mirrors: &[NodeIndex]) {
    let mirror_ids = Vec::from_iter(mirrors.iter().map(|node| fixture.get_user_id(*node)));
    fixture.call(admin, |app, group_id| {
        app.set_mirrors(group_id, &mirror_ids)
    });
}

#[track_caller]
fn wait_for_deletion(fixture: &mut Fixture) {
    fixture.wait_for_value(None, |fixture| Some(fixture.get_view(MIRROR)?.state));
}

#[test]
fn removed_mirror_passes_nothing_from_a_stale_member_to_an_excluded_one() {
    let mut fixture = create_fixture(1);
    let [stale, excluded] = [MIRROR; 2].map(|relay| fixture.add_admin(relay));
    fixture.network.run_for(DELIVERY_TIMEOUT);
    for node in [stale, excluded] {
        fixture.network.disconnect(node, MIRROR);
    }
    fixture.call_with_user(FOUNDER, App::exclude_member, excluded);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    set_mirrors(&mut fixture, FOUNDER, &[]);
    wait_for_deletion(&mut fixture);
    let store = fixture.network.crash_node(MIRROR);
    fixture.network.start_node(MIRROR, store).unwrap();

    swap_online_device(&mut fixture, FOUNDER, stale);
    fixture.send_message(stale, "after");
    swap_online_device(&mut fixture, stale, excluded);
    assert!(fixture.get_view(MIRROR).is_none());

    fixture.call_with_user(excluded, App::add_mirror, MIRROR);
    swap_online_device(&mut fixture, excluded, stale);
    fixture.wait_for_state(MIRROR, GroupState::Joining);
    swap_online_device(&mut fixture, stale, excluded);
    swap_online_device(&mut fixture, excluded, FOUNDER);
    assert_eq!(fixture.count_logs(MIRROR), 0);
    assert_eq!(fixture.count_ciphertexts(excluded), 1);

    fixture.network.connect(excluded, MIRROR);
    set_mirrors(&mut fixture, FOUNDER, &[MIRROR]);
    wait_for_mirror_state(&mut fixture, MIRROR, MirrorState::Active);
}

#[test]
fn mirror_refuses_a_restored_admin_until_it_is_added_again() {
    let mut fixture = create_fixture(2);
    let backup = copy_store(&mut fixture, FOUNDER);
    set_mirrors(&mut fixture, FOUNDER, &[]);
    wait_for_deletion(&mut fixture);
    replace_store(&mut fixture, FOUNDER, backup);
    wait_for_mirror_state(&mut fixture, MIRROR, MirrorState::Refused);
    fixture.call_with_user(FOUNDER, App::add_mirror, MIRROR);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    wait_for_mirror_state(&mut fixture, MIRROR, MirrorState::Refused);
    set_mirrors(&mut fixture, FOUNDER, &[]);
    set_mirrors(&mut fixture, FOUNDER, &[MIRROR]);
    wait_for_mirror_state(&mut fixture, MIRROR, MirrorState::Active);
}

#[test]
fn mirror_of_an_emptied_group_refuses_an_excluded_member() {
    let mut fixture = create_fixture(5);
    let excluded = fixture.add_member(MIRROR);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.disconnect(excluded, MIRROR);
    fixture.call_with_user(FOUNDER, App::exclude_member, excluded);
    fixture.call(FOUNDER, App::leave_group);
    wait_for_deletion(&mut fixture);
    swap_online_device(&mut fixture, FOUNDER, excluded);
    fixture.call(excluded, App::list_members);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    assert!(fixture.get_view(MIRROR).is_none());
}

#[test]
fn mirror_returns_after_a_void_removal() {
    let mut fixture = create_fixture(3);
    let admin = fixture.add_admin(MIRROR);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.disconnect(FOUNDER, MIRROR);
    set_mirrors(&mut fixture, admin, &[RIGHT_RELAY]);
    wait_for_deletion(&mut fixture);
    fixture.call_with_user(FOUNDER, App::exclude_member, admin);
    fixture.network.connect(FOUNDER, MIRROR);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.call_with_user(FOUNDER, App::lift_suspensions, admin);
    wait_for_mirror_state(&mut fixture, MIRROR, MirrorState::Active);
}

#[test]
fn mirror_whose_addition_was_void_returns_by_invitation() {
    let mut fixture = Fixture::new(4);
    let admin = fixture.add_admin(MIRROR);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.disconnect(FOUNDER, MIRROR);
    set_mirrors(&mut fixture, admin, &[MIRROR]);
    fixture.wait_for_state(MIRROR, GroupState::Member);
    fixture.call_with_user(FOUNDER, App::exclude_member, admin);
    swap_online_device(&mut fixture, admin, FOUNDER);
    wait_for_deletion(&mut fixture);

    swap_online_device(&mut fixture, FOUNDER, admin);
    fixture.call(admin, App::list_members);
    swap_online_device(&mut fixture, admin, FOUNDER);
    assert!(fixture.get_view(MIRROR).is_none());
    fixture.call_with_user(FOUNDER, App::add_mirror, MIRROR);
    wait_for_mirror_state(&mut fixture, MIRROR, MirrorState::Active);
}

#[test]
fn mirror_whose_addition_was_void_returns_by_request() {
    let mut fixture = Fixture::new(4);
    let admin = fixture.add_admin(MIRROR);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.disconnect(FOUNDER, MIRROR);
    set_mirrors(&mut fixture, admin, &[MIRROR]);
    fixture.wait_for_state(MIRROR, GroupState::Member);
    fixture.call_with_user(FOUNDER, App::exclude_member, admin);
    swap_online_device(&mut fixture, admin, FOUNDER);
    wait_for_deletion(&mut fixture);
    set_mirrors(&mut fixture, FOUNDER, &[MIRROR]);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let state = fixture.get_view(MIRROR).map(|view| view.state);
    assert_eq!(state, Some(GroupState::Member), "the mirror has not joined");
}
