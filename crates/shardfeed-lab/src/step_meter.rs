//! Divides the wall time of a node's steps by what their threads did, and can slow them down.

use std::cell::Cell;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use nix::time::ClockId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shardfeed_node::runtime::{StepEvent, StepObserver, StepPart};

/// A slowed thread sleeps once it owes this much, because shorter sleeps are imprecise.
const MIN_SLEEP: Duration = Duration::from_millis(4);

/// How one thread spent the time of its steps.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct WorkTimes {
    /// It ran, or slept for the slowdown.
    pub(crate) computing: Duration,
    /// It was blocked: by the disk, and rarely by a lock.
    pub(crate) disk: Duration,
    /// It could have run, and had no core or no thread.
    pub(crate) host: Duration,
    /// It executed calls, which are the lab's writes and checks.
    pub(crate) lab_calls: Duration,
}

/// The times of a node's two threads.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct StepTimes {
    pub(crate) engine: WorkTimes,
    pub(crate) storer: WorkTimes,
}

/// The meter of one node.
#[derive(Debug)]
pub(crate) struct StepMeter {
    slowdown: f64,
    queued_at: Mutex<Option<Instant>>,
    times: Mutex<StepTimes>,
}

/// The clocks of the current thread.
#[derive(Clone, Copy)]
struct Reading {
    wall: Instant,
    cpu: Duration,
    /// The time in the run queue. It stays 0 on a system without `schedstat`.
    runnable: Duration,
}

/// The part of a step that the current thread executes.
#[derive(Clone, Copy)]
struct Part {
    start: Reading,
    is_slowed: bool,
    /// The CPU time up to which the slowdown is in [`SLEEP_DEBT_S`].
    charged_cpu: Duration,
    slept: Duration,
}

thread_local! {
    static SCHEDULER_STATISTICS: Option<File> = File::open("/proc/thread-self/schedstat").ok();
    static PART: Cell<Option<Part>> = const { Cell::new(None) };
    /// It is negative after a sleep that took too long.
    static SLEEP_DEBT_S: Cell<f64> = const { Cell::new(0.0) };
}

fn read_cpu_time() -> Duration {
    (ClockId::CLOCK_THREAD_CPUTIME_ID.now()).map_or(Duration::ZERO, Duration::from)
}

fn read_runnable_time() -> Duration {
    let nanoseconds = SCHEDULER_STATISTICS.with(|file| {
        let mut buffer = [0; 64];
        let length = file.as_ref()?.read_at(&mut buffer, 0).ok()?;
        let mut fields = str::from_utf8(&buffer[..length]).ok()?.split(' ');
        fields.nth(1)?.parse().ok()
    });
    Duration::from_nanos(nanoseconds.unwrap_or(0))
}

fn read_clocks() -> Reading {
    Reading {
        runnable: read_runnable_time(),
        cpu: read_cpu_time(),
        wall: Instant::now(),
    }
}

impl StepMeter {
    /// Creates a meter that makes computations outside calls take `slowdown` times as long.
    pub(crate) fn new(slowdown: f64) -> Arc<Self> {
        Arc::new(Self {
            slowdown,
            queued_at: Mutex::default(),
            times: Mutex::default(),
        })
    }

    pub(crate) fn create_observer(self: &Arc<Self>) -> StepObserver {
        let meter = self.clone();
        Arc::new(move |event| meter.handle_event(event))
    }

    /// Returns the times of the parts that have finished since the previous call.
    pub(crate) fn take_times(&self) -> StepTimes {
        std::mem::take(&mut self.times.lock())
    }

    fn handle_event(&self, event: StepEvent) {
        match event {
            StepEvent::Queued => *self.queued_at.lock() = Some(Instant::now()),
            StepEvent::Started(part) => {
                let start = read_clocks();
                if let Some(queued_at) = self.queued_at.lock().take() {
                    self.times.lock().engine.host += start.wall - queued_at;
                }
                PART.set(Some(Part {
                    start,
                    is_slowed: self.slowdown > 1.0 && part != StepPart::Calls,
                    charged_cpu: start.cpu,
                    slept: Duration::ZERO,
                }));
            }
            StepEvent::Progressed => self.apply_slowdown(MIN_SLEEP),
            StepEvent::Finished(part) => {
                // The storer's thread ends, and the engine's next step may run on another one.
                self.apply_slowdown(Duration::ZERO);
                if let Some(finished) = PART.take() {
                    self.add_part(part, finished);
                }
            }
        }
    }

    fn apply_slowdown(&self, min_sleep: Duration) {
        let Some(mut part) = PART.get().filter(|part| part.is_slowed) else {
            return;
        };
        let cpu = read_cpu_time();
        let used_s = (cpu - std::mem::replace(&mut part.charged_cpu, cpu)).as_secs_f64();
        let mut debt_s = SLEEP_DEBT_S.get() + used_s * (self.slowdown - 1.0);
        if debt_s > min_sleep.as_secs_f64() {
            let before = read_clocks();
            std::thread::sleep(Duration::from_secs_f64(debt_s));
            let after = read_clocks();
            let elapsed = after.wall - before.wall;
            debt_s -= elapsed.as_secs_f64();
            let counted = (after.runnable - before.runnable) + (after.cpu - before.cpu);
            part.slept += elapsed.saturating_sub(counted);
            part.charged_cpu = after.cpu;
        }
        SLEEP_DEBT_S.set(debt_s);
        PART.set(Some(part));
    }

    fn add_part(&self, kind: StepPart, Part { start, slept, .. }: Part) {
        let (end, mut totals) = (read_clocks(), self.times.lock());
        let elapsed = end.wall - start.wall;
        let times = match kind {
            StepPart::Calls => return totals.engine.lab_calls += elapsed,
            StepPart::Engine => &mut totals.engine,
            StepPart::Storer => &mut totals.storer,
        };
        let computing = (end.cpu - start.cpu + slept).min(elapsed);
        let host = (end.runnable - start.runnable).min(elapsed - computing);
        times.computing += computing;
        times.host += host;
        times.disk += elapsed - computing - host;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DURATION: Duration = Duration::from_millis(30);

    fn measure_part(slowdown: f64, part: StepPart, operation: impl Fn()) -> StepTimes {
        let meter = StepMeter::new(slowdown);
        meter.handle_event(StepEvent::Started(part));
        operation();
        meter.handle_event(StepEvent::Finished(part));
        meter.take_times()
    }

    fn use_processor() {
        let end = read_cpu_time() + DURATION;
        while read_cpu_time() < end {}
    }

    #[test]
    fn blocked_time_is_not_computing_time() {
        let times = measure_part(1.0, StepPart::Storer, || std::thread::sleep(DURATION)).storer;
        assert!(times.disk > DURATION / 2, "{times:?}");
        assert!(times.computing < DURATION / 2, "{times:?}");
    }

    #[test]
    fn slowdown_multiplies_the_computing_time_except_in_calls() {
        let times = measure_part(5.0, StepPart::Engine, use_processor).engine;
        assert!(times.computing >= DURATION * 9 / 2, "{times:?}");
        // A slowed call would take 30 s.
        let times = measure_part(1000.0, StepPart::Calls, use_processor).engine;
        assert!((DURATION..DURATION * 500).contains(&times.lab_calls));
        assert_eq!(times.computing, Duration::ZERO);
    }
}
