//! Repeating settings and read state for the devices and mirrors that could not get them before.

use std::collections::BTreeSet;

use shardfeed_core::tree::DeviceRecord;
use shardfeed_core::{DeviceId, Topic};

use crate::app::settings::Settings;
use crate::{App, Result};

shardfeed_store::define_tables! {
    /// Holds the devices to which some keyring entry seals each setting of this device.
    const KEYRING_RECIPIENTS: Table<(), BTreeSet<DeviceId>> =
        ("volatile/keyring recipients", Derived, User);
    /// Set while all of this device's read state is in the own-devices group.
    const PUBLISHED_READ_STATE: Table<(), ()> = ("volatile/published read state", Derived, User);
}

impl App {
    /// Repeats the settings that a new recipient of the keyring cannot read. The primary, which does
    /// that when it links a device, may never get those of this device.
    pub(super) fn repeat_settings_for_new_recipients(&mut self) -> Result<()> {
        if !self.is_device_linked() || !self.has_other_live_device() {
            return Ok(());
        }
        let device_ids = self.list_keyring_recipient_ids()?;
        let previous_ids = self.store.get_row(KEYRING_RECIPIENTS, &())?;
        if previous_ids.is_some_and(|previous_ids| device_ids.is_subset(&previous_ids)) {
            return Ok(());
        }
        self.store.put_row(KEYRING_RECIPIENTS, &(), &device_ids)?;
        let unsealed = self.select_unsealed_settings(self.load_settings()?)?;
        self.append_keyring_settings(unsealed)
    }

    /// Records that this device sealed a keyring entry only to `devices`.
    pub(super) fn record_keyring_recipients(&mut self, devices: &[DeviceRecord]) -> Result<()> {
        let device_ids = BTreeSet::from_iter(devices.iter().map(|device| device.device_id));
        if let Some(previous_ids) = self.store.get_row(KEYRING_RECIPIENTS, &())?
            && !device_ids.is_superset(&previous_ids)
        {
            self.store
                .put_row(KEYRING_RECIPIENTS, &(), &(&device_ids & &previous_ids))?;
        }
        Ok(())
    }

    /// Returns those of `settings` that no valid keyring entry seals to all recipients.
    pub(super) fn select_unsealed_settings(&mut self, mut settings: Settings) -> Result<Settings> {
        let device_ids = self.list_keyring_recipient_ids()?;
        settings.remove_contained(&self.read_sealed_settings(&device_ids)?);
        Ok(settings)
    }

    pub(super) fn list_keyring_recipient_ids(&mut self) -> Result<BTreeSet<DeviceId>> {
        let devices = self.store.list_keyring_recipients(&self.get_user_id())?;
        Ok(devices.iter().map(|device| device.device_id).collect())
    }

    /// Publishes the read marks and notifications from the time without another device or a mirror.
    pub(super) fn publish_earlier_read_state(&mut self) -> Result<()> {
        if self.store.has_row(PUBLISHED_READ_STATE, &())? {
            return Ok(());
        }
        self.publish_read_state()
    }

    pub(super) fn publish_read_state(&mut self) -> Result<()> {
        if self.prepare_read_state_entry()? {
            self.publish_notifications()?;
            self.publish_read_marks()?;
            self.store.put_row(PUBLISHED_READ_STATE, &(), &())?;
        }
        Ok(())
    }

    /// Returns whether to publish a change of the read state now. One that would need a new generation
    /// waits for the next sync of the own-devices group, before which no peer could get it.
    pub(crate) fn prepare_read_state_entry(&mut self) -> Result<bool> {
        let group_id = self.get_own_devices_group_id();
        let must_wait = group_id.is_some_and(|id| !self.can_continue_logs(Topic::Group(id)));
        if must_wait && self.shares_read_state() {
            self.store.delete_row(PUBLISHED_READ_STATE, &())?;
        }
        Ok(!must_wait && self.shares_read_state())
    }

    /// Notices that later read state stays local: this device is suspended, or the last other
    /// device or mirror is gone.
    pub(super) fn update_read_state_sharing(&mut self) -> Result<()> {
        if !self.shares_read_state() && self.store.has_row(PUBLISHED_READ_STATE, &())? {
            self.store.delete_row(PUBLISHED_READ_STATE, &())?;
        }
        Ok(())
    }
}
