//! Why bytes crossed a link between a device and its relay.

use std::ops::Add;

use serde::{Deserialize, Serialize};

/// What received bytes were for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ByteCause {
    /// A group's backlog, as updates and deltas.
    Deltas,
    /// Responses to pulls in the link's session.
    Pulls,
    /// The records of either kind that the receiver had already stored.
    Repeats,
    /// Live entries.
    Pushes,
    /// Everything in circuits.
    Circuits,
    /// File transfers.
    Files,
    /// The session's tables, advertisements and pulls.
    SessionControl,
    /// The router's routes, declarations, reports and offers.
    RouterControl,
    /// Handshakes, acknowledgements and the overhead of records. It is what the other causes leave of a total.
    Framing,
}

const COUNTED_CAUSES: [ByteCause; 8] = [
    ByteCause::Deltas,
    ByteCause::Pulls,
    ByteCause::Repeats,
    ByteCause::Pushes,
    ByteCause::Circuits,
    ByteCause::Files,
    ByteCause::SessionControl,
    ByteCause::RouterControl,
];

/// The bytes of received messages, by cause.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BytesByCause([u64; COUNTED_CAUSES.len()]);

impl BytesByCause {
    /// Counts `byte_count` bytes. [`ByteCause::Framing`] is ignored.
    pub fn add_bytes(&mut self, cause: ByteCause, byte_count: usize) {
        if let Some(total) = self.0.get_mut(cause as usize) {
            *total += byte_count as u64;
        }
    }

    /// Moves `byte_count` counted bytes from `cause` to [`ByteCause::Repeats`].
    pub(crate) fn mark_repeated(&mut self, cause: ByteCause, byte_count: usize) {
        let byte_count = self.0[cause as usize].min(byte_count as u64);
        self.0[cause as usize] -= byte_count;
        self.0[ByteCause::Repeats as usize] += byte_count;
    }

    /// Iterates over each cause's change since `earlier`, where it is not zero.
    pub fn iter_changes(self, earlier: Self) -> impl Iterator<Item = (ByteCause, i64)> {
        let changes =
            (self.0.into_iter().zip(earlier.0)).map(|(now, before)| now as i64 - before as i64);
        (COUNTED_CAUSES.into_iter().zip(changes)).filter(|(_, change)| *change != 0)
    }
}

impl Add for BytesByCause {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index] + other.0[index]))
    }
}
