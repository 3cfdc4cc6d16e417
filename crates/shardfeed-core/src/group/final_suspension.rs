//! Decides which suspensions outlast a lifting.
//!
//! An admin that invites a suspended user again, and later excludes it, ends only the new admission.
//! A lifting that restored the earlier one would readmit that user, so the invitation makes the
//! suspension final.

use super::{AdminAction, Change, OperationGraph, VerifiedOperation};
use crate::Hash;

/// A lifting of an earlier operation version restores every admission, as it did when it was stored.
const FIRST_LIMITED_LIFTING_VERSION: u8 = 3;

/// Whether `suspension` stays in force although `valid_operations` lift one of `removal_ids`, the
/// removals of its author. That needs a valid invitation of its target that follows `suspension` and
/// none of those liftings.
pub(super) fn outlasts_lifting<'a>(
    graph: &OperationGraph,
    valid_operations: impl Iterator<Item = &'a VerifiedOperation>,
    suspension: &VerifiedOperation,
    removal_ids: &[Hash],
) -> bool {
    let Change::Remove { membership, .. } = suspension.change else {
        return false;
    };
    let (mut lifting_ids, mut invitations) = (Vec::new(), Vec::new());
    for operation in valid_operations {
        if let Change::Administer(AdminAction::LiftSuspensions(ids)) = &operation.change
            && ids.iter().any(|id| removal_ids.contains(id))
        {
            if operation.version < FIRST_LIMITED_LIFTING_VERSION {
                return false;
            }
            lifting_ids.push(operation.source.id);
        }
        let invitees = (operation.change.get_invitees().iter())
            .filter(|invitee| invitee.user_id == membership.user_id && **invitee > membership);
        invitations.extend(invitees.map(|invitee| (operation, *invitee)));
    }
    // The predecessors of a recorded invitation show only what its recorder knew.
    let is_record =
        |operation: &VerifiedOperation| matches!(operation.change, Change::Admit { .. });
    !lifting_ids.is_empty()
        && invitations.iter().any(|(invitation, invitee)| {
            let has_original = is_record(invitation)
                && invitations.iter().any(|(other, other_invitee)| {
                    !is_record(other)
                        && (other.get_signer(), other_invitee) == (invitation.get_signer(), invitee)
                });
            let ancestors = graph.collect_ancestors(invitation);
            !has_original
                && ancestors.contains(&suspension.source.id)
                && lifting_ids.iter().all(|id| !ancestors.contains(id))
        })
}
