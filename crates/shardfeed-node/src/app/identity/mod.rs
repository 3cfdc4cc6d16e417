//! The user's identity and devices.
//!
//! Only the primary device writes the user's root. Other devices join by pairing with it, and any
//! device that is given the recovery phrase can replace it. Every device writes its own shards and
//! logs, and abandons them for a new generation at the first sign that its store was rolled back.

pub(crate) mod account_requests;
pub(crate) mod devices;
pub(crate) mod generation;
mod joining;
pub(crate) mod keyring;
pub(crate) mod keyring_arrivals;
pub(crate) mod keyring_cutoffs;
mod link_code;
mod lost_entries;
pub(crate) mod pairing;
pub(crate) mod recovered_keys;
mod recovery;
pub(crate) mod repetition;
pub(crate) mod revocation;
pub(crate) mod root;
pub(crate) mod state;

use std::collections::BTreeMap;
use std::time::Duration;

use shardfeed_core::replica::TopicChange;
use shardfeed_core::tree::{AuthorityProof, DeviceKeys, RootState, VerifiedCertificate};
use shardfeed_core::{DeviceId, Hash, Instant, PeerKey, Secret, SeededRng, Topic, UserId};
use shardfeed_store::Store;
use shardfeed_sync::CircuitId;

pub use self::devices::{DeviceState, DeviceView, MAX_DEVICE_NAME_CHARACTERS};
pub(crate) use self::keyring::KeyringSettings;
pub(crate) use self::keyring_arrivals::{KeyringPrefixes, KeyringQuery};
pub use self::link_code::{LinkCode, LinkCodeError};
pub use self::pairing::{LINK_CODE_LIFETIME, MAX_LINK_CODES};
use self::recovered_keys::RecoveredKeys;
pub use self::revocation::LateKind;
use self::state::IdentityRecord;
pub(crate) use self::state::erase_stored_phrases;
pub use self::state::{IdentitySource, ProvisionedIdentity};
use super::{Action, App, AppConfig, Timer};
use crate::{Reason, Result};

/// Link codes and the keyring key expire by running time, which is counted in steps of at most this.
/// The wall clock cannot be trusted, and the monotonic clock does not survive a restart.
const EXPIRY_INTERVAL: Duration = Duration::from_secs(60);
const EXPIRY_INTERVAL_MIN: Duration = Duration::from_secs(1);
/// A step is this fraction of the time counted since the start, so that short runs count too.
const EXPIRY_INTERVAL_DIVISOR: u32 = 4;

pub(crate) struct Identity {
    record: IdentityRecord,
    device: DeviceKeys,
    recovered_keys: RecoveredKeys,
    peer_key: PeerKey,
    /// The best whole chain of the user's root.
    root: RootState,
    /// The strongest valid certificate of this device, which may be from another chain.
    certificate: Option<VerifiedCertificate>,
    /// The position of the user's topic at the last check of a pending recovery or restore, and
    /// the time of the first check that found it.
    recovery_position: Option<(u64, Instant)>,
    /// The delay of the pending [`Timer::Identity`].
    timer_delay: Duration,
    /// The sum of the delays that have expired since the start.
    counted_time: Duration,
    written_logs: generation::WrittenLogs,
    /// Whether the store is known to have been rolled back or restored, until the next start.
    is_rolled_back: bool,
    /// Whether a peer that holds keyrings has synced with this device since the start.
    has_synced_keyring: bool,
    /// The handshake hash of each pairing circuit that has not carried a message yet.
    pairing_circuits: BTreeMap<CircuitId, Hash>,
}

impl Identity {
    pub(crate) fn open(config: &AppConfig, store: &mut Store, rng: &mut SeededRng) -> Result<Self> {
        let record = IdentityRecord::open(&config.identity, config.is_relay, store, rng)?;
        Ok(Self {
            device: DeviceKeys::from_secret(record.device_secret.clone()),
            recovered_keys: RecoveredKeys::load(store, record.keyring_access.as_ref())?,
            peer_key: record.compute_peer_key(),
            root: RootState::new(record.user_id),
            certificate: None,
            recovery_position: None,
            timer_delay: Duration::ZERO,
            counted_time: Duration::ZERO,
            written_logs: BTreeMap::new(),
            is_rolled_back: record.is_catching_up,
            has_synced_keyring: false,
            pairing_circuits: BTreeMap::new(),
            record,
        })
    }

    /// Opens the identity again. A failed call neither restarts the timeout of a recovery nor hides
    /// that the store was rolled back.
    pub(crate) fn reload(
        &mut self,
        config: &AppConfig,
        store: &mut Store,
        rng: &mut SeededRng,
    ) -> Result<()> {
        let previous = std::mem::replace(self, Self::open(config, store, rng)?);
        if previous.device.device_id() == self.device.device_id() {
            self.recovery_position = previous.recovery_position;
            (self.timer_delay, self.counted_time) = (previous.timer_delay, previous.counted_time);
            self.is_rolled_back |= previous.is_rolled_back;
            self.has_synced_keyring = previous.has_synced_keyring;
            if self.record.keyring_access.is_none() {
                self.recovered_keys = previous.recovered_keys;
            }
        }
        Ok(())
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
        self.get_live_certificate().is_some()
    }

    /// Returns the hash of the root entry that certifies this device, or `None` until it is linked.
    pub(crate) fn get_certificate_hash(&self) -> Option<Hash> {
        Some(self.get_live_certificate()?.root_entry().hash())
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

    /// Signs `challenge` as a live device of the user.
    pub(crate) fn prove_authority(&self, challenge: &Hash) -> Result<AuthorityProof> {
        let device_id = self.get_device_id();
        let certificate = self.get_live_certificate().ok_or_else(|| {
            Reason::NotSynced.to_error(format!("device {device_id} is not linked"))
        })?;
        Ok(AuthorityProof::new(
            self.select_certificate(certificate)?,
            &self.identity.device,
            challenge,
        ))
    }

    /// Fails if this device was suspended, retired or revoked. A device that is not linked yet may write.
    pub(crate) fn require_active_device(&self) -> Result<()> {
        let device_id = self.get_device_id();
        match self.get_local_device_state() {
            None | Some(DeviceState::Live) => Ok(()),
            Some(DeviceState::Suspended) => Err(Reason::DeviceSuspended.to_error(format!(
                "this device ({device_id}) is suspended because the device that linked it was revoked; confirm it on the primary device"
            ))),
            Some(_) => Err(Reason::DeviceRemoved.to_error(format!(
                "this device ({device_id}) was retired or revoked; link a new data directory to write again"
            ))),
        }
    }

    /// Returns what this device may do, or `None` until it is linked.
    pub fn get_local_device_state(&self) -> Option<DeviceState> {
        Some((&self.identity.certificate.as_ref()?.record()?.status).into())
    }

    pub(super) fn start_identity(&mut self) -> Result<()> {
        self.load_root()?;
        self.create_initial_root()?;
        self.start_pending_recovery()?;
        self.recompute_keyring_access()?;
        self.push_action(Action::Subscribe {
            subscription: Topic::User(self.get_user_id()).into(),
            key: None,
        });
        self.start_pairing();
        self.schedule_identity_timer();
        Ok(())
    }

    pub(super) fn handle_identity_timeout(&mut self) -> Result<()> {
        if self.identity.record.takeover_phrase.is_some() {
            self.schedule_identity_timer();
            return self.check_stalled_root_fetch();
        }
        let elapsed_time = self.identity.timer_delay;
        self.identity.counted_time += elapsed_time;
        self.expire_keyring_key(elapsed_time)?;
        if !self.identity.record.issued_codes.is_empty() {
            self.expire_enrollment_codes(elapsed_time);
            self.save_identity()?;
        }
        if self.has_expiring_secret() {
            self.schedule_identity_timer();
        }
        if self.identity.record.is_catching_up {
            self.schedule_identity_timer();
            self.check_stalled_root_fetch()?;
            self.update_issued_channels();
            // Subscribers with equal digests open no circuit by themselves.
            if self.has_reached_peer {
                self.push_action(Action::RequestReceipt(Topic::User(self.get_user_id())));
            }
        }
        self.request_account_keys()
    }

    /// Whether `topic` holds the user's root, and this device has to compare it with a peer's.
    pub(super) fn awaits_root_comparison(&self, topic: &Topic) -> bool {
        self.identity.record.is_catching_up && *topic == Topic::User(self.get_user_id())
    }

    /// Completes the changes that the user made before this device was linked.
    fn handle_device_enrolled(&mut self) -> Result<()> {
        self.repeat_settings_for_new_recipients()?;
        self.merge_replaced_profiles()
    }

    pub(super) fn handle_identity_changes(&mut self, changes: &[TopicChange]) -> Result<()> {
        let own_devices_topic = self.get_own_devices_group_id().map(Topic::Group);
        for change in changes {
            self.detect_rollback(change)?;
            self.record_keyring_arrivals(change)?;
            if Some(change.topic) == own_devices_topic {
                self.update_read_state_sharing()?;
            }
            if change.topic == Topic::User(self.get_user_id()) {
                let was_linked = self.is_device_linked();
                self.handle_own_root_change(change)?;
                self.update_issued_channels();
                self.update_read_state_sharing()?;
                self.witness_settings()?;
                self.import_keyring_changes(change)?;
                if !was_linked && !self.is_rolled_back() {
                    self.handle_device_enrolled()?;
                }
            }
        }
        Ok(())
    }

    pub(super) fn handle_identity_topic_synced(&mut self, topic: Topic) -> Result<()> {
        if topic == Topic::User(self.get_user_id()) {
            self.handle_keyring_synced()?;
            self.merge_replaced_profiles()?;
        } else if Some(topic) == self.get_own_devices_group_id().map(Topic::Group) {
            self.publish_earlier_read_state()?;
        }
        self.handle_root_compared(topic)
    }

    /// A peer, which may be only a follower, has the same root head and public logs of `topic`.
    pub(crate) fn handle_root_compared(&mut self, topic: Topic) -> Result<()> {
        let record = &mut self.identity.record;
        if topic != Topic::User(record.user_id)
            || !(record.is_catching_up || record.takeover_phrase.is_some())
        {
            return Ok(());
        }
        if std::mem::take(&mut record.is_catching_up) {
            self.save_identity()?;
        }
        self.reload_root()?;
        if self.has_whole_root()? {
            self.complete_recovery()?;
        }
        self.settle_root_fork()?;
        self.update_issued_channels();
        self.witness_settings()
    }

    fn save_identity(&mut self) -> Result<()> {
        self.schedule_identity_timer();
        self.identity.record.save(&mut self.store)
    }

    fn get_live_certificate(&self) -> Option<&VerifiedCertificate> {
        self.identity
            .certificate
            .as_ref()
            .filter(|certificate| certificate.is_live())
    }

    fn schedule_identity_timer(&mut self) {
        let record = &self.identity.record;
        if self.timers.contains_key(&Timer::Identity) {
            return;
        }
        let step = (self.identity.counted_time / EXPIRY_INTERVAL_DIVISOR)
            .clamp(EXPIRY_INTERVAL_MIN, EXPIRY_INTERVAL);
        self.identity.timer_delay = if self.is_recovering() || self.lacks_account_keys() {
            recovery::ROOT_FETCH_TIMEOUT
        } else if record.is_catching_up {
            step.min(recovery::ROOT_FETCH_TIMEOUT)
        } else if self.has_expiring_secret() {
            step
        } else {
            return;
        };
        self.set_timer(Timer::Identity, self.identity.timer_delay);
    }

    fn has_expiring_secret(&self) -> bool {
        !self.identity.record.issued_codes.is_empty()
            || self.identity.recovered_keys.get_keyring_key().is_some()
    }
}
