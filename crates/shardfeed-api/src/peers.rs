//! The peers that the node dials or accepts.

use axum::extract::State;
use serde::{Deserialize, Serialize};
use shardfeed_node::{Node, app::feed::PageRequest, engine::PeerStatus};
use utoipa::ToSchema;
use utoipa_axum::routes;

use super::{ApiResult, ApiRouter, Empty, Json, Path, Query};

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
    /// `HOST:PORT`, or `KEY@HOST:PORT` to require that key.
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
async fn add_peer(State(node): State<Node>, Json(request): Json<PeerRequest>) -> ApiResult<Empty> {
    node.add_peer(request.address.parse()?).await?;
    Ok(Json(Empty {}))
}

/// Stop dialling a peer.
///
/// A peer from the configuration returns at the next start.
#[utoipa::path(delete, path = "/v1/peers/{address}", tag = "peers", params(("address" = String, Path)), responses((status = OK, body = Empty)))]
async fn remove_peer(State(node): State<Node>, Path(address): Path<String>) -> ApiResult<Empty> {
    node.remove_peer(address.parse()?).await?;
    Ok(Json(Empty {}))
}
