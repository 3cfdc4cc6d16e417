//! Full-text search.

use std::collections::BTreeSet;

use serde::Deserialize;

use super::terms::{extract_text, list_query_terms, normalize_text};
use super::{Entry, EntryQuery, PageRequest, Timeline};
use crate::{App, Error, Result};

/// The longest search text, in characters.
pub const MAX_SEARCH_CHARACTERS: usize = 1_000;
/// The number of n-grams that select candidates. More would rarely narrow the result.
const QUERY_TERM_COUNT_MAX: usize = 32;

/// The text of a search.
#[derive(Debug, Clone, Default, Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub struct SearchQuery {
    /// Words separated by spaces. An entry matches if it contains all of them, in any letter case
    /// and width. No character has a special meaning.
    #[serde(rename = "q")]
    pub text: String,
}

impl App {
    /// Lists the entries that contain every word of `text`, in the order of their arrival.
    ///
    /// Entries that background indexing has not reached are scanned. One call examines a bounded
    /// number of entries, so a page can be short or empty and still have a `next` cursor.
    pub fn search_entries(
        &mut self,
        text: &str,
        query: &EntryQuery,
        page: &PageRequest,
    ) -> Result<Timeline> {
        let words = parse_words(text)?;
        let range = page.to_range(query.order)?;
        let terms: BTreeSet<_> = words
            .iter()
            .flat_map(|word| list_query_terms(word))
            .collect();
        let stride = terms.len().div_ceil(QUERY_TERM_COUNT_MAX);
        let terms: Vec<_> = terms.into_iter().step_by(stride).collect();
        if range.after.is_none() {
            self.feed.has_served_stale_counts |= !self.update_search_index()?;
        }
        self.reindex_sealed_entries()?;
        let filter = self.create_entry_filter(query);
        let matches = self.scan_entries(
            range,
            |store, range| store.list_search_candidates(&terms, &filter, range),
            |entry| contains_words(entry, &words),
        )?;
        if matches.next.is_some() {
            self.postpone_indexing();
        }
        self.annotate_page(matches)
    }
}

fn contains_words(entry: &Entry, words: &[String]) -> bool {
    let text = extract_text(&entry.parse_content());
    words.iter().all(|word| text.contains(word))
}

fn parse_words(text: &str) -> Result<Vec<String>> {
    let character_count = text.chars().count();
    if character_count > MAX_SEARCH_CHARACTERS {
        return Err(Error::LimitExceeded(format!(
            "q has {character_count} characters, above the limit of {MAX_SEARCH_CHARACTERS}"
        )));
    }
    let words: Vec<_> = normalize_text(text)
        .split_whitespace()
        .map(str::to_owned)
        .collect();
    if words.is_empty() {
        return Err(Error::InvalidArgument(
            "q must contain a character other than white space".into(),
        ));
    }
    Ok(words)
}
