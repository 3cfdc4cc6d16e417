//! Authenticated symmetric encryption, with counter and synthetic nonces.

use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};
use subtle::ConstantTimeEq;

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

/// Seals `plaintext` without a nonce, by the SIV construction over keyed BLAKE3.
///
/// The tag is a MAC of `associated_data` and `plaintext` and selects the keystream. A forked
/// writer that repeats `associated_data` therefore reveals only whether the plaintexts are equal.
pub fn seal_deterministic(key: &Secret, associated_data: &[u8], plaintext: &[u8]) -> Vec<u8> {
    let tag = compute_synthetic_iv(key, associated_data, plaintext);
    let mut sealed = vec![0; TAG_BYTES + plaintext.len()];
    sealed[..TAG_BYTES].copy_from_slice(&tag);
    apply_keystream(key, &tag, plaintext, &mut sealed[TAG_BYTES..]);
    sealed
}

/// Decrypts and authenticates the output of [`seal_deterministic`].
pub fn open_deterministic(
    key: &Secret,
    associated_data: &[u8],
    sealed: &[u8],
) -> Result<Vec<u8>, CryptoError> {
    let (tag, ciphertext) = sealed
        .split_first_chunk()
        .ok_or(CryptoError::DecryptionFailed)?;
    let mut plaintext = vec![0; ciphertext.len()];
    apply_keystream(key, tag, ciphertext, &mut plaintext);
    let expected_tag = compute_synthetic_iv(key, associated_data, &plaintext);
    bool::from(expected_tag.ct_eq(tag))
        .then_some(plaintext)
        .ok_or(CryptoError::DecryptionFailed)
}

fn compute_synthetic_iv(key: &Secret, associated_data: &[u8], plaintext: &[u8]) -> [u8; TAG_BYTES] {
    let mut tag = [0; TAG_BYTES];
    blake3::Hasher::new_keyed(key.as_bytes())
        .update(b"siv tag\0")
        .update(&(associated_data.len() as u64).to_le_bytes())
        .update(associated_data)
        .update(plaintext)
        .finalize_xof()
        .fill(&mut tag);
    tag
}

fn apply_keystream(key: &Secret, tag: &[u8; TAG_BYTES], input: &[u8], output: &mut [u8]) {
    blake3::Hasher::new_keyed(key.as_bytes())
        .update(b"siv keystream\0")
        .update(tag)
        .finalize_xof()
        .fill(output);
    for (output_byte, input_byte) in output.iter_mut().zip(input) {
        *output_byte ^= input_byte;
    }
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
        let cases: [(Vec<u8>, Open); 2] = [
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
