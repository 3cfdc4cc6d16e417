//! What a device shows about a group without loading its roster.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use shardfeed_core::group::{HiddenContent, InvitationPreview, MAX_GROUP_NAME_BYTES, Role};
use shardfeed_core::{GroupId, Hash, UserId};

use super::GroupState;
use super::history::MembershipHistory;
use crate::app::chat::save_history_end;
use crate::{App, Result};

/// Stored beside the [`StoredGroup`](super::stored_group::StoredGroup).
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(in crate::app) struct GroupDetails {
    /// The name in the last renaming, or in the invitation until the roster has arrived.
    pub(in crate::app) name: Option<String>,
    pub(in crate::app) only_admins_post: bool,
    pub(in crate::app) invite_url_reset_count: u32,
    /// The mirrors on the roster, or in the invitation until the roster has arrived.
    pub(in crate::app) mirror_ids: Vec<UserId>,
    /// The name that the inviter gave for itself.
    pub(super) inviter_name: Option<String>,
    pub(super) hidden_entries: BTreeSet<Hash>,
    /// The number of users that await an admin.
    pub(super) undecided_count: usize,
    /// Whether the membership last ended with the removal of an inviter, and not by an exclusion.
    pub(in crate::app) is_invitation_void: bool,
    pub(in crate::app) partner_state: crate::app::chat::PartnerState,
    /// Whether the user removed the ended group from this device's list.
    pub(in crate::app) is_deleted: bool,
    /// Whether release 0.2.0 postponed the user's departure to deliver attachments.
    pub(super) has_postponed_departure: bool,
    /// When this device learned of the group.
    pub(in crate::app) created_ms: u64,
    /// The last message and the time that sorts the chat, if that is not the time of the message.
    pub(in crate::app) activity_override: Option<(Hash, u64)>,
}

impl App {
    pub(super) fn summarize_details(
        &mut self,
        group_id: GroupId,
        history: &MembershipHistory,
    ) -> Result<()> {
        let (roster, has_ended) = (
            &history.roster,
            self.get_stored_group(group_id)?.has_ended(),
        );
        self.update_details(group_id, |details| {
            details.is_deleted &= has_ended || details.has_postponed_departure
        })?;
        if self.get_stored_group(group_id)?.keys.is_empty() {
            return Ok(());
        }
        let mirrors = roster
            .iter_members()
            .filter(|(_, role)| *role == Role::Mirror);
        let hidden = roster.get_moderation().get_hidden_content().iter();
        let hidden_entries = hidden.filter_map(|content| match content {
            HiddenContent::Entry(entry_id) => Some(*entry_id),
            HiddenContent::Author(_) => None,
        });
        let hidden_entries = BTreeSet::from_iter(hidden_entries);
        for entry_id in &hidden_entries ^ &self.get_details(group_id)?.hidden_entries {
            self.store
                .set_entry_hidden(&entry_id, hidden_entries.contains(&entry_id))?;
        }
        self.save_posting_right(group_id, roster)?;
        // Every message of a direct conversation is addressed to this user.
        let record = self.get_stored_group(group_id)?;
        if record.role != Role::Mirror && record.get_partner().is_none() {
            let (membership, now_ms) = (record.membership, self.wall_clock_ms);
            save_history_end(&mut self.store, group_id, membership, history, now_ms)?;
        }
        let name = self.find_group_name(group_id, history);
        self.update_details(group_id, |details| {
            details.name = name;
            details.mirror_ids = mirrors.map(|(membership, _)| membership.user_id).collect();
            details.invite_url_reset_count = roster.get_moderation().count_invite_url_resets();
            details.only_admins_post = roster.get_moderation().is_posting_restricted();
            details.hidden_entries = hidden_entries;
        })?;
        self.update_undecided_count(group_id)
    }

    /// Returns what an invitee in `role` is told of the group.
    pub(in crate::app) fn build_preview(
        &mut self,
        group_id: GroupId,
        role: Role,
    ) -> Result<InvitationPreview> {
        if role == Role::Mirror {
            return Ok(InvitationPreview::default());
        }
        let inviter_name = self.get_profile(self.get_user_id())?.name;
        let mirror_ids = self.list_serving_mirrors(group_id)?;
        let details = self.get_details(group_id)?;
        Ok(InvitationPreview {
            group_name: details.name.clone(),
            inviter_name: inviter_name.filter(|name| name.len() <= MAX_GROUP_NAME_BYTES),
            mirror_ids,
        })
    }

    /// Shows `preview` unless this device is a member.
    pub(in crate::app) fn apply_preview(
        &mut self,
        group_id: GroupId,
        preview: InvitationPreview,
    ) -> Result<()> {
        let record = self.get_stored_group(group_id)?;
        let is_member = record.state == GroupState::Member;
        if let Some(inviter) = record
            .invitation
            .as_ref()
            .map(|invitation| invitation.get_signer().user_id)
            && self.get_profile(inviter)?.name.is_none()
        {
            self.save_known_name(inviter, preview.inviter_name.clone())?;
        }
        self.update_details(group_id, |details| {
            if !is_member {
                details.name = preview.group_name;
                details.inviter_name = preview.inviter_name;
                details.mirror_ids = preview.mirror_ids;
            }
        })
    }

    /// Returns the messages that an admin hid, or `None` if this user does not read the group.
    pub(crate) fn get_hidden_entries(&self, group_id: GroupId) -> Option<&BTreeSet<Hash>> {
        let is_reader = self.get_stored_group(group_id).ok()?.role != Role::Mirror;
        Some(
            &self
                .get_details(group_id)
                .ok()
                .filter(|_| is_reader)?
                .hidden_entries,
        )
    }

    /// Whether an admin of the group hid the message `entry_id`.
    pub(crate) fn is_entry_hidden(&self, group_id: GroupId, entry_id: &Hash) -> bool {
        self.get_details(group_id)
            .is_ok_and(|details| details.hidden_entries.contains(entry_id))
    }
}
