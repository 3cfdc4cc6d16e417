//! 32-byte identifiers and their text form, lower-case hexadecimal.

use std::{fmt, str::FromStr};

use data_encoding::HEXLOWER_PERMISSIVE;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

/// The text is not an identifier.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("invalid {name}: expected 64 hexadecimal digits, got {input:?}")]
pub struct ParseIdError {
    name: &'static str,
    input: String,
}

/// Accepts the id itself, or a link of the web app in which it follows `link_prefix`.
fn parse_id(
    name: &'static str,
    link_prefix: Option<&str>,
    text: &str,
) -> Result<[u8; 32], ParseIdError> {
    let code = crate::normalize_code(text);
    let digits = link_prefix
        .and_then(|prefix| code.rsplit_once(prefix))
        .map_or(code.as_str(), |(_, digits)| digits);
    let bytes = HEXLOWER_PERMISSIVE.decode(digits.as_bytes()).ok();
    bytes
        .and_then(|bytes| bytes.try_into().ok())
        .ok_or_else(|| ParseIdError {
            name,
            input: text.chars().take(80).collect(),
        })
}

macro_rules! define_id {
    ($(#[$doc:meta])* $type:ident, $name:literal $(, $link_prefix:literal)?) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, std::hash::Hash)]
        pub struct $type(pub [u8; 32]);

        impl AsRef<[u8]> for $type {
            fn as_ref(&self) -> &[u8] {
                &self.0
            }
        }

        impl fmt::Display for $type {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                HEXLOWER_PERMISSIVE.encode_write(&self.0, formatter)
            }
        }

        impl fmt::Debug for $type {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                HEXLOWER_PERMISSIVE.encode_write(&self.0[..6], formatter)
            }
        }

        impl FromStr for $type {
            type Err = ParseIdError;

            fn from_str(text: &str) -> Result<Self, ParseIdError> {
                parse_id($name, None$(.or(Some($link_prefix)))?, text).map(Self)
            }
        }

        impl Serialize for $type {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                if serializer.is_human_readable() {
                    serializer.collect_str(self)
                } else {
                    self.0.serialize(serializer)
                }
            }
        }

        impl<'de> Deserialize<'de> for $type {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                if deserializer.is_human_readable() {
                    String::deserialize(deserializer)?.parse().map_err(de::Error::custom)
                } else {
                    <[u8; 32]>::deserialize(deserializer).map(Self)
                }
            }
        }
    };
}

define_id!(
    /// A BLAKE3 hash. An entry's id is its hash.
    Hash, "hash", "#/posts/"
);
define_id!(
    /// A user: the Ed25519 public key derived from the recovery phrase.
    UserId, "user_id", "/users/"
);
define_id!(
    /// A device: its Ed25519 public key.
    DeviceId, "device_id"
);
define_id!(
    /// A root metafeed, a shard or a leaf log.
    LogId, "log_id"
);
define_id!(
    /// A private group. Only members and invitees learn it.
    GroupId, "group_id", "#/groups/"
);
define_id!(
    /// A content-addressed file.
    BlobId, "blob_id"
);
define_id!(
    /// A node's static X25519 public key in the link handshake.
    PeerKey, "peer key"
);
