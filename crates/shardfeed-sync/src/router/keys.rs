//! What a subscriber derives from a channel's key: tag, digests, labels, proofs and sealed batches.

use curve25519_dalek::constants::RISTRETTO_BASEPOINT_POINT;
use curve25519_dalek::ristretto::{CompressedRistretto, RistrettoPoint};
use curve25519_dalek::scalar::Scalar;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use serde::{Deserialize, Serialize};
use shardfeed_core::codec::{Reader, encode_value, write_bytes};
use shardfeed_core::crypto::{compute_hash, open_deterministic, seal_deterministic};
use shardfeed_core::replica::LIVE_PREFIX_LENGTH;
use shardfeed_core::{Hash, LogId, Secret, SeededRng, Subscription};

use super::channel::{Digest, Label};
use super::limits::MAX_UPDATE_BYTES;
use super::wire::truncate_hash;
use super::{ChannelSpec, StateId};

const MIN_PADDING_STEP: usize = 64;
/// The associated data of a sealed fragment. A batch has none.
const FRAGMENT_LABEL: &[u8] = b"fragment";

/// The name of a private channel: the Ristretto255 public key of a scalar derived from its key.
pub(super) type Tag = [u8; 32];

/// A channel as forwarders know it.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum ChannelName {
    Private(Tag),
    Public(Box<Subscription>),
}

impl ChannelName {
    /// Returns the index of the channel's tree in [`Parents`](super::topology::Parents).
    pub(super) fn get_tree_index(&self) -> usize {
        match self {
            Self::Private(tag) => 1 + usize::from(tag[1]) % super::topology::STRIPE_COUNT,
            Self::Public(_) => 0,
        }
    }

    pub(super) fn as_subscription(&self) -> Option<&Subscription> {
        match self {
            Self::Private(_) => None,
            Self::Public(subscription) => Some(subscription),
        }
    }
}

/// A [`ChannelSpec`] with its name, which takes a scalar multiplication for a private channel.
pub struct NamedChannel(pub(super) ChannelName, pub(super) ChannelKey);

impl From<ChannelSpec> for NamedChannel {
    fn from(spec: ChannelSpec) -> Self {
        let (name, key) = ChannelKey::from_spec(spec);
        Self(name, key)
    }
}

/// The key shared by a channel's subscribers. Anyone can compute that of a public channel.
#[derive(Clone)]
pub(super) struct ChannelKey(Secret);

impl ChannelKey {
    pub(super) fn from_spec(spec: ChannelSpec) -> (ChannelName, Self) {
        match spec {
            ChannelSpec::Public(subscription) => {
                let key = Self::from_public_name(&encode_value(&subscription));
                (ChannelName::Public(Box::new(subscription)), key)
            }
            ChannelSpec::Pseudonymous(mut subscription) => {
                let key = Self::from_public_name(&encode_value(&subscription));
                subscription.topic = super::compute_pseudonym(subscription.topic);
                (ChannelName::Public(Box::new(subscription)), key)
            }
            ChannelSpec::Private(secret) => {
                let tag = RistrettoPoint::mul_base(&derive_scalar(&secret))
                    .compress()
                    .0;
                (ChannelName::Private(tag), Self(secret))
            }
        }
    }

    pub(super) fn from_public_name(name: &[u8]) -> Self {
        Self(Secret::from_bytes(
            compute_hash("public channel key", &[name]).0,
        ))
    }

    pub(super) fn compute_digest(&self, state: StateId) -> Digest {
        truncate_hash(self.0.compute_mac("channel digest", &state.0))
    }

    /// Concatenates the labels of `heads`, which are log ids with sequences.
    pub(super) fn compute_labels(&self, heads: &[(LogId, u64)]) -> Vec<u8> {
        let compute_label = |(log_id, sequence): &(LogId, u64)| -> Label {
            let input = [&log_id.0[..LIVE_PREFIX_LENGTH], &sequence.to_le_bytes()].concat();
            truncate_hash(self.0.compute_mac("channel label", &input))
        };
        heads.iter().flat_map(compute_label).collect()
    }

    /// Computes the token that opens a direct circuit on the link named by `binding`.
    pub(super) fn compute_direct_token(&self, binding: &Hash) -> [u8; 16] {
        truncate_hash(self.0.compute_mac("channel direct token", &binding.0))
    }

    pub(super) fn compute_claim_token(&self, round: &[u8]) -> [u8; 8] {
        truncate_hash(self.0.compute_mac("channel claim token", round))
    }

    pub(super) fn seal_claim_reply(&self, token: &[u8], message: &[u8]) -> Vec<u8> {
        seal_deterministic(
            &self.0.derive_secret("channel claim key", token),
            &[],
            message,
        )
    }

    pub(super) fn open_claim_reply(&self, token: &[u8], sealed: &[u8]) -> Option<Vec<u8>> {
        open_deterministic(
            &self.0.derive_secret("channel claim key", token),
            &[],
            sealed,
        )
        .ok()
    }

    pub(super) fn derive_circuit_key(&self) -> Secret {
        self.0.derive_secret("channel circuit key", &[])
    }

    /// Seals `batch`. With `is_padded` it grows by at most 64 bytes or an eighth of its length.
    pub(super) fn seal_batch(&self, batch: &[u8], is_padded: bool) -> Vec<u8> {
        let mut padded = Vec::new();
        write_bytes(&mut padded, batch);
        if is_padded {
            let step = (padded.len().next_power_of_two() / 16).max(MIN_PADDING_STEP);
            padded.resize(padded.len().next_multiple_of(step), 0);
        }
        seal_deterministic(&self.derive_batch_key(), &[], &padded)
    }

    pub(super) fn open_batch(&self, sealed: &[u8]) -> Option<Vec<u8>> {
        let padded = open_deterministic(&self.derive_batch_key(), &[], sealed).ok()?;
        let batch = Reader::new(&padded).read_bytes("batch length", MAX_UPDATE_BYTES);
        batch.ok().map(Vec::from)
    }

    pub(super) fn seal_fragment(&self, fragment: &[u8]) -> Vec<u8> {
        seal_deterministic(&self.derive_batch_key(), FRAGMENT_LABEL, fragment)
    }

    pub(super) fn open_fragment(&self, sealed: &[u8]) -> Option<Vec<u8>> {
        open_deterministic(&self.derive_batch_key(), FRAGMENT_LABEL, sealed).ok()
    }

    fn derive_batch_key(&self) -> Secret {
        self.0.derive_secret("channel batch key", &[])
    }
}

/// One Schnorr proof that the prover knows the scalars of several tags.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Possession {
    commitment: [u8; 32],
    response: [u8; 32],
}

impl Possession {
    /// Proves possession of the keys of `channels` for the link named by `binding`.
    pub(super) fn prove(
        binding: &Hash,
        channels: &[(Tag, ChannelKey)],
        rng: &mut SeededRng,
    ) -> Self {
        let tags: Vec<Tag> = channels.iter().map(|(tag, _)| *tag).collect();
        // Hashing the statement into the nonce keeps the keys safe if the generator's state repeats.
        let statement = compute_hash("possession statement", &[&binding.0, tags.as_flattened()]);
        let nonce =
            derive_scalar(&Secret::generate(rng).derive_secret("possession nonce", &statement.0));
        let commitment = RistrettoPoint::mul_base(&nonce).compress().0;
        let challenges = compute_challenges(binding, &commitment, &tags);
        let weighted_keys = channels
            .iter()
            .zip(challenges)
            .map(|((_, key), challenge)| challenge * derive_scalar(&key.0));
        Self {
            commitment,
            response: (nonce - weighted_keys.sum::<Scalar>()).to_bytes(),
        }
    }

    pub(super) fn is_valid(&self, binding: &Hash, tags: &[Tag]) -> bool {
        let mut scalars = compute_challenges(binding, &self.commitment, tags);
        scalars.push(Scalar::from_bytes_mod_order(self.response));
        let points = tags
            .iter()
            .map(|tag| CompressedRistretto(*tag).decompress())
            .chain([Some(RISTRETTO_BASEPOINT_POINT)]);
        RistrettoPoint::optional_multiscalar_mul(scalars, points)
            .is_some_and(|point| point.compress().0 == self.commitment)
    }
}

/// Returns an independent 128-bit challenge for each tag.
fn compute_challenges(binding: &Hash, commitment: &[u8; 32], tags: &[Tag]) -> Vec<Scalar> {
    let seed = compute_hash(
        "possession challenge",
        &[&binding.0, commitment, tags.as_flattened()],
    );
    let mut stream = blake3::Hasher::new_keyed(&seed.0).finalize_xof();
    let read_challenge = |_| {
        let mut bytes = [0; 16];
        stream.fill(&mut bytes);
        Scalar::from(u128::from_le_bytes(bytes))
    };
    tags.iter().map(read_challenge).collect()
}

fn derive_scalar(secret: &Secret) -> Scalar {
    let mut bytes = [0; 64];
    for (index, half) in (0..).zip(bytes.chunks_mut(32)) {
        half.copy_from_slice(secret.derive_secret("channel scalar", &[index]).as_bytes());
    }
    Scalar::from_bytes_mod_order_wide(&bytes)
}
