//! Sync sessions joined in memory on a simulated clock. The measured relay has a real store and
//! runs on the calling thread.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use nix::sys::time::TimeValLike;
use nix::time::ClockId;
use rayon::prelude::*;
use shardfeed_core::replica::{Replica, TopicChange};
use shardfeed_core::{Hash, Instant, PeerKey};
use shardfeed_store::Store;
use shardfeed_sync::session::{Replicator, ReplicatorConfig, ReplicatorEvent, SessionId};
use shardfeed_sync::{LinkId, LinkKind, Locality, PeerInfo, Role};

use super::snapshot::SnapshotReplica;
use crate::plan::{NodeIndex, derive_bytes, derive_rng};
use crate::scenario::LinkProfile;

const STEP_INTERVAL: Duration = Duration::from_millis(25);

/// One direction of a link.
struct LinkEnd {
    peer: NodeIndex,
    is_peer_relay: bool,
    profile: LinkProfile,
    /// When the last queued byte leaves.
    idle_at: Instant,
}

struct Message {
    sender: NodeIndex,
    receiver: NodeIndex,
    arrives_at: Instant,
    bytes: Vec<u8>,
}

/// One node's sessions. A link has the index of the peer as its id.
pub(super) struct Endpoint {
    index: NodeIndex,
    is_relay: bool,
    pub(super) replicator: Replicator,
    links: BTreeMap<NodeIndex, LinkEnd>,
    /// The peers whose link had no room for backlog in the last step.
    congested: BTreeSet<NodeIndex>,
    inbox: BTreeMap<Instant, Vec<Message>>,
    pub(super) sent_bytes: u64,
    /// The sum over all sent bytes of the time in seconds at which each was sent.
    pub(super) sent_byte_seconds: f64,
    pub(super) received_bytes: u64,
    pub(super) received_message_count: u64,
}

fn derive_key(node: NodeIndex) -> PeerKey {
    PeerKey(derive_bytes(0, "peer key", &[node]))
}

fn get_session(peer: NodeIndex) -> SessionId {
    SessionId::Link(LinkId(peer.into()))
}

impl Endpoint {
    pub(super) fn new(index: NodeIndex, is_relay: bool) -> Self {
        let config = ReplicatorConfig {
            local_key: derive_key(index),
            is_relay,
        };
        Self {
            index,
            is_relay,
            replicator: Replicator::new(
                config,
                Default::default(),
                derive_rng(0, "replicator", &[index]),
            ),
            links: BTreeMap::new(),
            congested: BTreeSet::new(),
            inbox: BTreeMap::new(),
            sent_bytes: 0,
            sent_byte_seconds: 0.0,
            received_bytes: 0,
            received_message_count: 0,
        }
    }

    pub(super) fn add_link(&mut self, peer: NodeIndex, is_peer_relay: bool, profile: LinkProfile) {
        let end = LinkEnd {
            peer,
            is_peer_relay,
            profile,
            idle_at: Instant::ZERO,
        };
        self.links.insert(peer, end);
    }

    fn open_sessions(&mut self, now: Instant, replica: &mut dyn Replica) {
        let time_ms = (now - Instant::ZERO).as_millis() as u64;
        for end in self.links.values() {
            let ends = [self.index.min(end.peer), self.index.max(end.peer)];
            let peer = PeerInfo {
                key: derive_key(end.peer),
                role: if self.index < end.peer {
                    Role::Initiator
                } else {
                    Role::Responder
                },
                handshake_hash: Hash(derive_bytes(time_ms, "handshake", &ends)),
                kind: LinkKind::from_roles(self.is_relay, end.is_peer_relay, true),
                locality: Locality::Local,
                is_relay: end.is_peer_relay,
                is_pinned: end.is_peer_relay,
                round_trip_time: Duration::from_secs_f64(end.profile.rtt_ms / 1e3),
            };
            self.replicator
                .open_link_session(now, replica, LinkId(end.peer.into()), &peer);
        }
    }

    fn close_sessions(&mut self, now: Instant, replica: &mut dyn Replica) {
        for peer in self.links.keys() {
            self.replicator
                .close_session(now, replica, get_session(*peer));
        }
    }

    fn is_synced(&self) -> bool {
        let mut sessions = self.links.keys().copied().map(get_session);
        self.inbox.is_empty() && sessions.all(|session| self.replicator.is_synced(session))
    }

    fn handle_input(&mut self, now: Instant, replica: &mut dyn Replica) -> anyhow::Result<()> {
        let arrived = self.inbox.extract_if(..=now, |_, _| true);
        for message in arrived.flat_map(|(_, messages)| messages) {
            self.received_bytes += message.bytes.len() as u64;
            self.received_message_count += 1;
            let session = get_session(message.sender);
            self.replicator
                .handle_message(now, replica, session, &message.bytes)?;
        }
        self.replicator.handle_timeout(now, replica);
        Ok(())
    }

    fn poll_output(
        &mut self,
        now: Instant,
        replica: &mut dyn Replica,
        changes: &[TopicChange],
    ) -> anyhow::Result<Vec<Message>> {
        if !changes.is_empty() {
            self.replicator.handle_commit(now, replica, changes);
        }
        let (mut messages, mut retried) = (Vec::new(), std::mem::take(&mut self.congested));
        while let Some(session @ SessionId::Link(link)) = self
            .replicator
            .poll_ready()
            .or_else(|| retried.pop_first().map(get_session))
            && let Some(end) = self.links.get_mut(&(link.0 as NodeIndex))
        {
            let has_capacity = |end: &LinkEnd| end.idle_at <= now + STEP_INTERVAL;
            while let Some((_, bytes)) =
                self.replicator
                    .poll_transmit(now, replica, session, has_capacity(end))
            {
                let bit_rate = end.profile.kbit_s.unwrap_or(f64::INFINITY) * 1e3;
                end.idle_at = end.idle_at.max(now)
                    + Duration::from_secs_f64(bytes.len() as f64 * 8.0 / bit_rate);
                self.sent_byte_seconds += bytes.len() as f64 * (now - Instant::ZERO).as_secs_f64();
                self.sent_bytes += bytes.len() as u64;
                messages.push(Message {
                    sender: self.index,
                    receiver: end.peer,
                    arrives_at: end.idle_at + Duration::from_secs_f64(end.profile.rtt_ms / 2e3),
                    bytes,
                });
            }
            if !has_capacity(end) {
                self.congested.insert(end.peer);
            }
        }
        while let Some(event) = self.replicator.poll_event() {
            // Without a router, no neighbour holds a claim.
            if let ReplicatorEvent::FetchLeaseRequested { session, topic, .. } = &event {
                self.replicator
                    .handle_fetch_lease_answer(now, *session, topic, true);
            }
            if let ReplicatorEvent::SessionFailed { error, .. } = event {
                return Err(error.into());
            }
        }
        Ok(messages)
    }
}

/// The measured relay and all nodes around it.
pub(super) struct Network<'a> {
    pub(super) relay: Endpoint,
    pub(super) store: Store,
    pub(super) peers: BTreeMap<NodeIndex, (Endpoint, SnapshotReplica<'a>)>,
    pub(super) now: Instant,
}

impl Network<'_> {
    /// Opens every session, runs until all are synced and closes them. Returns the processor time
    /// of the calling thread in the relay's steps.
    pub(super) fn run_until_synced(&mut self, timeout: Duration) -> anyhow::Result<Duration> {
        let (started_at, mut relay_time) = (self.now, Duration::ZERO);
        self.peers
            .par_iter_mut()
            .for_each(|(_, (peer, replica))| peer.open_sessions(started_at, replica));
        measure_thread_time(&mut relay_time, || {
            self.relay.open_sessions(started_at, &mut self.store)
        })?;
        while !(self.relay.is_synced() && self.peers.values().all(|(peer, _)| peer.is_synced())) {
            anyhow::ensure!(
                self.now - started_at < timeout,
                "sessions are not synced after {timeout:?}"
            );
            self.now = self.now + STEP_INTERVAL;
            let mut messages = measure_thread_time(&mut relay_time, || self.run_relay_step())??;
            messages.extend(self.run_peer_steps()?.into_iter().flatten());
            for message in messages {
                let peer = self.peers.get_mut(&message.receiver);
                let inbox = &mut peer.map_or(&mut self.relay, |(peer, _)| peer).inbox;
                inbox.entry(message.arrives_at).or_default().push(message);
            }
        }
        self.relay.close_sessions(self.now, &mut self.store);
        self.store.commit()?;
        self.peers
            .par_iter_mut()
            .for_each(|(_, (peer, replica))| peer.close_sessions(self.now, replica));
        Ok(relay_time)
    }

    /// Not inlined, so that a profile can separate the relay from the rest.
    #[inline(never)]
    fn run_relay_step(&mut self) -> anyhow::Result<Vec<Message>> {
        self.relay.handle_input(self.now, &mut self.store)?;
        let changes = self.store.commit()?;
        self.relay.poll_output(self.now, &mut self.store, &changes)
    }

    fn run_peer_steps(&mut self) -> anyhow::Result<Vec<Vec<Message>>> {
        let now = self.now;
        let outputs = self.peers.par_iter_mut().map(|(_, (peer, replica))| {
            peer.handle_input(now, replica)?;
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
            peer.poll_output(now, replica, &changes)
        });
        outputs.collect()
    }
}

fn measure_thread_time<T>(total: &mut Duration, operation: impl FnOnce() -> T) -> nix::Result<T> {
    let start = ClockId::CLOCK_THREAD_CPUTIME_ID.now()?;
    let result = operation();
    let elapsed = ClockId::CLOCK_THREAD_CPUTIME_ID.now()? - start;
    *total += Duration::from_nanos(elapsed.num_nanoseconds() as u64);
    Ok(result)
}
