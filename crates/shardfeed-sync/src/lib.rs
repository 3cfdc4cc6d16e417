//! Shardfeed's protocols, as state machines without I/O.
//!
//! Inputs are `handle_*` methods that take the current time; outputs are `poll_*` methods.
//! A [`link`] carries messages between two neighbours, a [`session`] replicates the topics that two
//! nodes share, and the [`router`] connects subscribers through nodes that do not hold a topic.
//! The [`subscriber`] decides what a node fetches through either.

#![forbid(unsafe_code)]

mod byte_causes;
pub mod files;
pub mod link;
mod memory;
pub mod noise;
pub mod reconcile;
pub mod router;
mod scheduler;
pub mod session;
pub mod subscriber;
mod token_bucket;
mod types;

pub use byte_causes::{ByteCause, BytesByCause};
pub use memory::MemoryUsage;
pub use scheduler::Scheduler;
pub use token_bucket::TokenBucket;
pub use types::{
    CircuitId, LinkId, LinkKind, Locality, MAX_MESSAGE_BYTES, PeerInfo, Priority, Role,
};
