//! The user's identity and devices.

use shardfeed_core::replica::TopicChange;
use shardfeed_core::{Hash, PeerKey, Secret, SeededRng, Topic};
use shardfeed_store::Store;
use shardfeed_sync::CircuitId;

use super::{App, AppConfig, CircuitInput};
use crate::Result;

/// How an empty store gets its identity.
#[derive(Debug, Clone, Default)]
pub enum IdentitySource {
    /// Create a new user.
    #[default]
    NewUser,
}

pub(crate) struct Identity {}

impl Identity {
    pub(crate) fn open(
        _config: &AppConfig,
        _store: &mut Store,
        _rng: &mut SeededRng,
    ) -> Result<Self> {
        todo!()
    }
    pub(crate) fn get_transport_secret(&self) -> Secret {
        todo!()
    }
    pub(crate) fn get_peer_key(&self) -> PeerKey {
        todo!()
    }
}

impl App {
    pub(super) fn start_identity(&mut self) -> Result<()> {
        Ok(())
    }
    pub(super) fn handle_identity_timeout(&mut self) -> Result<()> {
        Ok(())
    }
    pub(super) fn review_identity_changes(&mut self, _changes: &[TopicChange]) -> Result<()> {
        Ok(())
    }
    pub(super) fn handle_identity_topic_synced(&mut self, _topic: Topic) -> Result<()> {
        Ok(())
    }
    pub(super) fn handle_pairing_circuit(
        &mut self,
        _circuit: CircuitId,
        _code_id: Hash,
        _input: CircuitInput,
    ) -> Result<()> {
        Ok(())
    }
}
