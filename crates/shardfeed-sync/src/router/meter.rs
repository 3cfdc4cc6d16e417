//! Counts the bytes that a node forwards for others, and enforces the owner's limit on them.

use std::time::Duration;

use shardfeed_core::Instant;

use crate::TokenBucket;

const SECONDS_PER_HOUR: u64 = 3600;
const RECHECK_INTERVAL: Duration = Duration::from_secs(10);
/// Circuits that are already open may overdraw the limit by this much, so that they can finish.
const OVERDRAFT_BYTES: u64 = 256 * 1024;

#[derive(Default)]
enum Limit {
    #[default]
    Unlimited,
    Disabled,
    Hourly {
        allowance: TokenBucket,
        overdraft: TokenBucket,
    },
}

#[derive(Default)]
pub(super) struct ForwardingMeter {
    limit: Limit,
    pub(super) forwarded_bytes: u64,
}

impl ForwardingMeter {
    pub(super) fn set_limit(&mut self, bytes_per_hour: Option<u64>) {
        self.limit = match bytes_per_hour {
            None => Limit::Unlimited,
            Some(0) => Limit::Disabled,
            Some(bytes) => Limit::Hourly {
                allowance: TokenBucket::new(bytes / SECONDS_PER_HOUR, bytes),
                overdraft: TokenBucket::new(
                    bytes / SECONDS_PER_HOUR,
                    bytes.saturating_add(OVERDRAFT_BYTES),
                ),
            },
        };
    }

    /// Returns when to check again if the limit is exhausted, or `None` if forwarding is allowed.
    pub(super) fn get_blocked_until(&self, now: Instant) -> Option<Instant> {
        let is_blocked = match &self.limit {
            Limit::Unlimited => false,
            Limit::Disabled => true,
            Limit::Hourly { allowance, .. } => !allowance.has_tokens(now),
        };
        is_blocked.then(|| now + RECHECK_INTERVAL)
    }

    /// Whether a multicast frame may be forwarded; if so, counts it.
    pub(super) fn admit_multicast_bytes(&mut self, now: Instant, byte_count: usize) -> bool {
        self.get_blocked_until(now).is_none() && self.admit_circuit_bytes(now, byte_count)
    }

    /// Whether a record of an open circuit may be forwarded; if so, counts it.
    pub(super) fn admit_circuit_bytes(&mut self, now: Instant, byte_count: usize) -> bool {
        match &mut self.limit {
            Limit::Unlimited => {}
            Limit::Hourly {
                allowance,
                overdraft,
            } if overdraft.has_tokens(now) => {
                allowance.consume_tokens(now, byte_count as u64);
                overdraft.consume_tokens(now, byte_count as u64);
            }
            Limit::Hourly { .. } | Limit::Disabled => return false,
        }
        self.forwarded_bytes += byte_count as u64;
        true
    }
}
