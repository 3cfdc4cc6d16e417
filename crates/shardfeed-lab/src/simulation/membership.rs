//! What must follow from the acknowledged membership and device changes.
//!
//! Devices act on stale views, so some outcomes are open: the checks then require only agreement.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use shardfeed_core::group::{Operation, OperationBody, Statement};
use shardfeed_core::log::PayloadHeader;
use shardfeed_core::{DeviceId, GroupId, Topic, UserId};
use shardfeed_store::{LogKind, Store};

use super::model::{Actor, Model};
use super::script::{GroupIndex, NodeId, UserIndex};

pub(super) struct GroupModel {
    pub(super) group_id: GroupId,
    pub(super) founder: UserIndex,
    /// The other user of a direct conversation.
    pub(super) partner: Option<UserIndex>,
    /// Maps each membership whose late messages an admin dismissed to that admin.
    pub(super) dismissals: BTreeMap<(UserIndex, u32), Actor>,
    /// The users that have deleted the chat after leaving.
    pub(super) chat_deleters: BTreeSet<UserIndex>,
    pub(super) invite_codes: BTreeMap<UserIndex, String>,
    /// In the order in which they were made.
    pub(super) changes: Vec<Change>,
    /// The nodes that have ever been members in their own view.
    pub(super) joined_nodes: BTreeSet<NodeId>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum ChangeKind {
    Invitation,
    Appointment,
    Demotion,
    Exclusion,
    Departure,
    /// An admin lifted the suspensions by the target.
    Lifting,
}

pub(super) struct Change {
    pub(super) kind: ChangeKind,
    pub(super) actor: Actor,
    pub(super) target: UserIndex,
    /// The admission that an invitation starts, or the last one that an exclusion ends.
    pub(super) admission: u32,
    /// The nodes that have shown its effect since they last lost data.
    pub(super) holders: BTreeSet<NodeId>,
    /// Whether its actor was removed by a node that had not shown its effect.
    pub(super) is_past_cutoff: bool,
    /// The nodes that held the revocation of the actor's device when it was made, and have lost no data since.
    pub(super) informed_nodes: BTreeSet<NodeId>,
}

/// Whether `store` holds an operation by which the device of `actor` removes `user_id`.
pub(super) fn holds_removal(
    store: &Store,
    group_id: GroupId,
    actor: Actor,
    user_id: UserId,
) -> Result<bool> {
    Ok(find_removed_admission(store, group_id, actor, user_id)?.is_some())
}

/// Lists the operations of the group in `store`, also those on branches, by the devices that `is_selected`.
pub(super) fn list_stored_operations(
    store: &Store,
    group_id: GroupId,
    is_selected: impl Fn(DeviceId) -> bool,
) -> Result<Vec<OperationBody>> {
    let mut bodies = Vec::new();
    for log in store.list_logs_of_kind(&Topic::Group(group_id), LogKind::Membership)? {
        if !is_selected(store.describe_leaf(&log)?.shard.device_id) {
            continue;
        }
        let mut entries = store.read_entries(log.key, 1..=log.head.sequence)?;
        for branch in store.list_branches(&log)? {
            entries.extend(store.read_entries(branch.key, 1..=u64::MAX)?);
        }
        bodies.extend(entries.iter().filter_map(|entry| {
            let (_, body) = PayloadHeader::split_payload(&entry.payload).ok()?;
            Some(Operation::decode(body).ok()?.body)
        }));
    }
    Ok(bodies)
}

/// Returns the last admission of `user_id` that the device of `actor` removes in `store`.
pub(super) fn find_removed_admission(
    store: &Store,
    group_id: GroupId,
    actor: Actor,
    user_id: UserId,
) -> Result<Option<u32>> {
    let mut admission = None;
    for body in list_stored_operations(store, group_id, |device_id| device_id == actor.device_id)? {
        if let OperationBody::Attest { attestation, .. } = body
            && let Statement::Removed(removed) = attestation.statement
            && removed.user_id == user_id
        {
            admission = admission.max(Some(removed.admission));
        }
    }
    Ok(admission)
}

impl Change {
    pub(super) fn is_removal(&self) -> bool {
        matches!(self.kind, ChangeKind::Exclusion | ChangeKind::Departure)
    }
}

impl GroupModel {
    pub(super) fn new(group_id: GroupId, founder: UserIndex, partner: Option<UserIndex>) -> Self {
        Self {
            group_id,
            founder,
            partner,
            dismissals: BTreeMap::new(),
            chat_deleters: BTreeSet::new(),
            invite_codes: BTreeMap::new(),
            changes: Vec::new(),
            joined_nodes: BTreeSet::new(),
        }
    }

    pub(super) fn list_changes(&self, target: UserIndex) -> impl Iterator<Item = &Change> {
        let changes = self.changes.iter();
        changes.filter(move |change| change.target == target)
    }

    pub(super) fn list_removals(&self, target: UserIndex) -> impl Iterator<Item = &Change> {
        self.list_changes(target)
            .filter(|change| change.is_removal())
    }

    /// Lists the indexes of the changes that `node` holds.
    pub(super) fn list_held_changes(&self, node: NodeId) -> BTreeSet<usize> {
        let indexes = 0..self.changes.len();
        indexes
            .filter(|&index| self.changes[index].holders.contains(&node))
            .collect()
    }

    pub(super) fn has_change(&self, target: UserIndex, kind: ChangeKind) -> bool {
        self.list_changes(target).any(|change| change.kind == kind)
    }

    pub(super) fn has_removal(&self, target: UserIndex) -> bool {
        self.list_removals(target).next().is_some()
    }

    /// Whether a departure of `user` may lie beyond a cut-off.
    pub(super) fn has_void_departure(&self, user: UserIndex) -> bool {
        (self.list_changes(user))
            .any(|change| change.kind == ChangeKind::Departure && change.is_past_cutoff)
    }

    /// Whether an invitation of `user` may lie beyond a cut-off.
    pub(super) fn has_void_invitation(&self, user: UserIndex) -> bool {
        (self.list_changes(user))
            .any(|change| change.kind == ChangeKind::Invitation && change.is_past_cutoff)
    }

    /// Whether `user` was invited after a removal.
    pub(super) fn is_readmitted(&self, user: UserIndex) -> bool {
        self.list_changes(user)
            .skip_while(|change| !change.is_removal())
            .any(|change| change.kind == ChangeKind::Invitation)
    }
}

impl Model {
    pub(super) fn count_removals(&self) -> usize {
        let changes = self.groups.values().flat_map(|group| &group.changes);
        changes.filter(|change| change.is_removal()).count() + self.device_removals.len()
    }

    /// Records a change that `actor` has just made.
    pub(super) fn add_change(
        &mut self,
        group: GroupIndex,
        actor: Actor,
        kind: ChangeKind,
        target: UserIndex,
        admission: u32,
    ) {
        let is_past_cutoff = self.may_be_revoked(actor.device_id)
            || self.groups[&group].has_removal(actor.user)
            || self.groups[&group].has_change(actor.user, ChangeKind::Demotion);
        let change = Change {
            kind,
            actor,
            target,
            admission,
            holders: BTreeSet::from([actor.node]),
            is_past_cutoff: is_past_cutoff || self.nodes[&actor.node].is_doubtful,
            informed_nodes: self.list_informed_nodes(group, actor.device_id),
        };
        if kind == ChangeKind::Departure {
            for &index in &self.nodes[&actor.node].view.groups[&group].chat {
                self.entries[index].leavers.push(actor);
            }
        }
        let changes = &mut self.groups.get_mut(&group).expect("it exists").changes;
        if change.is_removal() || kind == ChangeKind::Demotion {
            for other in changes
                .iter_mut()
                .filter(|other| other.actor.user == target)
            {
                other.is_past_cutoff |= !other.holders.contains(&actor.node);
            }
        }
        changes.push(change);
    }

    /// Notes which changes the current view of `node` shows. A roster does not show which removal
    /// took a user off it, so an exclusion also has to be in `store`.
    pub(super) fn add_holder(&mut self, node: NodeId, store: &Store) -> Result<()> {
        let state = &self.nodes[&node];
        for (&index, group) in &mut self.groups {
            let Some(view) = state.get_member_view(index) else {
                continue;
            };
            group.joined_nodes.insert(node);
            let effects: Vec<_> = group
                .changes
                .iter()
                .map(|change| (change.kind, change.target))
                .collect();
            for change in &mut group.changes {
                let equals = effects
                    .iter()
                    .filter(|effect| **effect == (change.kind, change.target));
                let is_shown = match change.kind {
                    // A roster does not show which of several equal additions the node holds.
                    _ if !change.is_removal() && equals.count() > 1 => false,
                    ChangeKind::Invitation => view.roster.contains_key(&change.target),
                    ChangeKind::Appointment => view.roster.get(&change.target) == Some(&true),
                    ChangeKind::Demotion | ChangeKind::Lifting => false,
                    ChangeKind::Departure => view.former_members.contains(&change.target),
                    ChangeKind::Exclusion => {
                        let user_id = self.users[&change.target].user_id;
                        view.former_members.contains(&change.target)
                            && !change.holders.contains(&node)
                            && find_removed_admission(store, group.group_id, change.actor, user_id)?
                                >= Some(change.admission)
                    }
                };
                // A change that nobody holds is lost, whatever else has the same effect.
                if is_shown && !change.holders.is_empty() {
                    change.holders.insert(node);
                }
            }
        }
        for removal in &mut self.device_removals {
            if state.view.devices.get(&removal.target) >= Some(&removal.state) {
                removal.holders.insert(node);
            }
        }
        Ok(())
    }

    pub(super) fn remove_holder(&mut self, node: NodeId) {
        for change in self
            .groups
            .values_mut()
            .flat_map(|group| &mut group.changes)
        {
            change.holders.remove(&node);
            change.informed_nodes.remove(&node);
        }
        for removal in &mut self.device_removals {
            removal.holders.remove(&node);
        }
    }

    /// Whether `node` must end up as a working device of its user.
    pub(super) fn is_live(&self, node: NodeId) -> bool {
        let state = &self.nodes[&node];
        !state.is_doubtful && !state.is_impaired && !self.is_device_named(state.get_device_id())
    }

    /// Whether `node` is live and nothing has put its user's membership of `group` in question.
    pub(super) fn is_steady(&self, group: GroupIndex, node: NodeId) -> bool {
        self.is_live(node) && self.is_securely_member(group, self.nodes[&node].user)
    }

    /// Whether `user` must be on the final roster because it was added and never removed.
    pub(super) fn is_securely_member(&self, group: GroupIndex, user: UserIndex) -> bool {
        let group = &self.groups[&group];
        !group.has_removal(user) && self.is_securely_added(group, user, group.changes.len())
    }

    /// Whether one of the first `change_count` changes added `user` beyond doubt.
    pub(super) fn is_securely_added(
        &self,
        group: &GroupModel,
        user: UserIndex,
        change_count: usize,
    ) -> bool {
        let mut changes = group.changes[..change_count].iter().enumerate();
        user == group.founder
            || changes.any(|(index, change)| {
                (change.kind, change.target) == (ChangeKind::Invitation, user)
                    && self.is_durable(group, change)
                    && !change.is_past_cutoff
                    && self.has_secure_authority(group, index)
            })
    }

    /// Whether the addition and all appointments of the actor of change `index` are beyond doubt.
    fn has_secure_authority(&self, group: &GroupModel, index: usize) -> bool {
        let user = group.changes[index].actor.user;
        let mut earlier = group.changes[..index].iter().enumerate();
        self.is_securely_added(group, user, index)
            && earlier.all(|(index, change)| match change.kind {
                ChangeKind::Appointment if change.target == user => {
                    !change.is_past_cutoff
                        && self.is_durable(group, change)
                        && self.has_secure_authority(group, index)
                }
                // The last admin's removal makes another member an admin.
                ChangeKind::Departure | ChangeKind::Exclusion => {
                    user == group.founder || change.target != group.founder
                }
                _ => true,
            })
    }

    /// Whether a node that is never removed holds `change`.
    fn is_durable(&self, group: &GroupModel, change: &Change) -> bool {
        let mut holders = change.holders.iter();
        holders.any(|&node| self.is_live(node) && !group.has_removal(self.nodes[&node].user))
    }

    /// Whether `user` must be off the final roster, and must not return to a roster that it left.
    pub(super) fn is_securely_removed(&self, index: GroupIndex, user: UserIndex) -> bool {
        !self.groups[&index].is_readmitted(user)
            && !self.list_effective_removals(index, user).is_empty()
    }

    /// Like [`Self::is_securely_removed`], and also true if `user` was invited again after its only removal.
    pub(super) fn was_securely_removed(&self, index: GroupIndex, user: UserIndex) -> bool {
        let group = &self.groups[&index];
        (!group.is_readmitted(user) || group.list_removals(user).count() == 1)
            && !self.list_effective_removals(index, user).is_empty()
    }

    /// Lists the indexes of the exclusions of `user` that are beyond doubt and end every admission
    /// to which it was ever invited. Unlike [`Self::is_securely_removed`], it covers a readmitted user.
    pub(super) fn list_final_exclusions(&self, index: GroupIndex, user: UserIndex) -> Vec<usize> {
        let (group, mut positions) = (
            &self.groups[&index],
            self.list_effective_removals(index, user),
        );
        positions.retain(|&position| {
            let exclusion = &group.changes[position];
            // An exclusion does not repeat the departure from an earlier admission.
            exclusion.kind == ChangeKind::Exclusion
                && !group.has_void_departure(user)
                && (group.list_changes(user)).all(|change| change.admission <= exclusion.admission)
        });
        positions
    }

    /// Lists the indexes of the removals of `user` that nothing can void or lose.
    fn list_effective_removals(&self, index: GroupIndex, user: UserIndex) -> Vec<usize> {
        let group = &self.groups[&index];
        let has_removed = |other: UserIndex| {
            group.list_changes(other).any(|change| {
                change.actor.user == user
                    && (change.is_removal() || change.kind == ChangeKind::Demotion)
            })
        };
        // A departure that a revocation voids also removes the user from a roster for a while, so
        // that roster does not show whether the node holds another device's departure.
        let is_ambiguous = group.has_void_departure(user);
        let is_effective = |&(position, change): &(usize, &Change)| {
            let is_opposed = match change.kind {
                ChangeKind::Exclusion => {
                    has_removed(change.actor.user)
                        || (change.is_past_cutoff
                            && group.has_change(change.actor.user, ChangeKind::Lifting))
                }
                ChangeKind::Departure => change.is_past_cutoff,
                _ => return false,
            };
            change.target == user
                && !is_opposed
                && change.holders.iter().any(|&node| {
                    let is_certain =
                        change.kind == ChangeKind::Exclusion || node == change.actor.node;
                    self.is_steady(index, node) && (is_certain || !is_ambiguous)
                })
                && self.has_secure_authority(group, position)
        };
        let removals = group.changes.iter().enumerate().filter(is_effective);
        removals.map(|(position, _)| position).collect()
    }
}
