//! The terms under which an entry is indexed.
//!
//! Text has one term per character, which needs no dictionary to find a Chinese word inside a
//! sentence. It hashes the character, together with its successor if it is ASCII, and has the next
//! character in its low bits. The end of a query word is therefore a range of terms. Terms only
//! select candidates; the caller decides a match on the text.

use std::ops::{ControlFlow, RangeInclusive};

use shardfeed_core::{GroupId, Hash, UserId};

use super::postings::{Chunk, TERM_BITS, Term};
use super::{
    ContentEntry, EntryFilter, LogCache, PageBuilder, Relation, SELECT_ENTRIES, decode_content,
};
use crate::{LogKey, Store, StoreError};

crate::define_tables! {
    /// Holds the last arrival position whose terms may follow the rules of store versions 2 and 3.
    const OUTDATED_TERMS: Table<(), u64> = ("outdated terms/v1", Copied, User);
    /// Has a value once the terms that composed single Korean letters are marked as outdated too.
    const TERM_RULES_MARK: Table<(), ()> = ("volatile/term rules", Derived, User);
}

/// The bits of a text term that hash the following character.
const SUFFIX_BITS: u32 = 6;
/// The bits of a text term or an entry id's term. They select the shards below [`GROUP_SHARD`].
const TEXT_TERM_BITS: u32 = 18;
const GROUP_SHARD: u32 = 1 << (TEXT_TERM_BITS - TERM_BITS);
/// It has the terms of authors and purposes, and so one of every entry.
const AUTHOR_SHARD: u32 = GROUP_SHARD + 1;
/// The number of text terms that select candidates. More would rarely narrow the result.
const QUERY_TERM_COUNT_MAX: usize = 16;

/// What the index needs of an entry's content. The caller extracts it, because only it can
/// decrypt group messages.
#[derive(Debug, Clone, Default)]
pub struct EntryTerms {
    /// The searchable words, normalized and separated by white space.
    pub text: String,
    /// The entry's references to other entries.
    pub relations: Vec<Relation>,
}

/// Returns the top `bit_count` bits of a multiplicative hash of `value`.
fn hash_integer(value: u64, bit_count: u32) -> u32 {
    (value.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - bit_count)) as u32
}

/// Returns the terms that text starting with `characters` can have at its first character, or
/// `None` if that depends on a further character in more than its low bits.
fn compute_text_terms(characters: &[char]) -> Option<RangeInclusive<Term>> {
    let prefix_length = if characters.first()?.is_ascii() { 2 } else { 1 };
    let prefix = (characters.get(..prefix_length)?.iter())
        .fold(0, |value, character| value << 21 | u64::from(*character));
    let first = hash_integer(prefix, TEXT_TERM_BITS - SUFFIX_BITS) << SUFFIX_BITS;
    Some(match characters.get(prefix_length) {
        Some(suffix) => to_condition(first | hash_integer(u64::from(*suffix), SUFFIX_BITS)),
        None => first..=first + (1 << SUFFIX_BITS) - 1,
    })
}

fn list_word_terms(word: &str) -> impl Iterator<Item = RangeInclusive<Term>> {
    let characters: Vec<char> = word.chars().collect();
    (0..characters.len()).filter_map(move |start| compute_text_terms(&characters[start..]))
}

fn to_condition(term: Term) -> RangeInclusive<Term> {
    term..=term
}

/// Returns `bit_count` bits of the uniformly distributed `id`.
fn truncate_id(&[a, b, c, d, ..]: &[u8; 32], bit_count: u32) -> u32 {
    u32::from_be_bytes([a, b, c, d]) >> (32 - bit_count)
}

/// Lists the terms of an entry's log, or the conditions of a filter, rarest first.
fn list_log_terms(
    group_id: Option<GroupId>,
    author: Option<UserId>,
    purpose: Option<&str>,
) -> impl Iterator<Item = Term> {
    [
        group_id.map(|group_id| (GROUP_SHARD, group_id.0)),
        author.map(|author| (AUTHOR_SHARD, author.0)),
        purpose.map(|purpose| (AUTHOR_SHARD, blake3::hash(purpose.as_bytes()).into())),
    ]
    .into_iter()
    .flatten()
    .map(|(shard, id)| shard << TERM_BITS | truncate_id(&id, TERM_BITS))
}

/// Returns the condition on the entry with `entry_id`.
pub(super) fn build_id_condition(entry_id: &Hash) -> RangeInclusive<Term> {
    to_condition(truncate_id(&entry_id.0, TEXT_TERM_BITS))
}

/// Lists at least one condition. Every entry that matches `filter` and contains `words` meets all.
pub(super) fn list_conditions(words: &[String], filter: &EntryFilter) -> Vec<RangeInclusive<Term>> {
    let mut conditions: Vec<_> = words
        .iter()
        .flat_map(|word| list_word_terms(word))
        .collect();
    conditions.sort_by_key(|terms| (terms.end() - terms.start(), *terms.start()));
    conditions.dedup();
    conditions.truncate(QUERY_TERM_COUNT_MAX);
    // The first condition selects the chunks to read, and few have a row of the group shard.
    conditions.splice(
        ..0,
        list_log_terms(filter.get_sole_group_id(), None, None).map(to_condition),
    );
    conditions
        .extend(list_log_terms(None, filter.author, filter.purpose.as_deref()).map(to_condition));
    if conditions.is_empty() {
        conditions.push(AUTHOR_SHARD << TERM_BITS..=((AUTHOR_SHARD + 1) << TERM_BITS) - 1);
    }
    conditions
}

impl Store {
    /// Returns the number of arrival positions that the term index does not cover yet.
    pub fn get_term_backlog(&self) -> u64 {
        self.counters
            .position
            .saturating_sub(self.counters.search_position)
    }

    /// Lists the next entries for the term index in arrival order, hidden ones included, from at
    /// most the last `position_count` arrival positions.
    pub fn list_unindexed_entries(
        &self,
        position_count: u64,
        limit: usize,
    ) -> Result<Vec<ContentEntry>, StoreError> {
        let position = self.counters.position - position_count.min(self.get_term_backlog());
        self.list_content_entries("position > ? ORDER BY position", position, limit)
    }

    /// Lists entries, hidden ones included, by the SQL `clause`, whose parameter is `position`.
    fn list_content_entries(
        &self,
        clause: &str,
        position: u64,
        limit: usize,
    ) -> Result<Vec<ContentEntry>, StoreError> {
        let (mut builder, mut cache) = (PageBuilder::new(limit), LogCache::default());
        self.database.visit_rows(
            &format!("{SELECT_ENTRIES} WHERE order_ms IS NOT NULL AND {clause}"),
            [position],
            |row| match self.load_log(&mut cache, LogKey(row.get(6)?))? {
                Some((log, _)) => Ok(builder.push_item(decode_content(row, log)?)),
                None => Ok(ControlFlow::Continue(())),
            },
        )?;
        Ok(builder.page.items)
    }

    /// Makes [`Self::take_outdated_entries`] return every entry that is indexed.
    pub(crate) fn mark_terms_outdated(&mut self) -> Result<(), StoreError> {
        self.set_outdated_position(self.counters.search_position)
    }

    /// Returns up to `limit` of the entries that were indexed under earlier rules,
    /// in arrival order. Each is returned once.
    pub fn take_outdated_entries(&mut self, limit: usize) -> Result<Vec<ContentEntry>, StoreError> {
        if !self.has_row(TERM_RULES_MARK, &())? {
            self.mark_terms_outdated()?;
            self.put_row(TERM_RULES_MARK, &(), &())?;
        }
        let Some(position) = self.get_row(OUTDATED_TERMS, &())? else {
            return Ok(Vec::new());
        };
        let mut items = self.list_content_entries(
            "position <= ? ORDER BY position DESC",
            position.min(self.counters.search_position),
            limit,
        )?;
        items.reverse();
        self.set_outdated_position(items.first().map_or(0, |item| item.cursor.position - 1))?;
        Ok(items)
    }

    fn set_outdated_position(&mut self, position: u64) -> Result<(), StoreError> {
        match position {
            0 => self.delete_row(OUTDATED_TERMS, &()).map(drop),
            _ => self.put_row(OUTDATED_TERMS, &(), &position),
        }
    }

    /// Indexes `entries`: either a prefix of all unindexed entries, or indexed ones, whose terms
    /// this extends and whose relations it replaces. An empty list clears the backlog.
    pub fn index_entries(
        &mut self,
        entries: &[(ContentEntry, EntryTerms)],
    ) -> Result<(), StoreError> {
        let mut open_chunk: Option<Chunk> = None;
        let mut terms = Vec::new();
        for (item, EntryTerms { text, relations }) in entries {
            let (log, position) = (&item.log, item.cursor.position);
            let is_new = position > self.counters.search_position;
            let is_open = match &open_chunk {
                Some(chunk) if is_new => chunk.has_capacity(position),
                Some(chunk) => self.find_chunk(position)? == Some(chunk.get_first_position()),
                None => false,
            };
            if let Some(chunk) = open_chunk.take_if(|_| !is_open) {
                self.write_chunk(chunk)?;
            }
            terms.clear();
            terms.extend(
                text.split_whitespace()
                    .flat_map(list_word_terms)
                    .map(|terms| *terms.start()),
            );
            terms.extend(list_log_terms(
                log.get_group_id(),
                Some(log.author),
                log.scope.as_purpose(),
            ));
            terms.push(*build_id_condition(&item.entry.hash).start());
            terms.sort_unstable();
            terms.dedup();
            let chunk = match &mut open_chunk {
                Some(chunk) => chunk,
                empty => empty.insert(self.open_chunk(position, is_new)?),
            };
            chunk.add_terms(position, terms.iter().copied());
            if !is_new {
                self.remove_relations((log.key.0, item.entry.sequence, item.entry.sequence))?;
            }
            self.insert_relations(item, relations)?;
            self.counters.search_position = self.counters.search_position.max(position);
        }
        match open_chunk {
            Some(chunk) => self.write_chunk(chunk)?,
            None => self.counters.search_position = self.counters.position,
        }
        Ok(())
    }

    /// Checks that the term index has every entry that it covers.
    pub(crate) fn check_term_index(&self) -> Result<(), StoreError> {
        let sql = "SELECT first_position FROM term_chunks ORDER BY first_position";
        let mut chunks = self
            .database
            .query_rows(sql, [], |row| Ok(row.get(0)?))?
            .into_iter();
        let mut positions = Vec::new().into_iter();
        self.database.visit_rows(
            "SELECT position FROM entries WHERE position <= ? AND order_ms IS NOT NULL
                 AND log NOT IN (SELECT key FROM removed_logs) ORDER BY position",
            [self.counters.search_position],
            |row| {
                let expected: u64 = row.get(0)?;
                while !positions.any(|position| position == expected) {
                    let Some(first_position) = chunks.next() else {
                        return Err(StoreError::Damaged("the term index lacks an entry".into()));
                    };
                    positions = self
                        .read_chunk(first_position)?
                        .list_positions()
                        .into_iter();
                }
                Ok(ControlFlow::Continue(()))
            },
        )?;
        match self
            .database
            .query_value("SELECT count(*) FROM relations", [])?
        {
            Some(row_count) if self.counters.relation_count == row_count => Ok(()),
            _ => Err(self
                .database
                .report_damage("the relations differ from their count")),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_substring_meets_its_conditions() {
        let word = "明天3点去wi-fi站\"茶\"100%🍵é";
        let terms: Vec<_> = list_word_terms(word).map(|terms| *terms.start()).collect();
        let characters: Vec<char> = word.chars().collect();
        for substring in (1..=characters.len()).flat_map(|length| characters.windows(length)) {
            let conditions: Vec<_> = list_word_terms(&String::from_iter(substring)).collect();
            assert_eq!(
                conditions.is_empty(),
                matches!(substring, [only] if only.is_ascii())
            );
            for condition in conditions {
                assert!(
                    terms.iter().any(|term| condition.contains(term)),
                    "{substring:?}"
                );
            }
        }
    }
}
