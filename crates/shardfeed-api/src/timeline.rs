//! Timelines, search, single entries, profiles and unread counts.

use crate::routing::routes;
use axum::extract::State;
use shardfeed_core::{GroupId, Hash, UserId};
use shardfeed_node::Node;
use shardfeed_node::app::feed::{
    EntryQuery, PageRequest, Profile, ProfileUpdate, SearchQuery, Timeline, TimelineEntry,
    TimelineQuery, UnreadList,
};

use super::{ApiResult, ApiRouter, Empty, Json, Path, Query};

pub(super) fn create_router() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(list_timeline))
        .routes(routes!(search_entries))
        .routes(routes!(get_entry, delete_entry))
        .routes(routes!(get_profile))
        .routes(routes!(update_profile))
        .routes(routes!(list_unread))
        .routes(routes!(mark_read))
}

/// List posts or group messages, newest first.
#[utoipa::path(get, path = "/v1/timeline", tag = "timeline", params(TimelineQuery, PageRequest),
    responses((status = OK, body = Timeline)))]
async fn list_timeline(
    State(node): State<Node>,
    Query(query): Query<TimelineQuery>,
    Query(page): Query<PageRequest>,
) -> ApiResult<Timeline> {
    Ok(Json(node.list_timeline(query, page).await?))
}

/// Search the text of entries.
///
/// Results are in the order in which they arrived on this device.
#[utoipa::path(get, path = "/v1/search", tag = "timeline", params(SearchQuery, EntryQuery, PageRequest),
    responses((status = OK, body = Timeline)))]
async fn search_entries(
    State(node): State<Node>,
    Query(search): Query<SearchQuery>,
    Query(query): Query<EntryQuery>,
    Query(page): Query<PageRequest>,
) -> ApiResult<Timeline> {
    Ok(Json(node.search_entries(search.text, query, page).await?))
}

/// Get one entry.
#[utoipa::path(get, path = "/v1/entries/{entry_id}", tag = "entries", params(("entry_id" = String, Path)),
    responses((status = OK, body = TimelineEntry)))]
async fn get_entry(
    State(node): State<Node>,
    Path(entry_id): Path<Hash>,
) -> ApiResult<TimelineEntry> {
    Ok(Json(node.get_entry(entry_id).await?))
}

/// Delete one of this user's entries on every honest peer.
#[utoipa::path(delete, path = "/v1/entries/{entry_id}", tag = "entries", params(("entry_id" = String, Path)),
    responses((status = OK, body = Empty)))]
async fn delete_entry(State(node): State<Node>, Path(entry_id): Path<Hash>) -> ApiResult<Empty> {
    node.delete_entry(entry_id).await?;
    Ok(Json(Empty {}))
}

/// Get a user's newest profile.
#[utoipa::path(get, path = "/v1/profiles/{user_id}", tag = "timeline", params(("user_id" = String, Path)),
    responses((status = OK, body = Profile)))]
async fn get_profile(State(node): State<Node>, Path(user_id): Path<UserId>) -> ApiResult<Profile> {
    Ok(Json(node.get_profile(user_id).await?))
}

/// Change fields of this user's profile.
///
/// The other fields keep their values, also if those have not reached this device yet.
#[utoipa::path(patch, path = "/v1/profile", tag = "timeline", request_body = ProfileUpdate,
    responses((status = OK, body = Profile)))]
async fn update_profile(
    State(node): State<Node>,
    Json(update): Json<ProfileUpdate>,
) -> ApiResult<Profile> {
    Ok(Json(node.update_profile(update).await?))
}

/// List the groups that have unread messages.
#[utoipa::path(get, path = "/v1/unread", tag = "timeline", params(PageRequest),
    responses((status = OK, body = UnreadList)))]
async fn list_unread(
    State(node): State<Node>,
    Query(page): Query<PageRequest>,
) -> ApiResult<UnreadList> {
    Ok(Json(node.list_unread(page).await?))
}

#[derive(serde::Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
struct ReadQuery {
    /// The last message that was read. The default is all of them.
    #[param(value_type = Option<String>)]
    through: Option<Hash>,
}

/// Mark a group's messages as read on all of this user's devices.
#[utoipa::path(delete, path = "/v1/unread/{group_id}", tag = "timeline", params(("group_id" = String, Path), ReadQuery),
    responses((status = OK, body = Empty)))]
async fn mark_read(
    State(node): State<Node>,
    Path(group_id): Path<GroupId>,
    Query(query): Query<ReadQuery>,
) -> ApiResult<Empty> {
    match query.through {
        Some(entry_id) => node.mark_read_through(group_id, entry_id).await?,
        None => node.mark_read(group_id).await?,
    }
    Ok(Json(Empty {}))
}
