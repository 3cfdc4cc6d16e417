//! Keeps a removal in force when damage to the store destroys its operation.
//!
//! Each recomputation saves the group's removals apart from the membership logs. After a rebuild, those
//! without an operation are *missing*. Until the operation returns, their party gets nothing and no
//! earlier epoch is used. The user's own exclusions may exist nowhere else, so they are repeated.
//! So may a departure that a mirror took, which therefore goes on in the members' epoch.
//!
//! A mirror can repeat no removal, so it also saves a second copy of each log that holds one.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use shardfeed_core::group::{Change, EpochId, Membership, Role, Standing, VerifiedOperation};
use shardfeed_core::replica::{LogRequest, Origin, Replica};
use shardfeed_core::{DeviceId, GroupId, LogId, UserId};

use super::GroupState;
use super::history::{MembershipHistory, get_membership_subscription};
use crate::{App, Result};

shardfeed_store::define_tables! {
    /// The valid removals of each group.
    const KNOWN_REMOVALS: Table<GroupId, BTreeSet<Removal>> = ("known removals/v1", Copied, User);
    const MISSING_REMOVALS: Table<GroupId, MissingRemovals> = ("missing removals/v1", Copied, User);
    /// Maps a group id and a log id to a batch with that membership log, as of its last removal.
    const REMOVAL_LOG_COPIES: Table<(GroupId, LogId), Vec<u8>> =
        ("removal log copies/v1", Copied, User);
}

/// Only this much of a log's start is copied.
const MAX_LOG_COPY_BYTES: usize = 256 << 10;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Removal {
    Member {
        membership: Membership,
        remover_id: UserId,
    },
    Device(UserId, DeviceId),
}

#[derive(Default, Serialize, Deserialize)]
struct MissingRemovals {
    removals: BTreeSet<Removal>,
    /// The epochs whose keys this device held at the rebuild.
    unsafe_epochs: BTreeSet<EpochId>,
}

impl Removal {
    fn from_operation(operation: &VerifiedOperation) -> Option<Self> {
        match &operation.change {
            Change::Remove { membership, .. } => Some(Self::Member {
                membership: *membership,
                remover_id: operation.source.author.membership.user_id,
            }),
            Change::RevokeDevice(revocation) if !revocation.is_suspension => {
                Some(Self::Device(revocation.user_id, revocation.device_id))
            }
            _ => None,
        }
    }

    fn is_departure(self) -> bool {
        matches!(self, Self::Member { membership, remover_id } if membership.user_id == remover_id)
    }

    fn is_missing(self, history: &MembershipHistory) -> bool {
        match self {
            Self::Member { membership, .. } => {
                let standing = history.roster.get_user_standing(&membership.user_id);
                !history.roster.is_removed(&membership)
                    && !matches!(standing, Standing::Active(later, _) if later > membership)
            }
            Self::Device(user_id, device_id) => {
                history.roster.get_device_standing(&user_id, &device_id) != Standing::Revoked
            }
        }
    }
}

impl App {
    /// Saves the removals in `history`, and returns the epochs that missing ones make unsafe.
    pub(in crate::app) fn update_known_removals(
        &mut self,
        group_id: GroupId,
        history: &MembershipHistory,
    ) -> Result<BTreeSet<EpochId>> {
        let mut missing = self.read_missing_removals(group_id)?;
        if missing
            .removals
            .extract_if(.., |removal| !removal.is_missing(history))
            .count()
            > 0
        {
            if missing.removals.is_empty() {
                missing.unsafe_epochs.clear();
                self.store.delete_row(MISSING_REMOVALS, &group_id)?;
            } else {
                self.store.put_row(MISSING_REMOVALS, &group_id, &missing)?;
            }
        }
        let operations = history.roster.iter_valid_operations(&history.graph);
        let removals = BTreeSet::from_iter(
            operations
                .filter_map(Removal::from_operation)
                .chain(missing.removals),
        );
        let previous = self.read_known_removals(group_id)?;
        if removals != previous {
            self.save_log_copies(group_id, history, &previous)?;
            self.store.put_row(KNOWN_REMOVALS, &group_id, &removals)?;
        }
        Ok(missing.unsafe_epochs)
    }

    /// On a mirror, copies each log with a valid removal that is not among the `known` ones.
    fn save_log_copies(
        &mut self,
        group_id: GroupId,
        history: &MembershipHistory,
        known: &BTreeSet<Removal>,
    ) -> Result<()> {
        if self.get_stored_group(group_id)?.role != Role::Mirror {
            return Ok(());
        }
        let operations =
            (history.roster.iter_valid_operations(&history.graph)).filter(|operation| {
                Removal::from_operation(operation).is_some_and(|removal| !known.contains(&removal))
            });
        let subscription = get_membership_subscription(group_id);
        for log_id in BTreeSet::from_iter(operations.map(|operation| operation.source.log_id)) {
            let request = LogRequest {
                log_id,
                remote_sequence: None,
            };
            let mut export = self
                .store
                .start_export(&subscription, vec![request], true)?;
            if let Some(batch) = self.store.export_batch(&mut export, MAX_LOG_COPY_BYTES)? {
                let key = (group_id, log_id);
                self.store.put_row(REMOVAL_LOG_COPIES, &key, &batch)?;
            }
        }
        Ok(())
    }

    /// Imports the copies of [`Self::save_log_copies`], which are verified like a peer's batch.
    fn restore_log_copies(&mut self, group_id: GroupId) -> Result<()> {
        let subscription = get_membership_subscription(group_id);
        for (_, batch) in self
            .store
            .list_prefixed_rows(REMOVAL_LOG_COPIES, &group_id)?
        {
            if let Err(error) = self
                .store
                .import_batch(&subscription, &batch, Origin::Bundle)
            {
                tracing::warn!(%group_id, %error, "cannot import the copy of a membership log");
            }
        }
        Ok(())
    }

    pub(super) fn delete_known_removals(&mut self, group_id: GroupId) -> Result<()> {
        if !self.read_known_removals(group_id)?.is_empty() {
            self.store.delete_row(KNOWN_REMOVALS, &group_id)?;
            self.store.delete_row(MISSING_REMOVALS, &group_id)?;
        }
        for (key, _) in self
            .store
            .list_prefixed_rows(REMOVAL_LOG_COPIES, &group_id)?
        {
            self.store.delete_row(REMOVAL_LOG_COPIES, &key)?;
        }
        Ok(())
    }

    /// Whether a missing removal names the user or the device.
    pub(in crate::app) fn has_missing_removal(
        &self,
        group_id: GroupId,
        user_id: UserId,
        device_id: DeviceId,
    ) -> Result<bool> {
        let removals = self.read_missing_removals(group_id)?.removals;
        Ok(removals.into_iter().any(|removal| match removal {
            Removal::Member { membership, .. } => membership.user_id == user_id,
            Removal::Device(..) => removal == Removal::Device(user_id, device_id),
        }))
    }

    /// Whether a missing removal leaves this node without an epoch in which to sync.
    pub(in crate::app) fn is_waiting_for_removal(&self, group_id: GroupId) -> Result<bool> {
        Ok(self.get_stored_group(group_id)?.current_epoch.is_none()
            && !(self.read_missing_removals(group_id)?.unsafe_epochs).is_empty())
    }

    /// Brings each group up to date with what a rebuild kept of its logs.
    pub(in crate::app) fn recompute_rebuilt_groups(&mut self) -> Result<()> {
        for group_id in self.list_joined_group_ids() {
            self.restore_log_copies(group_id)?;
            let (history, mut removals) = (
                self.load_membership_history(group_id)?,
                self.read_known_removals(group_id)?,
            );
            removals.retain(|removal| removal.is_missing(&history));
            if !removals.is_empty() {
                tracing::warn!(%group_id, "the rebuild lost removals; their parties stay refused");
                let mut missing = self.read_missing_removals(group_id)?;
                let record = self.get_stored_group(group_id)?;
                // A mirror cannot start an epoch. Unless a member has started one since a departure,
                // only its departed member may know of it, and that has closed its channels.
                let is_epoch_pending =
                    record.role == Role::Mirror && record.current_epoch.is_none();
                if (removals.difference(&missing.removals))
                    .any(|removal| !(is_epoch_pending && removal.is_departure()))
                {
                    missing.unsafe_epochs =
                        record.keys.iter().map(|(epoch_id, _)| *epoch_id).collect();
                }
                missing.removals = removals.clone();
                self.store.put_row(MISSING_REMOVALS, &group_id, &missing)?;
            }
            self.recompute_group_state(group_id)?;
            for removal in removals {
                self.repeat_own_exclusion(group_id, removal)?;
                // The lost operation may have been this node's own copy from the user's root.
                if let Removal::Device(user_id, device_id) = removal {
                    self.check_revocations(group_id, user_id, &[device_id])?;
                }
            }
        }
        Ok(())
    }

    fn repeat_own_exclusion(&mut self, group_id: GroupId, removal: Removal) -> Result<()> {
        let (history, record) = (
            self.load_membership_history(group_id)?,
            self.get_stored_group(group_id)?,
        );
        if let Removal::Member {
            membership,
            remover_id,
        } = removal
            && remover_id == self.get_user_id()
            && remover_id != membership.user_id
            && record.require_role(Role::Admin).is_ok()
            && history.roster.can_exclude(&record.membership, &membership)
            && self.is_device_linked()
        {
            self.append_removal(group_id, membership)?;
            self.start_urgent_epoch(group_id)?;
        }
        Ok(())
    }

    pub(in crate::app) fn list_joined_group_ids(&self) -> Vec<GroupId> {
        let records = self.groups.registry.iter();
        records
            .filter(|(_, record)| record.state == GroupState::Member)
            .map(|(group_id, _)| group_id)
            .collect()
    }

    fn read_known_removals(&self, group_id: GroupId) -> Result<BTreeSet<Removal>> {
        Ok(self
            .store
            .get_row(KNOWN_REMOVALS, &group_id)?
            .unwrap_or_default())
    }

    fn read_missing_removals(&self, group_id: GroupId) -> Result<MissingRemovals> {
        Ok(self
            .store
            .get_row(MISSING_REMOVALS, &group_id)?
            .unwrap_or_default())
    }
}
