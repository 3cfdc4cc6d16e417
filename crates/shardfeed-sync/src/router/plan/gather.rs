//! The first stage of a plan: merging the digests that may hold new data.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Planner;
use crate::router::port::RepairRole;
use crate::router::wire::Digest;

/// In a channel of this age, the reference digest is assumed to be ahead of new subscribers.
const ESTABLISHED_AGE: Duration = Duration::from_secs(60);

impl Planner<'_> {
    /// Pairs the digests that may hold new data. Returns whether gathering is incomplete.
    pub(super) fn plan_merges(&mut self) -> bool {
        let channel = self.channel;
        let mut classes: BTreeMap<Digest, Vec<usize>> = BTreeMap::new();
        for (index, port) in channel
            .ports
            .iter()
            .enumerate()
            .filter(|(_, port)| port.is_mergeable())
        {
            classes.entry(port.report.digest).or_default().push(index);
        }
        if classes.len() < 2 {
            return channel.ports.iter().any(|port| port.is_merging);
        }
        let mut anchors = Vec::new();
        let mut challengers = Vec::new();
        for (digest, members) in classes {
            if digest == channel.reference {
                anchors =
                    self.select_mergers(members, self.now - channel.created_at >= ESTABLISHED_AGE);
            } else {
                let members = members
                    .into_iter()
                    .filter(|index| {
                        self.has_passed(channel.ports[*index].due_at)
                            || channel.ports[*index].is_merging
                    })
                    .collect();
                challengers.extend(self.select_mergers(members, false));
            }
        }
        let is_urgent = channel
            .ports
            .iter()
            .any(|port| port.report.is_urgent && port.failure_count == 0)
            && !channel.has_established_members();
        while let Some(challenger) = challengers.pop()
            && let Some(partner) = anchors.pop().or_else(|| challengers.pop())
        {
            self.add_pairing(
                [
                    (partner, RepairRole::Merger),
                    (challenger, RepairRole::Merger),
                ],
                is_urgent,
            );
        }
        true
    }

    /// Selects the members of one digest class that may start a merge, the best one last.
    fn select_mergers(&mut self, mut members: Vec<usize>, allows_several: bool) -> Vec<usize> {
        let ports = &self.channel.ports;
        if !allows_several && members.iter().any(|index| ports[*index].is_merging) {
            return Vec::new();
        }
        members.retain(|index| !ports[*index].is_merging);
        members.sort_unstable_by_key(|index| self.rank_source(*index));
        let limit = if allows_several { members.len() } else { 1 };
        let mut mergers: Vec<usize> = members
            .into_iter()
            .filter(|index| self.check_link_capacity(*index, false))
            .take(limit)
            .collect();
        mergers.reverse();
        mergers
    }
}
