//! The bodies that the two ends of a route exchange.

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use shardfeed_core::blob::Block;
use shardfeed_core::codec::{Reader, decode_value, encode_value, write_bytes};
use shardfeed_core::crypto::{open_deterministic, seal_deterministic};
use shardfeed_core::group::Author;
use shardfeed_core::{BlobId, GroupId, LogId, Secret, UserId};
use shardfeed_sync::files::{FileTag, RouteId};

use crate::app::attachments::{Keeper, ReaderTag};

/// Who can read a route's bodies.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Audience {
    Public,
    Members(GroupId),
    /// The members and the mirrors. Ids are aliases, and blocks are sealed.
    Mirrors(GroupId),
}

impl Audience {
    pub(super) fn get_group_id(self) -> Option<GroupId> {
        match self {
            Self::Public => None,
            Self::Members(group_id) | Self::Mirrors(group_id) => Some(group_id),
        }
    }
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) enum Query {
    /// Asks for a holder of `block` and of the file's last block. Requests then name blocks. An alias may
    /// be followed by a [`MaskedId`].
    Fetch { blob_id: BlobId, block: Block },
    /// Asks for a node that will keep the file. One request follows, and its response names
    /// the keeper once the copy is durable, or none if a mirror has no room for it. An alias is followed by a [`MaskedId`].
    Keep(KeepQuery),
    /// Like `Fetch`, between mirrors. They know a sealed copy by its id and not by its alias.
    FetchSealed { blob_id: BlobId, block: Block },
    /// Asks for this relay or mirror. Requests for pages of its inventory of the scope's topic follow.
    Inventory(Keeper),
    /// Asks for a device of the scope's user whose public logs take at most this. One empty request
    /// follows, and its response has their size.
    TopicSize {
        byte_count_max: u64,
        /// Whether the attachments that a keeper would take count too.
        include_files: bool,
    },
    /// Like `Inventory`, for the reader that appended this tag to a confirmation. Another device of
    /// its user answers for a removed one, with an empty inventory.
    ReaderInventory(ReaderTag),
    /// Like `Inventory`, for the files that the member's device `keeper` keeps of the entries of `author`.
    MemberInventory { keeper: Author, author: UserId },
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) struct KeepQuery {
    pub(super) target: KeepTarget,
    pub(super) blob_id: BlobId,
    pub(super) size: u64,
    /// With `sequence`, the entry that names the file, in the topic of the query's scope.
    pub(super) log_id: LogId,
    pub(super) sequence: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum KeepTarget {
    /// Any node that can read the entry.
    Reader,
    Relay,
    Mirror(UserId),
    /// A sibling of the relay that sends the query. It passes the file on to no other.
    SecondRelay,
}

/// The id of a private file, masked so that only members can read it. It follows the alias in a query,
/// because only the author can find a file by its alias.
pub(super) type MaskedId = [u8; 32];

/// Masks or unmasks the id of the file with `alias`.
pub(super) fn apply_id_mask(member_key: &Secret, alias: BlobId, id: [u8; 32]) -> [u8; 32] {
    let mask = member_key.compute_mac("file id mask", &alias.0);
    std::array::from_fn(|index| id[index] ^ mask.0[index])
}

/// Encodes and decodes the bodies of one route.
#[derive(Clone)]
pub(super) struct Codec {
    pub(super) audience: Audience,
    /// The key of the epoch in which the route started.
    pub(super) group_key: Option<Secret>,
    key: Option<Secret>,
}

impl Codec {
    /// Derives a key for this route alone, so that forwarders cannot match it with another transfer.
    pub(super) fn new(audience: Audience, group_key: Option<&Secret>, route: RouteId) -> Self {
        Self::derive(audience, group_key, "file route key", &route.0)
    }

    /// Creates the codec of all mergeable queries, which makes those for one file equal.
    pub(super) fn for_mergeable_queries(audience: Audience, group_key: Option<&Secret>) -> Self {
        Self::derive(audience, group_key, "file query key", &[])
    }

    /// Returns the codec of the requests and responses that follow a mergeable query.
    pub(super) fn bind_to_file(&self, tag: FileTag) -> Self {
        let group_key = self.group_key.as_ref();
        Self::derive(self.audience, group_key, "file block key", &tag.0.0)
    }

    fn derive(
        audience: Audience,
        group_key: Option<&Secret>,
        label: &'static str,
        context: &[u8],
    ) -> Self {
        Self {
            audience,
            group_key: group_key.cloned(),
            key: group_key.map(|key| key.derive_secret(label, context)),
        }
    }

    /// Encodes a value followed by the bytes of a block, if any.
    pub(super) fn encode_body(&self, value: &impl Serialize, block_bytes: &[u8]) -> Vec<u8> {
        let mut body = Vec::new();
        write_bytes(&mut body, &encode_value(value));
        body.extend_from_slice(block_bytes);
        match &self.key {
            Some(key) => seal_deterministic(key, &[], &body),
            None => body,
        }
    }

    pub(super) fn decode_body<T: DeserializeOwned>(&self, body: &[u8]) -> Option<(T, Vec<u8>)> {
        let opened = self
            .key
            .as_ref()
            .map(|key| open_deterministic(key, &[], body));
        let opened = opened.transpose().ok()?;
        let body = opened.as_deref().unwrap_or(body);
        let mut reader = Reader::new(body);
        let value = reader.read_bytes("file body value length", body.len());
        Some((
            value.and_then(decode_value).ok()?,
            reader.read_remaining().to_vec(),
        ))
    }
}
