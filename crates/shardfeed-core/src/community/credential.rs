//! What a member shows: its membership to a relay, and also its name to its groups.

use data_encoding::HEXLOWER;
use serde::{Deserialize, Serialize};

use super::CardTerms;
use crate::codec::encode_value;
use crate::crypto::{Signature, VerifyingKey, compute_hash};
use crate::{Hash, UserId};

/// Names one user of one card in the public log. Only who has seen the card's key can tell the user.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HolderTag(String);

/// A card that is bound to one user. It reveals no name, and is useless to any other user.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credential {
    /// What the card grants.
    pub terms: CardTerms,
    /// The card's public key.
    pub card_key: VerifyingKey,
    pub(super) name_hash: Hash,
    pub(super) issuer_signature: Signature,
    pub(super) binding: Signature,
}

impl Credential {
    pub(super) fn compute_binding_challenge(user_id: &UserId) -> Hash {
        compute_hash("shardfeed v1 card binding", &[&user_id.0])
    }

    /// Whether the holder of `card_key` bound it to `user_id`. It does not check who issued the card.
    pub fn is_bound_to(&self, user_id: &UserId) -> bool {
        let challenge = Self::compute_binding_challenge(user_id);
        self.card_key.verify_hash(&challenge, &self.binding).is_ok()
    }

    pub(super) fn is_issued_by(&self, issuer_key: VerifyingKey) -> bool {
        let challenge = (self.terms).compute_challenge(&self.card_key, &self.name_hash);
        (issuer_key.verify_hash(&challenge, &self.issuer_signature)).is_ok()
    }

    /// Computes the tag of `user_id` as a user of this card.
    pub fn compute_holder_tag(&self, user_id: &UserId) -> HolderTag {
        let hash = compute_hash("shardfeed v1 card holder", &[&self.card_key.0, &user_id.0]);
        HolderTag(HEXLOWER.encode(&hash.0[..16]))
    }
}

/// A [`Credential`] with the name that it commits to.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberAttestation {
    /// The credential.
    pub credential: Credential,
    /// The name on the card. A poster has none.
    pub name: Option<String>,
    pub(super) name_salt: [u8; 16],
}

impl MemberAttestation {
    pub(super) fn compute_name_hash(salt: &[u8; 16], name: Option<&str>) -> Hash {
        compute_hash("shardfeed v1 card name", &[salt, &encode_value(&name)])
    }

    /// Whether the credential commits to `name` and is bound to `user_id`. It does not check who issued
    /// the card.
    pub fn is_bound_to(&self, user_id: &UserId) -> bool {
        Self::compute_name_hash(&self.name_salt, self.name.as_deref()) == self.credential.name_hash
            && self.credential.is_bound_to(user_id)
    }
}
