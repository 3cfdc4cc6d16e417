//! A mirror's side: accepting groups by policy, and charging them to the users who asked.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardfeed_core::group::{EpochKey, GroupDescriptor, Membership, Role};
use shardfeed_core::replica::HeadChange;
use shardfeed_core::{GroupId, Topic, UserId};
use shardfeed_store::{LogRow, Refusal};

use super::protocol::{Decision, GroupRequest};
use crate::app::groups::GroupState;
use crate::app::groups::record::GroupRecord;
use crate::app::{Action, Service, Timer};
use crate::{App, Result};

/// Maps a mirrored group to the user who asked for it.
const SPONSOR_NAMESPACE: &str = "mirror sponsors/v1";
/// Maps a mirrored group to its size. A missing value is computed again.
const USAGE_NAMESPACE: &str = "volatile/mirror usage";
/// The most groups on one mirror.
pub(in crate::app::groups) const MAX_MIRRORED_GROUPS: usize = 100_000;
/// What a group costs apart from its logs: its record, keys and channels.
const GROUP_OVERHEAD_BYTES: u64 = 16 << 10;
/// What a log or an entry costs apart from its payload.
const ROW_OVERHEAD_BYTES: u64 = 160;
/// Rosters of mirrored groups are dropped from memory this long after a change.
const ROSTER_CACHE_LIFETIME: Duration = Duration::from_secs(20);

/// How a relay answers requests to mirror a group.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MirrorPolicy {
    /// It accepts within the quota.
    #[default]
    Auto,
    /// Its operator accepts each group by joining it.
    Manual,
}

/// The settings of a node that mirrors groups.
#[derive(Debug, Clone, Copy)]
pub struct MirrorConfig {
    /// It applies to relays. Any other node is [`MirrorPolicy::Manual`].
    pub policy: MirrorPolicy,
    /// The size at which the groups that one user asked for get no new message.
    pub quota_bytes: u64,
}

impl Default for MirrorConfig {
    fn default() -> Self {
        Self {
            policy: MirrorPolicy::Auto,
            quota_bytes: 1 << 30,
        }
    }
}

struct HostedGroup {
    sponsor_id: UserId,
    stored_bytes: u64,
}

#[derive(Default)]
pub(super) struct Hosting {
    groups: BTreeMap<GroupId, HostedGroup>,
    bytes_by_sponsor: BTreeMap<UserId, u64>,
    /// The groups that changed since the last timeout.
    changed_ids: BTreeSet<GroupId>,
}

impl App {
    /// Yields each mirrored group, the user who asked for it, and its charge against that user's quota.
    pub(super) fn iter_hosted_groups(&self) -> impl Iterator<Item = (GroupId, UserId, u64)> {
        let groups = self.groups.mirrors.hosting.groups.iter();
        groups.map(|(group_id, group)| {
            (
                *group_id,
                group.sponsor_id,
                group.stored_bytes + GROUP_OVERHEAD_BYTES,
            )
        })
    }

    /// Makes this node the mirror of a group whose logs were inserted into the store directly. It
    /// keeps only the mirror's form of `descriptor` and `key`, and appends nothing.
    pub fn provision_mirror(
        &mut self,
        descriptor: &GroupDescriptor,
        key: &EpochKey,
    ) -> Result<GroupId> {
        self.provision_group(descriptor.to_mirror_form(), key.to_sync_only())
    }

    pub(super) fn start_hosting(&mut self) -> Result<()> {
        let mut sponsors = BTreeMap::from_iter(self.store.list_values(SPONSOR_NAMESPACE, &[])?);
        let mut sizes = BTreeMap::from_iter(self.store.list_values(USAGE_NAMESPACE, &[])?);
        let hosted = self
            .groups
            .registry
            .iter()
            .filter(|(_, record)| record.role == Role::Mirror);
        let hosted = Vec::from_iter(
            hosted.map(|(group_id, record)| (group_id, record.descriptor.founder, record.state)),
        );
        if self.config.is_relay || !hosted.is_empty() {
            self.open_mirror_service(self.get_user_id());
        }
        for (group_id, founder_id, state) in hosted {
            let sponsor_id = sponsors.remove(&group_id.0[..]).unwrap_or(founder_id);
            let stored_bytes = match sizes.remove(&group_id.0[..]) {
                Some(stored_bytes) => stored_bytes,
                None => self.measure_group(group_id)?,
            };
            self.insert_hosted_group(group_id, sponsor_id, stored_bytes);
            if state == GroupState::Excluded {
                self.mark_hosted_group_changed(group_id);
            }
        }
        Ok(())
    }

    pub(super) fn decide_mirror_request(
        &mut self,
        user_id: UserId,
        request: GroupRequest,
    ) -> Result<Decision> {
        let descriptor = request.descriptor.to_mirror_form();
        let group_id = descriptor.compute_group_id();
        let membership = Membership {
            user_id: self.get_user_id(),
            admission: request.admission,
        };
        let known = self
            .get_record(group_id)
            .ok()
            .map(|record| (record.role, record.state, record.membership));
        match known {
            Some((Role::Member | Role::Admin, ..)) => return Ok(Decision::Refused),
            // A mirror that has joined follows the roster, whatever a request states.
            Some((_, GroupState::Member, _)) if self.get_mirror_free_bytes(group_id) == 0 => {
                return Ok(Decision::Full);
            }
            Some((_, GroupState::Member, _)) => return Ok(Decision::Accepted),
            Some((_, GroupState::Left, held)) if held >= membership => {
                return Ok(Decision::Refused);
            }
            _ => {}
        }
        let hosting = &self.groups.mirrors.hosting;
        let used_bytes = hosting.bytes_by_sponsor.get(&user_id).copied().unwrap_or(0);
        let has_room = known.is_some()
            || hosting.groups.len() < MAX_MIRRORED_GROUPS
                && used_bytes + GROUP_OVERHEAD_BYTES < self.config.mirrors.quota_bytes;
        match self.store.check_admission(&user_id, false)? {
            Some(Refusal::Blocked | Refusal::NotAdmitted) => return Ok(Decision::Refused),
            None if has_room => {}
            _ => return Ok(Decision::Full),
        }
        let is_accepted = self.config.is_relay && self.config.mirrors.policy == MirrorPolicy::Auto
            || matches!(known, Some((_, GroupState::Joining, _)));
        let state = if is_accepted {
            GroupState::Joining
        } else {
            GroupState::Invited
        };
        if !self.groups.mirrors.hosting.groups.contains_key(&group_id) {
            self.store
                .put_value(SPONSOR_NAMESPACE, &group_id.0, &user_id)?;
            self.insert_hosted_group(group_id, user_id, 0);
        }
        if known.is_none() {
            self.insert_record(GroupRecord {
                role: Role::Mirror,
                ..GroupRecord::new(descriptor, state, membership)
            })?;
        } else {
            // Only a member's verdict shows which request was genuine, so the last one applies.
            self.store
                .register_group(group_id, &descriptor.derive_announcement_key())?;
            self.update_record(group_id, |record| {
                (record.descriptor, record.membership, record.state) =
                    (descriptor, membership, state);
                (record.remover, record.is_checking_removal) = (None, false);
            })?;
        }
        self.review_group(group_id)?;
        self.prioritize_pending_join(group_id)?;
        Ok(if is_accepted {
            Decision::Accepted
        } else {
            Decision::AwaitingOperator
        })
    }

    /// Called after each review of a group in which this node is a mirror.
    pub(in crate::app::groups) fn review_hosted_group(&mut self, group_id: GroupId) -> Result<()> {
        if !self.groups.mirrors.hosting.groups.contains_key(&group_id) {
            // It came by an invitation, which names nobody else to charge.
            let founder_id = self.get_record(group_id)?.descriptor.founder;
            let stored_bytes = self.measure_group(group_id)?;
            self.insert_hosted_group(group_id, founder_id, stored_bytes);
            self.open_mirror_service(self.get_user_id());
        }
        self.mark_hosted_group_changed(group_id);
        Ok(())
    }

    /// Charges the entries behind `heads`, if this node mirrors the group.
    pub(in crate::app::groups) fn charge_hosted_heads(
        &mut self,
        group_id: GroupId,
        heads: &[HeadChange],
    ) -> Result<()> {
        if !self.groups.mirrors.hosting.groups.contains_key(&group_id) {
            return Ok(());
        }
        let mut byte_count = 0;
        for change in heads {
            if let Some(log) = self
                .store
                .get_log(&Topic::Group(group_id), &change.head.log_id)?
            {
                byte_count +=
                    self.measure_entries(&log, change.previous_sequence, change.head.sequence)?;
            }
        }
        self.mark_hosted_group_changed(group_id);
        self.charge_mirror_bytes(group_id, byte_count.cast_signed())
    }

    /// Returns what remains of the quota of the user who asked this node to mirror the group.
    pub(crate) fn get_mirror_free_bytes(&self, group_id: GroupId) -> u64 {
        let hosting = &self.groups.mirrors.hosting;
        hosting.groups.get(&group_id).map_or(0, |group| {
            self.config
                .mirrors
                .quota_bytes
                .saturating_sub(hosting.bytes_by_sponsor[&group.sponsor_id])
        })
    }

    /// Adds `byte_count`, which is negative for a deletion, to the size of a mirrored group.
    pub(crate) fn charge_mirror_bytes(&mut self, group_id: GroupId, byte_count: i64) -> Result<()> {
        let Some(group) = self.groups.mirrors.hosting.groups.get_mut(&group_id) else {
            return Ok(());
        };
        let byte_count = byte_count.max(-group.stored_bytes.cast_signed());
        group.stored_bytes = group.stored_bytes.saturating_add_signed(byte_count);
        self.store
            .put_value(USAGE_NAMESPACE, &group_id.0, &group.stored_bytes)?;
        let sponsor_id = group.sponsor_id;
        self.charge_sponsor(sponsor_id, byte_count);
        Ok(())
    }

    fn insert_hosted_group(&mut self, group_id: GroupId, sponsor_id: UserId, stored_bytes: u64) {
        self.groups.mirrors.hosting.groups.insert(
            group_id,
            HostedGroup {
                sponsor_id,
                stored_bytes,
            },
        );
        self.charge_sponsor(
            sponsor_id,
            (stored_bytes + GROUP_OVERHEAD_BYTES).cast_signed(),
        );
        self.store
            .set_group_full(group_id, self.get_mirror_free_bytes(group_id) == 0);
    }

    /// Closes or reopens the groups of `sponsor_id` if `byte_count` takes it across its quota.
    fn charge_sponsor(&mut self, sponsor_id: UserId, byte_count: i64) {
        let (hosting, quota_bytes) = (
            &mut self.groups.mirrors.hosting,
            self.config.mirrors.quota_bytes,
        );
        let used_bytes = hosting.bytes_by_sponsor.entry(sponsor_id).or_default();
        let was_full = *used_bytes >= quota_bytes;
        *used_bytes = used_bytes.saturating_add_signed(byte_count);
        let is_full = *used_bytes >= quota_bytes;
        if is_full != was_full {
            for (group_id, _) in hosting
                .groups
                .iter()
                .filter(|(_, group)| group.sponsor_id == sponsor_id)
            {
                self.store.set_group_full(*group_id, is_full);
            }
            self.push_action(Action::RetryRefused);
        }
    }

    fn measure_group(&self, group_id: GroupId) -> Result<u64> {
        let logs = self.store.list_topic_logs(&Topic::Group(group_id))?;
        logs.iter()
            .map(|log| self.measure_entries(log, None, log.head.sequence))
            .sum()
    }

    /// Includes the log's own row if there is no `previous_sequence`.
    fn measure_entries(
        &self,
        log: &LogRow,
        previous_sequence: Option<u64>,
        last_sequence: u64,
    ) -> Result<u64> {
        let mut byte_count = u64::from(previous_sequence.is_none()) * ROW_OVERHEAD_BYTES;
        let sequences = previous_sequence.unwrap_or(0).saturating_add(1)..=last_sequence;
        self.store.visit_entries(log.key, sequences, |entry| {
            byte_count += entry.payload.len() as u64 + ROW_OVERHEAD_BYTES;
            ControlFlow::Continue(())
        })?;
        Ok(byte_count)
    }

    fn mark_hosted_group_changed(&mut self, group_id: GroupId) {
        let changed_ids = &mut self.groups.mirrors.hosting.changed_ids;
        if changed_ids.insert(group_id) && changed_ids.len() == 1 {
            self.set_timer(Timer::MirrorHosting, ROSTER_CACHE_LIFETIME);
        }
    }

    /// Deletes the groups that removed this mirror or have no member left, and frees rosters.
    pub(in crate::app) fn handle_hosting_timeout(&mut self) -> Result<()> {
        for group_id in std::mem::take(&mut self.groups.mirrors.hosting.changed_ids) {
            self.groups.registry.set_cached_ledger(group_id, None);
            let Ok(record) = self.get_record(group_id) else {
                continue;
            };
            match record.state {
                _ if record.role != Role::Mirror => self.release_hosted_group(group_id)?,
                _ if self.is_handing_over(group_id)? => {}
                GroupState::Left => self.release_hosted_group(group_id)?,
                GroupState::Excluded => self.delete_hosted_group(group_id)?,
                GroupState::Member if record.member_count == record.mirror_count => {
                    self.delete_hosted_group(group_id)?
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn delete_hosted_group(&mut self, group_id: GroupId) -> Result<()> {
        self.release_hosted_group(group_id)?;
        self.push_action(Action::RemoveService(Service::GroupControl(group_id)));
        self.push_action(Action::Unsubscribe(Topic::Group(group_id)));
        self.purge_unselected(Topic::Group(group_id), None)?;
        self.delete_record(group_id)
    }

    fn release_hosted_group(&mut self, group_id: GroupId) -> Result<()> {
        if let Some(group) = self.groups.mirrors.hosting.groups.remove(&group_id) {
            self.charge_sponsor(
                group.sponsor_id,
                -(group.stored_bytes + GROUP_OVERHEAD_BYTES).cast_signed(),
            );
            self.store.set_group_full(group_id, false);
            self.store.delete_value(SPONSOR_NAMESPACE, &group_id.0)?;
            self.store.delete_value(USAGE_NAMESPACE, &group_id.0)?;
        }
        Ok(())
    }
}
