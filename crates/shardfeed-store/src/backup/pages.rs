//! The database file as it was when a snapshot was taken. The unread pages that a checkpoint will
//! change or truncate are first copied into memory.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::ops::Range;
use std::sync::Arc;

use crate::wal::{Wal, WalState};

const SAVED_BYTES_MAX: usize = 64 << 20;

#[derive(Debug)]
pub(super) struct SnapshotPages {
    file: Arc<File>,
    pub(super) unread_range: Range<u64>,
    /// The original content of pages, by file offset.
    saved_pages: BTreeMap<u64, Vec<u8>>,
}

impl SnapshotPages {
    pub(super) fn new(file: Arc<File>) -> io::Result<Self> {
        Ok(Self {
            unread_range: 0..file.metadata()?.len(),
            file,
            saved_pages: BTreeMap::new(),
        })
    }

    /// Prepares for a checkpoint of `wal`, and returns whether that may run.
    pub(super) fn save_pages(&mut self, wal: &Wal) -> io::Result<bool> {
        let (WalState::Intact, Some(page_count)) = (wal.state, wal.get_page_count()) else {
            return Ok(false);
        };
        let (page_bytes, Range { start, end }) = (wal.page_bytes as u64, self.unread_range.clone());
        let offsets: BTreeSet<u64> = (wal.list_page_offsets().into_keys())
            .map(|page_number| u64::from(page_number - 1) * page_bytes)
            .chain((u64::from(page_count) * page_bytes..end).step_by(wal.page_bytes))
            .filter(|offset| offset + page_bytes > start && *offset < end)
            .filter(|offset| !self.saved_pages.contains_key(offset))
            .collect();
        if self.saved_pages.len() + offsets.len() > SAVED_BYTES_MAX / wal.page_bytes {
            return Ok(false);
        }
        for offset in offsets {
            let mut page = vec![0; wal.page_bytes];
            self.read_file(offset, &mut page)?;
            self.saved_pages.insert(offset, page);
        }
        Ok(true)
    }

    fn read_file(&mut self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.seek(SeekFrom::Start(offset))?;
        self.file.read_exact(buffer)
    }
}

impl Read for SnapshotPages {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Range { start, end } = self.unread_range;
        let byte_count = match self.saved_pages.first_entry() {
            Some(page) if *page.key() <= start => {
                let mut unread_bytes = &page.get()[(start - page.key()) as usize..];
                let byte_count = unread_bytes.read(buffer)?;
                if unread_bytes.is_empty() {
                    page.remove();
                }
                byte_count
            }
            next_page => {
                let end = next_page.map_or(end, |page| *page.key());
                let byte_count = (end - start).min(buffer.len() as u64) as usize;
                self.read_file(start, &mut buffer[..byte_count])?;
                byte_count
            }
        };
        self.unread_range.start += byte_count as u64;
        Ok(byte_count)
    }
}
