//! The tree of replies below a public post.

use std::collections::BTreeSet;

use shardfeed_core::Hash;
use shardfeed_store::{EntryFilter, Page, RelatedEntry, Relation};

use super::reactions::Reactions;
use super::{TimelineEntry, TimelineQuery};
use crate::{App, Error, Result};

impl App {
    /// Lists up to `limit` replies below `entry_id`, oldest first, each followed by the replies to it.
    /// The replies to a deleted or blocked reply follow those to its siblings.
    pub(crate) fn list_descendants(
        &mut self,
        entry_id: Hash,
        limit: usize,
    ) -> Result<Vec<TimelineEntry>> {
        let filter = self.create_timeline_filter(&TimelineQuery {
            reply_to: Some(entry_id),
            include_excerpts: true,
            ..TimelineQuery::default()
        });
        let mut reactions = Reactions::new(self, true)?;
        let (mut items, mut deleted_count) = (Vec::new(), 0);
        let (mut pending, mut visited_ids) = (vec![(entry_id, None)], BTreeSet::new());
        while items.len() < limit
            && let Some((parent_id, reply)) = pending.pop()
        {
            if !visited_ids.insert(parent_id) {
                continue;
            }
            if let Some(reply) = reply
                && let Some(item) = reactions.read_entry(&self.store, reply)?
                && let Some(entry) = self.decode_entry(&item)?
            {
                items.push((item, entry));
            }
            for deleted_id in self.list_absent_replies(parent_id, &filter, limit - deleted_count)? {
                deleted_count += 1;
                if self.is_entry_absent(deleted_id)? {
                    pending.push((deleted_id, None));
                }
            }
            let replies = self.list_direct_replies(&mut reactions, parent_id, &filter)?;
            pending.extend(
                replies
                    .into_iter()
                    .rev()
                    .map(|(id, reply)| (id, Some(reply))),
            );
        }
        let page = Page { items, next: None };
        Ok(self.annotate_page(&mut reactions, page)?.entries)
    }

    /// Whether this device shows no entry with `entry_id`. Anyone can claim to have deleted any entry.
    pub(super) fn is_entry_absent(&mut self, entry_id: Hash) -> Result<bool> {
        match self.find_entry(entry_id) {
            Err(Error::NotFound(_)) => Ok(true),
            result => result.map(|_| false),
        }
    }

    /// Lists the replies to `entry_id` with their ids, oldest first.
    fn list_direct_replies(
        &self,
        reactions: &mut Reactions,
        entry_id: Hash,
        filter: &EntryFilter,
    ) -> Result<Vec<(Hash, RelatedEntry)>> {
        let mut replies = Vec::new();
        for reply in
            reactions.list_related(&self.store, Relation::Reply(entry_id), filter, usize::MAX)?
        {
            let item = reactions.read_entry(&self.store, reply)?;
            replies.extend(item.map(|item| (item.cursor, (item.entry.hash, reply))));
        }
        replies.sort_unstable_by_key(|(cursor, _)| (cursor.order_ms, cursor.rank, cursor.position));
        Ok(replies.into_iter().map(|(_, reply)| reply).collect())
    }
}
