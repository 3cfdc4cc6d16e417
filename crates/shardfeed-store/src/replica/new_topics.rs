//! The leaf logs of the topics that the current import creates. They need no lookups in SQLite.

use std::collections::BTreeMap;

use shardfeed_core::crypto::VerifyingKey;
use shardfeed_core::{LogId, Topic};

use super::leaves::is_leaf;
use crate::LogRow;

/// Holds either all leaves of a topic, as they are stored, or nothing of it. Lookups return `None`
/// in the second case. It is empty outside an import.
#[derive(Default)]
pub(crate) struct NewTopics(BTreeMap<Topic, BTreeMap<LogId, (LogRow, VerifyingKey)>>);

impl NewTopics {
    /// Starts to track `topic`, which must have no rows.
    pub(super) fn track_topic(&mut self, topic: Topic) {
        self.0.insert(topic, BTreeMap::new());
    }

    pub(super) fn record_leaf(&mut self, log: &LogRow, key: VerifyingKey) {
        if let Some(leaves) = self.0.get_mut(&log.topic) {
            leaves.insert(log.head.log_id, (log.clone(), key));
        }
    }

    /// Must be called for every update or deletion of a log row.
    pub(crate) fn invalidate_log(&mut self, log: &LogRow) {
        if is_leaf(log) {
            self.0.remove(&log.topic);
        }
    }

    pub(super) fn contains_leaf(&self, topic: &Topic, log_id: &LogId) -> Option<bool> {
        Some(self.0.get(topic)?.contains_key(log_id))
    }

    pub(super) fn find_leaves(&self, topic: &Topic, prefix: &[u8]) -> Option<Vec<LogRow>> {
        let first_id = LogId(std::array::from_fn(|index| {
            prefix.get(index).copied().unwrap_or(0)
        }));
        let leaves = self.0.get(topic)?.range(first_id..);
        let matches = leaves.take_while(|(log_id, _)| log_id.0.starts_with(prefix));
        Some(matches.map(|(_, (log, _))| log.clone()).collect())
    }

    pub(super) fn get_leaf_key(&self, log: &LogRow) -> Option<VerifyingKey> {
        Some(self.0.get(&log.topic)?.get(&log.head.log_id)?.1)
    }
}
