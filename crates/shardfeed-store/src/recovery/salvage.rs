//! Copying logs out of a damaged store. It is treated as an untrusted peer: every record passes
//! the verification of an import.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use shardfeed_core::batch::BatchWriter;
use shardfeed_core::replica::{LogRequest, Origin, Replica};
use shardfeed_core::tree::MetafeedEntry;
use shardfeed_core::{LogId, Subscription, Topic, UserId};

use super::source::{Candidate, DamagedDatabase};
use super::{DAMAGED_DIRECTORY_NAME, DamageReport, IncompleteLog};
use crate::disk::read_available_bytes;
use crate::log_row::get_sole_author;
use crate::replica::LogIdentity;
use crate::{AttributeOwner, LogKind, LogRow, Scope, StoragePolicy, Store, StoreError};

/// A read error loses at most this much of the intact data before it.
const BATCH_BYTES: usize = 64 << 10;
/// The imported bytes between two commits, which bounds the memory and the WAL.
const COMMIT_INTERVAL_BYTES: usize = 1 << 20;
/// Other users' public logs leave a quarter of the damaged database's size free, up to this size.
const HEADROOM_BYTES_MAX: u64 = 256 << 20;

/// The state of the copy into a new store.
struct Salvage<'a> {
    store: &'a mut Store,
    directory: Option<&'a Path>,
    uncommitted_bytes: usize,
    /// The copy fails with [`StoreError::DiskFull`] once the disk has less free space.
    headroom_bytes: u64,
    /// The leaf logs of which a copy ended early. A later copy may have completed them.
    incomplete_logs: BTreeMap<LogId, IncompleteLog>,
}

impl Store {
    /// Imports what `damaged` can still export, and commits. The data of `owner` and all groups must
    /// fit on the disk of `directory`; other users' public logs follow while there is room.
    pub(super) fn salvage_data(
        &mut self,
        damaged: &mut DamagedDatabase,
        owner: Option<UserId>,
        directory: Option<&Path>,
    ) -> Result<(), StoreError> {
        let (mut required_topics, optional_topics): (Vec<Topic>, Vec<Topic>) = (damaged
            .topic_keys
            .keys())
        .partition(|topic| get_sole_author(topic).is_none_or(|user_id| owner == Some(user_id)));
        // The user's shards announce its logs in the groups.
        required_topics.sort_by_key(|topic| matches!(topic, Topic::Group(_)));
        let unlimited = StoragePolicy {
            author_bytes_max: u64::MAX,
            author_log_count_max: u64::MAX,
            ..StoragePolicy::default()
        };
        self.set_policy(unlimited, owner);
        let mut salvage = Salvage {
            store: self,
            directory,
            uncommitted_bytes: 0,
            headroom_bytes: 0,
            incomplete_logs: BTreeMap::new(),
        };
        salvage.copy_topics(damaged, &required_topics)?;
        salvage.headroom_bytes = HEADROOM_BYTES_MAX.min(damaged.pages.get_database_bytes() / 4);
        let result = salvage.copy_topics(damaged, &optional_topics);
        let mut report = DamageReport {
            incomplete_logs: salvage.incomplete_logs.into_values().collect(),
            is_refilled: false,
        };
        match result {
            Err(StoreError::DiskFull) => {
                tracing::warn!("the disk has no room to salvage all public logs of other users");
                self.rollback()?;
            }
            result => result?,
        }
        if let Some(directory) = directory {
            report.remove_complete_logs(self)?;
            report.write_file(&directory.join(DAMAGED_DIRECTORY_NAME));
        }
        self.set_policy(StoragePolicy::default(), None);
        Ok(())
    }
}

/// Only a failure of the new store is an error.
impl Salvage<'_> {
    fn copy_topics(
        &mut self,
        damaged: &mut DamagedDatabase,
        topics: &[Topic],
    ) -> Result<(), StoreError> {
        for &topic in topics {
            // The certificate of a member's device may be damaged, and its user's root has another.
            let mut has_other_root = false;
            for author in self.copy_candidates(damaged, topic)? {
                if damaged.topic_keys.contains_key(&Topic::User(author)) {
                    self.copy_candidates(damaged, Topic::User(author))?;
                    has_other_root = true;
                }
            }
            if has_other_root {
                self.copy_candidates(damaged, topic)?;
            }
        }
        self.store.commit().map(drop)
    }

    /// Copies `topic` under each copy of its ids. If it is a group, returns the authors of the logs that were refused.
    fn copy_candidates(
        &mut self,
        damaged: &mut DamagedDatabase,
        topic: Topic,
    ) -> Result<BTreeSet<UserId>, StoreError> {
        let mut authors = BTreeSet::new();
        for candidate in [Candidate::First, Candidate::Last] {
            let source = damaged.load_topic(topic, candidate, self.store)?;
            self.copy_topic(source, topic)?;
            if let Topic::Group(_) = topic {
                for log in source.list_topic_logs(&topic).unwrap_or_default() {
                    if self.store.get_log(&topic, &log.head.log_id)?.is_none() {
                        authors.insert(log.author);
                    }
                }
            }
            if !damaged.has_other_candidate {
                break;
            }
        }
        Ok(authors)
    }

    fn copy_topic(&mut self, source: &mut Store, topic: Topic) -> Result<(), StoreError> {
        let logs = source.list_topic_logs(&topic).unwrap_or_default();
        self.store.is_salvaging = true;
        let result = self.copy_logs(source, topic, &logs);
        let result = result.and_then(|()| self.copy_limits(source, topic, &logs));
        self.store.is_salvaging = false;
        result?;
        for log in self.store.list_topic_logs(&topic)? {
            // Without its cut-off, a limit does not tell which deletions are late.
            if log.visible_limit.is_none() || self.store.get_late_cut_off(&log)?.is_some() {
                self.store.resume_tombstones(&log)?;
            }
        }
        self.record_incomplete_logs(topic, &logs)?;
        self.copy_application_records(source, topic)
    }

    fn record_incomplete_logs(&mut self, topic: Topic, logs: &[LogRow]) -> Result<(), StoreError> {
        for log in logs {
            let (log_id, sequence) = (log.head.log_id, log.head.sequence);
            if (LogKind::Membership..=LogKind::Group).contains(&log.kind)
                && (self.store.get_log(&topic, &log_id)?).map_or(0, |copy| copy.head.sequence)
                    < sequence
            {
                let incomplete = IncompleteLog {
                    topic,
                    log_id,
                    author: log.author,
                    sequence,
                };
                self.incomplete_logs.insert(log_id, incomplete);
            }
        }
        Ok(())
    }

    fn copy_logs(
        &mut self,
        source: &mut Store,
        topic: Topic,
        logs: &[LogRow],
    ) -> Result<(), StoreError> {
        let is_transferred = self.transfer_logs(source, topic, logs, BATCH_BYTES)?;
        if !is_transferred {
            for log in logs.chunks(1) {
                self.transfer_logs(source, topic, log, 1)?;
            }
        }
        // No transfer reads the certificate of a withheld log.
        let is_withheld = |log: &LogRow| matches!(log.scope, Scope::Withheld(_) | Scope::Unlisted);
        if !is_transferred || logs.iter().any(is_withheld) {
            self.copy_logs_without_certificate(source, topic, logs)?;
        }
        self.copy_logs_without_deletion_proofs(source, topic, logs)?;
        for log in logs {
            if Some(log.author) == self.store.owner
                && (LogKind::Membership..=LogKind::Group).contains(&log.kind)
            {
                if is_withheld(log) {
                    self.copy_withheld_log(source, log.clone())?;
                }
                self.store.save_unsigned_entries(source, log)?;
                self.store.save_detached_entries(source, log)?;
            }
        }
        Ok(())
    }

    /// Copies how much of each of `logs` is shown, and where its late entries start.
    fn copy_limits(
        &mut self,
        source: &Store,
        topic: Topic,
        logs: &[LogRow],
    ) -> Result<(), StoreError> {
        for log in logs
            .iter()
            .filter(|log| log.kind == LogKind::Group || log.visible_limit.is_some())
        {
            if let Some(mut salvaged) = self.store.get_log(&topic, &log.head.log_id)? {
                self.store
                    .set_visible_limit(&mut salvaged, log.visible_limit)?;
                if let Ok(cut_off @ Some(_)) = source.get_late_cut_off(log) {
                    self.store.set_late_cut_off(&salvaged, cut_off)?;
                }
            }
        }
        Ok(())
    }

    /// A leaf log ends before a deleted entry whose stored proof is damaged. This derives the proofs
    /// from the tombstones in `logs`, and copies the rest of each incomplete log.
    fn copy_logs_without_deletion_proofs(
        &mut self,
        source: &mut Store,
        topic: Topic,
        logs: &[LogRow],
    ) -> Result<(), StoreError> {
        let leaves =
            || (logs.iter()).filter(|log| matches!(log.kind, LogKind::Public | LogKind::Group));
        let mut incomplete_logs = Vec::new();
        for log in leaves() {
            let salvaged = self.store.get_log(&topic, &log.head.log_id)?;
            if salvaged.is_some_and(|salvaged| salvaged.head.sequence < log.head.sequence) {
                incomplete_logs.push(log.clone());
            }
        }
        let has_incomplete_log = |log: &&LogRow| {
            incomplete_logs
                .iter()
                .any(|other| other.author == log.author)
        };
        let mut has_proofs = false;
        for log in leaves().filter(has_incomplete_log) {
            source.database.clear_failure();
            for proof in source.derive_deletion_proofs(log).unwrap_or_default() {
                let mut writer = BatchWriter::default();
                writer.write_tombstone(&proof);
                let batch = writer.into_bytes();
                has_proofs |= (self
                    .store
                    .import_batch(&topic.into(), &batch, Origin::Local))
                .is_ok();
                self.store.database.check_failure()?;
                self.count_copied_bytes(batch.len())?;
            }
        }
        for log in incomplete_logs.chunks(1).filter(|_| has_proofs) {
            if !self.transfer_logs(source, topic, log, BATCH_BYTES)? {
                self.transfer_logs(source, topic, log, 1)?;
            }
        }
        Ok(())
    }

    /// Copies those of the user's leaf `logs` whose certificate is damaged, with one from the salvaged shards.
    fn copy_logs_without_certificate(
        &mut self,
        source: &mut Store,
        topic: Topic,
        logs: &[LogRow],
    ) -> Result<(), StoreError> {
        let Some(author) = get_sole_author(&topic).or(self.store.owner) else {
            return Ok(());
        };
        let mut certificates = self.store.derive_leaf_certificates(topic, author)?;
        // A shard from before the link is only in `source`.
        source.database.clear_failure();
        certificates.extend(
            source
                .derive_leaf_certificates(topic, author)
                .unwrap_or_default(),
        );
        let mut repaired_logs = Vec::new();
        source.database.clear_failure();
        for log in logs {
            if let Some(certificate) = certificates.get(&log.head.log_id)
                && source.get_certificate(log.key)?.is_empty()
            {
                source.write_certificate(log, certificate, 0)?;
                repaired_logs.push(log.clone());
            }
        }
        self.transfer_logs(source, topic, &repaired_logs, BATCH_BYTES)
            .map(drop)
    }

    /// Copies a leaf log of this device from before it was linked. Only a log with a head is exported
    /// and imported, so it has one during the copy.
    fn copy_withheld_log(&mut self, source: &mut Store, mut log: LogRow) -> Result<(), StoreError> {
        let (topic, log_id) = (log.topic, log.head.log_id);
        if let Some(LogIdentity {
            scope,
            announcement: Some((entry, leaf)),
            ..
        }) = self
            .store
            .identify_log(topic, &source.get_certificate(log.key)?)?
            && let Ok(entry) = entry.verify()
            && let Some(mut copy) = self
                .store
                .insert_own_log(&entry, &leaf)
                .and_then(|_| self.store.get_log(&topic, &log_id))?
        {
            let withheld_scope = copy.scope.clone();
            source.database.clear_failure();
            source.set_scope(&mut log, scope.clone(), Origin::Local)?;
            self.store.set_scope(&mut copy, scope, Origin::Local)?;
            let logs = [log];
            self.transfer_logs(source, topic, &logs, BATCH_BYTES)?;
            self.copy_logs_without_deletion_proofs(source, topic, &logs)?;
            self.store
                .set_scope(&mut copy, withheld_scope, Origin::Local)?;
        }
        Ok(())
    }

    /// Copies the records of a group that no import restores, such as a mirror's key packages. An import
    /// would take a copied deletion proof for already applied.
    fn copy_application_records(&mut self, source: &Store, topic: Topic) -> Result<(), StoreError> {
        let owner = AttributeOwner::Topic(topic);
        for (name, value) in source.list_records(owner, &[]).unwrap_or_default() {
            if matches!(topic, Topic::Group(_)) && !Store::is_deletion_record(&name) {
                self.store.put_attribute(owner, &name, &value)?;
                self.count_copied_bytes(value.len())?;
            }
        }
        Ok(())
    }

    /// Returns `false` if a damaged record ended the transfer.
    fn transfer_logs(
        &mut self,
        source: &mut Store,
        topic: Topic,
        logs: &[LogRow],
        batch_bytes: usize,
    ) -> Result<bool, StoreError> {
        let subscription = Subscription::from(topic);
        let requests = logs.iter().map(|log| LogRequest {
            log_id: log.head.log_id,
            remote_sequence: None,
        });
        let Ok(mut export) = source.start_export(&subscription, requests.collect(), true) else {
            return Ok(false);
        };
        while let Some(result) = source.export_batch(&mut export, batch_bytes).transpose() {
            let Ok(batch) = result else {
                return Ok(false);
            };
            if self
                .store
                .import_batch(&subscription, &batch, Origin::Local)
                .is_err()
            {
                return self.store.database.check_failure().map(|()| false);
            }
            self.count_copied_bytes(batch.len())?;
        }
        Ok(true)
    }

    fn count_copied_bytes(&mut self, byte_count: usize) -> Result<(), StoreError> {
        self.uncommitted_bytes += byte_count;
        if self.uncommitted_bytes >= COMMIT_INTERVAL_BYTES {
            self.uncommitted_bytes = 0;
            self.store.commit()?;
            if self.directory.map_or(u64::MAX, read_available_bytes) < self.headroom_bytes {
                return Err(StoreError::DiskFull);
            }
        }
        Ok(())
    }
}
