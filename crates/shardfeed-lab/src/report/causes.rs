//! The bytes on access links, by cause.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use shardfeed_sync::ByteCause;

/// The changes of the nodes' own counts, by receiver, cause and second.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct CauseRecord<Receiver: Ord>(BTreeMap<(Receiver, ByteCause, usize), i64>);

impl<Receiver: Ord> Default for CauseRecord<Receiver> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<Receiver: Ord + Copy> CauseRecord<Receiver> {
    pub(crate) fn add_changes(
        &mut self,
        receiver: Receiver,
        time_s: f64,
        changes: impl Iterator<Item = (ByteCause, i64)>,
    ) {
        for (cause, change) in changes {
            *self
                .0
                .entry((receiver, cause, time_s as usize))
                .or_default() += change;
        }
    }

    pub(super) fn merge(&mut self, other: Self) {
        for (key, change) in other.0 {
            *self.0.entry(key).or_default() += change;
        }
    }

    /// Returns the bytes of `cause` that the selected receivers counted.
    pub(super) fn sum_bytes(
        &self,
        cause: ByteCause,
        is_selected: impl Fn(Receiver) -> bool,
    ) -> u64 {
        let changes = (self.0.iter())
            .filter(|((receiver, other, _), _)| *other == cause && is_selected(*receiver));
        changes.map(|(_, change)| change).sum::<i64>().max(0) as u64
    }

    /// Divides the sum of `series`, which the shapers counted for the selected receivers, among the causes.
    pub(super) fn divide_bytes(
        &self,
        series: &[u64],
        is_selected: impl Fn(Receiver) -> bool,
    ) -> BTreeMap<ByteCause, u64> {
        let mut sums = BTreeMap::<ByteCause, i64>::new();
        for (&(receiver, cause, second), change) in &self.0 {
            if second < series.len() && is_selected(receiver) {
                *sums.entry(cause).or_default() += change;
            }
        }
        sums.insert(ByteCause::Framing, i64::MAX);
        let mut remaining_bytes: u64 = series.iter().sum();
        let take_bytes = |(cause, sum): (ByteCause, i64)| {
            let byte_count = remaining_bytes.min(sum.max(0) as u64);
            remaining_bytes -= byte_count;
            (cause, byte_count)
        };
        sums.into_iter().map(take_bytes).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::report::Receiver;

    #[test]
    fn causes_cover_the_selected_receivers_and_seconds_and_framing_is_the_rest() {
        let mut record = CauseRecord::default();
        for (receiver, time_s) in [(0, 0.5), (0, 1.9), (0, 2.0), (1, 1.0)] {
            let changes = [(ByteCause::Pulls, 30), (ByteCause::Repeats, 5)];
            record.add_changes(Receiver::Rejoin(receiver), time_s, changes.into_iter());
        }
        let bytes = record.divide_bytes(&[40, 60], |receiver| receiver == Receiver::Rejoin(0));
        let expected = [
            (ByteCause::Pulls, 60),
            (ByteCause::Repeats, 10),
            (ByteCause::Framing, 30),
        ];
        assert_eq!(bytes, BTreeMap::from(expected));
    }
}
