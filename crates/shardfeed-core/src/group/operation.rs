//! The entries of membership logs.

use serde::{Deserialize, Serialize};

use super::{Attestation, EpochId, EpochKey};
use crate::codec::{DecodeError, decode_value, encode_value};
use crate::crypto::EncryptionKey;
use crate::tree::{DeviceCertificate, TreeError};
use crate::{DeviceId, Hash, LogId, UserId};

/// The version that this release writes. All versions have the same encoding.
pub(super) const OPERATION_VERSION: u8 = 3;
/// The version that releases up to 0.3.0 wrote.
pub(super) const LEGACY_OPERATION_VERSION: u8 = 1;

/// The most causal predecessors that one operation names.
pub const MAX_PREDECESSORS: usize = 256;

/// The most users that are added by one operation, so that it fits in an entry.
const MAX_ADDITIONS_PER_OPERATION: usize = 1024;

/// One period of a user's membership, from an addition to a removal.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Membership {
    /// The member.
    pub user_id: UserId,
    /// 0 when the user is first added, and greater each time the user is added again.
    pub admission: u32,
}

impl From<UserId> for Membership {
    /// Returns the user's first membership.
    fn from(user_id: UserId) -> Self {
        Self {
            user_id,
            admission: 0,
        }
    }
}

/// The writer of a group log.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Author {
    /// The membership that the log was announced for.
    pub membership: Membership,
    /// The device that signs the log.
    pub device_id: DeviceId,
}

/// What a member may do.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Role {
    /// Stores and serves ciphertext.
    Mirror,
    /// Reads and writes.
    Member,
    /// Also invites, excludes and appoints admins.
    Admin,
}

/// The last entry of a log that keeps its authority after a removal.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct CutOff {
    /// The log.
    pub log_id: LogId,
    /// The entry's sequence.
    pub sequence: u64,
    /// The entry's hash.
    pub hash: Hash,
}

/// Messages that an admin hides.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum HiddenContent {
    /// The message with this entry id.
    Entry(Hash),
    /// Every message of this user, future ones included.
    Author(UserId),
}

/// An operation that only an admin may perform, and that needs no proof outside its log.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum AdminAction {
    /// Voids all that lies beyond the cut-offs of the removals with these ids, suspensions included.
    LiftSuspensions(Vec<Hash>),
    /// Makes the author, or a junior admin, an ordinary member.
    Demote(Membership),
    /// Hides messages, or shows them again.
    SetHidden(HiddenContent, bool),
    /// Sets the group's name, which is sealed like a message.
    Rename(Vec<u8>),
    /// Sets whether only admins may write messages.
    RestrictPosting(bool),
    /// Invalidates the invite URLs that members have issued.
    ResetInviteUrls,
    /// States that the author issued an invite URL with the request key of this epoch.
    PublishInviteUrl(Hash),
    /// States that the requests to join with these ids were granted or declined.
    CloseRequests(Vec<Hash>),
    /// Sets whether a member may write although only admins may.
    AllowPosting(Membership, bool),
    /// Shows these prefixes of message logs, whatever their cut-offs are.
    KeepMessages(Vec<CutOff>),
    /// Stops asking admins about the late messages of an ended membership.
    DismissMessages(Membership),
    /// Stops a user's messages. `None` ends that.
    SetMuted(UserId, Option<MuteOrder>),
}

/// An admin's order that a user writes no further message.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct MuteOrder {
    /// The reason, sealed like a message.
    pub sealed_reason: Vec<u8>,
    /// The heads of the user's logs that the admin held. Other logs are cut at zero.
    pub cut_offs: Vec<CutOff>,
}

/// What an operation does.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum OperationBody {
    /// Adds users.
    Add {
        /// The new memberships.
        memberships: Vec<Membership>,
        /// Their role.
        role: Role,
    },
    /// Records a statement: an invitation, an appointment or a removal.
    Attest {
        /// The signed statement, which can also be shown without the log around it.
        attestation: Box<Attestation>,
        /// For a removal, what is kept of the member's logs. Other logs are cut at zero.
        cut_offs: Vec<CutOff>,
    },
    /// Copies a device's revocation from its user's root metafeed.
    RevokeDevice {
        /// Proves the revocation.
        proof: Box<DeviceCertificate>,
        /// What is kept of the logs of the device, and of its user's unconfirmed devices. `None`
        /// withholds new secrets from them without cutting their logs.
        cut_offs: Option<Vec<CutOff>>,
        /// The other devices that the root lists. Like `cut_offs`, it counts only if the author is
        /// the primary that signed `proof`.
        confirmed_devices: Vec<DeviceId>,
    },
    /// Starts an epoch.
    StartEpoch {
        /// Commits to the epoch's keys.
        epoch_id: EpochId,
        /// The [`Roster::get_removal_digest`](super::Roster::get_removal_digest) of the author.
        removal_digest: Hash,
    },
    /// Asks for the secrets of epochs of which a mirror supplied only the sync keys.
    RequestSecrets {
        /// The epochs.
        epoch_ids: Vec<EpochId>,
        /// The key to seal them to.
        encryption_key: EncryptionKey,
    },
    /// Answers a request for secrets.
    GrantSecrets {
        /// The key named by the request.
        encryption_key: EncryptionKey,
        /// The epochs whose secrets are sealed.
        epoch_ids: Vec<EpochId>,
        /// The HPKE ciphertext of the secrets.
        sealed_secrets: Vec<u8>,
    },
    /// Shows which primary certifies the author's device.
    ConfirmDevice(Box<DeviceCertificate>),
    /// Names the prefixes of message logs that the author had accepted before a removal cut them.
    Witness(Vec<CutOff>),
    /// Changes the group as an admin.
    Administer(AdminAction),
    /// Ends the suspension of a device, with the certificate that shows it as confirmed.
    ResumeDevice(Box<DeviceCertificate>),
    /// Like `Attest`, for an admin's departure or its demotion of itself.
    Resign {
        /// The signed statement.
        attestation: Box<Attestation>,
        /// For a departure, what is kept of the author's logs.
        cut_offs: Vec<CutOff>,
        /// The users on the author's roster that have not joined.
        pending_invitees: Vec<Membership>,
    },
    /// Shows these prefixes of the message logs of the author's user, which revocations have cut.
    KeepOwnMessages(Vec<CutOff>),
}

/// The body of an entry in a membership log. Its id is the entry's hash.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Operation {
    /// The newest operations that the author held.
    pub predecessors: Vec<Hash>,
    /// What the operation does.
    pub body: OperationBody,
}

/// An entry of a membership log is not a valid operation. The roster ignores it.
#[derive(Debug, thiserror::Error)]
pub enum OperationError {
    /// The bytes are not an operation.
    #[error("malformed operation: {0}")]
    Malformed(#[from] DecodeError),
    /// An embedded proof does not verify.
    #[error("invalid proof in operation: {0}")]
    InvalidProof(#[from] TreeError),
    /// The author of the log may not record this statement.
    #[error("the author of the operation is not the signer of its claim")]
    WrongAuthor,
    /// The certificate shows a device that was not removed.
    #[error("the certificate in a revocation does not show a removed device")]
    DeviceNotRemoved,
    /// The certificate shows a device that was not confirmed.
    #[error("the certificate in a resumption does not show a confirmed device")]
    DeviceNotConfirmed,
}

impl Operation {
    /// Encodes the operation with its format version.
    pub fn encode(&self) -> Vec<u8> {
        encode_value(&(OPERATION_VERSION, self))
    }

    /// Decodes the output of [`Self::encode`].
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let [LEGACY_OPERATION_VERSION..=OPERATION_VERSION, encoded @ ..] = bytes else {
            return Err(DecodeError::Invalid("operation version"));
        };
        let operation: Self = decode_value(encoded)?;
        if operation.predecessors.len() > MAX_PREDECESSORS {
            return Err(DecodeError::LimitExceeded {
                field: "predecessor count",
                actual: operation.predecessors.len() as u64,
                limit: MAX_PREDECESSORS,
            });
        }
        Ok(operation)
    }
}

/// Encodes the one operation that adds `user_ids` to a new group in `role`.
fn encode_addition(user_ids: &[UserId], role: Role) -> Vec<u8> {
    let memberships = user_ids.iter().copied().map(Membership::from).collect();
    Operation {
        predecessors: Vec::new(),
        body: OperationBody::Add { memberships, role },
    }
    .encode()
}

/// Encodes the first entry bodies of a founder's membership log: the start of the epoch of `key`,
/// then the additions of `mirror_ids` and of `user_ids`.
pub fn encode_founding_operations(
    key: &EpochKey,
    user_ids: &[UserId],
    mirror_ids: &[UserId],
) -> Vec<Vec<u8>> {
    let body = OperationBody::StartEpoch {
        epoch_id: key.compute_epoch_id(),
        removal_digest: Hash::default(),
    };
    let mut bodies = vec![
        Operation {
            predecessors: Vec::new(),
            body,
        }
        .encode(),
    ];
    for (user_ids, role) in [(mirror_ids, Role::Mirror), (user_ids, Role::Member)] {
        let chunks = user_ids.chunks(MAX_ADDITIONS_PER_OPERATION);
        bodies.extend(chunks.map(|chunk| encode_addition(chunk, role)));
    }
    bodies
}
