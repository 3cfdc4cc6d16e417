//! The scenario's time in a worker.

use std::sync::OnceLock;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::Instant;

use crate::run::timeline::{Timeline, read_unix_ms};

/// Seconds since time 0. The system clock is read once, so later steps of it have no effect.
#[derive(Debug, Default)]
pub(super) struct RunClock {
    timeline: watch::Sender<Timeline>,
    /// An instant and the scenario's time at that instant.
    reference: OnceLock<(Instant, f64)>,
}

impl RunClock {
    pub(super) fn set_timeline(&self, timeline: Timeline) {
        if let Some(now_s) = timeline.compute_elapsed_s(read_unix_ms()) {
            self.reference.get_or_init(|| (Instant::now(), now_s));
        }
        self.timeline.send_replace(timeline);
    }

    /// Returns the scenario's time, or negative infinity while time 0 is unknown.
    pub(super) fn read_time_s(&self) -> f64 {
        self.reference
            .get()
            .map_or(f64::NEG_INFINITY, |(instant, time_s)| {
                time_s + instant.elapsed().as_secs_f64()
            })
    }

    /// Returns the scenario's time at the recent system time `unix_ms`.
    pub(super) fn convert_unix_ms(&self, unix_ms: u64) -> f64 {
        self.read_time_s() - read_unix_ms().saturating_sub(unix_ms) as f64 / 1000.0
    }

    /// Converts the finite or past `time_s`. Time 0 must be known.
    pub(super) fn to_instant(&self, time_s: f64) -> Instant {
        let (instant, reference_s) = self.reference.get().expect("nodes wait for time 0");
        *instant + Duration::from_secs_f64((time_s - reference_s).max(0.0))
    }

    pub(super) fn get_traffic_end_s(&self) -> f64 {
        self.timeline
            .borrow()
            .traffic_end_s
            .unwrap_or(f64::INFINITY)
    }

    pub(super) fn is_catch_up_over(&self) -> bool {
        self.timeline.borrow().is_catch_up_over
    }

    pub(super) fn is_stopped(&self) -> bool {
        self.timeline.borrow().stop_s.is_some()
    }

    pub(super) async fn wait_for_time(&self, time_s: f64) {
        self.wait_until(|timeline| timeline.start_unix_ms.is_some())
            .await;
        tokio::time::sleep_until(self.to_instant(time_s)).await;
    }

    /// Returns the output of `task`, or `None` if the stage stops first.
    pub(super) async fn run_until_stop<T>(&self, task: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            output = task => Some(output),
            () = self.wait_until(|timeline| timeline.stop_s.is_some()) => None,
        }
    }

    async fn wait_until(&self, condition: fn(&Timeline) -> bool) {
        self.timeline
            .subscribe()
            .wait_for(condition)
            .await
            .expect("the clock owns the sender");
    }
}
