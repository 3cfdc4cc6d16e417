//! How far the replies to this phone's waits have advanced.
//!
//! Replies are backlog, and cross a LAN in the order in which they were sent. In a large village they queue
//! for longer than a claim's timeout. While those to earlier waits still arrive, a later one is not overdue.

use std::collections::VecDeque;
use std::time::Duration;

use shardfeed_core::Instant;

#[derive(Default)]
pub(super) struct ReplyProgress {
    /// When a wait began, and when its reply arrived. Both ascend.
    replies: VecDeque<(Instant, Instant)>,
}

impl ReplyProgress {
    /// Records a reply to the wait since `started_at`, and drops those that are older than `max_age`.
    pub(super) fn record_reply(&mut self, now: Instant, started_at: Instant, max_age: Duration) {
        let replies = &mut self.replies;
        replies.truncate(replies.partition_point(|(other, _)| *other < started_at));
        replies.drain(..replies.partition_point(|(_, arrived_at)| *arrived_at + max_age < now));
        replies.push_back((started_at, now));
    }

    /// Returns the time from which the wait since `started_at` times out: that of the last reply to a wait
    /// that is at least as old.
    pub(super) fn get_progress_time(&self, started_at: Instant) -> Instant {
        let count = (self.replies).partition_point(|(other, _)| *other <= started_at);
        let last = self.replies.range(..count).next_back();
        last.map_or(started_at, |(_, arrived_at)| started_at.max(*arrived_at))
    }
}
