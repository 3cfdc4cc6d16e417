//! How long a device has been out of step with the network, which orders its requests for credit.
//!
//! A device knows that before any offer has told it what it lacks. All times are on the wall clock,
//! because a monotonic one may stop while the device sleeps.

use super::Engine;

/// After a longer absence, a backlog is ordered only by its size.
const MAX_SHORT_ABSENCE_MS: u64 = 2 * 3_600_000;
/// A device is in step after it has been idle for this long, which also exposes a dead link.
const MIN_IDLE_MS: u64 = 30_000;
/// A longer interval between two steps means that the device has slept.
const MAX_STEP_INTERVAL_MS: u64 = 600_000;

#[derive(Default)]
pub(super) struct Absence {
    /// When the device was last in step.
    synced_at_ms: u64,
    idle_since_ms: Option<u64>,
    updated_at_ms: u64,
}

impl Absence {
    /// `is_idle` says that the device has a route to a relay that does not meter, and fetches nothing.
    /// A reconnection in the middle of a long catch-up therefore does not shorten the absence.
    fn update_state(&mut self, now_ms: u64, is_idle: bool) {
        let interval_ms = now_ms.abs_diff(std::mem::replace(&mut self.updated_at_ms, now_ms));
        let idle_since_ms = (self.idle_since_ms).filter(|_| interval_ms <= MAX_STEP_INTERVAL_MS);
        self.idle_since_ms = is_idle.then(|| idle_since_ms.unwrap_or(now_ms));
        if (self.idle_since_ms).is_some_and(|time_ms| now_ms.saturating_sub(time_ms) >= MIN_IDLE_MS)
        {
            self.synced_at_ms = now_ms;
        }
    }

    fn is_short(&self) -> bool {
        self.updated_at_ms.saturating_sub(self.synced_at_ms) <= MAX_SHORT_ABSENCE_MS
    }
}

impl Engine {
    /// At the start, the absence is taken to have begun with the newest stored entry of another user.
    pub(super) fn load_absence(&mut self) {
        if !self.app.config.is_relay {
            let (user_id, now_ms) = (self.app.get_user_id(), self.app.wall_clock_ms);
            let result = self.app.store.read_foreign_activity(&user_id, now_ms);
            let result = result.map(|activity_ms| self.absence.synced_at_ms = activity_ms);
            super::log_failure("read the time of the newest entry", result);
        }
    }

    pub(super) fn update_absence(&mut self) {
        let router = &mut self.router;
        let is_idle =
            router.has_relay_route() && !router.is_metered() && !router.is_waiting_for_parent();
        self.absence.update_state(self.app.wall_clock_ms, is_idle);
        router.set_absence_short(self.absence.is_short());
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use serde_json::json;

    use super::*;
    use crate::app::feed::{Audience, NewEntry};
    use crate::testing::Network;

    const HOUR_MS: u64 = 3_600_000;

    /// Returns whether the absence is short after steps 10 s apart, from `start_ms` on.
    fn run_steps(absence: &mut Absence, start_ms: u64, idle_flags: &[bool]) -> bool {
        for (index, is_idle) in idle_flags.iter().enumerate() {
            absence.update_state(start_ms + 10_000 * index as u64, *is_idle);
        }
        absence.is_short()
    }

    #[test]
    fn a_long_absence_ends_only_after_an_uninterrupted_idle_period() {
        let absence = &mut Absence::default();
        let idle_flags = [true, true, true, false, true, true, false];
        assert!(!run_steps(absence, 6 * HOUR_MS, &idle_flags));
        assert!(run_steps(absence, 7 * HOUR_MS, &[true; 4]));
    }

    #[test]
    fn a_sleep_with_open_links_counts_as_an_absence() {
        let absence = &mut Absence::default();
        assert!(run_steps(absence, 6 * HOUR_MS, &[true; 4]));
        assert!(run_steps(absence, 7 * HOUR_MS, &[true, false]));
        assert!(run_steps(absence, 8 * HOUR_MS, &[true; 4]));
        assert!(!run_steps(absence, 14 * HOUR_MS, &[true, false]));
    }

    #[test]
    fn after_a_start_only_the_entries_of_other_users_shorten_the_absence() {
        const START_MS: u64 = 1_900_000_000_000;
        let mut network = Network::new(1);
        let [author, follower] = [(); 2].map(|()| network.add_device());
        let publish_post = |network: &mut Network, node, time_ms| {
            network.set_wall_clock(node, time_ms);
            let post = NewEntry::new(Audience::Public("posts".into()), &json!({"text": "post"}));
            network.call(node, |app| app.publish_entry(&post)).unwrap();
        };
        network.set_wall_clock(follower, START_MS);
        publish_post(&mut network, author, START_MS);
        let author_id = network.call(author, |app| Ok(app.get_user_id())).unwrap();
        (network.call(follower, |app| app.follow_user(author_id, None))).unwrap();
        network.connect(follower, author);
        network.run_for(Duration::from_secs(5));
        for (hour_count, is_short) in [(1, true), (3, false)] {
            publish_post(&mut network, follower, START_MS + hour_count * HOUR_MS);
            let store = network.stop_node(follower);
            network.start_node(follower, store).unwrap();
            network.run_for(Duration::from_secs(5));
            assert_eq!(network.get_engine(follower).absence.is_short(), is_short);
        }
    }
}
