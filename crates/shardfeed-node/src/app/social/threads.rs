//! Whole threads. The hints in the inbox of a thread's first author name everyone who replied.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::Serialize;
use shardfeed_core::{Hash, Instant, UserId};

use super::inbox_message::{Hint, ThreadTag, compute_thread_tag};
use crate::app::feed::{Content, TimelineEntry};
use crate::{App, Error, Result};

/// The most entries of a thread that one call returns.
pub const MAX_THREAD_ENTRIES: usize = 1000;
/// The most posts that a thread lists from a reply upwards.
const MAX_LISTED_ANCESTORS: usize = 64;
/// The most posts above a reply that are followed. The first post's thread lists no deeper reply.
const MAX_ANCESTORS: usize = MAX_THREAD_ENTRIES + 1;
const MAX_OPEN_THREADS: usize = 16;
/// How long after its last request a thread's new replies are still fetched.
const OPEN_DURATION: Duration = Duration::from_secs(600);

/// A post with the posts above and below it.
#[derive(Debug, Clone, Serialize, utoipa::ToSchema)]
pub struct PostThread {
    /// The chain of posts that it replies to, first post first, as far as this device holds it.
    pub ancestors: Vec<TimelineEntry>,
    /// The post; null if it was deleted or is not on this device.
    pub entry: Option<TimelineEntry>,
    /// Its replies, oldest first, each followed by the replies to it.
    pub replies: Vec<TimelineEntry>,
    /// Whether `replies` reached the limit of 1,000.
    pub is_truncated: bool,
}

/// The threads that were requested recently, by their first author.
#[derive(Default)]
pub(super) struct OpenThreads {
    deadlines: BTreeMap<(UserId, ThreadTag), Instant>,
    /// Those whose authors were made contacts, unless they were followed or blocked.
    reviewed: BTreeSet<(UserId, ThreadTag)>,
}

impl OpenThreads {
    /// Opens the thread or extends its time, and returns whether its authors have to be made contacts.
    fn open(&mut self, author: UserId, thread: ThreadTag, now: Instant) -> bool {
        self.deadlines.insert((author, thread), now + OPEN_DURATION);
        self.reviewed.insert((author, thread))
    }

    /// Makes the next request of each thread check its authors, because one may have been unfollowed or
    /// unblocked.
    pub(super) fn invalidate_author_checks(&mut self) {
        self.reviewed.clear();
    }

    pub(super) fn contains_author(&self, author: &UserId) -> bool {
        self.deadlines.keys().any(|(other, _)| other == author)
    }

    pub(super) fn list_authors(&self) -> BTreeSet<UserId> {
        self.deadlines.keys().map(|(author, _)| *author).collect()
    }

    /// Whether `hint`, from the inbox of `author`, belongs to an open thread.
    pub(super) fn matches_hint(&self, author: UserId, hint: &Hint) -> bool {
        hint.thread
            .is_some_and(|thread| self.deadlines.contains_key(&(author, thread)))
    }

    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        self.deadlines.values().min().copied()
    }

    /// Closes the threads that expired or are above the limit, and returns their authors.
    pub(super) fn close_expired(&mut self, now: Instant) -> Vec<UserId> {
        let mut deadlines = Vec::from_iter(std::mem::take(&mut self.deadlines));
        deadlines.sort_by_key(|(_, deadline)| std::cmp::Reverse(*deadline));
        let open_count = deadlines.partition_point(|(_, deadline)| *deadline > now);
        let closed = deadlines.split_off(open_count.min(MAX_OPEN_THREADS));
        self.deadlines.extend(deadlines);
        self.reviewed.retain(|key| self.deadlines.contains_key(key));
        closed.into_iter().map(|((author, _), _)| author).collect()
    }
}

/// A post as the start of a thread or as the parent of a reply. It need not be on this device.
#[derive(Clone, Copy)]
pub(super) struct PostReference {
    pub(super) entry_id: Hash,
    pub(super) author: UserId,
    pub(super) is_stored: bool,
}

impl App {
    /// Returns the thread around `entry_id`, and starts to fetch the rest of it.
    pub fn get_thread(&mut self, entry_id: Hash) -> Result<PostThread> {
        let mut chain = self.open_thread(entry_id)?;
        chain.truncate(MAX_LISTED_ANCESTORS);
        let mut ancestors = Vec::new();
        for post in chain.iter().rev().filter(|post| post.is_stored) {
            ancestors.push(self.get_entry(post.entry_id)?);
        }
        let entry = ancestors.pop_if(|last| last.entry.entry_id == entry_id);
        let replies = self.list_descendants(entry_id, MAX_THREAD_ENTRIES)?;
        let is_truncated = replies.len() == MAX_THREAD_ENTRIES;
        Ok(PostThread {
            ancestors,
            entry,
            replies,
            is_truncated,
        })
    }

    /// Starts to fetch the replies by users who are not followed to the thread around `entry_id`.
    pub fn fetch_thread(&mut self, entry_id: Hash) -> Result<()> {
        self.open_thread(entry_id).map(drop)
    }

    fn open_thread(&mut self, entry_id: Hash) -> Result<Vec<PostReference>> {
        let chain = self.list_ancestors(entry_id, None)?;
        let Some(first) = chain.last().filter(|_| !self.config.is_relay) else {
            return Ok(chain);
        };
        let thread = compute_thread_tag(&first.entry_id);
        if self.social.threads.open(first.author, thread, self.now) {
            if !first.is_stored {
                self.add_contact(first.author)?;
            }
            for (_, envelope) in self.store.list_envelopes(&first.author)? {
                if let Some(hint) =
                    Hint::decode(&envelope).filter(|hint| hint.thread == Some(thread))
                {
                    self.add_contact(hint.author)?;
                }
            }
            self.update_inbox_subscription(first.author);
            self.enforce_social_limits()?;
        }
        Ok(chain)
    }

    /// Lists the public post `entry_id` and the posts above it, nearest first. It includes a
    /// deleted or missing post whose author is known from its log, from `author` or from `reply_to_author`.
    pub(super) fn list_ancestors(
        &mut self,
        entry_id: Hash,
        author: Option<UserId>,
    ) -> Result<Vec<PostReference>> {
        self.list_nearest_ancestors(entry_id, author, MAX_ANCESTORS)
    }

    /// Lists the first `limit` posts of [`Self::list_ancestors`].
    pub(super) fn list_nearest_ancestors(
        &mut self,
        entry_id: Hash,
        author: Option<UserId>,
        limit: usize,
    ) -> Result<Vec<PostReference>> {
        let (mut chain, mut next) = (Vec::new(), Some((entry_id, author)));
        while let Some((entry_id, author)) = next.take().filter(|_| chain.len() < limit) {
            let entry = match self.find_entry(entry_id) {
                Ok(item) if item.log.get_group_id().is_none() => self.decode_entry(&item)?,
                Ok(_) => break,
                Err(Error::NotFound(_)) => None,
                Err(error) => return Err(error),
            };
            let author = match &entry {
                Some(entry) => Some(entry.author),
                None => (self.store.find_erased_entry_log(&entry_id)?)
                    .filter(|log| log.get_group_id().is_none())
                    .map(|log| log.author)
                    .or(author),
            };
            chain.extend(author.map(|author| PostReference {
                entry_id,
                author,
                is_stored: entry.is_some(),
            }));
            next = match (entry, author) {
                (Some(entry), _) => Content::from_entry(&entry).get_parent(),
                (None, author) => (self.find_absent_reply_parent(entry_id, author)?)
                    .map(|parent_id| (parent_id, None)),
            };
        }
        Ok(chain)
    }
}
