//! Moves messages from sessions and the router into links. Bulk messages are produced only when
//! their link has a turn, so a backlog waits in the store instead of in memory.

use shardfeed_sync::link::{EgressEvent, Link, LinkError, Producer, Protocol};
use shardfeed_sync::session::SessionId;
use shardfeed_sync::{CircuitId, LinkId, Priority};

use super::forwarder::ForwarderEvent;
use super::{Engine, Forwarder, Output, Storer};

/// Above this, a producer's urgent messages also wait for its turn.
const MAX_URGENT_QUEUE_BYTES: usize = 64 * 1024;
/// How many turns are kept for sessions while the store is busy. Without them, forwarded data would
/// take the whole uplink; without a limit, every link would queue a turn's bytes at once.
const MAX_DEFERRED_TURNS: usize = 256;

/// Replaces an outgoing link message with any number of messages.
pub type MessageFilter = Box<dyn FnMut(Protocol, Vec<u8>) -> Vec<Vec<u8>> + Send>;

impl Engine {
    /// Makes this node a faulty peer, for testing how other nodes treat one.
    pub fn set_message_filter(&mut self, filter: Option<MessageFilter>) {
        self.message_filter = filter;
    }

    pub(super) fn transmit_messages(&mut self) {
        self.send_inbox_messages();
        if !self.app.config.is_relay
            && let Some(link) = self.router.get_status().parent
        {
            self.refresh_sync_state(link);
        }
        let (mut forwarder, mut storer) = self.split();
        while let Some(link) = forwarder.deferred.session_turns.pop_first() {
            forwarder.queue_bulk_messages(link, Source::Session(&mut storer));
        }
        // Their urgent messages must not wait for a turn of backlog.
        self.ready_sessions.append(&mut self.blocked_sessions);
        loop {
            if let Some(session) = self
                .replicator
                .poll_ready()
                .or_else(|| self.ready_sessions.pop_first())
            {
                self.ready_sessions.remove(&session);
                self.queue_session_messages(session);
                continue;
            }
            let (mut forwarder, mut storer) = self.split();
            if let Some((link, bytes)) = forwarder.poll_bytes(Some(&mut storer)) {
                self.outputs.push_back(Output::Transmit(link, bytes));
            } else if !self.deferred.forwarder_events.is_empty() {
                self.handle_forwarder_events();
            } else if let Some(session) = self.replicator.poll_ready() {
                self.queue_session_messages(session);
            } else {
                return;
            }
        }
    }

    /// Sends what does not depend on the store's uncommitted writes.
    pub(super) fn transmit_forwarded_messages(&mut self) {
        while let Some((link, bytes)) = self.get_forwarder().poll_transmit() {
            self.outputs.push_back(Output::Transmit(link, bytes));
        }
    }

    /// Queues a message that may confirm a write. It leaves after that write's commit.
    pub(super) fn send_after_commit(
        &mut self,
        link: LinkId,
        priority: Priority,
        protocol: Protocol,
        message: Vec<u8>,
    ) -> Result<(), LinkError> {
        let is_held = self.app.config.is_relay
            && (self.needs_commit() || self.held_messages.count_link_bytes(link) > 0);
        match self.links.get_link_mut(link) {
            Some(_) if is_held => {
                (self.held_messages).push_message(link, priority, protocol, message)
            }
            Some(state) => state.send_message(priority, protocol, message)?,
            None => {}
        }
        Ok(())
    }

    /// Called after a commit.
    pub(super) fn release_held_messages(&mut self) {
        let held = std::mem::take(&mut self.held_messages);
        for (link, priority, protocol, message) in held.into_messages() {
            let Some(state) = self.links.get_link_mut(link) else {
                continue;
            };
            match state.send_message(priority, protocol, message) {
                Ok(()) if protocol == Protocol::File => self.update_queued_file_bytes(link),
                Ok(()) => {}
                Err(error) => self.reject_link(link, &error),
            }
        }
    }

    fn queue_session_messages(&mut self, session: SessionId) {
        match self.channels.tunnels.get_transport(session) {
            SessionId::Link(link) => {
                let (mut forwarder, mut storer) = self.split();
                forwarder.queue_urgent_messages(link, Source::Session(&mut storer));
                if !self.links.get_link(link).is_none_or(has_urgent_capacity) {
                    self.blocked_sessions.insert(session);
                }
                self.refresh_sync_state(link);
            }
            SessionId::Circuit(circuit) => self.queue_circuit_messages(circuit),
        }
    }

    fn queue_circuit_messages(&mut self, circuit: CircuitId) {
        let now = self.app.now;
        while let Some((_, message)) = self.replicator.poll_transmit(
            now,
            &mut self.app.store,
            self.channels.tunnels.get_session(circuit),
            self.router.is_circuit_writable(circuit),
        ) {
            self.router.send_circuit(now, circuit, &message);
        }
    }
}

/// Where a link's messages come from.
enum Source<'a, 'b> {
    Router,
    Session(&'a mut Storer<'b>),
}

impl Source<'_, '_> {
    fn get_producer(&self) -> Producer {
        match self {
            Self::Router => Producer::Router,
            Self::Session(_) => Producer::Session,
        }
    }
}

fn has_urgent_capacity(link: &Link) -> bool {
    link.get_queued_bytes(Priority::Control) + link.get_queued_bytes(Priority::Interactive)
        < MAX_URGENT_QUEUE_BYTES
}

impl Forwarder<'_> {
    /// Returns the next bytes to write to a link's stream. Sessions send nothing new.
    pub fn poll_transmit(&mut self) -> Option<(LinkId, Vec<u8>)> {
        self.poll_bytes(None)
    }

    fn poll_bytes(&mut self, mut storer: Option<&mut Storer<'_>>) -> Option<(LinkId, Vec<u8>)> {
        loop {
            (self.router).set_uplink_load(self.now, self.links.get_uplink_load());
            while let Some(link) = self.router.poll_ready() {
                self.queue_urgent_messages(link, Source::Router);
            }
            self.links
                .set_sessions_paused(self.deferred.session_turns.len() >= MAX_DEFERRED_TURNS);
            match self.links.poll_event(self.now)? {
                EgressEvent::Transmit(link, bytes) => {
                    self.count_sent_bytes(link, bytes.len() as u64);
                    self.fill_urgent_queue(link, &mut Source::Router);
                    return Some((link, bytes));
                }
                EgressEvent::Turn(link, Producer::Router) => {
                    self.queue_bulk_messages(link, Source::Router)
                }
                EgressEvent::Turn(link, Producer::Session) => match &mut storer {
                    Some(storer) => self.queue_bulk_messages(link, Source::Session(storer)),
                    None => drop(self.deferred.session_turns.insert(link)),
                },
                EgressEvent::Stalled(link, is_stalled) => {
                    self.router.set_link_stalled(self.now, link, is_stalled);
                    self.push_forwarder_event(link, ForwarderEvent::Stalled(is_stalled));
                }
                EgressEvent::Failed(link, error) => {
                    self.push_forwarder_event(link, ForwarderEvent::Failed(error.into()))
                }
            }
        }
    }

    fn queue_urgent_messages(&mut self, link: LinkId, mut source: Source<'_, '_>) {
        self.fill_urgent_queue(link, &mut source);
        let has_more = match &source {
            _ if !self.links.get_link(link).is_some_and(has_urgent_capacity) => true,
            Source::Router => self.router.has_backlog(link),
            Source::Session(storer) => storer.replicator.has_backlog(link),
        };
        if has_more {
            self.links.request_turn(link, source.get_producer());
        }
    }

    fn fill_urgent_queue(&mut self, link: LinkId, source: &mut Source<'_, '_>) {
        while self.links.get_link(link).is_some_and(has_urgent_capacity)
            && self.queue_message(link, source, false).is_some()
        {}
    }

    fn queue_bulk_messages(&mut self, link: LinkId, mut source: Source<'_, '_>) {
        let (turn_bytes, mut queued_bytes) = (self.links.get_config().turn_bytes, 0);
        while queued_bytes < turn_bytes
            && let Some(length) = self.queue_message(link, &mut source, true)
        {
            queued_bytes += length;
        }
        self.links
            .charge_turn(link, source.get_producer(), queued_bytes);
        if queued_bytes >= turn_bytes {
            self.links.request_turn(link, source.get_producer());
        }
    }

    /// Queues the next message of `source` for `link` and returns its length.
    fn queue_message(
        &mut self,
        link: LinkId,
        source: &mut Source<'_, '_>,
        bulk_allowed: bool,
    ) -> Option<usize> {
        let (protocol, (priority, message)) = match source {
            Source::Router => (
                Protocol::Router,
                self.router.poll_transmit(link, bulk_allowed)?,
            ),
            Source::Session(storer) => {
                (Protocol::Session, storer.poll_transmit(link, bulk_allowed)?)
            }
        };
        let length = message.len();
        let state = self.links.get_link_mut(link)?;
        let mut send_message = |message| state.send_message(priority, protocol, message);
        let result = match &mut self.message_filter {
            None => send_message(message),
            Some(filter) => filter(protocol, message)
                .into_iter()
                .try_for_each(send_message),
        };
        result
            .map(|()| length)
            .map_err(|error| self.reject_link(link, &error))
            .ok()
    }

    fn count_sent_bytes(&mut self, link: LinkId, byte_count: u64) {
        if let Some(connection) = self.connections.by_link.get_mut(&link) {
            connection.bytes_sent += byte_count;
        }
        self.traffic.bytes_sent += byte_count;
    }
}
