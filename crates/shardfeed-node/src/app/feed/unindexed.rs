//! The relations and notifications of the entries that the term index lacks, in memory.
//!
//! That is normally a short backlog. On a full disk, nothing can be indexed, so it is the whole one.

use std::collections::BTreeMap;
use std::sync::Arc;

use shardfeed_store::{ContentEntry, EntryFilter, LogCache, LogKey, RelatedEntry, Relation};

use super::Content;
use super::terms::extract_relations;
use crate::app::social::NotificationRecord;
use crate::{App, Result};

/// The number of entries that a scan holds in memory at a time.
const PAGE_ENTRY_COUNT: usize = 256;

#[derive(Default)]
pub(in crate::app) struct UnindexedEntries {
    /// The store's last position and its term backlog at the time of a scan of the whole backlog.
    positions: (u64, u64),
    pub(super) related: BTreeMap<Relation, Vec<RelatedEntry>>,
    /// Only a scan of the whole backlog collects these.
    pub(in crate::app) notifications: Vec<NotificationRecord>,
}

impl App {
    /// Adds the relations of `item` to `unindexed`, and returns its content if this device can read it.
    pub(super) fn add_unindexed_entry(
        &mut self,
        unindexed: &mut UnindexedEntries,
        item: &ContentEntry,
    ) -> Result<Option<Content>> {
        let content = self.read_indexed_content(item)?;
        for relation in content.iter().flat_map(extract_relations) {
            unindexed
                .related
                .entry(relation)
                .or_default()
                .push(RelatedEntry {
                    log: item.log.key,
                    sequence: item.entry.sequence,
                    author: item.log.author,
                });
        }
        Ok(content)
    }

    /// Returns all that the term index lacks if the disk is full. It scans that once.
    pub(in crate::app) fn load_unindexed_entries(
        &mut self,
    ) -> Result<Option<Arc<UnindexedEntries>>> {
        let positions = (
            self.store.get_last_position(),
            self.store.get_term_backlog(),
        );
        if !self.store.is_disk_full() {
            self.feed.unindexed = None;
        } else if (self.feed.unindexed.as_ref()).is_none_or(|cached| cached.positions != positions)
        {
            let mut unindexed = UnindexedEntries {
                positions,
                ..UnindexedEntries::default()
            };
            self.scan_term_backlog(&mut unindexed)?;
            self.scan_sealed_entries(&mut unindexed)?;
            self.feed.unindexed = Some(Arc::new(unindexed));
        }
        Ok(self.feed.unindexed.clone())
    }

    fn scan_term_backlog(&mut self, unindexed: &mut UnindexedEntries) -> Result<()> {
        let (last_position, mut position_count) = unindexed.positions;
        loop {
            let items = (self.store).list_unindexed_entries(position_count, PAGE_ENTRY_COUNT)?;
            if items.is_empty() {
                return Ok(());
            }
            for item in items {
                position_count = last_position - item.cursor.position;
                if let Some(content) = self.add_unindexed_entry(unindexed, &item)? {
                    for mut record in self.list_reaction_records(&item, &content)? {
                        record.timestamp = self.wall_clock_ms;
                        unindexed.notifications.push(record);
                    }
                }
            }
        }
    }

    /// Adds the entries whose key arrived after they were indexed.
    fn scan_sealed_entries(&mut self, unindexed: &mut UnindexedEntries) -> Result<()> {
        let filter = EntryFilter {
            include_hidden: true,
            ..EntryFilter::default()
        };
        let (cache, mut start) = (&mut LogCache::default(), (LogKey(0), 0));
        while let Some(sealed) =
            (self
                .store
                .list_related_entries_from(Relation::Sealed, &filter, cache, start, 1)?)
            .pop()
        {
            start = (sealed.log, sealed.sequence + 1);
            let Some(item) =
                (self.store).read_content_entry(sealed.log, sealed.sequence, &filter, cache)?
            else {
                continue;
            };
            if (item.log.get_group_id()).is_some_and(|group_id| self.is_file_mirror(group_id)) {
                start = (LogKey(sealed.log.0 + 1), 0);
            } else {
                self.add_unindexed_entry(unindexed, &item)?;
            }
        }
        Ok(())
    }
}
