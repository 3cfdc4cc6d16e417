//! Symmetric key material.

use std::fmt;

use rand::Rng;
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;
use zeroize::ZeroizeOnDrop;

use crate::{Hash, SeededRng};

/// 32 secret bytes: zeroed on drop, compared in constant time and hidden from debug output.
#[derive(Clone, ZeroizeOnDrop, Serialize, Deserialize)]
pub struct Secret([u8; 32]);

impl Secret {
    /// Wraps existing key bytes.
    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        Self(bytes)
    }

    /// Draws a new secret from `rng`.
    pub fn generate(rng: &mut SeededRng) -> Self {
        let mut secret = Self([0; 32]);
        rng.fill_bytes(&mut secret.0);
        secret
    }

    /// Returns the key bytes.
    pub fn as_bytes(&self) -> &[u8; 32] {
        &self.0
    }

    /// Derives an independent secret. `label` names the use and must contain no NUL byte.
    pub fn derive_secret(&self, label: &'static str, input: &[u8]) -> Self {
        Self(self.compute_mac(label, input).0)
    }

    /// Computes a keyed hash of `input`. `label` must differ from every `derive_secret` label.
    pub fn compute_mac(&self, label: &'static str, input: &[u8]) -> Hash {
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        hasher.update(label.as_bytes()).update(&[0]).update(input);
        Hash(hasher.finalize().into())
    }
}

impl PartialEq for Secret {
    fn eq(&self, other: &Self) -> bool {
        self.0.ct_eq(&other.0).into()
    }
}

impl Eq for Secret {}

impl fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Secret(..)")
    }
}
