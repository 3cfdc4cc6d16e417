//! The entries on the branches of a forked log.

use std::ops::ControlFlow;

use serde::Serialize;
use shardfeed_core::LogId;
use shardfeed_core::log::{EntryKind, PayloadHeader};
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
        let branches = [
            self.store.list_branches(&log)?,
            self.store.list_overruled_branches(&log)?,
        ]
        .concat();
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

    /// Returns the last listed sequence of the branches of `log`. A cut-off withdraws nothing, and the
    /// author's own devices list all late entries.
    fn compute_branch_limit(&mut self, log: &LogRow) -> Result<u64> {
        let limit = log.visible_limit.unwrap_or(u64::MAX);
        if self.store.get_late_cut_off(log)?.is_none() || self.is_author_hidden(log)? {
            Ok(limit)
        } else if log.author == self.get_user_id() {
            Ok(u64::MAX)
        } else {
            Ok(limit.max(self.store.get_branch_limit(log)?))
        }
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
