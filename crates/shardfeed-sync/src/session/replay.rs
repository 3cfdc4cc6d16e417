//! The live changes that a session has missed while its link was connecting. They are pushed once their
//! topics are bound, because an advertisement would leave them to the backlog, which waits for credit.

use std::collections::VecDeque;

use hashlink::LinkedHashMap;
use shardfeed_core::replica::{HeadChange, TopicChange};
use shardfeed_core::{Instant, Topic};

use crate::types::{CONNECT_DURATION, RETENTION_PERIOD};

/// The older changes of a topic are left to its backlog.
const MAX_HEAD_COUNT: usize = 16;
/// So is a change that adds more entries to one log.
const MAX_ENTRY_COUNT: u64 = 4;

/// The heads that live changes have advanced in the last [`RETENTION_PERIOD`].
#[derive(Default)]
pub(super) struct RecentChanges {
    /// In order of each topic's last change.
    topics: LinkedHashMap<Topic, VecDeque<(Instant, HeadChange)>>,
}

impl RecentChanges {
    pub(super) fn record_change(&mut self, now: Instant, change: &TopicChange) {
        let is_small = |head: &HeadChange| {
            let previous_sequence = head.previous_sequence.unwrap_or(0);
            head.head.sequence.saturating_sub(previous_sequence) <= MAX_ENTRY_COUNT
        };
        // A change that extends no log is the start of a topic, which no returning device holds.
        let is_new_topic = (change.heads.iter()).all(|head| head.previous_sequence.is_none());
        if is_new_topic || !change.heads.iter().all(is_small) {
            return;
        }
        let mut heads = self.topics.remove(&change.topic).unwrap_or_default();
        heads.extend((change.heads.iter().take(MAX_HEAD_COUNT)).map(|head| (now, *head)));
        heads.drain(..heads.len().saturating_sub(MAX_HEAD_COUNT));
        self.topics.insert(change.topic, heads);
        while (self.topics.front()).is_some_and(|(_, heads)| {
            (heads.back()).is_none_or(|(time, _)| *time + RETENTION_PERIOD <= now)
        }) {
            self.topics.pop_front();
        }
    }

    /// Lists the first change of each log of `topic` since a link from `opened_at` began to connect.
    pub(super) fn list_missed_heads(
        &self,
        now: Instant,
        opened_at: Instant,
        topic: &Topic,
    ) -> Vec<HeadChange> {
        let mut missed: Vec<HeadChange> = Vec::new();
        for (time, change) in self.topics.get(topic).into_iter().flatten() {
            if opened_at <= *time + CONNECT_DURATION
                && now < opened_at + RETENTION_PERIOD
                && (missed.iter()).all(|other| other.head.log_id != change.head.log_id)
            {
                missed.push(*change);
            }
        }
        missed
    }
}
