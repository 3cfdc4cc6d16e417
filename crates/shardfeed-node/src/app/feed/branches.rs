//! The entries on the branches of a forked log.

use std::ops::ControlFlow;

use serde::Serialize;
use shardfeed_core::log::{EntryKind, PayloadHeader};
use shardfeed_core::{BlobId, GroupId, Hash, LogId, Topic};
use shardfeed_store::{ContentEntry, EntryCursor, EntryRow, LogFilter, LogKind, LogRow};

use super::paging::encode_cursor;
use super::{Entry, MAX_PAGE_LIMIT, PageRequest};
use crate::{App, Error, Result};

/// A page ends early once its payloads reach this size.
const PAGE_BYTES_MAX: usize = 8 << 20;

/// An entry at or after a fork. Its author also signed a contradicting one.
#[derive(Debug, Clone, Serialize, utoipa::ToSchema)]
pub struct BranchEntry {
    /// The index of its branch, from 0 for the longest. It can change as branches grow.
    pub branch: usize,
    /// The entry.
    #[serde(flatten)]
    pub entry: Entry,
}

/// A page of entries, ordered by branch and sequence.
#[derive(Debug, Clone, Default, Serialize, utoipa::ToSchema)]
pub struct BranchEntryList {
    /// The entries.
    pub entries: Vec<BranchEntry>,
    /// The `after` value of the next page, or null on the last.
    pub next: Option<String>,
}

pub(super) fn has_kind(row: &EntryRow, kind: EntryKind) -> bool {
    !row.is_erased
        && PayloadHeader::split_payload(&row.payload).is_ok_and(|(header, _)| header.kind == kind)
}

impl App {
    /// Lists the application entries on the stored branches of the forked log `log_id`. Cut-offs and
    /// blocks apply as in other lists.
    pub fn list_branch_entries(
        &mut self,
        log_id: LogId,
        page: &PageRequest,
    ) -> Result<BranchEntryList> {
        let (log, limit) = (self.find_forked_log(log_id)?, page.get_limit()?);
        let mut list = BranchEntryList::default();
        if !matches!(log.kind, LogKind::Public | LogKind::Group)
            || log
                .get_group_id()
                .is_some_and(|group_id| Some(group_id) == self.get_own_devices_group_id())
            || self.store.is_blocked(&log.author)?
        {
            return Ok(list);
        }
        let (first_branch, mut first_sequence) =
            page.decode_cursor::<(usize, u64)>()?.unwrap_or((0, 1));
        let (mut rows, mut payload_bytes) = (Vec::new(), 0);
        let last_sequence = self.compute_branch_limit(&log)?;
        let branches = self.list_stored_branches(&log)?;
        for (branch, branch_log) in branches.iter().enumerate().skip(first_branch) {
            let sequences = std::mem::replace(&mut first_sequence, 1)..=last_sequence;
            self.store.visit_entries(branch_log.key, sequences, |row| {
                if rows.len() == limit || payload_bytes >= PAGE_BYTES_MAX {
                    list.next
                        .get_or_insert_with(|| encode_cursor((branch, row.sequence)));
                    return ControlFlow::Break(());
                }
                payload_bytes += row.payload.len();
                rows.extend(has_kind(&row, EntryKind::Content).then_some((branch, row)));
                ControlFlow::Continue(())
            })?;
        }
        for (branch, entry) in rows {
            let item = ContentEntry {
                log: log.clone(),
                entry,
                cursor: EntryCursor::default(),
            };
            list.entries.extend(
                self.decode_entry(&item)?
                    .map(|entry| BranchEntry { branch, entry }),
            );
        }
        Ok(list)
    }

    /// Lists the branches of `log`, and then those that its cut-off overrules.
    fn list_stored_branches(&self, log: &LogRow) -> Result<Vec<LogRow>> {
        let overruled = self.store.list_overruled_branches(log)?;
        Ok([self.store.list_branches(log)?, overruled].concat())
    }

    /// Returns the last listed sequence of the branches of `log`. A cut-off withdraws nothing, and the
    /// author's own devices list all late entries.
    fn compute_branch_limit(&mut self, log: &LogRow) -> Result<u64> {
        let limit = log.visible_limit.unwrap_or(u64::MAX);
        if self.store.get_late_cut_off(log)?.is_none() || self.is_author_hidden(log)? {
            Ok(limit)
        } else if log.author == self.get_user_id() {
            Ok(u64::MAX)
        } else {
            let agreed_sequence = match log.get_group_id() {
                Some(group_id) if !self.is_purge_requested(group_id)? => {
                    self.find_agreed_sequence(group_id, log)?
                }
                _ => 0,
            };
            Ok((limit.max(agreed_sequence)).max(self.store.get_branch_limit(log)?))
        }
    }

    /// Returns this user's application entry `entry_id` if it is on a branch of a log in `topic`.
    pub(super) fn find_own_branch_entry(
        &self,
        topic: Topic,
        entry_id: Hash,
    ) -> Result<Option<ContentEntry>> {
        let mut logs = self.store.list_author_logs(&topic, &self.get_user_id())?;
        logs.retain(|log| log.kind == LogKind::Group || log.scope.as_purpose().is_some());
        self.find_branch_entry(logs, |item| item.entry.hash == entry_id)
    }

    /// Saves the reference from a message on a branch in `group_id` to `blob_id`, and returns that
    /// message. The scan for references does not read branches.
    pub(crate) fn reference_branch_file(
        &mut self,
        group_id: GroupId,
        blob_id: BlobId,
    ) -> Result<Option<ContentEntry>> {
        let logs = (self.store).list_logs_of_kind(&Topic::Group(group_id), LogKind::Group)?;
        let item = self.find_branch_entry(
            logs,
            |item| matches!(self.read_attachments(item), Ok(Some(ids)) if ids.contains(&blob_id)),
        )?;
        if let Some(item) = &item
            && let reference = self.load_reference(item, blob_id)?
            && self.get_reference(&reference.encode_key())?.is_none()
        {
            self.save_reference(&reference)?;
        }
        Ok(item)
    }

    /// Returns the first application entry on a branch of `logs` that satisfies `is_match`.
    fn find_branch_entry(
        &self,
        logs: Vec<LogRow>,
        is_match: impl Fn(&ContentEntry) -> bool,
    ) -> Result<Option<ContentEntry>> {
        for log in logs.iter().filter(|log| log.fork_sequence.is_some()) {
            for branch in self.list_stored_branches(log)? {
                let mut found = None;
                (self.store).visit_entries(branch.key, 1..=branch.head.sequence, |entry| {
                    let (log, cursor) = (log.clone(), EntryCursor::default());
                    let item = ContentEntry { log, entry, cursor };
                    if !has_kind(&item.entry, EntryKind::Content) || !is_match(&item) {
                        return ControlFlow::Continue(());
                    }
                    found = Some(item);
                    ControlFlow::Break(())
                })?;
                if found.is_some() {
                    return Ok(found);
                }
            }
        }
        Ok(None)
    }

    fn find_forked_log(&self, log_id: LogId) -> Result<LogRow> {
        let filter = LogFilter {
            forked_only: true,
            ..LogFilter::default()
        };
        let mut cursor = None;
        loop {
            let page = self.store.list_logs(&filter, cursor, MAX_PAGE_LIMIT)?;
            cursor = page.next;
            let log = page.items.into_iter().find(|log| log.head.log_id == log_id);
            if log.is_some() || cursor.is_none() {
                return log
                    .ok_or_else(|| Error::NotFound(format!("no forked log has log_id {log_id}")));
            }
        }
    }
}
