//! Reports to a group's admins, and muted members.

use axum::extract::State;
use serde::{Deserialize, Serialize};
use shardfeed_core::{GroupId, Hash, UserId};
use shardfeed_node::Node;
use shardfeed_node::app::feed::PageRequest;
use shardfeed_node::app::messages::Report;
use utoipa::ToSchema;

use super::messages::confirm_success;
use super::{ApiResult, ApiRouter, Empty, Json, Path, Query};
use crate::routing::routes;

pub(super) fn create_router() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(report_message))
        .routes(routes!(list_reports))
        .routes(routes!(close_report))
        .routes(routes!(mute_member, unmute_member))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct ReasonRequest {
    /// At most 600 bytes.
    #[serde(default)]
    reason: String,
}

#[derive(Serialize, ToSchema)]
struct ReportList {
    reports: Vec<Report>,
    next: Option<String>,
}

/// Report a message to the admins of its group. Only they can read which one, and the reason.
#[utoipa::path(post, path = "/v1/messages/{entry_id}/report", tag = "messages",
    params(("entry_id" = String, Path)), request_body = ReasonRequest,
    responses((status = OK, body = Empty)))]
async fn report_message(
    State(node): State<Node>,
    Path(entry_id): Path<Hash>,
    Json(request): Json<ReasonRequest>,
) -> ApiResult<Empty> {
    confirm_success(node.report_message(entry_id, request.reason).await)
}

/// List a group's open reports, newest first. Only admins may.
#[utoipa::path(get, path = "/v1/groups/{group_id}/reports", tag = "groups",
    params(("group_id" = String, Path), PageRequest), responses((status = OK, body = ReportList)))]
async fn list_reports(
    State(node): State<Node>,
    Path(group_id): Path<GroupId>,
    Query(page): Query<PageRequest>,
) -> ApiResult<ReportList> {
    let mut reports = node.list_reports(group_id).await?;
    let next = page.retain_page(&mut reports, Report::get_sort_key)?;
    Ok(Json(ReportList { reports, next }))
}

/// Mark a report as handled, for all admins.
#[utoipa::path(delete, path = "/v1/groups/{group_id}/reports/{report_id}", tag = "groups",
    params(("group_id" = String, Path), ("report_id" = String, Path)),
    responses((status = OK, body = Empty)))]
async fn close_report(
    State(node): State<Node>,
    Path((group_id, report_id)): Path<(GroupId, Hash)>,
) -> ApiResult<Empty> {
    confirm_success(node.close_report(group_id, report_id).await)
}

/// Stop a member's messages and edits until an admin ends that. All members can read the reason.
#[utoipa::path(put, path = "/v1/groups/{group_id}/muted/{user_id}", tag = "groups",
    params(("group_id" = String, Path), ("user_id" = String, Path)), request_body = ReasonRequest,
    responses((status = OK, body = Empty)))]
async fn mute_member(
    State(node): State<Node>,
    Path((group_id, user_id)): Path<(GroupId, UserId)>,
    Json(request): Json<ReasonRequest>,
) -> ApiResult<Empty> {
    confirm_success(
        node.set_member_muted(group_id, user_id, Some(request.reason))
            .await,
    )
}

/// End the mute of a member.
#[utoipa::path(delete, path = "/v1/groups/{group_id}/muted/{user_id}", tag = "groups",
    params(("group_id" = String, Path), ("user_id" = String, Path)),
    responses((status = OK, body = Empty)))]
async fn unmute_member(
    State(node): State<Node>,
    Path((group_id, user_id)): Path<(GroupId, UserId)>,
) -> ApiResult<Empty> {
    confirm_success(node.set_member_muted(group_id, user_id, None).await)
}
