//! A mirror's side: accepting groups by policy, and dropping those that end or never arrive.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardfeed_core::group::{Author, EpochKey, GroupDescriptor, Membership, Role, Standing};
use shardfeed_core::{GroupId, Instant, Topic, UserId};
use shardfeed_store::Refusal;

use super::join_queue::{Join, JoinQueue, is_large};
use super::protocol::{Decision, GroupRequest};
use crate::app::membership::{GroupState, StoredGroup};
use crate::app::{Action, Service, Timer};
use crate::{App, Result};

shardfeed_store::define_tables! {
    /// Maps a mirrored group to the user who asked for it.
    const SPONSORS: Table<GroupId, UserId> = ("mirror sponsors/v1", Copied, User);
    /// The sizes of groups in a store of release 0.2.0, which did not count deletions.
    const LEGACY_USAGE: Table<Vec<u8>, u64> = ("volatile/mirror usage", Derived, User);
}

/// The most groups on one mirror.
pub(in crate::app) const MAX_MIRRORED_GROUPS: usize = 100_000;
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
    joins: JoinQueue,
    /// When each request that has not led to a join expires.
    request_deadlines: BTreeMap<GroupId, Instant>,
    /// Those of `request_deadlines` whose request proved its id and displaced another descriptor.
    verified_ids: BTreeSet<GroupId>,
    /// The groups that changed since the last timeout.
    changed_ids: BTreeSet<GroupId>,
}

impl App {
    /// Makes this node the mirror of a group whose logs were inserted into the store directly. It
    /// keeps only the mirror's form of `descriptor` and `key`, and appends nothing. Every member
    /// must have `key`, so no key package is needed.
    pub fn provision_mirror(
        &mut self,
        descriptor: &GroupDescriptor,
        key: &EpochKey,
    ) -> Result<GroupId> {
        let group_id = self.provision_group(descriptor.to_mirror_form(), key.to_sync_only())?;
        self.save_packaged_epochs(group_id, &[key.compute_epoch_id()].into())?;
        Ok(group_id)
    }

    pub(super) fn start_hosting(&mut self) -> Result<()> {
        let mut sponsors = BTreeMap::from_iter(self.store.list_rows(SPONSORS)?);
        self.store.clear_table(LEGACY_USAGE.get_info())?;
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
            let sponsor_id = sponsors.remove(&group_id);
            self.charge_group(
                group_id,
                sponsor_id.unwrap_or(founder_id),
                sizes.remove(&group_id),
            )?;
            if sponsor_id.is_some() && self.is_request_unfinished(group_id) {
                self.extend_request(group_id);
            }
            let record = self.get_stored_group(group_id)?;
            if matches!(state, GroupState::Excluded | GroupState::Left)
                || self.is_user_unserved(sponsor_id.unwrap_or(founder_id))?
                || record.member_count == record.mirror_count
            {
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
        let tombstone = self.find_tombstone(&request.descriptor)?;
        let Some(tombstone) = tombstone.filter(|ended| ended.admission >= request.admission) else {
            return self.apply_mirror_request(requester, request);
        };
        // An admin invites a mirror in the same admission if its removal or its addition was void.
        let record = self.get_stored_group(request.descriptor.compute_group_id());
        if record.is_ok_and(|record| {
            record.invitation.is_some() && record.membership.admission == request.admission
        }) {
            let decision = self.apply_mirror_request(requester, request)?;
            // Only the join shows whether a removal is void.
            if tombstone.is_addition_void {
                return Ok(decision);
            }
        }
        Ok(Decision::Refused)
    }

    fn apply_mirror_request(
        &mut self,
        requester: &Author,
        request: &GroupRequest,
    ) -> Result<Decision> {
        let join = Join {
            descriptor: request.descriptor.to_mirror_form(),
            admission: request.admission,
            member_count: request.member_count as usize,
        };
        let (user_id, group_id) = (
            requester.membership.user_id,
            join.descriptor.compute_group_id(),
        );
        let Ok(record) = self.get_stored_group(group_id) else {
            return self.decide_new_group(user_id, join);
        };
        // Only an id that a mirror cannot verify can have two descriptors.
        let is_same_group = record.descriptor.to_mirror_form() == join.descriptor;
        let is_repeated = record.membership.admission == request.admission;
        match record.state {
            _ if record.role != Role::Mirror => Ok(Decision::Refused),
            _ if !is_same_group => {
                self.decide_contested_id(user_id, join, !request.descriptor.is_mirror_form())
            }
            // A mirror that has joined follows the roster, whatever a request states.
            GroupState::Member => self.answer_member(group_id, requester, request),
            GroupState::Left | GroupState::Excluded
                if record.membership.admission >= request.admission =>
            {
                Ok(Decision::Refused)
            }
            GroupState::Joining if is_repeated => {
                self.extend_request(group_id);
                Ok(Decision::Accepted)
            }
            _ => match self.check_sponsor(user_id)? {
                Some(refusal) => Ok(refusal),
                None => self.record_request(user_id, join),
            },
        }
    }

    /// Answers a request for a group id under which this mirror has another descriptor. If
    /// `is_verified`, the mirror has computed the id from the request, so the stored one is forged.
    fn decide_contested_id(
        &mut self,
        user_id: UserId,
        join: Join,
        is_verified: bool,
    ) -> Result<Decision> {
        let group_id = join.descriptor.compute_group_id();
        let is_replaceable = match self.is_request_unfinished(group_id) {
            true => !self.groups.mirrors.hosting.verified_ids.contains(&group_id),
            false => {
                self.get_stored_group(group_id)?.has_ended() && !self.is_handing_over(group_id)?
            }
        };
        if !is_verified && !is_replaceable {
            return Ok(Decision::Refused);
        }
        if let Some(refusal) = self.check_new_group(user_id)? {
            return Ok(refusal);
        }
        self.delete_ended_group(group_id)?;
        if is_verified {
            self.groups.mirrors.hosting.verified_ids.insert(group_id);
        }
        self.record_request(user_id, join)
    }

    /// Starts the waiting joins that have their turn.
    pub(in crate::app) fn start_waiting_joins(&mut self) -> Result<()> {
        while let Some((user_id, join)) = self.groups.mirrors.hosting.joins.pop_join(self.now) {
            if self.check_new_group(user_id)?.is_none()
                && !self
                    .groups
                    .registry
                    .contains(&join.descriptor.compute_group_id())
            {
                self.record_request(user_id, join)?;
            }
        }
        self.set_joins_timer();
        Ok(())
    }

    fn set_joins_timer(&mut self) {
        if let Some(deadline) = self.groups.mirrors.hosting.joins.poll_timeout()
            && !self.has_timer(Timer::MirrorJoins)
        {
            self.set_timer(Timer::MirrorJoins, deadline.max(self.now) - self.now);
        }
    }

    fn decide_new_group(&mut self, user_id: UserId, join: Join) -> Result<Decision> {
        if let Some(refusal) = self.check_new_group(user_id)? {
            return Ok(refusal);
        }
        match self.groups.mirrors.hosting.joins.admit_join(user_id, join) {
            Some(join) => self.record_request(user_id, join),
            None => Ok(Decision::Accepted),
        }
    }

    /// Returns the refusal if the storage policy keeps `user_id` from sponsoring a group.
    fn check_sponsor(&self, user_id: UserId) -> Result<Option<Decision>> {
        Ok(self
            .store
            .check_admission(&user_id, false)?
            .map(|refusal| match refusal {
                Refusal::Blocked | Refusal::NotAdmitted => Decision::Refused,
                _ => Decision::Full,
            }))
    }

    /// Like [`Self::check_sponsor`], and also checks that there is room for one more group.
    fn check_new_group(&self, user_id: UserId) -> Result<Option<Decision>> {
        let has_capacity = self.groups.mirrors.quotas.count_groups() < MAX_MIRRORED_GROUPS
            && self.has_quota_for_group(user_id)?;
        Ok(self
            .check_sponsor(user_id)?
            .or((!has_capacity).then_some(Decision::Full)))
    }

    fn accepts_automatically(&self) -> bool {
        self.config.is_relay && self.config.mirrors.policy == MirrorPolicy::Auto
    }

    /// Starts to join the group, or lists it for the operator.
    fn record_request(
        &mut self,
        user_id: UserId,
        Join {
            descriptor,
            admission,
            member_count,
        }: Join,
    ) -> Result<Decision> {
        let group_id = descriptor.compute_group_id();
        let membership = Membership {
            user_id: self.get_user_id(),
            admission,
        };
        let (state, decision) = match self.accepts_automatically() || self.is_joining(group_id) {
            true => (GroupState::Joining, Decision::Accepted),
            false => (GroupState::Invited, Decision::AwaitingOperator),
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
        if self.groups.registry.contains(&group_id) {
            // Only a member's authorization result shows which request was genuine, so the last one applies.
            self.update_stored_group(group_id, |record| {
                (record.descriptor, record.membership, record.state) =
                    (descriptor, membership, state);
                (record.remover, record.is_checking_removal) = (None, false);
            })?;
        } else {
            self.insert_stored_group(StoredGroup {
                role: Role::Mirror,
                ..StoredGroup::new(descriptor, state, membership)
            })?;
        }
        self.recompute_group_state(group_id)?;
        if !is_large(member_count) {
            self.prioritize_pending_join(group_id)?;
        }
        self.extend_request(group_id);
        if self.accepts_automatically() {
            self.groups
                .mirrors
                .hosting
                .joins
                .start_join(self.now, user_id, group_id, member_count);
            self.set_joins_timer();
        }
        Ok(decision)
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
        let (history, user_id) = (
            self.load_membership_history(group_id)?,
            requester.membership.user_id,
        );
        if self.groups.mirrors.quotas.is_full(group_id)
            && let Some(sponsor_id) = self.groups.mirrors.quotas.get_sponsor_id(group_id)
            && !matches!(
                history.roster.get_user_standing(&sponsor_id),
                Standing::Active(..)
            )
            && self.has_quota_for_group(user_id)?
            && self.check_sponsor(user_id)?.is_none()
        {
            self.set_sponsor(group_id, user_id)?;
        }
        self.store_key_packages(group_id, Vec::from_iter(request.key_package.clone()))?;
        let mut inventory = self.build_inventory(group_id, request)?;
        inventory.is_full |= self.groups.mirrors.quotas.is_disk_full;
        Ok(Decision::Holding(inventory))
    }

    /// A closed relay takes a group's new messages only while it admits one of the members. It therefore
    /// charges the group to such a member if there is one, and otherwise to one whom it does not serve.
    pub(super) fn reassign_sponsor(&mut self, group_id: GroupId) -> Result<()> {
        let Some(sponsor_id) = self.groups.mirrors.quotas.get_sponsor_id(group_id) else {
            return Ok(());
        };
        if !self.store.get_policy().admitted_only
            || self.store.is_disk_nearly_full()
            || self.get_stored_group(group_id)?.state != GroupState::Member
        {
            return Ok(());
        }
        let history = self.load_membership_history(group_id)?;
        let members = (history.roster.iter_members()).filter(|(_, role)| *role != Role::Mirror);
        let member_ids = Vec::from_iter(members.map(|(membership, _)| membership.user_id));
        let is_sponsor_served = !self.is_user_unserved(sponsor_id)?;
        if is_sponsor_served && member_ids.contains(&sponsor_id) {
            return Ok(());
        }
        let mut served_ids = Vec::new();
        for &user_id in &member_ids {
            if !self.is_user_unserved(user_id)? && !self.store.is_blocked(&user_id)? {
                served_ids.push(user_id);
            }
        }
        let new_id = match (is_sponsor_served, served_ids.is_empty()) {
            (false, false) => self.select_sponsor(group_id, &served_ids),
            (true, true) => self.select_sponsor(group_id, &member_ids),
            _ => None,
        };
        new_id.map_or(Ok(()), |user_id| self.set_sponsor(group_id, user_id))
    }

    fn set_sponsor(&mut self, group_id: GroupId, user_id: UserId) -> Result<()> {
        self.release_group_charge(group_id)?;
        self.store.put_row(SPONSORS, &group_id, &user_id)?;
        self.charge_group(group_id, user_id, None)
    }

    /// Whether this node was asked to mirror the group and has received nothing of it.
    fn is_request_unfinished(&self, group_id: GroupId) -> bool {
        self.get_stored_group(group_id).is_ok_and(|record| {
            record.role == Role::Mirror
                && matches!(record.state, GroupState::Invited | GroupState::Joining)
                && record.keys.is_empty()
        })
    }

    fn extend_request(&mut self, group_id: GroupId) {
        let lifetime = match self.accepts_automatically() {
            true => REQUEST_LIFETIME,
            false => MANUAL_REQUEST_LIFETIME,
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
            self.groups.mirrors.hosting.verified_ids.remove(&group_id);
            if self.is_request_unfinished(group_id) {
                self.delete_hosted_group(group_id)?;
            }
        }
        Ok(())
    }

    /// Called after each recomputation of a group in which this node is a mirror.
    pub(in crate::app) fn handle_hosted_group_change(&mut self, group_id: GroupId) -> Result<()> {
        if self
            .groups
            .mirrors
            .quotas
            .get_sponsor_id(group_id)
            .is_none()
        {
            // It came by an invitation, which names nobody else to charge.
            let founder_id = self.get_stored_group(group_id)?.descriptor.founder;
            self.charge_group(group_id, founder_id, None)?;
            self.open_mirror_service();
        }
        if self.get_stored_group(group_id)?.has_ended() {
            (self.groups.mirrors.roster_confirmations).remove_group(group_id);
        }
        let record = self.get_stored_group(group_id)?;
        if !record.is_active() || record.state == GroupState::Member && record.has_synced {
            self.finish_hosted_join(group_id);
        }
        self.mark_hosted_group_changed(group_id);
        Ok(())
    }

    /// Gives the turn of a group whose join has ended, with its first sync, to a waiting one.
    pub(in crate::app) fn finish_hosted_join(&mut self, group_id: GroupId) {
        if self.groups.mirrors.hosting.joins.finish_join(group_id) {
            self.set_timer(Timer::MirrorJoins, Duration::ZERO);
        }
    }

    /// Schedules [`Self::handle_hosting_timeout`] for the group, if this node mirrors it.
    pub(in crate::app) fn mark_hosted_group_changed(&mut self, group_id: GroupId) {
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
            self.groups.registry.set_cached_history(group_id, None);
            let Ok(record) = self.get_stored_group(group_id) else {
                continue;
            };
            match record.state {
                _ if record.role != Role::Mirror => self.release_hosted_group(group_id)?,
                // No receiver is left, and a departed member's `GroupEmpty` does not count.
                GroupState::Excluded
                    if !record.keys.is_empty()
                        && record.member_count == record.mirror_count
                        && self.is_handing_over(group_id)? =>
                {
                    match self.has_voidable_departure(group_id)? {
                        true => self.groups.registry.set_cached_history(group_id, None),
                        false => self.delete_ended_group(group_id)?,
                    }
                }
                _ if self.is_handing_over(group_id)? => {}
                GroupState::Left => self.release_hosted_group(group_id)?,
                GroupState::Excluded => self.delete_ended_group(group_id)?,
                GroupState::Member if record.member_count == record.mirror_count => {
                    match self.has_voidable_departure(group_id)? {
                        true => self.groups.registry.set_cached_history(group_id, None),
                        false => self.delete_ended_group(group_id)?,
                    }
                }
                GroupState::Member => {
                    self.reassign_sponsor(group_id)?;
                    self.notify_secret_holders(group_id)?;
                    self.groups.registry.set_cached_history(group_id, None);
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn delete_ended_group(&mut self, group_id: GroupId) -> Result<()> {
        self.save_tombstone(group_id)?;
        self.delete_hosted_group(group_id)
    }

    fn delete_hosted_group(&mut self, group_id: GroupId) -> Result<()> {
        self.release_hosted_group(group_id)?;
        self.push_action(Action::RemoveService(Service::GroupControl(group_id)));
        self.push_action(Action::Unsubscribe(Topic::Group(group_id)));
        self.purge_unselected(Topic::Group(group_id), None)?;
        self.delete_stored_group(group_id)
    }

    fn release_hosted_group(&mut self, group_id: GroupId) -> Result<()> {
        self.release_group_charge(group_id)?;
        self.store.delete_row(SPONSORS, &group_id)?;
        Ok(())
    }
}
