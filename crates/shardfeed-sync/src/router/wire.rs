//! The frames of the forwarding protocol. A message is a sequence of postcard-encoded frames.

use serde::{Deserialize, Serialize};
use shardfeed_core::codec::DecodeError;
use shardfeed_core::{Hash, Selection, Subscription};

use super::channel::{ChildMessage, Digest, FillMessage, ParentMessage, PartnerChoice, UpdateKind};
use super::credit::CreditSignal;
use super::keys::{Possession, Tag};
use super::lan::{ClaimSignal, LanRoute, Token};
use super::limits::MAX_CHANNELS_PER_FRAME;
use super::topology::{Nonce, TopologyFrame};
use crate::ByteCause;

/// The short name that a child gives a channel on the link to its parent.
pub(super) type Alias = u32;
/// The name of a circuit on one link. The link's initiator allocates the even numbers.
pub(super) type CircuitNumber = u64;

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
    /// A subscriber in the receiver's subtree.
    Subtree { alias: Alias, choice: PartnerChoice },
    /// The receiver itself. `token` shows that the sender holds the channel's key.
    Neighbour { tag: Tag, token: [u8; 16] },
    /// The first relay toward the root.
    NearestRelay,
    /// The root, which signs `nonce`.
    Root { nonce: Nonce },
    /// The closest subscriber outside the sender's subtree that `choice` allows.
    Outside { alias: Alias, choice: PartnerChoice },
    /// The holder of a LAN claim.
    Claimant(Token),
    /// The node that declares the channel of the public `key` or, with `is_retry`, any that does.
    Provider { key: [u8; 32], is_retry: bool },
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
    Up {
        alias: Alias,
        #[serde(borrow)]
        message: ChildMessage<'a>,
    },
    Down {
        alias: Alias,
        #[serde(borrow)]
        message: ParentMessage<'a>,
    },
    Withdraw(Alias),
    /// The sender has a new parent, which lacks the updates that passed before.
    Reattached,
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
    /// Asks a relay to declare a public channel to the sender, which refuses to store the topic.
    JoinRequest {
        subscription: Subscription,
        is_active: bool,
    },
    /// Answers a request at once, so that the sender is not taken for silent.
    Received,
    /// Whether the sender forwards for others. A link starts with `true`.
    Forwarding(bool),
    Credit(CreditSignal),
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
    /// Whether the receiver replies with `Received`. The answer itself may come from far away.
    pub(super) fn is_request(&self) -> bool {
        match self {
            Self::Down { message, .. } => {
                matches!(message, ParentMessage::Fill(FillMessage::Request { .. }))
            }
            Self::Open { request, .. } => {
                matches!(request.destination, Destination::Subtree { .. })
            }
            _ => false,
        }
    }

    /// Whether the frame may [wait](super::coalescing) for others.
    pub(super) fn is_delayable(&self) -> bool {
        matches!(
            self,
            Self::Down {
                message: ParentMessage::Offer(_) | ParentMessage::InStep(_),
                ..
            }
        )
    }

    pub(super) fn get_cause(&self) -> ByteCause {
        match self {
            Self::Up {
                message: ChildMessage::Update(update),
                ..
            }
            | Self::Down {
                message: ParentMessage::Update(update),
                ..
            } => match update.kind {
                UpdateKind::Backlog => ByteCause::Deltas,
                UpdateKind::Live | UpdateKind::Preview => ByteCause::Pushes,
            },
            Self::Up {
                message: ChildMessage::Fill(FillMessage::Chunk { .. }),
                ..
            }
            | Self::Down {
                message: ParentMessage::FillUpdate(_),
                ..
            } => ByteCause::Deltas,
            Self::Up {
                message: ChildMessage::Replay(_),
                ..
            }
            | Self::Down {
                message: ParentMessage::Replay(_),
                ..
            } => ByteCause::Pushes,
            Self::Open { .. } | Self::Circuit { .. } => ByteCause::Circuits,
            _ => ByteCause::RouterControl,
        }
    }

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
