//! Deletions by the contacts that are stored and not subscribed.
//!
//! Nothing tells this device of them, so it asks its relay for their proofs.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::RngExt;
use rand::seq::IteratorRandom;
use shardfeed_core::replica::{Origin, Replica};
use shardfeed_core::{Instant, Subscription, Topic, UserId};
use shardfeed_store::DeletionCount;

use super::DirectoryMessage;
use crate::{App, Result};

/// The interval between queries doubles from the first value to the second.
const QUERY_INTERVALS: (Duration, Duration) = (Duration::from_secs(4), Duration::from_secs(600));
/// The delay of the query for the next page of the excerpts of a contact.
const PAGE_INTERVAL: Duration = Duration::from_secs(1);
/// A query names this many of the contacts that were unsubscribed last, and random others.
const RECENT_CONTACT_COUNT: usize = 4;
const MAX_QUERY_CONTACTS: usize = 16;
/// An answer ends with the proof that reaches this size.
const ANSWER_TARGET_BYTES: usize = 16 << 10;

#[derive(Default)]
pub(super) struct DeletionQueries {
    recent_ids: VecDeque<UserId>,
    /// Maps each contact of the last query that has further excerpts to the index of their page.
    next_pages: BTreeMap<UserId, usize>,
    interval: Duration,
    /// `None` while a query is due and waits for a relay, or while every contact is subscribed.
    deadline: Option<Instant>,
    is_due: bool,
}

impl DeletionQueries {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            interval: QUERY_INTERVALS.0,
            deadline: Some(now + QUERY_INTERVALS.0),
            ..Self::default()
        }
    }

    /// Records that the contact `user_id` was unsubscribed or may have an entry to fetch, which makes a query due.
    pub(super) fn insert_contact(&mut self, user_id: UserId, now: Instant) {
        self.recent_ids.retain(|other| *other != user_id);
        self.recent_ids.push_front(user_id);
        self.recent_ids.truncate(RECENT_CONTACT_COUNT);
        self.interval = QUERY_INTERVALS.0;
        self.deadline = self.deadline.into_iter().chain([now + self.interval]).min();
    }

    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        self.deadline
    }

    pub(super) fn handle_timeout(&mut self, now: Instant) {
        self.is_due |= self.deadline.take_if(|deadline| *deadline <= now).is_some();
    }
}

impl App {
    pub(crate) fn is_deletion_query_due(&self) -> bool {
        self.social.deletion_queries.is_due
    }

    /// Returns the query that is due, unless every contact is subscribed, and schedules the next.
    pub(crate) fn take_deletion_query(&mut self) -> Result<Option<DirectoryMessage>> {
        let (contacts, queries) = (&self.social.contacts, &mut self.social.deletion_queries);
        queries.is_due = false;
        let mut pages = std::mem::take(&mut queries.next_pages);
        if pages.is_empty() {
            let (mut user_ids, other_ids): (Vec<_>, Vec<_>) = (contacts.iter())
                .filter(|user_id| !contacts.is_subscribed(user_id))
                .partition(|user_id| queries.recent_ids.contains(user_id));
            let other_count = MAX_QUERY_CONTACTS - user_ids.len();
            user_ids.extend(other_ids.into_iter().sample(&mut self.rng, other_count));
            if user_ids.is_empty() {
                return Ok(None);
            }
            pages.extend(user_ids.into_iter().map(|user_id| (user_id, 0)));
            queries.interval = (queries.interval * 2).min(QUERY_INTERVALS.1);
        }
        // The deadline is set first, so that an error of the store does not end the queries.
        queries.deadline = Some(self.now + queries.interval);
        self.schedule_social_timer();
        let mut query = Vec::new();
        for (user_id, page_index) in pages {
            let (counts, has_next_page) = self.store.count_deletions(user_id, page_index)?;
            if has_next_page {
                let queries = &mut self.social.deletion_queries;
                queries.next_pages.insert(user_id, page_index + 1);
                queries.deadline = Some(self.now + PAGE_INTERVAL);
                self.schedule_social_timer();
            }
            query.push((user_id, counts));
        }
        Ok(Some(DirectoryMessage::DeletionQuery(query)))
    }

    /// Returns a relay's answer, or `None` if the device lacks no proof.
    pub(crate) fn answer_deletion_query(
        &mut self,
        query: &[(UserId, Vec<DeletionCount>)],
    ) -> Result<Option<DirectoryMessage>> {
        let (mut batches, mut free_bytes) = (Vec::new(), ANSWER_TARGET_BYTES);
        for (user_id, counts) in query.iter().take(MAX_QUERY_CONTACTS) {
            let offset = self.rng.random::<u32>() as usize;
            let batch = self
                .store
                .export_deletions(*user_id, counts, offset, free_bytes)?;
            free_bytes = free_bytes.saturating_sub(batch.len());
            batches.extend((!batch.is_empty()).then_some((*user_id, batch)));
        }
        Ok((!batches.is_empty()).then_some(DirectoryMessage::Deletions(batches)))
    }

    pub(crate) fn import_deletions(&mut self, batches: &[(UserId, Vec<u8>)]) -> Result<()> {
        for (user_id, batch) in batches.iter().take(MAX_QUERY_CONTACTS) {
            if let Some((selection, _)) = self.social.get_contact_selection(user_id) {
                let topic = Topic::User(*user_id);
                (self.store).import_batch(
                    &Subscription { topic, selection },
                    batch,
                    Origin::BACKLOG,
                )?;
                let contacts = &mut self.social.contacts;
                contacts.charge_answer(*user_id, batch.len(), self.now);
                // The answer may have been cut short.
                if contacts.may_query_entries(user_id) {
                    (self.social.deletion_queries).insert_contact(*user_id, self.now);
                    self.schedule_social_timer();
                }
            }
        }
        Ok(())
    }
}
