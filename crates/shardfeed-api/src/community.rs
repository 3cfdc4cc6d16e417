//! Communities: their records, enrolment, and who is who.

use axum::extract::State;
use serde::{Deserialize, Serialize};
use shardfeed_core::{GroupId, UserId};
use shardfeed_node::Node;
use shardfeed_node::app::community::{
    Badge, CardPreview, CommunityView, NewOfficer, VillageGroup, VillageUpdate,
};
use utoipa::ToSchema;

use super::{ApiResult, ApiRouter, Empty, Json, Path};
use crate::routing::routes;

pub(super) fn create_router() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(get_community, create_community))
        .routes(routes!(set_officer, remove_officer))
        .routes(routes!(set_community_relay, remove_community_relay))
        .routes(routes!(add_village))
        .routes(routes!(update_village))
        .routes(routes!(open_group_to_cards))
        .routes(routes!(add_village_group))
        .routes(routes!(list_village_groups))
        .routes(routes!(remove_village_group))
        .routes(routes!(enrol, leave_community))
        .routes(routes!(preview_card))
        .routes(routes!(list_badges))
}

#[derive(Serialize, ToSchema)]
struct CommunityResponse {
    /// It is null if this user is no office and has not enrolled.
    community: Option<CommunityView>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NameRequest {
    name: String,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct RelayAddressRequest {
    /// What the relay prints for its members. With the URL of its app, cards open in a camera.
    address: String,
}

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct VillageId {
    village_id: u32,
}

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct OfferCode {
    /// An admin's consent, which the office passes to `POST /v1/community/groups`.
    offer_code: String,
}

#[derive(Serialize, ToSchema)]
struct VillageGroupList {
    groups: Vec<VillageGroup>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct CardCode {
    /// The text of the QR code on a card or poster.
    code: String,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct BadgeRequest {
    /// At most 1,000 users.
    #[schema(value_type = Vec<String>)]
    user_ids: Vec<UserId>,
    /// The group whose admins are marked.
    #[schema(value_type = Option<String>)]
    group_id: Option<GroupId>,
}

#[derive(Serialize, ToSchema)]
struct BadgeList {
    badges: Vec<Badge>,
}

/// Get the community that this user is the office of, or has enrolled in.
#[utoipa::path(get, path = "/v1/community", tag = "community",
    responses((status = OK, body = CommunityResponse)))]
async fn get_community(State(node): State<Node>) -> ApiResult<CommunityResponse> {
    let community = node.get_community().await?;
    Ok(Json(CommunityResponse { community }))
}

/// Make this user a community, or rename it.
#[utoipa::path(put, path = "/v1/community", tag = "community", request_body = NameRequest,
    responses((status = OK, body = CommunityResponse)))]
async fn create_community(
    State(node): State<Node>,
    Json(request): Json<NameRequest>,
) -> ApiResult<CommunityResponse> {
    node.create_community(request.name).await?;
    get_community(State(node)).await
}

/// Appoint an officer.
#[utoipa::path(put, path = "/v1/community/officers/{user_id}", tag = "community",
    params(("user_id" = String, Path)), request_body = NewOfficer,
    responses((status = OK, body = Empty)))]
async fn set_officer(
    State(node): State<Node>,
    Path(user_id): Path<UserId>,
    Json(officer): Json<NewOfficer>,
) -> ApiResult<Empty> {
    node.set_officer(user_id, Some(officer)).await?;
    Ok(Json(Empty {}))
}

/// Remove an officer.
#[utoipa::path(delete, path = "/v1/community/officers/{user_id}", tag = "community",
    params(("user_id" = String, Path)), responses((status = OK, body = Empty)))]
async fn remove_officer(State(node): State<Node>, Path(user_id): Path<UserId>) -> ApiResult<Empty> {
    node.set_officer(user_id, None).await?;
    Ok(Json(Empty {}))
}

/// List a relay, by its user id, as one of the community's.
#[utoipa::path(put, path = "/v1/community/relays/{user_id}", tag = "community",
    params(("user_id" = String, Path)), request_body = RelayAddressRequest,
    responses((status = OK, body = Empty)))]
async fn set_community_relay(
    State(node): State<Node>,
    Path(user_id): Path<UserId>,
    Json(request): Json<RelayAddressRequest>,
) -> ApiResult<Empty> {
    (node.set_community_relay(user_id, Some(request.address))).await?;
    Ok(Json(Empty {}))
}

/// Stop listing a relay. Devices that have added it keep it.
#[utoipa::path(delete, path = "/v1/community/relays/{user_id}", tag = "community",
    params(("user_id" = String, Path)), responses((status = OK, body = Empty)))]
async fn remove_community_relay(
    State(node): State<Node>,
    Path(user_id): Path<UserId>,
) -> ApiResult<Empty> {
    node.set_community_relay(user_id, None).await?;
    Ok(Json(Empty {}))
}

/// Add a village, or get the id of the one with this name.
#[utoipa::path(post, path = "/v1/community/villages", tag = "community", request_body = NameRequest,
    responses((status = OK, body = VillageId)))]
async fn add_village(
    State(node): State<Node>,
    Json(request): Json<NameRequest>,
) -> ApiResult<VillageId> {
    let village_id = node.add_village(request.name).await?;
    Ok(Json(VillageId { village_id }))
}

/// Change a village's name, relays or follows.
#[utoipa::path(patch, path = "/v1/community/villages/{village_id}", tag = "community",
    params(("village_id" = u32, Path)), request_body = VillageUpdate,
    responses((status = OK, body = Empty)))]
async fn update_village(
    State(node): State<Node>,
    Path(village_id): Path<u32>,
    Json(update): Json<VillageUpdate>,
) -> ApiResult<Empty> {
    node.update_village(village_id, update).await?;
    Ok(Json(Empty {}))
}

/// Let the cards of a village admit their holders to a group that this user administers.
///
/// Resetting the group's links ends that. If this user is the office, the group is listed at once.
#[utoipa::path(post, path = "/v1/groups/{group_id}/cards", tag = "community",
    params(("group_id" = String, Path)), request_body = VillageId,
    responses((status = OK, body = OfferCode)))]
async fn open_group_to_cards(
    State(node): State<Node>,
    Path(group_id): Path<GroupId>,
    Json(VillageId { village_id }): Json<VillageId>,
) -> ApiResult<OfferCode> {
    let offer_code = node.open_group_to_cards(group_id, village_id).await?;
    Ok(Json(OfferCode { offer_code }))
}

/// Make the members of a village join a group whose admin has opened it to their cards.
#[utoipa::path(post, path = "/v1/community/groups", tag = "community", request_body = OfferCode,
    responses((status = OK, body = Empty)))]
async fn add_village_group(
    State(node): State<Node>,
    Json(request): Json<OfferCode>,
) -> ApiResult<Empty> {
    node.add_village_group(request.offer_code).await?;
    Ok(Json(Empty {}))
}

/// List the groups that the office sends the members of a village to.
#[utoipa::path(get, path = "/v1/community/villages/{village_id}/groups", tag = "community",
    params(("village_id" = u32, Path)), responses((status = OK, body = VillageGroupList)))]
async fn list_village_groups(
    State(node): State<Node>,
    Path(village_id): Path<u32>,
) -> ApiResult<VillageGroupList> {
    let groups = node.list_village_groups(village_id).await?;
    Ok(Json(VillageGroupList { groups }))
}

/// Stop sending the members of a village to a group. Those who have joined stay.
#[utoipa::path(delete, path = "/v1/community/villages/{village_id}/groups/{group_id}", tag = "community",
    params(("village_id" = u32, Path), ("group_id" = String, Path)),
    responses((status = OK, body = Empty)))]
async fn remove_village_group(
    State(node): State<Node>,
    Path((village_id, group_id)): Path<(u32, GroupId)>,
) -> ApiResult<Empty> {
    node.remove_village_group(village_id, group_id).await?;
    Ok(Json(Empty {}))
}

/// Enrol with a card or poster.
///
/// It works offline. The relays, mirrors, follows and groups follow when the community's logs arrive.
#[utoipa::path(put, path = "/v1/enrolment", tag = "community", request_body = CardCode,
    responses((status = OK, body = CommunityResponse)))]
async fn enrol(
    State(node): State<Node>,
    Json(request): Json<CardCode>,
) -> ApiResult<CommunityResponse> {
    node.enrol(request.code).await?;
    get_community(State(node)).await
}

/// Forget this user's enrolment. The user keeps its groups, follows and relays.
#[utoipa::path(delete, path = "/v1/enrolment", tag = "community",
    responses((status = OK, body = Empty)))]
async fn leave_community(State(node): State<Node>) -> ApiResult<Empty> {
    node.leave_community().await?;
    Ok(Json(Empty {}))
}

/// Read what a card or poster states, without using or verifying it.
#[utoipa::path(post, path = "/v1/enrolment/preview", tag = "community", request_body = CardCode,
    responses((status = OK, body = CardPreview)))]
async fn preview_card(Json(request): Json<CardCode>) -> ApiResult<CardPreview> {
    Ok(Json(CardPreview::parse(&request.code)?))
}

/// Get the attested names, villages and positions of users, and whether their names imitate others.
#[utoipa::path(post, path = "/v1/badges", tag = "community", request_body = BadgeRequest,
    responses((status = OK, body = BadgeList)))]
async fn list_badges(
    State(node): State<Node>,
    Json(request): Json<BadgeRequest>,
) -> ApiResult<BadgeList> {
    let badges = node.list_badges(request.user_ids, request.group_id).await?;
    Ok(Json(BadgeList { badges }))
}
