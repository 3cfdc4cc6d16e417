//! The peers that the node dials or accepts.

use crate::routing::routes;
use axum::extract::State;
use serde::{Deserialize, Serialize};
use shardfeed_node::{
    Error, Node,
    app::feed::PageRequest,
    engine::{PeerAddress, PeerStatus},
};
use utoipa::ToSchema;

use super::{ApiResult, ApiRouter, ApiState, Empty, Json, Path, Query};

/// A file from which the host reads peers at every start. A change that the API left out of it
/// would be undone by the next start.
pub trait PeerConfiguration: Send + Sync {
    /// Replaces the listed peer that has the address of `peer`, and returns whether there was one.
    fn replace_peer(&self, peer: &PeerAddress) -> Result<bool, Error>;
    /// Removes the listed peer that has the address of `peer`, and returns whether there was one.
    fn remove_peer(&self, peer: &PeerAddress) -> Result<bool, Error>;
}

pub(super) fn create_router() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(list_peers, add_peer))
        .routes(routes!(remove_peer))
}

#[derive(Serialize, ToSchema)]
struct PeerList {
    peers: Vec<PeerStatus>,
    next: Option<String>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct PeerRequest {
    /// `HOST:PORT`, `KEY@HOST:PORT` to require that key, or the URL of a relay's app.
    address: String,
}

/// List dialled and incoming peers.
#[utoipa::path(get, path = "/v1/peers", tag = "peers", params(PageRequest), responses((status = OK, body = PeerList)))]
async fn list_peers(
    State(node): State<Node>,
    Query(page): Query<PageRequest>,
) -> ApiResult<PeerList> {
    let mut peers = node.list_peers().await?;
    peers.sort_by(|left, right| left.address.cmp(&right.address));
    let next = page.retain_page(&mut peers, |peer| peer.address.clone())?;
    Ok(Json(PeerList { peers, next }))
}

/// Dial a peer from now on, also after a restart.
///
/// Adding an address again resets its pinned key.
#[utoipa::path(post, path = "/v1/peers", tag = "peers", request_body = PeerRequest, responses((status = OK, body = Empty)))]
async fn add_peer(
    State(state): State<ApiState>,
    Json(request): Json<PeerRequest>,
) -> ApiResult<Empty> {
    let code = request.address.parse()?;
    let peer = state
        .node
        .call_engine(move |engine| Ok(engine.resolve_peer_code(&code)))
        .await?;
    match &state.peer_configuration {
        Some(file) if file.replace_peer(&peer)? => state.node.reset_configured_peer(peer).await?,
        _ => state.node.add_peer(peer).await?,
    }
    Ok(Json(Empty {}))
}

/// Stop dialling a peer, and remove it from the configuration file.
#[utoipa::path(delete, path = "/v1/peers/{address}", tag = "peers", params(("address" = String, Path)), responses((status = OK, body = Empty)))]
async fn remove_peer(
    State(state): State<ApiState>,
    Path(address): Path<String>,
) -> ApiResult<Empty> {
    let peer: PeerAddress = address.parse()?;
    let file = state.peer_configuration.as_ref();
    let was_in_file = file.map_or(Ok(false), |file| file.remove_peer(&peer))?;
    match state.node.remove_peer(peer).await {
        Err(Error::NotFound(_)) if was_in_file => {}
        result => result?,
    }
    Ok(Json(Empty {}))
}
