//! Bundles: files that carry a node's data to nodes that it has no link to.
//!
//! A bundle holds the batches of a sync, so an import verifies them in the same way. Private
//! topics are sealed in blocks of one size, which only members can attribute to a group.

pub(crate) mod export;
mod format;
mod import;

use serde::{Deserialize, Serialize};
use shardfeed_core::{GroupId, Hash, UserId};

pub use self::export::BundleExport;
pub use self::format::{HEADER_BYTES, parse_header};

/// What a bundle holds. The default is everything that the node replicates.
#[derive(Debug, Clone, Default, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct BundleOptions {
    /// Limits the bundle to the public logs and inboxes of these users, and to `group_ids`.
    #[schema(value_type = Vec<String>)]
    pub user_ids: Vec<UserId>,
    /// Limits the bundle to these groups, and to `user_ids`.
    #[schema(value_type = Vec<String>)]
    pub group_ids: Vec<GroupId>,
    /// Omits what this node already held when it exported the bundle with this id.
    #[schema(value_type = Option<String>)]
    pub after: Option<Hash>,
    /// Includes the departure of a user who may invite, although this device may lack invitations from
    /// the user's other devices. Those invitees then await an admin's confirmation.
    pub force: bool,
}

/// The result of an import. A record is a run of entries, an announcement, a proof or an envelope.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, utoipa::ToSchema)]
pub struct BundleSummary {
    /// Records that were verified and stored.
    pub stored_count: usize,
    /// Records that were already stored.
    pub duplicate_count: usize,
    /// Records that follow entries which this node lacks. Import the earlier bundle first.
    pub unlinked_count: usize,
    /// Records of purposes that are not followed, of blocked users, or over a storage limit.
    pub refused_count: usize,
    /// Bytes of topics that this node does not replicate.
    pub skipped_bytes: usize,
    /// Sealed bytes for which this device has no key.
    pub sealed_bytes: usize,
}
