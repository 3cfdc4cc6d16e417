//! The user's devices and recovery phrase.

use std::str::FromStr;

use crate::routing::routes;
use axum::extract::State;
use serde::{Deserialize, Serialize};
use shardfeed_core::{DeviceId, Hash, crypto::EncryptionKey};
use shardfeed_node::{
    Error, Node,
    app::{
        feed::{LateEntryList, PageRequest},
        identity::{DeviceState, DeviceView, IdentitySource},
    },
};
use utoipa::{IntoParams, ToSchema};

use super::{ApiResult, ApiRouter, Empty, Json, Path, Query};

pub(super) fn create_router() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(list_devices, link_device))
        .routes(routes!(create_link_code))
        .routes(routes!(join_user))
        .routes(routes!(claim_primary))
        .routes(routes!(unlock_keyring))
        .routes(routes!(rename_device, revoke_device))
        .routes(routes!(retire_device))
        .routes(routes!(confirm_device))
        .routes(routes!(list_late_entries))
        .routes(routes!(keep_late_entries))
        .routes(routes!(delete_late_entries))
        .routes(routes!(ignore_late_deletions))
        .routes(routes!(get_recovery_phrase, confirm_recovery_phrase))
}

#[derive(Serialize, ToSchema)]
struct DeviceList {
    devices: Vec<DeviceView>,
    next: Option<String>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NewDevice {
    /// Shown only on the user's own devices.
    #[serde(default)]
    name: String,
    /// The Ed25519 public key in hexadecimal. It becomes the device id.
    signing_key: String,
    /// The X25519 public key in hexadecimal.
    encryption_key: String,
}

#[derive(Serialize, ToSchema)]
struct LinkedDevice {
    #[schema(value_type = String)]
    device_id: DeviceId,
}

#[derive(Serialize, ToSchema)]
struct LinkCodeBody {
    /// The value for `shardfeed run --link`.
    code: String,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct DeviceName {
    /// An empty name removes the current one.
    name: String,
}

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct PhraseBody {
    /// Twelve English or Chinese words, separated by spaces.
    phrase: String,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct PhraseQuery {
    /// Return the phrase as Chinese characters. Either form recovers the user.
    #[serde(default)]
    chinese: bool,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct RevocationQuery {
    /// Also revoke every device that this former primary linked. Without it, they are suspended.
    #[serde(default)]
    include_linked: bool,
}

#[derive(Serialize, ToSchema)]
struct Revocation {
    /// The revoked devices. They include each retired one that the named device linked, unless a
    /// primary that is not revoked retired it.
    #[schema(value_type = Vec<String>)]
    device_ids: Vec<DeviceId>,
    /// The devices that are suspended because a revoked device linked them. A thief may have added
    /// one: revoke or confirm each.
    #[schema(value_type = Vec<String>)]
    unreviewed_device_ids: Vec<DeviceId>,
}

#[derive(Serialize, ToSchema)]
struct Retirement {
    /// `revoked` if the device was suspended or revoked, and otherwise `retired`.
    state: DeviceState,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct LateEntryIds {
    /// Up to 1,000 ids from `GET /v1/late-entries`.
    #[schema(value_type = Vec<String>)]
    entry_ids: Vec<Hash>,
}

/// Exactly one of `code` and `phrase` is required.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct JoinUserRequest {
    /// A link code.
    code: Option<String>,
    /// The recovery phrase.
    phrase: Option<String>,
    /// Erase the data of the current user, instead of refusing if there is any.
    #[serde(default)]
    discard: bool,
}

fn parse_secret<T: FromStr<Err: Into<Error>>>(text: &str) -> Result<T, Error> {
    text.parse().map_err(Into::into)
}

fn parse_key(parameter: &str, text: &str) -> Result<[u8; 32], Error> {
    text.parse().map(|Hash(bytes)| bytes).map_err(|_| {
        Error::InvalidArgument(format!(
            "{parameter} must be 64 hexadecimal digits, got \"{text:.80}\""
        ))
    })
}

/// List the user's devices, including retired and revoked ones.
#[utoipa::path(get, path = "/v1/devices", tag = "devices", params(PageRequest), responses((status = OK, body = DeviceList)))]
async fn list_devices(
    State(node): State<Node>,
    Query(page): Query<PageRequest>,
) -> ApiResult<DeviceList> {
    let mut devices = node.list_devices().await?;
    let next = page.retain_page(&mut devices, |device| device.device_id)?;
    Ok(Json(DeviceList { devices, next }))
}

/// Link a device by its public keys.
#[utoipa::path(post, path = "/v1/devices", tag = "devices", request_body = NewDevice, responses((status = OK, body = LinkedDevice)))]
async fn link_device(
    State(node): State<Node>,
    Json(device): Json<NewDevice>,
) -> ApiResult<LinkedDevice> {
    let device_id = DeviceId(parse_key("signing_key", &device.signing_key)?);
    let encryption_key = EncryptionKey(parse_key("encryption_key", &device.encryption_key)?);
    node.link_device(device.name, device_id, encryption_key)
        .await?;
    Ok(Json(LinkedDevice { device_id }))
}

/// Issue a code that links one new device.
///
/// It expires after this node has run for an hour. Whoever uses it first acts as the user.
#[utoipa::path(post, path = "/v1/devices/link-codes", tag = "devices", responses((status = OK, body = LinkCodeBody)))]
async fn create_link_code(State(node): State<Node>) -> ApiResult<LinkCodeBody> {
    let code = node.create_link_code().await?.to_string();
    Ok(Json(LinkCodeBody { code }))
}

/// Make this device one of an existing user's, like `shardfeed run --link` or `--recover-file`.
///
/// It discards the user that the first run created, and needs `discard` once that user has more than a profile.
/// A device that waits to be linked takes another code or the phrase of the same user, and keeps its data.
/// `is_linked` in the status becomes true after the device has reached a peer.
#[utoipa::path(post, path = "/v1/devices/join", tag = "devices", request_body = JoinUserRequest, responses((status = OK, body = Empty)))]
async fn join_user(
    State(node): State<Node>,
    Json(request): Json<JoinUserRequest>,
) -> ApiResult<Empty> {
    let source = match (request.code, request.phrase) {
        (Some(code), None) => parse_secret(&code).map(IdentitySource::Link),
        (None, Some(phrase)) => parse_secret(&phrase).map(IdentitySource::Recover),
        _ => Err(Error::InvalidArgument(
            "expected exactly one of code and phrase".into(),
        )),
    };
    match request.discard {
        true => node.replace_user(source?).await?,
        false => node.join_user(source?).await?,
    }
    Ok(Json(Empty {}))
}

/// Make this device the primary, the only one that links and removes devices.
#[utoipa::path(post, path = "/v1/devices/primary", tag = "devices", request_body = PhraseBody, responses((status = OK, body = Empty)))]
async fn claim_primary(State(node): State<Node>, Json(body): Json<PhraseBody>) -> ApiResult<Empty> {
    node.claim_primary(parse_secret(&body.phrase)?).await?;
    Ok(Json(Empty {}))
}

/// Open the settings and groups that were sealed only to the user's earlier devices.
///
/// Call it when the status has `needs_recovery_phrase`. The phrase is not stored.
#[utoipa::path(post, path = "/v1/devices/unlock", tag = "devices", request_body = PhraseBody, responses((status = OK, body = Empty)))]
async fn unlock_keyring(
    State(node): State<Node>,
    Json(body): Json<PhraseBody>,
) -> ApiResult<Empty> {
    node.unlock_keyring(parse_secret(&body.phrase)?).await?;
    Ok(Json(Empty {}))
}

/// Rename a device.
#[utoipa::path(patch, path = "/v1/devices/{device_id}", tag = "devices", params(("device_id" = String, Path)), request_body = DeviceName, responses((status = OK, body = Empty)))]
async fn rename_device(
    State(node): State<Node>,
    Path(device_id): Path<DeviceId>,
    Json(body): Json<DeviceName>,
) -> ApiResult<Empty> {
    node.rename_device(device_id, body.name).await?;
    Ok(Json(Empty {}))
}

/// Revoke a lost or stolen device.
///
/// It gets no later secret. Peers keep showing what they have shown. Its posts and messages that this
/// device does not hold yet are late; see `GET /v1/late-entries`.
#[utoipa::path(delete, path = "/v1/devices/{device_id}", tag = "devices", params(("device_id" = String, Path), RevocationQuery), responses((status = OK, body = Revocation)))]
async fn revoke_device(
    State(node): State<Node>,
    Path(device_id): Path<DeviceId>,
    Query(query): Query<RevocationQuery>,
) -> ApiResult<Revocation> {
    let device_ids = node
        .revoke_device_with_links(device_id, query.include_linked)
        .await?;
    let devices = node.list_devices().await?;
    let unreviewed = devices.iter().filter(|device| device.needs_review);
    Ok(Json(Revocation {
        device_ids,
        unreviewed_device_ids: unreviewed.map(|device| device.device_id).collect(),
    }))
}

/// Confirm that the user still has a suspended or replaced device.
///
/// A suspended device gets its access back.
#[utoipa::path(post, path = "/v1/devices/{device_id}/confirm", tag = "devices", params(("device_id" = String, Path)), responses((status = OK, body = Empty)))]
async fn confirm_device(
    State(node): State<Node>,
    Path(device_id): Path<DeviceId>,
) -> ApiResult<Empty> {
    node.confirm_device(device_id).await?;
    Ok(Json(Empty {}))
}

/// List what revoked or suspended devices wrote beyond their cut-offs.
///
/// A post, a group message or a deletion has effect only on the peers that had accepted it before the revocation.
/// A setting is in force on all of the user's devices or on none.
#[utoipa::path(get, path = "/v1/late-entries", tag = "devices", params(PageRequest), responses((status = OK, body = LateEntryList)))]
async fn list_late_entries(
    State(node): State<Node>,
    Query(page): Query<PageRequest>,
) -> ApiResult<LateEntryList> {
    Ok(Json(node.list_late_entries(page).await?))
}

/// Give late entries effect on every peer.
///
/// Keeping an entry also keeps those before it in its log. Only the primary device can keep a public one.
#[utoipa::path(post, path = "/v1/late-entries/keep", tag = "devices", request_body = LateEntryIds, responses((status = OK, body = Empty)))]
async fn keep_late_entries(
    State(node): State<Node>,
    Json(body): Json<LateEntryIds>,
) -> ApiResult<Empty> {
    node.keep_late_entries(body.entry_ids).await?;
    Ok(Json(Empty {}))
}

/// Undo late entries on every peer.
///
/// A post or a message is deleted, the target of a deletion is published again under a new id, and a
/// setting gets its previous value.
#[utoipa::path(post, path = "/v1/late-entries/delete", tag = "devices", request_body = LateEntryIds, responses((status = OK, body = Empty)))]
async fn delete_late_entries(
    State(node): State<Node>,
    Json(body): Json<LateEntryIds>,
) -> ApiResult<Empty> {
    node.delete_late_entries(body.entry_ids).await?;
    Ok(Json(Empty {}))
}

/// Leave the targets of late deletions as they are.
///
/// Each keeps its id, replies and likes, and stays erased on the peers that applied the deletion.
#[utoipa::path(post, path = "/v1/late-entries/ignore", tag = "devices", request_body = LateEntryIds, responses((status = OK, body = Empty)))]
async fn ignore_late_deletions(
    State(node): State<Node>,
    Json(body): Json<LateEntryIds>,
) -> ApiResult<Empty> {
    node.ignore_late_deletions(body.entry_ids).await?;
    Ok(Json(Empty {}))
}

/// Retire a trusted device.
///
/// It gets no later secret. Its entries stay visible. A suspended device is revoked instead; to trust
/// it, confirm it first.
#[utoipa::path(post, path = "/v1/devices/{device_id}/retire", tag = "devices", params(("device_id" = String, Path)), responses((status = OK, body = Retirement)))]
async fn retire_device(
    State(node): State<Node>,
    Path(device_id): Path<DeviceId>,
) -> ApiResult<Retirement> {
    node.retire_device(device_id).await?;
    let mut devices = node.list_devices().await?.into_iter();
    let device = devices.find(|device| device.device_id == device_id);
    let state = device.map_or(DeviceState::Retired, |device| device.state);
    Ok(Json(Retirement { state }))
}

/// Get the recovery phrase.
///
/// Only the user's first device has it, until the backup is confirmed.
#[utoipa::path(get, path = "/v1/recovery-phrase", tag = "devices", params(PhraseQuery), responses((status = OK, body = PhraseBody)))]
async fn get_recovery_phrase(
    State(node): State<Node>,
    Query(query): Query<PhraseQuery>,
) -> ApiResult<PhraseBody> {
    let phrase = node.get_recovery_phrase().await?;
    let phrase = if query.chinese {
        phrase.to_chinese_words()
    } else {
        phrase.to_words()
    };
    Ok(Json(PhraseBody { phrase }))
}

/// Confirm that the recovery phrase is written down, and erase it from this device.
#[utoipa::path(delete, path = "/v1/recovery-phrase", tag = "devices", responses((status = OK, body = Empty)))]
async fn confirm_recovery_phrase(State(node): State<Node>) -> ApiResult<Empty> {
    node.confirm_recovery_phrase().await?;
    Ok(Json(Empty {}))
}
