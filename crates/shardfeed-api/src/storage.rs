//! Blocks, the admission list, storage limits and backups.

use std::path::PathBuf;

use crate::routing::routes;
use axum::{body::Body, extract::State, http::header, response::IntoResponse};
use serde::{Deserialize, Serialize};
use shardfeed_core::UserId;
use shardfeed_node::Node;
use shardfeed_node::api::BackupStream;
use shardfeed_node::app::feed::{
    AdmissionList, BlockList, PageRequest, StorageLimits, StorageStatus,
};
use utoipa::ToSchema;

use super::{ApiError, ApiResult, ApiRouter, Empty, Json, Path, Query};

pub(super) fn create_router() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(list_blocks))
        .routes(routes!(block_user, unblock_user))
        .routes(routes!(list_admissions, admit_users))
        .routes(routes!(remove_admission))
        .routes(routes!(get_storage, set_storage_limits))
        .routes(routes!(check_store))
        .routes(routes!(create_backup))
        .routes(routes!(stream_backup))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct AdmissionRequest {
    #[schema(value_type = Vec<String>)]
    user_ids: Vec<UserId>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct BackupRequest {
    /// An absolute path on the node's machine. It must not hold a store.
    #[schema(value_type = String)]
    output_directory: PathBuf,
}

#[derive(Serialize, ToSchema)]
struct BackupResponse {
    size_bytes: u64,
    /// The number of attached files that are damaged on the node, and therefore in the backup.
    damaged_file_count: usize,
}

/// List blocked users.
#[utoipa::path(get, path = "/v1/blocks", tag = "follows", params(PageRequest),
    responses((status = OK, body = BlockList)))]
async fn list_blocks(
    State(node): State<Node>,
    Query(page): Query<PageRequest>,
) -> ApiResult<BlockList> {
    Ok(Json(node.list_blocks(page).await?))
}

/// Block a user: delete and refuse their public logs, and hide their group messages.
#[utoipa::path(put, path = "/v1/blocks/{user_id}", tag = "follows", params(("user_id" = String, Path)),
    responses((status = OK, body = Empty)))]
async fn block_user(State(node): State<Node>, Path(user_id): Path<UserId>) -> ApiResult<Empty> {
    node.block_user(user_id).await?;
    Ok(Json(Empty {}))
}

/// Remove a block.
#[utoipa::path(delete, path = "/v1/blocks/{user_id}", tag = "follows", params(("user_id" = String, Path)),
    responses((status = OK, body = Empty)))]
async fn unblock_user(State(node): State<Node>, Path(user_id): Path<UserId>) -> ApiResult<Empty> {
    node.unblock_user(user_id).await?;
    Ok(Json(Empty {}))
}

/// List admitted users.
#[utoipa::path(get, path = "/v1/admissions", tag = "storage", params(PageRequest),
    responses((status = OK, body = AdmissionList)))]
async fn list_admissions(
    State(node): State<Node>,
    Query(page): Query<PageRequest>,
) -> ApiResult<AdmissionList> {
    Ok(Json(node.list_admitted_users(page).await?))
}

/// Add users to the admission list.
#[utoipa::path(post, path = "/v1/admissions", tag = "storage", request_body = AdmissionRequest,
    responses((status = OK, body = Empty)))]
async fn admit_users(
    State(node): State<Node>,
    Json(request): Json<AdmissionRequest>,
) -> ApiResult<Empty> {
    node.set_admitted(request.user_ids, true).await?;
    Ok(Json(Empty {}))
}

/// Remove a user from the admission list.
#[utoipa::path(delete, path = "/v1/admissions/{user_id}", tag = "storage", params(("user_id" = String, Path)),
    responses((status = OK, body = Empty)))]
async fn remove_admission(
    State(node): State<Node>,
    Path(user_id): Path<UserId>,
) -> ApiResult<Empty> {
    node.set_admitted(vec![user_id], false).await?;
    Ok(Json(Empty {}))
}

/// Get the size of the store and its limits.
#[utoipa::path(get, path = "/v1/storage", tag = "storage", responses((status = OK, body = StorageStatus)))]
async fn get_storage(State(node): State<Node>) -> ApiResult<StorageStatus> {
    Ok(Json(node.get_storage_status().await?))
}

/// Change storage limits. A lower `store_bytes_max` evicts other users' public logs.
#[utoipa::path(put, path = "/v1/storage", tag = "storage", request_body = StorageLimits,
    responses((status = OK, body = StorageStatus)))]
async fn set_storage_limits(
    State(node): State<Node>,
    Json(limits): Json<StorageLimits>,
) -> ApiResult<StorageStatus> {
    Ok(Json(node.set_storage_limits(limits).await?))
}

/// Check the whole store.
///
/// The node keeps running while it checks the database and then the attached files. Damage fails the
/// call, and the node rebuilds the database or requests those files from peers.
#[utoipa::path(post, path = "/v1/storage/check", tag = "storage", responses((status = OK, body = Empty)))]
async fn check_store(State(node): State<Node>) -> ApiResult<Empty> {
    node.check_store().await?;
    Ok(Json(Empty {}))
}

/// Copy the store, with this device's keys, `config.toml` and the API token, while the node runs.
///
/// The copy never holds the recovery phrase.
#[utoipa::path(post, path = "/v1/backups", tag = "storage", request_body = BackupRequest,
    responses((status = OK, body = BackupResponse)))]
async fn create_backup(
    State(state): State<super::ApiState>,
    Json(BackupRequest { output_directory }): Json<BackupRequest>,
) -> ApiResult<BackupResponse> {
    if output_directory.is_relative() {
        return Err(ApiError::invalid_argument(format!(
            "output_directory must be an absolute path, got {output_directory:?}"
        )));
    }
    let backup = state.node.start_backup(&state.host_files).await?;
    Ok(Json(BackupResponse {
        damaged_file_count: backup.get_damaged_blob_ids().len(),
        size_bytes: backup.write_to_directory(output_directory).await?,
    }))
}

/// Send a backup to `shardfeed backup`, which writes it to a directory that the node cannot write.
#[utoipa::path(get, path = "/v1/backups/stream", tag = "storage",
    responses((status = OK, description = "The files, in a format that only this release reads. The header `Damaged-File-Count` has the number of damaged attached files.", content_type = "application/octet-stream")))]
async fn stream_backup(
    State(state): State<super::ApiState>,
) -> Result<impl IntoResponse, ApiError> {
    let backup = state.node.start_backup(&state.host_files).await?;
    let damaged_file_count = backup.get_damaged_blob_ids().len();
    let chunks = futures_util::stream::try_unfold(backup, BackupStream::read_chunk);
    Ok((
        [(header::CONTENT_TYPE, "application/octet-stream")],
        [("damaged-file-count", damaged_file_count.to_string())],
        Body::from_stream(chunks),
    ))
}
