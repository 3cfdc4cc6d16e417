//! What a device stores about each group apart from its logs.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shardfeed_core::group::{
    Attestation, Author, EpochId, EpochKey, EpochKeys, GroupDescriptor, Membership, Role,
};
use shardfeed_core::{DeviceId, GroupId, Hash, UserId};

use super::details::{DETAILS_NAMESPACE, GroupDetails};
use super::ledger::Ledger;
use super::mirrors::MAX_MIRRORED_GROUPS;
use crate::app::{Action, App};
use crate::{Error, Event, Result};

const RECORD_NAMESPACE: &str = "groups/v1";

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
pub(super) struct GroupRecord {
    pub(super) descriptor: GroupDescriptor,
    pub(super) state: GroupState,
    pub(super) membership: Membership,
    pub(super) role: Role,
    /// Devices that a root metafeed shows as removed and the roster does not.
    pub(super) uncopied_revocations: BTreeSet<(UserId, DeviceId)>,
    /// Shown to members that may not hold the operation that added this user.
    pub(super) invitation: Option<Box<Attestation>>,
    pub(super) keys: EpochKeys,
    /// Secrets from an envelope. Each is used only after a member supplied its sync key, together
    /// with the removals that precede its epoch.
    pub(super) unconfirmed_keys: EpochKeys,
    /// The preferred safe epoch among `keys`.
    pub(super) current_epoch: Option<EpochId>,
    /// The fingerprint of the membership logs at the last review.
    pub(super) membership_fingerprint: Hash,
    pub(super) member_count: usize,
    pub(super) mirror_count: usize,
    /// Who ended the membership, or the inviter whose own removal ended it.
    pub(super) remover: Option<Author>,
    pub(super) removal_check_count: u32,
    /// Whether the control channel is open although the membership has ended.
    pub(super) is_checking_removal: bool,
    /// Whether this device ever held everything that another member held.
    pub(super) has_synced: bool,
}

impl GroupRecord {
    pub(super) fn new(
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

    pub(super) fn get_current_key(&self) -> Option<&EpochKey> {
        self.keys.get(&self.current_epoch?)
    }

    pub(super) fn has_ended(&self) -> bool {
        matches!(self.state, GroupState::Left | GroupState::Excluded)
    }

    /// Whether the user is, or is about to be, a member.
    pub(super) fn is_active(&self) -> bool {
        matches!(self.state, GroupState::Joining | GroupState::Member)
    }
}

pub(super) struct Group {
    pub(super) record: GroupRecord,
    details: GroupDetails,
    pub(super) ledger: Option<Arc<Ledger>>,
}

impl App {
    pub(super) fn load_group_records(&mut self) -> Result<Vec<GroupId>> {
        for (_, record) in self
            .store
            .list_values::<GroupRecord>(RECORD_NAMESPACE, &[])?
        {
            let group_id = record.descriptor.compute_group_id();
            let details = self.store.get_value(DETAILS_NAMESPACE, &group_id.0)?;
            self.groups.by_id.insert(
                group_id,
                Group {
                    record,
                    details: details.unwrap_or_default(),
                    ledger: None,
                },
            );
        }
        Ok(self.groups.by_id.keys().copied().collect())
    }

    /// Stores the record of a group that this device did not know.
    pub(super) fn insert_record(&mut self, record: GroupRecord) -> Result<GroupId> {
        let is_mirror = record.descriptor.is_mirror_form() && self.config.is_relay;
        let limit = if is_mirror {
            MAX_MIRRORED_GROUPS
        } else {
            MAX_GROUPS
        };
        if self.groups.by_id.len() > limit {
            return Err(Error::LimitExceeded(format!(
                "this device has reached the limit of {limit} groups"
            )));
        }
        let group_id = record.descriptor.compute_group_id();
        self.store
            .register_group(group_id, &record.descriptor.derive_announcement_key())?;
        self.store
            .put_value(RECORD_NAMESPACE, &group_id.0, &record)?;
        self.groups.by_id.insert(
            group_id,
            Group {
                record,
                details: GroupDetails::default(),
                ledger: None,
            },
        );
        let created_ms = self.wall_clock_ms;
        self.update_details(group_id, |details| details.created_ms = created_ms)?;
        self.emit_group_event(group_id);
        Ok(group_id)
    }

    /// Forgets a group whose channels are closed.
    pub(super) fn delete_record(&mut self, group_id: GroupId) -> Result<()> {
        self.groups.by_id.remove(&group_id);
        self.groups.deadlines.remove(&group_id);
        for namespace in [RECORD_NAMESPACE, DETAILS_NAMESPACE] {
            self.store.delete_value(namespace, &group_id.0)?;
        }
        self.emit_group_event(group_id);
        Ok(())
    }

    pub(super) fn get_record(&self, group_id: GroupId) -> Result<&GroupRecord> {
        self.groups
            .by_id
            .get(&group_id)
            .map(|group| &group.record)
            .ok_or_else(|| create_not_found_error(group_id))
    }

    /// Applies `update`, and saves the record if it changed.
    pub(super) fn update_record<T>(
        &mut self,
        group_id: GroupId,
        update: impl FnOnce(&mut GroupRecord) -> T,
    ) -> Result<T> {
        let group = self
            .groups
            .by_id
            .get_mut(&group_id)
            .ok_or_else(|| create_not_found_error(group_id))?;
        let previous = group.record.clone();
        let output = update(&mut group.record);
        if group.record != previous {
            self.store
                .put_value(RECORD_NAMESPACE, &group_id.0, &group.record)?;
            self.emit_group_event(group_id);
        }
        Ok(output)
    }

    pub(super) fn get_details(&self, group_id: GroupId) -> Result<&GroupDetails> {
        let group = self.groups.by_id.get(&group_id);
        Ok(&group
            .ok_or_else(|| create_not_found_error(group_id))?
            .details)
    }

    /// Applies `update`, and saves the details if they changed.
    pub(super) fn update_details(
        &mut self,
        group_id: GroupId,
        update: impl FnOnce(&mut GroupDetails),
    ) -> Result<()> {
        let group = self.groups.by_id.get_mut(&group_id);
        let details = &mut group
            .ok_or_else(|| create_not_found_error(group_id))?
            .details;
        let previous = details.clone();
        update(details);
        if *details != previous {
            self.store
                .put_value(DETAILS_NAMESPACE, &group_id.0, details)?;
            self.emit_group_event(group_id);
        }
        Ok(())
    }

    pub(super) fn emit_group_event(&mut self, group_id: GroupId) {
        if !self.is_own_devices_group(group_id) {
            self.push_action(Action::Emit(Event::Group { group_id }));
        }
    }
}

pub(super) fn create_not_found_error(group_id: GroupId) -> Error {
    Error::NotFound(format!("no group or invitation has group_id {group_id}"))
}
