//! The node's status.

use crate::routing::routes;
use axum::extract::State;
use serde::Serialize;
use shardfeed_node::api::Status;
use utoipa::ToSchema;

use super::{ApiResult, ApiRouter, ApiState, Json};

pub(super) fn create_router() -> ApiRouter {
    ApiRouter::new().routes(routes!(get_status))
}

#[derive(Serialize, ToSchema)]
struct StatusResponse {
    #[serde(flatten)]
    status: Status,
    /// `KEY@HOST:PORT`, which another node can dial.
    peer_address: Option<String>,
    /// Where this relay serves the app that runs a device in a browser.
    browser_app_url: Option<String>,
}

/// Get this node's ids, counts and peers.
#[utoipa::path(get, path = "/v1/status", tag = "node", responses((status = OK, body = StatusResponse)))]
async fn get_status(State(state): State<ApiState>) -> ApiResult<StatusResponse> {
    Ok(Json(StatusResponse {
        status: state.node.get_status().await?,
        peer_address: (state.peer_address_source)(),
        browser_app_url: state.browser_app_url,
    }))
}
