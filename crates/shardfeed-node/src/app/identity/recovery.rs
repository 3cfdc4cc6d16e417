//! The recovery phrase, and replacing the primary device with it.

use shardfeed_core::tree::{
    RecoveryPhrase, RootState, UserKeys, VerifiedCertificate, VerifiedRootEntry,
};

use super::root::{convert_root_error, report_incomplete_root};
use crate::{App, Error, Result};

impl App {
    /// Returns the recovery phrase. Only the user's first device has it, until
    /// [`Self::confirm_recovery_phrase`].
    pub fn get_recovery_phrase(&self) -> Result<RecoveryPhrase> {
        self.identity.record.unconfirmed_phrase.clone().ok_or_else(|| {
            Error::NotFound("this device does not hold the recovery phrase: only the first device does, until the backup is confirmed".to_owned())
        })
    }

    /// Erases the recovery phrase, which the user has written down.
    pub fn confirm_recovery_phrase(&mut self) -> Result<()> {
        self.identity.record.unconfirmed_phrase = None;
        self.save_identity()
    }

    /// Makes this device the primary, and links it again if a recovery has voided its link. The
    /// former primary stays linked until it is revoked.
    pub fn claim_primary(&mut self, phrase: &RecoveryPhrase) -> Result<()> {
        let user = UserKeys::from_phrase(phrase);
        if user.user_id() != self.get_user_id() {
            return Err(Error::InvalidArgument(format!(
                "phrase belongs to user {}, not {}",
                user.user_id(),
                self.get_user_id()
            )));
        }
        self.require_active_device()?;
        self.require_compared_root()?;
        let record = &self.identity.record;
        let has_joined = record.get_account().is_some() && record.takeover_phrase.is_none();
        if self
            .require_primary()
            .and(self.require_current_root())
            .is_ok()
            || (has_joined && self.replace_primary(&user)?)
        {
            return Ok(());
        }
        Err(report_incomplete_root())
    }

    /// Links a device that started from the phrase, if the root has arrived.
    pub(super) fn complete_recovery(&mut self) -> Result<()> {
        let Some(phrase) = &self.identity.record.takeover_phrase else {
            return Ok(());
        };
        if !self.replace_primary(&UserKeys::from_phrase(phrase))? {
            tracing::info!("recovery is waiting for a peer that holds the user's root");
            return Ok(());
        }
        tracing::info!("recovery is complete; this device is the primary");
        self.identity.record.takeover_phrase = None;
        self.save_identity()
    }

    /// Delegates the root to this device. Returns `false` if the stored records do not determine
    /// the device table.
    fn replace_primary(&mut self, user: &UserKeys) -> Result<bool> {
        let entries = self.build_takeover_entries(user)?;
        entries
            .iter()
            .try_for_each(|entry| self.insert_own_root_entry(entry))?;
        Ok(!entries.is_empty())
    }

    fn build_takeover_entries(&self, user: &UserKeys) -> Result<Vec<VerifiedRootEntry>> {
        let Some(head) = self.store.get_root_head(&user.user_id())? else {
            return Ok(Vec::new());
        };
        let (mut root, device) = (self.identity.root.clone(), &self.identity.device);
        let entries = if root.head() == Some(&head) {
            root.replace_primary(user, device, self.wall_clock_ms)
                .map(|entry| vec![entry])
        } else {
            // Only followers were reached. They hold the head and device certificates, not the chain.
            let certificates = self.store.list_device_certificates(&user.user_id())?;
            let records = certificates
                .iter()
                .filter_map(VerifiedCertificate::record)
                .cloned();
            RootState::rebuild_chain(&head, records, user, device, self.wall_clock_ms)
        };
        entries.map_err(convert_root_error)
    }
}
