//! Group membership, epochs and keys.
//!
//! Each device writes [`Operation`]s to its own membership log. [`Roster::compute`] turns any set
//! of operations into the members, the visible part of every log, and the epochs whose secret no
//! removed party holds. Secrets are never part of the roster: devices hand them to each other
//! after checking it.

mod attestation;
mod confirmation;
mod descriptor;
mod envelope;
mod final_suspension;
mod graph;
mod invitation;
mod invite_url;
mod keys;
mod moderation;
mod operation;
mod removal_digest;
mod removal_proof;
mod removed_parties;
mod replay;
mod resolve;
mod roster;
mod suspension;
#[cfg(test)]
mod tests;

pub use attestation::{Attestation, Statement};
pub use confirmation::{Certifier, Resumption};
pub use descriptor::{GroupDescriptor, GroupKind, MAX_GROUP_NAME_BYTES};
pub use envelope::{Envelope, MAX_ENVELOPE_RECIPIENTS, open_envelope, seal_envelope};
pub use graph::{Change, OperationGraph, OperationSource, Revocation, VerifiedOperation};
pub use invitation::{Invitation, InvitationPreview, InviteCodeError};
pub(crate) use invitation::{decode_code, encode_code};
pub use invite_url::{GroupLink, InviteToken, JoinRefusal, JoinRequest, OpenedRequest};
pub use keys::{EpochId, EpochKey, EpochKeys, SEALED_OVERHEAD_BYTES};
pub use moderation::{Moderation, Mute, WitnessedPrefix};
pub use operation::{
    AdminAction, Author, CutOff, HiddenContent, MAX_PREDECESSORS, Membership, MuteOrder, Operation,
    OperationBody, OperationError, Role, encode_founding_operations,
};
pub use removal_proof::RemovalProof;
pub use removed_parties::{BlindedRemovals, BlindedVoidAdditions, RemovedParties};
pub use roster::{Roster, Standing, Visibility};
pub use suspension::LateChange;
