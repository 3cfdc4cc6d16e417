//! Bundles and the readable export. Every call streams its file.

use std::io;

use crate::routing::routes;
use axum::{body::Body, extract::State, http::header, response::IntoResponse};
use futures_util::{TryStreamExt, stream};
use shardfeed_node::Node;
use shardfeed_node::bundle::{BundleExport, BundleOptions, BundleSummary};
use tokio_util::io::StreamReader;

use super::{ApiError, ApiResult, ApiRouter, Json, Query};

pub(super) fn create_router() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(export_bundle))
        .routes(routes!(import_bundle))
        .routes(routes!(export_archive))
}

/// Export a bundle: a file that carries this node's data to a node with no link.
#[utoipa::path(post, path = "/v1/bundles/export", tag = "bundles", request_body = BundleOptions,
    responses((status = OK, description = "The file.", content_type = "application/octet-stream",
        headers(("shardfeed-omitted-departures" = String,
            description = "The ids of the groups whose departure needs `force`, separated by commas.")))))]
async fn export_bundle(
    State(node): State<Node>,
    Json(options): Json<BundleOptions>,
) -> Result<impl IntoResponse, ApiError> {
    let read_chunk = async |mut export: BundleExport| {
        export
            .read_chunk()
            .await
            .map(|chunk| chunk.map(|chunk| (chunk, export)))
    };
    let chunks = stream::try_unfold(node.export_bundle(options.clone()).await?, read_chunk);
    let omitted_ids = node.list_omitted_departures(options).await?;
    let omitted_ids = Vec::from_iter(omitted_ids.iter().map(ToString::to_string));
    Ok((
        [(header::CONTENT_TYPE, "application/octet-stream")],
        [("shardfeed-omitted-departures", omitted_ids.join(","))],
        Body::from_stream(chunks),
    ))
}

/// Verify a bundle and store the part that this node replicates.
#[utoipa::path(post, path = "/v1/bundles/import", tag = "bundles",
    request_body(description = "The file.", content_type = "application/octet-stream"),
    responses((status = OK, body = BundleSummary)))]
async fn import_bundle(State(node): State<Node>, body: Body) -> ApiResult<BundleSummary> {
    let mut input = StreamReader::new(body.into_data_stream().map_err(io::Error::other));
    let result = node.import_bundle(&mut input).await;
    // A client that is still sending would see a reset connection instead of the error.
    let _ = tokio::io::copy(&mut input, &mut tokio::io::sink()).await;
    Ok(Json(result?))
}

#[derive(serde::Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
struct ExportQuery {
    /// How far the times in the pages are ahead of UTC.
    #[serde(default)]
    utc_offset_minutes: i16,
}

/// Export this user's posts, chats and files as a ZIP archive of HTML pages.
#[utoipa::path(get, path = "/v1/export", tag = "bundles", params(ExportQuery),
    responses((status = OK, description = "The archive.", content_type = "application/zip")))]
async fn export_archive(
    State(node): State<Node>,
    Query(query): Query<ExportQuery>,
) -> Result<impl IntoResponse, ApiError> {
    let export = node.start_export(query.utc_offset_minutes).await?;
    let chunks = stream::try_unfold(export, async |mut export| {
        let chunk = export.read_chunk().await;
        chunk.map(|chunk| chunk.map(|chunk| (chunk, export)))
    });
    Ok((
        [(header::CONTENT_TYPE, "application/zip")],
        Body::from_stream(chunks),
    ))
}
