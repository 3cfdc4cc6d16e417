//! Deleting a direct conversation that the partner has left, if the user has several devices.
//!
//! An offline device may have resumed the conversation, and a departure cannot be undone. A deletion
//! is therefore a setting that names the operations which its device held. Each device without a
//! later addition of the partner erases its copy and repeats the setting with its own operations. The
//! user departs once every live device has done so. A later addition voids the deletion, as does an
//! announced operation until a deletion covers it, and the devices join again.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use shardfeed_core::codec::encode_value;
use shardfeed_core::group::{Author, Change, CutOff, GroupKind, Membership, Role};
use shardfeed_core::log::PayloadHeader;
use shardfeed_core::{GroupId, Hash, LogId, Topic};
use shardfeed_store::LogKind;

use super::register::{CHAT_DELETION_TAG, REGISTERS, Setting, Settings};
use crate::app::identity::DeviceState;
use crate::app::membership::GroupState;
use crate::{App, Result};

shardfeed_store::define_tables! {
    /// Maps a group to its id and the membership that this device has left on a deletion.
    const PENDING_DELETIONS: Table<GroupId, (GroupId, Membership)> =
        ("pending chat deletions/v1", Copied, User);
    /// Earlier builds mapped a deleted conversation to its membership and the ids of the held operations.
    const LEGACY_DELETIONS: Table<GroupId, (Membership, Vec<Hash>)> =
        ("conditional departures/v1", Copied, User);
    /// Maps a log of the own-devices group to the last sequence that was searched for skipped deletions.
    const SCANNED_SEQUENCES: Table<LogId, u64> = ("scanned chat deletions/v1", Copied, User);
}

/// Whether one of `heads` is the operation `known`, or follows it in its log.
fn covers_operation(heads: &[CutOff], known: &CutOff) -> bool {
    (heads.iter())
        .any(|head| head == known || head.log_id == known.log_id && head.sequence > known.sequence)
}

impl App {
    /// Deletes the conversation on this device, and on each other one that has not resumed it.
    pub(in crate::app) fn start_chat_deletion(&mut self, group_id: GroupId) -> Result<()> {
        let heads = self.list_held_heads(group_id, |_| true)?;
        self.share_chat_deletion(group_id, heads)?;
        self.recompute_group_state(group_id)
    }

    /// Whether this device has left on a deletion, and the user's departure is not decided.
    pub(in crate::app) fn is_chat_deletion_pending(&self, group_id: GroupId) -> Result<bool> {
        let record = self.get_stored_group(group_id)?;
        Ok(record.state == GroupState::Left
            && record.remover.is_none()
            && self.store.get_row(PENDING_DELETIONS, &group_id)?
                == Some((group_id, record.membership))
            && !self.is_departure_shared(group_id, record.membership)?)
    }

    /// Whether the user has left, and a deletion of the conversation is valid. The departure may have
    /// arrived first, and then no deletion is pending.
    pub(in crate::app) fn has_left_deleted_chat(&mut self, group_id: GroupId) -> Result<bool> {
        Ok(self.get_stored_group(group_id)?.state == GroupState::Left
            && !self.list_valid_deletions(group_id)?.is_empty())
    }

    /// Leaves on a valid deletion, and joins again once none is valid. Returns whether it has
    /// recomputed the group.
    pub(in crate::app) fn reconcile_chat_deletion(&mut self, group_id: GroupId) -> Result<bool> {
        let record = self.get_stored_group(group_id)?;
        let (is_active, membership) = (record.is_active(), record.membership);
        if !matches!(record.descriptor.kind, GroupKind::Direct(_))
            || !is_active && !self.is_chat_deletion_pending(group_id)?
            || self.require_active_device().is_err()
        {
            return Ok(false);
        }
        let (author, deletions) = (
            self.get_own_author(group_id)?,
            self.list_valid_deletions(group_id)?,
        );
        if deletions.is_empty() {
            if !is_active {
                self.store.delete_row(PENDING_DELETIONS, &group_id)?;
                self.cancel_departure(group_id)?;
            }
            return Ok(!is_active);
        }
        // The other devices cannot tell whether an operation that only this one holds is a resumption.
        let held_heads = self.list_held_heads(group_id, |_| true)?;
        let is_shared = deletions.iter().any(|(deleter, heads)| {
            *deleter == author && (held_heads.iter()).all(|held| covers_operation(heads, held))
        });
        if !is_shared {
            let mut heads = Vec::from_iter(deletions.into_iter().flat_map(|(_, heads)| heads));
            heads.extend(held_heads);
            heads.sort_by_key(|head| head.sequence);
            let last_heads = BTreeMap::from_iter(heads.into_iter().map(|head| (head.log_id, head)));
            self.share_chat_deletion(group_id, last_heads.into_values().collect())?;
        }
        if is_active {
            self.mark_chat_deletion_pending(group_id, membership)?;
        }
        Ok(false)
    }

    /// Departs from each conversation that every live device has deleted. It is called after a sync of
    /// the settings, because the operation that voids a deletion can follow it in the same transfer.
    pub(super) fn finish_chat_deletions(&mut self) -> Result<()> {
        let pending = self.store.list_rows(PENDING_DELETIONS)?;
        for (key, (group_id, _)) in pending {
            if !self.groups.registry.contains(&group_id)
                || !self.is_chat_deletion_pending(group_id)?
            {
                self.store.delete_row(PENDING_DELETIONS, &key)?;
                continue;
            }
            let (deletions, devices) = (self.list_valid_deletions(group_id)?, self.list_devices()?);
            let is_unanimous = devices.iter().all(|device| {
                device.state != DeviceState::Live
                    || (deletions.iter()).any(|(deleter, _)| deleter.device_id == device.device_id)
            });
            if is_unanimous && self.require_active_device().is_ok() {
                self.store.delete_row(PENDING_DELETIONS, &key)?;
                self.mark_departure_pending(group_id)?;
                self.share_group(group_id)?;
                self.recompute_group_state(group_id)?;
            }
        }
        Ok(())
    }

    /// Applies the deletions in the entries since the last start, which a build without
    /// [`Setting::ChatDeletion`] may have skipped.
    pub(in crate::app) fn import_skipped_chat_deletions(&mut self) -> Result<()> {
        let Some(group_id) = self.get_own_devices_group_id() else {
            return Ok(());
        };
        if self.store.is_disk_nearly_full() {
            return Ok(());
        }
        for log in (self.store).list_logs_of_kind(&Topic::Group(group_id), LogKind::Group)? {
            let (key, last_sequence) = (log.head.log_id, log.get_visible_length());
            let scanned_sequence = self.store.get_row(SCANNED_SEQUENCES, &key)?.unwrap_or(0);
            let writer_id = self.get_log_author(&log)?.device_id;
            if scanned_sequence >= last_sequence
                || writer_id == self.get_device_id()
                || self.is_writer_distrusted(writer_id)?
            {
                continue;
            }
            let (keys, mut registers) = (&self.get_stored_group(group_id)?.keys, Vec::new());
            (self.store).visit_entries(log.key, scanned_sequence + 1..=last_sequence, |entry| {
                if let Ok((_, body)) = PayloadHeader::split_payload(&entry.payload)
                    && let Some(content) = keys.open_content(&log.author, body)
                    && let Some(settings) = Settings::try_decode(&content)
                {
                    registers.extend(
                        (settings.0.into_iter()).filter(|register| {
                            matches!(register.setting, Setting::ChatDeletion(..))
                        }),
                    );
                }
                ControlFlow::Continue(())
            })?;
            self.merge_settings(Settings(registers))?;
            self.store
                .put_row(SCANNED_SEQUENCES, &key, &last_sequence)?;
        }
        Ok(())
    }

    /// Whether an earlier build stored a deletion of the group that it had not shared.
    pub(super) fn has_legacy_chat_deletion(&self, group_id: GroupId) -> Result<bool> {
        Ok(self.read_legacy_chat_deletion(group_id)?.is_some())
    }

    /// Converts the deletion of [`Self::has_legacy_chat_deletion`] to a setting.
    pub(super) fn migrate_chat_deletion(&mut self, group_id: GroupId) -> Result<()> {
        let Some((membership, held_ids)) = self.read_legacy_chat_deletion(group_id)? else {
            return Ok(());
        };
        self.store.delete_row(LEGACY_DELETIONS, &group_id)?;
        if self.is_departure_pending(group_id)?
            && self.get_stored_group(group_id)?.membership == membership
            && self.require_active_device().is_ok()
        {
            let heads = self.list_held_heads(group_id, |id| held_ids.contains(id))?;
            self.share_chat_deletion(group_id, heads)?;
            if !self.is_departure_shared(group_id, membership)? {
                self.mark_chat_deletion_pending(group_id, membership)?;
            }
            self.recompute_group_state(group_id)?;
        }
        Ok(())
    }

    fn read_legacy_chat_deletion(
        &self,
        group_id: GroupId,
    ) -> Result<Option<(Membership, Vec<Hash>)>> {
        Ok(self.store.get_row(LEGACY_DELETIONS, &group_id)?)
    }

    fn mark_chat_deletion_pending(
        &mut self,
        group_id: GroupId,
        membership: Membership,
    ) -> Result<()> {
        self.store
            .put_row(PENDING_DELETIONS, &group_id, &(group_id, membership))?;
        self.update_stored_group(group_id, |record| {
            (record.state, record.remover) = (GroupState::Left, None);
            record.is_checking_removal = false;
        })
    }

    fn share_chat_deletion(&mut self, group_id: GroupId, heads: Vec<CutOff>) -> Result<()> {
        let author = self.get_own_author(group_id)?;
        self.share_setting(Setting::ChatDeletion(group_id, author, heads))
    }

    /// Lists, for each log of this user, the last operation that used its rights and whose id `is_included`.
    fn list_held_heads(
        &mut self,
        group_id: GroupId,
        is_included: impl Fn(&Hash) -> bool,
    ) -> Result<Vec<CutOff>> {
        let (history, membership) = (
            self.load_membership_history(group_id)?,
            self.get_stored_group(group_id)?.membership,
        );
        let heads = history.list_rights_heads(|source| {
            source.author.membership == membership && is_included(&source.id)
        });
        Ok(heads.into_iter().map(|(_, head)| head).collect())
    }

    /// Lists the deletions of the present membership that cover every held addition of a member, and
    /// every announced operation that this device lacks.
    fn list_valid_deletions(&mut self, group_id: GroupId) -> Result<Vec<(Author, Vec<CutOff>)>> {
        let prefix = encode_value(&(CHAT_DELETION_TAG, group_id.0));
        let registers = self.store.list_prefixed_rows(REGISTERS, &prefix)?;
        if registers.is_empty() {
            return Ok(Vec::new());
        }
        let membership = self.get_stored_group(group_id)?.membership;
        let history = self.load_membership_history(group_id)?;
        let mut known_heads = self.list_announced_heads(group_id, membership)?;
        known_heads.retain(|head| history.graph.get(&head.hash).is_none());
        known_heads.extend(self.list_held_heads(group_id, |id| {
            history.graph.get(id).is_some_and(|operation| {
                matches!(operation.change, Change::Add { role, .. } | Change::Admit { role, .. } if role != Role::Mirror)
            })
        })?);
        let is_complete =
            |heads: &[CutOff]| (known_heads.iter()).all(|known| covers_operation(heads, known));
        let deletions = registers
            .into_iter()
            .filter_map(|(_, register)| match register.setting {
                Setting::ChatDeletion(_, deleter, heads)
                    if deleter.membership == membership && is_complete(&heads) =>
                {
                    Some((deleter, heads))
                }
                _ => None,
            });
        Ok(deletions.collect())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::app::AppConfig;
    use crate::app::identity::IdentitySource;
    use crate::testing::Network;

    #[test]
    fn deletion_that_an_earlier_build_skipped_is_imported_at_the_start() -> Result<()> {
        let mut network = Network::new(1);
        let (relay, phone) = (network.add_relay(), network.add_device());
        let identity = IdentitySource::Link(network.call(phone, App::create_link_code)?);
        let tablet = network.add_node(AppConfig {
            identity,
            ..AppConfig::default()
        });
        network.connect(phone, relay);
        network.connect(tablet, relay);
        network.run_for(Duration::from_secs(60));
        let setting = network.call(phone, |app| {
            let author = Author {
                membership: app.get_user_id().into(),
                device_id: app.get_device_id(),
            };
            let setting = Setting::ChatDeletion(GroupId([1; 32]), author, Vec::new());
            app.share_setting(setting.clone()).map(|()| setting)
        })?;
        network.run_for(Duration::from_secs(60));
        network.call(tablet, |app| {
            assert!(app.read_register(&setting)?.is_some());
            app.store.delete_row(REGISTERS, &setting.compute_key())?;
            Ok(())
        })?;
        let store = network.stop_node(tablet);
        network.start_node(tablet, store)?;
        assert!(
            network
                .call(tablet, |app| app.read_register(&setting))?
                .is_some()
        );
        Ok(())
    }
}
