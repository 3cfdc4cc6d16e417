//! Background maintenance of the timeline index and the term index.

use std::time::Duration;

use shardfeed_store::{ContentEntry, EntryFilter, EntryRange, Order};

use super::terms::{Relation, SEALED_TERM, append_text_terms, extract_text, read_reference};
use crate::app::{Action, Timer};
use crate::{App, Event, Result};

/// Indexing starts this long after the last change, so it does not compete with a catch-up.
const IDLE_DELAY: Duration = Duration::from_secs(2);
/// The delay while the timeline backlog is long enough to slow down the next query. It outlasts
/// one step of a catch-up, with its checkpoint.
const TIMELINE_IDLE_DELAY: Duration = Duration::from_millis(300);
/// Terms cost more CPU than verifying and storing an entry. Until a timeline or search is requested,
/// they are indexed only after this delay, which outlasts a catch-up on a slow link.
const UNATTENDED_DELAY: Duration = Duration::from_secs(600);
/// A store of this size skips `UNATTENDED_DELAY`, because its first search would wait too long.
const LARGE_STORE_ENTRY_COUNT: u64 = 150_000;
/// The pause between two slices, in which other work runs.
const SLICE_INTERVAL: Duration = Duration::from_millis(2);
/// Under continuous traffic, a change postpones a slice only this long after the previous one.
const POSTPONEMENT_MAX: Duration = Duration::from_secs(10);
/// The number of entries that one slice adds to the timeline index.
const TIMELINE_SLICE_ENTRY_COUNT: usize = 4_096;
/// The timeline backlog above which slices run during a catch-up too. It bounds the work of the
/// first query after a restart.
const TIMELINE_BACKLOG_MAX: u64 = 120_000;
/// The number of entries that one slice adds to the term index.
const TERM_SLICE_ENTRY_COUNT: usize = 128;
/// The payload size at which a slice of the term index ends early.
const TERM_SLICE_BYTES: usize = 16 << 10;

impl App {
    /// Adds a bounded number of entries to the search index and returns whether it is complete.
    /// The node also does this in the background.
    pub fn update_search_index(&mut self) -> Result<bool> {
        let mut payload_bytes = 0;
        for item in self.store.list_unindexed_entries(TERM_SLICE_ENTRY_COUNT)? {
            if payload_bytes >= TERM_SLICE_BYTES {
                break;
            }
            payload_bytes += item.entry.payload.len();
            let terms = self.extract_terms(&item)?;
            self.store.set_entry_terms(
                item.cursor.position,
                terms.as_deref().unwrap_or(SEALED_TERM),
            )?;
        }
        if payload_bytes > 0 {
            self.store.merge_term_segments()?;
        }
        Ok(self.store.list_unindexed_entries(1)?.is_empty())
    }

    /// Indexes the next group entries whose key arrived after them.
    pub(super) fn reindex_sealed_entries(&mut self) -> Result<()> {
        let range = EntryRange {
            after: self.feed.sealed_cursor,
            ..EntryRange::new(Order::NewestFirst, TERM_SLICE_ENTRY_COUNT)
        };
        let page = self.store.find_entries_by_terms(
            &[SEALED_TERM.into()],
            &EntryFilter::default(),
            range,
        )?;
        self.feed.sealed_cursor = page.next;
        for item in page.items.iter().rev() {
            if let Some(terms) = self.extract_terms(item)? {
                self.store.set_entry_terms(item.cursor.position, &terms)?;
            }
        }
        Ok(())
    }

    fn extract_terms(&mut self, item: &ContentEntry) -> Result<Option<String>> {
        if item
            .log
            .get_group_id()
            .is_some_and(|group_id| Some(group_id) == self.get_own_devices_group_id())
        {
            return Ok(Some(String::new()));
        }
        let Some(entry) = self.decode_entry(item)? else {
            return Ok(None);
        };
        let content = entry.parse_content();
        let mut terms = Relation::Identity.format_term(&entry.entry_id);
        for (relation, field) in [(Relation::Reply, "reply_to"), (Relation::Like, "target")] {
            if let Some(entry_id) = read_reference(&content, field) {
                terms = format!("{terms} {}", relation.format_term(&entry_id));
            }
        }
        append_text_terms(&extract_text(&content), &mut terms);
        Ok(Some(terms))
    }

    pub(super) fn schedule_indexing(&mut self) {
        let pending_since = *self.feed.indexing_pending_since.get_or_insert(self.now);
        if !self.config.is_relay && self.store.get_timeline_backlog() > TIMELINE_BACKLOG_MAX {
            self.set_timer(Timer::Feed, Duration::ZERO);
        } else if self.store.get_timeline_backlog() > TIMELINE_SLICE_ENTRY_COUNT as u64
            && !self.config.is_relay
        {
            self.set_timer(Timer::Feed, TIMELINE_IDLE_DELAY);
        } else if self.now - pending_since < POSTPONEMENT_MAX {
            self.set_timer(Timer::Feed, IDLE_DELAY);
        }
    }

    /// Keeps slices from running between the steps of a search that scans unindexed entries.
    pub(super) fn postpone_indexing(&mut self) {
        if self.store.get_term_backlog() > 0 {
            self.set_timer(Timer::Feed, TIMELINE_IDLE_DELAY);
        }
    }

    /// Runs one slice of indexing.
    pub(crate) fn handle_feed_timeout(&mut self) -> Result<()> {
        self.feed.indexing_pending_since = None;
        self.store.save_key_copy();
        // A relay has no reader, so it builds the indexes only when it is queried.
        if self.config.is_relay || self.store.is_disk_full() {
            return Ok(());
        }
        let backlog = self.store.get_timeline_backlog();
        // One step of a fast catch-up can outlast the delay, so the timer alone does not prove idleness.
        let is_deferrable =
            (TIMELINE_SLICE_ENTRY_COUNT as u64..=TIMELINE_BACKLOG_MAX).contains(&backlog);
        if is_deferrable && self.store.has_uncommitted_writes() {
            self.set_timer(Timer::Feed, TIMELINE_IDLE_DELAY);
            return Ok(());
        }
        let excess_count = backlog.saturating_sub(TIMELINE_BACKLOG_MAX);
        self.store.update_timeline(
            TIMELINE_SLICE_ENTRY_COUNT + excess_count.min(TIMELINE_BACKLOG_MAX) as usize,
        )?;
        if self.store.get_timeline_backlog() > 0 {
            self.set_timer(Timer::Feed, SLICE_INTERVAL);
            return Ok(());
        }
        self.run_term_slice()
    }

    fn run_term_slice(&mut self) -> Result<()> {
        let start = *self
            .feed
            .term_indexing_start
            .get_or_insert(self.now + UNATTENDED_DELAY);
        let is_needed_soon =
            self.feed.has_reader || self.store.count_entries() >= LARGE_STORE_ENTRY_COUNT;
        if !is_needed_soon && self.now < start {
            self.set_timer(Timer::Feed, start - self.now);
        } else if !self.update_search_index()? {
            self.set_timer(Timer::Feed, SLICE_INTERVAL);
        } else {
            self.feed.term_indexing_start = None;
            if std::mem::take(&mut self.feed.has_served_stale_counts) {
                self.push_action(Action::Emit(Event::Entries {
                    author: None,
                    group_id: None,
                }));
            }
        }
        Ok(())
    }
}
