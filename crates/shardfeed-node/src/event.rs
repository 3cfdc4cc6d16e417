//! Notifications for applications.

use serde::Serialize;
use shardfeed_core::{BlobId, GroupId, LogId, UserId};

/// Something changed. An event is emitted after the change is durable; read the new state with the
/// matching query.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, utoipa::ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Event {
    /// A user's public logs or a group's logs changed.
    Entries {
        /// The author, for public logs.
        #[schema(value_type = Option<String>)]
        author: Option<UserId>,
        /// The group, for group logs.
        #[schema(value_type = Option<String>)]
        group_id: Option<GroupId>,
    },
    /// A group's state, name or roster changed, or an invitation arrived.
    Group {
        /// The group.
        #[schema(value_type = String)]
        group_id: GroupId,
    },
    /// A log was flagged as forked.
    Fork {
        /// The log.
        #[schema(value_type = String)]
        log_id: LogId,
    },
    /// An entry with attachments was deleted. The node then deletes its copies of the files.
    AttachmentsDeleted {
        /// The entry's author.
        #[schema(value_type = String)]
        author: UserId,
        /// The files.
        #[schema(value_type = Vec<String>)]
        blob_ids: Vec<BlobId>,
    },
    /// This user's devices changed.
    Devices,
    /// This user's follows, blocks or remarks changed.
    Follows,
    /// A notification arrived, or the notifications were marked as read.
    Notifications,
    /// A peer stored entries written on this device.
    Stored,
    /// A peer connected, disconnected, fell behind or caught up, or this device's catch-up has advanced.
    Peers,
    /// The number of files that wait to be prefetched, or the settings for that, changed.
    Prefetch,
    /// The alerts or their settings changed. Changes of the alerts are reported once a client has listed them.
    Alerts,
    /// The records of this user's community, its enrolment or the office's register changed.
    Community,
}
