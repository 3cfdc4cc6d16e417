//! Progress measurements, and the start and stop times that follow from their sum over all nodes.

use std::iter::Sum;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};

use crate::plan::DELIVERY_DEADLINE_S;
use crate::scenario::{Event, Scenario};

/// Live traffic continues this long after the last event is over, to measure live latency.
const STEADY_STATE_S: f64 = 10.0;
/// The warm-up lasts at least this long, so that the forwarding tree forms.
const MIN_WARM_UP_S: f64 = 2.0;

/// The two periods in which nodes run.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Stage {
    /// Nodes that hold the same history connect over unshaped links, so that they know their peers
    /// as they would before a real outage.
    WarmUp,
    /// The scenario.
    Measurement,
}

/// The state of a set of nodes.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Progress {
    /// Nodes that have started and wait for time 0 or have passed it.
    pub(crate) ready_count: u32,
    /// Nodes that are in no rejoin or have finished its download.
    pub(crate) caught_up_count: u32,
    /// Nodes whose catch-ups, joins and refills are over; in the warm-up, quiet nodes.
    pub(crate) idle_count: u32,
    /// Nodes that show everything that was written before the end of the traffic.
    pub(crate) settled_count: u32,
    /// Written entries that subscribers still lack, summed over subscribers.
    pub(crate) missing_entry_count: u64,
}

impl Sum for Progress {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), |total, part| Self {
            ready_count: total.ready_count.saturating_add(part.ready_count),
            caught_up_count: total.caught_up_count.saturating_add(part.caught_up_count),
            idle_count: total.idle_count.saturating_add(part.idle_count),
            settled_count: total.settled_count.saturating_add(part.settled_count),
            missing_entry_count: total
                .missing_entry_count
                .saturating_add(part.missing_entry_count),
        })
    }
}

/// The times of one stage. Each is set once.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Timeline {
    /// Time 0.
    pub(crate) start_unix_ms: Option<u64>,
    /// Whether every rejoin is over.
    pub(crate) is_catch_up_over: bool,
    /// Entries planned for this time or later are not written.
    pub(crate) traffic_end_s: Option<f64>,
    /// The time of the audit.
    pub(crate) stop_s: Option<f64>,
}

/// The constants from which a stage's times are derived.
#[derive(Debug, Clone, Copy)]
pub(super) struct StageRules {
    pub(super) node_count: u32,
    /// The time that a decision needs to reach every process.
    notice_s: f64,
    max_warm_up_s: f64,
    lead_time_s: f64,
    earliest_end_s: f64,
    duration_s: f64,
}

impl StageRules {
    pub(super) fn new(
        scenario: &Scenario,
        node_count: u32,
        notice_s: f64,
        min_duration_s: f64,
    ) -> Self {
        let duration_s = scenario.run.duration_s;
        let events_end_s = scenario
            .events
            .iter()
            .map(Event::get_end_s)
            .reduce(f64::max)
            .unwrap_or(duration_s);
        Self {
            node_count,
            notice_s,
            max_warm_up_s: scenario.run.max_warm_up_s,
            lead_time_s: scenario.run.lead_time_s,
            earliest_end_s: (events_end_s + notice_s).max(min_duration_s),
            duration_s,
        }
    }
}

impl Timeline {
    /// Returns the seconds from time 0 to `unix_ms`.
    pub(crate) fn compute_elapsed_s(&self, unix_ms: u64) -> Option<f64> {
        self.start_unix_ms
            .map(|start_ms| (unix_ms as f64 - start_ms as f64) / 1000.0)
    }

    /// Takes over the times that `other` has set.
    pub(super) fn adopt(&mut self, other: Self) {
        self.start_unix_ms = other.start_unix_ms.or(self.start_unix_ms);
        self.is_catch_up_over |= other.is_catch_up_over;
        self.traffic_end_s = other.traffic_end_s.or(self.traffic_end_s);
        self.stop_s = other.stop_s.or(self.stop_s);
    }

    /// Sets the times that `total` and the clock determine. With a default `total`, only time
    /// limits apply, so a host that is cut off still ends its run.
    pub(super) fn advance(
        &mut self,
        stage: Stage,
        rules: &StageRules,
        total: Progress,
        unix_ms: u64,
    ) {
        let Some(now_s) = self.compute_elapsed_s(unix_ms) else {
            let delay_s = match stage {
                Stage::WarmUp => rules.notice_s,
                Stage::Measurement => rules.notice_s + rules.lead_time_s,
            };
            self.start_unix_ms = (total.ready_count >= rules.node_count)
                .then_some(unix_ms + (delay_s * 1000.0) as u64);
            return;
        };
        self.is_catch_up_over |= total.caught_up_count >= rules.node_count;
        let is_idle = total.idle_count >= rules.node_count;
        let is_over = match (stage, self.traffic_end_s) {
            (Stage::WarmUp, _) => now_s >= rules.max_warm_up_s || is_idle && now_s >= MIN_WARM_UP_S,
            (Stage::Measurement, None) => {
                if now_s >= rules.duration_s || (is_idle && now_s >= rules.earliest_end_s) {
                    self.traffic_end_s =
                        Some((now_s + STEADY_STATE_S).ceil().min(rules.duration_s));
                }
                false
            }
            (Stage::Measurement, Some(end_s)) => {
                total.settled_count >= rules.node_count || now_s >= end_s + DELIVERY_DEADLINE_S
            }
        };
        if is_over {
            self.stop_s.get_or_insert(now_s);
        }
    }
}

/// Reads the system clock in milliseconds since the Unix epoch.
pub(crate) fn read_unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH
        .elapsed()
        .unwrap_or_default()
        .as_millis() as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    const RULES: StageRules = StageRules {
        node_count: 2,
        notice_s: 1.0,
        max_warm_up_s: 300.0,
        lead_time_s: 0.0,
        earliest_end_s: 20.0,
        duration_s: 100.0,
    };

    #[test]
    fn run_stops_early_only_after_events_and_settling() {
        let mut timeline = Timeline::default();
        let mut total = Progress {
            ready_count: 2,
            idle_count: 2,
            ..Progress::default()
        };
        for second in 0..=40 {
            timeline.advance(Stage::Measurement, &RULES, total, second * 1000);
        }
        assert_eq!(
            timeline,
            Timeline {
                start_unix_ms: Some(1000),
                traffic_end_s: Some(30.0),
                ..Timeline::default()
            }
        );
        total.settled_count = 2;
        timeline.advance(Stage::Measurement, &RULES, total, 41_000);
        assert_eq!(timeline.stop_s, Some(40.0));
    }

    #[test]
    fn run_without_progress_stops_at_the_delivery_deadline() {
        let mut timeline = Timeline {
            start_unix_ms: Some(0),
            ..Timeline::default()
        };
        for second in 0..200 {
            timeline.advance(
                Stage::Measurement,
                &RULES,
                Progress::default(),
                second * 1000,
            );
        }
        assert_eq!(
            (timeline.traffic_end_s, timeline.stop_s),
            (Some(100.0), Some(160.0))
        );
    }
}
