//! Finds which heads of a topic differ between two replicas, at a cost that follows the difference.
//!
//! The [`Requester`] sends a [`Summary`] of its heads. The [`Responder`] either derives the
//! [`Difference`] or asks for the next summary. Log ids and hashes are salted per session and
//! truncated, so a result can be wrong: the caller compares fingerprints afterwards and repeats
//! the exchange at [`Precision::Exact`] if they still differ.

mod iblt;
mod key;
mod requester;
mod responder;
mod summary;
#[cfg(test)]
mod tests;
mod vector;

pub use key::Precision;
pub(crate) use key::{compute_salted_hash, read_integer, write_integer};
pub use requester::Requester;
pub use responder::{Difference, Responder};
pub use summary::Summary;

/// The most IBLT symbols that a requester sends for one topic. They resolve about 40,000 changed
/// logs; beyond that it requests the whole topic.
pub const MAX_SYMBOLS: usize = 120_000;
