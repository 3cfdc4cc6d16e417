//! Counts the n-grams of the samples.

use std::collections::{BTreeMap, HashMap};

use shardfeed_compression::{Symbol, split_tokens};

/// A rarer n-gram or character is ignored, whatever the weight of its samples.
const MIN_OCCURRENCE_COUNT: u32 = 3;
/// The index of the empty n-gram.
pub(crate) const EMPTY: usize = 0;

/// A sequence of symbols. The list of n-grams is sorted by length, then `prefix`, then `symbol_index`.
#[derive(Debug, Clone, Default)]
pub(crate) struct Ngram {
    /// The n-gram without its last symbol.
    pub(crate) prefix: usize,
    /// The n-gram without its first symbol.
    pub(crate) suffix: usize,
    /// Its last symbol.
    pub(crate) symbol_index: u32,
    pub(crate) occurrence_count: u32,
    /// The summed weights of its occurrences.
    pub(crate) count: f64,
    /// The same of the occurrences as the context of another symbol.
    pub(crate) context_count: f64,
    /// Whether the model lists it.
    pub(crate) is_kept: bool,
    /// The weight of its last symbol in the context `prefix`.
    pub(crate) weight: f64,
    /// The weight of the escape in the context that it forms.
    pub(crate) escape_weight: f64,
}

/// Other scripts stay literals, which cost less after another literal than a rare symbol does.
fn is_modelled_script(character: char) -> bool {
    matches!(character, '\0'..='\u{bf}' | '×' | '\u{2000}'..='\u{303f}' | '\u{3400}'..='\u{9fff}'
        | '\u{fe00}'..='\u{ffff}' | '\u{1f000}'..='\u{1faff}')
}

/// Lists the symbols: the special ones, printable ASCII, and the other frequent characters.
fn select_symbols(samples: &[(f64, &str)]) -> Vec<Symbol> {
    let mut counts = BTreeMap::<char, (u32, f64)>::new();
    counts.extend((' '..='~').map(|character| (character, (MIN_OCCURRENCE_COUNT, 0.0))));
    for (weight, content) in samples {
        for character in content
            .chars()
            .filter(|&character| is_modelled_script(character))
        {
            let (occurrence_count, count) = counts.entry(character).or_default();
            *occurrence_count += 1;
            *count += weight;
        }
    }
    counts.retain(|_, (occurrence_count, _)| *occurrence_count >= MIN_OCCURRENCE_COUNT);
    // Frequent symbols come first, so that the gaps between the symbols of a context are small.
    let mut characters = Vec::from_iter(counts);
    characters.sort_by(|(_, (_, left)), (_, (_, right))| right.total_cmp(left));
    let characters = characters
        .into_iter()
        .map(|(character, _)| Symbol(character.into()));
    Symbol::list_special().chain(characters).collect()
}

/// Returns the symbols, and the n-grams of up to `max_length` of them.
pub(crate) fn count_ngrams(
    samples: &[(f64, &str)],
    max_length: usize,
) -> (Vec<Symbol>, Vec<Ngram>) {
    let symbols = select_symbols(samples);
    let indexes = HashMap::<_, _>::from_iter(symbols.iter().copied().zip(0_u32..));
    let end_index = indexes[&Symbol::END];
    let mut text = vec![(end_index, 0.0)];
    for &(weight, content) in samples {
        split_tokens(
            content,
            |symbol| indexes.contains_key(&symbol),
            |token| {
                text.push((indexes[&token.get_symbol()], weight));
            },
        );
    }
    let mut ngrams = vec![Ngram::default()];
    ngrams.extend((0..symbols.len() as u32).map(|symbol_index| Ngram {
        symbol_index,
        ..Ngram::default()
    }));
    for &(symbol_index, weight) in &text {
        ngrams[EMPTY].context_count += weight;
        ngrams[symbol_index as usize + 1].count += weight;
        ngrams[symbol_index as usize + 1].occurrence_count += 1;
    }
    // For each position, the n-gram of the current length that ends there, if it is frequent.
    let mut endings = Vec::from_iter(text.iter().map(|&(index, _)| Some(index as usize + 1)));
    for length in 2..=max_length {
        // Only the context of a sample's first symbol ends with the end of another sample.
        let get_prefix = |position: usize| {
            let previous = position.checked_sub(1)?;
            endings[previous].filter(|_| length == 2 || text[previous].0 != end_index)
        };
        let mut candidates = HashMap::<(usize, usize), (u32, f64)>::new();
        for (position, &(_, weight)) in text.iter().enumerate() {
            let Some(prefix) = get_prefix(position) else {
                continue;
            };
            ngrams[prefix].context_count += weight;
            if let Some(suffix) = endings[position] {
                let (occurrence_count, count) = candidates.entry((prefix, suffix)).or_default();
                *occurrence_count += 1;
                *count += weight;
            }
        }
        candidates.retain(|_, (occurrence_count, _)| *occurrence_count >= MIN_OCCURRENCE_COUNT);
        let mut added = HashMap::new();
        for ((prefix, suffix), (occurrence_count, count)) in BTreeMap::from_iter(candidates) {
            added.insert((prefix, suffix), ngrams.len());
            ngrams.push(Ngram {
                prefix,
                suffix,
                symbol_index: ngrams[suffix].symbol_index,
                occurrence_count,
                count,
                ..Ngram::default()
            });
        }
        endings = (0..text.len())
            .map(|position| {
                added
                    .get(&(get_prefix(position)?, endings[position]?))
                    .copied()
            })
            .collect();
    }
    (symbols, ngrams)
}
