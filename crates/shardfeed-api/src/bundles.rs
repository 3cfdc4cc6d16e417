//! Exporting and importing bundles. Both calls stream the file.

use std::io;

use axum::{body::Body, extract::State, http::header, response::IntoResponse};
use futures_util::{TryStreamExt, stream};
use shardfeed_node::Node;
use shardfeed_node::bundle::{BundleExport, BundleOptions, BundleSummary};
use tokio_util::io::StreamReader;
use utoipa_axum::routes;

use super::{ApiError, ApiResult, ApiRouter, Json};

pub(super) fn create_router() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(export_bundle))
        .routes(routes!(import_bundle))
}

/// Export a bundle: a file that carries this node's data to a node with no link.
#[utoipa::path(post, path = "/v1/bundles/export", tag = "bundles", request_body = BundleOptions,
    responses((status = OK, description = "The file.", content_type = "application/octet-stream")))]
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
    let chunks = stream::try_unfold(node.export_bundle(options).await?, read_chunk);
    Ok((
        [(header::CONTENT_TYPE, "application/octet-stream")],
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
