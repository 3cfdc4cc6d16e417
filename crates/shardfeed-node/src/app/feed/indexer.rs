//! Background maintenance of the timeline index and the term index.

use std::sync::Arc;
use std::time::Duration;

use shardfeed_store::{
    ContentEntry, EntryFilter, EntryTerms, Relation, UNINDEXED_POSITION_COUNT_MAX,
};

use super::Content;
use super::terms::{extract_terms, normalize_text};
use super::unindexed::UnindexedEntries;
use crate::app::{Action, Timer};
use crate::{App, Event, Result};

/// Indexing starts this long after the last change, so it does not compete with a catch-up.
const IDLE_DELAY: Duration = Duration::from_secs(2);
/// The delay while the timeline backlog is long enough to slow down the next query. It outlasts
/// one step of a catch-up, with its checkpoint.
const TIMELINE_IDLE_DELAY: Duration = Duration::from_millis(300);
/// Terms cost as much CPU as verifying and storing an entry. Until a timeline or search is requested,
/// they are indexed only after this delay, which outlasts a catch-up on a slow link.
const UNATTENDED_DELAY: Duration = Duration::from_secs(600);
/// A store of this size skips `UNATTENDED_DELAY`, because its first search would wait too long.
const LARGE_STORE_ENTRY_COUNT: u64 = 150_000;
/// The pause between two slices, in which other work runs.
pub(super) const SLICE_INTERVAL: Duration = Duration::from_millis(2);
/// Under continuous traffic, a change postpones a slice only this long after the previous one.
const POSTPONEMENT_MAX: Duration = Duration::from_secs(10);
/// The number of entries that one slice adds to the timeline index.
const TIMELINE_SLICE_ENTRY_COUNT: usize = 4_096;
/// The timeline backlog above which slices run during a catch-up too. It bounds the work of the
/// first query after a restart.
const TIMELINE_BACKLOG_MAX: u64 = 120_000;
/// The number of entries that one slice adds to the term index.
const TERM_SLICE_ENTRY_COUNT: usize = 512;
/// The payload size at which a slice of the term index ends early.
const TERM_SLICE_BYTES: usize = 128 << 10;

impl App {
    /// Adds a bounded number of entries to the search index and returns whether it is complete.
    /// The node also does this in the background.
    pub fn update_search_index(&mut self) -> Result<bool> {
        let items = (self.store).list_unindexed_entries(u64::MAX, TERM_SLICE_ENTRY_COUNT)?;
        self.index_slice(items)?;
        let is_complete = self.store.list_unindexed_entries(u64::MAX, 1)?.is_empty();
        if is_complete {
            self.store.index_entries(&[])?;
            self.feed.scanned_target_ids.clear();
        }
        Ok(is_complete)
    }

    /// Indexes one slice for a reader, and the rest in the background without the long delay.
    pub(crate) fn index_for_reader(&mut self) -> Result<()> {
        self.prepare_term_query()?;
        if !self.store.is_disk_full() {
            self.run_index_update(Self::update_search_index)?;
        }
        Ok(())
    }

    /// Indexes the leading `items`, up to [`TERM_SLICE_BYTES`].
    pub(super) fn index_slice(&mut self, items: Vec<ContentEntry>) -> Result<()> {
        let (mut entries, mut payload_bytes) = (Vec::new(), 0);
        for item in items {
            if payload_bytes >= TERM_SLICE_BYTES {
                break;
            }
            payload_bytes += item.entry.payload.len();
            let terms = match self.read_indexed_content(&item)? {
                Some(content) => {
                    self.handle_indexed_reaction(&item, &content)?;
                    let mut terms = extract_terms(&content);
                    for text in self.list_edit_texts(&item)? {
                        terms.text.extend([&normalize_text(&text), "\n"]);
                    }
                    terms
                }
                None => EntryTerms {
                    text: String::new(),
                    relations: vec![Relation::Sealed],
                },
            };
            entries.push((item, terms));
        }
        Ok(self.store.index_entries(&entries)?)
    }

    /// Returns the content that the index covers, or `None` if this device has no key for it.
    pub(super) fn read_indexed_content(&mut self, item: &ContentEntry) -> Result<Option<Content>> {
        if item
            .log
            .get_group_id()
            .is_some_and(|group_id| Some(group_id) == self.get_own_devices_group_id())
        {
            return Ok(Some(Content::default()));
        }
        Ok(self
            .read_plaintext(item)?
            .map(|plaintext| Content::parse(&plaintext.content)))
    }

    /// Prepares the term index for a timeline or search, and returns the relations of the newest
    /// entries that it lacks, or of all on a full disk. If it lacks more, an event follows once it is complete.
    pub(super) fn prepare_term_query(&mut self) -> Result<Arc<UnindexedEntries>> {
        let mut items = Vec::new();
        let is_complete = self.run_index_update(|app| {
            let list_newest = |app: &Self| {
                app.store
                    .list_unindexed_entries(UNINDEXED_POSITION_COUNT_MAX, usize::MAX)
            };
            let is_too_large = |items: &[ContentEntry]| {
                items
                    .iter()
                    .map(|item| item.entry.payload.len())
                    .sum::<usize>()
                    > TERM_SLICE_BYTES
            };
            items = list_newest(app)?;
            if app.store.is_disk_full() {
                return Ok(!app.has_long_term_backlog());
            }
            let mut is_complete = app.reindex_entries()?;
            if app.has_long_term_backlog() || is_too_large(&items) {
                is_complete &= app.update_search_index()?;
                items = list_newest(app)?;
            }
            Ok(is_complete)
        })?;
        self.feed.has_reader = true;
        if is_complete != Some(true)
            && !std::mem::replace(&mut self.feed.has_served_stale_counts, true)
        {
            self.set_timer(Timer::Feed, SLICE_INTERVAL);
        }
        if let Some(unindexed) = self.load_unindexed_entries()? {
            return Ok(unindexed);
        }
        let mut newest = UnindexedEntries::default();
        for item in items {
            self.add_unindexed_entry(&mut newest, &item)?;
        }
        Ok(Arc::new(newest))
    }

    /// Runs one slice of the timeline index if a list with `filter` needs it, and returns whether
    /// the list can be read without more.
    pub(crate) fn prepare_list(&mut self, filter: &EntryFilter) -> Result<bool> {
        if self.store.needs_timeline_update(filter)? {
            self.run_index_update(|app| {
                Ok(app.store.update_timeline(TIMELINE_SLICE_ENTRY_COUNT)?)
            })?;
        }
        Ok(!self.store.needs_timeline_update(filter)?)
    }

    /// Runs one slice of reindexing, and returns whether a search can be run without more.
    pub(crate) fn prepare_search(&mut self) -> Result<bool> {
        Ok(self.store.is_disk_full()
            || self.run_index_update(Self::reindex_entries)? != Some(false))
    }

    /// Runs `update` on behalf of a read, which a full disk must not fail. It then returns `None`.
    fn run_index_update<T>(
        &mut self,
        update: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<Option<T>> {
        let has_other_writes = self.store.has_uncommitted_writes();
        let result = update(self);
        if !has_other_writes
            && (self.store.has_uncommitted_writes() || self.store.has_failed_statement())
        {
            self.store.commit_index_updates()?;
            if self.store.is_disk_full() {
                self.reset_sealed_cursor();
                return Ok(None);
            }
        }
        result.map(Some)
    }

    /// A relay has no reader unless a timeline or search was requested.
    fn keeps_indexes(&self) -> bool {
        !self.config.is_relay || self.feed.has_reader
    }

    fn has_long_term_backlog(&self) -> bool {
        self.store.get_term_backlog() > UNINDEXED_POSITION_COUNT_MAX
    }

    pub(super) fn schedule_indexing(&mut self) {
        let pending_since = *self.feed.indexing_pending_since.get_or_insert(self.now);
        if self.keeps_indexes() && self.store.get_timeline_backlog() > TIMELINE_BACKLOG_MAX {
            self.set_timer(Timer::Feed, Duration::ZERO);
        } else if self.store.get_timeline_backlog() > TIMELINE_SLICE_ENTRY_COUNT as u64
            && self.keeps_indexes()
        {
            self.set_timer(Timer::Feed, TIMELINE_IDLE_DELAY);
        } else if self.now - pending_since < POSTPONEMENT_MAX {
            self.set_timer(Timer::Feed, IDLE_DELAY);
        }
    }

    /// Keeps slices from running between the steps of a search that scans unindexed entries.
    pub(super) fn postpone_indexing(&mut self) {
        if self.has_long_term_backlog() {
            self.set_timer(Timer::Feed, TIMELINE_IDLE_DELAY);
        }
    }

    /// Runs one slice of indexing.
    pub(crate) fn handle_feed_timeout(&mut self) -> Result<()> {
        self.feed.indexing_pending_since = None;
        // A relay's copy is large, and its storer writes it beside the forwarder.
        if !self.config.is_relay {
            self.store.save_value_backup();
        }
        if !self.keeps_indexes() || self.store.is_disk_full() {
            return Ok(());
        }
        self.feed.unindexed = None;
        self.store.import_detached_entries()?;
        let backlog = self.store.get_timeline_backlog();
        // One step of a fast catch-up can outlast the delay, so the timer alone does not prove idleness.
        let is_deferrable =
            (TIMELINE_SLICE_ENTRY_COUNT as u64..=TIMELINE_BACKLOG_MAX).contains(&backlog);
        if is_deferrable && self.store.has_uncommitted_writes() {
            self.set_timer(Timer::Feed, TIMELINE_IDLE_DELAY);
            return Ok(());
        }
        let excess_count = backlog.saturating_sub(TIMELINE_BACKLOG_MAX);
        if backlog > UNINDEXED_POSITION_COUNT_MAX {
            self.store.update_timeline(
                TIMELINE_SLICE_ENTRY_COUNT + excess_count.min(TIMELINE_BACKLOG_MAX) as usize,
            )?;
        }
        if self.store.get_timeline_backlog() > UNINDEXED_POSITION_COUNT_MAX {
            self.set_timer(Timer::Feed, SLICE_INTERVAL);
            return Ok(());
        }
        self.run_term_slice()
    }

    /// Starts the indexing if it would add a notification. It checks a short backlog or one slice of a
    /// long one, and returns whether nothing is left to check.
    fn scan_for_notifications(&mut self) -> Result<bool> {
        let (last_position, is_long) =
            (self.store.get_last_position(), self.has_long_term_backlog());
        while !(self.config.is_relay || self.feed.is_indexing || is_long && self.feed.has_reader) {
            let position_count = last_position.saturating_sub(self.feed.notification_scan_position);
            let items =
                (self.store).list_unindexed_entries(position_count, TERM_SLICE_ENTRY_COUNT)?;
            self.feed.notification_scan_position =
                (items.last()).map_or(last_position, |item| item.cursor.position);
            if items.is_empty() {
                break;
            }
            for item in items
                .iter()
                .filter(|item| item.log.get_group_id().is_none())
            {
                self.feed.is_indexing |= self.scan_public_entry(item)?;
            }
            if is_long {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Returns whether `item` is a reaction to a post of this user, or such a post with a reaction.
    fn scan_public_entry(&mut self, item: &ContentEntry) -> Result<bool> {
        let Some(content) = self.read_indexed_content(item)? else {
            return Ok(false);
        };
        if item.log.author != self.get_user_id() {
            let target_ids = [content.get_parent_id(), content.get_liked_id()];
            (self.feed.scanned_target_ids).extend(target_ids.into_iter().flatten());
        } else if self.feed.scanned_target_ids.contains(&item.entry.hash) {
            return Ok(true);
        }
        Ok(!self.list_reaction_records(item, &content)?.is_empty())
    }

    fn run_term_slice(&mut self) -> Result<()> {
        let is_scanned = self.scan_for_notifications()?;
        let start = *self
            .feed
            .term_indexing_start
            .get_or_insert(self.now + UNATTENDED_DELAY);
        let is_needed_soon = self.feed.has_reader
            || self.feed.is_indexing
            || self.store.count_entries() >= LARGE_STORE_ENTRY_COUNT;
        let has_work = self.has_long_term_backlog()
            || self.feed.is_indexing
            || self.feed.has_served_stale_counts;
        if has_work && !is_needed_soon && self.now < start {
            let delay = if is_scanned {
                start - self.now
            } else {
                SLICE_INTERVAL
            };
            self.set_timer(Timer::Feed, delay);
        } else if has_work && !(self.reindex_entries()? && self.update_search_index()?) {
            self.feed.is_indexing = true;
            self.set_timer(Timer::Feed, SLICE_INTERVAL);
        } else {
            (self.feed.term_indexing_start, self.feed.is_indexing) = (None, false);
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
