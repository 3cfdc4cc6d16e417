//! The migrations from schema versions 1 and 2.
//!
//! One transaction for each version changes the tables and sets the version. After version 1,
//! further ones delete the old indexes and build the timeline, so the WAL stays small. The table
//! `timeline_v1` exists until the last of them, so an interrupted migration continues at the next
//! start. The term index is then built in the background.

mod ranges;

use rusqlite::Connection;

use crate::open::{CHECKED_ON_OPEN_BYTES_MAX, SCHEMA_VERSION};
use crate::{Store, StoreError};

const ADD_COLUMNS: &str = "
    ALTER TABLE logs ADD first_sequence INTEGER;
    ALTER TABLE logs ADD first_sequence_check INTEGER;
    ALTER TABLE logs ADD wants_history INTEGER NOT NULL DEFAULT 0;
    ALTER TABLE logs ADD gap_ms INTEGER;
    ALTER TABLE metadata ADD relation_count INTEGER NOT NULL DEFAULT 0;
    ALTER TABLE metadata ADD horizon_ms INTEGER NOT NULL DEFAULT 0;
    ALTER TABLE timeline RENAME TO timeline_v1;
    UPDATE metadata SET timeline_position = 0, search_position = 0;
";

/// Each deletes about 4 MB of an old index. FTS5 needs its rows up to id 10 to drop the table.
const DELETE_TERM_DATA: &str = "DELETE FROM entry_terms_data WHERE id IN
    (SELECT id FROM entry_terms_data WHERE id > 10 LIMIT 1000)";
const DELETE_TERM_SIZES: &str = "DELETE FROM entry_terms_docsize WHERE id IN
    (SELECT id FROM entry_terms_docsize LIMIT 200000)";
const DELETE_TIMELINE: &str = "DELETE FROM timeline_v1 WHERE (feed, order_ms, position) IN
    (SELECT feed, order_ms, position FROM timeline_v1 LIMIT 200000)";

/// The number of entries that one transaction adds to the timeline.
const SLICE_ENTRY_COUNT: usize = 65_536;

/// Lets the queries of this release read the logs of a damaged database of version 1.
pub(crate) fn emulate_current_schema(connection: &Connection) -> rusqlite::Result<()> {
    if connection.prepare("SELECT 1 FROM removed_logs").is_ok() {
        return Ok(());
    }
    connection.execute_batch(
        "PRAGMA temp_store = MEMORY; CREATE TEMP TABLE removed_logs (key INTEGER PRIMARY KEY)",
    )
}

/// Logs each further percent of one step.
struct Progress {
    step: &'static str,
    percent: u64,
}

impl Progress {
    fn report_count(&mut self, done_count: u64, total_count: u64) {
        let percent = 100 * done_count / total_count.max(1);
        if percent > self.percent {
            self.percent = percent;
            tracing::info!(
                "migrating the store to version {SCHEMA_VERSION}: {}, {percent}%",
                self.step
            );
        }
    }
}

impl Store {
    /// Starts or continues the migration. It does nothing to a new or current database.
    pub(crate) fn migrate_schema(&mut self) -> Result<(), StoreError> {
        match self.database.query_value("PRAGMA user_version", [])? {
            Some(version @ (1 | 2)) => {
                self.check_before_migration()?;
                tracing::info!("migrating the store to version {SCHEMA_VERSION}");
                if version == 1 {
                    self.migrate_to_version_2()?;
                }
                self.migrate_to_version_3()?;
            }
            Some(SCHEMA_VERSION) => {}
            _ => return Ok(()),
        }
        let sql = "SELECT 1 FROM sqlite_schema WHERE name = 'timeline_v1'";
        if self.database.query_value(sql, [])? == Some(true) {
            self.replace_version_1_indexes()?;
        }
        Ok(())
    }

    fn migrate_to_version_2(&mut self) -> Result<(), StoreError> {
        let new_tables = include_str!("indexes.sql");
        self.execute_script(&format!(
            "{ADD_COLUMNS} {new_tables} PRAGMA user_version = 2;"
        ))
    }

    fn migrate_to_version_3(&mut self) -> Result<(), StoreError> {
        let partial_logs = self.list_partial_logs()?;
        self.database.begin_transaction()?;
        let connection = &self.database.connection;
        connection.execute_batch(include_str!("migration_3.sql"))?;
        connection.execute_batch("PRAGMA user_version = 3")?;
        self.reload_state()?;
        for key in partial_logs {
            if let Some(mut log) = self.get_log_by_key(key)? {
                self.convert_ranges(&mut log)?;
            }
        }
        self.commit().map(drop)
    }

    fn replace_version_1_indexes(&mut self) -> Result<(), StoreError> {
        self.reload_state()?;
        self.raise_group_activity()?;
        self.commit()?;
        self.delete_old_rows("step 1 of 4", "entry_terms_data", DELETE_TERM_DATA)?;
        self.delete_old_rows("step 2 of 4", "entry_terms_docsize", DELETE_TERM_SIZES)?;
        // A relay that was never queried has no timeline and needs none.
        if self.database.query_value("SELECT 1 FROM timeline_v1", [])? == Some(true) {
            let mut progress = Progress {
                step: "step 3 of 4",
                percent: 0,
            };
            while self.get_timeline_backlog() > 0 {
                self.update_timeline(SLICE_ENTRY_COUNT)?;
                self.commit()?;
                progress.report_count(self.counters.timeline_position, self.counters.position);
            }
        }
        self.delete_old_rows("step 4 of 4", "timeline_v1", DELETE_TIMELINE)?;
        self.execute_script("DROP TABLE entry_terms; DROP TABLE timeline_v1;")?;
        // The old term index held fragments of deleted entries.
        self.needs_checkpoint = true;
        self.run_pending_checkpoint();
        Ok(())
    }

    /// A damaged file must not be modified before it is salvaged.
    fn check_before_migration(&mut self) -> Result<(), StoreError> {
        self.check_position()?;
        self.check_values()?;
        if self.get_used_bytes()? <= CHECKED_ON_OPEN_BYTES_MAX {
            self.check_pages()?;
        }
        Ok(())
    }

    /// Repeats `delete_sql` until it deletes no more rows of `table`.
    fn delete_old_rows(
        &self,
        step: &'static str,
        table: &str,
        delete_sql: &str,
    ) -> Result<(), StoreError> {
        let total_count = self
            .database
            .query_value(&format!("SELECT count(*) FROM {table}"), [])?;
        let (mut progress, mut done_count) = (Progress { step, percent: 0 }, 0);
        while let row_count @ 1.. = self.database.execute(delete_sql, [])? {
            self.database.commit()?;
            done_count += row_count as u64;
            progress.report_count(done_count, total_count.unwrap_or(0));
        }
        self.database.commit()
    }

    /// Runs `statements` in one transaction.
    fn execute_script(&self, statements: &str) -> Result<(), StoreError> {
        self.database.begin_transaction()?;
        self.database.connection.execute_batch(statements)?;
        self.database.commit()
    }
}
