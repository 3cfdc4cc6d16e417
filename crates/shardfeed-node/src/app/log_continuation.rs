//! Which logs a device may continue if its host cannot tell the store from a restored copy.
//!
//! A copy lacks the entries that its original wrote later, and any peer that has them supplies them in a
//! sync. A write before that sync could fork the log, so it starts a new generation instead.

use std::collections::BTreeSet;

use shardfeed_core::Topic;
use shardfeed_core::tree::LeafDescriptor;

use super::Action;
use crate::App;

/// The state of one start. It outlives a reload of the application's state.
#[derive(Default)]
pub(crate) struct LogContinuation {
    /// The generation that this start found in the store, or `None` if no copy can have continued it.
    inherited_generation: Option<u64>,
    synced_topics: BTreeSet<Topic>,
}

impl LogContinuation {
    pub(super) fn new(inherited_generation: Option<u64>) -> Self {
        Self {
            inherited_generation,
            synced_topics: BTreeSet::new(),
        }
    }

    /// Whether a copy may have written entries in `topic` that this store lacks, in any generation.
    pub(crate) fn may_be_outdated(&self, topic: &Topic) -> bool {
        self.inherited_generation.is_some() && !self.synced_topics.contains(topic)
    }

    pub(super) fn mark_synced(&mut self, topic: Topic) {
        if self.inherited_generation.is_some() {
            self.synced_topics.insert(topic);
        }
    }
}

impl App {
    /// Asks for a sync of each private topic, because subscribers with equal digests start none.
    pub(super) fn request_log_comparisons(&mut self) {
        let groups = self.list_known_group_ids().into_iter().map(Topic::Group);
        for topic in groups.chain([Topic::PrivateShards(self.get_user_id())]) {
            if self.awaits_log_comparison(topic) {
                self.push_action(Action::RequestReceipt(topic));
            }
        }
    }

    /// Whether a sync of the private `topic` would let this device continue its logs.
    pub(super) fn awaits_log_comparison(&self, topic: Topic) -> bool {
        !topic.is_public() && !self.can_continue_logs(topic)
    }

    /// Whether an entry in `topic` cannot fork a log of the current generation.
    pub(crate) fn can_continue_logs(&self, topic: Topic) -> bool {
        let continuation = &self.log_continuation;
        let is_for_own_devices = matches!(topic, Topic::PrivateShards(_))
            || Some(topic) == self.get_own_devices_group_id().map(Topic::Group);
        // Such a topic has no peer until the user's public topic shows another device or a mirror.
        let compared_topic = match is_for_own_devices && !self.shares_read_state() {
            true => Topic::User(self.get_user_id()),
            false => topic,
        };
        continuation.inherited_generation != Some(self.get_generation())
            || !continuation.may_be_outdated(&compared_topic)
    }

    /// Like [`Self::can_continue_logs`], for `leaf`. Unless that `is_announced`, its shard gets an entry too.
    pub(crate) fn can_continue_log(&self, leaf: &LeafDescriptor, is_announced: bool) -> bool {
        self.can_continue_logs(leaf.topic())
            && (is_announced || self.can_continue_logs(leaf.shard.topic()))
    }
}
