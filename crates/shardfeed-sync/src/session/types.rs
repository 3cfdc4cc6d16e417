//! The public types of the sync session.

use std::collections::BTreeMap;

use shardfeed_core::codec::DecodeError;
use shardfeed_core::replica::{Origin, RefusalReason, ReplicaError};
use shardfeed_core::{PeerKey, Secret, Topic, UserId};

use crate::{CircuitId, LinkId};

/// Names a session by the transport that carries it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum SessionId {
    /// The session with a neighbour. It covers every topic that both replicate.
    Link(LinkId),
    /// The session with a distant subscriber. It covers one topic and then finishes.
    Circuit(CircuitId),
}

impl From<SessionId> for Origin {
    fn from(session: SessionId) -> Self {
        match session {
            SessionId::Link(link) => Self::Link(link.0),
            SessionId::Circuit(circuit) => Self::Circuit(circuit.0),
        }
    }
}

/// The fixed parameters of a [`Replicator`](super::Replicator).
#[derive(Debug, Clone)]
pub struct ReplicatorConfig {
    /// This node's static link key.
    pub local_key: PeerKey,
    /// Whether this node replicates every public topic without subscribing to it.
    pub is_relay: bool,
}

/// The number of refused topics for each reason that has any.
pub type RefusalCounts = BTreeMap<RefusalReason, usize>;

/// Why a session ended early.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum SessionError {
    /// The peer sent bytes that are not a session message.
    #[error("invalid session message: {0}")]
    InvalidMessage(#[from] DecodeError),
    /// The peer sent a well-formed message that the protocol forbids.
    #[error("protocol violation: {0}")]
    ProtocolViolation(&'static str),
    /// The peer exceeded a resource limit.
    #[error("peer exceeded the limit of {limit} {resource}")]
    LimitExceeded {
        /// What was counted.
        resource: &'static str,
        /// The largest allowed count.
        limit: usize,
    },
    /// The peer left a pull unanswered or a circuit silent.
    #[error("peer made no progress for {} s", .0.as_secs())]
    Stalled(std::time::Duration),
    /// Another session delivers the circuit's topic faster. The peer is not at fault.
    #[error("another session delivers the same topic faster")]
    Overtaken,
    /// The peer sent forged data, or local storage failed.
    #[error(transparent)]
    Replica(#[from] ReplicaError),
}

impl SessionError {
    /// Whether local storage failed, in which case the peer is not at fault.
    pub fn is_storage_failure(&self) -> bool {
        matches!(self, Self::Replica(ReplicaError::Storage(_)))
    }
}

/// What the caller of a [`Replicator`](super::Replicator) must act on or may want to know.
#[derive(Debug)]
pub enum ReplicatorEvent {
    /// The circuit's session is over and has been removed. Close the circuit gracefully: messages
    /// that were already polled must still be delivered.
    CircuitFinished(CircuitId),
    /// The session has been removed. Close its link or circuit.
    SessionFailed {
        /// The session.
        session: SessionId,
        /// The cause.
        error: SessionError,
    },
    /// The neighbour holds a service key with a different digest. Only one of the two nodes
    /// gets this event.
    ServiceMismatch {
        /// The link to the neighbour.
        link: LinkId,
        /// The key given to `set_service`.
        key: Secret,
    },
    /// The link's session started or stopped covering the whole local subscription to a topic.
    /// A relay reports this only for topics given to `subscribe`.
    Shared {
        /// The link.
        link: LinkId,
        /// The topic.
        topic: Topic,
        /// Whether the session now covers the topic.
        is_shared: bool,
    },
    /// A device of this relay subscribes to public logs of another user.
    Followed(UserId),
    /// The storage policy started or stopped refusing data of a topic.
    Refused {
        /// The topic.
        topic: Topic,
        /// Whether it is now refused.
        is_refused: bool,
    },
    /// A neighbour started or stopped refusing data of a subscribed topic.
    RefusedByPeer {
        /// The link to the neighbour.
        link: LinkId,
        /// The topic.
        topic: Topic,
        /// Whether it is now refused.
        is_refused: bool,
    },
    /// A session is about to pull a topic through a relay, which other devices on the LAN may also do.
    /// It waits for [`handle_fetch_lease_answer`](super::Replicator::handle_fetch_lease_answer).
    FetchLeaseRequested {
        /// The session.
        session: SessionId,
        /// The topic.
        topic: Topic,
        /// The expected size of the response.
        byte_count: usize,
    },
    /// The pull of a fetch lease has stored a part, or another origin has while it waited. It waits for
    /// another answer.
    FetchLeaseAdvanced {
        /// The session.
        session: SessionId,
        /// The topic.
        topic: Topic,
        /// The expected size of the rest.
        byte_count: usize,
        /// Whether the response reached the `max_bytes` of its part.
        is_truncated: bool,
    },
    /// A live entry waits for the pull that requested a fetch lease of this topic, if there is one.
    FetchLeaseExpedited {
        /// The session.
        session: SessionId,
        /// The topic.
        topic: Topic,
    },
    /// The pull for which a fetch lease was requested has ended, or is no longer needed.
    FetchLeaseReleased {
        /// The session.
        session: SessionId,
        /// The topic.
        topic: Topic,
    },
    /// This node holds everything that the peer last advertised for a subscribed topic.
    TopicSynced {
        /// The session.
        session: SessionId,
        /// The topic.
        topic: Topic,
    },
    /// A peer durably holds everything in a subscribed topic up to a local arrival position.
    PeerStored {
        /// The topic.
        topic: Topic,
        /// A position in the local arrival order.
        position: u64,
    },
}

/// Totals over all sessions since the replicator was created.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct SyncCounters {
    /// Pulls that this node started.
    pub pull_count: u64,
    /// Pulls that were repeated with exact heads because fingerprints still differed.
    pub exact_pull_count: u64,
    /// Pulls that this node answered with batches that it had encoded for another one.
    pub cached_response_count: u64,
    /// Additional round trips in which a peer asked for a longer summary.
    pub summary_retry_count: u64,
    /// Bytes of batches received from relays.
    pub relay_batch_bytes: u64,
    /// Bytes of batches received on circuits that may cross a relay.
    pub circuit_batch_bytes: u64,
    /// Records that circuits delivered and that were stored.
    pub circuit_record_count: u64,
    /// Circuits that ended without a pull because a LAN neighbour was fetching the topic.
    pub deferred_circuit_count: u64,
    /// Bytes of batches received from devices without crossing a relay.
    pub lan_batch_bytes: u64,
    /// Records that were verified and stored.
    pub stored_record_count: u64,
    /// Records that were already stored when they arrived.
    pub duplicate_record_count: u64,
}
