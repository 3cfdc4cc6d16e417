//! HPKE (RFC 9180) in base mode with X25519, HKDF-SHA256 and ChaCha20-Poly1305.

use hpke::{Deserializable, Kem, OpModeR, OpModeS, Serializable};
use hpke::{aead::ChaCha20Poly1305, kdf::HkdfSha256, kem::X25519HkdfSha256};
use serde::{Deserialize, Serialize};

use super::{CryptoError, TAG_BYTES};
use crate::{Secret, SeededRng};

/// The bytes that [`EncryptionKey::seal`] adds to a plaintext.
pub const HPKE_OVERHEAD_BYTES: usize = 32 + TAG_BYTES;

/// An X25519 public key.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct EncryptionKey(pub [u8; 32]);

impl EncryptionKey {
    /// Checks that the key does not have small order.
    pub fn validate(&self) -> Result<(), CryptoError> {
        if x25519_dalek::x25519([1; 32], self.0) == [0; 32] {
            return Err(CryptoError::InvalidPublicKey);
        }
        Ok(())
    }

    /// Returns the encapsulated key followed by the ciphertext. `context` is the HPKE info string.
    /// The output does not identify the sender or the recipient.
    pub fn seal(
        &self,
        context: &[u8],
        plaintext: &[u8],
        rng: &mut SeededRng,
    ) -> Result<Vec<u8>, CryptoError> {
        let (encapsulated_key, ciphertext) = <X25519HkdfSha256 as Kem>::PublicKey::from_bytes(
            &self.0,
        )
        .and_then(|key| {
            hpke::single_shot_seal_with_rng::<ChaCha20Poly1305, HkdfSha256, X25519HkdfSha256>(
                &OpModeS::Base,
                &key,
                context,
                plaintext,
                &[],
                rng,
            )
        })
        .map_err(|_| CryptoError::InvalidPublicKey)?;
        Ok([&encapsulated_key.to_bytes()[..], &ciphertext].concat())
    }
}

/// An X25519 private key.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct DecryptionKey(Secret);

impl DecryptionKey {
    /// Uses `secret` as the private key.
    pub fn from_secret(secret: &Secret) -> Self {
        Self(secret.clone())
    }

    /// Computes the public key.
    pub fn encryption_key(&self) -> EncryptionKey {
        let private_key = x25519_dalek::StaticSecret::from(*self.0.as_bytes());
        EncryptionKey(x25519_dalek::PublicKey::from(&private_key).to_bytes())
    }

    /// Authenticates and decrypts the output of [`EncryptionKey::seal`].
    pub fn open(&self, context: &[u8], sealed: &[u8]) -> Result<Vec<u8>, CryptoError> {
        let (encapsulated_key, ciphertext) = sealed
            .split_at_checked(32)
            .ok_or(CryptoError::DecryptionFailed)?;
        Deserializable::from_bytes(self.0.as_bytes())
            .and_then(|key| {
                hpke::single_shot_open::<ChaCha20Poly1305, HkdfSha256, X25519HkdfSha256>(
                    &OpModeR::Base,
                    &key,
                    &Deserializable::from_bytes(encapsulated_key)?,
                    context,
                    ciphertext,
                    &[],
                )
            })
            .map_err(|_| CryptoError::DecryptionFailed)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn only_the_recipient_opens_the_ciphertext() {
        let rng = &mut SeededRng::seed_from_u64(1);
        let [recipient, other] =
            [(); 2].map(|()| DecryptionKey::from_secret(&Secret::generate(rng)));
        let sealed = recipient
            .encryption_key()
            .seal(b"context", b"text", rng)
            .unwrap();
        assert_eq!(sealed.len(), 4 + HPKE_OVERHEAD_BYTES);
        assert_eq!(recipient.open(b"context", &sealed).unwrap(), b"text");
        assert!(recipient.open(b"other", &sealed).is_err());
        assert!(recipient.open(b"context", &sealed[..20]).is_err());
        assert!(other.open(b"context", &sealed).is_err());
    }

    #[test]
    fn small_order_key_is_rejected() {
        let key = EncryptionKey([0; 32]);
        assert_eq!(key.validate(), Err(CryptoError::InvalidPublicKey));
        assert!(
            key.seal(b"", b"", &mut SeededRng::seed_from_u64(1))
                .is_err()
        );
    }
}
