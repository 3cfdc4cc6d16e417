//! Fills a relay's cache of fingerprints in short steps after its start. Its first session with
//! another relay needs them all, and would otherwise occupy the store for seconds.

use shardfeed_core::Topic;
use shardfeed_core::replica::Replica;

use crate::session::index::KnownUsers;

const TOPICS_PER_STEP: usize = 256;

pub(super) struct WarmUp {
    /// `None` until they have been listed.
    unread_topics: Option<std::vec::IntoIter<(Topic, u64)>>,
}

impl WarmUp {
    pub(super) fn new(is_relay: bool) -> Self {
        Self {
            unread_topics: (!is_relay).then(Default::default),
        }
    }

    pub(super) fn is_pending(&self) -> bool {
        (self.unread_topics.as_ref()).is_none_or(|topics| topics.len() > 0)
    }

    /// A session that needs a fingerprint reports any failure to read it.
    pub(super) fn read_fingerprints(&mut self, users: &mut KnownUsers, replica: &mut dyn Replica) {
        let topics = (self.unread_topics).get_or_insert_with(|| {
            let topics = replica.list_changed_topics(0).unwrap_or_default();
            (topics.iter()).for_each(|(topic, _)| users.insert_topic(*topic));
            topics.into_iter()
        });
        for (topic, _) in topics
            .filter(|(topic, _)| topic.is_public())
            .take(TOPICS_PER_STEP)
        {
            drop(replica.get_fingerprint(&topic.into()));
        }
        if !self.is_pending() {
            self.unread_topics = Some(Default::default());
        }
    }
}
