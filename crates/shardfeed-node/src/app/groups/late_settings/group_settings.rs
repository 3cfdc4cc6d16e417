//! The renamings and the restrictions of posting that a revocation's cut-offs void.
//!
//! No member can tell the user's own from a thief's, so the user reviews them. Either decision is a
//! valid operation of the same kind that follows the void one.

use std::collections::BTreeSet;

use serde_json::json;
use shardfeed_core::GroupId;
use shardfeed_core::group::{AdminAction, Change, VerifiedOperation};

use super::{LateSetting, LateSource};
use crate::app::groups::ledger::Ledger;
use crate::app::groups::register::{Register, Setting};
use crate::app::identity::LateKind;
use crate::{App, Result};

fn get_late_kind(operation: &VerifiedOperation) -> Option<LateKind> {
    match operation.change {
        Change::Administer(AdminAction::Rename(_)) => Some(LateKind::GroupName),
        Change::Administer(AdminAction::RestrictPosting(_)) => Some(LateKind::PostingRestriction),
        _ => None,
    }
}

/// Returns the last of the `candidates` with `kind` that is void and precedes no valid one of that kind.
fn find_undecided_operation<'a>(
    ledger: &Ledger,
    candidates: &[&'a VerifiedOperation],
    kind: LateKind,
) -> Option<&'a VerifiedOperation> {
    let mut settled_ids = BTreeSet::new();
    for operation in ledger.roster.iter_valid_operations(&ledger.graph).rev() {
        if get_late_kind(operation) == Some(kind) && settled_ids.insert(operation.source.id) {
            settled_ids.extend(ledger.graph.collect_ancestors(operation));
        }
    }
    (candidates.iter().copied())
        .filter(|operation| {
            get_late_kind(operation) == Some(kind) && !settled_ids.contains(&operation.source.id)
        })
        .max_by_key(|operation| (operation.source.header.logical_clock, operation.source.id))
}

impl App {
    /// Lists the undecided ones that differ from the present value, in the groups that the user administers.
    pub(super) fn list_late_group_settings(&mut self) -> Result<Vec<LateSetting>> {
        let mut changes = Vec::new();
        if self.list_inactive_device_ids().is_empty() {
            return Ok(changes);
        }
        for group_id in self.list_reviewable_group_ids() {
            if self.require_group_admin(group_id).is_err() {
                continue;
            }
            let ledger = self.load_ledger(group_id)?;
            let candidates = Vec::from_iter(ledger.graph.iter().filter(|operation| {
                let author = &operation.source.author;
                author.membership.user_id == self.get_user_id()
                    && get_late_kind(operation).is_some()
                    && ledger.roster.is_device_barred(author)
            }));
            for kind in [LateKind::GroupName, LateKind::PostingRestriction] {
                if let Some(operation) = find_undecided_operation(&ledger, &candidates, kind) {
                    changes.extend(self.describe_group_setting(group_id, operation, kind)?);
                }
            }
        }
        Ok(changes)
    }

    fn describe_group_setting(
        &mut self,
        group_id: GroupId,
        operation: &VerifiedOperation,
        kind: LateKind,
    ) -> Result<Option<LateSetting>> {
        let group = self.get_group(group_id)?;
        let name = (self.open_renaming(group_id, operation)).unwrap_or_else(|| group.name.clone());
        let only_admins_post = match operation.change {
            Change::Administer(AdminAction::RestrictPosting(is_restricted)) => is_restricted,
            _ => group.only_admins_post,
        };
        let is_change = (&name, only_admins_post) != (&group.name, group.only_admins_post);
        Ok(is_change.then(|| LateSetting {
            id: operation.source.id,
            source: LateSource::from(operation),
            kind,
            content: json!({"group_id": group_id, "name": name, "only_admins_post": only_admins_post}),
            register: Register {
                version: 0,
                setting: Setting::GroupProperties(group_id, name, only_admins_post),
            },
        }))
    }

    /// Appends the late value of `change` if `is_kept`, and otherwise the present one. Returns `false`
    /// if `change` is no setting of a group.
    pub(super) fn decide_group_setting(
        &mut self,
        change: &LateSetting,
        is_kept: bool,
    ) -> Result<bool> {
        let Setting::GroupProperties(group_id, ref name, is_restricted) = change.register.setting
        else {
            return Ok(false);
        };
        let group = self.get_group(group_id)?;
        let (name, is_restricted) = match is_kept {
            true => (name, is_restricted),
            false => (&group.name, group.only_admins_post),
        };
        let action = match change.kind {
            LateKind::GroupName => {
                AdminAction::Rename(self.seal_group_content(group_id, name.as_bytes())?.1)
            }
            _ => AdminAction::RestrictPosting(is_restricted),
        };
        self.administer_group(group_id, action)?;
        self.share_group_properties(group_id)?;
        Ok(true)
    }
}
