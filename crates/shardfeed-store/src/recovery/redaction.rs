//! Overwrites the payloads in `damaged-N` that the store has recovered, and its search index.
//!
//! A later deletion of such an entry, or of its log, then leaves no copy there. The payloads that the
//! store lacks stay, and are looked up again after each deletion and each append to their log.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

use rusqlite::types::Value::{Blob, Integer, Null};
use shardfeed_core::{Hash, LogId, Topic};

use super::DamageReport;
use super::pages::{Cell, PageReader, RecordRanges};
use super::rows::Row;
use crate::directory::{WAL_FILE_NAME, remove_file, sync_directory};
use crate::wal::Wal;
use crate::{DATABASE_FILE_NAME, LogKey, Store, StoreError, list_damaged_stores};

/// The number of pages that one slice reads.
const SLICE_PAGE_COUNT: usize = 256;
const LOG_ID_COLUMN: usize = 4;

/// The progress in all damaged databases since the store was opened.
#[derive(Default)]
pub(crate) struct Redaction {
    /// `None` until the first slice.
    databases: Option<Vec<RedactedDatabase>>,
    /// Whether an entry was deleted or refetched since the current pass started.
    needs_pass: bool,
}

struct RedactedDatabase {
    path: PathBuf,
    pages: PageReader,
    /// The last page whose topics and logs were read.
    indexed_page_number: u32,
    /// The candidates for each key. A damaged cell, or one of another index, can look like a topic.
    topics: BTreeMap<i64, BTreeSet<Topic>>,
    /// The id is `None` for a log that only its entries name.
    log_ids: BTreeMap<LogKey, Option<LogId>>,
    /// The pages that the current pass has yet to read.
    pending_pages: BTreeSet<u32>,
    /// The pages with a payload that the store lacked.
    retained_pages: BTreeSet<u32>,
    /// The logs of such payloads in any pass, and those of `report`.
    retained_log_ids: BTreeSet<LogId>,
    report: DamageReport,
    /// Whether the current pass has yet to update `report`.
    is_report_outdated: bool,
}

/// A cell whose last blob has content. Its checksum is ignored, because a damaged payload is still readable.
enum ContentCell<'a> {
    Entry {
        log: LogKey,
        sequence: u64,
        hash: Hash,
        payload: &'a [u8],
    },
    /// A row of `postings`, unless `key` is a log's, which makes it a row of `certificates`.
    Postings { key: LogKey, value: &'a [u8] },
}

impl<'a> ContentCell<'a> {
    fn from_cell(cell: &'a Cell) -> Option<Self> {
        let key = LogKey(cell.row_id?);
        match &cell.columns[..] {
            [
                Null,
                Integer(log),
                Integer(sequence),
                _,
                Integer(0),
                _,
                Blob(hash),
                _,
                Blob(payload),
            ] => Some(Self::Entry {
                log: LogKey(*log),
                sequence: sequence.cast_unsigned(),
                hash: Hash(hash[..].try_into().ok()?),
                payload,
            }),
            [Null, Blob(value), Integer(_)] => Some(Self::Postings { key, value }),
            _ => None,
        }
    }
}

impl Redaction {
    /// Whether a damaged database may have a payload of the log with `log_id` that the store lacked.
    pub(crate) fn retains_log(&self, log_id: &LogId) -> bool {
        (self.databases.iter().flatten()).any(|database| database.retained_log_ids.contains(log_id))
    }
}

impl RedactedDatabase {
    fn open(directory: &Path) -> Result<Self, StoreError> {
        merge_wal(directory)?;
        let path = directory.join(DATABASE_FILE_NAME);
        let report = DamageReport::read_file(directory);
        Ok(Self {
            pages: PageReader::open(directory, &Wal::default())
                .map_err(StoreError::from_io(&path))?,
            path,
            indexed_page_number: 0,
            topics: BTreeMap::new(),
            log_ids: BTreeMap::new(),
            pending_pages: BTreeSet::new(),
            retained_pages: BTreeSet::new(),
            retained_log_ids: (report.incomplete_logs.iter().map(|log| log.log_id)).collect(),
            report,
            is_report_outdated: true,
        })
    }

    fn is_indexed(&self) -> bool {
        self.indexed_page_number >= self.pages.page_count
    }

    fn has_work(&self) -> bool {
        !self.is_indexed() || !self.pending_pages.is_empty() || self.is_report_outdated
    }

    fn update_report(&mut self, store: &Store) -> Result<(), StoreError> {
        self.report.remove_complete_logs(store)?;
        self.report.is_refilled =
            self.report.incomplete_logs.is_empty() && self.retained_pages.is_empty();
        if let Some(directory) = self.path.parent() {
            self.report.write_file(directory);
        }
        self.is_report_outdated = false;
        Ok(())
    }

    /// The file is open only meanwhile, so that deleting it frees its space.
    fn run_slice(&mut self, store: &Store) -> Result<(), StoreError> {
        let file = File::open(&self.path).map_err(StoreError::from_io(&self.path))?;
        self.pages.set_database_file(Some(file));
        let mut result = Ok(());
        match self.is_indexed() {
            true if self.pending_pages.is_empty() => result = self.update_report(store),
            true => result = self.redact_next_pages(store),
            false => self.index_next_pages(),
        }
        self.pages.set_database_file(None);
        result
    }

    fn index_next_pages(&mut self) {
        let page_numbers = self.indexed_page_number + 1..=self.pages.page_count;
        for page_number in page_numbers.take(SLICE_PAGE_COUNT) {
            self.indexed_page_number = page_number;
            for (_, cell) in self.pages.list_cells(page_number) {
                if let Some(content) = ContentCell::from_cell(&cell) {
                    self.pending_pages.insert(page_number);
                    if let ContentCell::Entry { log, .. } = content {
                        self.log_ids.entry(log).or_default();
                    }
                    continue;
                }
                match Row::from_cell(cell) {
                    Some(Row::Topic { key, topic }) => {
                        _ = self.topics.entry(key).or_default().insert(topic)
                    }
                    Some(Row::Log { key, columns, .. }) => {
                        let log_id = match &columns[LOG_ID_COLUMN] {
                            Blob(bytes) => bytes[..].try_into().ok().map(LogId),
                            _ => None,
                        };
                        self.log_ids.insert(key, log_id);
                    }
                    _ => {}
                }
            }
        }
    }

    fn redact_next_pages(&mut self, store: &Store) -> Result<(), StoreError> {
        let mut ranges = RecordRanges::new();
        for _ in 0..SLICE_PAGE_COUNT {
            let Some(page_number) = self.pending_pages.pop_first() else {
                break;
            };
            for (cell, record) in self.pages.locate_cells(page_number) {
                // The size of the record up to the end of the blob.
                let (blob, end) = match ContentCell::from_cell(&cell) {
                    Some(ContentCell::Entry { payload, .. }) if is_zeroed(payload) => continue,
                    Some(ContentCell::Entry {
                        log,
                        sequence,
                        hash,
                        payload,
                    }) => {
                        if !self.is_recovered(store, log, sequence, hash)? {
                            self.retained_pages.insert(page_number);
                            self.retained_log_ids
                                .extend(self.log_ids.get(&log).copied().flatten());
                            continue;
                        }
                        (payload, measure_ranges(&record))
                    }
                    Some(ContentCell::Postings { key, value })
                        if !is_zeroed(value) && !self.log_ids.contains_key(&key) =>
                    {
                        let checksum_bytes = measure_integer(cell.columns.last());
                        (
                            value,
                            measure_ranges(&record).saturating_sub(checksum_bytes),
                        )
                    }
                    _ => continue,
                };
                ranges.extend(select_ranges(
                    &record,
                    end.saturating_sub(blob.len() as u64)..end,
                ));
            }
        }
        overwrite_ranges(&self.path, &ranges).map_err(StoreError::from_io(&self.path))
    }

    /// Whether `store` has committed the entry with `hash`, with or without its payload.
    fn is_recovered(
        &self,
        store: &Store,
        log: LogKey,
        sequence: u64,
        hash: Hash,
    ) -> Result<bool, StoreError> {
        for topic in self.topics.get(&(log.0 >> 32)).into_iter().flatten() {
            if let Some(Some(log_id)) = self.log_ids.get(&log)
                && let Some(log) = store.get_log(topic, log_id)?
                && sequence <= log.head.sequence
                && store
                    .get_entry(log.key, sequence)?
                    .is_some_and(|entry| entry.hash == hash)
            {
                return Ok(true);
            }
        }
        Ok(store.find_erased_entry_log(&hash)?.is_some())
    }
}

impl Store {
    /// Makes [`Store::run_maintenance`] look up the payloads again that the damaged databases retain.
    pub(crate) fn schedule_redaction(&mut self) {
        let databases = self.redaction.databases.as_ref();
        if databases.is_some_and(|databases| !databases.is_empty()) {
            (self.redaction.needs_pass, self.needs_maintenance) = (true, true);
        }
    }

    /// Runs one slice. Returns `false` if there was nothing to do. A database that cannot be read or
    /// written is left for the next start.
    pub(crate) fn redact_damaged_databases(&mut self) -> Result<bool, StoreError> {
        let mut databases = match self.redaction.databases.take() {
            Some(databases) => databases,
            None => self.open_damaged_databases(),
        };
        if !databases.iter().any(RedactedDatabase::has_work)
            && std::mem::take(&mut self.redaction.needs_pass)
        {
            for database in &mut databases {
                database.pending_pages = std::mem::take(&mut database.retained_pages);
                database.is_report_outdated = true;
            }
        }
        let index = databases.iter().position(RedactedDatabase::has_work);
        // A rollback could remove an uncommitted entry whose other copy was overwritten.
        if let Some(index) = index.filter(|_| self.count_uncommitted_arrivals() == 0) {
            let database = &mut databases[index];
            if let Err(error) = database.run_slice(self) {
                tracing::warn!(%error, "cannot overwrite the recovered entries in a damaged database");
                databases.remove(index);
            }
        }
        databases.retain(|database| database.has_work() || !database.report.is_refilled);
        self.redaction.databases = Some(databases);
        self.database.check_failure().map(|()| index.is_some())
    }

    fn open_damaged_databases(&self) -> Vec<RedactedDatabase> {
        let stores = self.get_directory().map(list_damaged_stores);
        (stores.into_iter().flatten().flatten())
            .filter_map(|(directory, _)| {
                RedactedDatabase::open(&directory)
                    .inspect_err(|error| tracing::warn!(%error, "cannot open a damaged database"))
                    .ok()
            })
            .collect()
    }
}

fn is_zeroed(bytes: &[u8]) -> bool {
    bytes.iter().all(|byte| *byte == 0)
}

fn measure_ranges(ranges: &RecordRanges) -> u64 {
    ranges.iter().map(|range| range.end - range.start).sum()
}

/// Returns the number of bytes in which SQLite stores the integer `column`.
fn measure_integer(column: Option<&rusqlite::types::Value>) -> u64 {
    match column {
        Some(Integer(value @ (..0 | 2..))) => {
            let bit_count = 65 - u64::from((value ^ (value >> 63)).leading_zeros());
            [1, 2, 3, 4, 6]
                .into_iter()
                .find(|size| bit_count <= size * 8)
                .unwrap_or(8)
        }
        _ => 0,
    }
}

/// Returns the ranges of the database that hold `part` of `record`.
fn select_ranges(record: &RecordRanges, part: std::ops::Range<u64>) -> RecordRanges {
    let (mut offset, mut ranges) = (0, RecordRanges::new());
    for range in record {
        let length = range.end - range.start;
        let [start, end] = [part.start, part.end].map(|bound| bound.clamp(offset, offset + length));
        ranges.extend(
            (start < end).then(|| range.start + start - offset..range.start + end - offset),
        );
        offset += length;
    }
    ranges
}

fn overwrite_ranges(path: &Path, ranges: &RecordRanges) -> io::Result<()> {
    if ranges.is_empty() {
        return Ok(());
    }
    let mut file = File::options().write(true).open(path)?;
    for range in ranges {
        file.seek(SeekFrom::Start(range.start))?;
        file.write_all(&vec![0; (range.end - range.start) as usize])?;
    }
    file.sync_data()
}

/// Moves the pages of the WAL in `directory` into its database, so that each row has one copy. Those
/// of a dropped commit may be the only copy of an entry, and are appended.
fn merge_wal(directory: &Path) -> Result<(), StoreError> {
    let wal_path = directory.join(WAL_FILE_NAME);
    if !wal_path.exists() {
        return Ok(());
    }
    let copy_pages = || -> io::Result<()> {
        let (wal, mut wal_file) = (Wal::read_file(directory)?, File::open(&wal_path)?);
        let mut database_file = File::options()
            .write(true)
            .open(directory.join(DATABASE_FILE_NAME))?;
        let page_bytes = wal.page_bytes as u64;
        let page_count = match wal.get_page_count() {
            Some(page_count) => u64::from(page_count),
            None => database_file.metadata()?.len().div_ceil(page_bytes.max(1)),
        };
        let committed = (wal.list_page_offsets().into_iter())
            .map(|(page_number, offset)| (u64::from(page_number), offset))
            .filter(|(page_number, _)| (1..=page_count).contains(page_number));
        for (page_number, offset) in
            committed.chain((page_count + 1..).zip(wal.list_dropped_offsets()))
        {
            wal_file.seek(SeekFrom::Start(offset))?;
            database_file.seek(SeekFrom::Start((page_number - 1) * page_bytes))?;
            io::copy(&mut (&wal_file).take(page_bytes), &mut database_file)?;
        }
        database_file.sync_all()
    };
    copy_pages().map_err(StoreError::from_io(&wal_path))?;
    remove_file(&wal_path)?;
    sync_directory(directory)
}
