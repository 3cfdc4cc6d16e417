//! Limited tokens, and the calls that each opens. A call that is not listed here needs the master token.

use axum::body::{Body, to_bytes};
use axum::extract::{Request, State};
use axum::http::{Method, StatusCode};
use serde::{Deserialize, Serialize};
use shardfeed_core::GroupId;
use shardfeed_node::app::api_tokens::ApiToken;
use shardfeed_node::{Event, Node};
use utoipa::ToSchema;

use super::{ApiError, ApiResult, ApiRouter, Empty, Json, MAX_JSON_BODY_BYTES, Path};
use crate::routing::routes;

pub(super) fn create_router() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(list_api_tokens, create_api_token))
        .routes(routes!(delete_api_token))
}

/// The group that a query string or a body names. A repeated field is an error, as in the handlers.
#[derive(Deserialize)]
struct GroupField {
    group_id: GroupId,
}

/// A limited token and its secret, as an extension of its request.
#[derive(Clone)]
pub(super) struct LimitedAccess {
    pub(super) token: ApiToken,
    pub(super) secret: String,
}

impl LimitedAccess {
    /// Whether the token's event stream has `event`.
    pub(super) fn covers_event(&self, event: &Event) -> bool {
        matches!(event, Event::Group { group_id } | Event::Entries { group_id: Some(group_id), .. }
            if self.token.group_id == Some(*group_id))
            || matches!(
                event,
                Event::Entries {
                    author: None,
                    group_id: None
                }
            )
    }

    /// Returns `request` if the token opens it.
    pub(super) async fn check_request(self, mut request: Request) -> Result<Request, ApiError> {
        let (method, uri) = (request.method().clone(), request.uri().clone());
        let is_own = |field: Option<GroupField>| {
            field.is_some_and(|field| Some(field.group_id) == self.token.group_id)
        };
        let is_allowed = match (self.token.group_id, &method, uri.path()) {
            (None, method, path) => method == Method::GET && path == "/metrics",
            (_, &Method::GET, "/v1/events") => true,
            (_, &Method::GET, "/v1/entries" | "/v1/timeline") => is_own(
                axum::extract::Query::try_from_uri(&uri)
                    .ok()
                    .map(|query| query.0),
            ),
            (_, &Method::POST, "/v1/entries") => {
                let (parts, body) = request.into_parts();
                let bytes = (to_bytes(body, MAX_JSON_BODY_BYTES).await).map_err(|error| {
                    ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, error.to_string())
                })?;
                // A struct also parses from an array, whose first element means something else to the handler.
                let is_allowed = bytes.trim_ascii_start().starts_with(b"{")
                    && is_own(serde_json::from_slice(&bytes).ok());
                request = Request::from_parts(parts, Body::from(bytes));
                is_allowed
            }
            (Some(group_id), &Method::GET, path) => (path
                .strip_prefix(&format!("/v1/groups/{group_id}")))
            .is_some_and(|rest| matches!(rest, "" | "/members")),
            _ => false,
        };
        if !is_allowed {
            let scope = match self.token.group_id {
                Some(group_id) => {
                    format!("reading and publishing entries with group_id {group_id}")
                }
                None => "GET /metrics".into(),
            };
            let message = format!("the token {:?} is limited to {scope}", self.token.name);
            return Err(ApiError::new(StatusCode::FORBIDDEN, message));
        }
        request.extensions_mut().insert(self);
        Ok(request)
    }
}

#[derive(Serialize, ToSchema)]
struct ApiTokenList {
    tokens: Vec<ApiToken>,
}

#[derive(Serialize, ToSchema)]
struct ApiTokenSecret {
    /// The bearer token. The node does not keep it.
    token: String,
}

/// List the limited tokens.
#[utoipa::path(get, path = "/v1/tokens", tag = "node", responses((status = OK, body = ApiTokenList)))]
async fn list_api_tokens(State(node): State<Node>) -> ApiResult<ApiTokenList> {
    let tokens = node.list_api_tokens().await?;
    Ok(Json(ApiTokenList { tokens }))
}

/// Create a token that only reads the metrics, or only reads and writes one group.
#[utoipa::path(post, path = "/v1/tokens", tag = "node", request_body = ApiToken,
    responses((status = OK, body = ApiTokenSecret)))]
async fn create_api_token(
    State(node): State<Node>,
    Json(token): Json<ApiToken>,
) -> ApiResult<ApiTokenSecret> {
    let token = node.create_api_token(token).await?;
    Ok(Json(ApiTokenSecret { token }))
}

/// Delete a limited token.
#[utoipa::path(delete, path = "/v1/tokens/{name}", tag = "node", params(("name" = String, Path)),
    responses((status = OK, body = Empty)))]
async fn delete_api_token(State(node): State<Node>, Path(name): Path<String>) -> ApiResult<Empty> {
    node.delete_api_token(name).await?;
    Ok(Json(Empty {}))
}
