//! When nodes react to a `replace_relay` event.

use super::{GroupIndex, MemberIndex, NodeIndex, Plan};

/// A path to the new relay is a contact if it lasts this long, or for a whole wake.
const CONTACT_S: f64 = 10.0;
/// Reachability rounds both ends of a wake inward to whole seconds.
const ROUNDING_S: f64 = 2.0;

impl Plan {
    /// Iterates over the replaced relays, each with the time at which its successor starts.
    pub fn iter_replacements(&self) -> impl Iterator<Item = (NodeIndex, f64)> {
        self.topology.relays.clone().filter_map(|relay| {
            let faults = self.faults.get_node(relay);
            Some((relay, faults.find_running_time(faults.replaced_at_s?)))
        })
    }

    /// Returns the seed of the identity that `node` has at `time_s`.
    pub fn get_identity_seed(&self, node: NodeIndex, time_s: f64) -> u64 {
        match self.iter_replacements().find(|(relay, _)| *relay == node) {
            Some((_, start_s)) if start_s <= time_s => !self.scenario.seed,
            _ => self.scenario.seed,
        }
    }

    /// Returns the start of the first contact of `node` with `relay` from `time_s` on.
    pub fn find_contact_s(&self, node: NodeIndex, relay: NodeIndex, time_s: f64) -> Option<f64> {
        let wakes = self.faults.get_node(node).wakes.iter().flatten();
        let duration_s = wakes
            .map(|wake| wake.end - wake.start - ROUNDING_S)
            .fold(CONTACT_S, f64::min);
        self.reachability.find_path(node, relay, time_s, duration_s)
    }

    /// Returns when the first device of `member` replaces the mirror `relay` by its successor.
    pub fn find_confirmation_s(&self, member: MemberIndex, relay: NodeIndex) -> Option<f64> {
        let (_, start_s) = self.iter_replacements().find(|(node, _)| *node == relay)?;
        self.find_contact_s(
            self.topology.get_member_nodes(member).next()?,
            relay,
            start_s,
        )
    }

    /// Selects a running member of each group if a relay is replaced, because only an admin can
    /// change a mirror.
    pub(super) fn select_running_founders(&self) -> Vec<(GroupIndex, MemberIndex)> {
        if self.iter_replacements().next().is_none() {
            return Vec::new();
        }
        let select_founder = |group| {
            let mut members = self.population.get_group_members(group).to_vec();
            members.retain(|&member| self.topology.is_running(member));
            (group, members[group as usize % members.len()])
        };
        self.list_active_groups()
            .into_iter()
            .map(select_founder)
            .collect()
    }
}
