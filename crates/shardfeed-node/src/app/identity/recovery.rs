//! The recovery phrase, and replacing the primary device with it.

use std::time::Duration;

use shardfeed_core::Topic;
use shardfeed_core::tree::{RecoveryPhrase, RootState, UserKeys};

use super::DeviceState;
use super::root::convert_root_error;
use crate::{App, Error, Reason, Result};

/// How long a recovery waits without progress for the rest of the user's root.
pub(super) const ROOT_FETCH_TIMEOUT: Duration = Duration::from_secs(8);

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
        self.unlock_keyring(&user)
    }

    /// Links a device that started from the phrase, and erases the phrase.
    pub(super) fn complete_recovery(&mut self) -> Result<()> {
        let Some(phrase) = self.identity.record.takeover_phrase.take() else {
            return Ok(());
        };
        self.replace_primary(&UserKeys::from_phrase(&phrase))?;
        self.save_decryption_key()?;
        tracing::info!("recovery is complete; this device is the primary");
        self.save_identity()
    }

    /// Completes a recovery or restore without a peer's root if nothing has arrived since the last
    /// check. A device that has reached no peer keeps waiting.
    pub(super) fn check_stalled_root_fetch(&mut self) -> Result<()> {
        let position = self
            .store
            .read_topic_position(&Topic::User(self.get_user_id()))?;
        if self.has_reached_peer
            && self.identity.recovery_position.replace(position) == Some(position)
        {
            self.identity.record.is_catching_up = false;
            return self.complete_recovery();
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
