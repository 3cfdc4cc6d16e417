//! The migrations from schema versions 1 to 4.
//!
//! One transaction changes the tables and sets the version, so a failure leaves a store that the
//! earlier release opens. After version 1, further ones delete the old indexes and build the
//! timeline, so the WAL stays small. The store works without those. The table `timeline_v1` exists
//! until the last of them, so the next start continues after an interruption or a full disk. The
//! term index is then built in the background.

mod ranges;

use shardfeed_core::UserId;

use crate::open::{CHECKED_ON_OPEN_BYTES_MAX, SCHEMA_VERSION};
use crate::{Store, StoreError, UserList};

crate::define_tables! {
    /// The result of [`Store::take_migrated_blocks`].
    const MIGRATED_BLOCKS: Table<(), Vec<UserId>> = ("volatile/migrated blocks", Derived, User);
}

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

const ADDITIONS: &str = include_str!("additions.sql");

/// A table of an index that version 2 replaces.
struct OldTable {
    name: &'static str,
    key_columns: &'static str,
    /// Selects the rows to delete.
    condition: &'static str,
    /// The number of rows in about 4 MB.
    slice_row_count: u64,
}

const TERM_DATA: OldTable = OldTable {
    name: "entry_terms_data",
    key_columns: "id",
    // FTS5 needs the other rows to drop the table.
    condition: "id > 10",
    slice_row_count: 1_000,
};
const TERM_SIZES: OldTable = OldTable {
    name: "entry_terms_docsize",
    key_columns: "id",
    condition: "1",
    slice_row_count: 200_000,
};
const TIMELINE: OldTable = OldTable {
    name: "timeline_v1",
    key_columns: "feed, order_ms, position",
    ..TERM_SIZES
};

/// The number of entries that one transaction adds to the timeline.
const SLICE_ENTRY_COUNT: usize = 65_536;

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
        let version = self.database.query_value("PRAGMA user_version", [])?;
        match version.map(i32::cast_unsigned) {
            Some(version @ 1..SCHEMA_VERSION) => self.migrate_from_version(version)?,
            Some(SCHEMA_VERSION) => self.database.connection.execute_batch(ADDITIONS)?,
            _ => return Ok(()),
        }
        let sql = "SELECT 1 FROM sqlite_schema WHERE name = 'timeline_v1'";
        if self.database.query_value(sql, [])? != Some(true) {
            return Ok(());
        }
        match self.replace_version_1_indexes() {
            Err(StoreError::DiskFull) => {
                tracing::warn!(
                    "the disk is full; the next start deletes the rest of the old indexes"
                );
                self.rollback()?;
            }
            result => result?,
        }
        // The old term index held fragments of deleted entries.
        self.needs_checkpoint = true;
        self.run_pending_checkpoint();
        Ok(())
    }

    fn migrate_from_version(&mut self, version: u32) -> Result<(), StoreError> {
        self.check_before_migration()?;
        tracing::info!("migrating the store to version {SCHEMA_VERSION}");
        self.execute_script(ADDITIONS)?;
        if version < 2 {
            self.execute_script(ADD_COLUMNS)?;
            self.execute_script(include_str!("indexes.sql"))?;
        }
        match version {
            ..3 => self.migrate_to_version_3()?,
            _ => self.reload_state()?,
        }
        if version < 4 {
            self.copy_user_lists()?;
            self.mark_terms_outdated()?;
            self.settle_stored_forks()?;
            self.restore_root_fork_flags()?;
        }
        self.execute_script(&format!("PRAGMA user_version = {SCHEMA_VERSION}"))?;
        self.write_version_copy()?;
        self.commit().map(drop)
    }

    fn migrate_to_version_3(&mut self) -> Result<(), StoreError> {
        let partial_logs = self.list_partial_logs()?;
        self.execute_script(include_str!("migration_3.sql"))?;
        self.reload_state()?;
        for key in partial_logs {
            if let Some(mut log) = self.get_log_by_key(key)? {
                self.convert_ranges(&mut log)?;
            }
        }
        Ok(())
    }

    /// Up to version 3, the lists were only in the table `authors`.
    fn copy_user_lists(&mut self) -> Result<(), StoreError> {
        for list in UserList::ALL {
            for user_id in self.list_users(list)? {
                self.set_listed(list, &user_id, true)?;
            }
        }
        let blocked_ids = self.list_users(UserList::Blocked)?;
        if !blocked_ids.is_empty() {
            self.put_row(MIGRATED_BLOCKS, &(), &blocked_ids)?;
        }
        Ok(())
    }

    /// Returns, once, the users who were blocked before version 4. Each needs a call of
    /// [`Store::record_block_position`].
    pub fn take_migrated_blocks(&mut self) -> Result<Vec<UserId>, StoreError> {
        let Some(user_ids) = self.get_row(MIGRATED_BLOCKS, &())? else {
            return Ok(Vec::new());
        };
        self.delete_row(MIGRATED_BLOCKS, &())?;
        Ok(user_ids)
    }

    fn replace_version_1_indexes(&mut self) -> Result<(), StoreError> {
        self.reload_state()?;
        self.raise_group_activity()?;
        self.commit()?;
        self.delete_old_rows("step 1 of 4", TERM_DATA)?;
        self.delete_old_rows("step 2 of 4", TERM_SIZES)?;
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
        self.delete_old_rows("step 4 of 4", TIMELINE)?;
        self.execute_script("DROP TABLE entry_terms; DROP TABLE timeline_v1;")?;
        self.database.commit()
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

    /// Deletes the rows of `table` in slices, which shrink until the WAL has room for one.
    fn delete_old_rows(&mut self, step: &'static str, table: OldTable) -> Result<(), StoreError> {
        let OldTable {
            name,
            key_columns,
            condition,
            mut slice_row_count,
        } = table;
        let sql = format!(
            "DELETE FROM {name} WHERE ({key_columns}) IN
                 (SELECT {key_columns} FROM {name} WHERE {condition} LIMIT ?)"
        );
        let total_count =
            (self.database).query_value(&format!("SELECT count(*) FROM {name}"), [])?;
        let (mut progress, mut done_count) = (Progress { step, percent: 0 }, 0);
        loop {
            let result = self.database.execute(&sql, [slice_row_count]);
            match result.and_then(|row_count| self.database.commit().map(|()| row_count)) {
                Ok(0) => return Ok(()),
                Ok(row_count) => done_count += row_count as u64,
                Err(StoreError::DiskFull) if slice_row_count > 1 => {
                    self.database.rollback()?;
                    slice_row_count /= 2;
                }
                Err(error) => return Err(error),
            }
            progress.report_count(done_count, total_count.unwrap_or(0));
            self.needs_checkpoint = true;
            self.run_pending_checkpoint();
        }
    }

    /// Runs `statements` in the implicit transaction.
    fn execute_script(&self, statements: &str) -> Result<(), StoreError> {
        self.database.begin_transaction()?;
        Ok(self.database.connection.execute_batch(statements)?)
    }
}
