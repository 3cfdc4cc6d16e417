//! The frames of the forwarding protocol. A message is a sequence of postcard-encoded frames.

use serde::{Deserialize, Serialize};
use shardfeed_core::codec::DecodeError;
use shardfeed_core::{Hash, Selection, Subscription};

use super::detour::{BeaconId, DetourAddress};
use super::keys::{Possession, Tag};
use super::lan::{ClaimSignal, LanRoute, Token};
use super::limits::MAX_CHANNELS_PER_FRAME;
use super::topology::{Nonce, TopologyFrame};

/// The short name that a child gives a channel on the link to its parent.
pub(super) type Alias = u32;
/// The name of a circuit on one link. The link's initiator allocates the even numbers.
pub(super) type CircuitNumber = u64;
/// A truncated keyed hash of a subscriber's fingerprint.
pub(super) type Digest = [u8; 8];

/// What the subscribers behind a link tell their parent about a channel.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "(Digest, u8)", into = "(Digest, u8)")]
pub(super) struct Report {
    pub(super) digest: Digest,
    /// The base-2 logarithm of the number of subscribers, below 32.
    pub(super) weight: u8,
    /// A direct session is expected to deliver the data, so repairs can wait.
    pub(super) is_deferred: bool,
    /// A user is waiting for the data.
    pub(super) is_urgent: bool,
    /// With `is_urgent`: the user waits at another device, so other repairs need not yield.
    pub(super) is_background: bool,
}

impl From<(Digest, u8)> for Report {
    fn from((digest, flags): (Digest, u8)) -> Self {
        Self {
            digest,
            weight: flags & 0x1f,
            is_deferred: flags & 0x20 != 0,
            is_urgent: flags & 0x40 != 0,
            is_background: flags & 0x80 != 0,
        }
    }
}

impl From<Report> for (Digest, u8) {
    fn from(report: Report) -> Self {
        (
            report.digest,
            report.weight
                | u8::from(report.is_deferred) << 5
                | u8::from(report.is_urgent) << 6
                | u8::from(report.is_background) << 7,
        )
    }
}

/// How much of a saved interest table the parent restored.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Resumption {
    Nothing,
    Aliases,
    AliasesAndReports,
}

/// Where a new circuit leads.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Destination {
    /// A subscriber in the receiver's subtree that has the reported digest or, after a failed
    /// repair, each subscriber in turn. With `is_untrusted`, the circuit came down from a node that
    /// its child has not pinned.
    Subtree {
        alias: Alias,
        is_retry: bool,
        is_untrusted: bool,
    },
    /// The receiver itself. `token` shows that the sender holds the channel's key.
    Neighbour { tag: Tag, token: [u8; 16] },
    /// The first relay toward the root.
    NearestRelay,
    /// The root, which signs `nonce`.
    Root { nonce: Nonce },
    /// The closest subscriber outside the sender's subtree that has the same digest.
    NearestSubscriber(Alias),
    /// The holder of a LAN claim.
    Claimant(Token),
}

/// What one end of a circuit sends to the other.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Signal<'a> {
    /// A Noise message.
    Data(&'a [u8]),
    /// The sender consumed one more credit unit of data.
    Credit,
    /// The sender has completed its session.
    Finish,
    /// The circuit failed.
    Reset,
    /// The relay at one edge of the backhaul accepts the other edge's records at this address.
    OfferDetour(DetourAddress),
    /// Stands for a record of `length` bytes that takes the detour.
    Marker { length: u16 },
}

/// A sealed message for all subscribers of a channel.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Multicast<'a> {
    pub(super) alias: Alias,
    pub(super) hop_count: u8,
    pub(super) sealed: &'a [u8],
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Frame<'a> {
    Topology(TopologyFrame),
    /// Asks the parent to restore the interest table of an earlier link.
    Resume {
        aliases_hash: Digest,
        reports_hash: Digest,
    },
    Resumed(Resumption),
    /// Names private channels. A tag without an alias is listed only because `proof` covers it.
    DeclarePrivate {
        channels: Vec<(Option<Alias>, Tag)>,
        proof: Option<Possession>,
    },
    DeclarePublic {
        alias: Alias,
        subscription: Subscription,
    },
    Report {
        alias: Alias,
        report: Report,
    },
    Withdraw(Alias),
    /// Withdraws every channel.
    Detach,
    /// Asks a child for a proof that an ancestor can present on the link named by `binding`.
    ProofRequest {
        binding: Hash,
        hop_count: u8,
        aliases: Vec<Alias>,
    },
    Proof {
        binding: Hash,
        tags: Vec<Tag>,
        proof: Possession,
    },
    /// Asks the subscribers of a public channel to also subscribe to a narrower selection.
    Solicit {
        alias: Alias,
        selection: Selection,
    },
    MulticastUp(#[serde(borrow)] Multicast<'a>),
    MulticastDown(#[serde(borrow)] Multicast<'a>),
    Open {
        number: CircuitNumber,
        request: OpenRequest,
    },
    Circuit {
        number: CircuitNumber,
        #[serde(borrow)]
        signal: Signal<'a>,
    },
    /// The sender's route to the root of the LAN's tree, if it offers one.
    LanRoute(Option<LanRoute>),
    Claim {
        token: Token,
        signal: ClaimSignal,
    },
    /// Flooded between pinned relays. Its reverse path leads to the link on which it started.
    Beacon {
        id: BeaconId,
        hop_count: u8,
    },
    /// A circuit's record on the reverse path of a beacon.
    Detoured {
        address: DetourAddress,
        hop_count: u8,
        record: &'a [u8],
    },
    /// Asks a relay to declare a public channel to the sender, which refuses to store the topic.
    JoinRequest {
        subscription: Subscription,
        is_active: bool,
    },
}

/// The parameters of a new circuit.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct OpenRequest {
    pub(super) destination: Destination,
    pub(super) hop_count: u8,
    /// Whether the end at `destination` sends the first handshake message.
    pub(super) starts_handshake: bool,
    pub(super) is_urgent: bool,
}

impl<'a> Frame<'a> {
    /// Decodes the first frame of `input` and returns it with the remaining bytes.
    pub(super) fn decode(input: &'a [u8]) -> Result<(Self, &'a [u8]), DecodeError> {
        let (frame, remaining) =
            postcard::take_from_bytes(input).map_err(|_| DecodeError::Invalid("router frame"))?;
        let channel_count = match &frame {
            Self::DeclarePrivate { channels, .. } => channels.len(),
            Self::ProofRequest { aliases, .. } => aliases.len(),
            Self::Proof { tags, .. } => tags.len(),
            _ => 0,
        };
        if channel_count > MAX_CHANNELS_PER_FRAME {
            return Err(DecodeError::LimitExceeded {
                field: "channel count",
                actual: channel_count as u64,
                limit: MAX_CHANNELS_PER_FRAME,
            });
        }
        Ok((frame, remaining))
    }
}

/// Returns the first `N` bytes of `hash`.
pub(super) fn truncate_hash<const N: usize>(hash: Hash) -> [u8; N] {
    *hash.0.first_chunk().expect("N is at most 32")
}
