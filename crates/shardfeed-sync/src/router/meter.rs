//! Counts the bytes that a node forwards for others, and enforces the owner's limit on them.

use std::time::Duration;

use shardfeed_core::Instant;

use super::Router;
use super::wire::Frame;
use crate::TokenBucket;

const SECONDS_PER_HOUR: u64 = 3600;
const RECHECK_INTERVAL: Duration = Duration::from_secs(10);
/// Circuits that are already open may overdraw the limit by this much, so that they can finish.
pub const OVERDRAFT_BYTES: u64 = 256 * 1024;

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

impl Router {
    /// Limits the bytes forwarded on behalf of other nodes, starting with a whole hour's allowance.
    /// `Some(0)` disables forwarding.
    pub fn set_forwarding_limit(&mut self, bytes_per_hour: Option<u64>) {
        self.meter.set_limit(bytes_per_hour);
        self.announce_forwarding();
    }

    /// Takes `byte_count` from the allowance, for bytes that were forwarded before the limit was set.
    pub fn charge_forwarding_limit(&mut self, now: Instant, byte_count: u64) {
        self.now = now;
        if let Limit::Hourly {
            allowance,
            overdraft,
        } = &mut self.meter.limit
        {
            allowance.consume_tokens(now, byte_count);
            overdraft.consume_tokens(now, byte_count);
        }
        self.announce_forwarding();
    }

    /// Returns when [`Self::announce_forwarding`] next has a change to announce. Each one moves the
    /// tree, so an exhausted allowance must first be half restored.
    pub(super) fn poll_forwarding_timeout(&self) -> Option<Instant> {
        match &self.meter.limit {
            _ if self.topology.is_forwarding() => {
                self.meter.get_blocked_until(self.now).map(|_| self.now)
            }
            Limit::Unlimited => Some(self.now),
            Limit::Disabled => None,
            Limit::Hourly { allowance, .. } => Some(allowance.get_refill_deadline()),
        }
    }

    /// Tells the neighbours if this node has stopped or resumed forwarding, so that they prefer other paths.
    pub(super) fn announce_forwarding(&mut self) {
        if self.is_due(self.poll_forwarding_timeout()) {
            let is_forwarding = !self.topology.is_forwarding();
            self.topology.set_forwarding(self.now, is_forwarding);
            for link in self.neighbours.keys() {
                self.outbox
                    .send_control(*link, &Frame::Forwarding(is_forwarding));
            }
        }
    }
}
