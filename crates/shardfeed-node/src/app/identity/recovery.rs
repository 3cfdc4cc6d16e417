//! The recovery phrase, and replacing the primary device with it.

use std::time::Duration;

use shardfeed_core::Topic;
use shardfeed_core::tree::{RecoveryPhrase, RootState, UserKeys};

use super::root::convert_root_error;
use super::state::Credential;
use super::{DeviceState, IdentitySource};
use crate::{App, Error, Reason, Result};

/// How long a recovery waits without progress for the rest of the user's root.
pub(super) const ROOT_FETCH_TIMEOUT: Duration = Duration::from_secs(8);

/// How long a restored device waits without progress for a peer that holds the user's root.
const RESTORE_TIMEOUT: Duration = Duration::from_secs(60);

impl App {
    /// Returns the recovery phrase. Only the user's first device has it, until
    /// [`Self::confirm_recovery_phrase`].
    pub fn get_recovery_phrase(&self) -> Result<RecoveryPhrase> {
        self.identity.record.unconfirmed_phrase.clone().ok_or_else(|| {
            Error::NotFound("this device does not hold the recovery phrase: only the first device does, until the backup is confirmed".to_owned())
        })
    }

    /// Whether this device started from a phrase and has not fetched the user's root yet.
    pub fn is_recovering(&self) -> bool {
        self.identity.record.takeover_phrase.is_some()
    }

    /// Whether this device was recovered, and no peer has supplied anything of its user. The phrase may
    /// be of no account. A profile name shows that the user means to start afresh.
    pub fn is_account_missing(&mut self) -> Result<bool> {
        Ok(self.is_successor_primary()
            && (self.store.list_device_certificates(&self.get_user_id())?).len() <= 1
            && self.list_devices()?.len() <= 1
            && self.read_own_name()?.0.is_none())
    }

    /// Erases the recovery phrase, which the user has written down.
    pub fn confirm_recovery_phrase(&mut self) -> Result<()> {
        self.identity.record.unconfirmed_phrase = None;
        self.save_identity()
    }

    /// Erases the copies of a phrase that release 0.3.0 left when it was confirmed.
    pub(crate) fn erase_retained_phrases(&self) {
        if let Err(error) = self.identity.record.erase_retained_phrases(&self.store) {
            tracing::error!(%error, "cannot erase the recovery phrase from an earlier database");
        }
    }

    /// Makes this device the primary, and links it again if it is suspended or its link is void. The
    /// former primary stays linked until it is revoked.
    pub fn claim_primary(&mut self, phrase: &RecoveryPhrase) -> Result<()> {
        let user = self.verify_phrase(phrase)?;
        if self.get_local_device_state() != Some(DeviceState::Suspended) {
            self.require_active_device()?;
        }
        self.require_compared_root()?;
        let record = &self.identity.record;
        if record.get_account().is_none() || record.takeover_phrase.is_some() {
            return Err(Reason::NotSynced.to_error(
                "pairing or recovery has not completed; sync with a peer first".to_owned(),
            ));
        }
        if self
            .require_primary()
            .and(self.require_current_root())
            .is_ok()
        {
            return Ok(());
        }
        self.replace_primary(&user)?;
        self.start_keyring_recovery(&user)?;
        self.import_keyring()
    }

    /// Returns the keys of `phrase` if it is the phrase of this device's user.
    pub(super) fn verify_phrase(&self, phrase: &RecoveryPhrase) -> Result<UserKeys> {
        let user = UserKeys::from_phrase(phrase);
        if user.user_id() != self.get_user_id() {
            return Err(Reason::PhraseOfOtherUser.to_error(format!(
                "phrase belongs to user {}, not {}",
                user.user_id(),
                self.get_user_id()
            )));
        }
        Ok(user)
    }

    /// Makes this device, which is not linked, link itself with `phrase` once it has fetched the root.
    pub(super) fn start_recovery(&mut self, phrase: &RecoveryPhrase) -> Result<()> {
        let (user, record) = (UserKeys::from_phrase(phrase), &mut self.identity.record);
        record.credential = Credential::Account((&user).into());
        record.takeover_phrase = Some(phrase.clone());
        self.start_keyring_recovery(&user)
    }

    /// Starts a recovery with a phrase from the configuration, unless the root lists this device. A
    /// restored store continues one only with that phrase: the original may have completed it and been
    /// revoked, which a new delegation would overrule.
    pub(super) fn start_pending_recovery(&mut self) -> Result<()> {
        if let IdentitySource::Recover(phrase) = self.config.identity.clone() {
            if !self.is_recovering() && !self.is_device_certified()? {
                self.start_recovery(&phrase)?;
            }
        } else if let record = &mut self.identity.record
            && record.is_catching_up
            && record.takeover_phrase.take().is_some()
        {
            tracing::warn!(
                "the data directory was copied or restored during a recovery; unless this device is linked after a sync, enter the recovery phrase again"
            );
            self.erase_keyring_access()?;
            self.save_identity()?;
        }
        Ok(())
    }

    /// Whether some branch of the root lists this device, be its link void.
    pub(super) fn is_device_certified(&mut self) -> Result<bool> {
        let (user_id, device_id) = (self.get_user_id(), self.get_device_id());
        Ok(self.store.certify_device(&user_id, device_id)?.is_some())
    }

    /// Links a device that started from the phrase, and erases the phrase.
    pub(super) fn complete_recovery(&mut self) -> Result<()> {
        let Some(phrase) = self.identity.record.takeover_phrase.take() else {
            return Ok(());
        };
        if self.is_recovery_superseded()? {
            tracing::warn!(
                "this device completed its recovery before a rollback, and another primary has replaced it"
            );
            self.save_identity()?;
            return self.recompute_keyring_access();
        }
        self.replace_primary(&UserKeys::from_phrase(&phrase))?;
        self.save_decryption_key()?;
        self.save_identity()?;
        self.import_keyring()?;
        // Otherwise `handle_device_enrolled` repeats them. Some may be from before the phrase was entered.
        if !self.has_other_live_device() {
            self.append_stored_settings_to_keyring()?;
        }
        self.recompute_keyring_access()?;
        tracing::info!("recovery is complete; this device is the primary");
        self.handle_device_enrolled()
    }

    /// Whether the root already lists this device, and delegates to another one.
    fn is_recovery_superseded(&mut self) -> Result<bool> {
        let (user_id, device_id) = (self.get_user_id(), self.get_device_id());
        let head = self.store.get_root_head(&user_id)?;
        Ok(
            head.is_some_and(|head| head.delegation.primary != device_id)
                && self.is_device_certified()?,
        )
    }

    /// Completes a recovery or restore without a peer's root if nothing has arrived since the last
    /// check. A device that has reached no peer keeps waiting.
    pub(super) fn check_stalled_root_fetch(&mut self) -> Result<()> {
        let position = self
            .store
            .read_topic_position(&Topic::User(self.get_user_id()))?;
        let timeout = if self.is_recovering() {
            ROOT_FETCH_TIMEOUT
        } else {
            RESTORE_TIMEOUT
        };
        match self.identity.recovery_position {
            _ if !self.has_reached_peer => {}
            Some((previous, since)) if previous == position => {
                if self.now - since >= timeout {
                    self.identity.record.is_catching_up = false;
                    self.save_identity()?;
                    return self.complete_recovery();
                }
            }
            _ => self.identity.recovery_position = Some((position, self.now)),
        }
        Ok(())
    }

    /// Delegates the root to this device, on a new chain if the old one is incomplete.
    fn replace_primary(&mut self, user: &UserKeys) -> Result<()> {
        let (device, wall_clock_ms) = (&self.identity.device, self.wall_clock_ms);
        let entry = if self.has_whole_root()? {
            self.identity
                .root
                .clone()
                .replace_primary(user, device, wall_clock_ms)
        } else {
            tracing::warn!("no reachable peer holds the user's whole root; starting a new chain");
            let head = self.store.get_root_head(&user.user_id())?;
            RootState::restart_chain(head.as_ref(), user, device, wall_clock_ms)
        };
        self.insert_own_root_entry(&entry.map_err(convert_root_error)?)?;
        self.settle_root_fork()
    }
}
