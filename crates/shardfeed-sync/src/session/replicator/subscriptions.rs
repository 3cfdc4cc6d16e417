//! Changes to the topics and services that a node replicates.

use std::collections::BTreeSet;
use std::sync::Arc;

use shardfeed_core::{Hash, Instant, Secret, Subscription, Topic};

use super::Replicator;
use crate::LinkId;
use crate::session::negotiate::Binding;
use crate::session::node::{LocalService, LocalTopic, NodeState, ServiceId};
use crate::session::service::MAX_BUSY_DURATION;
use crate::session::state::{Session, SessionKind};
use crate::session::{ReplicatorEvent, SessionId};

impl Replicator {
    /// Replicates `subscription`, replacing an earlier one of the same topic. A private topic is
    /// shared only with neighbours that prove possession of `key`; transfers under a replaced key
    /// stop at once.
    pub fn subscribe(&mut self, now: Instant, subscription: Subscription, key: Option<Secret>) {
        let local = LocalTopic {
            subscription: Arc::new(subscription),
            key,
            includes_relays: true,
        };
        self.insert_topic(now, local);
    }

    /// Like [`Self::subscribe`] for a public topic, but on no link to this device's relays.
    pub fn subscribe_with_neighbours(&mut self, now: Instant, subscription: Subscription) {
        let local = LocalTopic {
            subscription: Arc::new(subscription),
            key: None,
            includes_relays: false,
        };
        self.insert_topic(now, local);
    }

    fn insert_topic(&mut self, now: Instant, local: LocalTopic) {
        let topic = local.subscription.topic;
        if self.node.topics.get(&topic) == Some(&local) {
            return;
        }
        self.unsubscribe(now, &topic);
        if let Some(key) = &local.key {
            self.add_key(key, Binding::Topic(local.subscription.clone()));
        }
        self.node.topics.insert(topic, local);
        for link in self.list_links(&topic) {
            let shared = self.sessions[&SessionId::Link(link)].find_topic(&self.node, &topic);
            let is_shared =
                shared.is_some_and(|shared| self.node.is_covered_by(&shared.subscription));
            self.node.events.push_back(ReplicatorEvent::Shared {
                link,
                topic,
                is_shared,
            });
        }
    }

    /// Stops replicating `topic` on links. The caller closes the topic's circuits.
    pub fn unsubscribe(&mut self, now: Instant, topic: &Topic) {
        self.node.now = now;
        if !self.node.is_implicit_topic(topic) {
            self.update_links(|session, node, link| {
                session.is_table_stale |= session.kind != SessionKind::Downlink;
                if let Some(slot) = node.index.find_slot(topic, link) {
                    session.close_slot(node, slot);
                }
            });
        }
        self.node.response_cache.remove_topic(topic);
        self.node.excerpted_topics.remove(topic);
        self.node.urgent_topics.remove(topic);
        if let Some(LocalTopic {
            subscription,
            key: Some(key),
            ..
        }) = self.node.topics.remove(topic)
        {
            self.remove_key(&key, &Binding::Topic(subscription));
        }
    }

    /// Makes a relay answer pulls of the subscribed `topic` at interactive priority, while a user waits for a join.
    pub fn set_urgent(&mut self, topic: Topic, is_urgent: bool) {
        match is_urgent {
            true => self.node.urgent_topics.insert(topic),
            false => self.node.urgent_topics.remove(&topic),
        };
    }

    /// Lists the topics that have a slot on any link.
    pub fn list_shared_topics(&self) -> BTreeSet<Topic> {
        self.node.index.list_topics()
    }

    /// Advertises `topic` again. Each peer that holds all of it causes a
    /// [`ReplicatorEvent::PeerStored`].
    pub fn advertise_topic(&mut self, topic: Topic) {
        for (id, target) in self.list_sessions(topic) {
            if let Some(session) = self.sessions.get_mut(&id)
                && session.kind != SessionKind::Circuit
                && !session.opening.is_awaiting_hello()
            {
                session.advertisements.queue_topic(target, false);
                self.ready.insert(id);
            }
        }
    }

    /// Sets the digest that is compared with each neighbour that also holds `key`.
    pub fn set_service(&mut self, now: Instant, key: Secret, digest: Hash) {
        self.node.now = now;
        let id = compute_service_id(&key);
        let service = LocalService {
            key: key.clone(),
            digest,
            busy_until: self.node.services.get(&id).and_then(|old| old.busy_until),
        };
        match self.node.services.insert(id, service) {
            Some(previous) if previous.digest == digest => {}
            Some(_) => {
                let tag = Binding::Service(id).compute_tag(&key, &self.node.config.local_key.0);
                self.update_links(|session, node, _| {
                    if session.kind != SessionKind::Downlink || session.table.contains_tag(&tag) {
                        session.handle_local_service_change(node, id);
                    }
                })
            }
            None => self.add_key(&key, Binding::Service(id)),
        }
    }

    /// Says that a circuit of the service with this `key` has opened, or that one has ended.
    pub fn set_service_busy(&mut self, now: Instant, key: &Secret, is_busy: bool) {
        self.node.now = now;
        let id = compute_service_id(key);
        let is_relay = self.node.config.is_relay;
        let Some(service) = self.node.services.get_mut(&id).filter(|_| !is_relay) else {
            return;
        };
        service.busy_until = is_busy.then_some(now + MAX_BUSY_DURATION);
        self.node.await_opening_groups();
        if !is_busy {
            self.update_links(|session, node, _| session.resume_service_comparison(node, id));
        }
    }

    /// Stops comparing the service with this `key`.
    pub fn remove_service(&mut self, now: Instant, key: &Secret) {
        self.node.now = now;
        let id = compute_service_id(key);
        self.node.services.remove(&id);
        self.remove_key(key, &Binding::Service(id));
        self.update_links(|session, node, _| {
            session.is_table_stale |= session.kind != SessionKind::Downlink;
            if let Some(slot) = session.find_service_slot(&id) {
                session.close_slot(node, slot);
            }
        });
    }

    /// A device's session is refreshed only if it has offered the key's tag.
    fn add_key(&mut self, key: &Secret, binding: Binding) {
        let tag = binding.compute_tag(key, &self.node.config.local_key.0);
        if self.node.config.is_relay {
            self.node.relay_tags.insert(tag, (key.clone(), binding));
        }
        self.update_links(|session, _, _| {
            session.is_table_stale |=
                session.kind != SessionKind::Downlink || session.table.contains_tag(&tag);
        });
    }

    fn remove_key(&mut self, key: &Secret, binding: &Binding) {
        self.node
            .relay_tags
            .remove(&binding.compute_tag(key, &self.node.config.local_key.0));
    }

    fn update_links(&mut self, mut update: impl FnMut(&mut Session, &mut NodeState, LinkId)) {
        for (id, session) in &mut self.sessions {
            let SessionId::Link(link) = *id else { break };
            update(session, &mut self.node, link);
            if session.is_table_stale || session.outbox.get_queued_bytes() > 0 {
                self.ready.insert(*id);
            }
        }
        self.apply_shared_changes();
    }
}

fn compute_service_id(key: &Secret) -> ServiceId {
    key.compute_mac("session service id", &[])
}
