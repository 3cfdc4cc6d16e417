//! A community's official channels and urgent notices.

use axum::extract::State;
use serde::{Deserialize, Serialize};
use shardfeed_core::Hash;
use shardfeed_node::Node;
use shardfeed_node::app::community::{
    NewOfficialPost, OfficialChannel, OfficialPostList, OfficialPostQuery,
};
use shardfeed_node::app::feed::{PageRequest, PublishedEntry};
use utoipa::ToSchema;

use super::{ApiResult, ApiRouter, Empty, Json, Path, Query};
use crate::routing::routes;

pub(super) fn create_router() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(list_official_channels))
        .routes(routes!(list_official_posts, publish_official_post))
        .routes(routes!(end_warning))
        .routes(routes!(mark_official_posts_read))
}

#[derive(Serialize, ToSchema)]
struct OfficialChannelList {
    /// The channel of the whole community, then those of the villages by name.
    channels: Vec<OfficialChannel>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct AllClear {
    /// At most 500 characters. It is public.
    text: String,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct ReadPosts {
    /// At most 1,000 official posts.
    #[schema(value_type = Vec<String>)]
    entry_ids: Vec<Hash>,
}

/// List the official channels that this user reads.
#[utoipa::path(get, path = "/v1/community/channels", tag = "community",
    responses((status = OK, body = OfficialChannelList)))]
async fn list_official_channels(State(node): State<Node>) -> ApiResult<OfficialChannelList> {
    let channels = node.list_official_channels().await?;
    Ok(Json(OfficialChannelList { channels }))
}

/// List official posts and urgent notices, newest first.
#[utoipa::path(get, path = "/v1/community/posts", tag = "community",
    params(OfficialPostQuery, PageRequest), responses((status = OK, body = OfficialPostList)))]
async fn list_official_posts(
    State(node): State<Node>,
    Query(query): Query<OfficialPostQuery>,
    Query(page): Query<PageRequest>,
) -> ApiResult<OfficialPostList> {
    Ok(Json(node.list_official_posts(query, page).await?))
}

/// Publish a post or a warning in an official channel, as an officer or as the office.
#[utoipa::path(post, path = "/v1/community/posts", tag = "community",
    request_body = NewOfficialPost, responses((status = OK, body = PublishedEntry)))]
async fn publish_official_post(
    State(node): State<Node>,
    Json(post): Json<NewOfficialPost>,
) -> ApiResult<PublishedEntry> {
    Ok(Json(node.publish_official_post(post).await?))
}

/// End a warning with an all-clear.
#[utoipa::path(post, path = "/v1/community/posts/{entry_id}/all-clear", tag = "community",
    params(("entry_id" = String, Path)), request_body = AllClear,
    responses((status = OK, body = PublishedEntry)))]
async fn end_warning(
    State(node): State<Node>,
    Path(warning_id): Path<Hash>,
    Json(AllClear { text }): Json<AllClear>,
) -> ApiResult<PublishedEntry> {
    Ok(Json(node.end_warning(warning_id, text).await?))
}

/// Mark official posts as read on this device.
#[utoipa::path(post, path = "/v1/community/posts/read", tag = "community",
    request_body = ReadPosts, responses((status = OK, body = Empty)))]
async fn mark_official_posts_read(
    State(node): State<Node>,
    Json(ReadPosts { entry_ids }): Json<ReadPosts>,
) -> ApiResult<Empty> {
    node.mark_official_posts_read(entry_ids).await?;
    Ok(Json(Empty {}))
}
