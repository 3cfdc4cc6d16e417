//! The record of each time that the store was opened.
//!
//! A restored or rolled back store assigns arrival positions again. These records tell which of the
//! positions in a client's cursor it shares with the store that issued the cursor.

use serde::{Deserialize, Serialize};

use crate::{Store, StoreError};

/// What opening the store writes. On a full disk it waits for the first commit that succeeds.
pub(crate) struct Start {
    /// A random number.
    pub(crate) id: u64,
    pub(crate) incarnation: u64,
    pub(crate) file_identity: Vec<u8>,
}

/// Identifies one start of a store, among all copies of that store.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct StartRecord {
    key: i64,
    id: i64,
    incarnation: i64,
}

impl Store {
    /// Returns the start to which the positions that this store assigns belong.
    pub fn read_last_start(&self) -> Result<Option<StartRecord>, StoreError> {
        self.database.query_row(
            "SELECT key, id, incarnation FROM starts ORDER BY key DESC",
            [],
            |row| {
                let (key, id, incarnation) = row.try_into()?;
                Ok(StartRecord {
                    key,
                    id,
                    incarnation,
                })
            },
        )
    }

    /// Returns the position up to which this store has the arrival order that its original had during
    /// `start`. `None` stands for the time before schema version 4.
    pub fn find_shared_position(&self, start: Option<StartRecord>) -> Result<u64, StoreError> {
        let StartRecord {
            key,
            id,
            incarnation,
        } = start.unwrap_or_default();
        let sql = "SELECT 1 FROM starts WHERE key = ? AND id = ?";
        if start.is_none() || self.database.query_value(sql, (key, id))? == Some(true) {
            let sql = "SELECT position FROM starts WHERE key > ? ORDER BY key";
            return Ok(self
                .database
                .query_value(sql, [key])?
                .unwrap_or(self.committed_position));
        }
        // The original started again after the backup, whose first start renewed the incarnation.
        let sql = "SELECT position FROM starts
                   WHERE key = (SELECT max(key) + 1 FROM starts WHERE incarnation = ?) AND key <= ?";
        Ok(self
            .database
            .query_value(sql, (incarnation, key))?
            .unwrap_or(0))
    }

    pub(crate) fn flush_start(&self) -> Result<(), StoreError> {
        let Some(start) = &self.pending_start else {
            return Ok(());
        };
        self.write_version_copy()?;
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
