//! Devices whose relay fails, moves or is replaced, and peers that only claim to be relays.

mod standbys;

use std::sync::{Arc, Mutex};
use std::time::Duration;

use serde_json::json;
use shardfeed_node::app::feed::{Audience, NewEntry};
use shardfeed_node::engine::{AddressKind, Engine, PeerErrorCode, PeerSource, PeerStatus};
use shardfeed_node::testing::{Network, NodeIndex, PathConditions, format_address};

use crate::refusals::{
    count_author_bytes, follow_user, get_user_id, publish_posts, wait_for_bytes,
};

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// Relays that pin each other, and an author whose only relay is the first.
struct Valley {
    network: Network,
    relays: Vec<NodeIndex>,
    author: NodeIndex,
}

impl Valley {
    fn new(seed: u64, relay_count: usize) -> Self {
        let mut network = Network::new(seed);
        let relays = Vec::from_iter((0..relay_count).map(|_| network.add_relay()));
        for &dialler in &relays {
            for &listener in relays.iter().filter(|listener| **listener != dialler) {
                network.connect(dialler, listener);
            }
        }
        let author = network.add_device();
        network.connect(author, relays[0]);
        network.run_for(seconds(5));
        Self {
            network,
            relays,
            author,
        }
    }

    fn publish_post(&mut self) {
        let post = NewEntry::new(Audience::Public("posts".into()), &json!({"text": "post"}));
        self.network
            .call(self.author, |app| app.publish_entry(&post))
            .unwrap();
    }

    fn count_posts(&mut self, node: NodeIndex) -> u64 {
        self.network.get_store(node).count_entries()
    }

    /// Publishes a post and returns whether `relay` stores it within `timeout`.
    fn is_post_delivered(&mut self, relay: NodeIndex, timeout: Duration) -> bool {
        let initial_count = self.count_posts(relay);
        self.publish_post();
        self.network.run_until(timeout, |network| {
            network.get_store(relay).count_entries() > initial_count
        })
    }

    fn list_peers(&self) -> Vec<PeerStatus> {
        self.network.get_engine(self.author).list_peers()
    }

    fn set_blocked(&mut self, relay: NodeIndex, is_blocked: bool) {
        self.network.set_blocked(self.author, relay, is_blocked);
        self.network.set_blocked(relay, self.author, is_blocked);
    }

    fn wipe_relay(&mut self, relay: NodeIndex) {
        self.network.stop_node(relay);
        let store = self.network.create_store();
        self.network.start_node(relay, store).unwrap();
    }
}

#[test]
fn a_device_leaves_a_silent_relay_within_4_s_and_returns_to_it() {
    for seed in 0..5 {
        let mut valley = Valley::new(seed, 2);
        let [own, sibling] = valley.relays[..] else {
            unreachable!()
        };
        valley.set_blocked(own, true);
        assert!(valley.is_post_delivered(sibling, seconds(4)), "seed {seed}");
        let connected = Vec::from_iter(
            valley
                .list_peers()
                .iter()
                .map(|peer| (peer.source, peer.connected)),
        );
        assert_eq!(
            connected,
            [
                (Some(PeerSource::Configured), false),
                (Some(PeerSource::Failover), true)
            ]
        );

        valley.set_blocked(own, false);
        valley.network.run_for(seconds(25));
        assert!(
            matches!(valley.list_peers()[..], [PeerStatus { synced: true, .. }]),
            "{:?}",
            valley.list_peers()
        );
    }
}

#[test]
fn a_restarted_device_remembers_the_siblings_and_skips_one_that_is_down() {
    for seed in 0..5 {
        let mut valley = Valley::new(seed, 3);
        let store = valley.network.stop_node(valley.author);
        valley.network.stop_node(valley.relays[0]);
        valley.network.stop_node(valley.relays[1]);
        valley.network.start_node(valley.author, store).unwrap();
        assert!(
            valley.is_post_delivered(valley.relays[2], seconds(1)),
            "seed {seed}"
        );
    }
}

#[test]
fn the_devices_of_a_failed_relay_spread_over_its_siblings() {
    let mut valley = Valley::new(1, 3);
    for _ in 0..20 {
        let device = valley.network.add_device();
        valley.network.connect(device, valley.relays[0]);
    }
    valley.network.run_for(seconds(5));
    valley.network.stop_node(valley.relays[0]);
    valley.network.run_for(seconds(2));
    let device_counts = [1, 2].map(|index| {
        let peers = valley.network.get_engine(valley.relays[index]).list_peers();
        peers.iter().filter(|peer| peer.source.is_none()).count()
    });
    assert!(
        device_counts[0] + device_counts[1] == 21 && device_counts.iter().all(|count| *count >= 5),
        "{device_counts:?}"
    );
}

#[test]
fn an_outage_of_every_relay_for_30_s_costs_at_most_3_s_more() {
    for seed in 0..10 {
        let mut valley = Valley::new(seed, 2);
        let relays = valley.relays.clone();
        let stores = Vec::from_iter(relays.iter().map(|relay| valley.network.stop_node(*relay)));
        valley.network.run_for(seconds(30));
        for (relay, store) in relays.iter().zip(stores) {
            valley.network.start_node(*relay, store).unwrap();
        }
        let author = valley.author;
        let is_synced = |network: &mut Network| {
            network
                .get_engine(author)
                .list_peers()
                .iter()
                .any(|peer| peer.synced)
        };
        assert!(
            valley.network.run_until(seconds(3), is_synced),
            "seed {seed}"
        );
    }
}

#[test]
fn a_relay_moves_to_an_address_that_it_announced() {
    let mut valley = Valley::new(1, 1);
    let relay = valley.relays[0];
    let store = valley.network.stop_node(relay);
    valley
        .network
        .get_config_mut(relay)
        .relay_info
        .public_addresses = vec!["moved:1".into()];
    valley.network.start_node(relay, store).unwrap();
    valley.network.run_for(seconds(5));

    let store = valley.network.stop_node(relay);
    valley.network.move_node(relay, "moved:1");
    valley.network.start_node(relay, store).unwrap();
    assert!(valley.is_post_delivered(relay, seconds(3)));
    valley.network.run_for(seconds(60));
    assert!(
        matches!(valley.list_peers()[..], [PeerStatus { synced: true, .. }]),
        "{:?}",
        valley.list_peers()
    );
}

#[test]
fn a_device_that_missed_a_move_learns_the_new_address_from_a_sibling() {
    let mut valley = Valley::new(1, 2);
    let [own, sibling] = valley.relays[..] else {
        unreachable!()
    };
    let [author_store, relay_store] =
        [valley.author, own].map(|node| valley.network.stop_node(node));
    valley.network.move_node(own, "moved:1");
    valley
        .network
        .get_config_mut(own)
        .relay_info
        .public_addresses = vec!["moved:1".into()];
    valley.network.start_node(own, relay_store).unwrap();
    valley.network.run_for(seconds(5));
    valley
        .network
        .start_node(valley.author, author_store)
        .unwrap();
    valley.network.run_for(seconds(5));

    valley.network.stop_node(sibling);
    assert!(valley.is_post_delivered(own, seconds(5)));
}

#[test]
fn a_relay_with_a_new_key_gets_no_member_until_a_sibling_vouches_for_it() {
    let mut valley = Valley::new(1, 2);
    let [own, sibling] = valley.relays[..] else {
        unreachable!()
    };
    valley.wipe_relay(own);
    valley.network.run_for(seconds(5));
    assert!(
        valley.is_post_delivered(own, seconds(10)),
        "the relay refills through its sibling"
    );
    valley.network.run_for(seconds(60));
    let peer = &valley.list_peers()[0];
    assert_eq!(
        (peer.connected, peer.key_changed, peer.last_error_code),
        (false, true, Some(PeerErrorCode::KeyMismatch))
    );

    let address = format_address(own).parse().unwrap();
    valley
        .network
        .call_engine(sibling, |engine| {
            engine.add_peer(address, PeerSource::Saved)
        })
        .unwrap();
    valley.network.run_for(seconds(30));
    assert!(
        matches!(
            valley.list_peers()[..],
            [PeerStatus {
                synced: true,
                key_changed: false,
                ..
            }]
        ),
        "{:?}",
        valley.list_peers()
    );
}

#[test]
fn a_reinstalled_relay_is_no_uplink_until_the_user_accepts_its_key() {
    let mut valley = Valley::new(1, 1);
    let (author, relay) = (valley.author, valley.relays[0]);
    valley.wipe_relay(relay);
    assert!(!valley.is_post_delivered(relay, seconds(60)));
    let list_flags = |valley: &Valley| {
        let peer = &valley.list_peers()[0];
        [peer.connected, peer.key_changed, peer.is_relay, peer.synced]
    };
    assert_eq!(list_flags(&valley), [true, true, false, false]);
    let overview = valley
        .network
        .call_engine(author, Engine::get_mirror_overview);
    assert_eq!(overview.unwrap().suggested, []);

    let address = format_address(relay).parse().unwrap();
    let accept_key = |engine: &mut Engine| engine.add_peer(address, PeerSource::Saved);
    valley.network.call_engine(author, accept_key).unwrap();
    valley.network.run_for(seconds(5));
    assert_eq!(list_flags(&valley), [true, false, true, true]);
    assert_eq!(valley.count_posts(relay), 1);
}

#[test]
fn a_device_leaves_a_relay_with_a_new_key_when_the_sibling_returns() {
    let mut valley = Valley::new(1, 2);
    let [own, sibling] = valley.relays[..] else {
        unreachable!()
    };
    let store = valley.network.stop_node(sibling);
    valley.wipe_relay(own);
    valley.network.run_for(seconds(30));
    assert!(valley.list_peers()[0].connected);
    valley.network.start_node(sibling, store).unwrap();
    valley.network.run_for(seconds(20));
    let peers = valley.list_peers();
    let uplinks = Vec::from_iter(peers.iter().filter(|peer| peer.is_relay && peer.synced));
    assert_eq!(uplinks.len(), 1, "{peers:?}");
    assert_eq!(uplinks[0].address, format_address(sibling));
}

#[test]
fn a_device_learns_that_its_relay_cannot_reach_another() {
    let mut valley = Valley::new(1, 2);
    let count_after = |valley: &mut Valley, duration| {
        valley.network.run_for(duration);
        valley.list_peers()[0].unreachable_relay_count
    };
    assert_eq!(count_after(&mut valley, seconds(60)), 0);
    let store = valley.network.stop_node(valley.relays[1]);
    assert_eq!(count_after(&mut valley, seconds(10)), 0);
    assert_eq!(count_after(&mut valley, seconds(40)), 1);
    valley.network.start_node(valley.relays[1], store).unwrap();
    assert_eq!(count_after(&mut valley, seconds(10)), 0);
}

#[test]
fn a_device_learns_of_a_partition_that_its_relay_does_not_dial_across() {
    for is_behind_neighbour in [false, true] {
        let mut valley = Valley::new(1, 1);
        let (own, neighbour) = (valley.relays[0], valley.network.add_relay());
        valley.network.connect(neighbour, own);
        let remote = valley.network.add_relay();
        valley.network.connect(neighbour, remote);
        valley.network.run_for(seconds(60));
        assert_eq!(valley.list_peers()[0].unreachable_relay_count, 0);
        let stopped = if is_behind_neighbour {
            remote
        } else {
            neighbour
        };
        let store = valley.network.stop_node(stopped);
        valley.network.run_for(seconds(50));
        assert_eq!(valley.list_peers()[0].unreachable_relay_count, 1);
        valley.network.start_node(stopped, store).unwrap();
        valley.network.run_for(seconds(10));
        assert_eq!(valley.list_peers()[0].unreachable_relay_count, 0);
    }
}

#[test]
fn a_discovered_address_of_the_users_own_relay_is_an_uplink() {
    let mut valley = Valley::new(1, 1);
    let relay = valley.relays[0];
    let store = valley.network.stop_node(relay);
    valley.network.move_node(relay, "local:1");
    valley.network.start_node(relay, store).unwrap();
    valley.network.connect(relay, valley.author);
    valley.network.run_for(seconds(2));
    let addresses = ["local:1".to_owned()].into();
    valley
        .network
        .call_engine(valley.author, |engine| {
            engine.set_discovered_peers(addresses);
            Ok(())
        })
        .unwrap();
    assert!(valley.is_post_delivered(relay, seconds(2)));
}

#[test]
fn a_lossy_200_kbit_link_carries_a_backlog_and_live_posts_without_a_reconnect() {
    let conditions = PathConditions {
        delay: Duration::from_millis(150),
        jitter: Duration::from_millis(50),
        bytes_per_second: 25_000,
    };
    for seed in 0..5 {
        let mut valley = Valley::new(seed, 2);
        let (author, relay) = (valley.author, valley.relays[0]);
        let store = valley.network.stop_node(author);
        valley.network.set_conditions(author, relay, conditions);
        valley.network.set_loss_rate(author, relay, 0.03);
        valley
            .network
            .get_config_mut(author)
            .dial
            .connect_failover_delay = seconds(10);
        valley.network.start_node(author, store).unwrap();
        let post = NewEntry::new(
            Audience::Public("posts".into()),
            &json!({"text": "a".repeat(1000)}),
        );
        valley
            .network
            .call(author, |app| app.publish_entries(&vec![post; 1000]))
            .unwrap();
        valley.network.run_for(seconds(3));
        for second in 0..300 {
            valley.publish_post();
            valley.network.run_for(seconds(1));
            let peers = valley.list_peers();
            assert!(
                matches!(
                    peers[..],
                    [PeerStatus {
                        connected: true,
                        ..
                    }]
                ),
                "seed {seed}, second {second}: {peers:?}"
            );
        }
        valley.network.run_for(seconds(5));
        assert_eq!(valley.count_posts(relay), 1300);
    }
}

#[test]
fn a_relay_that_the_user_did_not_add_learns_neither_the_owner_nor_the_follows() {
    for is_discovered in [false, true] {
        let mut valley = Valley::new(1, 1);
        let (phone, stranger) = (valley.network.add_device(), valley.network.add_relay());
        let user_id = valley
            .network
            .call(valley.author, |app| Ok(app.get_user_id()))
            .unwrap();
        valley.network.connect(phone, valley.relays[0]);
        valley
            .network
            .call(phone, |app| app.follow_user(user_id, None))
            .unwrap();
        assert!(valley.is_post_delivered(phone, seconds(5)));
        publish_posts(&mut valley.network, phone, 1, 100);
        valley.network.stop_node(valley.relays[0]);

        let initial_count = valley.count_posts(stranger);
        if is_discovered {
            let address = format_address(stranger).parse().unwrap();
            valley
                .network
                .call_engine(phone, |engine| {
                    engine.add_peer(address, PeerSource::Discovered)
                })
                .unwrap();
        } else {
            valley.network.connect(stranger, phone);
        }
        valley.network.run_for(seconds(60));
        assert!(valley.network.get_engine(stranger).list_peers()[0].connected);
        assert_eq!(valley.count_posts(stranger), initial_count);

        // The positive control: the same check shows both users once the phone has added that relay.
        if !is_discovered {
            valley.network.disconnect(stranger, phone);
        }
        valley.network.connect(phone, stranger);
        valley.network.run_for(seconds(60));
        assert!(valley.count_posts(stranger) > initial_count);
        for user in [phone, valley.author] {
            assert_ne!(count_author_bytes(&mut valley.network, stranger, user), 0);
        }
    }
}

#[test]
fn a_relay_that_the_users_did_not_add_cannot_come_between_their_phones() {
    for seed in 0..10 {
        let mut valley = Valley::new(seed, 1);
        let [middle, reader] = [(); 2].map(|()| valley.network.add_device());
        let stranger = valley.network.add_relay();
        let user_id = valley
            .network
            .call(valley.author, |app| Ok(app.get_user_id()))
            .unwrap();
        valley
            .network
            .call(reader, |app| app.follow_user(user_id, None))
            .unwrap();
        valley.network.connect(middle, valley.relays[0]);
        for phone in [valley.author, reader] {
            valley.network.connect(phone, valley.relays[0]);
            valley.network.connect(middle, phone);
            valley.network.connect(stranger, phone);
        }
        valley.network.stop_node(valley.relays[0]);
        valley.network.run_for(seconds(20));
        assert!(valley.is_post_delivered(reader, seconds(10)), "seed {seed}");
        assert_eq!(valley.count_posts(stranger), 0);
    }
}

#[test]
fn a_browser_fails_over_to_the_web_port_of_a_sibling_and_resolves_its_tcp_code() {
    let mut valley = Valley::new(1, 3);
    let [own, _, sibling] = valley.relays[..] else {
        unreachable!()
    };
    let (network, browser) = (&mut valley.network, valley.author);
    let stores = [sibling, browser].map(|node| (node, network.stop_node(node)));
    network.get_config_mut(sibling).relay_info.web_address = Some("web:8443".into());
    network.get_config_mut(browser).dial.address_kind = AddressKind::Web;
    network.move_node(sibling, "web:8443");
    for (node, store) in stores {
        network.start_node(node, store).unwrap();
    }
    network.run_for(seconds(10));
    let key = network.get_engine(sibling).get_peer_key();
    let code = format!("{key}@{}", format_address(sibling))
        .parse()
        .unwrap();
    assert_eq!(
        network
            .get_engine(browser)
            .resolve_peer_code(&code)
            .to_string(),
        format!("{key}@web:8443")
    );

    network.stop_node(own);
    assert!(valley.is_post_delivered(sibling, seconds(4)));
    let addresses = Vec::from_iter(valley.list_peers().into_iter().map(|peer| peer.address));
    assert_eq!(addresses, [&format_address(own), "web:8443"]);
}

#[test]
fn a_dead_address_is_not_connected_beside_a_live_one_with_the_same_key() {
    let mut valley = Valley::new(1, 1);
    let (relay, author) = (valley.relays[0], valley.author);
    let key = valley.network.get_engine(relay).get_peer_key();
    let address = format!("{key}@wan:1").parse().unwrap();
    valley
        .network
        .call_engine(author, |engine| engine.add_peer(address, PeerSource::Saved))
        .unwrap();
    let list_states = |valley: &mut Valley| {
        valley.network.run_for(seconds(30));
        Vec::from_iter(
            valley
                .list_peers()
                .iter()
                .map(|peer| (peer.connected, peer.last_error.is_some())),
        )
    };
    assert_eq!(list_states(&mut valley), [(true, false), (false, true)]);

    let store = valley.network.stop_node(relay);
    valley.network.move_node(relay, "wan:1");
    valley.network.start_node(relay, store).unwrap();
    assert_eq!(list_states(&mut valley), [(false, true), (true, false)]);
}

#[test]
fn another_relay_is_suggested_and_not_synced_while_the_users_relay_is_unreachable() {
    let mut valley = Valley::new(1, 1);
    let (author, other_relay) = (valley.author, valley.network.add_relay());
    let address = format_address(other_relay);
    let discover_relay = |engine: &mut Engine| {
        engine.set_discovered_peers([address.clone()].into());
        Ok(())
    };
    valley.network.call_engine(author, discover_relay).unwrap();
    let wait_for_status = |valley: &mut Valley| {
        valley.network.run_for(seconds(5));
        let mut peers = valley.list_peers().into_iter();
        let peer = peers.find(|peer| peer.address == address).unwrap();
        assert!(peer.connected);
        (peer.synced, peer.suggested_relay)
    };
    assert_eq!(wait_for_status(&mut valley), (true, None));

    valley.network.stop_node(valley.relays[0]);
    // That relay has met the first through a tunnel, so it knows the author. The next test covers unknown users.
    assert!(valley.is_post_delivered(other_relay, seconds(60)));
    let key = valley.network.get_engine(other_relay).get_peer_key();
    let suggestion = format!("{key}@{address}");
    assert_eq!(
        wait_for_status(&mut valley),
        (false, Some(suggestion.clone()))
    );

    let add_relay = |engine: &mut Engine| engine.add_peer(suggestion.parse()?, PeerSource::Saved);
    valley.network.call_engine(author, add_relay).unwrap();
    assert_eq!(wait_for_status(&mut valley), (true, None));
    assert_eq!(valley.count_posts(other_relay), 1);
}

#[test]
fn a_relay_that_was_not_added_learns_no_followed_user_whom_it_does_not_know() {
    for has_met_own_relay in [false, true] {
        let mut valley = Valley::new(1, 1);
        let (follower, own_relay) = (valley.author, valley.relays[0]);
        let network = &mut valley.network;
        let [other_relay, remote_relay] = [(); 2].map(|()| network.add_relay());
        let followed = network.add_device();
        network.connect(followed, remote_relay);
        follow_user(network, follower, followed);
        network.run_for(seconds(20));
        if has_met_own_relay {
            network.connect(other_relay, follower);
            network.run_for(seconds(60));
        }
        for relay in [own_relay, remote_relay] {
            network.stop_node(relay);
        }
        let sent_messages = Arc::new(Mutex::new(Vec::new()));
        for device in [follower, followed] {
            let sent_messages = sent_messages.clone();
            let record_message = move |protocol, message: Vec<u8>| {
                (sent_messages.lock().unwrap()).push((device, protocol, message.clone()));
                vec![message]
            };
            let set_filter = |engine: &mut Engine| {
                engine.set_message_filter(Some(Box::new(record_message)));
                Ok(())
            };
            network.call_engine(device, set_filter).unwrap();
            if device == followed || !has_met_own_relay {
                network.connect(other_relay, device);
            }
        }
        // The devices would otherwise send the posts on their dead links too.
        network.run_for(seconds(30));
        for device in [follower, followed] {
            publish_posts(network, device, 1, 1_000);
        }
        wait_for_bytes(network, follower, followed, 1_000);
        network.run_for(seconds(60));

        let unknown_devices = [followed, follower];
        for &device in &unknown_devices[..2 - usize::from(has_met_own_relay)] {
            let (user_id, messages) = (get_user_id(network, device), sent_messages.lock().unwrap());
            assert!(!messages.is_empty());
            let has_user_id = |message: &[u8]| message.windows(32).any(|bytes| bytes == user_id.0);
            let revealing =
                Vec::from_iter(messages.iter().filter(|(.., message)| has_user_id(message)));
            assert!(revealing.is_empty(), "{device:?}: {revealing:?}");
            assert_eq!(count_author_bytes(network, other_relay, device), 0);
        }

        // The positive control: the search finds both ids in what the follower sends once it adds the relay.
        network.disconnect(other_relay, follower);
        network.connect(follower, other_relay);
        network.run_for(seconds(60));
        for device in unknown_devices {
            let (user_id, messages) = (get_user_id(network, device), sent_messages.lock().unwrap());
            let is_revealed = (messages.iter()).any(|(sender, _, message)| {
                *sender == follower && message.windows(32).any(|bytes| bytes == user_id.0)
            });
            assert!(is_revealed, "{device:?}");
            assert_ne!(count_author_bytes(network, other_relay, device), 0);
        }
    }
}

#[test]
fn a_device_keeps_the_sibling_for_a_while_after_it_accepts_a_new_key() {
    let mut valley = Valley::new(1, 2);
    let relay = valley.relays[0];
    valley.network.stop_node(relay);
    valley.network.run_for(seconds(10));
    let store = valley.network.create_store();
    valley.network.start_node(relay, store).unwrap();
    let key = valley.network.get_engine(relay).get_peer_key();
    let address = format!("{key}@{}", format_address(relay)).parse().unwrap();
    valley
        .network
        .call_engine(valley.author, |engine| {
            engine.add_peer(address, PeerSource::Saved)
        })
        .unwrap();
    let link_counts = [5, 20].map(|duration_s| {
        valley.network.run_for(seconds(duration_s));
        valley
            .list_peers()
            .iter()
            .filter(|peer| peer.connected)
            .count()
    });
    assert_eq!(link_counts, [2, 1]);
    assert!(valley.is_post_delivered(relay, seconds(1)));
}

/// Counts the devices that are linked to `relay`.
fn count_devices(network: &Network, relay: NodeIndex) -> usize {
    let peers = network.get_engine(relay).list_peers();
    (peers.iter().filter(|peer| peer.source.is_none())).count()
}

#[test]
fn devices_return_to_their_relay_at_the_rate_that_it_grants() {
    let mut valley = Valley::new(1, 2);
    let [own, sibling] = valley.relays[..] else {
        unreachable!()
    };
    for _ in 0..39 {
        let device = valley.network.add_device();
        valley.network.connect(device, own);
    }
    valley.network.run_for(seconds(5));
    let store = valley.network.stop_node(own);
    valley.network.run_for(seconds(25));
    valley.network.get_config_mut(own).step.admission_interval = Duration::from_millis(250);
    valley.network.start_node(own, store).unwrap();
    let mut returned_count = 0;
    for _ in 0..20 {
        valley.network.run_for(seconds(1));
        let [own_count, sibling_count] =
            [own, sibling].map(|relay| count_devices(&valley.network, relay));
        assert!(
            own_count <= returned_count + 8,
            "{returned_count} to {own_count}"
        );
        assert!(own_count + sibling_count >= 40);
        returned_count = own_count;
    }
    assert_eq!(returned_count, 40);
}

#[test]
fn a_device_without_a_sibling_does_not_wait_for_a_busy_relay() {
    let mut valley = Valley::new(1, 1);
    let relay = valley.relays[0];
    let store = valley.network.stop_node(relay);
    valley.network.get_config_mut(relay).step.admission_interval = seconds(10);
    valley.network.start_node(relay, store).unwrap();
    assert!(valley.is_post_delivered(relay, seconds(1)));
}

#[test]
fn a_device_returns_less_and_less_often_to_a_relay_that_flaps() {
    let mut valley = Valley::new(1, 2);
    let own = valley.relays[0];
    let mut return_count = 0;
    for _ in 0..30 {
        let store = valley.network.stop_node(own);
        valley.network.run_for(seconds(2));
        valley.network.start_node(own, store).unwrap();
        valley.network.run_for(seconds(18));
        return_count += count_devices(&valley.network, own);
    }
    assert!(return_count <= 6, "{return_count} returns");
    valley.network.run_for(seconds(320));
    assert_eq!(count_devices(&valley.network, own), 1);
}
