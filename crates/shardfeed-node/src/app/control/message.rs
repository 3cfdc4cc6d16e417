//! The messages of a control session.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use shardfeed_core::codec::{DecodeError, decode_value, encode_value};
use shardfeed_core::crypto::compute_hash;
use shardfeed_core::group::{Attestation, EpochKey, RemovalProof};
use shardfeed_core::replica::Head;
use shardfeed_core::tree::{AuthorityProof, DeviceCertificate};
use shardfeed_core::{GroupId, Hash};

use crate::Error;
use crate::app::handover::HandoverMessage;
use crate::app::mirrors::{KeyPackage, Requester};

const CONTROL_VERSION: u8 = 1;

/// A truncated hash of an id, salted per session, so that it is useless to a non-member.
pub(in crate::app) type BlindedId = [u8; 8];

/// Each side sends `EpochProofs`, optionally `Deferred`, `Hello`, optionally `Undecided`, any number of
/// `Batch`, and one `AuthorizationResult`. A side that refuses its peer may omit `Hello`. A handover
/// follows.
#[derive(Serialize, Deserialize)]
pub(in crate::app) enum ControlMessage {
    /// One [`compute_epoch_proof`] for each key that the sender holds.
    EpochProofs(BTreeSet<BlindedId>),
    /// The peer lacks the sender's current key, so the peer proves its identity first.
    Deferred,
    Hello(Box<Hello>),
    /// The sender needs the peer's operations before it gives its authorization result.
    Undecided,
    /// Entries of membership logs.
    Batch(Vec<u8>),
    AuthorizationResult(AuthorizationResult),
    Handover(HandoverMessage),
    /// Before a mirror's `Hello`: devices of members that have no log, for which to seal secrets.
    /// Before a primary's `Hello` to the sender of a handover: the removed devices of its user.
    Recipients(Vec<DeviceCertificate>),
    /// Epoch secrets for a mirror to store, or that it stored for the peer.
    KeyPackage(KeyPackage),
    /// The sender has the peer's authorization result. It is sent only if either authorization result
    /// was a refusal.
    Acknowledged,
    /// The removal of the primary that certified the peer. It answers a `Hello` and ends the session.
    CertifierRemoved(Box<DeviceCertificate>),
    /// A member has requested a secret that the peer, a former member, holds and no member has granted.
    SecretsNeeded,
    /// After a mirror's `SecretsNeeded`: the devices that lack a secret. It sends nothing until the answer.
    Requesters(Vec<Requester>),
    /// Answers `Requesters`, with the secrets sealed to those that the sender admits.
    RequestedSecrets(Option<KeyPackage>),
}

/// Who the sender is and what it holds.
#[derive(Serialize, Deserialize)]
pub(in crate::app) struct Hello {
    /// Signs [`compute_challenge`].
    pub(in crate::app) proof: AuthorityProof,
    pub(in crate::app) admission: u32,
    pub(in crate::app) invitation: Option<Box<Attestation>>,
    pub(in crate::app) heads: Vec<BlindedHead>,
    /// The epochs with a held key, and whether that key decrypts or, on a mirror, is in a package.
    pub(in crate::app) epochs: Vec<(BlindedId, bool)>,
    /// Whether the sender has no data channel, and messages to pass on.
    pub(in crate::app) is_handing_over: bool,
    /// Whether the sender is a member in its own view. The roster of any other has stopped growing.
    pub(in crate::app) is_member: bool,
    /// Whether the sender's user has left, whatever becomes of the device that signed the departure.
    pub(in crate::app) has_left: bool,
    /// From a former member: the revoked devices of its user that its roster does not show as revoked.
    pub(in crate::app) revocations: Vec<DeviceCertificate>,
}

/// The head of a log.
#[derive(Clone, Serialize, Deserialize)]
pub(in crate::app) struct BlindedHead {
    pub(in crate::app) log_id: BlindedId,
    pub(in crate::app) sequence: u64,
    pub(in crate::app) hash: BlindedId,
}

impl BlindedHead {
    pub(in crate::app) fn new(handshake_hash: &Hash, head: &Head) -> Self {
        Self {
            log_id: blind_id(handshake_hash, &head.log_id.0),
            sequence: head.sequence,
            hash: blind_id(handshake_hash, &head.hash.0),
        }
    }
}

/// The sender's decision about the peer.
#[derive(Serialize, Deserialize)]
pub(in crate::app) enum AuthorizationResult {
    /// The peer is on the roster. These are the keys that it lacks.
    Accepted(Vec<EpochKey>),
    Removed(Box<RemovalProof>),
    Refused,
    /// The device that invited the peer, or one of its inviters, was revoked.
    InviterRevoked(Box<DeviceCertificate>),
    /// The peer's addition is void for a reason that has no proof, such as a demotion. It counts
    /// only from an admin.
    Unconfirmed,
}

impl ControlMessage {
    pub(in crate::app) fn encode(&self) -> Vec<u8> {
        encode_value(&(CONTROL_VERSION, self))
    }

    pub(in crate::app) fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        match bytes {
            [CONTROL_VERSION, encoded @ ..] => decode_value(encoded),
            _ => Err(DecodeError::Invalid("control protocol version")),
        }
    }
}

pub(in crate::app) fn create_protocol_error(reason: impl std::fmt::Display) -> Error {
    Error::InvalidArgument(format!("invalid group control message: {reason}"))
}

/// Computes the hash by which one side binds its identity to this circuit.
pub(in crate::app) fn compute_challenge(
    group_id: GroupId,
    handshake_hash: &Hash,
    is_initiator: bool,
) -> Hash {
    compute_hash(
        "shardfeed v1 control identity",
        &[&group_id.0, &handshake_hash.0, &[is_initiator.into()]],
    )
}

/// Computes the proof that the side with `challenge` holds `key`.
pub(in crate::app) fn compute_epoch_proof(key: &EpochKey, challenge: &Hash) -> BlindedId {
    let mac = key
        .derive_sync_key()
        .compute_mac("control epoch proof", &challenge.0);
    std::array::from_fn(|index| mac.0[index])
}

pub(in crate::app) fn blind_id(handshake_hash: &Hash, id: &[u8; 32]) -> BlindedId {
    let hash = compute_hash("shardfeed v1 control blinding", &[&handshake_hash.0, id]);
    std::array::from_fn(|index| hash.0[index])
}
