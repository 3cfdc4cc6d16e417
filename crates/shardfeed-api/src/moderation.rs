//! What the admins of a group change and decide.

use crate::routing::routes;
use axum::extract::State;
use serde::{Deserialize, Serialize};
use shardfeed_core::{GroupId, Hash, UserId};
use shardfeed_node::Node;
use shardfeed_node::app::feed::{LateEntryList, PageRequest};
use shardfeed_node::app::groups::{HiddenMessages, UndecidedMember};
use utoipa::ToSchema;

use super::{ApiResult, ApiRouter, Empty, Json, Path, Query};

pub(super) fn create_router() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(list_undecided_members))
        .routes(routes!(admit_unconfirmed_members))
        .routes(routes!(lift_suspensions))
        .routes(routes!(list_late_messages))
        .routes(routes!(keep_late_messages))
        .routes(routes!(dismiss_late_messages))
        .routes(routes!(get_hidden_messages))
        .routes(routes!(hide_message, show_message))
        .routes(routes!(hide_author, show_author))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct LiftRequest {
    /// The `author` of the suspensions.
    #[schema(value_type = String)]
    author: UserId,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct KeepRequest {
    /// Ids from `GET /v1/groups/{group_id}/late-messages`.
    #[schema(value_type = Vec<String>)]
    entry_ids: Vec<Hash>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct DismissRequest {
    /// The removed member.
    #[schema(value_type = String)]
    user_id: UserId,
}

#[derive(Serialize, ToSchema)]
struct UndecidedList {
    members: Vec<UndecidedMember>,
    next: Option<String>,
}

/// List the users who await an admin's decision.
///
/// Inviting a `suspended` or `unconfirmed` user admits it, and excluding one confirms the removal. For
/// `late_messages`, see `GET /v1/groups/{group_id}/late-messages`.
#[utoipa::path(get, path = "/v1/groups/{group_id}/undecided", tag = "groups",
    params(("group_id" = String, Path), PageRequest),
    responses((status = OK, body = UndecidedList)))]
async fn list_undecided_members(
    State(node): State<Node>,
    Path(group_id): Path<GroupId>,
    Query(page): Query<PageRequest>,
) -> ApiResult<UndecidedList> {
    let mut members = node.list_undecided_members(group_id).await?;
    let next = page.retain_page(&mut members, |member| member.user_id)?;
    Ok(Json(UndecidedList { members, next }))
}

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct UnconfirmedIds {
    /// Users from `GET /v1/groups/{group_id}/undecided`.
    #[schema(value_type = Vec<String>)]
    user_ids: Vec<UserId>,
}

/// Invite several `unconfirmed` users.
///
/// The response lists those who were still unconfirmed and are not blocked. The others are not invited.
#[utoipa::path(post, path = "/v1/groups/{group_id}/undecided/admit", tag = "groups",
    params(("group_id" = String, Path)),
    request_body = UnconfirmedIds, responses((status = OK, body = UnconfirmedIds)))]
async fn admit_unconfirmed_members(
    State(node): State<Node>,
    Path(group_id): Path<GroupId>,
    Json(request): Json<UnconfirmedIds>,
) -> ApiResult<UnconfirmedIds> {
    let user_ids = (node.admit_unconfirmed_members(group_id, request.user_ids)).await?;
    Ok(Json(UnconfirmedIds { user_ids }))
}

/// Lift all suspensions by one removed user or revoked device, future ones included.
#[utoipa::path(post, path = "/v1/groups/{group_id}/lift-suspensions", tag = "groups",
    params(("group_id" = String, Path)),
    request_body = LiftRequest, responses((status = OK, body = Empty)))]
async fn lift_suspensions(
    State(node): State<Node>,
    Path(group_id): Path<GroupId>,
    Json(request): Json<LiftRequest>,
) -> ApiResult<Empty> {
    node.lift_suspensions(group_id, request.author).await?;
    Ok(Json(Empty {}))
}

/// List the stored messages of removed members that no member shows.
///
/// Only admins can, and the user that remains in a direct conversation. Such a message may have been written before or after the removal.
#[utoipa::path(get, path = "/v1/groups/{group_id}/late-messages", tag = "groups",
    params(("group_id" = String, Path), PageRequest),
    responses((status = OK, body = LateEntryList)))]
async fn list_late_messages(
    State(node): State<Node>,
    Path(group_id): Path<GroupId>,
    Query(page): Query<PageRequest>,
) -> ApiResult<LateEntryList> {
    Ok(Json(node.list_late_messages(group_id, page).await?))
}

/// Show late messages, and those before them in their logs, to every member.
#[utoipa::path(post, path = "/v1/groups/{group_id}/late-messages/keep", tag = "groups",
    params(("group_id" = String, Path)),
    request_body = KeepRequest, responses((status = OK, body = Empty)))]
async fn keep_late_messages(
    State(node): State<Node>,
    Path(group_id): Path<GroupId>,
    Json(request): Json<KeepRequest>,
) -> ApiResult<Empty> {
    node.keep_late_messages(group_id, request.entry_ids).await?;
    Ok(Json(Empty {}))
}

/// Leave the late messages of a removed member hidden, and list no further ones.
#[utoipa::path(post, path = "/v1/groups/{group_id}/late-messages/dismiss", tag = "groups",
    params(("group_id" = String, Path)),
    request_body = DismissRequest, responses((status = OK, body = Empty)))]
async fn dismiss_late_messages(
    State(node): State<Node>,
    Path(group_id): Path<GroupId>,
    Json(request): Json<DismissRequest>,
) -> ApiResult<Empty> {
    node.dismiss_late_messages(group_id, request.user_id)
        .await?;
    Ok(Json(Empty {}))
}

/// List what admins have hidden.
#[utoipa::path(get, path = "/v1/groups/{group_id}/hidden", tag = "groups",
    params(("group_id" = String, Path)),
    responses((status = OK, body = HiddenMessages)))]
async fn get_hidden_messages(
    State(node): State<Node>,
    Path(group_id): Path<GroupId>,
) -> ApiResult<HiddenMessages> {
    Ok(Json(node.get_hidden_messages(group_id).await?))
}

/// Hide one message from every member.
#[utoipa::path(put, path = "/v1/groups/{group_id}/hidden/entries/{entry_id}", tag = "groups",
    params(("group_id" = String, Path), ("entry_id" = String, Path)),
    responses((status = OK, body = Empty)))]
async fn hide_message(
    State(node): State<Node>,
    Path((group_id, entry_id)): Path<(GroupId, Hash)>,
) -> ApiResult<Empty> {
    node.set_message_hidden(group_id, entry_id, true).await?;
    Ok(Json(Empty {}))
}

/// Show a hidden message again.
#[utoipa::path(delete, path = "/v1/groups/{group_id}/hidden/entries/{entry_id}", tag = "groups",
    params(("group_id" = String, Path), ("entry_id" = String, Path)),
    responses((status = OK, body = Empty)))]
async fn show_message(
    State(node): State<Node>,
    Path((group_id, entry_id)): Path<(GroupId, Hash)>,
) -> ApiResult<Empty> {
    node.set_message_hidden(group_id, entry_id, false).await?;
    Ok(Json(Empty {}))
}

/// Hide all of a user's past and future messages from every member.
#[utoipa::path(put, path = "/v1/groups/{group_id}/hidden/authors/{user_id}", tag = "groups",
    params(("group_id" = String, Path), ("user_id" = String, Path)),
    responses((status = OK, body = Empty)))]
async fn hide_author(
    State(node): State<Node>,
    Path((group_id, user_id)): Path<(GroupId, UserId)>,
) -> ApiResult<Empty> {
    node.set_author_hidden(group_id, user_id, true).await?;
    Ok(Json(Empty {}))
}

/// Show a user's messages again.
#[utoipa::path(delete, path = "/v1/groups/{group_id}/hidden/authors/{user_id}", tag = "groups",
    params(("group_id" = String, Path), ("user_id" = String, Path)),
    responses((status = OK, body = Empty)))]
async fn show_author(
    State(node): State<Node>,
    Path((group_id, user_id)): Path<(GroupId, UserId)>,
) -> ApiResult<Empty> {
    node.set_author_hidden(group_id, user_id, false).await?;
    Ok(Json(Empty {}))
}
