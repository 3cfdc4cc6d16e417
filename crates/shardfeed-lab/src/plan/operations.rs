//! The participants of `invite`, `exclude` and `fork` events.

use std::collections::{BTreeMap, BTreeSet};

use rand::seq::SliceRandom;
use shardfeed_core::SeededRng;

use super::random::derive_rng;
use super::{GroupIndex, MemberIndex, NodeIndex, Plan};
use crate::scenario::{EventKind, ScenarioError};

/// An invitation or an exclusion.
#[derive(Debug, Clone, Copy)]
pub struct MembershipChange {
    /// When the admin makes the change.
    pub at_s: f64,
    /// The group.
    pub group: GroupIndex,
    /// The first device of the group's founder.
    pub admin: NodeIndex,
    /// The invited or excluded member.
    pub member: MemberIndex,
}

/// Two entries with one sequence in the first public log of `author`.
#[derive(Debug, Clone, Copy)]
pub struct Fork {
    /// When the branches appear.
    pub at_s: f64,
    /// The log's author.
    pub author: MemberIndex,
    /// The nodes that first hold each branch.
    pub holders: [NodeIndex; 2],
}

/// The operations of a whole run.
#[derive(Debug, Default)]
pub struct Operations {
    /// Invitations. The invitee's first device accepts as soon as one arrives.
    pub invitations: Vec<MembershipChange>,
    /// Exclusions.
    pub exclusions: Vec<MembershipChange>,
    /// Forks.
    pub forks: Vec<Fork>,
    /// The founders of the groups whose membership changes.
    pub(super) founders: BTreeMap<GroupIndex, MemberIndex>,
}

impl Operations {
    pub(super) fn generate(plan: &Plan) -> Result<Self, ScenarioError> {
        let mut operations = Self::default();
        for (index, event) in plan.scenario.events.iter().enumerate() {
            let mut selector = Selector {
                plan,
                operations: &mut operations,
                at_s: event.at_s,
                rng: derive_rng(plan.scenario.seed, "operation", &[index as u32]),
            };
            let (count, selected_count) = match event.kind {
                EventKind::Invite { count, group_size } => {
                    (count, selector.add_changes(count, group_size, true))
                }
                EventKind::Exclude { count, group_size } => {
                    (count, selector.add_changes(count, group_size, false))
                }
                EventKind::Fork { count } => (count, selector.add_forks(count)),
                _ => continue,
            };
            if selected_count < count {
                return Err(ScenarioError::Value(format!(
                    "events.{index}.count is {count}, but the population has only \
                     {selected_count} candidates"
                )));
            }
        }
        for (group, member) in plan.select_running_founders() {
            operations.founders.entry(group).or_insert(member);
        }
        Ok(operations)
    }

    /// Returns the invitation of `member` to `group`.
    pub fn find_invitation(
        &self,
        group: GroupIndex,
        member: MemberIndex,
    ) -> Option<&MembershipChange> {
        self.invitations
            .iter()
            .find(|change| (change.group, change.member) == (group, member))
    }

    /// Returns the exclusion of `member` from `group`.
    pub fn find_exclusion(
        &self,
        group: GroupIndex,
        member: MemberIndex,
    ) -> Option<&MembershipChange> {
        self.exclusions
            .iter()
            .find(|change| (change.group, change.member) == (group, member))
    }

    /// Returns the fork of the log of `author`.
    pub fn find_fork(&self, author: MemberIndex) -> Option<&Fork> {
        self.forks.iter().find(|fork| fork.author == author)
    }
}

/// Selects the participants of one event.
struct Selector<'a> {
    plan: &'a Plan,
    operations: &'a mut Operations,
    at_s: f64,
    rng: SeededRng,
}

impl Selector<'_> {
    /// Returns a sort key that puts first the nodes that keep their disk and are connected.
    fn rank_node(&self, node: NodeIndex) -> (bool, bool, bool) {
        let faults = self.plan.faults.get_node(node);
        let is_interrupted = faults
            .list_interruptions()
            .iter()
            .any(|intervals| intervals.find_gap(self.at_s) > self.at_s);
        (
            !faults.disk_losses.is_empty(),
            !self.plan.has_relay_path(node),
            is_interrupted,
        )
    }

    /// Orders `members` randomly, then by the rank of their first device, absent members last.
    fn rank_members(&mut self, mut members: Vec<MemberIndex>) -> Vec<MemberIndex> {
        members.shuffle(&mut self.rng);
        members.sort_by_cached_key(|&member| {
            let rank = self
                .plan
                .topology
                .get_member_nodes(member)
                .next()
                .map(|node| self.rank_node(node));
            (rank.is_none(), rank)
        });
        members
    }

    /// Adds up to `count` changes, moving to the next nearest group when one has no candidate left.
    fn add_changes(&mut self, count: u32, group_size: u32, is_invitation: bool) -> u32 {
        let Plan {
            population,
            topology,
            faults,
            reachability,
            ..
        } = self.plan;
        let mut groups = self.plan.list_active_groups();
        groups.retain(|&group| !population.is_direct_chat(group));
        groups.sort_by_key(|&group| {
            population
                .get_group_members(group)
                .len()
                .abs_diff(group_size as usize)
        });
        let mut added_count = 0;
        for group in groups {
            if added_count == count {
                break;
            }
            let members = population.get_group_members(group);
            let mut candidates = self.rank_members(members.to_vec());
            let founder = *self
                .operations
                .founders
                .entry(group)
                .or_insert(candidates[0]);
            let admin = topology.get_member_nodes(founder).start;
            if is_invitation {
                candidates = self.rank_members(topology.list_running_members());
                candidates.retain(|member| {
                    let component =
                        reachability.get_final_component(topology.get_member_nodes(*member).start);
                    members.binary_search(member).is_err()
                        && component == reachability.get_final_component(admin)
                });
            }
            let changes = if is_invitation {
                &mut self.operations.invitations
            } else {
                &mut self.operations.exclusions
            };
            candidates.retain(|&member| {
                member != founder
                    && !changes
                        .iter()
                        .any(|change| (change.group, change.member) == (group, member))
            });
            let at_s = faults.get_node(admin).find_running_time(self.at_s);
            for member in candidates.into_iter().take((count - added_count) as usize) {
                changes.push(MembershipChange {
                    at_s,
                    group,
                    admin,
                    member,
                });
                added_count += 1;
            }
        }
        added_count
    }

    /// Adds up to `count` forks of followed authors. One branch appears on a follower and the other
    /// on a relay, or on the author's device if there is no relay.
    fn add_forks(&mut self, count: u32) -> u32 {
        let Plan {
            population,
            topology,
            faults,
            ..
        } = self.plan;
        let relay = topology
            .relays
            .clone()
            .rev()
            .min_by_key(|&relay| self.rank_node(relay));
        let mut authors: BTreeSet<MemberIndex> = self
            .operations
            .forks
            .iter()
            .map(|fork| fork.author)
            .collect();
        let followers = self.rank_members(topology.list_running_members());
        let forks = followers.into_iter().filter_map(|follower| {
            let (author, other_holder) = population
                .generate_follows(follower)
                .into_iter()
                .filter_map(|author| {
                    Some((author, relay.or(topology.get_member_nodes(author).next())?))
                })
                .find(|(author, _)| authors.insert(*author))?;
            let holders = [topology.get_member_nodes(follower).start, other_holder];
            let at_s = holders.iter().fold(self.at_s, |at_s, &node| {
                faults.get_node(node).find_running_time(at_s)
            });
            Some(Fork {
                at_s,
                author,
                holders,
            })
        });
        let previous_count = self.operations.forks.len();
        self.operations.forks.extend(forks.take(count as usize));
        (self.operations.forks.len() - previous_count) as u32
    }
}
