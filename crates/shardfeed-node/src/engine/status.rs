//! Read-only views of a node's peers and traffic.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use shardfeed_core::{PeerKey, UserId};
use shardfeed_sync::session::SyncCounters;
use shardfeed_sync::{LinkId, LinkKind};

use super::connections::Connection;
use super::peer::Peer;
use super::peer_address::{AddressKind, DEFAULT_TCP_PORT};
use super::{
    Address, Engine, Output, PeerAddress, PeerErrorCode, PeerSource, RefusedTopics, UpgradeSide,
};
use crate::Event;

/// A peer that this node dials, or that is connected to it.
#[derive(Debug, Clone, Serialize, utoipa::ToSchema)]
pub struct PeerStatus {
    /// The dialled address, or the source address of an incoming connection.
    pub address: String,
    /// Whether a link is established and the peer answers.
    pub connected: bool,
    /// Whether both sides hold the same entries of every topic that they share. It is false while
    /// `suggested_relay` is set.
    pub synced: bool,
    /// Stream bytes sent since the node started or the incoming connection opened.
    pub bytes_sent: u64,
    /// Stream bytes received over the same period.
    pub bytes_received: u64,
    /// The key that the peer presented last.
    #[schema(value_type = Option<String>)]
    pub key: Option<PeerKey>,
    /// Whether `key` differs from the key pinned on first use.
    pub key_changed: bool,
    /// Whether the peer acts as a relay for this node. A device uses only relays that its user added.
    pub is_relay: bool,
    /// Set if none of the user's relays is connected and this peer is another relay, which only
    /// forwards for the device: the `KEY@host:port` that adds it. It then learns whom the user follows.
    pub suggested_relay: Option<String>,
    /// How many other relays this relay, or all of its neighbours, cannot reach. Entries from behind
    /// them may be missing, although the peer is `synced`.
    pub unreachable_relay_count: u32,
    /// The user id of a relay, by which a group can name it as a mirror.
    #[schema(value_type = Option<String>)]
    pub user_id: Option<UserId>,
    /// Why this node dials the peer; null for an incoming connection.
    pub source: Option<PeerSource>,
    /// The smallest round-trip time of the current link.
    pub round_trip_ms: Option<u64>,
    /// Why the last connection or dial ended, while the peer is disconnected.
    pub last_error: Option<String>,
    /// The cause of `last_error`.
    pub last_error_code: Option<PeerErrorCode>,
    /// The release that the peer runs, while it is connected.
    pub version: Option<String>,
    /// Which side must upgrade, if the peer runs an incompatible release.
    pub must_upgrade: Option<UpgradeSide>,
    /// The topics that the peer refuses to store.
    pub refused_by_peer: RefusedTopics,
    /// The peer's topics that this node refuses to store.
    pub refused_from_peer: RefusedTopics,
    /// Why the peer, a closed relay, neither stores this user's data nor takes its searches and invitations.
    pub admission_refusal: Option<super::AdmissionRefusal>,
}

/// Totals since the node started.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct TrafficCounters {
    /// Stream bytes sent.
    pub bytes_sent: u64,
    /// Stream bytes received.
    pub bytes_received: u64,
    /// Message bytes received by sessions with neighbours.
    pub session_bytes_received: u64,
    /// Message bytes received by the router, whether forwarded or delivered.
    pub router_bytes_received: u64,
    /// Message bytes of file transfers that a device received from its relay, or a relay from its devices.
    pub access_file_bytes_received: u64,
    /// Plaintext bytes that circuits delivered to this node.
    pub circuit_bytes_received: u64,
    /// Circuits that ended at this node.
    pub circuit_count: u64,
    /// Links closed because the peer broke the protocol or a limit.
    pub rejected_link_count: u64,
    /// Commits that failed.
    pub failed_commit_count: u64,
    /// The part of `circuit_bytes_received` that belongs to group control and device pairing.
    pub service_bytes_received: u64,
    /// The part of `circuit_count` that belongs to group control and device pairing.
    pub service_circuit_count: u64,
    /// The counts of the sync sessions. They restart from 0 after a failed commit.
    #[serde(flatten)]
    pub sync: SyncCounters,
    /// The same for what arrived outside the sessions.
    #[serde(flatten)]
    pub subscriber: shardfeed_sync::subscriber::SubscriberCounters,
}

impl Engine {
    /// Returns this node's key in the link handshake.
    pub fn get_peer_key(&self) -> PeerKey {
        self.app.identity.get_peer_key()
    }

    /// Returns the traffic totals.
    pub fn get_traffic(&self) -> TrafficCounters {
        TrafficCounters {
            sync: self.replicator.get_counters(),
            subscriber: self.subscribers.get_counters(),
            ..self.traffic
        }
    }

    /// Returns the bytes that a device has received from its relays, or a relay from its devices.
    pub fn get_access_bytes(&self) -> shardfeed_sync::BytesByCause {
        let mut bytes = self.router.get_access_bytes() + self.replicator.get_access_bytes();
        let file_bytes = self.traffic.access_file_bytes_received as usize;
        bytes.add_bytes(shardfeed_sync::ByteCause::Files, file_bytes);
        bytes
    }

    /// Lists the dialled peers by address, then the incoming connections.
    pub fn list_peers(&self) -> Vec<PeerStatus> {
        let mut listed_links = BTreeSet::new();
        let mut statuses = Vec::new();
        let needs_relay = self.are_chosen_relays_unreachable();
        for (address, peer) in &self.peers {
            if !self.is_peer_listed(peer) {
                continue;
            }
            let mut link = self.find_listed_link(peer).or(peer.get_link());
            listed_links.extend(link);
            let moved_address = self.find_move_from_reused_address(address, peer);
            if moved_address.is_some() {
                link = (peer.record.pinned_key)
                    .and_then(|key| self.connections.find_links(key).next());
                listed_links.extend(link);
            }
            let mut status = self.describe_peer(address, Some(peer), link, needs_relay);
            if let Some(moved_address) = moved_address {
                (status.key, status.key_changed) = (peer.record.pinned_key, false);
                if !status.connected {
                    let error =
                        (self.peers.get(moved_address)).and_then(|moved| moved.last_error.as_ref());
                    status.last_error_code =
                        Some(error.map_or(PeerErrorCode::ConnectionLost, |(code, _)| *code));
                    status.last_error = Some(format!(
                        "another node has this address; the relay moved to {moved_address} and does not answer there"
                    ));
                }
            }
            if !status.connected
                && !status.key_changed
                && let Some((moved_address, replacement)) = self.find_replacement(peer)
            {
                (status.key, status.key_changed) = (replacement.current_key, true);
                status.last_error_code = Some(PeerErrorCode::KeyMismatch);
                status.last_error = Some(format!(
                    "the relay moved to {moved_address}, which presents another key"
                ));
            }
            statuses.push(status);
        }
        let incoming = self
            .connections
            .by_link
            .iter()
            .filter(|(link, connection)| {
                connection.established.is_some() && !listed_links.contains(link)
            });
        statuses.extend(incoming.map(|(link, connection)| {
            self.describe_peer(&connection.address, None, Some(*link), needs_relay)
        }));
        statuses
    }

    /// Emits [`Event::Peers`] if the link's sync state changed.
    pub(super) fn refresh_sync_state(&mut self, link: LinkId) {
        let is_synced = self.is_link_synced(link);
        if let Some(connection) = self.connections.by_link.get_mut(&link)
            && std::mem::replace(&mut connection.is_synced, is_synced) != is_synced
        {
            self.outputs.push_back(Output::Event(Event::Peers));
            self.are_peers_modified |= !self.app.config.is_relay;
        }
        // A device that waits for its relay has nothing in flight that would expose a dead link.
        if self
            .connections
            .get_peer(link)
            .is_some_and(|peer| peer.kind == LinkKind::Uplink)
            && let Some(state) = self.links.get_link_mut(link)
        {
            let session = shardfeed_sync::session::SessionId::Link(link);
            let is_session_synced = self.replicator.is_synced(session);
            state.set_heartbeat(!is_session_synced || self.router.is_waiting_for_parent());
            self.app.set_relay_synced(link, is_session_synced);
        }
    }

    /// Whether this device's user has added relays, and neither they nor their siblings answer.
    pub(super) fn are_chosen_relays_unreachable(&self) -> bool {
        let is_answering_uplink = |&link| {
            let peer = self.connections.get_peer(link);
            peer.is_some_and(|peer| peer.kind == LinkKind::Uplink) && self.is_link_answering(link)
        };
        self.has_chosen_relay
            && !self.app.config.is_relay
            && !self.connections.by_link.keys().any(is_answering_uplink)
    }

    fn is_link_answering(&self, link: LinkId) -> bool {
        let state = self.links.get_link(link);
        state.is_some_and(|state| !state.is_stalled())
    }

    fn describe_peer(
        &self,
        address: &Address,
        peer: Option<&Peer>,
        link: Option<LinkId>,
        needs_relay: bool,
    ) -> PeerStatus {
        let connection = link.and_then(|link| self.connections.by_link.get(&link));
        let info = link.and_then(|link| self.connections.get_peer(link));
        let established_link = link.filter(|link| info.is_some() && self.is_link_answering(*link));
        let suggested_relay = info
            .filter(|info| needs_relay && info.is_relay && established_link.is_some())
            .map(|info| {
                let address = match connection.filter(|_| peer.is_none()) {
                    Some(incoming) => find_listen_address(incoming, info.key),
                    None => address.clone(),
                };
                let (key, address) = (Some(info.key), address.into());
                PeerAddress { key, address }.to_string()
            });
        let error = match info {
            None => peer.and_then(|peer| peer.last_error.clone()),
            Some(_) => established_link.is_none().then(|| {
                (
                    PeerErrorCode::ConnectionLost,
                    "the peer does not answer".to_owned(),
                )
            }),
        };
        let (last_error_code, last_error) = error.unzip();
        let (closed_sent, closed_received) = peer.map_or((0, 0), |peer| peer.closed_link_bytes);
        let (refused_by_peer, refused_from_peer) = established_link
            .map(|link| self.count_refusals(link))
            .unwrap_or_default();
        let is_relay = info.is_some_and(|info| info.kind.is_peer_relay());
        PeerStatus {
            refused_by_peer,
            refused_from_peer,
            admission_refusal: established_link.and_then(|link| self.get_admission_refusal(link)),
            address: address.to_string(),
            connected: established_link.is_some(),
            user_id: connection
                .filter(|_| is_relay)
                .and_then(|connection| connection.relay_info.as_deref())
                .or_else(|| peer?.relay_info.as_ref())
                .map(|relay_info| relay_info.user_id),
            synced: suggested_relay.is_none()
                && established_link.is_some_and(|link| self.is_link_synced(link)),
            suggested_relay,
            unreachable_relay_count: connection
                .filter(|_| is_relay && established_link.is_some())
                .map_or(0, |connection| connection.unreachable_relay_count),
            bytes_sent: closed_sent + connection.map_or(0, |connection| connection.bytes_sent),
            bytes_received: closed_received
                + connection.map_or(0, |connection| connection.bytes_received),
            key: info.map(|info| info.key).or_else(|| peer?.current_key),
            key_changed: peer.is_some_and(Peer::has_key_changed),
            is_relay,
            source: peer.map(|peer| peer.source),
            round_trip_ms: established_link
                .and_then(|link| self.links.get_link(link))
                .map(|link| link.get_round_trip_time().as_millis() as u64),
            last_error,
            last_error_code,
            version: established_link
                .and_then(|link| Some(self.links.get_link(link)?.get_peer_version()?.to_string())),
            must_upgrade: peer
                .and_then(|peer| peer.must_upgrade)
                .filter(|_| info.is_none()),
        }
    }
}

/// Returns the address that a relay announced on its `incoming` connection, or else the default port
/// on the source host.
fn find_listen_address(incoming: &Connection, key: PeerKey) -> Address {
    let mut announced = (incoming.relay_info.iter()).flat_map(|info| info.iter_addresses(key));
    if let Some(listed) = announced.find(|listed| listed.kind == AddressKind::Tcp) {
        return listed.address.clone();
    }
    incoming.address.with_port(DEFAULT_TCP_PORT)
}
