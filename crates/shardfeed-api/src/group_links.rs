//! Group links and the requests to join that they lead to.

use axum::extract::State;
use serde::{Deserialize, Serialize};
use shardfeed_core::{GroupId, UserId};
use shardfeed_node::Node;
use shardfeed_node::app::feed::PageRequest;
use shardfeed_node::app::groups::Requester;
use utoipa::ToSchema;
use utoipa_axum::routes;

use super::{ApiResult, ApiRouter, Empty, Json, Path, Query};

pub(super) fn create_router() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(create_group_link, reset_group_links))
        .routes(routes!(list_join_requests))
        .routes(routes!(admit_requesters))
        .routes(routes!(dismiss_join_request))
}

#[derive(Serialize, ToSchema)]
struct GroupLinkResponse {
    /// Its holder passes it as the `invite_code` of `POST /v1/groups/join`.
    code: String,
}

#[derive(Serialize, ToSchema)]
struct RequesterList {
    requests: Vec<Requester>,
    next: Option<String>,
}

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct RequesterIds {
    #[schema(value_type = Vec<String>)]
    user_ids: Vec<UserId>,
}

/// Get a code with which anyone can ask to join.
#[utoipa::path(post, path = "/v1/groups/{group_id}/link", tag = "groups",
    params(("group_id" = String, Path)),
    responses((status = OK, body = GroupLinkResponse)))]
async fn create_group_link(
    State(node): State<Node>,
    Path(group_id): Path<GroupId>,
) -> ApiResult<GroupLinkResponse> {
    Ok(Json(GroupLinkResponse {
        code: node.create_group_link(group_id).await?,
    }))
}

/// Make every member's links to the group useless.
#[utoipa::path(delete, path = "/v1/groups/{group_id}/link", tag = "groups",
    params(("group_id" = String, Path)),
    responses((status = OK, body = Empty)))]
async fn reset_group_links(
    State(node): State<Node>,
    Path(group_id): Path<GroupId>,
) -> ApiResult<Empty> {
    node.reset_group_links(group_id).await?;
    Ok(Json(Empty {}))
}

/// List the users who asked to join through the link of any admin or of this user.
///
/// Inviting one grants the request.
#[utoipa::path(get, path = "/v1/groups/{group_id}/requests", tag = "groups",
    params(("group_id" = String, Path), PageRequest),
    responses((status = OK, body = RequesterList)))]
async fn list_join_requests(
    State(node): State<Node>,
    Path(group_id): Path<GroupId>,
    Query(page): Query<PageRequest>,
) -> ApiResult<RequesterList> {
    let mut requests = node.list_join_requests(group_id).await?;
    let next = page.retain_page(&mut requests, |requester| requester.user_id)?;
    Ok(Json(RequesterList { requests, next }))
}

/// Invite several users who asked to join.
///
/// The response lists those whose request was still open. The others are not invited.
#[utoipa::path(post, path = "/v1/groups/{group_id}/requests/admit", tag = "groups",
    params(("group_id" = String, Path)), request_body = RequesterIds,
    responses((status = OK, body = RequesterIds)))]
async fn admit_requesters(
    State(node): State<Node>,
    Path(group_id): Path<GroupId>,
    Json(request): Json<RequesterIds>,
) -> ApiResult<RequesterIds> {
    let user_ids = node.admit_requesters(group_id, request.user_ids).await?;
    Ok(Json(RequesterIds { user_ids }))
}

/// Decline a request to join. The user is told.
#[utoipa::path(delete, path = "/v1/groups/{group_id}/requests/{user_id}", tag = "groups",
    params(("group_id" = String, Path), ("user_id" = String, Path)),
    responses((status = OK, body = Empty)))]
async fn dismiss_join_request(
    State(node): State<Node>,
    Path((group_id, user_id)): Path<(GroupId, UserId)>,
) -> ApiResult<Empty> {
    node.dismiss_join_request(group_id, user_id).await?;
    Ok(Json(Empty {}))
}
