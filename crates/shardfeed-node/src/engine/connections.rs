//! The life of a connection: accepting, handshake, incoming messages and closing.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::time::Duration;

use rand::RngExt;
use shardfeed_core::replica::{PeerStateKind, Replica};
use shardfeed_core::{Instant, PeerKey, SeededRng};
use shardfeed_sync::link::{AddressScope, Link, LinkConfig, RelayChoice, Release, ReturnPolicy};
use shardfeed_sync::session::SessionId;
use shardfeed_sync::{LinkId, LinkKind, PeerInfo, Role};

use super::failure::{LinkFailure, PeerErrorCode};
use super::forwarder::ForwarderEvent;
use super::peer::DialState;
use super::relay_info::RelayInfo;
use super::{Address, Engine, Forwarder, Output, PeerSource, UpgradeSide, log_failure};
use crate::Event;

/// The largest number of connections of a relay.
pub const MAX_RELAY_LINKS: usize = 16_384;
/// The largest number of connections of any other node.
pub const MAX_DEVICE_LINKS: usize = 1024;
/// The largest number of accepted connections in the handshake. One more closes the oldest.
pub const MAX_PENDING_HANDSHAKES: usize = 4096;

/// What the handshake of a dialled link checks.
pub(super) struct DialRequirements {
    pub(super) expected_key: Option<PeerKey>,
    pub(super) relay_choice: RelayChoice,
    /// Whether the address was found on the local network.
    pub(super) is_discovered: bool,
}

pub(super) struct Connection {
    pub(super) address: Address,
    pub(super) role: Role,
    /// Set on a dialled link until its stream is open.
    requirements: Option<DialRequirements>,
    return_policy: ReturnPolicy,
    /// What the peer, a relay, last sent about itself.
    pub(super) relay_info: Option<Box<RelayInfo>>,
    /// How many relays the peer, a relay, last reported as unreachable.
    pub(super) unreachable_relay_count: u32,
    /// The peer and the time of the handshake, once it is complete.
    pub(super) established: Option<(PeerInfo, Instant)>,
    pub(super) is_synced: bool,
    pub(super) directory_limiter: super::directory::DirectoryLimiter,
    pub(super) bytes_sent: u64,
    pub(super) bytes_received: u64,
}

pub(super) struct Connections {
    rng: SeededRng,
    pub(super) by_link: BTreeMap<LinkId, Connection>,
    by_key: BTreeSet<(PeerKey, LinkId)>,
    pending_handshakes: BTreeSet<LinkId>,
    incoming_by_host: BTreeMap<String, BTreeSet<LinkId>>,
    /// Links over a limit that the engine has yet to close.
    evicted_links: BTreeSet<LinkId>,
    last_link: u64,
}

impl Connections {
    pub(super) fn new(rng: SeededRng) -> Self {
        Self {
            rng,
            by_link: BTreeMap::new(),
            by_key: BTreeSet::new(),
            pending_handshakes: BTreeSet::new(),
            incoming_by_host: BTreeMap::new(),
            evicted_links: BTreeSet::new(),
            last_link: 0,
        }
    }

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

    fn remove_incoming(&mut self, link: LinkId, address: &Address) {
        self.pending_handshakes.remove(&link);
        self.evicted_links.remove(&link);
        let host = address.get_host();
        if self
            .incoming_by_host
            .get_mut(host)
            .is_some_and(|links| links.remove(&link) && links.is_empty())
        {
            self.incoming_by_host.remove(host);
        }
    }

    pub(super) fn insert_outgoing(
        &mut self,
        address: Address,
        requirements: DialRequirements,
        return_policy: ReturnPolicy,
    ) -> LinkId {
        let link = self.insert_connection(address, Role::Initiator, Some(requirements));
        (self.by_link.entry(link))
            .and_modify(|connection| connection.return_policy = return_policy);
        link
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

    pub(super) fn is_stream_open(&self, link: LinkId) -> bool {
        self.by_link
            .get(&link)
            .is_some_and(|connection| connection.requirements.is_none())
    }

    /// Returns the link to the relay whose info names `user_id`.
    pub(super) fn find_relay_link(&self, user_id: shardfeed_core::UserId) -> Option<LinkId> {
        self.by_link.iter().find_map(|(link, connection)| {
            (connection.relay_info.as_ref()?.user_id == user_id).then_some(*link)
        })
    }

    /// Returns a link to the relay with `key`, and the info that arrived on it.
    pub(super) fn find_relay_info(&self, key: PeerKey) -> Option<(LinkId, &RelayInfo)> {
        self.find_links(key)
            .find_map(|link| Some((link, self.by_link.get(&link)?.relay_info.as_deref()?)))
    }

    pub(super) fn set_relay_info(&mut self, link: LinkId, relay_info: RelayInfo) {
        self.by_link
            .entry(link)
            .and_modify(|connection| connection.relay_info = Some(relay_info.into()));
    }

    pub(super) fn allocate_link(&mut self) -> LinkId {
        self.last_link += 1;
        LinkId(self.last_link)
    }

    pub(super) fn insert_connection(
        &mut self,
        address: Address,
        role: Role,
        requirements: Option<DialRequirements>,
    ) -> LinkId {
        let link = self.allocate_link();
        self.by_link.insert(
            link,
            Connection {
                address,
                role,
                requirements,
                return_policy: ReturnPolicy::Immediate,
                relay_info: None,
                unreachable_relay_count: 0,
                established: None,
                is_synced: false,
                directory_limiter: Default::default(),
                bytes_sent: 0,
                bytes_received: 0,
            },
        );
        link
    }
}

impl Forwarder<'_> {
    /// Registers an incoming connection from `address` and starts its handshake.
    pub fn accept_link(&mut self, address: impl Into<Address>) -> LinkId {
        let address = address.into();
        let max_links = if self.is_relay {
            MAX_RELAY_LINKS
        } else {
            MAX_DEVICE_LINKS
        };
        let connections = &mut *self.connections;
        let host = address.get_host().to_owned();
        let link = connections.insert_connection(address, Role::Responder, None);
        connections
            .incoming_by_host
            .entry(host)
            .or_default()
            .insert(link);
        connections.pending_handshakes.insert(link);
        self.start_handshake(link);
        let connections = &mut *self.connections;
        let (evicted, limit, resource) =
            if connections.pending_handshakes.len() > MAX_PENDING_HANDSHAKES {
                (
                    connections.pending_handshakes.first().copied(),
                    MAX_PENDING_HANDSHAKES,
                    "pending handshakes",
                )
            } else if connections.by_link.len() > max_links + connections.evicted_links.len() {
                (connections.select_link_to_evict(), max_links, "links")
            } else {
                return link;
            };
        if let Some(evicted) = evicted {
            let address = connections.by_link[&evicted].address.clone();
            connections.remove_incoming(evicted, &address);
            connections.evicted_links.insert(evicted);
            self.reject_link(
                evicted,
                &format_args!("over the limit of {limit} {resource}"),
            );
        }
        link
    }

    pub(super) fn start_handshake(&mut self, link: LinkId) {
        let Some(connection) = self.connections.by_link.get_mut(&link) else {
            return;
        };
        let DialRequirements {
            expected_key,
            relay_choice,
            is_discovered,
        } = connection.requirements.take().unwrap_or(DialRequirements {
            expected_key: None,
            relay_choice: RelayChoice::Keys(Vec::new()),
            is_discovered: false,
        });
        if self.is_relay && connection.role == Role::Responder {
            let waiting_count = self.deferred.admissions.count_links()
                + self
                    .inputs
                    .as_ref()
                    .map_or(0, |inputs| inputs.count_links());
            let interval = self.steps.config.admission_interval;
            let delay = (self.deferred.returns).allocate_delay(self.now, interval, waiting_count);
            connection.return_policy = ReturnPolicy::Announce(delay);
        }
        let config = LinkConfig {
            role: connection.role,
            static_secret: self.static_secret.clone(),
            is_relay: self.is_relay,
            expected_key,
            relay_choice,
            address_scope: if is_discovered {
                AddressScope::Discovered
            } else if connection.address.has_public_ip() {
                AddressScope::Public
            } else {
                AddressScope::NotPublic
            },
            return_policy: connection.return_policy,
            release: Release::CURRENT,
            transport: self.links.get_config().clone(),
        };
        match Link::new(self.now, &config, &mut self.connections.rng) {
            Ok(state) => self.links.insert_link(link, state),
            Err(error) => self.push_forwarder_event(link, ForwarderEvent::Failed(error.into())),
        }
    }
}

impl Engine {
    pub(super) fn handle_established(&mut self, link: LinkId, mut peer: PeerInfo) {
        let now = self.app.now;
        let address = self.connections.by_link[&link].address.clone();
        self.record_dial_success(&address, link, peer.key);
        self.close_duplicate_link(link, &peer);
        peer.is_pinned = self.is_key_pinned(peer.key);
        if peer.kind == LinkKind::Mesh && peer.is_pinned {
            peer.kind = LinkKind::Backhaul;
        }
        let Some(connection) = self.connections.by_link.get_mut(&link) else {
            return;
        };
        connection.established = Some((peer.clone(), now));
        self.connections.pending_handshakes.remove(&link);
        self.connections.by_key.insert((peer.key, link));
        tracing::debug!(link = link.0, address = &*address, key = %peer.key, kind = ?peer.kind, locality = ?peer.locality, "link established");
        if peer.kind == LinkKind::Backhaul {
            self.links.mark_backhaul(link);
        }
        let saved_state = self
            .app
            .store
            .load_peer_state(&peer.key, PeerStateKind::Router)
            .ok()
            .flatten();
        // A device without a relay depends on whoever forwards for it, so to its router a relay is any neighbour.
        let forwarder = PeerInfo {
            is_relay: peer.is_relay && (peer.kind != LinkKind::Direct || self.has_chosen_relay),
            ..peer.clone()
        };
        self.router
            .handle_link_up(now, link, &forwarder, saved_state.as_deref());
        self.app.handle_link_up();
        self.app.handle_groups_link_up(peer.kind);
        self.files.handle_link_up(link, &peer);
        self.app.has_reached_peer = true;
        if peer.kind == LinkKind::Uplink {
            self.app.handle_relay_connected(link);
        }
        self.open_community_link(link, peer.kind);
        self.replicator
            .open_link_session(now, &mut self.app.store, link, &peer);
        self.start_info_exchange(link);
        if peer.kind == LinkKind::Uplink {
            self.send_open_directory_queries(link);
        }
        self.register_introduction_link(link, &peer);
        if self
            .peers
            .get(&address)
            .is_some_and(|dialled| dialled.source == PeerSource::Failover)
        {
            self.postpone_replaced_dials(&address);
        }
        self.are_peers_modified |= peer.kind.is_peer_relay() || peer.role == Role::Initiator;
        self.outputs.push_back(Output::Event(Event::Peers));
    }

    /// Leaves one link between this node and `peer`. Both ends keep the same one.
    fn close_duplicate_link(&mut self, link: LinkId, peer: &PeerInfo) {
        let Some((other_link, other)) = self
            .connections
            .find_links(peer.key)
            .last()
            .and_then(|other| Some((other, self.connections.get_peer(other)?)))
        else {
            return;
        };
        if other.handshake_hash == peer.handshake_hash {
            let failure = LinkFailure::with_code(
                PeerErrorCode::OwnAddress,
                &"the address is this node's own",
            );
            self.fail_link(other_link, failure.clone());
            return self.fail_link(link, failure);
        }
        let is_stalled = self.links.get_link(other_link).is_none_or(Link::is_stalled);
        let keeps_new_link = if is_stalled {
            true
        } else if (other.kind == LinkKind::Direct) != (peer.kind == LinkKind::Direct) {
            other.kind == LinkKind::Direct
        } else if other.role == peer.role {
            // A node dials again when it has lost the earlier link.
            true
        } else if self.get_peer_key() > peer.key {
            // Of two nodes that dialled each other, the one with the greater key withdraws its link.
            peer.role == Role::Responder
        } else {
            return;
        };
        let closed_link = if keeps_new_link { other_link } else { link };
        let address = self.connections.by_link[&closed_link].address.clone();
        self.close_link(closed_link, &"the peer is connected by another link");
        if let Some(dialled) = self.peers.get_mut(&address) {
            dialled.is_duplicate = !is_stalled;
        }
    }

    /// Dials a sibling while a relay's link is stalled.
    pub(super) fn handle_stall_change(&mut self, link: LinkId, is_stalled: bool) {
        for peer in self
            .peers
            .values_mut()
            .filter(|peer| peer.get_link() == Some(link))
        {
            (peer.is_failing, self.are_peers_modified) = (is_stalled, true);
        }
        self.outputs.push_back(Output::Event(Event::Peers));
    }

    /// Closes the link of a peer that broke the protocol or a limit.
    pub(super) fn reject_link(&mut self, link: LinkId, reason: &dyn Display) {
        self.reject_link_with(link, LinkFailure::new(reason));
    }

    pub(super) fn reject_link_with(&mut self, link: LinkId, failure: LinkFailure) {
        if let Some(connection) = self.connections.by_link.get(&link) {
            if failure.return_delay.is_some() {
                return self.fail_link(link, failure);
            }
            // Another version or key breaks no rule, and recurs at every dial.
            let is_mismatch = failure.wire_version.is_some() || failure.actual_key.is_some();
            let peer = self.peers.get(&connection.address);
            let last_error = peer.and_then(|peer| peer.last_error.as_ref());
            if !is_mismatch || last_error.is_none_or(|(_, message)| *message != failure.message) {
                tracing::warn!(address = &*connection.address, reason = %failure.message, "disconnecting peer");
            }
            self.traffic.rejected_link_count += u64::from(!is_mismatch);
            self.fail_link(link, failure);
        }
    }

    pub(super) fn close_link(&mut self, link: LinkId, reason: &dyn Display) {
        self.fail_link(link, LinkFailure::new(reason));
    }

    pub(super) fn fail_link(&mut self, link: LinkId, failure: LinkFailure) {
        if self.connections.get_peer(link).is_some() {
            self.replicator
                .close_session(self.app.now, &mut self.app.store, SessionId::Link(link));
            self.remove_router_link(link);
        }
        self.remove_connection(link, failure);
    }

    /// Resets the circuits of `link` and removes its ports. A second call does nothing.
    pub(super) fn remove_router_link(&mut self, link: LinkId) {
        if let Some(state) = self.router.handle_link_down(self.app.now, link) {
            self.save_router_state(link, &state);
        }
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
    pub(super) fn remove_connection(&mut self, link: LinkId, failure: LinkFailure) {
        let Some(connection) = self.connections.by_link.remove(&link) else {
            return;
        };
        tracing::debug!(address = &*connection.address, reason = %failure.message, "link closed");
        let code = failure.code.unwrap_or(match connection.established {
            Some(_) => PeerErrorCode::ConnectionLost,
            None if connection.requirements.is_none() => PeerErrorCode::HandshakeFailure,
            None => PeerErrorCode::Unreachable,
        });
        self.link_inputs.remove_link(link);
        self.deferred.admissions.take_messages(link);
        self.session_inputs.remove_link(link);
        let now = self.app.now;
        self.connections.remove_incoming(link, &connection.address);
        self.introductions.remove_link(now, link);
        let refused_version = self
            .links
            .get_link(link)
            .and_then(Link::get_refused_version);
        if let Some(version) = refused_version {
            self.refused_hosts
                .insert_host(now, connection.address.get_host(), version);
        }
        self.links.remove_link(link);
        self.outputs.push_back(Output::Close(link));
        self.are_peers_modified |=
            (connection.established.as_ref()).is_some_and(|(peer, _)| peer.kind.is_peer_relay());
        let (key, lifetime) = connection
            .established
            .map(|(peer, established_at)| (peer.key, now - established_at))
            .unzip();
        if let Some(key) = key {
            self.connections.by_key.remove(&(key, link));
            self.files.handle_link_down(link);
            self.close_community_link(link);
            self.app.handle_link_down(link);
            self.app.stop_invitation_uploads(link);
            self.outputs.push_back(Output::Event(Event::Peers));
        }
        let was_failover = key.is_some()
            && self
                .peers
                .get(&connection.address)
                .is_some_and(|peer| peer.source == PeerSource::Failover);
        for peer in self.peers.values_mut() {
            if was_failover && matches!(peer.state, DialState::Waiting(_)) {
                peer.state = DialState::Waiting(now);
            }
            let is_own_link = peer.get_link() == Some(link);
            if is_own_link || peer.relies_on_link_to(key) {
                peer.last_error = Some((code, failure.message.clone()));
                peer.is_duplicate = false;
                peer.must_upgrade = failure
                    .wire_version
                    .map(UpgradeSide::from_peer_version)
                    .or(peer
                        .must_upgrade
                        .filter(|_| code == PeerErrorCode::HandshakeFailure));
                peer.closed_link_bytes.0 += connection.bytes_sent;
                peer.closed_link_bytes.1 += connection.bytes_received;
                peer.current_key = failure.actual_key.or(peer.current_key);
                peer.schedule_redial(now, lifetime, &self.dial_config, &mut self.app.rng);
                peer.failback.record_link_end(lifetime);
                if let Some(delay) = failure.return_delay {
                    let jitter = Duration::from_secs(1).mul_f64(self.app.rng.random());
                    peer.state = DialState::Waiting(now + delay + jitter);
                    peer.failback.is_granted = true;
                }
                self.are_peers_modified = true;
            }
        }
    }
}

#[cfg(all(test, feature = "testing"))]
mod tests {
    use serde_json::json;
    use shardfeed_sync::Locality;

    use super::*;
    use crate::app::feed::{Audience, EntryQuery, NewEntry, PageRequest};
    use crate::testing::Network;

    #[test]
    fn devices_sync_over_a_direct_link_of_any_locality() {
        for (address, source, expected) in [
            ("192.168.1.2:1", PeerSource::Saved, Locality::Local),
            ("203.0.113.1:1", PeerSource::Discovered, Locality::Local),
            ("203.0.113.1:1", PeerSource::Saved, Locality::Remote),
        ] {
            let mut network = Network::new(1);
            let nodes @ [dialler, listener] = [network.add_device(), network.add_device()];
            let user_ids = nodes.map(|node| network.get_engine(node).app.get_user_id());
            let post = NewEntry::new(Audience::Public("posts".into()), &json!({"text": "post"}));
            for (node, other_id) in [(dialler, user_ids[1]), (listener, user_ids[0])] {
                (network.call(node, |app| app.follow_user(other_id, None))).unwrap();
                network.call(node, |app| app.publish_entry(&post)).unwrap();
            }
            network.move_node(listener, address);
            (network.call_engine(dialler, |engine| engine.add_peer(address.parse()?, source)))
                .unwrap();
            network.run_for(Duration::from_secs(5));
            for node in nodes {
                let connections = &network.get_engine(node).connections;
                let [link] = connections.list_links().try_into().unwrap();
                assert_eq!(connections.get_peer(link).unwrap().locality, expected);
                let page = network.call(node, |app| {
                    app.list_entries(&EntryQuery::default(), &PageRequest::default())
                });
                assert_eq!(page.unwrap().entries.len(), 2, "{address} {source:?}");
            }
        }
    }
}
