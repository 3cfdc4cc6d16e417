//! Private groups.

use shardfeed_core::{GroupId, Hash, UserId};
use shardfeed_node::app::groups::{GroupState, GroupView, MemberRole, MemberView, NewGroup};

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
}

#[uniffi::remote(Record)]
struct GroupView {
    group_id: GroupId,
    name: String,
    state: GroupState,
    member_count: Count,
    mirror_count: Count,
    role: Option<MemberRole>,
    can_invite: bool,
    direct_user_id: Option<UserId>,
    inviter: Option<UserId>,
    epoch_id: Option<Hash>,
    undecided_count: Count,
    awaits_confirmation: bool,
}

#[uniffi::remote(Record)]
struct MemberView {
    user_id: UserId,
    role: MemberRole,
}

#[uniffi::export(async_runtime = "tokio")]
impl Node {
    /// Creates a group with this user as its admin.
    async fn create_group(&self, group: NewGroup) -> Result<GroupId> {
        Ok(self.0.create_group(group).await?)
    }

    /// Starts a direct conversation, or returns the existing one.
    async fn create_direct_group(&self, user_id: UserId) -> Result<GroupId> {
        Ok(self.0.create_direct_group(user_id).await?)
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

    /// Declines a received invitation.
    async fn decline_invitation(&self, group_id: GroupId) -> Result<()> {
        Ok(self.0.decline_invitation(group_id).await?)
    }

    /// Leaves a group.
    async fn leave_group(&self, group_id: GroupId) -> Result<()> {
        Ok(self.0.leave_group(group_id).await?)
    }

    /// Removes a member or mirror and starts a new epoch.
    async fn exclude_member(&self, group_id: GroupId, user_id: UserId) -> Result<()> {
        Ok(self.0.exclude_member(group_id, user_id).await?)
    }

    /// Makes a member an admin.
    async fn appoint_admin(&self, group_id: GroupId, user_id: UserId) -> Result<()> {
        Ok(self.0.appoint_admin(group_id, user_id).await?)
    }
}
