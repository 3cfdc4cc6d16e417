//! Sets of time intervals.

use std::ops::Range;

/// Disjoint half-open intervals in seconds, sorted by start.
#[derive(Debug, Clone, Default, PartialEq)]
pub struct Intervals(Vec<Range<f64>>);

impl Intervals {
    /// Adds `interval`, merging it with those that it touches.
    pub fn insert(&mut self, mut interval: Range<f64>) {
        let first = self.0.partition_point(|other| other.end < interval.start);
        let end = self.0.partition_point(|other| other.start <= interval.end);
        for other in &self.0[first..end] {
            interval = interval.start.min(other.start)..interval.end.max(other.end);
        }
        self.0.splice(first..end, [interval]);
    }

    /// Iterates over the intervals in order.
    pub fn iter(&self) -> impl Iterator<Item = Range<f64>> {
        self.0.iter().cloned()
    }

    /// Returns the first interval that ends after `time_s`.
    pub fn find_next(&self, time_s: f64) -> Option<&Range<f64>> {
        self.0
            .get(self.0.partition_point(|interval| interval.end <= time_s))
    }

    /// Whether any interval overlaps `period`.
    pub fn overlaps(&self, period: &Range<f64>) -> bool {
        self.find_next(period.start)
            .is_some_and(|interval| interval.start < period.end)
    }

    /// Returns the earliest time from `time_s` on that is in no interval.
    pub fn find_gap(&self, time_s: f64) -> f64 {
        self.find_next(time_s)
            .filter(|interval| interval.start <= time_s)
            .map_or(time_s, |interval| interval.end)
    }
}

impl FromIterator<Range<f64>> for Intervals {
    fn from_iter<T: IntoIterator<Item = Range<f64>>>(intervals: T) -> Self {
        let mut set = Self::default();
        intervals
            .into_iter()
            .for_each(|interval| set.insert(interval));
        set
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn touching_intervals_merge() {
        let set: Intervals = [5.0..6.0, 1.0..2.0, 8.0..9.0, 2.0..5.5]
            .into_iter()
            .collect();
        assert_eq!(set.0, [1.0..6.0, 8.0..9.0]);
        assert_eq!(
            [0.5, 1.0, 6.0].map(|time_s| set.find_gap(time_s)),
            [0.5, 6.0, 6.0]
        );
        assert!(set.overlaps(&(7.0..8.5)));
        assert!(!set.overlaps(&(6.0..8.0)));
    }
}
