//! The order in which a new device fetches: first the logs behind its newest entries, from all topics.
//!
//! No peer can choose that order, because each group has another source and a relay cannot see its times.
//! So the device *surveys* each topic for the times of its newest logs, pulls those that are among the
//! newest of all topics, and holds back the rest until no more topics appear.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardfeed_core::replica::{Export, RECENT_LOG_COUNT, Replica};
use shardfeed_core::{Instant, Selection, Subscription, Topic};

use super::node::NodeState;
use super::{Result, SessionId};

/// The logs that a new device pulls first. The margin is for entries that are written meanwhile or not shown.
const FIRST_LOG_COUNT: usize = 30;
/// A device with fewer empty topics fetches them in the ordinary way.
const MIN_EMPTY_TOPIC_COUNT: usize = 8;

/// Limits a response to the logs whose newest entry is not older than `since_ms`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RecencyLimit {
    since_ms: u64,
    /// Whether the response has only the times of those logs.
    pub(super) is_survey: bool,
}

impl RecencyLimit {
    /// Removes the older logs from `export`, or all for a survey. Returns the times of the recent ones.
    pub(super) fn apply_to(
        self,
        replica: &mut dyn Replica,
        export: &mut Export,
    ) -> Result<Vec<u64>> {
        // Logs with entries are sorted by time, and follow what they depend on.
        let (mut times, mut retained_count) = (Vec::new(), 0);
        for (index, request) in export.pending.iter().enumerate() {
            match replica.get_log_activity(&export.subscription.topic, &request.log_id)? {
                0 if times.is_empty() => continue,
                time_ms if time_ms >= self.since_ms.max(1) && times.len() < RECENT_LOG_COUNT => {
                    times.push(time_ms)
                }
                _ => break,
            }
            retained_count = index + 1;
        }
        export
            .pending
            .truncate(if self.is_survey { 0 } else { retained_count });
        export.excerpts.since_ms = export.excerpts.since_ms.max(self.since_ms);
        Ok(times)
    }
}

/// What a session may pull of a topic.
pub(super) enum PullScope {
    Whole,
    Limited(RecencyLimit),
    /// Nothing, until the recent logs of all topics have arrived.
    Held,
}

/// The first fetch of a device.
#[derive(Default)]
pub(super) struct FirstFetch {
    /// The times of the newest logs of all surveyed topics.
    newest_times: BinaryHeap<Reverse<u64>>,
    /// The time of each surveyed topic's newest log; 0 once its recent logs have been pulled.
    topics: BTreeMap<Topic, u64>,
    open_pull_count: usize,
    /// When the fetch ends if no further limited pull starts, and when it ends in any case.
    idle_deadline: Instant,
    deadline: Instant,
    /// The fetch does not end before this time, because the own user's root is still arriving.
    min_deadline: Instant,
    held_pulls: Vec<(SessionId, Topic)>,
}

impl FirstFetch {
    pub(super) fn poll_timeout(&self) -> Instant {
        let deadline = match self.open_pull_count {
            0 => self.deadline.min(self.idle_deadline),
            _ => self.deadline,
        };
        deadline.max(self.min_deadline)
    }

    pub(super) fn record_times(&mut self, topic: Topic, times: &[u64]) {
        if self
            .topics
            .insert(topic, times.iter().copied().max().unwrap_or(0))
            .is_none()
        {
            self.newest_times.extend(times.iter().copied().map(Reverse));
        }
        while self.newest_times.len() > FIRST_LOG_COUNT {
            self.newest_times.pop();
        }
    }

    pub(super) fn into_held_pulls(self) -> Vec<(SessionId, Topic)> {
        self.held_pulls
    }

    fn get_threshold(&self) -> u64 {
        let oldest = self
            .newest_times
            .peek()
            .filter(|_| self.newest_times.len() == FIRST_LOG_COUNT);
        oldest.map_or(1, |time_ms| time_ms.0)
    }
}

/// The own user's topic is needed whole before the device can write.
pub(super) fn has_timeline_entries(subscription: &Subscription) -> bool {
    match subscription.topic {
        Topic::User(_) => subscription.selection != Selection::Complete,
        topic => matches!(topic, Topic::Group(_)),
    }
}

impl NodeState {
    /// Decides how much of `subscription` a pull over a slow path may fetch. A limited pull must be
    /// reported to [`Self::end_limited_pull`].
    pub(super) fn choose_scope(
        &mut self,
        replica: &mut dyn Replica,
        session: SessionId,
        subscription: &Subscription,
    ) -> Result<PullScope> {
        let topic = subscription.topic;
        let surveyed_ms = self
            .first_fetch
            .as_ref()
            .and_then(|fetch| fetch.topics.get(&topic).copied());
        let may_start = self.first_fetch.is_some() || self.now >= self.first_fetch_allowed_at;
        if surveyed_ms.is_none()
            && !(may_start
                && has_timeline_entries(subscription)
                && replica.get_latest_activity(&topic)? == 0)
        {
            return Ok(PullScope::Whole);
        }
        self.start_first_fetch(replica)?;
        let Some(fetch) = &mut self.first_fetch else {
            return Ok(PullScope::Whole);
        };
        let since_ms = fetch.get_threshold();
        if surveyed_ms.is_some_and(|time_ms| time_ms < since_ms) {
            fetch.held_pulls.push((session, topic));
            return Ok(PullScope::Held);
        }
        fetch.open_pull_count += 1;
        Ok(PullScope::Limited(RecencyLimit {
            since_ms,
            is_survey: surveyed_ms.is_none(),
        }))
    }

    pub(super) fn end_limited_pull(&mut self, topic: Topic, limit: RecencyLimit) {
        // A group is subscribed only after its service has delivered the keys.
        let timeout = match self.count_awaited_groups() {
            0 => Duration::from_millis(1),
            _ => self.tuning.first_fetch_idle_timeout,
        };
        if let Some(fetch) = &mut self.first_fetch {
            fetch.open_pull_count = fetch.open_pull_count.saturating_sub(1);
            fetch.idle_deadline = self.now + timeout;
            let time_ms = fetch.topics.entry(topic).or_default();
            *time_ms *= u64::from(limit.is_survey);
        }
    }

    /// A device opens its groups only once it has its user's root, which may be long.
    pub(super) fn extend_first_fetch(&mut self, subscription: &Subscription) {
        if let Some(fetch) = &mut self.first_fetch
            && matches!(
                (subscription.topic, &subscription.selection),
                (Topic::User(_), Selection::Complete)
            )
        {
            fetch.min_deadline = self.now + self.tuning.first_fetch_idle_timeout;
            fetch.deadline = self.now + self.tuning.first_fetch_timeout;
        }
    }

    /// Every group has one service. The group of the user's own devices is fetched before the others.
    fn count_awaited_groups(&self) -> usize {
        let topics = self
            .first_fetch
            .iter()
            .flat_map(|fetch| fetch.topics.keys());
        (self.services.len()).saturating_sub(1 + topics.filter(|topic| !topic.is_public()).count())
    }

    /// Starts a first fetch if most of what the device subscribes to is still empty.
    pub(super) fn start_first_fetch(&mut self, replica: &mut dyn Replica) -> Result {
        if self.config.is_relay
            || self.first_fetch.is_some()
            || self.now < self.first_fetch_allowed_at
        {
            return Ok(());
        }
        let (mut empty_count, mut stored_count, mut group_count) = (0, 0, 0);
        for (topic, _) in self
            .topics
            .iter()
            .filter(|(_, local)| has_timeline_entries(&local.subscription))
        {
            group_count += usize::from(!topic.is_public());
            match replica.get_topic_position(topic)? {
                0 => empty_count += 1,
                _ => stored_count += 1,
            }
        }
        empty_count += self.services.len().saturating_sub(group_count);
        let deadline = self.now + self.tuning.first_fetch_timeout;
        self.first_fetch_allowed_at = self.now
            + self.tuning.first_fetch_idle_timeout
                * u32::from(stored_count >= MIN_EMPTY_TOPIC_COUNT);
        if empty_count >= MIN_EMPTY_TOPIC_COUNT.max(stored_count) {
            self.first_fetch = Some(FirstFetch {
                idle_deadline: deadline,
                deadline,
                ..FirstFetch::default()
            });
            // The held topics stay empty for a while after it.
            self.first_fetch_allowed_at = self.now + Duration::from_secs(3_600);
        }
        Ok(())
    }
}
