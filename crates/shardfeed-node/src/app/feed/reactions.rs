//! The replies to an entry and its likes.

use shardfeed_core::{Hash, UserId};
use shardfeed_store::{
    ContentEntry, EntryFilter, LogCache, RelatedEntry, Relation, Store, StoreError,
};

use crate::{App, Result};

/// Finds the entries that refer to others, for the duration of one call.
pub(super) struct Reactions {
    /// The newest entries, which the index lacks, with their relations.
    unindexed: Vec<(ContentEntry, Vec<Relation>)>,
    cache: LogCache,
    /// Whether replies and likes in excerpts are found too.
    pub(super) include_excerpts: bool,
}

impl Reactions {
    pub(super) fn new(app: &mut App, include_excerpts: bool) -> Result<Self> {
        Ok(Self {
            unindexed: app.prepare_term_query()?,
            cache: LogCache::default(),
            include_excerpts,
        })
    }

    /// Lists up to `limit` visible entries that have `relation` and match `filter`.
    pub(super) fn list_related(
        &mut self,
        store: &Store,
        relation: Relation,
        filter: &EntryFilter,
        limit: usize,
    ) -> Result<Vec<RelatedEntry>> {
        let mut entries = store.list_related_entries(relation, filter, &mut self.cache, limit)?;
        for (item, _) in self
            .unindexed
            .iter()
            .filter(|(_, relations)| relations.contains(&relation))
        {
            let (log, sequence) = (item.log.key, item.entry.sequence);
            if entries.len() < limit
                && store
                    .read_content_entry(log, sequence, filter, &mut self.cache)?
                    .is_some()
            {
                entries.push(RelatedEntry {
                    log,
                    sequence,
                    author: item.log.author,
                });
            }
        }
        Ok(entries)
    }

    pub(super) fn read_entry(
        &mut self,
        store: &Store,
        related: RelatedEntry,
    ) -> Result<Option<ContentEntry>, StoreError> {
        store.read_content_entry(
            related.log,
            related.sequence,
            &EntryFilter {
                include_excerpts: self.include_excerpts,
                ..EntryFilter::default()
            },
            &mut self.cache,
        )
    }

    /// Counts the users among up to `limit` likes of `entry_id`, and finds the like by `user_id`.
    pub(super) fn count_likes(
        &mut self,
        store: &Store,
        entry_id: Hash,
        mut filter: EntryFilter,
        user_id: UserId,
        limit: usize,
    ) -> Result<(usize, Option<Hash>)> {
        let mut likes = self.list_related(store, Relation::Like(entry_id), &filter, limit)?;
        let mut own_like = likes.iter().rfind(|like| like.author == user_id).copied();
        if own_like.is_none() && likes.len() == limit {
            filter.author = Some(user_id);
            own_like = self
                .list_related(store, Relation::Like(entry_id), &filter, 1)?
                .pop();
        }
        likes.sort_unstable_by_key(|like| like.author);
        likes.dedup_by_key(|like| like.author);
        let own_like = own_like.map_or(Ok(None), |like| self.read_entry(store, like))?;
        Ok((likes.len(), own_like.map(|like| like.entry.hash)))
    }
}
