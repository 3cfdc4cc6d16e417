//! The replies to an entry and its likes.

use std::collections::BTreeSet;
use std::sync::Arc;

use shardfeed_core::Hash;
use shardfeed_store::{
    ContentEntry, EntryFilter, LogCache, LogKey, RelatedEntry, Relation, Store, StoreError,
};

use super::MAX_REACTION_COUNT;
use super::unindexed::UnindexedEntries;
use crate::{App, Result};

/// The number of relations that a count reads at a time.
const PAGE_ENTRY_COUNT: usize = 64;

/// Finds the entries that refer to others, for the duration of one call.
pub(super) struct Reactions {
    unindexed: Arc<UnindexedEntries>,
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
        entries.extend(self.list_unindexed(store, relation, filter)?);
        entries.truncate(limit);
        Ok(entries)
    }

    fn list_unindexed(
        &mut self,
        store: &Store,
        relation: Relation,
        filter: &EntryFilter,
    ) -> Result<Vec<RelatedEntry>> {
        let mut entries = Vec::new();
        for related in self.unindexed.related.get(&relation).into_iter().flatten() {
            let item =
                store.read_content_entry(related.log, related.sequence, filter, &mut self.cache)?;
            entries.extend(item.map(|_| *related));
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

    /// Lists up to [`MAX_REACTION_COUNT`] of the entries of [`Self::list_related`], without
    /// moderated ones, and with one like per user.
    pub(super) fn list_counted(
        &mut self,
        app: &mut App,
        relation: Relation,
        filter: &EntryFilter,
    ) -> Result<Vec<RelatedEntry>> {
        let (mut entries, mut liker_ids) = (Vec::new(), BTreeSet::new());
        let mut start = (LogKey(0), 0);
        loop {
            let mut page = app.store.list_related_entries_from(
                relation,
                filter,
                &mut self.cache,
                start,
                PAGE_ENTRY_COUNT,
            )?;
            let last = page.get(PAGE_ENTRY_COUNT - 1).copied();
            if last.is_none() {
                page.extend(self.list_unindexed(&app.store, relation, filter)?);
            }
            for related in page {
                if liker_ids.contains(&related.author) {
                    continue;
                }
                if filter.group_id.is_some()
                    && let Some(item) = self.read_entry(&app.store, related)?
                    && app.is_moderated(&item)?
                {
                    continue;
                }
                liker_ids.extend(matches!(relation, Relation::Like(_)).then_some(related.author));
                entries.push(related);
                if entries.len() == MAX_REACTION_COUNT {
                    return Ok(entries);
                }
            }
            start = match last {
                Some(last) if liker_ids.contains(&last.author) => (LogKey(last.log.0 + 1), 0),
                Some(last) => (last.log, last.sequence + 1),
                None => return Ok(entries),
            };
        }
    }

    /// Counts the replies to `entry_id`. The answers to a deleted or blocked public reply take its place, as in a thread.
    pub(super) fn count_replies(
        &mut self,
        app: &mut App,
        entry_id: Hash,
        filter: &EntryFilter,
    ) -> Result<usize> {
        let (mut reply_count, mut pending_ids) = (0, vec![entry_id]);
        let mut visited_ids = BTreeSet::from([entry_id]);
        while reply_count < MAX_REACTION_COUNT
            && let Some(parent_id) = pending_ids.pop()
        {
            reply_count += self
                .list_counted(app, Relation::Reply(parent_id), filter)?
                .len();
            let limit = MAX_REACTION_COUNT.saturating_sub(visited_ids.len());
            for deleted_id in app.list_absent_replies(parent_id, filter, limit)? {
                if visited_ids.insert(deleted_id) && app.is_entry_absent(deleted_id)? {
                    pending_ids.push(deleted_id);
                }
            }
        }
        Ok(reply_count.min(MAX_REACTION_COUNT))
    }

    /// Counts the users who like `entry_id`, and finds this user's like.
    pub(super) fn count_likes(
        &mut self,
        app: &mut App,
        entry_id: Hash,
        mut filter: EntryFilter,
    ) -> Result<(usize, Option<Hash>)> {
        let (user_id, relation) = (app.get_user_id(), Relation::Like(entry_id));
        let likes = self.list_counted(app, relation, &filter)?;
        let mut own_like = likes.iter().find(|like| like.author == user_id).copied();
        if own_like.is_none() && likes.len() == MAX_REACTION_COUNT {
            filter.author = Some(user_id);
            own_like = self.list_counted(app, relation, &filter)?.pop();
        }
        let own_like = own_like.map_or(Ok(None), |like| self.read_entry(&app.store, like))?;
        Ok((likes.len(), own_like.map(|like| like.entry.hash)))
    }
}
