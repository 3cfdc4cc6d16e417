//! Maps the application's subscriptions and services to the replicator and to router channels.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::RngExt;
use rayon::prelude::*;
use shardfeed_core::replica::{HeadChange, Origin, Replica, ReplicaError, TopicChange};
use shardfeed_core::{Hash, Instant, Secret, Selection, Subscription, Topic, UserId};
use shardfeed_store::LogKind;
use shardfeed_sync::router::{
    ChannelId, ChannelSpec, CloseReason, NamedChannel, compute_pseudonym, is_pseudonym,
};
use shardfeed_sync::session::count_purposes;
use shardfeed_sync::session::limits::MAX_TABLE_PURPOSES;
use shardfeed_sync::{CircuitId, LinkId};

use super::first_sync::DeferredJoins;
use super::pseudonyms::Pseudonyms;
use super::tunnels::Tunnels;
use super::urgency::ServiceUrgency;
use super::{Engine, Output, log_failure};
use crate::app::{Action, Service};

/// After a commit that changed this many heads in an unfinished transfer, the router gets the
/// fingerprint when the transfer ends, but no later than [`MAX_FINGERPRINT_DELAY`].
const MIN_DEFERRED_HEAD_COUNT: usize = 128;
const MAX_FINGERPRINT_DELAY: Duration = Duration::from_secs(1);
/// Once the fingerprints of served channels have read this many rows, the others wait for the next
/// step. A neighbour chooses the selections, and each one scans its topic.
const MAX_FINGERPRINT_ROWS: usize = 250_000;
/// With this many actions, as at a mirror's start, the names of channels are derived on all cores.
const MIN_PARALLEL_ACTION_COUNT: usize = 4_096;

/// What a channel carries.
#[derive(Debug, Clone, PartialEq)]
pub(super) enum Content {
    Topic(Subscription),
    Service(Service),
}

struct Channel {
    content: Content,
    key: Option<Secret>,
    reference_count: usize,
}

#[derive(Default)]
pub(super) struct Channels {
    by_id: BTreeMap<ChannelId, Channel>,
    by_topic: BTreeSet<(Topic, ChannelId)>,
    /// The application's subscriptions.
    pub(super) subscribed: BTreeMap<Topic, ChannelId>,
    /// The purposes that they name.
    purpose_count: usize,
    /// Public channels that this node serves to remote subscribers.
    served: BTreeMap<Subscription, ChannelId>,
    pub(super) pseudonyms: Pseudonyms,
    services: BTreeMap<Service, ChannelId>,
    /// Indexed by [`hash_service_key`]. A mirror has a service for each of its groups.
    services_by_key: BTreeMap<Hash, ChannelId>,
    /// The private channels of the actions that are being applied, by [`hash_service_key`].
    named_by_key: BTreeMap<Hash, NamedChannel>,
    pub(super) circuits: BTreeMap<CircuitId, ChannelId>,
    /// Service circuits that are owed a `CircuitInput::Writable`.
    pub(super) awaiting_writable: BTreeSet<CircuitId>,
    /// Served channels whose fingerprint the router has not been given yet.
    pub(super) unread_fingerprints: BTreeSet<ChannelId>,
    /// Channels whose topic is in a large transfer. Every commit of it would rehash all heads.
    deferred_fingerprints: BTreeMap<ChannelId, DeferredFingerprint>,
    pub(super) tunnels: Tunnels,
    pub(super) deferred_joins: DeferredJoins,
    pub(super) urgency: ServiceUrgency,
    /// The groups whose channel the last actions have moved to another epoch.
    rekeyed_topics: BTreeSet<Topic>,
    /// The topics that have no channel until this node has the key of a safe epoch.
    paused_topics: BTreeSet<Topic>,
    /// The public topics that no session has synced since the subscription, or since this node added an envelope.
    pub(super) unsynced_topics: BTreeSet<Topic>,
}

struct DeferredFingerprint {
    topic: Topic,
    source: LinkId,
    deadline: Instant,
}

impl Channels {
    /// Returns when [`Engine::read_pending_fingerprints`] next has work.
    pub(super) fn poll_timeout(&self, now: Instant) -> Option<Instant> {
        let deadlines = self
            .deferred_fingerprints
            .values()
            .map(|deferred| deferred.deadline);
        deadlines
            .chain(self.unread_fingerprints.first().map(|_| now))
            .min()
    }

    pub(super) fn is_circuit_open(&self, circuit: CircuitId) -> bool {
        self.circuits.contains_key(&circuit) || self.tunnels.contains_circuit(circuit)
    }

    pub(super) fn get_content(&self, channel: ChannelId) -> Option<&Content> {
        self.by_id.get(&channel).map(|channel| &channel.content)
    }

    pub(super) fn get_circuit_service(&self, circuit: CircuitId) -> Option<Service> {
        match self.get_content(*self.circuits.get(&circuit)?)? {
            Content::Service(service) => Some(*service),
            Content::Topic(_) => None,
        }
    }

    /// Lists the channels on which a subscriber can give a receipt for `topic`: the application's own, and
    /// those that this node serves to followers of all purposes.
    pub(super) fn list_receipt_channels(&self, topic: Topic) -> Vec<ChannelId> {
        let channels = (self.by_topic).range((topic, ChannelId(0))..=(topic, ChannelId(u64::MAX)));
        let is_suitable = |channel: &ChannelId| {
            self.subscribed.get(&topic) == Some(channel)
                || matches!(self.get_content(*channel), Some(Content::Topic(subscription))
                    if subscription.selection == Selection::AllPurposes)
        };
        Vec::from_iter(channels.map(|(_, channel)| *channel).filter(is_suitable))
    }

    pub(super) fn get_service_channel(&self, service: Service) -> Option<ChannelId> {
        self.services.get(&service).copied()
    }

    pub(super) fn find_service_channel(&self, key: &Secret) -> Option<ChannelId> {
        self.services_by_key.get(&hash_service_key(key)).copied()
    }

    fn release_purposes(&mut self, channel: Option<ChannelId>) {
        if let Some(Content::Topic(subscription)) =
            channel.and_then(|channel| self.get_content(channel))
        {
            self.purpose_count -= count_purposes(&subscription.selection);
        }
    }

    fn is_unchanged(&self, channel: ChannelId, content: &Content, key: Option<&Secret>) -> bool {
        let channel = &self.by_id[&channel];
        channel.content == *content && channel.key.as_ref() == key
    }
}

impl Engine {
    /// Returns the part of the public `topic` that this node replicates.
    pub(crate) fn find_public_subscription(&self, topic: &Topic) -> Option<Subscription> {
        match self
            .channels
            .subscribed
            .get(topic)
            .and_then(|channel| self.channels.get_content(*channel))
        {
            _ if !topic.is_public() => None,
            _ if self.app.config.is_relay => Some((*topic).into()),
            Some(Content::Topic(subscription)) => Some(subscription.clone()),
            _ => None,
        }
    }

    pub(super) fn apply_actions(&mut self) {
        let now = self.app.now;
        let actions = self.app.take_actions();
        self.channels.rekeyed_topics.clear();
        if actions.len() >= MIN_PARALLEL_ACTION_COUNT {
            self.channels.named_by_key = derive_channel_names(&actions);
        }
        for action in actions {
            match action {
                Action::Subscribe { subscription, .. }
                    if self.app.is_neighbour_topic(&subscription.topic) =>
                {
                    if self.channels.subscribed.contains_key(&subscription.topic) {
                        self.unsubscribe(subscription.topic, false);
                    }
                    self.replicator.subscribe_with_neighbours(now, subscription);
                }
                Action::Subscribe { subscription, key } => self.subscribe(subscription, key),
                Action::Unsubscribe(topic) => {
                    self.unsubscribe(topic, false);
                    if self.channels.paused_topics.remove(&topic) {
                        let result = self.app.store.save_topic_state(&topic, None);
                        log_failure("delete checkpoints", result);
                    }
                }
                Action::PauseSubscription(topic) => {
                    self.unsubscribe(topic, true);
                    self.channels.paused_topics.insert(topic);
                }
                Action::SetService {
                    service,
                    key,
                    digest,
                } => self.set_service(service, key, digest),
                Action::RetryRefused => self.replicator.retry_refused(now, &mut self.app.store),
                Action::RequestReceipt(topic) => self.renew_receipt(topic),
                Action::AnnounceRefusal(topic) => {
                    self.replicator
                        .recheck_refusal(now, &mut self.app.store, topic)
                }
                Action::RemoveService(service) => self.remove_service(service),
                Action::SendStartHints { is_for_relay } => self.send_start_hints(is_for_relay),
                Action::AddRelay(code) => self.add_community_relay(&code),
                Action::Community(action) => self.apply_community_action(action),
                Action::SendKeyringQueries => self.send_keyring_queries(),
                Action::ConnectMirror {
                    mirror_id,
                    key,
                    is_retry,
                } => self.connect_mirror(mirror_id, &key, is_retry),
                Action::PrioritizeTopic(topic) => self.start_first_sync(topic),
                Action::PrioritizeService(service) => {
                    if let Some(&channel) = self.channels.services.get(&service) {
                        self.set_service_prioritized(channel, true);
                    }
                }
                Action::SendCircuit { circuit, message } => {
                    if self.channels.circuits.contains_key(&circuit) {
                        self.router.send_circuit(now, circuit, &message);
                        self.channels.awaiting_writable.insert(circuit);
                    }
                }
                Action::CloseCircuit { circuit, failed } => self.close_circuit(
                    circuit,
                    if failed {
                        CloseReason::Failed
                    } else {
                        CloseReason::Finished
                    },
                ),
                Action::Emit(event) => self.outputs.push_back(Output::Event(event)),
            }
        }
        self.channels.named_by_key.clear();
    }

    pub(super) fn set_urgent(&mut self, channel: Option<ChannelId>, is_urgent: bool) {
        if let Some(channel) = channel {
            self.router.set_urgent(self.app.now, channel, is_urgent);
        }
    }

    /// Does nothing unless `channel` is that of a service whose digest the sessions compare.
    pub(super) fn set_service_busy(&mut self, channel: Option<ChannelId>, is_busy: bool) {
        if let Some(Channel {
            content: Content::Service(_),
            key: Some(key),
            ..
        }) = channel.and_then(|channel| self.channels.by_id.get(&channel))
        {
            self.replicator.set_service_busy(self.app.now, key, is_busy);
        }
    }

    pub(super) fn set_public_interest(&mut self, subscription: Subscription, is_active: bool) {
        if !is_active {
            self.channels.pseudonyms.remove_subscription(&subscription);
            let channel = self.channels.served.remove(&subscription);
            self.release_channel(channel);
        } else if is_pseudonym(&subscription.topic) {
            self.channels.pseudonyms.add_subscription(subscription);
        } else if !self.channels.served.contains_key(&subscription) {
            let channel = self.acquire_topic_channel(subscription.clone(), None);
            self.start_serving(subscription, channel);
        }
    }

    /// Serves `topic` on the channel of `pseudonymous`.
    pub(super) fn serve_pseudonym(&mut self, pseudonymous: Subscription, topic: Topic) {
        let subscription = Subscription {
            topic,
            selection: pseudonymous.selection.clone(),
        };
        let spec = ChannelSpec::Pseudonymous(subscription.clone());
        let channel = self.acquire_channel(spec, Content::Topic(subscription), None);
        self.channels.by_topic.insert((topic, channel));
        self.start_serving(pseudonymous, channel);
    }

    fn start_serving(&mut self, subscription: Subscription, channel: ChannelId) {
        self.channels.served.insert(subscription, channel);
        self.channels.unread_fingerprints.insert(channel);
        self.request_served_receipt(channel);
    }

    /// Stops serving the pseudonyms of `topic`, which this node now refuses, and resolves them again.
    pub(super) fn release_pseudonyms(&mut self, topic: Topic) {
        let pseudonym = compute_pseudonym(topic);
        let served = (self.channels.served.range(Subscription::from(pseudonym)..))
            .map(|(subscription, _)| subscription.clone())
            .take_while(|served| served.topic == pseudonym && is_pseudonym(&pseudonym));
        for subscription in Vec::from_iter(served) {
            self.set_public_interest(subscription.clone(), false);
            self.set_public_interest(subscription, true);
        }
    }

    /// Iterates over the topics that have a channel.
    pub(super) fn iter_channel_topics(&self) -> impl Iterator<Item = Topic> {
        self.channels.by_topic.iter().map(|(topic, _)| *topic)
    }

    /// Publishes local entries and gives the router the new fingerprints.
    pub(super) fn update_channels(&mut self, changes: &[TopicChange]) -> Result<(), ReplicaError> {
        let now = self.app.now;
        let mut changed_channels = BTreeMap::new();
        let mut publications = Vec::new();
        for change in changes {
            if let (Topic::Inbox(_), Origin::Local) = (change.topic, change.origin)
                && self.channels.subscribed.contains_key(&change.topic)
            {
                self.channels.unsynced_topics.insert(change.topic);
            }
            let channels = (self.channels.by_topic)
                .range((change.topic, ChannelId(0))..=(change.topic, ChannelId(u64::MAX)));
            for (_, channel) in channels {
                changed_channels.insert(*channel, change);
                if !self.is_rekey(change) {
                    publications.push((*channel, change));
                }
            }
        }
        for (channel, change) in publications {
            self.run_subscriber(channel, |subscribers, context, subscription| {
                subscribers.publish_change(context, channel, subscription, change)
            })
            .transpose()?;
        }
        for (channel, change) in changed_channels {
            if let Origin::Link(link) = change.origin
                && change.heads.len() >= MIN_DEFERRED_HEAD_COUNT
                && self.replicator.is_pulling(LinkId(link), &change.topic)
            {
                let deferred = DeferredFingerprint {
                    topic: change.topic,
                    source: LinkId(link),
                    deadline: now + MAX_FINGERPRINT_DELAY,
                };
                self.channels
                    .deferred_fingerprints
                    .entry(channel)
                    .or_insert(deferred);
            } else {
                self.read_fingerprint(channel);
            }
        }
        Ok(())
    }

    /// Whether `change` holds only the operations that come with a new epoch. Every subscriber of that
    /// epoch's channel gets them in the control session that brings it the key.
    fn is_rekey(&self, change: &TopicChange) -> bool {
        self.channels.rekeyed_topics.contains(&change.topic)
            && change.heads.iter().all(|HeadChange { head, .. }| {
                let log = self.app.store.get_log(&change.topic, &head.log_id);
                matches!(log, Ok(Some(log)) if log.kind == LogKind::Membership)
            })
    }

    fn subscribe(&mut self, mut subscription: Subscription, key: Option<Secret>) {
        let topic = subscription.topic;
        assert!(
            topic.is_public() || key.is_some(),
            "private topic {topic:?} needs a sync key"
        );
        let previous = self.channels.subscribed.get(&topic).copied();
        self.channels.release_purposes(previous);
        // Contacts, or concurrent follows on two devices, can exceed what a link's table takes.
        if self.channels.purpose_count + count_purposes(&subscription.selection)
            > MAX_TABLE_PURPOSES
        {
            subscription.selection = Selection::AllPurposes;
        }
        self.channels.purpose_count += count_purposes(&subscription.selection);
        if previous.is_some_and(|channel| {
            self.channels
                .is_unchanged(channel, &Content::Topic(subscription.clone()), key.as_ref())
        }) {
            return;
        }
        let was_paused = self.channels.paused_topics.remove(&topic);
        if let Topic::Group(group_id) = topic
            && (previous.is_some() || was_paused)
            && let Some(&control) = self.channels.services.get(&Service::GroupControl(group_id))
        {
            self.channels.rekeyed_topics.insert(topic);
            self.expedite_rekey(control);
        }
        self.remove_subscriber(topic, previous, true);
        self.release_channel(previous);
        self.replicator
            .subscribe(self.app.now, subscription.clone(), key.clone());
        let channel = self.acquire_topic_channel(subscription, key);
        self.channels.subscribed.insert(topic, channel);
        if self.channels.rekeyed_topics.contains(&topic) {
            self.router.suspend_claims(self.app.now, channel);
        }
        (self.channels.unsynced_topics).extend(topic.is_public().then_some(topic));
        self.read_fingerprint(channel);
        if matches!(topic, Topic::Group(group_id) if self.app.is_personal_group(group_id)) {
            self.subscribers.prioritize_group(channel);
        }
        if !topic.is_public() && self.replicator.is_refused(None, &topic) {
            self.router.set_partial(channel, true);
        }
    }

    fn unsubscribe(&mut self, topic: Topic, keep_checkpoints: bool) {
        self.replicator.unsubscribe(self.app.now, &topic);
        self.channels.unsynced_topics.remove(&topic);
        let channel = self.channels.subscribed.remove(&topic);
        self.channels.release_purposes(channel);
        self.remove_subscriber(topic, channel, keep_checkpoints);
        self.release_channel(channel);
    }

    fn remove_subscriber(&mut self, topic: Topic, channel: Option<ChannelId>, is_replaced: bool) {
        if let Some(channel) = channel {
            self.replicator.set_awaited(self.app.now, topic, false);
            self.run_subscribers(|subscribers, context| {
                subscribers.remove_channel(context, channel, is_replaced)
            });
        }
    }

    fn set_service(&mut self, service: Service, key: Secret, digest: Hash) {
        let content = Content::Service(service);
        let existing = self
            .channels
            .services
            .get(&service)
            .copied()
            .filter(|channel| self.channels.is_unchanged(*channel, &content, Some(&key)));
        let channel = existing.unwrap_or_else(|| {
            self.remove_service(service);
            self.acquire_channel(
                ChannelSpec::Private(key.clone()),
                content,
                Some(key.clone()),
            )
        });
        self.channels.services.insert(service, channel);
        self.channels
            .services_by_key
            .insert(hash_service_key(&key), channel);
        self.router.set_state(self.app.now, channel, digest.into());
        if let Service::GroupControl(group_id) = service {
            (self.router).set_applicant(self.app.now, channel, self.app.is_joining(group_id));
        }
        self.replicator.set_service(self.app.now, key, digest);
    }

    fn connect_mirror(&mut self, mirror_id: UserId, key: &Secret, is_retry: bool) {
        let (now, service) = (self.app.now, Service::Mirror(mirror_id));
        let channel = (self.channels.services.get(&service).copied()).unwrap_or_else(|| {
            self.acquire_channel(
                ChannelSpec::Private(key.clone()),
                Content::Service(service),
                None,
            )
        });
        self.channels.services.insert(service, channel);
        // A relay's user id is only its own claim, so every other retry follows the tree.
        let link = self.connections.find_relay_link(mirror_id);
        match link.filter(|_| !is_retry || self.app.rng.random()) {
            Some(link) => self.router.open_direct_circuit(now, link, channel),
            None => self
                .router
                .open_provider_circuit(now, channel, key, is_retry),
        }
    }

    fn remove_service(&mut self, service: Service) {
        let channel = self.channels.services.remove(&service);
        if let Some(key) = channel.and_then(|channel| self.channels.by_id[&channel].key.as_ref()) {
            self.replicator.remove_service(self.app.now, key);
            self.channels.services_by_key.remove(&hash_service_key(key));
        }
        self.release_channel(channel);
    }

    fn acquire_topic_channel(
        &mut self,
        subscription: Subscription,
        key: Option<Secret>,
    ) -> ChannelId {
        let topic = subscription.topic;
        let spec = key.clone().map_or_else(
            || ChannelSpec::Public(subscription.clone()),
            ChannelSpec::Private,
        );
        let channel = self.acquire_channel(spec, Content::Topic(subscription), key);
        self.channels.by_topic.insert((topic, channel));
        channel
    }

    pub(super) fn read_pending_fingerprints(&mut self) {
        let due_channels: Vec<_> = self
            .channels
            .deferred_fingerprints
            .extract_if(.., |_, deferred| {
                deferred.deadline <= self.app.now
                    || !self.replicator.is_pulling(deferred.source, &deferred.topic)
            })
            .collect();
        for (channel, _) in due_channels {
            self.read_fingerprint(channel);
        }
        let initial_row_count = self.app.store.get_read_row_count();
        while self
            .app
            .store
            .get_read_row_count()
            .wrapping_sub(initial_row_count)
            < MAX_FINGERPRINT_ROWS
            && let Some(channel) = self.channels.unread_fingerprints.pop_last()
        {
            self.read_fingerprint(channel);
        }
    }

    fn read_fingerprint(&mut self, channel: ChannelId) {
        let result = self.run_subscriber(channel, |subscribers, context, subscription| {
            let state = context.store.get_fingerprint(subscription)?.into();
            subscribers.set_state(context, channel, subscription, state)
        });
        log_failure("read a fingerprint", result.unwrap_or(Ok(())));
    }

    fn acquire_channel(
        &mut self,
        spec: ChannelSpec,
        content: Content,
        key: Option<Secret>,
    ) -> ChannelId {
        let named = key
            .as_ref()
            .and_then(|key| self.channels.named_by_key.remove(&hash_service_key(key)))
            .unwrap_or_else(|| spec.into());
        let channel = self.router.subscribe(self.app.now, named);
        tracing::trace!(channel = channel.0, ?content, "subscribed");
        self.channels
            .by_id
            .entry(channel)
            .or_insert(Channel {
                content,
                key,
                reference_count: 0,
            })
            .reference_count += 1;
        channel
    }

    /// Dropping the last reference closes the channel's circuits, so none outlives its epoch's key.
    fn release_channel(&mut self, channel: Option<ChannelId>) {
        let Some((id, channel)) =
            channel.and_then(|id| Some((id, self.channels.by_id.get_mut(&id)?)))
        else {
            return;
        };
        channel.reference_count -= 1;
        if channel.reference_count == 0 {
            // Only a reset drops the batches that the hops have queued, which would delay the next key.
            let reason = match (&channel.content, &channel.key) {
                (Content::Topic(_), Some(_)) => CloseReason::Failed,
                _ => CloseReason::Finished,
            };
            self.channels.urgency.remove_channel(id);
            for circuit in self.router.list_channel_circuits(id) {
                self.close_circuit(circuit, reason);
            }
            if let Some(Channel {
                content: Content::Topic(subscription),
                ..
            }) = self.channels.by_id.remove(&id)
            {
                self.channels.by_topic.remove(&(subscription.topic, id));
                self.channels.unread_fingerprints.remove(&id);
            }
        }
        self.router.unsubscribe(self.app.now, id);
    }
}

fn derive_channel_names(actions: &[Action]) -> BTreeMap<Hash, NamedChannel> {
    let keys = actions.par_iter().filter_map(|action| match action {
        Action::Subscribe { key, .. } => key.as_ref(),
        Action::SetService { key, .. } => Some(key),
        _ => None,
    });
    keys.map(|key| {
        (
            hash_service_key(key),
            ChannelSpec::Private(key.clone()).into(),
        )
    })
    .collect()
}

fn hash_service_key(key: &Secret) -> Hash {
    key.compute_mac("service channel index", &[])
}
