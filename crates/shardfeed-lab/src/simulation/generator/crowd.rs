//! A relay at which many peers misbehave until the end, while three honest users upload, repair
//! and join through it.

use rand::RngExt;
use rand::seq::IndexedRandom;

use super::super::{FaultKind, Feed, Impairment, NodeId, Operation, Step};
use super::Generator;

const MAX_CROWD_SIZE: u8 = 40;

impl Generator {
    pub(super) fn generate_crowd(&mut self) {
        self.remaining_count = 0;
        let relay = self.allocate_node();
        self.pending.extend([
            Step::AddRelay {
                node: relay,
                store_delay_ms: 40 * self.rng.random_range(0..=1),
            },
            Step::SetUplink {
                node: relay,
                bytes_per_second: [125_000, 1_250_000][self.rng.random_range(0..2)],
            },
        ]);
        let [source, member, joiner] = [(); 3].map(|()| self.add_leaf(relay));
        let crowd: Vec<_> = (0..self.rng.random_range(1..=MAX_CROWD_SIZE))
            .map(|_| self.add_leaf(relay))
            .collect();
        let (group, early_count) = (0, self.rng.random_range(0..=crowd.len()));
        let creation = self.generate_creation(group);
        self.push_call(source, creation);
        for &user in [member, joiner].iter().chain(&crowd) {
            self.push_call(source, Operation::Invite { group, user });
            self.push_follow(user, source);
        }
        self.push_follow(source, member);
        for &node in &crowd {
            for &user in crowd.sample(&mut self.rng, 4) {
                self.push_follow(node, user);
            }
        }
        for &node in crowd[..early_count].iter().chain([&member]) {
            self.push_call(node, Operation::Join { group });
        }
        self.pending.push_back(Step::Converge);

        let duration_ms = self.rng.random_range(1000..30_000);
        let mut side = vec![member];
        side.extend(crowd.iter().filter(|_| self.rng.random()));
        self.pending.push_back(Step::Partition {
            side,
            is_one_way: false,
            duration_ms,
        });
        let choices = [(); 2].map(|()| self.rng.random_range(0..4));
        for &node in &crowd {
            let impairment = match choices[self.rng.random_range(0..2)] {
                0 => Impairment::DropLarge(self.rng.random_range(100..2000)),
                1 => Impairment::StallAfter(self.rng.random_range(0..30)),
                2 => Impairment::Crawl(self.rng.random_range(100..3000)),
                _ => Impairment::Flood(self.rng.random_range(1..=2)),
            };
            self.pending.push_back(Step::Impair(node, impairment));
        }
        for &node in crowd.iter().chain(&[source, member]) {
            for feed in [Feed::Public("posts".into()), Feed::Group(group)] {
                let count = if crowd.contains(&node) { 3 } else { 30 };
                let length = 400;
                self.push_call(
                    node,
                    Operation::Publish {
                        feed,
                        count,
                        length,
                    },
                );
            }
        }
        for &node in &crowd[early_count..] {
            self.push_call(node, Operation::Join { group });
        }
        if self.rng.random_bool(0.3) {
            self.pending.push_back(Step::Fault {
                kind: FaultKind::Wipe,
                node: relay,
                duration_ms: 0,
            });
        }
        self.pending.push_back(Step::Wait(duration_ms));
        self.push_call(joiner, Operation::Join { group });
    }

    fn add_leaf(&mut self, relay: NodeId) -> NodeId {
        let node = self.allocate_node();
        self.pending.push_back(Step::AddUser { node });
        self.push_edge(node, relay);
        node
    }

    fn push_follow(&mut self, node: NodeId, user: NodeId) {
        let purposes = Vec::new();
        self.push_call(node, Operation::Follow { user, purposes });
    }
}
