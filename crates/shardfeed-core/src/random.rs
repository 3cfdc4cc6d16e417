//! The source of every random choice.

use std::convert::Infallible;

use rand::rngs::SysRng;
use rand::{SeedableRng, TryCryptoRng, TryRng};
use rand_chacha::ChaCha20Rng;

const SYSTEM_FAILURE: &str = "the operating system supplies random bytes";

/// A cryptographic generator. A simulation seeds it, so that a run replays. A real node uses
/// [`from_system`](Self::from_system), because a seed in memory would yield every key drawn from it.
///
/// Give a component its own generator with [`fork`](SeedableRng::fork), which keeps the kind.
#[derive(Debug, Clone)]
pub struct SeededRng(Option<Box<ChaCha20Rng>>);

impl SeededRng {
    /// Returns a generator without state: each value comes from the operating system.
    ///
    /// Drawing from it panics if the operating system has no source of randomness.
    pub fn from_system() -> Self {
        Self(None)
    }
}

impl SeedableRng for SeededRng {
    type Seed = [u8; 32];

    fn from_seed(seed: Self::Seed) -> Self {
        Self(Some(Box::new(ChaCha20Rng::from_seed(seed))))
    }

    fn fork(&mut self) -> Self {
        Self(
            self.0
                .as_mut()
                .map(|seeded| Box::new(ChaCha20Rng::from_rng(seeded))),
        )
    }
}

impl TryRng for SeededRng {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        match &mut self.0 {
            Some(seeded) => seeded.try_next_u32(),
            None => Ok(SysRng.try_next_u32().expect(SYSTEM_FAILURE)),
        }
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        match &mut self.0 {
            Some(seeded) => seeded.try_next_u64(),
            None => Ok(SysRng.try_next_u64().expect(SYSTEM_FAILURE)),
        }
    }

    fn try_fill_bytes(&mut self, destination: &mut [u8]) -> Result<(), Infallible> {
        match &mut self.0 {
            Some(seeded) => return seeded.try_fill_bytes(destination),
            None => SysRng.try_fill_bytes(destination).expect(SYSTEM_FAILURE),
        }
        Ok(())
    }
}

impl TryCryptoRng for SeededRng {}

#[cfg(test)]
mod tests {
    use rand::RngExt;

    use super::*;

    /// A clone has all the state that a memory dump has.
    fn is_reproduced_by_clone(mut rng: SeededRng) -> bool {
        rng.clone().random::<u128>() == rng.random::<u128>()
    }

    #[test]
    fn only_a_seeded_generator_and_its_forks_can_be_replayed() {
        assert!(is_reproduced_by_clone(SeededRng::seed_from_u64(1).fork()));
        assert!(!is_reproduced_by_clone(SeededRng::from_system()));
        assert!(!is_reproduced_by_clone(SeededRng::from_system().fork()));
    }
}
