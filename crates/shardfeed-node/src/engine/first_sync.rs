//! Where the history of a group that this node has just joined comes from.
//!
//! A device asks the router. A mirror's link sessions pull the group from its own devices in any case,
//! and a delta would be a second copy. It therefore asks the router only if they do not.

use std::collections::BTreeMap;
use std::time::Duration;

use shardfeed_core::{Instant, Topic};

use super::Engine;

/// How often a mirror checks that a link session still covers the group.
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// How long it relies on link sessions, in case the member stalls.
const MAX_DELAY: Duration = Duration::from_secs(20);

/// The groups that a mirror expects from link sessions, each with the end of its delay.
#[derive(Default)]
pub(super) struct DeferredJoins {
    deadlines: BTreeMap<Topic, Instant>,
    check_at: Option<Instant>,
}

impl DeferredJoins {
    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        self.check_at
    }
}

impl Engine {
    pub(super) fn start_first_sync(&mut self, topic: Topic) {
        if !self.app.config.is_relay {
            return self.request_history(topic);
        }
        let (now, joins) = (self.app.now, &mut self.channels.deferred_joins);
        joins.deadlines.insert(topic, now + MAX_DELAY);
        joins.check_at.get_or_insert(now + CHECK_INTERVAL);
        self.set_topic_deferred(topic, true);
    }

    /// Called when a session has synced `topic`.
    pub(super) fn cancel_deferred_join(&mut self, topic: Topic) {
        if self
            .channels
            .deferred_joins
            .deadlines
            .remove(&topic)
            .is_some()
        {
            self.set_topic_deferred(topic, false);
        }
    }

    pub(super) fn start_due_deferred_joins(&mut self) {
        let (now, joins) = (self.app.now, &mut self.channels.deferred_joins);
        if joins.check_at.is_none_or(|check_at| now < check_at) {
            return;
        }
        let due = Vec::from_iter(joins.deadlines.extract_if(.., |topic, deadline| {
            *deadline <= now || self.replicator.list_sharing_links(topic).is_empty()
        }));
        joins.check_at = (!joins.deadlines.is_empty()).then_some(now + CHECK_INTERVAL);
        for (topic, _) in due {
            self.set_topic_deferred(topic, false);
            self.request_history(topic);
        }
    }

    fn set_topic_deferred(&mut self, topic: Topic, is_deferred: bool) {
        if let Some(&channel) = self.channels.subscribed.get(&topic) {
            self.router.set_deferred(self.app.now, channel, is_deferred);
        }
    }

    fn request_history(&mut self, topic: Topic) {
        if let Some(&channel) = self.channels.subscribed.get(&topic) {
            self.set_urgent(Some(channel), true);
            self.run_subscribers(|subscribers, context| subscribers.start_join(context, channel));
        }
    }
}
