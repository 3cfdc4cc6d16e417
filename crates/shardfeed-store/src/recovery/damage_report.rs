//! What the store still lacks of a damaged database, in a file of its `damaged-N`.

use std::fs;
use std::io::Write;
use std::path::Path;

use serde::{Deserialize, Serialize};
use shardfeed_core::codec::{decode_value, encode_value};
use shardfeed_core::{LogId, Topic, UserId};

use crate::directory::replace_file;
use crate::{Store, StoreError};

const FILE_NAME: &str = "report";

/// A log that is shorter in the store than it was in the damaged database.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct IncompleteLog {
    /// The topic of the log.
    pub topic: Topic,
    /// The id of the log.
    pub log_id: LogId,
    /// The user who wrote it.
    pub author: UserId,
    /// The sequence of its last entry before the rebuild.
    pub sequence: u64,
}

/// The state of the refill after one rebuild.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DamageReport {
    /// The logs that neither the salvage nor a peer has completed.
    pub incomplete_logs: Vec<IncompleteLog>,
    /// Whether the store has every log and every readable entry of the damaged database.
    pub is_refilled: bool,
}

impl DamageReport {
    /// Reads the report in `damaged_directory`. Without one, the database counts as not refilled.
    pub fn read_file(damaged_directory: &Path) -> Self {
        let content = fs::read(damaged_directory.join(FILE_NAME)).unwrap_or_default();
        decode_value(&content).unwrap_or_default()
    }

    /// A failure is only logged: it keeps the damaged database for longer.
    pub(super) fn write_file(&self, damaged_directory: &Path) {
        let content = encode_value(self);
        if Self::read_file(damaged_directory) != *self
            && let Err(error) = replace_file(damaged_directory, FILE_NAME, |file| {
                file.write_all(&content)
            })
        {
            tracing::warn!(%error, "cannot update the report on a damaged database");
        }
    }

    /// Drops the logs that `store` has completed.
    pub(super) fn remove_complete_logs(&mut self, store: &Store) -> Result<(), StoreError> {
        let mut incomplete_logs = Vec::new();
        for log in &self.incomplete_logs {
            let stored = store.get_log(&log.topic, &log.log_id)?;
            if stored.is_none_or(|stored| stored.head.sequence < log.sequence) {
                incomplete_logs.push(log.clone());
            }
        }
        self.incomplete_logs = incomplete_logs;
        Ok(())
    }
}
