//! Deleting a direct conversation that the partner has left, if the user has several devices.
//!
//! An offline device may have resumed the conversation, and a departure cannot be undone. A deletion
//! is therefore a setting that names the operations which its device held. Each device without a
//! later operation erases its copy and repeats the setting. The user departs once every live device
//! has done so. A later operation voids the deletion, and the devices join again.

use shardfeed_core::codec::encode_value;
use shardfeed_core::group::{Author, CutOff, GroupKind, Membership};
use shardfeed_core::{GroupId, Hash};

use super::GroupState;
use super::register::{CHAT_DELETION_TAG, REGISTER_NAMESPACE, Register, Setting};
use crate::app::identity::DeviceState;
use crate::{App, Result};

/// Maps a group to its id and the membership that this device has left on a deletion.
const PENDING_NAMESPACE: &str = "pending chat deletions/v1";
/// Earlier builds mapped a deleted conversation to its membership and the ids of the held operations.
const LEGACY_NAMESPACE: &str = "conditional departures/v1";

impl App {
    /// Deletes the conversation on this device, and on each other one that has not resumed it.
    pub(super) fn start_chat_deletion(&mut self, group_id: GroupId) -> Result<()> {
        let heads = self.list_held_heads(group_id, |_| true)?;
        self.share_chat_deletion(group_id, heads)?;
        self.review_group(group_id)
    }

    /// Whether this device has left on a deletion, and the user's departure is not decided.
    pub(super) fn is_chat_deletion_pending(&self, group_id: GroupId) -> Result<bool> {
        let record = self.get_record(group_id)?;
        Ok(record.state == GroupState::Left
            && record.remover.is_none()
            && self.store.get_value(PENDING_NAMESPACE, &group_id.0)?
                == Some((group_id, record.membership))
            && !self.is_departure_shared(group_id, record.membership)?)
    }

    /// Leaves on a valid deletion, and joins again once none is valid. Returns whether it has
    /// reviewed the group.
    pub(super) fn review_chat_deletion(&mut self, group_id: GroupId) -> Result<bool> {
        let record = self.get_record(group_id)?;
        let (is_active, membership) = (record.is_active(), record.membership);
        if !matches!(record.descriptor.kind, GroupKind::Direct(_))
            || !is_active && !self.is_chat_deletion_pending(group_id)?
            || self.require_active_device().is_err()
        {
            return Ok(false);
        }
        let (author, mut deletions) = (
            self.get_own_author(group_id)?,
            self.list_valid_deletions(group_id)?,
        );
        let is_shared = deletions.iter().any(|(deleter, _)| *deleter == author);
        let Some((_, heads)) = deletions.pop() else {
            if !is_active {
                self.store.delete_value(PENDING_NAMESPACE, &group_id.0)?;
                self.cancel_departure(group_id)?;
            }
            return Ok(!is_active);
        };
        if !is_shared {
            self.share_chat_deletion(group_id, heads)?;
        }
        if is_active {
            self.mark_chat_deletion_pending(group_id, membership)?;
        }
        Ok(false)
    }

    /// Departs from each conversation that every live device has deleted. It is called after a sync of
    /// the settings, because the operation that voids a deletion can follow it in the same transfer.
    pub(super) fn finish_chat_deletions(&mut self) -> Result<()> {
        let pending = (self.store).list_values::<(GroupId, Membership)>(PENDING_NAMESPACE, &[])?;
        for (key, (group_id, _)) in pending {
            if !self.groups.registry.contains(&group_id)
                || !self.is_chat_deletion_pending(group_id)?
            {
                self.store.delete_value(PENDING_NAMESPACE, &key)?;
                continue;
            }
            let (deletions, devices) = (self.list_valid_deletions(group_id)?, self.list_devices()?);
            let is_unanimous = devices.iter().all(|device| {
                device.state != DeviceState::Live
                    || (deletions.iter()).any(|(deleter, _)| deleter.device_id == device.device_id)
            });
            if is_unanimous && self.require_active_device().is_ok() {
                self.store.delete_value(PENDING_NAMESPACE, &key)?;
                self.mark_departure_pending(group_id)?;
                self.share_group(group_id)?;
                self.review_group(group_id)?;
            }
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
        self.store.delete_value(LEGACY_NAMESPACE, &group_id.0)?;
        if self.is_departure_pending(group_id)?
            && self.get_record(group_id)?.membership == membership
            && self.require_active_device().is_ok()
        {
            let heads = self.list_held_heads(group_id, |id| held_ids.contains(id))?;
            self.share_chat_deletion(group_id, heads)?;
            if !self.is_departure_shared(group_id, membership)? {
                self.mark_chat_deletion_pending(group_id, membership)?;
            }
            self.review_group(group_id)?;
        }
        Ok(())
    }

    fn read_legacy_chat_deletion(
        &self,
        group_id: GroupId,
    ) -> Result<Option<(Membership, Vec<Hash>)>> {
        Ok(self.store.get_value(LEGACY_NAMESPACE, &group_id.0)?)
    }

    fn mark_chat_deletion_pending(
        &mut self,
        group_id: GroupId,
        membership: Membership,
    ) -> Result<()> {
        (self.store).put_value(PENDING_NAMESPACE, &group_id.0, &(group_id, membership))?;
        self.update_record(group_id, |record| {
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
        let (ledger, membership) = (
            self.load_ledger(group_id)?,
            self.get_record(group_id)?.membership,
        );
        let heads = ledger.list_rights_heads(|source| {
            source.author.membership == membership && is_included(&source.id)
        });
        Ok(heads.into_iter().map(|(_, head)| head).collect())
    }

    /// Lists the deletions of the present membership that cover every held or announced operation.
    fn list_valid_deletions(&mut self, group_id: GroupId) -> Result<Vec<(Author, Vec<CutOff>)>> {
        let prefix = encode_value(&(CHAT_DELETION_TAG, group_id.0));
        let registers = (self.store).list_values::<Register>(REGISTER_NAMESPACE, &prefix)?;
        if registers.is_empty() {
            return Ok(Vec::new());
        }
        let membership = self.get_record(group_id)?.membership;
        let mut known_heads = self.list_announced_heads(group_id, membership)?;
        known_heads.extend(self.list_held_heads(group_id, |_| true)?);
        let is_complete = |heads: &[CutOff]| {
            known_heads.iter().all(|known| {
                (heads.iter()).any(|head| {
                    head == known || head.log_id == known.log_id && head.sequence > known.sequence
                })
            })
        };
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
