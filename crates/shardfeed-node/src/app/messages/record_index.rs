//! The index of records: for each register, the newest effective record of each message log.
//!
//! It is a function of the stored entries and of each log's limit, so the order of arrival is irrelevant.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use serde::{Deserialize, Serialize};
use shardfeed_core::group::Membership;
use shardfeed_core::{GroupId, Hash, LogId, UserId};
use shardfeed_store::{LogRow, Store};

use super::record::{Record, RecordKind, RecordValue};
use crate::Result;

/// A [`RecordKind`] and a subject.
type Register = (u8, Hash);

shardfeed_store::define_tables! {
    /// Maps a group, a register and a log to a [`StoredRecord`]. Its keys are bytes, to select by any prefix.
    const RECORDS: Table<Vec<u8>, StoredRecord> = ("volatile/records", Derived, User);
    /// Has the registers of each log in `RECORDS`, with the sequence of its record.
    const LOG_REGISTERS: Table<(GroupId, (LogId, Register)), u64> =
        ("volatile/records/logs", Derived, User);
    /// Maps a log to the last sequence whose record has an effect, if there is such a limit.
    const LOG_LIMITS: Table<(GroupId, LogId), u64> = ("volatile/records/limits", Derived, User);
}

/// A record with its origin. The text of an edit and the bytes of a photo are omitted, so that a deletion leaves no copy.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct StoredRecord {
    pub(super) group_id: GroupId,
    pub(super) log_id: LogId,
    pub(super) sequence: u64,
    pub(super) author: Membership,
    /// From the entry's header.
    pub(super) logical_clock: u64,
    pub(super) record: Record,
}

impl StoredRecord {
    /// Whether the subject is the user who wrote the record.
    pub(super) fn is_about_author(&self) -> bool {
        self.record.subject.0 == self.author.user_id.0
    }

    /// Of the records of one register, the one with the greatest key applies.
    pub(super) fn get_precedence(&self) -> (u64, LogId, u64) {
        (self.record.version, self.log_id, self.sequence)
    }
}

/// The records of one group.
#[derive(Clone, Copy)]
pub(crate) struct RecordIndex(pub(crate) GroupId);

impl RecordIndex {
    fn encode_key(self, log_id: LogId, (kind, subject): Register) -> Vec<u8> {
        [&self.0.0[..], &[kind], &subject.0, &log_id.0].concat()
    }

    /// Adds `stored` unless its log has a record of the register that takes precedence.
    pub(super) fn insert_record(self, store: &mut Store, mut stored: StoredRecord) -> Result<()> {
        let register = (stored.record.value.get_kind() as u8, stored.record.subject);
        let key = self.encode_key(stored.log_id, register);
        let held = store.get_row(RECORDS, &key)?;
        if held.is_some_and(|held| held.get_precedence() >= stored.get_precedence()) {
            return Ok(());
        }
        match &mut stored.record.value {
            RecordValue::Edit(text) => text.clear(),
            RecordValue::Photo(bytes) => bytes.clear(),
            _ => {}
        }
        let log_key = (self.0, (stored.log_id, register));
        store.put_row(LOG_REGISTERS, &log_key, &stored.sequence)?;
        Ok(store.put_row(RECORDS, &key, &stored)?)
    }

    /// Lists each log's record of `kind` for `subject`, or for all subjects.
    pub(super) fn list_records(
        self,
        store: &Store,
        kind: RecordKind,
        subject: Option<Hash>,
    ) -> Result<Vec<StoredRecord>> {
        let subject = subject.as_ref().map_or(&[][..], |subject| &subject.0);
        let prefix = [&self.0.0[..], &[kind as u8], subject].concat();
        let rows = store.list_prefixed_rows(RECORDS, &prefix)?;
        Ok(rows.into_iter().map(|(_, stored)| stored).collect())
    }

    /// Saves the `limit` of a log, and returns the first sequence that must be indexed again for it.
    pub(super) fn set_limit(
        self,
        store: &mut Store,
        log_id: LogId,
        limit: Option<u64>,
    ) -> Result<Option<u64>> {
        let previous = store.get_row(LOG_LIMITS, &(self.0, log_id))?;
        match limit {
            _ if limit == previous => return Ok(None),
            Some(limit) => store.put_row(LOG_LIMITS, &(self.0, log_id), &limit)?,
            None => _ = store.delete_row(LOG_LIMITS, &(self.0, log_id))?,
        }
        let [previous, limit] = [previous, limit].map(|limit| limit.unwrap_or(u64::MAX));
        if limit > previous {
            return Ok(Some(previous + 1));
        }
        let is_void = |_: &Store, sequence| Ok(sequence > limit);
        // The records that the deleted ones replaced apply again.
        Ok(self.delete_records(store, log_id, is_void)?.then_some(1))
    }

    /// Deletes the records of `log` whose entries are erased or gone. If there were any, it returns the
    /// limit up to which the log must be indexed again.
    pub(super) fn delete_erased_records(
        self,
        store: &mut Store,
        log: &LogRow,
    ) -> Result<Option<u64>> {
        let is_erased = |store: &Store, sequence| {
            Ok((store.get_entry(log.key, sequence)?).is_none_or(|entry| entry.is_erased))
        };
        if !self.delete_records(store, log.head.log_id, is_erased)? {
            return Ok(None);
        }
        let limit = store.get_row(LOG_LIMITS, &(self.0, log.head.log_id))?;
        Ok(Some(limit.unwrap_or(u64::MAX)))
    }

    /// Deletes the records of a log whose sequence satisfies `is_void`, and returns whether there were any.
    fn delete_records(
        self,
        store: &mut Store,
        log_id: LogId,
        is_void: impl Fn(&Store, u64) -> Result<bool>,
    ) -> Result<bool> {
        let (mut rows, mut has_deleted) = (Vec::new(), false);
        let first_key = (self.0, (log_id, (0, Hash([0; 32]))));
        store.visit_rows_from(LOG_REGISTERS, &first_key, |key, sequence| {
            let (group_id, (row_log_id, register)) = key;
            if (group_id, row_log_id) != (self.0, log_id) {
                return Ok(ControlFlow::Break(()));
            }
            rows.push((register, sequence));
            Ok(ControlFlow::Continue(()))
        })?;
        for (register, sequence) in rows {
            if is_void(store, sequence)? {
                self.delete_record(store, log_id, register)?;
                has_deleted = true;
            }
        }
        Ok(has_deleted)
    }

    fn delete_record(self, store: &mut Store, log_id: LogId, register: Register) -> Result<()> {
        store.delete_row(LOG_REGISTERS, &(self.0, (log_id, register)))?;
        store.delete_row(RECORDS, &self.encode_key(log_id, register))?;
        Ok(())
    }

    /// Deletes the index, when the group's message logs are deleted.
    pub(crate) fn delete_all(self, store: &mut Store) -> Result<()> {
        for ((_, (log_id, register)), _) in store.list_prefixed_rows(LOG_REGISTERS, &self.0)? {
            self.delete_record(store, log_id, register)?;
        }
        for (key, _) in store.list_prefixed_rows(LOG_LIMITS, &self.0)? {
            store.delete_row(LOG_LIMITS, &key)?;
        }
        Ok(())
    }
}

/// The records of one conversation, which may consist of several groups.
pub(in crate::app) struct ChatRecords(pub(super) Vec<GroupId>);

impl ChatRecords {
    /// Like [`RecordIndex::list_records`], for all groups.
    pub(super) fn list_records(
        &self,
        store: &Store,
        kind: RecordKind,
        subject: Option<Hash>,
    ) -> Result<Vec<StoredRecord>> {
        let mut records = Vec::new();
        for &group_id in &self.0 {
            records.extend(RecordIndex(group_id).list_records(store, kind, subject)?);
        }
        Ok(records)
    }

    /// Returns the record of `kind` for `subject` that applies for each user.
    pub(super) fn load_user_records(
        &self,
        store: &Store,
        kind: RecordKind,
        subject: Hash,
    ) -> Result<BTreeMap<UserId, Record>> {
        let mut records = self.list_records(store, kind, Some(subject))?;
        records.sort_unstable_by_key(StoredRecord::get_precedence);
        let mut user_records = BTreeMap::new();
        user_records
            .extend((records.into_iter()).map(|stored| (stored.author.user_id, stored.record)));
        Ok(user_records)
    }
}
