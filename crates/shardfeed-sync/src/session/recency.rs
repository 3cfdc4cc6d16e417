//! The order in which a new device fetches: first the logs behind its newest entries, from all topics.
//!
//! No peer can choose that order, because each group has another source and a relay cannot see its times.
//! So the device *surveys* each topic for the times of its newest logs, pulls those that are among the
//! newest of all topics, of all posts or of their group, and holds back the rest until no more topics appear.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};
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

/// The newest logs of each group that a new device pulls first. The second is for a newest entry that is no message.
const PREVIEW_LOG_COUNT: usize = 2;
/// The most logs in a limited response: one page of any logs, and one page of post logs.
pub(super) const MAX_LIMITED_LOG_COUNT: usize = 2 * RECENT_LOG_COUNT;

/// The time of a log's newest entry.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct LogTime {
    /// In Unix milliseconds.
    pub(super) time_ms: u64,
    pub(super) is_post_log: bool,
}

/// Limits a response to the logs whose newest entry is not older than `since_ms`, and the post logs
/// whose newest entry is not older than `posts_since_ms`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RecencyLimit {
    since_ms: u64,
    posts_since_ms: u64,
    /// Whether the response has only the times of those logs.
    pub(super) is_survey: bool,
}

impl RecencyLimit {
    /// Removes the older logs from `export`, or all for a survey. Returns the times of the recent ones.
    pub(super) fn apply_to(
        self,
        replica: &mut dyn Replica,
        export: &mut Export,
    ) -> Result<Vec<LogTime>> {
        let topic = export.subscription.topic;
        let (mut times, mut retained) = (Vec::new(), VecDeque::new());
        let mut since_ms = export.excerpts.since_ms.max(self.since_ms);
        let mut post_log_count = 0;
        // Logs with entries are sorted by time, and follow what they depend on.
        for request in std::mem::take(&mut export.pending) {
            let time_ms = replica.get_log_activity(&topic, &request.log_id)?;
            if time_ms == 0 && times.is_empty() {
                retained.push_back(request);
                continue;
            }
            let is_recent = time_ms >= self.since_ms.max(1) && times.len() < RECENT_LOG_COUNT;
            let may_be_recent_post = topic.is_public()
                && time_ms >= self.posts_since_ms.max(1)
                && post_log_count < RECENT_LOG_COUNT;
            if !is_recent && !may_be_recent_post {
                break;
            }
            let is_post_log = may_be_recent_post && replica.is_post_log(&topic, &request.log_id)?;
            if is_post_log {
                post_log_count += 1;
                since_ms = since_ms.min(self.posts_since_ms);
            }
            if is_recent || is_post_log {
                retained.push_back(request);
                times.push(LogTime {
                    time_ms,
                    is_post_log,
                });
            }
        }
        if !self.is_survey && !times.is_empty() {
            export.pending = retained;
        }
        export.excerpts.since_ms = since_ms;
        Ok(times)
    }
}

/// The times of the [`FIRST_LOG_COUNT`] newest logs.
#[derive(Default)]
struct NewestTimes(BinaryHeap<Reverse<u64>>);

impl NewestTimes {
    fn insert(&mut self, time_ms: u64) {
        self.0.push(Reverse(time_ms));
        if self.0.len() > FIRST_LOG_COUNT {
            self.0.pop();
        }
    }

    fn get_threshold(&self) -> u64 {
        let oldest = self.0.peek().filter(|_| self.0.len() == FIRST_LOG_COUNT);
        oldest.map_or(1, |time_ms| time_ms.0)
    }
}

/// What a survey showed of a topic. Its times are 0 once its recent logs have been pulled.
#[derive(Default, Clone, Copy)]
struct Survey {
    newest_ms: u64,
    newest_post_ms: u64,
    /// For a group, the time from which its logs hold its last message.
    preview_ms: Option<u64>,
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
    /// The newest logs of all surveyed topics.
    newest_times: NewestTimes,
    /// The same of the post logs. Group messages and likes are far more frequent, and would displace them.
    newest_post_times: NewestTimes,
    topics: BTreeMap<Topic, Survey>,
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

    /// Records the `times` of a survey of `topic`, which are sorted newest first.
    pub(super) fn record_times(&mut self, topic: Topic, times: &[LogTime]) {
        let post_times = times.iter().filter(|time| time.is_post_log);
        let preview_time = times.iter().take(PREVIEW_LOG_COUNT).next_back();
        let survey = Survey {
            newest_ms: times.first().map_or(0, |time| time.time_ms),
            newest_post_ms: post_times.clone().next().map_or(0, |time| time.time_ms),
            preview_ms: (preview_time.filter(|_| !topic.is_public())).map(|time| time.time_ms),
        };
        if self.topics.insert(topic, survey).is_none() {
            (times.iter()).for_each(|time| self.newest_times.insert(time.time_ms));
            post_times.for_each(|time| self.newest_post_times.insert(time.time_ms));
        }
    }

    pub(super) fn into_held_pulls(self) -> Vec<(SessionId, Topic)> {
        self.held_pulls
    }

    /// Returns the limit of the next pull of `topic`, or `None` if that has no recent log left.
    fn choose_limit(&self, topic: &Topic) -> Option<RecencyLimit> {
        let mut limit = RecencyLimit {
            since_ms: self.newest_times.get_threshold(),
            posts_since_ms: self.newest_post_times.get_threshold(),
            is_survey: false,
        };
        let Some(survey) = self.topics.get(topic) else {
            // A group has a preview however old its last message is.
            limit.since_ms = if topic.is_public() { limit.since_ms } else { 1 };
            limit.is_survey = true;
            return Some(limit);
        };
        limit.since_ms = limit.since_ms.min(survey.preview_ms.unwrap_or(u64::MAX));
        (survey.newest_ms >= limit.since_ms || survey.newest_post_ms >= limit.posts_since_ms)
            .then_some(limit)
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
        let is_surveyed =
            (self.first_fetch.as_ref()).is_some_and(|fetch| fetch.topics.contains_key(&topic));
        let may_start = self.first_fetch.is_some() || self.now >= self.first_fetch_allowed_at;
        let is_ordered = is_surveyed
            || may_start
                && has_timeline_entries(subscription)
                && replica.get_latest_activity(&topic)? == 0;
        if !is_ordered {
            return Ok(PullScope::Whole);
        }
        self.start_first_fetch(replica)?;
        let Some(fetch) = &mut self.first_fetch else {
            return Ok(PullScope::Whole);
        };
        let Some(limit) = fetch.choose_limit(&topic) else {
            fetch.held_pulls.push((session, topic));
            return Ok(PullScope::Held);
        };
        fetch.open_pull_count += 1;
        Ok(PullScope::Limited(limit))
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
            let survey = fetch.topics.entry(topic).or_default();
            if !limit.is_survey {
                *survey = Survey::default();
            }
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

    /// Called when a circuit of a service opens or ends. The keys of many groups can take longer than
    /// `first_fetch_idle_timeout`.
    pub(super) fn await_opening_groups(&mut self) {
        if self.count_awaited_groups() > 0
            && let Some(fetch) = &mut self.first_fetch
        {
            let deadline = self.now + self.tuning.first_fetch_idle_timeout;
            fetch.idle_deadline = fetch.idle_deadline.max(deadline);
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
