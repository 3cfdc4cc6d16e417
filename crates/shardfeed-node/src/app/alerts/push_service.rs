//! A mirror's side of Web Push: who is subscribed to which group, and which pushes are due.
//!
//! A step only notes which logs have grown. The host takes the due pushes and posts them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardfeed_core::replica::TopicChange;
use shardfeed_core::{DeviceId, GroupId, Instant, LogId, Topic, UserId};
use shardfeed_store::{LogKind, Store};

use super::PushSubscription;
use crate::{App, Result};

shardfeed_store::define_tables! {
    const SUBSCRIBERS: Table<(UserId, DeviceId), Subscriber> =
        ("volatile/push subscribers", Salvaged, User);
}

/// The push services of Chrome, Firefox, Safari and Edge. `*` stands for one label.
pub const KNOWN_PUSH_ORIGINS: [&str; 4] = [
    "https://fcm.googleapis.com",
    "https://updates.push.services.mozilla.com",
    "https://web.push.apple.com",
    "https://*.notify.windows.com",
];
/// A device gets at most one push in this time. Later messages share one at its end.
const MERGE_INTERVAL: Duration = Duration::from_secs(60);
const MAX_DEVICE_COUNT: usize = 20_000;
const MAX_USER_DEVICE_COUNT: usize = 8;
const MAX_DEVICE_GROUP_COUNT: usize = 512;
/// The most pairs of a device and a group.
const MAX_REGISTRATION_COUNT: usize = 1_000_000;
/// The number of groups that one call examines.
const SLICE_GROUP_COUNT: usize = 64;
/// A push is dropped after this many failures in a row.
const MAX_FAILURE_COUNT: u8 = 5;

type SubscriberId = (UserId, DeviceId);

#[derive(Serialize, Deserialize)]
struct Subscriber {
    subscription: PushSubscription,
    group_ids: BTreeSet<GroupId>,
    #[serde(skip)]
    next_push_at: Option<Instant>,
    #[serde(skip)]
    failure_count: u8,
}

/// A push that the host must post, with an empty body. Its endpoint is at an allowed origin.
#[derive(Debug, Clone)]
pub struct PushRequest {
    /// The target and the key that signs the request.
    pub subscription: PushSubscription,
    subscriber_id: SubscriberId,
}

#[derive(Default)]
pub(in crate::app) struct PushService {
    subscribers: BTreeMap<SubscriberId, Subscriber>,
    registrations: BTreeSet<(GroupId, SubscriberId)>,
    /// The logs that have grown in each group with a subscriber, with their sequences before that.
    changed_logs: BTreeMap<GroupId, BTreeMap<LogId, u64>>,
    /// Its keys, in the order of their first change.
    changed_group_ids: VecDeque<GroupId>,
    /// Each subscriber is here at most once.
    queue: BTreeSet<(Instant, SubscriberId)>,
    queued_ids: BTreeSet<SubscriberId>,
}

fn is_allowed(subscription: &PushSubscription, allowed_origins: &[String]) -> bool {
    let matches_pattern = |origin: &str, pattern: &str| match pattern.split_once('*') {
        Some((prefix, suffix)) => (origin.strip_prefix(prefix))
            .and_then(|rest| rest.strip_suffix(suffix))
            .is_some_and(|label| !label.is_empty() && !label.contains(['.', ':'])),
        None => origin == pattern,
    };
    subscription.decode_keys().is_some()
        && subscription.parse_origin().is_some_and(|origin| {
            (allowed_origins.iter()).any(|pattern| matches_pattern(origin, pattern))
        })
}

impl PushService {
    /// Drops the groups for which `is_hosted` is false, and the subscriptions that are no longer allowed.
    pub(in crate::app) fn load(
        store: &mut Store,
        allowed_origins: &[String],
        is_hosted: impl Fn(GroupId) -> bool,
    ) -> Result<Self> {
        let mut service = Self::default();
        for (id, mut subscriber) in store.list_rows(SUBSCRIBERS)? {
            subscriber.group_ids.retain(|group_id| is_hosted(*group_id));
            if !subscriber.group_ids.is_empty()
                && is_allowed(&subscriber.subscription, allowed_origins)
            {
                let group_ids = subscriber.group_ids.iter();
                (service.registrations).extend(group_ids.map(|group_id| (*group_id, id)));
                service.subscribers.insert(id, subscriber);
            } else if !store.is_disk_nearly_full() {
                store.delete_row(SUBSCRIBERS, &id)?;
            }
        }
        Ok(service)
    }

    /// Registers the device for the group, or cancels that if `subscription` is `None` or not at one
    /// of `allowed_origins`. Returns whether it is registered.
    pub(in crate::app) fn set_registration(
        &mut self,
        store: &mut Store,
        allowed_origins: &[String],
        (id, group_id): (SubscriberId, GroupId),
        subscription: Option<&PushSubscription>,
    ) -> Result<bool> {
        let Some(subscription) = subscription.filter(|given| is_allowed(given, allowed_origins))
        else {
            return self
                .remove_registration(store, id, group_id)
                .map(|()| false);
        };
        let is_new = !self.registrations.contains(&(group_id, id));
        if is_new && !self.has_capacity(id) {
            return Ok(false);
        }
        let subscriber = self.subscribers.entry(id).or_insert_with(|| Subscriber {
            subscription: subscription.clone(),
            group_ids: BTreeSet::new(),
            next_push_at: None,
            failure_count: 0,
        });
        if is_new || subscriber.subscription != *subscription {
            subscriber.subscription = subscription.clone();
            subscriber.group_ids.insert(group_id);
            self.registrations.insert((group_id, id));
            store.put_row(SUBSCRIBERS, &id, subscriber)?;
        }
        Ok(true)
    }

    fn has_capacity(&self, id: SubscriberId) -> bool {
        let user_devices = (id.0, DeviceId([0; 32]))..=(id.0, DeviceId([u8::MAX; 32]));
        self.registrations.len() < MAX_REGISTRATION_COUNT
            && match self.subscribers.get(&id) {
                Some(subscriber) => subscriber.group_ids.len() < MAX_DEVICE_GROUP_COUNT,
                None => {
                    self.subscribers.len() < MAX_DEVICE_COUNT
                        && self.subscribers.range(user_devices).count() < MAX_USER_DEVICE_COUNT
                }
            }
    }

    fn remove_registration(
        &mut self,
        store: &mut Store,
        id: SubscriberId,
        group_id: GroupId,
    ) -> Result<()> {
        if self.registrations.remove(&(group_id, id))
            && let Some(subscriber) = self.subscribers.get_mut(&id)
        {
            subscriber.group_ids.remove(&group_id);
            if subscriber.group_ids.is_empty() {
                self.subscribers.remove(&id);
                store.delete_row(SUBSCRIBERS, &id)?;
            } else {
                store.put_row(SUBSCRIBERS, &id, subscriber)?;
            }
        }
        Ok(())
    }

    fn iter_subscribers(&self, group_id: GroupId) -> impl Iterator<Item = SubscriberId> {
        (self
            .registrations
            .range((group_id, (UserId([0; 32]), DeviceId([0; 32])))..))
        .take_while(move |(id, _)| *id == group_id)
        .map(|(_, id)| *id)
    }

    pub(in crate::app) fn record_changes(&mut self, changes: &[TopicChange]) {
        for change in changes {
            if let Topic::Group(group_id) = change.topic
                && self.iter_subscribers(group_id).next().is_some()
            {
                let sequences = self.changed_logs.entry(group_id).or_insert_with(|| {
                    self.changed_group_ids.push_back(group_id);
                    BTreeMap::new()
                });
                for change in &change.heads {
                    (sequences.entry(change.head.log_id))
                        .or_insert(change.previous_sequence.unwrap_or(0));
                }
            }
        }
    }

    /// Removes one changed group, and returns it with the authors of its new messages.
    fn take_new_authors(&mut self, store: &Store) -> Result<Option<(GroupId, BTreeSet<UserId>)>> {
        let Some(group_id) = self.changed_group_ids.pop_front() else {
            return Ok(None);
        };
        let mut authors = BTreeSet::new();
        for (log_id, previous_sequence) in self.changed_logs.remove(&group_id).unwrap_or_default() {
            // That sequence skips tombstones and annotations.
            if let Some(log) = store.get_log(&Topic::Group(group_id), &log_id)?
                && log.kind == LogKind::Group
                && store.find_sequence_through(&log, None)? > previous_sequence
            {
                authors.insert(log.author);
            }
        }
        Ok(Some((group_id, authors)))
    }

    fn enqueue_push(&mut self, now: Instant, id: SubscriberId) {
        if let Some(subscriber) = self.subscribers.get(&id)
            && self.queued_ids.insert(id)
        {
            let due_at = subscriber.next_push_at.map_or(now, |time| time.max(now));
            self.queue.insert((due_at, id));
        }
    }

    fn pop_due_push(&mut self, now: Instant) -> Option<PushRequest> {
        loop {
            let (_, id) = *self.queue.first().filter(|(due_at, _)| *due_at <= now)?;
            self.queue.pop_first();
            self.queued_ids.remove(&id);
            if let Some(subscriber) = self.subscribers.get_mut(&id) {
                subscriber.next_push_at = Some(now + MERGE_INTERVAL);
                return Some(PushRequest {
                    subscription: subscriber.subscription.clone(),
                    subscriber_id: id,
                });
            }
        }
    }

    fn remove_subscriber(&mut self, store: &mut Store, id: SubscriberId) -> Result<()> {
        let group_ids = self
            .subscribers
            .get(&id)
            .map(|subscriber| subscriber.group_ids.clone());
        (group_ids.into_iter().flatten())
            .try_for_each(|group_id| self.remove_registration(store, id, group_id))
    }
}

impl App {
    /// Returns up to `limit` pushes that are due. The host reports each result with [`Self::finish_push`].
    pub fn take_due_pushes(&mut self, limit: usize) -> Result<Vec<PushRequest>> {
        if self.store.is_disk_full() {
            return Ok(Vec::new());
        }
        for _ in 0..SLICE_GROUP_COUNT {
            let Some((group_id, authors)) = self.push_service.take_new_authors(&self.store)? else {
                break;
            };
            if authors.is_empty() || !self.groups.registry.contains(&group_id) {
                continue;
            }
            let history = self.load_membership_history(group_id)?;
            let members = history.roster.iter_members();
            let member_ids = BTreeSet::from_iter(members.map(|(membership, _)| membership.user_id));
            for id in Vec::from_iter(self.push_service.iter_subscribers(group_id)) {
                if !member_ids.contains(&id.0) {
                    (self.push_service).remove_registration(&mut self.store, id, group_id)?;
                } else if (authors.iter())
                    .any(|author| *author != id.0 && member_ids.contains(author))
                {
                    self.push_service.enqueue_push(self.now, id);
                }
            }
        }
        let mut requests = Vec::new();
        while requests.len() < limit
            && let Some(request) = self.push_service.pop_due_push(self.now)
        {
            let id = request.subscriber_id;
            match self.is_device_removed(&id.0, &id.1)? {
                true => self.push_service.remove_subscriber(&mut self.store, id)?,
                false => requests.push(request),
            }
        }
        Ok(requests)
    }

    /// Records the push service's HTTP status, or `None` if it did not answer. An expired
    /// subscription is deleted, and a temporary failure is retried.
    pub fn finish_push(&mut self, request: &PushRequest, status: Option<u16>) -> Result<()> {
        let (id, service) = (request.subscriber_id, &mut self.push_service);
        let subscriber = service.subscribers.get_mut(&id);
        let Some(subscriber) =
            subscriber.filter(|known| known.subscription == request.subscription)
        else {
            return Ok(());
        };
        match status {
            Some(404 | 410) => service.remove_subscriber(&mut self.store, id)?,
            None | Some(429 | 500..) if subscriber.failure_count + 1 < MAX_FAILURE_COUNT => {
                subscriber.failure_count += 1;
                service.enqueue_push(self.now, id);
            }
            _ => subscriber.failure_count = 0,
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use shardfeed_core::SeededRng;

    use super::*;

    fn create_subscription(endpoint: &str) -> PushSubscription {
        PushSubscription {
            endpoint: endpoint.into(),
            private_key: "A".repeat(43),
            public_key: "A".repeat(87),
        }
    }

    #[test]
    fn only_the_listed_origins_are_allowed() {
        let origins = ["https://push.test", "https://*.regions.test"].map(String::from);
        let long_endpoint = format!("https://push.test/{}", "a".repeat(1024));
        for (endpoint, expected) in [
            ("https://push.test/a?b=c", true),
            ("https://east.regions.test/a", true),
            ("http://push.test/a", false),
            ("https://push.test:8443/a", false),
            ("https://push.test.other.test/a", false),
            ("https://push.test@other.test/a", false),
            ("https://other.test/https://push.test/", false),
            ("https://other.test#.regions.test/a", false),
            ("https://other.test?.regions.test/a", false),
            ("https://other\\.regions.test/a", false),
            ("https://other:1.regions.test/a", false),
            ("https://a.b.regions.test/a", false),
            ("https://push.test/a\r\nheader: value", false),
            (&long_endpoint, false),
        ] {
            let subscription = create_subscription(endpoint);
            assert_eq!(is_allowed(&subscription, &origins), expected, "{endpoint}");
        }
    }

    #[test]
    fn devices_per_user_and_groups_per_device_are_bounded() {
        let mut store = Store::open_in_memory(&mut SeededRng::seed_from_u64(1)).unwrap();
        let (mut service, origins) = (PushService::default(), ["https://push.test".to_owned()]);
        let subscription = create_subscription("https://push.test/a");
        let mut register = |device_index: u8, group_index: u16| {
            let mut group_id = GroupId([0; 32]);
            group_id.0[..2].copy_from_slice(&group_index.to_be_bytes());
            let key = ((UserId([1; 32]), DeviceId([device_index; 32])), group_id);
            (service.set_registration(&mut store, &origins, key, Some(&subscription))).unwrap()
        };
        assert_eq!(
            (0..20).filter(|index| register(*index, 0)).count(),
            MAX_USER_DEVICE_COUNT
        );
        assert_eq!(
            (0..600).filter(|index| register(0, *index)).count(),
            MAX_DEVICE_GROUP_COUNT
        );
    }
}
