//! A mirror that comes back with an old disk. Nobody lists the members, which would ask the mirror.

use std::time::Duration;

use shardfeed_node::App;
use shardfeed_node::app::groups::{MirrorConfig, MirrorState};
use shardfeed_node::app::identity::IdentitySource;
use shardfeed_node::testing::NodeIndex;
use shardfeed_store::Store;

use super::files::{PHOTO_BYTES, Visibility};
use super::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY, RIGHT_RELAY};
use super::mirrors::{add_relay, create_mirrored_group, swap_online_device, wait_for_mirror_state};

/// The copy has no files, and its node cannot detect the rollback.
pub(super) fn copy_store(fixture: &mut Fixture, node: NodeIndex) -> Store {
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.get_store(node).copy_to_memory().unwrap()
}

pub(super) fn replace_store(fixture: &mut Fixture, node: NodeIndex, store: Store) {
    fixture.network.stop_node(node);
    fixture.network.start_node(node, store).unwrap();
}

#[test]
fn any_member_refills_the_messages_keys_and_files_of_another() {
    for (mirror, has_group) in [
        (LEFT_RELAY, false),
        (LEFT_RELAY, true),
        (RIGHT_RELAY, false),
        (RIGHT_RELAY, true),
    ] {
        let fixture = &mut Fixture::new(1);
        let empty_backup = copy_store(fixture, mirror);
        create_mirrored_group(fixture, &[mirror]);
        let [holder, reader, excluded] = [LEFT_RELAY; 3].map(|relay| fixture.add_member(relay));
        let later_backup = copy_store(fixture, mirror);
        fixture.network.disconnect(reader, LEFT_RELAY);
        fixture.call_with_user(FOUNDER, App::exclude_member, excluded);
        let files = Vec::from_iter(
            (0..10).map(|index| fixture.attach_file(FOUNDER, Visibility::Group, 40_000 + index)),
        );
        files
            .iter()
            .for_each(|file| fixture.assert_readable(holder, file));
        fixture.network.run_for(DELIVERY_TIMEOUT);
        for member in [FOUNDER, holder] {
            fixture.network.disconnect(member, LEFT_RELAY);
        }
        replace_store(
            fixture,
            mirror,
            if has_group {
                later_backup
            } else {
                empty_backup
            },
        );
        let store = fixture.network.crash_node(holder);
        fixture.network.start_node(holder, store).unwrap();

        fixture.network.connect(holder, LEFT_RELAY);
        swap_online_device(fixture, holder, reader);
        files
            .iter()
            .for_each(|file| fixture.assert_readable(reader, file));
    }
}

#[test]
fn connected_member_refills_a_mirror_two_relays_away_and_shows_it_as_pending_meanwhile() {
    let fixture = &mut Fixture::new(2);
    let mirror = fixture.network.add_relay();
    fixture.network.connect(mirror, RIGHT_RELAY);
    let backup = copy_store(fixture, mirror);
    create_mirrored_group(fixture, &[mirror]);
    let file = fixture.attach_file(FOUNDER, Visibility::Group, PHOTO_BYTES);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.limit_link(FOUNDER, 64);
    replace_store(fixture, mirror, backup);
    fixture.wait_for_value(true, |fixture| fixture.get_file_bytes(mirror) > 0);
    assert_eq!(fixture.read_stored_elsewhere(FOUNDER, &file), Some(false));
    for state in [MirrorState::Pending, MirrorState::Active] {
        wait_for_mirror_state(fixture, mirror, state);
    }
    assert_eq!(fixture.read_stored_elsewhere(FOUNDER, &file), Some(true));
}

#[test]
fn returning_member_asks_a_mirror_that_no_relay_lists() {
    let fixture = &mut Fixture::new(3);
    let desktop = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
    fixture.call_with_user(FOUNDER, App::add_mirror, desktop);
    fixture.accept_invitation(desktop);
    fixture.attach_file(FOUNDER, Visibility::Group, PHOTO_BYTES);
    let backup = copy_store(fixture, desktop);
    fixture.network.disconnect(FOUNDER, LEFT_RELAY);
    replace_store(fixture, desktop, backup);
    fixture.network.run_for(Duration::from_secs(600));
    fixture.network.connect(FOUNDER, LEFT_RELAY);
    fixture.wait_for_value(true, |fixture| {
        fixture.get_file_bytes(desktop) > PHOTO_BYTES as u64
    });
}

/// Runs `event`, and returns how many service circuits each of `members` opens because of it.
fn count_audits<const COUNT: usize>(
    fixture: &mut Fixture,
    members: [NodeIndex; COUNT],
    event: impl FnOnce(&mut Fixture),
) -> [u64; COUNT] {
    let count_circuits = |fixture: &Fixture, member| {
        let traffic = fixture.network.get_engine(member).get_traffic();
        traffic.service_circuit_count
    };
    let initial_counts = members.map(|member| (member, count_circuits(fixture, member)));
    event(fixture);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    initial_counts.map(|(member, count)| count_circuits(fixture, member) - count)
}

fn restart_after_crash(fixture: &mut Fixture, node: NodeIndex) {
    let store = fixture.network.crash_node(node);
    fixture.network.start_node(node, store).unwrap();
}

#[test]
fn members_ask_once_after_a_rollback_of_the_mirror_and_not_after_a_restart() {
    for is_remote in [false, true] {
        let fixture = &mut Fixture::new(4);
        let mirror = if is_remote {
            add_relay(fixture, MirrorConfig::default())
        } else {
            LEFT_RELAY
        };
        create_mirrored_group(fixture, &[mirror]);
        let members = [LEFT_RELAY; 24].map(|relay| fixture.add_member(relay));
        fixture.network.run_for(DELIVERY_TIMEOUT);
        for member in members {
            let store = fixture.network.stop_node(member);
            fixture.network.start_node(member, store).unwrap();
        }
        assert_eq!(count_audits(fixture, members, |_| {}), [0; 24]);
        for _ in 0..2 {
            fixture.send_message(members[0], "no audit covers this");
            let counts = count_audits(fixture, members, |fixture| {
                restart_after_crash(fixture, mirror)
            });
            assert_eq!(counts, [0; 24]);
        }

        let backup = copy_store(fixture, mirror);
        // Listing the members asks the mirror, so the backup lacks these answers.
        for member in members {
            fixture.call(member, |app, group_id| app.list_members(group_id));
        }
        fixture.network.run_for(DELIVERY_TIMEOUT);
        let counts = count_audits(fixture, members, |fixture| {
            replace_store(fixture, mirror, backup)
        });
        assert_eq!(counts, [1; 24]);
    }
}

#[test]
fn holder_refills_a_restored_mirror_although_its_relay_forges_the_history() {
    let fixture = &mut Fixture::new(7);
    create_mirrored_group(fixture, &[RIGHT_RELAY]);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let backup = copy_store(fixture, RIGHT_RELAY);
    fixture.attach_file(FOUNDER, Visibility::Group, PHOTO_BYTES);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    // Listing the members asks the mirror, so the last complete audit covers the file.
    fixture.call(FOUNDER, |app, group_id| app.list_members(group_id));
    fixture.network.run_for(DELIVERY_TIMEOUT);
    assert!(fixture.get_file_bytes(RIGHT_RELAY) > PHOTO_BYTES as u64);

    fixture.network.disconnect(FOUNDER, LEFT_RELAY);
    replace_store(fixture, RIGHT_RELAY, backup);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    assert!(fixture.get_file_bytes(RIGHT_RELAY) < PHOTO_BYTES as u64);
    fixture.network.forge_start_histories(LEFT_RELAY);
    fixture.network.connect(FOUNDER, LEFT_RELAY);
    fixture.wait_for_value(true, |fixture| {
        fixture.get_file_bytes(RIGHT_RELAY) > PHOTO_BYTES as u64
    });
}

#[test]
fn only_a_member_with_a_file_that_no_audit_covered_asks_a_restarted_mirror() {
    let fixture = &mut Fixture::new(5);
    create_mirrored_group(fixture, &[RIGHT_RELAY]);
    let [holder, other] = [LEFT_RELAY; 2].map(|relay| fixture.add_member(relay));
    let backup = copy_store(fixture, RIGHT_RELAY);
    let file = fixture.attach_file(FOUNDER, Visibility::Group, PHOTO_BYTES);
    fixture.assert_readable(holder, &file);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let counts = count_audits(fixture, [FOUNDER, holder, other], |fixture| {
        restart_after_crash(fixture, RIGHT_RELAY)
    });
    assert_eq!(counts, [0, 1, 0]);

    fixture.network.disconnect(FOUNDER, LEFT_RELAY);
    replace_store(fixture, RIGHT_RELAY, backup);
    fixture.wait_for_value(true, |fixture| {
        fixture.get_file_bytes(RIGHT_RELAY) > PHOTO_BYTES as u64
    });
}

#[test]
fn holder_refills_a_file_that_the_mirror_got_and_lost_after_the_holders_last_audit() {
    let fixture = &mut Fixture::new(6);
    create_mirrored_group(fixture, &[RIGHT_RELAY]);
    let holder = fixture.add_member(LEFT_RELAY);
    let backup = copy_store(fixture, RIGHT_RELAY);
    let file = fixture.attach_file(FOUNDER, Visibility::Group, PHOTO_BYTES);
    fixture.assert_readable(holder, &file);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.disconnect(FOUNDER, LEFT_RELAY);
    replace_store(fixture, RIGHT_RELAY, backup);
    fixture.wait_for_value(true, |fixture| {
        fixture.get_file_bytes(RIGHT_RELAY) > PHOTO_BYTES as u64
    });
}
