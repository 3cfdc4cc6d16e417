//! What a rebuild must know of the last durable commit, in a file that damage to the WAL spares.
//!
//! The file is written after that commit's fsync and is never synced. After a power loss it may
//! describe an earlier commit or be unreadable, but it never describes an interrupted one.

use std::collections::BTreeSet;
use std::fs;
use std::io::Write;
use std::path::Path;

use serde::{Deserialize, Serialize};
use shardfeed_core::codec::{decode_value, encode_value};

use super::key_copy::{VOLATILE_NAMESPACE_PREFIX, ValueKey};
use crate::database::compute_checksum;
use crate::directory::open_private_file;
use crate::wal::{WalMark, compute_wal_length, read_wal_mark};
use crate::{Store, StoreError};

pub(super) const FILE_NAME: &str = "store.commit";

type KeyHash = [u8; 12];

/// The content of [`FILE_NAME`], before its checksum.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct CommitRecord {
    pub(crate) mark: WalMark,
    /// The size of the database in pages.
    pub(crate) page_count: u32,
    /// The keys that were deleted since the key copy was written, and have no value at `mark`.
    deleted_key_hashes: BTreeSet<KeyHash>,
    incarnation: u64,
    /// The last arrival position, which never decreases within `incarnation`.
    position: u64,
}

/// The state from which a store writes its next [`CommitRecord`].
#[derive(Default)]
pub(crate) struct CommitRecorder {
    record: CommitRecord,
    /// The keys that may enter or leave `record` with the next commit.
    changed_keys: BTreeSet<ValueKey>,
}

impl CommitRecord {
    /// Returns the default record, which matches no WAL, if `directory` has no valid one.
    pub(crate) fn read_file(directory: &Path) -> Self {
        let content = fs::read(directory.join(FILE_NAME)).unwrap_or_default();
        (content.split_last_chunk())
            .filter(|(body, checksum)| compute_checksum(&[body]).to_le_bytes() == **checksum)
            .and_then(|(body, _)| decode_value(body).ok())
            .unwrap_or_default()
    }

    /// Overwrites the file in place, which needs no free space.
    fn write_file(&self, directory: &Path) -> Result<(), StoreError> {
        let (path, mut content) = (directory.join(FILE_NAME), encode_value(self));
        content.extend(compute_checksum(&[&content]).to_le_bytes());
        let mut file = open_private_file(&path)?;
        let mut write_content = || {
            file.write_all(&content)?;
            match file.metadata()?.len() > content.len() as u64 {
                true => file.set_len(content.len() as u64),
                false => Ok(()),
            }
        };
        write_content().map_err(StoreError::from_io(path))
    }

    pub(super) fn is_deleted(&self, namespace: &str, key: &[u8]) -> bool {
        !self.deleted_key_hashes.is_empty()
            && (self.deleted_key_hashes).contains(&compute_key_hash(namespace, key))
    }
}

impl CommitRecorder {
    pub(super) fn from_directory(directory: &Path) -> Self {
        Self {
            record: CommitRecord::read_file(directory),
            changed_keys: BTreeSet::new(),
        }
    }

    pub(super) fn has_deletions(&self) -> bool {
        !self.record.deleted_key_hashes.is_empty()
    }

    /// Called once the key copy lacks the deleted keys.
    pub(super) fn clear_deletions(&mut self) {
        self.record.deleted_key_hashes.clear();
    }
}

impl Store {
    /// Called when the value at `key` in `namespace` is stored, or removed if `is_deletion`.
    pub(crate) fn track_value_change(&mut self, namespace: &str, key: &[u8], is_deletion: bool) {
        let recorder = &mut self.commit_recorder;
        if self.directory.is_some()
            && !namespace.starts_with(VOLATILE_NAMESPACE_PREFIX)
            && (is_deletion || recorder.record.is_deleted(namespace, key))
        {
            recorder.changed_keys.insert((namespace.into(), key.into()));
        }
    }

    /// Whether this newly opened store, whose last start had `incarnation`, lacks arrivals of a recorded commit.
    /// The WAL cannot show that if it is missing or was truncated at the end of a commit.
    pub(crate) fn has_lost_commits(&self, incarnation: u64) -> bool {
        (self.database.directory.as_deref())
            .map(CommitRecord::read_file)
            .is_some_and(|record| {
                record.incarnation == incarnation && record.position > self.counters.position
            })
    }

    /// Called before a clean close, whose checkpoint leaves no WAL that could lose a commit.
    /// It has no effect until `pending_start` is committed, because the next start must detect the same loss.
    pub fn clear_recorded_position(&mut self) {
        if self.pending_start.is_some() {
            return;
        }
        let record = &mut self.commit_recorder.record;
        record.position = 0;
        if let Some(directory) = &self.directory
            && let Err(error) = record.write_file(&directory.path)
        {
            tracing::debug!(%error, "cannot update {FILE_NAME}");
        }
    }

    /// Commits the transaction and records that before the automatic checkpoint. Once a checkpoint has
    /// copied a part of a commit into the database, dropping that commit would lose earlier rows.
    pub(crate) fn commit_with_record(&mut self) -> Result<(), StoreError> {
        let Some(directory) = self.directory.clone() else {
            return self.database.commit();
        };
        let (connection, pragma) = (&self.database.connection, "wal_autocheckpoint");
        let frame_count_max: u64 =
            connection.pragma_query_value(None::<&str>, pragma, |row| row.get(0))?;
        connection.pragma_update(None::<&str>, pragma, 0)?;
        let result = self.database.commit();
        // No later failure may report a durable commit as failed.
        (connection.pragma_update(None::<&str>, pragma, frame_count_max)).ok();
        result?;
        let length = self.database.read_wal_length().unwrap_or(0);
        // A failure leaves an earlier record, as a power loss does.
        if let Err(error) = self.write_commit_record(&directory.path, length) {
            tracing::debug!(%error, "cannot update {FILE_NAME}");
        }
        if frame_count_max > 0 && length >= compute_wal_length(frame_count_max, self.page_bytes) {
            // SQLite also ignores a failure of its automatic checkpoint, which the next commit repeats.
            (self
                .database
                .connection
                .execute_batch("PRAGMA wal_checkpoint(PASSIVE)"))
            .ok();
        }
        Ok(())
    }

    /// `length` is that of the WAL in bytes.
    fn write_commit_record(&mut self, directory: &Path, length: u64) -> Result<(), StoreError> {
        for (namespace, key) in std::mem::take(&mut self.commit_recorder.changed_keys) {
            // A rollback may have undone the change.
            let is_deleted = matches!(self.get_encoded_value(&namespace, &key), Ok(None));
            let hashes = &mut self.commit_recorder.record.deleted_key_hashes;
            match is_deleted {
                true => hashes.insert(compute_key_hash(&namespace, &key)),
                false => hashes.remove(&compute_key_hash(&namespace, &key)),
            };
        }
        let page_count = self.database.query_value("PRAGMA page_count", [])?;
        let record = &mut self.commit_recorder.record;
        record.mark = read_wal_mark(directory, length).unwrap_or_default();
        record.page_count = page_count.unwrap_or(0);
        (record.incarnation, record.position) = (self.incarnation, self.counters.position);
        record.write_file(directory)
    }
}

/// The file has hashes, so that it does not name an unfollowed user or a deleted group.
fn compute_key_hash(namespace: &str, key: &[u8]) -> KeyHash {
    let hash = blake3::hash(&encode_value(&(namespace, key)));
    std::array::from_fn(|index| hash.as_bytes()[index])
}
