//! Draws polls, edits, reactions, votes, announcements and nicknames.

use rand::RngExt;
use rand::seq::IndexedRandom;

use super::Generator;
use crate::simulation::records::VALUES;
use crate::simulation::script::RecordKind;
use crate::simulation::{Operation, Simulation};

/// The share of the steps that a record follows.
const RECORD_PROBABILITY: f64 = 0.4;
const RECORD_KINDS: [RecordKind; 5] = [
    RecordKind::Edit,
    RecordKind::Reaction,
    RecordKind::Vote,
    RecordKind::Announcement,
    RecordKind::Nickname,
];

impl Generator {
    pub(super) fn push_record(&mut self, simulation: &Simulation) {
        let (model, rng) = (&simulation.model, &mut self.record_rng);
        let mut writers = Vec::new();
        for node in simulation.list_running_nodes() {
            let state = &model.nodes[&node];
            for &group in model.groups.keys().filter(|_| !state.is_relay) {
                writers.extend(state.get_member_view(group).map(|view| (node, group, view)));
            }
        }
        let writer = writers.choose(rng);
        let Some(&(node, group, view)) = writer.filter(|_| rng.random_bool(RECORD_PROBABILITY))
        else {
            return;
        };
        let has_poll =
            (view.chat.iter()).any(|&index| model.entries[index].content["poll"].is_object());
        let operation = match RECORD_KINDS[rng.random_range(0..RECORD_KINDS.len())] {
            RecordKind::Vote if !has_poll => Operation::CreatePoll { group },
            kind => Operation::WriteRecord {
                group,
                kind,
                age: rng.random_range(0..3),
                value_index: rng.random_range(0..=VALUES.len()),
            },
        };
        self.push_call(node, operation);
    }
}
