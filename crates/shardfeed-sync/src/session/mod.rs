//! The sync session: replication of the topics that two nodes share.
//!
//! Sync is pull-based. A node *advertises* the digest and weight of a topic that changed. A peer
//! whose digest differs and whose weight is not greater *pulls*: it describes its heads and gets
//! the batches that it lacks. Live entries are *pushed* together with their advertisement.
//!
//! A link session first agrees on a table of shared topics, or resumes a saved one, and then
//! audits all fingerprints. A circuit session covers one topic and finishes when both sides are
//! equal. The [`Replicator`] owns all sessions, so that each topic is pulled from one peer at a
//! time. Before a device pulls through a relay, it asks its caller for a fetch lease.
//!
//! `docs/protocol/session.md` describes the frames and the rules.

mod advertise;
mod config;
mod fragment;
mod frame;
mod index;
pub mod limits;
mod locks;
mod negotiate;
mod node;
mod opening;
mod outbox;
mod part;
mod prefetch;
mod pull;
mod recency;
mod refusal;
mod replay;
mod replicator;
mod response_cache;
mod root_checks;
mod serve;
mod service;
mod state;
mod table;
mod target_map;
#[cfg(test)]
mod tests;
mod types;

pub use self::frame::contains_batch;
pub use self::locks::UpdateProgress;
pub use self::part::PullPart;
pub use self::table::count_purposes;
pub use config::SessionConfig;
pub use replicator::Replicator;
pub use types::{
    RefusalCounts, ReplicatorConfig, ReplicatorEvent, SessionError, SessionId, SyncCounters,
};

type Result<T = ()> = std::result::Result<T, SessionError>;
