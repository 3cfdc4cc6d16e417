//! What admins change about a group: its name, who may post and who is an admin.

use serde::{Deserialize, Serialize};
use shardfeed_core::group::{
    AdminAction, Change, GroupKind, HiddenContent, MAX_GROUP_NAME_BYTES, Mute, MuteOrder, Role,
    Roster, Standing, Statement, VerifiedOperation,
};
use shardfeed_core::{GroupId, UserId};
use shardfeed_store::Table;

use super::commands::create_non_member_error;
use super::history::MembershipHistory;
use crate::{App, Error, Reason, Result};

shardfeed_store::define_tables! {
    /// Has the groups in which this user may write although only admins may.
    const POSTING_RIGHTS: Table<GroupId, ()> = ("group posting rights/v1", Copied, User);
    /// Has the groups in which an admin hides this user's messages.
    const HIDING_GROUPS: Table<GroupId, ()> = ("group hidden users/v1", Copied, User);
    /// Has the groups in which any user is muted, with the mute of this user.
    const MUTES: Table<GroupId, Option<Mute>> = ("group mutes/v1", Copied, User);
}

/// The longest reason for a mute or a report, in bytes of UTF-8.
const MAX_REASON_BYTES: usize = 600;

/// Removes surrounding white space and checks the result.
pub(in crate::app) fn parse_reason(reason: &str) -> Result<&str> {
    match reason.trim() {
        reason if reason.len() > MAX_REASON_BYTES => {
            Err(Reason::ContentTooLarge.to_error(format!(
                "reason has {} bytes, above the limit of {MAX_REASON_BYTES}",
                reason.len()
            )))
        }
        reason => Ok(reason),
    }
}

/// The parameters of [`App::update_group`]. A field that is not set keeps its value.
#[derive(Debug, Clone, Default, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct GroupUpdate {
    /// The name that members and invitees see.
    pub name: Option<String>,
    /// Whether only admins may write messages.
    pub only_admins_post: Option<bool>,
}

/// Removes surrounding white space and checks the result.
pub(super) fn parse_group_name(name: &str) -> Result<&str> {
    match name.trim() {
        "" => Err(Error::InvalidArgument(
            "name of a group must not be empty".into(),
        )),
        name if name.len() > MAX_GROUP_NAME_BYTES => {
            Err(Reason::GroupNameTooLong.to_error(format!(
                "name has {} bytes, above the limit of {MAX_GROUP_NAME_BYTES}",
                name.len()
            )))
        }
        name => Ok(name),
    }
}

impl App {
    /// Renames a group, or sets who may post. Of concurrent changes, every member keeps the same one.
    pub fn update_group(&mut self, group_id: GroupId, update: &GroupUpdate) -> Result<()> {
        self.require_group_admin(group_id)?;
        let group = self.get_group(group_id)?;
        let name = update.name.as_deref().map(parse_group_name).transpose()?;
        if let Some(name) = name.filter(|name| *name != group.name) {
            let (_, sealed_name) = self.seal_group_content(group_id, name.as_bytes())?;
            self.administer_group(group_id, AdminAction::Rename(sealed_name))?;
        }
        if let Some(is_restricted) = update.only_admins_post
            && is_restricted != group.only_admins_post
        {
            self.administer_group(group_id, AdminAction::RestrictPosting(is_restricted))?;
        }
        self.share_group_properties(group_id)
    }

    /// Makes this user, or a junior admin, an ordinary member.
    pub fn demote_admin(&mut self, group_id: GroupId, user_id: UserId) -> Result<()> {
        self.require_group_admin(group_id)?;
        let (author, history) = (
            self.get_stored_group(group_id)?.membership,
            self.load_membership_history(group_id)?,
        );
        let target = match history.roster.get_user_standing(&user_id) {
            Standing::Active(membership, Role::Admin) => membership,
            Standing::Active(..) => return Ok(()),
            _ => return Err(create_non_member_error(group_id, user_id)),
        };
        if target != author && !history.roster.can_exclude(&author, &target) {
            return Err(Reason::SeniorAdmin.to_error(format!(
                "user_id {user_id} is a more senior admin of group {group_id} and cannot be demoted by this user"
            )));
        }
        if history
            .roster
            .iter_members()
            .all(|(membership, role)| role != Role::Admin || membership == target)
        {
            return Err(Reason::LastAdmin.to_error(format!(
                "user_id {user_id} is the only admin of group {group_id}; appoint another one first"
            )));
        }
        let pending_invitees = if target == author {
            self.list_pending_invitees(group_id)?
        } else {
            Vec::new()
        };
        self.repeat_appointments(group_id, &pending_invitees)?;
        self.append_resignation(
            group_id,
            Statement::Demoted(target),
            Vec::new(),
            pending_invitees,
        )?;
        self.start_urgent_epoch(group_id)
    }

    /// Sets whether the member `user_id`, such as a bot, may write although only admins may.
    pub fn set_poster(
        &mut self,
        group_id: GroupId,
        user_id: UserId,
        is_poster: bool,
    ) -> Result<()> {
        self.require_group_admin(group_id)?;
        let roster = &self.load_membership_history(group_id)?.roster;
        let Standing::Active(membership, Role::Member | Role::Admin) =
            roster.get_user_standing(&user_id)
        else {
            return Err(create_non_member_error(group_id, user_id));
        };
        if roster.get_moderation().is_poster(&membership) == is_poster {
            return Ok(());
        }
        self.administer_group(group_id, AdminAction::AllowPosting(membership, is_poster))
    }

    /// Stops the messages and edits of the member `user_id`, who is shown `reason`. `None` ends that.
    pub fn set_member_muted(
        &mut self,
        group_id: GroupId,
        user_id: UserId,
        reason: Option<&str>,
    ) -> Result<()> {
        self.require_group_admin(group_id)?;
        let roster = &self.load_membership_history(group_id)?.roster;
        let order = match (reason, roster.get_user_standing(&user_id)) {
            (None, _) if roster.get_moderation().get_mute(&user_id).is_none() => return Ok(()),
            (None, _) => None,
            // Cut-offs at zero would make all of the member's messages late, and void its edits.
            (Some(_), Standing::Active(_, Role::Member)) if self.awaits_first_sync(group_id) => {
                return Err(Reason::NotSynced.to_error(format!(
                    "this device lacks the history of group {group_id}; sync it before muting user_id {user_id}"
                )));
            }
            (Some(reason), Standing::Active(_, Role::Member)) => {
                let reason = parse_reason(reason)?.as_bytes();
                Some(MuteOrder {
                    sealed_reason: self.seal_group_content(group_id, reason)?.1,
                    cut_offs: self.list_cut_offs(group_id, user_id, |_| true)?,
                })
            }
            (Some(_), Standing::Active(_, Role::Admin)) => {
                return Err(Error::Forbidden(format!(
                    "user_id {user_id} is an admin of group {group_id}; demote it first"
                )));
            }
            (Some(_), _) => return Err(create_non_member_error(group_id, user_id)),
        };
        self.administer_group(group_id, AdminAction::SetMuted(user_id, order))
    }

    /// Returns an empty reason if this device cannot decrypt it.
    pub(super) fn open_mute_reason(&self, group_id: GroupId, mute: &Mute) -> Result<String> {
        let plaintext = self.open_group_content(group_id, mute.admin, &mute.sealed_reason)?;
        let reason = String::from_utf8(plaintext.unwrap_or_default()).unwrap_or_default();
        Ok(parse_reason(&reason).unwrap_or_default().into())
    }

    /// Returns `None` unless this user is a muted member.
    pub(super) fn find_own_mute_reason(&self, group_id: GroupId) -> Result<Option<String>> {
        let record = self.get_stored_group(group_id)?;
        (self.store.get_row(MUTES, &group_id)?.flatten())
            .filter(|_| record.is_active() && record.role == Role::Member)
            .map(|mute| self.open_mute_reason(group_id, &mute))
            .transpose()
    }

    /// Whether only admins may post, or any user is muted. It loads no roster.
    pub(in crate::app) fn has_posting_deadlines(&self, group_id: GroupId) -> Result<bool> {
        Ok(self.get_details(group_id)?.only_admins_post || self.store.has_row(MUTES, &group_id)?)
    }

    fn has_flag(&self, table: Table<GroupId, ()>, group_id: GroupId) -> Result<bool> {
        Ok(self.store.has_row(table, &group_id)?)
    }

    /// Whether an admin of the group hides this user's messages.
    pub(super) fn is_user_hidden(&self, group_id: GroupId) -> Result<bool> {
        self.has_flag(HIDING_GROUPS, group_id)
    }

    /// Whether the group is a direct conversation with a blocked user.
    pub(crate) fn is_partner_blocked(&self, group_id: GroupId) -> Result<bool> {
        let partner = self.get_stored_group(group_id)?.get_partner();
        partner.map_or(Ok(false), |user_id| Ok(self.store.is_blocked(&user_id)?))
    }

    /// Stores what `roster` says of this user's right to write, for queries that do not load it.
    pub(in crate::app) fn save_posting_right(
        &mut self,
        group_id: GroupId,
        roster: &Roster,
    ) -> Result<()> {
        let (membership, moderation) = (
            self.get_stored_group(group_id)?.membership,
            roster.get_moderation(),
        );
        let mutes =
            (moderation.has_mutes()).then(|| moderation.get_mute(&membership.user_id).cloned());
        if mutes != self.store.get_row(MUTES, &group_id)? {
            match &mutes {
                Some(own_mute) => self.store.put_row(MUTES, &group_id, own_mute)?,
                None => _ = self.store.delete_row(MUTES, &group_id)?,
            }
            self.emit_group_event(group_id);
        }
        let author = HiddenContent::Author(membership.user_id);
        for (table, is_set) in [
            (POSTING_RIGHTS, moderation.is_poster(&membership)),
            (
                HIDING_GROUPS,
                moderation.get_hidden_content().contains(&author),
            ),
        ] {
            match (self.has_flag(table, group_id)?, is_set) {
                (false, true) => self.store.put_row(table, &group_id, &())?,
                (true, false) => _ = self.store.delete_row(table, &group_id)?,
                _ => continue,
            }
            self.emit_group_event(group_id);
        }
        Ok(())
    }

    /// Fails unless this user is an admin of a group that is not a direct conversation.
    pub(in crate::app) fn require_group_admin(&self, group_id: GroupId) -> Result<()> {
        let record = self.get_listed_record(group_id)?;
        self.require_active_device()?;
        if let GroupKind::Direct(_) = record.descriptor.kind {
            return Err(Error::Forbidden(format!(
                "group {group_id} is a direct conversation and has no settings"
            )));
        }
        record.require_role(Role::Admin)
    }

    /// Like [`Self::check_posting_right`], after a recomputation of the roster.
    pub(crate) fn require_posting_right(&mut self, group_id: GroupId) -> Result<()> {
        self.recompute_outdated_group_state(group_id)?;
        self.check_posting_right(group_id)
    }

    /// Fails unless this user may write a message in the group.
    pub(super) fn check_posting_right(&self, group_id: GroupId) -> Result<()> {
        let record = self.get_stored_group(group_id)?;
        record.require_role(Role::Member)?;
        if self.is_user_hidden(group_id)? {
            return Err(Reason::AuthorHidden.to_error(format!(
                "an admin of group {group_id} hides this user's messages"
            )));
        }
        if let Some(reason) = self.find_own_mute_reason(group_id)? {
            return Err(Reason::MemberMuted.to_error(format!(
                "an admin of group {group_id} has muted this user, for the reason {reason:?}"
            )));
        }
        if record.role < Role::Admin
            && self.get_details(group_id)?.only_admins_post
            && !self.has_flag(POSTING_RIGHTS, group_id)?
        {
            return Err(Reason::OnlyAdminsPost
                .to_error(format!("only admins may post in group {group_id}")));
        }
        (record.get_partner()).map_or(Ok(()), |user_id| self.require_unblocked(user_id))
    }

    /// Returns the name in the last valid renaming that this device can decrypt.
    pub(super) fn find_group_name(
        &self,
        group_id: GroupId,
        history: &MembershipHistory,
    ) -> Option<String> {
        let mut operations = history.roster.iter_valid_operations(&history.graph).rev();
        operations.find_map(|operation| self.open_renaming(group_id, operation))
    }

    /// Returns the name that `operation` sets, if it is a renaming that this device can decrypt.
    pub(in crate::app) fn open_renaming(
        &self,
        group_id: GroupId,
        operation: &VerifiedOperation,
    ) -> Option<String> {
        let Change::Administer(AdminAction::Rename(sealed_name)) = &operation.change else {
            return None;
        };
        let author = operation.source.author.membership.user_id;
        let name = String::from_utf8(
            self.open_group_content(group_id, author, sealed_name)
                .ok()??,
        )
        .ok()?;
        parse_group_name(&name).ok().map(str::to_owned)
    }
}
