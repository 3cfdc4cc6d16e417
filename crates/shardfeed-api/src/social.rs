//! Notifications, threads and the search for people.

use crate::routing::routes;
use axum::extract::State;
use serde::Deserialize;
use shardfeed_core::{Hash, UserId};
use shardfeed_node::Node;
use shardfeed_node::app::feed::PageRequest;
use shardfeed_node::app::social::{NotificationList, PeopleList, PostThread};
use utoipa::IntoParams;

use super::{ApiResult, ApiRouter, Empty, Json, Path, Query};

pub(super) fn create_router() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(list_notifications))
        .routes(routes!(mark_notifications_read))
        .routes(routes!(get_thread))
        .routes(routes!(search_people))
        .routes(routes!(fetch_user))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct PeopleQuery {
    /// Words of a name or description. Without it, recently active people are listed.
    #[serde(default, rename = "q")]
    text: String,
}

/// List replies, likes and follows by other users, newest first.
#[utoipa::path(get, path = "/v1/notifications", tag = "timeline", params(PageRequest),
    responses((status = OK, body = NotificationList)))]
async fn list_notifications(
    State(node): State<Node>,
    Query(page): Query<PageRequest>,
) -> ApiResult<NotificationList> {
    Ok(Json(node.list_notifications(page).await?))
}

/// Mark every notification as read on all of this user's devices.
#[utoipa::path(post, path = "/v1/notifications/read", tag = "timeline", responses((status = OK, body = Empty)))]
async fn mark_notifications_read(State(node): State<Node>) -> ApiResult<Empty> {
    node.mark_notifications_read().await?;
    Ok(Json(Empty {}))
}

/// Get a post with the posts above and below it.
///
/// The node then fetches the replies of users who are not followed, and reports them as events.
#[utoipa::path(get, path = "/v1/threads/{entry_id}", tag = "timeline", params(("entry_id" = String, Path)),
    responses((status = OK, body = PostThread)))]
async fn get_thread(State(node): State<Node>, Path(entry_id): Path<Hash>) -> ApiResult<PostThread> {
    Ok(Json(node.get_thread(entry_id).await?))
}

/// Search fellow group members and the public profiles on this device and its relays.
///
/// The relays learn `q`. The call waits up to 8 s for their answer.
#[utoipa::path(get, path = "/v1/people", tag = "follows", params(PeopleQuery),
    responses((status = OK, body = PeopleList)))]
async fn search_people(
    State(node): State<Node>,
    Query(query): Query<PeopleQuery>,
) -> ApiResult<PeopleList> {
    Ok(Json(node.search_people(query.text).await?))
}

/// Replicate a user's profile and posts without a follow.
#[utoipa::path(post, path = "/v1/profiles/{user_id}/fetch", tag = "follows", params(("user_id" = String, Path)),
    responses((status = OK, body = Empty)))]
async fn fetch_user(State(node): State<Node>, Path(user_id): Path<UserId>) -> ApiResult<Empty> {
    node.fetch_user(user_id).await?;
    Ok(Json(Empty {}))
}
