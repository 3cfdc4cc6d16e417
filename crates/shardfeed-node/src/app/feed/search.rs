//! Full-text search.

use serde::Deserialize;

use super::paging::encode_cursor;
use super::profile::omit_replaced_profiles;
use super::reactions::Reactions;
use super::terms::{extract_text, normalize_text};
use super::{Content, EntryQuery, PageRequest, Timeline};
use crate::{App, Error, Result};

/// The longest search text, in characters.
pub const MAX_SEARCH_CHARACTERS: usize = 1_000;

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
        let range = self.resolve_range(page, query.order)?;
        // The first step also indexes the entries whose key arrived after them.
        let reactions = range
            .after
            .is_none()
            .then(|| Reactions::new(self, query.include_excerpts))
            .transpose()?;
        let filter = self.create_entry_filter(query);
        let matches = self.scan_entries(
            range,
            |store, range| {
                let candidates = store.list_search_candidates(&words, &filter, range)?;
                omit_replaced_profiles(store, candidates)
            },
            |app, item, entry| {
                let mut content = Content::from_entry(entry);
                app.apply_edit(item, &mut content)?;
                Ok(contains_words(&content, &words))
            },
        )?;
        if matches.next.is_some() {
            self.postpone_indexing();
        }
        if matches.items.is_empty() {
            return Ok(Timeline {
                next: matches.next.map(encode_cursor),
                ..Timeline::default()
            });
        }
        let mut reactions =
            reactions.map_or_else(|| Reactions::new(self, query.include_excerpts), Ok)?;
        self.annotate_page(&mut reactions, matches)
    }
}

fn contains_words(content: &Content, words: &[String]) -> bool {
    let text = extract_text(content);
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
