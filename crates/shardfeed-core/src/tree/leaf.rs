//! What an announcement says about a leaf log.

use super::{ShardDescriptor, ShardIndex, TreeError};
use crate::crypto::{VerifyingKey, compute_hash};
use crate::{GroupId, LogId, Secret, Topic, UserId};

/// The longest purpose, in bytes of UTF-8.
pub const MAX_PURPOSE_BYTES: usize = 128;
/// The purpose of the sealed keyring. Only [`crate::Selection::Complete`] covers it.
pub const KEYRING_PURPOSE: &str = "shardfeed.keyring";

/// Checks that `purpose` may be announced.
pub fn validate_purpose(purpose: &str) -> Result<(), TreeError> {
    if !(1..=MAX_PURPOSE_BYTES).contains(&purpose.len()) || purpose.chars().any(char::is_control) {
        return Err(TreeError::InvalidPurpose);
    }
    Ok(())
}

/// What a leaf log holds.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum LeafKind {
    /// Public entries of this purpose.
    Public(String),
    /// Messages of this group.
    Group(GroupId),
    /// Membership operations of this group.
    Membership(GroupId),
}

impl LeafKind {
    /// Returns the kind's code and its purpose or group id.
    pub(super) fn as_parts(&self) -> (u8, &[u8]) {
        match self {
            Self::Public(purpose) => (0, purpose.as_bytes()),
            Self::Group(group_id) => (1, &group_id.0),
            Self::Membership(group_id) => (2, &group_id.0),
        }
    }

    pub(super) fn from_group_code(code: u8, group_id: GroupId) -> Option<Self> {
        [Self::Group(group_id), Self::Membership(group_id)]
            .into_iter()
            .find(|kind| kind.as_parts().0 == code)
    }
}

/// Names one of a writer's leaf logs, with the key that its announcement needs.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct LeafSpec {
    pub(super) kind: LeafKind,
    pub(super) instance: u32,
    /// Present exactly for the logs of a group.
    pub(super) announcement_key: Option<Secret>,
}

impl LeafSpec {
    /// Names the public log of `purpose`.
    pub fn for_purpose(purpose: &str) -> Self {
        Self {
            kind: LeafKind::Public(purpose.to_owned()),
            instance: 0,
            announcement_key: None,
        }
    }

    /// Names the message log in `group_id`.
    pub fn for_group(group_id: GroupId, announcement_key: &Secret) -> Self {
        Self {
            kind: LeafKind::Group(group_id),
            instance: 0,
            announcement_key: Some(announcement_key.clone()),
        }
    }

    /// Names the membership log in `group_id`.
    pub fn for_membership(group_id: GroupId, announcement_key: &Secret) -> Self {
        Self {
            kind: LeafKind::Membership(group_id),
            ..Self::for_group(group_id, announcement_key)
        }
    }

    /// Selects a successor log; see [`LeafDescriptor::instance`].
    pub fn with_instance(self, instance: u32) -> Self {
        Self { instance, ..self }
    }

    /// Returns what the log holds.
    pub fn kind(&self) -> &LeafKind {
        &self.kind
    }

    /// Returns the number of logs that this one succeeds.
    pub fn instance(&self) -> u32 {
        self.instance
    }

    pub(super) fn compute_shard_index(&self, user_id: &UserId) -> ShardIndex {
        match &self.announcement_key {
            Some(key) => ShardIndex::for_group(user_id, key),
            None => ShardIndex::for_purpose(user_id, self.kind.as_parts().1),
        }
    }
}

/// An announced leaf log.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct LeafDescriptor {
    /// The hash of all other fields, so that no other user, device or group can claim the log.
    pub log_id: LogId,
    /// The announcing shard, which names the user, the device and the writer generation.
    pub shard: ShardDescriptor,
    /// What the log holds.
    pub kind: LeafKind,
    /// 0 for a first log. It increases for the successor of a closed public log, and in a group
    /// each time the member is added again.
    pub instance: u32,
    /// The key that signs the log's runs.
    pub key: VerifyingKey,
}

impl LeafDescriptor {
    pub(super) fn new(
        shard: ShardDescriptor,
        kind: LeafKind,
        instance: u32,
        key: VerifyingKey,
    ) -> Self {
        let path = encode_leaf_path(&shard, &kind, instance);
        let log_id = LogId(compute_hash("shardfeed v1 leaf id", &[&key.0, &path]).0);
        Self {
            log_id,
            shard,
            kind,
            instance,
            key,
        }
    }

    /// Returns the topic that replicates the log.
    pub fn topic(&self) -> Topic {
        match self.kind {
            LeafKind::Public(_) => Topic::User(self.shard.user_id),
            LeafKind::Group(group_id) | LeafKind::Membership(group_id) => Topic::Group(group_id),
        }
    }
}

/// Encodes a leaf's position in the tree, the input of both its key and its id.
pub(super) fn encode_leaf_path(shard: &ShardDescriptor, kind: &LeafKind, instance: u32) -> Vec<u8> {
    let (code, name) = kind.as_parts();
    [
        &shard.compute_log_id().0[..],
        &instance.to_le_bytes(),
        &[code],
        name,
    ]
    .concat()
}
