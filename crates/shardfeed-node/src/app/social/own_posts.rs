//! The ids of this user's posts, against which every indexed reply and like is checked.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use shardfeed_core::{Hash, LogId, Topic, UserId};
use shardfeed_store::{LogKind, Store};

use crate::Result;
use crate::app::feed::POSTS_PURPOSE;

#[derive(Default)]
pub(super) struct OwnPosts {
    entry_ids: BTreeSet<Hash>,
    /// The length of the prefix that was read of each log.
    lengths: BTreeMap<LogId, u64>,
    /// The arrival position of the user's topic at the last read.
    position: u64,
}

impl OwnPosts {
    /// Returns the ids of the present and deleted posts of `user_id`, who is this device's user.
    pub(super) fn read_ids(
        &mut self,
        store: &mut Store,
        user_id: UserId,
    ) -> Result<&BTreeSet<Hash>> {
        let topic = Topic::User(user_id);
        let position = store.read_topic_position(&topic)?;
        if std::mem::replace(&mut self.position, position) != position {
            for log in store.list_logs_of_kind(&topic, LogKind::Public)? {
                if log.scope.as_purpose() == Some(POSTS_PURPOSE) {
                    let length = self.lengths.insert(log.head.log_id, log.head.sequence);
                    store.visit_entries(log.key, length.unwrap_or(0) + 1..=u64::MAX, |row| {
                        self.entry_ids.insert(row.hash);
                        ControlFlow::Continue(())
                    })?;
                }
            }
        }
        Ok(&self.entry_ids)
    }
}
