//! Limits on what neighbours can make a router hold or send.

/// The largest batch in a chunk.
pub const MAX_UPDATE_BYTES: usize = 160 * 1024;

/// The largest fill that a subscriber exports. A greater difference takes a circuit.
pub const MAX_FILL_BYTES: usize = 8 << 20;
/// The most fills of one channel at a time. Ports with further bases wait.
pub(super) const MAX_FILLS_PER_CHANNEL: usize = 64;
/// The further fills that a channel may have for waiting users.
pub(super) const RESERVED_URGENT_FILLS: usize = 4;

/// The most labels that are kept for a port. It is sent the chunks with further ones again.
pub(super) const MAX_HELD_LABELS: usize = 32 * 1024;

/// The greatest depth of the spanning tree.
pub(super) const MAX_TREE_DEPTH: u8 = 64;
/// The most links that a multicast frame, a proof or a circuit may cross.
pub(super) const MAX_HOP_COUNT: u8 = 2 * MAX_TREE_DEPTH;

/// The most channels that one neighbour may declare. Further declarations are ignored.
pub(super) const MAX_CHANNELS_PER_LINK: usize = 32 * 1024;
/// The same limit for a relay whose key is pinned.
pub(super) const MAX_CHANNELS_PER_TRUSTED_LINK: usize = 1 << 20;
/// With this many channels in total, only relays whose keys are pinned may add new ones.
pub(super) const MAX_CHANNEL_COUNT: usize = 400_000;
/// A public subscription counts as one more channel for each multiple of this encoded size.
pub(super) const SUBSCRIPTION_BYTES_PER_CHANNEL: usize = 64;
/// The largest encoded public subscription that is forwarded.
pub(super) const MAX_SUBSCRIPTION_BYTES: usize = 16 * 1024;
/// The most channels that one frame may declare or prove.
pub(super) const MAX_CHANNELS_PER_FRAME: usize = 256;
/// The most distinct selections of one public topic that a phone matches against each other.
pub(super) const MAX_SELECTIONS_PER_TOPIC: usize = 32;

/// The most circuits that a neighbour may hold open on one link. Further ones are reset.
pub(super) const MAX_CIRCUITS_PER_LINK: usize = 256;
/// The same limit for a parent that is no pinned relay. Its circuits leave room on the links of pinned relays below.
pub(super) const MAX_CIRCUITS_PER_UNTRUSTED_PARENT: usize = 4096;
/// The most direct circuits that this node has open to one neighbour. Further ones are queued,
/// because a mirror that opens one per group at once finishes none before its timeout.
pub(super) const MAX_DIRECT_CIRCUITS_PER_LINK: usize = 8;
/// The rate at which a neighbour other than the parent or a pinned relay may open circuits.
pub(super) const OPENS_PER_SECOND: u64 = 64;
/// The circuit bytes queued over all links. Above it, the circuits of the link with the most are reset.
pub(super) const MAX_QUEUED_BYTES: usize = 96 << 20;

/// The rate of updates accepted from a child that is not a pinned relay. The excess is dropped.
pub(super) const UPDATE_BYTES_PER_SECOND: u64 = 32 * 1024;
/// The burst that goes with [`UPDATE_BYTES_PER_SECOND`].
pub(super) const UPDATE_BURST_BYTES: u64 = 512 * 1024;

/// The rate of new LAN claims accepted from a neighbour. The excess is dropped.
pub(super) const LAN_CLAIMS_PER_SECOND: u64 = 2_000;
/// The burst that goes with [`LAN_CLAIMS_PER_SECOND`].
pub(super) const LAN_CLAIM_BURST: u64 = 32_768;
/// A reply to a neighbour counts as one more of its claims for each multiple of this size.
pub(super) const REPLY_BYTES_PER_CLAIM: usize = 1024;
/// The replies to claims that may wait for one link. Beyond it they are dropped.
pub(super) const MAX_QUEUED_REPLY_BYTES: usize = 8 << 20;
/// The chunks and labels that are searched for what one unpinned neighbour lacks. That takes about 3% of a core.
pub(super) const SEARCHED_LABELS_PER_SECOND: u64 = 1 << 20;
