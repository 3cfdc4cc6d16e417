//! A device's side of Web Push: its subscription, and which mirrors have it for which chats.
//!
//! Every request to a mirror states for each group whether the device wants a push, so a change
//! needs only another request.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use data_encoding::BASE64URL_NOPAD;
use serde::{Deserialize, Serialize};
use shardfeed_core::codec::encode_value;
use shardfeed_core::crypto::compute_hash;
use shardfeed_core::{GroupId, Hash, UserId};
use shardfeed_store::Store;

use crate::app::{Action, Timer};
use crate::{App, Error, Event, Result};

shardfeed_store::define_tables! {
    const OWN_SUBSCRIPTION: Table<(), PushSubscription> = ("push subscription/v1", Copied, User);
    /// Maps a group and a mirror to the hash of the subscription that the mirror was last given,
    /// and whether it accepted.
    const MIRROR_ANSWERS: Table<(GroupId, UserId), (Hash, bool)> =
        ("volatile/push registrations", Salvaged, User);
}

const MAX_ENDPOINT_BYTES: usize = 1024;
const PRIVATE_KEY_BYTES: usize = 32;
const PUBLIC_KEY_BYTES: usize = 65;
/// Changes within this time share one comparison.
const UPDATE_DELAY: Duration = Duration::from_secs(1);

/// Where a device receives Web Push (RFC 8030). The device creates the VAPID key (RFC 8292), so that
/// each of its mirrors can use the one subscription.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PushSubscription {
    /// The URL at the push service, of at most 1,024 bytes.
    pub endpoint: String,
    /// The P-256 scalar of the VAPID key, as unpadded base64url.
    pub private_key: String,
    /// Its uncompressed point, likewise.
    pub public_key: String,
}

impl std::fmt::Debug for PushSubscription {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("PushSubscription(..)")
    }
}

impl PushSubscription {
    /// Returns the scheme, host and port of `endpoint`, unless it is too long or they have other characters.
    pub fn parse_origin(&self) -> Option<&str> {
        let (scheme, rest) = self.endpoint.split_once("://")?;
        let (authority, path) = rest.split_once('/')?;
        let is_host_byte = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'.' | b'-' | b':');
        let is_valid = self.endpoint.len() <= MAX_ENDPOINT_BYTES
            && matches!(scheme, "http" | "https")
            && !authority.is_empty()
            && authority.bytes().all(is_host_byte)
            && path.bytes().all(|byte| byte.is_ascii_graphic());
        is_valid.then(|| &self.endpoint[..self.endpoint.len() - path.len() - 1])
    }

    /// Returns the private and the public key, if they have the lengths of P-256.
    pub fn decode_keys(&self) -> Option<([u8; PRIVATE_KEY_BYTES], [u8; PUBLIC_KEY_BYTES])> {
        let decode = |key: &str| BASE64URL_NOPAD.decode(key.as_bytes()).ok();
        let private_key = decode(&self.private_key)?.try_into().ok()?;
        Some((private_key, decode(&self.public_key)?.try_into().ok()?))
    }

    fn compute_id(&self) -> Hash {
        compute_hash("shardfeed v1 push subscription", &[&encode_value(self)])
    }
}

/// Whether this device is woken by Web Push.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, utoipa::ToSchema)]
pub struct PushStatus {
    /// The subscription's URL, or null if push is off.
    pub endpoint: Option<String>,
    /// The number of unmuted chats.
    pub chat_count: u64,
    /// How many of them have a mirror that has accepted the subscription.
    pub covered_chat_count: u64,
}

#[derive(Default)]
pub(in crate::app) struct PushRegistration {
    subscription: Option<PushSubscription>,
    /// Whether a mirror may still hold a subscription.
    has_answers: bool,
    /// The subscription in the unanswered request for each group and mirror.
    requested_ids: BTreeMap<(GroupId, UserId), Hash>,
}

impl PushRegistration {
    pub(in crate::app) fn load(store: &Store) -> Result<Self> {
        Ok(Self {
            subscription: store.get_row(OWN_SUBSCRIPTION, &())?,
            has_answers: !store.list_rows(MIRROR_ANSWERS)?.is_empty(),
            requested_ids: BTreeMap::new(),
        })
    }

    pub(in crate::app) fn get_subscription(&self) -> Option<&PushSubscription> {
        self.subscription.as_ref()
    }

    /// Records that a request for `key` is sent, with the subscription if `wants_push`.
    fn record_request(
        &mut self,
        store: &mut Store,
        key: (GroupId, UserId),
        wants_push: bool,
    ) -> Result<()> {
        let Some(subscription) = self.subscription.as_ref().filter(|_| wants_push) else {
            self.requested_ids.remove(&key);
            return Ok(());
        };
        self.requested_ids.insert(key, subscription.compute_id());
        // The mirror must be told of a cancellation even if its answer is lost.
        if !store.has_row(MIRROR_ANSWERS, &key)? && !store.is_disk_full() {
            store.put_row(MIRROR_ANSWERS, &key, &(Hash::default(), false))?;
        }
        self.has_answers = true;
        Ok(())
    }

    pub(in crate::app) fn record_answer(
        &mut self,
        store: &mut Store,
        key: (GroupId, UserId),
        is_accepted: bool,
    ) -> Result<()> {
        let answer = self.requested_ids.remove(&key).map(|id| (id, is_accepted));
        if self.has_answers && store.get_row(MIRROR_ANSWERS, &key)? != answer {
            match answer {
                Some(answer) => store.put_row(MIRROR_ANSWERS, &key, &answer)?,
                None => _ = store.delete_row(MIRROR_ANSWERS, &key)?,
            }
        }
        Ok(())
    }
}

impl App {
    /// Asks the mirrors of this user's unmuted chats to post to `subscription` when another user
    /// writes there. `None` cancels that. It applies to this device only.
    pub fn set_push_subscription(&mut self, subscription: Option<PushSubscription>) -> Result<()> {
        match &subscription {
            Some(subscription) if subscription.parse_origin().is_none() => {
                return Err(Error::InvalidArgument(format!(
                    "endpoint must be an HTTP or HTTPS URL with a path, of at most {MAX_ENDPOINT_BYTES} bytes"
                )));
            }
            Some(subscription) if subscription.decode_keys().is_none() => {
                return Err(Error::InvalidArgument(format!(
                    "private_key and public_key must be {PRIVATE_KEY_BYTES} and {PUBLIC_KEY_BYTES} bytes in unpadded base64url"
                )));
            }
            Some(subscription) => self.store.put_row(OWN_SUBSCRIPTION, &(), subscription)?,
            None => _ = self.store.delete_row(OWN_SUBSCRIPTION, &())?,
        }
        self.push_registration.subscription = subscription;
        self.push_action(Action::Emit(Event::Alerts));
        self.update_push_registration()
    }

    /// Returns whether push is on, and for how many chats it works.
    pub fn get_push_status(&self) -> Result<PushStatus> {
        let Some(subscription) = self.push_registration.get_subscription() else {
            return Ok(PushStatus::default());
        };
        let accepted = (subscription.compute_id(), true);
        let (mut chat_ids, mut covered_ids) = (BTreeSet::new(), BTreeSet::new());
        for group_id in self.list_active_group_ids() {
            if self.wants_push(group_id)? {
                chat_ids.insert(self.get_chat_id(group_id));
                let answers = self.store.list_prefixed_rows(MIRROR_ANSWERS, &group_id)?;
                if answers.iter().any(|(_, answer)| *answer == accepted) {
                    covered_ids.insert(self.get_chat_id(group_id));
                }
            }
        }
        Ok(PushStatus {
            endpoint: Some(subscription.endpoint.clone()),
            chat_count: chat_ids.len() as u64,
            covered_chat_count: covered_ids.len() as u64,
        })
    }

    fn wants_push(&self, group_id: GroupId) -> Result<bool> {
        Ok(self.push_registration.subscription.is_some()
            && self.is_reader(group_id)
            && !self.is_own_devices_group(group_id)
            && !self.get_details(group_id)?.is_deleted
            && !self.is_partner_blocked(group_id)?
            && !self.load_chat_settings(group_id)?.is_muted)
    }

    /// Returns whether the request about the group, which is being built, asks for pushes.
    pub(in crate::app) fn start_push_request(
        &mut self,
        group_id: GroupId,
        mirror_id: UserId,
    ) -> Result<bool> {
        let wants_push = self.wants_push(group_id)?;
        (self.push_registration).record_request(
            &mut self.store,
            (group_id, mirror_id),
            wants_push,
        )?;
        Ok(wants_push)
    }

    pub(in crate::app) fn schedule_push_registration(&mut self) {
        let registration = &self.push_registration;
        if (registration.subscription.is_some() || registration.has_answers)
            && !self.has_timer(Timer::PushRegistration)
        {
            self.set_timer(Timer::PushRegistration, UPDATE_DELAY);
        }
    }

    /// Asks each mirror again whose last answer is not for what this device wants now.
    pub(in crate::app) fn update_push_registration(&mut self) -> Result<()> {
        if self.store.is_disk_full() {
            return Ok(());
        }
        let subscription_id =
            (self.push_registration.get_subscription()).map(PushSubscription::compute_id);
        let mut answers = BTreeMap::from_iter(self.store.list_rows(MIRROR_ANSWERS)?);
        for group_id in self.list_active_group_ids() {
            if !self.is_reader(group_id) {
                continue;
            }
            let wants_push = self.wants_push(group_id)?;
            for mirror_id in self.list_mirror_ids(group_id)?.to_vec() {
                let answered_id = answers.remove(&(group_id, mirror_id)).map(|(id, _)| id);
                if answered_id != subscription_id.filter(|_| wants_push) {
                    self.repeat_mirror_request(group_id, mirror_id);
                }
            }
        }
        // A mirror drops the registration itself when either membership has ended.
        for key in answers.keys() {
            self.store.delete_row(MIRROR_ANSWERS, key)?;
        }
        Ok(())
    }
}
