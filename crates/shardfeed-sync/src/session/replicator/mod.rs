//! The owner of all sessions of a node.

mod refusals;
mod subscriptions;
mod warm_up;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use shardfeed_core::replica::{Origin, Replica, TopicChange};
use shardfeed_core::{Hash, Instant, SeededRng, Subscription, Topic};

use super::advertise::CommittedChange;
use super::frame::Target;
use super::limits::{MAX_UNPINNED_RELAY_SESSIONS, check_limit};
use super::node::NodeState;
use super::part::PullPart;
use super::pull::queue::PullClass;
use super::recency::FirstFetch;
use super::state::{Session, SessionKind};
use super::{
    ReplicatorConfig, ReplicatorEvent, SessionConfig, SessionError, SessionId, SyncCounters,
    UpdateProgress,
};
use crate::{CircuitId, LinkId, MemoryUsage, PeerInfo, Priority, Role, TokenBucket};

/// All sync sessions of one node.
///
/// One step of the caller is: any number of calls that change state (`handle_message`,
/// `handle_timeout`, `subscribe` and so on); a commit of the replica;
/// [`handle_commit`](Self::handle_commit); [`poll_transmit`](Self::poll_transmit) for each session
/// that [`poll_ready`](Self::poll_ready) returns; and [`poll_event`](Self::poll_event) until it
/// returns `None`. Messages describe stored data, so none may be polled before the commit.
///
/// The transport must deliver messages of one [`Priority`] reliably and in order.
pub struct Replicator {
    node: NodeState,
    sessions: BTreeMap<SessionId, Box<Session>>,
    /// The links to other relays, if this node is a relay.
    mesh_links: BTreeSet<LinkId>,
    circuits: BTreeSet<(Topic, CircuitId)>,
    ready: BTreeSet<SessionId>,
    /// Ordered by deadline.
    maintenance: VecDeque<(Instant, SessionId)>,
    advertisement_pacer: TokenBucket,
    refusal_check_at: Option<Instant>,
    warm_up: warm_up::WarmUp,
}

impl Replicator {
    /// Creates a replicator with no subscriptions and no sessions.
    pub fn new(config: ReplicatorConfig, tuning: SessionConfig, rng: SeededRng) -> Self {
        let (rate, burst) = if config.is_relay {
            tuning.relay_advertisement_rate
        } else {
            tuning.device_advertisement_rate
        };
        Self {
            warm_up: warm_up::WarmUp::new(config.is_relay),
            node: NodeState::new(config, tuning, rng),
            maintenance: VecDeque::new(),
            advertisement_pacer: TokenBucket::new(rate, burst),
            sessions: BTreeMap::new(),
            mesh_links: BTreeSet::new(),
            circuits: BTreeSet::new(),
            ready: BTreeSet::new(),
            refusal_check_at: None,
        }
    }

    /// Starts the session with a neighbour, resuming from the state saved for `peer.key`.
    pub fn open_link_session(
        &mut self,
        now: Instant,
        replica: &mut dyn Replica,
        link: LinkId,
        peer: &PeerInfo,
    ) {
        self.node.now = now;
        if self.sessions.is_empty() {
            self.node.committed_position = replica.get_cursor().position;
        }
        let session = Session::new_link(&mut self.node, link, peer);
        let (id, kind) = (session.id, session.kind);
        self.insert_session(session);
        let admission = if kind == SessionKind::Mesh {
            self.add_mesh_link(link)
        } else {
            Ok(())
        };
        self.run_or_report(id, |session, _| {
            admission.and_then(|()| session.send_hello(replica))
        });
    }

    fn add_mesh_link(&mut self, link: LinkId) -> Result<(), SessionError> {
        self.mesh_links.insert(link);
        let peers = self
            .mesh_links
            .iter()
            .filter_map(|link| self.sessions[&SessionId::Link(*link)].peer.as_ref());
        check_limit(
            "sessions with unpinned relays",
            peers.filter(|peer| !peer.kind.is_trusted()).count(),
            MAX_UNPINNED_RELAY_SESSIONS,
        )?;
        let topics = self.node.topics.keys().filter(|topic| topic.is_public());
        self.node
            .events
            .extend(topics.map(|&topic| ReplicatorEvent::Shared {
                link,
                topic,
                is_shared: true,
            }));
        Ok(())
    }

    /// Starts the session on a circuit. The caller has checked that the other end may receive
    /// `subscription`. `handshake_hash` must be equal at both ends.
    pub fn open_circuit_session(
        &mut self,
        now: Instant,
        circuit: CircuitId,
        subscription: Subscription,
        role: Role,
        handshake_hash: Hash,
    ) {
        self.node.now = now;
        self.circuits.insert((subscription.topic, circuit));
        let session = Session::new_circuit(&self.node, circuit, subscription, role, handshake_hash);
        self.insert_session(session);
    }

    /// Records that an open circuit crosses no relay, so fetch leases do not apply to its pulls.
    pub fn mark_lan_circuit(&mut self, circuit: CircuitId) {
        if let Some(session) = self.sessions.get_mut(&SessionId::Circuit(circuit)) {
            session.is_lan_circuit = true;
        }
    }

    /// Answers [`ReplicatorEvent::FetchLeaseRequested`]. Without `is_granted`, the session gives up the pull.
    pub fn handle_fetch_lease_answer(
        &mut self,
        now: Instant,
        session: SessionId,
        topic: &Topic,
        is_granted: bool,
    ) {
        self.answer_fetch_lease(now, session, topic, is_granted, None);
    }

    /// Like [`Self::handle_fetch_lease_answer`]. [`ReplicatorEvent::FetchLeaseAdvanced`] follows a `part`
    /// that leaves a rest.
    pub fn answer_fetch_lease(
        &mut self,
        now: Instant,
        session: SessionId,
        topic: &Topic,
        is_granted: bool,
        part: Option<PullPart>,
    ) {
        self.node.now = now;
        self.ready.insert(session);
        self.run_or_report(session, |session, node| {
            if let Some(shared) = session.find_topic(node, topic) {
                session.handle_fetch_lease_answer(node, &shared, is_granted, part);
            }
            Ok(())
        });
    }

    /// Locks `topic` like a pull while the holder of a fetch lease is about to send it.
    pub fn set_awaited(&mut self, now: Instant, topic: Topic, is_awaited: bool) {
        let holder = SessionId::Circuit(CircuitId(u64::MAX));
        if is_awaited {
            (self.node.locks).acquire_lock(
                topic,
                holder,
                now + self.node.tuning.lock_check_interval,
            );
        } else {
            self.node.locks.release_lock(topic, holder);
            self.apply_shared_changes();
        }
    }

    /// Locks `topic` like a pull while backlog updates deliver it, so that no session fetches a second copy.
    pub fn record_update(&mut self, now: Instant, topic: Topic, progress: UpdateProgress) {
        self.node.now = now;
        (self.node.locks).record_update(now, topic, progress, &self.node.tuning);
        self.apply_shared_changes();
    }

    /// Saves the session's peer state and removes it. An unknown session is ignored.
    pub fn close_session(&mut self, now: Instant, replica: &mut dyn Replica, session: SessionId) {
        self.node.now = now;
        if let Some(state) = self.sessions.get_mut(&session) {
            state.save_state(&self.node, replica);
        }
        self.remove_session(session);
    }

    /// Handles one received message. A message for an unknown session is ignored.
    ///
    /// # Errors
    ///
    /// The peer misbehaved or storage failed. The session has been removed; close its transport.
    pub fn handle_message(
        &mut self,
        now: Instant,
        replica: &mut dyn Replica,
        session: SessionId,
        message: &[u8],
    ) -> Result<(), SessionError> {
        self.node.now = now;
        self.ready.insert(session);
        self.run_session(session, |session, node| {
            session.handle_message(node, replica, message)
        })
        .map(drop)
    }

    /// Whether a session has received a live entry of `topic` since the last [`Self::handle_commit`].
    pub fn has_live_entry(&self, topic: &Topic) -> bool {
        self.node.live_topics.contains(topic)
    }

    /// Pushes or advertises what a commit made durable.
    pub fn handle_commit(
        &mut self,
        now: Instant,
        replica: &mut dyn Replica,
        changes: &[TopicChange],
    ) {
        self.node.now = now;
        let live_topics = std::mem::take(&mut self.node.live_topics);
        for change in changes {
            let topic = change.topic;
            if self.node.config.is_relay {
                self.node.known_users.insert_topic(topic);
            }
            self.node.prefetches.remove_topic(&topic);
            self.node.response_cache.remove_topic(&topic);
            let mut committed = CommittedChange::new(change, live_topics.contains(&topic));
            if change.origin == Origin::Local || committed.is_live && self.node.config.is_relay {
                self.node.recent_changes.record_change(now, change);
            }
            for (id, target) in self.list_sessions(topic) {
                let has_output = self.run_or_report(id, |session, node| {
                    session.handle_change(node, replica, target, &mut committed)
                });
                if has_output == Some(true) {
                    self.ready.insert(id);
                }
            }
        }
        self.node.committed_position = replica.get_cursor().position;
        self.release_advertisements();
    }

    /// Runs the timers that are due at `now`.
    pub fn handle_timeout(&mut self, now: Instant, replica: &mut dyn Replica) {
        self.node.now = now;
        self.node
            .locks
            .handle_timeout(now, &self.node.tuning, self.node.config.is_relay);
        if let Some(fetch) = self
            .node
            .first_fetch
            .take_if(|fetch| fetch.poll_timeout() <= now)
        {
            self.wake_pulls(fetch.into_held_pulls());
        }
        self.warm_up
            .read_fingerprints(&mut self.node.known_users, replica);
        self.recheck_due_refusals(replica);
        self.release_advertisements();
        self.apply_shared_changes();
        while let Some((_, id)) = self
            .maintenance
            .pop_front_if(|(deadline, _)| *deadline <= now)
        {
            let has_output = self.run_or_report(id, |session, node| {
                session.run_maintenance(node, replica)?;
                Ok(session.outbox.get_queued_bytes() > 0 || !session.pulls.is_empty())
            });
            if let Some(has_output) = has_output {
                self.maintenance
                    .push_back((now + self.node.tuning.maintenance_interval, id));
                self.ready.extend(has_output.then_some(id));
            }
        }
    }

    fn release_advertisements(&mut self) {
        while self.advertisement_pacer.has_tokens(self.node.now)
            && let Some(id) = self.node.delayed_sessions.pop_front()
        {
            if (self.sessions.get_mut(&id))
                .is_some_and(|session| session.advertisements.release_delayed_topics())
            {
                self.advertisement_pacer.consume_tokens(self.node.now, 1);
                self.ready.insert(id);
            }
        }
    }

    /// Whether this is a new device that orders its pulls by recency across topics. A group should then
    /// come through a session instead of as one delta.
    pub fn is_fetching_recent_logs(&mut self, now: Instant, replica: &mut dyn Replica) -> bool {
        self.node.now = now;
        self.node.start_first_fetch(replica).is_ok() && self.node.first_fetch.is_some()
    }

    /// Whether a transfer of `topic` from the peer of `link` is in progress.
    pub fn is_pulling(&self, link: LinkId, topic: &Topic) -> bool {
        self.sessions
            .get(&SessionId::Link(link))
            .is_some_and(|session| session.pulls.is_active(topic))
    }

    /// Returns when [`handle_timeout`](Self::handle_timeout) is next due.
    pub fn poll_timeout(&self) -> Option<Instant> {
        let deadlines = [
            self.maintenance.front().map(|(deadline, _)| *deadline),
            (self.node.delayed_sessions.front())
                .map(|_| self.advertisement_pacer.get_refill_deadline()),
            self.node.locks.poll_timeout(),
            self.node.first_fetch.as_ref().map(FirstFetch::poll_timeout),
            self.refusal_check_at,
            self.warm_up.is_pending().then_some(self.node.now),
        ];
        deadlines.into_iter().flatten().min()
    }

    /// Returns, once, each session that may have new output.
    pub fn poll_ready(&mut self) -> Option<SessionId> {
        std::iter::from_fn(|| self.ready.pop_first()).find(|id| self.sessions.contains_key(id))
    }

    /// Returns the session's next message. Call it until it returns `None`. Backlog is read from
    /// the replica only if `bulk_allowed`, so call it again when the transport has drained.
    pub fn poll_transmit(
        &mut self,
        now: Instant,
        replica: &mut dyn Replica,
        session: SessionId,
        bulk_allowed: bool,
    ) -> Option<(Priority, Vec<u8>)> {
        self.node.now = now;
        let message = self.run_or_report(session, |session, node| {
            session.poll_transmit(node, replica, bulk_allowed)
        })?;
        if let SessionId::Circuit(circuit) = session
            && message.is_none()
            && self.is_synced(session)
        {
            self.remove_session(session);
            self.node
                .events
                .push_back(ReplicatorEvent::CircuitFinished(circuit));
        }
        message
    }

    /// Whether responses or prefetched bytes wait for `link`.
    pub fn has_backlog(&self, link: LinkId) -> bool {
        let id = SessionId::Link(link);
        (self.sessions.get(&id)).is_some_and(|session| !session.responses.is_empty())
            || self.node.prefetches.has_chunk(id)
    }

    /// Returns the next event.
    pub fn poll_event(&mut self) -> Option<ReplicatorEvent> {
        self.node.events.pop_front()
    }

    /// Lists the links whose sessions cover `topic`.
    pub fn list_sharing_links(&self, topic: &Topic) -> Vec<LinkId> {
        self.node
            .index
            .list_slots(topic)
            .iter()
            .map(|(link, _)| *link)
            .collect()
    }

    /// Whether the session exists and neither end has anything left to pull from the other.
    pub fn is_synced(&self, session: SessionId) -> bool {
        self.sessions
            .get(&session)
            .is_some_and(|session| session.is_synced())
    }

    /// Estimates the memory of the session's table, pulls and replies.
    pub fn estimate_session_memory(&self, session: SessionId) -> MemoryUsage {
        self.sessions
            .get(&session)
            .map(|session| session.estimate_memory())
            .unwrap_or_default()
    }

    /// Returns the number of distinct topics in the tables of all links.
    pub fn count_shared_topics(&self) -> usize {
        self.node.index.count_topics()
    }

    /// Returns the bytes received between a device and its relay.
    pub fn get_access_bytes(&self) -> crate::BytesByCause {
        self.node.access_bytes
    }

    /// Returns the totals of all sessions so far.
    pub fn get_counters(&self) -> SyncCounters {
        self.node.counters
    }

    /// Lists the links whose session shares `topic`.
    fn list_links(&self, topic: &Topic) -> Vec<LinkId> {
        let links = self
            .node
            .index
            .list_slots(topic)
            .iter()
            .map(|(link, _)| link);
        links
            .chain(self.mesh_links.iter().filter(|_| topic.is_public()))
            .copied()
            .collect()
    }

    /// Lists the sessions that share `topic`, each with its name for the topic.
    fn list_sessions(&self, topic: Topic) -> Vec<(SessionId, Target)> {
        let slots = (self.node.index.list_slots(&topic).iter())
            .map(|(link, slot)| (SessionId::Link(*link), Target::Slot(*slot)));
        let mesh_links = (self.mesh_links.iter().filter(|_| topic.is_public()))
            .map(|link| (SessionId::Link(*link), Target::Topic(topic)));
        let circuits = self
            .circuits
            .range((topic, CircuitId(0))..=(topic, CircuitId(u64::MAX)))
            .map(|(_, circuit)| (SessionId::Circuit(*circuit), Target::Slot(0)));
        slots.chain(mesh_links).chain(circuits).collect()
    }

    /// Runs `operation` on the session if it exists, and removes the session if that fails.
    fn run_session<T>(
        &mut self,
        id: SessionId,
        operation: impl FnOnce(&mut Session, &mut NodeState) -> Result<T, SessionError>,
    ) -> Result<Option<T>, SessionError> {
        let Some(session) = self.sessions.get_mut(&id) else {
            return Ok(None);
        };
        let result = session
            .refresh_table(&mut self.node)
            .and_then(|()| operation(session, &mut self.node));
        if result.is_err() {
            self.remove_session(id);
        }
        self.apply_shared_changes();
        result.map(Some)
    }

    fn run_or_report<T>(
        &mut self,
        id: SessionId,
        operation: impl FnOnce(&mut Session, &mut NodeState) -> Result<T, SessionError>,
    ) -> Option<T> {
        self.run_session(id, operation).unwrap_or_else(|error| {
            self.node
                .events
                .push_back(ReplicatorEvent::SessionFailed { session: id, error });
            None
        })
    }

    fn remove_session(&mut self, id: SessionId) {
        let Some(mut session) = self.sessions.remove(&id) else {
            return;
        };
        session.detach_from_node(&mut self.node);
        match id {
            SessionId::Link(link) => {
                self.mesh_links.remove(&link);
            }
            SessionId::Circuit(circuit) => {
                for subscription in session.tagged_topics.values() {
                    self.circuits.remove(&(subscription.topic, circuit));
                }
            }
        }
        self.apply_shared_changes();
    }

    fn insert_session(&mut self, session: Session) {
        let deadline = self.node.now + self.node.tuning.maintenance_interval;
        self.maintenance.push_back((deadline, session.id));
        self.ready.insert(session.id);
        self.sessions.insert(session.id, Box::new(session));
    }

    fn wake_pulls(&mut self, pulls: Vec<(SessionId, Topic)>) {
        for (id, topic) in pulls {
            if let Some(session) = self.sessions.get_mut(&id)
                && let Some(shared) = session.find_topic(&self.node, &topic)
            {
                session.pulls.wake_pull(shared.target);
                self.ready.insert(id);
            }
        }
    }

    /// Passes on to the other sessions what one of them has changed in the node.
    fn apply_shared_changes(&mut self) {
        self.announce_refusals();
        let wakeups = self.node.locks.take_wakeups();
        self.wake_pulls(wakeups);
        for (id, topic) in self.node.locks.take_losers() {
            let result = self.run_or_report(id, |session, node| {
                (session.find_topic(node, &topic))
                    .map_or(Ok(()), |shared| session.abandon_pull(&shared))
            });
            self.ready.extend(result.map(|()| id));
        }
        for user_id in std::mem::take(&mut self.node.prefetches.extended_users) {
            for id in self.mesh_links.iter().map(|link| SessionId::Link(*link)) {
                if let Some(session) = self.sessions.get_mut(&id) {
                    session.offer_prefetch(&self.node, user_id);
                    self.ready.insert(id);
                }
            }
        }
        for topic in std::mem::take(&mut self.node.newly_followed_topics) {
            for link in &self.mesh_links {
                if let Some(session) = self.sessions.get_mut(&SessionId::Link(*link)) {
                    session
                        .pulls
                        .promote_pull(Target::Topic(topic), PullClass::Preferred);
                }
            }
        }
    }
}
