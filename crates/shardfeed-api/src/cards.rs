//! The office's cards and posters.

use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, State};
use axum::{http::header, response::IntoResponse};
use serde::Deserialize;
use shardfeed_core::{UserId, community::CardId};
use shardfeed_node::app::community::{CardList, CardQuery, CardView, IssuedCards};
use shardfeed_node::app::feed::{MAX_PAGE_LIMIT, PageRequest};
use shardfeed_node::{Error, Node, handle::run_blocking};
use utoipa::ToSchema;

use super::extract::MAX_JSON_BODY_BYTES;
use super::{ApiError, ApiResult, ApiRouter, Empty, Json, Path, Query, card_sheet};
use crate::routing::routes;

/// A sheet takes about 8 kB per card, and a browser must lay out all of them.
const MAX_SHEET_CARDS: usize = 10_000;

pub(super) fn create_router() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(import_register))
        .layer(DefaultBodyLimit::max(MAX_JSON_BODY_BYTES))
        .routes(routes!(issue_poster))
        .routes(routes!(list_cards))
        .routes(routes!(print_cards))
        .routes(routes!(withdraw_card))
        .routes(routes!(approve_card_use))
        .routes(routes!(withdraw_member))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NewPoster {
    village_id: u32,
    /// How many users it admits, from 1 to 1,000.
    use_limit: u32,
}

/// Issue a single-use card for each member of a register who has none.
///
/// The register needs a column of names (`姓名` or `name`) and one of villages (`村` or `village`), and may
/// have one of member numbers (`编号` or `number`). It may be in UTF-8, UTF-16 or GBK.
#[utoipa::path(post, path = "/v1/community/register", tag = "community",
    request_body(description = "The file.", content_type = "text/csv"),
    responses((status = OK, body = IssuedCards)))]
async fn import_register(State(node): State<Node>, body: Bytes) -> ApiResult<IssuedCards> {
    Ok(Json(node.import_register(body.into()).await?))
}

/// Issue a poster, which admits several users to a village and attests no name.
#[utoipa::path(post, path = "/v1/community/posters", tag = "community", request_body = NewPoster,
    responses((status = OK, body = CardView)))]
async fn issue_poster(
    State(node): State<Node>,
    Json(poster): Json<NewPoster>,
) -> ApiResult<CardView> {
    let card = node.issue_poster(poster.village_id, poster.use_limit);
    Ok(Json(card.await?))
}

/// List the cards and posters that this device issued, or whose use was reported to it.
#[utoipa::path(get, path = "/v1/community/cards", tag = "community", params(CardQuery, PageRequest),
    responses((status = OK, body = CardList)))]
async fn list_cards(
    State(node): State<Node>,
    Query(query): Query<CardQuery>,
    Query(page): Query<PageRequest>,
) -> ApiResult<CardList> {
    Ok(Json(node.list_cards(query, page).await?))
}

/// Get up to 10,000 cards and posters as a page to print. Withdrawn ones are omitted.
#[utoipa::path(get, path = "/v1/community/sheet", tag = "community", params(CardQuery),
    responses((status = OK, description = "The page.", content_type = "text/html")))]
async fn print_cards(
    State(node): State<Node>,
    Query(query): Query<CardQuery>,
) -> Result<impl IntoResponse, ApiError> {
    let (mut cards, mut after) = (Vec::new(), None);
    loop {
        let limit = Some(MAX_PAGE_LIMIT);
        let page = node.list_cards(query.clone(), PageRequest { limit, after });
        let page = page.await?;
        cards.extend(page.cards);
        if cards.len() > MAX_SHEET_CARDS {
            return Err(ApiError::from(Error::LimitExceeded(format!(
                "a sheet holds at most {MAX_SHEET_CARDS} cards; select a village_id or a batch_id"
            ))));
        }
        after = page.next;
        if after.is_none() {
            break;
        }
    }
    let community = node.get_community().await?.ok_or(Error::Stopped)?;
    let sheet = run_blocking(move || card_sheet::render_sheet(&community, &cards)).await;
    let headers = [(header::CONTENT_TYPE, "text/html; charset=utf-8")];
    Ok((headers, sheet.ok_or(Error::Stopped)?))
}

/// Permanently withdraw a card or poster. Its users are excluded from the groups that it opens.
#[utoipa::path(delete, path = "/v1/community/cards/{card_id}", tag = "community",
    params(("card_id" = String, Path)), responses((status = OK, body = Empty)))]
async fn withdraw_card(State(node): State<Node>, Path(card_id): Path<CardId>) -> ApiResult<Empty> {
    node.withdraw_card(card_id).await?;
    Ok(Json(Empty {}))
}

/// Approve a use beyond a card's limit.
///
/// A single-use card thereby ends the membership of its earlier holder.
#[utoipa::path(put, path = "/v1/community/cards/{card_id}/holders/{user_id}", tag = "community",
    params(("card_id" = String, Path), ("user_id" = String, Path)),
    responses((status = OK, body = Empty)))]
async fn approve_card_use(
    State(node): State<Node>,
    Path((card_id, user_id)): Path<(CardId, UserId)>,
) -> ApiResult<Empty> {
    node.approve_card_use(card_id, user_id).await?;
    Ok(Json(Empty {}))
}

/// Permanently end a user's membership, or refuse its use of a card beyond the limit.
#[utoipa::path(delete, path = "/v1/community/members/{user_id}", tag = "community",
    params(("user_id" = String, Path)), responses((status = OK, body = Empty)))]
async fn withdraw_member(
    State(node): State<Node>,
    Path(user_id): Path<UserId>,
) -> ApiResult<Empty> {
    node.withdraw_member(user_id).await?;
    Ok(Json(Empty {}))
}
