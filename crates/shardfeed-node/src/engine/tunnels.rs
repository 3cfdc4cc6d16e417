//! Link sessions that run over a circuit, between relays that only phones connect.

use std::collections::BTreeMap;

use shardfeed_sync::session::SessionId;
use shardfeed_sync::{CircuitId, LinkId, PeerInfo};

use super::Engine;

/// Pairs each tunnel with a link id that no connection has.
#[derive(Default)]
pub(super) struct Tunnels {
    links: BTreeMap<CircuitId, LinkId>,
    circuits: BTreeMap<LinkId, CircuitId>,
}

impl Tunnels {
    pub(super) fn contains_circuit(&self, circuit: CircuitId) -> bool {
        self.links.contains_key(&circuit)
    }

    /// Returns the session that `circuit` carries, whether or not it is a tunnel.
    pub(super) fn get_session(&self, circuit: CircuitId) -> SessionId {
        self.links
            .get(&circuit)
            .map_or(SessionId::Circuit(circuit), |link| SessionId::Link(*link))
    }

    /// Returns the link or circuit that carries `session`.
    pub(super) fn get_transport(&self, session: SessionId) -> SessionId {
        match session {
            SessionId::Link(link) => self
                .circuits
                .get(&link)
                .map_or(session, |circuit| SessionId::Circuit(*circuit)),
            SessionId::Circuit(_) => session,
        }
    }

    pub(super) fn remove_tunnel(&mut self, circuit: CircuitId) {
        if let Some(link) = self.links.remove(&circuit) {
            self.circuits.remove(&link);
        }
    }
}

impl Engine {
    pub(super) fn open_tunnel_session(&mut self, circuit: CircuitId, peer: &PeerInfo) {
        let link = self.connections.allocate_link();
        self.channels.tunnels.links.insert(circuit, link);
        self.channels.tunnels.circuits.insert(link, circuit);
        self.replicator
            .open_link_session(self.app.now, &mut self.app.store, link, peer);
    }
}
