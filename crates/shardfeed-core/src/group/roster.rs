//! The state of a group as a deterministic function of its operations.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use super::confirmation::{Confirmations, Resumption};
use super::final_suspension::outlasts_lifting;
use super::removal_digest::compute_removal_digest;
use super::replay::{FIRST_OPERATION_RANK, Grant};
use super::resolve::resolve_operations;
use super::suspension::apply_late_operations;
use super::{
    AdminAction, Author, Certifier, Change, CutOff, EpochId, GroupDescriptor, LateChange,
    MAX_PREDECESSORS, Membership, Moderation, OperationGraph, Revocation, Role, VerifiedOperation,
};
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
    pending_invitees: BTreeSet<Membership>,
    /// The founder, unless an operation of version 1 can exclude it.
    protected_founder: Option<Membership>,
    moderation: Moderation,
}

impl Roster {
    /// Computes the roster of the group `descriptor` from `graph`.
    pub fn compute(descriptor: &GroupDescriptor, graph: &OperationGraph) -> Self {
        Self::compute_with_records(descriptor, graph, &BTreeSet::new())
    }

    /// If this roster of `graph` has no member, computes the one in which the departures of its
    /// users cut no concurrent operation. Returns `None` if that would add nobody.
    ///
    /// A leaver's modified client can backdate operations to the same effect, so the result is only
    /// for the leavers and for the users that it adds.
    pub fn compute_fallback(
        &self,
        descriptor: &GroupDescriptor,
        graph: &OperationGraph,
    ) -> Option<Self> {
        if self.void_additions.is_empty()
            || self.iter_members().any(|(_, role)| role >= Role::Member)
        {
            return None;
        }
        let departures = self.iter_valid_operations(graph).filter(|operation| {
            operation.is_departure()
                && !operation.is_legacy()
                && self
                    .grants
                    .contains_key(&operation.source.author.membership)
        });
        let lenient_ids = departures.map(|departure| departure.source.id).collect();
        let fallback = Self::compute_with_records(descriptor, graph, &lenient_ids);
        (fallback.grants.len() > self.grants.len()).then_some(fallback)
    }

    /// A user's record of its own exclusion counts only while `graph` lacks the removal itself, and
    /// only if that removal would be in force.
    fn compute_with_records(
        descriptor: &GroupDescriptor,
        graph: &OperationGraph,
        lenient_ids: &BTreeSet<Hash>,
    ) -> Self {
        let (mut records, mut removed) = (Vec::new(), BTreeSet::new());
        for operation in graph.iter() {
            match (&operation.change, operation.excluder) {
                (Change::Remove { membership, .. }, Some(excluder)) => {
                    records.push((operation, *membership, excluder))
                }
                (Change::Remove { membership, .. }, None) => _ = removed.insert(*membership),
                _ => {}
            }
        }
        let mut effective = Cow::Borrowed(graph);
        let mut superseded =
            Vec::from_iter(records.extract_if(.., |(_, target, _)| removed.contains(target)));
        loop {
            for (record, ..) in superseded {
                effective.to_mut().insert(VerifiedOperation {
                    change: Change::Superseded,
                    ..record.clone()
                });
            }
            let mut roster = Self::replay_graph(descriptor, &effective, lenient_ids);
            superseded = Vec::from_iter(records.extract_if(.., |(record, target, excluder)| {
                roster.is_overruled(graph, excluder, target)
                    && !roster.is_record_final(graph, record, excluder)
            }));
            if superseded.is_empty() {
                records.retain(|(.., excluder)| !roster.may_hold_keys(excluder));
                roster
                    .suspensions
                    .extend(records.iter().map(|&(_, membership, excluder)| LateChange {
                        membership,
                        author: excluder.membership.user_id,
                    }));
                return roster;
            }
        }
    }

    fn replay_graph(
        descriptor: &GroupDescriptor,
        graph: &OperationGraph,
        lenient_ids: &BTreeSet<Hash>,
    ) -> Self {
        let operations = graph.sort_causally();
        let confirmations = Confirmations::collect(&operations);
        let resolution =
            resolve_operations(descriptor, graph, &operations, &confirmations, lenient_ids);
        let outcome = apply_late_operations(descriptor, graph, &operations, resolution);
        let replay = outcome.replay;
        let mut roster = Self {
            moderation: Moderation::collect(&operations, &replay.is_valid),
            removal_digest: compute_removal_digest(&operations, &replay),
            protected_founder: (!replay.has_legacy_founder_demotion)
                .then(|| descriptor.founder.into()),
            pending_invitees: replay.pending_invitees,
            grants: replay.grants,
            past_admins: replay.past_admins,
            confirmations,
            frontier: find_frontier(&operations),
            suspensions: outcome.suspensions,
            void_additions: outcome.void_additions,
            lifted_removals: outcome.lifted_removals,
            ..Self::default()
        };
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
                roster.record_removal(operation);
            }
        }
        let void_operations = operations
            .iter()
            .zip(replay.is_valid)
            .filter(|(_, is_valid)| !is_valid);
        let void_operations: Vec<_> = void_operations.map(|(operation, _)| *operation).collect();
        roster.record_void_revocations(&void_operations);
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

    fn record_removal(&mut self, operation: &VerifiedOperation) {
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
            _ => {}
        }
    }

    /// Bars the devices that `void_operations` revoke.
    /// A revocation rests on its certificate, so it outlasts the removal of the member that copied it.
    /// It loses its cut-offs, and is ignored if the primary that signed it is revoked.
    fn record_void_revocations(&mut self, void_operations: &[&VerifiedOperation]) {
        let mut revocations = Vec::new();
        for operation in void_operations {
            if let Change::RevokeDevice(revocation) = &operation.change
                && let Standing::Active(..) | Standing::Removed(_) =
                    self.get_device_standing(&revocation.user_id, &revocation.certifier.device_id)
                && self.get_device_standing(&revocation.user_id, &revocation.device_id)
                    != Standing::Revoked
            {
                revocations.push(Revocation {
                    cut_offs: None,
                    ..revocation.clone()
                });
            }
        }
        for revocation in revocations {
            self.revocations
                .entry(revocation.user_id)
                .or_default()
                .push(revocation);
        }
    }

    /// Iterates over the users who are off the roster only because of an exclusion that lies beyond
    /// its author's cut-off. A user with several suspensions occurs once for each.
    pub fn iter_suspensions(&self) -> impl Iterator<Item = &LateChange> {
        self.suspensions.iter().filter(|suspension| {
            self.get_user_standing(&suspension.membership.user_id)
                == Standing::Removed(suspension.membership)
        })
    }

    /// Whether only suspensions ended `membership`, also if its user was added again.
    pub fn is_suspended(&self, membership: &Membership) -> bool {
        let mut suspensions = self.suspensions.iter();
        suspensions.any(|suspension| suspension.membership == *membership)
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

    /// Whether `record`, a user's record of its exclusion by `excluder`, outlasts a lifting.
    fn is_record_final(
        &self,
        graph: &OperationGraph,
        record: &VerifiedOperation,
        excluder: &Author,
    ) -> bool {
        let removals = Vec::from_iter(self.iter_removals(graph, excluder));
        let removal_ids = Vec::from_iter(removals.iter().map(|removal| removal.source.id));
        let target = &record.source.author.membership;
        !(removals.iter()).any(|removal| self.is_removal_by(removal, target))
            && outlasts_lifting(
                graph,
                self.iter_valid_operations(graph),
                record,
                &removal_ids,
            )
    }

    /// Like [`Self::is_overruled`], for an exclusion that `graph` lacks. Its cut-offs may void a
    /// lifting by `target`.
    pub(super) fn would_overrule(
        &self,
        graph: &OperationGraph,
        author: &Author,
        target: &Membership,
    ) -> bool {
        self.is_lifted_by_other(graph, author, target)
            || (self.iter_removals(graph, author))
                .any(|removal| self.is_removal_by(removal, target))
    }

    /// Whether an admin other than `target` lifted the suspensions by `author`.
    pub(super) fn is_lifted_by_other(
        &self,
        graph: &OperationGraph,
        author: &Author,
        target: &Membership,
    ) -> bool {
        let is_lifted = |removal_id| {
            self.iter_valid_operations(graph)
                .any(|lifting| match &lifting.change {
                    Change::Administer(AdminAction::LiftSuspensions(ids)) => {
                        lifting.source.author.membership != *target && ids.contains(removal_id)
                    }
                    _ => false,
                })
        };
        self.iter_removals(graph, author)
            .any(|removal| is_lifted(&removal.source.id))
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
            Change::Remove { membership, .. } => !self.is_suspended(membership),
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

    /// Whether `membership` is the founder's, which no operation by another user can end.
    pub(super) fn is_protected(&self, membership: &Membership) -> bool {
        self.protected_founder == Some(*membership)
    }

    /// Whether a resigning admin named `membership` as not joined. While that holds for every
    /// admin, a member may appoint itself.
    pub fn was_pending_invitee(&self, membership: &Membership) -> bool {
        self.pending_invitees.contains(membership)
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
    pub fn is_only_retired(&self, author: &Author) -> bool {
        self.is_device_barred(author)
            && self
                .iter_revocations(&author.membership.user_id)
                .all(|revocation| {
                    self.is_retired(revocation)
                        || !revocation.applies_to(author, &self.confirmations)
                })
    }

    /// Whether `removal` is a retirement, or a suspension that a retirement has replaced.
    pub fn is_retired(&self, removal: &Revocation) -> bool {
        removal.is_retirement
            || self.iter_revocations(&removal.user_id).any(|other| {
                other.is_retirement
                    && other.device_id == removal.device_id
                    && removal.is_suspension
                    && removal.certifier.delegation <= other.certifier.delegation
            })
    }

    /// Whether a revocation with cut-offs applies to the device of `author`.
    pub fn has_revocation_cut_offs(&self, author: &Author) -> bool {
        self.iter_revocations(&author.membership.user_id)
            .any(|revocation| {
                revocation.cut_offs.is_some() && revocation.applies_to(author, &self.confirmations)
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

    /// Iterates over the user's present and former memberships, oldest first.
    pub fn iter_memberships(&self, user_id: &UserId) -> impl Iterator<Item = Membership> {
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

    /// Whether a revoked primary may have linked the device of `author`, and no other one confirms it.
    pub fn is_device_unconfirmed(&self, author: &Author) -> bool {
        self.iter_revocations(&author.membership.user_id)
            .filter(|revocation| revocation.requires_confirmation())
            .any(|revocation| {
                !(self.confirmations).is_confirmed(author, revocation.certifier.delegation)
            })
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

    /// Whether a valid operation other than a departure removed `membership`.
    pub fn is_excluded(&self, membership: &Membership) -> bool {
        (self.removed_memberships.get(membership)).is_some_and(|cut_offs| !cut_offs.is_empty())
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
            .map_or(0, |last| last.admission.saturating_add(1));
        while self.is_removed(&membership) && membership.admission < u32::MAX {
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

    /// Returns a hash that changes whenever the roster may have lost a party, or zeros before that.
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
