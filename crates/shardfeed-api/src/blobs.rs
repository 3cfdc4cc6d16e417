//! Uploading and downloading files.

use std::ops::Range;

use crate::routing::routes;
use axum::{
    body::{Body, HttpBody},
    extract::State,
    http::{HeaderMap, StatusCode, header},
    response::{IntoResponse, Response},
};
use futures_util::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use shardfeed_core::{BlobId, GroupId};
use shardfeed_node::app::feed::{PrefetchSettings, PrefetchStatus};
use shardfeed_node::{BlobLocation, BlobReader, BlobWriter, Error, Node, api};
use utoipa::{IntoParams, ToSchema};

use super::{ApiError, ApiResult, ApiRouter, Empty, Json, Path, Query};

pub(super) fn create_router() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(upload_blob))
        .routes(routes!(download_blob, delete_blob))
        .routes(routes!(encode_speech))
        .routes(routes!(get_prefetch, set_prefetch_settings))
}

/// Unknown parameters are refused, because a misspelt `group_id` would make the file public.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct UploadQuery {
    /// Makes the file private to this group.
    #[param(value_type = Option<String>)]
    group_id: Option<GroupId>,
    /// Stores a photo or video byte for byte, with its location and other metadata.
    #[serde(default)]
    keep_metadata: bool,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct DeleteQuery {
    /// Deletes only an upload that no entry of this user names, and otherwise does nothing.
    #[serde(default)]
    unused_upload: bool,
}

#[derive(Serialize, ToSchema)]
struct UploadResponse {
    #[schema(value_type = String)]
    blob_id: BlobId,
    /// The stored size in bytes.
    size: u64,
}

/// Store a file of up to 1 GiB on this device.
///
/// A photo or video loses its location and other identifying metadata. If that is not possible, it
/// is refused with the reason `photo_metadata`.
#[utoipa::path(post, path = "/v1/blobs", tag = "blobs", params(UploadQuery),
    request_body(content(("application/octet-stream"))),
    responses((status = OK, body = UploadResponse)))]
async fn upload_blob(
    State(node): State<Node>,
    Query(query): Query<UploadQuery>,
    body: Body,
) -> ApiResult<UploadResponse> {
    BlobWriter::check_size(body.size_hint().lower())?;
    let mut writer = node.create_blob(query.group_id).await?;
    if query.keep_metadata {
        writer.keep_metadata();
    }
    let mut chunks = body.into_data_stream();
    while let Some(chunk) = chunks.next().await {
        let chunk = chunk.map_err(|error| {
            ApiError::invalid_argument(format!("cannot read the request body: {error}"))
        })?;
        writer.write_bytes(&chunk).await?;
    }
    let api::StoredBlob { blob_id, size } = writer.finish_with_size().await?;
    Ok(Json(UploadResponse { blob_id, size }))
}

/// Stream a file, fetching from peers whatever is not on this device.
///
/// A single `Range` is honoured. If every holder becomes unreachable, the response ends before its
/// `Content-Length`, and a later request resumes the fetch.
#[utoipa::path(get, path = "/v1/blobs/{blob_id}", tag = "blobs",
    params(("blob_id" = String, Path), BlobLocation),
    responses((status = OK, content(("application/octet-stream"))),
        (status = PARTIAL_CONTENT, content(("application/octet-stream")))))]
async fn download_blob(
    State(node): State<Node>,
    Path(blob_id): Path<BlobId>,
    Query(location): Query<BlobLocation>,
    headers: HeaderMap,
) -> Result<Response, ApiError> {
    let reader = node.open_blob(blob_id, location).await?;
    let size = reader.size();
    let Some(range) = parse_range(&headers, size)? else {
        return Ok(stream_range(reader, 0..size).into_response());
    };
    let content_range = [(
        header::CONTENT_RANGE,
        format!("bytes {}-{}/{size}", range.start, range.end - 1),
    )];
    Ok((
        StatusCode::PARTIAL_CONTENT,
        content_range,
        stream_range(reader, range),
    )
        .into_response())
}

/// Delete this device's copy of a file.
///
/// The file is lost if no other node has a copy.
#[utoipa::path(delete, path = "/v1/blobs/{blob_id}", tag = "blobs",
    params(("blob_id" = String, Path), DeleteQuery), responses((status = OK, body = Empty)))]
async fn delete_blob(
    State(node): State<Node>,
    Path(blob_id): Path<BlobId>,
    Query(query): Query<DeleteQuery>,
) -> ApiResult<Empty> {
    match query.unused_upload {
        true => node.call(move |app| app.discard_upload(blob_id)).await?,
        false => node.delete_blob(blob_id).await?,
    }
    Ok(Json(Empty {}))
}

/// Encode speech as an MP3 file of 24 kbit/s, which every supported browser plays.
///
/// The body has up to 30 minutes of samples: mono, 16 kHz, signed 16-bit little-endian. Nothing is stored.
#[utoipa::path(post, path = "/v1/speech", tag = "blobs",
    request_body(content(("application/octet-stream"))),
    responses((status = OK, content(("application/octet-stream")))))]
async fn encode_speech(body: Body) -> Result<Vec<u8>, ApiError> {
    let samples = axum::body::to_bytes(body, api::MAX_SPEECH_BYTES)
        .await
        .map_err(|error| {
            ApiError::invalid_argument(format!("cannot read the request body: {error}"))
        })?;
    Ok(api::encode_speech(samples.into()).await?)
}

/// Get the settings for prefetching files, and their effect.
///
/// A device fetches the voice notes and small pictures of direct chats and of recently read groups as their
/// messages arrive. It fetches other pictures in advance only from its LAN.
#[utoipa::path(get, path = "/v1/prefetch", tag = "blobs", responses((status = OK, body = PrefetchStatus)))]
async fn get_prefetch(State(node): State<Node>) -> ApiResult<PrefetchStatus> {
    Ok(Json(node.get_prefetch_status().await?))
}

/// Change this device's settings for prefetching files. Files that are read are always fetched.
#[utoipa::path(put, path = "/v1/prefetch", tag = "blobs", request_body = PrefetchSettings,
    responses((status = OK, body = PrefetchStatus)))]
async fn set_prefetch_settings(
    State(node): State<Node>,
    Json(settings): Json<PrefetchSettings>,
) -> ApiResult<PrefetchStatus> {
    Ok(Json(node.set_prefetch_settings(settings).await?))
}

/// Returns `None` unless the request has exactly one range.
fn parse_range(headers: &HeaderMap, size: u64) -> Result<Option<Range<u64>>, ApiError> {
    let Some(text) = headers
        .get(header::RANGE)
        .and_then(|value| value.to_str().ok())
        .filter(|_| size > 0)
    else {
        return Ok(None);
    };
    let ranges = http_range_header::parse_range_header(text)
        .and_then(|parsed| parsed.validate(size))
        .map_err(|error| {
            ApiError::new(
                StatusCode::RANGE_NOT_SATISFIABLE,
                format!("invalid Range {text:?} for a file of {size} bytes: {error}"),
            )
        })?;
    Ok((ranges.len() == 1).then(|| *ranges[0].start()..ranges[0].end() + 1))
}

/// The type is never taken from the file, so a browser does not render uploaded HTML or SVG.
fn stream_range(mut reader: BlobReader, range: Range<u64>) -> impl IntoResponse {
    let headers = [
        (header::CONTENT_TYPE, "application/octet-stream".to_owned()),
        (header::CONTENT_DISPOSITION, "attachment".to_owned()),
        (header::ACCEPT_RANGES, "bytes".to_owned()),
        (
            header::CONTENT_LENGTH,
            (range.end - range.start).to_string(),
        ),
    ];
    reader.select_range(range);
    let chunks = stream::try_unfold(reader, |mut reader| async move {
        Ok::<_, Error>(reader.read_chunk().await?.map(|chunk| (chunk, reader)))
    });
    (headers, Body::from_stream(chunks))
}
