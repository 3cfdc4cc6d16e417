//! What the admins of a group change and decide.

use crate::routing::routes;
use axum::extract::State;
use serde::{Deserialize, Serialize};
use shardfeed_core::{GroupId, Hash, UserId};
use shardfeed_node::Node;
use shardfeed_node::app::feed::PageRequest;
use shardfeed_node::app::groups::{HiddenMessages, UndecidedMember};
use utoipa::ToSchema;

use super::{ApiResult, ApiRouter, Empty, Json, Path, Query};

pub(super) fn create_router() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(list_undecided_members))
        .routes(routes!(lift_suspensions))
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

#[derive(Serialize, ToSchema)]
struct UndecidedList {
    members: Vec<UndecidedMember>,
    next: Option<String>,
}

/// List the users who await an admin's decision.
///
/// Inviting one admits the user, and excluding one confirms the removal.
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
