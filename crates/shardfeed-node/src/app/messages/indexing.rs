//! Writes records, and keeps their index equal to the effective part of each message log.

use std::ops::{ControlFlow, RangeInclusive};

use shardfeed_core::group::{Author, Role, Visibility};
use shardfeed_core::log::{EntryKind, PayloadHeader};
use shardfeed_core::{GroupId, Topic};
use shardfeed_store::{ContentEntry, EntryRow, LogKind, LogRow, Store};

use super::edits::{mark_if_orphaned, mark_unsearchable};
use super::labels::mark_photo_unchecked;
use super::record::{Record, RecordValue};
use super::record_index::{ChatRecords, RecordIndex, StoredRecord};
use crate::app::attachments::EntryAddress;
use crate::app::chat::NameUpdate;
use crate::app::membership::{MembershipHistory, is_device_revoked};
use crate::{App, Reason, Result};

/// Returns the last sequence of `log` whose record has an effect, or `None` for all. Records follow the
/// messages, whose accepted prefix is `message_limit`, with two exceptions. A restriction on posting does
/// not limit them, and no witness or decision extends the cut-off of a revoked device or an excluded
/// member, because whoever keeps a late message is not shown the records before it.
fn compute_record_limit(
    history: &MembershipHistory,
    (author, log): (&Author, &LogRow),
    message_limit: Option<u64>,
) -> Option<u64> {
    let (limit, cut_off) = match history.get_message_visibility(author, &log.head.log_id) {
        Visibility::Visible => (None, None),
        Visibility::Until(cut_off) => (message_limit, Some(cut_off.sequence)),
        Visibility::Hidden => (message_limit, Some(0)),
    };
    let roster = &history.roster;
    let cut_off = cut_off
        .filter(|_| is_device_revoked(roster, author) || roster.is_excluded(&author.membership));
    let common_length = log.fork_sequence.map(|sequence| sequence.saturating_sub(1));
    [limit, cut_off, common_length].into_iter().flatten().min()
}

/// Returns `None` if `entry` is erased or malformed.
pub(in crate::app) fn get_entry_kind(entry: &EntryRow) -> Option<EntryKind> {
    let (header, _) = PayloadHeader::split_payload(&entry.payload).ok()?;
    (!entry.is_erased).then_some(header.kind)
}

/// Whether `entry` is a record or a member's name.
pub(in crate::app) fn is_annotation(entry: &EntryRow) -> bool {
    get_entry_kind(entry) == Some(EntryKind::Annotation)
}

pub(super) fn list_annotations(
    store: &Store,
    log: &LogRow,
    sequences: RangeInclusive<u64>,
) -> Result<Vec<EntryRow>> {
    let mut entries = Vec::new();
    store.visit_entries(log.key, sequences, |entry| {
        entries.extend(Some(entry).filter(is_annotation));
        ControlFlow::Continue(())
    })?;
    Ok(entries)
}

impl App {
    pub(in crate::app) fn get_chat_records(&self, group_id: GroupId) -> ChatRecords {
        ChatRecords(self.list_merged_groups(group_id))
    }

    /// Applies a change of the limit of `log` to the index, and returns the limit.
    pub(in crate::app) fn update_record_limit(
        &mut self,
        group_id: GroupId,
        history: &MembershipHistory,
        (author, log): (&Author, &LogRow),
        message_limit: Option<u64>,
    ) -> Result<u64> {
        if self.is_file_mirror(group_id) || self.is_own_devices_group(group_id) {
            return Ok(0);
        }
        let limit = match self.is_author_hidden(log)? {
            true => Some(0),
            false => compute_record_limit(history, (author, log), message_limit),
        };
        let index = RecordIndex(group_id);
        let first_sequence = index.set_limit(&mut self.store, log.head.log_id, limit)?;
        let limit = limit.unwrap_or(u64::MAX);
        if let Some(first_sequence) = first_sequence {
            self.index_records(group_id, log, first_sequence, limit)?;
        }
        Ok(limit)
    }

    /// Called when `log` may have lost entries. An erased record has no effect, as on a device that never
    /// had its content.
    pub(in crate::app) fn unindex_erased_records(&mut self, log: &LogRow) -> Result<()> {
        if let Some(group_id) = log.get_group_id()
            && let Some(log) = self.store.get_log(&log.topic, &log.head.log_id)?
            && let Some(limit) =
                RecordIndex(group_id).delete_erased_records(&mut self.store, &log)?
        {
            self.index_records(group_id, &log, 1, limit)?;
        }
        Ok(())
    }

    fn index_records(
        &mut self,
        group_id: GroupId,
        log: &LogRow,
        first_sequence: u64,
        limit: u64,
    ) -> Result<()> {
        let sequences = first_sequence..=limit.min(log.head.sequence);
        for entry in list_annotations(&self.store, log, sequences)? {
            if let Some((header, plaintext)) = self.open_annotation(group_id, log, &entry)? {
                self.index_record(group_id, log, entry.sequence, header, &plaintext)?;
            }
        }
        Ok(())
    }

    /// Returns `None` if `entry` is erased, or no held key opens it.
    pub(super) fn open_annotation(
        &self,
        group_id: GroupId,
        log: &LogRow,
        entry: &EntryRow,
    ) -> Result<Option<(PayloadHeader, Vec<u8>)>> {
        match PayloadHeader::split_payload(&entry.payload) {
            Ok((header, body)) if !entry.is_erased => {
                let plaintext = self.open_group_content(group_id, log.author, body)?;
                Ok(plaintext.map(|plaintext| (header, plaintext)))
            }
            _ => Ok(None),
        }
    }

    /// Reads the entry of `stored` and its whole record. Returns `None` if the entry is erased.
    pub(super) fn open_record(
        &self,
        stored: &StoredRecord,
    ) -> Result<Option<(ContentEntry, Record)>> {
        let address = EntryAddress {
            topic: Topic::Group(stored.group_id),
            log_id: stored.log_id,
            sequence: stored.sequence,
        };
        self.read_record(stored.group_id, address)
    }

    /// Returns `None` unless the entry at `address` is a stored record that a held key opens.
    pub(super) fn read_record(
        &self,
        group_id: GroupId,
        address: EntryAddress,
    ) -> Result<Option<(ContentEntry, Record)>> {
        let Some(item) = self.get_stored_entry(address)? else {
            return Ok(None);
        };
        let annotation = self.open_annotation(group_id, &item.log, &item.entry)?;
        let record = annotation.and_then(|(_, plaintext)| Record::decode(&plaintext));
        Ok(record.map(|record| (item, record)))
    }

    /// Indexes the annotation at `sequence` of `log` if its `plaintext` is a record. It is idempotent.
    pub(in crate::app) fn index_record(
        &mut self,
        group_id: GroupId,
        log: &LogRow,
        sequence: u64,
        header: PayloadHeader,
        plaintext: &[u8],
    ) -> Result<()> {
        let Some(record) = Record::decode(plaintext) else {
            return Ok(());
        };
        if let RecordValue::Edit(_) = record.value {
            mark_unsearchable(&mut self.store, record.subject)?;
            if log.author == self.get_user_id() {
                mark_if_orphaned(&mut self.store, group_id, record.subject)?;
            }
        }
        if matches!(record.value, RecordValue::Photo(_)) && log.author == self.get_user_id() {
            mark_photo_unchecked(&mut self.store, group_id)?;
        }
        let stored = StoredRecord {
            group_id,
            log_id: log.head.log_id,
            sequence,
            author: self.get_log_author(log)?.membership,
            logical_clock: header.logical_clock,
            record,
        };
        RecordIndex(group_id).insert_record(&mut self.store, stored)
    }

    /// Derives the index again after a rebuild has emptied it.
    pub(in crate::app) fn reindex_records(&mut self) -> Result<()> {
        for group_id in self.groups.registry.list_ids() {
            let record = self.get_stored_group(group_id)?;
            if record.role == Role::Mirror || record.keys.is_empty() {
                continue;
            }
            let history = self.load_membership_history(group_id)?;
            for log in (self.store).list_logs_of_kind(&Topic::Group(group_id), LogKind::Group)? {
                let author = self.get_log_author(&log)?;
                let accepted = Some(self.find_accepted_sequence(group_id, &log)?);
                let limit =
                    self.update_record_limit(group_id, &history, (&author, &log), accepted)?;
                self.index_records(group_id, &log, 1, limit)?;
            }
        }
        Ok(())
    }

    /// Fails unless this user may write a record, which a restriction on posting and a mute allow.
    pub(super) fn require_record_right(&mut self, group_id: GroupId) -> Result<()> {
        self.require_active_device()?;
        match self.require_posting_right(group_id) {
            Err(error)
                if matches!(
                    error.reason(),
                    Some(Reason::OnlyAdminsPost | Reason::MemberMuted)
                ) =>
            {
                Ok(())
            }
            result => result,
        }
    }

    /// Appends `record` to this device's message log in the conversation of `group_id`.
    pub(super) fn append_record(&mut self, group_id: GroupId, record: &Record) -> Result<()> {
        let group_id = self.list_merged_groups(group_id)[0];
        self.require_record_right(group_id)?;
        self.announce_name(group_id, NameUpdate::IfChanged)?;
        let (spec, body) = self.seal_group_content(group_id, &record.encode())?;
        let published = self.append_entries(&spec, EntryKind::Annotation, &[body])?[0];
        // The next call may precede the commit, which would index the record.
        match (self.store).get_log(&Topic::Group(group_id), &published.log_id)? {
            Some(log) => self.index_records(group_id, &log, published.sequence, u64::MAX),
            None => Ok(()),
        }
    }
}
