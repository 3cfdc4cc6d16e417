//! A copy of the schema version, which tells a damaged `user_version` from that of a newer release.
//!
//! The header's `application_id` has the copy in its low byte, and the version of SQLite above it.
//! Every write of the header records the writer's version of SQLite, so a change by another program
//! invalidates the copy.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use crate::open::SCHEMA_VERSION;
use crate::{DATABASE_FILE_NAME, Store, StoreError};

/// The first schema version that has the copy.
const COPIED_VERSION_MIN: u32 = 4;
const HEADER_BYTES: usize = 100;
const USER_VERSION_OFFSET: usize = 60;
const APPLICATION_ID_OFFSET: usize = 68;
const SQLITE_VERSION_OFFSET: usize = 96;

impl Store {
    /// Updates the copy in the current transaction. Each transaction that changes `user_version` must call it.
    pub(crate) fn write_version_copy(&self) -> Result<(), StoreError> {
        let sqlite_version = rusqlite::version_number().cast_unsigned();
        let copy = encode_version_copy(sqlite_version, SCHEMA_VERSION).cast_signed();
        if self.database.query_value("PRAGMA application_id", [])? != Some(copy) {
            self.database
                .execute(&format!("PRAGMA application_id = {copy}"), [])?;
        }
        Ok(())
    }
}

/// Fails if the schema version of the database file in `directory` differs from a valid copy of a
/// supported one. No connection to it may be open.
pub(super) fn check_version_copy(directory: &Path) -> Result<(), StoreError> {
    let mut header = [0; HEADER_BYTES];
    let result = File::open(directory.join(DATABASE_FILE_NAME))
        .and_then(|mut file| file.read_exact(&mut header));
    let read_field = |offset: usize| u32::from_be_bytes(header[offset..].as_chunks().0[0]);
    let version = read_field(USER_VERSION_OFFSET);
    let copied_version = (COPIED_VERSION_MIN..=SCHEMA_VERSION).find(|schema_version| {
        read_field(APPLICATION_ID_OFFSET)
            == encode_version_copy(read_field(SQLITE_VERSION_OFFSET), *schema_version)
    });
    match copied_version {
        Some(copied_version) if result.is_ok() && copied_version != version => {
            Err(StoreError::Damaged(format!(
                "the schema version {version} differs from its copy, {copied_version}"
            )))
        }
        _ => Ok(()),
    }
}

fn encode_version_copy(sqlite_version: u32, schema_version: u32) -> u32 {
    sqlite_version << 8 | schema_version
}
