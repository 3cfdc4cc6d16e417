//! Applies operations in causal order and checks each against its author's role.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use super::{AdminAction, Change, GroupDescriptor, GroupKind, Membership, Role, VerifiedOperation};

/// The founder and the partner of a direct conversation have the ranks below this.
pub(super) const FIRST_OPERATION_RANK: u32 = 2;

/// A membership that an authorized operation created.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Grant {
    pub(super) role: Role,
    /// The position in causal order at which the member got `role`. Smaller is more senior.
    pub(super) rank: u32,
}

impl Grant {
    /// Returns a key that sorts admins first, and by seniority within a role.
    pub(super) fn get_precedence(&self) -> (Reverse<Role>, u32) {
        (Reverse(self.role), self.rank)
    }

    /// Whether the holder may exclude the holder of `target`. Concurrency can be fabricated, so a
    /// senior admin could overturn an exclusion by a junior one at any later time.
    pub(super) fn can_exclude(&self, target: Option<&Self>) -> bool {
        self.role == Role::Admin
            && target.is_none_or(|target| self.get_precedence() < target.get_precedence())
    }
}

/// How a replay treats one operation.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum OperationValidity {
    /// It applies if its author's role permits it.
    Checked,
    /// It does not apply.
    Void,
    /// It applies whatever its author's role. It must not be an addition.
    Forced,
}

/// The outcome of applying operations in causal order.
#[derive(Debug, Default)]
pub(super) struct Replay {
    pub(super) grants: BTreeMap<Membership, Grant>,
    pub(super) removed: BTreeSet<Membership>,
    /// Whether each operation, in causal order, has authority.
    pub(super) is_valid: Vec<bool>,
    /// Everyone who was an admin at some position, with the grant of the first appointment.
    pub(super) past_admins: BTreeMap<Membership, Grant>,
    active_admins: BTreeSet<Membership>,
    /// The users that a resigning admin named as not joined.
    pub(super) pending_invitees: BTreeSet<Membership>,
    /// Maps a member to the signer of its last appointment. Only that signer can name it as not joined.
    appointers: BTreeMap<Membership, Membership>,
    /// Whether an operation of version 1 demoted the founder, whom another one can then exclude.
    pub(super) has_legacy_founder_demotion: bool,
}

impl Replay {
    /// Replays the operations whose index does not pass `is_void`.
    pub(super) fn run(
        descriptor: &GroupDescriptor,
        operations: &[&VerifiedOperation],
        is_void: impl Fn(usize) -> bool,
    ) -> Self {
        Self::run_with_validities(descriptor, operations, |index| {
            if is_void(index) {
                OperationValidity::Void
            } else {
                OperationValidity::Checked
            }
        })
    }

    pub(super) fn run_with_validities(
        descriptor: &GroupDescriptor,
        operations: &[&VerifiedOperation],
        get_validity: impl Fn(usize) -> OperationValidity,
    ) -> Self {
        let mut replay = Self::default();
        replay.set_role(descriptor.founder.into(), Role::Admin, 0);
        if let GroupKind::Direct(partner) = descriptor.kind {
            replay.set_role(partner.into(), Role::Admin, 1);
        }
        for (index, operation) in operations.iter().enumerate() {
            let rank = index as u32 + FIRST_OPERATION_RANK;
            let is_valid = match get_validity(index) {
                OperationValidity::Checked => replay.has_authority(descriptor, operation, rank),
                validity => validity == OperationValidity::Forced,
            };
            replay.is_valid.push(is_valid);
            if is_valid {
                replay.update_pending_invitees(operation);
                replay.has_legacy_founder_demotion |= operation.is_legacy()
                    && matches!(operation.change, Change::Administer(AdminAction::Demote(admin)) if admin == descriptor.founder.into());
                replay.apply_change(&operation.change, rank);
                if replay.active_admins.is_empty() {
                    replay.appoint_successor(rank);
                }
            }
        }
        replay
    }

    /// An appointment outweighs the resignation of any other admin, which may predate the join.
    fn update_pending_invitees(&mut self, operation: &VerifiedOperation) {
        let author = operation.source.author.membership;
        if let Change::Appoint(membership) = operation.change {
            self.pending_invitees.remove(&membership);
            self.appointers
                .insert(membership, operation.get_signer().membership);
        } else if self.get_role(&author) == Some(Role::Admin) {
            let invitees = operation.pending_invitees.iter();
            self.pending_invitees.extend(invitees.filter(|invitee| {
                self.appointers
                    .get(invitee)
                    .is_none_or(|appointer| *appointer == author)
            }));
        }
    }

    fn has_authority(
        &self,
        descriptor: &GroupDescriptor,
        operation: &VerifiedOperation,
        rank: u32,
    ) -> bool {
        let signer = operation.get_signer().membership;
        let signer_role = self.get_role(&signer);
        match &operation.change {
            // Bounding `admission` by `rank` keeps a next admission available for every user.
            Change::Add { role, .. } | Change::Admit { role, .. } => {
                signer_role.is_some_and(|signer_role| {
                    operation.change.get_invitees().iter().all(|membership| {
                        membership.admission <= rank
                            && descriptor.allows_addition(signer_role, membership, *role)
                    })
                })
            }
            // An invitee may never join, so a member can appoint itself beside such admins.
            Change::Appoint(membership)
                if *membership == signer && signer_role == Some(Role::Member) =>
            {
                !operation.is_legacy()
                    && !self.removed.contains(membership)
                    && self.active_admins.is_subset(&self.pending_invitees)
            }
            Change::Remove { membership, .. }
                if *membership == descriptor.founder.into()
                    && *membership != signer
                    && !(operation.is_legacy() && self.has_legacy_founder_demotion) =>
            {
                false
            }
            Change::Appoint(membership) => {
                signer_role == Some(Role::Admin) && self.get_role(membership) >= Some(Role::Member)
            }
            // An invitee can decline before it holds the operation that added it.
            Change::Remove { membership, .. }
            | Change::Administer(AdminAction::Demote(membership)) => {
                *membership == signer
                    || self
                        .grants
                        .get(&signer)
                        .is_some_and(|grant| grant.can_exclude(self.grants.get(membership)))
            }
            Change::Superseded => false,
            Change::Administer(_) => signer_role == Some(Role::Admin),
            Change::RevokeDevice(_)
            | Change::ConfirmDevice(_)
            | Change::ResumeDevice(_)
            | Change::Witness(_) => signer_role.is_some(),
            Change::StartEpoch { .. }
            | Change::KeepOwnMessages(_)
            | Change::RequestSecrets { .. }
            | Change::GrantSecrets { .. } => signer_role >= Some(Role::Member),
        }
    }

    fn apply_change(&mut self, change: &Change, rank: u32) {
        match change {
            Change::Add { role, .. } | Change::Admit { role, .. } => {
                for membership in change.get_invitees() {
                    let grant = Grant { role: *role, rank };
                    self.grants.entry(*membership).or_insert(grant);
                }
            }
            Change::Appoint(membership) => self.set_role(*membership, Role::Admin, rank),
            Change::Remove { membership, .. } => {
                self.removed.insert(*membership);
                self.active_admins.remove(membership);
            }
            Change::Administer(AdminAction::Demote(membership))
                if self.get_role(membership) == Some(Role::Admin) =>
            {
                let role = Role::Member;
                self.grants.insert(*membership, Grant { role, rank });
                self.active_admins.remove(membership);
            }
            _ => {}
        }
    }

    fn get_role(&self, membership: &Membership) -> Option<Role> {
        self.grants.get(membership).map(|grant| grant.role)
    }

    /// Raises the member's role. A member that already has `role` keeps its rank.
    fn set_role(&mut self, membership: Membership, role: Role, rank: u32) {
        if self.get_role(&membership) < Some(role) {
            self.grants.insert(membership, Grant { role, rank });
        }
        if role == Role::Admin {
            self.past_admins
                .entry(membership)
                .or_insert(Grant { role, rank });
        }
        if role == Role::Admin && !self.removed.contains(&membership) {
            self.active_admins.insert(membership);
        }
    }

    /// Makes the most senior member an admin.
    fn appoint_successor(&mut self, rank: u32) {
        let successor = self
            .grants
            .iter()
            .filter(|(membership, grant)| {
                grant.role == Role::Member && !self.removed.contains(membership)
            })
            .min_by_key(|(_, grant)| grant.rank);
        if let Some((successor, _)) = successor {
            self.set_role(*successor, Role::Admin, rank);
        }
    }
}
