//! Corrects the order times that a wrong clock gave to public entries.
//!
//! A public entry is ordered by its author's time, but not after its arrival and not before its
//! predecessor. That is wrong if this device's clock was wrong at the arrival, or if the predecessor
//! is dated in the future. Such a log is marked, and sorted again before the next list.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use shardfeed_core::log::{PLAUSIBLE_CLOCK_MS_MIN, PayloadHeader};

use super::IndexedLog;
use crate::database::INTEGER_MAX;
use crate::{LogKey, LogKind, LogRow, Store, StoreError};

crate::define_tables! {
    /// Maps a log to its first entry whose order time is far from the signed one.
    const DISPLACED_ENTRIES: Table<LogKey, (LogKey, u64)> =
        ("volatile/displaced_entries", Derived, User);
}

/// A smaller difference between two clocks is not corrected.
const TOLERANCE_MS: u64 = 10 * 60 * 1000;
/// If more authors than this agree on a future time, this device's clock is the wrong one.
const FUTURE_AUTHOR_COUNT_MAX: usize = 3;
/// Authors agree if their leads over this device's clock differ by at most the greatest lead divided
/// by this, or by `TOLERANCE_MS`. Clocks that are wrong independently rarely do.
const AGREEMENT_DIVISOR: u64 = 16;
/// A list stops correcting further logs after this many entries. The next list continues.
const CORRECTED_ENTRY_COUNT_MAX: usize = 20_000;
/// The number of positions after an early entry in which another user's entry can confirm the clock.
const CONFIRMING_POSITION_COUNT: u64 = 16_384;

/// This device's wall clock.
#[derive(Debug, Default)]
pub(crate) struct WallClock {
    pub(crate) now_ms: u64,
    /// The first reading after the start, the last jump or the last step back.
    start_ms: u64,
    /// The marked logs from this key on were not examined since they or the clock changed.
    unreviewed_key: Option<LogKey>,
    /// Whether the logs were searched for future entries since the clock last jumped.
    has_searched_future: bool,
    /// The arrival position at the start or the last jump.
    jump_position: u64,
    /// The marked logs whose early entries may have arrived while this device's clock was behind, each
    /// with the latest signed time that is believed. It is kept until all marked logs are examined.
    believed_times: Option<BTreeMap<LogKey, u64>>,
}

struct DatedEntry {
    sequence: u64,
    position: u64,
    order_ms: u64,
    signed_ms: u64,
}

impl DatedEntry {
    /// Decodes a row that starts with `sequence, position, order_ms` and the start of `payload`.
    fn from_row(row: &rusqlite::Row<'_>) -> Result<Self, StoreError> {
        Ok(Self {
            sequence: row.get(0)?,
            position: row.get(1)?,
            order_ms: row.get(2)?,
            signed_ms: PayloadHeader::split_payload(&row.get::<_, Vec<u8>>(3)?)?
                .0
                .logical_clock,
        })
    }

    fn is_early(&self) -> bool {
        self.signed_ms > self.order_ms + TOLERANCE_MS
    }
}

/// Whether more than `FUTURE_AUTHOR_COUNT_MAX` of `leads_ms`, which has one value per author, agree.
fn has_agreeing_authors(mut leads_ms: Vec<u64>) -> bool {
    leads_ms.sort_unstable();
    leads_ms.windows(FUTURE_AUTHOR_COUNT_MAX + 1).any(|window| {
        let (least_ms, greatest_ms) = (window[0], window[FUTURE_AUTHOR_COUNT_MAX]);
        greatest_ms - least_ms <= TOLERANCE_MS.max(greatest_ms / AGREEMENT_DIVISOR)
    })
}

impl Store {
    /// Sets the time at which the following entries arrive. A public entry dated after its
    /// arrival is ordered by its arrival, so it does not stay at the top of a timeline.
    pub fn set_wall_clock(&mut self, wall_clock_ms: u64) {
        let clock = &mut self.wall_clock;
        if clock.now_ms.abs_diff(wall_clock_ms) > TOLERANCE_MS {
            (clock.start_ms, clock.unreviewed_key) = (wall_clock_ms, Some(LogKey(0)));
            // A search under a clock that was behind found too many authors in the future.
            clock.has_searched_future = false;
            (clock.jump_position, clock.believed_times) = (self.counters.position, None);
        }
        if wall_clock_ms < clock.now_ms {
            clock.start_ms = wall_clock_ms;
        }
        // An unset clock limits no order time.
        clock.has_searched_future &= clock.now_ms >= PLAUSIBLE_CLOCK_MS_MIN;
        clock.now_ms = wall_clock_ms;
    }

    /// Marks `log` if its new entry at `sequence` is ordered far from its signed time.
    pub(crate) fn check_order_time(
        &mut self,
        log: &LogRow,
        sequence: u64,
        order_ms: u64,
        signed_ms: u64,
    ) -> Result<(), StoreError> {
        if log.kind == LogKind::Public && order_ms.abs_diff(signed_ms) > TOLERANCE_MS {
            self.mark_log(log.key, sequence)?;
        }
        Ok(())
    }

    fn get_mark(&self, log: LogKey) -> Result<Option<(LogKey, u64)>, StoreError> {
        self.get_row(DISPLACED_ENTRIES, &log)
    }

    fn mark_log(&mut self, log: LogKey, sequence: u64) -> Result<(), StoreError> {
        let marked = self.get_mark(log)?;
        if marked.is_none_or(|(_, first_sequence)| sequence < first_sequence) {
            self.put_row(DISPLACED_ENTRIES, &log, &(log, sequence))?;
        }
        let unreviewed_key = &mut self.wall_clock.unreviewed_key;
        *unreviewed_key = Some(unreviewed_key.map_or(log, |key| key.min(log)));
        Ok(())
    }

    /// Marks the public logs that are ordered in the future, which happens only before the clock is
    /// set back.
    fn mark_future_logs(&mut self) -> Result<(), StoreError> {
        let now_ms = self.wall_clock.now_ms;
        let logs: Vec<(i64, i64, u64, u64)> = self.database.query_rows(
"SELECT key, author, sequence, activity_ms FROM logs WHERE kind = ? AND activity_ms > ?",
(LogKind::Public as u8, now_ms),
            |row| Ok(row.try_into()?),
        )?;
        let mut author_leads_ms = BTreeMap::new();
        for &(key, author, _, activity_ms) in &logs {
            // A marked log is ordered by this device's earlier clock, not by its author's.
            if activity_ms > now_ms + TOLERANCE_MS && self.get_mark(LogKey(key))?.is_none() {
                let lead_ms = author_leads_ms.entry(author).or_default();
                *lead_ms = (activity_ms - now_ms).max(*lead_ms);
            }
        }
        if !has_agreeing_authors(author_leads_ms.into_values().collect()) {
            for (key, _, sequence, _) in logs {
                self.mark_log(LogKey(key), sequence)?;
            }
        }
        Ok(())
    }

    /// Sorts the marked logs again. It must precede the first page of a list.
    pub(super) fn correct_order_times(&mut self) -> Result<(), StoreError> {
        let now_ms = self.wall_clock.now_ms;
        if !(PLAUSIBLE_CLOCK_MS_MIN..INTEGER_MAX / 2).contains(&now_ms) || self.is_disk_full() {
            return Ok(());
        }
        let has_other_writes = self.has_uncommitted_writes();
        match self.sort_marked_logs() {
            result if has_other_writes => result,
            Ok(()) if !self.has_uncommitted_writes() => Ok(()),
            Ok(()) => self.commit_index_updates(),
            // The list keeps the old order, and one after the next successful commit tries again.
            Err(StoreError::DiskFull) => {
                self.wall_clock.has_searched_future = false;
                self.wall_clock.unreviewed_key = Some(LogKey(0));
                self.commit_index_updates()
            }
            error => error,
        }
    }

    fn sort_marked_logs(&mut self) -> Result<(), StoreError> {
        if !std::mem::replace(&mut self.wall_clock.has_searched_future, true) {
            self.mark_future_logs()?;
        }
        let Some(first_key) = self.wall_clock.unreviewed_key.take() else {
            return Ok(());
        };
        let marks = self.list_rows(DISPLACED_ENTRIES)?;
        let marks = BTreeMap::from_iter(marks.into_iter().map(|(_, mark)| mark));
        let believed_times = match self.wall_clock.believed_times.take() {
            Some(times) => times,
            None => self.list_believed_times(&marks)?,
        };
        let mut entry_count = 0;
        for (&key, &first_sequence) in marks.range(first_key..) {
            if entry_count > CORRECTED_ENTRY_COUNT_MAX {
                self.wall_clock.unreviewed_key = Some(key);
                self.wall_clock.believed_times = Some(believed_times);
                break;
            }
            match self
                .get_log_by_key(key)?
                .filter(|log| log.kind == LogKind::Public)
            {
                Some(log) => {
                    let (previous_ms, entries) = self.list_dated_entries(&log, first_sequence)?;
                    entry_count += entries.len();
                    self.sort_entries(
                        &log,
                        previous_ms,
                        believed_times.get(&key).copied(),
                        &entries,
                    )?;
                }
                None => _ = self.delete_row(DISPLACED_ENTRIES, &key)?,
            }
        }
        Ok(())
    }

    /// Computes [`WallClock::believed_times`]. An entry is early if it is signed long after its arrival.
    /// That its time has come shows nothing, because time also passes under a correct clock.
    fn list_believed_times(
        &self,
        marks: &BTreeMap<LogKey, u64>,
    ) -> Result<BTreeMap<LogKey, u64>, StoreError> {
        let WallClock {
            now_ms,
            jump_position,
            ..
        } = self.wall_clock;
        let (mut first_entries, mut author_leads_ms) = (Vec::new(), BTreeMap::new());
        for (&key, &first_sequence) in marks {
            self.database.visit_rows(
                "SELECT sequence, position, order_ms, substr(payload, 1, 20), (SELECT author FROM logs WHERE key = log)
                 FROM entries WHERE log = ? AND sequence >= ? AND order_ms IS NOT NULL ORDER BY sequence LIMIT 1",
                (key.0, first_sequence),
                |row| {
                    let entry = DatedEntry::from_row(row)?;
                    if entry.is_early() && entry.position <= jump_position {
                        author_leads_ms.insert(row.get::<_, Option<i64>>(4)?, entry.signed_ms - entry.order_ms);
                        first_entries.push((key, entry));
                    }
                    Ok(ControlFlow::Break(()))
                },
            )?;
        }
        let is_agreed = has_agreeing_authors(author_leads_ms.values().copied().collect());
        // This user's entries have the time of the clock in question.
        let owner_key = self
            .owner
            .map(|owner| self.find_author_key(&owner))
            .transpose()?;
        let ignored_authors =
            BTreeSet::from_iter(author_leads_ms.into_keys().chain(owner_key).flatten());
        let mut times = BTreeMap::new();
        for (key, entry) in first_entries {
            if is_agreed {
                times.insert(key, now_ms + TOLERANCE_MS);
            } else if !self.is_clock_confirmed(&entry, &ignored_authors)? {
                times.insert(key, now_ms);
            }
        }
        Ok(times)
    }

    /// Whether a public entry that arrived after the early `entry`, before the clock last jumped, is dated
    /// between its arrival and its signed time. The entries of `ignored_authors` do not count.
    fn is_clock_confirmed(
        &self,
        entry: &DatedEntry,
        ignored_authors: &BTreeSet<i64>,
    ) -> Result<bool, StoreError> {
        let last_position = self
            .wall_clock
            .jump_position
            .min(entry.position + CONFIRMING_POSITION_COUNT);
        let mut is_confirmed = false;
        self.database.visit_rows(
            "SELECT author FROM entries CROSS JOIN logs ON key = log
             WHERE entries.position > ? AND entries.position <= ? AND kind = ? AND order_ms BETWEEN ? AND ?",
            (entry.position, last_position, LogKind::Public as u8, entry.order_ms, entry.signed_ms),
            |row| {
                is_confirmed = !ignored_authors.contains(&row.get(0)?);
                Ok(match is_confirmed {
                    true => ControlFlow::Break(()),
                    false => ControlFlow::Continue(()),
                })
            },
        )?;
        Ok(is_confirmed)
    }

    /// Raises the activity of each message log to the signed clock of its last message. Store
    /// version 1 limited it to the arrival time, so an answer could precede it on other devices.
    pub(crate) fn raise_group_activity(&mut self) -> Result<(), StoreError> {
        let rows: Vec<(i64, Option<Vec<u8>>)> = self.database.query_rows(
            "SELECT key, (SELECT substr(payload, 1, 20) FROM entries
                          WHERE log = logs.key AND order_ms IS NOT NULL ORDER BY entries.sequence DESC LIMIT 1)
             FROM logs WHERE kind = ?",
            [LogKind::Group as u8],
            |row| Ok(row.try_into()?),
        )?;
        for (key, payload) in rows {
            if let Ok((header, _)) = PayloadHeader::split_payload(&payload.unwrap_or_default()) {
                let sql = "UPDATE logs SET activity_ms = ?1 WHERE key = ?2 AND activity_ms < ?1";
                self.database.execute(sql, (header.logical_clock, key))?;
            }
        }
        Ok(())
    }

    /// Lists, newest first, the entries of `log` from `first_sequence` on and the earlier ones that
    /// are ordered in the future. Also returns the order time of the entry before them.
    fn list_dated_entries(
        &self,
        log: &LogRow,
        first_sequence: u64,
    ) -> Result<(u64, Vec<DatedEntry>), StoreError> {
        let (mut previous_ms, mut entries) = (0, Vec::new());
        self.database.visit_rows(
            "SELECT sequence, position, order_ms, substr(payload, 1, 20) FROM entries
             WHERE log = ? AND sequence <= ? AND order_ms IS NOT NULL ORDER BY sequence DESC",
            (log.key.0, log.head.sequence),
            |row| {
                let entry = DatedEntry::from_row(row)?;
                if entry.sequence < first_sequence && entry.order_ms <= self.wall_clock.now_ms {
                    previous_ms = entry.order_ms;
                    return Ok(ControlFlow::Break(()));
                }
                entries.push(entry);
                Ok(ControlFlow::Continue(()))
            },
        )?;
        Ok((previous_ms, entries))
    }

    /// Gives `entries`, which are newest first, the times that are plausible now. None is in the
    /// future, where it would stay above newer entries. An early entry moves to its signed time only if that is
    /// at most `believed_ms`.
    fn sort_entries(
        &mut self,
        log: &LogRow,
        mut previous_ms: u64,
        believed_ms: Option<u64>,
        entries: &[DatedEntry],
    ) -> Result<(), StoreError> {
        let WallClock {
            now_ms, start_ms, ..
        } = self.wall_clock;
        let limit_ms = now_ms + TOLERANCE_MS;
        let is_doubted =
            |entry: &DatedEntry| entry.is_early() && Some(entry.signed_ms) > believed_ms;
        // A successor's time bounds that of an entry whose own time is in doubt.
        let mut next_ms = u64::MAX;
        let targets: Vec<u64> = entries
            .iter()
            .map(
                |entry @ &DatedEntry {
                     order_ms,
                     signed_ms,
                     ..
                 }| {
                    next_ms = if signed_ms > limit_ms || is_doubted(entry) {
                        // An entry that is ordered in the future arrived before the clock was set back.
                        next_ms.min(if order_ms > limit_ms {
                            start_ms
                        } else {
                            order_ms
                        })
                    } else if entry.is_early() {
                        signed_ms.min(next_ms.max(order_ms))
                    } else {
                        signed_ms.min(order_ms)
                    };
                    next_ms
                },
            )
            .collect();
        let (mut has_moved, mut first_early_sequence) = (false, None);
        for (entry, target_ms) in entries.iter().zip(targets).rev() {
            previous_ms = previous_ms.max(match entry.order_ms {
                _ if target_ms <= now_ms => target_ms,
                order_ms if order_ms <= now_ms => order_ms.max(start_ms),
                _ => start_ms,
            });
            if previous_ms != entry.order_ms {
                has_moved = true;
                self.move_entry(
                    &IndexedLog::from(log),
                    entry.sequence,
                    entry.position,
                    entry.order_ms,
                    previous_ms,
                )?;
            }
            if entry.signed_ms > limit_ms || (is_doubted(entry) && believed_ms.is_some()) {
                first_early_sequence.get_or_insert(entry.sequence);
            }
        }
        if has_moved {
            self.database.execute(
                "UPDATE logs SET activity_ms = ? WHERE key = ?",
                (previous_ms, log.key.0),
            )?;
            self.update_topic(&log.topic, 0)?.latest_activity_ms = None;
        }
        // Only an entry that is still in the future can move again.
        let (key, mark) = (
            log.key,
            first_early_sequence.map(|sequence| (log.key, sequence)),
        );
        if self.get_row(DISPLACED_ENTRIES, &key)? != mark {
            match mark {
                Some(mark) => self.put_row(DISPLACED_ENTRIES, &key, &mark)?,
                None => _ = self.delete_row(DISPLACED_ENTRIES, &key)?,
            }
        }
        Ok(())
    }
}
