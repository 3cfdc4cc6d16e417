//! The group of a user's own devices, which carries follows, blocks and group memberships.

use std::collections::BTreeSet;

use shardfeed_core::codec::encode_value;
use shardfeed_core::group::{Author, GroupDescriptor, GroupKind, Membership, Role};
use shardfeed_core::{DeviceId, GroupId, Selection, UserId};

use super::register::{
    GROUP_SETTING_TAG, REGISTERS, Register, Setting, Settings, SharedGroup, Version,
    encode_registers,
};
use crate::app::membership::{GroupState, StoredGroup, is_device_revoked};
use crate::app::messages::parse_alias;
use crate::app::{Action, App};
use crate::{Error, Event, Result};

shardfeed_store::define_tables! {
    /// Maps the key of a register to the version of its last change on this device.
    const OWN_CHANGES: Table<Vec<u8>, u64> = ("volatile/own setting changes", Salvaged, User);
}

/// Orders the stages of a user's memberships in one group.
pub(in crate::app) fn compute_progress(membership: Membership, state: GroupState) -> u64 {
    let stage = match state {
        GroupState::Invited => 0,
        GroupState::Joining | GroupState::Member => 1,
        GroupState::Excluded => 2,
        GroupState::Left => 3,
    };
    u64::from(membership.admission) * 4 + stage
}

impl App {
    /// Creates nothing until this device holds its user's account secret.
    pub(in crate::app) fn start_own_devices_group(&mut self) -> Result<()> {
        let Some(account_secret) = self.get_account_secret() else {
            // A device that exchanged its phrase for a link code already has the group.
            self.groups.own_devices_group_id = (self.groups.registry.iter())
                .find(|(_, record)| record.descriptor.kind == GroupKind::OwnDevices)
                .map(|(group_id, _)| group_id);
            return Ok(());
        };
        let user_id = self.get_user_id();
        let descriptor = GroupDescriptor::for_own_devices(user_id, &account_secret);
        let group_id = *self
            .groups
            .own_devices_group_id
            .insert(descriptor.compute_group_id());
        if self.groups.registry.contains(&group_id) {
            return Ok(());
        }
        let mut record = StoredGroup::new(descriptor, GroupState::Member, user_id.into());
        if let Some(key) = record.descriptor.derive_initial_key() {
            record.keys.insert(key);
        }
        self.insert_stored_group(record)?;
        self.recompute_group_state(group_id)
    }

    pub(crate) fn get_own_devices_group_id(&self) -> Option<GroupId> {
        self.groups.own_devices_group_id
    }

    pub(in crate::app) fn is_own_devices_group(&self, group_id: GroupId) -> bool {
        self.groups.own_devices_group_id == Some(group_id)
    }

    /// Tells this user's other devices about a follow, or about an unfollow if `selection` is `None`.
    pub(crate) fn share_follow(
        &mut self,
        user_id: UserId,
        selection: Option<Selection>,
    ) -> Result<()> {
        self.share_setting(Setting::Follow(user_id, selection))
    }

    /// Publishes provisioned follows and groups, so that devices linked or recovered later get them.
    pub fn share_provisioned_settings(
        &mut self,
        user_ids: &[UserId],
        group_ids: &[GroupId],
    ) -> Result<()> {
        for &user_id in user_ids {
            self.share_follow(user_id, Some(Selection::AllPurposes))?;
        }
        group_ids
            .iter()
            .try_for_each(|&group_id| self.share_group(group_id))
    }

    /// A block also ends a follow that has not arrived yet, and an unblock one that it suppressed.
    pub(crate) fn share_block(&mut self, user_id: UserId, is_blocked: bool) -> Result<()> {
        let needs_unfollow = match self.read_register(&Setting::Follow(user_id, None))? {
            Some(Register {
                setting: Setting::Follow(_, Some(_)),
                ..
            }) => !self.is_followed(&user_id),
            Some(unfollow) => {
                is_blocked && unfollow.decode_version().timestamp_ms < self.wall_clock_ms
            }
            None => is_blocked,
        };
        if needs_unfollow {
            self.share_follow(user_id, None)?;
        }
        self.share_setting(Setting::Block(user_id, is_blocked))
    }

    /// Sets the name under which this user's devices show `user_id`, or removes it with `None`.
    pub fn set_remark(&mut self, user_id: UserId, remark: Option<&str>) -> Result<()> {
        self.require_active_device()?;
        self.share_setting(Setting::Remark(user_id, parse_alias(user_id, remark)?))?;
        self.push_action(Action::Emit(Event::Follows));
        Ok(())
    }

    pub(crate) fn share_device_name(
        &mut self,
        device_id: DeviceId,
        name: Option<String>,
    ) -> Result<()> {
        self.share_setting(Setting::DeviceName(device_id, name))
    }

    pub(crate) fn get_device_name(&self, device_id: DeviceId) -> Result<Option<String>> {
        let key = Setting::DeviceName(device_id, None).compute_key();
        Ok(match self.store.get_row(REGISTERS, &key)? {
            Some(Register {
                setting: Setting::DeviceName(_, name),
                ..
            }) => name,
            _ => None,
        })
    }

    pub(in crate::app) fn share_default_mirror_ids(
        &mut self,
        mirror_ids: Vec<UserId>,
    ) -> Result<()> {
        self.share_setting(Setting::DefaultMirrors(mirror_ids))
    }

    /// Returns `None` until the user has chosen.
    pub(in crate::app) fn read_default_mirror_ids(&self) -> Result<Option<Vec<UserId>>> {
        let key = Setting::DefaultMirrors(Vec::new()).compute_key();
        let register = self.store.get_row(REGISTERS, &key)?;
        Ok(match register.map(|register| register.setting) {
            Some(Setting::DefaultMirrors(mirror_ids)) => Some(mirror_ids),
            _ => None,
        })
    }

    /// Tells this user's other devices about the user's current relation to the group.
    pub(in crate::app) fn share_group(&mut self, group_id: GroupId) -> Result<()> {
        let StoredGroup {
            descriptor,
            membership,
            state,
            role,
            invitation,
            ..
        } = self.get_stored_group(group_id)?.clone();
        let state = if state == GroupState::Member {
            GroupState::Joining
        } else {
            state
        };
        let group = SharedGroup {
            descriptor,
            membership,
            state,
            role,
            invitation,
        };
        let mut registers = vec![Register {
            version: self.read_reset_version(group_id)? + compute_progress(membership, state),
            setting: Setting::Group(Box::new(group)),
        }];
        if self.holds_unshared_group(group_id)? {
            registers.push(Register::for_unshared_group(group_id, true));
        }
        self.publish_registers(registers)
    }

    /// Whether the user's settings state that nobody was ever added to the group.
    pub(in crate::app) fn is_marked_unshared(&self, group_id: GroupId) -> Result<bool> {
        let key = Setting::UnsharedGroup(group_id, true).compute_key();
        let register = self.store.get_row(REGISTERS, &key)?;
        Ok(register
            .is_some_and(|register| matches!(register.setting, Setting::UnsharedGroup(_, true))))
    }

    /// Marks the unshared groups that release 0.1.0 created, and shares the properties that
    /// releases up to 0.3.0 changed.
    pub(in crate::app) fn mark_unshared_groups(&mut self) -> Result<()> {
        for group_id in self.list_active_group_ids() {
            if self.is_device_linked() && self.holds_unshared_group(group_id)? {
                self.publish_registers(vec![Register::for_unshared_group(group_id, true)])?;
                if self.read_group_properties(group_id)?.is_none() {
                    self.share_group_properties(group_id)?;
                }
            }
        }
        Ok(())
    }

    /// Drops the names and control secrets that release 0.1.0 gave to a mirror.
    pub(crate) fn migrate_mirror_descriptors(&mut self) -> Result<()> {
        let outdated = self.groups.registry.iter().filter(|(_, record)| {
            record.role == Role::Mirror
                && !record.descriptor.is_mirror_form()
                && !record.keys.iter().any(|(_, key)| key.can_read())
        });
        for descriptor in
            Vec::from_iter(outdated.map(|(_, record)| record.descriptor.to_mirror_form()))
        {
            let group_id = descriptor.compute_group_id();
            let key = encode_value(&(GROUP_SETTING_TAG, group_id.0));
            if let Some(mut register) = self.store.get_row(REGISTERS, &key)?
                && let Setting::Group(group) = &mut register.setting
            {
                group.descriptor = descriptor.clone();
                self.store.put_row(REGISTERS, &key, &register)?;
            }
            self.update_stored_group(group_id, |record| record.descriptor = descriptor)?;
            self.update_details(group_id, |details| details.name = None)?;
        }
        Ok(())
    }

    /// Tells the user's other devices and the keyring that the group has a shared history.
    pub(in crate::app) fn clear_unshared_mark(&mut self, group_id: GroupId) -> Result<()> {
        if self.is_marked_unshared(group_id)?
            && self.has_shared_history(group_id)?
            && self.require_active_device().is_ok()
        {
            self.publish_registers(vec![Register::for_unshared_group(group_id, false)])?;
        }
        Ok(())
    }

    pub(in crate::app) fn share_setting(&mut self, setting: Setting) -> Result<()> {
        self.publish_own_change(self.compute_next_version(&setting)?, setting)
    }

    fn publish_own_change(&mut self, version: Version, setting: Setting) -> Result<()> {
        let version = version.encode();
        self.store
            .put_row(OWN_CHANGES, &setting.compute_key(), &version)?;
        self.publish_registers(vec![Register { version, setting }])
    }

    /// Repeats this device's change if the older `received` register outranks it only by a decision
    /// that this device did not know. A decision overrules only revoked devices.
    fn repeat_later_change(&mut self, received: &Register) -> Result<()> {
        let Version {
            decision_count,
            timestamp_ms,
        } = received.decode_version();
        if decision_count > 0
            && let Some(stored) = self.read_register(&received.setting)?
            && let version = stored.decode_version()
            && version.decision_count < decision_count
            && version.timestamp_ms > timestamp_ms
            && let key = stored.setting.compute_key()
            && self.store.get_row(OWN_CHANGES, &key)? == Some(stored.version)
            && self.require_active_device().is_ok()
        {
            self.publish_own_change(
                Version {
                    decision_count,
                    ..version
                },
                stored.setting,
            )?;
        }
        Ok(())
    }

    /// Publishes those of `registers` that win over the stored ones.
    pub(in crate::app) fn publish_registers(&mut self, registers: Vec<Register>) -> Result<()> {
        let mut changed = Vec::new();
        for register in registers {
            if self.merge_register(&register)? {
                changed.push(register);
            }
        }
        if changed.is_empty() {
            return Ok(());
        }
        self.append_registers(changed)
    }

    /// Writes `registers` to the own-devices group and to the keyring, in one entry of each.
    fn append_registers(&mut self, registers: Vec<Register>) -> Result<()> {
        let content = encode_registers(&registers);
        self.append_shared_state(&content)?;
        self.append_keyring(&content)
    }

    /// Writes `content` to the own-devices group, once this device has one. Until it is linked, it
    /// cannot start an epoch there.
    pub(crate) fn append_shared_state(&mut self, content: &[u8]) -> Result<()> {
        if let Some(group_id) = self.groups.own_devices_group_id
            && (self.get_local_device_state().is_some()
                || self.get_stored_group(group_id)?.get_current_key().is_some())
        {
            // The own-devices group has excluded a removed device, and its error would name that group.
            let (spec, body) =
                (self.seal_group_content(group_id, content)).or_else(|error| match error {
                    Error::Store(_) => Err(error),
                    _ => self.require_active_device().and(Err(error)),
                })?;
            self.append_entries(&spec, shardfeed_core::log::EntryKind::Content, &[body])?;
        }
        Ok(())
    }

    /// Stores `register` if it wins over the stored one, and returns whether it did.
    pub(in crate::app) fn merge_register(&mut self, register: &Register) -> Result<bool> {
        let key = register.setting.compute_key();
        let stored = self.store.get_row(REGISTERS, &key)?;
        let is_newer = stored.is_none_or(|stored| register.compute_rank() > stored.compute_rank());
        if is_newer {
            self.store.put_row(REGISTERS, &key, register)?;
        }
        Ok(is_newer)
    }

    /// Publishes every setting, for example those that the user changed before pairing.
    pub(crate) fn publish_stored_settings(&mut self) -> Result<()> {
        self.publish_settings(self.load_settings()?)
    }

    /// Writes every setting to the keyring only, which needs no epoch of the own-devices group.
    pub(crate) fn append_stored_settings_to_keyring(&mut self) -> Result<()> {
        self.append_keyring_settings(self.load_settings()?)
    }

    pub(crate) fn append_keyring_settings(&mut self, settings: Settings) -> Result<()> {
        let mut entries = settings.split_into_entries().into_iter();
        entries.try_for_each(|registers| self.append_keyring(&encode_registers(&registers)))
    }

    /// Loads the registers with `keys`.
    pub(crate) fn select_settings(&self, keys: &BTreeSet<Vec<u8>>) -> Result<Settings> {
        let mut registers = Vec::new();
        for key in keys {
            registers.extend(self.store.get_row(REGISTERS, key)?);
        }
        Ok(Settings(registers))
    }

    pub(crate) fn load_settings(&self) -> Result<Settings> {
        let values = self.store.list_rows(REGISTERS)?.into_iter();
        Ok(Settings(values.map(|(_, register)| register).collect()))
    }

    /// Publishes `settings`, which this device has already merged.
    pub(crate) fn publish_settings(&mut self, settings: Settings) -> Result<()> {
        if self.require_active_device().is_err() {
            return Ok(());
        }
        let mut entries = settings.split_into_entries().into_iter();
        entries.try_for_each(|registers| self.append_registers(registers))
    }

    /// Whether the user's settings state that the user left `membership` of the group.
    pub(in crate::app) fn is_departure_shared(
        &self,
        group_id: GroupId,
        membership: Membership,
    ) -> Result<bool> {
        let key = encode_value(&(GROUP_SETTING_TAG, group_id.0));
        let register = self.store.get_row(REGISTERS, &key)?;
        let version =
            self.read_reset_version(group_id)? + compute_progress(membership, GroupState::Left);
        Ok(register.is_some_and(|register| register.version >= version))
    }

    /// Keeps at most `limit` registers of `settings`: those of memberships that this device does not know.
    /// It also keeps whether such a group of this user is unshared, without which it cannot restart.
    pub(crate) fn retain_unknown_groups(&self, settings: &mut Settings, limit: usize) {
        let marks = Vec::from_iter((settings.0).extract_if(.., |register| {
            matches!(register.setting, Setting::UnsharedGroup(..))
        }));
        settings.0.retain(|register| match &register.setting {
            Setting::Group(group) => {
                group.state == GroupState::Joining
                    && !self
                        .get_stored_group(group.descriptor.compute_group_id())
                        .is_ok_and(|record| {
                            record.is_active()
                                || record.has_ended()
                                    && record.membership.admission >= group.membership.admission
                        })
            }
            _ => false,
        });
        settings.0.truncate(limit);
        let founded_ids =
            Vec::from_iter(
                settings
                    .0
                    .iter()
                    .filter_map(|register| match &register.setting {
                        Setting::Group(group) if group.descriptor.founder == self.get_user_id() => {
                            Some(group.descriptor.compute_group_id())
                        }
                        _ => None,
                    }),
            );
        for mark in marks {
            if let Setting::UnsharedGroup(group_id, is_unshared) = mark.setting
                && (founded_ids.contains(&group_id) && !self.groups.registry.contains(&group_id)
                    // A restart would forget the members that the device has added since.
                    || !is_unshared && self.is_joining(group_id))
            {
                (settings.0).push(Register::for_unshared_group(group_id, is_unshared));
            }
        }
    }

    /// Merges an entry that `writer_id` appended to the own-devices group.
    pub(crate) fn import_shared_state(&mut self, writer_id: DeviceId, bytes: &[u8]) -> Result<()> {
        if self.import_read_marks(bytes)?
            || self.import_notifications(bytes)?
            || self.is_writer_distrusted(writer_id)?
        {
            return Ok(());
        }
        self.import_settings(writer_id, Settings::decode(bytes))
    }

    /// Whether the root or the own-devices group shows that `writer_id`, or its linker, was revoked.
    /// Its settings then apply only from the keyring: in the group, a mirror's witness or a deferred
    /// cut-off also covers entries that no device applied before the revocation.
    pub(super) fn is_writer_distrusted(&mut self, writer_id: DeviceId) -> Result<bool> {
        let (user_id, group_id) = (self.get_user_id(), self.groups.own_devices_group_id);
        let Some(group_id) = group_id.filter(|_| writer_id != self.get_device_id()) else {
            return Ok(false);
        };
        if self.store.has_cutoffs(&user_id, writer_id)? {
            return Ok(true);
        }
        let writer = Author {
            membership: user_id.into(),
            device_id: writer_id,
        };
        Ok(is_device_revoked(
            &self.load_membership_history(group_id)?.roster,
            &writer,
        ))
    }

    /// Like [`Self::merge_settings`], for an entry by `writer_id`.
    pub(crate) fn import_settings(
        &mut self,
        writer_id: DeviceId,
        settings: Settings,
    ) -> Result<()> {
        if writer_id == self.get_device_id() {
            self.mark_lost_groups(&settings.list_group_ids())?;
        }
        let departures = settings.list_departures();
        for register in &self.merge_settings(settings)?.0 {
            if let Setting::RemovedParties(group_id, parties) = &register.setting
                && writer_id == self.get_device_id()
            {
                self.request_removal_checks(*group_id, parties)?;
            }
        }
        for (group_id, membership) in departures {
            self.handle_shared_departure(group_id, membership, writer_id)?;
        }
        Ok(())
    }

    /// Applies and returns those of `settings` that win over the stored ones.
    pub(crate) fn merge_settings(&mut self, settings: Settings) -> Result<Settings> {
        let mut changed = Settings::default();
        for register in settings.0 {
            self.repeat_later_change(&register)?;
            self.cancel_decline(&register)?;
            let is_reset = self.is_admission_reset(&register)?;
            if self.merge_register(&register)? {
                if let (Setting::Group(group), true) = (&register.setting, is_reset) {
                    self.reset_admission(group)?;
                }
                self.apply_setting(register.setting.clone())?;
                changed.0.push(register);
            }
        }
        if (changed.0.iter()).any(|register| matches!(register.setting, Setting::DefaultMirrors(_)))
        {
            self.apply_awaited_default()?;
        }
        Ok(changed)
    }

    /// Derives the follows and blocks from their registers. A rebuild can restore a deleted follow or
    /// block, but a register is never deleted.
    pub(in crate::app) fn reapply_registers(&mut self) -> Result<()> {
        for register in self.load_settings()?.0 {
            if matches!(register.setting, Setting::Follow(..) | Setting::Block(..)) {
                self.apply_setting(register.setting)?;
            }
        }
        Ok(())
    }

    fn apply_setting(&mut self, setting: Setting) -> Result<()> {
        match setting {
            Setting::Follow(user_id, _) => self.apply_follow_register(user_id)?,
            Setting::Block(user_id, true) => {
                self.apply_follow(user_id, None)?;
                self.apply_block(user_id, true)?;
            }
            Setting::Block(user_id, false) => {
                self.apply_block(user_id, false)?;
                self.apply_follow_register(user_id)?;
            }
            Setting::Group(group) => self.apply_shared_group(*group)?,
            Setting::RemovedParties(..) => {}
            Setting::Enrolment(_) => self.handle_enrolment_change()?,
            Setting::CardBatch(batch_id, _) => self.open_stored_reports(batch_id)?,
            Setting::Remark(..) => self.push_action(Action::Emit(Event::Follows)),
            Setting::ChatFlag(chat_id, ..) => self.report_chat_settings(chat_id),
            Setting::MessageDeletion(group_id, _, batch) => {
                self.import_shared_deletion(group_id, &batch)?
            }
            Setting::DeviceName(..)
            | Setting::DefaultMirrors(_)
            | Setting::LateChange(..)
            | Setting::IgnoredDeletion(_)
            | Setting::DiscardedDeparture(..) => self.push_action(Action::Emit(Event::Devices)),
            Setting::GroupProperties(group_id, ..) => self.restore_group_properties(group_id)?,
            Setting::UnsharedGroup(group_id, _)
            | Setting::MembershipHead(group_id, ..)
            | Setting::DeviceDeparture(group_id, ..)
            | Setting::ChatRetention(group_id, ..)
            | Setting::ChatDeletion(group_id, ..) => {
                if self.groups.registry.contains(&group_id) {
                    self.recompute_group_state(group_id)?;
                }
            }
        }
        Ok(())
    }

    /// A follow has no effect while its user is blocked. The two registers arrive in any order.
    fn apply_follow_register(&mut self, user_id: UserId) -> Result<()> {
        let register = self.read_register(&Setting::Follow(user_id, None))?;
        if let Some(Setting::Follow(_, selection)) = register.map(|register| register.setting) {
            let is_blocked = self.store.is_blocked(&user_id)?;
            self.apply_follow(user_id, selection.filter(|_| !is_blocked))?;
        }
        Ok(())
    }

    fn apply_shared_group(&mut self, group: SharedGroup) -> Result<()> {
        let group_id = group.descriptor.compute_group_id();
        // An earlier release's keyring copy of a register has no invitation, and may arrive first.
        if self.get_stored_group(group_id).is_ok_and(|record| {
            record.invitation.is_none() && record.membership == group.membership
        }) {
            self.update_stored_group(group_id, |record| {
                record.invitation = group.invitation.clone()
            })?;
        }
        // An established device would compete with the one at which the user waits for the join.
        if self.advance_membership(group)? && !self.has_joined_group() {
            self.prioritize_pending_join(group_id)?;
        }
        self.adopt_later_admission(group_id).map(drop)
    }

    /// Returns the group's register if it names a later admission than the record. A member follows
    /// the roster, which may lack that admission or the end of the earlier one.
    pub(in crate::app) fn read_later_admission(
        &self,
        group_id: GroupId,
    ) -> Result<Option<SharedGroup>> {
        let admission = self.get_stored_group(group_id)?.membership.admission;
        let key = encode_value(&(GROUP_SETTING_TAG, group_id.0));
        let register = self.store.get_row(REGISTERS, &key)?;
        Ok(match register.map(|register| register.setting) {
            Some(Setting::Group(group)) if group.membership.admission > admission => Some(*group),
            _ => None,
        })
    }

    /// Moves to the later admission in the user's settings once the present one has ended, and returns
    /// whether it did. Until then the user is a member, so its other devices need not accept it.
    pub(in crate::app) fn adopt_later_admission(&mut self, group_id: GroupId) -> Result<bool> {
        let Some(group) = self.read_later_admission(group_id)? else {
            return Ok(false);
        };
        let record = self.get_stored_group(group_id)?;
        if record.has_ended() {
            return self.advance_membership(group);
        }
        if record.state == GroupState::Member
            && group.state == GroupState::Invited
            && self.is_device_linked()
        {
            self.accept_later_admission(group)?;
        }
        Ok(false)
    }

    /// Accepts the invitation `group` in the user's settings, without changing this device's record.
    pub(in crate::app) fn accept_later_admission(&mut self, mut group: SharedGroup) -> Result<()> {
        group.state = GroupState::Joining;
        self.publish_registers(vec![Register {
            version: self.read_reset_version(group.descriptor.compute_group_id())?
                + compute_progress(group.membership, group.state),
            setting: Setting::Group(Box::new(group)),
        }])
    }

    /// Whether this device is a member of any group other than that of its user's devices.
    fn has_joined_group(&self) -> bool {
        self.groups.registry.iter().any(|(group_id, record)| {
            record.state == GroupState::Member && !self.is_own_devices_group(group_id)
        })
    }

    /// Moves this device to the stage of `group` unless it is past it. Returns whether it moved.
    pub(in crate::app) fn advance_membership(&mut self, group: SharedGroup) -> Result<bool> {
        let SharedGroup {
            descriptor,
            membership,
            state,
            role,
            invitation,
        } = group;
        let group_id = descriptor.compute_group_id();
        match self.get_stored_group(group_id) {
            Ok(record)
                if compute_progress(record.membership, record.state)
                    >= compute_progress(membership, state) =>
            {
                return Ok(false);
            }
            // A member follows the roster. Any former member could send it an invitation.
            Ok(record) if record.state == GroupState::Member && state == GroupState::Invited => {
                return Ok(false);
            }
            // A joining device follows it as soon as it has reached a member.
            Ok(record)
                if (record.state, state) == (GroupState::Joining, GroupState::Invited)
                    && record.has_other_inviter(invitation.as_deref()) =>
            {
                return Ok(false);
            }
            // A former mirror may be invited as a member, and then needs the whole descriptor.
            Ok(record) if record.descriptor.is_mirror_form() => {
                self.update_stored_group(group_id, |record| record.descriptor = descriptor)?
            }
            Ok(_) => {}
            Err(_) => {
                _ = self.insert_stored_group(StoredGroup::new(descriptor, state, membership))?
            }
        }
        self.update_stored_group(group_id, |record| {
            // An earlier release's keyring copy of a register has no invitation.
            if invitation.is_some() || record.membership != membership {
                record.invitation = invitation;
            }
            (record.state, record.membership, record.role) = (state, membership, role);
            (record.remover, record.is_checking_removal) = (None, false);
            record.has_synced = false;
        })?;

        self.recompute_group_state(group_id)?;
        Ok(true)
    }
}

#[cfg(test)]
mod tests {
    use shardfeed_core::Secret;

    use super::*;
    use crate::testing::Network;

    #[test]
    fn a_mirror_drops_the_name_of_a_whole_descriptor_when_it_starts() {
        let mut network = Network::new(1);
        let relay = network.add_relay();
        let result = network.call(relay, |app| {
            let secret = Secret::generate(&mut app.rng);
            let descriptor = GroupDescriptor::new(
                secret,
                UserId([1; 32]),
                GroupKind::AdminsInvite,
                "growers".into(),
            );
            let record =
                StoredGroup::new(descriptor, GroupState::Joining, app.get_user_id().into());
            let group_id = app.insert_stored_group(StoredGroup {
                role: Role::Mirror,
                ..record
            })?;
            app.share_group(group_id).map(|()| group_id)
        });
        let group_id = result.unwrap();
        let store = network.stop_node(relay);
        network.start_node(relay, store).unwrap();
        let stored = network.call(relay, |app| {
            let registers = app.store.list_rows(REGISTERS)?;
            Ok(encode_value(&(app.get_stored_group(group_id)?, registers)))
        });
        assert_eq!(memchr::memmem::find(&stored.unwrap(), b"growers"), None);
    }
}
