//! Publishing and listing entries, logs and forks.

use crate::routing::routes;
use axum::extract::State;
use axum::http::HeaderMap;
use serde::{Deserialize, Serialize};
use shardfeed_core::LogId;
use shardfeed_node::{
    Node,
    app::feed::{
        BranchEntryList, EntryList, EntryQuery, ForkList, LogList, LogQuery, NewEntry, PageRequest,
        PublishedEntry, UnverifiedHeadList,
    },
};
use utoipa::ToSchema;

use super::{ApiResult, ApiRouter, Json, Path, Query};

pub(super) fn create_router() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(publish_entry, list_entries))
        .routes(routes!(publish_entries))
        .routes(routes!(list_logs))
        .routes(routes!(list_forks))
        .routes(routes!(list_unverified_heads))
        .routes(routes!(list_branch_entries))
        .routes(routes!(close_log))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct BatchRequest {
    #[schema(max_items = 1000)]
    entries: Vec<NewEntry>,
}

#[derive(Serialize, ToSchema)]
struct BatchResponse {
    /// In the order of the request.
    entries: Vec<PublishedEntry>,
}

#[derive(Serialize, ToSchema)]
struct Successor {
    #[schema(value_type = String)]
    successor_log_id: LogId,
}

/// Publish an entry.
///
/// The response is sent once the entry is durable on this device.
#[utoipa::path(post, path = "/v1/entries", tag = "entries", request_body = NewEntry,
    params(("Idempotency-Key" = Option<String>, Header,
        description = "A repetition with the same key and body returns the first result and publishes nothing.")),
    responses((status = OK, body = PublishedEntry)))]
async fn publish_entry(
    State(node): State<Node>,
    headers: HeaderMap,
    Json(entry): Json<NewEntry>,
) -> ApiResult<PublishedEntry> {
    let Some(key) = headers.get("idempotency-key").cloned() else {
        return Ok(Json(node.publish_entry(entry).await?));
    };
    let published = node.call(move |app| app.publish_entry_once(key.as_bytes(), &entry));
    Ok(Json(published.await?))
}

/// Publish several entries, all or none.
#[utoipa::path(post, path = "/v1/entries/batch", tag = "entries", request_body = BatchRequest,
    responses((status = OK, body = BatchResponse)))]
async fn publish_entries(
    State(node): State<Node>,
    Json(request): Json<BatchRequest>,
) -> ApiResult<BatchResponse> {
    Ok(Json(BatchResponse {
        entries: node.publish_entries(request.entries).await?,
    }))
}

/// List application entries, each log's in sequence order.
#[utoipa::path(get, path = "/v1/entries", tag = "entries", params(EntryQuery, PageRequest),
    responses((status = OK, body = EntryList)))]
async fn list_entries(
    State(node): State<Node>,
    Query(query): Query<EntryQuery>,
    Query(page): Query<PageRequest>,
) -> ApiResult<EntryList> {
    Ok(Json(node.list_entries(query, page).await?))
}

/// List the logs on this device.
#[utoipa::path(get, path = "/v1/logs", tag = "entries", params(LogQuery, PageRequest),
    responses((status = OK, body = LogList)))]
async fn list_logs(
    State(node): State<Node>,
    Query(query): Query<LogQuery>,
    Query(page): Query<PageRequest>,
) -> ApiResult<LogList> {
    Ok(Json(node.list_logs(query, page).await?))
}

/// List forked logs.
#[utoipa::path(get, path = "/v1/forks", tag = "entries", params(PageRequest),
    responses((status = OK, body = ForkList)))]
async fn list_forks(
    State(node): State<Node>,
    Query(page): Query<PageRequest>,
) -> ApiResult<ForkList> {
    Ok(Json(node.list_forks(page).await?))
}

/// List the users whose root may have a fork that this device can neither prove nor rule out.
///
/// A sync with a relay or with a device of that user removes the head, and flags the fork if there is one.
#[utoipa::path(get, path = "/v1/forks/unverified", tag = "entries", params(PageRequest),
    responses((status = OK, body = UnverifiedHeadList)))]
async fn list_unverified_heads(
    State(node): State<Node>,
    Query(page): Query<PageRequest>,
) -> ApiResult<UnverifiedHeadList> {
    Ok(Json(node.list_unverified_heads(page).await?))
}

/// List the entries on the branches of a forked log. Other lists end before the fork.
#[utoipa::path(get, path = "/v1/forks/{log_id}/entries", tag = "entries",
    params(("log_id" = String, Path), PageRequest), responses((status = OK, body = BranchEntryList)))]
async fn list_branch_entries(
    State(node): State<Node>,
    Path(log_id): Path<LogId>,
    Query(page): Query<PageRequest>,
) -> ApiResult<BranchEntryList> {
    Ok(Json(node.list_branch_entries(log_id, page).await?))
}

/// Close a public log of this device. Later entries of its purpose go to the successor.
#[utoipa::path(post, path = "/v1/logs/{log_id}/close", tag = "entries",
    params(("log_id" = String, Path)), responses((status = OK, body = Successor)))]
async fn close_log(State(node): State<Node>, Path(log_id): Path<LogId>) -> ApiResult<Successor> {
    Ok(Json(Successor {
        successor_log_id: node.close_log(log_id).await?,
    }))
}
