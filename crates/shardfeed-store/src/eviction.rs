//! The times and requests by which the older entries of a partial log are fetched.

use std::collections::BTreeMap;

use rusqlite::Row;
use shardfeed_core::log::PayloadHeader;

use crate::{EntryRow, LogKey, LogRow, Store, StoreError};

/// The purpose whose entries are never evicted.
const PROFILE_PURPOSE: &str = "profile";
/// The least time between two requests for the same older entries.
const REQUEST_INTERVAL_MS: u64 = 15_000;

#[derive(Default)]
pub(crate) struct Eviction {
    pinned_logs: BTreeMap<LogKey, Pin>,
}

/// The user's last request for older entries of a log.
struct Pin {
    start_ms: u64,
    first_sequence: u64,
}

impl Store {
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
