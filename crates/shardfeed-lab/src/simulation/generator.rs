//! Draws the steps of a seed. It prefers operations that the acting node's view allows, and nodes
//! that are cut off, so that changes race.

mod community;
mod crowd;
mod devices;
mod records;

use std::collections::VecDeque;

use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use shardfeed_core::SeededRng;
use shardfeed_node::app::groups::GroupState;

use self::community::COMMUNITY_PROBABILITY;
use super::limits::{LIMITS, Limit};
use super::script::{GroupIndex, NodeId};
use super::{FaultKind, Feed, Operation, Simulation, Step};

const PURPOSES: [&str; 3] = ["posts", "recipes", "weather"];
const MAX_NODE_COUNT: NodeId = 16;
/// The most groups that a run starts with, apart from a direct conversation.
const SET_UP_GROUP_COUNT: GroupIndex = 3;
const MAX_GROUP_COUNT: usize = 5;
const YEAR_MS: i64 = 365 * 86_400_000;

pub(super) struct Generator {
    rng: SeededRng,
    /// Draws the records, which are added to the other steps and replace none.
    record_rng: SeededRng,
    /// Draws the operations of a community in the same way, if the run has one.
    community_rng: Option<SeededRng>,
    pending: VecDeque<Step>,
    node_count: NodeId,
    /// A subset of the faults, so that rare combinations are not drowned out.
    fault_kinds: Vec<FaultKind>,
    fault_probability: f64,
    membership_probability: f64,
    device_probability: f64,
    max_gap_ms: u64,
    remaining_count: usize,
}

impl Generator {
    pub(super) fn new(seed: u64, fault_kinds: &[FaultKind]) -> Self {
        let mut rng = SeededRng::seed_from_u64(seed);
        let mut fault_kinds = fault_kinds.to_vec();
        let mut community_rng = SeededRng::seed_from_u64(seed.rotate_left(32) ^ 1);
        let community_count =
            (fault_kinds.extract_if(.., |kind| *kind == FaultKind::Community)).count();
        let community_probability = match fault_kinds.is_empty() {
            true => community_count as f64,
            false => COMMUNITY_PROBABILITY * community_count as f64,
        };
        let has_community = community_rng.random_bool(community_probability.min(1.0));
        let mut draw_probability = |kind, values: [f64; 3]| {
            let count = fault_kinds.extract_if(.., |other| *other == kind).count();
            (values[rng.random_range(0..3)] * count as f64).min(1.0)
        };
        let membership_probability = draw_probability(FaultKind::RosterChange, [0.05, 0.15, 0.3]);
        let device_probability = draw_probability(FaultKind::DeviceChange, [0.0, 0.05, 0.15]);
        let crowd_probability = draw_probability(FaultKind::Crowd, [0.05; 3]);
        let has_crowd = rng.random_bool(crowd_probability)
            || (crowd_probability > 0.0 && fault_kinds.is_empty());
        let kind_count = rng.random_range(1..=fault_kinds.len().max(1));
        let mut generator = Self {
            pending: VecDeque::new(),
            node_count: 0,
            fault_kinds: fault_kinds.sample(&mut rng, kind_count).copied().collect(),
            fault_probability: rng.random_range(0.05..0.4),
            membership_probability,
            device_probability,
            max_gap_ms: [50, 500, 3000, 6000][rng.random_range(0..4)],
            remaining_count: rng.random_range(20..80),
            record_rng: SeededRng::seed_from_u64(!seed),
            community_rng: has_community.then_some(community_rng),
            rng,
        };
        generator
            .pending
            .push_back(Step::SetInputDelay([0, 0, 5, 20][seed as usize % 4]));
        generator.generate_limits();
        if has_crowd {
            generator.generate_crowd();
        } else {
            generator.generate_set_up();
        }
        generator
    }

    pub(super) fn generate_step(&mut self, simulation: &Simulation) -> Option<Step> {
        if self.pending.is_empty() {
            self.remaining_count = self.remaining_count.checked_sub(1)?;
            let step = if self.rng.random_bool(self.fault_probability) {
                self.generate_fault(simulation)
            } else {
                self.generate_call(simulation)
            };
            self.pending.extend(step);
            self.push_record(simulation);
            self.push_community_operation(simulation);
            let gap_ms = self.rng.random_range(0..self.max_gap_ms);
            self.pending.push_back(Step::Wait(gap_ms));
        }
        self.pending.pop_front()
    }

    fn allocate_node(&mut self) -> NodeId {
        self.node_count += 1;
        self.node_count - 1
    }

    fn push_call(&mut self, node: NodeId, operation: Operation) {
        self.pending.push_back(Step::Call(node, operation));
    }

    /// Lowers no limit, some or most of them, each to a value that is uniform in its logarithm.
    fn generate_limits(&mut self) {
        let share = [0.0, 0.2, 0.8][self.rng.random_range(0..3)];
        for Limit { name, range, .. } in LIMITS {
            let [low, high] = [range.start(), range.end()].map(|&bound| f64::from(bound).ln_1p());
            let value = self.rng.random_range(low..=high).exp_m1().round() as u32;
            if self.rng.random_bool(share) {
                self.pending
                    .push_back(Step::SetLimit((*name).into(), value));
            }
        }
    }

    fn generate_set_up(&mut self) {
        let relay_count = self.rng.random_range(0..=3);
        for _ in 0..relay_count {
            let step = Step::AddRelay {
                node: self.allocate_node(),
                store_delay_ms: 40 * self.rng.random_range(0..=3),
            };
            self.pending.push_back(step);
        }
        let mut users = Vec::new();
        for _ in 0..self.rng.random_range(2..=6) {
            let primary = self.allocate_node();
            users.push(primary);
            self.pending.push_back(Step::AddUser { node: primary });
            for _ in 0..[0, 0, 0, 1, 1, 2][self.rng.random_range(0..6)] {
                let node = self.allocate_node();
                self.pending.push_back(Step::LinkDevice { node, primary });
            }
        }
        self.generate_topology(relay_count);
        self.pending.push_back(Step::Converge);
        for &node in &users {
            for _ in 0..self.rng.random_range(0..=3) {
                let user = users[self.rng.random_range(0..users.len())];
                let operation = self.generate_follow(user);
                self.push_call(node, operation);
            }
        }
        for group in 0..self.rng.random_range(1..=SET_UP_GROUP_COUNT) {
            self.generate_group(group, &users, relay_count);
        }
        if self.rng.random_bool(0.3) {
            let pair = Vec::from_iter(users.sample(&mut self.rng, 2).copied());
            self.push_direct_chat(pair[0], SET_UP_GROUP_COUNT, pair[1]);
        }
        self.pending.push_back(Step::Converge);
    }

    /// Builds a chain or a random tree, sometimes around the relays, and adds cycles.
    fn generate_topology(&mut self, relay_count: NodeId) {
        let mut nodes: Vec<_> = (0..self.node_count).collect();
        let hub_count = usize::from(relay_count) * usize::from(self.rng.random::<bool>());
        nodes[hub_count..].shuffle(&mut self.rng);
        let is_chain = self.rng.random_bool(0.2);
        for index in 1..nodes.len() {
            let parent = match hub_count {
                0 if is_chain => index - 1,
                1.. if self.rng.random_bool(0.8) => self.rng.random_range(0..hub_count.min(index)),
                _ => self.rng.random_range(0..index),
            };
            self.push_edge(nodes[index], nodes[parent]);
        }
        for _ in 0..self.rng.random_range(0..nodes.len()) {
            let pair: Vec<_> = nodes.sample(&mut self.rng, 2).copied().collect();
            self.push_edge(pair[0], pair[1]);
        }
    }

    fn push_edge(&mut self, node: NodeId, listener: NodeId) {
        self.pending.push_back(Step::Connect {
            node,
            listener,
            delay_ms: self.rng.random_range(1..100),
            bytes_per_second: [32_000, 125_000, 1_250_000][self.rng.random_range(0..3)],
        });
    }

    fn generate_group(&mut self, group: GroupIndex, users: &[NodeId], relay_count: NodeId) {
        let founder = users[self.rng.random_range(0..2)];
        let operation = self.generate_creation(group);
        self.push_call(founder, operation);
        let mirrors = (0..relay_count).filter(|_| self.rng.random_bool(0.2));
        let mut invitees: Vec<_> = mirrors.collect();
        invitees.extend(
            users
                .iter()
                .filter(|&&user| user != founder && self.rng.random_bool(0.7)),
        );
        for user in invitees {
            self.push_call(founder, Operation::Invite { group, user });
            self.push_call(user, Operation::Join { group });
            if self.rng.random_bool(0.3) {
                self.push_call(founder, Operation::Appoint { group, user });
            }
        }
    }

    fn push_direct_chat(&mut self, node: NodeId, group: GroupIndex, user: NodeId) {
        self.push_call(node, Operation::CreateDirectChat { group, user });
        self.push_call(user, Operation::Join { group });
    }

    fn generate_creation(&mut self, group: GroupIndex) -> Operation {
        Operation::CreateGroup {
            group,
            members_can_invite: self.rng.random_bool(0.3),
        }
    }

    fn generate_follow(&mut self, user: NodeId) -> Operation {
        let purpose_count = 2 * usize::from(self.rng.random_bool(0.3));
        let purposes = PURPOSES.sample(&mut self.rng, purpose_count);
        Operation::Follow {
            user,
            purposes: purposes.map(ToString::to_string).collect(),
        }
    }

    fn generate_fault(&mut self, simulation: &Simulation) -> Option<Step> {
        let nodes = simulation.list_running_nodes();
        let (&kind, &node) = (
            self.fault_kinds.choose(&mut self.rng)?,
            nodes.choose(&mut self.rng)?,
        );
        let duration_ms = (60_000.0 * self.rng.random::<f64>().powi(2)) as u64;
        Some(match kind {
            FaultKind::Partition | FaultKind::OneWayCut => {
                let share = [0.0, 0.3][self.rng.random_range(0..2)];
                let nodes = 0..self.node_count;
                let side = nodes.filter(|&other| other == node || self.rng.random_bool(share));
                Step::Partition {
                    side: side.collect(),
                    is_one_way: kind == FaultKind::OneWayCut,
                    duration_ms,
                }
            }
            FaultKind::ClockJump => {
                let range_ms = [60_000, 86_400_000, 70 * YEAR_MS][self.rng.random_range(0..3)];
                let offset_ms = self.rng.random_range(-range_ms..range_ms);
                Step::SetClock { node, offset_ms }
            }
            FaultKind::Fork if self.rng.random_bool(0.3) => {
                self.generate_race_of_branches(simulation, node)?
            }
            _ => Step::Fault {
                kind,
                node,
                duration_ms,
            },
        })
    }

    /// Forks a log of `node` whose first branch has spread, and offers the second to a holder.
    fn generate_race_of_branches(&mut self, simulation: &Simulation, node: NodeId) -> Option<Step> {
        let holder = *simulation.list_running_nodes().choose(&mut self.rng)?;
        let publish = |count| {
            let feed = Feed::Public(PURPOSES[0].into());
            Step::Call(
                node,
                Operation::Publish {
                    feed,
                    count,
                    length: 0,
                },
            )
        };
        let kind = FaultKind::Fork;
        self.pending.extend([
            publish(1),
            Step::Fault {
                kind,
                node,
                duration_ms: 3000,
            },
            publish(1),
            Step::Wait(3000),
            publish(1),
        ]);
        Some(Step::PushRuns {
            node: holder,
            source: node,
        })
    }

    fn generate_call(&mut self, simulation: &Simulation) -> Option<Step> {
        let mut nodes = simulation.list_running_nodes();
        nodes.retain(|node| !simulation.model.nodes[node].is_relay);
        if self.rng.random() && nodes.iter().any(|&node| simulation.is_cut_off(node)) {
            nodes.retain(|&node| simulation.is_cut_off(node));
        }
        // Squaring makes a few devices far busier than the rest.
        let node = *nodes.get((self.rng.random::<f64>().powi(2) * nodes.len() as f64) as usize)?;
        if self.rng.random_bool(self.device_probability) {
            return self.generate_device_change(simulation, node);
        }
        let model = &simulation.model;
        let group = model.groups.keys().copied().choose(&mut self.rng);
        let view = group.and_then(|group| model.nodes[&node].get_member_view(group));
        let operation = match (self.rng.random_range(0..20), group, view) {
            _ if self.rng.random_bool(self.membership_probability) => {
                self.generate_roster_change(simulation, node, node)?
            }
            (0, ..) => {
                let user = *model.users.keys().choose(&mut self.rng)?;
                self.generate_follow(user)
            }
            (1, ..) => Operation::Delete {
                age: self.rng.random_range(0..4),
            },
            (2..=12, Some(group), Some(_)) => self.generate_entries(Feed::Group(group)),
            (2..=8, Some(group), None) => Operation::Join { group },
            _ => {
                let purpose = PURPOSES[self.rng.random_range(0..5_usize).saturating_sub(2)];
                self.generate_entries(Feed::Public(purpose.into()))
            }
        };
        Some(Step::Call(node, operation))
    }

    fn generate_entries(&mut self, feed: Feed) -> Operation {
        let max_count = if self.rng.random_bool(0.1) { 120 } else { 1 };
        let max_length = if self.rng.random_bool(0.05) {
            4000
        } else {
            200
        };
        Operation::Publish {
            feed,
            count: self.rng.random_range(1..=max_count),
            length: self.rng.random_range(0..max_length),
        }
    }

    /// `admin` excludes `user`, which is cut off and writes. It may then dismiss that message, and invite
    /// the user again. Independent steps seldom form this sequence.
    fn push_late_message_decision(&mut self, admin: NodeId, group: GroupIndex, user: NodeId) {
        let duration_ms = self.rng.random_range(0..6000);
        self.pending.push_back(Step::Partition {
            side: vec![user],
            is_one_way: false,
            duration_ms,
        });
        self.push_call(admin, Operation::Exclude { group, user });
        self.pending
            .push_back(Step::Wait(duration_ms.saturating_sub(1)));
        let publication = self.generate_entries(Feed::Group(group));
        self.push_call(user, publication);
        self.pending
            .extend([Step::Wait(1), Step::Wait(self.rng.random_range(0..15_000))]);
        if self.rng.random() {
            self.push_call(admin, Operation::DismissLateMessages { group });
        }
        if self.rng.random() {
            self.push_call(admin, Operation::Invite { group, user });
            self.push_call(user, Operation::Join { group });
        }
    }

    /// Draws a change by `node` that the view of `viewer`, a device of the same user, allows.
    fn generate_roster_change(
        &mut self,
        simulation: &Simulation,
        viewer: NodeId,
        node: NodeId,
    ) -> Option<Operation> {
        let model = &simulation.model;
        let state = &model.nodes[&viewer];
        let views =
            (model.groups.keys()).filter_map(|&group| Some((group, state.get_member_view(group)?)));
        let choice = self.rng.random_range(0..16);
        let mut left =
            (state.view.groups.iter()).filter(|(_, view)| view.state == GroupState::Left);
        if let Some((&group, _)) = left.next().filter(|_| choice % 3 == 2) {
            return Some(Operation::DeleteChat { group });
        }
        let Some((group, view)) = views.choose(&mut self.rng).filter(|_| choice > 0) else {
            let group = model.groups.keys().last().map_or(0, |last| last + 1);
            if model.groups.len() >= MAX_GROUP_COUNT {
                return None;
            }
            if self.rng.random_bool(0.3) {
                let user = *model.users.keys().choose(&mut self.rng)?;
                self.push_direct_chat(node, group, user);
                return None;
            }
            return Some(self.generate_creation(group));
        };
        if self.rng.random_bool(0.3) {
            let is_muted = self.rng.random();
            self.push_call(node, Operation::SetMuted { group, is_muted });
        }
        let users = model
            .users
            .keys()
            .copied()
            .filter(|&user| user != state.user);
        let (members, outsiders): (Vec<_>, Vec<_>) =
            users.partition(|user| view.roster.contains_key(user));
        let is_admin = view.roster.get(&state.user) == Some(&true);
        Some(match choice {
            1 if model.entries.len().is_multiple_of(2) => Operation::Leave { group },
            1 => Operation::LeaveAndDelete { group },
            2..=5 if is_admin => {
                let user = *members.choose(&mut self.rng)?;
                if self.rng.random_bool(0.25) {
                    self.push_late_message_decision(node, group, user);
                    return None;
                }
                Operation::Exclude { group, user }
            }
            6 | 7 if is_admin => {
                let user = *members.choose(&mut self.rng)?;
                Operation::Appoint { group, user }
            }
            8 if is_admin => {
                let admins = members.into_iter().filter(|user| view.roster[user]);
                let user = admins.choose(&mut self.rng)?;
                Operation::Demote { group, user }
            }
            9 if is_admin => {
                let user = *model.users.keys().choose(&mut self.rng)?;
                Operation::LiftSuspensions { group, user }
            }
            10 if is_admin => {
                let age = self.rng.random_range(0..4);
                Operation::Hide { group, age }
            }
            11 if is_admin && self.rng.random() => Operation::KeepLateMessages { group },
            11 if is_admin => Operation::DismissLateMessages { group },
            _ => {
                let user = *outsiders.choose(&mut self.rng)?;
                self.push_call(node, Operation::Invite { group, user });
                self.pending
                    .push_back(Step::Call(user, Operation::Join { group }));
                return None;
            }
        })
    }
}
