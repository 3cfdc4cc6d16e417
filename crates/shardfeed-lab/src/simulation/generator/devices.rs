//! Draws the changes of a user's devices.

use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use shardfeed_node::app::identity::DeviceState;

use super::super::script::NodeId;
use super::super::{Feed, Operation, Simulation, Step};
use super::{Generator, MAX_NODE_COUNT};

impl Generator {
    pub(super) fn generate_device_change(
        &mut self,
        simulation: &Simulation,
        node: NodeId,
    ) -> Option<Step> {
        let state = &simulation.model.nodes[&node];
        let has_capacity = self.node_count < MAX_NODE_COUNT;
        let operation = match self.rng.random_range(0..12) {
            0 if has_capacity => {
                self.push_new_device(|new| Step::Recover {
                    node: new,
                    user: state.user,
                });
                return None;
            }
            1 | 2 if has_capacity && state.view.is_primary => {
                self.push_new_device(|new| Step::LinkDevice {
                    node: new,
                    primary: node,
                });
                return None;
            }
            3 if !state.view.is_primary => Operation::ClaimPrimary,
            4 if state.view.has_revoked_device() => Operation::KeepLateEntries,
            5 if state.view.has_revoked_device() => Operation::DeleteLateEntries,
            6 if self.node_count + 1 < MAX_NODE_COUNT && state.view.is_primary => {
                self.generate_replacement(simulation, node);
                return None;
            }
            _ => return self.generate_device_removal(simulation, node),
        };
        Some(Step::Call(node, operation))
    }

    /// Starts a node with the step that `build_step` returns for it, and links it to an earlier one.
    fn push_new_device(&mut self, build_step: impl FnOnce(NodeId) -> Step) -> NodeId {
        let node = self.allocate_node();
        self.pending.push_back(build_step(node));
        let listener = self.rng.random_range(0..node);
        self.push_edge(node, listener);
        node
    }

    /// Any device of the user of `node` that takes itself for the primary revokes or retires another.
    fn generate_device_removal(&mut self, simulation: &Simulation, node: NodeId) -> Option<Step> {
        let nodes = &simulation.model.nodes;
        let devices = || {
            nodes
                .iter()
                .filter(|(_, other)| other.user == nodes[&node].user)
        };
        let primaries = devices().filter(|(_, other)| other.view.is_primary);
        let (&primary, state) = primaries.choose(&mut self.rng)?;
        let targets = devices().flat_map(|(&target, other)| {
            let device_ids = other.device_ids.iter().enumerate();
            device_ids.map(move |(wipe_count, device_id)| (target, wipe_count, device_id))
        });
        let (target, wipe_count, _) = targets
            .filter(|(.., device_id)| {
                let listed = state.view.devices.get(device_id);
                listed.is_some_and(|listed| *listed != DeviceState::Revoked)
                    && **device_id != state.get_device_id()
            })
            .choose(&mut self.rng)?;
        Some(Step::Call(
            primary,
            self.generate_removal(target, wipe_count, 0.4),
        ))
    }

    fn generate_removal(
        &mut self,
        target: NodeId,
        wipe_count: usize,
        retirement_probability: f64,
    ) -> Operation {
        match self.rng.random_bool(retirement_probability) {
            true => Operation::Retire { target, wipe_count },
            false => Operation::Revoke { target, wipe_count },
        }
    }

    /// `primary` links a device and removes it while that is cut off and writes. A recovered device then
    /// removes one of the two, which go on writing. Independent steps seldom form this sequence.
    fn generate_replacement(&mut self, simulation: &Simulation, primary: NodeId) {
        let state = &simulation.model.nodes[&primary];
        let linked = self.push_new_device(|node| Step::LinkDevice { node, primary });
        self.push_wait(15_000);
        self.pending.push_back(Step::Partition {
            side: vec![linked],
            is_one_way: false,
            duration_ms: self.rng.random_range(0..60_000),
        });
        self.push_group_call(simulation, primary, linked);
        let removal = self.generate_removal(linked, 0, 0.8);
        let mut earlier_steps = vec![Step::Call(primary, removal)];
        let later_steps = earlier_steps.split_off(usize::from(self.rng.random_bool(0.7)));
        self.pending.extend(earlier_steps);
        self.push_wait(5000);
        let recovered = self.push_new_device(|node| Step::Recover {
            node,
            user: state.user,
        });
        self.push_wait(15_000);
        self.pending.extend(later_steps);
        let mut targets = [(primary, state.device_ids.len() - 1), (linked, 0)];
        targets.shuffle(&mut self.rng);
        for (target, wipe_count) in targets.into_iter().take(self.rng.random_range(1..=2)) {
            let removal = self.generate_removal(target, wipe_count, 0.25);
            self.push_call(recovered, removal);
            self.push_wait(10_000);
            let writer = *[primary, linked, linked]
                .choose(&mut self.rng)
                .expect("it is not empty");
            self.push_group_call(simulation, primary, writer);
        }
    }

    fn push_wait(&mut self, max_duration_ms: u64) {
        let duration_ms = self.rng.random_range(0..max_duration_ms);
        self.pending.push_back(Step::Wait(duration_ms));
    }

    /// `writer` sends a message, or makes a change that the view of `member` allows.
    fn push_group_call(&mut self, simulation: &Simulation, member: NodeId, writer: NodeId) {
        let groups = simulation.model.nodes[&member].view.groups.keys();
        let operation = match groups.choose(&mut self.rng) {
            Some(&group) if self.rng.random_bool(0.7) => {
                Some(self.generate_entries(Feed::Group(group)))
            }
            _ => self.generate_roster_change(simulation, member, writer),
        };
        self.pending
            .extend(operation.map(|operation| Step::Call(writer, operation)));
    }
}
