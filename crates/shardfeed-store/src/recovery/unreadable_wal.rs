//! Replaces a write-ahead log with unreadable sectors by a copy that has zeros in their place.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::Path;

use super::pages::READ_FAILURE_TIMEOUT;
use crate::StoreError;
use crate::directory::{WAL_FILE_NAME, change_file_identity, replace_file};
use crate::wal::Wal;

const SECTOR_BYTES: u64 = 4096;

/// Reads the WAL in `wal_directory`, which is `directory` or its damaged store. Sectors that stay
/// unreadable then look damaged.
pub(crate) fn read_wal_past_errors(
    directory: &Path,
    wal_directory: &Path,
) -> Result<Wal, StoreError> {
    let path = wal_directory.join(WAL_FILE_NAME);
    let read_wal = || Wal::read_file(wal_directory).map_err(StoreError::from_io(&path));
    let read_after_timeout = |error| {
        tracing::warn!(%error, "retrying after {READ_FAILURE_TIMEOUT:?}");
        std::thread::sleep(READ_FAILURE_TIMEOUT);
        read_wal()
    };
    read_wal().or_else(read_after_timeout).or_else(|_| {
        let mut file = File::open(&path).map_err(StoreError::from_io(&path))?;
        // The zeros can hide a commit whose entries peers have.
        change_file_identity(directory)?;
        replace_file(wal_directory, WAL_FILE_NAME, |copy| {
            copy_readable_sectors(&mut file, copy)
        })?;
        read_wal()
    })
}

/// Fails if most sectors are unreadable, which a fault of the whole disk causes.
fn copy_readable_sectors(file: &mut File, copy: &mut File) -> io::Result<()> {
    let (file_bytes, mut failure_count) = (file.metadata()?.len(), 0);
    for offset in (0..file_bytes).step_by(SECTOR_BYTES as usize) {
        let mut sector = vec![0; SECTOR_BYTES.min(file_bytes - offset) as usize];
        file.seek(SeekFrom::Start(offset))?;
        if let Err(error) = file.read_exact(&mut sector) {
            failure_count += 1;
            if failure_count > file_bytes.div_ceil(2 * SECTOR_BYTES) {
                return Err(error);
            }
            sector.fill(0);
        }
        copy.write_all(&sector)?;
    }
    Ok(())
}
