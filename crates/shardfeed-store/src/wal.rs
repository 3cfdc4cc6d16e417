//! The write-ahead log as a file. <https://www.sqlite.org/fileformat2.html#walformat> has its format.
//!
//! SQLite takes the first invalid frame for the end of the log, and a valid commit frame for a
//! commit. Neither holds after damage or a failed fsync.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, BufReader, Read};
use std::path::Path;

use crate::directory::{WAL_FILE_NAME, change_file_identity, open_private_file, sync_directory};
use crate::recovery::CommitRecord;
use crate::{DATABASE_FILE_NAME, StoreError};

const HEADER_BYTES: usize = 32;
const FRAME_HEADER_BYTES: usize = 24;
/// The lowest bit is set if the checksums read big-endian words.
const MAGIC: u32 = 0x377f_0682;
/// Each restart of the log increments its first salt. A frame within this many restarts counts as earlier.
const SALT_AGE_MAX: u32 = 1 << 20;
/// The sector size of a host's file system, to which SQLite pads each commit.
const HOST_SECTOR_BYTES: u64 = 4096;

/// The end of a commit: the salts of the WAL, and its length in bytes.
pub(crate) type WalMark = [u8; 16];

/// What follows the frames that SQLite accepts.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum WalState {
    /// No commit.
    #[default]
    Intact,
    /// One commit that the [`CommitRecord`] does not cover. A crash may have interrupted it, or it was durable and is damaged.
    InvalidLastCommit,
    /// A commit that was complete: another one follows, or the [`CommitRecord`] covers it. Without a
    /// record, any commit may have been confirmed.
    Damaged,
}

struct Frame {
    page_number: u32,
    /// The size of the database in pages if the frame ends a commit, or else 0.
    page_count: u32,
    salts: [u32; 2],
    /// Whether its checksum continues the one stored in the previous frame.
    has_valid_checksum: bool,
    /// Whether it equals the previous frame but for its checksum. In a host's file system SQLite pads
    /// each commit with such copies of its last frame.
    is_padding: bool,
}

/// The frames of a WAL file.
#[derive(Default)]
pub(crate) struct Wal {
    pub(crate) state: WalState,
    pub(crate) page_bytes: usize,
    salts: [u32; 2],
    /// The frames with the current salts up to the last commit to keep, by their index.
    frames: Vec<(u64, Frame)>,
    /// The indexes of the later frames that have one of the current salts.
    dropped_indexes: Vec<u64>,
    /// The size of the database in pages after the last commit to keep.
    page_count: Option<u32>,
}

/// One version of a page.
#[derive(Clone, Copy)]
pub(crate) struct PageVersion {
    pub(crate) page_number: u32,
    /// The offset of its content in the WAL, or `None` for the version in the database file.
    pub(crate) wal_offset: Option<u64>,
}

/// What the damaged commits of a WAL wrote.
#[derive(Default)]
pub(crate) struct DamagedCommits {
    /// The page versions that they replaced, newest first.
    pub(crate) replaced_versions: Vec<PageVersion>,
    /// The WAL offset of the last version of each page that an intact commit wrote.
    pub(crate) intact_offsets: BTreeMap<u32, u64>,
    /// The pages whose last frame has an invalid checksum.
    pub(crate) invalid_pages: BTreeSet<u32>,
    /// Whether they also wrote pages whose numbers are unknown.
    pub(crate) has_lost_frames: bool,
}

impl Wal {
    /// Reads the WAL in `directory`. No connection may be open: if the header is invalid, this opens
    /// and closes the database file, which releases the process's POSIX locks on it.
    pub(crate) fn read_file(directory: &Path) -> io::Result<Self> {
        Self::read_file_with(directory, || read_page_size(directory))
    }

    /// Like [`Wal::read_file`], for an open database with pages of `page_bytes` that is not written meanwhile.
    pub(crate) fn read_open_file(directory: &Path, page_bytes: u64) -> io::Result<Self> {
        Self::read_file_with(directory, || page_bytes as usize)
    }

    fn read_file_with(directory: &Path, get_page_size: impl FnOnce() -> usize) -> io::Result<Self> {
        match File::open(directory.join(WAL_FILE_NAME)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Self::default()),
            file => {
                let record = CommitRecord::read_file(directory);
                Self::from_reader(file?, get_page_size, record.as_ref())
            }
        }
    }

    /// `get_page_size` is called if the header is invalid.
    pub(crate) fn from_reader(
        reader: impl Read,
        get_page_size: impl FnOnce() -> usize,
        record: Option<&CommitRecord>,
    ) -> io::Result<Self> {
        let (mut reader, mut header) = (BufReader::new(reader), [0; HEADER_BYTES]);
        if !fill_buffer(&mut reader, &mut header)? {
            return Ok(Self::default());
        }
        let [magic, _, page_bytes, _, header_salts @ .., _, _] = decode_words::<8>(&header);
        let mut checksum = decode_words(&header[24..]);
        let has_valid_header = magic & !1 == MAGIC
            && extend_checksum([0; 2], &header[..24], magic != MAGIC) == checksum;
        let (page_bytes, is_big_endian) = match has_valid_header {
            true => (page_bytes as usize, magic != MAGIC),
            false => (get_page_size(), cfg!(target_endian = "big")),
        };
        let (mut frames, mut bytes) = (Vec::new(), vec![0; FRAME_HEADER_BYTES + page_bytes]);
        let mut previous_bytes = bytes.clone();
        while fill_buffer(&mut reader, &mut bytes)? {
            let [page_number, page_count, salts @ ..] = decode_words::<4>(&bytes);
            let expected = [&bytes[..8], &bytes[FRAME_HEADER_BYTES..]]
                .into_iter()
                .fold(checksum, |sums, part| {
                    extend_checksum(sums, part, is_big_endian)
                });
            checksum = decode_words(&bytes[16..]);
            frames.push(Frame {
                page_number,
                page_count,
                salts,
                has_valid_checksum: checksum == expected && page_number > 0,
                is_padding: bytes[..16] == previous_bytes[..16]
                    && bytes[FRAME_HEADER_BYTES..] == previous_bytes[FRAME_HEADER_BYTES..],
            });
            std::mem::swap(&mut bytes, &mut previous_bytes);
        }
        Ok(Self::from_frames(
            frames,
            page_bytes,
            has_valid_header.then_some(header_salts),
            record,
        ))
    }

    /// `header_salts` is `None` if the header is invalid, in which case SQLite accepts no frame.
    fn from_frames(
        mut frames: Vec<Frame>,
        page_bytes: usize,
        header_salts: Option<[u32; 2]>,
        record: Option<&CommitRecord>,
    ) -> Self {
        let first_frame = frames.iter().find(|frame| frame.has_valid_checksum);
        let salts = header_salts
            .or(first_frame.map(|frame| frame.salts))
            .unwrap_or_default();
        let is_valid = |frame: &Frame| frame.has_valid_checksum && frame.salts == salts;
        let valid_count = (frames.iter())
            .take_while(|frame| header_salts.is_some() && is_valid(frame))
            .count();
        // A frame from before the last checkpoint has neither of the salts.
        let lost_commit_count = (frames[valid_count..].iter())
            .filter(|frame| frame.page_count > 0 && !frame.is_padding)
            .filter(|frame| frame.salts[0] == salts[0] || frame.salts[1] == salts[1])
            .count();
        let is_earlier =
            |frame: &Frame| (1..=SALT_AGE_MAX).contains(&salts[0].wrapping_sub(frame.salts[0]));
        let (record_salts, record_length) =
            decode_mark(&record.map(|record| record.mark).unwrap_or_default());
        let synced_count = (1..=frames.len())
            .take_while(|count| {
                record_salts == salts
                    && compute_wal_length(*count as u64, page_bytes as u64) <= record_length
            })
            .count();
        // A file that ends with a commit is consistent, and may be a copy from before the record.
        let is_truncated = record_salts == salts
            && compute_wal_length(frames.len() as u64, page_bytes as u64) < record_length
            && (frames.last()).is_some_and(|frame| is_valid(frame) && frame.page_count == 0);
        // Earlier frames in that range belong to a copy of the file from before the record.
        let has_damaged_synced_frame = is_truncated
            || (frames[..synced_count].iter().skip(valid_count)).any(|frame| !is_earlier(frame));
        // A crash leaves the end of the file or an earlier frame after the start of a commit. Anything else
        // may be the damaged header of the frame that completed it.
        let has_damaged_end = matches!(
            frames.get(valid_count.saturating_sub(1)..=valid_count),
            Some([last, next]) if last.page_count == 0 && !is_earlier(next)
        );
        let state = match lost_commit_count {
            _ if has_damaged_synced_frame => WalState::Damaged,
            0 if has_damaged_end => WalState::InvalidLastCommit,
            0 => WalState::Intact,
            1 if record.is_some() => WalState::InvalidLastCommit,
            _ => WalState::Damaged,
        };
        let mut dropped_indexes = Vec::from_iter(
            (0..)
                .zip(&frames)
                .filter(|(_, frame)| frame.salts[0] == salts[0] || frame.salts[1] == salts[1])
                .map(|(index, _)| index),
        );
        if state != WalState::Damaged {
            frames.truncate(valid_count);
        }
        let last_index = frames
            .iter()
            .rposition(|frame| frame.page_count > 0 && is_valid(frame));
        // The checksum of a commit frame also fails if the header of the previous frame is damaged.
        let unrecorded_index = (frames.iter())
            .rposition(|frame| frame.page_count > 0 && frame.salts == salts)
            .filter(|index| record.is_none() && last_index < Some(*index));
        let (kept_count, page_count) = match (last_index, unrecorded_index) {
            _ if has_damaged_synced_frame && last_index < Some(synced_count - 1) => {
                (synced_count, record.map(|record| record.page_count))
            }
            (_, Some(index)) => {
                // `page_count` is unverified, and each frame adds at most one page.
                let page_count = last_index.map(|valid_index| {
                    let added_count = (index - valid_index) as u32;
                    let count_max = frames[valid_index].page_count.saturating_add(added_count);
                    frames[index].page_count.min(count_max)
                });
                (index + 1, page_count)
            }
            (Some(index), None) => (index + 1, Some(frames[index].page_count)),
            (None, None) => (0, None),
        };
        frames.truncate(kept_count);
        dropped_indexes.retain(|index| *index >= frames.len() as u64);
        Self {
            state,
            dropped_indexes,
            page_count,
            page_bytes,
            salts,
            frames: (0..)
                .zip(frames)
                .filter(|(_, frame)| frame.salts == salts)
                .collect(),
        }
    }

    /// Returns the size of the database in pages, or `None` if the WAL has no commit.
    pub(crate) fn get_page_count(&self) -> Option<u32> {
        self.page_count
    }

    /// Returns the file offsets of the pages with the current salts that follow the last commit to keep.
    pub(crate) fn list_dropped_offsets(&self) -> Vec<u64> {
        (self.dropped_indexes.iter())
            .map(|index| self.compute_page_offset(*index))
            .collect()
    }

    /// Whether `version` is at least as new as `mark`. All are if that is from an earlier WAL.
    pub(crate) fn is_version_after(&self, version: PageVersion, mark: &WalMark) -> bool {
        let (salts, length) = decode_mark(mark);
        salts != self.salts || version.wal_offset > Some(length)
    }

    /// Lists the page versions that damaged commits replaced. They have the earlier rows that the damage
    /// overwrote, or that such a commit moved to a lost page.
    pub(crate) fn inspect_damaged_commits(&self) -> DamagedCommits {
        let (mut commits, mut offsets, mut next_index) =
            (DamagedCommits::default(), BTreeMap::new(), 0);
        let is_commit_end = |(_, frame): &(u64, Frame)| frame.page_count > 0;
        for commit in self.frames.split_inclusive(is_commit_end) {
            let has_all_frames = commit.last().is_some_and(is_commit_end)
                && (commit.iter().zip(next_index..))
                    .all(|((index, frame), expected)| *index == expected && frame.page_number > 0);
            let is_intact =
                has_all_frames && commit.iter().all(|(_, frame)| frame.has_valid_checksum);
            commits.has_lost_frames |= !has_all_frames;
            for (index, frame) in commit.iter().filter(|(_, frame)| frame.page_number > 0) {
                let (page_number, offset) = (frame.page_number, self.compute_page_offset(*index));
                let wal_offset = offsets.insert(page_number, offset);
                if is_intact {
                    commits.intact_offsets.insert(page_number, offset);
                } else {
                    commits.replaced_versions.push(PageVersion {
                        page_number,
                        wal_offset,
                    });
                }
                match frame.has_valid_checksum {
                    true => commits.invalid_pages.remove(&page_number),
                    false => commits.invalid_pages.insert(page_number),
                };
            }
            next_index = commit.last().map_or(next_index, |(index, _)| index + 1);
        }
        commits.replaced_versions.reverse();
        commits
    }

    /// Returns the file offset of the page in the frame with `index`.
    fn compute_page_offset(&self, index: u64) -> u64 {
        compute_wal_length(index, self.page_bytes as u64) + FRAME_HEADER_BYTES as u64
    }

    /// Returns the length in bytes up to the last commit.
    fn compute_length(&self) -> u64 {
        compute_wal_length(self.frames.len() as u64, self.page_bytes as u64)
    }

    /// Returns the file offset of the last version of each page.
    pub(crate) fn list_page_offsets(&self) -> BTreeMap<u32, u64> {
        (self.frames.iter())
            .map(|(index, frame)| (frame.page_number, self.compute_page_offset(*index)))
            .collect()
    }
}

/// Checks the WAL that a killed process left in `directory`, before SQLite reads it.
pub(crate) fn check_wal(directory: &Path) -> Result<(), StoreError> {
    let path = directory.join(WAL_FILE_NAME);
    if !path.exists() {
        return Ok(());
    }
    let wal = crate::recovery::read_wal_past_errors(directory, directory)?;
    match wal.state {
        WalState::Intact => {}
        WalState::Damaged => {
            return Err(StoreError::Damaged(format!(
                "{WAL_FILE_NAME} has an invalid or missing frame in a completed commit"
            )));
        }
        // Peers may have the entries of that commit, so the store counts as restored.
        WalState::InvalidLastCommit => {
            tracing::warn!("the last commit in {WAL_FILE_NAME} is incomplete or damaged");
            change_file_identity(directory)?;
            truncate_wal_file(directory, wal.compute_length())?;
        }
    }
    // A commit that was never synced must be durable before it is read and sent.
    open_private_file(&path)?
        .sync_all()
        .map_err(StoreError::from_io(path))?;
    sync_directory(directory)
}

/// Returns the part of `length`, the end of a commit in a host's WAL, that was synced. SQLite syncs at the
/// sector boundary within the last padding frame.
pub(crate) fn exclude_unsynced_padding(length: u64, page_bytes: u64) -> u64 {
    match length.is_multiple_of(HOST_SECTOR_BYTES) {
        true => length,
        false => length.saturating_sub(FRAME_HEADER_BYTES as u64 + page_bytes),
    }
}

/// Returns the mark of the commit that ends at `length` in the WAL that `open_wal` reads from its start.
/// An empty WAL has no salts.
pub(crate) fn create_wal_mark<R: Read>(
    length: u64,
    open_wal: impl FnOnce() -> Option<R>,
) -> Option<WalMark> {
    let mut header = [0; HEADER_BYTES];
    if length > HEADER_BYTES as u64 {
        open_wal()?.read_exact(&mut header).ok()?;
    }
    [&header[16..24], &length.to_be_bytes()]
        .concat()
        .try_into()
        .ok()
}

/// Returns the salts and the length of `mark`.
pub(crate) fn decode_mark(mark: &WalMark) -> ([u32; 2], u64) {
    let [salts @ .., high_word, low_word] = decode_words::<4>(mark);
    (salts, u64::from(high_word) << 32 | u64::from(low_word))
}

/// Returns the length in bytes of a WAL with `frame_count` frames.
pub(crate) fn compute_wal_length(frame_count: u64, page_bytes: u64) -> u64 {
    HEADER_BYTES as u64 + frame_count * (FRAME_HEADER_BYTES as u64 + page_bytes)
}

/// Ensures that the WAL in `directory` has no commit beyond `byte_count` bytes. On a read-only disk
/// it succeeds if none was written.
pub(crate) fn discard_wal_commits(
    directory: &Path,
    byte_count: u64,
    page_bytes: u64,
) -> Result<(), StoreError> {
    truncate_wal_file(directory, byte_count).or_else(|error| {
        match Wal::read_open_file(directory, page_bytes) {
            Ok(wal) if wal.compute_length() <= byte_count => Ok(()),
            _ => Err(error),
        }
    })
}

/// Shortens the WAL in `directory` to at most `byte_count` bytes.
fn truncate_wal_file(directory: &Path, byte_count: u64) -> Result<(), StoreError> {
    let path = directory.join(WAL_FILE_NAME);
    let file = open_private_file(&path)?;
    (file.metadata())
        .and_then(|metadata| file.set_len(metadata.len().min(byte_count)))
        .map_err(StoreError::from_io(path))?;
    // If the disk still fails, the fsync of the next commit makes the new length durable.
    file.sync_all().ok();
    Ok(())
}

/// Returns the page size in the header of the database in `directory`, or 0 if it has none.
fn read_page_size(directory: &Path) -> usize {
    let mut header = [0; 18];
    File::open(directory.join(DATABASE_FILE_NAME))
        .and_then(|mut file| file.read_exact(&mut header))
        .map_or(0, |()| u16::from_be_bytes([header[16], header[17]]).into())
}

/// Returns `false` if `reader` ends before `buffer` is full.
fn fill_buffer(reader: &mut impl Read, buffer: &mut [u8]) -> io::Result<bool> {
    match reader.read_exact(buffer) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(false),
        result => result.map(|()| true),
    }
}

fn decode_words<const COUNT: usize>(bytes: &[u8]) -> [u32; COUNT] {
    std::array::from_fn(|index| u32::from_be_bytes(bytes.as_chunks().0[index]))
}

fn extend_checksum(mut sums: [u32; 2], bytes: &[u8], is_big_endian: bool) -> [u32; 2] {
    for (index, word) in bytes.as_chunks().0.iter().enumerate() {
        let word = match is_big_endian {
            true => u32::from_be_bytes(*word),
            false => u32::from_le_bytes(*word),
        };
        sums[index % 2] = sums[0].wrapping_add(sums[1]).wrapping_add(word);
    }
    sums
}

#[cfg(test)]
mod tests {
    use super::*;

    const PAGE_BYTES: usize = 512;

    /// Encodes a WAL with a frame for each `(page_number, page_count, fill byte)` of `frames`.
    fn encode_wal(frames: &[(u32, u32, u8)]) -> Vec<u8> {
        let encode_words =
            |words: &[u32]| Vec::from_iter(words.iter().flat_map(|word| word.to_be_bytes()));
        let mut output = encode_words(&[MAGIC, 3_007_000, PAGE_BYTES as u32, 0, 7 << 24, 8]);
        let mut checksum = extend_checksum([0; 2], &output, false);
        output.extend(encode_words(&checksum));
        for &(page_number, page_count, byte) in frames {
            let (header, page) = (
                encode_words(&[page_number, page_count, 7 << 24, 8]),
                [byte; PAGE_BYTES],
            );
            checksum = extend_checksum(checksum, &[&header[..8], &page].concat(), false);
            output.extend([&header[..], &encode_words(&checksum), &page].concat());
        }
        output
    }

    #[test]
    fn zeroed_commit_frame_before_an_intact_commit_is_damage_unless_the_record_precedes_it() {
        let mut bytes = encode_wal(&[(2, 0, 2), (3, 5, 3), (4, 0, 4), (5, 5, 5)]);
        let offset = compute_wal_length(1, PAGE_BYTES as u64) as usize;
        bytes[offset..offset + FRAME_HEADER_BYTES].fill(0);
        for (recorded_frame_count, expected) in [
            (None, WalState::Damaged),
            (Some(4), WalState::Damaged),
            (Some(2), WalState::Damaged),
            (Some(0), WalState::InvalidLastCommit),
        ] {
            let record = recorded_frame_count.map(|frame_count| {
                let length = compute_wal_length(frame_count, PAGE_BYTES as u64);
                let mut record = CommitRecord::default();
                record.mark = create_wal_mark(length, || Some(&bytes[..])).unwrap();
                record
            });
            let wal = Wal::from_reader(&bytes[..], || PAGE_BYTES, record.as_ref()).unwrap();
            assert_eq!(wal.state, expected, "{recorded_frame_count:?}");
        }
    }

    #[test]
    fn padding_of_an_overwritten_commit_is_no_second_commit() {
        for (last_byte, expected) in [(4, WalState::InvalidLastCommit), (5, WalState::Damaged)] {
            let mut bytes = encode_wal(&[(2, 0, 2), (3, 0, 3), (4, 4, 4), (4, 4, last_byte)]);
            let overwrite = encode_wal(&[(1, 4, 1)]);
            bytes[..overwrite.len()].copy_from_slice(&overwrite);
            let wal = Wal::from_reader(&bytes[..], || PAGE_BYTES, Some(&CommitRecord::default()))
                .unwrap();
            assert_eq!(wal.state, expected);
        }
    }
}
