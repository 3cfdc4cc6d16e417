//! The full check of a store.

use std::ops::ControlFlow;

use rusqlite::{Connection, Row};

use crate::attributes::decode_checked;
use crate::database::Database;
use crate::entries::decode_entry;
use crate::log_row::{SELECT_LOGS, decode_log};
use crate::open::SCHEMA;
use crate::{LogKey, Store, StoreError, UserList};

impl Store {
    /// Reads the whole database and checks its structure, indexes and checksums.
    pub fn check_integrity(&self) -> Result<(), StoreError> {
        self.check_pages()?;
        self.check_rows(SELECT_LOGS, |row| {
            let log = decode_log(row)?;
            match self.identify_log(log.topic, &self.get_certificate(log.key)?)? {
                Some(identity) if !identity.matches_row(&log) => Err(StoreError::Damaged(
                    "a row of logs differs from its certificate".into(),
                )),
                _ => Ok(()),
            }
        })?;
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
        self.check_completeness()?;
        self.check_timeline()?;
        self.check_term_index()?;
        Ok(self.database.connection.release_memory()?)
    }

    /// Checks SQLite's pages and indexes.
    pub(crate) fn check_pages(&self) -> Result<(), StoreError> {
        self.check_rows("PRAGMA integrity_check(1)", |row| {
            match row.get::<_, String>(0)? {
                report if report == "ok" => Ok(()),
                report => Err(StoreError::Damaged(report)),
            }
        })
    }

    /// Finds missing rows, which have no checksum that could fail.
    fn check_completeness(&self) -> Result<(), StoreError> {
        for (sql, reason) in [
            (
                "SELECT 1 FROM logs WHERE kind <= 4 AND sequence !=
                     (SELECT count(*) FROM entries WHERE log = logs.key
                      AND entries.sequence BETWEEN 1 AND logs.sequence)",
                "a log lacks entries",
            ),
            (
                "SELECT 1 FROM logs WHERE kind BETWEEN 1 AND 5
                     AND key NOT IN (SELECT log FROM certificates)",
                "a log has no certificate",
            ),
            (
                "SELECT 1 FROM logs WHERE author NOT IN (SELECT key FROM authors)
                     OR key >> 32 NOT IN (SELECT key FROM topics)",
                "a log has no author or topic row",
            ),
            (
                "SELECT 1 FROM (SELECT DISTINCT log FROM entries)
                 WHERE log NOT IN (SELECT key FROM logs) AND log NOT IN (SELECT key FROM removed_logs)",
                "an entry has no log row",
            ),
        ] {
            self.check_rows(sql, |_| Err::<(), _>(StoreError::Damaged(reason.into())))?;
        }
        for list in UserList::ALL {
            if self.list_users(list)? != self.list_copied_users(list)? {
                return Err((self.database).report_damage("a user list differs from its copy"));
            }
        }
        Ok(())
    }

    /// Compares the columns with those of a new database. The schema's text has no checksum.
    /// The indexes of version 1 may remain.
    pub(crate) fn check_schema(&self) -> Result<(), StoreError> {
        let sql = "SELECT hex(group_concat(tables.name || columns.name || columns.type
                 ORDER BY tables.name, cid))
             FROM sqlite_schema AS tables, pragma_table_info(tables.name) AS columns
             WHERE tables.name NOT GLOB 'entry_terms*' AND tables.name != 'timeline_v1'";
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

    pub(crate) fn check_rows<T>(
        &self,
        sql: &str,
        decode: impl Fn(&Row<'_>) -> Result<T, StoreError>,
    ) -> Result<(), StoreError> {
        self.database.visit_rows(sql, [], |row| {
            decode(row).map(|_| ControlFlow::Continue(()))
        })
    }
}
