//! Excerpts: verified entries beyond the head of a log, which are previewed while the prefix arrives.
//!
//! They are rows of `entries` whose sequence exceeds the head's. No head, fingerprint, export or
//! count covers them. Each gapless range of them is one hash chain that ends with a signature, and
//! has a row in `excerpts` with the hash that precedes it.

use std::collections::BTreeSet;
use std::ops::{ControlFlow, RangeInclusive};

use shardfeed_core::log::{Run, RunEntry, VerifiedRun};
use shardfeed_core::replica::Origin;
use shardfeed_core::{Hash, Topic};

use super::Insertion;
use super::runs::RunRow;
use crate::database::{INTEGER_MAX, compute_checksum, verify_checksum};
use crate::{EntryFilter, EntryRow, LogRow, Store, StoreError};

/// The number of entries that move from an excerpt to the prefix at a time.
const PAGE_ENTRY_COUNT: u64 = 64;

impl Store {
    /// Returns the topics that got an excerpt since the last call. No change of a head covers them.
    pub fn take_excerpt_topics(&mut self) -> BTreeSet<Topic> {
        std::mem::take(&mut self.excerpt_topics)
    }

    /// Whether `log` has an excerpt.
    pub fn has_excerpt(&self, log: &LogRow) -> Result<bool, StoreError> {
        Ok(self.find_excerpt_start(log)?.is_some())
    }

    /// Returns the greatest order time in the excerpts of `topic`, if they have content.
    pub fn read_excerpt_activity(&self, topic: &Topic) -> Result<Option<u64>, StoreError> {
        if !self.may_have_excerpts {
            return Ok(None);
        }
        self.database.query_value(
            "SELECT max((SELECT order_ms FROM entries WHERE log = excerpts.log
                 AND sequence >= first_sequence AND order_ms IS NOT NULL ORDER BY sequence DESC))
             FROM excerpts WHERE log > ?1 << 32 AND log < (?1 + 1) << 32",
            [self.find_topic_key(topic)?],
        )
    }

    /// Whether a log that matches `filter` lacks entries before an excerpt, which may be as new as
    /// `since_ms`.
    pub fn lacks_history(&self, filter: &EntryFilter, since_ms: u64) -> Result<bool, StoreError> {
        let logs = self.select_logs(
            "logs.key IN (SELECT log FROM excerpts WHERE ? <= (SELECT order_ms FROM entries
                 WHERE log = excerpts.log AND sequence >= first_sequence AND order_ms IS NOT NULL
                 ORDER BY sequence))",
            [since_ms.min(INTEGER_MAX)],
        )?;
        Ok((logs.iter()).any(|log| log.is_excerpt_visible() && filter.matches_log(log)))
    }

    /// Returns the first sequence of the first excerpt of `log`.
    fn find_excerpt_start(&self, log: &LogRow) -> Result<Option<u64>, StoreError> {
        if !self.may_have_excerpts {
            return Ok(None);
        }
        let sql = "SELECT min(first_sequence) FROM excerpts WHERE log = ?";
        self.database.query_value(sql, [log.key.0])
    }

    /// Returns the hash that precedes `sequence` in an excerpt of `log`, or else in its prefix.
    pub(super) fn find_previous_hash(
        &self,
        log: &LogRow,
        sequence: u64,
    ) -> Result<Option<Hash>, StoreError> {
        let sql =
            "SELECT previous_hash, checksum FROM excerpts WHERE log = ? AND first_sequence = ?";
        let hash = self.database.query_row(sql, (log.key.0, sequence), |row| {
            let hash = Hash(row.get(0)?);
            verify_checksum("excerpts", row.get(1)?, compute_checksum(&[&hash.0])).map(|()| hash)
        })?;
        Ok(match hash {
            None if sequence == 1 => Some(Hash::default()),
            None => self.get_entry(log.key, sequence - 1)?.map(|row| row.hash),
            hash => hash,
        })
    }

    pub(crate) fn insert_excerpt_start(
        &mut self,
        log: &LogRow,
        first_sequence: u64,
        previous_hash: Hash,
    ) -> Result<(), StoreError> {
        self.may_have_excerpts = true;
        let checksum = compute_checksum(&[&previous_hash.0]);
        self.database.execute(
            "INSERT OR IGNORE INTO excerpts VALUES (?, ?, ?, ?)",
            (log.key.0, first_sequence, previous_hash.0, checksum),
        )?;
        Ok(())
    }

    fn delete_excerpt_starts(
        &mut self,
        log: &LogRow,
        sequences: RangeInclusive<u64>,
    ) -> Result<(), StoreError> {
        self.database.execute(
            "DELETE FROM excerpts WHERE log = ? AND first_sequence BETWEEN ? AND ?",
            (log.key.0, sequences.start(), sequences.end()),
        )?;
        Ok(())
    }

    /// Deletes the excerpts of `log`.
    pub(crate) fn delete_excerpts(&mut self, log: &LogRow) -> Result<(), StoreError> {
        if let Some(start) = self.find_excerpt_start(log)? {
            let sequences = start..=INTEGER_MAX;
            self.delete_entries(log, sequences.clone())?;
            self.delete_excerpt_starts(log, sequences)?;
        }
        Ok(())
    }

    /// Stores the `rows` of a `run` that starts after a gap behind the head of `log`.
    pub(super) fn insert_excerpt(
        &mut self,
        log: &mut LogRow,
        run: &VerifiedRun,
        rows: &[RunRow<'_>],
        origin: Origin,
    ) -> Result<Insertion, StoreError> {
        if self.record_excerpt_conflict(log, run, origin)? {
            return Ok(Insertion::Stored);
        }
        let (first, last) = (run.first_sequence, run.head().sequence);
        let previous_hash = self.find_previous_hash(log, first)?;
        let last_hash = self.find_previous_hash(log, INTEGER_MAX.min(last + 1))?;
        if !log.has_application_entries()
            || log.fork_sequence.is_some()
            || last >= INTEGER_MAX
            || previous_hash.is_some_and(|hash| hash != run.previous_hash)
            || last_hash.is_some_and(|hash| hash != run.head().hash)
        {
            return Ok(Insertion::Unlinked);
        }
        // The new entries need the signature of `run`, because a later one may exceed a run's limits.
        if self.get_entry(log.key, first)?.is_none() {
            self.delete_entry_rows(&(&*log).into(), first..=last)?;
        }
        if self.insert_excerpt_entries(log, rows)? == 0 {
            return Ok(Insertion::Duplicate);
        }
        if previous_hash.is_none() {
            self.insert_excerpt_start(log, first, run.previous_hash)?;
        }
        self.delete_excerpt_starts(log, first + 1..=last + 1)?;
        self.excerpt_topics.insert(log.topic);
        self.process_tombstones(log, run, rows)?;
        Ok(Insertion::Stored)
    }

    /// Replaces each digest in `run` with the payload that an excerpt of `log` brought, if there is one.
    pub(super) fn restore_payloads(&self, log: &LogRow, run: &mut Run) -> Result<(), StoreError> {
        for (sequence, entry) in (run.first_sequence..=INTEGER_MAX).zip(&mut run.entries) {
            if entry.payload().is_none()
                && let Some(row) = self.get_entry(log.key, sequence)?
                && let stored = RunEntry::Payload(row.payload)
                && stored.compute_digest() == entry.compute_digest()
            {
                *entry = stored;
            }
        }
        Ok(())
    }

    /// Records the fork if `run` differs from an excerpt of `log`, and returns whether it does.
    pub(super) fn record_excerpt_conflict(
        &mut self,
        log: &mut LogRow,
        run: &VerifiedRun,
        origin: Origin,
    ) -> Result<bool, StoreError> {
        let Some(start) = self.find_excerpt_start(log)? else {
            return Ok(false);
        };
        let mut conflict = None;
        let overlap = start.max(run.first_sequence)..=run.head().sequence;
        self.visit_entries(log.key, overlap, |row| {
            if row.hash == run.hashes()[(row.sequence - run.first_sequence) as usize] {
                return ControlFlow::Continue(());
            }
            conflict = Some(row.sequence);
            ControlFlow::Break(())
        })?;
        if let Some(sequence) = conflict
            && let Some(proof) = self.build_fork_proof(log, run, sequence)?
        {
            self.record_fork(log, &proof, origin)?;
        }
        Ok(conflict.is_some())
    }

    /// Appends `rows`, which agree with the excerpts of `log`, and then the excerpt that they reach.
    /// An excerpt with another predecessor flags the log; the next entry of either chain proves it.
    pub(super) fn extend_prefix(
        &mut self,
        log: &mut LogRow,
        rows: &[RunRow<'_>],
        origin: Origin,
    ) -> Result<(), StoreError> {
        let Some(last) = rows.last() else {
            return Ok(());
        };
        let next_sequence = last.sequence + 1;
        if (self.find_excerpt_start(log)?).is_none_or(|start| start > next_sequence) {
            return self.append_entries(log, rows, origin);
        }
        let is_linked =
            (self.find_previous_hash(log, next_sequence)?).is_none_or(|hash| hash == last.hash);
        self.replace_excerpt_rows(log, rows, origin)?;
        self.delete_excerpt_starts(log, 0..=last.sequence + u64::from(is_linked))?;
        if !is_linked {
            return self.set_fork_sequence(log, Some(next_sequence));
        }
        while let page @ [_, ..] = &self.read_successors(log)?[..] {
            self.replace_excerpt_rows(log, page, origin)?;
        }
        Ok(())
    }

    /// The rows get new arrival positions, because cursors assume that a prefix arrives in order.
    fn replace_excerpt_rows(
        &mut self,
        log: &mut LogRow,
        rows: &[EntryRow<impl AsRef<[u8]>>],
        origin: Origin,
    ) -> Result<(), StoreError> {
        let sequences = log.head.sequence + 1..=log.head.sequence + rows.len() as u64;
        self.delete_entry_rows(&(&*log).into(), sequences)?;
        self.append_entries(log, rows, origin)
    }

    /// Reads one page of the entries that follow the head of `log` without a gap.
    fn read_successors(&self, log: &LogRow) -> Result<Vec<EntryRow>, StoreError> {
        let first_sequence = log.head.sequence + 1;
        let rows = self.read_entries(
            log.key,
            first_sequence..=log.head.sequence + PAGE_ENTRY_COUNT,
        )?;
        Ok((rows.into_iter().zip(first_sequence..))
            .map_while(|(row, expected)| (row.sequence == expected).then_some(row))
            .collect())
    }
}
