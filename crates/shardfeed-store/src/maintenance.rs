//! Returning space to the file system.

use std::ops::ControlFlow;

use crate::{Store, StoreError};

impl Store {
    /// Shrinks the database file by its free pages, at the next commit.
    pub fn release_free_pages(&mut self) -> Result<(), StoreError> {
        self.needs_checkpoint = true;
        self.database
            .visit_rows("PRAGMA incremental_vacuum", [], |_| {
                Ok(ControlFlow::Continue(()))
            })
    }

    /// Moves the WAL into the database file and truncates it, so that no deleted bytes remain in
    /// either. The commit before it is durable even if this fails.
    pub(crate) fn run_checkpoint(&mut self) {
        if std::mem::take(&mut self.needs_checkpoint)
            && let Err(error) = self
                .database
                .connection
                .execute_batch("PRAGMA wal_checkpoint(TRUNCATE)")
        {
            tracing::warn!(%error, "cannot checkpoint the WAL");
        }
    }
}
