//! The node's status.

use crate::routing::routes;
use axum::extract::State;
use serde::Serialize;
use shardfeed_node::{
    api::Status,
    engine::{Engine, PeerCode},
};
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
    /// The size of the largest file that a relay or mirror keeps for its sender.
    replica_bytes_max: u64,
    /// `peer_address`, joined with `browser_app_url` if there is one. Any device can add it as a peer.
    peer_code: Option<String>,
    /// The `HOST:PORT` at which one of this device's relays serves the browser app.
    relay_web_address: Option<String>,
    /// Whether this device cannot link because another device has used its link code.
    is_link_code_used: bool,
    /// Whether `/v1/network/suspend` is in effect.
    is_sync_suspended: bool,
}

/// Get this node's ids, counts and peers.
#[utoipa::path(get, path = "/v1/status", tag = "node", responses((status = OK, body = StatusResponse)))]
async fn get_status(State(state): State<ApiState>) -> ApiResult<StatusResponse> {
    let peer_address = (state.peer_address_source)();
    let peer_code = match (&state.browser_app_url, &peer_address) {
        (Some(app_url), Some(address)) => Some(PeerCode::format_url(app_url, address)),
        _ => peer_address.clone(),
    };
    let read_details = |engine: &mut Engine| {
        Ok((
            engine.find_relay_web_address(),
            engine.call(|app| app.is_link_code_used())?,
            engine.is_sync_suspended(),
        ))
    };
    let (relay_web_address, is_link_code_used, is_sync_suspended) =
        state.node.call_engine(read_details).await?;
    Ok(Json(StatusResponse {
        relay_web_address,
        is_link_code_used,
        is_sync_suspended,
        replica_bytes_max: shardfeed_node::engine::MAX_REPLICA_BYTES,
        status: state.node.get_status().await?,
        peer_address,
        peer_code,
        browser_app_url: state.browser_app_url,
    }))
}
