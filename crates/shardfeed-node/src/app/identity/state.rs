//! The identity that a device keeps in its store.

use rand::Rng;
use serde::{Deserialize, Serialize};
use shardfeed_core::crypto::{DecryptionKey, EncryptionKey};
use shardfeed_core::tree::{DeviceKeys, RecoveryPhrase, UserKeys};
use shardfeed_core::{PeerKey, Secret, SeededRng, UserId};
use shardfeed_store::{IDENTITY_KEY, IDENTITY_NAMESPACE, Store, StoreError};

use super::LinkCode;
use super::pairing::IssuedCode;
use super::recovered_keys::{DEVICE_KEYS, KeyringAccess};
use crate::{Error, Result};

shardfeed_store::define_tables! {
    const IDENTITY: Table<(), IdentityRecord> = (IDENTITY_NAMESPACE, Copied, User, IDENTITY_KEY);
}

/// How an empty store gets its identity. A store that has one keeps it, and refuses a source that
/// names another user.
#[derive(Debug, Clone, Default)]
pub enum IdentitySource {
    /// Create a new user.
    #[default]
    NewUser,
    /// Join the user whose primary device issued the code.
    Link(LinkCode),
    /// Become the primary device of the user with this phrase.
    Recover(RecoveryPhrase),
    /// Use existing keys, which the user's root already links or will link by public key.
    Provisioned(Box<ProvisionedIdentity>),
}

/// The keys of a device that was set up outside the node.
#[derive(Debug, Clone)]
pub struct ProvisionedIdentity {
    /// The user. The node does not store the signing key.
    pub user: UserKeys,
    /// The device.
    pub device: DeviceKeys,
    /// The writer generation. The store must hold everything written in it so far.
    pub generation: u64,
}

impl IdentitySource {
    pub(super) fn get_user_id(&self) -> Option<UserId> {
        match self {
            Self::NewUser => None,
            Self::Link(code) => Some(code.user_id),
            Self::Recover(phrase) => Some(UserKeys::from_phrase(phrase).user_id()),
            Self::Provisioned(identity) => Some(identity.user.user_id()),
        }
    }
}

/// The keys that all of a user's devices hold.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Account {
    pub(super) secret: Secret,
    pub(super) keyring_key: EncryptionKey,
}

impl From<&UserKeys> for Account {
    fn from(user: &UserKeys) -> Self {
        Self {
            secret: user.account_secret().clone(),
            keyring_key: user.keyring_key().encryption_key(),
        }
    }
}

/// What connects this device to its user's other devices.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Credential {
    /// Pairing has not completed.
    LinkCode(LinkCode),
    Account(Account),
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct IdentityRecord {
    pub(super) user_id: UserId,
    pub(super) credential: Credential,
    pub(super) device_secret: Secret,
    pub(super) transport_secret: Secret,
    pub(super) generation: u64,
    /// The incarnation of the store in which `generation` is written.
    incarnation: u64,
    /// Kept until the user confirms the backup.
    pub(super) unconfirmed_phrase: Option<RecoveryPhrase>,
    /// Kept until this device has fetched the root and become its primary.
    pub(super) takeover_phrase: Option<RecoveryPhrase>,
    /// Set from the detection of a restore until the root has been compared with a peer's.
    pub(super) is_catching_up: bool,
    /// Kept from a recovery or a claim of the primary role until the first keyring sync.
    pub(super) keyring_access: Option<KeyringAccess>,
    pub(super) issued_codes: Vec<IssuedCode>,
}

/// Erases the recovery phrase from the `store` of a backup, because no revocation disables a phrase.
pub(crate) fn erase_stored_phrases(store: &mut Store) -> Result<(), StoreError> {
    let record = store.get_row(IDENTITY, &())?;
    let Some(mut record) = record.filter(|record| record.iter_phrases().next().is_some()) else {
        return Ok(());
    };
    (
        record.unconfirmed_phrase,
        record.takeover_phrase,
        record.keyring_access,
    ) = (None, None, None);
    store.delete_row(DEVICE_KEYS, &())?;
    store.put_row(IDENTITY, &(), &record)
}

impl IdentityRecord {
    /// Loads the record, or creates it from `source`.
    pub(super) fn open(
        source: &IdentitySource,
        is_relay: bool,
        store: &mut Store,
        rng: &mut SeededRng,
    ) -> Result<Self> {
        let incarnation = store.read_cursor().incarnation;
        let Some(mut record) = store.get_row(IDENTITY, &())? else {
            let record = Self::create(source, incarnation, rng);
            return record.save(store).map(|()| record);
        };
        if let Some(user_id) = source
            .get_user_id()
            .filter(|user_id| *user_id != record.user_id)
        {
            return Err(Error::Conflict(format!(
                "the data directory belongs to user {}, not {user_id}; link or recover into an empty directory",
                record.user_id
            )));
        }
        // A code that expired can be replaced without losing what the device wrote meanwhile.
        if let (Credential::LinkCode(stored), IdentitySource::Link(code)) =
            (&mut record.credential, source)
            && stored.compute_id() != code.compute_id()
        {
            *stored = code.clone();
            record.save(store)?;
        }
        if record.incarnation != incarnation {
            tracing::warn!("the data directory was copied or restored; starting a new generation");
            let is_copy = !store.is_same_file(record.incarnation);
            crate::app::feed::record_previous_incarnation(store, record.incarnation)?;
            record.incarnation = incarnation;
            record.generation = rng.next_u64();
            record.is_catching_up = true;
            // The original may have redeemed these.
            record.issued_codes.clear();
            // The original may still run, and links to one key displace each other. A relay keeps
            // its key because members have pinned it.
            if is_copy && !is_relay {
                record.transport_secret = Secret::generate(rng);
            }
            record.save(store)?;
        }
        Ok(record)
    }

    pub(super) fn save(&self, store: &mut Store) -> Result<()> {
        match store.get_row(IDENTITY, &())? {
            Some(previous) => self.erase_dropped_phrases(&previous, store)?,
            None => self.erase_retained_phrases(store)?,
        }
        Ok(store.put_row(IDENTITY, &(), self)?)
    }

    /// Erases the phrases that this record lacks from upgrade backups and damaged databases.
    pub(super) fn erase_retained_phrases(&self, store: &Store) -> Result<()> {
        let records = store.list_retained_identities()?;
        records
            .iter()
            .try_for_each(|previous| self.erase_dropped_phrases(previous, store))
    }

    fn erase_dropped_phrases(&self, previous: &Self, store: &Store) -> Result<()> {
        for phrase in previous.iter_phrases() {
            if previous.user_id != self.user_id || self.iter_phrases().next().is_none() {
                store.erase_retained_secret(phrase)?;
            }
        }
        Ok(())
    }

    fn iter_phrases(&self) -> impl Iterator<Item = &RecoveryPhrase> {
        self.unconfirmed_phrase.iter().chain(&self.takeover_phrase)
    }

    pub(super) fn get_account(&self) -> Option<&Account> {
        match &self.credential {
            Credential::Account(account) => Some(account),
            Credential::LinkCode(_) => None,
        }
    }

    pub(super) fn compute_peer_key(&self) -> PeerKey {
        PeerKey(
            DecryptionKey::from_secret(&self.transport_secret)
                .encryption_key()
                .0,
        )
    }

    pub(super) fn create(source: &IdentitySource, incarnation: u64, rng: &mut SeededRng) -> Self {
        let (device, generation) = match source {
            IdentitySource::Provisioned(identity) => (identity.device.clone(), identity.generation),
            _ => (DeviceKeys::generate(rng), rng.next_u64()),
        };
        let build_record = |user_id, credential| Self {
            user_id,
            credential,
            device_secret: device.secret().clone(),
            transport_secret: device.derive_transport_secret(),
            generation,
            incarnation,
            unconfirmed_phrase: None,
            takeover_phrase: None,
            is_catching_up: false,
            keyring_access: None,
            issued_codes: Vec::new(),
        };
        let build_user_record =
            |user: &UserKeys| build_record(user.user_id(), Credential::Account(user.into()));
        match source {
            IdentitySource::NewUser => {
                let phrase = RecoveryPhrase::generate(rng);
                let record = build_user_record(&UserKeys::from_phrase(&phrase));
                Self {
                    unconfirmed_phrase: Some(phrase),
                    ..record
                }
            }
            IdentitySource::Link(code) => {
                build_record(code.user_id, Credential::LinkCode(code.clone()))
            }
            IdentitySource::Recover(phrase) => {
                let user = &UserKeys::from_phrase(phrase);
                Self {
                    takeover_phrase: Some(phrase.clone()),
                    keyring_access: Some(user.into()),
                    ..build_user_record(user)
                }
            }
            IdentitySource::Provisioned(identity) => build_user_record(&identity.user),
        }
    }
}
