//! Serves the pseudonyms of the users whom this relay knows already. The router only forwards the others.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shardfeed_core::{Instant, Subscription, Topic};
use shardfeed_sync::router::{compute_pseudonym, is_pseudonym};

use super::Engine;
use crate::Result;

/// A search hashes the id of every known user, so searches are at least this far apart.
const SEARCH_INTERVAL: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(super) struct Pseudonyms {
    /// The declared channels whose user is unknown.
    unresolved: BTreeSet<Subscription>,
    search_at: Instant,
}

impl Pseudonyms {
    pub(super) fn add_subscription(&mut self, subscription: Subscription) {
        self.unresolved.insert(subscription);
    }

    pub(super) fn remove_subscription(&mut self, subscription: &Subscription) {
        self.unresolved.remove(subscription);
    }

    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        self.unresolved.first().map(|_| self.search_at)
    }
}

impl Engine {
    /// Searches the stored users, and those that neighbours have named, for the unresolved pseudonyms.
    pub(super) fn resolve_pseudonyms(&mut self) -> Result<()> {
        let now = self.app.now;
        if self
            .channels
            .pseudonyms
            .poll_timeout()
            .is_none_or(|search_at| now < search_at)
        {
            return Ok(());
        }
        self.channels.pseudonyms.search_at = now + SEARCH_INTERVAL;
        let authors = self.app.store.list_author_sizes()?.into_iter();
        let topics = authors
            .flat_map(|(user_id, _)| [Topic::User(user_id), Topic::Inbox(user_id)])
            .chain(self.replicator.list_shared_topics())
            .chain(self.iter_channel_topics())
            .chain(self.router.iter_named_topics())
            .filter(|topic| topic.is_public() && !is_pseudonym(topic));
        let topics = BTreeMap::from_iter(topics.map(|topic| (compute_pseudonym(topic), topic)));
        for subscription in std::mem::take(&mut self.channels.pseudonyms.unresolved) {
            match topics.get(&subscription.topic) {
                Some(&topic) if !self.replicator.is_refused(None, &topic) => {
                    self.serve_pseudonym(subscription, topic)
                }
                topic => {
                    if let Some(&topic) = topic {
                        self.router.merge_pseudonym(now, &subscription, topic);
                    }
                    self.channels.pseudonyms.add_subscription(subscription)
                }
            }
        }
        Ok(())
    }
}
