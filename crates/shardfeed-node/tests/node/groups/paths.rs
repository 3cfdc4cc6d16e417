//! Delivery beside or through nodes and links that cannot carry everything.

use std::time::Duration;

use rand::SeedableRng;
use rand::distr::{Alphanumeric, SampleString};
use shardfeed_core::{SeededRng, UserId};
use shardfeed_node::app::feed::StorageLimits;
use shardfeed_node::app::groups::NewGroup;
use shardfeed_node::app::identity::IdentitySource;
use shardfeed_node::testing::{Network, NodeIndex, PathConditions, format_address};
use shardfeed_node::{App, Error};
use shardfeed_sync::session::limits::MAX_TABLE_PURPOSES;

use super::fixture::Fixture;
use crate::refusals::{
    count_author_bytes, follow_user, get_first_peer, get_user_id, publish_posts, set_limits,
    wait_for_bytes,
};

pub(super) const SETTLING_DURATION: Duration = Duration::from_secs(20);
const LONG_PATH: PathConditions = PathConditions {
    delay: Duration::from_millis(300),
    jitter: Duration::ZERO,
    bytes_per_second: 125_000,
};

pub(super) fn connect_pairs(network: &mut Network, pairs: &[(NodeIndex, NodeIndex)]) {
    for &(dialler, listener) in pairs {
        network.connect(dialler, listener);
    }
}

/// Creates a group of the connected `members`, whose first is the founder.
pub(super) fn create_group(
    mut network: Network,
    members: &[NodeIndex],
    mirrors: &[NodeIndex],
) -> Fixture {
    super::fixture::start_logging();
    let mirror_ids = mirrors.iter().map(|node| get_user_id(&mut network, *node));
    let group = NewGroup {
        name: "Paths".into(),
        mirror_ids: Some(mirror_ids.collect()),
        ..NewGroup::default()
    };
    let group_id = (network.call(members[0], |app| app.create_group(group))).unwrap();
    let mut fixture = Fixture { network, group_id };
    for &member in &members[1..] {
        fixture.call_with_user(members[0], App::invite_member, member);
        fixture.accept_invitation(member);
    }
    fixture.network.run_for(SETTLING_DURATION);
    fixture
}

fn set_forwarding_limit(network: &mut Network, node: NodeIndex, bytes_per_hour: u64) {
    network.get_config_mut(node).max_forward_bytes_per_hour = Some(bytes_per_hour);
    let store = network.stop_node(node);
    network.start_node(node, store).unwrap();
}

#[test]
fn a_message_from_a_partition_reaches_every_member_of_a_busy_group() {
    for seed in 0..6 {
        let mut network = Network::new(seed);
        let relays = [(); 2].map(|()| network.add_relay());
        let members = [(); 8].map(|()| network.add_device());
        network.connect(relays[0], relays[1]);
        network.set_conditions(relays[0], relays[1], LONG_PATH);
        for (index, member) in members.into_iter().enumerate() {
            let relay = relays[usize::from(index >= 2)];
            network.connect(member, relay);
            if seed >= 4 {
                network.set_conditions(member, relay, LONG_PATH);
            }
        }
        let mut fixture = create_group(network, &members, &[]);
        fixture.network.disconnect(relays[0], relays[1]);
        fixture.network.run_for(Duration::from_secs(2));
        fixture.send_message(members[0], "partitioned");
        fixture.network.run_for(Duration::from_secs(2));
        fixture.network.connect(relays[0], relays[1]);
        let log_id = fixture.list_entries(members[0])[0].log_id;
        // With an odd seed, both relays have a writer.
        let writers = &members[2 - seed as usize % 2..3];
        for _ in 0..100 {
            for &writer in writers {
                fixture.send_message(writer, "live");
            }
            fixture.network.run_for(Duration::from_millis(400));
        }
        for member in members {
            let sequence = fixture.network.get_committed_sequence(member, &log_id);
            assert_eq!(sequence, 1, "seed {seed}, {member:?}");
        }
    }
}

#[test]
fn a_node_that_does_not_forward_does_not_separate_its_neighbours() {
    for seed in 0..24 {
        let mut network = Network::new(seed);
        let [author, forwarder, reader] = [(); 3].map(|()| network.add_device());
        connect_pairs(&mut network, &[(author, forwarder), (reader, forwarder)]);
        let metered = match seed % 4 {
            0 | 1 => network.add_relay(),
            _ => network.add_device(),
        };
        // The first message exhausts a limit of 1 byte.
        set_forwarding_limit(&mut network, metered, seed / 4 % 2);
        let mut fixture = create_group(network, &[author, reader], &[]);
        for member in [author, reader] {
            match seed % 4 {
                0 => fixture.network.connect(metered, member),
                _ => fixture.network.connect(member, metered),
            }
        }
        fixture.network.run_for(SETTLING_DURATION);
        for message_count in 1..=3 {
            fixture.send_message(author, "text");
            fixture.wait_for_value((seed, message_count), |fixture| {
                (seed, fixture.count_ciphertexts(reader))
            });
        }
    }
}

#[test]
fn a_restart_does_not_renew_the_forwarding_limit() {
    assert_forwarding_limit_holds(restart_node);
}

#[test]
fn a_rebuild_does_not_renew_the_forwarding_limit() {
    assert_forwarding_limit_holds(|network, node| {
        network.restart_node_after_rebuild(node).unwrap();
    });
}

#[test]
fn a_change_of_user_does_not_renew_the_forwarding_limit() {
    assert_forwarding_limit_holds(|network, node| {
        let other = network.add_device();
        let phrase = (network.call(other, |app| app.get_recovery_phrase())).unwrap();
        let source = IdentitySource::Recover(phrase);
        (network.call_engine(node, |engine| engine.join_user(source, true))).unwrap();
        restart_node(network, node);
    });
}

fn restart_node(network: &mut Network, node: NodeIndex) {
    let store = network.crash_node(node);
    network.start_node(node, store).unwrap();
}

/// Calls `inject_fault` with the forwarding node after each batch of messages.
fn assert_forwarding_limit_holds(inject_fault: impl Fn(&mut Network, NodeIndex)) {
    let mut network = Network::new(1);
    let [author, metered, reader] = [(); 3].map(|()| network.add_device());
    connect_pairs(&mut network, &[(author, metered), (reader, metered)]);
    set_forwarding_limit(&mut network, metered, 300_000);
    let mut fixture = create_group(network, &[author, reader], &[]);
    let mut forwarded_count = 0;
    for _ in 0..5 {
        for _ in 0..10 {
            fixture.send_message(author, &"a".repeat(20_000));
        }
        fixture.network.run_for(SETTLING_DURATION);
        forwarded_count = fixture.count_ciphertexts(reader);
        inject_fault(&mut fixture.network, metered);
        fixture.network.run_for(SETTLING_DURATION);
    }
    assert!((10..30).contains(&forwarded_count), "{forwarded_count}");
}

#[test]
fn a_flapping_link_does_not_block_a_stable_path() {
    for seed in 0..8 {
        let mut network = Network::new(seed);
        let relay = network.add_relay();
        let [phone, neighbour, friend] = [(); 3].map(|()| network.add_device());
        network.set_conditions(phone, relay, LONG_PATH);
        network.connect(phone, neighbour);
        // With an odd seed, only the flapping link leads to the relay.
        match seed % 2 {
            0 => connect_pairs(&mut network, &[(neighbour, relay), (friend, relay)]),
            _ => network.connect(friend, neighbour),
        }
        let mut fixture = create_group(network, &[friend, phone], &[]);
        for connection_index in 0..36 {
            fixture.network.connect(phone, relay);
            fixture.network.run_for(Duration::from_millis(1900));
            fixture.network.disconnect(phone, relay);
            if connection_index == 4 {
                fixture.send_message(phone, "up");
                fixture.send_message(friend, "down");
            }
        }
        for member in [phone, friend] {
            assert_eq!(fixture.count_ciphertexts(member), 2, "seed {seed}");
        }
    }
}

#[test]
fn each_connection_of_the_only_path_carries_messages() {
    for seed in 0..8 {
        let mut network = Network::new(seed);
        let relay = network.add_relay();
        let [neighbour, friend] = [(); 2].map(|()| network.add_device());
        let near_end = match seed % 2 {
            0 => network.add_device(),
            _ => network.add_relay(),
        };
        let pairs = [(friend, relay), (near_end, relay), (neighbour, near_end)];
        connect_pairs(&mut network, &pairs);
        let mut fixture = create_group(network, &[friend, neighbour], &[]);
        for connection_count in 1..=10 {
            fixture.network.disconnect(near_end, relay);
            fixture.network.run_for(Duration::from_secs(1));
            fixture.send_message(neighbour, "up");
            fixture.send_message(friend, "down");
            fixture.network.connect(near_end, relay);
            fixture.network.run_for(Duration::from_secs(8));
            let counts = [neighbour, friend].map(|member| fixture.count_ciphertexts(member));
            assert_eq!(counts, [2 * connection_count; 2], "seed {seed}");
        }
    }
}

#[test]
fn a_slow_link_that_flaps_slowly_does_not_block_a_stable_path() {
    for (seed, lifetime_s) in (0..).zip([11, 12, 15, 20]) {
        let mut network = Network::new(seed);
        let relay = network.add_relay();
        let [phone, neighbour, friend] = [(); 3].map(|()| network.add_device());
        let pairs = [(phone, neighbour), (neighbour, relay), (friend, relay)];
        connect_pairs(&mut network, &pairs);
        let mut fixture = create_group(network, &[friend, phone], &[]);
        let conditions = PathConditions {
            bytes_per_second: 4_000,
            ..LONG_PATH
        };
        fixture.network.set_conditions(phone, relay, conditions);
        let mut rng = SeededRng::seed_from_u64(seed);
        for connection_index in 0..=60 / lifetime_s {
            fixture.network.connect(phone, relay);
            fixture.network.run_for(Duration::from_secs(lifetime_s));
            fixture.network.disconnect(phone, relay);
            if connection_index == 0 {
                for member in [phone, friend] {
                    fixture.send_message(member, &Alphanumeric.sample_string(&mut rng, 100_000));
                }
            }
        }
        let counts = [phone, friend].map(|member| fixture.count_ciphertexts(member));
        assert_eq!(counts, [2, 2], "lifetime {lifetime_s} s");
    }
}

#[test]
fn a_flapping_link_to_a_third_relay_does_not_separate_two_others() {
    for seed in 0..12 {
        let mut network = Network::new(seed);
        let [first, second, third] = [(); 3].map(|()| network.add_relay());
        let [author, follower, phone] = [(); 3].map(|()| network.add_device());
        let pairs = [
            (author, first),
            (follower, second),
            (phone, first),
            (phone, second),
        ];
        connect_pairs(&mut network, &pairs);
        network.set_conditions(phone, third, LONG_PATH);
        follow_user(&mut network, follower, author);
        network.run_for(SETTLING_DURATION);
        for connection_index in 0..36 {
            network.connect(phone, third);
            network.run_for(Duration::from_millis(1900));
            network.disconnect(phone, third);
            if connection_index == 4 {
                publish_posts(&mut network, author, 1, 20_000);
            }
        }
        let byte_count = count_author_bytes(&mut network, follower, author);
        assert!(byte_count >= 20_000, "seed {seed}");
    }
}

#[test]
fn two_linked_nodes_that_do_not_forward_use_a_common_neighbour() {
    for seed in 0..24 {
        let mut network = Network::new(seed);
        let [author, forwarder, first, second] = [(); 4].map(|()| network.add_device());
        connect_pairs(
            &mut network,
            &[author, first, second].map(|node| (node, forwarder)),
        );
        for reader in [first, second] {
            set_forwarding_limit(&mut network, reader, 0);
        }
        let mut fixture = create_group(network, &[author, second], &[]);
        fixture.network.connect(first, second);
        fixture.network.run_for(SETTLING_DURATION);
        fixture.send_message(author, "text");
        fixture.wait_for_value((seed, 1), |fixture| {
            (seed, fixture.count_ciphertexts(second))
        });
    }
}

const REFUSALS: [fn(&mut StorageLimits); 2] = [
    |limits| limits.author_bytes_max = Some(1),
    |limits| limits.admitted_only = Some(true),
];

/// Publishes three posts, and waits for each at `follower`.
#[track_caller]
fn assert_posts_arrive(network: &mut Network, author: NodeIndex, follower: NodeIndex) {
    let initial_bytes = count_author_bytes(network, follower, author);
    for post_count in 1..=3 {
        network.run_for(SETTLING_DURATION);
        publish_posts(network, author, 1, 20_000);
        wait_for_bytes(
            network,
            follower,
            author,
            initial_bytes + post_count * 20_000,
        );
    }
}

#[test]
fn posts_pass_refusing_relays_between_two_others() {
    for seed in 0..16 {
        let mut network = Network::new(seed);
        let relays = Vec::from_iter((0..3 + seed / 8).map(|_| network.add_relay()));
        let [author, follower] = [(); 2].map(|()| network.add_device());
        for pair in relays.windows(2) {
            connect_pairs(&mut network, &[(pair[0], pair[1]), (pair[1], pair[0])]);
        }
        for &relay in &relays[1..relays.len() - 1] {
            set_limits(&mut network, relay, REFUSALS[seed as usize % 2]);
        }
        network.connect(author, relays[0]);
        network.connect(follower, relays[relays.len() - 1]);
        follow_user(&mut network, follower, author);
        assert_posts_arrive(&mut network, author, follower);
    }
}

#[test]
fn posts_cross_a_tunnel_to_a_refusing_relay() {
    for seed in 0..12 {
        let mut network = Network::new(seed);
        let [storing_relay, refusing_relay] = [(); 2].map(|()| network.add_relay());
        let [author, follower, near_phone, far_phone] = [(); 4].map(|()| network.add_device());
        set_limits(&mut network, refusing_relay, REFUSALS[seed as usize % 2]);
        let pairs = [
            (author, storing_relay),
            (near_phone, storing_relay),
            (near_phone, far_phone),
            (far_phone, refusing_relay),
            (follower, refusing_relay),
        ];
        connect_pairs(&mut network, &pairs);
        follow_user(&mut network, follower, author);
        assert_posts_arrive(&mut network, author, follower);
    }
}

#[test]
fn posts_reach_a_relay_that_shares_a_phone_with_a_refusing_one() {
    for seed in 0..24 {
        let mut network = Network::new(seed);
        let [storing_relay, refusing_relay] = [(); 2].map(|()| network.add_relay());
        let [author, follower, phone] = [(); 3].map(|()| network.add_device());
        set_limits(&mut network, refusing_relay, REFUSALS[seed as usize % 2]);
        let pairs = [
            (author, phone),
            (phone, storing_relay),
            (phone, refusing_relay),
            (follower, storing_relay),
        ];
        connect_pairs(&mut network, &pairs);
        follow_user(&mut network, follower, author);
        assert_posts_arrive(&mut network, author, follower);
    }
}

#[test]
fn posts_pass_a_follower_that_refuses_them() {
    for seed in 0..12 {
        let mut network = Network::new(seed);
        let [author, middle, reader] = [(); 3].map(|()| network.add_device());
        if seed < 4 {
            let relay = network.add_relay();
            connect_pairs(&mut network, &[(author, relay), (middle, relay)]);
        } else {
            network.connect(middle, author);
        }
        network.connect(reader, middle);
        follow_user(&mut network, middle, author);
        follow_user(&mut network, reader, author);
        set_limits(&mut network, middle, REFUSALS[seed as usize % 2]);
        assert_posts_arrive(&mut network, author, reader);
    }
}

#[test]
fn entries_pass_a_subscriber_whose_disk_is_full() {
    for is_mirror in [true, false] {
        let mut network = Network::new(1);
        let [author, reader] = [(); 2].map(|()| network.add_device());
        let full = match is_mirror {
            true => network.add_relay(),
            false => network.add_device(),
        };
        connect_pairs(&mut network, &[(author, full), (reader, full)]);
        follow_user(&mut network, reader, author);
        let mut fixture = match is_mirror {
            true => create_group(network, &[author, reader], &[full]),
            false => create_group(network, &[author, reader, full], &[]),
        };
        let store = fixture.network.get_store(full);
        store.set_size_limit(Some(0)).unwrap();
        for message_count in 1..=5 {
            fixture.send_message(author, &"a".repeat(100_000));
            fixture.wait_for_value(message_count, |fixture| fixture.count_ciphertexts(reader));
        }
        assert_posts_arrive(&mut fixture.network, author, reader);
        assert!(fixture.count_ciphertexts(full) < 5);

        let store = fixture.network.get_store(full);
        store.set_size_limit(None).unwrap();
        fixture.wait_for_value(5, |fixture| fixture.count_ciphertexts(full));
    }
}

#[test]
fn membership_changes_close_no_link_of_a_node_whose_disk_is_full() {
    assert_membership_changes_close_no_link(|store, is_full| {
        store.set_size_limit(is_full.then_some(0)).unwrap();
    });
}

#[test]
fn membership_changes_close_no_link_of_a_node_whose_commits_fail() {
    assert_membership_changes_close_no_link(shardfeed_store::Store::set_wal_full);
}

fn assert_membership_changes_close_no_link(set_disk_full: fn(&mut shardfeed_store::Store, bool)) {
    for (is_mirror, is_exclusion) in [(true, true), (true, false), (false, true), (false, false)] {
        let mut network = Network::new(1);
        let [admin, reader, other] = [(); 3].map(|()| network.add_device());
        let full = match is_mirror {
            true => network.add_relay(),
            false => network.add_device(),
        };
        connect_pairs(
            &mut network,
            &[admin, reader, other].map(|node| (node, full)),
        );
        let mut fixture = match is_mirror {
            true => create_group(network, &[admin, reader, other], &[full]),
            false => create_group(network, &[admin, reader, other, full], &[]),
        };
        set_disk_full(fixture.network.get_store(full), true);
        fixture.send_message(admin, &"a".repeat(100_000));
        fixture.wait_for_value(1, |fixture| fixture.count_ciphertexts(reader));
        // These operations fill the free space of the store's pages.
        for _ in 0..30 {
            let invitee = fixture.network.add_device();
            fixture.call_with_user(admin, App::invite_member, invitee);
        }
        if is_exclusion {
            fixture.call_with_user(admin, App::exclude_member, other);
        }
        fixture.network.run_for(SETTLING_DURATION);
        fixture.send_message(admin, "text");
        fixture.wait_for_value(2, |fixture| fixture.count_ciphertexts(reader));
        let is_disconnected = |network: &mut Network| !get_first_peer(network, reader).connected;
        assert!(
            !fixture
                .network
                .run_until(6 * SETTLING_DURATION, is_disconnected)
        );
        assert_ne!(fixture.list_user_ids(full), fixture.list_user_ids(admin));

        set_disk_full(fixture.network.get_store(full), false);
        fixture.wait_for_value(2, |fixture| fixture.count_ciphertexts(full));
        fixture.wait_for_value(true, |fixture| {
            fixture.list_user_ids(full) == fixture.list_user_ids(admin)
        });
    }
}

#[test]
fn posts_cross_a_refusing_relay_that_one_user_did_not_add() {
    for seed in 0..6 {
        let mut network = Network::new(seed);
        let [own_relay, other_relay] = [(); 2].map(|()| network.add_relay());
        let [visitor, resident] = [(); 2].map(|()| network.add_device());
        // From seed 4 on, the relay serves the pseudonyms before it refuses their users.
        if seed < 4 {
            set_limits(&mut network, other_relay, REFUSALS[seed as usize % 2]);
        }
        connect_pairs(
            &mut network,
            &[(visitor, own_relay), (resident, other_relay)],
        );
        network.run_for(SETTLING_DURATION);
        network.stop_node(own_relay);
        network.connect(other_relay, visitor);
        follow_user(&mut network, visitor, resident);
        follow_user(&mut network, resident, visitor);
        network.run_for(SETTLING_DURATION);
        set_limits(&mut network, other_relay, REFUSALS[seed as usize % 2]);
        assert_posts_arrive(&mut network, visitor, resident);
        assert_posts_arrive(&mut network, resident, visitor);
    }
}

#[test]
fn posts_cross_a_relay_that_a_user_did_not_add() {
    for (has_author_added, has_follower_added) in [(false, false), (true, false), (false, true)] {
        let mut network = Network::new(1);
        let [own_relay, other_relay] = [(); 2].map(|()| network.add_relay());
        let [author, follower] = [(); 2].map(|()| network.add_device());
        connect_pairs(&mut network, &[(author, own_relay), (follower, own_relay)]);
        follow_user(&mut network, follower, author);
        network.run_for(SETTLING_DURATION);
        network.stop_node(own_relay);
        for (device, has_added) in [(follower, has_follower_added), (author, has_author_added)] {
            match has_added {
                true => network.connect(device, other_relay),
                false => network.connect(other_relay, device),
            }
            network.run_for(SETTLING_DURATION);
        }
        assert_posts_arrive(&mut network, author, follower);
        assert_eq!(
            count_author_bytes(&mut network, other_relay, author) > 0,
            has_author_added || has_follower_added
        );
    }
}

#[test]
fn relays_that_dial_different_addresses_of_a_sibling_become_idle() {
    let mut network = Network::new(1);
    let [hub, first, second] = [(); 3].map(|()| network.add_relay());
    let phone = network.add_device();
    network.set_conditions(first, second, LONG_PATH);
    connect_pairs(
        &mut network,
        &[(first, second), (second, first), (phone, first)],
    );
    network.run_for(SETTLING_DURATION);
    connect_pairs(&mut network, &[(hub, first), (hub, second), (first, hub)]);
    network.run_for(Duration::from_millis(100));
    let alias = format!("alias-{}", format_address(hub));
    network.move_node(hub, &alias);
    let add_alias = |engine: &mut shardfeed_node::engine::Engine| {
        engine.add_peer(
            alias.parse().unwrap(),
            shardfeed_node::engine::PeerSource::Configured,
        )
    };
    network.call_engine(second, add_alias).unwrap();
    network.run_for(SETTLING_DURATION);

    let initial_bytes = network.get_engine(phone).get_traffic().bytes_received;
    network.run_for(SETTLING_DURATION);
    let byte_count = network.get_engine(phone).get_traffic().bytes_received - initial_bytes;
    assert!(byte_count < 500, "{byte_count} bytes");
}

#[test]
fn follows_with_the_most_purposes_sync_with_a_relay_and_a_neighbour() {
    let mut network = Network::new(1);
    let relay = network.add_relay();
    let [phone, neighbour] = [(); 2].map(|()| network.add_device());
    let purposes = Vec::from_iter((0..120).map(|index| format!("purpose{index}")));
    for node in [phone, neighbour] {
        for index in 0..=MAX_TABLE_PURPOSES / purposes.len() {
            let mut user_id = UserId([1; 32]);
            user_id.0[..2].copy_from_slice(&(index as u16).to_le_bytes());
            let result = network.call(node, |app| app.follow_user(user_id, Some(&purposes)));
            let is_refused = matches!(result, Err(Error::LimitExceeded(_)));
            assert_eq!(
                is_refused,
                (index + 1) * purposes.len() > MAX_TABLE_PURPOSES
            );
        }
    }
    follow_user(&mut network, neighbour, phone);
    connect_pairs(&mut network, &[(phone, relay), (neighbour, phone)]);
    for node in [relay, neighbour] {
        assert_posts_arrive(&mut network, phone, node);
    }
}
