//! A member's side of the mirror service: asking mirrors, and what they last answered.
//!
//! A request is idempotent. It is also the probe behind a mirror's state, and it makes a mirror that
//! lost the group take it again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardfeed_core::group::{Role, Standing};
use shardfeed_core::{GroupId, Instant, Topic, UserId};

use super::protocol::{Decision, GroupRequest, MAX_REQUESTED_GROUPS};
use crate::app::Timer;
use crate::app::groups::GroupState;
use crate::{App, Result};

/// The requests that this device made and that their mirrors have not accepted.
const NAMESPACE: &str = "mirror requests/v1";
/// A mirror that has not answered for this long is unreachable.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);
/// For this long, an answer is shown without asking again.
const ANSWER_LIFETIME: Duration = Duration::from_secs(15);
/// The mirrors of a group are asked if no peer has stored a message after this long.
const RECEIPT_TIMEOUT: Duration = Duration::from_secs(30);

/// Whether a mirror holds a group.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum MirrorState {
    /// It has not joined yet. Its operator may have to accept.
    Pending,
    /// It stores the group's messages.
    Active,
    /// Its storage, or the quota of the user who asked it, is used up. It stores no new message.
    Full,
    /// It does not serve the user who asked, or its operator declined.
    Refused,
    /// It has not answered this device for 10 s.
    Unreachable,
}

/// What this device has asked one mirror.
#[derive(Default)]
struct Contact {
    unanswered_ids: BTreeSet<GroupId>,
    /// When the oldest of `unanswered_ids` times out.
    deadline: Option<Instant>,
    is_unreachable: bool,
    answers: BTreeMap<GroupId, (Decision, Instant)>,
}

#[derive(Default)]
pub(super) struct Requests {
    contacts: BTreeMap<UserId, Contact>,
    /// When to check that a peer has stored this device's messages in each group.
    receipt_deadlines: BTreeMap<GroupId, Instant>,
}

impl Requests {
    fn get_contact_mut(&mut self, mirror_id: UserId) -> &mut Contact {
        self.contacts.entry(mirror_id).or_default()
    }
}

impl App {
    pub(super) fn start_mirror_requests(&mut self) -> Result<()> {
        for (_, (mirror_id, group_id)) in self.store.list_values(NAMESPACE, &[])? {
            self.ask_mirror(group_id, mirror_id);
        }
        Ok(())
    }

    /// Asks `mirror_id` to mirror the group, also after a restart, until it has accepted.
    pub(super) fn queue_mirror_request(
        &mut self,
        group_id: GroupId,
        mirror_id: UserId,
    ) -> Result<()> {
        self.store.put_value(
            NAMESPACE,
            [mirror_id.0, group_id.0].as_flattened(),
            &(mirror_id, group_id),
        )?;
        self.ask_mirror(group_id, mirror_id);
        self.save_decryption_key()
    }

    /// Returns the last known state of a mirror, and asks it again if that is not recent.
    pub(in crate::app::groups) fn probe_mirror(
        &mut self,
        group_id: GroupId,
        mirror_id: UserId,
    ) -> Result<MirrorState> {
        let contact = self.groups.mirrors.requests.contacts.get(&mirror_id);
        let is_unreachable = contact.is_some_and(|contact| contact.is_unreachable);
        let answer = contact.and_then(|contact| contact.answers.get(&group_id).copied());
        let record = self.get_record(group_id)?;
        if record.require_role(Role::Member).is_ok()
            && answer.is_none_or(|(_, time)| time + ANSWER_LIFETIME <= self.now)
        {
            self.ask_mirror(group_id, mirror_id);
        }
        Ok(match answer.map(|(decision, _)| decision) {
            _ if is_unreachable => MirrorState::Unreachable,
            Some(Decision::Full) => MirrorState::Full,
            Some(Decision::Refused) => MirrorState::Refused,
            Some(Decision::AwaitingOperator) => MirrorState::Pending,
            _ if self.list_joined_devices(group_id, mirror_id)?.is_empty() => MirrorState::Pending,
            _ => MirrorState::Active,
        })
    }

    /// Returns whether the mirror answers, and asks it unless it did within `max_age`. The result is
    /// `None` while a request is pending.
    pub(super) fn probe_reachability(
        &mut self,
        group_id: GroupId,
        mirror_id: UserId,
        max_age: Duration,
    ) -> Result<Option<bool>> {
        let contact = self.groups.mirrors.requests.get_contact_mut(mirror_id);
        if !contact.is_unreachable
            && contact
                .answers
                .values()
                .any(|(_, time)| self.now - *time < max_age)
        {
            return Ok(Some(true));
        }
        if self.probe_mirror(group_id, mirror_id)? == MirrorState::Unreachable {
            return Ok(Some(false));
        }
        let contact = self.groups.mirrors.requests.get_contact_mut(mirror_id);
        Ok((!contact.unanswered_ids.contains(&group_id)).then_some(true))
    }

    /// Called when this device writes a message in the group.
    pub(in crate::app::groups) fn expect_mirror_receipt(
        &mut self,
        group_id: GroupId,
    ) -> Result<()> {
        if self.get_record(group_id)?.mirror_count > 0 {
            let deadlines = &mut self.groups.mirrors.requests.receipt_deadlines;
            deadlines
                .entry(group_id)
                .or_insert(self.now + RECEIPT_TIMEOUT);
            self.set_requests_timer();
        }
        Ok(())
    }

    fn ask_mirror(&mut self, group_id: GroupId, mirror_id: UserId) {
        let contact = self.groups.mirrors.requests.get_contact_mut(mirror_id);
        contact.unanswered_ids.insert(group_id);
        if contact.deadline.is_none() && !contact.is_unreachable {
            contact.deadline = Some(self.now + ANSWER_TIMEOUT);
            self.open_mirror_service(mirror_id);
            self.set_requests_timer();
        }
    }

    /// Builds the next request to `mirror_id`. It omits the groups that no longer have that mirror.
    pub(super) fn list_mirror_requests(&mut self, mirror_id: UserId) -> Result<Vec<GroupRequest>> {
        let mut contact = self
            .groups
            .mirrors
            .requests
            .contacts
            .remove(&mirror_id)
            .unwrap_or_default();
        let (mut requests, mut obsolete_ids) = (Vec::new(), Vec::new());
        for &group_id in &contact.unanswered_ids {
            match self.build_group_request(group_id, mirror_id)? {
                Some(_) if requests.len() == MAX_REQUESTED_GROUPS => break,
                Some(request) => requests.push(request),
                None => obsolete_ids.push(group_id),
            }
        }
        for group_id in obsolete_ids {
            contact.unanswered_ids.remove(&group_id);
            self.store
                .delete_value(NAMESPACE, [mirror_id.0, group_id.0].as_flattened())?;
        }
        contact.is_unreachable = false;
        contact.deadline = (!requests.is_empty()).then(|| self.now + ANSWER_TIMEOUT);
        self.groups
            .mirrors
            .requests
            .contacts
            .insert(mirror_id, contact);
        self.set_requests_timer();
        Ok(requests)
    }

    fn build_group_request(
        &mut self,
        group_id: GroupId,
        mirror_id: UserId,
    ) -> Result<Option<GroupRequest>> {
        let record = self.get_record(group_id).ok();
        let Some(record) = record.filter(|record| record.state == GroupState::Member) else {
            return Ok(None);
        };
        let descriptor = record.descriptor.to_mirror_form();
        Ok(
            match self
                .load_ledger(group_id)?
                .roster
                .get_user_standing(&mirror_id)
            {
                Standing::Active(membership, Role::Mirror) => Some(GroupRequest {
                    descriptor,
                    admission: membership.admission,
                }),
                _ => None,
            },
        )
    }

    pub(super) fn handle_mirror_decisions(
        &mut self,
        mirror_id: UserId,
        decisions: impl Iterator<Item = (GroupId, Decision)>,
    ) -> Result<()> {
        for (group_id, decision) in decisions {
            let contact = self.groups.mirrors.requests.get_contact_mut(mirror_id);
            contact.unanswered_ids.remove(&group_id);
            contact.answers.insert(group_id, (decision, self.now));
            let name = [mirror_id.0, group_id.0];
            if decision == Decision::Accepted
                && self
                    .store
                    .get_value::<(UserId, GroupId)>(NAMESPACE, name.as_flattened())?
                    .is_some()
            {
                self.store.delete_value(NAMESPACE, name.as_flattened())?;
            }
            self.emit_group_event(group_id);
        }
        Ok(())
    }

    pub(in crate::app) fn handle_mirror_requests_timeout(&mut self) -> Result<()> {
        let (now, requests) = (self.now, &mut self.groups.mirrors.requests);
        let mut changed_ids = Vec::new();
        for contact in requests.contacts.values_mut() {
            if contact
                .deadline
                .take_if(|deadline| *deadline <= now)
                .is_some()
            {
                contact.is_unreachable = true;
                changed_ids.extend(contact.unanswered_ids.iter().copied());
            }
        }
        let expired = Vec::from_iter(
            requests
                .receipt_deadlines
                .extract_if(.., |_, deadline| *deadline <= now),
        );
        self.set_requests_timer();
        changed_ids
            .into_iter()
            .for_each(|group_id| self.emit_group_event(group_id));
        for (group_id, _) in expired {
            if self.has_unconfirmed_writes(&Topic::Group(group_id)) {
                for mirror_id in self.list_mirror_ids(group_id).unwrap_or_default().to_vec() {
                    self.ask_mirror(group_id, mirror_id);
                }
            }
        }
        Ok(())
    }

    fn set_requests_timer(&mut self) {
        let requests = &self.groups.mirrors.requests;
        let answer_deadlines = requests
            .contacts
            .values()
            .filter_map(|contact| contact.deadline);
        if let Some(deadline) = answer_deadlines
            .chain(requests.receipt_deadlines.values().copied())
            .min()
        {
            self.set_timer(Timer::MirrorRequests, deadline.max(self.now) - self.now);
        }
    }
}
