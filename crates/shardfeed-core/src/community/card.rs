//! Cards and posters: the printed codes with which a member enrols.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use super::{Batch, Credential, MemberAttestation};
use crate::codec::{decode_value, encode_value};
use crate::crypto::{DecryptionKey, Signature, SigningKey, VerifyingKey, compute_hash};
use crate::group::{InviteCodeError, decode_code, encode_code};
use crate::{Hash, Secret, UserId};

const CODE_PREFIX: &str = "sfcard1";
/// The most users that one poster admits.
pub const MAX_CARD_USES: u32 = 1000;

/// A secret in a printed code. It is short because the size of the QR code matters.
type Seed = [u8; 16];

fn derive_seed(secret: &Secret, label: &'static str, number: u32) -> Seed {
    let mac = secret.compute_mac(label, &number.to_be_bytes());
    std::array::from_fn(|index| mac.0[index])
}

fn expand_seed(label: &'static str, seed: &Seed) -> Secret {
    Secret::from_bytes(compute_hash(label, &[seed]).0)
}

/// The number that is printed on a card, such as `0a1b2c3d-17`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct CardId {
    /// The batch in which the card was issued.
    pub batch_id: u32,
    /// The card's number in its batch, from 1.
    pub serial: u32,
}

/// The text is not a [`CardId`].
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("invalid card_id: expected a number such as 0a1b2c3d-17, got {0:?}")]
pub struct ParseCardIdError(String);

impl fmt::Display for CardId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:08x}-{}", self.batch_id, self.serial)
    }
}

impl FromStr for CardId {
    type Err = ParseCardIdError;

    fn from_str(text: &str) -> Result<Self, ParseCardIdError> {
        let parse_parts = |(batch_id, serial): (&str, &str)| {
            Some(Self {
                batch_id: u32::from_str_radix(batch_id, 16).ok()?,
                serial: serial.parse().ok()?,
            })
        };
        (crate::normalize_code(text).split_once('-'))
            .and_then(parse_parts)
            .ok_or_else(|| ParseCardIdError(text.chars().take(80).collect()))
    }
}

impl Serialize for CardId {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            serializer.collect_str(self)
        } else {
            (self.batch_id, self.serial).serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for CardId {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            (String::deserialize(deserializer)?.parse()).map_err(de::Error::custom)
        } else {
            let (batch_id, serial) = Deserialize::deserialize(deserializer)?;
            Ok(Self { batch_id, serial })
        }
    }
}

/// What a card grants.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct CardTerms {
    /// The community that issued it.
    pub community_id: UserId,
    /// The card.
    pub card_id: CardId,
    /// The holder's village.
    pub village_id: u32,
    /// How many users it admits: 1 for a card, more for a poster.
    pub use_limit: u32,
}

impl CardTerms {
    /// Computes what the key of the card's batch signs.
    pub(super) fn compute_challenge(&self, card_key: &VerifyingKey, name_hash: &Hash) -> Hash {
        let encoded = encode_value(&(self, card_key, name_hash));
        compute_hash("shardfeed v1 card", &[&encoded])
    }
}

/// Opens the list of a village's groups. Every card of the village holds it.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct VillageKey(Seed);

impl VillageKey {
    /// Derives the key of `village_id` from the community's `account_secret`.
    pub fn derive(account_secret: &Secret, village_id: u32) -> Self {
        Self(derive_seed(account_secret, "village key", village_id))
    }

    pub(super) fn expand(&self) -> Secret {
        expand_seed("shardfeed v1 village key", &self.0)
    }
}

/// The secret from which the office derives all cards of one batch.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct BatchSecret(pub Secret);

impl BatchSecret {
    fn derive_signing_key(&self) -> SigningKey {
        SigningKey::from_secret(&self.0.derive_secret("card issuer key", &[]))
    }

    /// Derives the key that opens the reports of who has used a card of the batch.
    pub fn derive_report_key(&self) -> DecryptionKey {
        DecryptionKey::from_secret(&self.0.derive_secret("card report key", &[]))
    }

    /// Returns the public record of this batch with `card_count` cards.
    pub fn describe_batch(&self, card_count: u32) -> Batch {
        Batch {
            issuer_key: Hash(self.derive_signing_key().verifying_key().0),
            report_key: Hash(self.derive_report_key().encryption_key().0),
            card_count,
        }
    }

    /// Signs a card, or a poster if `name` is `None`. Equal arguments give the same card.
    pub fn issue_card(
        &self,
        terms: CardTerms,
        name: Option<String>,
        village_key: VillageKey,
        relay_address: String,
    ) -> Card {
        let mut card = Card {
            terms,
            name,
            village_key,
            relay_address,
            seed: derive_seed(&self.0, "card seed", terms.card_id.serial),
            signature: Signature([0; 64]),
        };
        let card_key = card.derive_signing_key().verifying_key();
        let challenge = terms.compute_challenge(&card_key, &card.compute_name_hash());
        card.signature = self.derive_signing_key().sign_hash(&challenge);
        card
    }
}

/// The content of a printed code. Whoever has it can enrol.
#[derive(Clone, Serialize, Deserialize)]
pub struct Card {
    /// What it grants.
    pub terms: CardTerms,
    /// The name that it attests. A poster has none.
    pub name: Option<String>,
    /// Opens the list of the village's groups.
    pub village_key: VillageKey,
    /// The relay from which a new device gets the community's logs, or empty. It is not signed.
    pub relay_address: String,
    seed: Seed,
    signature: Signature,
}

impl Card {
    /// Encodes the card in upper-case letters and digits, which a QR code stores in 5.5 bits each.
    pub fn encode_code(&self) -> String {
        encode_code(CODE_PREFIX, encode_value(self)).to_ascii_uppercase()
    }

    /// Finds a card's code in `text`, such as a URL, ignoring letter case, white space and hyphens.
    pub fn parse_code(text: &str) -> Result<Self, InviteCodeError> {
        decode_value(&decode_code(CODE_PREFIX, text)?).map_err(|_| InviteCodeError::Malformed)
    }

    /// Binds the card to `user_id`. The result holds no secret with which another user could enrol.
    pub fn bind_user(&self, user_id: UserId) -> MemberAttestation {
        let card_key = self.derive_signing_key();
        MemberAttestation {
            credential: Credential {
                terms: self.terms,
                card_key: card_key.verifying_key(),
                name_hash: self.compute_name_hash(),
                issuer_signature: self.signature,
                binding: card_key.sign_hash(&Credential::compute_binding_challenge(&user_id)),
            },
            name: self.name.clone(),
            name_salt: self.derive_name_salt(),
        }
    }

    fn derive_signing_key(&self) -> SigningKey {
        SigningKey::from_secret(&expand_seed("shardfeed v1 card key", &self.seed))
    }

    fn derive_name_salt(&self) -> Seed {
        let salt = compute_hash("shardfeed v1 card name salt", &[&self.seed]);
        std::array::from_fn(|index| salt.0[index])
    }

    fn compute_name_hash(&self) -> Hash {
        MemberAttestation::compute_name_hash(&self.derive_name_salt(), self.name.as_deref())
    }
}
