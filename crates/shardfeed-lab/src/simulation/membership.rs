//! What must follow from the acknowledged membership and device changes.
//!
//! Devices act on stale views, so some outcomes are open: the checks then require only agreement.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use shardfeed_core::group::{Claim, Operation, OperationBody};
use shardfeed_core::log::PayloadHeader;
use shardfeed_core::{DeviceId, GroupId, Topic, UserId};
use shardfeed_store::{LogKind, Store};

use super::model::{Actor, Model};
use super::script::{GroupIndex, NodeId, UserIndex};

pub(super) struct GroupModel {
    pub(super) group_id: GroupId,
    pub(super) founder: UserIndex,
    /// The users that have deleted the chat after leaving.
    pub(super) chat_deleters: BTreeSet<UserIndex>,
    pub(super) invite_codes: BTreeMap<UserIndex, String>,
    /// In the order in which they were made.
    pub(super) changes: Vec<Change>,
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
}

pub(super) struct Revocation {
    pub(super) actor: Actor,
    pub(super) target: DeviceId,
    /// Whether `target` had replaced `actor` as the primary, which `actor` did not know yet.
    is_overruled: bool,
    /// Whether a recovered or restored primary may repeat it while it lacks some of the target's posts.
    pub(super) may_be_repeated: bool,
    pub(super) holders: BTreeSet<NodeId>,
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

/// Returns the last admission of `user_id` that the device of `actor` removes in `store`.
pub(super) fn find_removed_admission(
    store: &Store,
    group_id: GroupId,
    actor: Actor,
    user_id: UserId,
) -> Result<Option<u32>> {
    let mut admission = None;
    for log in store.list_logs_of_kind(&Topic::Group(group_id), LogKind::Membership)? {
        if store.describe_leaf(&log)?.shard.device_id != actor.device_id {
            continue;
        }
        let mut entries = store.read_entries(log.key, 1..=log.head.sequence)?;
        for branch in store.list_branches(&log)? {
            entries.extend(store.read_entries(branch.key, 1..=u64::MAX)?);
        }
        for entry in entries {
            if let Ok((_, body)) = PayloadHeader::split_payload(&entry.payload)
                && let Ok(operation) = Operation::decode(body)
                && let OperationBody::Attest { attestation, .. } = operation.body
                && let Claim::Removed(removed) = attestation.claim
                && removed.user_id == user_id
            {
                admission = admission.max(Some(removed.admission));
            }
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
        changes.filter(|change| change.is_removal()).count() + self.revocations.len()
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
        let is_past_cutoff = self.is_device_named(actor.device_id)
            || self.groups[&group].has_removal(actor.user)
            || self.groups[&group].has_change(actor.user, ChangeKind::Demotion);
        let change = Change {
            kind,
            actor,
            target,
            admission,
            holders: BTreeSet::from([actor.node]),
            is_past_cutoff: is_past_cutoff || self.nodes[&actor.node].is_doubtful,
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

    /// Records that `actor` has just revoked `target`. The devices that it linked await a review.
    pub(super) fn add_revocation(&mut self, actor: Actor, target: DeviceId) {
        let mut affected = vec![target];
        for node in self.nodes.values_mut() {
            if node.linker == Some(target) && node.get_device_id() != actor.device_id {
                node.is_doubtful = true;
                affected.push(node.get_device_id());
            }
        }
        let changes = self
            .groups
            .values_mut()
            .flat_map(|group| &mut group.changes);
        for change in changes.filter(|change| affected.contains(&change.actor.device_id)) {
            change.is_past_cutoff |= !change.holders.contains(&actor.node);
        }
        let shown = &self.nodes[&actor.node].view.shown;
        for (index, entry) in self.entries.iter_mut().enumerate() {
            if affected.contains(&entry.author.device_id) {
                entry.is_within_cutoff &= shown.contains(&index);
            }
        }
        let find_claim = |device_id| self.primary_claims.iter().rposition(|id| *id == device_id);
        // A device that recovered earlier may still be the primary in its own view.
        let has_rival = self.nodes.values().any(|node| {
            node.user == actor.user
                && ![actor.device_id, target].contains(&node.get_device_id())
                && (node.view.is_primary || (node.linker.is_none() && !node.view.is_linked))
        });
        self.revocations.push(Revocation {
            may_be_repeated: has_rival,
            is_overruled: find_claim(target) > find_claim(actor.device_id),
            actor,
            target,
            holders: BTreeSet::from([actor.node]),
        });
    }

    /// Records that a device of `user` starts from the recovery phrase or from a backup.
    pub(super) fn record_recovery(&mut self, user: UserIndex) {
        for revocation in &mut self.revocations {
            revocation.may_be_repeated |= revocation.actor.user == user;
        }
    }

    /// Records that `device_id` has replaced the primary with the phrase in a restored backup, even
    /// a primary that revoked it meanwhile.
    pub(super) fn record_repeated_recovery(&mut self, device_id: DeviceId) {
        self.primary_claims.push(device_id);
        for revocation in &mut self.revocations {
            revocation.is_overruled |= revocation.target == device_id;
        }
    }

    /// Notes which changes the current view of `node` shows. A roster does not show which removal
    /// took a user off it, so an exclusion also has to be in `store`.
    pub(super) fn add_holder(&mut self, node: NodeId, store: &Store) -> Result<()> {
        let state = &self.nodes[&node];
        for (&index, group) in &mut self.groups {
            let Some(view) = state.get_member_view(index) else {
                continue;
            };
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
        for revocation in &mut self.revocations {
            if state.view.revoked_devices.contains(&revocation.target) {
                revocation.holders.insert(node);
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
        }
        for revocation in &mut self.revocations {
            revocation.holders.remove(&node);
        }
    }

    /// Whether a revocation names `device_id`.
    pub(super) fn is_device_named(&self, device_id: DeviceId) -> bool {
        let mut revocations = self.revocations.iter();
        revocations.any(|revocation| revocation.target == device_id)
    }

    /// Whether `device_id` must end up revoked everywhere.
    pub(super) fn is_device_revoked(&self, device_id: DeviceId) -> bool {
        self.revocations.iter().any(|revocation| {
            revocation.target == device_id
                && !revocation.is_overruled
                && !self.is_device_named(revocation.actor.device_id)
                && revocation.holders.iter().any(|&node| self.is_live(node))
        })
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
