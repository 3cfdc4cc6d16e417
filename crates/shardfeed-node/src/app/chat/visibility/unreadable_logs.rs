//! The message logs that are shown only up to an entry whose key this device lacks.

use std::collections::BTreeSet;

use shardfeed_core::codec::{decode_value, encode_value};
use shardfeed_core::{GroupId, LogId, Topic};
use shardfeed_store::{AttributeOwner, Store, StoreError};

/// A group's record of its [`UnreadableLogs`].
const RECORD_NAME: &[u8] = b"unreadable logs";

/// The unreadable logs of one group.
pub(in crate::app) struct UnreadableLogs {
    topic: Topic,
    log_ids: BTreeSet<LogId>,
}

impl UnreadableLogs {
    pub(in crate::app) fn load(store: &Store, group_id: GroupId) -> Result<Self, StoreError> {
        let topic = Topic::Group(group_id);
        let record = store.get_attribute(AttributeOwner::Topic(topic), RECORD_NAME)?;
        let log_ids = record.map_or(Ok(BTreeSet::new()), |bytes| decode_value(&bytes))?;
        Ok(Self { topic, log_ids })
    }

    /// Adds or removes `log_id`, and returns whether that changed the set.
    pub(in crate::app::chat) fn set_unreadable(
        &mut self,
        store: &mut Store,
        log_id: LogId,
        is_unreadable: bool,
    ) -> Result<bool, StoreError> {
        let has_changed = match is_unreadable {
            true => self.log_ids.insert(log_id),
            false => self.log_ids.remove(&log_id),
        };
        if has_changed {
            let value = encode_value(&self.log_ids);
            store.put_attribute(AttributeOwner::Topic(self.topic), RECORD_NAME, &value)?;
        }
        Ok(has_changed)
    }

    /// Whether one of the logs still has the entry. A purge or a fork may have removed it.
    pub(in crate::app) fn has_stored_entry(&self, store: &Store) -> Result<bool, StoreError> {
        for log_id in &self.log_ids {
            let log = store.get_log(&self.topic, log_id)?;
            if log.is_some_and(|log| log.get_visible_length() < log.head.sequence) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
