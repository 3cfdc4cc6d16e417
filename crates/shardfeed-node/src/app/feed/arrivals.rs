//! The list of entries and deletions in the order in which they became visible, and its cursor.

use serde::Serialize;
use shardfeed_core::{GroupId, Hash, LogId, UserId};
use shardfeed_store::{DeletedEntry, EntryCursor, EntryFilter, StartRecord, Store};

use super::arrival_resets::{EntryIdPosition, resolve_entry_id};
use super::paging::encode_cursor;
use super::{Entry, EntryList, MAX_PAGE_LIMIT, PageRequest};
use crate::{App, Error, Result};

/// Only the position of the [`EntryCursor`] counts. Release 0.3.0 issued that without a start.
type ArrivalCursor = (EntryCursor, Option<StartRecord>);

/// The fewest entries that are read from the store after a read that left the page empty.
const RETRY_FETCH_COUNT_MIN: usize = 256;

/// An entry that its author deleted. The client may never have read it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, utoipa::ToSchema)]
pub struct Deletion {
    /// The id of the deleted entry.
    #[schema(value_type = String)]
    pub entry_id: Hash,
    /// The user who wrote it.
    #[schema(value_type = String)]
    pub author: UserId,
    /// Its log.
    #[schema(value_type = String)]
    pub log_id: LogId,
    /// Its sequence in the log, from 1.
    pub sequence: u64,
    /// The purpose, for a public entry.
    pub purpose: Option<String>,
    /// The group, for a group entry.
    #[schema(value_type = Option<String>)]
    pub group_id: Option<GroupId>,
}

impl From<DeletedEntry> for Deletion {
    fn from(deleted: DeletedEntry) -> Self {
        Self {
            entry_id: deleted.entry_id,
            author: deleted.log.author,
            log_id: deleted.log.head.log_id,
            sequence: deleted.sequence,
            purpose: deleted.log.scope.as_purpose().map(str::to_owned),
            group_id: deleted.log.get_group_id(),
        }
    }
}

/// The part of the arrival order that one page covers.
struct ArrivalPage {
    start_position: u64,
    end_position: u64,
    has_next: bool,
    /// Whether the client sent a `resume` value. One that continues by entry id cannot pass an empty page.
    may_be_empty: bool,
    /// The entries with their positions.
    entries: Vec<(u64, Entry)>,
}

impl ArrivalPage {
    /// Creates an empty page at the position up to which the client that sent `request` has read.
    fn new(store: &Store, request: &PageRequest) -> Result<Self> {
        let entry_id = (request.after.as_deref()).and_then(|after| after.parse().ok());
        let position = match entry_id {
            Some(entry_id) => match resolve_entry_id(store, entry_id)? {
                EntryIdPosition::Known(position) => position,
                EntryIdPosition::Reordered(position) => {
                    let resume = encode_resume(position, store.read_last_start()?);
                    return Err(Error::CursorReordered { entry_id, resume });
                }
            },
            None => {
                let (cursor, start) = match request.decode_cursor::<ArrivalCursor>() {
                    Ok(cursor) => cursor.unwrap_or_default(),
                    Err(_) => (request.decode_cursor()?.unwrap_or_default(), None),
                };
                cursor.position.min(store.find_shared_position(start)?)
            }
        };
        Ok(Self {
            start_position: position,
            end_position: position,
            has_next: true,
            may_be_empty: request.after.is_some() && entry_id.is_none(),
            entries: Vec::new(),
        })
    }

    /// Reads up to `limit` entries.
    fn read_entries(&mut self, app: &mut App, filter: &EntryFilter, limit: usize) -> Result<()> {
        let mut fetch_count = limit;
        loop {
            let page =
                (app.store).list_entries_by_visibility(filter, self.end_position, fetch_count)?;
            for item in page.items {
                if self.entries.len() == limit {
                    return Ok(());
                }
                self.end_position = item.cursor.position;
                let entry = app.decode_entry(&item)?;
                (self.entries).extend(entry.map(|entry| (item.cursor.position, entry)));
            }
            self.end_position = page.next.map_or(self.end_position, |next| next.position);
            self.has_next = page.next.is_some();
            if !self.has_next || self.may_be_empty || !self.entries.is_empty() {
                return Ok(());
            }
            fetch_count = limit.max(RETRY_FETCH_COUNT_MIN);
        }
    }

    /// Returns the deletions among the page's entries, and those after them if it is the last page. Too
    /// many of them shorten a page that may be empty.
    fn read_deletions(&mut self, store: &Store, filter: &EntryFilter) -> Result<Vec<Deletion>> {
        let last_position = match self.has_next {
            true => self.end_position,
            false => u64::MAX,
        };
        let (mut deletions, mut next) = (Vec::new(), Some(self.start_position));
        while let Some(position) = next {
            let page = store.list_deletions(filter, position, last_position, MAX_PAGE_LIMIT)?;
            if let Some(last) = page.items.last() {
                self.end_position = self.end_position.max(last.position);
            }
            deletions.extend(page.items.into_iter().map(Deletion::from));
            next = page.next;
            if let Some(end_position) = next.take_if(|_| self.may_be_empty) {
                (self.end_position, self.has_next) = (end_position, true);
                (self.entries).retain(|(position, _)| *position <= end_position);
            }
        }
        Ok(deletions)
    }
}

fn encode_resume(position: u64, start: Option<StartRecord>) -> String {
    let cursor = EntryCursor {
        position,
        ..EntryCursor::default()
    };
    encode_cursor((cursor, start))
}

impl App {
    pub(super) fn list_arrived_entries(
        &mut self,
        filter: &EntryFilter,
        request: &PageRequest,
    ) -> Result<EntryList> {
        let mut page = ArrivalPage::new(&self.store, request)?;
        page.read_entries(self, filter, request.get_limit()?)?;
        // A client without a cursor has read nothing that could be deleted.
        let deletions = match request.after {
            Some(_) => page.read_deletions(&self.store, filter)?,
            None => Vec::new(),
        };
        // A failed write would fail the read.
        if !self.store.is_disk_nearly_full() {
            let read_ids = page.entries.iter().map(|(_, entry)| entry.entry_id);
            self.store.record_passed_entries(
                filter,
                page.start_position,
                page.end_position,
                &read_ids.collect(),
            )?;
        }
        let start = self.store.read_last_start()?;
        let resume = encode_resume(page.end_position, start);
        let entries = page.entries.into_iter().map(|(position, entry)| Entry {
            resume: Some(encode_resume(position, start)),
            ..entry
        });
        Ok(EntryList {
            entries: entries.collect(),
            deletions,
            next: page.has_next.then(|| resume.clone()),
            resume: Some(resume),
        })
    }
}
