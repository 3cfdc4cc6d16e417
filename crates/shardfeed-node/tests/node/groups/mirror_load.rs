//! What it costs to move many groups, or a group with many members, to another mirror.

use std::time::Duration;

use serde_json::json;
use shardfeed_core::Topic;
use shardfeed_node::App;
use shardfeed_node::app::feed::{Audience, NewEntry};
use shardfeed_node::app::groups::WaitingFor;
use shardfeed_node::app::identity::IdentitySource;
use shardfeed_node::engine::PeerSource;
use shardfeed_node::testing::{Network, NodeIndex, PathConditions, format_address};
use shardfeed_store::LogKind;

use super::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY, RIGHT_RELAY, read_text};
use super::mirrors::create_mirrored_group;

const ACCESS_LINK: PathConditions = PathConditions {
    delay: Duration::from_millis(50),
    jitter: Duration::from_millis(1),
    bytes_per_second: 125_000,
};

fn set_mirror(fixture: &mut Fixture, mirror: NodeIndex) {
    let mirror_id = fixture.get_user_id(mirror);
    fixture.call(FOUNDER, |app, group_id| {
        app.set_mirrors(group_id, &[mirror_id])
    });
}

/// Moves `group_count` groups of one admin over 1 Mbit/s, and returns the time until all are confirmed
/// and the uploaded bytes.
fn move_groups(group_count: usize) -> (Duration, u64) {
    let mut fixture = Fixture::new(1);
    let member = fixture.add_device(RIGHT_RELAY, IdentitySource::NewUser);
    let group_ids = Vec::from_iter((0..group_count).map(|_| {
        create_mirrored_group(&mut fixture, &[RIGHT_RELAY]);
        let code = fixture.call_with_user(FOUNDER, App::invite_member, member);
        fixture.call(member, |app, _| app.join_group_by_code(&code));
        for _ in 0..3 {
            fixture.send_message(FOUNDER, &"x".repeat(200));
        }
        fixture.group_id
    }));
    fixture.network.run_for(2 * DELIVERY_TIMEOUT);
    fixture.network.stop_node(member);
    fixture.network.stop_node(RIGHT_RELAY);
    fixture
        .network
        .set_conditions(FOUNDER, LEFT_RELAY, ACCESS_LINK);
    fixture.network.disconnect(FOUNDER, LEFT_RELAY);
    fixture.network.connect(FOUNDER, LEFT_RELAY);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let start = fixture.network.get_elapsed_time();
    let initial = fixture.network.get_engine(LEFT_RELAY).get_traffic();
    let mirror_id = fixture.get_user_id(LEFT_RELAY);
    for chunk in group_ids.chunks(32) {
        fixture.call(FOUNDER, |app, _| {
            (chunk.iter()).try_for_each(|group_id| app.set_mirrors(*group_id, &[mirror_id]))
        });
    }
    let mut waiting_ids = group_ids;
    while !waiting_ids.is_empty() {
        fixture.network.run_for(Duration::from_secs(1));
        fixture.call(FOUNDER, |app, _| {
            waiting_ids.retain(|id| app.get_group(*id).unwrap().waiting_for.is_some());
            Ok(())
        });
        assert!(fixture.network.get_elapsed_time() < start + 5 * DELIVERY_TIMEOUT);
    }
    let duration = fixture.network.get_elapsed_time() - start;
    let traffic = fixture.network.get_engine(LEFT_RELAY).get_traffic();
    (duration, traffic.bytes_received - initial.bytes_received)
}

#[test]
fn hundred_groups_move_over_a_slow_link_in_8_s_with_6_kb_each() {
    let (duration, uploaded_bytes) = move_groups(100);
    assert!(duration <= Duration::from_secs(8), "{duration:?}");
    assert!(uploaded_bytes <= 600_000, "{uploaded_bytes} bytes");
}

/// Returns a member whose links are a LAN link to each of `neighbours`.
fn add_lan_member(fixture: &mut Fixture, neighbours: &[NodeIndex]) -> NodeIndex {
    let member = fixture.add_member(LEFT_RELAY);
    fixture.network.disconnect(member, LEFT_RELAY);
    for neighbour in neighbours {
        fixture.network.connect(member, *neighbour);
    }
    member
}

#[test]
fn new_epoch_waits_for_no_timeout_at_any_forwarder() {
    for seed in 0..4 {
        let mut fixture = Fixture::new(seed);
        let mirror = fixture.network.add_relay();
        fixture.network.connect(mirror, LEFT_RELAY);
        create_mirrored_group(&mut fixture, &[mirror]);
        let [neighbour, remote] = [LEFT_RELAY, RIGHT_RELAY].map(|relay| fixture.add_member(relay));
        fixture.network.connect(FOUNDER, neighbour);
        fixture.send_message(remote, "hello");
        fixture.network.run_for(DELIVERY_TIMEOUT);
        let slow_link = PathConditions {
            delay: Duration::from_millis(400),
            ..ACCESS_LINK
        };
        fixture
            .network
            .set_conditions(FOUNDER, LEFT_RELAY, slow_link);
        fixture.network.disconnect(FOUNDER, LEFT_RELAY);
        fixture.network.connect(FOUNDER, LEFT_RELAY);
        fixture.network.stop_node(mirror);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.call(FOUNDER, |app, group_id| app.set_mirrors(group_id, &[]));
        fixture.network.run_for(Duration::from_secs(1));
        assert_eq!(fixture.get_view(remote).unwrap().mirror_ids, []);
        fixture.network.run_for(Duration::from_secs(1));
        assert_eq!(fixture.get_view(remote).unwrap().waiting_for, None);
    }
}

#[test]
fn new_epoch_takes_at_most_two_control_sessions_per_member_of_a_lan() {
    (0..8).for_each(check_control_sessions_of_new_epoch);
}

fn check_control_sessions_of_new_epoch(seed: u64) {
    let mut fixture = Fixture::new(seed);
    create_mirrored_group(&mut fixture, &[RIGHT_RELAY]);
    let mut members = vec![FOUNDER];
    for _ in 0..11 {
        let neighbours = &members[members.len().saturating_sub(3)..];
        members.push(add_lan_member(&mut fixture, neighbours));
    }
    fixture.network.stop_node(RIGHT_RELAY);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let count_sessions = |fixture: &mut Fixture| {
        let engines = members
            .iter()
            .map(|node| fixture.network.get_engine(*node).get_traffic());
        engines
            .map(|traffic| traffic.service_circuit_count)
            .sum::<u64>()
            / 2
    };
    let initial_count = count_sessions(&mut fixture);
    fixture.call(FOUNDER, |app, group_id| app.set_mirrors(group_id, &[]));
    fixture.network.run_for(Duration::from_secs(10));
    assert_eq!(fixture.get_view(members[11]).unwrap().mirror_ids, []);
    let session_count = count_sessions(&mut fixture) - initial_count;
    assert!(
        session_count <= 2 * 11,
        "{session_count} sessions with seed {seed}"
    );
}

#[test]
fn mirror_gets_one_copy_of_the_keys_and_of_the_history() {
    const TEXT_BYTES: usize = 2_000;
    let mut fixture = Fixture::new(2);
    let members = Vec::from_iter(
        [LEFT_RELAY, RIGHT_RELAY]
            .repeat(6)
            .into_iter()
            .map(|relay| {
                let member = fixture.add_member(relay);
                fixture.network.set_conditions(member, relay, ACCESS_LINK);
                member
            }),
    );
    for (index, member) in members.iter().enumerate() {
        let text =
            (0..TEXT_BYTES / 64).map(|part| blake3::hash(&[index as u8, part as u8]).to_string());
        fixture.send_message(*member, &String::from_iter(text));
    }
    fixture.network.run_for(DELIVERY_TIMEOUT);
    set_mirror(&mut fixture, LEFT_RELAY);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    assert_eq!(fixture.count_ciphertexts(LEFT_RELAY), members.len() as u64);
    let traffic = fixture.network.get_engine(LEFT_RELAY).get_traffic();
    assert_eq!(traffic.subscriber.delta_bytes_received, 0);
    // One join has about 5 kB, and each member's request 0.6 kB.
    assert!(traffic.service_bytes_received < 15_000, "{traffic:?}");
}

#[test]
fn device_without_an_envelope_gets_the_secret_from_online_members_without_an_operation() {
    let mut fixture = Fixture::new(3);
    create_mirrored_group(&mut fixture, &[LEFT_RELAY]);
    let members = [LEFT_RELAY; 8].map(|relay| fixture.add_member(relay));
    // No relay has its root, so no package names it.
    let member = fixture.network.add_device();
    let code = fixture.call_with_user(FOUNDER, App::invite_member, member);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.stop_node(FOUNDER);
    let count_operations = |fixture: &mut Fixture| -> u64 {
        let logs =
            fixture.call(members[0], |app, group_id| {
                Ok((app.get_store())
                    .list_logs_of_kind(&Topic::Group(group_id), LogKind::Membership)?)
            });
        logs.iter().map(|log| log.head.sequence).sum()
    };
    let operation_count = count_operations(&mut fixture);
    fixture.network.connect(member, LEFT_RELAY);
    fixture.call(member, |app, _| app.join_group_by_code(&code));
    fixture.wait_for_texts(member, &["history"]);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    assert_eq!(count_operations(&mut fixture), operation_count);
}

#[test]
fn receipt_does_not_wait_for_the_public_backlog_of_an_empty_mirror() {
    let mut fixture = Fixture::new(4);
    let author = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
    create_mirrored_group(&mut fixture, &[LEFT_RELAY]);
    fixture.call_with_user(FOUNDER, App::invite_member, author);
    fixture.accept_invitation(author);
    fixture
        .network
        .set_conditions(author, LEFT_RELAY, ACCESS_LINK);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.disconnect(author, LEFT_RELAY);
    fixture.call(author, |app, _| {
        (0..2_000_u32).try_for_each(|index| {
            let text = (0..32_u8).map(|part| {
                blake3::hash(&[&index.to_le_bytes()[..], &[part]].concat()).to_string()
            });
            let content = json!({"text": String::from_iter(text)});
            app.publish_entry(&NewEntry::new(Audience::Public("posts".into()), &content))
                .map(drop)
        })
    });
    fixture.network.connect(author, LEFT_RELAY);
    fixture.network.run_for(Duration::from_secs(2));
    fixture.send_message(author, "urgent");
    fixture.network.run_for(Duration::from_secs(6));
    assert_eq!(fixture.get_view(author).unwrap().waiting_for, None);
}

#[test]
fn author_gets_a_receipt_from_a_member_that_was_unreachable_for_all_early_attempts() {
    let mut fixture = Fixture::new(5);
    let member = fixture.add_member(LEFT_RELAY);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.send_message(FOUNDER, "hello");
    fixture.wait_for_texts(member, &["hello"]);
    fixture.network.disconnect(member, LEFT_RELAY);
    fixture.network.run_for(3 * DELIVERY_TIMEOUT);
    assert_eq!(
        fixture.get_view(FOUNDER).unwrap().waiting_for,
        Some(WaitingFor::Delivery)
    );
    fixture.network.connect(member, LEFT_RELAY);
    fixture.network.run_for(2 * DELIVERY_TIMEOUT);
    assert_eq!(fixture.get_view(FOUNDER).unwrap().waiting_for, None);
}

/// Returns a member that has failed over to a sibling, and has accepted its relay's new key 2 s ago.
fn add_member_of_replaced_relay(fixture: &mut Fixture) -> NodeIndex {
    let relay = fixture.network.add_relay();
    fixture.network.connect(relay, LEFT_RELAY);
    create_mirrored_group(fixture, &[relay]);
    let member = fixture.add_member(relay);
    let network = &mut fixture.network;
    let slow_link = PathConditions {
        delay: Duration::from_millis(300),
        ..ACCESS_LINK
    };
    network.set_conditions(member, LEFT_RELAY, slow_link);
    network.run_for(DELIVERY_TIMEOUT);
    network.stop_node(relay);
    network.run_for(DELIVERY_TIMEOUT);
    let store = network.create_store();
    network.start_node(relay, store).unwrap();
    let address = format!(
        "{}@{}",
        network.get_engine(relay).get_peer_key(),
        format_address(relay)
    );
    network
        .call_engine(member, |engine| {
            engine.add_peer(address.parse()?, PeerSource::Saved)
        })
        .unwrap();
    network.run_for(Duration::from_secs(2));
    member
}

#[test]
fn leaving_the_sibling_resets_no_control_session() {
    let [(mut reference, _), (mut fixture, member)] = [(); 2].map(|()| {
        let mut fixture = Fixture::new(1);
        let member = add_member_of_replaced_relay(&mut fixture);
        (fixture, member)
    });
    let has_left_sibling =
        |network: &mut Network| network.get_engine(member).list_peers().len() == 1;
    assert!(
        reference
            .network
            .run_until(Duration::from_secs(20), has_left_sibling)
    );
    let remaining = reference.network.get_elapsed_time() - fixture.network.get_elapsed_time();

    // The session starts shortly before the time at which the idle reference device left.
    fixture
        .network
        .run_for(remaining - Duration::from_millis(1100));
    fixture.call(FOUNDER, |app, group_id| app.set_mirrors(group_id, &[]));
    fixture.network.run_for(Duration::from_millis(1200));
    assert!(!has_left_sibling(&mut fixture.network));
    assert!(
        fixture
            .network
            .run_until(Duration::from_secs(10), has_left_sibling)
    );
    assert_eq!(fixture.get_view(member).unwrap().mirror_ids, []);
}

#[test]
fn mirror_encodes_a_backlog_once_and_again_after_a_deletion() {
    let fixture = &mut Fixture::new(8);
    create_mirrored_group(fixture, &[LEFT_RELAY]);
    let members @ [first, second, writer, last] =
        [LEFT_RELAY; 4].map(|relay| fixture.add_member(relay));
    fixture.network.run_for(DELIVERY_TIMEOUT);
    for member in members {
        fixture.network.disconnect(member, LEFT_RELAY);
    }
    let long_text = String::from_iter(
        (0..500_u64).map(|index| format!("{:016x}", index.wrapping_mul(0x9e37_79b9_7f4a_7c15))),
    );
    fixture.send_message(FOUNDER, &long_text);
    fixture.send_message(FOUNDER, "kept");
    fixture.network.run_for(DELIVERY_TIMEOUT);
    // Returns whether the response came from the cache, and the bytes that the relay sent.
    let catch_up = |fixture: &mut Fixture, member, texts: &[&str]| {
        let initial = fixture.network.get_engine(LEFT_RELAY).get_traffic();
        fixture.network.connect(member, LEFT_RELAY);
        fixture.wait_for_texts(member, texts);
        let traffic = fixture.network.get_engine(LEFT_RELAY).get_traffic();
        (
            traffic.sync.cached_response_count > initial.sync.cached_response_count,
            traffic.bytes_sent - initial.bytes_sent,
        )
    };
    assert!(!catch_up(fixture, first, &["history", &long_text, "kept"]).0);
    assert!(catch_up(fixture, second, &["history", &long_text, "kept"]).0);
    // This pull has a summary instead of a cursor.
    fixture.send_message(writer, "own");
    // A write just before the handshake would be pushed first, and so drop the cached response.
    fixture.network.run_for(DELIVERY_TIMEOUT);
    assert!(catch_up(fixture, writer, &["history", &long_text, "kept", "own"]).0);

    let entries = fixture.list_entries(FOUNDER);
    let deleted = entries.iter().find(|entry| read_text(entry) == long_text);
    let entry_id = deleted.unwrap().entry_id;
    fixture.call(FOUNDER, |app, _| app.delete_entry(entry_id));
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let (is_cached, byte_count) = catch_up(fixture, last, &["history", "kept", "own"]);
    assert!(!is_cached && byte_count < 4_000, "{byte_count} bytes");
}

/// Creates a mirrored group of 72 members. Returns the 8 that are online beside the founder, and the others.
fn create_large_mirrored_group(fixture: &mut Fixture) -> (Vec<NodeIndex>, Vec<NodeIndex>) {
    fixture.add_left_mirror();
    let offline = Vec::from_iter((0..63).map(|_| {
        let member = fixture.add_member(LEFT_RELAY);
        fixture.network.run_for(Duration::from_secs(2));
        fixture.network.disconnect(member, LEFT_RELAY);
        member
    }));
    let online = Vec::from_iter((0..8).map(|_| fixture.add_member(LEFT_RELAY)));
    fixture.network.run_for(2 * DELIVERY_TIMEOUT);
    (online, offline)
}

fn connect_founder(fixture: &mut Fixture, members: &[NodeIndex]) {
    for &member in members {
        fixture.network.connect(member, FOUNDER);
    }
}

fn set_founder_rate(fixture: &mut Fixture, bytes_per_second: u64) {
    let link = PathConditions {
        bytes_per_second,
        ..ACCESS_LINK
    };
    (fixture.network).set_conditions(FOUNDER, LEFT_RELAY, link);
}

/// Asserts that `reader` gets the text "after" and its key from the mirror alone.
fn assert_mirror_has_key(fixture: &mut Fixture, online: &[NodeIndex], reader: NodeIndex) {
    for node in online.iter().chain([&FOUNDER]) {
        fixture.network.disconnect(*node, LEFT_RELAY);
    }
    fixture.network.connect(reader, LEFT_RELAY);
    fixture.wait_for_texts(reader, &["after"]);
}

#[test]
fn one_member_seals_an_exclusion_for_the_mirror() {
    let fixture = &mut Fixture::new(3);
    let (online, offline) = create_large_mirrored_group(fixture);
    // The members learn the epoch over a LAN, before the mirror has it.
    set_founder_rate(fixture, 4_000);
    connect_founder(fixture, &online);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let count_sent_bytes = |fixture: &mut Fixture| -> u64 {
        let engines = online.iter().map(|node| fixture.network.get_engine(*node));
        engines.map(|engine| engine.get_traffic().bytes_sent).sum()
    };
    let initial_bytes = count_sent_bytes(fixture);
    fixture.call_with_user(FOUNDER, App::exclude_member, offline[0]);
    fixture.send_message(FOUNDER, "after");
    fixture.wait_for_value(1, |fixture| fixture.count_ciphertexts(LEFT_RELAY));
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let member_bytes = (count_sent_bytes(fixture) - initial_bytes) / online.len() as u64;
    assert!(member_bytes < 7_500, "{member_bytes} bytes per member");
    assert_mirror_has_key(fixture, &online, offline[1]);
}

#[test]
fn other_members_seal_an_exclusion_if_the_first_upload_stalls() {
    let fixture = &mut Fixture::new(3);
    let (online, offline) = create_large_mirrored_group(fixture);
    let get_mirror_epoch = |fixture: &mut Fixture| fixture.get_view(LEFT_RELAY).unwrap().epoch_id;
    let previous_epoch = get_mirror_epoch(fixture);
    set_founder_rate(fixture, 2_000);
    fixture.call_with_user(FOUNDER, App::exclude_member, offline[0]);
    fixture.network.run_for(Duration::from_millis(1_500));
    set_founder_rate(fixture, 50);
    connect_founder(fixture, &online);
    fixture.send_message(FOUNDER, "after");
    let stalled_at = fixture.network.get_elapsed_time();
    assert_eq!(get_mirror_epoch(fixture), previous_epoch);
    fixture.wait_for_value(1, |fixture| fixture.count_ciphertexts(LEFT_RELAY));
    let duration = fixture.network.get_elapsed_time() - stalled_at;
    assert!(duration < Duration::from_secs(15), "{duration:?}");
    assert_mirror_has_key(fixture, &online, offline[1]);
}
