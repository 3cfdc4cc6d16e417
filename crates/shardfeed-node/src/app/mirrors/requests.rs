//! A member's side of the mirror service: asking mirrors, and acting on their answers.
//!
//! A request is idempotent. Every member repeats it until the mirror holds all that the member does,
//! and again after a start of the mirror that may have lost some of that. It is also the probe behind a mirror's state.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardfeed_core::codec::encode_value;
use shardfeed_core::group::Role;
use shardfeed_core::{GroupId, Instant, Topic, UserId};

use super::audit::{Audit, AuditOutcome, AuditRecord};
use super::contact::{AuditObstacle, Contact};
use super::join_queue::is_large;
use super::key_gaps::PartitionMask;
use super::protocol::{Decision, GroupRequest, MAX_REQUESTED_GROUPS};
use super::start_history::{AnswerReceipt, SignedHistory, StartId};
use crate::app::attachments::Keeper;
use crate::app::membership::{GroupState, MembershipHistory};
use crate::app::{Action, Service, Timer};
use crate::{App, Result};

shardfeed_store::define_tables! {
    /// The unaccepted requests in a store of release 0.2.0.
    const LEGACY_REQUESTS: Table<Vec<u8>, (UserId, GroupId)> = ("mirror requests/v1", Copied, User);
}

/// A request takes no further group once it has this size.
const REQUEST_TARGET_BYTES: usize = 48 << 10;
/// Requests that no user waits for are sent at multiples of this interval. That batches them, and
/// spreads those of different devices.
const BATCH_INTERVAL_MS: u64 = 2_000;
/// The same for a large group, whose many members would otherwise keep a mirror from joining it.
const LARGE_BATCH_INTERVAL_MS: u64 = 8 * BATCH_INTERVAL_MS;
/// Lets a catch-up, an upload or a relay's hints go first.
const REQUEST_DELAY: Duration = Duration::from_secs(2);
/// While the relay is congested, an audit moves by between once and twice this time.
const CONGESTED_AUDIT_DELAY: Duration = Duration::from_secs(8);
/// Lets a new link get its routes.
const RECONNECT_DELAY: Duration = Duration::from_millis(500);
/// How soon a mirror that no relay lists is polled after a new link or a message.
const POLL_DELAY: Duration = Duration::from_secs(15);
/// New links cause at most one such poll in this time.
const LINK_POLL_INTERVAL: Duration = Duration::from_secs(600);
/// How often an author checks that a mirror has not evicted its files.
const FILE_AUDIT_INTERVAL: Duration = Duration::from_secs(24 * 3600);

/// Whether a mirror holds a group.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum MirrorState {
    /// It lacks the group, or some of its messages, keys or files. Its operator may have to accept.
    Pending,
    /// It stores the group's messages.
    Active,
    /// Its storage, or the quota of the user who asked it, is used up. It stores no new message.
    Full,
    /// It does not serve the user who asked, its operator declined, or its membership has ended.
    Refused,
    /// It has not answered this device for 10 s.
    Unreachable,
}

#[derive(Default)]
pub(super) struct Contacts(BTreeMap<UserId, Contact>);

impl App {
    pub(super) fn start_mirror_requests(&mut self) -> Result<()> {
        self.store.clear_table(LEGACY_REQUESTS.get_info())?;
        for group_id in self.list_active_group_ids() {
            if self.is_reader(group_id) {
                for mirror_id in self.list_mirror_ids(group_id)?.to_vec() {
                    let record = self.load_audit_record(group_id, mirror_id)?;
                    match record.verified_start_id.is_some() || record.is_awaited() {
                        true => self.track_mirror(group_id, mirror_id, &record),
                        false => self.get_contact_mut(mirror_id).insert_group(group_id, None),
                    }
                }
            }
        }
        self.schedule_audits();
        self.apply_start_hints()
    }

    /// Starts and stops asking the mirrors that joined or left the group's roster.
    pub(in crate::app) fn update_mirror_contacts(
        &mut self,
        group_id: GroupId,
        history: &MembershipHistory,
    ) -> Result<()> {
        self.mark_inventory_changed(group_id);
        let members = self
            .is_reader(group_id)
            .then(|| history.roster.iter_members());
        let mirrors = members
            .into_iter()
            .flatten()
            .filter(|(_, role)| *role == Role::Mirror);
        let admissions = BTreeMap::from_iter(
            mirrors.map(|(membership, _)| (membership.user_id, membership.admission)),
        );
        let contacts = self.groups.mirrors.contacts.0.iter();
        let removed = contacts.filter(|(mirror_id, contact)| {
            contact.contains_group(group_id) && !admissions.contains_key(mirror_id)
        });
        for mirror_id in Vec::from_iter(removed.map(|(mirror_id, _)| *mirror_id)) {
            self.remove_mirror_state(group_id, mirror_id)?;
            if self.get_contact_mut(mirror_id).is_empty() {
                self.groups.mirrors.contacts.0.remove(&mirror_id);
                self.push_action(Action::RemoveService(Service::Mirror(mirror_id)));
            }
        }
        for (mirror_id, admission) in admissions {
            let mut record = self.load_audit_record(group_id, mirror_id)?;
            if record.admission != admission {
                // A mirror that was removed and added again has deleted its copies.
                self.remove_keeper(Some(Topic::Group(group_id)), Keeper::Mirror(mirror_id))?;
                record = AuditRecord::default();
                record.admission = admission;
                self.save_audit_record(group_id, mirror_id, &record)?;
            } else if self.get_contact_mut(mirror_id).contains_group(group_id) {
                continue;
            }
            self.track_mirror(group_id, mirror_id, &record);
        }
        Ok(())
    }

    /// Asks `mirror_id`, which this device has just put on the roster, without a delay.
    pub(super) fn queue_mirror_request(
        &mut self,
        group_id: GroupId,
        mirror_id: UserId,
    ) -> Result<()> {
        let mut record = self.load_audit_record(group_id, mirror_id)?;
        record.mark_modified();
        self.save_audit_record(group_id, mirror_id, &record)?;
        self.schedule_immediate_request(group_id, mirror_id);
        self.save_decryption_key()
    }

    /// Asks the mirror about the group with the next batch, unless a request is unanswered.
    pub(in crate::app) fn repeat_mirror_request(&mut self, group_id: GroupId, mirror_id: UserId) {
        if (self.groups.mirrors.contacts.0.get(&mirror_id))
            .is_some_and(|contact| !contact.get_unanswered_ids().contains(&group_id))
        {
            self.schedule_batched_request(group_id, mirror_id, Duration::ZERO, BATCH_INTERVAL_MS);
        }
    }

    /// Whether the mirror lacked nothing of the group when it last answered this device. It is not asked.
    pub fn has_audited_mirror(&self, group_id: GroupId, mirror_id: UserId) -> bool {
        (self.groups.mirrors.contacts.0.get(&mirror_id))
            .is_some_and(|contact| contact.get_state(group_id) == MirrorState::Active)
    }

    /// Returns the last known state of a mirror, and asks it again if that is not recent.
    pub(in crate::app) fn probe_mirror(
        &mut self,
        group_id: GroupId,
        mirror_id: UserId,
    ) -> Result<MirrorState> {
        if !self.is_reader(group_id) {
            let has_joined = !self.list_joined_devices(group_id, mirror_id)?.is_empty();
            return Ok(if has_joined {
                MirrorState::Active
            } else {
                MirrorState::Pending
            });
        }
        let now = self.now;
        if !self
            .get_contact_mut(mirror_id)
            .has_recent_answer(now, group_id)
        {
            self.schedule_immediate_request(group_id, mirror_id);
        }
        Ok(self.get_contact_mut(mirror_id).get_state(group_id))
    }

    /// Returns whether the mirror answers, and asks it unless it did within `max_age`. The result is
    /// `None` while a request is pending.
    pub(super) fn probe_reachability(
        &mut self,
        group_id: GroupId,
        mirror_id: UserId,
        max_age: Duration,
    ) -> Result<Option<bool>> {
        let now = self.now;
        if self
            .get_contact_mut(mirror_id)
            .has_replied_within(now, max_age)
        {
            return Ok(Some(true));
        }
        if self.probe_mirror(group_id, mirror_id)? == MirrorState::Unreachable {
            return Ok(Some(false));
        }
        let unanswered_ids = self.get_contact_mut(mirror_id).get_unanswered_ids();
        Ok((!unanswered_ids.contains(&group_id)).then_some(true))
    }

    /// Called when this device writes a message in the group.
    pub(in crate::app) fn poll_unverified_mirrors(&mut self, group_id: GroupId) -> Result<()> {
        let poll_at = self.now + POLL_DELAY;
        for mirror_id in self.list_mirror_ids(group_id)?.to_vec() {
            if self.get_contact_mut(mirror_id).awaits_audit(group_id) {
                self.schedule_mirror_request(group_id, mirror_id, REQUEST_DELAY);
            }
            if self.start_ids.has_links() && !self.start_ids.has_hint(mirror_id) {
                self.get_contact_mut(mirror_id).schedule_poll(poll_at);
                self.set_requests_timer();
            }
        }
        Ok(())
    }

    /// Called for each new link.
    pub(super) fn schedule_mirror_polls(&mut self) {
        for (mirror_id, contact) in &mut self.groups.mirrors.contacts.0 {
            contact.expedite_reconnect(self.now + RECONNECT_DELAY);
            if !self.start_ids.has_hint(*mirror_id) {
                contact.schedule_deferred_poll(self.now + POLL_DELAY, LINK_POLL_INTERVAL);
            }
        }
        self.schedule_audits();
    }

    /// Schedules the audits that nobody waits for.
    fn schedule_audits(&mut self) {
        let due_at = self.compute_batch_time(REQUEST_DELAY, BATCH_INTERVAL_MS);
        (self.groups.mirrors.contacts.0.values_mut())
            .for_each(|contact| contact.schedule_audit(due_at));
        self.set_requests_timer();
    }

    /// Iterates over the mirrors of the groups that this device reads.
    pub(super) fn iter_contacted_mirrors(&self) -> impl Iterator<Item = UserId> {
        self.groups.mirrors.contacts.0.keys().copied()
    }

    /// Called when the mirror has kept or declined a file.
    pub(super) fn schedule_file_audit(
        &mut self,
        group_id: GroupId,
        mirror_id: UserId,
        is_kept: bool,
    ) {
        let contact = self.get_contact_mut(mirror_id);
        let delay = match is_kept {
            true => REQUEST_DELAY,
            false => contact.take_retry_delay(group_id),
        };
        let delay = delay.max(contact.compute_audit_delay(group_id));
        self.schedule_mirror_request(group_id, mirror_id, delay);
    }

    /// Called after a control session with `user_id`. If that is a busy mirror, it has joined long
    /// after the first request, and the retry delay has grown to minutes.
    pub(in crate::app) fn expedite_audit(&mut self, group_id: GroupId, user_id: UserId) {
        if let Some(contact) = self.groups.mirrors.contacts.0.get_mut(&user_id)
            && contact.reset_retry_delay(group_id)
        {
            self.schedule_mirror_request(group_id, user_id, REQUEST_DELAY);
        }
    }

    /// Called when this device has sealed key packages, which mirrors also pass to each other.
    pub(super) fn schedule_key_audits(&mut self, group_id: GroupId) -> Result<()> {
        if !self.is_reader(group_id) {
            return Ok(());
        }
        for mirror_id in self.list_mirror_ids(group_id)?.to_vec() {
            let mut record = self.load_audit_record(group_id, mirror_id)?;
            (record.unchecked_partitions, record.verified_start_id) = (PartitionMask::MAX, None);
            self.save_audit_record(group_id, mirror_id, &record)?;
            self.schedule_batched_request(group_id, mirror_id, REQUEST_DELAY, BATCH_INTERVAL_MS);
        }
        Ok(())
    }

    /// Builds the next request to `mirror_id`.
    pub(super) fn build_mirror_request(
        &mut self,
        mirror_id: UserId,
    ) -> Result<(Vec<Audit>, Vec<GroupRequest>)> {
        let (mut audits, mut requests, mut byte_count) = (Vec::new(), Vec::new(), 0);
        for group_id in self.get_contact_mut(mirror_id).get_unanswered_ids().clone() {
            if !self.is_reader(group_id) {
                self.remove_mirror_state(group_id, mirror_id)?;
                continue;
            }
            if requests.len() == MAX_REQUESTED_GROUPS || byte_count >= REQUEST_TARGET_BYTES {
                break;
            }
            let (audit, file_tags) = self.start_audit(group_id, mirror_id)?;
            let request = GroupRequest {
                descriptor: self
                    .get_stored_group(group_id)?
                    .descriptor
                    .to_request_form(),
                admission: self.load_audit_record(group_id, mirror_id)?.admission,
                member_count: self.count_group_members(group_id) as u32,
                file_tags,
                key_partitions: audit.key_partitions,
                wants_push: self.start_push_request(group_id, mirror_id)?,
                key_package: self
                    .get_contact_mut(mirror_id)
                    .replace_key_package(group_id, None),
            };
            byte_count += encode_value(&request).len();
            audits.push(audit);
            requests.push(request);
        }
        let now = self.now;
        self.get_contact_mut(mirror_id)
            .handle_reply(now, !requests.is_empty());
        self.set_requests_timer();
        Ok((audits, requests))
    }

    pub(super) fn handle_mirror_answer(
        &mut self,
        mirror_id: UserId,
        receipt: AnswerReceipt,
        history: Option<&SignedHistory>,
        decisions: impl Iterator<Item = (Audit, Decision)>,
    ) -> Result<()> {
        for (audit, decision) in decisions {
            if self.is_reader(audit.group_id)
                && self
                    .get_contact_mut(mirror_id)
                    .contains_group(audit.group_id)
            {
                self.handle_decision(mirror_id, receipt, &audit, &decision)?;
            }
        }
        self.handle_start_id(mirror_id, receipt.id.start_id, history)
    }

    /// Called when a circuit closes before its request is answered.
    pub(super) fn handle_request_failure(&mut self, mirror_id: UserId) {
        if let Some(contact) = self.groups.mirrors.contacts.0.get_mut(&mirror_id) {
            contact.expedite_reconnect(self.now + POLL_DELAY);
            self.set_requests_timer();
        }
    }

    pub(in crate::app) fn handle_mirror_requests_timeout(&mut self) {
        let now = self.now;
        let obstacle = if !self.start_ids.has_links() {
            Some(AuditObstacle::Offline)
        } else if self.is_relay_congested {
            let interval_ms = CONGESTED_AUDIT_DELAY.as_millis() as u64;
            let audit_at = self.compute_batch_time(CONGESTED_AUDIT_DELAY, interval_ms);
            Some(AuditObstacle::Congestion(audit_at))
        } else {
            let audit_at = self.compute_batch_time(REQUEST_DELAY, BATCH_INTERVAL_MS);
            (self.start_ids.is_catching_up()).then_some(AuditObstacle::CatchingUp(audit_at))
        };
        for mirror_id in Vec::from_iter(self.groups.mirrors.contacts.0.keys().copied()) {
            let contact = self.get_contact_mut(mirror_id);
            if let Some(obstacle) = obstacle {
                contact.postpone_audit(now, obstacle);
            }
            if let Some(attempt) = contact.start_due_requests(now) {
                self.connect_mirror(mirror_id, attempt);
            } else if contact.expire_requests(now) {
                for group_id in contact.get_unanswered_ids().clone() {
                    self.emit_group_event(group_id);
                }
            }
        }
        self.set_requests_timer();
    }

    fn handle_decision(
        &mut self,
        mirror_id: UserId,
        receipt: AnswerReceipt,
        audit: &Audit,
        decision: &Decision,
    ) -> Result<()> {
        let (now, group_id, start_id) = (self.now, audit.group_id, receipt.id.start_id);
        let mut record = self.load_audit_record(group_id, mirror_id)?;
        let is_pushing = matches!(decision, Decision::Holding(inventory) if inventory.is_pushing);
        (self.push_registration).record_answer(
            &mut self.store,
            (group_id, mirror_id),
            is_pushing,
        )?;
        let outcome = match decision {
            Decision::Holding(inventory) => {
                let gaps = &inventory.key_gaps;
                if gaps.partitions & audit.key_partitions != 0 && !gaps.recipients.is_empty() {
                    let first_gap = 1 << gaps.partitions.trailing_zeros();
                    let mut packages = self.seal_key_packages(
                        group_id,
                        first_gap,
                        gaps.recipients.clone(),
                        |_| false,
                    )?;
                    self.get_contact_mut(mirror_id)
                        .replace_key_package(group_id, packages.pop());
                }
                Some(self.finish_audit(mirror_id, audit, inventory, &mut record)?)
            }
            _ => self
                .handle_absent_group(group_id, mirror_id, &mut record)
                .map(|()| None)?,
        };
        tracing::debug!(%mirror_id, %group_id, ?outcome, "a mirror answered");
        // What a verified mirror lacks before its next start was written a moment ago.
        let is_verified = matches!(
            outcome,
            Some(AuditOutcome::Complete | AuditOutcome::FilesDeclined)
        ) || outcome.is_some() && record.verified_start_id == Some(start_id);
        let state = match decision {
            Decision::Refused => MirrorState::Refused,
            Decision::Full => MirrorState::Full,
            Decision::Holding(inventory) if inventory.is_full => MirrorState::Full,
            _ if is_verified => MirrorState::Active,
            _ => MirrorState::Pending,
        };
        // The mirror may have confirmed entries and deleted the group before this device's first audit.
        if state == MirrorState::Refused
            && self.get_contact_mut(mirror_id).get_state(group_id) != state
        {
            self.reset_receipts(Topic::Group(group_id))?;
        }
        if state == MirrorState::Refused {
            self.reinstate_mirror(group_id, mirror_id)?;
        }
        record.verified_start_id = (state == MirrorState::Active).then_some(start_id);
        self.save_audit_record(group_id, mirror_id, &record)?;
        let is_complete = state == MirrorState::Active && outcome == Some(AuditOutcome::Complete);
        let complete = is_complete.then_some((receipt, audit));
        self.save_complete_audit(group_id, mirror_id, complete)?;
        let contact = self.get_contact_mut(mirror_id);
        contact.handle_answer(
            now,
            group_id,
            start_id,
            state,
            matches!(
                outcome,
                Some(AuditOutcome::Complete | AuditOutcome::Inconclusive)
            ),
        );
        match outcome {
            Some(AuditOutcome::Inconclusive) => {
                self.schedule_immediate_request(group_id, mirror_id)
            }
            Some(AuditOutcome::Complete) => {
                self.schedule_periodic_audit(group_id, mirror_id, &record)
            }
            _ => {
                let mut delay =
                    (contact.take_retry_delay(group_id)).max(contact.compute_audit_delay(group_id));
                if matches!(decision, Decision::Accepted) {
                    delay = delay.max(contact.compute_queued_delay());
                }
                self.schedule_mirror_request(group_id, mirror_id, delay);
            }
        }
        self.emit_group_event(group_id);
        self.recompute_outdated_group_state(group_id)?;
        self.update_invitation_mirrors(group_id)
    }

    /// Audits the groups that the mirror may have lost in part before its start `start_id`.
    pub(super) fn handle_start_id(
        &mut self,
        mirror_id: UserId,
        start_id: StartId,
        history: Option<&SignedHistory>,
    ) -> Result<()> {
        let now = self.now;
        let outdated_ids = (self.get_contact_mut(mirror_id)).handle_start_id(now, start_id);
        for &group_id in &outdated_ids {
            if self.extend_audit(group_id, mirror_id, start_id, history)? {
                (self.get_contact_mut(mirror_id)).set_start_id(group_id, start_id);
            } else {
                self.get_contact_mut(mirror_id).insert_group(group_id, None);
                self.emit_group_event(group_id);
            }
        }
        if !outdated_ids.is_empty() {
            self.schedule_audits();
        }
        Ok(())
    }

    /// Whether this device is a member of the group, and not its mirror.
    pub(in crate::app) fn is_reader(&self, group_id: GroupId) -> bool {
        self.get_stored_group(group_id)
            .is_ok_and(|record| record.state == GroupState::Member && record.role != Role::Mirror)
    }

    pub(super) fn get_contact_mut(&mut self, mirror_id: UserId) -> &mut Contact {
        self.groups.mirrors.contacts.0.entry(mirror_id).or_default()
    }

    fn track_mirror(&mut self, group_id: GroupId, mirror_id: UserId, record: &AuditRecord) {
        self.get_contact_mut(mirror_id)
            .insert_group(group_id, record.verified_start_id);
        match record.verified_start_id {
            Some(_) => self.schedule_periodic_audit(group_id, mirror_id, record),
            None => self.schedule_mirror_request(group_id, mirror_id, REQUEST_DELAY),
        }
    }

    fn remove_mirror_state(&mut self, group_id: GroupId, mirror_id: UserId) -> Result<()> {
        self.get_contact_mut(mirror_id).remove_group(group_id);
        self.forget_declined_files(group_id, mirror_id, u64::MAX)?;
        self.save_complete_audit(group_id, mirror_id, None)?;
        self.save_audit_record(group_id, mirror_id, &AuditRecord::default())
    }

    fn schedule_periodic_audit(
        &mut self,
        group_id: GroupId,
        mirror_id: UserId,
        record: &AuditRecord,
    ) {
        if let Some(audited_ms) = record.files_audited_ms {
            let age = Duration::from_millis(self.wall_clock_ms.abs_diff(audited_ms));
            self.schedule_mirror_request(
                group_id,
                mirror_id,
                FILE_AUDIT_INTERVAL.saturating_sub(age) + REQUEST_DELAY,
            );
        }
    }

    fn schedule_mirror_request(&mut self, group_id: GroupId, mirror_id: UserId, delay: Duration) {
        let interval_ms = match is_large(self.count_group_members(group_id)) {
            true => LARGE_BATCH_INTERVAL_MS,
            false => BATCH_INTERVAL_MS,
        };
        self.schedule_batched_request(group_id, mirror_id, delay, interval_ms);
    }

    fn schedule_batched_request(
        &mut self,
        group_id: GroupId,
        mirror_id: UserId,
        delay: Duration,
        interval_ms: u64,
    ) {
        let due_at = self.compute_batch_time(delay, interval_ms);
        self.get_contact_mut(mirror_id)
            .schedule_request(group_id, due_at);
        self.set_requests_timer();
    }

    /// Returns the time of the first batch after `delay`.
    fn compute_batch_time(&self, delay: Duration, interval_ms: u64) -> Instant {
        let [low, middle, high] = self.start_ids.own.get_start_id();
        let phase_ms = u64::from(u32::from_le_bytes([low, middle, high, 0]));
        let due_ms = (self.now + delay - Instant::ZERO).as_millis() as u64;
        Instant::ZERO
            + Duration::from_millis((due_ms + phase_ms).next_multiple_of(interval_ms) - phase_ms)
    }

    fn schedule_immediate_request(&mut self, group_id: GroupId, mirror_id: UserId) {
        let now = self.now;
        let contact = self.get_contact_mut(mirror_id);
        contact.schedule_request(group_id, now);
        if let Some(attempt) = contact.start_due_requests(now) {
            self.connect_mirror(mirror_id, attempt);
        }
        self.set_requests_timer();
    }

    fn set_requests_timer(&mut self) {
        let contacts = self.groups.mirrors.contacts.0.values();
        if let Some(deadline) = contacts.filter_map(Contact::poll_timeout).min() {
            self.set_timer(Timer::MirrorRequests, deadline.max(self.now) - self.now);
        }
    }
}
