//! Latency distributions that hosts can merge.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// The ratio between the upper bounds of adjacent buckets.
const BUCKET_RATIO: f64 = 1.02;
const FIRST_BUCKET_S: f64 = 0.001;

/// Counts of durations in logarithmic buckets. Percentiles are rounded up by at most 2%.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Histogram(BTreeMap<u16, u64>);

impl Histogram {
    /// Adds one sample.
    pub fn add_sample(&mut self, duration_s: f64) {
        *self
            .0
            .entry((duration_s / FIRST_BUCKET_S).log(BUCKET_RATIO).ceil() as u16)
            .or_default() += 1;
    }

    /// Adds the samples of `other`.
    pub fn merge(&mut self, other: &Self) {
        for (&bucket, count) in &other.0 {
            *self.0.entry(bucket).or_default() += count;
        }
    }

    /// Returns the number of samples.
    pub fn count_samples(&self) -> u64 {
        self.0.values().sum()
    }

    /// Returns the nearest-rank `percentile`, or 0 without samples.
    pub fn compute_percentile(&self, percentile: u64) -> f64 {
        let rank = (self.count_samples() * percentile).div_ceil(100);
        let mut cumulative_count = 0;
        let bucket = self.0.iter().find(|(_, count)| {
            cumulative_count += **count;
            cumulative_count >= rank
        });
        bucket.map_or(0.0, |(&bucket, _)| {
            round_seconds(FIRST_BUCKET_S * BUCKET_RATIO.powi(bucket.into()))
        })
    }
}

/// Returns the exact nearest-rank `percentile` of `samples`, or 0 without samples.
pub(super) fn compute_percentile(samples: impl IntoIterator<Item = f64>, percentile: usize) -> f64 {
    let mut samples: Vec<f64> = samples.into_iter().collect();
    samples.sort_by(f64::total_cmp);
    let rank = (samples.len() * percentile).div_ceil(100);
    round_seconds(samples.get(rank.saturating_sub(1)).copied().unwrap_or(0.0))
}

/// Rounds to milliseconds.
pub(super) fn round_seconds(seconds: f64) -> f64 {
    (seconds * 1000.0).round() / 1000.0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merged_percentiles_are_at_most_two_percent_above_the_exact_ones() {
        let mut histograms = [Histogram::default(), Histogram::default()];
        (1..=1000).for_each(|sample| histograms[sample % 2].add_sample(sample as f64));
        let [mut merged, other] = histograms;
        merged.merge(&other);
        for percentile in [50, 99, 100] {
            let exact = compute_percentile((1..=1000).map(f64::from), percentile);
            assert_eq!(exact, percentile as f64 * 10.0);
            assert!(
                (exact..=exact * BUCKET_RATIO)
                    .contains(&merged.compute_percentile(percentile as u64))
            );
        }
    }
}
