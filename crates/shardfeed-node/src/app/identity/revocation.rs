//! Revoking a device, and the devices that it linked.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use shardfeed_core::replica::Head;
use shardfeed_core::tree::{Cutoff, CutoffPartition, DeviceRecord, MAX_CUTOFFS, RootOperation};
use shardfeed_core::{DeviceId, Topic};
use shardfeed_store::LogKind;

use super::DeviceState;
use crate::{App, Result};

/// More cut-offs go into partitions, because every group copies the revocation and every invite
/// code carries the newest root entry.
const MAX_INLINE_CUTOFFS: usize = 128;
/// Maps a device that was copied from another primary's branch to that primary and a [`LinkOrigin`].
const ADOPTED_NAMESPACE: &str = "adopted devices/v1";
/// The devices that the user confirmed on this device. It is not a shared setting, because a
/// thief's device could write those.
const CONFIRMED_NAMESPACE: &str = "confirmed devices/v1";

/// When this device learned of a link by another primary.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum LinkOrigin {
    BeforeTakeover,
    /// The other primary may have signed the link after it was replaced.
    AfterTakeover,
}

/// Maps a device to the primary that linked it.
pub(super) type Linkers = BTreeMap<DeviceId, (DeviceId, LinkOrigin)>;

impl App {
    /// Shuts out a lost or stolen device; see [`DeviceState::Revoked`]. Of its entries, those that
    /// this device holds now stay visible.
    ///
    /// A former primary is revoked together with the devices whose links became known only after it
    /// was replaced, or with all that it linked if `include_linked`. Returns the revoked devices.
    /// The others that it linked are listed with [`needs_review`](super::DeviceView::needs_review).
    pub fn revoke_device_with_links(
        &mut self,
        device_id: DeviceId,
        include_linked: bool,
    ) -> Result<Vec<DeviceId>> {
        self.require_primary()?;
        let linkers = if include_linked {
            self.list_linkers()?
        } else {
            self.list_adoptions()?
        };
        let mut device_ids = vec![device_id];
        for (linked_id, (linker_id, origin)) in linkers {
            if linker_id == device_id
                && (include_linked || origin == LinkOrigin::AfterTakeover)
                && self.identity.root.get_device(&linked_id).is_some()
                && linked_id != self.get_device_id()
            {
                device_ids.push(linked_id);
            }
        }
        for device_id in &device_ids {
            self.append_device_revocation(*device_id)?;
        }
        Ok(device_ids)
    }

    /// Calls [`Self::revoke_device_with_links`] without `include_linked`.
    pub fn revoke_device(&mut self, device_id: DeviceId) -> Result<()> {
        self.revoke_device_with_links(device_id, false).map(drop)
    }

    /// Records that the user recognises `device_id`, which a revoked primary may have linked.
    pub fn confirm_device(&mut self, device_id: DeviceId) -> Result<()> {
        self.require_primary()?;
        self.get_device_state(device_id)?;
        Ok(self
            .store
            .put_value(CONFIRMED_NAMESPACE, &device_id.0, &())?)
    }

    pub(super) fn needs_review(
        &self,
        record: &DeviceRecord,
        linked_by: Option<DeviceId>,
    ) -> Result<bool> {
        let device_id = record.device_id;
        let linker_state = linked_by.and_then(|linker_id| self.get_device_state(linker_id).ok());
        Ok(linker_state == Some(DeviceState::Revoked)
            && record.status.is_live()
            && device_id != self.get_device_id()
            && self.is_successor_primary()
            && self
                .store
                .get_value::<()>(CONFIRMED_NAMESPACE, &device_id.0)?
                .is_none())
    }

    /// Whether this device has replaced another primary, and so may lack one of its revocations.
    pub(crate) fn is_successor_primary(&self) -> bool {
        self.identity.root.delegation().is_some_and(|delegation| {
            delegation.number > 0 && delegation.primary == self.get_device_id()
        })
    }

    /// Revokes `device_id`, which a group's roster shows as revoked, if the root lists it as live.
    pub(crate) fn restore_revocation(&mut self, device_id: DeviceId) -> Result<()> {
        let record = self.identity.root.get_device(&device_id);
        if record.is_some_and(|record| record.status.is_live())
            && device_id != self.get_device_id()
            && self.require_current_root().is_ok()
        {
            self.append_device_revocation(device_id)?;
        }
        Ok(())
    }

    pub(super) fn record_adoption(
        &mut self,
        device_id: DeviceId,
        linker_id: DeviceId,
        origin: LinkOrigin,
    ) -> Result<()> {
        if linker_id != device_id {
            self.store.put_value(
                ADOPTED_NAMESPACE,
                &device_id.0,
                &(device_id, (linker_id, origin)),
            )?;
        }
        Ok(())
    }

    /// A device that linked itself with the recovery phrase has no linker.
    pub(super) fn list_linkers(&self) -> Result<Linkers> {
        let mut linkers = self.list_adoptions()?;
        for (device_id, linker_id) in self.store.list_device_links(&self.get_user_id())? {
            if linker_id != device_id {
                linkers.insert(device_id, (linker_id, LinkOrigin::BeforeTakeover));
            }
        }
        Ok(linkers)
    }

    fn list_adoptions(&self) -> Result<Linkers> {
        let values = self
            .store
            .list_values::<(DeviceId, (DeviceId, LinkOrigin))>(ADOPTED_NAMESPACE, &[])?;
        Ok(values.into_iter().map(|(_, adoption)| adoption).collect())
    }

    fn append_device_revocation(&mut self, device_id: DeviceId) -> Result<()> {
        if self.get_device_state(device_id)? == DeviceState::Revoked {
            return Ok(());
        }
        self.preserve_unread_keyring(device_id)?;
        let mut heads = self.list_public_heads(device_id)?;
        if heads.len() > MAX_INLINE_CUTOFFS {
            self.append_cutoff_partitions(device_id, std::mem::take(&mut heads))?;
        }
        self.remove_device(
            device_id,
            RootOperation::RevokeDevice(device_id, Cutoff::from_heads(heads)),
        )
    }

    /// A full partition preserves its longest logs, so a stolen device that chooses log ids to fill
    /// one cannot obstruct its revocation.
    fn append_cutoff_partitions(
        &mut self,
        device_id: DeviceId,
        mut heads: Vec<Head>,
    ) -> Result<()> {
        heads.sort_by_key(|head| Reverse(head.sequence));
        let mut partitions = BTreeMap::<_, Vec<_>>::new();
        for head in heads {
            partitions
                .entry(CutoffPartition::for_log(device_id, &head.log_id))
                .or_default()
                .push(head);
        }
        partitions.into_iter().try_for_each(|(partition, heads)| {
            let cutoffs = Cutoff::from_heads(heads.into_iter().take(MAX_CUTOFFS));
            self.append_root_entry(RootOperation::AddCutoffs(partition, cutoffs))
        })
    }

    fn list_public_heads(&self, device_id: DeviceId) -> Result<Vec<Head>> {
        let mut heads = Vec::new();
        for log in self
            .store
            .list_logs_of_kind(&Topic::User(self.get_user_id()), LogKind::Public)?
        {
            if log.head.sequence > 0 && self.store.describe_leaf(&log)?.shard.device_id == device_id
            {
                heads.push(log.head);
            }
        }
        Ok(heads)
    }
}
