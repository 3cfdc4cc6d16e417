//! Nicknames, remarks and profile photos.

use axum::extract::State;
use data_encoding::BASE64;
use serde::{Deserialize, Serialize};
use shardfeed_core::{GroupId, UserId};
use shardfeed_node::app::messages::UserLabel;
use shardfeed_node::{Error, Node};
use utoipa::ToSchema;

use super::messages::confirm_success;
use super::{ApiResult, ApiRouter, Empty, Json, Path};
use crate::routing::routes;

pub(super) fn create_router() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(list_user_labels))
        .routes(routes!(set_nickname, delete_nickname))
        .routes(routes!(set_remark, delete_remark))
        .routes(routes!(set_profile_photo, delete_profile_photo))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct LabelRequest {
    /// At most 1,000 users.
    #[schema(value_type = Vec<String>)]
    user_ids: Vec<UserId>,
    /// The group whose nicknames apply, and within which names are compared.
    #[schema(value_type = Option<String>)]
    group_id: Option<GroupId>,
}

#[derive(Serialize, ToSchema)]
struct LabelList {
    labels: Vec<UserLabel>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct AliasRequest {
    /// At most 180 bytes. An empty one removes the previous.
    name: String,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct PhotoRequest {
    /// A JPEG, PNG or WebP file in Base64. Without its metadata, it has at most 4,096 bytes.
    data: String,
}

/// Get the remark, nickname, name and photo of several users, and whether their names are ambiguous.
#[utoipa::path(post, path = "/v1/labels", tag = "timeline", request_body = LabelRequest,
    responses((status = OK, body = LabelList)))]
async fn list_user_labels(
    State(node): State<Node>,
    Json(request): Json<LabelRequest>,
) -> ApiResult<LabelList> {
    let labels = node
        .list_user_labels(request.user_ids, request.group_id)
        .await?;
    Ok(Json(LabelList { labels }))
}

/// Set your name in one group.
#[utoipa::path(put, path = "/v1/groups/{group_id}/nickname", tag = "groups",
    params(("group_id" = String, Path)), request_body = AliasRequest,
    responses((status = OK, body = Empty)))]
async fn set_nickname(
    State(node): State<Node>,
    Path(group_id): Path<GroupId>,
    Json(request): Json<AliasRequest>,
) -> ApiResult<Empty> {
    confirm_success(node.set_nickname(group_id, Some(request.name)).await)
}

/// Return to the name of your profile in one group.
#[utoipa::path(delete, path = "/v1/groups/{group_id}/nickname", tag = "groups",
    params(("group_id" = String, Path)), responses((status = OK, body = Empty)))]
async fn delete_nickname(
    State(node): State<Node>,
    Path(group_id): Path<GroupId>,
) -> ApiResult<Empty> {
    confirm_success(node.set_nickname(group_id, None).await)
}

/// Give a user a name that only your own devices have.
#[utoipa::path(put, path = "/v1/remarks/{user_id}", tag = "timeline",
    params(("user_id" = String, Path)), request_body = AliasRequest,
    responses((status = OK, body = Empty)))]
async fn set_remark(
    State(node): State<Node>,
    Path(user_id): Path<UserId>,
    Json(request): Json<AliasRequest>,
) -> ApiResult<Empty> {
    confirm_success(node.set_remark(user_id, Some(request.name)).await)
}

/// Remove your remark for a user.
#[utoipa::path(delete, path = "/v1/remarks/{user_id}", tag = "timeline",
    params(("user_id" = String, Path)), responses((status = OK, body = Empty)))]
async fn delete_remark(State(node): State<Node>, Path(user_id): Path<UserId>) -> ApiResult<Empty> {
    confirm_success(node.set_remark(user_id, None).await)
}

/// Set your public photo. A group gets it with your next message there.
#[utoipa::path(put, path = "/v1/profile/photo", tag = "timeline", request_body = PhotoRequest,
    responses((status = OK, body = Empty)))]
async fn set_profile_photo(
    State(node): State<Node>,
    Json(request): Json<PhotoRequest>,
) -> ApiResult<Empty> {
    let bytes = (BASE64.decode(request.data.as_bytes()))
        .map_err(|error| Error::InvalidArgument(format!("data is not Base64: {error}")))?;
    confirm_success(node.set_profile_photo(Some(bytes)).await)
}

/// Remove your photo from your profile and from your groups.
#[utoipa::path(delete, path = "/v1/profile/photo", tag = "timeline", responses((status = OK, body = Empty)))]
async fn delete_profile_photo(State(node): State<Node>) -> ApiResult<Empty> {
    confirm_success(node.set_profile_photo(None).await)
}
