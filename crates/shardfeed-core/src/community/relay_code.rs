//! The code with which a new relay joins a community.

use serde::{Deserialize, Serialize};

use crate::codec::{decode_value, encode_value};
use crate::crypto::{Signature, SigningKey, VerifyingKey, compute_hash};
use crate::group::{InviteCodeError, decode_code, encode_code};
use crate::{Hash, Secret, UserId};

const CODE_PREFIX: &str = "sfrelay1";

/// Whoever has it can have one relay listed, while the records hold its key as open.
#[derive(Clone, Serialize, Deserialize)]
pub struct RelayCode {
    /// The community.
    pub community_id: UserId,
    /// The address of a listed relay, from which the new one gets the records, or empty.
    pub neighbour_address: String,
    /// The secret of the code's key.
    pub secret: Secret,
}

/// A [`RelayCode`] that is bound to one relay.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayCodeUse {
    /// The code's public key.
    pub key: Hash,
    signature: Signature,
}

fn compute_challenge(relay_id: &UserId) -> Hash {
    compute_hash("shardfeed v1 relay code", &[&relay_id.0])
}

impl RelayCode {
    /// Encodes the code as text.
    pub fn encode_code(&self) -> String {
        encode_code(CODE_PREFIX, encode_value(self))
    }

    /// Parses the output of [`Self::encode_code`].
    pub fn parse_code(text: &str) -> Result<Self, InviteCodeError> {
        decode_value(&decode_code(CODE_PREFIX, text)?).map_err(|_| InviteCodeError::Malformed)
    }

    /// Binds the code to the relay whose identity is `relay_id`.
    pub fn bind_relay(&self, relay_id: &UserId) -> RelayCodeUse {
        let signing_key = SigningKey::from_secret(&self.secret);
        RelayCodeUse {
            key: Hash(signing_key.verifying_key().0),
            signature: signing_key.sign_hash(&compute_challenge(relay_id)),
        }
    }
}

impl RelayCodeUse {
    /// Whether the holder of the code bound it to `relay_id`. It does not check that the code is open.
    pub fn is_bound_to(&self, relay_id: &UserId) -> bool {
        let challenge = compute_challenge(relay_id);
        (VerifyingKey(self.key.0).verify_hash(&challenge, &self.signature)).is_ok()
    }
}
