//! The full check of a store.

use std::ops::ControlFlow;

use rusqlite::{Connection, Row};

use crate::database::Database;
use crate::entries::decode_entry;
use crate::log_row::{SELECT_LOGS, decode_log};
use crate::open::SCHEMA;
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
        self.check_values()?;
        for table in ["records", "peer_states"] {
            self.check_rows(
                &format!("SELECT value, checksum, name FROM {table}"),
                |row| decode_checked(row, &row.get::<_, Vec<u8>>(2)?),
            )?;
        }
        Ok(self.database.connection.release_memory()?)
    }

    /// Compares the columns with those of a new database. The schema's text has no checksum.
    pub(crate) fn check_schema(&self) -> Result<(), StoreError> {
        let sql = "SELECT hex(group_concat(tables.name || columns.name || columns.type
                 ORDER BY tables.name, cid))
             FROM sqlite_schema AS tables, pragma_table_info(tables.name) AS columns";
        let reference = Database::new(Connection::open_in_memory()?, None);
        reference.connection.execute_batch(SCHEMA)?;
        if self.database.query_value::<String>(sql, [])? != reference.query_value(sql, [])? {
            return Err(StoreError::Damaged(
                "the columns differ from the schema".into(),
            ));
        }
        Ok(())
    }

    /// Checks that the position counter covers every entry.
    pub(crate) fn check_position(&self) -> Result<(), StoreError> {
        let sql = "SELECT position < (SELECT max(position) FROM entries) FROM metadata";
        match self.database.query_value(sql, [])? {
            Some(true) => Err(StoreError::Damaged(
                "the position counter is too low".into(),
            )),
            _ => Ok(()),
        }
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
