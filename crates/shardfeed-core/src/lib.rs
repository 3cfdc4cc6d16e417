//! Shardfeed's data model: entries, logs, metafeeds, proofs, group state and keys.
//!
//! This crate performs no I/O. Callers supply the time and the random number generator.

#![forbid(unsafe_code)]

pub mod batch;
pub mod blob;
pub mod codec;
pub mod community;
pub mod crypto;
pub mod group;
mod id;
mod input;
pub mod log;
mod random;
pub mod replica;
mod secret;
mod time;
mod topic;
pub mod tree;

pub use id::{BlobId, DeviceId, GroupId, Hash, LogId, ParseIdError, PeerKey, UserId};
pub use input::{FindCodeError, find_code, normalize_code};
pub use random::SeededRng;
pub use secret::Secret;
pub use time::Instant;
pub use topic::{Selection, Subscription, Topic};
