//! The SQLite connection: cached statements, the implicit transaction and failure tracking.

use std::cell::{Cell, RefCell};
use std::fs::File;
use std::io::Cursor;
use std::ops::ControlFlow;
use std::path::PathBuf;

use rusqlite::{Connection, ErrorCode, Params, Row};

use crate::directory::WAL_FILE_NAME;
use crate::open::read_page_size;
use crate::recovery::DAMAGED_DIRECTORY_NAME;
use crate::wal::{WalMark, compute_wal_length, create_wal_mark, discard_wal_commits};
use crate::{HostFiles, StoreError};

/// The largest integer that SQLite stores.
pub(crate) const INTEGER_MAX: u64 = i64::MAX as u64;

pub(crate) struct Database {
    pub(crate) connection: Connection,
    pub(crate) read_row_count: Cell<usize>,
    /// The first failed statement since the last rollback. SQLite may roll back a
    /// transaction by itself after a failure, so every later write and the commit must fail too.
    failure: RefCell<Option<StoreError>>,
    /// The pages in use since the last transaction, and the connection's count of changes at that time.
    used_pages: Cell<Option<(u64, u64)>>,
    /// The data directory of a database in a file.
    pub(crate) directory: Option<PathBuf>,
    /// The files of a hosted database.
    pub(crate) host: Option<HostFiles>,
    /// Whether each commit of a transaction fails with [`StoreError::DiskFull`].
    #[cfg(feature = "testing")]
    pub(crate) is_wal_full: bool,
}

impl Database {
    pub(crate) fn new(connection: Connection, directory: Option<PathBuf>) -> Self {
        connection.set_prepared_statement_cache_capacity(96);
        Self {
            connection,
            read_row_count: Cell::new(0),
            failure: RefCell::new(None),
            used_pages: Cell::new(None),
            directory,
            host: None,
            #[cfg(feature = "testing")]
            is_wal_full: false,
        }
    }

    pub(crate) fn is_in_transaction(&self) -> bool {
        !self.connection.is_autocommit()
    }

    /// Counts the pages in use. Every step of a node asks, and SQLite compiles a pragma for each run.
    pub(crate) fn count_used_pages(&self) -> Result<u64, StoreError> {
        let change_count = self.connection.total_changes();
        if let Some((page_count, _)) =
            (self.used_pages.get()).filter(|(_, count)| *count == change_count)
        {
            return Ok(page_count);
        }
        let read_count = |sql| (self.query_value::<u64>(sql, [])).map(Option::unwrap_or_default);
        let page_count =
            read_count("PRAGMA page_count")?.saturating_sub(read_count("PRAGMA freelist_count")?);
        (self.used_pages).set((!self.is_in_transaction()).then_some((page_count, change_count)));
        Ok(page_count)
    }

    pub(crate) fn check_failure(&self) -> Result<(), StoreError> {
        self.failure.borrow().clone().map_or(Ok(()), Err)
    }

    pub(crate) fn record_failure(&self, error: &StoreError) {
        if let (StoreError::Damaged(_), Some(directory)) = (error, &self.directory) {
            // The next open rebuilds the store. If this fails, the next read of the damaged row tries again.
            std::fs::create_dir(directory.join(DAMAGED_DIRECTORY_NAME)).ok();
        }
        self.failure
            .borrow_mut()
            .get_or_insert_with(|| error.clone());
    }

    /// Records damage that was found outside a statement, and returns its error.
    pub(crate) fn report_damage(&self, reason: &str) -> StoreError {
        let error = StoreError::Damaged(reason.into());
        self.record_failure(&error);
        error
    }

    /// Runs a write in the implicit transaction and returns the number of changed rows.
    pub(crate) fn execute(&self, sql: &str, parameters: impl Params) -> Result<usize, StoreError> {
        self.begin_transaction()?;
        self.execute_statement(sql, parameters)
    }

    /// Starts the implicit transaction unless it is open.
    pub(crate) fn begin_transaction(&self) -> Result<(), StoreError> {
        self.check_failure()?;
        if !self.is_in_transaction() {
            self.used_pages.take();
            self.execute_statement("BEGIN", [])?;
        }
        Ok(())
    }

    fn execute_statement(&self, sql: &str, parameters: impl Params) -> Result<usize, StoreError> {
        self.connection
            .prepare_cached(sql)
            .and_then(|mut statement| statement.execute(parameters))
            .map_err(StoreError::from)
            .inspect_err(|error| self.record_failure(error))
    }

    pub(crate) fn commit(&self) -> Result<(), StoreError> {
        self.check_failure()?;
        if self.is_in_transaction() {
            #[cfg(feature = "testing")]
            if self.is_wal_full {
                self.record_failure(&StoreError::DiskFull);
                return Err(StoreError::DiskFull);
            }
            let result = (self.connection.prepare_cached("COMMIT"))
                .and_then(|mut statement| statement.execute([]));
            if let Err(error) = result {
                // A write that finds no space leaves the commit frame incomplete, except in a
                // host's file system, where SQLite pads the WAL after that frame.
                if error.sqlite_error_code() == Some(ErrorCode::SystemIoFailure)
                    || self.directory.is_none()
                {
                    self.discard_failed_commit();
                }
                let error = error.into();
                self.record_failure(&error);
                return Err(error);
            }
        }
        Ok(())
    }

    /// Removes the frames of a commit whose fsync failed, which the next start would recover.
    ///
    /// # Panics
    /// If they remain. The caller must then not report that nothing was saved.
    fn discard_failed_commit(&self) {
        if let Some(directory) = &self.directory {
            self.rollback()
                .and_then(|()| {
                    let page_bytes = read_page_size(&self.connection)?;
                    discard_wal_commits(directory, self.read_wal_length()?, page_bytes)
                })
                .expect("the frames of a failed commit can be removed from the WAL");
        } else if self.rollback().is_ok() {
            // This write fails only beyond its frame, or if the failed commit wrote no whole frame.
            drop(self.overwrite_next_frame());
        }
    }

    /// Commits the unchanged first page, which invalidates the checksums of all later frames.
    fn overwrite_next_frame(&self) -> rusqlite::Result<()> {
        let version: i64 =
            (self.connection).query_row("PRAGMA user_version", [], |row| row.get(0))?;
        (self.connection).execute_batch(&format!("PRAGMA user_version = {version}"))
    }

    /// Returns the length in bytes of the committed part of the WAL. No transaction may be open.
    pub(crate) fn read_wal_length(&self) -> Result<u64, StoreError> {
        let read_column =
            |sql, index: usize| self.connection.query_row(sql, [], |row| row.get(index));
        Ok(compute_wal_length(
            read_column("PRAGMA wal_checkpoint(NOOP)", 1)?,
            read_column("PRAGMA page_size", 0)?,
        ))
    }

    /// Returns the mark of the commit that ends at `length` in the WAL.
    pub(crate) fn read_wal_mark(&self, length: u64) -> Option<WalMark> {
        match &self.directory {
            Some(path) => create_wal_mark(length, || File::open(path.join(WAL_FILE_NAME)).ok()),
            None => create_wal_mark(length, || Some(Cursor::new((self.host?.read_wal_header)()))),
        }
    }

    pub(crate) fn rollback(&self) -> Result<(), StoreError> {
        if self.is_in_transaction() {
            self.execute_statement("ROLLBACK", [])?;
        }
        self.clear_failure();
        Ok(())
    }

    /// Allows writes again after a failure that did not affect the transaction.
    pub(crate) fn clear_failure(&self) {
        self.failure.take();
    }

    /// Calls `visit` with each row of a query until it breaks.
    pub(crate) fn visit_rows(
        &self,
        sql: &str,
        parameters: impl Params,
        mut visit: impl FnMut(&Row<'_>) -> Result<ControlFlow<()>, StoreError>,
    ) -> Result<(), StoreError> {
        let run_query = || {
            let mut statement = self.connection.prepare_cached(sql)?;
            let mut rows = statement.query(parameters)?;
            while let Some(row) = rows.next()? {
                self.read_row_count.update(|count| count.wrapping_add(1));
                if visit(row)?.is_break() {
                    break;
                }
            }
            Ok(())
        };
        run_query().inspect_err(|error| self.record_failure(error))
    }

    pub(crate) fn query_rows<T>(
        &self,
        sql: &str,
        parameters: impl Params,
        mut decode: impl FnMut(&Row<'_>) -> Result<T, StoreError>,
    ) -> Result<Vec<T>, StoreError> {
        let mut values = Vec::new();
        self.visit_rows(sql, parameters, |row| {
            values.push(decode(row)?);
            Ok(ControlFlow::Continue(()))
        })?;
        Ok(values)
    }

    pub(crate) fn query_row<T>(
        &self,
        sql: &str,
        parameters: impl Params,
        mut decode: impl FnMut(&Row<'_>) -> Result<T, StoreError>,
    ) -> Result<Option<T>, StoreError> {
        let mut value = None;
        self.visit_rows(sql, parameters, |row| {
            value = Some(decode(row)?);
            Ok(ControlFlow::Break(()))
        })?;
        Ok(value)
    }

    /// Returns the first column of the first row, or `None` if there is no row or it is NULL.
    pub(crate) fn query_value<T: rusqlite::types::FromSql>(
        &self,
        sql: &str,
        parameters: impl Params,
    ) -> Result<Option<T>, StoreError> {
        Ok(self
            .query_row(sql, parameters, |row| Ok(row.get(0)?))?
            .flatten())
    }
}

/// Computes a row's CRC-32. SQLite checks the structure of its pages, but not their content.
pub(crate) fn compute_checksum(fields: &[&[u8]]) -> i32 {
    let mut hasher = crc32fast::Hasher::new();
    fields.iter().for_each(|field| hasher.update(field));
    hasher.finalize().cast_signed()
}

pub(crate) fn verify_checksum(table: &str, stored: i32, computed: i32) -> Result<(), StoreError> {
    if stored == computed {
        return Ok(());
    }
    Err(StoreError::Damaged(format!("checksum mismatch in {table}")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_used_pages_are_read_again_only_after_a_write() {
        let database = Database::new(Connection::open_in_memory().unwrap(), None);
        let insert_row = || database.execute("INSERT INTO t VALUES (zeroblob(100000))", []);
        database.execute("CREATE TABLE t (value)", []).unwrap();
        database.commit().unwrap();
        let page_count = database.count_used_pages().unwrap();
        let row_count = database.read_row_count.get();
        assert_eq!(database.count_used_pages().unwrap(), page_count);
        assert_eq!(database.read_row_count.get(), row_count);

        insert_row().unwrap();
        assert!(database.count_used_pages().unwrap() > page_count);
        database.rollback().unwrap();
        assert_eq!(database.count_used_pages().unwrap(), page_count);
        insert_row().unwrap();
        database.commit().unwrap();
        assert!(database.count_used_pages().unwrap() > page_count);
    }
}
