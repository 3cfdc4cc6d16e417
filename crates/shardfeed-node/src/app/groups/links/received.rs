//! Listing, granting and declining requests to join.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use shardfeed_core::crypto::EncryptionKey;
use shardfeed_core::group::{
    AdminAction, GroupLink, JoinRefusal, JoinRequest, OpenedRequest, OperationBody, Role, Roster,
    Standing,
};
use shardfeed_core::{GroupId, Hash, UserId};
use shardfeed_store::Store;

use super::MAX_JOIN_REQUESTS;
use crate::app::groups::GroupState;
use crate::app::groups::commands::check_member_count;
use crate::{App, Error, Result};

/// Maps a group and a requester to a [`ReceivedRequest`].
const NAMESPACE: &str = "received join requests/v2";
/// Release 0.2.0 kept no `reply_key`.
const LEGACY_NAMESPACE: &str = "received join requests/v1";

/// A user who asks for an invitation.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Requester {
    /// The user.
    #[schema(value_type = String)]
    pub user_id: UserId,
    /// The name that the user signed.
    pub name: Option<String>,
}

#[derive(Serialize, Deserialize)]
struct ReceivedRequest {
    user_id: UserId,
    nonce: u64,
    /// The admission that an invitation would start. A later one shows that the request was granted.
    admission: u32,
    is_refused: bool,
    reply_key: Option<EncryptionKey>,
}

impl ReceivedRequest {
    fn load(store: &Store, group_id: GroupId, user_id: UserId) -> Result<Option<Self>> {
        Ok(store.get_value(NAMESPACE, [group_id.0, user_id.0].as_flattened())?)
    }

    fn save(&self, store: &mut Store, group_id: GroupId) -> Result<()> {
        Ok(store.put_value(NAMESPACE, [group_id.0, self.user_id.0].as_flattened(), self)?)
    }

    fn compute_id(&self) -> Hash {
        JoinRequest::compute_id(&self.user_id, self.nonce)
    }

    fn is_open(&self, store: &Store, roster: &Roster) -> Result<bool> {
        Ok(!self.is_refused
            && !matches!(
                roster.get_user_standing(&self.user_id),
                Standing::Active(..)
            )
            && roster.get_next_membership(&self.user_id).admission <= self.admission
            && !roster
                .get_moderation()
                .is_request_closed(&self.compute_id())
            && !store.is_blocked(&self.user_id)?)
    }
}

pub(super) fn migrate_requests(store: &mut Store) -> Result<()> {
    for (key, (user_id, nonce, admission, is_refused)) in
        store.list_values(LEGACY_NAMESPACE, &[])?
    {
        let request = ReceivedRequest {
            user_id,
            nonce,
            admission,
            is_refused,
            reply_key: None,
        };
        store.put_value(NAMESPACE, &key, &request)?;
        store.delete_value(LEGACY_NAMESPACE, &key)?;
    }
    Ok(())
}

/// Returns whether the group can keep another request, after dropping an answered one if needed.
fn reserve_request_slot(store: &mut Store, group_id: GroupId, roster: &Roster) -> Result<bool> {
    let requests = store.list_values::<ReceivedRequest>(NAMESPACE, &group_id.0)?;
    if requests.len() < MAX_JOIN_REQUESTS {
        return Ok(true);
    }
    for (key, request) in requests {
        if !request.is_open(store, roster)? {
            return Ok(store.delete_value(NAMESPACE, &key)?);
        }
    }
    Ok(false)
}

impl App {
    /// Lists the users who asked to join through the link of any admin or of this user, ordered by
    /// `user_id`. Inviting one grants the request.
    pub fn list_join_requests(&mut self, group_id: GroupId) -> Result<Vec<Requester>> {
        let requests = self.list_open_join_requests(group_id)?.into_iter();
        requests
            .map(|ReceivedRequest { user_id, .. }| {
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
        let user_ids = Vec::from_iter(requests.iter().map(|request| request.user_id));
        check_member_count(
            group_id,
            self.get_record(group_id)?.member_count + user_ids.len(),
        )?;
        let roster = &self.load_ledger(group_id)?.roster;
        // `invite_member` confirms a void addition instead of starting another membership.
        let new_ids = user_ids.iter().filter(|user_id| {
            roster
                .iter_void_additions()
                .all(|addition| addition.membership.user_id != **user_id)
        });
        let memberships =
            Vec::from_iter(new_ids.map(|user_id| roster.get_next_membership(user_id)));
        self.close_requests(group_id, &requests)?;
        if !memberships.is_empty() {
            let role = Role::Member;
            self.append_operation(group_id, OperationBody::Add { memberships, role })?;
            self.review_group(group_id)?;
        }
        for &user_id in &user_ids {
            self.invite_member(group_id, user_id)?;
        }
        Ok(user_ids)
    }

    /// Declines the request of `user_id`, for every admin, and tells the requesting device.
    pub fn dismiss_join_request(&mut self, group_id: GroupId, user_id: UserId) -> Result<()> {
        let request = ReceivedRequest::load(&self.store, group_id, user_id)?.ok_or_else(|| {
            Error::NotFound(format!(
                "user_id {user_id} has not asked to join group {group_id}"
            ))
        })?;
        self.require_invitation_right(group_id)?;
        if self.close_join_request(group_id, user_id)? {
            self.refuse_request(group_id, request, false)?;
        }
        Ok(())
    }

    pub(in crate::app::groups) fn count_join_requests(
        &mut self,
        group_id: GroupId,
    ) -> Result<usize> {
        Ok(self.list_open_join_requests(group_id)?.len())
    }

    /// Tells the other admins that the request of `user_id` is answered. Returns whether one was open.
    pub(in crate::app::groups) fn close_join_request(
        &mut self,
        group_id: GroupId,
        user_id: UserId,
    ) -> Result<bool> {
        let Some(request) = ReceivedRequest::load(&self.store, group_id, user_id)? else {
            return Ok(false);
        };
        let ledger = self.load_ledger(group_id)?;
        let is_open = request.is_open(&self.store, &ledger.roster)?;
        if is_open {
            self.close_requests(group_id, &[request])?;
        }
        Ok(is_open)
    }

    /// Keeps a request through a working link of `issuer`, and refuses one through a former link.
    pub(super) fn receive_join_request(
        &mut self,
        issuer: UserId,
        opened: OpenedRequest,
    ) -> Result<()> {
        let OpenedRequest {
            user_id,
            reply_key,
            request,
        } = opened;
        let group_id = request.group_id;
        let Some(is_link_valid) = self.check_link(issuer, &request)? else {
            return Ok(());
        };
        let roster = &self.load_ledger(group_id)?.roster;
        let received = ReceivedRequest {
            user_id,
            nonce: request.nonce,
            // A member that left and asks again may do so before its departure arrives.
            admission: roster.get_next_membership(&user_id).admission,
            is_refused: false,
            reply_key: Some(reply_key),
        };
        if roster
            .get_moderation()
            .is_request_closed(&received.compute_id())
            || self.store.is_blocked(&user_id)?
        {
            return Ok(());
        }
        let is_kept = match ReceivedRequest::load(&self.store, group_id, user_id)? {
            Some(held) => {
                held.nonce != request.nonce
                    && (is_link_valid || !held.is_open(&self.store, roster)?)
            }
            None => reserve_request_slot(&mut self.store, group_id, roster)?,
        };
        if !is_kept {
            return Ok(());
        }
        if !is_link_valid {
            return self.refuse_request(group_id, received, true);
        }
        received.save(&mut self.store, group_id)?;
        self.emit_group_event(group_id);
        self.save_known_name(user_id, request.name)
    }

    /// Returns whether the link of `request` still works, or `None` if this device does not know it.
    fn check_link(&mut self, issuer: UserId, request: &JoinRequest) -> Result<Option<bool>> {
        let group_id = request.group_id;
        if !self
            .get_record(group_id)
            .is_ok_and(|record| record.state == GroupState::Member || record.has_ended())
        {
            return Ok(None);
        }
        let ledger = self.load_ledger(group_id)?;
        let (record, reset_count) = (
            self.get_record(group_id)?,
            self.get_details(group_id)?.link_reset_count,
        );
        let can_invite = !record.has_ended()
            && matches!(ledger.roster.get_user_standing(&issuer), Standing::Active(_, role)
                if record.descriptor.allows_addition(role, &UserId::default().into(), Role::Member));
        let link_count = (0..=reset_count).rfind(|count| {
            GroupLink::derive_token(&record.descriptor, &issuer, *count) == request.token
        });
        Ok(link_count.map(|count| count == reset_count && can_invite))
    }

    fn list_open_join_requests(&mut self, group_id: GroupId) -> Result<Vec<ReceivedRequest>> {
        let mut requests = Vec::new();
        if !self.get_group(group_id)?.can_invite {
            return Ok(requests);
        }
        let stored = self
            .store
            .list_values::<ReceivedRequest>(NAMESPACE, &group_id.0)?;
        if !stored.is_empty() {
            let ledger = self.load_ledger(group_id)?;
            for (_, request) in stored {
                requests.extend(
                    request
                        .is_open(&self.store, &ledger.roster)?
                        .then_some(request),
                );
            }
        }
        Ok(requests)
    }

    fn close_requests(&mut self, group_id: GroupId, requests: &[ReceivedRequest]) -> Result<()> {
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
        is_link_invalid: bool,
    ) -> Result<()> {
        request.is_refused = true;
        request.save(&mut self.store, group_id)?;
        self.emit_group_event(group_id);
        let Some(reply_key) = request.reply_key else {
            return Ok(());
        };
        let refusal = JoinRefusal {
            group_id,
            nonce: request.nonce,
            is_link_invalid,
        };
        let envelope = refusal.seal(&request.user_id, reply_key, &mut self.rng);
        self.send_notice(request.user_id, envelope)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn request_of_release_0_2_is_kept() {
        let mut store =
            Store::open_in_memory(&mut shardfeed_core::SeededRng::from_system()).unwrap();
        let (group_id, user_id) = (GroupId([1; 32]), UserId([2; 32]));
        let legacy = (user_id, 3_u64, 4_u32, true);
        store
            .put_value(
                LEGACY_NAMESPACE,
                [group_id.0, user_id.0].as_flattened(),
                &legacy,
            )
            .unwrap();
        migrate_requests(&mut store).unwrap();
        let request = ReceivedRequest::load(&store, group_id, user_id)
            .unwrap()
            .unwrap();
        assert_eq!(
            (
                request.user_id,
                request.nonce,
                request.admission,
                request.is_refused
            ),
            legacy
        );
    }
}
