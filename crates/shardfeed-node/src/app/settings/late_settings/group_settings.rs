//! The renamings and the restrictions of posting that a revocation's cut-offs void.
//!
//! No member can tell the user's own from a thief's, so the user reviews them. Either decision is a
//! valid operation of the same kind that follows the void one. The primary keeps by itself those
//! whose announced head a relay held before the revocation, as if it had synced before revoking.

use std::collections::BTreeSet;

use serde_json::json;
use shardfeed_core::group::{AdminAction, Change, Role, VerifiedOperation};
use shardfeed_core::{DeviceId, GroupId, Hash, LogId, UserId};

use super::super::register::{Register, Setting, Settings};
use super::{LateSetting, LateSource};
use crate::app::chat::{GroupEvent, GroupEventKind};
use crate::app::identity::LateKind;
use crate::app::membership::MembershipHistory;
use crate::{App, Result};

shardfeed_store::define_tables! {
    /// Maps a group id and the id of a revoked device's membership log to the last operation in it that
    /// precedes the revocation, until that operation arrives.
    const PRECEDING_HEADS: Table<(GroupId, LogId), (DeviceId, Hash)> =
        ("preceding membership heads/v1", Copied, User);
}

const LATE_KINDS: [LateKind; 2] = [LateKind::GroupName, LateKind::PostingRestriction];

fn get_late_kind(operation: &VerifiedOperation) -> Option<LateKind> {
    match operation.change {
        Change::Administer(AdminAction::Rename(_)) => Some(LateKind::GroupName),
        Change::Administer(AdminAction::RestrictPosting(_)) => Some(LateKind::PostingRestriction),
        _ => None,
    }
}

/// Returns the last of the `candidates` with `kind` that is void and precedes no valid one of that kind.
fn find_undecided_operation<'a>(
    history: &MembershipHistory,
    candidates: &[&'a VerifiedOperation],
    kind: LateKind,
) -> Option<&'a VerifiedOperation> {
    let mut settled_ids = BTreeSet::new();
    for operation in history.roster.iter_valid_operations(&history.graph).rev() {
        if get_late_kind(operation) == Some(kind) && settled_ids.insert(operation.source.id) {
            settled_ids.extend(history.graph.collect_ancestors(operation));
        }
    }
    (candidates.iter().copied())
        .filter(|operation| {
            get_late_kind(operation) == Some(kind) && !settled_ids.contains(&operation.source.id)
        })
        .max_by_key(|operation| (operation.source.header.logical_clock, operation.source.id))
}

/// Lists the last undecided operation of each kind by the barred devices of `user_id`.
fn list_undecided_operations(
    history: &MembershipHistory,
    user_id: UserId,
) -> Vec<(LateKind, &VerifiedOperation)> {
    let candidates = Vec::from_iter(history.graph.iter().filter(|operation| {
        let author = &operation.source.author;
        author.membership.user_id == user_id
            && get_late_kind(operation).is_some()
            && history.roster.is_device_barred(author)
    }));
    let find_operation = |kind| Some((kind, find_undecided_operation(history, &candidates, kind)?));
    LATE_KINDS.into_iter().filter_map(find_operation).collect()
}

/// Returns the last valid operation that removes a device of the user who wrote `void_operation`.
fn find_revocation<'a>(
    history: &'a MembershipHistory,
    void_operation: &VerifiedOperation,
) -> Option<&'a VerifiedOperation> {
    let user_id = void_operation.source.author.membership.user_id;
    (history.roster.iter_valid_operations(&history.graph).rev()).find(|operation| {
        matches!(&operation.change, Change::RevokeDevice(revocation) if revocation.user_id == user_id)
    })
}

/// Returns the last operation with `kind` in the log of `head`, up to `head`, if it follows every
/// valid one of that kind. It is then void, and repeating it replaces no newer value.
fn find_preceding_operation<'a>(
    history: &'a MembershipHistory,
    head: &VerifiedOperation,
    kind: LateKind,
) -> Option<&'a VerifiedOperation> {
    let operation = (history.graph.collect_ancestors(head).iter())
        .chain([&head.source.id])
        .filter_map(|id| history.graph.get(id))
        .filter(|operation| {
            operation.source.log_id == head.source.log_id && get_late_kind(operation) == Some(kind)
        })
        .max_by_key(|operation| operation.source.sequence)?;
    let ancestor_ids = history.graph.collect_ancestors(operation);
    (history.roster.iter_valid_operations(&history.graph))
        .all(|valid| get_late_kind(valid) != Some(kind) || ancestor_ids.contains(&valid.source.id))
        .then_some(operation)
}

impl App {
    /// Stores the heads that `device_id` announced in `settings`, which precede its revocation.
    pub(crate) fn save_preceding_heads(
        &mut self,
        device_id: DeviceId,
        settings: Settings,
    ) -> Result<()> {
        for register in settings.0 {
            if let Setting::MembershipHead(group_id, author, head) = register.setting
                && author.device_id == device_id
                && self.groups.registry.contains(&group_id)
            {
                let name = (group_id, head.log_id);
                self.store
                    .put_row(PRECEDING_HEADS, &name, &(device_id, head.hash))?;
            }
        }
        Ok(())
    }

    /// Calls [`Self::keep_preceding_settings`] for every group.
    pub(crate) fn keep_all_preceding_settings(&mut self) -> Result<()> {
        (self.list_reviewable_group_ids().into_iter())
            .try_for_each(|group_id| self.keep_preceding_settings(group_id))
    }

    /// Repeats the void settings of the group that precede their device's revocation.
    pub(in crate::app) fn keep_preceding_settings(&mut self, group_id: GroupId) -> Result<()> {
        if self.config.is_relay || !self.is_primary() {
            return Ok(());
        }
        let heads = self.store.list_prefixed_rows(PRECEDING_HEADS, &group_id)?;
        for (name, (device_id, head_id)) in heads {
            if self.require_group_admin(group_id).is_err() {
                break;
            }
            let history = self.load_membership_history(group_id)?;
            let Some(head) = history.graph.get(&head_id) else {
                continue;
            };
            self.store.delete_row(PRECEDING_HEADS, &name)?;
            for kind in LATE_KINDS {
                if head.source.author.device_id == device_id
                    && let Some(operation) = find_preceding_operation(&history, head, kind)
                    && let Some(change) = self.describe_group_setting(group_id, operation, kind)?
                {
                    self.decide_group_setting(&change, true)?;
                }
            }
        }
        Ok(())
    }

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
            let history = self.load_membership_history(group_id)?;
            for (kind, operation) in list_undecided_operations(&history, self.get_user_id()) {
                changes.extend(self.describe_group_setting(group_id, operation, kind)?);
            }
        }
        Ok(changes)
    }

    /// Lists an event for each setting on which an admin has yet to decide, at the position of the
    /// revocation. It has no value and no clock of the revoked device, which a thief may have chosen.
    pub(in crate::app) fn list_reverted_settings(
        &mut self,
        group_id: GroupId,
    ) -> Result<Vec<GroupEvent>> {
        let (history, mut events) = (self.load_membership_history(group_id)?, Vec::new());
        for (membership, role) in history.roster.iter_members() {
            let user_id = membership.user_id;
            if role != Role::Admin || history.roster.iter_revocations(&user_id).next().is_none() {
                continue;
            }
            for (kind, operation) in list_undecided_operations(&history, user_id) {
                if self
                    .describe_group_setting(group_id, operation, kind)?
                    .is_some()
                    && let Some(revocation) = find_revocation(&history, operation)
                {
                    events.push(GroupEvent {
                        kind: match kind {
                            LateKind::GroupName => GroupEventKind::RenamingReverted,
                            _ => GroupEventKind::RestrictionReverted,
                        },
                        user_id,
                        author: user_id,
                        name: None,
                        timestamp: revocation.source.header.timestamp_ms,
                        previous_name: None,
                        logical_clock: revocation.source.header.logical_clock,
                    });
                }
            }
        }
        Ok(events)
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
