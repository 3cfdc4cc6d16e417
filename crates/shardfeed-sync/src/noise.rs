//! Noise handshakes whose ephemeral keys come from the node's generator, so that runs replay.

use rand::{Rng, SeedableRng};
use shardfeed_core::SeededRng;
use snow::params::{CipherChoice, DHChoice, HashChoice};
use snow::resolvers::{CryptoResolver, DefaultResolver, RingResolver};
use snow::types::{Cipher, Dh, Hash, Random};

/// The length of the authentication tag of a Noise message.
pub const TAG_BYTES: usize = 16;

/// Returns a builder for `Noise_<pattern>_25519_ChaChaPoly_SHA256`.
///
/// # Panics
///
/// If `pattern`, such as `XX` or `NNpsk0`, is not a Noise handshake pattern.
pub fn create_builder<'a>(pattern: &'static str, rng: &mut SeededRng) -> snow::Builder<'a> {
    let parameters = format!("Noise_{pattern}_25519_ChaChaPoly_SHA256")
        .parse()
        .expect("pattern is a Noise handshake pattern");
    snow::Builder::with_resolver(parameters, Box::new(SeededResolver(rng.fork())))
}

struct SeededResolver(SeededRng);

impl CryptoResolver for SeededResolver {
    fn resolve_rng(&self) -> Option<Box<dyn Random>> {
        Some(Box::new(SeededRandom(self.0.clone())))
    }

    fn resolve_dh(&self, choice: &DHChoice) -> Option<Box<dyn Dh>> {
        DefaultResolver.resolve_dh(choice)
    }

    fn resolve_hash(&self, choice: &HashChoice) -> Option<Box<dyn Hash>> {
        RingResolver.resolve_hash(choice)
    }

    fn resolve_cipher(&self, choice: &CipherChoice) -> Option<Box<dyn Cipher>> {
        RingResolver.resolve_cipher(choice)
    }
}

struct SeededRandom(SeededRng);

impl Random for SeededRandom {
    fn try_fill_bytes(&mut self, destination: &mut [u8]) -> Result<(), snow::Error> {
        self.0.fill_bytes(destination);
        Ok(())
    }
}
