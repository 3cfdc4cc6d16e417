//! Running a community's relays.

use axum::extract::State;
use serde::{Deserialize, Serialize};
use shardfeed_core::UserId;
use shardfeed_node::Node;
use shardfeed_node::app::community::{RelayListing, RelayOverview};
use utoipa::ToSchema;

use super::{ApiResult, ApiRouter, Empty, Json, Path};
use crate::routing::routes;

pub(super) fn create_router() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(list_relay_overviews))
        .routes(routes!(create_relay_code))
        .routes(routes!(join_community))
        .routes(routes!(retire_relay))
}

#[derive(Serialize, ToSchema)]
struct RelayJoinResult {
    relay_listing: RelayListing,
}

#[derive(Serialize, ToSchema)]
struct RelayList {
    relays: Vec<RelayOverview>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NewRelayCode {
    /// The listed relay that the new one dials. By default, any that has an address.
    #[schema(value_type = Option<String>)]
    neighbour_id: Option<UserId>,
}

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct RelayCode {
    /// A single-use code from the office. A relay that the office lists by hand takes the community's user id.
    code: String,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct RelaySuccessor {
    /// Another listed relay, which has an address.
    #[schema(value_type = String)]
    successor_id: UserId,
}

/// List the community's relays with their last reports.
///
/// It is for the office and the officers of the whole community, and waits up to 3 s for fresh reports.
#[utoipa::path(get, path = "/v1/community/relays", tag = "community",
    responses((status = OK, body = RelayList)))]
async fn list_relay_overviews(State(node): State<Node>) -> ApiResult<RelayList> {
    let relays = node.list_relay_overviews().await?;
    Ok(Json(RelayList { relays }))
}

/// Create a single-use code with which a relay joins the community and is listed.
#[utoipa::path(post, path = "/v1/community/relay-codes", tag = "community",
    request_body = NewRelayCode, responses((status = OK, body = RelayCode)))]
async fn create_relay_code(
    State(node): State<Node>,
    Json(request): Json<NewRelayCode>,
) -> ApiResult<RelayCode> {
    let code = node.create_relay_code(request.neighbour_id).await?;
    Ok(Json(RelayCode { code }))
}

/// Make this relay serve a community.
///
/// It waits up to 10 s for the community's records, and fails if they show that the code has been used.
/// `GET /v1/community` has later values of `relay_listing`.
#[utoipa::path(put, path = "/v1/relay/community", tag = "community", request_body = RelayCode,
    responses((status = OK, body = RelayJoinResult)))]
async fn join_community(
    State(node): State<Node>,
    Json(request): Json<RelayCode>,
) -> ApiResult<RelayJoinResult> {
    let relay_listing = node.join_community(request.code).await?;
    Ok(Json(RelayJoinResult { relay_listing }))
}

/// Retire a relay, so that members' devices and chats move to its successor.
///
/// `GET /v1/community/relays` says when it is safe to unplug.
#[utoipa::path(put, path = "/v1/community/relays/{user_id}/successor", tag = "community",
    params(("user_id" = String, Path)), request_body = RelaySuccessor,
    responses((status = OK, body = Empty)))]
async fn retire_relay(
    State(node): State<Node>,
    Path(user_id): Path<UserId>,
    Json(request): Json<RelaySuccessor>,
) -> ApiResult<Empty> {
    node.retire_relay(user_id, request.successor_id).await?;
    Ok(Json(Empty {}))
}
