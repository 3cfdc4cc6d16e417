//! What a node and its peers refuse to store, as the API shows it.

use serde::{Deserialize, Serialize};
use shardfeed_core::Topic;
use shardfeed_core::replica::RefusalReason;
use shardfeed_sync::LinkId;
use shardfeed_sync::session::{RefusalCounts, SessionId};

use super::Engine;

/// The topics that one end of a link refuses to store, by reason. A topic is a user, an inbox or a group.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct RefusedTopics {
    /// The store has reached its size limit.
    pub store_full: u64,
    /// An author has reached a quota of bytes or logs.
    pub author_quota: u64,
    /// The user is blocked, or is not on a required admission list.
    pub not_admitted: u64,
    /// The group's mirror has no room for new messages.
    pub mirror_full: u64,
}

impl RefusedTopics {
    /// Whether a size limit or a quota refuses any topic.
    pub fn lacks_space(&self) -> bool {
        self.store_full + self.author_quota + self.mirror_full > 0
    }

    /// Returns the sum over all reasons.
    pub fn count_topics(&self) -> u64 {
        self.store_full + self.author_quota + self.not_admitted + self.mirror_full
    }
}

impl From<RefusalCounts> for RefusedTopics {
    fn from(counts: RefusalCounts) -> Self {
        let mut topics = Self::default();
        for (reason, count) in counts {
            *match reason {
                RefusalReason::StoreFull => &mut topics.store_full,
                RefusalReason::AuthorBytes | RefusalReason::AuthorLogCount => {
                    &mut topics.author_quota
                }
                RefusalReason::NotAdmitted => &mut topics.not_admitted,
                RefusalReason::MirrorFull => &mut topics.mirror_full,
            } += count as u64;
        }
        topics
    }
}

impl Engine {
    /// Tells the router whether the session on `link` delivers `topic`. It does not while either end
    /// refuses a part of a group, so the router then forwards the group over that link.
    pub(super) fn set_topic_shared(&mut self, link: LinkId, topic: Topic, is_shared: bool) {
        if let Some(channel) = self.channels.subscribed.get(&topic) {
            let is_delivered =
                is_shared && (topic.is_public() || !self.replicator.is_refused(Some(link), &topic));
            self.router
                .set_shared(self.app.now, link, *channel, is_delivered);
        }
    }

    /// Handles a change of this node's refusal of `topic`, or of the neighbour's on `link`.
    pub(super) fn set_topic_refused(
        &mut self,
        link: Option<LinkId>,
        topic: Topic,
        is_refused: bool,
    ) {
        self.router.set_refused(link, topic, is_refused);
        if link.is_none() && is_refused {
            self.release_pseudonyms(topic);
        }
        if let Some(&channel) = self.channels.subscribed.get(&topic)
            && !topic.is_public()
        {
            if link.is_none() {
                self.router.set_partial(channel, is_refused);
            }
            for sharing_link in self.replicator.list_sharing_links(&topic) {
                self.set_topic_shared(sharing_link, topic, true);
            }
        }
    }

    /// Returns what the peer on `link` refuses, and then what this node refuses from it.
    pub(super) fn count_refusals(&self, link: LinkId) -> (RefusedTopics, RefusedTopics) {
        let (by_peer, from_peer) = self.replicator.count_refusals(link);
        (by_peer.into(), from_peer.into())
    }

    /// Whether both ends of `link` hold the same entries of every topic that they share. A user whom
    /// this node does not admit is not shared, and between relays neither is one whom the peer does not admit.
    pub(super) fn is_link_synced(&self, link: LinkId) -> bool {
        let (by_peer, from_peer) = self.count_refusals(link);
        let unshared_count = from_peer.not_admitted
            + if self.app.config.is_relay {
                by_peer.not_admitted
            } else {
                0
            };
        self.replicator.is_synced(SessionId::Link(link))
            && by_peer.count_topics() + from_peer.count_topics() == unshared_count
    }
}
