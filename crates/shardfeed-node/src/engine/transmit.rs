//! Moves messages from sessions and the router into links. Bulk messages are produced only when
//! their link has a turn, so a backlog waits in the store instead of in memory.

use shardfeed_sync::link::{EgressEvent, Link, Protocol};
use shardfeed_sync::session::SessionId;
use shardfeed_sync::{CircuitId, LinkId, Priority};

use super::{Engine, Output};

/// How many bytes each protocol may queue in one turn.
const TURN_BYTES: usize = 12 * 1024;
/// Above this, urgent messages also wait for a turn.
const MAX_URGENT_QUEUE_BYTES: usize = 64 * 1024;
/// An interactive router message of this size holds a full record of an urgent circuit.
const MIN_TRANSFER_MESSAGE_BYTES: usize = 8 * 1024;
const PROTOCOLS: [Protocol; 2] = [Protocol::Router, Protocol::Session];

/// Replaces an outgoing link message with any number of messages.
pub type MessageFilter = Box<dyn FnMut(Protocol, Vec<u8>) -> Vec<Vec<u8>> + Send>;

impl Engine {
    /// Makes this node a faulty peer, for testing how other nodes treat one.
    pub fn set_message_filter(&mut self, filter: Option<MessageFilter>) {
        self.message_filter = filter;
    }

    pub(super) fn transmit_messages(&mut self) {
        self.flush_file_outputs();
        loop {
            if let Some(session) = self
                .replicator
                .poll_ready()
                .or_else(|| self.ready_sessions.pop_first())
            {
                self.ready_sessions.remove(&session);
                match self.channels.tunnels.get_transport(session) {
                    SessionId::Link(link) => {
                        self.queue_urgent_messages(link, Protocol::Session);
                        self.refresh_sync_state(link);
                    }
                    SessionId::Circuit(circuit) => self.queue_circuit_messages(circuit),
                }
            } else if let Some(link) = self.router.poll_ready() {
                self.queue_urgent_messages(link, Protocol::Router);
            } else {
                match self.links.poll_event(self.app.now) {
                    Some(EgressEvent::Transmit(link, bytes)) => self.emit_bytes(link, bytes),
                    Some(EgressEvent::Turn(link)) => self.queue_bulk_messages(link),
                    Some(EgressEvent::Failed(link, error)) => self.close_link(link, &error),
                    Some(EgressEvent::Stalled(link, is_stalled)) => {
                        self.router.set_link_stalled(self.app.now, link, is_stalled)
                    }
                    None => return,
                }
            }
        }
    }

    fn queue_urgent_messages(&mut self, link: LinkId, protocol: Protocol) {
        let has_room = |link: &Link| {
            link.get_queued_bytes(Priority::Control) + link.get_queued_bytes(Priority::Interactive)
                < MAX_URGENT_QUEUE_BYTES
        };
        while self.links.get_link(link).is_some_and(has_room)
            && self.queue_message(link, protocol, false).is_some()
        {}
        // Circuit data is already in memory and holds up a remote sender, so it does not wait for a turn.
        let has_bulk_room =
            |link: &Link| link.get_queued_bytes(Priority::CatchUp) < TURN_BYTES && has_room(link);
        while protocol == Protocol::Router
            && self.links.get_link(link).is_some_and(has_bulk_room)
            && self.queue_message(link, protocol, true).is_some()
        {}
        self.links.request_turn(link);
    }

    fn queue_bulk_messages(&mut self, link: LinkId) {
        for protocol in PROTOCOLS {
            let mut queued_bytes = 0;
            while let Some(length) = self.queue_message(link, protocol, true) {
                queued_bytes += length;
                if queued_bytes >= TURN_BYTES {
                    self.links.request_turn(link);
                    break;
                }
            }
        }
    }

    /// Queues the protocol's next message for `link` and returns its length.
    fn queue_message(
        &mut self,
        link: LinkId,
        protocol: Protocol,
        bulk_allowed: bool,
    ) -> Option<usize> {
        let (priority, message) = match protocol {
            Protocol::Session => self.replicator.poll_transmit(
                self.app.now,
                &mut self.app.store,
                SessionId::Link(link),
                bulk_allowed,
            ),
            Protocol::Router => self.router.poll_transmit(link, bulk_allowed),
            Protocol::File => None,
        }?;
        let length = message.len();
        if (protocol, priority) == (Protocol::Router, Priority::Interactive)
            && length >= MIN_TRANSFER_MESSAGE_BYTES
        {
            self.links.prioritize_transfer(self.app.now, link);
        }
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

    fn emit_bytes(&mut self, link: LinkId, bytes: Vec<u8>) {
        if let Some(connection) = self.connections.by_link.get_mut(&link) {
            connection.bytes_sent += bytes.len() as u64;
        }
        self.traffic.bytes_sent += bytes.len() as u64;
        self.outputs.push_back(Output::Transmit(link, bytes));
    }
}
