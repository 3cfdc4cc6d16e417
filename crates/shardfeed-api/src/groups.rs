//! Private groups and their members.

use crate::routing::routes;
use axum::{Extension, extract::State};
use serde::{Deserialize, Serialize};
use shardfeed_core::{GroupId, UserId};
use shardfeed_node::{
    Node,
    app::{
        feed::PageRequest,
        groups::{DefaultMirrors, GroupUpdate, GroupView, MemberView, NewGroup},
    },
};
use utoipa::ToSchema;

use super::{ApiError, ApiResult, ApiRouter, Empty, Json, Path, Query, tokens::LimitedAccess};

pub(super) fn create_router() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(create_group, list_groups))
        .routes(routes!(create_direct_group))
        .routes(routes!(get_group, update_group, delete_chat))
        .routes(routes!(join_group))
        .routes(routes!(join_through_member))
        .routes(routes!(decline_invitation))
        .routes(routes!(leave_group))
        .routes(routes!(leave_and_delete_group))
        .routes(routes!(discard_group))
        .routes(routes!(list_members, invite_member))
        .routes(routes!(exclude_member))
        .routes(routes!(appoint_admin, demote_admin))
        .routes(routes!(add_poster, remove_poster))
        .routes(routes!(add_mirror, set_mirrors))
        .routes(routes!(get_default_mirrors, set_default_mirrors))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct UserRequest {
    #[schema(value_type = String)]
    user_id: UserId,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct DirectRequest {
    #[schema(value_type = String)]
    user_id: UserId,
    /// The mirrors of a new conversation. Without it, the user's default applies.
    #[serde(default)]
    #[schema(value_type = Option<Vec<String>>)]
    mirror_ids: Option<Vec<UserId>>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct MirrorsRequest {
    /// The user ids of up to 8 relays.
    #[schema(value_type = Vec<String>)]
    mirror_ids: Vec<UserId>,
}

/// Exactly one field must be set.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct JoinRequest {
    /// A group in the state `invited`.
    #[schema(value_type = Option<String>)]
    group_id: Option<GroupId>,
    /// An invite code, or the code of a group link.
    invite_code: Option<String>,
}

#[derive(Serialize, ToSchema)]
struct GroupIdResponse {
    #[schema(value_type = String)]
    group_id: GroupId,
}

#[derive(Serialize, ToSchema)]
struct InviteResponse {
    /// Lets the invitee join before the invitation reaches their inbox.
    invite_code: String,
}

#[derive(Serialize, ToSchema)]
struct GroupList {
    groups: Vec<GroupView>,
    next: Option<String>,
}

#[derive(Serialize, ToSchema)]
struct MemberList {
    members: Vec<MemberView>,
    next: Option<String>,
}

/// Create a group with this user as its admin.
#[utoipa::path(post, path = "/v1/groups", tag = "groups",
    request_body = NewGroup, responses((status = OK, body = GroupIdResponse)))]
async fn create_group(
    State(node): State<Node>,
    Json(request): Json<NewGroup>,
) -> ApiResult<GroupIdResponse> {
    Ok(Json(GroupIdResponse {
        group_id: node.create_group(request).await?,
    }))
}

/// Start a direct conversation, or return the existing one.
#[utoipa::path(post, path = "/v1/groups/direct", tag = "groups",
    request_body = DirectRequest, responses((status = OK, body = GroupIdResponse)))]
async fn create_direct_group(
    State(node): State<Node>,
    Json(request): Json<DirectRequest>,
) -> ApiResult<GroupIdResponse> {
    Ok(Json(GroupIdResponse {
        group_id: node
            .create_direct_group(request.user_id, request.mirror_ids)
            .await?,
    }))
}

/// List groups and invitations.
#[utoipa::path(get, path = "/v1/groups", tag = "groups",
    params(PageRequest),
    responses((status = OK, body = GroupList)))]
async fn list_groups(
    State(node): State<Node>,
    Query(page): Query<PageRequest>,
) -> ApiResult<GroupList> {
    let mut groups = node.list_groups().await?;
    groups.sort_by_key(|group| group.group_id);
    let next = page.retain_page(&mut groups, |group| group.group_id)?;
    Ok(Json(GroupList { groups, next }))
}

/// Get one group.
#[utoipa::path(get, path = "/v1/groups/{group_id}", tag = "groups",
    params(("group_id" = String, Path)),
    responses((status = OK, body = GroupView)))]
async fn get_group(
    State(node): State<Node>,
    Path(group_id): Path<GroupId>,
) -> ApiResult<GroupView> {
    Ok(Json(node.get_group(group_id).await?))
}

/// Rename a group, or set whether only admins may post.
#[utoipa::path(patch, path = "/v1/groups/{group_id}", tag = "groups",
    params(("group_id" = String, Path)),
    request_body = GroupUpdate, responses((status = OK, body = GroupView)))]
async fn update_group(
    State(node): State<Node>,
    Path(group_id): Path<GroupId>,
    Json(update): Json<GroupUpdate>,
) -> ApiResult<GroupView> {
    node.update_group(group_id, update).await?;
    Ok(Json(node.get_group(group_id).await?))
}

/// Delete a conversation that has ended.
///
/// The user must have left or been excluded, or the other user of a direct conversation has left.
/// Each of the user's devices hides the messages at once, and erases them when a remaining member or a
/// mirror holds them. Until then it lists the group with `is_deleted`.
#[utoipa::path(delete, path = "/v1/groups/{group_id}", tag = "groups",
    params(("group_id" = String, Path)),
    responses((status = OK, body = Empty)))]
async fn delete_chat(State(node): State<Node>, Path(group_id): Path<GroupId>) -> ApiResult<Empty> {
    node.delete_chat(group_id).await?;
    Ok(Json(Empty {}))
}

/// Accept an invitation.
///
/// The state is `joining` until any member is reached.
#[utoipa::path(post, path = "/v1/groups/join", tag = "groups",
    request_body = JoinRequest, responses((status = OK, body = GroupIdResponse)))]
async fn join_group(
    State(node): State<Node>,
    Json(request): Json<JoinRequest>,
) -> ApiResult<GroupIdResponse> {
    let group_id = match (request.group_id, request.invite_code) {
        (Some(group_id), None) => node.join_group(group_id).await.map(|()| group_id)?,
        (None, Some(invite_code)) => node.join_group_by_code(invite_code).await?,
        _ => {
            return Err(ApiError::invalid_argument(
                "expected exactly one of group_id and invite_code",
            ));
        }
    };
    Ok(Json(GroupIdResponse { group_id }))
}

/// Join through a user whom the group's `refused_members` lists.
///
/// That user then counts as a member and reads what this device writes, until its removal arrives or is repeated.
/// Use it only if no other member will come online.
#[utoipa::path(post, path = "/v1/groups/{group_id}/join-through", tag = "groups",
    params(("group_id" = String, Path)),
    request_body = UserRequest, responses((status = OK, body = Empty)))]
async fn join_through_member(
    State(node): State<Node>,
    Path(group_id): Path<GroupId>,
    Json(request): Json<UserRequest>,
) -> ApiResult<Empty> {
    node.join_through_member(group_id, request.user_id).await?;
    Ok(Json(Empty {}))
}

/// Decline an invitation.
///
/// Messages from an earlier membership of the same group are deleted, as on leaving.
#[utoipa::path(post, path = "/v1/groups/{group_id}/decline", tag = "groups",
    params(("group_id" = String, Path)),
    responses((status = OK, body = Empty)))]
async fn decline_invitation(
    State(node): State<Node>,
    Path(group_id): Path<GroupId>,
) -> ApiResult<Empty> {
    node.decline_invitation(group_id).await?;
    Ok(Json(Empty {}))
}

/// Leave a group.
///
/// The user's devices keep the chat read-only. Until a remaining member or a mirror holds the messages,
/// `waiting_for` is `delivery`.
#[utoipa::path(post, path = "/v1/groups/{group_id}/leave", tag = "groups",
    params(("group_id" = String, Path)),
    responses((status = OK, body = Empty)))]
async fn leave_group(State(node): State<Node>, Path(group_id): Path<GroupId>) -> ApiResult<Empty> {
    node.leave_group(group_id).await?;
    Ok(Json(Empty {}))
}

/// Leave a group, and delete its chat from all of the user's devices.
#[utoipa::path(post, path = "/v1/groups/{group_id}/leave-and-delete", tag = "groups",
    params(("group_id" = String, Path)),
    responses((status = OK, body = Empty)))]
async fn leave_and_delete_group(
    State(node): State<Node>,
    Path(group_id): Path<GroupId>,
) -> ApiResult<Empty> {
    node.leave_and_delete_group(group_id).await?;
    Ok(Json(Empty {}))
}

/// Erase this device's messages of a group that the user has left, without waiting for their handover.
///
/// Messages and files that no other node holds are lost for the remaining members.
#[utoipa::path(post, path = "/v1/groups/{group_id}/discard", tag = "groups",
    params(("group_id" = String, Path)),
    responses((status = OK, body = Empty)))]
async fn discard_group(
    State(node): State<Node>,
    Path(group_id): Path<GroupId>,
) -> ApiResult<Empty> {
    node.discard_group(group_id).await?;
    Ok(Json(Empty {}))
}

/// List the members of a group.
#[utoipa::path(get, path = "/v1/groups/{group_id}/members", tag = "groups",
    params(("group_id" = String, Path), PageRequest),
    responses((status = OK, body = MemberList)))]
async fn list_members(
    State(node): State<Node>,
    Path(group_id): Path<GroupId>,
    Query(page): Query<PageRequest>,
    access: Option<Extension<LimitedAccess>>,
) -> ApiResult<MemberList> {
    let mut members = node.list_members(group_id).await?;
    // Remarks are private to the user.
    if access.is_some() {
        members.iter_mut().for_each(|member| member.remark = None);
    }
    members.sort_by_key(|member| member.user_id);
    let next = page.retain_page(&mut members, |member| member.user_id)?;
    Ok(Json(MemberList { members, next }))
}

/// Invite a user.
///
/// This works offline and for a user who is not followed.
#[utoipa::path(post, path = "/v1/groups/{group_id}/members", tag = "groups",
    params(("group_id" = String, Path)),
    request_body = UserRequest, responses((status = OK, body = InviteResponse)))]
async fn invite_member(
    State(node): State<Node>,
    Path(group_id): Path<GroupId>,
    Json(request): Json<UserRequest>,
) -> ApiResult<InviteResponse> {
    Ok(Json(InviteResponse {
        invite_code: node.invite_member(group_id, request.user_id).await?,
    }))
}

/// Add a mirror, which stores messages and cannot read them.
///
/// A relay accepts by its `mirror_policy`. The operator of any other node accepts by joining.
#[utoipa::path(post, path = "/v1/groups/{group_id}/mirrors", tag = "groups",
    params(("group_id" = String, Path)),
    request_body = UserRequest, responses((status = OK, body = InviteResponse)))]
async fn add_mirror(
    State(node): State<Node>,
    Path(group_id): Path<GroupId>,
    Json(request): Json<UserRequest>,
) -> ApiResult<InviteResponse> {
    Ok(Json(InviteResponse {
        invite_code: node.add_mirror(group_id, request.user_id).await?,
    }))
}

/// Replace the group's mirrors. Removing one starts a new epoch.
#[utoipa::path(put, path = "/v1/groups/{group_id}/mirrors", tag = "groups",
    params(("group_id" = String, Path)),
    request_body = MirrorsRequest, responses((status = OK, body = Empty)))]
async fn set_mirrors(
    State(node): State<Node>,
    Path(group_id): Path<GroupId>,
    Json(request): Json<MirrorsRequest>,
) -> ApiResult<Empty> {
    node.set_mirrors(group_id, request.mirror_ids).await?;
    Ok(Json(Empty {}))
}

/// Get the mirrors of the chats that this user creates, and of the user's own devices.
#[utoipa::path(get, path = "/v1/default-mirrors", tag = "groups",
    responses((status = OK, body = DefaultMirrors)))]
async fn get_default_mirrors(State(node): State<Node>) -> ApiResult<DefaultMirrors> {
    Ok(Json(node.get_default_mirrors().await?))
}

/// Set the default mirrors on all of the user's devices. Existing chats keep theirs.
#[utoipa::path(put, path = "/v1/default-mirrors", tag = "groups",
    request_body = MirrorsRequest, responses((status = OK, body = Empty)))]
async fn set_default_mirrors(
    State(node): State<Node>,
    Json(request): Json<MirrorsRequest>,
) -> ApiResult<Empty> {
    node.set_default_mirrors(request.mirror_ids).await?;
    Ok(Json(Empty {}))
}

/// Exclude a member or mirror and start a new epoch.
#[utoipa::path(delete, path = "/v1/groups/{group_id}/members/{user_id}", tag = "groups",
    params(("group_id" = String, Path), ("user_id" = String, Path)),
    responses((status = OK, body = Empty)))]
async fn exclude_member(
    State(node): State<Node>,
    Path((group_id, user_id)): Path<(GroupId, UserId)>,
) -> ApiResult<Empty> {
    node.exclude_member(group_id, user_id).await?;
    Ok(Json(Empty {}))
}

/// Make a member an admin.
#[utoipa::path(put, path = "/v1/groups/{group_id}/admins/{user_id}", tag = "groups",
    params(("group_id" = String, Path), ("user_id" = String, Path)),
    responses((status = OK, body = Empty)))]
async fn appoint_admin(
    State(node): State<Node>,
    Path((group_id, user_id)): Path<(GroupId, UserId)>,
) -> ApiResult<Empty> {
    node.appoint_admin(group_id, user_id).await?;
    Ok(Json(Empty {}))
}

/// Make this user, or a junior admin, an ordinary member.
#[utoipa::path(delete, path = "/v1/groups/{group_id}/admins/{user_id}", tag = "groups",
    params(("group_id" = String, Path), ("user_id" = String, Path)),
    responses((status = OK, body = Empty)))]
async fn demote_admin(
    State(node): State<Node>,
    Path((group_id, user_id)): Path<(GroupId, UserId)>,
) -> ApiResult<Empty> {
    node.demote_admin(group_id, user_id).await?;
    Ok(Json(Empty {}))
}

/// Let a member, such as a bot, write although only admins may.
#[utoipa::path(put, path = "/v1/groups/{group_id}/posters/{user_id}", tag = "groups",
    params(("group_id" = String, Path), ("user_id" = String, Path)),
    responses((status = OK, body = Empty)))]
async fn add_poster(
    State(node): State<Node>,
    Path((group_id, user_id)): Path<(GroupId, UserId)>,
) -> ApiResult<Empty> {
    node.set_poster(group_id, user_id, true).await?;
    Ok(Json(Empty {}))
}

/// End a member's right to write although only admins may.
#[utoipa::path(delete, path = "/v1/groups/{group_id}/posters/{user_id}", tag = "groups",
    params(("group_id" = String, Path), ("user_id" = String, Path)),
    responses((status = OK, body = Empty)))]
async fn remove_poster(
    State(node): State<Node>,
    Path((group_id, user_id)): Path<(GroupId, UserId)>,
) -> ApiResult<Empty> {
    node.set_poster(group_id, user_id, false).await?;
    Ok(Json(Empty {}))
}
