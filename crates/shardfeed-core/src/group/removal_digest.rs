//! The digest that changes whenever a roster may have lost a party.
//!
//! An epoch is safe only under the digest that its author had. A party that returned and was lost
//! again holds all earlier keys, so the digest names operations and never repeats.

use std::collections::BTreeSet;

use super::replay::Replay;
use super::{AdminAction, Change, VerifiedOperation};
use crate::Hash;
use crate::codec::encode_value;
use crate::crypto::compute_hash;

/// Whether `change` can void other operations, or end a party's right to keys.
fn is_restrictive(change: &Change) -> bool {
    change.get_removed_user().is_some()
        || matches!(change, Change::Administer(AdminAction::LiftSuspensions(_)))
}

/// Computes the digest of `operations`, which `replay` has judged. It is zero if it covers none.
pub(super) fn compute_removal_digest(operations: &[&VerifiedOperation], replay: &Replay) -> Hash {
    // Without a restriction, an operation is void only until its predecessors arrive.
    let has_restriction = operations
        .iter()
        .any(|operation| is_restrictive(&operation.change));
    let (mut valid_ids, mut void_ids) = (BTreeSet::new(), BTreeSet::new());
    for (operation, &is_valid) in operations.iter().zip(&replay.is_valid) {
        let change = &operation.change;
        let ids = match change {
            _ if is_restrictive(change) && is_valid => &mut valid_ids,
            _ if is_restrictive(change) => &mut void_ids,
            // A concurrent addition as a mirror can take the place of one as a member.
            Change::Add { role, .. } | Change::Admit { role, .. }
                if is_valid
                    && (change.get_invitees().iter())
                        .any(|invitee| replay.grants[invitee].role < *role) =>
            {
                &mut void_ids
            }
            Change::Add { .. } | Change::Admit { .. } | Change::Appoint(_)
                if !is_valid && has_restriction =>
            {
                &mut void_ids
            }
            _ => continue,
        };
        ids.insert(operation.source.id);
    }
    let bytes = match (valid_ids.is_empty(), void_ids.is_empty()) {
        (true, true) => return Hash::default(),
        (false, true) => encode_value(&valid_ids),
        _ => encode_value(&(valid_ids, void_ids)),
    };
    compute_hash("shardfeed v1 group removals", &[&bytes])
}
