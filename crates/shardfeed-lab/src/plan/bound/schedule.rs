//! The best schedule of transfers on one resource. Serving the earliest deadline first, with
//! preemption, minimizes the greatest lateness.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use crate::plan::Intervals;

/// The resolution of all times.
pub(super) const TICK_S: f64 = 0.01;
/// Covers rounding errors in a lateness.
const TOLERANCE_S: f64 = 1e-6;

/// When some bytes may and must cross a resource, in ticks.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Window {
    /// They cannot be sent earlier.
    release: u32,
    /// The earliest return of a receiver whose catch-up time is sought, or `u32::MAX`.
    returned: u32,
    /// The earliest deadline of a receiver in another event, or `u32::MAX`.
    deadline: u32,
}

/// The bytes that must cross a resource.
#[derive(Debug, Default)]
pub(super) struct Transfers(BTreeMap<Window, u64>);

/// The rate of a resource in bytes per second, from each time on.
#[derive(Debug)]
pub(super) struct Capacity(Vec<(f64, f64)>);

fn to_tick(time_s: f64) -> u32 {
    (time_s / TICK_S) as u32
}

fn to_seconds(tick: u32) -> f64 {
    f64::from(tick) * TICK_S
}

impl Window {
    /// For a receiver that returns at `return_s`, and must finish within `limit_s` if that is given.
    pub(super) fn new(return_s: f64, limit_s: Option<f64>) -> Self {
        let release = to_tick(return_s);
        Self {
            release,
            returned: limit_s.map_or(release, |_| u32::MAX),
            deadline: limit_s.map_or(u32::MAX, |limit_s| {
                release.saturating_add((limit_s / TICK_S - TOLERANCE_S).ceil() as u32)
            }),
        }
    }

    /// Returns the window of one copy that serves the receivers of both windows.
    pub(super) fn merge(self, other: Self) -> Self {
        Self {
            release: self.release.min(other.release),
            returned: self.returned.min(other.returned),
            deadline: self.deadline.min(other.deadline),
        }
    }

    /// Makes the bytes wait for a sender that has them from `available_s` on. They also wait for a
    /// receiver's return unless they are prefetched.
    pub(super) fn delay_release(self, available_s: f64, is_prefetched: bool) -> Self {
        let release = to_tick(available_s).max(if is_prefetched { 0 } else { self.release });
        Self { release, ..self }
    }
}

impl Capacity {
    /// Sums links of `kbit_s` that are down in their element of `downtimes`. Without a rate or
    /// without links, the resource limits nothing.
    pub(super) fn new(kbit_s: Option<f64>, downtimes: Vec<Intervals>) -> Self {
        let Some(kbit_s) = kbit_s.filter(|_| !downtimes.is_empty()) else {
            return Self(vec![(0.0, f64::MAX)]);
        };
        let periods = downtimes.iter().flat_map(Intervals::iter);
        let mut times: Vec<f64> = periods
            .flat_map(|period| [period.start.max(0.0), period.end])
            .chain([0.0])
            .collect();
        times.sort_by(f64::total_cmp);
        let steps = times.into_iter().map(|time_s| {
            let links = downtimes.iter();
            let up_count = links.filter(|down| down.find_gap(time_s) == time_s).count();
            (time_s, kbit_s * 125.0 * up_count as f64)
        });
        Self(steps.collect())
    }

    /// Returns the rate at `time_s` and the time at which it changes.
    fn get_rate(&self, time_s: f64) -> (f64, f64) {
        let next = self.0.partition_point(|&(start_s, _)| start_s <= time_s);
        let end_s = self.0.get(next).map_or(f64::INFINITY, |step| step.0);
        (self.0[next - 1].1, end_s)
    }
}

impl Transfers {
    pub(super) fn add_bytes(&mut self, window: Window, byte_count: u64) {
        *self.0.entry(window).or_default() += byte_count;
    }

    pub(super) fn merge(&mut self, other: Self) {
        for (window, byte_count) in other.0 {
            self.add_bytes(window, byte_count);
        }
    }

    /// Returns the least time in which every receiver without a deadline can finish after its
    /// return, while the others meet their deadlines.
    pub(super) fn compute_least_time(&self, capacity: &Capacity) -> f64 {
        if self.0.keys().all(|window| window.deadline == u32::MAX) {
            return self.compute_lateness(capacity, 0);
        }
        let unavoidable_s = self.compute_lateness(capacity, u32::MAX) + TOLERANCE_S;
        let is_enough = |limit| self.compute_lateness(capacity, limit) <= unavoidable_s;
        let (mut low, mut high) = (0, to_tick(self.compute_lateness(capacity, 0)) + 1);
        while !is_enough(high) {
            (low, high) = (high + 1, high.saturating_mul(2));
        }
        while low < high {
            let middle = low.midpoint(high);
            match is_enough(middle) {
                true => high = middle,
                false => low = middle + 1,
            }
        }
        to_seconds(high)
    }

    /// Returns how late the latest transfer is, at least 0, if a receiver without a deadline gets
    /// `limit` ticks from its return.
    fn compute_lateness(&self, capacity: &Capacity, limit: u32) -> f64 {
        let (mut pending, mut released) = (self.0.iter().peekable(), BinaryHeap::new());
        let (mut now_s, mut lateness_s) = (0.0, 0.0_f64);
        loop {
            while let Some((window, &bytes)) =
                pending.next_if(|(window, _)| to_seconds(window.release) <= now_s)
            {
                let deadline = window.deadline.min(window.returned.saturating_add(limit));
                released.push(Reverse((deadline, bytes)));
            }
            let next_release = pending.peek().map(|(window, _)| to_seconds(window.release));
            let Some(Reverse((deadline, bytes))) = released.pop() else {
                match next_release {
                    Some(release_s) => now_s = release_s,
                    None => return lateness_s,
                }
                continue;
            };
            let (rate, rate_end_s) = capacity.get_rate(now_s);
            let preempt_s = next_release.map_or(rate_end_s, |time_s| time_s.min(rate_end_s));
            let available_bytes = (preempt_s - now_s) * rate;
            if bytes as f64 > available_bytes {
                released.push(Reverse((deadline, bytes - available_bytes as u64)));
                now_s = preempt_s;
                continue;
            }
            if bytes > 0 {
                now_s += bytes as f64 / rate;
            }
            lateness_s = lateness_s.max(now_s - to_seconds(deadline));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The link carries 1,000 bytes per second.
    fn compute_time(transfers: &[(Window, u64)], downtime: Intervals) -> f64 {
        Transfers(transfers.iter().copied().collect())
            .compute_least_time(&Capacity::new(Some(8.0), vec![downtime]))
    }

    fn create_window(return_s: f64) -> Window {
        Window::new(return_s, None)
    }

    #[test]
    fn late_author_preempts_the_transfer_of_a_later_receiver() {
        // The receiver of time 0 waits until 3 s for 1,000 bytes; the other one finishes at 4.5 s.
        let late = create_window(0.0).delay_release(3.0, false);
        let transfers = [(late, 1000), (create_window(1.0), 2500)];
        assert_eq!(compute_time(&transfers, Intervals::default()), 4.0);
    }

    #[test]
    fn downtime_of_a_link_extends_the_bound() {
        let downtime = std::iter::once(1.0..11.0).collect();
        assert_eq!(compute_time(&[(create_window(0.0), 3000)], downtime), 13.0);
    }

    #[test]
    fn competing_backlog_counts_as_far_as_its_deadline_requires() {
        // 10,000 bytes from time 0 on compete with 4,000 bytes that have a deadline.
        let compute_with = |return_s, limit_s| {
            let other = (Window::new(return_s, Some(limit_s)), 4000);
            compute_time(&[(create_window(0.0), 10_000), other], Intervals::default())
        };
        // They must pass from 2 to 6 s, or from 9 to 13 s.
        assert_eq!(compute_with(2.0, 4.0), 14.0);
        assert_eq!(compute_with(9.0, 4.0), 14.0);
        // They can follow from 10 to 14 s.
        assert_eq!(compute_with(2.0, 12.0), 10.0);
        assert_eq!(compute_with(10.0, 4.0), 10.0);
    }

    #[test]
    fn entry_that_both_events_lack_crosses_once() {
        let shared = create_window(0.0).merge(Window::new(2.0, Some(4.0)));
        let transfers = [(create_window(0.0), 6000), (shared, 4000)];
        assert_eq!(compute_time(&transfers, Intervals::default()), 10.0);
    }
}
