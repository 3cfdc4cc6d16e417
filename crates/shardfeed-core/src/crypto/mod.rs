//! Hashing, signatures and encryption.

mod aead;
mod multi_recipient;
mod public_key_encryption;
mod signature;

pub use aead::{AeadKey, TAG_BYTES, open_deterministic, open_stored, seal_deterministic};
pub use multi_recipient::MultiRecipientCiphertext;
pub use public_key_encryption::{DecryptionKey, EncryptionKey, HPKE_OVERHEAD_BYTES};
pub use signature::{
    Signature, SignatureCheck, SigningKey, VerifyingKey, verify_each, verify_signatures,
};

use crate::Hash;

/// A cryptographic check failed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum CryptoError {
    /// The public key is not a curve point, or has small order.
    #[error("public key is not a curve point of large order")]
    InvalidPublicKey,
    /// The signature does not match the key and the message.
    #[error("signature is invalid")]
    InvalidSignature,
    /// The ciphertext was altered, or sealed under another key or associated data.
    #[error("ciphertext failed authentication")]
    DecryptionFailed,
}

/// Hashes the concatenation of `parts` in the domain `label`.
///
/// `label` must contain no NUL byte, and at most one part may vary in length.
pub fn compute_hash(label: &'static str, parts: &[&[u8]]) -> Hash {
    let mut hasher = blake3::Hasher::new();
    hasher.update(label.as_bytes()).update(&[0]);
    for part in parts {
        hasher.update(part);
    }
    Hash(hasher.finalize().into())
}
