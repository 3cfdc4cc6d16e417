//! What a relay says about itself: its addresses, and the relays that its members may use in its place.
//!
//! A relay info travels only on a link to its relay, so the handshake authenticates it. Any listed
//! address must prove the listed key, so a relay may also pass on the address of one that has moved.

use serde::{Deserialize, Serialize};
use shardfeed_core::codec::{DecodeError, decode_value, encode_value};
use shardfeed_core::{PeerKey, UserId};
use shardfeed_sync::link::Protocol;
use shardfeed_sync::{LinkId, LinkKind, Priority};

use super::{Engine, PeerAddress, log_failure};

/// Relay infos by the key of their relay.
pub(super) const RELAY_INFO_NAMESPACE: &str = "relay info";
/// The largest number of addresses in a relay info.
const MAX_ADDRESS_COUNT: usize = 16;

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RelayInfo {
    pub(super) user_id: UserId,
    /// Keys with a `host:port`: first the relay's own, then those of its siblings.
    pub(super) addresses: Vec<(PeerKey, String)>,
}

impl RelayInfo {
    fn decode(message: &[u8]) -> Result<Self, DecodeError> {
        let relay_info: Self = decode_value(message)?;
        let is_valid = |(_, text): &(PeerKey, String)| {
            text.parse::<PeerAddress>()
                .is_ok_and(|parsed| parsed.address == *text)
        };
        if relay_info.addresses.len() > MAX_ADDRESS_COUNT
            || !relay_info.addresses.iter().all(is_valid)
        {
            return Err(DecodeError::Invalid("relay info"));
        }
        Ok(relay_info)
    }

    fn iter_addresses(&self, key: PeerKey) -> impl Iterator<Item = &(PeerKey, String)> {
        self.addresses
            .iter()
            .filter(move |(listed_key, _)| *listed_key == key)
    }
}

/// The addresses that a relay gives out.
#[derive(Debug, Clone, Default)]
pub struct RelayInfoConfig {
    /// The `host:port` at which the relay can be reached, or will be after a move.
    pub public_addresses: Vec<String>,
    /// The relays that its members use while it is down. By default, the pinned relays that it dials.
    pub siblings: Option<Vec<(PeerKey, String)>>,
}

impl Engine {
    /// Sends this relay's info on every link if it has changed.
    pub(super) fn publish_relay_info(&mut self) {
        if !self.app.config.is_relay {
            return;
        }
        let message = encode_value(&self.compile_relay_info());
        if message != self.relay_info_message {
            self.relay_info_message = message;
            for link in self.connections.list_links() {
                self.send_relay_info(link);
            }
        }
    }

    pub(super) fn send_relay_info(&mut self, link: LinkId) {
        if self.app.config.is_relay
            && self
                .connections
                .get_peer(link)
                .is_some_and(|peer| peer.kind != LinkKind::Lan)
            && let Some(state) = self.links.get_link_mut(link)
            && let Err(error) = state.send_message(
                Priority::CatchUp,
                Protocol::RelayInfo,
                self.relay_info_message.clone(),
            )
        {
            self.close_link(link, &error);
        }
    }

    pub(super) fn handle_relay_info(&mut self, link: LinkId, message: &[u8]) {
        let relay_info = match RelayInfo::decode(message) {
            Ok(relay_info) => relay_info,
            Err(error) => return self.reject_link(link, &error),
        };
        let Some(sender) = self
            .connections
            .get_peer(link)
            .filter(|peer| peer.kind.is_peer_relay())
            .map(|peer| peer.key)
        else {
            return;
        };
        self.connections.set_user_id(link, relay_info.user_id);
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
                Some(known) if known.iter_addresses(sender).next().is_some() => {
                    let mut updated = known.clone();
                    if relay_info.iter_addresses(key).next().is_some() {
                        updated
                            .addresses
                            .retain(|(listed_key, _)| *listed_key != key);
                        updated
                            .addresses
                            .splice(..0, relay_info.iter_addresses(key).cloned());
                    } else if peer.has_key_changed() && !peer.record.is_key_required {
                        let successor = peer
                            .current_key
                            .filter(|current| relay_info.iter_addresses(*current).next().is_some());
                        replaced.extend(successor.map(|successor| (address.clone(), successor)));
                    }
                    updated
                }
                _ => continue,
            };
            if peer.relay_info.as_ref() != Some(&updated) {
                log_failure(
                    "save a relay info",
                    self.app
                        .store
                        .put_value(RELAY_INFO_NAMESPACE, &key.0, &updated),
                );
                peer.relay_info = Some(updated);
                self.are_peers_modified = true;
            }
        }
        for (address, key) in replaced {
            self.pin_key(&address, key);
        }
    }

    fn compile_relay_info(&self) -> RelayInfo {
        let own_key = self.get_peer_key();
        let mut addresses = Vec::from_iter(
            self.relay_info_config
                .public_addresses
                .iter()
                .map(|address| (own_key, address.clone())),
        );
        if let Some(siblings) = &self.relay_info_config.siblings {
            addresses.extend(siblings.iter().cloned());
        } else {
            for (address, peer) in &self.peers {
                if let (Some(key), Some(relay_info)) = (peer.record.pinned_key, &peer.relay_info) {
                    let announced = Vec::from_iter(relay_info.iter_addresses(key).cloned());
                    addresses.extend(if announced.is_empty() {
                        vec![(key, address.clone())]
                    } else {
                        announced
                    });
                }
            }
        }
        addresses.truncate(MAX_ADDRESS_COUNT);
        RelayInfo {
            user_id: self.app.get_user_id(),
            addresses,
        }
    }
}
