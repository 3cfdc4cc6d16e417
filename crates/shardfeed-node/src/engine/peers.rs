//! The peers that a node dials.

use std::collections::BTreeSet;

use shardfeed_core::{Instant, PeerKey};
use shardfeed_sync::link::{RelayChoice, ReturnPolicy};
use shardfeed_sync::{LinkId, LinkKind};

use super::connections::DialRequirements;
use super::peer::{DialState, Peer, PeerRecord};
use super::relay_info::RelayInfo;
use super::{
    Address, AddressKind, Engine, Lifecycle, Output, PeerAddress, PeerSource, log_failure,
};
use crate::{Error, Event, Result};

shardfeed_store::define_tables! {
    const PEERS: Table<String, PeerRecord> = ("peers", Copied, Machine);
    /// The addresses that the user of a browser device has removed. It has no configuration file to edit.
    const REMOVED_PEERS: Table<String, ()> = ("removed peers", Copied, Machine);
}

/// The largest number of peers that one node dials.
pub const MAX_PEERS: usize = 256;

impl Engine {
    /// Adds a relay of the user's community. An address that the user has chosen keeps its pin.
    pub(super) fn add_community_relay(&mut self, code: &super::PeerCode) {
        let peer = self.resolve_peer_code(code);
        let held = self.peers.get(&Address::from(peer.address.as_str()));
        if !held.is_some_and(|held| held.source.is_chosen_by_user()) {
            super::log_failure("add a relay", self.add_peer(peer, PeerSource::Saved));
        }
    }

    /// Starts dialling a peer. Adding an address as [`PeerSource::Saved`] resets its pin.
    pub fn add_peer(
        &mut self,
        PeerAddress { key, address }: PeerAddress,
        source: PeerSource,
    ) -> Result<()> {
        let address = Address::from(address);
        let is_known = self.peers.contains_key(&address);
        if is_known && !source.is_chosen_by_user() {
            return Ok(());
        }
        if !is_known && self.peers.len() >= MAX_PEERS {
            return Err(Error::LimitExceeded(format!(
                "cannot add peer {address}: a node dials at most {MAX_PEERS} peers"
            )));
        }
        let stored: PeerRecord = self.app.store.get_row(PEERS, &address)?.unwrap_or_default();
        // Every start adds the configured peers again, which must not weaken what the user saved.
        let is_configured = source == PeerSource::Configured;
        let record = PeerRecord {
            pinned_key: key.or(stored.pinned_key.filter(|_| is_configured)),
            is_key_required: key.is_some()
                || is_configured && stored.is_saved && stored.is_key_required,
            is_saved: stored.is_saved || source == PeerSource::Saved,
        };
        self.outputs.push_back(Output::Event(Event::Peers));
        let moved_address = match record.pinned_key.filter(|_| source.is_chosen_by_user()) {
            Some(key) => self.load_moved_address(&address, key)?,
            None => None,
        };
        if source == PeerSource::Saved {
            self.app.store.delete_row(REMOVED_PEERS, &address)?;
            self.record_peer_change(&address);
        }
        let previous = self.stop_dialling(&address);
        if previous
            .is_some_and(|peer| peer.is_failing && peer.record.pinned_key != record.pinned_key)
        {
            self.retain_sibling();
        }
        let mut peer = Peer::new(self.app.now, record, source);
        peer.moved_address = moved_address;
        if source.is_chosen_by_user() {
            if peer.record != stored {
                self.app.store.put_row(PEERS, &address, &peer.record)?;
            }
            if let Some(key) = peer.record.pinned_key {
                peer.relay_info = RelayInfo::load(&self.app.store, key)?;
            }
        }
        self.peers.insert(address, peer);
        if let Some(key) = key.filter(|_| source.is_chosen_by_user()) {
            self.reapply_relay_info(key);
        }
        self.are_peers_modified = true;
        Ok(())
    }

    /// Disconnects from a peer and deletes its pin.
    pub fn remove_peer(&mut self, address: &str) -> Result<()> {
        let address = &Address::from(address);
        if (self.peers.get(address)).is_some_and(|peer| peer.source.is_chosen_by_user()) {
            self.record_peer_change(address);
        }
        let peer = self.stop_dialling(address).ok_or_else(|| {
            Error::NotFound(format!("{address} is not a peer that this node dials"))
        })?;
        self.outputs.push_back(Output::Event(Event::Peers));
        if peer.source.is_chosen_by_user() {
            self.app.store.delete_row(PEERS, address)?;
            if self.dial_config.address_kind == AddressKind::Web {
                self.app.store.put_row(REMOVED_PEERS, address, &())?;
            }
            self.save_moved_address(address, None)?;
            if let Some(key) = peer
                .record
                .pinned_key
                .filter(|key| !self.is_key_pinned(*key))
            {
                RelayInfo::delete(&mut self.app.store, key)?;
            }
        }
        Ok(())
    }

    /// Keeps the settings of the peer at `address` until the next commit.
    fn record_peer_change(&mut self, address: &Address) {
        let previous = (self.peers.get(address)).map(|peer| peer.copy_settings(self.app.now));
        (self.uncommitted_peers.entry(address.clone())).or_insert(previous);
    }

    /// Undoes the user's changes of peers whose commit has failed.
    pub(super) fn roll_back_peers(&mut self) {
        for (address, previous) in std::mem::take(&mut self.uncommitted_peers) {
            self.stop_dialling(&address);
            self.peers.extend(previous.map(|peer| (address, peer)));
            self.are_peers_modified = true;
            self.outputs.push_back(Output::Event(Event::Peers));
        }
    }

    /// Replaces the peers found on the local network. One that is connected is kept.
    pub fn set_discovered_peers(&mut self, addresses: BTreeSet<String>) {
        self.peers.retain(|address, peer| {
            peer.source != PeerSource::Discovered
                || peer.get_link().is_some()
                || addresses.contains(&**address)
        });
        for address in addresses {
            log_failure(
                "dial a discovered peer",
                self.add_peer(PeerAddress { key: None, address }, PeerSource::Discovered),
            );
        }
    }

    /// Whether the last dial of `address` failed or its link stalled, or `None` if it is not dialled.
    pub fn is_peer_failing(&self, address: &str) -> Option<bool> {
        let peer = self.peers.get(address)?;
        Some(peer.is_failing && !matches!(peer.state, DialState::Redundant | DialState::Moved(_)))
    }

    /// Adds those of the configured `addresses` that the user has not removed.
    pub(super) fn add_configured_peers(&mut self, addresses: Vec<PeerAddress>) -> Result<()> {
        for peer in addresses {
            let removal = self.app.store.get_row(REMOVED_PEERS, &peer.address)?;
            if removal.is_none() {
                self.add_peer(peer, PeerSource::Configured)?;
            }
        }
        Ok(())
    }

    pub(super) fn load_saved_peers(&mut self) -> Result<()> {
        for (address, record) in self.app.store.list_rows(PEERS)? {
            if record.is_saved {
                let key = record.pinned_key.filter(|_| record.is_key_required);
                self.add_peer(
                    PeerAddress {
                        key,
                        address: address.clone(),
                    },
                    PeerSource::Configured,
                )?;
                self.peers
                    .entry(address.into())
                    .and_modify(|peer| peer.source = PeerSource::Saved);
            }
        }
        Ok(())
    }

    pub(super) fn poll_dial_timeout(&self) -> Option<Instant> {
        let deadlines = self
            .peers
            .values()
            .filter_map(|peer| self.get_dial_deadline(peer));
        deadlines
            .chain((self.peers.values()).filter_map(|peer| peer.deferral?.deadline))
            .chain(self.are_peers_modified.then_some(self.app.now))
            .chain(self.poll_retention_timeout())
            .min()
    }

    /// Dials the peers that are due, and gives up on dials that take too long.
    pub(super) fn run_dial_timers(&mut self) {
        let now = self.app.now;
        loop {
            self.update_standbys();
            let is_retention_over = self.poll_retention_timeout().is_some_and(|end| end <= now);
            if std::mem::take(&mut self.are_peers_modified) || is_retention_over {
                self.update_failover();
                self.update_relay_choice();
                self.publish_relay_info();
                log_failure("save the known relays", self.save_known_relays());
            }
            let is_due = |peer| {
                self.get_dial_deadline(peer)
                    .is_some_and(|deadline| deadline <= now)
            };
            let Some((address, peer)) = self.peers.iter().find(|(_, peer)| is_due(peer)) else {
                let is_dialling_relay = self.peers.values().any(|peer| {
                    peer.relay_info.is_some() && matches!(peer.state, DialState::Dialling(..))
                });
                return self
                    .router
                    .set_dialling_relay(is_dialling_relay || self.app.config.is_relay);
            };
            let (address, mut state, mut is_failing) =
                (address.clone(), peer.state, peer.is_failing);
            match state {
                DialState::Dialling(link, _) if is_failing => {
                    let timeout = self.dial_config.dial_timeout;
                    self.close_link(link, &format_args!("no connection within {timeout:?}"));
                    continue;
                }
                DialState::Dialling(..) => (is_failing, self.are_peers_modified) = (true, true),
                DialState::Waiting(_) if self.is_connected_at_moved_address(peer) => {
                    log_failure(
                        "save the key at the first address of a moved relay",
                        self.record_foreign_keys(None),
                    );
                    (self.peers.entry(address)).and_modify(|peer| peer.schedule_probe(now));
                    continue;
                }
                DialState::Waiting(_) if self.find_listed_link(peer).is_some() => {
                    state = DialState::Redundant;
                }
                _ => {
                    let may_wait = !peer.failback.is_granted && self.is_relay_replaced(peer);
                    let return_policy = match may_wait {
                        true => ReturnPolicy::Wait,
                        false => ReturnPolicy::Immediate,
                    };
                    let requirements = self.get_dial_requirements(peer);
                    let link = (self.connections).insert_outgoing(
                        address.clone(),
                        requirements,
                        return_policy,
                    );
                    self.outputs.push_back(Output::Dial(link, address.clone()));
                    state = DialState::Dialling(link, now);
                }
            }
            self.peers
                .entry(address)
                .and_modify(|peer| (peer.state, peer.is_failing) = (state, is_failing));
        }
    }

    /// Returns an established link to `peer`, whoever dialled it and at whichever address. A link on
    /// which a relay that the user chose does not act as one does not count.
    pub(super) fn find_peer_link(&self, peer: &Peer) -> Option<LinkId> {
        let key = peer.get_key()?;
        let accepts_lan = peer.source == PeerSource::Discovered && !self.is_key_pinned(key);
        self.connections.find_links(key).find(|link| {
            let is_unchosen_relay = self
                .connections
                .get_peer(*link)
                .is_some_and(|info| info.kind == LinkKind::Direct && info.is_relay);
            accepts_lan || !is_unchosen_relay
        })
    }

    /// Like [`find_peer_link`](Self::find_peer_link), but the link of another listed address counts only
    /// if this address has answered too.
    pub(super) fn find_listed_link(&self, peer: &Peer) -> Option<LinkId> {
        let link = self.find_peer_link(peer)?;
        let is_dialler = |other: &Peer| other.get_link() == Some(link);
        let moved_peer =
            (peer.moved_address.as_ref()).and_then(|moved| self.peers.get(&moved.address));
        let has_answered = is_dialler(peer)
            || moved_peer.is_some_and(is_dialler)
            || peer.is_duplicate
            || peer.source == PeerSource::Discovered;
        let mut listed_peers = self
            .peers
            .values()
            .filter(|other| self.is_peer_listed(other));
        (has_answered || !listed_peers.any(is_dialler)).then_some(link)
    }

    /// The other address of a relay that has moved is listed as that relay.
    pub(super) fn is_peer_listed(&self, peer: &Peer) -> bool {
        peer.source != PeerSource::Failover
            || !self.peers.values().any(|other| {
                other.source.is_chosen_by_user()
                    && other.record.pinned_key == peer.record.pinned_key
            })
    }

    /// Pins `key` on first use.
    pub(super) fn record_dial_success(&mut self, address: &Address, link: LinkId, key: PeerKey) {
        let is_return = (self.peers.get(address)).is_some_and(|peer| self.is_relay_replaced(peer));
        let Some(peer) = self
            .peers
            .get_mut(address)
            .filter(|peer| peer.get_link() == Some(link))
        else {
            return;
        };
        peer.failback.has_returned = is_return;
        (peer.state, peer.current_key) = (DialState::Established(link), Some(key));
        (peer.last_error, peer.must_upgrade, peer.is_failing) = (None, None, false);
        if peer.has_key_changed() {
            // A device keeps dialling the siblings, because this link is no uplink.
            peer.is_failing = !self.app.config.is_relay && peer.relay_info.is_some();
            tracing::warn!(address = &**address, %key, "peer key differs from the pinned key; treating the peer as unpinned");
        } else if peer.record.pinned_key.is_none() && peer.source.is_chosen_by_user() {
            self.pin_key(address, key);
        }
        log_failure(
            "save the address of a moved relay",
            self.record_relay_address(address, key),
        );
    }

    pub(super) fn pin_key(&mut self, address: &Address, key: PeerKey) {
        if let Some(peer) = self.peers.get_mut(address) {
            peer.record.pinned_key = Some(key);
            log_failure(
                "pin a peer key",
                self.app.store.put_row(PEERS, address, &peer.record),
            );
            self.reapply_relay_info(key);
        }
    }

    pub(super) fn is_key_pinned(&self, key: PeerKey) -> bool {
        self.peers
            .values()
            .any(|peer| peer.record.pinned_key == Some(key))
    }

    pub(super) fn stop_dialling(&mut self, address: &Address) -> Option<Peer> {
        let peer = self.peers.remove(address)?;
        if let Some(link) = peer.get_link() {
            self.close_link(link, &"the peer was removed");
        }
        self.are_peers_modified = true;
        Some(peer)
    }

    /// Closes the links to other relays when the user gains or loses a relay, because the router treats
    /// them differently from then on.
    fn update_relay_choice(&mut self) {
        let is_possible_relay = |peer: &Peer| {
            let is_uplink = |link| {
                self.connections
                    .get_peer(link)
                    .is_some_and(|info| info.kind == LinkKind::Uplink)
            };
            peer.relay_info.is_some()
                || peer.current_key.is_none() && self.find_peer_link(peer).is_none()
                || peer.get_link().is_some_and(is_uplink)
        };
        let has_chosen_relay = self
            .peers
            .values()
            .any(|peer| peer.source.is_chosen_by_user() && is_possible_relay(peer));
        if std::mem::replace(&mut self.has_chosen_relay, has_chosen_relay) != has_chosen_relay {
            for link in self.connections.list_links() {
                if self
                    .connections
                    .get_peer(link)
                    .is_some_and(|info| info.kind == LinkKind::Direct && info.is_relay)
                {
                    self.close_link(link, &"the user's relays changed");
                }
            }
        }
    }

    /// A slow dial first makes the peer count as failing, and later times out. A link has its own timers.
    fn get_dial_deadline(&self, peer: &Peer) -> Option<Instant> {
        let config = &self.dial_config;
        match peer.state {
            _ if self.lifecycle == Lifecycle::Paused => None,
            DialState::Waiting(deadline) | DialState::Moved(deadline) => Some(deadline),
            DialState::Dialling(link, started_at) => {
                match (peer.is_failing, self.connections.is_stream_open(link)) {
                    (false, false) => Some(started_at + config.connect_failover_delay),
                    (false, true) => Some(started_at + config.handshake_failover_delay),
                    (true, false) => Some(started_at + config.dial_timeout),
                    (true, true) => None,
                }
            }
            DialState::Established(_) | DialState::Redundant => None,
        }
    }

    /// A relay that was reinstalled looks like an impostor. Without a required key it gets a link as the
    /// last resort, but only that of a relay that the user did not add.
    fn get_dial_requirements(&self, peer: &Peer) -> DialRequirements {
        let relay_choice = match (peer.source, peer.record.pinned_key) {
            (PeerSource::Discovered, _) => RelayChoice::Keys(self.list_trusted_keys()),
            (_, Some(key)) => RelayChoice::Keys(vec![key]),
            (_, None) => RelayChoice::Any,
        };
        let is_key_required = peer.record.is_key_required || self.has_usable_alternative(peer);
        DialRequirements {
            expected_key: peer.record.pinned_key.filter(|_| is_key_required),
            relay_choice,
            is_discovered: peer.source == PeerSource::Discovered,
        }
    }
}
