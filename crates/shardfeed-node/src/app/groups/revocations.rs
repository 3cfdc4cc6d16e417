//! Copies device revocations from root metafeeds into groups.
//!
//! The revoking device copies a revocation into each of its groups at once. Any other member that
//! learns of it from the root stops using the current epoch, and copies it only if the revoking
//! device's operation does not arrive in time.

use std::collections::BTreeSet;

use shardfeed_core::group::{Author, Change, OperationBody, Revocation, Role, Standing};
use shardfeed_core::replica::HeadChange;
use shardfeed_core::tree::{DeviceCertificate, DeviceRecord, DeviceStatus};
use shardfeed_core::{DeviceId, GroupId, Topic, UserId};

use shardfeed_store::LogKind;

use super::GroupState;
use super::ledger::{Ledger, is_leaf};
use crate::Result;
use crate::app::App;

/// The devices that were revoked on this device, which therefore names their cut-offs.
const REVOKED_NAMESPACE: &str = "group revocations/v1";

impl App {
    /// Called after this device retired or revoked `device_id` in its user's root.
    pub(crate) fn handle_device_revoked(&mut self, device_id: DeviceId) -> Result<()> {
        let user_id = self.get_user_id();
        let certificate = self.store.certify_device(&user_id, device_id)?;
        if let Some(DeviceRecord {
            status: DeviceStatus::Revoked(_),
            ..
        }) = certificate
            .as_ref()
            .and_then(|certificate| certificate.record())
        {
            self.store.put_value(REVOKED_NAMESPACE, &device_id.0, &())?;
        }
        // The device also knows the control secrets of groups that the user may join later.
        for group_id in self.groups.by_id.keys().copied().collect::<Vec<_>>() {
            self.update_record(group_id, |record| {
                record.uncopied_revocations.insert((user_id, device_id))
            })?;
            if self
                .get_record(group_id)?
                .require_role(Role::Member)
                .is_ok()
            {
                self.start_epoch(group_id)?;
            }
        }
        Ok(())
    }

    /// Copies into the user's root the revocations that a recovery from an outdated root missed.
    /// The roster's cut-offs separate them from those that a stolen primary signed afterwards.
    pub(super) fn restore_root_revocations(&mut self, ledger: &Ledger) -> Result<()> {
        if !self.is_successor_primary() {
            return Ok(());
        }
        for operation in ledger.roster.iter_valid_operations(&ledger.graph) {
            if let Change::RevokeDevice(Revocation {
                user_id, device_id, ..
            }) = operation.change
                && user_id == self.get_user_id()
                && operation.source.author.membership.user_id == user_id
            {
                self.restore_revocation(device_id)?;
            }
        }
        Ok(())
    }

    pub(super) fn list_active_group_ids(&self) -> Vec<GroupId> {
        let groups = self
            .groups
            .by_id
            .iter()
            .filter(|(_, group)| group.record.is_active());
        groups.map(|(group_id, _)| *group_id).collect()
    }

    /// Reacts to a change of the root metafeed of `user_id` among `heads`.
    pub(super) fn review_user_root(&mut self, user_id: UserId, heads: &[HeadChange]) -> Result<()> {
        let is_own_user = user_id == self.get_user_id();
        let has_other_groups = self
            .groups
            .by_id
            .keys()
            .any(|group_id| !self.is_own_devices_group(*group_id));
        if !(is_own_user || has_other_groups) || !self.has_root_change(user_id, heads)? {
            return Ok(());
        }
        self.seal_offers(user_id)?;
        for group_id in self.list_active_group_ids() {
            // A device announces a log when it joins a group, but it is in its own user's from the start.
            let device_ids: Vec<_> = if self.is_own_devices_group(group_id) && is_own_user {
                let writers = self.store.list_device_certificates(&user_id)?;
                writers
                    .iter()
                    .map(|writer| writer.proof().device_id())
                    .collect()
            } else {
                self.list_joined_devices(group_id, user_id)?
            };
            self.check_revocations(group_id, user_id, &device_ids)?;
            if is_own_user {
                // This device may have been linked or revoked.
                if self.get_record(group_id)?.state == GroupState::Member {
                    self.confirm_own_device(group_id)?;
                    self.review_changed_roster(group_id)?;
                }
                self.update_group_channels(group_id)?;
                self.prioritize_pending_join(group_id)?;
            }
        }
        Ok(())
    }

    /// A root's head and its fork markers are marker rows. The entries behind a head, which may link
    /// this device, can arrive after it.
    fn has_root_change(&self, user_id: UserId, heads: &[HeadChange]) -> Result<bool> {
        for change in heads {
            if self
                .store
                .get_log(&Topic::User(user_id), &change.head.log_id)?
                .is_some_and(|log| matches!(log.kind, LogKind::Marker | LogKind::Root))
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn list_joined_devices(&self, group_id: GroupId, user_id: UserId) -> Result<Vec<DeviceId>> {
        let logs = self
            .store
            .list_author_logs(&Topic::Group(group_id), &user_id)?;
        logs.iter()
            .filter(|log| is_leaf(log))
            .map(|log| Ok(self.get_log_author(log)?.device_id))
            .collect()
    }

    /// Suspends the current epoch if the root, but not the roster, shows one of `device_ids` as removed.
    pub(super) fn check_revocations(
        &mut self,
        group_id: GroupId,
        user_id: UserId,
        device_ids: &[DeviceId],
    ) -> Result<()> {
        let ledger = self.load_ledger(group_id)?;
        let mut uncopied = Vec::new();
        for device_id in device_ids {
            if matches!(
                ledger.roster.get_device_standing(&user_id, device_id),
                Standing::Active(..)
            ) && !self
                .get_record(group_id)?
                .uncopied_revocations
                .contains(&(user_id, *device_id))
                && self.is_device_removed(&user_id, device_id)?
            {
                uncopied.push((user_id, *device_id));
            }
        }
        if uncopied.is_empty() {
            return Ok(());
        }
        self.update_record(group_id, |record| {
            record.uncopied_revocations.extend(uncopied)
        })?;
        self.review_group(group_id)
    }

    pub(super) fn is_device_removed(
        &mut self,
        user_id: &UserId,
        device_id: &DeviceId,
    ) -> Result<bool> {
        Ok(self
            .store
            .certify_device(user_id, *device_id)?
            .is_some_and(|certificate| certificate.is_removed()))
    }

    /// Appends this device's certificate if the roster bars the device for lack of one.
    pub(super) fn confirm_own_device(&mut self, group_id: GroupId) -> Result<()> {
        let (author, ledger) = (self.get_own_author(group_id)?, self.load_ledger(group_id)?);
        let (user_id, roster) = (author.membership.user_id, &ledger.roster);
        if roster.is_device_barred(&author)
            && self.get_peer_standing(group_id, &author)? != Standing::Revoked
            && let Some(certificate) = self.store.certify_device(&user_id, author.device_id)?
            && let certificate = DeviceCertificate::from(&certificate)
            && roster.is_certifier_trusted(user_id, (&certificate).into())
        {
            self.append_operation(
                group_id,
                OperationBody::ConfirmDevice(Box::new(certificate)),
            )?;
        }
        Ok(())
    }

    /// Appends an operation for each revocation that the roster lacks.
    pub(super) fn copy_revocations(&mut self, group_id: GroupId) -> Result<()> {
        let uncopied = self.update_record(group_id, |record| {
            std::mem::take(&mut record.uncopied_revocations)
        })?;
        uncopied.into_iter().try_for_each(|(user_id, device_id)| {
            self.append_revocation(group_id, user_id, device_id)
        })
    }

    pub(super) fn mark_group_synced(&mut self, group_id: GroupId) -> Result<()> {
        self.update_record(group_id, |record| record.has_synced = true)?;
        self.append_deferred_cut_offs(group_id)
    }

    /// Names the cut-offs that were deferred until this device had synced the group. A device that
    /// was just recovered would otherwise cut the logs of the lost one at zero.
    fn append_deferred_cut_offs(&mut self, group_id: GroupId) -> Result<()> {
        let user_id = self.get_user_id();
        let ledger = self.load_ledger(group_id)?;
        let iter_revocations = || ledger.roster.iter_revocations(&user_id);
        let mut device_ids = BTreeSet::from_iter(self.list_joined_devices(group_id, user_id)?);
        device_ids.extend(iter_revocations().map(|revocation| revocation.device_id));
        for revoked_id in device_ids {
            let has_cut_offs = iter_revocations().any(|revocation| {
                revocation.device_id == revoked_id && revocation.cut_offs.is_some()
            });
            if !has_cut_offs && self.may_name_cut_offs(group_id, user_id, revoked_id)? {
                self.append_revocation(group_id, user_id, revoked_id)?;
                self.start_epoch(group_id)?;
            }
        }
        Ok(())
    }

    fn may_name_cut_offs(
        &self,
        group_id: GroupId,
        user_id: UserId,
        device_id: DeviceId,
    ) -> Result<bool> {
        let record = self.get_record(group_id)?;
        Ok(record.has_synced
            && record.state == GroupState::Member
            && user_id == self.get_user_id()
            && self
                .store
                .get_value::<()>(REVOKED_NAMESPACE, &device_id.0)?
                .is_some())
    }

    fn append_revocation(
        &mut self,
        group_id: GroupId,
        user_id: UserId,
        device_id: DeviceId,
    ) -> Result<()> {
        let Some(certificate) = self.store.certify_device(&user_id, device_id)? else {
            return Ok(());
        };
        let mut confirmed_devices = BTreeSet::new();
        if user_id == self.get_user_id() {
            let root = self.store.load_root_state(&user_id)?;
            confirmed_devices.extend(self.list_joined_devices(group_id, user_id)?);
            confirmed_devices.retain(|joined_id| {
                *joined_id != device_id && root.get_device(joined_id).is_some()
            });
        }
        let list_cut_offs = || {
            self.list_cut_offs(group_id, user_id, |author: &Author| {
                !confirmed_devices.contains(&author.device_id)
            })
        };
        let cut_offs = self
            .may_name_cut_offs(group_id, user_id, device_id)?
            .then(list_cut_offs)
            .transpose()?;
        self.append_operation(
            group_id,
            OperationBody::RevokeDevice {
                proof: Box::new(DeviceCertificate::from(&certificate)),
                cut_offs,
                confirmed_devices: confirmed_devices.into_iter().collect(),
            },
        )
    }
}
