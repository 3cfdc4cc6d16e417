//! The limit on repairs that run at once over a node's shared access link.
//!
//! A relay cannot pace what phones send to it, except by the number of circuits that it opens. The
//! budget is therefore steered by the queueing delay of each circuit's first round trip.

use std::time::Duration;

/// Covers the queues of both directions, and the phone's processing time.
const TARGET_QUEUEING_DELAY: Duration = Duration::from_millis(250);
/// Also covers the time that a small batch waits in this node for its link's turn.
const TARGET_RESPONSE_DELAY: Duration = Duration::from_secs(1);
const MIN_LIMIT_BYTES: usize = 256 * 1024;
/// A busy processor also causes delay, and fewer repairs would not relieve it.
const MIN_LIMIT_BYTES_PER_LINK: usize = 1024;
const MAX_LIMIT_BYTES: usize = 48 << 20;
/// The bounds of what one repair counts against the budget.
pub(super) const MIN_CHARGE_BYTES: usize = 4 * 1024;
const MAX_CHARGE_BYTES: usize = 32 * 1024;
/// While a large urgent repair runs, the others get only this fraction of the limit. Phones share the
/// access link equally, so that is the only way to speed up one of them.
const URGENT_DIVISOR: usize = 4;
/// Each large urgent repair takes this much of that fraction, and all together at most half.
const URGENT_CHARGE_BYTES: usize = 32 * 1024;
const BATCH_DIVISOR: usize = 32;

/// What one repair holds of the budget.
#[derive(Clone, Copy)]
pub(super) enum Charge {
    /// The repair uses only links that have their own limit, or is a background join.
    Exempt,
    SmallUrgent,
    LargeUrgent,
    Bytes(usize),
}

/// Returns the charge of an ordinary repair of about `repair_bytes`.
pub(super) fn compute_charge_bytes(repair_bytes: u32) -> usize {
    (repair_bytes as usize).clamp(MIN_CHARGE_BYTES, MAX_CHARGE_BYTES)
}

pub(super) struct Budget {
    limit_bytes: usize,
    min_limit_bytes: usize,
    charged_bytes: usize,
    urgent_count: usize,
}

impl Default for Budget {
    fn default() -> Self {
        Self {
            limit_bytes: MIN_LIMIT_BYTES,
            min_limit_bytes: MIN_LIMIT_BYTES,
            charged_bytes: 0,
            urgent_count: 0,
        }
    }
}

impl Budget {
    pub(super) fn set_link_count(&mut self, link_count: usize) {
        self.min_limit_bytes =
            (link_count * MIN_LIMIT_BYTES_PER_LINK).clamp(MIN_LIMIT_BYTES, MAX_LIMIT_BYTES);
        self.limit_bytes = self.limit_bytes.max(self.min_limit_bytes);
    }

    pub(super) fn get_limit_bytes(&self) -> usize {
        self.limit_bytes
    }

    pub(super) fn get_free_bytes(&self) -> usize {
        self.get_effective_limit()
            .saturating_sub(self.charged_bytes)
    }

    /// Whether enough is free to be worth planning a channel, which takes time for each of its ports.
    pub(super) fn has_free_batch(&self) -> bool {
        self.get_free_bytes() > self.get_effective_limit() / BATCH_DIVISOR
    }

    fn get_effective_limit(&self) -> usize {
        let share_bytes = self.limit_bytes / self.get_divisor();
        share_bytes - (self.urgent_count * URGENT_CHARGE_BYTES).min(share_bytes / 2)
    }

    pub(super) fn has_large_urgent_charge(&self) -> bool {
        self.urgent_count > 0
    }

    fn get_divisor(&self) -> usize {
        if self.has_large_urgent_charge() {
            URGENT_DIVISOR
        } else {
            1
        }
    }

    pub(super) fn add_charge(&mut self, charge: Charge) {
        match charge {
            Charge::Exempt | Charge::SmallUrgent => {}
            Charge::LargeUrgent => self.urgent_count += 1,
            Charge::Bytes(byte_count) => self.charged_bytes += byte_count,
        }
    }

    pub(super) fn remove_charge(&mut self, charge: Charge) {
        match charge {
            Charge::Exempt | Charge::SmallUrgent => {}
            Charge::LargeUrgent => self.urgent_count -= 1,
            Charge::Bytes(byte_count) => self.charged_bytes -= byte_count,
        }
    }

    /// Lowers the limit if `delay` is above its target. Handshakes overtake queued batches, so the
    /// first round trip does not show that queue. During a join, batches wait by design.
    pub(super) fn record_response_delay(&mut self, charge: Charge, delay: Duration) {
        if let Charge::Bytes(byte_count) = charge
            && delay > TARGET_RESPONSE_DELAY
            && !self.has_large_urgent_charge()
        {
            self.lower_limit(byte_count);
        }
    }

    /// Ignores the delays that arrive before an earlier reduction has taken effect.
    fn lower_limit(&mut self, byte_count: usize) {
        if self.charged_bytes <= self.get_effective_limit() / 8 * 9 + MAX_CHARGE_BYTES {
            self.limit_bytes = (self.limit_bytes - byte_count).max(self.min_limit_bytes);
        }
    }

    /// Keeps a third of the delays below the target: a queue delays all circuits, whereas packet loss
    /// or a busy phone delays only some. The limit changes by at most half while each running repair
    /// is replaced once, and it grows only while it is in use.
    pub(super) fn record_queueing_delay(&mut self, charge: Charge, delay: Duration) {
        let Charge::Bytes(byte_count) = charge else {
            return;
        };
        if delay > TARGET_QUEUEING_DELAY {
            self.lower_limit(byte_count / 4);
        } else if self.charged_bytes >= self.get_effective_limit() / 4 * 3 {
            // Slow growth lets a join finish first, and still recovers from one that never ends.
            self.limit_bytes =
                (self.limit_bytes + byte_count / 2 / self.get_divisor()).min(MAX_LIMIT_BYTES);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CHARGE: Charge = Charge::Bytes(MIN_CHARGE_BYTES);

    #[test]
    fn the_limit_settles_where_the_delay_meets_the_target() {
        let mut budget = Budget::default();
        for _ in 0..10_000 {
            while budget.get_free_bytes() > 0 {
                budget.add_charge(CHARGE);
            }
            // Each running repair adds 1 ms of delay.
            budget.record_queueing_delay(
                CHARGE,
                Duration::from_millis((budget.charged_bytes / MIN_CHARGE_BYTES) as u64),
            );
            budget.remove_charge(CHARGE);
        }
        assert!(
            (budget.limit_bytes / MIN_CHARGE_BYTES)
                .abs_diff(TARGET_QUEUEING_DELAY.as_millis() as usize)
                <= 2
        );
    }

    #[test]
    fn one_stall_that_delays_every_repair_lowers_the_limit_by_a_fraction() {
        let mut budget = Budget {
            limit_bytes: MAX_LIMIT_BYTES,
            ..Budget::default()
        };
        let repair_count = MAX_LIMIT_BYTES / MIN_CHARGE_BYTES;
        (0..repair_count).for_each(|_| budget.add_charge(CHARGE));
        (0..repair_count)
            .for_each(|_| budget.record_response_delay(CHARGE, TARGET_RESPONSE_DELAY * 2));
        assert!((MAX_LIMIT_BYTES / 8 * 7..MAX_LIMIT_BYTES).contains(&budget.limit_bytes));
    }

    #[test]
    fn an_unused_limit_does_not_grow_and_urgent_repairs_never_take_all_of_it() {
        let mut budget = Budget::default();
        for _ in 0..1000 {
            budget.record_queueing_delay(CHARGE, Duration::ZERO);
            budget.add_charge(Charge::LargeUrgent);
        }
        assert_eq!(
            budget.get_free_bytes(),
            MIN_LIMIT_BYTES / URGENT_DIVISOR / 2
        );
    }
}
