//! The sync session.
#![allow(unused_variables, missing_docs)]

mod types;

use shardfeed_core::replica::{Replica, TopicChange};
use shardfeed_core::{Hash, Instant, Secret, SeededRng, Subscription, Topic};

pub use types::{ReplicatorConfig, ReplicatorEvent, SessionError, SessionId};

use crate::{CircuitId, LinkId, PeerInfo, Priority, Role};

/// All sync sessions of one node.
pub struct Replicator {}

impl Replicator {
    pub fn new(config: ReplicatorConfig, rng: SeededRng) -> Self {
        Self {}
    }
    pub fn subscribe(&mut self, now: Instant, subscription: Subscription, key: Option<Secret>) {}
    pub fn unsubscribe(&mut self, now: Instant, topic: &Topic) {}
    pub fn set_service(&mut self, now: Instant, key: Secret, digest: Hash) {}
    pub fn remove_service(&mut self, now: Instant, key: &Secret) {}
    pub fn open_link_session(
        &mut self,
        now: Instant,
        replica: &mut dyn Replica,
        link: LinkId,
        peer: &PeerInfo,
    ) {
    }
    pub fn open_circuit_session(
        &mut self,
        now: Instant,
        circuit: CircuitId,
        subscription: Subscription,
        role: Role,
        handshake_hash: Hash,
    ) {
    }
    pub fn close_session(&mut self, now: Instant, replica: &mut dyn Replica, session: SessionId) {}
    /// On error the session has been removed; close its link or circuit.
    pub fn handle_message(
        &mut self,
        now: Instant,
        replica: &mut dyn Replica,
        session: SessionId,
        message: &[u8],
    ) -> Result<(), SessionError> {
        Ok(())
    }
    pub fn handle_commit(
        &mut self,
        now: Instant,
        replica: &mut dyn Replica,
        changes: &[TopicChange],
    ) {
    }
    pub fn handle_timeout(&mut self, now: Instant, replica: &mut dyn Replica) {}
    pub fn poll_timeout(&self) -> Option<Instant> {
        None
    }
    /// Returns each session with new output once. Call `poll_transmit` until it returns `None`.
    pub fn poll_ready(&mut self) -> Option<SessionId> {
        None
    }
    pub fn poll_transmit(
        &mut self,
        now: Instant,
        replica: &mut dyn Replica,
        session: SessionId,
        bulk_allowed: bool,
    ) -> Option<(Priority, Vec<u8>)> {
        None
    }
    pub fn poll_event(&mut self) -> Option<ReplicatorEvent> {
        None
    }
    pub fn is_synced(&self, session: SessionId) -> bool {
        false
    }
}
