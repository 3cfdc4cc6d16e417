//! What a relay says about itself: its addresses, and the relays that its members may use in its place.
//!
//! A relay info travels only on a link to its relay, so the handshake authenticates it. Any listed
//! address must prove the listed key, so a relay may also pass on the address of one that has moved.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardfeed_core::codec::{DecodeError, decode_value, encode_value};
use shardfeed_core::crypto::compute_hash;
use shardfeed_core::{PeerKey, UserId};
use shardfeed_store::Store;
use shardfeed_sync::link::Protocol;
use shardfeed_sync::{LinkId, LinkKind, Priority, Role};

use super::{Address, AddressKind, Engine, Output, PeerAddress, PeerCode, log_failure};
use crate::app::mirrors::{MAX_HINT_COUNT, MirrorPrefix, StartHint};
use crate::{Event, Result};

shardfeed_store::define_tables! {
    /// Relay infos by the key of their relay.
    const RELAY_INFOS: Table<PeerKey, RelayInfo> = ("relay info/v2", Copied, User);
    /// The same in release 0.2.0: a user id, and pairs of a key and a TCP address.
    const LEGACY_RELAY_INFOS: Table<PeerKey, (UserId, Vec<(PeerKey, Address)>)> =
        ("relay info", Copied, User);
}

/// The largest number of addresses in a relay info.
const MAX_ADDRESS_COUNT: usize = 32;
/// A relay reports no shorter outage of another relay, because each report goes to every device.
const MIN_REPORTED_OUTAGE: Duration = Duration::from_secs(20);

/// Whether `store` has the info of a relay, which shows that this node has reached one that it dials.
pub(crate) fn has_relay_info(store: &Store) -> Result<bool> {
    Ok(!store.list_rows(RELAY_INFOS)?.is_empty()
        || !(store.list_rows(LEGACY_RELAY_INFOS)?).is_empty())
}

/// One port of a relay.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RelayAddress {
    pub(super) key: PeerKey,
    /// `None` for a sibling that the sender has not reached, and in a relay's copy for a second-hand address.
    pub(super) user_id: Option<UserId>,
    pub(super) kind: AddressKind,
    pub(super) address: Address,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RelayInfo {
    pub(super) user_id: UserId,
    /// First the relay's own, then those of its siblings.
    pub(super) addresses: Vec<RelayAddress>,
}

/// What a relay reports about the other relays that it cannot reach.
#[derive(Serialize, Deserialize)]
struct UnreachableRelays {
    /// Its own neighbours.
    direct_count: u32,
    /// The smallest `direct_count` of its connected neighbours. It is not passed on, so it cannot loop.
    indirect_count: u32,
}

/// The start of the hash of a [`RelayInfo`].
type InfoDigest = [u8; 8];

/// What a device sends to its relay.
#[derive(Default, Serialize, Deserialize)]
struct InfoRequest {
    /// The digest of the device's saved copy. The response omits an equal info.
    saved_digest: Option<InfoDigest>,
    /// The mirrors whose start histories the device needs.
    mirror_prefixes: Vec<MirrorPrefix>,
}

/// A relay info unless it is omitted, the sender's store id, its unreachable relays and its start hints.
type InfoMessage = (Option<RelayInfo>, u32, UnreachableRelays, Vec<StartHint>);

fn decode_info_message(bytes: &[u8]) -> Result<InfoMessage, DecodeError> {
    let message: InfoMessage = decode_value(bytes)?;
    let is_valid = |RelayInfo { addresses, .. }: &RelayInfo| {
        addresses.len() <= MAX_ADDRESS_COUNT
            && addresses.iter().all(|listed| listed.address.is_valid())
    };
    match message.0.as_ref().is_none_or(is_valid) {
        true => Ok(message),
        false => Err(DecodeError::Invalid("relay info")),
    }
}

impl RelayInfo {
    fn compute_digest(&self) -> InfoDigest {
        let hash = compute_hash("relay info digest", &[&encode_value(self)]);
        std::array::from_fn(|index| hash.0[index])
    }

    pub(super) fn load(store: &Store, key: PeerKey) -> Result<Option<Self>> {
        if let Some(relay_info) = store.get_row(RELAY_INFOS, &key)? {
            return Ok(Some(relay_info));
        }
        let legacy: Option<(UserId, Vec<_>)> = store.get_row(LEGACY_RELAY_INFOS, &key)?;
        let convert_address = |(key, address)| RelayAddress {
            key,
            user_id: None,
            kind: AddressKind::Tcp,
            address,
        };
        Ok(legacy.map(|(user_id, addresses)| Self {
            user_id,
            addresses: addresses.into_iter().map(convert_address).collect(),
        }))
    }

    pub(super) fn delete(store: &mut Store, key: PeerKey) -> Result<()> {
        store.delete_row(RELAY_INFOS, &key)?;
        store.delete_row(LEGACY_RELAY_INFOS, &key)?;
        Ok(())
    }

    pub(super) fn iter_addresses(&self, key: PeerKey) -> impl Iterator<Item = &RelayAddress> {
        self.addresses
            .iter()
            .filter(move |listed| listed.key == key)
    }

    /// Takes the addresses that `sibling_info` lists for the relay `key`, beside those that the relay
    /// itself announced.
    fn replace_second_hand_addresses(&mut self, key: PeerKey, sibling_info: &Self) {
        self.addresses
            .retain(|listed| listed.key != key || listed.user_id.is_some());
        for listed in sibling_info.iter_addresses(key) {
            if self
                .iter_addresses(key)
                .all(|known| known.address != listed.address)
            {
                self.addresses.push(RelayAddress {
                    user_id: None,
                    ..listed.clone()
                });
            }
        }
    }

    fn lists_key(&self, key: PeerKey) -> bool {
        self.iter_addresses(key).next().is_some()
    }
}

/// The addresses that a relay gives out.
#[derive(Debug, Clone, Default)]
pub struct RelayInfoConfig {
    /// The `host:port` at which the relay can be reached, or will be after a move.
    pub public_addresses: Vec<String>,
    /// The `host:port` at which browsers reach its web port.
    pub web_address: Option<String>,
    /// The relays that its members use while it is down. By default, the pinned relays that it dials.
    pub siblings: Option<Vec<(PeerKey, String)>>,
}

impl Engine {
    /// Returns the address of `code` that this node can dial. If the code lacks one, the infos of this
    /// node's relays may have it.
    pub fn resolve_peer_code(&self, code: &PeerCode) -> PeerAddress {
        let kind = self.dial_config.address_kind;
        let mut peer = code.select_address(kind);
        if code.get_address(kind).is_none() {
            let relay_infos = self
                .peers
                .values()
                .filter_map(|peer| peer.relay_info.as_ref());
            let mut known = relay_infos.flat_map(|relay_info| &relay_info.addresses);
            let is_named =
                |listed: &&RelayAddress| code.get_address(listed.kind) == Some(&*listed.address);
            let key = code
                .key
                .or(known.clone().find(is_named).map(|listed| listed.key));
            if let Some(listed) =
                known.find(|listed| Some(listed.key) == key && listed.kind == kind)
            {
                peer.address = listed.address.to_string();
            }
        }
        peer
    }

    /// Sends this relay's info on every link if it has changed.
    pub(super) fn publish_relay_info(&mut self) {
        if !self.app.config.is_relay {
            return;
        }
        // Every restore renews the lower 32 bits.
        let store_id = self.app.store.read_cursor().incarnation as u32;
        let unreachable = self.count_unreachable_relays();
        let message = encode_value(&(self.compile_relay_info(), store_id, unreachable));
        if message != self.relay_info_message {
            self.relay_info_message = message;
            for link in self.connections.list_links() {
                self.send_relay_info(link);
            }
        }
    }

    /// Counts the peers that this relay is set to dial and has not reached for a while, except those
    /// that have answered as devices. A relay that dials none counts the loss of its last relay link.
    fn count_unreachable_relays(&mut self) -> UnreachableRelays {
        let relay_links = self.connections.by_link.values().filter(|connection| {
            (connection.established.as_ref()).is_some_and(|(peer, _)| peer.kind.is_peer_relay())
        });
        let indirect_count = relay_links.map(|link| link.unreachable_relay_count).min();
        self.has_linked_relay |= indirect_count.is_some();
        let is_cut_off = self.has_linked_relay
            && indirect_count.is_none()
            && self.peers.values().all(|peer| peer.relay_info.is_none());
        let unreachable = self.peers.values().filter(|peer| {
            peer.source.is_chosen_by_user()
                && (peer.relay_info.is_some() || peer.current_key.is_none())
                && peer.has_failed_for(self.app.now, MIN_REPORTED_OUTAGE)
                && (peer.get_key())
                    .is_none_or(|key| self.connections.find_links(key).next().is_none())
        });
        UnreachableRelays {
            direct_count: (unreachable.count() as u32).max(is_cut_off.into()),
            indirect_count: indirect_count.unwrap_or(0),
        }
    }

    /// Sends the info again to all relays or to all devices, because its start hints have changed.
    pub(super) fn send_start_hints(&mut self, is_for_relay: bool) {
        for link in self.connections.list_links() {
            let peer = self.connections.get_peer(link);
            if peer.is_some_and(|peer| peer.kind.is_peer_relay() == is_for_relay) {
                self.send_relay_info(link);
            }
        }
    }

    /// A device's request arrives with the end of its handshake, so its relay waits for that.
    pub(super) fn start_info_exchange(&mut self, link: LinkId) {
        match self.connections.get_peer(link).map(|peer| peer.kind) {
            Some(LinkKind::Uplink) => self.request_relay_info(link, Vec::new()),
            Some(LinkKind::Downlink) => {}
            _ => self.send_relay_info(link),
        }
    }

    fn find_saved_info(&self, link: LinkId) -> Option<&RelayInfo> {
        let key = self.connections.get_peer(link)?.key;
        (self.peers.values())
            .filter(|peer| peer.record.pinned_key == Some(key))
            .find_map(|peer| peer.relay_info.as_ref())
    }

    fn request_relay_info(&mut self, link: LinkId, mirror_prefixes: Vec<MirrorPrefix>) {
        let request = InfoRequest {
            saved_digest: self.find_saved_info(link).map(RelayInfo::compute_digest),
            mirror_prefixes,
        };
        self.queue_info_message(link, encode_value(&request));
    }

    fn send_relay_info(&mut self, link: LinkId) {
        self.send_requested_info(link, &InfoRequest::default());
    }

    fn send_requested_info(&mut self, link: LinkId, request: &InfoRequest) {
        if let Ok((relay_info, store_id, unreachable)) = decode_value(&self.relay_info_message)
            && let Some(peer) = self.connections.get_peer(link)
            && (peer.kind != LinkKind::Direct || peer.role == Role::Initiator)
        {
            let relay_info = Some(relay_info).filter(|relay_info: &RelayInfo| {
                request.saved_digest != Some(relay_info.compute_digest())
            });
            let hints =
                (self.app).list_start_hints(peer.kind.is_peer_relay(), &request.mirror_prefixes);
            let message: InfoMessage = (relay_info, store_id, unreachable, hints);
            self.queue_info_message(link, encode_value(&message));
        }
    }

    fn queue_info_message(&mut self, link: LinkId, message: Vec<u8>) {
        if let Some(state) = self.links.get_link_mut(link)
            && let Err(error) = state.send_message(Priority::CatchUp, Protocol::RelayInfo, message)
        {
            self.close_link(link, &error);
        }
    }

    fn handle_info_request(&mut self, link: LinkId, message: &[u8]) {
        match decode_value::<InfoRequest>(message) {
            Ok(mut request) => {
                request.mirror_prefixes.truncate(MAX_HINT_COUNT);
                self.send_requested_info(link, &request)
            }
            Err(error) => self.reject_link(link, &error),
        }
    }

    pub(super) fn handle_relay_info(&mut self, link: LinkId, message: &[u8]) {
        if (self.connections.get_peer(link)).is_some_and(|peer| peer.kind == LinkKind::Downlink) {
            return self.handle_info_request(link, message);
        }
        match decode_info_message(message) {
            Ok((relay_info, store_id, unreachable, hints)) => {
                let unreachable_count = match self.app.config.is_relay {
                    true => unreachable.direct_count,
                    false => (unreachable.direct_count).saturating_add(unreachable.indirect_count),
                };
                if let Some(connection) = self.connections.by_link.get_mut(&link)
                    && std::mem::replace(&mut connection.unreachable_relay_count, unreachable_count)
                        != unreachable_count
                {
                    self.are_peers_modified |= self.app.config.is_relay;
                    self.outputs.push_back(Output::Event(Event::Peers));
                }
                if let Some(peer) = self.connections.get_peer(link) {
                    let (kind, key) = (peer.kind, peer.key);
                    match self.app.handle_start_hints(link, kind, hints) {
                        Ok(prefixes) if kind == LinkKind::Uplink && !prefixes.is_empty() => {
                            self.request_relay_info(link, prefixes)
                        }
                        result => log_failure("apply start hints", result.map(drop)),
                    }
                    if kind.is_trusted() {
                        let result = self.app.reset_receipts_after_restore(key, store_id);
                        log_failure("reset receipts", result);
                    }
                }
                if let Some(relay_info) = relay_info.or_else(|| self.find_saved_info(link).cloned())
                {
                    self.apply_relay_info(link, relay_info)
                }
            }
            Err(error) => self.reject_link(link, &error),
        }
    }

    fn apply_relay_info(&mut self, link: LinkId, relay_info: RelayInfo) {
        let Some(sender) = self
            .connections
            .get_peer(link)
            .filter(|peer| peer.kind.is_peer_relay())
            .map(|peer| peer.key)
        else {
            // It is kept only to suggest the sender's address to the user.
            return self.connections.set_relay_info(link, relay_info);
        };
        let mut replaced = Vec::new();
        for (address, peer) in self
            .peers
            .iter_mut()
            .filter(|(_, peer)| peer.source.is_chosen_by_user())
        {
            let Some(key) = peer.record.pinned_key else {
                continue;
            };
            let updated = match &peer.relay_info {
                _ if key == sender => relay_info.clone(),
                // A sibling knows where the relay has moved, or which key has replaced it.
                Some(known) if known.lists_key(sender) => {
                    let mut updated = known.clone();
                    if relay_info.lists_key(key) && self.app.config.is_relay {
                        updated.replace_second_hand_addresses(key, &relay_info);
                    } else if relay_info.lists_key(key) {
                        updated.addresses.retain(|listed| listed.key != key);
                        updated
                            .addresses
                            .splice(..0, relay_info.iter_addresses(key).cloned());
                    } else if peer.has_key_changed() && !peer.record.is_key_required {
                        let successor = peer
                            .current_key
                            .filter(|current| relay_info.lists_key(*current));
                        replaced.extend(successor.map(|successor| (address.clone(), successor)));
                    }
                    updated
                }
                _ => continue,
            };
            if peer.relay_info.as_ref() != Some(&updated) {
                log_failure(
                    "save a relay info",
                    self.app.store.put_row(RELAY_INFOS, &key, &updated),
                );
                peer.relay_info = Some(updated);
                self.are_peers_modified = true;
            }
        }
        self.connections.set_relay_info(link, relay_info);
        for (address, key) in replaced {
            self.pin_key(&address, key);
            // Only a new handshake makes the link an uplink.
            if let Some(link) = self.peers[&address].get_link()
                && !self.app.config.is_relay
            {
                self.close_link(link, &"a sibling lists the relay's new key");
            }
        }
    }

    /// Applies the info that the relay with `key` sent before that key was pinned.
    pub(super) fn reapply_relay_info(&mut self, key: PeerKey) {
        if let Some((link, relay_info)) = self.connections.find_relay_info(key) {
            self.apply_relay_info(link, relay_info.clone());
        }
    }

    fn compile_relay_info(&self) -> RelayInfo {
        let (config, user_id) = (&self.relay_info_config, self.app.get_user_id());
        let tcp_addresses = config
            .public_addresses
            .iter()
            .map(|address| (AddressKind::Tcp, address));
        let web_address = config
            .web_address
            .iter()
            .map(|address| (AddressKind::Web, address));
        let mut addresses = Vec::from_iter(tcp_addresses.chain(web_address).map(
            |(kind, address)| RelayAddress {
                key: self.get_peer_key(),
                user_id: Some(user_id),
                kind,
                address: address.as_str().into(),
            },
        ));
        let list_pinned_relays = || {
            let relays = self
                .peers
                .iter()
                .filter(|(_, peer)| peer.relay_info.is_some());
            Vec::from_iter(
                relays
                    .filter_map(|(address, peer)| Some((peer.record.pinned_key?, address.clone()))),
            )
        };
        let parse_siblings = |siblings: &[(PeerKey, String)]| {
            Vec::from_iter((siblings.iter()).map(|(key, address)| (*key, address.as_str().into())))
        };
        let siblings = (config.siblings.as_deref()).map_or_else(list_pinned_relays, parse_siblings);
        for (key, address) in siblings {
            let peer = self.peers.get(&address);
            let key = peer.and_then(|peer| peer.record.pinned_key).unwrap_or(key);
            let relay_info = peer.and_then(|peer| peer.relay_info.as_ref());
            // Two relays that published each other's second-hand addresses would swap them for ever.
            let announced = Vec::from_iter(
                relay_info
                    .iter()
                    .flat_map(|relay_info| relay_info.iter_addresses(key))
                    .filter(|listed| listed.user_id.is_some()),
            );
            if announced
                .iter()
                .all(|listed| listed.kind != AddressKind::Tcp)
            {
                addresses.push(RelayAddress {
                    key,
                    user_id: relay_info.map(|relay_info| relay_info.user_id),
                    kind: AddressKind::Tcp,
                    address,
                });
            }
            addresses.extend(announced.into_iter().cloned());
        }
        addresses.truncate(MAX_ADDRESS_COUNT);
        RelayInfo { user_id, addresses }
    }
}
