//! Rust types that cross the boundary as strings, integers or lists.

use std::collections::BTreeSet;

use serde_json::value::RawValue;
use shardfeed_core::{
    BlobId, DeviceId, GroupId, Hash, LogId, PeerKey, UserId, community::CardId,
    tree::RecoveryPhrase,
};
use shardfeed_node::{Error, app::identity::LinkCode, engine::PeerAddress};

use crate::error::ShardfeedError;

pub(crate) type Count = usize;
pub(crate) type JsonObject = Box<RawValue>;
pub(crate) type PurposeSet = BTreeSet<String>;

macro_rules! define_string_types {
    ($($type:ident),*) => {$(
        uniffi::custom_type!($type, String, {
            remote,
            lower: |value| value.to_string(),
            try_lift: |text| Ok(text.parse().map_err(ShardfeedError::from_invalid_argument)?),
        });
    )*};
}

define_string_types!(
    BlobId,
    CardId,
    DeviceId,
    GroupId,
    Hash,
    LinkCode,
    LogId,
    PeerAddress,
    PeerKey,
    UserId
);

uniffi::custom_type!(Count, u64, {
    remote,
    lower: |count| count as u64,
    try_lift: |count| Ok(count.try_into().map_err(ShardfeedError::from_invalid_argument)?),
});

uniffi::custom_type!(JsonObject, String, {
    remote,
    lower: |json| json.get().to_owned(),
    try_lift: |text| Ok(RawValue::from_string(text).map_err(ShardfeedError::from_invalid_argument)?),
});

uniffi::custom_type!(PurposeSet, Vec<String>, {
    remote,
    lower: |purposes| purposes.into_iter().collect(),
    try_lift: |purposes| Ok(purposes.into_iter().collect()),
});

uniffi::custom_type!(RecoveryPhrase, String, {
    remote,
    lower: |phrase| phrase.to_words(),
    try_lift: |words| Ok(words.parse().map_err(|error| ShardfeedError::from(Error::from(error)))?),
});
