//! Sending the hints for this user's replies and likes.
//!
//! A reply concerns the author of its thread's first post, which this device may lack. It then fetches
//! the missing posts one after another, and sends a hint for each.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use shardfeed_core::{Hash, Topic, UserId};
use shardfeed_store::Store;

use super::inbox_message::{Hint, ThreadTag, compute_thread_tag};
use super::threads::PostReference;
use super::{NotificationKind, contacts, read_reaction};
use crate::app::feed::{Content, PublishedEntry};
use crate::{App, Result};

shardfeed_store::define_tables! {
    const MISSING_ANCESTORS: Table<(), Vec<MissingAncestor>> =
        ("volatile/missing ancestors", Derived, User);
}

/// A batch with more replies or likes than this completes the index first.
const MAX_UNINDEXED_LOOKUPS: usize = 8;
/// Above this, the oldest missing ancestor is dropped.
const MAX_MISSING_ANCESTORS: usize = 64;
/// A post that is missing after this many changes of its author's logs counts as deleted.
const MAX_LOOKUP_COUNT: u8 = 128;

/// The oldest known post above a reply of this user. It is not stored, and may be a reply too.
#[derive(Serialize, Deserialize)]
pub(super) struct MissingAncestor {
    entry_id: Hash,
    author: UserId,
    lookup_count: u8,
}

pub(super) fn load_missing_ancestors(store: &Store) -> Result<Vec<MissingAncestor>> {
    Ok(store.get_row(MISSING_ANCESTORS, &())?.unwrap_or_default())
}

impl App {
    /// Tells the authors concerned that this user published or deleted the replies or likes among
    /// `contents`. `published` has the entry of each, and is empty for a deletion.
    pub(crate) fn send_hints(
        &mut self,
        purpose: &str,
        contents: &[impl AsRef<[u8]>],
        published: &[PublishedEntry],
    ) -> Result<()> {
        let mut reactions = BTreeMap::<_, Vec<usize>>::new();
        for (index, content) in contents.iter().enumerate() {
            let content = Content::parse(content.as_ref());
            if let Some(reaction) = read_reaction(Some(purpose), &content) {
                reactions.entry(reaction).or_default().push(index);
            }
        }
        // Each lookup of a target would scan all entries that are not indexed.
        while reactions.len() > MAX_UNINDEXED_LOOKUPS && !self.update_search_index()? {}
        let mut hints = BTreeMap::<_, BTreeSet<usize>>::new();
        for ((kind, target_id, author), indices) in reactions {
            let is_reply = kind == NotificationKind::Reply;
            let chain = match is_reply {
                true => self.list_ancestors(target_id, author)?,
                false => self.list_nearest_ancestors(target_id, author, 1)?,
            };
            if let (Some(parent), Some(first)) = (chain.first(), chain.last()) {
                let thread = is_reply.then(|| compute_thread_tag(&first.entry_id));
                for recipient in [parent.author, first.author] {
                    (hints.entry((recipient, thread)).or_default()).extend(&indices);
                }
                if is_reply {
                    self.fetch_missing_ancestor(first)?;
                }
            }
        }
        self.send_hint_messages(hints, published)
    }

    /// `hints` maps each recipient and thread to the indices in `published` of the entries that concern it.
    fn send_hint_messages(
        &mut self,
        hints: BTreeMap<(UserId, Option<ThreadTag>), BTreeSet<usize>>,
        published: &[PublishedEntry],
    ) -> Result<()> {
        let user_id = self.get_user_id();
        // Long logs use up the allowance of an earlier hint, which ends the subscription.
        let is_unique = !hints.is_empty()
            && (self.store).exceeds_size(&Topic::User(user_id), contacts::ALLOWANCE_BYTES / 2)?;
        for ((recipient, thread), indices) in hints {
            let mut hint = Hint::new(user_id, thread, self.wall_clock_ms, is_unique);
            let entries = Vec::from_iter(indices.iter().filter_map(|index| published.get(*index)));
            if let Some(first) = entries.first().filter(|_| is_unique) {
                let entries = entries.iter().filter(|entry| entry.log_id == first.log_id);
                let sequences = Vec::from_iter(entries.map(|entry| entry.sequence));
                hint.set_positions(&first.log_id, &sequences);
            }
            if recipient != user_id {
                self.send_inbox_message(recipient, hint.encode())?;
            }
        }
        Ok(())
    }

    /// Does nothing if `post` is stored or awaited.
    fn fetch_missing_ancestor(&mut self, post: &PostReference) -> Result<()> {
        let ancestors = &mut self.social.missing_ancestors;
        if post.is_stored
            || ancestors
                .iter()
                .any(|other| other.entry_id == post.entry_id)
        {
            return Ok(());
        }
        let ancestor = MissingAncestor {
            entry_id: post.entry_id,
            author: post.author,
            lookup_count: 0,
        };
        ancestors.insert(0, ancestor);
        ancestors.truncate(MAX_MISSING_ANCESTORS);
        self.store.put_row(MISSING_ANCESTORS, &(), ancestors)?;
        self.fetch_user(post.author)
    }

    /// Sends the further hints for the missing posts of `author` that have arrived.
    pub(super) fn handle_arrived_ancestors(&mut self, author: UserId) -> Result<()> {
        let ancestors = &mut self.social.missing_ancestors;
        for mut ancestor in Vec::from_iter(ancestors.extract_if(.., |other| other.author == author))
        {
            ancestor.lookup_count += 1;
            match &self.list_ancestors(ancestor.entry_id, Some(author))?[..] {
                [post] if !post.is_stored && ancestor.lookup_count < MAX_LOOKUP_COUNT => {
                    self.social.missing_ancestors.push(ancestor)
                }
                [_, .., first] => {
                    let thread = compute_thread_tag(&first.entry_id);
                    let hints = [((first.author, Some(thread)), BTreeSet::new())];
                    self.send_hint_messages(hints.into(), &[])?;
                    self.fetch_missing_ancestor(first)?;
                }
                _ => {}
            }
            self.store
                .put_row(MISSING_ANCESTORS, &(), &self.social.missing_ancestors)?;
        }
        Ok(())
    }
}
