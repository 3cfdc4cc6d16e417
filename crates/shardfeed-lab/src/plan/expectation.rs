//! What each node must and must not hold, derived from the plan alone.

use std::collections::BTreeSet;

use super::{
    DELIVERY_DEADLINE_S, Delivery, EntryIndex, GroupIndex, MemberIndex, MembershipChange,
    NodeIndex, Plan, PlannedEntry, Role,
};

/// Whether a subscriber has to show an entry at the end of a run.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Requirement {
    /// It has to.
    Required,
    /// The entry may have been lost with a disk or cut off by an exclusion. The subscriber has to
    /// show it if any connected subscriber does.
    Conditional,
    /// It may: no path to a holder is guaranteed, or the subscriber was excluded.
    Optional,
    /// It must not: the author knew of the subscriber's exclusion.
    Forbidden,
}

impl Plan {
    /// Lists the members whose public logs `node` replicates.
    pub fn list_subscribed_members(&self, node: NodeIndex) -> BTreeSet<MemberIndex> {
        let planned = self.topology.get_node(node);
        let mut members = match planned.role {
            Role::Relay => {
                return (0..self.population.count_members() + self.topology.stand_ins.len() as u32)
                    .collect();
            }
            Role::CorruptPeer => self.list_subscribed_members(planned.neighbors[0]),
            Role::Device | Role::StandIn => self.population.generate_follows(planned.member),
        };
        members.insert(planned.member);
        members
    }

    /// Lists the groups of which `node` is a member at time 0.
    pub fn list_initial_groups(&self, node: NodeIndex) -> Vec<GroupIndex> {
        let planned = self.topology.get_node(node);
        match planned.role {
            Role::StandIn => (0..self.scenario.population.groups)
                .filter(|&group| self.topology.get_group_stand_ins(group).contains(&node))
                .collect(),
            _ => self.population.get_member_groups(planned.member).to_vec(),
        }
    }

    /// Lists the groups of which `node` is a member at any time.
    pub fn list_subscribed_groups(&self, node: NodeIndex) -> Vec<GroupIndex> {
        let member = self.topology.get_node(node).member;
        let invitations = self
            .operations
            .invitations
            .iter()
            .filter(|invitation| invitation.member == member);
        let mut groups = self.list_initial_groups(node);
        groups.extend(invitations.map(|invitation| invitation.group));
        groups
    }

    /// Lists, sorted, the entries of every topic to which `node` subscribes at any time.
    pub fn list_subscribed_entries(&self, node: NodeIndex) -> Vec<EntryIndex> {
        let groups = self.list_subscribed_groups(node).into_iter();
        let public = self
            .list_subscribed_members(node)
            .into_iter()
            .flat_map(|author| self.traffic.get_public_entries(author));
        let private = groups.flat_map(|group| self.traffic.get_group_entries(group));
        let mut entries: Vec<EntryIndex> = public.chain(private).copied().collect();
        entries.sort_unstable();
        entries
    }

    /// Returns the time at which `node` subscribes to the topic of `entry`, if that is during the
    /// run.
    pub fn find_subscription_time(&self, node: NodeIndex, entry: &PlannedEntry) -> Option<f64> {
        let planned = self.topology.get_node(node);
        let invitation = entry
            .target
            .as_group()
            .and_then(|group| self.operations.find_invitation(group, planned.member));
        invitation
            .map(|invitation| invitation.at_s)
            .into_iter()
            .chain(planned.added_at_s)
            .reduce(f64::max)
    }

    /// Whether the subscriber `node` holds `entry` at time 0.
    pub fn is_held_initially(&self, node: NodeIndex, entry: &PlannedEntry) -> bool {
        match entry.delivery {
            Delivery::Preloaded => {
                entry.time_s < self.faults.get_node(node).synced_until_s
                    && self.find_subscription_time(node, entry).is_none()
            }
            _ => entry.time_s < 0.0 && entry.source == Some(node),
        }
    }

    /// Whether data that `source` has at `written_s` must have reached `node` by `time_s`.
    pub fn is_delivery_due(
        &self,
        source: NodeIndex,
        node: NodeIndex,
        written_s: f64,
        time_s: f64,
    ) -> bool {
        if source == node {
            return written_s <= time_s;
        }
        let path_start_s = self.reachability.find_lasting_path(source, node, written_s);
        path_start_s.is_some_and(|start_s| start_s + DELIVERY_DEADLINE_S <= time_s)
    }

    /// Whether the nodes are connected once every fault has ended.
    pub fn has_final_path(&self, left: NodeIndex, right: NodeIndex) -> bool {
        self.reachability.get_final_component(left) == self.reachability.get_final_component(right)
    }

    /// Whether `node` is connected to a relay once every fault has ended.
    pub fn has_relay_path(&self, node: NodeIndex) -> bool {
        self.topology
            .relays
            .clone()
            .any(|relay| self.has_final_path(relay, node))
    }

    /// Whether `node` can learn its follows and groups. A new device needs a path to the device
    /// that links it, and a wiped one a path to a holder of its user's keyring.
    pub fn can_restore_subscriptions(&self, node: NodeIndex) -> bool {
        let planned = self.topology.get_node(node);
        let is_wiped = |node| self.faults.get_node(node).is_wiped();
        if planned.added_at_s.is_some() {
            return self.has_final_path(self.topology.get_member_nodes(planned.member).start, node);
        }
        !is_wiped(node)
            || self.has_relay_path(node)
            || self
                .topology
                .get_member_nodes(planned.member)
                .any(|other| !is_wiped(other) && self.has_final_path(other, node))
    }

    /// Returns whether the subscriber `node` has to show `entry` at the end of the run.
    pub fn get_requirement(&self, node: NodeIndex, entry: &PlannedEntry) -> Requirement {
        if let Some(exclusion) = self.find_exclusion(self.topology.get_node(node).member, entry) {
            let is_known = |source| {
                self.is_delivery_due(exclusion.admin, source, exclusion.at_s, entry.time_s)
            };
            return if entry.source.is_some_and(is_known) {
                Requirement::Forbidden
            } else {
                Requirement::Optional
            };
        }
        let loses_entry = |node| {
            self.faults.get_node(node).disk_losses.iter().any(|loss| {
                entry.time_s <= loss.at_s
                    && loss
                        .backup_at_s
                        .is_none_or(|backup_at_s| backup_at_s <= entry.time_s)
            })
        };
        let is_kept = self.is_held_initially(node, entry) && !loses_entry(node);
        let is_reachable = entry
            .source
            .is_some_and(|source| self.has_final_path(source, node))
            && self.can_restore_subscriptions(node);
        let may_be_cut_off = self
            .find_exclusion(entry.author, entry)
            .is_some_and(|exclusion| !self.is_held_initially(exclusion.admin, entry));
        if entry.delivery == Delivery::ForkBranch || !(is_kept || is_reachable) {
            Requirement::Optional
        } else if may_be_cut_off || (!is_kept && entry.source.is_some_and(loses_entry)) {
            Requirement::Conditional
        } else {
            Requirement::Required
        }
    }

    /// Lists the authors whose forks `node` must flag by the end of the run.
    pub fn list_expected_forks(&self, node: NodeIndex) -> BTreeSet<MemberIndex> {
        let is_available = |&holder: &NodeIndex| {
            self.has_final_path(holder, node) && self.faults.get_node(holder).disk_losses.is_empty()
        };
        let forks = self
            .operations
            .forks
            .iter()
            .filter(|fork| fork.holders.iter().all(is_available));
        let authors: BTreeSet<MemberIndex> = forks.map(|fork| fork.author).collect();
        if authors.is_empty() || !self.can_restore_subscriptions(node) {
            return BTreeSet::new();
        }
        &authors & &self.list_subscribed_members(node)
    }

    /// Whether a fork or an exclusion may hide `entry` on `node` after it was shown.
    pub fn may_become_hidden(&self, node: NodeIndex, entry: &PlannedEntry) -> bool {
        let members = [entry.author, self.topology.get_node(node).member];
        entry.delivery == Delivery::ForkBranch
            || members
                .into_iter()
                .any(|member| self.find_exclusion(member, entry).is_some())
    }

    /// Returns the exclusion of `member` from the group of `entry`.
    fn find_exclusion(
        &self,
        member: MemberIndex,
        entry: &PlannedEntry,
    ) -> Option<&MembershipChange> {
        self.operations
            .find_exclusion(entry.target.as_group()?, member)
    }

    /// Whether the subscriber `node` has to show `entry` whatever the faults do.
    pub fn is_required(&self, node: NodeIndex, entry: &PlannedEntry) -> bool {
        self.get_requirement(node, entry) == Requirement::Required
    }

    /// Whether the catch-up of the subscriber `node` includes `entry`.
    pub fn is_in_catch_up(&self, node: NodeIndex, entry: &PlannedEntry) -> bool {
        let rejoin = self.faults.get_node(node).rejoin;
        rejoin.is_some_and(|rejoin| entry.time_s < rejoin.at_s)
            && !self.is_held_initially(node, entry)
            && self.is_required(node, entry)
            && self.find_subscription_time(node, entry).is_none()
            && (entry.source)
                .is_some_and(|source| source != node && self.is_reachable_at_rejoin(node, source))
    }

    /// Whether `node` is in a `rejoin` event, and in a `sleep` event that starts before that ends.
    pub fn returns_asleep(&self, node: NodeIndex) -> bool {
        let faults = self.faults.get_node(node);
        (faults.rejoin.filter(|_| faults.wakes.is_some())).is_some_and(|rejoin| {
            let returned_s = self.scenario.events[rejoin.event].get_end_s();
            (self.scenario.find_sleep_period()).is_some_and(|period| period.start <= returned_s)
        })
    }

    /// Whether the rejoining `node` has a path to `other` once all links of its event have
    /// returned. If it returns asleep, a later path to a node that stays awake counts.
    pub fn is_reachable_at_rejoin(&self, node: NodeIndex, other: NodeIndex) -> bool {
        if self.returns_asleep(node) {
            return self.faults.get_node(other).wakes.is_none() && self.has_final_path(node, other);
        }
        self.faults.get_node(node).rejoin.is_some_and(|rejoin| {
            let returned_s = self.scenario.events[rejoin.event].get_end_s().ceil();
            self.reachability
                .is_connected(node, other, returned_s, returned_s)
        })
    }
}
