//! Invitations and their text form, the invite code.

use data_encoding::BASE32_NOPAD_NOCASE;
use serde::{Deserialize, Serialize};

use super::{
    Attestation, GroupDescriptor, GroupKind, MAX_GROUP_NAME_BYTES, Membership, RemovedParties, Role,
};
use crate::UserId;
use crate::codec::{decode_value, encode_value};
use crate::crypto::compute_hash;

/// Starts every code and names its format version.
const CODE_PREFIX: &str = "sfinvite1";
const CHECKSUM_BYTES: usize = 4;
/// The longest text accepted as an invite code.
const MAX_INVITE_CODE_BYTES: usize = 32 * 1024;

/// The text is not an invite code.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum InviteCodeError {
    /// The text is something else, or of another format version.
    #[error("invite_code must start with {CODE_PREFIX:?}, or with \"sfjoin1\" for a group link")]
    WrongPrefix,
    /// The text exceeds the length limit.
    #[error("invite_code is longer than {MAX_INVITE_CODE_BYTES} bytes")]
    TooLong,
    /// Characters are missing or altered.
    #[error("invite_code is truncated or mistyped: its checksum does not match")]
    ChecksumMismatch,
    /// The checksum matches, but the content is not an invitation.
    #[error("invite_code does not encode a valid invitation")]
    Malformed,
}

/// What an invitee needs to reach a group's members and be admitted.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Invitation {
    /// The group.
    pub descriptor: GroupDescriptor,
    /// A signed [`Statement::Invited`](super::Statement::Invited). It convinces a member that has not yet
    /// received the inviter's operation.
    pub attestation: Attestation,
    /// It follows the invitation in a code or an envelope. Those of release 0.1.0 have none.
    #[serde(skip)]
    pub preview: InvitationPreview,
    /// It follows the preview. Invitations of release 0.2.0 have none.
    #[serde(skip)]
    pub removed_parties: RemovedParties,
}

/// What the inviter tells an invitee that has not joined yet. It is not signed.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InvitationPreview {
    /// The group's name, if it was renamed.
    pub group_name: Option<String>,
    /// The name in the inviter's profile.
    pub inviter_name: Option<String>,
    /// The group's mirrors.
    pub mirror_ids: Vec<UserId>,
}

impl Invitation {
    /// Returns the invited membership and its role, if the invitation is well formed and signed.
    pub fn verify_invitee(&self) -> Option<(Membership, Role)> {
        let (membership, role) = self.attestation.statement.get_invitee()?;
        // Anyone can describe a conversation between two other users.
        if let GroupKind::Direct(partner) = self.descriptor.kind
            && let user_ids = [self.descriptor.founder, partner]
            && !(user_ids.contains(&self.attestation.get_signer().user_id)
                && (role == Role::Mirror || user_ids.contains(&membership.user_id)))
        {
            return None;
        }
        self.attestation
            .verify_signer(&self.descriptor.compute_group_id())
            .ok()?;
        let names = [&self.preview.group_name, &self.preview.inviter_name];
        let mut names = names.into_iter().flatten().chain([&self.descriptor.name]);
        let is_well_formed = names.all(|name| name.len() <= MAX_GROUP_NAME_BYTES)
            && self.removed_parties.is_well_formed()
            && (role == Role::Mirror || !self.descriptor.is_mirror_form())
            && self.descriptor.kind != GroupKind::OwnDevices;
        is_well_formed.then_some((membership, role))
    }

    /// Encodes the invitation in lower-case letters and digits.
    pub fn encode_code(&self) -> String {
        encode_code(
            CODE_PREFIX,
            encode_value(&(self, &self.preview, &self.removed_parties)),
        )
    }

    /// Parses an invite code, ignoring letter case, white space, hyphens and the words around it.
    pub fn parse_code(text: &str) -> Result<Self, InviteCodeError> {
        let encoded = decode_code(CODE_PREFIX, text)?;
        decode_value(&encoded)
            .or_else(|_| {
                let without_parties = decode_value(&encoded);
                without_parties
                    .map(|(invitation, preview)| (invitation, preview, Default::default()))
            })
            .map(|(invitation, preview, removed_parties)| Self {
                preview,
                removed_parties,
                ..invitation
            })
            .or_else(|_| decode_value(&encoded))
            .map_err(|_| InviteCodeError::Malformed)
    }
}

/// Returns `prefix`, then `bytes` and their checksum in lower-case base 32.
pub(crate) fn encode_code(prefix: &str, mut bytes: Vec<u8>) -> String {
    bytes.extend(compute_checksum(&bytes));
    prefix.to_owned() + &BASE32_NOPAD_NOCASE.encode(&bytes).to_ascii_lowercase()
}

/// Reverses [`encode_code`].
pub(crate) fn decode_code(prefix: &str, text: &str) -> Result<Vec<u8>, InviteCodeError> {
    if text.len() > MAX_INVITE_CODE_BYTES {
        return Err(InviteCodeError::TooLong);
    }
    let decode_digits = |digits: &str| {
        let bytes = BASE32_NOPAD_NOCASE.decode(digits.as_bytes()).ok()?;
        let (encoded, checksum) = bytes.split_last_chunk()?;
        (*checksum == compute_checksum(encoded)).then(|| encoded.to_vec())
    };
    crate::find_code(text, prefix, decode_digits).map_err(|error| match error {
        crate::FindCodeError::MissingPrefix => InviteCodeError::WrongPrefix,
        crate::FindCodeError::InvalidDigits => InviteCodeError::ChecksumMismatch,
    })
}

fn compute_checksum(bytes: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let hash = compute_hash("shardfeed v1 invite code", &[bytes]);
    std::array::from_fn(|index| hash.0[index])
}
