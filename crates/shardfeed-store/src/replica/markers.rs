//! Heads with derived ids. They put state that is not a log into the fingerprint.

use serde::{Deserialize, Serialize};
use shardfeed_core::batch::InboxCeiling;
use shardfeed_core::codec::{decode_value, encode_value};
use shardfeed_core::crypto::compute_hash;
use shardfeed_core::replica::{Head, Origin};
use shardfeed_core::tree::{DeviceCertificate, ForkProof, RootEntry};
use shardfeed_core::{DeviceId, Hash, LogId, Topic, UserId};

use crate::{LogKind, LogRow, NewLog, Scope, Store, StoreError};

/// What a [`LogKind::Marker`] row stands for. It is stored as the row's certificate.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Marker {
    /// The root entry of greatest rank, inside the certificate that brought it.
    RootHead(Box<DeviceCertificate>),
    /// The status of a device that was revoked, or whose user has replaced the primary device.
    DeviceStatus(DeviceId),
    /// The earliest known fork of a log.
    Fork(ForkProof),
    /// A branch of the forked log with this id. The row holds the branch's entries.
    Branch(LogId),
    /// The delegation number of the whole root. A later delegation can have the shorter chain, so
    /// the root's own head does not show which peer is ahead.
    ChainDelegation,
    /// A device's removal by a former primary, kept in the topic's record with this name.
    SupersededRemoval(Vec<u8>),
    /// A former root head that some subscriber could not link to its successor.
    DisplacedHead(Box<RootEntry>),
    /// The highest ceiling of an inbox.
    InboxCeiling(Box<InboxCeiling>),
    /// An encoded deletion proof whose tombstone entry is not stored.
    Orphan(Vec<u8>),
    /// A certificate from a losing branch of the root, kept in the topic's record with this name.
    BranchCertificate(Vec<u8>),
    /// Release 0.4.0 offered a deleted message with it. It stands for nothing, and the upgrade deletes it.
    Obsolete(LogId, u64),
}

/// The topic, scope and author of a marker row.
pub(super) struct MarkerOwner {
    topic: Topic,
    scope: Scope,
    author: UserId,
}

impl MarkerOwner {
    /// For a marker that every subscriber of `user_id` holds.
    pub(super) fn for_user(user_id: UserId) -> Self {
        Self {
            topic: Topic::User(user_id),
            scope: Scope::Always,
            author: user_id,
        }
    }

    /// For a marker that only holders of the whole root of `user_id` hold.
    pub(super) fn for_whole_root(user_id: UserId) -> Self {
        Self {
            scope: Scope::Complete,
            ..Self::for_user(user_id)
        }
    }

    /// For a marker in the inbox of `user_id`.
    pub(super) fn for_inbox(user_id: UserId) -> Self {
        Self {
            topic: Topic::Inbox(user_id),
            ..Self::for_user(user_id)
        }
    }

    /// For a marker in the topic of `log`.
    pub(super) fn for_log(log: &LogRow, scope: Scope) -> Self {
        Self {
            topic: log.topic,
            scope,
            author: log.author,
        }
    }
}

pub(super) fn compute_root_head_id(user_id: &UserId) -> LogId {
    LogId(compute_hash("shardfeed v1 root head id", &[&user_id.0]).0)
}

pub(super) fn compute_chain_delegation_id(user_id: &UserId) -> LogId {
    LogId(compute_hash("shardfeed v1 chain delegation id", &[&user_id.0]).0)
}

pub(super) fn compute_status_id(user_id: &UserId, device_id: &DeviceId) -> LogId {
    LogId(compute_hash("shardfeed v1 device status id", &[&user_id.0, &device_id.0]).0)
}

pub(super) fn compute_fork_id(log_id: &LogId) -> LogId {
    LogId(compute_hash("shardfeed v1 fork id", &[&log_id.0]).0)
}

pub(super) fn compute_branch_id(log_id: &LogId, tip_hash: &Hash) -> LogId {
    LogId(compute_hash("shardfeed v1 branch id", &[&log_id.0, &tip_hash.0]).0)
}

impl Store {
    pub(super) fn read_marker(&self, row: &LogRow) -> Result<Marker, StoreError> {
        Ok(decode_value(&self.get_certificate(row.key)?)?)
    }

    /// Deletes the markers that only a store of version 4 holds. It scans all logs.
    pub fn delete_obsolete_markers(&mut self) -> Result<(), StoreError> {
        for row in self.select_logs("kind = ?", [LogKind::Marker as u8])? {
            if row.get_group_id().is_some()
                && matches!(self.read_marker(&row)?, Marker::Obsolete(..))
            {
                self.delete_log(&row)?;
            }
        }
        Ok(())
    }

    pub(super) fn insert_marker(
        &mut self,
        owner: MarkerOwner,
        head: Head,
        marker: &Marker,
        origin: Origin,
    ) -> Result<LogRow, StoreError> {
        let MarkerOwner {
            topic,
            scope,
            author,
        } = owner;
        let certificate = &encode_value(marker);
        self.insert_log(
            NewLog {
                topic,
                head,
                kind: LogKind::Marker,
                scope,
                author,
                certificate,
            },
            origin,
        )
    }

    /// Stores `marker` unless the stored head is at least `head`. Returns whether it did.
    pub(super) fn advance_marker(
        &mut self,
        owner: MarkerOwner,
        head: Head,
        marker: &Marker,
        origin: Origin,
    ) -> Result<bool, StoreError> {
        match self.get_log(&owner.topic, &head.log_id)? {
            Some(row) if row.head >= head => return Ok(false),
            Some(mut row) => {
                self.set_certificate(&row, &encode_value(marker))?;
                self.set_head(&mut row, head.sequence, head.hash, origin)?;
            }
            None => drop(self.insert_marker(owner, head, marker, origin)?),
        }
        Ok(true)
    }
}
