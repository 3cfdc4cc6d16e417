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
/// The most that a late wake-up shortens later sleeps, so that a pause of the process ends no slowdown.
const MAX_OVERSLEEP: Duration = Duration::from_millis(100);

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
    /// The sleep that the engine and the storer owe. It is negative after a late wake-up.
    sleep_debts_s: [Mutex<f64>; 2],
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
    kind: StepPart,
    start: Reading,
    /// The CPU time up to which the slowdown has been added to the sleep debt.
    charged_cpu: Duration,
}

thread_local! {
    static SCHEDULER_STATISTICS: Option<File> = File::open("/proc/thread-self/schedstat").ok();
    static PART: Cell<Option<Part>> = const { Cell::new(None) };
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

fn start_part(kind: StepPart) -> Reading {
    let start = read_clocks();
    PART.set(Some(Part {
        kind,
        start,
        charged_cpu: start.cpu,
    }));
    start
}

impl StepTimes {
    fn get_thread_mut(&mut self, part: StepPart) -> &mut WorkTimes {
        match part {
            StepPart::Calls | StepPart::Engine => &mut self.engine,
            StepPart::Storer => &mut self.storer,
        }
    }
}

impl StepMeter {
    /// Creates a meter that makes computations outside calls take `slowdown` times as long.
    pub(crate) fn new(slowdown: f64) -> Arc<Self> {
        Arc::new(Self {
            slowdown,
            sleep_debts_s: Default::default(),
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
            StepEvent::Started(kind) => {
                let start = start_part(kind);
                if let Some(queued_at) = self.queued_at.lock().take() {
                    self.times.lock().engine.host += start.wall - queued_at;
                }
            }
            StepEvent::Progressed => self.apply_slowdown(),
            StepEvent::Finished(_) => {
                self.apply_slowdown();
                self.finish_part();
            }
        }
    }

    fn apply_slowdown(&self) {
        let is_slowed = |part: &Part| self.slowdown > 1.0 && part.kind != StepPart::Calls;
        let Some(mut part) = PART.get().filter(is_slowed) else {
            return;
        };
        let cpu = read_cpu_time();
        let used_s = (cpu - std::mem::replace(&mut part.charged_cpu, cpu)).as_secs_f64();
        PART.set(Some(part));
        let mut debt_s = self.sleep_debts_s[usize::from(part.kind == StepPart::Storer)].lock();
        *debt_s += used_s * (self.slowdown - 1.0);
        if *debt_s >= MIN_SLEEP.as_secs_f64() {
            self.finish_part();
            let asleep_at = Instant::now();
            std::thread::sleep(Duration::from_secs_f64(*debt_s));
            let slept = start_part(part.kind).wall - asleep_at;
            *debt_s = (*debt_s - slept.as_secs_f64()).max(-MAX_OVERSLEEP.as_secs_f64());
            self.times.lock().get_thread_mut(part.kind).computing += slept;
        }
    }

    fn finish_part(&self) {
        let Some(Part { kind, start, .. }) = PART.take() else {
            return;
        };
        let (end, mut totals) = (read_clocks(), self.times.lock());
        let (elapsed, times) = (end.wall - start.wall, totals.get_thread_mut(kind));
        if kind == StepPart::Calls {
            return times.lab_calls += elapsed;
        }
        let computing = (end.cpu - start.cpu).min(elapsed);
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
