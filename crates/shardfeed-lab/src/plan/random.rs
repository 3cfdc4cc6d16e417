//! Independent random streams derived from the scenario's seed, and Zipf sampling.

use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use shardfeed_core::{Secret, SeededRng};

/// Derives the 32 bytes that `seed`, `label` and `indexes` determine.
pub fn derive_bytes(seed: u64, label: &'static str, indexes: &[u32]) -> [u8; 32] {
    let mut key = [0; 32];
    key[..8].copy_from_slice(&seed.to_le_bytes());
    let input: Vec<u8> = indexes
        .iter()
        .flat_map(|index| index.to_le_bytes())
        .collect();
    Secret::from_bytes(key).compute_mac(label, &input).0
}

/// Derives a generator, so that a host can generate one item without generating the others.
pub fn derive_rng(seed: u64, label: &'static str, indexes: &[u32]) -> SeededRng {
    SeededRng::from_seed(derive_bytes(seed, label, indexes))
}

/// Returns the weights `rank ^ -exponent` of ranks 1 to `count`.
pub(super) fn compute_zipf_weights(count: u32, exponent: f64) -> Vec<f64> {
    (1..=count)
        .map(|rank| f64::from(rank).powf(-exponent))
        .collect()
}

/// Returns Zipf weights with randomly assigned ranks.
pub(super) fn shuffle_zipf_weights(count: u32, exponent: f64, rng: &mut SeededRng) -> Vec<f64> {
    let mut weights = compute_zipf_weights(count, exponent);
    weights.shuffle(rng);
    weights
}

/// Draws indexes in proportion to their weights, from any contiguous range.
#[derive(Debug)]
pub(super) struct RangeSampler {
    /// Element `index` is the sum of the weights before `index`.
    cumulative: Vec<f64>,
}

impl RangeSampler {
    pub(super) fn new(weights: &[f64]) -> Self {
        let sums = weights.iter().scan(0.0, |sum, weight| {
            *sum += weight;
            Some(*sum)
        });
        Self {
            cumulative: std::iter::once(0.0).chain(sums).collect(),
        }
    }

    pub(super) fn sample_index(&self, range: std::ops::Range<u32>, rng: &mut SeededRng) -> u32 {
        let sums = &self.cumulative[range.start as usize..=range.end as usize];
        let point = rng.random_range(sums[0]..=sums[sums.len() - 1]);
        (range.start + sums.partition_point(|&sum| sum <= point) as u32 - 1).min(range.end - 1)
    }
}

/// Returns `share` of `count`, rounded, and at least 1 unless either is zero.
pub(super) fn round_share(share: f64, count: usize) -> usize {
    let minimum = usize::from(share > 0.0);
    ((share * count as f64).round() as usize)
        .max(minimum)
        .min(count)
}
