//! Ed25519 under the ZIP-215 rules, by which batch and single verification agree.

use std::fmt;

use ed25519_zebra::{VerificationKey, VerificationKeyBytes, batch};
use rand::SeedableRng;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::CryptoError;
use crate::{DeviceId, Hash, Secret, SeededRng, UserId};

/// An Ed25519 signature.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "[[u8; 32]; 2]", into = "[[u8; 32]; 2]")]
pub struct Signature(pub [u8; 64]);

impl Signature {
    /// Fills a record's signature field until the record has been hashed.
    pub(crate) const PLACEHOLDER: Self = Self([0; 64]);
}

impl From<[[u8; 32]; 2]> for Signature {
    fn from(halves: [[u8; 32]; 2]) -> Self {
        Self(std::array::from_fn(|index| halves[index / 32][index % 32]))
    }
}

impl From<Signature> for [[u8; 32]; 2] {
    fn from(signature: Signature) -> Self {
        [0, 32].map(|offset| std::array::from_fn(|index| signature.0[offset + index]))
    }
}

impl fmt::Debug for Signature {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        data_encoding::HEXLOWER.encode_write(&self.0[..6], formatter)
    }
}

/// An Ed25519 private key, zeroed on drop. It signs only hashes, which carry the domain label.
#[derive(Clone)]
pub struct SigningKey(Zeroizing<ed25519_zebra::SigningKey>);

impl SigningKey {
    /// Expands `secret` as an Ed25519 seed.
    pub fn from_secret(secret: &Secret) -> Self {
        Self(ed25519_zebra::SigningKey::from_bytes(secret.as_bytes()).into())
    }

    /// Returns the public key.
    pub fn verifying_key(&self) -> VerifyingKey {
        VerifyingKey(self.0.verification_key().into())
    }

    /// Signs `hash`. The signature is deterministic.
    pub fn sign_hash(&self, hash: &Hash) -> Signature {
        Signature(self.0.sign(&hash.0).to_bytes())
    }
}

impl fmt::Debug for SigningKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SigningKey({:?})", self.verifying_key())
    }
}

/// An encoded Ed25519 public key. It is validated when it is used.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, std::hash::Hash, Serialize, Deserialize)]
pub struct VerifyingKey(pub [u8; 32]);

impl VerifyingKey {
    /// Checks that the key is a curve point of large order.
    pub fn validate(&self) -> Result<(), CryptoError> {
        self.decompress().map(drop)
    }

    /// Checks `signature` over `hash`.
    pub fn verify_hash(&self, hash: &Hash, signature: &Signature) -> Result<(), CryptoError> {
        self.decompress()?
            .verify(&signature.0.into(), &hash.0)
            .map_err(|_| CryptoError::InvalidSignature)
    }

    fn decompress(&self) -> Result<VerificationKey, CryptoError> {
        if self.has_small_order() {
            return Err(CryptoError::InvalidPublicKey);
        }
        VerificationKey::try_from(self.0).map_err(|_| CryptoError::InvalidPublicKey)
    }

    /// Anyone can sign for a key of small order. Comparing encodings avoids a second point
    /// decompression per batch item.
    fn has_small_order(&self) -> bool {
        let mut y_coordinate = self.0;
        y_coordinate[31] &= 0x7f;
        SMALL_ORDER_Y_COORDINATES.contains(&y_coordinate)
    }
}

impl fmt::Debug for VerifyingKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        Hash(self.0).fmt(formatter)
    }
}

impl From<UserId> for VerifyingKey {
    fn from(user_id: UserId) -> Self {
        Self(user_id.0)
    }
}

impl From<DeviceId> for VerifyingKey {
    fn from(device_id: DeviceId) -> Self {
        Self(device_id.0)
    }
}

const fn build_coordinate(first: u8, middle: u8, last: u8) -> [u8; 32] {
    let mut bytes = [middle; 32];
    bytes[0] = first;
    bytes[31] = last;
    bytes
}

/// The y coordinates 0, 1, p - 1, p and p + 1, then those of the points of order 8.
const SMALL_ORDER_Y_COORDINATES: [[u8; 32]; 7] = [
    build_coordinate(0, 0, 0),
    build_coordinate(1, 0, 0),
    build_coordinate(0xec, 0xff, 0x7f),
    build_coordinate(0xed, 0xff, 0x7f),
    build_coordinate(0xee, 0xff, 0x7f),
    [
        0x26, 0xe8, 0x95, 0x8f, 0xc2, 0xb2, 0x27, 0xb0, 0x45, 0xc3, 0xf4, 0x89, 0xf2, 0xef, 0x98,
        0xf0, 0xd5, 0xdf, 0xac, 0x05, 0xd3, 0xc6, 0x33, 0x39, 0xb1, 0x38, 0x02, 0x88, 0x6d, 0x53,
        0xfc, 0x05,
    ],
    [
        0xc7, 0x17, 0x6a, 0x70, 0x3d, 0x4d, 0xd8, 0x4f, 0xba, 0x3c, 0x0b, 0x76, 0x0d, 0x10, 0x67,
        0x0f, 0x2a, 0x20, 0x53, 0xfa, 0x2c, 0x39, 0xcc, 0xc6, 0x4e, 0xc7, 0xfd, 0x77, 0x92, 0xac,
        0x03, 0x7a,
    ],
];

/// One signature to verify.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct SignatureCheck {
    /// The signer.
    pub key: VerifyingKey,
    /// The signed hash.
    pub hash: Hash,
    /// The signature.
    pub signature: Signature,
}

impl SignatureCheck {
    /// Verifies this signature alone.
    pub fn verify(&self) -> Result<(), CryptoError> {
        self.key.verify_hash(&self.hash, &self.signature)
    }
}

/// The chunk size of batch verification; it bounds memory use.
const BATCH_SIZE: usize = 1024;

/// Verifies all of `checks`, about twice as fast as one by one. Fails if any of them is invalid.
pub fn verify_signatures(checks: &[SignatureCheck]) -> Result<(), CryptoError> {
    checks.chunks(BATCH_SIZE).try_for_each(|chunk| match chunk {
        [check] => check.verify(),
        _ => verify_chunk(chunk),
    })
}

/// Verifies the signatures of all `inputs` in one batch and returns a result for each. `prepare`
/// validates one input and appends its signature checks. If the batch fails, the inputs are
/// verified singly to find the invalid ones.
pub fn verify_each<Input, Output, Error: From<CryptoError>>(
    inputs: impl IntoIterator<Item = Input>,
    mut prepare: impl FnMut(Input, &mut Vec<SignatureCheck>) -> Result<Output, Error>,
) -> Vec<Result<Output, Error>> {
    let mut checks = Vec::new();
    let (mut results, ranges): (Vec<_>, Vec<_>) = inputs
        .into_iter()
        .map(|input| {
            let start = checks.len();
            (prepare(input, &mut checks), start..checks.len())
        })
        .unzip();
    if verify_signatures(&checks).is_err() {
        for (result, range) in results.iter_mut().zip(ranges) {
            if let Err(error) = checks[range].iter().try_for_each(SignatureCheck::verify) {
                *result = Err(error.into());
            }
        }
    }
    results
}

fn verify_chunk(checks: &[SignatureCheck]) -> Result<(), CryptoError> {
    // The coefficients derive from a hash of the whole batch (Fiat-Shamir), so a forger cannot
    // choose signatures after seeing them and no entropy source is needed.
    let mut transcript = blake3::Hasher::new_derive_key("shardfeed v1 batch coefficients");
    let mut verifier = batch::Verifier::new();
    for check in checks {
        if check.key.has_small_order() {
            return Err(CryptoError::InvalidPublicKey);
        }
        transcript
            .update(&check.key.0)
            .update(&check.hash.0)
            .update(&check.signature.0);
        let signature = ed25519_zebra::Signature::from(check.signature.0);
        verifier.queue((
            VerificationKeyBytes::from(check.key.0),
            signature,
            &check.hash,
        ));
    }
    verifier
        .verify(SeededRng::from_seed(transcript.finalize().into()))
        .map_err(|_| CryptoError::InvalidSignature)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_check(seed: u8) -> SignatureCheck {
        let key = SigningKey::from_secret(&Secret::from_bytes([seed; 32]));
        let hash = Hash([seed; 32]);
        SignatureCheck {
            key: key.verifying_key(),
            hash,
            signature: key.sign_hash(&hash),
        }
    }

    #[test]
    fn batch_fails_if_any_signature_is_invalid() {
        let checks: Vec<_> = (0..8).map(create_check).collect();
        assert_eq!(verify_signatures(&checks), Ok(()));
        for index in 0..checks.len() {
            let mut altered = checks.clone();
            altered[index].hash.0[0] ^= 1;
            assert_eq!(
                verify_signatures(&altered),
                Err(CryptoError::InvalidSignature)
            );
        }
    }

    #[test]
    fn small_order_keys_are_rejected() {
        // R = identity and s = 0 satisfy the cofactored equation exactly for keys of small order.
        let signature = Signature::from([build_coordinate(1, 0, 0), [0; 32]]);
        let hash = Hash::default();
        for sign_bit in [0, 0x80] {
            for mut bytes in SMALL_ORDER_Y_COORDINATES {
                bytes[31] |= sign_bit;
                let unchecked_key = VerificationKey::try_from(bytes).unwrap();
                assert!(unchecked_key.verify(&signature.0.into(), &hash.0).is_ok());
                let check = SignatureCheck {
                    key: VerifyingKey(bytes),
                    hash,
                    signature,
                };
                assert_eq!(check.verify(), Err(CryptoError::InvalidPublicKey));
                assert_eq!(
                    verify_signatures(&[create_check(1), check]),
                    Err(CryptoError::InvalidPublicKey)
                );
            }
        }
    }
}
