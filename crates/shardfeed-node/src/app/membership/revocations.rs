//! Copies device revocations from root metafeeds into groups.
//!
//! The revoking device copies a revocation into each of its groups at once. Any other member that
//! learns of it from the root stops using the current epoch, and copies it only if the revoking
//! device's operation does not arrive in time.

use std::collections::BTreeSet;

use shardfeed_core::group::{
    Author, Change, OperationBody, Revocation, Role, Roster, Standing, VerifiedOperation,
};
use shardfeed_core::replica::HeadChange;
use shardfeed_core::tree::{DeviceCertificate, DeviceStatus};
use shardfeed_core::{DeviceId, GroupId, Topic, UserId};

use shardfeed_store::{LogFilter, LogKind, LogRow};

use super::GroupState;
use super::history::{MembershipHistory, is_leaf};
use super::stored_group::StoredGroup;
use crate::Result;
use crate::app::App;
use crate::app::identity::DeviceState;

/// The most devices without a log in the group that a revocation confirms, so that it fits in an entry.
const MAX_UNSEEN_CONFIRMATIONS: usize = 256;
/// More logs of one user than any storage policy accepts by default.
const MAX_AUTHOR_LOGS: usize = 1 << 20;

/// Whether `roster` bars the device of `author` for another reason than its retirement.
pub(in crate::app) fn is_device_revoked(roster: &Roster, author: &Author) -> bool {
    let removals = roster.iter_revocations(&author.membership.user_id);
    let is_revoked = removals
        .filter(|removal| removal.device_id == author.device_id)
        .map(|removal| !roster.is_retired(removal))
        .max();
    is_revoked.unwrap_or_else(|| roster.is_device_barred(author))
}

/// Whether `roster` has a removal of the device of `author` that is neither a retirement nor a suspension.
pub(in crate::app) fn has_final_revocation(roster: &Roster, author: &Author) -> bool {
    (roster.iter_revocations(&author.membership.user_id)).any(|removal| {
        removal.device_id == author.device_id && !removal.is_retirement && !removal.is_suspension
    })
}

impl App {
    /// Lists the groups in which this device can decide on a revoked device's messages and deletions.
    pub(crate) fn list_reviewable_group_ids(&self) -> Vec<GroupId> {
        let groups = self.groups.registry.iter();
        let groups = groups.filter(|(_, record)| record.require_role(Role::Member).is_ok());
        groups.map(|(group_id, _)| group_id).collect()
    }

    /// Returns the cut-off of the group's message `log` if its device is revoked.
    pub(crate) fn find_revocation_cut_off(
        &mut self,
        group_id: GroupId,
        log: &LogRow,
    ) -> Result<Option<u64>> {
        let Some(cut_off) = self.store.get_late_cut_off(log)? else {
            return Ok(None);
        };
        let (author, history) = (
            self.get_log_author(log)?,
            self.load_membership_history(group_id)?,
        );
        Ok(is_device_revoked(&history.roster, &author).then_some(cut_off))
    }

    /// Called after this device suspended, retired or revoked `device_ids` in its user's root.
    pub(crate) fn handle_devices_removed(&mut self, device_ids: &[DeviceId]) -> Result<()> {
        // The devices also know the control secrets of groups that the user may join later.
        let group_ids = self.groups.registry.list_ids();
        self.bar_devices(&group_ids, device_ids)
    }

    /// Bars the user's revoked devices from a group that this device joins, because an invite code
    /// admits any device of its invitee.
    pub(in crate::app) fn bar_revoked_devices(&mut self, group_id: GroupId) -> Result<()> {
        let devices = self.list_devices()?.into_iter();
        let revoked =
            devices.filter(|device| device.state == DeviceState::Revoked && !device.is_local);
        self.bar_devices(
            &[group_id],
            &Vec::from_iter(revoked.map(|device| device.device_id)),
        )
    }

    /// Copies the removals of the user's `device_ids` into each of `group_ids`, now or on joining it.
    pub(crate) fn bar_devices(
        &mut self,
        group_ids: &[GroupId],
        device_ids: &[DeviceId],
    ) -> Result<()> {
        let user_id = self.get_user_id();
        for &group_id in group_ids {
            if device_ids.is_empty() || !self.groups.registry.contains(&group_id) {
                continue;
            }
            let mut removals = Vec::new();
            let history = self.load_membership_history(group_id)?;
            for &device_id in device_ids {
                let mut copies = history.roster.iter_revocations(&user_id);
                let needs_cut_offs = self.may_name_cut_offs(group_id, user_id, device_id)?;
                let is_revoked = self.is_revoked_in_root(device_id)?;
                if !copies.any(|copy| {
                    copy.device_id == device_id
                        && !(copy.is_retirement && is_revoked)
                        && (copy.cut_offs.is_some() || !needs_cut_offs)
                }) {
                    removals.push((user_id, device_id));
                }
            }
            self.update_stored_group(group_id, |record| {
                record.uncopied_revocations.extend(removals)
            })?;
            self.copy_urgent_revocations(group_id)?;
        }
        Ok(())
    }

    /// Brings the roster of a group that this device is a member of in line with the roots.
    pub(super) fn reconcile_revocations(
        &mut self,
        group_id: GroupId,
        history: &MembershipHistory,
    ) -> Result<()> {
        self.update_root_watches(group_id, history)?;
        self.restore_root_removals(history)?;
        self.copy_urgent_revocations(group_id)?;
        self.append_missing_cut_offs(group_id)
    }

    /// Copies revocations at once on the primary, for which other members wait, and on a mirror,
    /// which tells the members that visit it. So do a joiner and the watcher of a root, because
    /// that user's primary may not be in the group.
    fn copy_urgent_revocations(&mut self, group_id: GroupId) -> Result<()> {
        let (record, user_id) = (self.get_stored_group(group_id)?, self.get_user_id());
        let mut uncopied = record.uncopied_revocations.iter();
        let is_joiner =
            !record.has_synced && !self.is_own_devices_group(group_id) && self.is_device_linked();
        let is_urgent = |owner_id| match owner_id == user_id {
            true => self.is_primary() || is_joiner,
            false => self.groups.root_watches.contains(owner_id, group_id),
        };
        if record.state != GroupState::Member || uncopied.len() == 0 {
            Ok(())
        } else if record.role == Role::Mirror {
            self.copy_revocations(group_id)?;
            self.recompute_group_state(group_id)
        } else if uncopied.any(|(owner_id, _)| is_urgent(*owner_id)) {
            self.start_epoch(group_id)
        } else {
            Ok(())
        }
    }

    /// Copies into the user's root the removals that a recovery from an outdated root missed.
    fn restore_root_removals(&mut self, history: &MembershipHistory) -> Result<()> {
        if !self.is_successor_primary() {
            return Ok(());
        }
        for operation in history.roster.iter_valid_operations(&history.graph) {
            if let Change::RevokeDevice(revocation) = &operation.change
                && !revocation.is_suspension
                && revocation.user_id == self.get_user_id()
                && operation.source.author.membership.user_id == revocation.user_id
            {
                self.restore_removal(revocation)?;
            }
        }
        self.restore_root_suspensions(history)
    }

    /// Copies into the user's root the suspensions that a primary on a losing branch put on the roster.
    /// Only a confirmation ends them, and the user is asked only about devices that the root suspends.
    fn restore_root_suspensions(&mut self, history: &MembershipHistory) -> Result<()> {
        if !self.is_successor_primary() {
            return Ok(());
        }
        let user_id = self.get_user_id();
        (history.roster.iter_revocations(&user_id))
            .filter(|removal| removal.is_suspension)
            .try_for_each(|suspension| self.restore_removal(suspension))
    }

    /// Ends the roster's removals of the devices that the user has confirmed since: all of them
    /// on the primary, and otherwise that of this device.
    fn resume_confirmed_devices(&mut self, group_id: GroupId) -> Result<()> {
        let (user_id, history) = (self.get_user_id(), self.load_membership_history(group_id)?);
        for removal in history.roster.iter_revocations(&user_id) {
            if (self.is_successor_primary() || removal.device_id == self.get_device_id())
                && let Some(certificate) = self.store.certify_device(&user_id, removal.device_id)?
            {
                self.resume_device(group_id, &DeviceCertificate::from(&certificate))?;
            }
        }
        Ok(())
    }

    /// Appends the verified `certificate` if it ends a suspension on the roster. Any member can, so
    /// a confirmed device does not wait for its primary.
    pub(in crate::app) fn resume_device(
        &mut self,
        group_id: GroupId,
        certificate: &DeviceCertificate,
    ) -> Result<()> {
        let (user_id, device_id) = (
            certificate.root_entry.user_id,
            certificate.proof.device_id(),
        );
        if self.get_stored_group(group_id)?.state == GroupState::Member
            && self
                .load_membership_history(group_id)?
                .roster
                .is_resumed_by(certificate)
            && !self.is_device_removed(&user_id, &device_id)?
        {
            let body = OperationBody::ResumeDevice(Box::new(certificate.clone()));
            self.append_operation(group_id, body)?;
        }
        Ok(())
    }

    pub(in crate::app) fn list_active_group_ids(&self) -> Vec<GroupId> {
        let groups = self
            .groups
            .registry
            .iter()
            .filter(|(_, record)| record.is_active());
        groups.map(|(group_id, _)| group_id).collect()
    }

    /// Reacts to a change of the root metafeed of `user_id` among `heads`.
    pub(in crate::app) fn handle_user_root_change(
        &mut self,
        user_id: UserId,
        heads: &[HeadChange],
    ) -> Result<()> {
        let is_own_user = user_id == self.get_user_id();
        let has_other_groups = self
            .groups
            .registry
            .iter()
            .any(|(group_id, _)| !self.is_own_devices_group(group_id));
        if !(is_own_user || has_other_groups) || !self.has_root_change(user_id, heads)? {
            return Ok(());
        }
        if is_own_user {
            return self.handle_own_devices_change();
        }
        let filter = LogFilter {
            author: Some(user_id),
            ..LogFilter::default()
        };
        let logs = self.store.list_logs(&filter, None, MAX_AUTHOR_LOGS)?.items;
        let mut group_ids = BTreeSet::from_iter(logs.iter().filter_map(LogRow::get_group_id));
        group_ids.extend(
            self.list_pending_invitations(user_id)
                .into_iter()
                .map(|(group_id, _)| group_id),
        );
        // A device can hold a group's keys before its first log in that group arrives here.
        let certificates = self.store.list_device_certificates(&user_id)?;
        let certified_ids = Vec::from_iter(
            certificates
                .iter()
                .map(|certificate| certificate.proof().device_id()),
        );
        for group_id in group_ids {
            if self
                .get_stored_group(group_id)
                .is_ok_and(StoredGroup::is_active)
            {
                let mut device_ids = self.list_joined_devices(group_id, user_id)?;
                device_ids.extend(self.list_offered_devices(group_id, user_id));
                device_ids.extend(&certified_ids);
                self.check_revocations(group_id, user_id, &device_ids)?;
            }
        }
        self.seal_pending_invitations(user_id)
    }

    /// Reacts to a change of this user's root, which may have linked, suspended or revoked this device.
    fn handle_own_devices_change(&mut self) -> Result<()> {
        let user_id = self.get_user_id();
        let writers = self.store.list_device_certificates(&user_id)?;
        let is_confirmed = |device_id: DeviceId| {
            let mut records = writers.iter().filter_map(|writer| writer.record());
            records.any(|record| {
                record.device_id == device_id && matches!(record.status, DeviceStatus::Confirmed(_))
            })
        };
        // Any device of the user can hold a group's keys before its first log in that group arrives here.
        let device_ids = self.list_devices_inactive_on_any_branch()?;
        for group_id in self.groups.registry.list_ids() {
            let is_resumed =
                is_confirmed(self.get_device_id()) || self.is_suspension_outranked(group_id)?;
            let is_changed = self.update_stored_group(group_id, |record| {
                let previous = (record.state, record.uncopied_revocations.len());
                record
                    .uncopied_revocations
                    .retain(|(_, device_id)| !is_confirmed(*device_id));
                // No admin excluded the user: the roster showed this device as suspended.
                if is_resumed && record.state == GroupState::Excluded && record.remover.is_none() {
                    record.state = GroupState::Joining;
                }
                previous != (record.state, record.uncopied_revocations.len())
            })?;
            if is_changed {
                self.recompute_group_state(group_id)?;
            }
            if !self.get_stored_group(group_id)?.is_active() {
                self.share_revoked_departure(group_id)?;
                self.adopt_departure(group_id)?;
                self.start_revocation_report(group_id)?;
                continue;
            }
            self.check_revocations(group_id, user_id, &device_ids)?;
            if self.get_stored_group(group_id)?.state == GroupState::Member {
                self.confirm_own_device(group_id)?;
                self.recompute_outdated_group_state(group_id)?;
                let history = self.load_membership_history(group_id)?;
                self.restore_root_suspensions(&history)?;
                self.append_missing_cut_offs(group_id)?;
            }
            self.update_group_channels(group_id)?;
            self.prioritize_pending_join(group_id)?;
        }
        Ok(())
    }

    /// Whether this device is excluded from the group by a suspension that its primary role ends.
    fn is_suspension_outranked(&mut self, group_id: GroupId) -> Result<bool> {
        if self.get_stored_group(group_id)?.state != GroupState::Excluded
            || !self.is_successor_primary()
        {
            return Ok(false);
        }
        let certificate = self
            .store
            .certify_device(&self.get_user_id(), self.get_device_id())?;
        let history = self.load_membership_history(group_id)?;
        Ok(certificate.is_some_and(|held| {
            history
                .roster
                .is_resumed_by(&DeviceCertificate::from(&held))
        }))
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

    pub(in crate::app) fn list_joined_devices(
        &self,
        group_id: GroupId,
        user_id: UserId,
    ) -> Result<Vec<DeviceId>> {
        let logs = self
            .store
            .list_author_logs(&Topic::Group(group_id), &user_id)?;
        logs.iter()
            .filter(|log| is_leaf(log))
            .map(|log| Ok(self.get_log_author(log)?.device_id))
            .collect()
    }

    /// Suspends the current epoch if the root, but not the roster, bars one of `device_ids`.
    pub(super) fn check_revocations(
        &mut self,
        group_id: GroupId,
        user_id: UserId,
        device_ids: &[DeviceId],
    ) -> Result<()> {
        let history = self.load_membership_history(group_id)?;
        if self.groups.root_watches.contains_user(user_id) {
            self.update_root_watches(group_id, &history)?;
        }
        let mut uncopied = Vec::new();
        for device_id in device_ids {
            if matches!(
                history.roster.get_device_standing(&user_id, device_id),
                Standing::Active(..)
            ) && !self
                .get_stored_group(group_id)?
                .uncopied_revocations
                .contains(&(user_id, *device_id))
                && self
                    .store
                    .certify_device(&user_id, *device_id)?
                    .is_some_and(|certificate| !certificate.is_live())
            {
                uncopied.push((user_id, *device_id));
            }
        }
        if uncopied.is_empty() {
            return Ok(());
        }
        self.update_stored_group(group_id, |record| {
            record.uncopied_revocations.extend(uncopied)
        })?;
        self.recompute_group_state(group_id)
    }

    pub(in crate::app) fn is_device_removed(
        &mut self,
        user_id: &UserId,
        device_id: &DeviceId,
    ) -> Result<bool> {
        Ok(self
            .store
            .certify_device(user_id, *device_id)?
            .is_some_and(|certificate| certificate.is_removed()))
    }

    /// Appends this device's certificate if the roster bars the device for lack of one, or for a
    /// suspension that has ended.
    pub(super) fn confirm_own_device(&mut self, group_id: GroupId) -> Result<()> {
        self.resume_confirmed_devices(group_id)?;
        let (author, history) = (
            self.get_own_author(group_id)?,
            self.load_membership_history(group_id)?,
        );
        let (user_id, roster) = (author.membership.user_id, &history.roster);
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
        let uncopied = self.update_stored_group(group_id, |record| {
            std::mem::take(&mut record.uncopied_revocations)
        })?;
        uncopied.into_iter().try_for_each(|(user_id, device_id)| {
            let has_cut_offs = self.may_name_cut_offs(group_id, user_id, device_id)?;
            self.append_revocation(group_id, user_id, device_id, has_cut_offs)
        })
    }

    pub(in crate::app) fn mark_group_synced(&mut self, group_id: GroupId) -> Result<()> {
        self.update_stored_group(group_id, |record| record.has_synced = true)?;
        self.append_missing_cut_offs(group_id)
    }

    /// Handles a member that holds a departure by a barred device of this user. No member syncs with
    /// the user's devices until cut-offs void it, so they cannot wait for the first sync.
    pub(in crate::app) fn void_late_departure(&mut self, group_id: GroupId) -> Result<()> {
        self.mark_group_synced(group_id)
    }

    /// On the primary, names the cut-offs of each revoked device that has none, whoever revoked it. That
    /// waits for the first sync, because a recovered device would otherwise cut the lost one's logs at zero.
    pub(in crate::app) fn append_missing_cut_offs(&mut self, group_id: GroupId) -> Result<()> {
        match self.awaits_first_sync(group_id) {
            true => Ok(()),
            false => self.append_cut_offs_now(group_id),
        }
    }

    /// Like [`Self::append_missing_cut_offs`], also before the first sync.
    pub(in crate::app) fn append_cut_offs_now(&mut self, group_id: GroupId) -> Result<()> {
        if !self.is_primary()
            || self.list_inactive_device_ids().is_empty()
            || self.get_stored_group(group_id)?.state != GroupState::Member
        {
            return Ok(());
        }
        let (user_id, own_id) = (self.get_user_id(), self.get_device_id());
        let history = self.load_membership_history(group_id)?;
        let mut device_ids = BTreeSet::from_iter(self.list_joined_devices(group_id, user_id)?);
        device_ids.extend((history.roster.iter_revocations(&user_id)).map(|held| held.device_id));
        for revoked_id in device_ids {
            let history = self.load_membership_history(group_id)?;
            let has_cut_offs = |held: &Revocation| {
                held.device_id == revoked_id && !held.is_retirement && held.cut_offs.is_some()
            };
            // If this device's own operation is void, a repetition would be void too.
            let is_own_attempt = |operation: &VerifiedOperation| {
                operation.source.author.device_id == own_id
                    && matches!(&operation.change, Change::RevokeDevice(held) if has_cut_offs(held))
            };
            if !history.roster.iter_revocations(&user_id).any(has_cut_offs)
                && self.is_revocation_signer(revoked_id)?
                && !history.graph.iter().any(is_own_attempt)
            {
                self.append_revocation(group_id, user_id, revoked_id, true)?;
                self.start_epoch(group_id)?;
            }
        }
        Ok(())
    }

    fn is_revoked_in_root(&mut self, device_id: DeviceId) -> Result<bool> {
        let certificate = self.store.certify_device(&self.get_user_id(), device_id)?;
        let record = certificate.as_ref().and_then(|held| held.record());
        Ok(record.is_some_and(|record| matches!(record.status, DeviceStatus::Revoked(_))))
    }

    /// Whether this device signed the certificate that shows `device_id` as revoked. A roster ignores
    /// the cut-offs of any other device.
    fn is_revocation_signer(&mut self, device_id: DeviceId) -> Result<bool> {
        let certificate = self.store.certify_device(&self.get_user_id(), device_id)?;
        Ok(certificate.is_some_and(|certificate| {
            let status = certificate.record().map(|record| &record.status);
            certificate.root_entry().delegation.primary == self.get_device_id()
                && matches!(status, Some(DeviceStatus::Revoked(_)))
        }))
    }

    fn may_name_cut_offs(
        &mut self,
        group_id: GroupId,
        user_id: UserId,
        device_id: DeviceId,
    ) -> Result<bool> {
        let record = self.get_stored_group(group_id)?;
        Ok(record.has_synced
            && record.state == GroupState::Member
            && user_id == self.get_user_id()
            && self.is_revocation_signer(device_id)?)
    }

    fn append_revocation(
        &mut self,
        group_id: GroupId,
        user_id: UserId,
        device_id: DeviceId,
        has_cut_offs: bool,
    ) -> Result<()> {
        let certificate = self.store.certify_device(&user_id, device_id)?;
        let Some(certificate) = certificate.filter(|certificate| !certificate.is_live()) else {
            return Ok(());
        };
        let mut confirmed_devices = BTreeSet::new();
        if user_id == self.get_user_id() {
            let root = self.store.load_root_state(&user_id)?;
            confirmed_devices.extend(self.list_joined_devices(group_id, user_id)?);
            // A live or retired device may have joined the group without this one's knowledge.
            let devices = self.list_devices()?;
            let trusted = (devices.iter())
                .filter(|device| matches!(device.state, DeviceState::Live | DeviceState::Retired));
            let mut trusted =
                Vec::from_iter(trusted.map(|device| (device.state, device.device_id)));
            trusted.sort();
            trusted.truncate(MAX_UNSEEN_CONFIRMATIONS);
            confirmed_devices.extend(trusted.into_iter().map(|(_, trusted_id)| trusted_id));
            confirmed_devices.retain(|joined_id| {
                *joined_id != device_id && root.get_device(joined_id).is_some()
            });
        }
        let list_cut_offs = || {
            self.list_cut_offs(group_id, user_id, |author: &Author| {
                !confirmed_devices.contains(&author.device_id)
            })
        };
        let cut_offs = has_cut_offs.then(list_cut_offs).transpose()?;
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
