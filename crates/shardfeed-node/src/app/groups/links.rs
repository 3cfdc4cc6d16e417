//! Asking to join through a group link, and the requests that a link's issuer gets.

use std::collections::BTreeMap;

use rand::RngExt;
use serde::{Deserialize, Serialize};
use shardfeed_core::group::{AdminAction, GroupLink, JoinRequest, LinkToken, Standing};
use shardfeed_core::{GroupId, UserId};
use shardfeed_store::Store;

use super::{GroupState, GroupView, WaitingFor};
use crate::app::Action;
use crate::{App, Error, Event, Reason, Result};

const SENT_NAMESPACE: &str = "sent join requests/v1";
/// Maps a group and a requester to a [`ReceivedRequest`].
const RECEIVED_NAMESPACE: &str = "received join requests/v1";
/// The most requests that a device has sent and not had answered, and that it keeps per group.
const MAX_JOIN_REQUESTS: usize = 1000;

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
    is_dismissed: bool,
}

#[derive(Serialize, Deserialize)]
struct SentRequest {
    link: GroupLink,
    /// It is false while this device lacks the issuer's device keys, or is not linked.
    is_sealed: bool,
    created_ms: u64,
}

/// This device's requests that no invitation has answered.
#[derive(Default)]
pub(super) struct SentRequests(BTreeMap<GroupId, SentRequest>);

impl SentRequests {
    fn insert(&mut self, store: &mut Store, request: SentRequest) -> Result<()> {
        store.put_value(SENT_NAMESPACE, &request.link.group_id.0, &request)?;
        self.0.insert(request.link.group_id, request);
        Ok(())
    }

    fn remove(&mut self, store: &mut Store, group_id: GroupId) -> Result<Option<SentRequest>> {
        let request = self.0.remove(&group_id);
        if request.is_some() {
            store.delete_value(SENT_NAMESPACE, &group_id.0)?;
        }
        Ok(request)
    }

    /// Whether a request waits for the root of `user_id`.
    pub(super) fn needs_root(&self, user_id: UserId) -> bool {
        self.0
            .values()
            .any(|request| !request.is_sealed && request.link.issuer == user_id)
    }

    pub(super) fn iter_group_ids(&self) -> impl Iterator<Item = GroupId> {
        self.0.keys().copied()
    }

    pub(super) fn get_creation_time(&self, group_id: GroupId) -> Option<u64> {
        Some(self.0.get(&group_id)?.created_ms)
    }

    /// Describes a group of which this device has only the link.
    pub(super) fn get_view(&self, group_id: GroupId) -> Option<GroupView> {
        let link = &self.0.get(&group_id)?.link;
        Some(GroupView {
            group_id,
            name: link.name.clone(),
            state: GroupState::Joining,
            inviter: Some(link.issuer),
            waiting_for: Some(WaitingFor::Approval),
            ..GroupView::default()
        })
    }
}

impl App {
    pub(super) fn start_join_requests(&mut self) -> Result<()> {
        for (_, request) in self.store.list_values::<SentRequest>(SENT_NAMESPACE, &[])? {
            let GroupLink {
                group_id, issuer, ..
            } = request.link;
            self.groups.sent_requests.0.insert(group_id, request);
            self.update_root_interest(issuer);
        }
        Ok(())
    }

    /// Returns the code of a link with which anyone can ask this user for an invitation. It stays
    /// the same until the group is renamed or an admin resets its links.
    pub fn create_group_link(&mut self, group_id: GroupId) -> Result<String> {
        let group = self.get_group(group_id)?;
        if !group.can_invite {
            return Err(
                Reason::NotAdmin.to_error(format!("this user may not invite to group {group_id}"))
            );
        }
        let (issuer, token) = (self.get_user_id(), self.derive_own_token(group_id)?);
        Ok(GroupLink {
            group_id,
            issuer,
            token,
            name: group.name,
        }
        .encode_code())
    }

    fn derive_own_token(&self, group_id: GroupId) -> Result<LinkToken> {
        let (descriptor, details) = (
            &self.get_record(group_id)?.descriptor,
            self.get_details(group_id)?,
        );
        Ok(GroupLink::derive_token(
            descriptor,
            &self.get_user_id(),
            details.link_reset_count,
        ))
    }

    /// Makes every link that any member has made for the group useless.
    pub fn reset_group_links(&mut self, group_id: GroupId) -> Result<()> {
        self.require_group_admin(group_id)?;
        self.administer_group(group_id, AdminAction::ResetLinks)
    }

    /// Asks the issuer of `link` for an invitation, which this device then accepts by itself.
    pub(super) fn request_invitation(&mut self, link: GroupLink) -> Result<GroupId> {
        let GroupLink {
            group_id, issuer, ..
        } = link;
        if self
            .get_listed_record(group_id)
            .is_ok_and(|record| !record.has_ended())
        {
            return self.join_group(group_id).map(|()| group_id);
        }
        self.validate_invitee(issuer)?;
        self.cancel_join_request(group_id)?;
        if self.groups.sent_requests.0.len() >= MAX_JOIN_REQUESTS {
            return Err(Error::LimitExceeded(format!(
                "this device has reached the limit of {MAX_JOIN_REQUESTS} unanswered requests to join"
            )));
        }
        let request = SentRequest {
            link,
            is_sealed: false,
            created_ms: self.wall_clock_ms,
        };
        self.groups.sent_requests.insert(&mut self.store, request)?;
        self.push_action(Action::Emit(Event::Group { group_id }));
        self.update_root_interest(issuer);
        self.seal_join_requests().map(|()| group_id)
    }

    /// Forgets this device's request to join the group. Returns whether there was one.
    pub(super) fn cancel_join_request(&mut self, group_id: GroupId) -> Result<bool> {
        let Some(request) = self
            .groups
            .sent_requests
            .remove(&mut self.store, group_id)?
        else {
            return Ok(false);
        };
        self.update_root_interest(request.link.issuer);
        self.push_action(Action::Emit(Event::Group { group_id }));
        Ok(true)
    }

    /// Sends the requests whose issuer's devices are now known.
    pub(super) fn seal_join_requests(&mut self) -> Result<()> {
        let unsealed = self
            .groups
            .sent_requests
            .0
            .values()
            .filter(|request| !request.is_sealed);
        for (link, created_ms) in
            Vec::from_iter(unsealed.map(|request| (request.link.clone(), request.created_ms)))
        {
            let (issuer, devices) = (
                link.issuer,
                self.store.list_recipient_devices(&link.issuer)?,
            );
            if devices.is_empty() || !self.is_device_linked() {
                continue;
            }
            let name = self.get_profile(self.get_user_id())?.name;
            let request = JoinRequest {
                group_id: link.group_id,
                token: link.token,
                nonce: self.rng.random(),
                name,
            };
            let proof = self.prove_authority(&request.compute_challenge())?;
            let keys = devices.iter().map(|device| device.encryption_key);
            let envelope = request.seal(&proof, &issuer, keys, &mut self.rng);
            self.send_notice(issuer, envelope)?;
            self.groups.sent_requests.insert(
                &mut self.store,
                SentRequest {
                    link,
                    is_sealed: true,
                    created_ms,
                },
            )?;
            self.update_root_interest(issuer);
        }
        Ok(())
    }

    /// Keeps the `request` of `user_id` if it names a current link of this user.
    pub(super) fn receive_join_request(
        &mut self,
        user_id: UserId,
        request: JoinRequest,
    ) -> Result<()> {
        let group_id = request.group_id;
        if self.derive_own_token(group_id).ok() != Some(request.token)
            || self.store.is_blocked(&user_id)?
        {
            return Ok(());
        }
        let key = [group_id.0, user_id.0];
        match self
            .store
            .get_value::<ReceivedRequest>(RECEIVED_NAMESPACE, key.as_flattened())?
        {
            Some(held) if held.nonce == request.nonce => return Ok(()),
            None if !self.make_room_for_request(group_id)? => return Ok(()),
            _ => {}
        }
        // A member that left and asks again may do so before its departure arrives.
        let admission = self
            .load_ledger(group_id)?
            .roster
            .get_next_membership(&user_id)
            .admission;
        let received = ReceivedRequest {
            user_id,
            nonce: request.nonce,
            admission,
            is_dismissed: false,
        };
        self.store
            .put_value(RECEIVED_NAMESPACE, key.as_flattened(), &received)?;
        self.push_action(Action::Emit(Event::Group { group_id }));
        self.save_known_name(user_id, request.name)
    }

    /// Returns whether the group can keep another request, after dropping an answered one if needed.
    fn make_room_for_request(&mut self, group_id: GroupId) -> Result<bool> {
        let requests = self
            .store
            .list_values::<ReceivedRequest>(RECEIVED_NAMESPACE, &group_id.0)?;
        if requests.len() < MAX_JOIN_REQUESTS {
            return Ok(true);
        }
        for (key, request) in requests {
            if !self.is_request_open(group_id, &request)? {
                return Ok(self.store.delete_value(RECEIVED_NAMESPACE, &key)?);
            }
        }
        Ok(false)
    }

    fn is_request_open(&mut self, group_id: GroupId, request: &ReceivedRequest) -> Result<bool> {
        let roster = &self.load_ledger(group_id)?.roster;
        Ok(!request.is_dismissed
            && !self.store.is_blocked(&request.user_id)?
            && !matches!(
                roster.get_user_standing(&request.user_id),
                Standing::Active(..)
            )
            && roster.get_next_membership(&request.user_id).admission <= request.admission)
    }

    /// Lists the users who asked through this user's link, ordered by `user_id`. Inviting one grants
    /// the request.
    pub fn list_join_requests(&mut self, group_id: GroupId) -> Result<Vec<Requester>> {
        let mut requesters = Vec::new();
        if self.get_group(group_id)?.can_invite {
            for (_, request) in self
                .store
                .list_values::<ReceivedRequest>(RECEIVED_NAMESPACE, &group_id.0)?
            {
                if self.is_request_open(group_id, &request)? {
                    let user_id = request.user_id;
                    requesters.push(Requester {
                        user_id,
                        name: self.get_profile(user_id)?.name,
                    });
                }
            }
        }
        Ok(requesters)
    }

    /// Removes the request of `user_id` from this device's list. The user is not told.
    pub fn dismiss_join_request(&mut self, group_id: GroupId, user_id: UserId) -> Result<()> {
        let key = [group_id.0, user_id.0];
        let Some(request) = self
            .store
            .get_value(RECEIVED_NAMESPACE, key.as_flattened())?
        else {
            return Err(Error::NotFound(format!(
                "user_id {user_id} has not asked to join group {group_id}"
            )));
        };
        self.store.put_value(
            RECEIVED_NAMESPACE,
            key.as_flattened(),
            &ReceivedRequest {
                is_dismissed: true,
                ..request
            },
        )?;
        self.push_action(Action::Emit(Event::Group { group_id }));
        Ok(())
    }
}
