//! The replies that a thread passes through although this device does not show them.
//!
//! The author of a deleted reply states its parent in an annotation. A block deletes the whole log, so
//! the device first saves the ids of the replies that others have answered.

use std::collections::BTreeMap;

use shardfeed_core::{Hash, UserId};
use shardfeed_store::{EntryFilter, LogCache, Relation};

use super::NotificationKind;
use crate::{App, Result};

shardfeed_store::define_tables! {
    /// Maps the id of a blocked user's reply to that of its parent.
    const BLOCKED_REPLY_PARENTS: Table<Hash, Hash> =
        ("volatile/blocked reply parents", Salvaged, User);
    /// Maps the ids of the parent and of such a reply to the latter.
    const BLOCKED_REPLIES: Table<(Hash, Hash), Hash> = ("volatile/blocked replies", Salvaged, User);
}

impl App {
    /// Saves the links from other users' answers to the posts that `user_id` replied to. It must
    /// precede the deletion of that user's logs.
    pub(super) fn save_answered_replies(&mut self, user_id: UserId) -> Result<()> {
        let mut parent_ids: BTreeMap<Hash, Hash> = (self.list_stored_reactions(user_id)?)
            .into_iter()
            .filter(|reaction| reaction.kind == NotificationKind::Reply)
            .map(|reaction| (reaction.entry_id, reaction.target_id))
            .collect();
        while !parent_ids.is_empty() && !self.update_search_index()? {}
        let filter = EntryFilter {
            include_excerpts: true,
            ..EntryFilter::default()
        };
        let (cache, mut answered_ids) = (&mut LogCache::default(), Vec::new());
        for &reply_id in parent_ids.keys() {
            let relation = Relation::Reply(reply_id);
            let answers = (self.store).list_related_entries(relation, &filter, cache, 1)?;
            if !answers.is_empty() || !self.list_absent_replies(reply_id, &filter, 1)?.is_empty() {
                answered_ids.push(reply_id);
            }
        }
        while let Some(reply_id) = answered_ids.pop() {
            if let Some(parent_id) = parent_ids.remove(&reply_id) {
                let key = (parent_id, reply_id);
                self.store.put_row(BLOCKED_REPLIES, &key, &reply_id)?;
                self.store
                    .put_row(BLOCKED_REPLY_PARENTS, &reply_id, &parent_id)?;
                answered_ids.push(parent_id);
            }
        }
        Ok(())
    }

    /// Lists the ids of up to `limit` replies to `parent_id` that were deleted or blocked.
    pub(crate) fn list_absent_replies(
        &self,
        parent_id: Hash,
        filter: &EntryFilter,
        limit: usize,
    ) -> Result<Vec<Hash>> {
        let mut reply_ids = self.store.list_deleted_replies(parent_id, filter, limit)?;
        let blocked = self.store.list_prefixed_rows(BLOCKED_REPLIES, &parent_id)?;
        reply_ids.extend(blocked.into_iter().map(|(_, reply_id)| reply_id));
        reply_ids.truncate(limit);
        Ok(reply_ids)
    }

    /// Returns the parent of the blocked reply `reply_id`, or of the one that `author` has deleted.
    pub(super) fn find_absent_reply_parent(
        &self,
        reply_id: Hash,
        author: Option<UserId>,
    ) -> Result<Option<Hash>> {
        match (
            self.store.get_row(BLOCKED_REPLY_PARENTS, &reply_id)?,
            author,
        ) {
            (None, Some(author)) => Ok(self.store.find_deleted_reply_parent(reply_id, author)?),
            (parent_id, _) => Ok(parent_id),
        }
    }
}
