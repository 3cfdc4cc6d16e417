//! Private groups.

use shardfeed_core::{GroupId, Hash, UserId};
use shardfeed_node::app::feed::TimelineEntry;
use shardfeed_node::app::feed::{LateEntryList, PageRequest};
use shardfeed_node::app::groups::{
    Chat, ChatSettings, DefaultMirrors, GroupEvent, GroupEventKind, GroupState, GroupUpdate,
    GroupView, HiddenMessages, MemberRole, MemberView, MirrorState, NewGroup, PartnerState,
    RefusalReason, RefusedMember, RemovalKind, Requester, UndecidedKind, UndecidedMember,
    WaitingFor,
};

use crate::{error::Result, node::Node, scalars::Count};

#[uniffi::remote(Enum)]
enum GroupState {
    Invited,
    Joining,
    Member,
    Left,
    Excluded,
}

#[uniffi::remote(Enum)]
enum MemberRole {
    Admin,
    Member,
    Mirror,
}

#[uniffi::remote(Record)]
struct NewGroup {
    name: String,
    #[uniffi(default = false)]
    members_can_invite: bool,
    #[uniffi(default = None)]
    mirror_ids: Option<Vec<UserId>>,
}

#[uniffi::remote(Record)]
struct DefaultMirrors {
    mirror_ids: Vec<UserId>,
    is_chosen: bool,
}

#[uniffi::remote(Enum)]
enum MirrorState {
    Pending,
    Active,
    Full,
    Refused,
    Unreachable,
}

#[uniffi::remote(Enum)]
enum RefusalReason {
    Declined,
    LinkInvalid,
}

#[uniffi::remote(Enum)]
enum WaitingFor {
    Admission,
    Key,
    History,
    Delivery,
    Approval,
}

#[uniffi::remote(Enum)]
enum RemovalKind {
    UserRemoved,
    DeviceRemoved,
}

#[uniffi::remote(Record)]
struct RefusedMember {
    user_id: UserId,
    reason: RemovalKind,
}

#[uniffi::remote(Record)]
struct GroupView {
    group_id: GroupId,
    name: String,
    state: GroupState,
    member_count: Count,
    mirror_count: Count,
    mirror_ids: Vec<UserId>,
    waiting_for: Option<WaitingFor>,
    role: Option<MemberRole>,
    can_invite: bool,
    direct_user_id: Option<UserId>,
    inviter: Option<UserId>,
    inviter_name: Option<String>,
    epoch_id: Option<Hash>,
    undecided_count: Count,
    awaits_confirmation: bool,
    is_deleted: bool,
    is_departure_unverified: bool,
    only_admins_post: bool,
    can_post: bool,
    is_hidden: bool,
    #[uniffi(default = None)]
    mute_reason: Option<String>,
    is_partner_blocked: bool,
    partner_state: Option<PartnerState>,
    refusal: Option<RefusalReason>,
    refused_members: Vec<RefusedMember>,
}

#[uniffi::remote(Record)]
struct MemberView {
    user_id: UserId,
    role: MemberRole,
    mirror_state: Option<MirrorState>,
    name: Option<String>,
    is_invited: bool,
    is_poster: bool,
    #[uniffi(default = None)]
    nickname: Option<String>,
    #[uniffi(default = None)]
    remark: Option<String>,
    #[uniffi(default = None)]
    mute_reason: Option<String>,
}

#[uniffi::remote(Record)]
struct GroupUpdate {
    #[uniffi(default = None)]
    name: Option<String>,
    #[uniffi(default = None)]
    only_admins_post: Option<bool>,
}

#[uniffi::remote(Enum)]
enum UndecidedKind {
    Suspended,
    Unconfirmed,
    LateMessages,
    UndeliveredExclusion,
}

#[uniffi::remote(Record)]
struct UndecidedMember {
    user_id: UserId,
    kind: UndecidedKind,
    author: UserId,
}

#[uniffi::remote(Record)]
struct HiddenMessages {
    entry_ids: Vec<Hash>,
    authors: Vec<UserId>,
}

#[uniffi::remote(Enum)]
enum PartnerState {
    Invited,
    Member,
    Left,
}

#[uniffi::remote(Record)]
struct Chat {
    group: GroupView,
    last_message: Option<TimelineEntry>,
    last_activity_ms: u64,
    unread_count: u64,
    first_unread_entry_id: Option<Hash>,
    request_count: Count,
    report_count: Count,
    is_from_stranger: bool,
    settings: ChatSettings,
}

#[uniffi::remote(Enum)]
enum GroupEventKind {
    Joined,
    Declined,
    Left,
    Removed,
    Appointed,
    Demoted,
    Renamed,
    RenamingReverted,
    RestrictionReverted,
    MessageHidden,
    Ended,
    NameChanged,
    Recalled,
}

#[uniffi::remote(Record)]
struct GroupEvent {
    kind: GroupEventKind,
    user_id: UserId,
    author: UserId,
    name: Option<String>,
    timestamp: u64,
    logical_clock: u64,
    #[uniffi(default = None)]
    previous_name: Option<String>,
}

#[uniffi::remote(Record)]
struct Requester {
    user_id: UserId,
    name: Option<String>,
}

#[uniffi::export(async_runtime = "tokio")]
impl Node {
    /// Creates a group with this user as its admin.
    async fn create_group(&self, group: NewGroup) -> Result<GroupId> {
        Ok(self.0.create_group(group).await?)
    }

    /// Starts a direct conversation, or returns the existing one.
    #[uniffi::method(default(mirror_ids = None))]
    async fn create_direct_group(
        &self,
        user_id: UserId,
        mirror_ids: Option<Vec<UserId>>,
    ) -> Result<GroupId> {
        Ok(self.0.create_direct_group(user_id, mirror_ids).await?)
    }

    /// Makes `mirror_ids` the group's only mirrors.
    async fn set_mirrors(&self, group_id: GroupId, mirror_ids: Vec<UserId>) -> Result<()> {
        Ok(self.0.set_mirrors(group_id, mirror_ids).await?)
    }

    /// Returns the mirrors of new chats and of the user's own devices.
    async fn get_default_mirrors(&self) -> Result<DefaultMirrors> {
        Ok(self.0.get_default_mirrors().await?)
    }

    /// Sets the default mirrors on all of the user's devices.
    async fn set_default_mirrors(&self, mirror_ids: Vec<UserId>) -> Result<()> {
        Ok(self.0.set_default_mirrors(mirror_ids).await?)
    }

    /// Lists groups and invitations.
    async fn list_groups(&self) -> Result<Vec<GroupView>> {
        Ok(self.0.list_groups().await?)
    }

    /// Returns one group.
    async fn get_group(&self, group_id: GroupId) -> Result<GroupView> {
        Ok(self.0.get_group(group_id).await?)
    }

    /// Lists a group's members and mirrors.
    async fn list_members(&self, group_id: GroupId) -> Result<Vec<MemberView>> {
        Ok(self.0.list_members(group_id).await?)
    }

    /// Invites a user and returns the invite code.
    async fn invite_member(&self, group_id: GroupId, user_id: UserId) -> Result<String> {
        Ok(self.0.invite_member(group_id, user_id).await?)
    }

    /// Invites a relay as a mirror and returns the invite code.
    async fn add_mirror(&self, group_id: GroupId, user_id: UserId) -> Result<String> {
        Ok(self.0.add_mirror(group_id, user_id).await?)
    }

    /// Accepts a received invitation.
    async fn join_group(&self, group_id: GroupId) -> Result<()> {
        Ok(self.0.join_group(group_id).await?)
    }

    /// Accepts an invitation by its code.
    async fn join_group_by_code(&self, invite_code: String) -> Result<GroupId> {
        Ok(self.0.join_group_by_code(invite_code).await?)
    }

    /// Lets this device join through `user_id`, which the group's `refused_members` lists. That user then
    /// reads what this device writes, until its removal arrives or is repeated.
    async fn join_through_member(&self, group_id: GroupId, user_id: UserId) -> Result<()> {
        Ok(self.0.join_through_member(group_id, user_id).await?)
    }

    /// Declines a received invitation.
    async fn decline_invitation(&self, group_id: GroupId) -> Result<()> {
        Ok(self.0.decline_invitation(group_id).await?)
    }

    /// Leaves a group, and keeps its chat read-only.
    async fn leave_group(&self, group_id: GroupId) -> Result<()> {
        Ok(self.0.leave_group(group_id).await?)
    }

    /// Leaves a group, and deletes its chat from all of this user's devices.
    async fn leave_and_delete_group(&self, group_id: GroupId) -> Result<()> {
        Ok(self.0.leave_and_delete_group(group_id).await?)
    }

    /// Deletes this device's messages of a group that the user has left, without waiting for a
    /// member to take them. Those that no other node holds are lost.
    async fn discard_group(&self, group_id: GroupId) -> Result<()> {
        Ok(self.0.discard_group(group_id).await?)
    }

    /// Removes a member or mirror and starts a new epoch.
    async fn exclude_member(&self, group_id: GroupId, user_id: UserId) -> Result<()> {
        Ok(self.0.exclude_member(group_id, user_id).await?)
    }

    /// Makes a member an admin.
    async fn appoint_admin(&self, group_id: GroupId, user_id: UserId) -> Result<()> {
        Ok(self.0.appoint_admin(group_id, user_id).await?)
    }

    /// Makes this user, or a junior admin, an ordinary member.
    async fn demote_admin(&self, group_id: GroupId, user_id: UserId) -> Result<()> {
        Ok(self.0.demote_admin(group_id, user_id).await?)
    }

    /// Renames a group, or sets whether only admins may post.
    async fn update_group(&self, group_id: GroupId, update: GroupUpdate) -> Result<()> {
        Ok(self.0.update_group(group_id, update).await?)
    }

    /// Lists the users who await an admin's decision.
    async fn list_undecided_members(&self, group_id: GroupId) -> Result<Vec<UndecidedMember>> {
        Ok(self.0.list_undecided_members(group_id).await?)
    }

    /// Lists, for an admin, the stored messages of removed members that no member shows.
    async fn list_late_messages(
        &self,
        group_id: GroupId,
        page: PageRequest,
    ) -> Result<LateEntryList> {
        Ok(self.0.list_late_messages(group_id, page).await?)
    }

    /// Shows late messages, and those before them in their logs, to every member.
    async fn keep_late_messages(&self, group_id: GroupId, entry_ids: Vec<Hash>) -> Result<()> {
        Ok(self.0.keep_late_messages(group_id, entry_ids).await?)
    }

    /// Leaves the late messages of a removed member hidden, and lists no further ones.
    async fn dismiss_late_messages(&self, group_id: GroupId, user_id: UserId) -> Result<()> {
        Ok(self.0.dismiss_late_messages(group_id, user_id).await?)
    }

    /// Lifts all suspensions by `author`, future ones included.
    async fn lift_suspensions(&self, group_id: GroupId, author: UserId) -> Result<()> {
        Ok(self.0.lift_suspensions(group_id, author).await?)
    }

    /// Hides one message from every member, or shows it again.
    async fn set_message_hidden(
        &self,
        group_id: GroupId,
        entry_id: Hash,
        is_hidden: bool,
    ) -> Result<()> {
        Ok(self
            .0
            .set_message_hidden(group_id, entry_id, is_hidden)
            .await?)
    }

    /// Hides all of a user's messages from every member, or shows them again.
    async fn set_author_hidden(
        &self,
        group_id: GroupId,
        user_id: UserId,
        is_hidden: bool,
    ) -> Result<()> {
        Ok(self
            .0
            .set_author_hidden(group_id, user_id, is_hidden)
            .await?)
    }

    /// Returns what admins have hidden.
    async fn get_hidden_messages(&self, group_id: GroupId) -> Result<HiddenMessages> {
        Ok(self.0.get_hidden_messages(group_id).await?)
    }

    /// Lists groups and invitations with their last message, the most recently active first.
    async fn list_chats(&self) -> Result<Vec<Chat>> {
        Ok(self.0.list_chats().await?)
    }

    /// Returns one group with its last message and its first unread one.
    async fn get_chat(&self, group_id: GroupId) -> Result<Chat> {
        Ok(self.0.get_chat(group_id).await?)
    }

    /// Deletes a conversation that has ended from all of this user's devices.
    async fn delete_chat(&self, group_id: GroupId) -> Result<()> {
        Ok(self.0.delete_chat(group_id).await?)
    }

    /// Lists a group's joins, departures and other changes, newest first.
    async fn list_group_events(&self, group_id: GroupId) -> Result<Vec<GroupEvent>> {
        Ok(self.0.list_group_events(group_id).await?)
    }

    /// Marks a group's messages as read up to and including `entry_id`.
    async fn mark_read_through(&self, group_id: GroupId, entry_id: Hash) -> Result<()> {
        Ok(self.0.mark_read_through(group_id, entry_id).await?)
    }

    /// Returns a code with which anyone can ask this user for an invitation.
    async fn create_group_link(&self, group_id: GroupId) -> Result<String> {
        Ok(self.0.create_group_link(group_id).await?)
    }

    /// Makes every member's links to the group useless.
    async fn reset_group_links(&self, group_id: GroupId) -> Result<()> {
        Ok(self.0.reset_group_links(group_id).await?)
    }

    /// Lists the users who asked to join through this user's link.
    async fn list_join_requests(&self, group_id: GroupId) -> Result<Vec<Requester>> {
        Ok(self.0.list_join_requests(group_id).await?)
    }

    /// Dismisses a request to join.
    async fn dismiss_join_request(&self, group_id: GroupId, user_id: UserId) -> Result<()> {
        Ok(self.0.dismiss_join_request(group_id, user_id).await?)
    }

    /// Invites those of `user_ids` who are unconfirmed and not blocked, and returns them.
    async fn admit_unconfirmed_members(
        &self,
        group_id: GroupId,
        user_ids: Vec<UserId>,
    ) -> Result<Vec<UserId>> {
        Ok(self.0.admit_unconfirmed_members(group_id, user_ids).await?)
    }

    /// Invites those of `user_ids` whose request to join is open, and returns them.
    async fn admit_requesters(
        &self,
        group_id: GroupId,
        user_ids: Vec<UserId>,
    ) -> Result<Vec<UserId>> {
        Ok(self.0.admit_requesters(group_id, user_ids).await?)
    }

    /// Sets whether a member may write although only admins may.
    async fn set_poster(&self, group_id: GroupId, user_id: UserId, is_poster: bool) -> Result<()> {
        Ok(self.0.set_poster(group_id, user_id, is_poster).await?)
    }
}
