//! Reads the rows of a damaged database page by page, as <https://www.sqlite.org/fileformat2.html>
//! describes them.
//!
//! SQLite reaches a row only through the schema, the interior pages of its table and often an
//! index, and ends a scan at the first invalid page. This reader needs only the row's own pages.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::ops::{Range, RangeInclusive};
use std::path::Path;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use rusqlite::types::Value;

use super::rows::Row;
use crate::DATABASE_FILE_NAME;
use crate::directory::WAL_FILE_NAME;
use crate::open::{PAGE_BYTES, RELAY_PAGE_BYTES};
use crate::wal::{DamagedCommits, PageVersion, Wal};

const DATABASE_HEADER_BYTES: usize = 100;
/// The page size follows it in the header.
const DATABASE_MAGIC: &[u8] = b"SQLite format 3\0";
/// The offset in the header of the database's size in pages.
const PAGE_COUNT_OFFSET: usize = 28;
const INDEX_INTERIOR_TYPE: u8 = 0x02;
const TABLE_INTERIOR_TYPE: u8 = 0x05;
const INDEX_LEAF_TYPE: u8 = 0x0a;
const TABLE_LEAF_TYPE: u8 = 0x0d;
/// No row is longer. The limit ends a cycle of overflow pages.
const PAYLOAD_BYTES_MAX: u64 = 256 << 20;
/// The length of the start of the file from which the page size is inferred.
const SAMPLE_BYTES: u64 = 4 << 20;
const READ_ATTEMPT_COUNT: usize = 3;
/// A sector that stays unreadable for this long counts as damaged.
pub(super) const READ_FAILURE_TIMEOUT: Duration = Duration::from_secs(10);

/// One row of an unknown table or index.
pub(super) struct Cell {
    /// `None` in an index or a table without row ids.
    pub(super) row_id: Option<i64>,
    pub(super) columns: Vec<Value>,
}

/// The ranges of the database, in bytes from its start, that hold one record in order.
pub(super) type RecordRanges = Vec<Range<u64>>;

/// A page that holds rows.
struct Page {
    number: u32,
    bytes: Vec<u8>,
    page_type: u8,
    cell_offsets: Vec<u16>,
}

trait ReadSeek: Read + Seek + Send {}

impl<T: Read + Seek + Send> ReadSeek for T {}

/// A database and its WAL, which are only read.
pub(super) struct PageReader {
    database_file: Option<Mutex<Box<dyn ReadSeek>>>,
    wal_file: Option<Mutex<Box<dyn ReadSeek>>>,
    wal_offsets: BTreeMap<u32, u64>,
    /// Its replaced versions are read by the numbers after `page_count`.
    pub(super) damaged_commits: DamagedCommits,
    page_bytes: usize,
    pub(super) page_count: u32,
    /// The pages of which a read failed with an I/O error.
    failed_pages: Mutex<BTreeSet<u32>>,
}

impl PageReader {
    /// Opens the database in `directory`, whose WAL is `wal`. Either file may be missing.
    pub(super) fn open(directory: &Path, wal: &Wal) -> io::Result<Self> {
        let open_file = |name| match File::open(directory.join(name)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            result => result.map(Some),
        };
        Self::from_files(
            open_file(DATABASE_FILE_NAME)?,
            open_file(WAL_FILE_NAME)?,
            wal,
        )
    }

    /// `wal` describes `wal_file`.
    pub(super) fn from_files<F: Read + Seek + Send + 'static>(
        mut database_file: Option<F>,
        wal_file: Option<F>,
        wal: &Wal,
    ) -> io::Result<Self> {
        let file_bytes = database_file
            .as_mut()
            .map(|file| file.seek(SeekFrom::End(0)))
            .transpose()?;
        let wrap_file = |file| Mutex::new(Box::new(file) as Box<dyn ReadSeek>);
        let mut reader = Self {
            database_file: database_file.map(wrap_file),
            wal_file: wal_file.map(wrap_file),
            wal_offsets: wal.list_page_offsets(),
            damaged_commits: wal.inspect_damaged_commits(),
            page_bytes: wal.page_bytes,
            page_count: wal.get_page_count().unwrap_or(0),
            failed_pages: Mutex::default(),
        };
        if let (0, Some(file_bytes)) = (reader.page_count, file_bytes) {
            reader.infer_page_size(file_bytes)?;
        }
        Ok(reader)
    }

    /// Takes the page size from the header if the header's page count and `file_bytes` confirm it. Otherwise it
    /// selects the one that yields the most rows with a valid checksum, and the header only
    /// breaks a tie. The cell count comes last: under a wrong size, any content can look like hundreds of cells.
    fn infer_page_size(&mut self, file_bytes: u64) -> io::Result<()> {
        let set_page_size = |reader: &mut Self, page_bytes: u64| {
            reader.lock_failed_pages().clear();
            reader.page_bytes = page_bytes as usize;
            reader.page_count = (file_bytes / page_bytes) as u32;
        };
        set_page_size(self, PAGE_BYTES);
        let header_fields = self.read_bytes(1).and_then(|bytes| {
            let page_bytes =
                u16::from_be_bytes(*bytes.strip_prefix(DATABASE_MAGIC)?.first_chunk()?);
            let page_count = u32::from_be_bytes(*bytes.get(PAGE_COUNT_OFFSET..)?.first_chunk()?);
            Some((u64::from(page_bytes), u64::from(page_count)))
        });
        if let Some((page_bytes @ (PAGE_BYTES | RELAY_PAGE_BYTES), page_count)) = header_fields
            && page_bytes * page_count == file_bytes
        {
            set_page_size(self, page_bytes);
            return Ok(());
        }
        let header_page_bytes = header_fields.map(|(page_bytes, _)| page_bytes);
        let mut best = ((0, false, 0), 0);
        for page_bytes in [PAGE_BYTES, RELAY_PAGE_BYTES] {
            set_page_size(self, page_bytes);
            let page_numbers = 1..=(SAMPLE_BYTES / page_bytes) as u32;
            let cells = page_numbers.flat_map(|page_number| self.list_cells(page_number));
            let (mut row_count, mut cell_count) = (0, 0);
            for (_, cell) in cells {
                let row = Row::from_cell(cell);
                row_count +=
                    usize::from(matches!(row, Some(Row::Entry { .. } | Row::Value { .. })));
                cell_count += 1;
            }
            let matches_header = header_page_bytes == Some(page_bytes);
            best = best.max(((row_count, matches_header, cell_count), page_bytes));
            self.check_failed_reads()?;
        }
        set_page_size(self, best.1);
        Ok(())
    }

    /// Closes the database file, or replaces it by `file` with the same layout.
    pub(super) fn set_database_file(&mut self, file: Option<File>) {
        self.database_file = file.map(|file| Mutex::new(Box::new(file) as Box<dyn ReadSeek>));
    }

    /// Returns the numbers by which the page versions from before a damaged commit are read.
    pub(super) fn get_replaced_page_numbers(&self) -> RangeInclusive<u32> {
        self.page_count + 1..=self.page_count + self.damaged_commits.replaced_versions.len() as u32
    }

    /// Returns the version that is read by `page_number`, or `None` beyond the end.
    pub(super) fn find_version(&self, page_number: u32) -> Option<PageVersion> {
        match page_number.checked_sub(1)?.checked_sub(self.page_count) {
            Some(index) => self
                .damaged_commits
                .replaced_versions
                .get(index as usize)
                .copied(),
            None => Some(PageVersion {
                page_number,
                wal_offset: self.wal_offsets.get(&page_number).copied(),
            }),
        }
    }

    pub(super) fn get_database_bytes(&self) -> u64 {
        u64::from(self.page_count) * self.page_bytes as u64
    }

    /// Lists the cells of a page that decode, each with its offset.
    pub(super) fn list_cells(&self, page_number: u32) -> impl Iterator<Item = (u16, Cell)> {
        self.read_page(page_number)
            .into_iter()
            .flat_map(move |page| {
                let offsets = page.cell_offsets.clone().into_iter();
                offsets.filter_map(move |offset| Some((offset, self.decode_cell(&page, offset)?)))
            })
    }

    /// Returns the number of cells of a page that is a leaf of an index or of a table without row ids.
    pub(super) fn count_index_leaf_cells(&self, page_number: u32) -> Option<usize> {
        let page = self.read_page(page_number)?;
        (page.page_type == INDEX_LEAF_TYPE).then_some(page.cell_offsets.len())
    }

    /// Returns the number of cells of a leaf page.
    pub(super) fn count_leaf_cells(&self, page_number: u32) -> Option<usize> {
        let page = self.read_page(page_number)?;
        (page.page_type != INDEX_INTERIOR_TYPE).then_some(page.cell_offsets.len())
    }

    /// Returns the page numbers of the children of an interior page.
    pub(super) fn list_children(&self, page_number: u32) -> Option<Vec<u32>> {
        let bytes = self.read_bytes(page_number)?;
        if !matches!(*bytes.first()?, INDEX_INTERIOR_TYPE | TABLE_INTERIOR_TYPE) {
            return None;
        }
        let cell_count = u16::from_be_bytes(*bytes.get(3..)?.first_chunk()?);
        let cell_offsets = (bytes.get(12..)?.as_chunks().0.iter())
            .take(cell_count.into())
            .map(|offset| usize::from(u16::from_be_bytes(*offset)));
        // The header has the rightmost child at offset 8.
        let children = (cell_offsets.chain([8]))
            .filter_map(|offset| Some(u32::from_be_bytes(*bytes.get(offset..)?.first_chunk()?)));
        Some(children.collect())
    }

    /// Like [`PageReader::list_cells`], with the location of each cell's record.
    pub(super) fn locate_cells(&self, page_number: u32) -> Vec<(Cell, RecordRanges)> {
        let Some(page) = self.read_page(page_number) else {
            return Vec::new();
        };
        let cells = page.cell_offsets.iter().filter_map(|offset| {
            let mut ranges = RecordRanges::new();
            Some((
                self.locate_cell(&page, *offset, &mut |range| ranges.push(range))?,
                ranges,
            ))
        });
        cells.collect()
    }

    /// Returns the offset in the database of the page with `page_number`.
    pub(super) fn get_page_offset(&self, page_number: u32) -> u64 {
        u64::from(page_number - 1) * self.page_bytes as u64
    }

    /// Reads a cell that [`PageReader::list_cells`] listed.
    pub(super) fn read_cell(&self, page_number: u32, offset: u16) -> Option<Cell> {
        self.decode_cell(&self.read_page(page_number)?, offset)
    }

    /// Fails if rows were skipped because of an I/O error that was temporary or affects most of the
    /// file. Only a few permanently unreadable sectors are a reason to give up data.
    pub(super) fn check_failed_reads(&self) -> io::Result<()> {
        let failed_pages = std::mem::take(&mut *self.lock_failed_pages());
        if failed_pages.is_empty() {
            return Ok(());
        }
        if cfg!(not(target_family = "wasm")) {
            std::thread::sleep(READ_FAILURE_TIMEOUT);
        }
        if failed_pages.len() > self.page_count as usize / 2
            || failed_pages
                .iter()
                .any(|page_number| self.try_read_bytes(*page_number).is_ok())
        {
            return Err(io::Error::other(
                "reads failed during the rebuild; check the disk and start the node again",
            ));
        }
        Ok(())
    }

    fn lock_failed_pages(&self) -> MutexGuard<'_, BTreeSet<u32>> {
        self.failed_pages
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns `None` beyond the end of the database and for an unreadable sector.
    fn read_bytes(&self, page_number: u32) -> Option<Vec<u8>> {
        if self.find_version(page_number).is_none()
            || self.lock_failed_pages().contains(&page_number)
        {
            return None;
        }
        for _ in 0..READ_ATTEMPT_COUNT {
            match self.try_read_bytes(page_number) {
                Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => {}
                result => return result.ok(),
            }
        }
        self.lock_failed_pages().insert(page_number);
        None
    }

    fn try_read_bytes(&self, page_number: u32) -> io::Result<Vec<u8>> {
        let version = (self.find_version(page_number)).ok_or(io::ErrorKind::UnexpectedEof)?;
        let (file, offset) = match version.wal_offset {
            Some(offset) => (&self.wal_file, offset),
            None => (
                &self.database_file,
                self.get_page_offset(version.page_number),
            ),
        };
        let file = file.as_ref().ok_or(io::ErrorKind::UnexpectedEof)?;
        let (mut file, mut bytes) = (
            file.lock().unwrap_or_else(PoisonError::into_inner),
            vec![0; self.page_bytes],
        );
        file.seek(SeekFrom::Start(offset))?;
        file.read_exact(&mut bytes).map(|()| bytes)
    }

    /// A free page has no rows, because `secure_delete` overwrites it with zeros.
    fn read_page(&self, page_number: u32) -> Option<Page> {
        let bytes = self.read_bytes(page_number)?;
        let header = bytes.get(
            if page_number == 1 {
                DATABASE_HEADER_BYTES
            } else {
                0
            }..,
        )?;
        // An overflow page, whose content a peer can choose, starts with a page number.
        if u32::from_be_bytes(*header.first_chunk()?) <= self.page_count {
            return None;
        }
        let (page_type, header_bytes) = match header[0] {
            page_type @ (TABLE_LEAF_TYPE | INDEX_LEAF_TYPE) => (page_type, 8),
            page_type @ INDEX_INTERIOR_TYPE => (page_type, 12),
            _ => return None,
        };
        let cell_count = u16::from_be_bytes(*header[3..].first_chunk()?);
        let cell_offsets = (header.get(header_bytes..)?.as_chunks().0.iter())
            .take(cell_count.into())
            .map(|offset| u16::from_be_bytes(*offset))
            .collect();
        Some(Page {
            number: page_number,
            bytes,
            page_type,
            cell_offsets,
        })
    }

    fn decode_cell(&self, page: &Page, offset: u16) -> Option<Cell> {
        self.locate_cell(page, offset, &mut drop)
    }

    /// Decodes a cell, and passes each element of its [`RecordRanges`] to `visit_range`.
    fn locate_cell(
        &self,
        page: &Page,
        offset: u16,
        visit_range: &mut impl FnMut(Range<u64>),
    ) -> Option<Cell> {
        let mut bytes = page.bytes.get(offset.into()..)?;
        if page.page_type == INDEX_INTERIOR_TYPE {
            bytes.split_off(..size_of::<u32>())?;
        }
        let payload_bytes = usize::try_from(read_varint(&mut bytes)?).ok()?;
        let (row_id, local_bytes_max) = match page.page_type {
            TABLE_LEAF_TYPE => (
                Some(read_varint(&mut bytes)?.cast_signed()),
                self.page_bytes - 35,
            ),
            _ => (None, (self.page_bytes - 12) * 64 / 255 - 23),
        };
        let start = self.get_page_offset(page.number) + (self.page_bytes - bytes.len()) as u64;
        let columns = if payload_bytes <= local_bytes_max {
            visit_range(start..start + payload_bytes as u64);
            decode_record(bytes.get(..payload_bytes)?)
        } else {
            let cell = (start, bytes);
            decode_record(&self.read_long_payload(
                cell,
                payload_bytes,
                local_bytes_max,
                visit_range,
            )?)
        }?;
        Some(Cell { row_id, columns })
    }

    /// Joins the start of a payload in `cell`, which is at `start` in the database, with its overflow pages.
    fn read_long_payload(
        &self,
        (start, mut cell): (u64, &[u8]),
        payload_bytes: usize,
        local_bytes_max: usize,
        visit_range: &mut impl FnMut(Range<u64>),
    ) -> Option<Vec<u8>> {
        if payload_bytes as u64 > self.get_database_bytes().min(PAYLOAD_BYTES_MAX) {
            return None;
        }
        let local_bytes_min = (self.page_bytes - 12) * 32 / 255 - 23;
        let local_bytes =
            Some(local_bytes_min + (payload_bytes - local_bytes_min) % (self.page_bytes - 4))
                .filter(|byte_count| *byte_count <= local_bytes_max)
                .unwrap_or(local_bytes_min);
        let mut payload = cell.split_off(..local_bytes)?.to_vec();
        visit_range(start..start + local_bytes as u64);
        let mut page_number = *cell.first_chunk()?;
        while payload.len() < payload_bytes {
            let bytes = self.read_bytes(u32::from_be_bytes(page_number))?;
            let (next_number, content) = bytes.split_first_chunk()?;
            let start =
                self.get_page_offset(u32::from_be_bytes(page_number)) + next_number.len() as u64;
            let byte_count = content.len().min(payload_bytes - payload.len());
            visit_range(start..start + byte_count as u64);
            page_number = *next_number;
            payload.extend(&content[..byte_count]);
        }
        Some(payload)
    }
}

/// Reads SQLite's big-endian varint, whose ninth byte has 8 bits.
fn read_varint(bytes: &mut &[u8]) -> Option<u64> {
    let mut value = 0;
    for _ in 0..8 {
        let byte = bytes.split_off_first()?;
        value = value << 7 | u64::from(byte & 0x7f);
        if byte & 0x80 == 0 {
            return Some(value);
        }
    }
    Some(value << 8 | u64::from(*bytes.split_off_first()?))
}

/// Returns `None` for a floating-point column, which no table has.
fn decode_record(payload: &[u8]) -> Option<Vec<Value>> {
    let header_bytes = usize::try_from(read_varint(&mut &*payload)?).ok()?;
    let (mut header, mut body) = payload.split_at_checked(header_bytes)?;
    read_varint(&mut header)?;
    let mut columns = Vec::new();
    while !header.is_empty() {
        columns.push(match usize::try_from(read_varint(&mut header)?).ok()? {
            0 => Value::Null,
            serial_type @ 1..=6 => {
                let bytes = body.split_off(..[1, 2, 3, 4, 6, 8][serial_type - 1])?;
                let sign = i64::from(bytes[0].cast_signed() >> 7);
                Value::Integer(
                    bytes
                        .iter()
                        .fold(sign, |value, byte| value << 8 | i64::from(*byte)),
                )
            }
            8 => Value::Integer(0),
            9 => Value::Integer(1),
            serial_type @ 12.. => {
                let bytes = body.split_off(..(serial_type - 12) / 2)?.to_vec();
                match serial_type % 2 {
                    0 => Value::Blob(bytes),
                    _ => Value::Text(String::from_utf8_lossy(&bytes).into()),
                }
            }
            _ => return None,
        });
    }
    Some(columns)
}

#[cfg(test)]
mod tests {
    use std::io::Cursor;

    use rand::SeedableRng;
    use shardfeed_core::SeededRng;

    use super::*;
    use crate::Store;

    #[test]
    fn cells_without_a_checksum_do_not_decide_the_page_size() {
        const CELL_COUNT: u16 = 900;
        const CELL_OFFSET: u16 = 2040;
        let directory = tempfile::tempdir().unwrap();
        let mut store =
            Store::open_for_relay(directory.path(), &mut SeededRng::seed_from_u64(1)).unwrap();
        store.put_encoded_value("test", b"key", &[2]).unwrap();
        store.commit().unwrap();
        drop(store);
        // The second half of a further page looks like a smaller page with many cells.
        let mut half_page = vec![INDEX_LEAF_TYPE, 0, 0];
        half_page.extend(CELL_COUNT.to_be_bytes().into_iter().chain([0; 3]));
        half_page.extend(CELL_OFFSET.to_be_bytes().repeat(CELL_COUNT.into()));
        half_page.resize(CELL_OFFSET.into(), 0);
        half_page.extend([2, 2, 8, 0, 0, 0, 0, 0]);
        let mut content = std::fs::read(directory.path().join(DATABASE_FILE_NAME)).unwrap();
        content.extend([vec![0; half_page.len()], half_page].concat());
        for damaged_bytes in [0, DATABASE_HEADER_BYTES] {
            content[..damaged_bytes].fill(0);
            let file = Some(Cursor::new(content.clone()));
            let reader = PageReader::from_files(file, None, &Wal::default()).unwrap();
            assert_eq!(reader.page_bytes as u64, RELAY_PAGE_BYTES);
        }
    }
}
