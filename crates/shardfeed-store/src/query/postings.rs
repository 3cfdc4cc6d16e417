//! The term index: a mapping from short term hashes to arrival positions.
//!
//! Consecutive positions form a chunk, and a chunk is split by term into shards of one row each. A
//! query reads one row per chunk and term. A change rewrites the whole chunk, so nothing of a
//! deleted entry remains in it.

use std::ops::RangeInclusive;

use shardfeed_core::codec::{Reader, write_varint};

use crate::attributes::decode_checked;
use crate::database::compute_checksum;
use crate::{Store, StoreError};

/// A term's hash: its shard, followed by [`TERM_BITS`] bits.
pub(super) type Term = u32;

/// The bits that distinguish the terms of one shard.
pub(super) const TERM_BITS: u32 = 12;
pub(super) const SHARD_COUNT: u32 = 66;
const OFFSET_BITS: u32 = 13;
/// The most arrival positions in one chunk.
const CHUNK_POSITION_COUNT: u64 = 1 << OFFSET_BITS;
/// A chunk with this many postings takes no more entries. It bounds the time of a rewrite.
const CHUNK_POSTING_COUNT_MAX: u64 = 200_000;

/// The postings of consecutive positions. Each is a term, followed by the position's offset.
pub(super) struct Chunk {
    first_position: u64,
    postings: Vec<u32>,
}

impl Chunk {
    /// Whether the chunk takes the new entry at `position`.
    pub(super) fn has_capacity(&self, position: u64) -> bool {
        self.covers_position(position) && (self.postings.len() as u64) < CHUNK_POSTING_COUNT_MAX
    }

    fn covers_position(&self, position: u64) -> bool {
        (self.first_position..self.first_position + CHUNK_POSITION_COUNT).contains(&position)
    }

    pub(super) fn add_terms(&mut self, position: u64, terms: impl IntoIterator<Item = Term>) {
        let offset = (position - self.first_position) as u32;
        self.postings
            .extend(terms.into_iter().map(|term| term << OFFSET_BITS | offset));
    }

    pub(super) fn get_first_position(&self) -> u64 {
        self.first_position
    }

    /// Lists the positions that have any posting.
    pub(super) fn list_positions(&self) -> Vec<u64> {
        let mut positions = PositionSet::default();
        self.postings
            .iter()
            .for_each(|posting| positions.insert_posting(*posting));
        positions.list_positions(self.first_position)
    }
}

/// A set of the positions of one chunk.
pub(super) struct PositionSet([u64; CHUNK_POSITION_COUNT as usize / 64]);

impl Default for PositionSet {
    fn default() -> Self {
        Self([0; _])
    }
}

impl PositionSet {
    fn insert_posting(&mut self, posting: u32) {
        let offset = get_offset(posting);
        self.0[offset / 64] |= 1 << (offset % 64);
    }

    fn contains_posting(&self, posting: u32) -> bool {
        let offset = get_offset(posting);
        self.0[offset / 64] >> (offset % 64) & 1 == 1
    }

    fn list_positions(&self, first_position: u64) -> Vec<u64> {
        let mut positions = Vec::new();
        for (start, mut word) in (first_position..).step_by(64).zip(self.0) {
            while word != 0 {
                positions.push(start + u64::from(word.trailing_zeros()));
                word &= word - 1;
            }
        }
        positions
    }
}

fn get_offset(posting: u32) -> usize {
    (posting % (1 << OFFSET_BITS)) as usize
}

fn build_row_key(shard: u32, first_position: u64) -> u64 {
    u64::from(shard) << 48 | first_position
}

/// Iterates over the postings in a row of `shard`, which holds their differences.
fn decode_postings(shard: u32, row: &[u8]) -> impl Iterator<Item = u32> {
    let (mut reader, mut posting) = (Reader::new(row), shard << (TERM_BITS + OFFSET_BITS));
    std::iter::from_fn(move || {
        posting = posting.wrapping_add(reader.read_varint().ok()? as u32);
        Some(posting)
    })
}

impl Store {
    /// Returns the first position of the last chunk that starts at or before `position`.
    pub(super) fn find_chunk(&self, position: u64) -> Result<Option<u64>, StoreError> {
        let sql = "SELECT max(first_position) FROM term_chunks WHERE first_position <= ?";
        self.database.query_value(sql, [position])
    }

    /// Returns the first position of the nearest chunk that has a row of the shard of `term`, at
    /// or after `first_position` if `is_ascending`, and otherwise at or before it.
    pub(super) fn find_chunk_with_shard(
        &self,
        term: Term,
        first_position: u64,
        is_ascending: bool,
    ) -> Result<Option<u64>, StoreError> {
        let sql = match is_ascending {
            true => {
                "SELECT min(key) - ?1 FROM postings WHERE key >= ?1 + ?2 AND key < ?1 + (1 << 48)"
            }
            false => "SELECT max(key) - ?1 FROM postings WHERE key <= ?1 + ?2 AND key >= ?1",
        };
        self.database
            .query_value(sql, (build_row_key(term >> TERM_BITS, 0), first_position))
    }

    /// Returns the chunk that holds the indexed entry at `position`, or takes it if it `is_new`.
    pub(super) fn open_chunk(&self, position: u64, is_new: bool) -> Result<Chunk, StoreError> {
        let chunk = (self.find_chunk(position)?)
            .filter(|first_position| position - first_position < CHUNK_POSITION_COUNT)
            .map(|first_position| self.read_chunk(first_position))
            .transpose()?;
        Ok(chunk
            .filter(|chunk| !is_new || chunk.has_capacity(position))
            .unwrap_or(Chunk {
                first_position: position,
                postings: Vec::new(),
            }))
    }

    pub(super) fn read_chunk(&self, first_position: u64) -> Result<Chunk, StoreError> {
        let mut postings = Vec::new();
        for shard in 0..SHARD_COUNT {
            postings.extend(decode_postings(
                shard,
                &self.read_shard(shard, first_position)?,
            ));
        }
        let sql = "SELECT posting_count FROM term_chunks WHERE first_position = ?";
        if self.database.query_value(sql, [first_position])? != Some(postings.len()) {
            return Err(self.database.report_damage("the term index lacks postings"));
        }
        Ok(Chunk {
            first_position,
            postings,
        })
    }

    fn read_shard(&self, shard: u32, first_position: u64) -> Result<Vec<u8>, StoreError> {
        let key = build_row_key(shard, first_position);
        let sql = "SELECT value, checksum FROM postings WHERE key = ?";
        let row = self
            .database
            .query_row(sql, [key], |row| decode_checked(row, &key.to_le_bytes()))?;
        Ok(row.unwrap_or_default())
    }

    pub(super) fn write_chunk(&self, chunk: Chunk) -> Result<(), StoreError> {
        let Chunk {
            first_position,
            mut postings,
        } = chunk;
        // A stable sort takes linear time for the stored postings, which are sorted.
        postings.sort();
        postings.dedup();
        let (mut remaining, mut value) = (&postings[..], Vec::new());
        for shard in 0..SHARD_COUNT {
            let mut previous = shard << (TERM_BITS + OFFSET_BITS);
            let end = previous + (1 << (TERM_BITS + OFFSET_BITS));
            value.clear();
            while let Some((&posting, rest)) =
                remaining.split_first().filter(|(first, _)| **first < end)
            {
                write_varint(&mut value, (posting - previous).into());
                (previous, remaining) = (posting, rest);
            }
            let key = build_row_key(shard, first_position);
            if value.is_empty() {
                self.database
                    .execute("DELETE FROM postings WHERE key = ?", [key])?;
            } else {
                let checksum = compute_checksum(&[&key.to_le_bytes(), &value]);
                self.database.execute(
                    "REPLACE INTO postings VALUES (?, ?, ?)",
                    (key, &value, checksum),
                )?;
            }
        }
        if postings.is_empty() {
            self.database.execute(
                "DELETE FROM term_chunks WHERE first_position = ?",
                [first_position],
            )?;
        } else {
            self.database.execute(
                "INSERT INTO term_chunks VALUES (?1, ?2, 0) ON CONFLICT DO UPDATE SET posting_count = ?2",
                (first_position, postings.len()),
            )?;
        }
        Ok(())
    }

    /// Lists, in ascending order, the positions of a chunk that have a term in each of
    /// `conditions`. A condition lies within one shard.
    pub(super) fn intersect_terms(
        &self,
        first_position: u64,
        conditions: &[RangeInclusive<Term>],
    ) -> Result<Vec<u64>, StoreError> {
        let mut matches = PositionSet([u64::MAX; _]);
        for terms in conditions {
            let shard = terms.start() >> TERM_BITS;
            let row = self.read_shard(shard, first_position)?;
            let mut remaining = PositionSet::default();
            decode_postings(shard, &row)
                .skip_while(|posting| posting >> OFFSET_BITS < *terms.start())
                .take_while(|posting| posting >> OFFSET_BITS <= *terms.end())
                .filter(|posting| matches.contains_posting(*posting))
                .for_each(|posting| remaining.insert_posting(posting));
            matches = remaining;
            if matches.0.iter().all(|word| *word == 0) {
                break;
            }
        }
        Ok(matches.list_positions(first_position))
    }

    /// Queues the removal of the postings of the deleted entry at `position`.
    pub(crate) fn mark_stale_postings(&mut self, position: u64) -> Result<(), StoreError> {
        if position <= self.counters.search_position {
            self.needs_maintenance = true;
            self.database.execute(
                "UPDATE term_chunks SET is_stale = 1 WHERE NOT is_stale AND first_position =
                     (SELECT max(first_position) FROM term_chunks WHERE first_position <= ?)",
                [position],
            )?;
        }
        Ok(())
    }

    /// Removes the postings of deleted entries from one chunk. Returns `false` if none has any.
    pub(crate) fn clean_stale_chunk(&mut self) -> Result<bool, StoreError> {
        let sql = "SELECT max(first_position) FROM term_chunks WHERE is_stale";
        let Some(first_position) = self.database.query_value::<u64>(sql, [])? else {
            return Ok(false);
        };
        let mut stored = PositionSet::default();
        self.database.query_rows(
            "SELECT position - ?1 FROM entries
             WHERE position >= ?1 AND position < ?1 + ?2 AND order_ms IS NOT NULL",
            [first_position, CHUNK_POSITION_COUNT],
            |row| {
                stored.insert_posting(row.get(0)?);
                Ok(())
            },
        )?;
        let mut chunk = self.read_chunk(first_position)?;
        chunk
            .postings
            .retain(|posting| stored.contains_posting(*posting));
        self.write_chunk(chunk)?;
        let sql = "UPDATE term_chunks SET is_stale = 0 WHERE first_position = ?";
        self.database.execute(sql, [first_position])?;
        Ok(true)
    }
}
