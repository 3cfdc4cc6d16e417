//! Private groups.

use shardfeed_core::{GroupId, Hash, UserId};

use crate::app::feed::{LateEntryList, PageRequest};
use crate::{
    Node, Result,
    app::groups::{
        Chat, DefaultMirrors, GroupEvent, GroupUpdate, GroupView, HiddenMessages, MemberView,
        NewGroup, Requester, UndecidedMember,
    },
};

impl Node {
    /// Creates a group with this user as its admin.
    pub async fn create_group(&self, group: NewGroup) -> Result<GroupId> {
        self.call(move |app| app.create_group(group)).await
    }

    /// Starts a direct conversation with a user, or returns the existing one.
    pub async fn create_direct_group(
        &self,
        user_id: UserId,
        mirror_ids: Option<Vec<UserId>>,
    ) -> Result<GroupId> {
        self.call(move |app| app.create_direct_group(user_id, mirror_ids.as_deref()))
            .await
    }

    /// Lists groups and invitations.
    pub async fn list_groups(&self) -> Result<Vec<GroupView>> {
        self.call(|app| app.list_groups()).await
    }

    /// Returns one group.
    pub async fn get_group(&self, group_id: GroupId) -> Result<GroupView> {
        self.call(move |app| app.get_group(group_id)).await
    }

    /// Lists a group's members and mirrors.
    pub async fn list_members(&self, group_id: GroupId) -> Result<Vec<MemberView>> {
        self.call(move |app| app.list_members(group_id)).await
    }

    /// Sends an invitation to a user's inbox and returns the equivalent invite code.
    pub async fn invite_member(&self, group_id: GroupId, user_id: UserId) -> Result<String> {
        self.call(move |app| app.invite_member(group_id, user_id))
            .await
    }

    /// Adds a mirror and returns an invite code for it. A relay accepts by its policy.
    pub async fn add_mirror(&self, group_id: GroupId, user_id: UserId) -> Result<String> {
        self.call(move |app| app.add_mirror(group_id, user_id))
            .await
    }

    /// Makes `mirror_ids` the group's only mirrors.
    pub async fn set_mirrors(&self, group_id: GroupId, mirror_ids: Vec<UserId>) -> Result<()> {
        self.call(move |app| app.set_mirrors(group_id, &mirror_ids))
            .await
    }

    /// Returns the mirrors of new chats and of the user's own devices.
    pub async fn get_default_mirrors(&self) -> Result<DefaultMirrors> {
        self.call(|app| app.get_default_mirrors()).await
    }

    /// Sets the default mirrors on all of the user's devices. Existing chats keep theirs.
    pub async fn set_default_mirrors(&self, mirror_ids: Vec<UserId>) -> Result<()> {
        self.call(move |app| app.set_default_mirrors(&mirror_ids))
            .await
    }

    /// Accepts a received invitation. The join completes once a member is reached.
    pub async fn join_group(&self, group_id: GroupId) -> Result<()> {
        self.call(move |app| app.join_group(group_id)).await
    }

    /// Lets this device join through `user_id`, which the group's `refused_members` lists.
    pub async fn join_through_member(&self, group_id: GroupId, user_id: UserId) -> Result<()> {
        self.call(move |app| app.join_through_member(group_id, user_id))
            .await
    }

    /// Accepts an invitation by its code.
    pub async fn join_group_by_code(&self, invite_code: String) -> Result<GroupId> {
        self.call(move |app| app.join_group_by_code(&invite_code))
            .await
    }

    /// Declines a received invitation.
    pub async fn decline_invitation(&self, group_id: GroupId) -> Result<()> {
        self.call(move |app| app.decline_invitation(group_id)).await
    }

    /// Leaves a group, and keeps its chat read-only.
    pub async fn leave_group(&self, group_id: GroupId) -> Result<()> {
        self.call(move |app| app.leave_group(group_id)).await
    }

    /// Leaves a group, and deletes its chat from all of this user's devices.
    pub async fn leave_and_delete_group(&self, group_id: GroupId) -> Result<()> {
        self.call(move |app| app.leave_and_delete_group(group_id))
            .await
    }

    /// Deletes the messages of a group that the user has left, although no member has taken them.
    pub async fn discard_group(&self, group_id: GroupId) -> Result<()> {
        self.call(move |app| app.discard_group(group_id)).await
    }

    /// Removes a member or mirror and starts a new epoch.
    pub async fn exclude_member(&self, group_id: GroupId, user_id: UserId) -> Result<()> {
        self.call(move |app| app.exclude_member(group_id, user_id))
            .await
    }

    /// Makes a member an admin.
    pub async fn appoint_admin(&self, group_id: GroupId, user_id: UserId) -> Result<()> {
        self.call(move |app| app.appoint_admin(group_id, user_id))
            .await
    }

    /// Makes this user, or a junior admin, an ordinary member.
    pub async fn demote_admin(&self, group_id: GroupId, user_id: UserId) -> Result<()> {
        self.call(move |app| app.demote_admin(group_id, user_id))
            .await
    }

    /// Renames a group, or sets whether only admins may post.
    pub async fn update_group(&self, group_id: GroupId, update: GroupUpdate) -> Result<()> {
        self.call(move |app| app.update_group(group_id, &update))
            .await
    }

    /// Lists the users who await an admin's decision.
    pub async fn list_undecided_members(&self, group_id: GroupId) -> Result<Vec<UndecidedMember>> {
        self.call(move |app| app.list_undecided_members(group_id))
            .await
    }

    /// See [`App::list_late_messages`](crate::App::list_late_messages).
    pub async fn list_late_messages(
        &self,
        group_id: GroupId,
        page: PageRequest,
    ) -> Result<LateEntryList> {
        self.call(move |app| app.list_late_messages(group_id, &page))
            .await
    }

    /// See [`App::keep_late_messages`](crate::App::keep_late_messages).
    pub async fn keep_late_messages(&self, group_id: GroupId, entry_ids: Vec<Hash>) -> Result<()> {
        self.call(move |app| app.keep_late_messages(group_id, &entry_ids))
            .await
    }

    /// See [`App::dismiss_late_messages`](crate::App::dismiss_late_messages).
    pub async fn dismiss_late_messages(&self, group_id: GroupId, user_id: UserId) -> Result<()> {
        self.call(move |app| app.dismiss_late_messages(group_id, user_id))
            .await
    }

    /// Lifts all suspensions by `author`, future ones included.
    pub async fn lift_suspensions(&self, group_id: GroupId, author: UserId) -> Result<()> {
        self.call(move |app| app.lift_suspensions(group_id, author))
            .await
    }

    /// Hides one message from every member, or shows it again.
    pub async fn set_message_hidden(
        &self,
        group_id: GroupId,
        entry_id: Hash,
        is_hidden: bool,
    ) -> Result<()> {
        self.call(move |app| app.set_message_hidden(group_id, entry_id, is_hidden))
            .await
    }

    /// Hides all of a user's messages from every member, or shows them again.
    pub async fn set_author_hidden(
        &self,
        group_id: GroupId,
        user_id: UserId,
        is_hidden: bool,
    ) -> Result<()> {
        self.call(move |app| app.set_author_hidden(group_id, user_id, is_hidden))
            .await
    }

    /// Returns what admins have hidden.
    pub async fn get_hidden_messages(&self, group_id: GroupId) -> Result<HiddenMessages> {
        self.call(move |app| app.get_hidden_messages(group_id))
            .await
    }

    /// Lists groups and invitations with their last message, the most recently active first.
    pub async fn list_chats(&self) -> Result<Vec<Chat>> {
        self.call(move |app| app.list_chats()).await
    }

    /// Returns one group with its last message and its first unread one.
    pub async fn get_chat(&self, group_id: GroupId) -> Result<Chat> {
        self.call(move |app| app.get_chat(group_id)).await
    }

    /// Deletes a conversation that has ended from all of this user's devices.
    pub async fn delete_chat(&self, group_id: GroupId) -> Result<()> {
        self.call(move |app| app.delete_chat(group_id)).await
    }

    /// Lists a group's joins, departures and other changes, newest first.
    pub async fn list_group_events(&self, group_id: GroupId) -> Result<Vec<GroupEvent>> {
        self.call(move |app| app.list_group_events(group_id)).await
    }

    /// Marks a group's messages as read up to and including `entry_id`.
    pub async fn mark_read_through(&self, group_id: GroupId, entry_id: Hash) -> Result<()> {
        self.call(move |app| app.mark_read_through(group_id, entry_id))
            .await
    }

    /// Returns a code with which anyone can ask this user for an invitation.
    pub async fn create_group_link(&self, group_id: GroupId) -> Result<String> {
        self.call(move |app| app.create_group_link(group_id)).await
    }

    /// Makes every member's links to the group useless.
    pub async fn reset_group_links(&self, group_id: GroupId) -> Result<()> {
        self.call(move |app| app.reset_group_links(group_id)).await
    }

    /// Lists the users who asked to join through the link of any admin or of this user.
    pub async fn list_join_requests(&self, group_id: GroupId) -> Result<Vec<Requester>> {
        self.call(move |app| app.list_join_requests(group_id)).await
    }

    /// Invites those of `user_ids` who are unconfirmed and not blocked, and returns them.
    pub async fn admit_unconfirmed_members(
        &self,
        group_id: GroupId,
        user_ids: Vec<UserId>,
    ) -> Result<Vec<UserId>> {
        self.call(move |app| app.admit_unconfirmed_members(group_id, &user_ids))
            .await
    }

    /// Invites those of `user_ids` whose request to join is open, and returns them.
    pub async fn admit_requesters(
        &self,
        group_id: GroupId,
        user_ids: Vec<UserId>,
    ) -> Result<Vec<UserId>> {
        self.call(move |app| app.admit_requesters(group_id, &user_ids))
            .await
    }

    /// Sets whether a member may write although only admins may.
    pub async fn set_poster(
        &self,
        group_id: GroupId,
        user_id: UserId,
        is_poster: bool,
    ) -> Result<()> {
        self.call(move |app| app.set_poster(group_id, user_id, is_poster))
            .await
    }

    /// Declines a request to join.
    pub async fn dismiss_join_request(&self, group_id: GroupId, user_id: UserId) -> Result<()> {
        self.call(move |app| app.dismiss_join_request(group_id, user_id))
            .await
    }
}
