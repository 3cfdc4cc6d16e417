//! How fast a relay grants credit: as fast as keeps a short queue in front of its uplink.
//!
//! The relay does not learn whether credit was used. It counts a grant until the request that follows
//! should have arrived, and from then on sees it in the load. Unused credit thus costs no round trip.

use std::collections::VecDeque;
use std::time::Duration;

use shardfeed_core::Instant;

use crate::link::UplinkLoad;

/// How long a grant counts as load.
const GRANT_DURATION: Duration = Duration::from_millis(500);
/// What a grant counts at most. An access link carries no more in [`GRANT_DURATION`].
const MAX_COUNTED_BYTES: u32 = 64 * 1024;
/// Credit is granted while the load and the recent grants are below this many uplink windows.
const GRANTED_WINDOW_COUNT: u64 = 3;
/// Metering begins at a load of this many uplink windows.
const OVERLOAD_WINDOW_COUNT: u64 = 2;
/// It ends after this time without overload and without a request that had to wait.
const METERING_HOLD: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct GrantPacer {
    load: UplinkLoad,
    /// When each recent grant stops counting, and its size.
    recent_grants: VecDeque<(Instant, u64)>,
    recent_bytes: u64,
    metered_until: Option<Instant>,
}

impl GrantPacer {
    pub(super) fn set_load(&mut self, now: Instant, load: UplinkLoad) {
        self.load = load;
        if load.pending_bytes > OVERLOAD_WINDOW_COUNT * load.window_bytes {
            self.extend_metering(now);
        }
    }

    pub(super) fn extend_metering(&mut self, now: Instant) {
        self.metered_until = Some(now + METERING_HOLD);
    }

    pub(super) fn is_metered(&self) -> bool {
        self.metered_until.is_some()
    }

    pub(super) fn has_capacity(&self) -> bool {
        self.load.pending_bytes + self.recent_bytes <= GRANTED_WINDOW_COUNT * self.load.window_bytes
    }

    pub(super) fn record_grant(&mut self, now: Instant, byte_count: u32) {
        let byte_count = u64::from(byte_count.min(MAX_COUNTED_BYTES));
        self.recent_bytes += byte_count;
        (self.recent_grants).push_back((now + GRANT_DURATION, byte_count));
    }

    pub(super) fn handle_timeout(&mut self, now: Instant) {
        while let Some((_, byte_count)) =
            (self.recent_grants).pop_front_if(|(expiry, _)| *expiry <= now)
        {
            self.recent_bytes -= byte_count;
        }
        self.metered_until.take_if(|deadline| *deadline <= now);
    }

    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        let expiry = self.recent_grants.front().map(|(expiry, _)| *expiry);
        expiry.into_iter().chain(self.metered_until).min()
    }
}
