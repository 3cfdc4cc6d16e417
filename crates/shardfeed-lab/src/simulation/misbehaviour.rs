//! Message filters that turn a production node into a faulty peer.

use rand::RngExt;
use rand::seq::IndexedRandom;
use shardfeed_core::SeededRng;
use shardfeed_node::engine::MessageFilter;

const MAX_REPLAY_HISTORY_LENGTH: usize = 64;

/// How a faulty peer treats the messages that it sends or forwards.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Misbehaviour {
    /// Flips one bit in some messages.
    Corrupt,
    /// Drops some or all messages while its links stay alive.
    Stall,
    /// Sends earlier messages again.
    Replay,
}

impl Misbehaviour {
    /// Creates the filter; `rng` picks how many messages it affects, and which.
    pub fn create_filter(self, mut rng: SeededRng) -> MessageFilter {
        let probability = [0.05, 0.3, 1.0][rng.random_range(0..3)];
        let mut histories = std::collections::BTreeMap::<u8, Vec<Vec<u8>>>::new();
        Box::new(move |protocol, mut message| {
            if message.is_empty() || !rng.random_bool(probability) {
                return vec![message];
            }
            match self {
                Self::Corrupt => {
                    let index = rng.random_range(0..message.len());
                    message[index] ^= 1 << rng.random_range(0..8);
                    vec![message]
                }
                Self::Stall => Vec::new(),
                Self::Replay => {
                    let history = histories.entry(protocol as u8).or_default();
                    history.truncate(MAX_REPLAY_HISTORY_LENGTH);
                    history.insert(0, message.clone());
                    std::iter::once(message)
                        .chain(history.choose(&mut rng).cloned())
                        .collect()
                }
            }
        })
    }
}
