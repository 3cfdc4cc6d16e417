//! The groups that a village's cards open.

use serde::{Deserialize, Serialize};

use super::VillageKey;
use crate::codec::{decode_value, encode_value};
use crate::crypto::{compute_hash, open_deterministic, seal_deterministic};
use crate::group::{GroupLink, InviteCodeError, InviteToken, decode_code, encode_code};
use crate::tree::{Authority, AuthorityProof};
use crate::{GroupId, Hash, UserId};

const CODE_PREFIX: &str = "sfoffer1";
const SEALING_CONTEXT: &[u8] = b"group offer";

/// An admin's statement that a village's cards admit to its group. It lasts as long as the invite URL
/// whose token it covers.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupOptIn {
    /// The community.
    pub community_id: UserId,
    /// The village.
    pub village_id: u32,
    /// The answer of a device of the invite URL's issuer to [`Self::compute_challenge`].
    pub proof: AuthorityProof,
}

impl GroupOptIn {
    /// Computes the hash that the admin's device signs.
    pub fn compute_challenge(
        community_id: &UserId,
        village_id: u32,
        group_id: &GroupId,
        token: &InviteToken,
    ) -> Hash {
        let encoded = encode_value(&(community_id, village_id, group_id, token));
        compute_hash("shardfeed v1 group opt-in", &[&encoded])
    }

    /// Returns the device that signed this for the invite URL with `group_id` and `token`.
    pub fn verify_signer(&self, group_id: &GroupId, token: &InviteToken) -> Option<Authority> {
        let challenge =
            Self::compute_challenge(&self.community_id, self.village_id, group_id, token);
        self.proof.verify(&challenge).ok()
    }
}

/// An invite URL and its issuer's opt-in. The office lists it for the village.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct GroupOffer {
    /// The invite URL.
    pub link: GroupLink,
    /// The opt-in.
    pub opt_in: GroupOptIn,
}

impl GroupOffer {
    fn encode(&self) -> Vec<u8> {
        encode_value(&(&self.link, self.link.request_key, &self.opt_in))
    }

    /// Returns `None` unless the invite URL's issuer signed the opt-in.
    fn decode(bytes: &[u8]) -> Option<Self> {
        let (mut link, request_key, opt_in): (GroupLink, _, GroupOptIn) =
            decode_value(bytes).ok()?;
        link.request_key = request_key;
        let signer = opt_in.verify_signer(&link.group_id, &link.token)?;
        (signer.user_id == link.issuer).then_some(Self { link, opt_in })
    }

    /// Encodes the offer for its admin to give to the office.
    pub fn encode_code(&self) -> String {
        encode_code(CODE_PREFIX, self.encode())
    }

    /// Parses and verifies the output of [`Self::encode_code`].
    pub fn parse_code(text: &str) -> Result<Self, InviteCodeError> {
        Self::decode(&decode_code(CODE_PREFIX, text)?).ok_or(InviteCodeError::Malformed)
    }

    /// Encrypts the offer for the village's public log.
    pub fn seal(&self, key: &VillageKey) -> Vec<u8> {
        seal_deterministic(&key.expand(), SEALING_CONTEXT, &self.encode())
    }

    /// Decrypts and verifies the output of [`Self::seal`].
    pub fn open(key: &VillageKey, sealed: &[u8]) -> Option<Self> {
        Self::decode(&open_deterministic(&key.expand(), SEALING_CONTEXT, sealed).ok()?)
    }

    /// Computes the name of `group_id` in the village's public log.
    pub fn compute_tag(key: &VillageKey, group_id: &GroupId) -> Hash {
        key.expand().compute_mac("group offer tag", &group_id.0)
    }
}
