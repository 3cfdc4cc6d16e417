//! The list of conversations, and the changes that are shown among a group's messages.

use crate::routing::routes;
use axum::extract::State;
use serde::{Deserialize, Serialize};
use shardfeed_core::GroupId;
use shardfeed_node::Node;
use shardfeed_node::app::feed::PageRequest;
use shardfeed_node::app::groups::{
    Chat, ChatFileUsage, ChatSettings, ChatSettingsUpdate, GroupEvent,
};
use utoipa::ToSchema;

use super::{ApiResult, ApiRouter, Json, Path, Query};

pub(super) fn create_router() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(list_chats))
        .routes(routes!(get_chat, update_chat_settings))
        .routes(routes!(list_group_events))
        .routes(routes!(list_chat_file_usage))
        .routes(routes!(free_chat_files))
}

#[derive(Serialize, ToSchema)]
struct ChatList {
    chats: Vec<Chat>,
    next: Option<String>,
}

#[derive(Serialize, ToSchema)]
struct GroupEventList {
    events: Vec<GroupEvent>,
    next: Option<String>,
}

/// List groups and invitations with their last message: the pinned ones, then the most recently active.
#[utoipa::path(get, path = "/v1/chats", tag = "groups", params(PageRequest),
    responses((status = OK, body = ChatList)))]
async fn list_chats(
    State(node): State<Node>,
    Query(page): Query<PageRequest>,
) -> ApiResult<ChatList> {
    let mut chats = node.list_chats().await?;
    let next = page.retain_page(&mut chats, Chat::get_sort_key)?;
    Ok(Json(ChatList { chats, next }))
}

/// Get one group with its last message and its first unread one.
#[utoipa::path(get, path = "/v1/chats/{group_id}", tag = "groups",
    params(("group_id" = String, Path)),
    responses((status = OK, body = Chat)))]
async fn get_chat(State(node): State<Node>, Path(group_id): Path<GroupId>) -> ApiResult<Chat> {
    Ok(Json(node.get_chat(group_id).await?))
}

/// Mute, pin or archive a chat on all of your devices.
#[utoipa::path(patch, path = "/v1/chats/{group_id}", tag = "groups",
    params(("group_id" = String, Path)), request_body = ChatSettingsUpdate,
    responses((status = OK, body = ChatSettings)))]
async fn update_chat_settings(
    State(node): State<Node>,
    Path(group_id): Path<GroupId>,
    Json(update): Json<ChatSettingsUpdate>,
) -> ApiResult<ChatSettings> {
    Ok(Json(node.update_chat_settings(group_id, update).await?))
}

/// List a group's joins, departures, exclusions, changes of role and renamings, newest first.
#[utoipa::path(get, path = "/v1/groups/{group_id}/events", tag = "groups",
    params(("group_id" = String, Path), PageRequest),
    responses((status = OK, body = GroupEventList)))]
async fn list_group_events(
    State(node): State<Node>,
    Path(group_id): Path<GroupId>,
    Query(page): Query<PageRequest>,
) -> ApiResult<GroupEventList> {
    let mut events = node.list_group_events(group_id).await?;
    let next = page.retain_page(&mut events, GroupEvent::get_sort_key)?;
    Ok(Json(GroupEventList { events, next }))
}

#[derive(Serialize, ToSchema)]
struct ChatFileUsageList {
    chats: Vec<ChatFileUsage>,
    next: Option<String>,
}

/// List the chats that have files on this device, the largest first.
#[utoipa::path(get, path = "/v1/storage/chats", tag = "storage", params(PageRequest),
    responses((status = OK, body = ChatFileUsageList)))]
async fn list_chat_file_usage(
    State(node): State<Node>,
    Query(page): Query<PageRequest>,
) -> ApiResult<ChatFileUsageList> {
    let mut chats = node.list_chat_file_usage().await?;
    let next = page.retain_page(&mut chats, ChatFileUsage::get_sort_key)?;
    Ok(Json(ChatFileUsageList { chats, next }))
}

#[derive(Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
struct FreeQuery {
    /// Also deletes the files that may be the last copy.
    #[serde(default)]
    include_last_copies: bool,
}

#[derive(Serialize, utoipa::ToSchema)]
struct FreedChatFiles {
    /// The number of deleted files.
    file_count: u64,
    /// Their size on disk.
    file_bytes: u64,
    /// The number of files that were kept, because they may be the last copy.
    kept_count: u64,
    /// The size of those.
    kept_bytes: u64,
}

/// Delete a chat's files from this device only.
#[utoipa::path(delete, path = "/v1/storage/chats/{group_id}", tag = "storage",
    params(("group_id" = String, Path), FreeQuery), responses((status = OK, body = FreedChatFiles)))]
async fn free_chat_files(
    State(node): State<Node>,
    Path(group_id): Path<GroupId>,
    Query(query): Query<FreeQuery>,
) -> ApiResult<FreedChatFiles> {
    let deleted = (node.free_chat_files(group_id, query.include_last_copies)).await?;
    let mut chats = node.list_chat_file_usage().await?.into_iter();
    let kept = chats
        .find(|chat| chat.group_id == group_id)
        .unwrap_or_default();
    Ok(Json(FreedChatFiles {
        file_count: deleted.file_count,
        file_bytes: deleted.file_bytes,
        kept_count: kept.last_copy_count,
        kept_bytes: kept.last_copy_bytes,
    }))
}
