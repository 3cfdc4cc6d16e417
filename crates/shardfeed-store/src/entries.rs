//! Reading and writing entry rows.

use std::ops::{ControlFlow, RangeInclusive};
use std::sync::LazyLock;

use rusqlite::{Row, ToSql, params_from_iter};
use shardfeed_core::log::{EntryKind, MAX_CLOCK, PLAUSIBLE_CLOCK_MS_MIN, PayloadHeader};
use shardfeed_core::replica::Origin;
use shardfeed_core::{Hash, Topic};

use crate::authors::ROW_OVERHEAD_BYTES;
use crate::database::{INTEGER_MAX, compute_checksum, verify_checksum};
use crate::query::IndexedLog;
use crate::{LogKey, LogKind, LogRow, Store, StoreError};

/// The rows of one multi-row `INSERT`, which opens the table and its index once for all of them.
const BULK_ROW_COUNT: usize = 16;
const INSERT_SQL: &str = "INSERT OR IGNORE INTO entries VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)";
static BULK_INSERT_SQL: LazyLock<String> = LazyLock::new(|| {
    INSERT_SQL.to_owned() + &", (?, ?, ?, ?, ?, ?, ?, ?, ?)".repeat(BULK_ROW_COUNT - 1)
});

/// One entry of a log row. Writes also accept a borrowed payload, as `EntryRow<&[u8]>`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct EntryRow<Payload = Vec<u8>> {
    /// The sequence in the log, below 2^63.
    pub sequence: u64,
    /// The entry's hash, which is its id.
    pub hash: Hash,
    /// The signature, if the entry ends a run.
    pub signature: Option<[u8; 64]>,
    /// The payload. In a public log or a group's message log it starts with the payload header.
    pub payload: Payload,
    /// Whether the entry was deleted. `payload` then holds what is needed to verify the chain.
    pub is_erased: bool,
}

impl<Payload: AsRef<[u8]>> EntryRow<Payload> {
    pub(crate) fn compute_checksum(&self, log: LogKey) -> i32 {
        let mut fields = [0; 128];
        fields[..8].copy_from_slice(&log.0.to_le_bytes());
        fields[8..16].copy_from_slice(&self.sequence.to_le_bytes());
        fields[16] = self.is_erased.into();
        fields[32..64].copy_from_slice(&self.hash.0);
        fields[64..].copy_from_slice(&self.signature.unwrap_or([0; 64]));
        compute_checksum(&[&fields, self.payload.as_ref()])
    }
}

/// The columns of one row of `entries`.
struct EntryColumns<'a> {
    position: u64,
    log: i64,
    sequence: i64,
    order_ms: Option<u64>,
    is_erased: bool,
    checksum: i32,
    hash: &'a [u8; 32],
    signature: &'a Option<[u8; 64]>,
    payload: &'a [u8],
}

impl EntryColumns<'_> {
    fn list_parameters(&self) -> [&dyn ToSql; 9] {
        [
            &self.position,
            &self.log,
            &self.sequence,
            &self.order_ms,
            &self.is_erased,
            &self.checksum,
            self.hash,
            self.signature,
            &self.payload,
        ]
    }
}

impl Store {
    /// Inserts `entries` and moves the head of `log` to the last one.
    pub(crate) fn append_entries(
        &mut self,
        log: &mut LogRow,
        entries: &[EntryRow<impl AsRef<[u8]>>],
        origin: Origin,
    ) -> Result<(), StoreError> {
        let Some(last) = entries.last() else {
            return Ok(());
        };
        self.insert_entries(log, entries)?;
        if self.redaction.retains_log(&log.head.log_id)
            || entries.iter().any(|entry| entry.is_erased)
        {
            self.schedule_redaction();
        }
        self.set_head(log, last.sequence, last.hash, origin)
    }

    /// Inserts `entries` without moving the head. Sequences may be sparse; one that is already
    /// stored is skipped. Returns the number of inserted rows.
    pub(crate) fn insert_entries(
        &mut self,
        log: &mut LogRow,
        entries: &[EntryRow<impl AsRef<[u8]>>],
    ) -> Result<usize, StoreError> {
        self.insert_rows(log, entries, true)
    }

    /// Like [`Store::insert_entries`], but no count and no activity time covers the `entries`.
    pub(crate) fn insert_excerpt_entries(
        &mut self,
        log: &LogRow,
        entries: &[EntryRow<impl AsRef<[u8]>>],
    ) -> Result<usize, StoreError> {
        self.insert_rows(&mut log.clone(), entries, false)
    }

    fn insert_rows(
        &mut self,
        log: &mut LogRow,
        entries: &[EntryRow<impl AsRef<[u8]>>],
        is_counted: bool,
    ) -> Result<usize, StoreError> {
        self.topic_revisions.invalidate_log(log.key);
        let (mut row_count, mut content_count, mut stored_bytes) = (0, 0, 0);
        let bulk_count = self.count_bulk_entries(log.key, entries)?;
        let mut bulk_rows = Vec::with_capacity(bulk_count.min(BULK_ROW_COUNT));
        for (index, entry) in entries.iter().enumerate() {
            let payload = entry.payload.as_ref();
            let order_ms = if entry.is_erased {
                None
            } else {
                self.compute_order_time(log, entry.sequence, payload)?
            };
            let position = self.allocate_position();
            let row = EntryColumns {
                position,
                log: log.key.0,
                sequence: entry.sequence.cast_signed(),
                order_ms,
                is_erased: entry.is_erased,
                checksum: entry.compute_checksum(log.key),
                hash: &entry.hash.0,
                signature: &entry.signature,
                payload,
            };
            let is_inserted = if index < bulk_count {
                bulk_rows.push(row);
                if bulk_rows.len() == BULK_ROW_COUNT {
                    let parameters = bulk_rows.iter().flat_map(EntryColumns::list_parameters);
                    (self.database).execute(&BULK_INSERT_SQL, params_from_iter(parameters))?;
                    bulk_rows.clear();
                }
                true
            } else {
                self.database.execute(INSERT_SQL, row.list_parameters())? > 0
            };
            if is_inserted {
                if order_ms.is_none() {
                    self.index_deleted_reply(log, entry)?;
                }
                // A client may have read the entry before a restore or a purge.
                if entry.is_erased {
                    self.record_deletion(log, entry.sequence, position)?;
                }
                row_count += 1;
                content_count += i64::from(is_counted && order_ms.is_some());
                stored_bytes += ROW_OVERHEAD_BYTES + payload.len() as i64;
                log.activity_ms = order_ms.unwrap_or(log.activity_ms);
            }
        }
        if row_count > 0 {
            self.uncommitted_authors.insert(log.author);
            self.update_topic(&log.topic, content_count)?;
            self.add_usage(log.author_key, stored_bytes, 0);
            self.mirrored_groups.add_log_bytes(&log.topic, stored_bytes);
        }
        Ok(row_count)
    }

    /// Returns how many leading `entries` go into multi-row statements, a multiple of [`BULK_ROW_COUNT`].
    /// Such a statement does not report which rows it skipped, so each of its sequences must be new.
    fn count_bulk_entries(
        &self,
        log: LogKey,
        entries: &[EntryRow<impl AsRef<[u8]>>],
    ) -> Result<usize, StoreError> {
        let entries = &entries[..entries.len() - entries.len() % BULK_ROW_COUNT];
        let [first, .., last] = entries else {
            return Ok(0);
        };
        let are_new = entries.iter().all(|entry| !entry.is_erased)
            && entries.is_sorted_by(|left, right| left.sequence < right.sequence)
            && (self.database)
                .query_value::<bool>(
                    "SELECT 1 FROM entries WHERE log = ? AND sequence BETWEEN ? AND ?",
                    encode_range(log, &(first.sequence..=last.sequence)),
                )?
                .is_none();
        Ok(if are_new { entries.len() } else { 0 })
    }

    /// Returns the time that sorts an application entry. It never decreases within a log.
    fn compute_order_time(
        &mut self,
        log: &LogRow,
        sequence: u64,
        payload: &[u8],
    ) -> Result<Option<u64>, StoreError> {
        let header = match PayloadHeader::split_payload(payload) {
            Ok((header, _))
                if header.kind == EntryKind::Content && log.has_application_entries() =>
            {
                header
            }
            _ => return Ok(None),
        };
        let order_ms = match (log.kind, self.wall_clock.now_ms) {
            // A group's order is a function of signed data only.
            (LogKind::Group, _) if header.logical_clock == MAX_CLOCK => {
                MAX_CLOCK + header.timestamp_ms
            }
            (LogKind::Group, _) | (_, ..PLAUSIBLE_CLOCK_MS_MIN) => header.logical_clock,
            (_, arrival_ms) => header.logical_clock.min(arrival_ms),
        }
        .max(log.activity_ms);
        self.check_order_time(log, sequence, order_ms, header.logical_clock)?;
        Ok(Some(order_ms))
    }

    /// Whether the entries of `topic` count more than `limit_bytes` against their authors' quotas.
    pub fn exceeds_size(&self, topic: &Topic, limit_bytes: u64) -> Result<bool, StoreError> {
        let mut stored_bytes = 0;
        self.database.visit_rows(
            "SELECT length(payload) FROM entries WHERE log > ?1 << 32 AND log < (?1 + 1) << 32",
            [self.find_topic_key(topic)?],
            |row| {
                stored_bytes += ROW_OVERHEAD_BYTES as u64 + row.get::<_, u64>(0)?;
                Ok(match stored_bytes > limit_bytes {
                    true => ControlFlow::Break(()),
                    false => ControlFlow::Continue(()),
                })
            },
        )?;
        Ok(stored_bytes > limit_bytes)
    }

    /// Returns the entry of `log` at `sequence`.
    pub fn get_entry(&self, log: LogKey, sequence: u64) -> Result<Option<EntryRow>, StoreError> {
        Ok(self.read_entries(log, sequence..=sequence)?.pop())
    }

    /// Returns the log of the entry with `entry_id`, if it is stored without its payload.
    pub fn find_erased_entry_log(&self, entry_id: &Hash) -> Result<Option<LogRow>, StoreError> {
        let sql = "SELECT log FROM entries
                   WHERE is_erased AND substr(hash, 1, 8) = substr(?1, 1, 8) AND +hash = ?1";
        let Some(key) = self.database.query_value(sql, [entry_id.0])? else {
            return Ok(None);
        };
        self.get_log_by_key(LogKey(key))
    }

    /// Lists the stored entries of `log` in `sequences`, in order.
    pub fn read_entries(
        &self,
        log: LogKey,
        sequences: RangeInclusive<u64>,
    ) -> Result<Vec<EntryRow>, StoreError> {
        let mut entries = Vec::new();
        self.visit_entries(log, sequences, |entry| {
            entries.push(entry);
            ControlFlow::Continue(())
        })?;
        Ok(entries)
    }

    /// Calls `visit` with each stored entry of `log` in `sequences`, in order, until it breaks.
    pub fn visit_entries(
        &self,
        log: LogKey,
        sequences: RangeInclusive<u64>,
        mut visit: impl FnMut(EntryRow) -> ControlFlow<()>,
    ) -> Result<(), StoreError> {
        if let Some(entries) = &self.damaged_entries {
            entries.visit_entries(log, sequences, visit);
            return Ok(());
        }
        let mut next_sequence = None;
        self.database.visit_rows(
            "SELECT sequence, hash, signature, payload, is_erased, checksum FROM entries
             WHERE log = ? AND sequence BETWEEN ? AND ? ORDER BY sequence",
            encode_range(log, &sequences),
            |row| {
                let entry = decode_entry(row, log)?;
                match next_sequence.replace(entry.sequence + 1) {
                    Some(expected) if expected != entry.sequence => {
                        self.check_missing_entry(log, expected)?
                    }
                    _ => {}
                }
                Ok(visit(entry))
            },
        )
    }

    /// Replaces the payload at `sequence` with `remainder` and marks the entry as erased. Returns
    /// `false` if the entry is missing or already erased.
    pub(crate) fn erase_payload(
        &mut self,
        log: &LogRow,
        sequence: u64,
        remainder: &[u8],
    ) -> Result<bool, StoreError> {
        let Some(mut entry) = self
            .get_entry(log.key, sequence)?
            .filter(|entry| !entry.is_erased)
        else {
            return Ok(false);
        };
        self.record_erased_entry(log, &entry);
        let position = self.allocate_position();
        self.record_deletion(log, sequence, position)?;
        self.schedule_redaction();
        self.release_entries(&log.into(), &(sequence..=sequence))?;
        let stored_bytes = ROW_OVERHEAD_BYTES + remainder.len() as i64;
        self.add_usage(log.author_key, stored_bytes, 0);
        self.mirrored_groups.add_log_bytes(&log.topic, stored_bytes);
        entry.payload = remainder.to_vec();
        entry.is_erased = true;
        self.needs_checkpoint = true;
        self.database.execute(
            "UPDATE entries SET payload = ?, checksum = ?, is_erased = 1, order_ms = NULL
             WHERE log = ? AND sequence = ?",
            (
                remainder,
                entry.compute_checksum(log.key),
                log.key.0,
                sequence,
            ),
        )?;
        Ok(true)
    }

    /// Deletes the entries of `log` in `sequences` without moving the head.
    pub(crate) fn delete_entries(
        &mut self,
        log: &LogRow,
        sequences: RangeInclusive<u64>,
    ) -> Result<(), StoreError> {
        self.record_removed_entries(log, *sequences.start())?;
        self.record_shrunk_log(log);
        self.delete_entry_rows(&log.into(), sequences).map(drop)
    }

    /// Returns the number of deleted rows.
    pub(crate) fn delete_entry_rows(
        &mut self,
        log: &IndexedLog,
        sequences: RangeInclusive<u64>,
    ) -> Result<usize, StoreError> {
        self.release_entries(log, &sequences)?;
        for sql in [
            "DELETE FROM delayed_entries WHERE log = ? AND sequence BETWEEN ? AND ?",
            "DELETE FROM deleted_entries WHERE log = ? AND sequence BETWEEN ? AND ?",
        ] {
            self.database
                .execute(sql, encode_range(log.key, &sequences))?;
        }
        self.database.execute(
            "DELETE FROM entries WHERE log = ? AND sequence BETWEEN ? AND ?",
            encode_range(log.key, &sequences),
        )
    }

    /// Removes entries from the counts and the derived indexes.
    fn release_entries(
        &mut self,
        log: &IndexedLog,
        sequences: &RangeInclusive<u64>,
    ) -> Result<(), StoreError> {
        self.topic_revisions.invalidate_log(log.key);
        let rows: Vec<(u64, u64, Option<u64>, i64)> = self.database.query_rows(
            "SELECT sequence, position, order_ms, length(payload) FROM entries
             WHERE log = ? AND sequence BETWEEN ? AND ?",
            encode_range(log.key, sequences),
            |row| Ok(row.try_into()?),
        )?;
        for (sequence, position, order_ms, payload_bytes) in rows {
            self.add_usage(log.author_key, -ROW_OVERHEAD_BYTES - payload_bytes, 0);
            self.mirrored_groups
                .add_log_bytes(&log.topic, -ROW_OVERHEAD_BYTES - payload_bytes);
            if let Some(order_ms) = order_ms {
                self.remove_from_timeline(log, order_ms, sequence, position)?;
                self.mark_stale_postings(position)?;
                self.update_topic(&log.topic, -i64::from(sequence <= log.head_sequence))?;
            }
        }
        self.remove_relations(encode_range(log.key, sequences))
    }
}

fn encode_range(log: LogKey, sequences: &RangeInclusive<u64>) -> (i64, u64, u64) {
    (
        log.0,
        INTEGER_MAX.min(*sequences.start()),
        INTEGER_MAX.min(*sequences.end()),
    )
}

/// Decodes a row that starts with `sequence, hash, signature, payload, is_erased, checksum`.
pub(crate) fn decode_entry(row: &Row<'_>, log: LogKey) -> Result<EntryRow, StoreError> {
    let entry = EntryRow {
        sequence: row.get(0)?,
        hash: Hash(row.get(1)?),
        signature: row.get(2)?,
        payload: row.get(3)?,
        is_erased: row.get(4)?,
    };
    verify_checksum("entries", row.get(5)?, entry.compute_checksum(log))?;
    Ok(entry)
}
