//! Selects the n-grams of the model and estimates their weights.

use crate::Parameters;
use crate::count::{EMPTY, Ngram};

/// Text of other authors differs from the samples, so this share of each count is discounted too.
const DISCOUNT_SHARE: f64 = 0.001;
/// The least count of a symbol or an escape in a context.
const MIN_COUNT: f64 = 0.3;
const ITERATION_COUNT: usize = 30;

/// Returns the part of the count of `ngram` that stays with it.
fn discount_count(ngram: &Ngram, parameters: &Parameters) -> f64 {
    let share = parameters.discount / f64::from(ngram.occurrence_count) + DISCOUNT_SHARE;
    ngram.count * (1.0 - share).max(0.01)
}

/// Keeps each n-gram whose count differs enough from what its suffix predicts, by the relative
/// entropy, and all of its parts.
pub(crate) fn select_ngrams(ngrams: &mut [Ngram], parameters: &Parameters) {
    for index in (0..ngrams.len()).rev() {
        let ngram = &ngrams[index];
        let (prefix, suffix) = (ngram.prefix, ngram.suffix);
        let has_gain = || {
            let shorter = &ngrams[suffix];
            let probability = shorter.count / ngrams[shorter.prefix].context_count;
            let expected = ngrams[prefix].context_count * probability;
            let count = (discount_count(ngram, parameters)).max(expected.min(ngram.count));
            let mut gain = count * (count / expected).ln();
            if let other_count @ 1e-6.. = ngrams[prefix].context_count - count {
                let other_expected = (ngrams[prefix].context_count - expected).max(1e-6);
                gain += other_count * (other_count / other_expected).ln();
            }
            gain >= parameters.min_gain
        };
        if ngram.is_kept || prefix == EMPTY || has_gain() {
            for part in [index, prefix, suffix] {
                ngrams[part].is_kept = true;
            }
        }
    }
}

/// Fits each context to the occurrences that reach it: those that no longer context codes.
///
/// After an escape the child's symbols are excluded, so the weights are not proportional to the
/// counts. They are the maximum of the likelihood, found by Hunter's MM algorithm for such choices.
pub(crate) fn estimate_weights(ngrams: &mut [Ngram], parameters: &Parameters) {
    let kept = Vec::from_iter((1..ngrams.len()).filter(|&index| ngrams[index].is_kept));
    let mut is_context = vec![false; ngrams.len()];
    // The occurrences that each n-gram codes, that escape from each context, and that start in it.
    let mut coded = Vec::from_iter(ngrams.iter().map(|ngram| ngram.count));
    let mut escaped = Vec::from_iter(ngrams.iter().map(|ngram| ngram.context_count));
    let mut started = escaped.clone();
    // The escapes without the discounts. Those count as starting in the parent, where their
    // symbols are not excluded.
    let mut unlisted = escaped.clone();
    for &index in &kept {
        let ngram = &ngrams[index];
        is_context[ngram.prefix] = true;
        if ngram.prefix != EMPTY {
            let count = discount_count(ngram, parameters);
            coded[index] += count - ngram.count;
            coded[ngram.suffix] -= count;
            escaped[ngram.prefix] -= count;
            unlisted[ngram.prefix] -= ngram.count;
        }
    }
    let contexts = Vec::from_iter(kept.iter().copied().filter(|&index| is_context[index]));
    for &index in &contexts {
        started[ngrams[index].suffix] -=
            ngrams[index].context_count - escaped[index] + unlisted[index];
    }
    for &index in &kept {
        // What the longer n-grams discount may be less than what this one does.
        let count = coded[index]
            .max(MIN_COUNT)
            .max(ngrams[index].count * DISCOUNT_SHARE / 2.0);
        started[ngrams[index].prefix] += count - std::mem::replace(&mut coded[index], count);
        ngrams[index].weight = coded[index];
        ngrams[index].escape_weight = escaped[index].max(MIN_COUNT);
    }
    for _ in 0..ITERATION_COUNT {
        let mut totals = Vec::from_iter(ngrams.iter().map(|ngram| ngram.escape_weight));
        let mut excluded = vec![0.0; ngrams.len()];
        for ngram in kept.iter().map(|&index| &ngrams[index]) {
            totals[ngram.prefix] += ngram.weight;
            excluded[ngram.prefix] += ngrams[ngram.suffix].weight;
        }
        // An exposure sums, over the occurrences that could choose an edge, 1 / their total weight.
        let mut exposures = vec![0.0; ngrams.len()];
        let mut escape_exposures = exposures.clone();
        for &index in contexts.iter().chain([&EMPTY]) {
            exposures[index] += started[index].max(MIN_COUNT) / totals[index];
            if index != EMPTY {
                let parent = ngrams[index].suffix;
                escape_exposures[index] =
                    unlisted[index].max(0.0) / (totals[parent] - excluded[index]);
                exposures[parent] += escape_exposures[index];
            }
        }
        let mut edge_exposures = Vec::from_iter(ngrams.iter().map(|ngram| exposures[ngram.prefix]));
        for ngram in kept.iter().map(|&index| &ngrams[index]) {
            edge_exposures[ngram.suffix] -= escape_exposures[ngram.prefix];
        }
        for &index in &kept {
            ngrams[index].weight = coded[index] / edge_exposures[index];
        }
        for &index in &contexts {
            ngrams[index].escape_weight = escaped[index].max(MIN_COUNT) / exposures[index];
        }
    }
}
