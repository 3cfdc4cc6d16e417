//! The review of the settings and departures that a revoked device wrote beyond its cut-offs.
//!
//! A late setting is in force on all of the user's devices if one of them applied it before the
//! revocation arrived, and otherwise on none. A decision is a register that outranks it.

pub(crate) mod group_settings;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use shardfeed_core::codec::{decode_value, encode_value};
use shardfeed_core::crypto::compute_hash;
use shardfeed_core::group::VerifiedOperation;
use shardfeed_core::{DeviceId, GroupId, Hash, LogId};

use super::register::{LATE_CHANGE_TAG, REGISTERS, Register, Setting, Version};
use crate::app::identity::{KeyringSettings, LateKind};
use crate::app::membership::GroupState;
use crate::{App, Result};

/// A thief can write any number of late changes. No more than this are passed on to other devices.
const MAX_SHARED_CHANGES: usize = 1024;

/// The entry that holds a late setting.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct LateSource {
    pub(crate) device_id: DeviceId,
    pub(crate) log_id: LogId,
    pub(crate) sequence: u64,
    pub(crate) timestamp_ms: u64,
}

impl From<&VerifiedOperation> for LateSource {
    fn from(VerifiedOperation { source, .. }: &VerifiedOperation) -> Self {
        Self {
            device_id: source.author.device_id,
            log_id: source.log_id,
            sequence: source.sequence,
            timestamp_ms: source.header.timestamp_ms,
        }
    }
}

/// A late change that awaits the user's decision.
pub(crate) struct LateSetting {
    /// The same on all of the user's devices.
    pub(crate) id: Hash,
    pub(crate) source: LateSource,
    pub(crate) kind: LateKind,
    pub(crate) content: Value,
    /// For a departure, the register that discards it. For a setting of a group, its values.
    register: Register,
}

impl LateSetting {
    fn new(source: LateSource, (kind, content): (LateKind, Value), register: Register) -> Self {
        Self {
            id: compute_hash("shardfeed v1 late setting", &[&encode_value(&register)]),
            source,
            kind,
            content,
            register,
        }
    }
}

impl Setting {
    /// Returns `None` for a setting that the user does not choose directly.
    fn describe_change(&self) -> Option<(LateKind, Value)> {
        let describe_user = |kind, user_id| (kind, json!({"user_id": user_id}));
        Some(match self {
            Self::Follow(user_id, Some(_)) => describe_user(LateKind::Follow, user_id),
            Self::Follow(user_id, None) => describe_user(LateKind::Unfollow, user_id),
            Self::Block(user_id, true) => describe_user(LateKind::Block, user_id),
            Self::Block(user_id, false) => describe_user(LateKind::Unblock, user_id),
            Self::DeviceName(device_id, name) => (
                LateKind::DeviceName,
                json!({"device_id": device_id, "name": name}),
            ),
            Self::DefaultMirrors(ids) => (LateKind::DefaultMirrors, json!({"mirror_ids": ids})),
            _ => return None,
        })
    }

    /// Returns the value that applies while no register has this setting's key.
    fn build_default(&self) -> Self {
        match *self {
            Self::Follow(user_id, _) => Self::Follow(user_id, None),
            Self::Block(user_id, _) => Self::Block(user_id, false),
            Self::DeviceName(device_id, _) => Self::DeviceName(device_id, None),
            Self::DefaultMirrors(_) => Self::DefaultMirrors(Vec::new()),
            _ => self.clone(),
        }
    }
}

/// Returns the last of `changes` for each setting, ordered by id.
fn select_last_changes(mut changes: Vec<LateSetting>) -> Vec<LateSetting> {
    changes.sort_by_cached_key(|change| change.register.compute_rank());
    let keyed = changes
        .into_iter()
        .map(|change| (change.register.setting.compute_key(), change));
    let mut changes = Vec::from_iter(BTreeMap::from_iter(keyed).into_values());
    changes.sort_by_key(|change| change.id);
    changes
}

impl App {
    /// Lists the last late change of each setting on which the user has not decided, ordered by id.
    pub(crate) fn list_late_settings(&mut self) -> Result<Vec<LateSetting>> {
        let mut changes = self.list_void_departures()?;
        changes.extend(self.list_keyring_changes()?);
        changes.extend(self.list_shared_changes()?);
        let mut changes = select_last_changes(changes);
        changes.extend(self.list_late_group_settings()?);
        changes.sort_by_key(|change| change.id);
        Ok(changes)
    }

    /// Passes the undecided changes in the keyring on to the devices that their writer did not know.
    pub(crate) fn share_late_settings(&mut self) -> Result<()> {
        let limit = MAX_SHARED_CHANGES.saturating_sub(self.load_shared_changes()?.len());
        let (mut new, mut known) = (Vec::new(), Vec::new());
        for LateSetting {
            source, register, ..
        } in select_last_changes(self.list_keyring_changes()?)
        {
            let key_hash = compute_hash(
                "shardfeed v1 setting key",
                &[&register.setting.compute_key()],
            );
            let setting = Setting::LateChange(key_hash, source, encode_value(&register));
            let registers = if self.read_register(&setting)?.is_some() {
                &mut known
            } else {
                &mut new
            };
            registers.push(Register {
                setting,
                ..register
            });
        }
        known.extend(new.into_iter().take(limit));
        self.publish_registers(known)
    }

    fn load_shared_changes(&self) -> Result<Vec<(Vec<u8>, Register)>> {
        Ok(self
            .store
            .list_prefixed_rows(REGISTERS, &[LATE_CHANGE_TAG])?)
    }

    /// Lists the undecided changes that another device has passed on.
    fn list_shared_changes(&mut self) -> Result<Vec<LateSetting>> {
        let mut changes = Vec::new();
        for (_, shared) in self.load_shared_changes()? {
            if let Setting::LateChange(_, source, bytes) = shared.setting
                && let Ok(register) = decode_value::<Register>(&bytes)
                && self.is_keyring_entry_late(&source)?
            {
                if let Setting::DiscardedDeparture(group_id, admission) = register.setting {
                    changes.extend(self.describe_departure(source, group_id, admission)?);
                } else if let Some(description) = register.setting.describe_change()
                    && self.is_undecided(&register, false)?
                {
                    changes.push(LateSetting::new(source, description, register));
                }
            }
        }
        Ok(changes)
    }

    /// Lists the undecided changes in the late keyring entries that this device can open.
    fn list_keyring_changes(&mut self) -> Result<Vec<LateSetting>> {
        let mut changes = Vec::new();
        for KeyringSettings { source, settings } in self.read_keyring_settings(true)? {
            let is_snapshot = settings.0.len() > 1;
            for register in settings.0 {
                if let Setting::Group(group) = &register.setting {
                    let group_id = group.descriptor.compute_group_id();
                    if group.state == GroupState::Left {
                        changes.extend(self.describe_departure(
                            source,
                            group_id,
                            group.membership.admission,
                        )?);
                    }
                } else if let Some(description) = register.setting.describe_change()
                    && self.is_undecided(&register, is_snapshot)?
                {
                    changes.push(LateSetting::new(source, description, register));
                }
            }
        }
        Ok(changes)
    }

    /// Whether the `late` register would change a setting, or did. A snapshot repeats the registers of
    /// other devices too, so one that is in force is no change by its writer.
    fn is_undecided(&self, late: &Register, is_snapshot: bool) -> Result<bool> {
        let (version, value) = late.compute_rank();
        let Some(stored) = self.read_register(&late.setting)? else {
            let default = encode_value(&late.setting.build_default());
            return Ok(version.decision_count == 0 && value != default);
        };
        let (stored_version, stored_value) = stored.compute_rank();
        Ok(if value == stored_value {
            version == stored_version && late.version < u64::MAX && !is_snapshot
        } else {
            (version, value) > (stored_version, stored_value)
                && version.decision_count == stored_version.decision_count
        })
    }

    /// Returns the version of a change of `setting` on this device.
    pub(super) fn compute_next_version(&self, setting: &Setting) -> Result<Version> {
        let stored = self.read_register(setting)?;
        let version = stored.map(|register| register.decode_version());
        Ok(version
            .unwrap_or_default()
            .compute_successor(self.wall_clock_ms))
    }

    pub(in crate::app) fn read_register(&self, setting: &Setting) -> Result<Option<Register>> {
        Ok(self.store.get_row(REGISTERS, &setting.compute_key())?)
    }

    /// Lists the departures that reached a group although their keyring entries may not have arrived.
    fn list_void_departures(&mut self) -> Result<Vec<LateSetting>> {
        let (inactive_ids, mut departures) = (self.list_inactive_device_ids(), Vec::new());
        if inactive_ids.is_empty() {
            return Ok(departures);
        }
        for group_id in self.list_active_group_ids() {
            let membership = self.get_stored_group(group_id)?.membership;
            for operation in self.read_device_operations(group_id, &inactive_ids)?.iter() {
                if operation.is_departure() && operation.source.author.membership == membership {
                    departures.extend(self.describe_departure(
                        LateSource::from(operation),
                        group_id,
                        membership.admission,
                    )?);
                }
            }
        }
        Ok(departures)
    }

    /// Returns `None` if the membership with `admission` has ended, or the user chose to stay.
    fn describe_departure(
        &mut self,
        source: LateSource,
        group_id: GroupId,
        admission: u32,
    ) -> Result<Option<LateSetting>> {
        let register = Register {
            version: admission.into(),
            setting: Setting::DiscardedDeparture(group_id, admission),
        };
        let is_current = self
            .get_listed_record(group_id)
            .is_ok_and(|record| record.is_active() && record.membership.admission == admission);
        let stored = self.read_register(&register.setting)?;
        if !is_current || stored.is_some_and(|stored| stored.version >= register.version) {
            return Ok(None);
        }
        let content = json!({"group_id": group_id, "name": self.get_group(group_id)?.name});
        Ok(Some(LateSetting::new(
            source,
            (LateKind::Departure, content),
            register,
        )))
    }

    /// Puts `changes` in force on all of the user's devices.
    pub(crate) fn keep_late_settings(&mut self, changes: Vec<LateSetting>) -> Result<()> {
        let mut departed_ids = Vec::new();
        for change in changes {
            if !self.decide_group_setting(&change, true)? {
                match change.register.setting {
                    Setting::DiscardedDeparture(group_id, _) => departed_ids.push(group_id),
                    setting => self.publish_decision(setting)?,
                }
            }
        }
        // A user who has left can change no setting of the group.
        (departed_ids.into_iter()).try_for_each(|group_id| self.leave_group(group_id))
    }

    /// Restores on all of the user's devices the values that `changes` replace.
    pub(crate) fn discard_late_settings(&mut self, changes: Vec<LateSetting>) -> Result<()> {
        if changes.is_empty() {
            return Ok(());
        }
        let entries = self.read_keyring_settings(false)?;
        for change in changes {
            if self.decide_group_setting(&change, false)? {
                continue;
            }
            let (late, kind) = (change.register, change.kind);
            if kind == LateKind::Departure {
                self.publish_registers(vec![late])?;
                continue;
            }
            let (key, rank) = (late.setting.compute_key(), late.compute_rank());
            let stored = self.read_register(&late.setting)?;
            let previous = entries
                .iter()
                .flat_map(|entry| &entry.settings.0)
                .chain(&stored)
                .filter(|held| held.setting.compute_key() == key && held.compute_rank() < rank)
                .max_by_key(|held| held.compute_rank());
            let default = late.setting.build_default();
            self.publish_decision(previous.map_or(default, |held| held.setting.clone()))?;
        }
        Ok(())
    }

    /// Records on all of the user's devices that the late tombstones `entry_ids` need no further review.
    pub(crate) fn share_ignored_deletions(&mut self, entry_ids: &[Hash]) -> Result<()> {
        let registers = entry_ids.iter().map(|&entry_id| Register {
            version: 0,
            setting: Setting::IgnoredDeletion(entry_id),
        });
        let changed = self.merge_settings(super::Settings(registers.collect()))?;
        self.publish_settings(changed)
    }

    pub(crate) fn is_deletion_ignored(&self, entry_id: Hash) -> Result<bool> {
        Ok((self.read_register(&Setting::IgnoredDeletion(entry_id))?).is_some())
    }

    /// The decision also outranks the late changes of `setting` that have not arrived yet.
    fn publish_decision(&mut self, setting: Setting) -> Result<()> {
        let mut version = self.compute_next_version(&setting)?;
        version.decision_count += 1;
        let version = version.encode();
        let changed = self.merge_settings(super::Settings(vec![Register { version, setting }]))?;
        self.publish_settings(changed)
    }
}
