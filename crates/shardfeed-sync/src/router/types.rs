//! The router's configuration, events and errors.

use shardfeed_core::codec::DecodeError;
use shardfeed_core::{Hash, PeerKey, Secret, Subscription};

use super::{BatchFormat, RepairConfig, UpdateKind};
use crate::{CircuitId, LinkId, PeerInfo, Role};

/// What a router knows about its own node.
#[derive(Debug, Clone, Copy)]
pub struct RouterConfig {
    /// The node's static link key.
    pub local_key: PeerKey,
    /// Whether the node replicates every public topic and is preferred for transit.
    pub is_relay: bool,
    /// Tuning values.
    pub repair: RepairConfig,
}

/// Names a channel to subscribe to.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum ChannelSpec {
    /// A part of a public topic.
    Public(Subscription),
    /// The same, under the [pseudonym](super::compute_pseudonym) of its topic.
    Pseudonymous(Subscription),
    /// The channel of all holders of a key.
    Private(Secret),
}

/// A local subscription to a channel. An id never names two different channels.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ChannelId(pub u64);

/// Names one state of a replica: the start of its fingerprint.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct StateId(pub(super) [u8; 12]);

impl From<Hash> for StateId {
    fn from(fingerprint: Hash) -> Self {
        Self(super::wire::truncate_hash(fingerprint))
    }
}

/// A request for the entries that a subscriber in an earlier state lacks.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct FillRequest {
    /// Names the fill in `send_fill_chunk` and `end_fill`.
    pub id: u8,
    /// What the receivers can import.
    pub format: BatchFormat,
    /// A larger fill ends with [`FillOutcome::TooLarge`](super::FillOutcome::TooLarge), and has no chunks.
    pub max_bytes: Option<u32>,
    /// What that subscriber passed to `send_summary`; empty if the seal was invalid.
    pub summary: Vec<u8>,
}

/// An opened update.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ReceivedUpdate {
    /// For a public channel, the link that delivered it. That neighbour may only have forwarded it.
    pub link: Option<LinkId>,
    /// Why it was sent.
    pub kind: UpdateKind,
    /// The plaintext; empty if the seal was invalid.
    pub batch: Vec<u8>,
}

/// How a circuit ended.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum CloseReason {
    /// The session completed. Messages sent before the close are delivered.
    Finished,
    /// The partner misbehaved, stalled or became unreachable. Unsent messages are dropped.
    Failed,
}

/// Something that the router's owner must act on.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum RouterEvent {
    /// A circuit to another subscriber is ready for messages.
    CircuitOpened {
        /// The new circuit.
        circuit: CircuitId,
        /// The local subscription.
        channel: ChannelId,
        /// This node's end. The initiator is the end that is expected to be ahead.
        role: Role,
        /// Unique to the circuit and equal at both ends.
        handshake_hash: Hash,
    },
    /// A circuit to another relay is ready. It carries a link session, as if the two were neighbours.
    TunnelOpened {
        /// The new circuit.
        circuit: CircuitId,
        /// The other relay. Its key is stable but not authenticated.
        peer: PeerInfo,
    },
    /// A whole message arrived. Messages of one circuit arrive in order.
    CircuitMessage {
        /// The circuit.
        circuit: CircuitId,
        /// The plaintext.
        bytes: Vec<u8>,
    },
    /// A circuit that was not writable has become writable.
    CircuitWritable {
        /// The circuit.
        circuit: CircuitId,
    },
    /// An opened circuit ended other than by a local `close_circuit`.
    CircuitClosed {
        /// The circuit.
        circuit: CircuitId,
        /// How it ended.
        reason: CloseReason,
    },
    /// A batch arrived on a subscribed channel. Unless it is a preview, the owner answers with
    /// `acknowledge_update` after the commit.
    Update {
        /// The local subscription.
        channel: ChannelId,
        /// What arrived.
        update: ReceivedUpdate,
    },
    /// A part of a backlog's batch arrived. [`Self::Update`] follows with the last one.
    UpdateFragment {
        /// The local subscription.
        channel: ChannelId,
        /// The size of the part.
        byte_count: usize,
    },
    /// The updates so far are all that the channel has, and it has this node's. Nothing proves this.
    InStep {
        /// The local subscription.
        channel: ChannelId,
    },
    /// A relay holds a backlog until this node calls `request_fetch`.
    Offer {
        /// The local subscription.
        channel: ChannelId,
        /// About how large they are.
        byte_count: usize,
    },
    /// A fetch has ended before the end of the backlog. The last fetch ends with [`Self::InStep`].
    FetchEnded {
        /// The local subscription.
        channel: ChannelId,
        /// About how large the rest is.
        remaining_bytes: usize,
    },
    /// The owner must answer with `send_summary`.
    SummaryRequested {
        /// The local subscription.
        channel: ChannelId,
        /// Whether a source could not decode the last summary, so that this one must list every head.
        is_retry: bool,
    },
    /// The owner must answer with `send_fill_chunk` and `end_fill`.
    FillRequested {
        /// The local subscription.
        channel: ChannelId,
        /// The request.
        request: FillRequest,
    },
    /// The parent has changed. Updates that were published and not confirmed may have been lost.
    ParentChanged,
    /// A step of sharing a fetch with the other phones on the LAN.
    Claim {
        /// The local subscription.
        channel: ChannelId,
        /// What to do.
        event: super::ClaimEvent,
    },
    /// Remote subscribers need a public channel that this node can serve: it is a relay, or it
    /// subscribes to a wider selection of the topic. The owner subscribes while `is_active`. For a pseudonym, it
    /// does so with [`ChannelSpec::Pseudonymous`], if it knows the topic.
    PublicInterest {
        /// The channel's subscription.
        subscription: Subscription,
        /// Whether the interest starts or ends.
        is_active: bool,
    },
}

/// A neighbour violated the forwarding protocol. The link must be closed.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum RouterError {
    /// The message is not a sequence of frames.
    #[error("malformed router message: {0}")]
    Malformed(#[from] DecodeError),
    /// A private channel was declared without a valid proof of possession for this link.
    #[error("missing or invalid proof of possession for a declared channel")]
    InvalidProof,
    /// A declared public channel names a private topic or exceeds the size limit.
    #[error("declared subscription is not public or exceeds the size limit")]
    InvalidSubscription,
    /// A channel was declared under an alias that is in use.
    #[error("channel alias {0} is already in use")]
    DuplicateAlias(u32),
    /// A circuit was opened under a number that is in use or belongs to this node.
    #[error("circuit number {0} is in use or has the wrong parity")]
    InvalidCircuitNumber(u64),
}

/// A snapshot of a router, for status pages and metrics.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct RouterStatus {
    /// The link toward the root; `None` at the root.
    pub parent: Option<LinkId>,
    /// The number of links between this node and the root.
    pub tree_depth: u8,
    /// The established links.
    pub link_count: usize,
    /// The channels with subscribers on this node or in its subtree.
    pub channel_count: usize,
    /// The circuits that end at or pass through this node.
    pub circuit_count: usize,
    /// The sealed chunks that wait for delivery.
    pub held_bytes: usize,
    /// The circuit bytes that wait for a link.
    pub queued_bytes: usize,
    /// The bytes forwarded on behalf of other nodes so far.
    pub forwarded_bytes: u64,
}
