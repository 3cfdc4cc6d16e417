//! A mirror's side: accepting groups by policy, and dropping those that end or never arrive.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardfeed_core::group::{Author, EpochKey, GroupDescriptor, Membership, Role, Standing};
use shardfeed_core::{GroupId, Instant, Topic, UserId};
use shardfeed_store::Refusal;

use super::protocol::{Decision, GroupRequest};
use crate::app::groups::GroupState;
use crate::app::groups::record::GroupRecord;
use crate::app::{Action, Service, Timer};
use crate::{App, Result};

/// Maps a mirrored group to the user who asked for it.
const SPONSOR_NAMESPACE: &str = "mirror sponsors/v1";
/// The sizes of groups in a store of release 0.2.0, which did not count deletions.
const LEGACY_USAGE_NAMESPACE: &str = "volatile/mirror usage";
/// The most groups on one mirror.
pub(in crate::app::groups) const MAX_MIRRORED_GROUPS: usize = 100_000;
/// A request expires if no member has admitted the mirror this long after it was last repeated.
const REQUEST_LIFETIME: Duration = Duration::from_secs(600);
/// The same if the operator decides, who should not have to do so twice.
const MANUAL_REQUEST_LIFETIME: Duration = Duration::from_secs(14 * 24 * 3600);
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
    /// The space for the groups that one user asked for. Beyond it their oldest files are evicted, and
    /// then new messages are refused.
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

#[derive(Default)]
pub(super) struct Hosting {
    /// When each request that has not led to a join expires.
    request_deadlines: BTreeMap<GroupId, Instant>,
    /// The groups that changed since the last timeout.
    changed_ids: BTreeSet<GroupId>,
}

impl App {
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
        for (key, _) in self.store.list_values::<u64>(LEGACY_USAGE_NAMESPACE, &[])? {
            self.store.delete_value(LEGACY_USAGE_NAMESPACE, &key)?;
        }
        let mut sizes = self.store.list_group_sizes()?;
        let hosted = self
            .groups
            .registry
            .iter()
            .filter(|(_, record)| record.role == Role::Mirror);
        let hosted = Vec::from_iter(
            hosted.map(|(group_id, record)| (group_id, record.descriptor.founder, record.state)),
        );
        if self.config.is_relay || !hosted.is_empty() {
            self.open_mirror_service();
        }
        for (group_id, founder_id, state) in hosted {
            let sponsor_id = sponsors.remove(&group_id.0[..]);
            self.charge_group(
                group_id,
                sponsor_id.unwrap_or(founder_id),
                sizes.remove(&group_id),
            )?;
            if sponsor_id.is_some() && self.is_request_unfinished(group_id) {
                self.extend_request(group_id);
            }
            if matches!(state, GroupState::Excluded | GroupState::Left) {
                self.mark_hosted_group_changed(group_id);
            }
        }
        Ok(())
    }

    pub(super) fn decide_mirror_request(
        &mut self,
        requester: &Author,
        request: &GroupRequest,
    ) -> Result<Decision> {
        let user_id = requester.membership.user_id;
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
            // Only an id that a mirror cannot verify can have two descriptors.
            Some(_)
                if !self.is_request_unfinished(group_id)
                    && self.get_record(group_id)?.descriptor.to_mirror_form() != descriptor =>
            {
                return Ok(Decision::Refused);
            }
            // A mirror that has joined follows the roster, whatever a request states.
            Some((_, GroupState::Member, _)) => {
                return self.answer_member(group_id, requester, request);
            }
            Some((_, GroupState::Left, held)) if held >= membership => {
                return Ok(Decision::Refused);
            }
            _ => {}
        }
        let has_capacity = known.is_some()
            || self.groups.mirrors.quotas.count_groups() < MAX_MIRRORED_GROUPS
                && self.has_quota_for_group(user_id)?;
        match self.store.check_admission(&user_id, false)? {
            Some(Refusal::Blocked | Refusal::NotAdmitted) => return Ok(Decision::Refused),
            None if has_capacity => {}
            _ => return Ok(Decision::Full),
        }
        let is_accepted = self.config.is_relay && self.config.mirrors.policy == MirrorPolicy::Auto
            || matches!(known, Some((_, GroupState::Joining, _)));
        let state = if is_accepted {
            GroupState::Joining
        } else {
            GroupState::Invited
        };
        if self
            .groups
            .mirrors
            .quotas
            .get_sponsor_id(group_id)
            .is_none()
        {
            self.set_sponsor(group_id, user_id)?;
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
        self.extend_request(group_id);
        Ok(if is_accepted {
            Decision::Accepted
        } else {
            Decision::AwaitingOperator
        })
    }

    /// Answers a request for a group that this mirror has joined.
    fn answer_member(
        &mut self,
        group_id: GroupId,
        requester: &Author,
        request: &GroupRequest,
    ) -> Result<Decision> {
        self.mark_hosted_group_changed(group_id);
        if !matches!(
            self.get_peer_standing(group_id, requester)?,
            Standing::Active(..)
        ) {
            return Ok(Decision::Accepted);
        }
        // The quota of a former member must not stop the group.
        let (ledger, user_id) = (self.load_ledger(group_id)?, requester.membership.user_id);
        if self.groups.mirrors.quotas.is_full(group_id)
            && let Some(sponsor_id) = self.groups.mirrors.quotas.get_sponsor_id(group_id)
            && !matches!(
                ledger.roster.get_user_standing(&sponsor_id),
                Standing::Active(..)
            )
            && self.has_quota_for_group(user_id)?
            && self.store.check_admission(&user_id, false)?.is_none()
        {
            self.set_sponsor(group_id, user_id)?;
        }
        Ok(Decision::Holding(
            self.build_inventory(group_id, &request.file_tags)?,
        ))
    }

    fn set_sponsor(&mut self, group_id: GroupId, user_id: UserId) -> Result<()> {
        self.release_group_charge(group_id)?;
        self.store
            .put_value(SPONSOR_NAMESPACE, &group_id.0, &user_id)?;
        self.charge_group(group_id, user_id, None)
    }

    /// Whether this node was asked to mirror the group and has received nothing of it.
    fn is_request_unfinished(&self, group_id: GroupId) -> bool {
        self.get_record(group_id).is_ok_and(|record| {
            record.role == Role::Mirror
                && matches!(record.state, GroupState::Invited | GroupState::Joining)
                && record.keys.is_empty()
        })
    }

    fn extend_request(&mut self, group_id: GroupId) {
        let lifetime = match self.config.mirrors.policy {
            MirrorPolicy::Auto if self.config.is_relay => REQUEST_LIFETIME,
            _ => MANUAL_REQUEST_LIFETIME,
        };
        let deadlines = &mut self.groups.mirrors.hosting.request_deadlines;
        deadlines.insert(group_id, self.now + lifetime);
        if !self.has_timer(Timer::MirrorExpiry) {
            self.set_timer(Timer::MirrorExpiry, lifetime);
        }
    }

    pub(in crate::app) fn expire_mirror_requests(&mut self) -> Result<()> {
        let (now, deadlines) = (self.now, &mut self.groups.mirrors.hosting.request_deadlines);
        let expired = Vec::from_iter(deadlines.extract_if(.., |_, deadline| *deadline <= now));
        if let Some(&deadline) = deadlines.values().min() {
            self.set_timer(
                Timer::MirrorExpiry,
                (deadline - now).max(REQUEST_LIFETIME / 10),
            );
        }
        for (group_id, _) in expired {
            if self.is_request_unfinished(group_id) {
                self.delete_hosted_group(group_id)?;
            }
        }
        Ok(())
    }

    /// Called after each review of a group in which this node is a mirror.
    pub(in crate::app::groups) fn review_hosted_group(&mut self, group_id: GroupId) -> Result<()> {
        if self
            .groups
            .mirrors
            .quotas
            .get_sponsor_id(group_id)
            .is_none()
        {
            // It came by an invitation, which names nobody else to charge.
            let founder_id = self.get_record(group_id)?.descriptor.founder;
            self.charge_group(group_id, founder_id, None)?;
            self.open_mirror_service();
        }
        self.mark_hosted_group_changed(group_id);
        Ok(())
    }

    /// Schedules [`Self::handle_hosting_timeout`] for the group, if this node mirrors it.
    pub(in crate::app::groups) fn mark_hosted_group_changed(&mut self, group_id: GroupId) {
        if self
            .groups
            .mirrors
            .quotas
            .get_sponsor_id(group_id)
            .is_none()
        {
            return;
        }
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
        self.release_group_charge(group_id)?;
        self.store.delete_value(SPONSOR_NAMESPACE, &group_id.0)?;
        Ok(())
    }
}
