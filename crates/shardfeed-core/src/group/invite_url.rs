//! Invite URLs, with which anyone can ask a member for an invitation.

use serde::{Deserialize, Serialize};

use super::invitation::{decode_code, encode_code};
use super::{GroupDescriptor, InviteCodeError, MAX_GROUP_NAME_BYTES, open_envelope, seal_envelope};
use crate::codec::{Reader, decode_value, encode_value, write_bytes};
use crate::crypto::{DecryptionKey, EncryptionKey, compute_hash};
use crate::tree::AuthorityProof;
use crate::{GroupId, Hash, SeededRng, UserId};

const CODE_PREFIX: &str = "sfjoin1";
const REQUEST_TAG: u8 = 0x40;
const REFUSAL_TAG: u8 = 0x41;
/// A request is padded like an invitation, so that a relay sees no name's length.
const PADDING_BLOCK_BYTES: usize = 1024;

/// Proves that its holder has seen an invite URL.
pub type InviteToken = [u8; 16];

/// Names a group and a member who may invite. It holds no secret of the group.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupLink {
    /// The group.
    pub group_id: GroupId,
    /// The member whose inbox gets the requests.
    pub issuer: UserId,
    /// The result of [`Self::derive_token`].
    pub token: InviteToken,
    /// The group's name when the invite URL was made. It is not signed.
    pub name: String,
    /// Lets every admin open the requests. The code has it after the other fields, if at all.
    #[serde(skip)]
    pub request_key: Option<EncryptionKey>,
}

impl GroupLink {
    /// Derives the token of the invite URLs that `issuer` makes after `reset_count` resets.
    pub fn derive_token(
        descriptor: &GroupDescriptor,
        issuer: &UserId,
        reset_count: u32,
    ) -> InviteToken {
        let parameters = encode_value(&(issuer, reset_count));
        let mac = descriptor
            .derive_control_key()
            .compute_mac("group link token", &parameters);
        std::array::from_fn(|index| mac.0[index])
    }

    /// Encodes the invite URL in lower-case letters and digits.
    pub fn encode_code(&self) -> String {
        let mut bytes = encode_value(self);
        bytes.extend(self.request_key.iter().flat_map(encode_value));
        encode_code(CODE_PREFIX, bytes)
    }

    /// Parses an invite URL's code, ignoring letter case, white space and hyphens.
    pub fn parse_code(text: &str) -> Result<Self, InviteCodeError> {
        let bytes = decode_code(CODE_PREFIX, text)?;
        let link = match decode_value::<(Self, _)>(&bytes) {
            Ok((link, key)) => Some(Self {
                request_key: Some(key),
                ..link
            }),
            Err(_) => decode_value(&bytes).ok(),
        };
        link.filter(|link| link.name.len() <= MAX_GROUP_NAME_BYTES)
            .ok_or(InviteCodeError::Malformed)
    }
}

/// What the holder of an invite URL asks of its issuer.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct JoinRequest {
    /// The invite URL's group.
    pub group_id: GroupId,
    /// The invite URL's token.
    pub token: InviteToken,
    /// Distinguishes a new request from a copy of a dismissed one.
    pub nonce: u64,
    /// The name in the requester's profile.
    pub name: Option<String>,
}

/// A request whose proof has been verified.
#[derive(Debug, Clone)]
pub struct OpenedRequest {
    /// The requester.
    pub user_id: UserId,
    /// The key of the requesting device, to which a refusal is sealed.
    pub reply_key: EncryptionKey,
    /// The first admission that the requester has not had. Releases up to 0.3.0 omit it.
    pub admission: Option<u32>,
    /// The request.
    pub request: JoinRequest,
    /// What a holder of a community's card adds, or empty. The proof does not cover it.
    pub attachment: Vec<u8>,
}

/// The answer to a request that is not granted. Only those who opened the request know its nonce.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct JoinRefusal {
    /// The request's group.
    pub group_id: GroupId,
    /// The request's nonce.
    pub nonce: u64,
    /// Whether the invite URL no longer works. Otherwise the request was declined.
    pub is_invite_url_invalid: bool,
}

impl JoinRefusal {
    /// Encrypts the refusal to `reply_key`, a device of `requester`.
    pub fn seal(
        &self,
        requester: &UserId,
        reply_key: EncryptionKey,
        rng: &mut SeededRng,
    ) -> Vec<u8> {
        seal_envelope(
            REFUSAL_TAG,
            requester,
            [reply_key].into_iter(),
            &encode_value(self),
            rng,
        )
    }

    /// Returns the refusal if `sealed` opens with `key`.
    pub fn open(requester: &UserId, key: &DecryptionKey, sealed: &[u8]) -> Option<Self> {
        decode_value(&open_envelope(REFUSAL_TAG, requester, key, sealed)?).ok()
    }
}

impl JoinRequest {
    /// Computes the id by which admins name the request of `user_id` with `nonce`. It reveals neither.
    pub fn compute_id(user_id: &UserId, nonce: u64) -> Hash {
        compute_hash(
            "shardfeed v1 join request id",
            &[&user_id.0, &nonce.to_be_bytes()],
        )
    }

    /// Computes the hash that the requester's device signs.
    pub fn compute_challenge(&self) -> Hash {
        compute_hash("shardfeed v1 join request", &[&encode_value(self)])
    }

    /// Encrypts the request, its `proof`, the requester's next `admission` and `attachment` to
    /// `device_keys`, the devices of `issuer` and the invite URL's request key.
    pub fn seal(
        &self,
        proof: &AuthorityProof,
        admission: u32,
        attachment: &[u8],
        issuer: &UserId,
        device_keys: impl Iterator<Item = EncryptionKey>,
        rng: &mut SeededRng,
    ) -> Vec<u8> {
        let mut plaintext = Vec::new();
        write_bytes(&mut plaintext, &encode_value(&(self, proof)));
        write_bytes(&mut plaintext, &encode_value(&admission));
        write_bytes(&mut plaintext, attachment);
        plaintext.resize(plaintext.len().next_multiple_of(PADDING_BLOCK_BYTES), 0);
        seal_envelope(REQUEST_TAG, issuer, device_keys, &plaintext, rng)
    }

    /// Returns the request if `sealed` opens with `key` and its proof verifies.
    pub fn open(issuer: &UserId, key: &DecryptionKey, sealed: &[u8]) -> Option<OpenedRequest> {
        let plaintext = open_envelope(REQUEST_TAG, issuer, key, sealed)?;
        let mut reader = Reader::new(&plaintext);
        let encoded = reader.read_bytes("join request", plaintext.len()).ok()?;
        let (request, proof): (Self, AuthorityProof) = decode_value(encoded).ok()?;
        let admission = reader.read_bytes("admission", plaintext.len());
        let attachment = reader.read_bytes("attachment", plaintext.len());
        Some(OpenedRequest {
            attachment: attachment.unwrap_or_default().to_vec(),
            admission: admission.and_then(decode_value).ok(),
            user_id: proof.verify(&request.compute_challenge()).ok()?.user_id,
            reply_key: proof.certificate.verify().ok()?.record()?.encryption_key,
            request,
        })
    }
}
