//! Listing, granting and declining requests to join.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use shardfeed_core::group::{
    AdminAction, GroupLink, JoinRefusal, JoinRequest, Membership, OpenedRequest, OperationBody,
    Role, Standing,
};
use shardfeed_core::{GroupId, UserId};

use super::MAX_JOIN_REQUESTS;
use super::stored::ReceivedRequest;
use crate::app::membership::{GroupState, MembershipHistory, check_member_count};
use crate::{App, Error, Result};

shardfeed_store::define_tables! {
    /// Has the groups that had no slot for a request. That request may still be in an inbox.
    const REQUEST_OVERFLOWS: Table<GroupId, ()> = ("join request overflows/v1", Copied, User);
}

/// A user who asks for an invitation.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Requester {
    /// The user.
    #[schema(value_type = String)]
    pub user_id: UserId,
    /// The name that the user signed.
    pub name: Option<String>,
}

fn collect_user_ids(requests: &[ReceivedRequest]) -> BTreeSet<UserId> {
    requests.iter().map(|request| request.user_id).collect()
}

impl App {
    /// Lists the users who asked to join through the invite URL of any admin or of this user, ordered by
    /// `user_id`. Inviting one grants the request.
    pub fn list_join_requests(&mut self, group_id: GroupId) -> Result<Vec<Requester>> {
        self.list_shown_requester_ids(group_id)?
            .into_iter()
            .map(|user_id| {
                Ok(Requester {
                    user_id,
                    name: self.get_profile(user_id)?.name,
                })
            })
            .collect()
    }

    /// Invites those of `user_ids` whose request is open, in one change of the roster, and returns them.
    pub fn admit_requesters(
        &mut self,
        group_id: GroupId,
        user_ids: &[UserId],
    ) -> Result<Vec<UserId>> {
        self.require_invitation_right(group_id)?;
        self.confirm_restart(group_id)?;
        let user_ids = BTreeSet::from_iter(user_ids);
        let mut requests = self.list_open_join_requests(group_id)?;
        requests.retain(|request| user_ids.contains(&request.user_id));
        let user_ids = Vec::from_iter(collect_user_ids(&requests));
        check_member_count(
            group_id,
            self.get_stored_group(group_id)?.member_count + user_ids.len(),
        )?;
        let roster = &self.load_membership_history(group_id)?.roster;
        // `invite_member` confirms a void addition instead of starting another membership.
        let new_ids = user_ids.iter().filter(|user_id| {
            roster
                .iter_void_additions()
                .all(|addition| addition.membership.user_id != **user_id)
        });
        let memberships =
            Vec::from_iter(new_ids.map(|user_id| roster.get_next_membership(user_id)));
        self.close_requests(group_id, &mut requests)?;
        if !memberships.is_empty() {
            let role = Role::Member;
            self.append_operation(group_id, OperationBody::Add { memberships, role })?;
            self.recompute_group_state(group_id)?;
        }
        for &user_id in &user_ids {
            self.invite_member(group_id, user_id)?;
        }
        Ok(user_ids)
    }

    /// Declines the request of `user_id`, for every admin, and tells the requesting device.
    pub fn dismiss_join_request(&mut self, group_id: GroupId, user_id: UserId) -> Result<()> {
        if ReceivedRequest::list(&self.store, group_id, Some(user_id))?.is_empty() {
            return Err(Error::NotFound(format!(
                "user_id {user_id} has not asked to join group {group_id}"
            )));
        }
        self.require_invitation_right(group_id)?;
        let mut requests = self.list_open_join_requests(group_id)?;
        requests.retain(|request| request.user_id == user_id);
        self.close_requests(group_id, &mut requests)?;
        (requests.into_iter()).try_for_each(|request| self.refuse_request(group_id, request, false))
    }

    pub(in crate::app) fn count_join_requests(&mut self, group_id: GroupId) -> Result<usize> {
        Ok(self.list_shown_requester_ids(group_id)?.len())
    }

    /// Lists the users whose request is open, also those whose card decides it.
    pub(in crate::app) fn list_open_requester_ids(
        &mut self,
        group_id: GroupId,
    ) -> Result<BTreeSet<UserId>> {
        Ok(collect_user_ids(&self.list_open_join_requests(group_id)?))
    }

    fn list_shown_requester_ids(&mut self, group_id: GroupId) -> Result<BTreeSet<UserId>> {
        let user_ids = self.list_open_requester_ids(group_id)?;
        self.omit_card_requests(group_id, user_ids)
    }

    /// Returns whether the group is listed, whether it lists a request of `user_id`, and whether it is
    /// a direct conversation with a blocked user.
    pub(crate) fn read_listing(&mut self, group_id: GroupId, user_id: UserId) -> Result<[bool; 3]> {
        let is_listed = self.is_listed(group_id)?;
        let has_request = is_listed
            && !ReceivedRequest::list(&self.store, group_id, Some(user_id))?.is_empty()
            && self.list_shown_requester_ids(group_id)?.contains(&user_id);
        Ok([is_listed, has_request, self.is_partner_blocked(group_id)?])
    }

    /// Tells the other admins that the requests of `user_id` are answered.
    pub(in crate::app) fn close_join_request(
        &mut self,
        group_id: GroupId,
        user_id: UserId,
    ) -> Result<()> {
        let requests = ReceivedRequest::list(&self.store, group_id, Some(user_id))?;
        let mut requests = self.select_unanswered(group_id, requests)?;
        self.close_requests(group_id, &mut requests)
    }

    /// Lists the users with an unanswered request, also those that are on the roster.
    pub(in crate::app::invitations) fn list_requester_ids(
        &mut self,
        group_id: GroupId,
    ) -> Result<BTreeSet<UserId>> {
        Ok(collect_user_ids(&self.list_unanswered_requests(group_id)?))
    }

    /// Refuses the unanswered requests whose invite URL has stopped working, and reads those again for which
    /// the group had no slot.
    pub(super) fn revalidate_join_requests(
        &mut self,
        group_id: GroupId,
        history: &MembershipHistory,
    ) -> Result<()> {
        for request in self.list_unanswered_requests(group_id)? {
            if !self.is_invite_url_valid(group_id, &request, history)? {
                self.refuse_request(group_id, request, true)?;
            }
        }
        if self.store.has_row(REQUEST_OVERFLOWS, &group_id)?
            && self.list_unanswered_requests(group_id)?.len() < MAX_JOIN_REQUESTS
        {
            self.store.delete_row(REQUEST_OVERFLOWS, &group_id)?;
            let mut issuers = self.groups.invite_url_watches.list_issuers();
            issuers.insert(self.get_user_id());
            for issuer in issuers {
                self.open_stored_requests(issuer)?;
            }
        }
        Ok(())
    }

    /// Keeps a request through a working invite URL of `issuer`, and refuses one through a former invite URL.
    pub(super) fn receive_join_request(
        &mut self,
        issuer: UserId,
        opened: OpenedRequest,
    ) -> Result<()> {
        let OpenedRequest {
            user_id,
            reply_key,
            admission,
            request,
            attachment,
        } = opened;
        let group_id = request.group_id;
        let Some(reset_count) = self.find_invite_url_reset_count(issuer, &request)? else {
            return Ok(());
        };
        let history = self.load_membership_history(group_id)?;
        let received = ReceivedRequest {
            user_id,
            nonce: request.nonce,
            // A member that left and asks again may do so before its departure arrives.
            admission: admission.unwrap_or(history.roster.get_next_membership(&user_id).admission),
            is_admission_stated: admission.is_some(),
            is_answered: false,
            reply_key: Some(reply_key),
            link: Some((issuer, reset_count)),
        };
        let membership = Membership {
            user_id,
            admission: received.admission,
        };
        self.receive_card_request((issuer, reset_count), membership, &request, &attachment)?;
        let held = ReceivedRequest::list(&self.store, group_id, Some(user_id))?;
        let is_blocked = self.store.is_blocked(&user_id)?;
        if held.iter().any(|held| held.nonce == request.nonce)
            || is_blocked && !self.select_unanswered(group_id, held)?.is_empty()
            || self.is_request_answered(group_id, &received, &history)?
            || !self.reserve_request_slot(group_id, &history)?
        {
            return Ok(());
        }
        if !self.is_invite_url_valid(group_id, &received, &history)? {
            return self.refuse_request(group_id, received, true);
        }
        received.save(&mut self.store, group_id)?;
        self.schedule_card_check(group_id)?;
        self.emit_group_event(group_id);
        self.save_known_name(user_id, request.name)?;
        match history.roster.get_user_standing(&user_id) {
            Standing::Active(..) => self.handle_pending_invitees(group_id),
            _ => Ok(()),
        }
    }

    /// Marks as answered each of `requests`, the inbox of `issuer` in order of arrival, that precedes a
    /// closed or stored request of its user. Up to release 0.3.0 only the last one was kept and closed.
    pub(super) fn close_superseded_requests(
        &mut self,
        issuer: UserId,
        requests: Vec<OpenedRequest>,
    ) -> Result<()> {
        let (mut closed_keys, mut stored_keys) = (BTreeSet::new(), BTreeSet::new());
        for OpenedRequest {
            user_id, request, ..
        } in requests.into_iter().rev()
        {
            let (group_id, nonce) = (request.group_id, request.nonce);
            let Some(reset_count) = self.find_invite_url_reset_count(issuer, &request)? else {
                continue;
            };
            let (key, history) = ((group_id, user_id), self.load_membership_history(group_id)?);
            let is_stored = (ReceivedRequest::list(&self.store, group_id, Some(user_id))?.iter())
                .any(|stored| stored.nonce == nonce);
            let request_id = JoinRequest::compute_id(&user_id, nonce);
            if (history.roster.get_moderation()).is_request_closed(&request_id) {
                closed_keys.insert(key);
            } else if closed_keys.contains(&key) || stored_keys.contains(&key) && !is_stored {
                let superseded = ReceivedRequest {
                    user_id,
                    nonce,
                    admission: history.roster.get_next_membership(&user_id).admission,
                    is_admission_stated: false,
                    is_answered: true,
                    reply_key: None,
                    link: Some((issuer, reset_count)),
                };
                superseded.save(&mut self.store, group_id)?;
            } else if is_stored {
                stored_keys.insert(key);
            }
        }
        Ok(())
    }

    /// Returns the number of resets before the invite URL of `request`, or `None` if this device does
    /// not know the invite URL.
    fn find_invite_url_reset_count(
        &self,
        issuer: UserId,
        request: &JoinRequest,
    ) -> Result<Option<u32>> {
        let record = self.get_stored_group(request.group_id).ok();
        let Some(record) =
            record.filter(|record| record.state == GroupState::Member || record.has_ended())
        else {
            return Ok(None);
        };
        Ok(
            (0..=self.get_details(request.group_id)?.invite_url_reset_count).rfind(|count| {
                GroupLink::derive_token(&record.descriptor, &issuer, *count) == request.token
            }),
        )
    }

    fn is_invite_url_valid(
        &self,
        group_id: GroupId,
        request: &ReceivedRequest,
        history: &MembershipHistory,
    ) -> Result<bool> {
        let (record, roster) = (self.get_stored_group(group_id)?, &history.roster);
        Ok(request.link.is_none_or(|(issuer, reset_count)| {
            reset_count >= roster.get_moderation().count_invite_url_resets()
                && !(record.has_ended() && issuer == record.membership.user_id)
                && matches!(roster.get_user_standing(&issuer), Standing::Active(_, role)
                    if record.descriptor.allows_addition(role, &UserId::default().into(), Role::Member))
        }))
    }

    /// Whether somebody has answered `request`, or its user has been admitted since.
    fn is_request_answered(
        &self,
        group_id: GroupId,
        request: &ReceivedRequest,
        history: &MembershipHistory,
    ) -> Result<bool> {
        let roster = &history.roster;
        if request.is_answered
            || roster
                .get_moderation()
                .is_request_closed(&request.compute_id())
        {
            return Ok(true);
        }
        for membership in roster.iter_memberships(&request.user_id) {
            // The requester may never have learned of an invitation that was cancelled.
            if membership.admission >= request.admission
                && (roster.is_removed(&membership) && !request.is_admission_stated
                    || self.has_any_log(group_id, membership)?)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn select_unanswered(
        &mut self,
        group_id: GroupId,
        requests: Vec<ReceivedRequest>,
    ) -> Result<Vec<ReceivedRequest>> {
        let mut unanswered = Vec::new();
        if !requests.is_empty() {
            let history = self.load_membership_history(group_id)?;
            for request in requests {
                if !self.is_request_answered(group_id, &request, &history)? {
                    unanswered.push(request);
                }
            }
        }
        Ok(unanswered)
    }

    fn list_unanswered_requests(&mut self, group_id: GroupId) -> Result<Vec<ReceivedRequest>> {
        self.select_unanswered(
            group_id,
            ReceivedRequest::list(&self.store, group_id, None)?,
        )
    }

    fn list_open_join_requests(&mut self, group_id: GroupId) -> Result<Vec<ReceivedRequest>> {
        let mut requests = Vec::new();
        if !self.get_group(group_id)?.can_invite {
            return Ok(requests);
        }
        for request in self.list_unanswered_requests(group_id)? {
            let standing = self
                .load_membership_history(group_id)?
                .roster
                .get_user_standing(&request.user_id);
            if !matches!(standing, Standing::Active(..))
                && !self.store.is_blocked(&request.user_id)?
            {
                requests.push(request);
            }
        }
        Ok(requests)
    }

    /// Returns whether the group can keep another request, after dropping one that is not listed if needed.
    fn reserve_request_slot(
        &mut self,
        group_id: GroupId,
        history: &MembershipHistory,
    ) -> Result<bool> {
        let requests = ReceivedRequest::list(&self.store, group_id, None)?;
        if requests.len() < MAX_JOIN_REQUESTS {
            return Ok(true);
        }
        let mut user_ids = BTreeSet::new();
        for request in requests {
            if self.is_request_answered(group_id, &request, history)?
                || self.store.is_blocked(&request.user_id)?
                || !user_ids.insert(request.user_id)
            {
                return request.delete(&mut self.store, group_id);
            }
        }
        self.store.put_row(REQUEST_OVERFLOWS, &group_id, &())?;
        Ok(false)
    }

    fn close_requests(
        &mut self,
        group_id: GroupId,
        requests: &mut [ReceivedRequest],
    ) -> Result<()> {
        for request in &mut *requests {
            request.is_answered = true;
            request.save(&mut self.store, group_id)?;
        }
        if requests.is_empty() || self.require_group_admin(group_id).is_err() {
            return Ok(());
        }
        let request_ids = requests.iter().map(ReceivedRequest::compute_id).collect();
        self.administer_group(group_id, AdminAction::CloseRequests(request_ids))
    }

    fn refuse_request(
        &mut self,
        group_id: GroupId,
        mut request: ReceivedRequest,
        is_invite_url_invalid: bool,
    ) -> Result<()> {
        request.is_answered = true;
        request.save(&mut self.store, group_id)?;
        self.emit_group_event(group_id);
        let is_blocked = self.store.is_blocked(&request.user_id)?;
        let Some(reply_key) = request.reply_key.filter(|_| !is_blocked) else {
            return Ok(());
        };
        let refusal = JoinRefusal {
            group_id,
            nonce: request.nonce,
            is_invite_url_invalid,
        };
        let envelope = refusal.seal(&request.user_id, reply_key, &mut self.rng);
        self.send_inbox_message(request.user_id, envelope)
    }
}
