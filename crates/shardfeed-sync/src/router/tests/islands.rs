//! Pinned relays and their phones beside a neighbour that offers false routes.

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use shardfeed_core::SeededRng;
use shardfeed_core::codec::encode_value;

use super::network::{Network, NodeIndex};
use super::seconds;
use crate::LinkId;
use crate::router::limits::MAX_TREE_DEPTH;
use crate::router::topology::{Exit, IslandFrame, Route, TopologyFrame, TreeFrame};
use crate::router::wire::{Destination, Frame, OpenRequest};

const RELAY_COUNT: NodeIndex = 5;

/// A ring of relays with one member each. An unpinned relay that drops everything has a link to
/// each of these nodes.
struct Fixture {
    network: Network,
    stranger_links: Vec<(NodeIndex, LinkId)>,
}

impl Fixture {
    fn new(seed: u64) -> Self {
        let mut network = Network::new(seed);
        (0..RELAY_COUNT).for_each(|_| _ = network.add_relay(&[]));
        for relay in 0..RELAY_COUNT {
            network.connect_nodes(relay, (relay + 1) % RELAY_COUNT);
            network.add_member(&[relay], &[]);
        }
        let stranger = network.add_relay(&[]);
        network.unpinned_relays.insert(stranger);
        let stranger_links: Vec<_> = (0..stranger)
            .map(|node| (node, network.connect_nodes(stranger, node)))
            .collect();
        network
            .silent_links
            .extend(stranger_links.iter().map(|(_, link)| link));
        network.run_for(seconds(5));
        Self {
            network,
            stranger_links,
        }
    }

    fn inject_frame(&mut self, (node, link): (NodeIndex, LinkId), frame: &Frame<'_>) {
        let router = &mut self.network.nodes[node].router;
        router
            .handle_message(self.network.now, link, &encode_value(frame))
            .unwrap();
    }

    fn offer_lowest_root(&mut self) {
        let route = Route {
            root: [0; 8],
            sequence: 0,
            cost: 0,
            depth: 0,
        };
        for link in self.stranger_links.clone() {
            self.inject_frame(link, &Frame::Topology(TopologyFrame::AcceptsVouching));
            self.inject_frame(
                link,
                &Frame::Topology(TopologyFrame::Tree(TreeFrame::Route(route))),
            );
        }
        self.network.run_for(seconds(8));
    }

    /// Lists the stranger's children.
    fn list_exits(&self) -> Vec<(NodeIndex, LinkId)> {
        let mut links = self.stranger_links.clone();
        links.retain(|(node, link)| {
            self.network.nodes[*node].router.get_status().parent == Some(*link)
        });
        links
    }

    /// Gives each member an entry that only repairs can deliver.
    fn add_backlog(&mut self, round: u32) {
        for member in RELAY_COUNT..2 * RELAY_COUNT {
            self.network
                .add_entries(member, 0, &[round * 100 + member as u32]);
        }
    }
}

fn generate_false_frame(rng: &mut SeededRng) -> Frame<'static> {
    let [sequence, cost] = [(); 2].map(|()| u64::MAX >> rng.random_range(0..64));
    let root = rng.random_range(0..4_u64).to_be_bytes();
    let depth = *[0, MAX_TREE_DEPTH - 3, MAX_TREE_DEPTH - 1]
        .choose(rng)
        .unwrap();
    let route = Route {
        root,
        sequence,
        cost,
        depth,
    };
    let exit = Exit {
        root,
        cost,
        needs_grant: rng.random(),
    };
    let frames = [
        TopologyFrame::Tree(TreeFrame::Route(route)),
        TopologyFrame::Tree(TreeFrame::Retract),
        TopologyFrame::Island(IslandFrame::Tree(TreeFrame::Route(route))),
        TopologyFrame::Island(IslandFrame::Exit(Some(exit))),
        TopologyFrame::Island(IslandFrame::Exit(None)),
        TopologyFrame::Island(IslandFrame::Grant),
        TopologyFrame::Island(IslandFrame::Revoke),
    ];
    Frame::Topology(*frames.choose(rng).unwrap())
}

#[test]
fn a_stranger_with_the_lowest_root_id_gets_one_child() {
    for seed in 0..10 {
        let mut fixture = Fixture::new(seed);
        fixture.offer_lowest_root();
        fixture.add_backlog(0);
        fixture.network.run_for(seconds(15));
        assert!(fixture.network.is_converged(0), "seed {seed}");
        assert_eq!(fixture.list_exits().len(), 1, "seed {seed}");
    }
}

#[test]
fn members_converge_while_a_stranger_keeps_changing_its_routes() {
    for seed in 0..60 {
        let (mut fixture, mut rng) = (Fixture::new(seed), SeededRng::seed_from_u64(seed));
        let frame_count = [10, 30, 100, 600][seed as usize % 4];
        for round in 0..4 {
            if round == 2 {
                let ring_link = *fixture.network.links.keys().next().unwrap();
                fixture.network.close_link(ring_link);
            }
            fixture.add_backlog(round);
            for _ in 0..frame_count {
                let link = *fixture.stranger_links.choose(&mut rng).unwrap();
                fixture.inject_frame(link, &generate_false_frame(&mut rng));
                fixture.network.run_for(seconds(60) / frame_count);
            }
            assert!(
                fixture.network.is_converged(0),
                "seed {seed}, round {round}"
            );
        }
    }
}

#[test]
fn members_converge_while_a_stranger_keeps_opening_circuits_as_their_root() {
    for seed in 0..5 {
        let mut fixture = Fixture::new(seed);
        fixture.offer_lowest_root();
        for index in 0..900 {
            if index == 300 {
                fixture.add_backlog(0);
            }
            let request = OpenRequest {
                destination: Destination::Subtree {
                    alias: 0,
                    choice: crate::router::channel::PartnerChoice::Any,
                },
                hop_count: 0,
                starts_handshake: true,
                is_urgent: false,
            };
            for exit in fixture.list_exits() {
                fixture.inject_frame(
                    exit,
                    &Frame::Open {
                        number: index * 2,
                        request,
                    },
                );
            }
            fixture.network.run_for(seconds(1) / 10);
        }
        assert!(fixture.network.is_converged(0), "seed {seed}");
    }
}

#[test]
fn the_exit_moves_off_a_bridge_that_drops_everything() {
    for seed in 0..20 {
        let mut network = Network::new(seed);
        let relays = [network.add_relay(&[]), network.add_relay(&[])];
        for (entry, relay) in (0..).zip(relays) {
            network.add_member(&[relay], &[entry]);
        }
        let bridges = [(); 2].map(|()| {
            let first = network.add_phone(&[relays[0]]);
            [first, network.add_phone(&[relays[1], first])]
        });
        network.black_holes.insert(bridges[0][seed as usize % 2]);
        network.run_for(seconds(60));
        assert!(network.is_converged(0), "seed {seed}");
    }
}
