//! What a host reports about its network and its life cycle.

use std::time::Duration;

use axum::extract::State;
use serde::Deserialize;
use shardfeed_node::Node;
use utoipa::ToSchema;

use super::{ApiResult, ApiRouter, Empty, Json};
use crate::routing::routes;

const DEFAULT_FLUSH_TIMEOUT_MS: u64 = 5000;

pub(super) fn create_router() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(report_network_change))
        .routes(routes!(suspend_sync))
        .routes(routes!(resume_sync))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct SuspendRequest {
    /// How long the links stay open for what is unsent: 5,000 by default, and at most 60,000.
    flush_timeout_ms: Option<u64>,
}

/// Report that the device has changed or regained its network.
///
/// The node dials disconnected peers at once, and replaces the links that no longer answer.
#[utoipa::path(post, path = "/v1/network/change", tag = "peers", responses((status = OK, body = Empty)))]
async fn report_network_change(State(node): State<Node>) -> ApiResult<Empty> {
    node.notify_network_change().await?;
    Ok(Json(Empty {}))
}

/// Send what is unsent, and then close all links until a resume or a restart.
///
/// It returns once the links are closed. All other calls keep working.
#[utoipa::path(post, path = "/v1/network/suspend", tag = "peers", request_body = SuspendRequest, responses((status = OK, body = Empty)))]
async fn suspend_sync(
    State(node): State<Node>,
    Json(request): Json<SuspendRequest>,
) -> ApiResult<Empty> {
    let flush_timeout_ms = request.flush_timeout_ms.unwrap_or(DEFAULT_FLUSH_TIMEOUT_MS);
    node.suspend(Duration::from_millis(flush_timeout_ms))
        .await?;
    Ok(Json(Empty {}))
}

/// End or cancel a suspension, and dial all peers at once.
#[utoipa::path(post, path = "/v1/network/resume", tag = "peers", responses((status = OK, body = Empty)))]
async fn resume_sync(State(node): State<Node>) -> ApiResult<Empty> {
    node.resume().await?;
    Ok(Json(Empty {}))
}
