//! Following users.

use crate::routing::routes;
use axum::extract::State;
use serde::Deserialize;
use shardfeed_core::UserId;
use shardfeed_node::{
    Node,
    app::feed::{FollowList, PageRequest},
};
use utoipa::ToSchema;

use super::{ApiResult, ApiRouter, Empty, Json, Path, Query};

pub(super) fn create_router() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(list_follows))
        .routes(routes!(follow_user, unfollow_user))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct FollowRequest {
    /// The purposes to replicate. The default is every public purpose.
    purposes: Option<Vec<String>>,
}

/// List followed users.
#[utoipa::path(get, path = "/v1/follows", tag = "follows", params(PageRequest),
    responses((status = OK, body = FollowList)))]
async fn list_follows(
    State(node): State<Node>,
    Query(page): Query<PageRequest>,
) -> ApiResult<FollowList> {
    Ok(Json(node.list_follows(page).await?))
}

/// Follow a user, or replace the followed purposes.
#[utoipa::path(put, path = "/v1/follows/{user_id}", tag = "follows", params(("user_id" = String, Path)),
    request_body = FollowRequest, responses((status = OK, body = Empty)))]
async fn follow_user(
    State(node): State<Node>,
    Path(user_id): Path<UserId>,
    Json(request): Json<FollowRequest>,
) -> ApiResult<Empty> {
    node.follow_user(user_id, request.purposes).await?;
    Ok(Json(Empty {}))
}

/// Stop following a user.
#[utoipa::path(delete, path = "/v1/follows/{user_id}", tag = "follows", params(("user_id" = String, Path)),
    responses((status = OK, body = Empty)))]
async fn unfollow_user(State(node): State<Node>, Path(user_id): Path<UserId>) -> ApiResult<Empty> {
    node.unfollow_user(user_id).await?;
    Ok(Json(Empty {}))
}
