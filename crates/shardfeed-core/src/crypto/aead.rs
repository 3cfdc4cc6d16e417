//! Authenticated symmetric encryption, with counter and synthetic nonces.

use aes_siv::{KeyInit, siv::Aes256Siv};
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};
use subtle::ConstantTimeEq;
use zeroize::Zeroizing;

use super::CryptoError;
use crate::Secret;

/// The bytes that [`AeadKey::seal`] and [`seal_deterministic`] add to a plaintext.
pub const TAG_BYTES: usize = 16;

/// A ChaCha20-Poly1305 key. The caller must never seal twice with one nonce.
#[derive(Debug, Clone)]
pub struct AeadKey(LessSafeKey);

impl AeadKey {
    /// Uses `secret` as the key.
    pub fn new(secret: &Secret) -> Self {
        let key = UnboundKey::new(&CHACHA20_POLY1305, secret.as_bytes());
        Self(LessSafeKey::new(key.expect("the key has 32 bytes")))
    }

    /// Returns the ciphertext followed by its tag.
    pub fn seal(&self, nonce: [u8; 12], associated_data: &[u8], plaintext: &[u8]) -> Vec<u8> {
        let mut buffer = Vec::with_capacity(plaintext.len() + TAG_BYTES);
        buffer.extend_from_slice(plaintext);
        let nonce = Nonce::assume_unique_for_key(nonce);
        self.0
            .seal_in_place_append_tag(nonce, Aad::from(associated_data), &mut buffer)
            .expect("the plaintext is below 256 GiB");
        buffer
    }

    /// Authenticates and decrypts the output of [`Self::seal`].
    pub fn open(
        &self,
        nonce: [u8; 12],
        associated_data: &[u8],
        sealed: &[u8],
    ) -> Result<Vec<u8>, CryptoError> {
        let mut buffer = sealed.to_vec();
        let nonce = Nonce::assume_unique_for_key(nonce);
        self.0
            .open_in_place(nonce, Aad::from(associated_data), &mut buffer)
            .map_err(|_| CryptoError::DecryptionFailed)?;
        buffer.truncate(sealed.len() - TAG_BYTES);
        Ok(buffer)
    }
}

/// Seals `plaintext` without a nonce, by AES-SIV (RFC 5297) with 256-bit AES keys.
///
/// A forked writer that repeats `associated_data` reveals only whether the plaintexts are equal.
pub fn seal_deterministic(key: &Secret, associated_data: &[u8], plaintext: &[u8]) -> Vec<u8> {
    create_cipher(key)
        .encrypt([associated_data], plaintext)
        .expect("there is one header")
}

/// Decrypts and authenticates the output of [`seal_deterministic`].
pub fn open_deterministic(
    key: &Secret,
    associated_data: &[u8],
    sealed: &[u8],
) -> Result<Vec<u8>, CryptoError> {
    create_cipher(key)
        .decrypt([associated_data], sealed)
        .map_err(|_| CryptoError::DecryptionFailed)
}

/// Like [`open_deterministic`], for signed or stored data, which may have entry format 1. The tag
/// tells the two constructions apart.
pub fn open_stored(
    key: &Secret,
    associated_data: &[u8],
    sealed: &[u8],
) -> Result<Vec<u8>, CryptoError> {
    open_deterministic(key, associated_data, sealed)
        .or_else(|_| open_format_1(key, associated_data, sealed))
}

/// Expands `key` to the two AES keys.
fn create_cipher(key: &Secret) -> Aes256Siv {
    let mut keys = Zeroizing::new([0; 64]);
    blake3::Hasher::new_keyed(key.as_bytes())
        .update(b"aes-siv key\0")
        .finalize_xof()
        .fill(&mut *keys);
    Aes256Siv::new((&*keys).into())
}

/// Opens the SIV construction over keyed BLAKE3 that entry format 1 used.
fn open_format_1(
    key: &Secret,
    associated_data: &[u8],
    sealed: &[u8],
) -> Result<Vec<u8>, CryptoError> {
    let (tag, ciphertext) = sealed
        .split_first_chunk::<TAG_BYTES>()
        .ok_or(CryptoError::DecryptionFailed)?;
    let mut plaintext = vec![0; ciphertext.len()];
    blake3::Hasher::new_keyed(key.as_bytes())
        .update(b"siv keystream\0")
        .update(tag)
        .finalize_xof()
        .fill(&mut plaintext);
    for (plaintext_byte, ciphertext_byte) in plaintext.iter_mut().zip(ciphertext) {
        *plaintext_byte ^= ciphertext_byte;
    }
    let expected = blake3::Hasher::new_keyed(key.as_bytes())
        .update(b"siv tag\0")
        .update(&(associated_data.len() as u64).to_le_bytes())
        .update(associated_data)
        .update(&plaintext)
        .finalize();
    bool::from(expected.as_bytes()[..TAG_BYTES].ct_eq(tag))
        .then_some(plaintext)
        .ok_or(CryptoError::DecryptionFailed)
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;
    use crate::SeededRng;

    type Open = fn(&Secret, &[u8], &[u8]) -> Result<Vec<u8>, CryptoError>;

    #[test]
    fn only_the_exact_ciphertext_opens() {
        let rng = &mut SeededRng::seed_from_u64(1);
        let key = Secret::generate(rng);
        let cases: [(Vec<u8>, Open); 3] = [
            (
                AeadKey::new(&key).seal([0; 12], b"context", b"text"),
                |key, associated_data, sealed| {
                    AeadKey::new(key).open([0; 12], associated_data, sealed)
                },
            ),
            (
                seal_deterministic(&key, b"context", b"text"),
                open_deterministic,
            ),
            (seal_deterministic(&key, b"context", b"text"), open_stored),
        ];
        for (sealed, open) in cases {
            assert_eq!(open(&key, b"context", &sealed).unwrap(), b"text");
            assert!(open(&key, b"other", &sealed).is_err());
            assert!(open(&Secret::generate(rng), b"context", &sealed).is_err());
            for index in 0..sealed.len() {
                let mut altered = sealed.clone();
                altered[index] ^= 1;
                assert!(open(&key, b"context", &altered).is_err());
                assert!(open(&key, b"context", &sealed[..index]).is_err());
            }
        }
    }

    #[test]
    fn repeated_associated_data_does_not_repeat_the_keystream() {
        let key = Secret::from_bytes([1; 32]);
        let [first, second] = [b"common prefix, a", b"common prefix, b"]
            .map(|plaintext| seal_deterministic(&key, b"context", plaintext));
        assert_ne!(first[TAG_BYTES..][..12], second[TAG_BYTES..][..12]);
    }
}
