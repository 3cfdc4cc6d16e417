//! The life of a connection: accepting, handshake, incoming messages and closing.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;

use shardfeed_core::replica::{PeerStateKind, Replica};
use shardfeed_core::{Instant, PeerKey};
use shardfeed_sync::link::{Link, LinkConfig};
use shardfeed_sync::session::SessionId;
use shardfeed_sync::{LinkId, LinkKind, PeerInfo, Role};

use super::forwarder::LinkNotice;
use super::memory::NEW_LINK_INPUT_BYTES;
use super::{Engine, Output, log_failure};
use crate::Event;

/// The largest number of connections of a relay.
pub const MAX_RELAY_LINKS: usize = 16_384;
/// The largest number of connections of any other node.
pub const MAX_DEVICE_LINKS: usize = 1024;
/// The largest number of accepted connections in the handshake. One more closes the oldest.
pub const MAX_PENDING_HANDSHAKES: usize = 4096;

pub(super) struct Connection {
    pub(super) address: String,
    pub(super) role: Role,
    /// The peer and the time of the handshake, once it is complete.
    pub(super) established: Option<(PeerInfo, Instant)>,
    pub(super) is_synced: bool,
    pub(super) bytes_sent: u64,
    pub(super) bytes_received: u64,
}

#[derive(Default)]
pub(super) struct Connections {
    pub(super) by_link: BTreeMap<LinkId, Connection>,
    by_key: BTreeSet<(PeerKey, LinkId)>,
    pending_handshakes: BTreeSet<LinkId>,
    incoming_by_host: BTreeMap<String, BTreeSet<LinkId>>,
    last_link: u64,
}

fn parse_host(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host)
}

impl Connections {
    /// Chooses from the host with the most links, so that one host cannot lock out the others: its
    /// oldest pending handshake, or else its newest link.
    fn select_link_to_evict(&self) -> Option<LinkId> {
        let links = self
            .incoming_by_host
            .values()
            .max_by_key(|links| (links.len(), links.last()))?;
        links
            .intersection(&self.pending_handshakes)
            .next()
            .or(links.last())
            .copied()
    }

    fn remove_incoming(&mut self, link: LinkId, address: &str) {
        self.pending_handshakes.remove(&link);
        let host = parse_host(address);
        if self
            .incoming_by_host
            .get_mut(host)
            .is_some_and(|links| links.remove(&link) && links.is_empty())
        {
            self.incoming_by_host.remove(host);
        }
    }

    pub(super) fn insert_outgoing(&mut self, address: String) -> LinkId {
        self.insert_connection(address, Role::Initiator)
    }

    pub(super) fn list_links(&self) -> Vec<LinkId> {
        self.by_link.keys().copied().collect()
    }

    pub(super) fn find_links(&self, key: PeerKey) -> impl Iterator<Item = LinkId> {
        self.by_key
            .range((key, LinkId(0))..=(key, LinkId(u64::MAX)))
            .map(|(_, link)| *link)
    }

    pub(super) fn get_peer(&self, link: LinkId) -> Option<&PeerInfo> {
        Some(&self.by_link.get(&link)?.established.as_ref()?.0)
    }

    pub(super) fn allocate_link(&mut self) -> LinkId {
        self.last_link += 1;
        LinkId(self.last_link)
    }

    fn insert_connection(&mut self, address: String, role: Role) -> LinkId {
        let link = self.allocate_link();
        self.by_link.insert(
            link,
            Connection {
                address,
                role,
                established: None,
                is_synced: false,
                bytes_sent: 0,
                bytes_received: 0,
            },
        );
        link
    }
}

impl Engine {
    /// Registers an incoming connection from `address`.
    pub fn accept_link(&mut self, address: String) -> LinkId {
        let max_links = if self.app.config.is_relay {
            MAX_RELAY_LINKS
        } else {
            MAX_DEVICE_LINKS
        };
        let host = parse_host(&address).to_owned();
        let link = self.connections.insert_connection(address, Role::Responder);
        self.connections
            .incoming_by_host
            .entry(host)
            .or_default()
            .insert(link);
        self.connections.pending_handshakes.insert(link);
        let pending = &self.connections.pending_handshakes;
        if pending.len() > MAX_PENDING_HANDSHAKES
            && let Some(&oldest) = pending.first()
        {
            self.reject_link(
                oldest,
                &format_args!("over the limit of {MAX_PENDING_HANDSHAKES} pending handshakes"),
            );
        } else if self.connections.by_link.len() > max_links
            && let Some(evicted) = self.connections.select_link_to_evict()
        {
            self.reject_link(
                evicted,
                &format_args!("over the limit of {max_links} links"),
            );
        }
        self.handle_connected(link);
        link
    }

    /// Starts the handshake after an [`Output::Dial`] succeeded.
    pub fn handle_connected(&mut self, link: LinkId) {
        let Some(connection) = self.connections.by_link.get(&link) else {
            return;
        };
        let mut config = LinkConfig {
            role: connection.role,
            static_secret: self.app.identity.get_transport_secret(),
            is_relay: self.app.config.is_relay,
            expected_key: None,
        };
        if let Some(peer) = self
            .peers
            .get_mut(&connection.address)
            .filter(|peer| peer.link == Some(link))
        {
            peer.deadline = None;
            config.expected_key = peer.get_required_key();
        }
        match Link::new(self.app.now, &config, &mut self.app.rng) {
            Ok(state) => self.links.insert_link(link, state),
            Err(error) => self.close_link(link, &error),
        }
    }

    /// Handles what a [`Forwarder`](super::Forwarder) could not, and checks the memory limits if due.
    pub(crate) fn handle_link_notices(&mut self) {
        while let Some((link, notice)) = self.deferred.notices.pop_front() {
            match notice {
                LinkNotice::Failed(reason) => self.close_link(link, &reason),
                LinkNotice::Rejected(reason) => self.reject_link(link, &reason),
                _ if self.links.get_link(link).is_none() => {}
                LinkNotice::Established(peer) => {
                    self.handle_established(link, peer);
                    self.enforce_memory_limits(NEW_LINK_INPUT_BYTES);
                }
                LinkNotice::RouterMessage(message) => {
                    self.split().0.handle_router_message(link, &message)
                }
                LinkNotice::FileMessage(message) => {
                    if let Err(error) =
                        self.files
                            .router
                            .handle_message(self.app.now, link, &message)
                    {
                        self.reject_link(link, &error);
                    }
                }
            }
        }
        self.enforce_memory_limits(0);
    }

    /// Reports that the link's stream ended or its dial failed.
    pub fn handle_disconnected(&mut self, link: LinkId, reason: &dyn Display) {
        self.close_link(link, reason);
    }

    fn handle_established(&mut self, link: LinkId, mut peer: PeerInfo) {
        let now = self.app.now;
        let address = self.connections.by_link[&link].address.clone();
        if peer.role == Role::Initiator {
            self.record_peer_key(&address, peer.key);
        }
        let opposite = self
            .connections
            .find_links(peer.key)
            .find(|other| self.connections.by_link[other].role != peer.role);
        if let Some(opposite) = opposite {
            if self
                .connections
                .get_peer(opposite)
                .is_some_and(|other| other.handshake_hash == peer.handshake_hash)
            {
                self.close_link(opposite, &"the address is this node's own");
                return self.close_link(link, &"the address is this node's own");
            }
            // Of two nodes that dialled each other, the one with the greater key withdraws its link.
            if self.app.identity.get_peer_key() > peer.key {
                self.close_link(
                    if peer.role == Role::Initiator {
                        link
                    } else {
                        opposite
                    },
                    &"the peer is connected by another link",
                );
            }
        }
        peer.is_pinned = self.is_key_pinned(peer.key);
        peer.kind = LinkKind::from_roles(self.app.config.is_relay, peer.is_relay, peer.is_pinned);
        let Some(connection) = self.connections.by_link.get_mut(&link) else {
            return;
        };
        connection.established = Some((peer.clone(), now));
        self.connections.pending_handshakes.remove(&link);
        self.connections.by_key.insert((peer.key, link));
        tracing::debug!(address, key = %peer.key, kind = ?peer.kind, "link established");
        if peer.kind == LinkKind::Backhaul {
            self.links.mark_backhaul(link);
        }
        let saved_state = self
            .app
            .store
            .load_peer_state(&peer.key, PeerStateKind::Router)
            .ok()
            .flatten();
        self.router
            .handle_link_up(now, link, &peer, saved_state.as_deref());
        self.files.handle_link_up(link, &peer);
        self.app.has_reached_peer = true;
        self.replicator
            .open_link_session(now, &mut self.app.store, link, &peer);
        self.outputs.push_back(Output::Event(Event::Peers));
    }

    /// Closes the link of a peer that broke the protocol or a limit.
    pub(super) fn reject_link(&mut self, link: LinkId, reason: &dyn Display) {
        if let Some(connection) = self.connections.by_link.get(&link) {
            tracing::warn!(address = connection.address, %reason, "disconnecting peer");
            self.traffic.rejected_link_count += 1;
            self.close_link(link, reason);
        }
    }

    pub(super) fn close_link(&mut self, link: LinkId, reason: &dyn Display) {
        if self.connections.get_peer(link).is_some() {
            self.replicator
                .close_session(self.app.now, &mut self.app.store, SessionId::Link(link));
            if let Some(state) = self.router.handle_link_down(self.app.now, link) {
                self.save_router_state(link, &state);
            }
        }
        self.remove_connection(link, reason);
    }

    pub(super) fn save_router_state(&mut self, link: LinkId, state: &[u8]) {
        if let Some(peer) = self.connections.get_peer(link) {
            log_failure(
                "save router state",
                self.app
                    .store
                    .save_peer_state(&peer.key, PeerStateKind::Router, state),
            );
        }
    }

    /// Drops the connection without notifying the replicator or the router, and schedules redials.
    pub(super) fn remove_connection(&mut self, link: LinkId, reason: &dyn Display) {
        let Some(connection) = self.connections.by_link.remove(&link) else {
            return;
        };
        tracing::debug!(address = connection.address, %reason, "link closed");
        let now = self.app.now;
        self.connections.remove_incoming(link, &connection.address);
        self.links.remove_link(link);
        self.outputs.push_back(Output::Close(link));
        let (key, lifetime) = connection
            .established
            .map(|(peer, established_at)| (peer.key, now - established_at))
            .unzip();
        if let Some(key) = key {
            self.connections.by_key.remove(&(key, link));
            self.files.handle_link_down(link);
            self.outputs.push_back(Output::Event(Event::Peers));
        }
        for peer in self.peers.values_mut() {
            if peer
                .link
                .map_or(key.is_some() && peer.current_key == key, |outgoing| {
                    outgoing == link
                })
            {
                peer.last_error = Some(reason.to_string());
                peer.closed_link_bytes.0 += connection.bytes_sent;
                peer.closed_link_bytes.1 += connection.bytes_received;
                peer.schedule_redial(now, lifetime.unwrap_or_default(), &mut self.app.rng);
            }
        }
    }
}
