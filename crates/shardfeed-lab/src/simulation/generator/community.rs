//! Draws enrolments, appointments of officers and warnings.

use rand::RngExt;
use rand::seq::IndexedRandom;

use super::Generator;
use crate::simulation::{Operation, Simulation, Step};

/// The share of the runs with a community, unless it is the only kind of fault.
pub(super) const COMMUNITY_PROBABILITY: f64 = 0.15;
/// The share of such a run's steps that an operation of the community follows.
const OPERATION_PROBABILITY: f64 = 0.5;

impl Generator {
    pub(super) fn push_community_operation(&mut self, simulation: &Simulation) {
        let (model, Some(rng)) = (&simulation.model, &mut self.community_rng) else {
            return;
        };
        let mut nodes = simulation.list_running_nodes();
        nodes.retain(|&node| !model.nodes[&node].is_relay && model.is_live(node));
        let pair = nodes.choose(rng).zip(nodes.choose(rng));
        let Some((&node, other)) = pair.filter(|_| rng.random_bool(OPERATION_PROBABILITY)) else {
            return;
        };
        let (own_user, user) = (model.nodes[&node].user, model.nodes[other].user);
        let operation = match &model.community {
            None => Operation::CreateCommunity,
            Some(_) if rng.random_bool(0.5) => Operation::PublishWarning,
            Some(community) if community.office != own_user => Operation::Enrol,
            Some(_) if user == own_user => Operation::PublishWarning,
            Some(_) => Operation::SetOfficer {
                user,
                is_officer: rng.random_bool(0.7),
            },
        };
        self.pending.push_back(Step::Call(node, operation));
    }
}
