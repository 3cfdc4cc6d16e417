//! Keeping the store within its budget by deleting the oldest entries.
//!
//! A sweep samples the entries for the time below which enough of them lie, and then cuts the start
//! off each log in turn. It needs no index, so a relay's import writes nothing for it.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use rusqlite::Row;
use shardfeed_core::log::PayloadHeader;
use shardfeed_core::replica::Origin;

use crate::authors::ROW_OVERHEAD_BYTES;
use crate::maintenance::SLICE_ENTRY_COUNT;
use crate::{BlobArea, EntryRow, LogKey, LogRow, Store, StoreError};

/// The purpose whose entries are never evicted.
const PROFILE_PURPOSE: &str = "profile";
/// The number of arrival positions that a sweep samples at a time.
const SAMPLE_COUNT: u64 = 256;
/// The number of logs that one slice examines.
const SLICE_LOG_COUNT: usize = 256;
/// A commit runs at most one slice for each this many arrivals in it.
const POSITIONS_PER_SLICE: u64 = 64;
/// The payload size at which a slice ends early.
const SLICE_BYTES: u64 = 4 << 20;
/// How long the entries that the user scrolled back to are evicted last.
const PIN_DURATION_MS: u64 = 600_000;
/// The least time between two requests for the same older entries.
const REQUEST_INTERVAL_MS: u64 = 15_000;

/// The progress of eviction. Losing it only restarts a sweep.
#[derive(Default)]
pub(crate) struct Eviction {
    sweep: Option<Sweep>,
    /// Whether the budget was exceeded and the target has not been reached since.
    is_active: bool,
    /// The size at which a sweep last found nothing to evict.
    exhausted_bytes: Option<u64>,
    pinned_logs: BTreeMap<LogKey, Pin>,
}

/// The user's last request for older entries of a log.
struct Pin {
    start_ms: u64,
    first_sequence: u64,
}

#[derive(Clone, Copy)]
struct Sweep {
    /// Entries up to this time are evicted.
    limit_ms: u64,
    last_key: LogKey,
    spares_admitted: bool,
    has_evicted: bool,
}

impl Store {
    /// Returns the space that the budget counts: the database pages in use and all files.
    pub fn get_budget_usage(&self) -> Result<u64, StoreError> {
        Ok(self.get_used_bytes()? + self.get_blobs().get_used_bytes())
    }

    /// Returns the time of the newest evicted entry, unless none was evicted under this budget.
    pub fn get_eviction_horizon(&self) -> Option<u64> {
        Some(self.counters.horizon_ms).filter(|horizon_ms| *horizon_ms > 0)
    }

    /// Whether the budget is exceeded although nothing more can be evicted.
    pub(crate) fn is_eviction_exhausted(&self) -> bool {
        self.eviction.exhausted_bytes.is_some()
    }

    /// Lets all evicted history be fetched again, after the budget was raised.
    pub fn reset_horizon(&mut self) -> Result<(), StoreError> {
        self.counters.horizon_ms = 0;
        self.eviction = Eviction::default();
        self.database.begin_transaction()?;
        self.retry_history().map(drop)
    }

    /// Keeps `log` from eviction for a while. Returns `false` if it was just pinned with the same
    /// range, so that a client that reloads on every event does not repeat a request that failed.
    pub(crate) fn pin_log(&mut self, log: &LogRow) -> bool {
        let (now_ms, pins) = (self.wall_clock.now_ms, &mut self.eviction.pinned_logs);
        let is_repeated = pins.get(&log.key).is_some_and(|pin| {
            pin.first_sequence == log.first_sequence
                && now_ms.abs_diff(pin.start_ms) < REQUEST_INTERVAL_MS
        });
        if !is_repeated {
            pins.insert(
                log.key,
                Pin {
                    start_ms: now_ms,
                    first_sequence: log.first_sequence,
                },
            );
        }
        !is_repeated
    }

    pub(crate) fn is_evictable(&self, log: &LogRow) -> bool {
        log.has_application_entries()
            && log.fork_sequence.is_none()
            && Some(log.author) != self.owner
            && log.scope.as_purpose() != Some(PROFILE_PURPOSE)
    }

    /// Evicts in proportion to the uncommitted writes, so that an import cannot outrun eviction.
    /// [`Store::run_maintenance`] does the rest. Call it before each commit.
    pub fn enforce_budget(&mut self) -> Result<(), StoreError> {
        if self.has_uncommitted_writes() {
            let position_count = self
                .counters
                .position
                .saturating_sub(self.committed_position);
            // Where logs are short, a slice evicts few entries, and several are needed.
            let entry_count_min = self.counters.entry_count.saturating_sub(2 * position_count);
            for _ in 0..=position_count / POSITIONS_PER_SLICE {
                if !self.evict_slice()? {
                    break;
                }
                self.needs_maintenance = true;
                if self.counters.entry_count < entry_count_min {
                    break;
                }
            }
        }
        Ok(())
    }

    /// Runs one slice of eviction. Returns `false` if there was nothing to do.
    pub(crate) fn evict_slice(&mut self) -> Result<bool, StoreError> {
        let (budget_bytes, used_bytes) = (self.policy.store_bytes_max, self.get_budget_usage()?);
        let target_bytes = budget_bytes - budget_bytes / 20;
        if used_bytes
            <= if self.eviction.is_active {
                target_bytes
            } else {
                budget_bytes
            }
        {
            (
                self.eviction.is_active,
                self.eviction.sweep,
                self.eviction.exhausted_bytes,
            ) = (false, None, None);
            return Ok(false);
        }
        // Fetched files may keep a quarter of the budget, or whatever else is left of it.
        let blobs = self.get_blobs();
        let cache_bytes = blobs.get_area_bytes(BlobArea::Cache);
        let free_bytes = target_bytes.saturating_sub(used_bytes.saturating_sub(cache_bytes));
        let cache_bytes_max = free_bytes.max(if self.is_eviction_exhausted() {
            0
        } else {
            budget_bytes / 4
        });
        if cache_bytes > cache_bytes_max {
            blobs.evict_cache(cache_bytes_max)?;
            if blobs.get_area_bytes(BlobArea::Cache) < cache_bytes {
                return Ok(true);
            }
        }
        if (self.eviction.exhausted_bytes)
            .is_some_and(|bytes| used_bytes <= bytes + budget_bytes / 100)
        {
            return Ok(false);
        }
        self.eviction.is_active = true;
        let (now_ms, is_tolerable) = (
            self.wall_clock.now_ms,
            used_bytes <= budget_bytes + budget_bytes / 20,
        );
        (self.eviction.pinned_logs)
            .retain(|_, pin| is_tolerable && now_ms.abs_diff(pin.start_ms) < PIN_DURATION_MS);
        let mut sweep = match self.eviction.sweep.take() {
            Some(sweep) => sweep,
            // The term index frees its pages late, so a sweep that ignored it would evict too much.
            None if self.clean_stale_chunk()? => return Ok(true),
            None => self.plan_sweep(used_bytes, used_bytes - target_bytes)?,
        };
        if self
            .advance_sweep(&mut sweep, used_bytes - target_bytes)?
            .is_continue()
        {
            self.eviction.sweep = Some(sweep);
        } else if sweep.has_evicted {
            self.eviction.exhausted_bytes = None;
        } else if sweep.limit_ms < u64::MAX || sweep.spares_admitted {
            self.eviction.sweep = Some(Sweep {
                limit_ms: u64::MAX,
                last_key: LogKey(0),
                spares_admitted: sweep.spares_admitted && sweep.limit_ms < u64::MAX,
                ..sweep
            });
        } else if self.eviction.pinned_logs.is_empty() {
            self.eviction.exhausted_bytes = Some(used_bytes);
        } else {
            // Only pinned logs are left, and the budget is exceeded by at most 5%.
            self.eviction.is_active = false;
            return Ok(false);
        }
        Ok(true)
    }

    /// Admitted users keep their entries while those take at most three quarters of the budget, so
    /// that free identities cannot displace them.
    fn plan_sweep(&self, used_bytes: u64, excess_bytes: u64) -> Result<Sweep, StoreError> {
        let sql = "SELECT sum(stored_bytes) FROM authors WHERE is_admitted";
        let admitted_bytes: Option<u64> = self.database.query_value(sql, [])?;
        let mut sweep = Sweep {
            limit_ms: u64::MAX,
            last_key: LogKey(0),
            spares_admitted: admitted_bytes
                .is_some_and(|bytes| bytes <= self.policy.store_bytes_max / 4 * 3),
            has_evicted: false,
        };
        // Old positions are mostly empty, so each round samples from the oldest evictable entry on.
        let (mut first_position, mut times) = (0, BTreeMap::new());
        for _ in 0..4 {
            let step = (self.counters.position - first_position)
                .div_ceil(SAMPLE_COUNT)
                .max(1);
            times.clear();
            let mut start = None;
            for position in (first_position..=self.counters.position).step_by(step as usize) {
                if let Some((found_position, time_ms)) = self.sample_entry(position, &sweep)? {
                    start = start.or(Some(
                        found_position.saturating_sub(step).max(first_position),
                    ));
                    times.insert(found_position, time_ms);
                }
            }
            match start {
                Some(start)
                    if (times.len() as u64) < SAMPLE_COUNT / 2 && start > first_position =>
                {
                    first_position = start
                }
                _ => break,
            }
        }
        let mut times = Vec::from_iter(times.into_values());
        times.sort_unstable();
        // Half the excess at most, so that an error of the estimate does not favour the last logs.
        let index =
            (times.len() as u128 * u128::from(excess_bytes) / u128::from(2 * used_bytes)) as usize;
        // Each sweep reads every log, so it should not evict too little either.
        let index = index.max(times.len() / 50);
        sweep.limit_ms = times.get(index).copied().unwrap_or(u64::MAX);
        Ok(sweep)
    }

    /// Returns the position and time of the first entry from `position` on, if `sweep` can evict it.
    fn sample_entry(&self, position: u64, sweep: &Sweep) -> Result<Option<(u64, u64)>, StoreError> {
        let sql =
            "SELECT position, log, sequence FROM entries WHERE position >= ? ORDER BY position";
        let Some((position, key, sequence)) = self
            .database
            .query_row(sql, [position], |row| Ok(row.try_into()?))?
        else {
            return Ok(None);
        };
        match self.get_log_by_key(LogKey(key))? {
            Some(log) if sequence < log.head.sequence && self.is_swept(&log, sweep)? => {
                Ok(Some((position, self.read_entry_time(&log, sequence)?)))
            }
            _ => Ok(None),
        }
    }

    fn is_swept(&self, log: &LogRow, sweep: &Sweep) -> Result<bool, StoreError> {
        Ok(self.is_evictable(log)
            && !self.eviction.pinned_logs.contains_key(&log.key)
            && !(sweep.spares_admitted
                && self
                    .read_author(&log.author)?
                    .is_some_and(|author| author.is_admitted)))
    }

    /// Evicts about `excess_bytes` from the next logs. Breaks after the last log.
    fn advance_sweep(
        &mut self,
        sweep: &mut Sweep,
        excess_bytes: u64,
    ) -> Result<ControlFlow<()>, StoreError> {
        let logs = self.select_logs(
            "logs.key > ? AND kind IN (3, 4) AND logs.sequence > 1 ORDER BY logs.key LIMIT +?",
            (sweep.last_key.0, SLICE_LOG_COUNT),
        )?;
        let is_last = logs.len() < SLICE_LOG_COUNT;
        let mut remaining = (SLICE_ENTRY_COUNT, excess_bytes.min(SLICE_BYTES));
        for mut log in logs {
            if self.is_swept(&log, sweep)? {
                sweep.has_evicted |=
                    self.evict_entries(&mut log, sweep.limit_ms, &mut remaining)?;
            }
            if remaining.0 == 0 || remaining.1 == 0 {
                return Ok(ControlFlow::Continue(()));
            }
            sweep.last_key = log.key;
        }
        Ok(if is_last {
            ControlFlow::Break(())
        } else {
            ControlFlow::Continue(())
        })
    }

    /// Deletes the entries of `log` up to `limit_ms` but never its last one, within the `remaining`
    /// count and size. Returns whether there were any.
    fn evict_entries(
        &mut self,
        log: &mut LogRow,
        limit_ms: u64,
        remaining: &mut (u64, u64),
    ) -> Result<bool, StoreError> {
        let mut last: Option<(u64, u64)> = None;
        self.database.visit_rows(
            "SELECT order_ms, substr(payload, 1, 20), sequence, length(payload) FROM entries
             WHERE log = ? AND sequence < ? ORDER BY sequence",
            (log.key.0, log.head.sequence),
            |row| {
                let time_ms = self
                    .decode_entry_time(row)?
                    .max(last.map_or(0, |last| last.1));
                if time_ms > limit_ms || remaining.0 == 0 || remaining.1 == 0 {
                    return Ok(ControlFlow::Break(()));
                }
                last = Some((row.get(2)?, time_ms));
                remaining.0 -= 1;
                remaining.1 =
                    (remaining.1).saturating_sub(row.get::<_, u64>(3)? + ROW_OVERHEAD_BYTES as u64);
                Ok(ControlFlow::Continue(()))
            },
        )?;
        let Some((sequence, time_ms)) = last else {
            return Ok(false);
        };
        let anchor = self.get_entry(log.key, sequence)?.map(|entry| entry.hash);
        self.delete_entries(log, 0..=sequence)?;
        self.delete_anchors(log, 0, sequence)?;
        if let Some(hash) = anchor
            && self.get_entry(log.key, sequence + 1)?.is_some()
        {
            self.write_anchor(log, sequence + 1, hash)?;
        }
        if sequence >= log.first_sequence {
            self.set_range_start(log, sequence + 1, time_ms, false, Origin::Bundle)?;
        }
        self.counters.horizon_ms = self.counters.horizon_ms.max(time_ms).max(1);
        Ok(true)
    }

    /// Returns the age by which an entry is evicted. A chat's order time can lie in the future.
    fn compute_entry_time(&self, order_ms: u64, payload: &[u8]) -> u64 {
        match PayloadHeader::split_payload(payload) {
            Ok((header, _)) if self.is_in_future(order_ms) => {
                header.timestamp_ms.min(self.wall_clock.now_ms)
            }
            _ => order_ms,
        }
    }

    /// Decodes a row that starts with `order_ms` and the payload's header. It is 0 without content.
    fn decode_entry_time(&self, row: &Row<'_>) -> Result<u64, StoreError> {
        let (order_ms, header): (Option<u64>, Vec<u8>) = (row.get(0)?, row.get(1)?);
        Ok(order_ms.map_or(0, |order_ms| self.compute_entry_time(order_ms, &header)))
    }

    /// Returns the time of the first stored entry of `log` with content from `sequence` on.
    pub(crate) fn read_entry_time(&self, log: &LogRow, sequence: u64) -> Result<u64, StoreError> {
        let sql = "SELECT order_ms, substr(payload, 1, 20) FROM entries
                   WHERE log = ? AND sequence >= ? AND order_ms IS NOT NULL ORDER BY sequence";
        let time_ms = self.database.query_row(sql, (log.key.0, sequence), |row| {
            self.decode_entry_time(row)
        })?;
        Ok(time_ms.unwrap_or(log.activity_ms))
    }

    /// Like [`Store::read_entry_time`], for `rows` that are not stored yet.
    pub(crate) fn find_entry_time<'a, Payload: AsRef<[u8]> + 'a>(
        &self,
        rows: impl IntoIterator<Item = &'a EntryRow<Payload>>,
    ) -> u64 {
        let mut payloads = rows
            .into_iter()
            .filter(|row| !row.is_erased)
            .map(|row| row.payload.as_ref());
        let time_ms = payloads.find_map(|payload| {
            let (header, _) = PayloadHeader::split_payload(payload).ok()?;
            Some(self.compute_entry_time(header.logical_clock, payload))
        });
        time_ms.unwrap_or(self.wall_clock.now_ms)
    }
}
