//! Queries about groups and their members.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use shardfeed_core::group::{GroupKind, Role};
use shardfeed_core::{GroupId, Topic, UserId};
use utoipa::ToSchema;

use super::GroupState;
use super::registry::create_not_found_error;
use super::stored_group::StoredGroup;
use crate::Result;
use crate::app::App;
use crate::app::chat::UnreadableLogs;
use crate::app::mirrors::MirrorState;
use crate::app::settings::Remarks;

/// What a member may do.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum MemberRole {
    /// Reads, writes, invites, excludes and appoints admins.
    Admin,
    /// Reads and writes.
    Member,
    /// Stores and serves messages that it cannot read.
    Mirror,
}

impl From<Role> for MemberRole {
    fn from(role: Role) -> Self {
        match role {
            Role::Admin => Self::Admin,
            Role::Member => Self::Member,
            Role::Mirror => Self::Mirror,
        }
    }
}

/// Why a group is not up to date.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum WaitingFor {
    /// The invitation was accepted, and nobody has admitted this device yet.
    Admission,
    /// Some messages cannot be opened until their key arrives.
    Key,
    /// The earlier messages have not arrived.
    History,
    /// What was written here is stored on no other device. After leaving: no remaining member or
    /// mirror has confirmed the messages, so this device keeps offering them.
    Delivery,
    /// Nobody has answered the request to join.
    Approval,
}

/// What a joining device was told of a user.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RemovalKind {
    /// The user was excluded or has left.
    UserRemoved,
    /// The user's device that offered the group was revoked or retired.
    DeviceRemoved,
}

/// A user who offered a joining device the group, and whose roster lacks a removal that the device was told of.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RefusedMember {
    /// The user.
    #[schema(value_type = String)]
    pub user_id: UserId,
    /// The removal.
    pub reason: RemovalKind,
}

/// A group as this device knows it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct GroupView {
    /// The group.
    #[schema(value_type = String)]
    pub group_id: GroupId,
    /// The name; empty for a direct conversation.
    pub name: String,
    /// This user's relation to the group.
    pub state: GroupState,
    /// The users on the roster, including invitees but not mirrors; 0 before the roster arrives.
    pub member_count: usize,
    /// The number of `mirror_ids`.
    pub mirror_count: usize,
    /// The nodes that hold the group's messages while members are away. An invitation names them too.
    #[schema(value_type = Vec<String>)]
    pub mirror_ids: Vec<UserId>,
    /// What this device still needs from a member or mirror, or null if nothing.
    pub waiting_for: Option<WaitingFor>,
    /// This user's role, or the role offered by an invitation. Null after leaving or exclusion.
    pub role: Option<MemberRole>,
    /// Whether this user may invite new members.
    pub can_invite: bool,
    /// The other user of a direct conversation.
    #[schema(value_type = Option<String>)]
    pub direct_user_id: Option<UserId>,
    /// Who invited this user.
    #[schema(value_type = Option<String>)]
    pub inviter: Option<UserId>,
    /// The name that the inviter gave in the invitation.
    pub inviter_name: Option<String>,
    /// The epoch that this device syncs under. Null while it waits for a key.
    #[schema(value_type = Option<String>)]
    pub epoch_id: Option<shardfeed_core::Hash>,
    /// How many users await an admin's decision.
    pub undecided_count: usize,
    /// Whether the state is `excluded` only because this user's inviter was removed. An admin can
    /// confirm the invitation.
    pub awaits_confirmation: bool,
    /// Whether the user has deleted the chat. It is listed, without messages, only while this device
    /// keeps them for their delivery, also beside a new direct conversation with the same user.
    pub is_deleted: bool,
    /// Whether the state is `left` only on the word of a removed device, which may never have told the
    /// members. Leaving again tells them.
    pub is_departure_unverified: bool,
    /// Whether only admins may write messages.
    pub only_admins_post: bool,
    /// Whether this user may write a message now.
    pub can_post: bool,
    /// Whether an admin hides this user's messages from every member. `can_post` is then false.
    pub is_hidden: bool,
    /// Why an admin has muted this user, or null if none has. It may be empty. `can_post` is then false.
    pub mute_reason: Option<String>,
    /// Whether this user has blocked the other user of a direct conversation, whose messages are then
    /// hidden. `can_post` is then false.
    pub is_partner_blocked: bool,
    /// The other user's relation to a direct conversation.
    pub partner_state: Option<crate::app::chat::PartnerState>,
    /// Why this device's request to join was not granted. The state is then `excluded`.
    pub refusal: Option<crate::app::invitations::RefusalReason>,
    /// While the state is `joining`: the users through whom this device does not join unless the user
    /// decides so. Any other member admits it without a decision.
    pub refused_members: Vec<RefusedMember>,
}

/// One user on a roster.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MemberView {
    /// The member.
    #[schema(value_type = String)]
    pub user_id: UserId,
    /// The member's role.
    pub role: MemberRole,
    /// For a mirror, what this device last heard from it. Listing the members asks it again.
    pub mirror_state: Option<MirrorState>,
    /// The name that the member signed, if this device has it.
    pub name: Option<String>,
    /// Whether the user is only invited, as far as this device knows.
    pub is_invited: bool,
    /// Whether the member may write although only admins may.
    pub is_poster: bool,
    /// The name that the member chose for this group.
    pub nickname: Option<String>,
    /// The name that this user has given the member.
    pub remark: Option<String>,
    /// Why an admin has muted the member, or null if none has. It may be empty.
    pub mute_reason: Option<String>,
}

impl App {
    /// Lists groups and invitations, ordered by `group_id`.
    pub fn list_groups(&self) -> Result<Vec<GroupView>> {
        let mut group_ids = BTreeSet::from_iter(self.groups.sent_requests.iter_group_ids());
        for group_id in self.groups.registry.list_ids() {
            if self.is_listed(group_id)? && self.has_list_item(group_id) {
                group_ids.insert(group_id);
            }
        }
        group_ids
            .into_iter()
            .map(|group_id| self.get_group(group_id))
            .collect()
    }

    /// Returns one group or invitation.
    pub fn get_group(&self, group_id: GroupId) -> Result<GroupView> {
        if let Some(view) = self.groups.sent_requests.get_view(group_id) {
            return Ok(view);
        }
        let record = self.get_listed_record(group_id)?;
        let (descriptor, details) = (&record.descriptor, self.get_details(group_id)?);
        let direct_user_id = match descriptor.kind {
            GroupKind::Direct(_) if record.role == Role::Mirror => Some(descriptor.founder),
            _ => record.get_partner(),
        };
        let mirror_ids = self.list_shown_mirror_ids(group_id)?;
        let has_role = record.is_active() || record.state == GroupState::Invited;
        let can_write = self.require_active_device().is_ok();
        Ok(GroupView {
            group_id,
            name: details.name.as_ref().unwrap_or(&descriptor.name).clone(),
            state: record.state,
            member_count: record.member_count - record.mirror_count,
            mirror_count: mirror_ids.len(),
            mirror_ids,
            waiting_for: self.find_merged_waiting_reason(group_id, record),
            inviter_name: details.inviter_name.clone(),
            role: has_role.then(|| record.role.into()),
            can_invite: can_write
                && record.state == GroupState::Member
                && descriptor.allows_addition(record.role, &UserId::default().into(), Role::Member),
            direct_user_id,
            partner_state: direct_user_id.map(|_| details.partner_state),
            inviter: record
                .invitation
                .as_ref()
                .map(|invitation| invitation.get_signer().user_id),
            refusal: None,
            is_deleted: self.is_deleted_duplicate_chat(group_id)
                || details.is_deleted
                    && (self.list_merged_groups(group_id).into_iter()).all(|id| {
                        self.get_details(id)
                            .is_ok_and(|duplicate_chat| duplicate_chat.is_deleted)
                    }),
            is_departure_unverified: self.is_departure_unverified(group_id)?,
            refused_members: self.list_refused_members(group_id)?,
            epoch_id: record.current_epoch,
            only_admins_post: details.only_admins_post,
            can_post: can_write && self.check_posting_right(group_id).is_ok(),
            is_hidden: record.state == GroupState::Member && self.is_user_hidden(group_id)?,
            mute_reason: self.find_own_mute_reason(group_id)?,
            is_partner_blocked: self.is_partner_blocked(group_id)?,
            undecided_count: details.undecided_count,
            awaits_confirmation: record.state == GroupState::Excluded && details.is_invitation_void,
        })
    }

    /// A conversation awaits delivery or a key if any of its groups does. One that is in use does not wait for the
    /// handover of a group that has ended.
    fn find_merged_waiting_reason(
        &self,
        group_id: GroupId,
        record: &StoredGroup,
    ) -> Option<WaitingFor> {
        self.find_waiting_reason(group_id, record).or_else(|| {
            let mut duplicate_chat_ids = self.list_merged_groups(group_id).into_iter();
            duplicate_chat_ids.find_map(|duplicate_chat_id| {
                let duplicate_chat = self.get_stored_group(duplicate_chat_id).ok()?;
                (self.find_waiting_reason(duplicate_chat_id, duplicate_chat)).filter(|reason| {
                    (*reason == WaitingFor::Delivery
                        || self.has_unreadable_message(duplicate_chat_id, duplicate_chat))
                        && duplicate_chat.is_active() == record.is_active()
                        && !self.is_deleted_duplicate_chat(duplicate_chat_id)
                })
            })
        })
    }

    fn find_waiting_reason(&self, group_id: GroupId, record: &StoredGroup) -> Option<WaitingFor> {
        let lacks_key = record.current_epoch.is_none()
            || record.role != Role::Mirror && record.keys.iter().any(|(_, key)| !key.can_read());
        let is_unsent =
            record.member_count > 1 && self.has_unconfirmed_writes(&Topic::Group(group_id));
        match record.state {
            GroupState::Left | GroupState::Excluded if self.awaits_receiver(group_id) => {
                Some(WaitingFor::Delivery)
            }
            GroupState::Joining => Some(WaitingFor::Admission),
            // It gets neither the next epoch nor further history.
            GroupState::Member if self.is_local_device_removed() => {
                match self.has_undelivered_writes(group_id) {
                    Ok(true) => Some(WaitingFor::Delivery),
                    _ => (self.has_unreadable_message(group_id, record)).then_some(WaitingFor::Key),
                }
            }
            GroupState::Member if lacks_key => Some(WaitingFor::Key),
            GroupState::Member
                if !record.has_synced
                    && !self.has_handed_over_history(group_id).unwrap_or(false) =>
            {
                Some(WaitingFor::History)
            }
            GroupState::Member if is_unsent => Some(WaitingFor::Delivery),
            // This key may never arrive, so it must not mask an undelivered write.
            _ if self.has_unreadable_message(group_id, record) => Some(WaitingFor::Key),
            _ => None,
        }
    }

    fn has_unreadable_message(&self, group_id: GroupId, record: &StoredGroup) -> bool {
        record.state == GroupState::Member
            && UnreadableLogs::load(&self.store, group_id)
                .and_then(|logs| logs.has_stored_entry(&self.store))
                .unwrap_or(false)
    }

    /// Lists the roster, ordered by `user_id`. A former member sees it as of its last sync.
    pub fn list_members(&mut self, group_id: GroupId) -> Result<Vec<MemberView>> {
        if self.groups.sent_requests.contains(group_id) {
            return Ok(Vec::new());
        }
        self.get_listed_record(group_id)?;
        let mut members = Vec::new();
        for duplicate_chat_id in self.list_shown_duplicate_chats(group_id) {
            members.extend(self.list_single_group_members(duplicate_chat_id)?);
        }
        members.sort_by_key(|member| member.user_id);
        members.dedup_by_key(|member| member.user_id);
        for member in &members {
            (self.listed_names).insert(group_id, member.user_id, &member.name);
        }
        Ok(members)
    }

    fn list_single_group_members(&mut self, group_id: GroupId) -> Result<Vec<MemberView>> {
        let history = self.load_membership_history(group_id)?;
        let members = history.roster.iter_members();
        let mut nicknames = (self.get_chat_records(group_id)).load_nicknames(&self.store, None)?;
        let mut remarks = Remarks::load_all(&self.store)?;
        members
            .map(|(membership, role)| {
                let user_id = membership.user_id;
                let mirror_state =
                    (role == Role::Mirror).then(|| self.probe_mirror(group_id, user_id));
                Ok(MemberView {
                    user_id,
                    role: role.into(),
                    mirror_state: mirror_state.transpose()?,
                    name: self.get_profile(user_id)?.name,
                    is_poster: history.roster.get_moderation().is_poster(&membership),
                    nickname: nicknames.remove(&user_id),
                    remark: remarks.remove(&user_id),
                    mute_reason: (history.roster.get_moderation().get_mute(&user_id))
                        .filter(|_| role == Role::Member)
                        .map(|mute| self.open_mute_reason(group_id, mute))
                        .transpose()?,
                    is_invited: !self.has_joined(group_id, membership)?,
                })
            })
            .collect()
    }

    /// Like `get_stored_group`, but a group that [`Self::is_listed`] omits is not found.
    pub(in crate::app) fn get_listed_record(&self, group_id: GroupId) -> Result<&StoredGroup> {
        if !self.is_listed(group_id)? {
            return Err(create_not_found_error(group_id));
        }
        self.get_stored_group(group_id)
    }

    /// Omits the group of own devices, deleted chats that await no handover, and the unanswered invitations of blocked
    /// users. Those are not declined, because that would tell the inviter.
    pub(crate) fn is_listed(&self, group_id: GroupId) -> Result<bool> {
        let record = self.get_stored_group(group_id)?;
        Ok(match &record.invitation {
            Some(invitation) if record.state == GroupState::Invited => {
                !self.store.is_blocked(&invitation.get_signer().user_id)?
            }
            _ if self.get_details(group_id)?.is_deleted => self.awaits_purge(group_id),
            _ => !self.is_own_devices_group(group_id),
        })
    }
}
