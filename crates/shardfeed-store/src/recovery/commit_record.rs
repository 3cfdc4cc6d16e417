//! What a start must know of the last durable commit, in a file that damage to the WAL spares.
//!
//! The record is written after that commit's fsync, so it never describes an interrupted one. It is
//! synced if the commit has a local write. After a power loss it may lack later imports, which peers repeat.

use std::collections::BTreeSet;
use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use shardfeed_core::codec::{decode_prefix, encode_value};
use shardfeed_core::replica::Origin;

use super::value_backup::ValueKey;
use crate::database::compute_checksum;
use crate::directory::{open_private_file, sync_directory};
use crate::table::is_copied;
use crate::wal::{WalMark, compute_wal_length, decode_mark, exclude_unsynced_padding};
use crate::{Durability, HostFiles, Store, StoreError, TableInfo};

crate::define_tables! {
    /// The number of commits with a local write that assigned no arrival position.
    const COMMIT_COUNT: Table<(), u64> = ("volatile/commits without arrivals", Derived, User);
}

pub(super) const FILE_NAME: &str = "store.commit";

type KeyHash = [u8; 12];

/// The content of a record, before its checksum.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct CommitRecord {
    pub(crate) mark: WalMark,
    /// The size of the database in pages.
    pub(crate) page_count: u32,
    /// The deleted keys that have no value at `mark`, but may have one in the value backup or an
    /// earlier page.
    deleted_key_hashes: BTreeSet<KeyHash>,
    incarnation: u64,
    /// The result of [`Store::read_progress`], which never decreases within `incarnation`.
    progress: u64,
}

/// Where a store keeps its record.
pub(crate) enum RecordLocation {
    Directory(PathBuf),
    Host(HostFiles),
}

/// The state from which a store writes its next [`CommitRecord`].
#[derive(Default)]
pub(crate) struct CommitRecorder {
    /// `None` for a store in memory, and until a store is open.
    location: Option<RecordLocation>,
    record: CommitRecord,
    /// The keys that may enter or leave `record` with the next commit.
    changed_keys: BTreeSet<ValueKey>,
    /// The keys that were deleted since the value backup was written.
    copied_deletions: BTreeSet<KeyHash>,
    /// The keys that the copy omits and that the current WAL deleted.
    volatile_deletions: BTreeSet<KeyHash>,
    /// Whether [`Store::mark_local_write`] was called since the last commit.
    is_sync_requested: bool,
    /// The size of the last record, which the next one overwrites.
    written_bytes: usize,
}

impl CommitRecord {
    /// Returns `None` if `directory` has no valid record.
    pub(crate) fn read_file(directory: &Path) -> Option<Self> {
        Self::decode(&fs::read(directory.join(FILE_NAME)).ok()?)
    }

    /// Returns `None` if `host` has no valid record.
    pub(crate) fn read_hosted(host: HostFiles) -> Option<Self> {
        let content = (host.read_commit_record)();
        // Up to store version 4, a host's record had only these two fields.
        if let (&[incarnation, progress], []) = content.as_chunks() {
            return Some(Self {
                incarnation: u64::from_le_bytes(incarnation),
                progress: u64::from_le_bytes(progress),
                ..Self::default()
            });
        }
        Self::decode(&content)
    }

    /// Ignores the bytes after the checksum.
    fn decode(content: &[u8]) -> Option<Self> {
        let (record, remaining) = decode_prefix(content).ok()?;
        let checksum = compute_checksum(&[&content[..content.len() - remaining.len()]]);
        (remaining.starts_with(&checksum.to_le_bytes())).then_some(record)
    }

    fn encode(&self) -> Vec<u8> {
        let mut content = encode_value(self);
        content.extend(compute_checksum(&[&content]).to_le_bytes());
        content
    }

    pub(super) fn is_deleted(&self, namespace: &str, key: &[u8]) -> bool {
        !self.deleted_key_hashes.is_empty()
            && (self.deleted_key_hashes).contains(&compute_key_hash(namespace, key))
    }
}

impl RecordLocation {
    fn read_record(&self) -> Option<CommitRecord> {
        match self {
            Self::Directory(directory) => CommitRecord::read_file(directory),
            Self::Host(host) => CommitRecord::read_hosted(*host),
        }
    }

    /// Overwrites the start of the file, which never shrinks and so rarely needs free space.
    fn write_content(&self, content: &[u8], must_sync: bool) -> Result<(), StoreError> {
        let directory = match self {
            Self::Directory(directory) => directory,
            Self::Host(host) => {
                (host.write_commit_record)(content, must_sync);
                return Ok(());
            }
        };
        let path = directory.join(FILE_NAME);
        let is_new = !path.exists();
        let mut file = open_private_file(&path)?;
        (file.write_all(content))
            .and_then(|()| match must_sync || is_new {
                true => file.sync_data(),
                false => Ok(()),
            })
            .map_err(StoreError::from_io(path))?;
        match is_new {
            true => sync_directory(directory),
            false => Ok(()),
        }
    }
}

impl CommitRecorder {
    pub(crate) fn from_location(location: RecordLocation) -> Self {
        let record = location.read_record().unwrap_or_default();
        Self {
            location: Some(location),
            copied_deletions: record.deleted_key_hashes.clone(),
            volatile_deletions: record.deleted_key_hashes.clone(),
            written_bytes: record.encode().len(),
            record,
            ..Self::default()
        }
    }

    pub(super) fn has_deletions(&self) -> bool {
        !self.copied_deletions.is_empty()
    }

    /// Called once the value backup lacks the deleted keys.
    pub(super) fn clear_deletions(&mut self) {
        self.copied_deletions.clear();
    }

    /// A failure leaves an earlier record or none, and does not affect the commit.
    fn write_record(&mut self, must_sync: bool) {
        let mut content = self.record.encode();
        let previous_bytes = std::mem::replace(&mut self.written_bytes, content.len());
        content.resize(content.len().max(previous_bytes), 0);
        if let Some(location) = &self.location
            && let Err(error) = location.write_content(&content, must_sync)
        {
            tracing::debug!(%error, "cannot update {FILE_NAME}");
        }
    }
}

impl Store {
    /// Marks the open transaction as a local write, so that its commit also syncs the commit record.
    /// A transaction that appends an own entry needs no call.
    pub fn mark_local_write(&mut self) {
        self.commit_recorder.is_sync_requested = true;
    }

    /// Called when the value at `key` in `table` is stored, or removed if `is_deletion`.
    pub(crate) fn track_value_change(&mut self, table: TableInfo, key: &[u8], is_deletion: bool) {
        let (recorder, namespace) = (&mut self.commit_recorder, table.namespace);
        if recorder.location.is_some()
            && table.durability != Durability::Derived
            && (is_deletion || recorder.record.is_deleted(namespace, key))
        {
            recorder.changed_keys.insert((namespace.into(), key.into()));
        }
    }

    /// Whether this newly opened store, whose last start had `incarnation`, lacks a recorded commit.
    /// The WAL cannot show that if it is missing or was truncated at the end of a commit.
    pub(crate) fn has_lost_commits(&self, incarnation: u64) -> Result<bool, StoreError> {
        let record = match (&self.database.directory, self.database.host) {
            (Some(directory), _) => CommitRecord::read_file(directory),
            (None, host) => host.and_then(CommitRecord::read_hosted),
        };
        let progress = self.read_progress()?;
        Ok(record
            .is_some_and(|record| record.incarnation == incarnation && record.progress > progress))
    }

    /// Returns a number that each commit with an arrival or a local write increases.
    fn read_progress(&self) -> Result<u64, StoreError> {
        Ok(self.counters.position + self.read_commit_count()?)
    }

    fn read_commit_count(&self) -> Result<u64, StoreError> {
        Ok(self.get_row(COMMIT_COUNT, &())?.unwrap_or(0))
    }

    /// Called before a clean close, whose checkpoint leaves no WAL that could lose a commit.
    /// It has no effect until `pending_start` is committed, because the next start must detect the same loss.
    pub fn clear_recorded_position(&mut self) {
        if self.pending_start.is_none() {
            self.commit_recorder.record.progress = 0;
            self.commit_recorder.write_record(false);
        }
    }

    /// Commits the transaction and records that before the automatic checkpoint. Once a checkpoint has
    /// copied a part of a commit into the database, dropping that commit would lose earlier rows.
    pub(crate) fn commit_with_record(&mut self) -> Result<(), StoreError> {
        if self.commit_recorder.location.is_none() {
            return self.database.commit();
        }
        let is_local = std::mem::take(&mut self.commit_recorder.is_sync_requested)
            || (self.changes.iter()).any(|change| change.origin == Origin::Local);
        if is_local && !self.has_uncommitted_arrivals() {
            let commit_count = self.read_commit_count()? + 1;
            self.put_row(COMMIT_COUNT, &(), &commit_count)?;
        }
        let progress = self.read_progress()?;
        let (connection, pragma) = (&self.database.connection, "wal_autocheckpoint");
        let frame_count_max: u64 =
            connection.pragma_query_value(None::<&str>, pragma, |row| row.get(0))?;
        connection.pragma_update(None::<&str>, pragma, 0)?;
        let result = self.database.commit();
        // No later failure may report a durable commit as failed.
        (connection.pragma_update(None::<&str>, pragma, frame_count_max)).ok();
        result?;
        let length = self.database.read_wal_length().unwrap_or(0);
        self.update_commit_record(length, progress, is_local);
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
    fn update_commit_record(&mut self, length: u64, progress: u64, is_local: bool) {
        let synced_length = match self.database.host {
            Some(_) => exclude_unsynced_padding(length, self.page_bytes),
            None => length,
        };
        let mark = (self.database.read_wal_mark(synced_length)).unwrap_or_default();
        if decode_mark(&mark).0 != decode_mark(&self.commit_recorder.record.mark).0 {
            self.commit_recorder.volatile_deletions.clear();
        }
        let mut must_sync = is_local;
        for (namespace, key) in std::mem::take(&mut self.commit_recorder.changed_keys) {
            // A rollback may have undone the change.
            let is_deleted = matches!(self.get_encoded_value(&namespace, &key), Ok(None));
            let is_volatile = !is_copied(&namespace);
            let (recorder, hash) = (
                &mut self.commit_recorder,
                compute_key_hash(&namespace, &key),
            );
            recorder.copied_deletions.remove(&hash);
            recorder.volatile_deletions.remove(&hash);
            match (is_deleted, is_volatile) {
                (true, true) => _ = recorder.volatile_deletions.insert(hash),
                (true, false) => _ = recorder.copied_deletions.insert(hash),
                (false, _) => {}
            }
            // No peer repeats the deletion of a key or a setting.
            must_sync |= !is_volatile;
        }
        let page_count = self.database.query_value("PRAGMA page_count", []);
        let recorder = &mut self.commit_recorder;
        recorder.record = CommitRecord {
            mark,
            page_count: page_count.unwrap_or_default().unwrap_or(0),
            deleted_key_hashes: &recorder.copied_deletions | &recorder.volatile_deletions,
            incarnation: self.incarnation,
            progress,
        };
        recorder.write_record(must_sync);
    }
}

/// The record has hashes, so that it does not name an unfollowed user or a deleted group.
fn compute_key_hash(namespace: &str, key: &[u8]) -> KeyHash {
    let hash = blake3::hash(&encode_value(&(namespace, key)));
    std::array::from_fn(|index| hash.as_bytes()[index])
}
