//! The record of each time that the store was opened.

use crate::{Store, StoreError};

/// What opening the store writes. On a full disk it waits for the first commit that succeeds.
pub(crate) struct Start {
    /// A random number.
    pub(crate) id: u64,
    pub(crate) incarnation: u64,
    pub(crate) file_identity: Vec<u8>,
}

impl Store {
    pub(crate) fn flush_start(&self) -> Result<(), StoreError> {
        let Some(start) = &self.pending_start else {
            return Ok(());
        };
        let incarnation = start.incarnation.cast_signed();
        self.database.execute(
            "UPDATE metadata SET open_count = open_count + 1, incarnation = ?, file_identity = ?",
            (incarnation, &start.file_identity),
        )?;
        self.database.execute(
            "INSERT INTO starts (id, incarnation, position) VALUES (?, ?, ?)",
            (start.id.cast_signed(), incarnation, self.committed_position),
        )?;
        Ok(())
    }
}
