//! Measures a host's phases and how busy its cores are.

use crate::report::{HostUsage, Phase};
use crate::resource_usage::HostCpuTime;

use super::timeline::read_unix_ms;

#[derive(Debug)]
pub(super) struct HostMeter {
    pub(super) usage: HostUsage,
    phase_start_ms: u64,
    cpu_time: Option<HostCpuTime>,
}

impl HostMeter {
    /// Creates the meter of the host with `index`, whose first phase began at `start_unix_ms`.
    pub(super) fn new(index: usize, start_unix_ms: u64) -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        Self {
            usage: HostUsage {
                index,
                core_count,
                ..HostUsage::default()
            },
            phase_start_ms: start_unix_ms,
            cpu_time: None,
        }
    }

    /// Ends `phase` and starts the next.
    pub(super) fn finish_phase(&mut self, phase: Phase) {
        let start_ms = std::mem::replace(&mut self.phase_start_ms, read_unix_ms());
        let duration_ms = self.phase_start_ms.saturating_sub(start_ms);
        self.usage
            .phases_s
            .insert(phase, duration_ms as f64 / 1000.0);
    }

    /// Records the seconds of the run that have ended by `now_s`. Those before the first call
    /// count as idle.
    pub(super) fn sample_cpu(&mut self, now_s: f64) {
        let second_count = now_s as usize;
        if now_s < 0.0 || second_count > self.usage.busy_percent.len() {
            let earlier = std::mem::replace(&mut self.cpu_time, HostCpuTime::read_current());
            let percent = self
                .cpu_time
                .zip(earlier)
                .map_or(0, |(now, earlier)| now.compute_busy_percent(earlier));
            self.usage.busy_percent.resize(second_count, percent);
        }
    }
}
