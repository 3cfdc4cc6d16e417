//! Edits, reactions, votes, sign-ups, announcements and forwarding.

use axum::extract::State;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use serde::{Deserialize, Serialize};
use shardfeed_core::{GroupId, Hash};
use shardfeed_node::Node;
use shardfeed_node::app::feed::{PageRequest, PublishedEntry};
use shardfeed_node::app::messages::{Announcement, MemberResponse};
use utoipa::ToSchema;

use super::{ApiError, ApiResult, ApiRouter, Empty, Json, Path, Query};
use crate::routing::routes;

pub(super) fn create_router() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(edit_message))
        .routes(routes!(recall_message))
        .routes(routes!(forward_message))
        .routes(routes!(set_reaction, delete_reaction))
        .routes(routes!(set_vote))
        .routes(routes!(set_sign_up, delete_sign_up))
        .routes(routes!(confirm_message))
        .routes(routes!(list_responses))
        .routes(routes!(export_responses))
        .routes(routes!(
            get_announcement,
            set_announcement,
            delete_announcement
        ))
        .routes(routes!(block_inviting_strangers))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct EditRequest {
    text: String,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct ForwardRequest {
    /// The chat that receives the message.
    #[schema(value_type = String)]
    group_id: GroupId,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct ReactionRequest {
    /// At most 40 bytes, without letters or spaces.
    emoji: String,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct VoteRequest {
    /// The selected options, from 0. An empty array withdraws the vote.
    option_indexes: Vec<u32>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct SignUpRequest {
    /// At most 600 bytes.
    #[serde(default)]
    note: String,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct PinRequest {
    /// A message of the group.
    #[schema(value_type = String)]
    entry_id: Hash,
}

#[derive(Serialize, ToSchema)]
struct ResponseList {
    responses: Vec<MemberResponse>,
    next: Option<String>,
}

#[derive(Serialize, ToSchema)]
struct AnnouncementResponse {
    /// Null if nothing is pinned, or the message is deleted, hidden or not on this device yet.
    announcement: Option<Announcement>,
}

#[derive(Serialize, ToSchema)]
struct BlockResponse {
    blocked_count: usize,
}

pub(super) fn confirm_success(result: shardfeed_node::Result<()>) -> ApiResult<Empty> {
    result?;
    Ok(Json(Empty {}))
}

/// Replace the text of one of your messages. Timelines return it as `edited_text`.
#[utoipa::path(put, path = "/v1/messages/{entry_id}/text", tag = "messages",
    params(("entry_id" = String, Path)), request_body = EditRequest,
    responses((status = OK, body = Empty)))]
async fn edit_message(
    State(node): State<Node>,
    Path(entry_id): Path<Hash>,
    Json(request): Json<EditRequest>,
) -> ApiResult<Empty> {
    confirm_success(node.edit_message(entry_id, request.text).await)
}

/// Delete one of your messages, and leave a `recalled` event in its position.
#[utoipa::path(post, path = "/v1/messages/{entry_id}/recall", tag = "messages",
    params(("entry_id" = String, Path)), responses((status = OK, body = Empty)))]
async fn recall_message(State(node): State<Node>, Path(entry_id): Path<Hash>) -> ApiResult<Empty> {
    confirm_success(node.recall_message(entry_id).await)
}

/// Send the text and files of a message to another chat, as your message.
///
/// Each file is stored again for that chat, after it is fetched if this device lacks it.
#[utoipa::path(post, path = "/v1/messages/{entry_id}/forward", tag = "messages",
    params(("entry_id" = String, Path)), request_body = ForwardRequest,
    responses((status = OK, body = PublishedEntry)))]
async fn forward_message(
    State(node): State<Node>,
    Path(entry_id): Path<Hash>,
    Json(request): Json<ForwardRequest>,
) -> ApiResult<PublishedEntry> {
    Ok(Json(
        node.forward_message(entry_id, request.group_id).await?,
    ))
}

/// React to a message. This replaces your earlier reaction.
#[utoipa::path(put, path = "/v1/messages/{entry_id}/reaction", tag = "messages",
    params(("entry_id" = String, Path)), request_body = ReactionRequest,
    responses((status = OK, body = Empty)))]
async fn set_reaction(
    State(node): State<Node>,
    Path(entry_id): Path<Hash>,
    Json(request): Json<ReactionRequest>,
) -> ApiResult<Empty> {
    confirm_success(node.set_reaction(entry_id, Some(request.emoji)).await)
}

/// Withdraw your reaction to a message.
#[utoipa::path(delete, path = "/v1/messages/{entry_id}/reaction", tag = "messages",
    params(("entry_id" = String, Path)), responses((status = OK, body = Empty)))]
async fn delete_reaction(State(node): State<Node>, Path(entry_id): Path<Hash>) -> ApiResult<Empty> {
    confirm_success(node.set_reaction(entry_id, None).await)
}

/// Vote in a poll. This replaces your earlier vote. Every member can see it.
#[utoipa::path(put, path = "/v1/messages/{entry_id}/vote", tag = "messages",
    params(("entry_id" = String, Path)), request_body = VoteRequest,
    responses((status = OK, body = Empty)))]
async fn set_vote(
    State(node): State<Node>,
    Path(entry_id): Path<Hash>,
    Json(request): Json<VoteRequest>,
) -> ApiResult<Empty> {
    confirm_success(node.set_vote(entry_id, request.option_indexes).await)
}

/// Add or change your row in a sign-up list.
#[utoipa::path(put, path = "/v1/messages/{entry_id}/sign-up", tag = "messages",
    params(("entry_id" = String, Path)), request_body = SignUpRequest,
    responses((status = OK, body = Empty)))]
async fn set_sign_up(
    State(node): State<Node>,
    Path(entry_id): Path<Hash>,
    Json(request): Json<SignUpRequest>,
) -> ApiResult<Empty> {
    confirm_success(node.set_sign_up(entry_id, Some(request.note)).await)
}

/// Withdraw your row from a sign-up list.
#[utoipa::path(delete, path = "/v1/messages/{entry_id}/sign-up", tag = "messages",
    params(("entry_id" = String, Path)), responses((status = OK, body = Empty)))]
async fn delete_sign_up(State(node): State<Node>, Path(entry_id): Path<Hash>) -> ApiResult<Empty> {
    confirm_success(node.set_sign_up(entry_id, None).await)
}

/// Confirm that you have read the present text of a message, such as an announcement.
#[utoipa::path(put, path = "/v1/messages/{entry_id}/confirmation", tag = "messages",
    params(("entry_id" = String, Path)), responses((status = OK, body = Empty)))]
async fn confirm_message(State(node): State<Node>, Path(entry_id): Path<Hash>) -> ApiResult<Empty> {
    confirm_success(node.confirm_message(entry_id).await)
}

/// List who has reacted to, voted in, signed up for or confirmed a message.
#[utoipa::path(get, path = "/v1/messages/{entry_id}/responses", tag = "messages",
    params(("entry_id" = String, Path), PageRequest),
    responses((status = OK, body = ResponseList)))]
async fn list_responses(
    State(node): State<Node>,
    Path(entry_id): Path<Hash>,
    Query(page): Query<PageRequest>,
) -> ApiResult<ResponseList> {
    let mut responses = node.list_responses(entry_id).await?;
    let next = page.retain_page(&mut responses, MemberResponse::get_sort_key)?;
    Ok(Json(ResponseList { responses, next }))
}

/// Export the votes, the sign-ups or else the confirmations of a message as CSV.
///
/// An apostrophe precedes any text that a spreadsheet would evaluate as a formula.
#[utoipa::path(get, path = "/v1/messages/{entry_id}/csv", tag = "messages",
    params(("entry_id" = String, Path)), responses((status = OK, content(("text/csv")))))]
async fn export_responses(
    State(node): State<Node>,
    Path(entry_id): Path<Hash>,
) -> Result<Response, ApiError> {
    let csv = node.export_responses(entry_id).await?;
    Ok(([(header::CONTENT_TYPE, "text/csv; charset=utf-8")], csv).into_response())
}

/// Get a group's pinned announcement.
#[utoipa::path(get, path = "/v1/groups/{group_id}/announcement", tag = "messages",
    params(("group_id" = String, Path)), responses((status = OK, body = AnnouncementResponse)))]
async fn get_announcement(
    State(node): State<Node>,
    Path(group_id): Path<GroupId>,
) -> ApiResult<AnnouncementResponse> {
    let announcement = node.get_announcement(group_id).await?;
    Ok(Json(AnnouncementResponse { announcement }))
}

/// Pin a message as the group's announcement. Only admins may.
#[utoipa::path(put, path = "/v1/groups/{group_id}/announcement", tag = "messages",
    params(("group_id" = String, Path)), request_body = PinRequest,
    responses((status = OK, body = Empty)))]
async fn set_announcement(
    State(node): State<Node>,
    Path(group_id): Path<GroupId>,
    Json(request): Json<PinRequest>,
) -> ApiResult<Empty> {
    confirm_success(
        node.set_announcement(group_id, Some(request.entry_id))
            .await,
    )
}

/// Unpin the group's announcement. Only admins may.
#[utoipa::path(delete, path = "/v1/groups/{group_id}/announcement", tag = "messages",
    params(("group_id" = String, Path)), responses((status = OK, body = Empty)))]
async fn delete_announcement(
    State(node): State<Node>,
    Path(group_id): Path<GroupId>,
) -> ApiResult<Empty> {
    confirm_success(node.set_announcement(group_id, None).await)
}

/// Decline every invitation whose chat has `is_from_stranger`, and block the inviters.
#[utoipa::path(post, path = "/v1/invitations/block-strangers", tag = "groups",
    responses((status = OK, body = BlockResponse)))]
async fn block_inviting_strangers(State(node): State<Node>) -> ApiResult<BlockResponse> {
    let blocked_count = node.block_inviting_strangers().await?;
    Ok(Json(BlockResponse { blocked_count }))
}
