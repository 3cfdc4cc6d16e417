//! Writing the user's root, and settling its forks.

use shardfeed_core::replica::{Origin, TopicChange};
use shardfeed_core::tree::{
    DeviceCertificate, RootOperation, RootState, TreeError, UserKeys, VerifiedCertificate,
    VerifiedRootEntry,
};
use shardfeed_core::{DeviceId, Topic};

use super::DeviceState;
use super::lost_entries::find_lost_entries;
use crate::app::{Action, App};
use crate::{Error, Event, Reason, Result};

shardfeed_store::define_tables! {
    /// Maps each former primary, in the order of delegation, to its last certificate of this device.
    const FORMER_CERTIFICATES: Table<(u32, DeviceId), DeviceCertificate> =
        ("former certificates/v1", Copied, User);
}

/// Explains why a root operation of this device is invalid.
pub(super) fn convert_root_error(error: TreeError) -> Error {
    let message = error.to_string();
    match error {
        TreeError::UnknownDevice(_) => Error::NotFound(message),
        TreeError::Decode(_) => Error::LimitExceeded(message),
        TreeError::PrimaryNotLive(_) => Error::Conflict(format!(
            "{message}; first make another device the primary with the recovery phrase"
        )),
        _ => Error::Conflict(message),
    }
}

impl App {
    /// Writes the first root entry of a new user.
    pub(super) fn create_initial_root(&mut self) -> Result<()> {
        let (Some(phrase), None) = (
            &self.identity.record.unconfirmed_phrase,
            self.identity.root.head(),
        ) else {
            return Ok(());
        };
        let (_, entry) =
            RootState::create_user(&UserKeys::from_phrase(phrase), &self.identity.device);
        self.insert_own_root_entry(&entry)
    }

    /// Whether the root delegates to this device.
    pub(crate) fn is_primary(&self) -> bool {
        let delegation = self.identity.root.delegation();
        delegation.is_some_and(|delegation| delegation.primary == self.get_device_id())
    }

    /// Fails unless the root delegates to this device.
    pub(crate) fn require_primary(&self) -> Result<()> {
        match self.identity.root.delegation() {
            Some(delegation) if delegation.primary == self.get_device_id() => Ok(()),
            Some(delegation) if self.identity.record.takeover_phrase.is_none() => {
                Err(Reason::NotPrimary.to_error(format!(
                    "only the primary device ({}) links and removes devices; if it is lost, make this device the primary with the recovery phrase",
                    delegation.primary
                )))
            }
            _ => Err(Reason::NotSynced.to_error(
                "this device is not linked yet; it has to sync with a peer first".to_owned(),
            )),
        }
    }

    /// Fails while the stored root may be an outdated copy, which a new entry would fork.
    pub(super) fn require_current_root(&self) -> Result<()> {
        self.require_compared_root()?;
        if !self.has_whole_root()? {
            return Err(Reason::NotSynced.to_error("this device lacks part of the user's root; sync with a relay or another device, or claim the primary role with the recovery phrase".to_owned()));
        }
        Ok(())
    }

    /// Whether the stored chain reaches the best known head. A follower supplies only the head.
    pub(super) fn has_whole_root(&self) -> Result<bool> {
        let head = self.store.get_root_head(&self.get_user_id())?;
        Ok(head.is_some() && head.as_ref() == self.identity.root.head())
    }

    pub(super) fn require_compared_root(&self) -> Result<()> {
        if self.identity.record.is_catching_up {
            return Err(Reason::NotSynced.to_error("the data directory was copied or restored; sync with a peer before changing devices".to_owned()));
        }
        if (self.log_continuation).may_be_outdated(&Topic::User(self.get_user_id())) {
            return Err(Reason::NotSynced.to_error(
                "this device has not synced since its start; connect to a relay before changing devices",
            ));
        }
        Ok(())
    }

    pub(super) fn append_root_entry(&mut self, operation: RootOperation) -> Result<()> {
        self.require_primary()?;
        self.require_current_root()?;
        let entry = self
            .identity
            .root
            .clone()
            .append_entry(&self.identity.device, operation);
        self.insert_own_root_entry(&entry.map_err(convert_root_error)?)
    }

    pub(super) fn insert_own_root_entry(&mut self, entry: &VerifiedRootEntry) -> Result<()> {
        self.store.insert_root_entry(entry, Origin::Local)?;
        self.reload_root()
    }

    /// Reads the root and this device's certificate from the store. Returns whether either changed.
    pub(super) fn load_root(&mut self) -> Result<bool> {
        let user_id = self.get_user_id();
        let root = self.store.load_root_state(&user_id)?;
        let certificate = match self.store.certify_device(&user_id, self.get_device_id())? {
            Some(certificate) if self.store.is_certificate_void(&certificate)? => None,
            certificate => certificate,
        };
        let has_changed =
            root.head() != self.identity.root.head() || certificate != self.identity.certificate;
        (self.identity.root, self.identity.certificate) = (root, certificate);
        Ok(has_changed)
    }

    pub(super) fn reload_root(&mut self) -> Result<()> {
        let previous = self.identity.certificate.clone();
        if self.load_root()? {
            self.recompute_keyring_access()?;
            self.schedule_identity_timer();
            match previous {
                Some(previous) => self.retain_former_certificate(&previous)?,
                None => self.ignore_earlier_receipts(),
            }
            self.push_action(Action::Emit(Event::Devices));
        }
        Ok(())
    }

    /// Stores this device's `previous` certificate if another primary signed the current one.
    fn retain_former_certificate(&mut self, previous: &VerifiedCertificate) -> Result<()> {
        let delegation = &previous.root_entry().delegation;
        let current = self.identity.certificate.as_ref();
        if previous.is_live()
            && current.is_some_and(|current| current.root_entry().delegation != *delegation)
        {
            let name = (delegation.number, delegation.primary);
            let certificate = DeviceCertificate::from(previous);
            self.store
                .put_row(FORMER_CERTIFICATES, &name, &certificate)?;
        }
        Ok(())
    }

    /// Returns `current` or, if a competing primary revoked its signer, the latest certificate of
    /// this device whose signer was not revoked. The revoked primary can still hold the best root.
    pub(super) fn select_certificate(
        &self,
        current: &VerifiedCertificate,
    ) -> Result<DeviceCertificate> {
        // The primary's own certificate ends its removals by earlier primaries.
        let is_self_signed = current.root_entry().delegation.primary == self.get_device_id();
        if current.authority().delegation_number > 0
            && !is_self_signed
            && self.store.is_signer_removed(current)?
        {
            let former = self.store.list_rows(FORMER_CERTIFICATES)?;
            for (_, certificate) in former.into_iter().rev() {
                if let Ok(verified) = certificate.clone().verify()
                    && !self.store.is_signer_removed(&verified)?
                {
                    return Ok(certificate);
                }
            }
        }
        Ok(current.into())
    }

    pub(super) fn handle_own_root_change(&mut self, change: &TopicChange) -> Result<()> {
        if change.origin == Origin::Local {
            return Ok(());
        }
        self.reload_root()?;
        self.extend_root_from_certificates()?;
        self.settle_root_fork()
    }

    /// Appends the entries that continue the stored chain and arrived only inside certificates. After
    /// a rollback of the primary, followers may hold their only copies, or only their results.
    fn extend_root_from_certificates(&mut self) -> Result<()> {
        if self.identity.root.head().is_none() || self.has_whole_root()? {
            return Ok(());
        }
        let user_id = self.get_user_id();
        let certificates = self.store.list_tracked_certificates(&user_id)?;
        let mut entries = Vec::from_iter(certificates.iter().map(|held| held.root_entry().clone()));
        entries.extend(self.store.get_root_head(&user_id)?);
        entries.sort_by_key(|entry| entry.sequence);
        entries.dedup_by_key(|entry| entry.hash());
        for entry in entries {
            let (root, primary) = (&self.identity.root, &self.identity.device);
            let records = certificates.iter().filter_map(|held| held.record());
            if let Some(lost_entries) = find_lost_entries(root, primary, records, &entry) {
                for entry in lost_entries.iter().chain([&entry]) {
                    self.insert_own_root_entry(entry)?;
                }
            }
        }
        Ok(())
    }

    /// Carries the links and removals of losing branches over to the best chain.
    ///
    /// The entries are a deterministic function of the branches, so two copies of one primary
    /// write identical entries and do not fork the root again.
    pub(super) fn settle_root_fork(&mut self) -> Result<()> {
        if self
            .require_primary()
            .and(self.require_current_root())
            .is_err()
        {
            return Ok(());
        }
        let links = self.store.list_losing_enrollments(&self.get_user_id())?;
        let previous_head = self.identity.root.head().cloned();
        for certificate in self.list_branch_certificates()? {
            let (entry, root) = (certificate.root_entry(), &self.identity.root);
            // A primary that a competing primary revoked cannot sign its own removal.
            let Some(record) = certificate.record().filter(|record| {
                record.device_id != self.get_device_id() && root.merge_record(record).is_some()
            }) else {
                continue;
            };
            // A retired device keeps its linker, whose revocation ends the trust in it.
            if root.get_device(&record.device_id).is_none()
                && DeviceState::from(&record.status) != DeviceState::Revoked
            {
                self.adopt_device(&certificate, record.clone(), &links)?;
                continue;
            }
            self.append_root_entry(RootOperation::SettleFork {
                branch_hash: entry.hash(),
                records: vec![record.clone()],
            })?;
        }
        // A rival primary with the same delegation number suspended this device, and then lost.
        if self.get_local_device_state() == Some(DeviceState::Suspended) {
            self.confirm_device(self.get_device_id())?;
        }
        self.adopt_void_devices(&links)?;
        self.resolve_unknown_linkers(&links)?;
        self.suspend_unreviewed_devices()?;
        if self.identity.root.head() != previous_head.as_ref() && !self.is_rolled_back() {
            self.repeat_settings_for_new_recipients()?;
        }
        Ok(())
    }

    /// Lists the certificates that are valid on any branch.
    pub(super) fn list_branch_certificates(&self) -> Result<Vec<VerifiedCertificate>> {
        let (user_id, mut certificates) = (self.get_user_id(), Vec::new());
        let losing = self.store.list_losing_certificates(&user_id, None)?;
        for tracked in self
            .store
            .list_tracked_certificates(&user_id)?
            .into_iter()
            .chain(losing)
        {
            if !self.store.is_certificate_void(&tracked)? {
                certificates.push(
                    self.store
                        .find_unsettled_removal(&tracked)?
                        .unwrap_or(tracked),
                );
            }
        }
        Ok(certificates)
    }
}
