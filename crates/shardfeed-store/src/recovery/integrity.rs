//! The full check of a store.

use std::ops::ControlFlow;

use rusqlite::Row;

use crate::entries::decode_entry;
use crate::log_row::{SELECT_LOGS, decode_log};
use crate::records::decode_checked;
use crate::{LogKey, Store, StoreError};

impl Store {
    /// Reads the whole database and checks its structure, indexes and checksums.
    pub fn check_integrity(&self) -> Result<(), StoreError> {
        self.check_rows("PRAGMA integrity_check(1)", |row| {
            match row.get::<_, String>(0)? {
                report if report == "ok" => Ok(()),
                report => Err(StoreError::Damaged(report)),
            }
        })?;
        self.check_rows(SELECT_LOGS, decode_log)?;
        self.check_rows(
            "SELECT sequence, hash, signature, payload, is_erased, checksum, log FROM entries",
            |row| decode_entry(row, LogKey(row.get(6)?)),
        )?;
        self.check_rows("SELECT value, checksum, log FROM certificates", |row| {
            decode_checked(row, &row.get::<_, i64>(2)?.to_le_bytes())
        })?;
        for table in ["records", "key_values", "peer_states"] {
            self.check_rows(
                &format!("SELECT value, checksum, name FROM {table}"),
                |row| decode_checked(row, &row.get::<_, Vec<u8>>(2)?),
            )?;
        }
        Ok(self.database.connection.release_memory()?)
    }

    fn check_rows<T>(
        &self,
        sql: &str,
        decode: impl Fn(&Row<'_>) -> Result<T, StoreError>,
    ) -> Result<(), StoreError> {
        self.database.visit_rows(sql, [], |row| {
            decode(row).map(|_| ControlFlow::Continue(()))
        })
    }
}
