//! Decides which operations have authority.
//!
//! Without removals, one replay in causal order decides it. A removal voids the operations beyond
//! its cut-offs and whatever depended on them, which can include other removals. A removal that no
//! other voids is applied first. Where removals void each other in a cycle, the most senior
//! author wins.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use super::confirmation::Confirmations;
use super::{
    Change, GroupDescriptor, GroupKind, Membership, OperationGraph, Role, VerifiedOperation,
};
use crate::UserId;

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

/// The outcome of applying operations in causal order.
#[derive(Debug, Default)]
pub(super) struct Replay {
    pub(super) grants: BTreeMap<Membership, Grant>,
    pub(super) removed: BTreeSet<Membership>,
    /// Whether each operation, in causal order, has authority.
    pub(super) is_valid: Vec<bool>,
    active_admins: BTreeSet<Membership>,
}

impl Replay {
    fn run(
        descriptor: &GroupDescriptor,
        operations: &[&VerifiedOperation],
        is_void: impl Fn(usize) -> bool,
    ) -> Self {
        let mut replay = Self::default();
        replay.set_role(descriptor.founder.into(), Role::Admin, 0);
        if let GroupKind::Direct(partner) = descriptor.kind {
            replay.set_role(partner.into(), Role::Admin, 1);
        }
        for (index, operation) in operations.iter().enumerate() {
            let is_valid =
                !is_void(index) && replay.apply_operation(descriptor, operation, index as u32 + 2);
            replay.is_valid.push(is_valid);
            if is_valid && replay.active_admins.is_empty() {
                replay.appoint_successor(index as u32 + 2);
            }
        }
        replay
    }

    fn apply_operation(
        &mut self,
        descriptor: &GroupDescriptor,
        operation: &VerifiedOperation,
        rank: u32,
    ) -> bool {
        let author = operation.source.author.membership;
        let author_role = self.get_role(&author);
        match &operation.change {
            Change::Add { memberships, role } => {
                self.add_members(descriptor, author_role, memberships, *role, rank)
            }
            Change::Admit {
                inviter,
                membership,
                role,
            } => {
                let inviter_role = self.get_role(&inviter.membership);
                self.add_members(descriptor, inviter_role, &[*membership], *role, rank)
            }
            Change::Appoint(membership) => {
                let is_valid = author_role == Some(Role::Admin)
                    && self.get_role(membership) >= Some(Role::Member);
                if is_valid {
                    self.set_role(*membership, Role::Admin, rank);
                }
                is_valid
            }
            // An invitee can decline before it holds the operation that added it.
            Change::Remove { membership, .. } => {
                let is_valid = *membership == author
                    || self
                        .grants
                        .get(&author)
                        .is_some_and(|grant| grant.can_exclude(self.grants.get(membership)));
                if is_valid {
                    self.removed.insert(*membership);
                    self.active_admins.remove(membership);
                }
                is_valid
            }
            Change::RevokeDevice(_) | Change::ConfirmDevice(_) => author_role.is_some(),
            Change::StartEpoch { .. }
            | Change::RequestSecrets { .. }
            | Change::GrantSecrets { .. } => author_role >= Some(Role::Member),
        }
    }

    fn get_role(&self, membership: &Membership) -> Option<Role> {
        self.grants.get(membership).map(|grant| grant.role)
    }

    fn add_members(
        &mut self,
        descriptor: &GroupDescriptor,
        inviter_role: Option<Role>,
        memberships: &[Membership],
        role: Role,
        rank: u32,
    ) -> bool {
        // Bounding `admission` by `rank` keeps a next admission available for every user.
        let is_valid = inviter_role.is_some_and(|inviter_role| {
            memberships.iter().all(|membership| {
                membership.admission <= rank
                    && descriptor.allows_addition(inviter_role, membership, role)
            })
        });
        if is_valid {
            for membership in memberships {
                self.grants
                    .entry(*membership)
                    .or_insert(Grant { role, rank });
            }
        }
        is_valid
    }

    /// Raises the member's role. A member that already has `role` keeps its rank.
    fn set_role(&mut self, membership: Membership, role: Role, rank: u32) {
        if self.get_role(&membership) < Some(role) {
            self.grants.insert(membership, Grant { role, rank });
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

/// Sets of operations, by index in causal order.
type IndexSets = BTreeMap<usize, BTreeSet<usize>>;

/// Replays `operations`, which are `graph` in causal order, after settling conflicts of removals.
pub(super) fn resolve_operations(
    descriptor: &GroupDescriptor,
    graph: &OperationGraph,
    operations: &[&VerifiedOperation],
    confirmations: &Confirmations,
) -> Replay {
    let cuts = find_cut_operations(graph, operations, confirmations);
    let mut accepted: BTreeSet<usize> = BTreeSet::new();
    let mut rejected: BTreeSet<usize> = BTreeSet::new();
    loop {
        let mut void = rejected.clone();
        void.extend(accepted.iter().flat_map(|removal| &cuts[removal]));
        let replay = Replay::run(descriptor, operations, |index| void.contains(&index));

        // Through the succession of admins, a later decision can take authority from an earlier one.
        if let Some(removal) = accepted
            .extract_if(.., |removal| !replay.is_valid[*removal])
            .next()
        {
            rejected.insert(removal);
            continue;
        }
        let undecided = cuts
            .iter()
            .filter(|(removal, _)| replay.is_valid[**removal] && !accepted.contains(removal));
        let conflicts: IndexSets = undecided
            .clone()
            .map(|(removal, cut)| {
                let trial = Replay::run(descriptor, operations, |index| {
                    void.contains(&index) || cut.contains(&index)
                });
                let others = undecided.clone().map(|(other, _)| *other);
                (
                    *removal,
                    others.filter(|other| !trial.is_valid[*other]).collect(),
                )
            })
            .collect();
        if conflicts.is_empty() {
            return replay;
        }
        let (winners, losers) = decide_conflicts(&conflicts, |removal| {
            get_removal_precedence(&replay, operations[*removal])
        });
        accepted.extend(winners);
        rejected.extend(losers);
    }
}

/// Returns the removals to accept and to reject next, at least one in all. `conflicts` maps each
/// undecided removal to those that it would void.
fn decide_conflicts<Key: Ord>(
    conflicts: &IndexSets,
    get_precedence: impl Fn(&usize) -> Key,
) -> (Vec<usize>, Vec<usize>) {
    let select_removals = |predicate: &dyn Fn(&usize) -> bool| -> Vec<usize> {
        conflicts.keys().copied().filter(predicate).collect()
    };
    // A removal that cuts off the source of its own authority has none.
    let self_voiding = select_removals(&|removal| conflicts[removal].contains(removal));
    if !self_voiding.is_empty() {
        return (Vec::new(), self_voiding);
    }
    let unopposed =
        select_removals(&|removal| conflicts.values().all(|victims| !victims.contains(removal)));
    if !unopposed.is_empty() {
        return (unopposed, Vec::new());
    }
    let winner = find_source_cycles(conflicts)
        .min_by_key(get_precedence)
        .expect("a finite graph in which every node has an incoming edge has a source cycle");
    (
        vec![winner],
        select_removals(&|removal| conflicts[removal].contains(&winner)),
    )
}

/// Maps each removal to the operations beyond its cut-offs. Most removals have none and are omitted.
fn find_cut_operations(
    graph: &OperationGraph,
    operations: &[&VerifiedOperation],
    confirmations: &Confirmations,
) -> IndexSets {
    let mut indexes_by_signer: BTreeMap<UserId, Vec<usize>> = BTreeMap::new();
    for (index, operation) in operations.iter().enumerate() {
        indexes_by_signer
            .entry(operation.get_signer().membership.user_id)
            .or_default()
            .push(index);
    }
    let mut cut_operations = IndexSets::new();
    for (removal_index, removal) in operations.iter().enumerate() {
        let Some((user_id, cut_offs)) = removal.get_cut_offs() else {
            continue;
        };
        let ancestors = std::cell::LazyCell::new(|| graph.collect_ancestors(removal));
        for &index in indexes_by_signer.get(&user_id).into_iter().flatten() {
            let source = &operations[index].source;
            let is_cut = match &operations[index].change {
                // An invitation is in no log of its signer, so it stands only if the remover saw it.
                Change::Admit { inviter, .. } => {
                    removal.removes(inviter, confirmations) && !ancestors.contains(&source.id)
                }
                _ if index == removal_index || !removal.removes(&source.author, confirmations) => {
                    false
                }
                // A former member must not replace its departure by one with later cut-offs.
                _ if removal.is_departure() && operations[index].is_departure() => false,
                // A sequence does not identify an entry on a branch of a forked log.
                _ if source.is_on_branch => !ancestors.contains(&source.id),
                _ => !cut_offs.iter().any(|cut_off| {
                    cut_off.log_id == source.log_id && cut_off.sequence >= source.sequence
                }),
            };
            if is_cut {
                cut_operations
                    .entry(removal_index)
                    .or_default()
                    .insert(index);
            }
        }
    }
    cut_operations
}

/// Yields the removals that transitively void every removal that transitively voids them.
fn find_source_cycles(conflicts: &IndexSets) -> impl Iterator<Item = usize> {
    let mut reachable = conflicts.clone();
    for middle in conflicts.keys() {
        let victims = reachable[middle].clone();
        for targets in reachable
            .values_mut()
            .filter(|targets| targets.contains(middle))
        {
            targets.extend(&victims);
        }
    }
    conflicts.keys().copied().filter(move |removal| {
        reachable.iter().all(|(other, targets)| {
            !targets.contains(removal) || reachable[removal].contains(other)
        })
    })
}

/// Orders removals by their authors' seniority. Between the devices of one user, a revocation
/// under a later delegation comes first, and any revocation precedes leaving.
fn get_removal_precedence(replay: &Replay, removal: &VerifiedOperation) -> impl Ord + use<> {
    let grant = replay.grants.get(&removal.source.author.membership);
    let delegation = match &removal.change {
        Change::RevokeDevice(revocation) => Some(revocation.certifier.delegation),
        _ => None,
    };
    (
        grant.is_none(),
        grant.map(Grant::get_precedence),
        Reverse(delegation),
    )
}
