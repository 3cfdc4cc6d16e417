//! The recovery phrase, and replacing the primary device with it.

use std::time::Duration;

use shardfeed_core::Topic;
use shardfeed_core::tree::{RecoveryPhrase, RootState, UserKeys};

use super::root::convert_root_error;
use super::{DeviceState, IdentitySource};
use crate::{App, Error, Reason, Result};

/// How long a recovery waits without progress for the rest of the user's root.
pub(super) const ROOT_FETCH_TIMEOUT: Duration = Duration::from_secs(8);

/// How long a restored device waits without progress for a peer that holds the user's root.
const RESTORE_TIMEOUT: Duration = Duration::from_secs(60);
/// Set once a restore has erased the phrase of a pending recovery.
const INTERRUPTED_NAMESPACE: &str = "interrupted recovery/v1";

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
        let user = UserKeys::from_phrase(phrase);
        if user.user_id() != self.get_user_id() {
            return Err(Reason::PhraseOfOtherUser.to_error(format!(
                "phrase belongs to user {}, not {}",
                user.user_id(),
                self.get_user_id()
            )));
        }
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
        self.unlock_keyring(&user)?;
        self.import_keyring()
    }

    /// Continues the recovery in a restored store only with a phrase from the configuration. The
    /// original may have completed it and been revoked, which a new delegation would overrule.
    pub(super) fn review_restored_recovery(&mut self) -> Result<()> {
        let record = &mut self.identity.record;
        if let IdentitySource::Recover(phrase) = &self.config.identity {
            if self
                .store
                .get_value::<()>(INTERRUPTED_NAMESPACE, &[])?
                .is_some()
            {
                self.store.delete_value(INTERRUPTED_NAMESPACE, &[])?;
                record.takeover_phrase = Some(phrase.clone());
                self.unlock_keyring(&UserKeys::from_phrase(phrase))?;
            }
        } else if record.is_catching_up && record.takeover_phrase.take().is_some() {
            tracing::warn!(
                "the data directory was copied or restored during a recovery; unless this device is linked after a sync, enter the recovery phrase again"
            );
            self.store.put_value(INTERRUPTED_NAMESPACE, &[], &())?;
            self.erase_keyring_access()?;
        }
        Ok(())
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
            return self.save_identity();
        }
        self.replace_primary(&UserKeys::from_phrase(&phrase))?;
        self.save_decryption_key()?;
        self.save_identity()?;
        self.import_keyring()?;
        tracing::info!("recovery is complete; this device is the primary");
        self.handle_device_linked()
    }

    /// Whether the root already lists this device, and delegates to another one.
    fn is_recovery_superseded(&mut self) -> Result<bool> {
        let (user_id, device_id) = (self.get_user_id(), self.get_device_id());
        let head = self.store.get_root_head(&user_id)?;
        Ok(
            head.is_some_and(|head| head.delegation.primary != device_id)
                && self.store.certify_device(&user_id, device_id)?.is_some(),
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
