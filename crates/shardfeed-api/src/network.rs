//! What a host reports about its network and its life cycle.

use std::time::Duration;

use axum::extract::State;
use serde::Deserialize;
use shardfeed_node::Node;
use shardfeed_node::engine::{Engine, NetworkMode};
use utoipa::ToSchema;

use super::{ApiResult, ApiRouter, Empty, Json};
use crate::routing::routes;

const DEFAULT_FLUSH_TIMEOUT_MS: u64 = 5000;

pub(super) fn create_router() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(report_network_change))
        .routes(routes!(get_network_mode, update_network_mode))
        .routes(routes!(suspend_sync))
        .routes(routes!(resume_sync))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct SuspendRequest {
    /// How long the links stay open for what is unsent: 5,000 by default, and at most 60,000.
    flush_timeout_ms: Option<u64>,
}

/// An absent field keeps its value.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NetworkModeUpdate {
    is_low_power: Option<bool>,
    is_metered: Option<bool>,
    serves_on_metered: Option<bool>,
}

/// Get how the node saves power and mobile data.
#[utoipa::path(get, path = "/v1/network/mode", tag = "peers", responses((status = OK, body = NetworkMode)))]
async fn get_network_mode(State(node): State<Node>) -> ApiResult<NetworkMode> {
    Ok(Json(node.get_network_mode().await?))
}

/// Change how the node saves power and mobile data, until a restart. An absent field keeps its value.
#[utoipa::path(put, path = "/v1/network/mode", tag = "peers", request_body = NetworkModeUpdate, responses((status = OK, body = NetworkMode)))]
async fn update_network_mode(
    State(node): State<Node>,
    Json(update): Json<NetworkModeUpdate>,
) -> ApiResult<NetworkMode> {
    let update_mode = move |engine: &mut Engine| {
        let previous = engine.get_network_mode();
        let mode = NetworkMode {
            is_low_power: update.is_low_power.unwrap_or(previous.is_low_power),
            is_metered: update.is_metered.unwrap_or(previous.is_metered),
            serves_on_metered: update
                .serves_on_metered
                .unwrap_or(previous.serves_on_metered),
        };
        engine.set_network_mode(mode).map(|()| mode)
    };
    Ok(Json(node.call_engine(update_mode).await?))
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
