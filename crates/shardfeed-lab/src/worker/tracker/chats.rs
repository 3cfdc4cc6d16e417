//! When a rejoining device first showed the newest entry of each chat.

use std::collections::BTreeMap;

use crate::plan::GroupIndex;

/// Entries are compared by their timestamps, as in the app. Those that a running device writes
/// before time 0 have the time of the lab's call, so the plan does not know their order.
#[derive(Debug, Default)]
pub(super) struct NewestEntries(BTreeMap<GroupIndex, Chat>);

#[derive(Debug, Default)]
struct Chat {
    /// The greatest timestamp in the backlog so far.
    backlog_timestamp_ms: Option<u64>,
    /// The timestamp and the arrival time of each entry that no earlier arrival supersedes.
    arrivals: Vec<(u64, f64)>,
}

impl NewestEntries {
    /// Notes an entry that is shown since `arrival_s`, also as an excerpt.
    pub(super) fn add_entry(
        &mut self,
        group: GroupIndex,
        timestamp_ms: u64,
        is_backlog: bool,
        arrival_s: f64,
    ) {
        let chat = self.0.entry(group).or_default();
        if is_backlog {
            chat.backlog_timestamp_ms = chat.backlog_timestamp_ms.max(Some(timestamp_ms));
        }
        let is_superseded = (chat.arrivals.last())
            .is_some_and(|&(last_ms, last_s)| last_ms >= timestamp_ms && last_s <= arrival_s);
        if !is_superseded {
            chat.arrivals.push((timestamp_ms, arrival_s));
        }
    }

    /// Returns when each chat showed the newest entry of its backlog or a later one. It is valid
    /// once the whole backlog has arrived.
    pub(super) fn find_last_arrival(&self) -> Option<f64> {
        let times = self.0.values().filter_map(|chat| {
            let newest_ms = chat.backlog_timestamp_ms?;
            let newest =
                (chat.arrivals.iter()).filter(|(timestamp_ms, _)| *timestamp_ms >= newest_ms);
            newest.map(|(_, arrival_s)| *arrival_s).reduce(f64::min)
        });
        times.reduce(f64::max)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn chat_is_current_with_its_newest_backlog_entry_or_a_later_one() {
        let mut chats = NewestEntries::default();
        // An excerpt at 5 s, and the whole backlog at 50 s.
        for (timestamp_ms, arrival_s) in [(10, 1.0), (30, 5.0), (20, 50.0), (30, 50.0)] {
            chats.add_entry(0, timestamp_ms, true, arrival_s);
        }
        // A chat without a backlog does not count.
        chats.add_entry(1, 100, false, 70.0);
        assert_eq!(chats.find_last_arrival(), Some(5.0));
        chats.add_entry(2, 30, true, 60.0);
        assert_eq!(chats.find_last_arrival(), Some(60.0));
        chats.add_entry(2, 100, false, 8.0);
        assert_eq!(chats.find_last_arrival(), Some(8.0));
    }
}
