//! Tells the holder of a cached query result whether the shown entries of its topic may have changed.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use shardfeed_core::Topic;

use crate::{LogKey, Store, StoreError};

/// The revisions that were read and are still current, by topic key.
#[derive(Default)]
pub(crate) struct TopicRevisions {
    current: RefCell<BTreeMap<i64, u64>>,
    last_revision: Cell<u64>,
}

impl TopicRevisions {
    /// Called when the head, the visibility, or the position or time of an entry of `log` changes.
    pub(crate) fn invalidate_log(&self, log: LogKey) {
        self.current.borrow_mut().remove(&(log.0 >> 32));
    }

    pub(crate) fn invalidate_all(&self) {
        self.current.borrow_mut().clear();
    }
}

impl Store {
    /// Returns a number that stays equal only while the visible entries of `topic`, their cursors and
    /// the block list do. It is valid until the store is reopened.
    pub fn read_topic_revision(&self, topic: &Topic) -> Result<u64, StoreError> {
        let Some(topic_key) = self.find_topic_key(topic)? else {
            return Ok(0);
        };
        let revisions = &self.topic_revisions;
        let mut current = revisions.current.borrow_mut();
        Ok(*current.entry(topic_key).or_insert_with(|| {
            revisions.last_revision.update(|revision| revision + 1);
            revisions.last_revision.get()
        }))
    }
}
