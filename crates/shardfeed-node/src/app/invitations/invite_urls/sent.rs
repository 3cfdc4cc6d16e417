//! The requester's side of a request to join.

use std::collections::BTreeMap;

use rand::RngExt;
use serde::{Deserialize, Serialize};
use shardfeed_core::crypto::EncryptionKey;
use shardfeed_core::group::{GroupLink, JoinRefusal, JoinRequest};
use shardfeed_core::{GroupId, UserId};
use shardfeed_store::Store;

use super::MAX_JOIN_REQUESTS;
use crate::app::Action;
use crate::app::membership::{GroupState, GroupView, WaitingFor};
use crate::{App, Error, Event, Result};

shardfeed_store::define_tables! {
    /// Maps a group to a [`SentRequest`] and the request key of its invite URL.
    const SENT_REQUESTS: Table<GroupId, (SentRequest, Option<EncryptionKey>)> =
        ("sent join requests/v2", Copied, User);
    /// Maps a group to the envelope of its [`SentRequest`]. Up to release 0.4.0 it was not kept.
    const SENT_ENVELOPES: Table<GroupId, Vec<u8>> = ("sent join envelopes/v1", Copied, User);
    /// Release 0.2.0 kept no nonce, so its requests are sent again.
    const LEGACY_SENT_REQUESTS: Table<GroupId, (GroupLink, bool, u64)> =
        ("sent join requests/v1", Copied, User);
    /// Maps a group to the invite URL, with its request key, whose use accepted a held invitation.
    const FALLBACK_INVITE_URLS: Table<GroupId, (GroupLink, Option<EncryptionKey>)> =
        ("fallback group links/v1", Copied, User);
}

/// Why a request to join was not granted.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RefusalReason {
    /// Someone who may invite declined it.
    Declined,
    /// The group's invite URLs were reset, or the invite URL's issuer may no longer invite.
    LinkInvalid,
}

#[derive(Clone, Serialize, Deserialize)]
struct SentRequest {
    link: GroupLink,
    /// It is `None` while this device lacks the issuer's device keys, or is not linked.
    nonce: Option<u64>,
    created_ms: u64,
    refusal: Option<RefusalReason>,
    /// The sealed request, which is sent until it is answered.
    #[serde(skip)]
    envelope: Option<Vec<u8>>,
}

impl SentRequest {
    fn new(link: GroupLink, created_ms: u64) -> Self {
        Self {
            link,
            nonce: None,
            created_ms,
            refusal: None,
            envelope: None,
        }
    }
}

/// This device's requests that no invitation has answered.
#[derive(Default)]
pub(in crate::app) struct SentRequests(BTreeMap<GroupId, SentRequest>);

impl SentRequests {
    pub(super) fn load(store: &mut Store) -> Result<Self> {
        let mut requests = Self::default();
        for (_, (mut request, request_key)) in store.list_rows(SENT_REQUESTS)? {
            request.link.request_key = request_key;
            request.envelope = store.get_row(SENT_ENVELOPES, &request.link.group_id)?;
            requests.0.insert(request.link.group_id, request);
        }
        for (key, (link, _, created_ms)) in store.list_rows(LEGACY_SENT_REQUESTS)? {
            store.delete_row(LEGACY_SENT_REQUESTS, &key)?;
            requests.insert(store, SentRequest::new(link, created_ms))?;
        }
        Ok(requests)
    }

    fn insert(&mut self, store: &mut Store, request: SentRequest) -> Result<()> {
        store.put_row(
            SENT_REQUESTS,
            &request.link.group_id,
            &(request.clone(), request.link.request_key),
        )?;
        if let Some(envelope) = &request.envelope {
            store.put_row(SENT_ENVELOPES, &request.link.group_id, envelope)?;
        }
        self.0.insert(request.link.group_id, request);
        Ok(())
    }

    fn remove(&mut self, store: &mut Store, group_id: GroupId) -> Result<Option<SentRequest>> {
        let request = self.0.remove(&group_id);
        if request.is_some() {
            store.delete_row(SENT_REQUESTS, &group_id)?;
            store.delete_row(SENT_ENVELOPES, &group_id)?;
        }
        Ok(request)
    }

    fn iter_unsealed(&self) -> impl Iterator<Item = &SentRequest> {
        self.iter_unanswered()
            .filter(|request| request.envelope.is_none())
    }

    fn iter_unanswered(&self) -> impl Iterator<Item = &SentRequest> {
        self.0.values().filter(|request| request.refusal.is_none())
    }

    /// Lists the recipient and the envelope of each sealed request that has no answer.
    pub(super) fn list_unanswered_envelopes(&self) -> Vec<(UserId, Vec<u8>)> {
        self.iter_unanswered()
            .filter_map(|request| Some((request.link.issuer, request.envelope.clone()?)))
            .collect()
    }

    pub(super) fn list_issuers(&self) -> Vec<UserId> {
        self.0.values().map(|request| request.link.issuer).collect()
    }

    /// Whether a request waits for the root of `user_id`.
    pub(in crate::app::invitations) fn needs_root(&self, user_id: UserId) -> bool {
        self.iter_unsealed()
            .any(|request| request.link.issuer == user_id)
    }

    pub(in crate::app) fn contains(&self, group_id: GroupId) -> bool {
        self.0.contains_key(&group_id)
    }

    pub(in crate::app) fn iter_group_ids(&self) -> impl Iterator<Item = GroupId> {
        self.0.keys().copied()
    }

    pub(in crate::app) fn get_creation_time(&self, group_id: GroupId) -> Option<u64> {
        Some(self.0.get(&group_id)?.created_ms)
    }

    /// Describes a group of which this device has only the invite URL.
    pub(in crate::app) fn get_view(&self, group_id: GroupId) -> Option<GroupView> {
        let SentRequest { link, refusal, .. } = self.0.get(&group_id)?;
        Some(GroupView {
            group_id,
            name: link.name.clone(),
            state: refusal.map_or(GroupState::Joining, |_| GroupState::Excluded),
            inviter: Some(link.issuer),
            waiting_for: refusal.is_none().then_some(WaitingFor::Approval),
            refusal: *refusal,
            ..GroupView::default()
        })
    }
}

impl App {
    /// Asks through `link` for an invitation, which this device then accepts by itself.
    pub(in crate::app) fn request_invitation(&mut self, link: GroupLink) -> Result<GroupId> {
        let GroupLink {
            group_id, issuer, ..
        } = link;
        if self
            .get_listed_record(group_id)
            .is_ok_and(|record| !record.has_ended())
        {
            if self.get_stored_group(group_id)?.state != GroupState::Member {
                let value = (link.clone(), link.request_key);
                self.store
                    .put_row(FALLBACK_INVITE_URLS, &group_id, &value)?;
            }
            return self.join_group(group_id).map(|()| group_id);
        }
        self.validate_invitee(issuer)?;
        self.cancel_join_request(group_id)?;
        if self.groups.sent_requests.0.len() >= MAX_JOIN_REQUESTS {
            return Err(Error::LimitExceeded(format!(
                "this device has reached the limit of {MAX_JOIN_REQUESTS} unanswered requests to join"
            )));
        }
        let request = SentRequest::new(link, self.wall_clock_ms);
        self.groups.sent_requests.insert(&mut self.store, request)?;
        self.push_action(Action::Emit(Event::Group { group_id }));
        self.update_root_interest(issuer);
        self.seal_join_requests().map(|()| group_id)
    }

    /// Sends a request through the invite URL that accepted an invitation, if that invitation was withdrawn.
    pub(in crate::app) fn send_fallback_join_request(&mut self, group_id: GroupId) -> Result<()> {
        let state = self.get_stored_group(group_id)?.state;
        if matches!(state, GroupState::Invited | GroupState::Joining) {
            return Ok(());
        }
        let value = self.store.get_row(FALLBACK_INVITE_URLS, &group_id)?;
        let Some((mut link, request_key)) = value else {
            return Ok(());
        };
        link.request_key = request_key;
        self.store.delete_row(FALLBACK_INVITE_URLS, &group_id)?;
        if state == GroupState::Excluded
            && self.is_device_linked()
            && self.validate_invitee(link.issuer).is_ok()
            && self.groups.sent_requests.0.len() < MAX_JOIN_REQUESTS
        {
            self.request_invitation(link)?;
        }
        Ok(())
    }

    /// Forgets this device's request to join the group. Returns whether there was one.
    pub(in crate::app) fn cancel_join_request(&mut self, group_id: GroupId) -> Result<bool> {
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
    pub(in crate::app) fn seal_join_requests(&mut self) -> Result<()> {
        self.seal_requests(false)
    }

    /// If `is_overdue`, a request by card no longer waits for the issuer's root. Another admin may be
    /// the only one in reach, and opens it with the request key.
    pub(super) fn seal_requests(&mut self, is_overdue: bool) -> Result<()> {
        for sent in Vec::from_iter(self.groups.sent_requests.iter_unsealed().cloned()) {
            let GroupLink {
                group_id,
                issuer,
                token,
                request_key,
                ..
            } = sent.link;
            let devices = self.store.list_recipient_devices(&issuer)?;
            let attachment = self.encode_card_request(group_id)?;
            let needs_devices = !is_overdue || request_key.is_none() || attachment.is_empty();
            if devices.is_empty() && needs_devices || !self.is_device_linked() {
                continue;
            }
            let (nonce, name) = (
                sent.nonce.unwrap_or_else(|| self.rng.random()),
                self.get_profile(self.get_user_id())?.name,
            );
            let request = JoinRequest {
                group_id,
                token,
                nonce,
                name,
            };
            let proof = self.prove_authority(&request.compute_challenge())?;
            let keys = request_key
                .into_iter()
                .chain(devices.iter().map(|device| device.encryption_key));
            let admission = (self.get_stored_group(group_id)).map_or(0, |record| {
                record
                    .membership
                    .admission
                    .saturating_add(record.has_ended().into())
            });
            let envelope =
                request.seal(&proof, admission, &attachment, &issuer, keys, &mut self.rng);
            self.send_inbox_message(issuer, envelope.clone())?;
            self.restart_repetition_timer();
            let sent = SentRequest {
                nonce: Some(nonce),
                envelope: Some(envelope),
                ..sent
            };
            self.groups.sent_requests.insert(&mut self.store, sent)?;
            self.update_root_interest(issuer);
        }
        Ok(())
    }

    /// Ends the wait of the request that `refusal` answers. An invitation still overrides it.
    pub(in crate::app::invitations) fn receive_join_refusal(
        &mut self,
        refusal: JoinRefusal,
    ) -> Result<()> {
        let JoinRefusal {
            group_id,
            nonce,
            is_invite_url_invalid,
        } = refusal;
        let request = self.groups.sent_requests.0.get(&group_id);
        let Some(mut request) = request
            .filter(|request| request.nonce == Some(nonce))
            .cloned()
        else {
            return Ok(());
        };
        request.refusal = Some(if is_invite_url_invalid {
            RefusalReason::LinkInvalid
        } else {
            RefusalReason::Declined
        });
        self.push_action(Action::Emit(Event::Group { group_id }));
        self.groups.sent_requests.insert(&mut self.store, request)
    }
}

#[cfg(test)]
mod tests {
    use shardfeed_store::{Durability, Table, TableOwner};

    use super::*;

    #[test]
    fn request_of_release_0_2_is_kept_and_sent_again() {
        let mut store =
            Store::open_in_memory(&mut shardfeed_core::SeededRng::from_system()).unwrap();
        let (group_id, issuer) = (GroupId([1; 32]), UserId([2; 32]));
        let legacy = ((group_id, issuer, [3_u8; 16], "Tea"), true, 4_u64);
        let table = Table::<GroupId, _>::declare(
            "sent join requests/v1",
            Durability::Copied,
            TableOwner::User,
        );
        store.put_row(table, &group_id, &legacy).unwrap();
        for _ in 0..2 {
            let requests = SentRequests::load(&mut store).unwrap();
            assert_eq!(requests.get_view(group_id).unwrap().name, "Tea");
            assert_eq!(requests.get_creation_time(group_id), Some(4));
            assert!(requests.needs_root(issuer));
        }
    }
}
