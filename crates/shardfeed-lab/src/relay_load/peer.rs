//! A neighbour of the measured relay: a real link, session and router over a snapshot instead of a store.

use std::collections::BTreeMap;
use std::sync::Arc;

use shardfeed_core::replica::{Replica, TopicChange};
use shardfeed_core::{Hash, Instant, PeerKey, Secret, Subscription, Topic, UserId};
use shardfeed_sync::link::{
    EgressEvent, EgressScheduler, Link, LinkConfig, LinkEvent, Protocol, RelayChoice, Release,
};
use shardfeed_sync::router::{
    ChannelId, ChannelSpec, ClaimEvent, ClaimRequest, Router, RouterConfig, RouterEvent,
};
use shardfeed_sync::session::{Replicator, ReplicatorConfig, ReplicatorEvent, SessionId};
use shardfeed_sync::{LinkId, Role};

use super::snapshot::SnapshotReplica;
use crate::plan::{NodeIndex, derive_bytes, derive_rng};

const LINK: LinkId = LinkId(1);
const SESSION: SessionId = SessionId::Link(LINK);

/// What a peer keeps between two connections.
pub(super) struct PeerStorage<'a> {
    pub(super) replica: SnapshotReplica<'a>,
    pub(super) router_state: Option<Vec<u8>>,
}

pub(super) struct Peer<'a> {
    index: NodeIndex,
    pub(super) is_relay: bool,
    pub(super) storage: PeerStorage<'a>,
    links: EgressScheduler,
    pub(super) replicator: Replicator,
    /// A relay's router is left out, so the measured relay is the root.
    router: Option<Router>,
    channels: BTreeMap<Topic, ChannelId>,
    topics: BTreeMap<ChannelId, Topic>,
    /// When the session had its first topic to pull or in step, so that the relay had restored its table.
    pub(super) admitted_at: Option<Instant>,
}

impl<'a> Peer<'a> {
    pub(super) fn new(index: NodeIndex, is_relay: bool, storage: PeerStorage<'a>) -> Self {
        let local_key = PeerKey(derive_bytes(0, "peer key", &[index]));
        let session_config = ReplicatorConfig {
            local_key,
            is_relay,
        };
        let router_config = RouterConfig {
            local_key,
            is_relay,
            repair: Default::default(),
        };
        let session_rng = derive_rng(0, "replicator", &[index]);
        Self {
            index,
            is_relay,
            storage,
            links: EgressScheduler::new(Arc::default(), None),
            replicator: Replicator::new(session_config, Default::default(), session_rng),
            router: (!is_relay)
                .then(|| Router::new(router_config, derive_rng(0, "router", &[index]))),
            channels: BTreeMap::new(),
            topics: BTreeMap::new(),
            admitted_at: None,
        }
    }

    pub(super) fn follow_user(&mut self, subscription: Subscription) {
        let topic = subscription.topic;
        (self.replicator).subscribe(Instant::ZERO, subscription.clone(), None);
        if let Some(router) = &mut self.router {
            let channel = router.subscribe(Instant::ZERO, ChannelSpec::Public(subscription));
            self.channels.insert(topic, channel);
            self.topics.insert(channel, topic);
        }
    }

    /// Subscribes to a group that is in the same state on all of its members.
    pub(super) fn join_group(&mut self, topic: Topic, sync_key: Secret, control_key: Secret) {
        let now = Instant::ZERO;
        (self.replicator).subscribe(now, topic.into(), Some(sync_key.clone()));
        (self.replicator).set_service(now, control_key.clone(), Hash::default());
        if let Some(router) = &mut self.router {
            for key in [sync_key, control_key] {
                let channel = router.subscribe(now, ChannelSpec::Private(key));
                router.set_state(now, channel, Hash::default().into());
            }
        }
    }

    /// Starts the handshake. The measured relay dials the other relays.
    pub(super) fn connect(&mut self, now: Instant) -> anyhow::Result<()> {
        let config = LinkConfig {
            role: match self.is_relay {
                true => Role::Responder,
                false => Role::Initiator,
            },
            static_secret: Secret::from_bytes(derive_bytes(0, "link secret", &[self.index])),
            is_relay: self.is_relay,
            release: Release::CURRENT,
            expected_key: None,
            relay_choice: RelayChoice::Any,
            address_scope: Default::default(),
            return_policy: Default::default(),
            transport: self.links.get_config().clone(),
        };
        let mut rng = derive_rng(
            (now - Instant::ZERO).as_millis() as u64,
            "link",
            &[self.index],
        );
        (self.links).insert_link(LINK, Link::new(now, &config, &mut rng)?);
        Ok(())
    }

    pub(super) fn disconnect(mut self, now: Instant) -> PeerStorage<'a> {
        (self.replicator).close_session(now, &mut self.storage.replica, SESSION);
        self.storage.router_state =
            (self.router).and_then(|mut router| router.handle_link_down(now, LINK));
        self.storage
    }

    pub(super) fn is_synced(&self) -> bool {
        self.replicator.is_synced(SESSION)
    }

    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        let deadlines = [
            self.links.poll_timeout(),
            self.replicator.poll_timeout(),
            self.router.as_ref().and_then(Router::poll_timeout),
        ];
        deadlines.into_iter().flatten().min()
    }

    pub(super) fn handle_bytes(&mut self, now: Instant, bytes: &[u8]) -> anyhow::Result<()> {
        let Some(link) = self.links.get_link_mut(LINK) else {
            return Ok(());
        };
        link.handle_bytes(now, bytes)?;
        let PeerStorage {
            replica,
            router_state,
        } = &mut self.storage;
        while let Some(event) = link.poll_event() {
            match (event, &mut self.router) {
                (LinkEvent::Established(mut peer), router) => {
                    peer.is_pinned = true;
                    if let Some(router) = router {
                        router.handle_link_up(now, LINK, &peer, router_state.as_deref());
                    }
                    self.replicator.open_link_session(now, replica, LINK, &peer);
                }
                (LinkEvent::Message(Protocol::Session, message), _) => {
                    (self.replicator).handle_message(now, replica, SESSION, &message)?
                }
                (LinkEvent::Message(Protocol::Router, message), Some(router)) => {
                    router.handle_message(now, LINK, &message)?
                }
                (LinkEvent::Message(..), _) => {}
            }
        }
        Ok(())
    }

    /// Runs the timers, and returns the bytes for the relay.
    pub(super) fn run_step(&mut self, now: Instant) -> anyhow::Result<Vec<u8>> {
        let replica = &mut self.storage.replica;
        let changes =
            Vec::from_iter(
                replica
                    .imported
                    .drain(..)
                    .map(|(topic, origin)| TopicChange {
                        topic,
                        origin,
                        heads: Vec::new(),
                    }),
            );
        self.replicator.handle_timeout(now, replica);
        self.replicator.handle_commit(now, replica, &changes);
        if let Some(router) = &mut self.router {
            router.handle_timeout(now);
        }
        loop {
            self.queue_messages(now)?;
            if !self.dispatch_events(now)? {
                break;
            }
        }
        let mut output = Vec::new();
        while let Some(event) = self.links.poll_event(now) {
            match event {
                EgressEvent::Transmit(_, bytes) => output.extend(bytes),
                EgressEvent::Failed(_, error) => return Err(error.into()),
                EgressEvent::Turn(..) | EgressEvent::Stalled(..) => {}
            }
        }
        Ok(output)
    }

    fn queue_messages(&mut self, now: Instant) -> anyhow::Result<()> {
        let Some(link) =
            (self.links.get_link_mut(LINK)).filter(|link| link.get_peer_version().is_some())
        else {
            return Ok(());
        };
        while let Some((priority, message)) = self.replicator.poll_transmit(
            now,
            &mut self.storage.replica,
            SESSION,
            link.get_queued_bytes(shardfeed_sync::Priority::CatchUp) < 64 * 1024,
        ) {
            link.send_message(priority, Protocol::Session, message)?;
        }
        while let Some(router) = &mut self.router
            && router.poll_ready().is_some()
        {
            while let Some((priority, message)) = router.poll_transmit(LINK, true) {
                link.send_message(priority, Protocol::Router, message)?;
            }
        }
        link.set_heartbeat(!self.replicator.is_synced(SESSION));
        Ok(())
    }

    /// Passes fetch leases between the session and the router. Returns whether there was any event.
    fn dispatch_events(&mut self, now: Instant) -> anyhow::Result<bool> {
        let mut has_events = false;
        while let Some(event) = self.replicator.poll_event() {
            has_events = true;
            match (event, &mut self.router) {
                (ReplicatorEvent::SessionFailed { error, .. }, _) => return Err(error.into()),
                (
                    ReplicatorEvent::FetchLeaseRequested {
                        topic, byte_count, ..
                    },
                    Some(router),
                ) => {
                    self.admitted_at.get_or_insert(now);
                    let request = ClaimRequest {
                        claimant: SESSION.into(),
                        byte_count,
                        position: self.storage.replica.get_cursor().position,
                        user_id: UserId::default(),
                    };
                    router.request_claim(now, self.channels[&topic], request);
                }
                (ReplicatorEvent::FetchLeaseReleased { topic, .. }, Some(router)) => {
                    router.release_claim(now, self.channels[&topic], SESSION.into())
                }
                (ReplicatorEvent::TopicSynced { .. }, _) => _ = self.admitted_at.get_or_insert(now),
                _ => {}
            }
        }
        while let Some(event) = self.router.as_mut().and_then(Router::poll_event) {
            has_events = true;
            if let RouterEvent::Claim {
                channel,
                event: ClaimEvent::Answered { is_granted, .. },
            } = event
            {
                let topic = &self.topics[&channel];
                (self.replicator).handle_fetch_lease_answer(now, SESSION, topic, is_granted);
            }
        }
        Ok(has_events)
    }
}
