//! The state of a group as a deterministic function of its operations.

use std::collections::{BTreeMap, BTreeSet};

use super::confirmation::{Confirmations, Resumption};
use super::replay::{FIRST_OPERATION_RANK, Grant};
use super::resolve::resolve_operations;
use super::suspension::apply_late_operations;
use super::{
    AdminAction, Author, Certifier, Change, CutOff, EpochId, GroupDescriptor, LateChange,
    MAX_PREDECESSORS, Membership, Moderation, OperationGraph, Revocation, Role, VerifiedOperation,
};
use crate::codec::encode_value;
use crate::crypto::compute_hash;
use crate::tree::DeviceCertificate;
use crate::{DeviceId, Hash, LogId, UserId};

/// What the roster says about a device.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Standing {
    /// Its user is on the roster.
    Active(Membership, Role),
    /// Its user's latest membership ended.
    Removed(Membership),
    /// Its user revoked it.
    Revoked,
    /// No held operation adds its user.
    Unknown,
}

/// How much of a message log has authority. Entries beyond that are late.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Visibility {
    /// No entry.
    Hidden,
    /// The entries up to and including the cut-off.
    Until(CutOff),
    /// Every entry.
    Visible,
}

/// Members, cut-offs and epochs. Equal sets of operations give equal rosters.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Roster {
    grants: BTreeMap<Membership, Grant>,
    /// The cut-off list of each valid exclusion. A departure hides no message.
    removed_memberships: BTreeMap<Membership, Vec<Vec<CutOff>>>,
    revocations: BTreeMap<UserId, Vec<Revocation>>,
    confirmations: Confirmations,
    removal_digest: Hash,
    /// The epochs started with `removal_digest`, newest first.
    safe_epochs: Vec<EpochId>,
    known_epochs: BTreeSet<EpochId>,
    valid_operations: Vec<Hash>,
    frontier: Vec<Hash>,
    suspensions: Vec<LateChange>,
    void_additions: Vec<LateChange>,
    lifted_removals: BTreeSet<Hash>,
    past_admins: BTreeMap<Membership, Grant>,
    moderation: Moderation,
}

impl Roster {
    /// Computes the roster of the group `descriptor` from `graph`.
    pub fn compute(descriptor: &GroupDescriptor, graph: &OperationGraph) -> Self {
        let operations = graph.sort_causally();
        let confirmations = Confirmations::collect(&operations);
        let resolution = resolve_operations(descriptor, graph, &operations, &confirmations);
        let outcome = apply_late_operations(descriptor, graph, &operations, resolution);
        let replay = outcome.replay;
        let mut roster = Self {
            moderation: Moderation::collect(&operations, &replay.is_valid),
            grants: replay.grants,
            past_admins: replay.past_admins,
            confirmations,
            frontier: find_frontier(&operations),
            suspensions: outcome.suspensions,
            void_additions: outcome.void_additions,
            lifted_removals: outcome.lifted_removals,
            ..Self::default()
        };
        let mut removal_ids = BTreeSet::new();
        let mut valid_epochs = Vec::new();
        for (operation, is_valid) in operations.iter().zip(replay.is_valid.iter().copied()) {
            if let Change::StartEpoch {
                epoch_id,
                removal_digest,
            } = operation.change
            {
                // Members may have written under a void epoch before they knew that it was void.
                roster.known_epochs.insert(epoch_id);
                valid_epochs.extend(is_valid.then_some((
                    epoch_id,
                    removal_digest,
                    operation.source.author,
                )));
            }
            if is_valid {
                roster.valid_operations.push(operation.source.id);
                if roster.record_removal(operation) {
                    removal_ids.insert(operation.source.id);
                }
            }
        }
        let void_operations = operations
            .iter()
            .zip(replay.is_valid)
            .filter(|(_, is_valid)| !is_valid);
        let void_operations: Vec<_> = void_operations.map(|(operation, _)| *operation).collect();
        removal_ids.extend(roster.record_void_revocations(&void_operations));
        if !removal_ids.is_empty() {
            roster.removal_digest = compute_hash(
                "shardfeed v1 group removals",
                &[&encode_value(&removal_ids)],
            );
        }
        // A party that removes itself knows the resulting digest, and chooses its own cut-offs.
        valid_epochs.retain(|(_, removal_digest, author)| {
            *removal_digest == roster.removal_digest && roster.may_hold_keys(author)
        });
        roster.safe_epochs = valid_epochs
            .into_iter()
            .rev()
            .map(|(epoch_id, ..)| epoch_id)
            .collect();
        roster
    }

    /// Returns whether `operation` is a removal.
    fn record_removal(&mut self, operation: &VerifiedOperation) -> bool {
        match &operation.change {
            Change::Remove {
                membership,
                cut_offs,
            } => {
                self.removed_memberships
                    .entry(*membership)
                    .or_default()
                    .extend((!operation.is_departure()).then(|| cut_offs.clone()));
            }
            Change::RevokeDevice(revocation) => self
                .revocations
                .entry(revocation.user_id)
                .or_default()
                .push(revocation.clone()),
            _ => return false,
        }
        true
    }

    /// Bars the devices that `void_operations` revoke, and returns the ids of those operations. A
    /// revocation rests on its certificate, so it outlasts the removal of the member that copied it.
    /// It loses its cut-offs, and is ignored if the primary that signed it is revoked.
    fn record_void_revocations(&mut self, void_operations: &[&VerifiedOperation]) -> Vec<Hash> {
        let mut revocations = Vec::new();
        for operation in void_operations {
            if let Change::RevokeDevice(revocation) = &operation.change
                && let Standing::Active(..) | Standing::Removed(_) =
                    self.get_device_standing(&revocation.user_id, &revocation.certifier.device_id)
                && self.get_device_standing(&revocation.user_id, &revocation.device_id)
                    != Standing::Revoked
            {
                revocations.push((
                    operation.source.id,
                    Revocation {
                        cut_offs: None,
                        ..revocation.clone()
                    },
                ));
            }
        }
        let ids = revocations.iter().map(|(id, _)| *id).collect();
        for (_, revocation) in revocations {
            self.revocations
                .entry(revocation.user_id)
                .or_default()
                .push(revocation);
        }
        ids
    }

    /// Iterates over the users who are off the roster only because of an exclusion that lies beyond
    /// its author's cut-off. A user with several suspensions occurs once for each.
    pub fn iter_suspensions(&self) -> impl Iterator<Item = &LateChange> {
        self.suspensions.iter().filter(|suspension| {
            self.get_user_standing(&suspension.membership.user_id)
                == Standing::Removed(suspension.membership)
        })
    }

    /// Iterates over the additions that lie beyond their author's cut-off and that nobody has
    /// confirmed or rejected.
    pub fn iter_void_additions(&self) -> impl Iterator<Item = &LateChange> {
        self.void_additions.iter().filter(|addition| {
            let membership = &addition.membership;
            !self.is_removed(membership)
                && match self.get_user_standing(&membership.user_id) {
                    Standing::Removed(ended) => ended < *membership,
                    standing => standing == Standing::Unknown,
                }
        })
    }

    /// Whether an admin lifted the suspensions beyond the cut-offs of the removal `removal_id`.
    pub fn is_lifted(&self, removal_id: &Hash) -> bool {
        self.lifted_removals.contains(removal_id)
    }

    /// Whether an exclusion of `target` by `author` has no effect, because `target` removed `author`
    /// or an admin lifted its suspensions. `graph` is the one that the roster was computed from.
    pub fn is_overruled(
        &self,
        graph: &OperationGraph,
        author: &Author,
        target: &Membership,
    ) -> bool {
        self.iter_removals(graph, author).any(|removal| {
            self.is_lifted(&removal.source.id) || self.is_removal_by(removal, target)
        })
    }

    /// Like [`Self::is_overruled`], for an exclusion that `graph` lacks. Its cut-offs may void a
    /// lifting by `target`.
    pub(super) fn would_overrule(
        &self,
        graph: &OperationGraph,
        author: &Author,
        target: &Membership,
    ) -> bool {
        let is_lifted_by_other = |removal_id| {
            self.iter_valid_operations(graph)
                .any(|lifting| match &lifting.change {
                    Change::Administer(AdminAction::LiftSuspensions(ids)) => {
                        lifting.source.author.membership != *target && ids.contains(removal_id)
                    }
                    _ => false,
                })
        };
        self.iter_removals(graph, author).any(|removal| {
            is_lifted_by_other(&removal.source.id) || self.is_removal_by(removal, target)
        })
    }

    /// Iterates over the valid operations that remove `author`, or made it the ordinary member that it is.
    fn iter_removals<'a>(
        &'a self,
        graph: &'a OperationGraph,
        author: &Author,
    ) -> impl Iterator<Item = &'a VerifiedOperation> {
        self.iter_valid_operations(graph)
            .filter(|operation| match operation.change {
                Change::Administer(AdminAction::Demote(admin)) if admin == author.membership => {
                    self.get_role(&admin) != Some(Role::Admin)
                }
                _ => operation.removes(author, &self.confirmations),
            })
    }

    /// Whether the user of `remover` decided `removal`, and its target cannot end it.
    fn is_removal_by(&self, removal: &VerifiedOperation, remover: &Membership) -> bool {
        let is_decision = match &removal.change {
            // Any member may copy a revocation, but only its signer names cut-offs.
            Change::RevokeDevice(revocation) => revocation.cut_offs.is_some(),
            // A suspension ends if its target removes its author.
            Change::Remove { membership, .. } => {
                let mut suspensions = self.suspensions.iter();
                suspensions.all(|suspension| suspension.membership != *membership)
            }
            _ => true,
        };
        is_decision && removal.source.author.membership.user_id == remover.user_id
    }

    /// Whether `membership` is an admin without any operation.
    pub(super) fn is_first_admin(&self, membership: &Membership) -> bool {
        self.grants
            .get(membership)
            .is_some_and(|grant| grant.rank < FIRST_OPERATION_RANK)
    }

    /// Whether `membership` is an admin, or was one before a demotion.
    pub fn was_admin(&self, membership: &Membership) -> bool {
        self.past_admins.contains_key(membership)
    }

    /// Whether `author` [can exclude](Self::can_exclude) `target`, or could before a demotion.
    pub(super) fn could_exclude(&self, author: &Membership, target: &Membership) -> bool {
        let grant = self.past_admins.get(author);
        grant.is_some_and(|grant| grant.can_exclude(self.grants.get(target)))
    }

    /// Whether `author` could exclude `target` before either was demoted. `target` may know of no demotion.
    pub fn was_senior(&self, author: &Membership, target: &Membership) -> bool {
        let grant = self.past_admins.get(author);
        grant.is_some_and(|grant| grant.can_exclude(self.past_admins.get(target)))
    }

    /// Whether the device of `author` was retired, and is barred for no other reason.
    pub(super) fn is_only_retired(&self, author: &Author) -> bool {
        self.is_device_barred(author)
            && self
                .iter_revocations(&author.membership.user_id)
                .all(|revocation| {
                    revocation.is_retirement || !revocation.applies_to(author, &self.confirmations)
                })
    }

    /// Returns the witnesses and the admins' decisions about messages.
    pub fn get_moderation(&self) -> &Moderation {
        &self.moderation
    }

    /// Iterates over the current members, mirrors included, in the order of their user ids.
    pub fn iter_members(&self) -> impl Iterator<Item = (Membership, Role)> {
        self.grants
            .iter()
            .map(|(membership, grant)| (*membership, grant.role))
            .filter(|(membership, role)| {
                self.get_user_standing(&membership.user_id) == Standing::Active(*membership, *role)
            })
    }

    /// Iterates over the user's memberships that were not removed, oldest first. There are several
    /// only if a removal became void after the user was added again.
    pub fn iter_active_memberships(&self, user_id: &UserId) -> impl Iterator<Item = Membership> {
        self.iter_memberships(user_id)
            .filter(|membership| !self.is_removed(membership))
    }

    fn iter_memberships(&self, user_id: &UserId) -> impl Iterator<Item = Membership> {
        let last = Membership {
            user_id: *user_id,
            admission: u32::MAX,
        };
        self.grants
            .range(Membership::from(*user_id)..=last)
            .map(|(membership, _)| *membership)
    }

    /// Returns the standing of the user's devices that are not revoked.
    pub fn get_user_standing(&self, user_id: &UserId) -> Standing {
        match self
            .iter_active_memberships(user_id)
            .min_by_key(|membership| self.get_precedence(membership))
        {
            Some(membership) => Standing::Active(membership, self.grants[&membership].role),
            None => self
                .iter_memberships(user_id)
                .last()
                .map_or(Standing::Unknown, Standing::Removed),
        }
    }

    /// Returns the standing of one device.
    pub fn get_device_standing(&self, user_id: &UserId, device_id: &DeviceId) -> Standing {
        if self
            .iter_revocations(user_id)
            .any(|revocation| revocation.device_id == *device_id)
        {
            return Standing::Revoked;
        }
        self.get_user_standing(user_id)
    }

    /// Iterates over the valid removals of the user's devices.
    pub fn iter_revocations(&self, user_id: &UserId) -> impl Iterator<Item = &Revocation> {
        let revocations = self.revocations.get(user_id).into_iter().flatten();
        revocations.filter(|revocation| !self.confirmations.is_resumed(revocation))
    }

    /// Whether a `ResumeDevice` with `certificate` would end a suspension that is in force.
    pub fn is_resumed_by(&self, certificate: &DeviceCertificate) -> bool {
        Resumption::from_certificate(certificate).is_some_and(|resumption| {
            self.iter_revocations(&certificate.root_entry.user_id)
                .any(|revocation| self.confirmations.ends_suspension(&resumption, revocation))
        })
    }

    /// Whether the device of `author` was removed, or may have been linked by a revoked primary.
    pub fn is_device_barred(&self, author: &Author) -> bool {
        self.iter_revocations(&author.membership.user_id)
            .any(|revocation| revocation.applies_to(author, &self.confirmations))
    }

    /// Whether a certificate by `certifier` confirms a device of `user_id`.
    pub fn is_certifier_trusted(&self, user_id: UserId, certifier: Certifier) -> bool {
        self.iter_revocations(&user_id)
            .filter(|revocation| revocation.requires_confirmation())
            .all(|revocation| {
                self.confirmations
                    .is_trusted(user_id, certifier, revocation.certifier.delegation)
            })
    }

    /// Whether the membership of `author` is current and its device is not barred.
    pub fn may_hold_keys(&self, author: &Author) -> bool {
        self.grants.contains_key(&author.membership)
            && !self.is_removed(&author.membership)
            && !self.is_device_barred(author)
    }

    /// Whether `author` is an admin, and senior to `target` if that is one too.
    pub fn can_exclude(&self, author: &Membership, target: &Membership) -> bool {
        self.grants
            .get(author)
            .is_some_and(|grant| grant.can_exclude(self.grants.get(target)))
    }

    /// Returns the role that `membership` has, or had when it was removed.
    pub fn get_role(&self, membership: &Membership) -> Option<Role> {
        self.grants.get(membership).map(|grant| grant.role)
    }

    /// Whether a valid operation removed `membership`.
    pub fn is_removed(&self, membership: &Membership) -> bool {
        self.removed_memberships.contains_key(membership)
    }

    /// Returns a key that sorts admins first, then by seniority, and unknown memberships last.
    pub fn get_precedence(&self, membership: &Membership) -> impl Ord + use<> {
        let grant = self.grants.get(membership);
        (grant.is_none(), grant.map(Grant::get_precedence))
    }

    /// Returns the membership that adding `user_id` now creates. Concurrent additions name the same
    /// one, so a removal that saw one of them ends them all.
    pub fn get_next_membership(&self, user_id: &UserId) -> Membership {
        let mut membership = Membership::from(*user_id);
        membership.admission = self
            .iter_memberships(user_id)
            .last()
            .map_or(0, |last| last.admission + 1);
        while self.is_removed(&membership) {
            membership.admission += 1;
        }
        membership
    }

    /// Returns how much of the message log `log_id` has authority. Of several cut-offs, the earliest applies.
    pub fn get_visibility(&self, author: &Author, log_id: &LogId) -> Visibility {
        if self.get_role(&author.membership) < Some(Role::Member) {
            return Visibility::Hidden;
        }
        let removals = self
            .removed_memberships
            .get(&author.membership)
            .into_iter()
            .flatten();
        let revocations = self
            .iter_revocations(&author.membership.user_id)
            .filter(|revocation| revocation.applies_to(author, &self.confirmations))
            .filter_map(|revocation| revocation.cut_offs.as_ref());
        let earliest = removals
            .chain(revocations)
            .map(|cut_offs| cut_offs.iter().find(|cut_off| cut_off.log_id == *log_id))
            .min_by_key(|cut_off| cut_off.map(|cut_off| cut_off.sequence));
        match earliest {
            None => Visibility::Visible,
            Some(None) => Visibility::Hidden,
            Some(Some(cut_off)) => Visibility::Until(*cut_off),
        }
    }

    /// Returns the hash of the set of valid removals, or zeros if there are none.
    pub fn get_removal_digest(&self) -> Hash {
        self.removal_digest
    }

    /// Returns the epochs whose authors knew of every removal, in order of preference.
    pub fn get_safe_epochs(&self) -> &[EpochId] {
        &self.safe_epochs
    }

    /// Whether any held operation, valid or void, started `epoch_id`.
    pub fn is_known_epoch(&self, epoch_id: &EpochId) -> bool {
        self.known_epochs.contains(epoch_id)
    }

    /// Returns the predecessors for a new operation.
    pub fn get_frontier(&self) -> &[Hash] {
        &self.frontier
    }

    /// Iterates in causal order over the operations that have authority. `graph` is the one that
    /// the roster was computed from.
    pub fn iter_valid_operations<'a>(
        &'a self,
        graph: &'a OperationGraph,
    ) -> impl DoubleEndedIterator<Item = &'a VerifiedOperation> {
        self.valid_operations.iter().filter_map(|id| graph.get(id))
    }
}

/// Finds the operations without successors, deepest first.
fn find_frontier(operations: &[&VerifiedOperation]) -> Vec<Hash> {
    let referenced: BTreeSet<_> = operations
        .iter()
        .flat_map(|operation| &operation.predecessors)
        .collect();
    let ids = operations.iter().rev().map(|operation| operation.source.id);
    ids.filter(|id| !referenced.contains(id))
        .take(MAX_PREDECESSORS)
        .collect()
}
