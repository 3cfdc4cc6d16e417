//! Writes the file that `Model::parse` reads.

use shardfeed_compression::{MAX_TOTAL_WEIGHT, Symbol, decode_weight};

use crate::count::{EMPTY, Ngram};

fn write_value(section: &mut Vec<u8>, mut value: usize) {
    while value >= 0x80 {
        section.push(value as u8 | 0x80);
        value >>= 7;
    }
    section.push(value as u8);
}

/// Returns the codes of the weights of one context. The least is 0 unless their sum would be too large.
fn quantize_weights(weights: &[f64]) -> Vec<u8> {
    let least = weights.iter().copied().fold(f64::INFINITY, f64::min);
    let unit = (least / 2.0).max(2.0 * weights.iter().sum::<f64>() / f64::from(MAX_TOTAL_WEIGHT));
    let find_code = |weight: &f64| {
        let get_threshold = |code| {
            Some((f64::from(decode_weight(code)?) * f64::from(decode_weight(code + 1)?)).sqrt())
        };
        (0..).find(|&code| get_threshold(code).is_none_or(|threshold| weight / unit < threshold))
    };
    weights.iter().filter_map(find_code).collect()
}

pub(crate) fn encode_model(symbols: &[Symbol], ngrams: &[Ngram]) -> Vec<u8> {
    let kept = || (1..ngrams.len()).filter(|&index| ngrams[index].is_kept);
    // The n-grams that extend each one, and the index of each among those of its prefix.
    let (mut edges, mut edge_indexes) = (vec![Vec::new(); ngrams.len()], vec![0; ngrams.len()]);
    for index in kept() {
        edge_indexes[index] = edges[ngrams[index].prefix].len();
        edges[ngrams[index].prefix].push(&ngrams[index]);
    }
    let list_weights = |context: usize| edges[context].iter().map(|ngram| ngram.weight);
    let [
        mut codes,
        mut edge_counts,
        mut index_gaps,
        mut escape_weights,
    ] = Default::default();
    (symbols.iter()).for_each(|symbol| write_value(&mut codes, symbol.0 as usize));
    let mut weights = quantize_weights(&Vec::from_iter(list_weights(EMPTY)));
    for context in kept() {
        write_value(&mut edge_counts, edges[context].len());
        if edges[context].is_empty() {
            continue;
        }
        let mut next_index = 0;
        for ngram in &edges[context] {
            write_value(&mut index_gaps, edge_indexes[ngram.suffix] - next_index);
            next_index = edge_indexes[ngram.suffix] + 1;
        }
        let escape_weight = ngrams[context].escape_weight;
        weights.extend(quantize_weights(&Vec::from_iter(
            list_weights(context).chain([escape_weight]),
        )));
        escape_weights.extend(weights.pop());
    }
    let mut file = Vec::new();
    for section in [codes, edge_counts, index_gaps, weights, escape_weights] {
        write_value(&mut file, section.len());
        file.extend(section);
    }
    file
}
