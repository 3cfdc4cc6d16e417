//! `stored_elsewhere` of entries follows their holders.

use std::time::Duration;

use shardfeed_node::App;
use shardfeed_node::app::feed::{Audience, NewEntry, PageRequest, TimelineQuery};
use shardfeed_node::app::groups::{GroupState, NewGroup};
use shardfeed_node::testing::{Network, NodeIndex, PathConditions};

use crate::refusals::{follow_user, get_user_id, publish_posts, set_limits};

const DELIVERY_TIMEOUT: Duration = Duration::from_secs(60);

fn count_marked_posts(network: &mut Network, author: NodeIndex) -> usize {
    network.run_for(DELIVERY_TIMEOUT);
    let timeline = network.call(author, |app| {
        app.list_timeline(&TimelineQuery::default(), &PageRequest::default())
    });
    let entries = timeline.unwrap().entries.into_iter();
    entries.filter(|entry| entry.stored_elsewhere).count()
}

#[test]
fn mark_clears_when_a_remote_follower_drops_the_only_other_copy() {
    for cause in ["unfollow", "block", "eviction"] {
        for is_relay in [true, false] {
            let mut network = Network::new(1);
            let forwarder = match is_relay {
                true => network.add_relay(),
                false => network.add_device(),
            };
            set_limits(&mut network, forwarder, |limits| {
                limits.store_bytes_max = Some(500_000)
            });
            let [author, follower] = [(); 2].map(|()| network.add_device());
            for node in [author, follower] {
                network.connect(node, forwarder);
            }
            publish_posts(&mut network, author, 10, 100_000);
            follow_user(&mut network, follower, author);
            assert_eq!(count_marked_posts(&mut network, author), 10);

            let author_id = get_user_id(&mut network, author);
            let set_budget = |network: &mut Network, budget_bytes| {
                set_limits(network, follower, |limits| {
                    limits.store_bytes_max = Some(budget_bytes)
                })
            };
            match cause {
                "unfollow" => (network.call(follower, |app| app.unfollow_user(author_id))).unwrap(),
                "block" => (network.call(follower, |app| app.block_user(author_id))).unwrap(),
                _ => set_budget(&mut network, 500_000),
            }
            let marked_count = count_marked_posts(&mut network, author);
            assert_eq!(marked_count, 0, "cause {cause}, is_relay {is_relay}");

            (network.call(follower, |app| app.unblock_user(author_id))).unwrap();
            set_budget(&mut network, 1 << 30);
            follow_user(&mut network, follower, author);
            let marked_count = count_marked_posts(&mut network, author);
            assert_eq!(marked_count, 10, "cause {cause}, is_relay {is_relay}");
        }
    }
}

/// The root of the forwarding tree depends on the seed.
#[test]
fn remote_follower_confirms_a_post_that_it_got_from_a_third_node() {
    let mut failures = Vec::new();
    for seed in 0..8 {
        for (was_connected, offline_seconds) in [(false, 3), (true, 3), (true, 1200)] {
            for is_forwarder_the_source in [true, false] {
                let mut network = Network::new(seed);
                let [forwarder, author, follower, reader] = [(); 4].map(|()| network.add_device());
                let source = if is_forwarder_the_source {
                    forwarder
                } else {
                    reader
                };
                let (author_id, purposes) = (get_user_id(&mut network, author), ["posts".into()]);
                (network.call(source, |app| app.follow_user(author_id, Some(&purposes)))).unwrap();
                follow_user(&mut network, follower, author);
                network.connect(author, forwarder);
                network.connect(reader, forwarder);
                if was_connected {
                    network.connect(follower, forwarder);
                    network.run_for(DELIVERY_TIMEOUT);
                    network.disconnect(follower, forwarder);
                }
                publish_posts(&mut network, author, 1, 100);
                network.run_for(Duration::from_secs(offline_seconds));
                network.connect(follower, source);
                if count_marked_posts(&mut network, author) != 1 {
                    failures.push((
                        seed,
                        was_connected,
                        offline_seconds,
                        is_forwarder_the_source,
                    ));
                }
            }
        }
    }
    assert!(failures.is_empty(), "no receipt arrived in {failures:?}");
}

struct Group {
    network: Network,
    group_id: shardfeed_core::GroupId,
    relay: NodeIndex,
    founder: NodeIndex,
}

impl Group {
    fn new(seed: u64) -> Self {
        let mut network = Network::new(seed);
        let (relay, founder) = (network.add_relay(), network.add_device());
        network.connect(founder, relay);
        let group = NewGroup {
            name: "a".into(),
            ..NewGroup::default()
        };
        let group_id = network.call(founder, |app| app.create_group(group));
        Self {
            network,
            group_id: group_id.unwrap(),
            relay,
            founder,
        }
    }

    /// Adds the relay that later invitees dial.
    fn add_relay(&mut self) {
        let relay = self.network.add_relay();
        self.network
            .connect(relay, std::mem::replace(&mut self.relay, relay));
    }

    fn add_invitee(&mut self) -> NodeIndex {
        let (node, group_id) = (self.network.add_device(), self.group_id);
        self.network.connect(node, self.relay);
        let user_id = get_user_id(&mut self.network, node);
        (self.network)
            .call(self.founder, |app| app.invite_member(group_id, user_id))
            .unwrap();
        self.network.run_for(DELIVERY_TIMEOUT);
        node
    }

    fn join_group(&mut self, node: NodeIndex) {
        let join = |app: &mut App| app.join_group(self.group_id);
        self.network.call(node, join).unwrap();
    }

    fn send_message(&mut self, node: NodeIndex) {
        let entry = NewEntry::new(Audience::Group(self.group_id), &serde_json::json!({}));
        (self.network.call(node, |app| app.publish_entry(&entry))).unwrap();
    }

    fn is_waiting(&mut self, node: NodeIndex) -> bool {
        let view = (self.network.call(node, |app| app.get_group(self.group_id))).unwrap();
        view.state != GroupState::Member || view.waiting_for.is_some()
    }
}

#[test]
fn receipt_is_requested_again_after_a_crash() {
    let mut group = Group::new(2);
    let author = group.add_invitee();
    group.join_group(author);
    group.network.run_for(DELIVERY_TIMEOUT);
    group.send_message(author);
    group.network.run_for(Duration::from_millis(500));
    assert!(group.is_waiting(author));
    let store = group.network.crash_node(author);
    group.network.run_for(DELIVERY_TIMEOUT);
    group.network.start_node(author, store).unwrap();
    group.network.run_for(DELIVERY_TIMEOUT);
    assert!(!group.is_waiting(author));
}

#[test]
fn receipt_arrives_when_the_holder_returns_much_later() {
    for (seed, is_remote) in (0..3).flat_map(|seed| [(seed, false), (seed, true)]) {
        let mut group = Group::new(seed);
        if is_remote {
            group.add_relay();
        }
        let reader = group.add_invitee();
        group.join_group(reader);
        group.network.run_for(DELIVERY_TIMEOUT);
        group.send_message(group.founder);
        group.network.run_for(Duration::from_millis(500));
        let store = group.network.stop_node(reader);
        group.network.run_for(10 * DELIVERY_TIMEOUT);
        assert!(group.is_waiting(group.founder));
        group.network.start_node(reader, store).unwrap();
        group.network.run_for(DELIVERY_TIMEOUT);
        assert!(
            !group.is_waiting(group.founder),
            "seed {seed}, is_remote {is_remote}"
        );
    }
}

#[test]
fn joiner_that_restarts_at_any_time_stops_waiting_for_the_history() {
    for delay_ms in (0..400).step_by(20) {
        let mut group = Group::new(3);
        group.send_message(group.founder);
        let (group_id, mirror_id) = (group.group_id, get_user_id(&mut group.network, group.relay));
        (group
            .network
            .call(group.founder, |app| app.add_mirror(group_id, mirror_id)))
        .unwrap();
        group.add_relay();
        let joiner = group.add_invitee();
        group.join_group(joiner);
        group.network.run_for(Duration::from_millis(delay_ms));
        let store = group.network.stop_node(joiner);
        group.network.start_node(joiner, store).unwrap();
        group.network.run_for(DELIVERY_TIMEOUT);
        assert!(!group.is_waiting(joiner), "delay_ms {delay_ms}");
    }
}

#[test]
fn member_gets_receipts_while_messages_are_less_than_a_round_trip_apart() {
    for (seed, interval_ms) in (0..4).flat_map(|seed| [(seed, 100), (seed, 400)]) {
        let mut group = Group::new(seed);
        let reader = group.add_invitee();
        group.join_group(reader);
        let newcomer = group.add_invitee();
        let conditions = PathConditions {
            delay: Duration::from_millis(300),
            ..PathConditions::default()
        };
        (group.network).set_conditions(newcomer, group.relay, conditions);
        for action in [Group::join_group, Group::send_message] {
            action(&mut group, newcomer);
            let is_confirmed = (0..20_000 / interval_ms).any(|_| {
                group.send_message(group.founder);
                group.network.run_for(Duration::from_millis(interval_ms));
                !group.is_waiting(newcomer)
            });
            assert!(is_confirmed, "seed {seed}, interval_ms {interval_ms}");
        }
    }
}

#[test]
fn member_of_a_busy_group_opens_few_circuits_for_receipts() {
    let mut group = Group::new(1);
    let reader = group.add_invitee();
    group.join_group(reader);
    group.network.run_for(DELIVERY_TIMEOUT);
    let count_circuits =
        |group: &Group| (group.network.get_engine(group.founder).get_traffic()).circuit_count;
    let initial_count = count_circuits(&group);
    for _ in 0..300 {
        group.send_message(group.founder);
        group.network.run_for(Duration::from_millis(200));
    }
    let circuit_count = count_circuits(&group) - initial_count;
    assert!(circuit_count <= 12, "{circuit_count} circuits in 60 s");
    group.network.run_for(Duration::from_secs(10));
    assert!(!group.is_waiting(group.founder));
}
