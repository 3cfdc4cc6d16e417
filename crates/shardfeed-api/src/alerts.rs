//! The feed of alerts, its settings and Web Push.

use std::pin::pin;
use std::time::Duration;

use axum::extract::State;
use futures_util::future::{Either, select};
use serde::Deserialize;
use shardfeed_node::Node;
use shardfeed_node::app::alerts::{AlertList, AlertSettings, PushStatus, PushSubscription};
use utoipa::IntoParams;

use super::{ApiResult, ApiRouter, ApiState, Json, Query};
use crate::routing::routes;

const MAX_WAIT_MS: u64 = 300_000;

pub(super) fn create_router() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(list_alerts))
        .routes(routes!(get_alert_settings, set_alert_settings))
        .routes(routes!(get_push_status, enable_push, disable_push))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct AlertQuery {
    /// The `cursor` of the previous answer. Without it, all alerts that apply are listed.
    after: Option<String>,
    /// How long to wait for a change if there is none: 0 by default, and at most 300,000.
    wait_ms: Option<u64>,
}

/// List the alerts to show and to remove, at most one per chat.
///
/// From the first call on, an `alerts` event reports each change.
#[utoipa::path(get, path = "/v1/alerts", tag = "alerts", params(AlertQuery),
    responses((status = OK, body = AlertList)))]
async fn list_alerts(
    State(state): State<ApiState>,
    Query(query): Query<AlertQuery>,
) -> ApiResult<AlertList> {
    let (node, mut shutdown) = (state.node, state.shutdown);
    let timeout = Duration::from_millis(query.wait_ms.unwrap_or(0).min(MAX_WAIT_MS));
    let stop = pin!(async { drop(shutdown.wait_for(|is_stopping| *is_stopping).await) });
    let list = match select(pin!(node.list_alerts(query.after.clone(), timeout)), stop).await {
        Either::Left((list, _)) => list,
        Either::Right(_) => node.list_alerts(query.after, Duration::ZERO).await,
    };
    Ok(Json(list?))
}

/// Get how this device presents alerts.
#[utoipa::path(get, path = "/v1/alerts/settings", tag = "alerts",
    responses((status = OK, body = AlertSettings)))]
async fn get_alert_settings(State(node): State<Node>) -> ApiResult<AlertSettings> {
    Ok(Json(node.get_alert_settings().await?))
}

/// Hide previews or silence alerts on this device. An absent field is false.
#[utoipa::path(put, path = "/v1/alerts/settings", tag = "alerts", request_body = AlertSettings,
    responses((status = OK, body = AlertSettings)))]
async fn set_alert_settings(
    State(node): State<Node>,
    Json(settings): Json<AlertSettings>,
) -> ApiResult<AlertSettings> {
    node.set_alert_settings(settings).await?;
    Ok(Json(settings))
}

/// Get whether Web Push is on for this device, and for how many chats it works.
#[utoipa::path(get, path = "/v1/alerts/push", tag = "alerts",
    responses((status = OK, body = PushStatus)))]
async fn get_push_status(State(node): State<Node>) -> ApiResult<PushStatus> {
    Ok(Json(node.get_push_status().await?))
}

/// Ask the mirrors of the unmuted chats to wake this device by Web Push.
///
/// A push has no content. The mirrors learn the subscription, and which chats are muted.
#[utoipa::path(put, path = "/v1/alerts/push", tag = "alerts", request_body = PushSubscription,
    responses((status = OK, body = PushStatus)))]
async fn enable_push(
    State(node): State<Node>,
    Json(subscription): Json<PushSubscription>,
) -> ApiResult<PushStatus> {
    node.set_push_subscription(Some(subscription)).await?;
    Ok(Json(node.get_push_status().await?))
}

/// Turn Web Push off. Each mirror deletes the subscription when this device next reaches it.
#[utoipa::path(delete, path = "/v1/alerts/push", tag = "alerts",
    responses((status = OK, body = PushStatus)))]
async fn disable_push(State(node): State<Node>) -> ApiResult<PushStatus> {
    node.set_push_subscription(None).await?;
    Ok(Json(node.get_push_status().await?))
}
