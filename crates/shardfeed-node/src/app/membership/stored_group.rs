//! What a device stores about each group apart from its logs.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use shardfeed_core::group::{
    Attestation, Author, EpochId, EpochKey, EpochKeys, GroupDescriptor, Membership, Role,
};
use shardfeed_core::{DeviceId, GroupId, Hash, UserId};

use super::details::GroupDetails;
use crate::app::mirrors::MAX_MIRRORED_GROUPS;
use crate::app::{Action, App};
use crate::{Error, Event, Result};

/// The most groups, in any state, on one device.
pub(super) const MAX_GROUPS: usize = 10_000;

/// This user's relation to a group.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum GroupState {
    /// An invitation arrived and was not answered.
    #[default]
    Invited,
    /// The invitation was accepted, but no member has admitted this device yet.
    Joining,
    /// This device replicates the group.
    Member,
    /// The user left, or declined the invitation.
    Left,
    /// An admin excluded the user.
    Excluded,
}

/// The durable state. It holds enough of the roster to start and to write without loading it.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(in crate::app) struct StoredGroup {
    pub(in crate::app) descriptor: GroupDescriptor,
    pub(in crate::app) state: GroupState,
    pub(in crate::app) membership: Membership,
    pub(in crate::app) role: Role,
    /// Devices that a root metafeed shows as removed and the roster does not.
    pub(in crate::app) uncopied_revocations: BTreeSet<(UserId, DeviceId)>,
    /// Shown to members that may not hold the operation that added this user.
    pub(in crate::app) invitation: Option<Box<Attestation>>,
    pub(in crate::app) keys: EpochKeys,
    /// Secrets from an envelope. Each is used only after a member supplied its sync key, together
    /// with the removals that precede its epoch.
    pub(in crate::app) unconfirmed_keys: EpochKeys,
    /// The preferred safe epoch among `keys`.
    pub(in crate::app) current_epoch: Option<EpochId>,
    /// The fingerprint of the membership logs at the last recomputation.
    pub(in crate::app) membership_fingerprint: Hash,
    pub(in crate::app) member_count: usize,
    pub(in crate::app) mirror_count: usize,
    /// Who ended the membership, or the inviter whose own removal ended it.
    pub(in crate::app) remover: Option<Author>,
    pub(in crate::app) removal_check_count: u32,
    /// Whether the control channel is open although the membership has ended.
    pub(in crate::app) is_checking_removal: bool,
    /// Whether this device ever held everything that another member held.
    pub(in crate::app) has_synced: bool,
}

impl StoredGroup {
    pub(in crate::app) fn new(
        descriptor: GroupDescriptor,
        state: GroupState,
        membership: Membership,
    ) -> Self {
        Self {
            descriptor,
            state,
            membership,
            role: Role::Member,
            uncopied_revocations: BTreeSet::new(),
            invitation: None,
            keys: EpochKeys::default(),
            unconfirmed_keys: EpochKeys::default(),
            current_epoch: None,
            membership_fingerprint: Hash::default(),
            member_count: 0,
            mirror_count: 0,
            remover: None,
            removal_check_count: 0,
            is_checking_removal: false,
            has_synced: false,
        }
    }

    pub(in crate::app) fn get_current_key(&self) -> Option<&EpochKey> {
        self.keys.get(&self.current_epoch?)
    }

    pub(in crate::app) fn has_ended(&self) -> bool {
        matches!(self.state, GroupState::Left | GroupState::Excluded)
    }

    /// Whether the user is, or is about to be, a member.
    pub(in crate::app) fn is_active(&self) -> bool {
        matches!(self.state, GroupState::Joining | GroupState::Member)
    }
}

impl App {
    /// Stores the record of a group that this device did not know.
    pub(in crate::app) fn insert_stored_group(&mut self, record: StoredGroup) -> Result<GroupId> {
        let is_mirror = record.descriptor.is_mirror_form() && self.config.is_relay;
        let limit = if is_mirror {
            MAX_MIRRORED_GROUPS
        } else {
            MAX_GROUPS
        };
        if self.groups.registry.len() > limit {
            return Err(Error::LimitExceeded(format!(
                "this device has reached the limit of {limit} groups"
            )));
        }
        let details = GroupDetails {
            created_ms: self.wall_clock_ms,
            ..GroupDetails::default()
        };
        let group_id = self
            .groups
            .registry
            .insert(&mut self.store, record, details)?;
        self.emit_group_event(group_id);
        Ok(group_id)
    }

    /// Forgets a group whose channels are closed.
    pub(in crate::app) fn delete_stored_group(&mut self, group_id: GroupId) -> Result<()> {
        self.groups.deadlines.remove(&group_id);
        self.delete_handover_progress(group_id)?;
        self.delete_refusal_source(group_id)?;
        self.delete_known_removals(group_id)?;
        crate::app::settings::RefusedPeers::delete(&mut self.store, group_id)?;
        self.delete_deferred_invitations(group_id)?;
        self.emit_group_event(group_id);
        self.groups.registry.remove(&mut self.store, group_id)
    }

    pub(in crate::app) fn get_stored_group(&self, group_id: GroupId) -> Result<&StoredGroup> {
        self.groups.registry.get_stored_group(group_id)
    }

    pub(in crate::app) fn get_details(&self, group_id: GroupId) -> Result<&GroupDetails> {
        self.groups.registry.get_details(group_id)
    }

    /// Applies `update`, and emits an event if the record changed.
    pub(in crate::app) fn update_stored_group<T>(
        &mut self,
        group_id: GroupId,
        update: impl FnOnce(&mut StoredGroup) -> T,
    ) -> Result<T> {
        let count_read_keys =
            |record: &StoredGroup| record.keys.iter().filter(|(_, key)| key.can_read()).count();
        let previous_count = count_read_keys(self.get_stored_group(group_id)?);
        let (output, has_changed) =
            self.groups
                .registry
                .update_stored_group(&mut self.store, group_id, update)?;
        if has_changed && count_read_keys(self.get_stored_group(group_id)?) != previous_count {
            self.reset_sealed_cursor();
        }
        if has_changed {
            self.emit_group_event(group_id);
        }
        Ok(output)
    }

    /// Applies `update`, and emits an event if the details changed.
    pub(in crate::app) fn update_details(
        &mut self,
        group_id: GroupId,
        update: impl FnOnce(&mut GroupDetails),
    ) -> Result<()> {
        if self
            .groups
            .registry
            .update_details(&mut self.store, group_id, update)?
            .1
        {
            self.emit_group_event(group_id);
        }
        Ok(())
    }

    /// Emits one event for a run of changes, such as the logs and names that a join brings.
    pub(crate) fn emit_group_event(&mut self, group_id: GroupId) {
        let event = Event::Group { group_id };
        let is_repeated = matches!(self.actions.last(), Some(Action::Emit(last)) if *last == event);
        if !is_repeated && !self.is_own_devices_group(group_id) {
            self.push_action(Action::Emit(event));
        }
    }
}

#[cfg(test)]
mod tests;
