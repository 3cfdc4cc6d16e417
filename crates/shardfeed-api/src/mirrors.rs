//! The mirrors of all of a user's chats, and the groups that a node mirrors.

use crate::routing::routes;
use axum::extract::State;
use serde::{Deserialize, Serialize};
use shardfeed_core::{GroupId, UserId};
use shardfeed_node::{
    Node,
    api::MirrorChangeReport,
    app::{feed::PageRequest, groups::HostedGroupList},
    engine::MirrorOverview,
};
use utoipa::ToSchema;

use super::{ApiResult, ApiRouter, Json, Path, Query};

pub(super) fn create_router() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(get_mirror_overview))
        .routes(routes!(replace_mirror))
        .routes(routes!(apply_default_mirrors))
        .routes(routes!(list_hosted_groups))
        .routes(routes!(list_departed_mirrors))
}

#[derive(Serialize, ToSchema)]
struct DepartedMirrors {
    #[schema(value_type = Vec<String>)]
    mirror_ids: Vec<UserId>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct ReplaceMirrorRequest {
    /// The mirror to remove.
    #[schema(value_type = String)]
    old_user_id: UserId,
    /// The mirror to add wherever the other was.
    #[schema(value_type = String)]
    new_user_id: UserId,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct ApplyDefaultRequest {
    /// Without it, all groups that the user administers.
    #[serde(default)]
    #[schema(value_type = Option<Vec<String>>)]
    group_ids: Option<Vec<GroupId>>,
}

/// Get the mirrors of this user's chats, with a suggested default and replacements.
///
/// The call asks each mirror that is not a neighbour whether it is up: at most every 30 s if this user
/// can replace it, and otherwise every 15 minutes.
#[utoipa::path(get, path = "/v1/mirrors", tag = "groups", responses((status = OK, body = MirrorOverview)))]
async fn get_mirror_overview(State(node): State<Node>) -> ApiResult<MirrorOverview> {
    Ok(Json(node.get_mirror_overview().await?))
}

/// Replace a mirror in this user's default and in every group that the user administers.
///
/// Each group starts an epoch, and its members fill the new mirror. Repeating the call is safe.
#[utoipa::path(post, path = "/v1/mirrors/replace", tag = "groups",
    request_body = ReplaceMirrorRequest, responses((status = OK, body = MirrorChangeReport)))]
async fn replace_mirror(
    State(node): State<Node>,
    Json(request): Json<ReplaceMirrorRequest>,
) -> ApiResult<MirrorChangeReport> {
    let report = node.replace_mirror(request.old_user_id, request.new_user_id);
    Ok(Json(report.await?))
}

/// Give the default mirrors to existing chats that have no mirror.
#[utoipa::path(post, path = "/v1/mirrors/apply-default", tag = "groups",
    request_body = ApplyDefaultRequest, responses((status = OK, body = MirrorChangeReport)))]
async fn apply_default_mirrors(
    State(node): State<Node>,
    Json(request): Json<ApplyDefaultRequest>,
) -> ApiResult<MirrorChangeReport> {
    Ok(Json(node.apply_default_mirrors(request.group_ids).await?))
}

/// List the groups that this node mirrors, the largest first, with the user who asked for each.
#[utoipa::path(get, path = "/v1/mirrors/hosted", tag = "groups", params(PageRequest),
    responses((status = OK, body = HostedGroupList)))]
async fn list_hosted_groups(
    State(node): State<Node>,
    Query(page): Query<PageRequest>,
) -> ApiResult<HostedGroupList> {
    Ok(Json(node.list_hosted_groups(page).await?))
}

/// List the former mirrors of a group that declined it or stopped mirroring it.
#[utoipa::path(get, path = "/v1/groups/{group_id}/departed-mirrors", tag = "groups",
    params(("group_id" = String, Path)), responses((status = OK, body = DepartedMirrors)))]
async fn list_departed_mirrors(
    State(node): State<Node>,
    Path(group_id): Path<GroupId>,
) -> ApiResult<DepartedMirrors> {
    let mirror_ids = node
        .call(move |app| app.list_departed_mirrors(group_id))
        .await?;
    Ok(Json(DepartedMirrors { mirror_ids }))
}
