//! The user's identity and devices.

mod link_code;
mod state;

use shardfeed_core::replica::TopicChange;
use shardfeed_core::tree::{
    AuthorityProof, DeviceCertificate, DeviceKeys, RootState, TreeWriter, UserKeys,
};
use shardfeed_core::{DeviceId, Hash, PeerKey, Secret, SeededRng, Topic, UserId};
use shardfeed_store::Store;
use shardfeed_sync::CircuitId;

pub use self::link_code::{LinkCode, LinkCodeError};
use self::state::IdentityRecord;
pub use self::state::{IdentitySource, ProvisionedIdentity};
use super::{Action, App, AppConfig, CircuitInput};
use crate::{Error, Result};

pub(crate) struct Identity {
    record: IdentityRecord,
    device: DeviceKeys,
    peer_key: PeerKey,
    /// The best known chain of the user's root.
    root: RootState,
}

impl Identity {
    pub(crate) fn open(config: &AppConfig, store: &mut Store, rng: &mut SeededRng) -> Result<Self> {
        let record = IdentityRecord::open(&config.identity, config.is_relay, store, rng)?;
        Ok(Self {
            device: DeviceKeys::from_secret(record.device_secret.clone()),
            peer_key: record.compute_peer_key(),
            root: RootState::new(record.user_id),
            record,
        })
    }

    pub(crate) fn get_transport_secret(&self) -> Secret {
        self.record.transport_secret.clone()
    }

    pub(crate) fn get_peer_key(&self) -> PeerKey {
        self.peer_key
    }
}

impl App {
    /// Returns the user for whom this device writes.
    pub fn get_user_id(&self) -> UserId {
        self.identity.record.user_id
    }

    /// Returns the id of this device.
    pub fn get_device_id(&self) -> DeviceId {
        self.identity.device.device_id()
    }

    /// Whether the user's root lists this device as live.
    pub fn is_device_linked(&self) -> bool {
        let record = self.identity.root.get_device(&self.get_device_id());
        record.is_some_and(|record| record.status.is_live())
    }

    pub(crate) fn get_device_keys(&self) -> &DeviceKeys {
        &self.identity.device
    }

    /// Returns the secret that the user's devices share, once pairing has completed.
    pub(crate) fn get_account_secret(&self) -> Option<Secret> {
        self.identity
            .record
            .get_account()
            .map(|account| account.secret.clone())
    }

    /// Creates a writer for the current generation. The generation changes after a restore or a
    /// fork, so the writer must not outlive the operation.
    pub(crate) fn create_tree_writer(&self) -> TreeWriter {
        TreeWriter::new(
            self.get_user_id(),
            self.identity.device.clone(),
            self.identity.record.generation,
        )
    }

    /// Proves the status of one of the user's devices. Returns `None` while the root is unknown.
    pub(crate) fn certify_own_device(
        &self,
        device_id: DeviceId,
    ) -> Result<Option<DeviceCertificate>> {
        Ok(self.identity.root.certify_device(device_id))
    }

    /// Signs `challenge` as a live device of the user.
    pub(crate) fn prove_authority(&self, challenge: &Hash) -> Result<AuthorityProof> {
        let device_id = self.get_device_id();
        let certificate = self
            .identity
            .root
            .certify_device(device_id)
            .filter(|_| self.is_device_linked());
        let certificate = certificate
            .ok_or_else(|| Error::Conflict(format!("device {device_id} is not linked")))?;
        Ok(AuthorityProof::new(
            certificate,
            &self.identity.device,
            challenge,
        ))
    }

    pub(super) fn start_identity(&mut self) -> Result<()> {
        if let Some(phrase) = &self.identity.record.unconfirmed_phrase {
            (self.identity.root, _) =
                RootState::create_user(&UserKeys::from_phrase(phrase), &self.identity.device);
        }
        self.push_action(Action::Subscribe {
            subscription: Topic::User(self.get_user_id()).into(),
            key: None,
        });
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
