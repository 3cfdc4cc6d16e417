//! How fast a relay grants credit: as fast as keeps a short queue in front of its uplink.
//!
//! The relay does not learn whether credit was used. It counts a grant until the request that follows
//! should have arrived, and from then on sees it in the load. Unused credit thus costs no round trip.

use std::collections::VecDeque;
use std::time::Duration;

use shardfeed_core::Instant;

use crate::link::UplinkLoad;

/// How long a grant counts as load. If requests take much longer to follow, the load oscillates.
const GRANT_DURATION: Duration = Duration::from_secs(1);
/// What a grant counts at most. An access link carries no more in [`GRANT_DURATION`].
const MAX_COUNTED_BYTES: u32 = 128 * 1024;
/// Credit is granted while the load and the recent grants are below a budget, which lies between these
/// multiples of the uplink's window. It is higher the longer grants take and the more stay unused.
const MIN_BUDGET_FACTOR: f64 = 1.5;
const MAX_BUDGET_FACTOR: f64 = 24.0;
const INITIAL_BUDGET_FACTOR: f64 = 3.0;
/// Beyond the budget, early requests get credit while the recent grants are below this multiple of the window.
const RESERVE_FACTOR: f64 = 0.5;
/// The budget is steered toward this load, in windows. Above 1, the window keeps being tested.
const TARGET_LOAD_FACTOR: f64 = 1.25;
/// By how much the factor moves in a second if the load misses its target by one window.
const BUDGET_GAIN: f64 = 1.0;
/// Slow start: once requests have waited for this long at a load below one window, the factor also grows
/// in proportion to itself, by this gain per second and window of unused capacity, up to a limit. It ends
/// for the rest of the metering when the load reaches one window, because a repetition would oscillate.
const SLOW_START_DELAY: Duration = Duration::from_millis(500);
const SLOW_START_GAIN: f64 = 2.0;
const MAX_SLOW_START_FACTOR: f64 = 12.0;
/// With fewer waiting requests, the overshoot of a slow start would grant them all and lose their order.
const MIN_SLOW_START_REQUEST_COUNT: usize = 256;
/// Metering begins at a load of this many uplink windows.
const OVERLOAD_WINDOW_COUNT: u64 = 2;
/// It also begins once many links have waited for this long, which covers the relay's processor and store.
const MAX_BUSY_DURATION: Duration = Duration::from_millis(1500);
/// It ends after this time without overload and without a request that had to wait.
const METERING_HOLD: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Eq)]
enum SlowStart {
    /// It begins at this time, unless the load reaches one window or few requests wait.
    Due(Instant),
    Active,
    Ended,
}

pub(super) struct GrantPacer {
    load: UplinkLoad,
    budget_factor: f64,
    steered_at: Instant,
    /// Whether a request waits for the budget.
    is_limited: bool,
    has_many_requests: bool,
    slow_start: SlowStart,
    /// When each recent grant stops counting, and its size.
    recent_grants: VecDeque<(Instant, u64)>,
    recent_bytes: u64,
    /// When the links that wait amount to an overload.
    overloaded_at: Option<Instant>,
    metered_until: Option<Instant>,
}

impl GrantPacer {
    pub(super) fn new() -> Self {
        Self {
            load: UplinkLoad::default(),
            budget_factor: INITIAL_BUDGET_FACTOR,
            steered_at: Instant::ZERO,
            is_limited: false,
            has_many_requests: false,
            slow_start: SlowStart::Due(Instant::ZERO + SLOW_START_DELAY),
            recent_grants: VecDeque::new(),
            recent_bytes: 0,
            overloaded_at: None,
            metered_until: None,
        }
    }

    pub(super) fn set_load(&mut self, now: Instant, load: UplinkLoad) {
        let elapsed = now - std::mem::replace(&mut self.steered_at, now);
        let load_factor = self.load.pending_bytes as f64 / self.load.window_bytes.max(1) as f64;
        self.slow_start = match self.slow_start {
            SlowStart::Due(_)
                if !(self.is_limited && self.has_many_requests) || load_factor >= 1.0 =>
            {
                SlowStart::Due(now + SLOW_START_DELAY)
            }
            SlowStart::Due(time) if time <= now => SlowStart::Active,
            SlowStart::Active if load_factor >= 1.0 => SlowStart::Ended,
            state => state,
        };
        if self.is_limited {
            let mut slope = BUDGET_GAIN * (TARGET_LOAD_FACTOR - load_factor).max(-1.0);
            if self.slow_start == SlowStart::Active && self.budget_factor < MAX_SLOW_START_FACTOR {
                slope += SLOW_START_GAIN * self.budget_factor * (1.0 - load_factor);
            }
            let change = slope * elapsed.min(GRANT_DURATION).as_secs_f64();
            self.budget_factor =
                (self.budget_factor + change).clamp(MIN_BUDGET_FACTOR, MAX_BUDGET_FACTOR);
        }
        self.load = load;
        if self.is_limited
            || self.overloaded_at.is_some_and(|time| time <= now)
            || load.pending_bytes > OVERLOAD_WINDOW_COUNT * load.window_bytes
        {
            self.metered_until = Some(now + METERING_HOLD);
        } else if self
            .metered_until
            .take_if(|deadline| *deadline <= now)
            .is_some()
        {
            self.budget_factor = INITIAL_BUDGET_FACTOR;
            self.slow_start = SlowStart::Due(now + SLOW_START_DELAY);
        }
    }

    /// Sets whether many links wait for the relay.
    pub(super) fn set_busy(&mut self, now: Instant, is_busy: bool) {
        self.overloaded_at = is_busy.then(|| self.overloaded_at.unwrap_or(now + MAX_BUSY_DURATION));
    }

    pub(super) fn is_metered(&self) -> bool {
        self.metered_until.is_some()
    }

    /// Returns whether the next of `request_count` requests may be granted now.
    pub(super) fn admit_grant(&mut self, request_count: usize) -> bool {
        let budget_bytes = (self.budget_factor * self.load.window_bytes as f64) as u64;
        let has_capacity = self.load.pending_bytes + self.recent_bytes <= budget_bytes;
        self.is_limited = request_count > 0 && !has_capacity;
        self.has_many_requests = request_count >= MIN_SLOW_START_REQUEST_COUNT;
        has_capacity
    }

    /// Whether an early request may be granted beyond the budget. Fetches that began without this relay's
    /// credit can exhaust the budget for as long as they last.
    pub(super) fn has_reserve(&self) -> bool {
        (self.recent_bytes as f64) < RESERVE_FACTOR * self.load.window_bytes as f64
    }

    /// Whether a window of the load waits in sessions, where it does not hold up the router's turns.
    pub(super) fn has_session_backlog(&self) -> bool {
        self.load.session_bytes >= self.load.window_bytes
    }

    pub(super) fn record_grant(&mut self, now: Instant, byte_count: u32) {
        let byte_count = u64::from(byte_count.min(MAX_COUNTED_BYTES));
        tracing::trace!(?self.load, self.budget_factor, self.recent_bytes, "counting a grant");
        self.recent_bytes += byte_count;
        (self.recent_grants).push_back((now + GRANT_DURATION, byte_count));
    }

    pub(super) fn handle_timeout(&mut self, now: Instant) {
        while let Some((_, byte_count)) =
            (self.recent_grants).pop_front_if(|(expiry, _)| *expiry <= now)
        {
            self.recent_bytes -= byte_count;
        }
        self.set_load(now, self.load);
    }

    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        let expiry = self.recent_grants.front().map(|(expiry, _)| *expiry);
        expiry
            .into_iter()
            .chain(self.metered_until.or(self.overloaded_at))
            .min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BYTES_PER_STEP: u64 = 62_500;
    const STEP: Duration = Duration::from_millis(10);

    /// Runs an uplink of 50 Mbit/s for a minute. Requests follow their grants after `delay_ms`, and use
    /// `used_percent` of them. Returns the load in each step, in steps of the uplink.
    fn simulate_uplink(delay_ms: u64, used_percent: u64) -> Vec<u64> {
        let (mut pacer, mut pending_bytes) = (GrantPacer::new(), 0_u64);
        let mut requests = VecDeque::from(vec![0; delay_ms as usize / 10]);
        let loads = (0..6000).map(|step| {
            let now = Instant::ZERO + STEP * step;
            let arrived_bytes = requests.pop_front().unwrap();
            pending_bytes = pending_bytes.saturating_sub(BYTES_PER_STEP) + arrived_bytes;
            let load = UplinkLoad {
                window_bytes: 40 * BYTES_PER_STEP,
                pending_bytes,
                session_bytes: 0,
            };
            pacer.set_load(now, load);
            pacer.handle_timeout(now);
            let mut granted_bytes = 0;
            while pacer.admit_grant(4000) {
                pacer.record_grant(now, 16 * 1024);
                granted_bytes += 16 * 1024;
            }
            requests.push_back(granted_bytes * used_percent / 100);
            pending_bytes / BYTES_PER_STEP
        });
        loads.collect()
    }

    #[test]
    fn a_budget_that_is_too_small_fills_the_uplink_within_two_seconds() {
        let loads = simulate_uplink(200, 25);
        assert!(loads[200..500].iter().all(|load| *load > 0), "{loads:?}");
    }

    #[test]
    fn the_uplink_stays_full_with_a_short_queue() {
        for (delay_ms, used_percent) in [
            (100, 100),
            (100, 20),
            (300, 50),
            (500, 100),
            (700, 60),
            (1000, 100),
        ] {
            let loads = simulate_uplink(delay_ms, used_percent).split_off(1000);
            let idle_count = loads.iter().filter(|load| **load == 0).count();
            let longest_queue = STEP * loads.into_iter().max().unwrap() as u32;
            assert!(
                idle_count < 50 && longest_queue < Duration::from_millis(1500),
                "{delay_ms} ms, {used_percent}%: {idle_count} idle steps, a queue of {longest_queue:?}"
            );
        }
    }
}
