//! Remembers where a relay answers after it has left the address that the user added.
//!
//! Its info lists only `public_address`, which is already the next address while a move is prepared.

use shardfeed_core::PeerKey;

use crate::Result;
use crate::engine::peer::Peer;
use crate::engine::relay_info::RelayAddress;
use crate::engine::{Address, Engine};

shardfeed_store::define_tables! {
    /// Maps the address of a peer to the one at which it answers now.
    const MOVED_ADDRESSES: Table<String, Address> = ("peers/moved/v1", Copied, Machine);
    /// Maps that address to a key that it presented while the relay was answering elsewhere.
    const FOREIGN_KEYS: Table<String, PeerKey> = ("peers/foreign keys/v1", Copied, Machine);
}

impl Engine {
    /// Returns the `moved_address` of the peer at `address`, which is about to pin `key`.
    pub(in crate::engine) fn load_moved_address(
        &mut self,
        address: &Address,
        key: PeerKey,
    ) -> Result<Option<RelayAddress>> {
        if let Some((moved_address, _)) = (self.peers.get(address))
            .and_then(|peer| self.find_replacement(peer))
            .filter(|(_, replacement)| replacement.current_key == Some(key))
        {
            self.save_moved_address(address, Some(&moved_address.clone()))?;
        }
        let moved_address = self.app.store.get_row(MOVED_ADDRESSES, address)?;
        Ok(moved_address.map(|address| self.create_relay_address(address, key)))
    }

    pub(in crate::engine) fn save_moved_address(
        &mut self,
        address: &Address,
        moved_address: Option<&Address>,
    ) -> Result<()> {
        let store = &mut self.app.store;
        match moved_address {
            Some(moved_address) => store.put_row(MOVED_ADDRESSES, address, moved_address)?,
            None => {
                store.delete_row(MOVED_ADDRESSES, address)?;
                store.delete_row(FOREIGN_KEYS, address)?;
            }
        }
        Ok(())
    }

    /// Records that the node with `key` answered a dial of `dialled_address`.
    pub(in crate::engine) fn record_relay_address(
        &mut self,
        dialled_address: &Address,
        key: PeerKey,
    ) -> Result<()> {
        let is_announced = |peer| {
            let mut alternatives = self.list_alternatives(peer).into_iter();
            alternatives.any(|listed| listed.key == key && listed.address == *dialled_address)
        };
        let peers = self.peers.iter().filter(|(address, peer)| {
            peer.record.pinned_key == Some(key)
                && (*address == dialled_address || is_announced(peer))
        });
        for address in Vec::from_iter(peers.map(|(address, _)| address.clone())) {
            let moved_address = (address != *dialled_address).then_some(dialled_address);
            let updated =
                moved_address.map(|address| self.create_relay_address(address.clone(), key));
            if let Some(peer) = self.peers.get_mut(&address)
                && peer.moved_address != updated
            {
                peer.moved_address = updated;
                self.save_moved_address(&address, moved_address)?;
            }
        }
        self.record_foreign_keys(Some(key))
    }

    /// Records the other keys at the first addresses of the moved relays that are connected, or that
    /// have just answered with `answered_key`.
    pub(in crate::engine) fn record_foreign_keys(
        &mut self,
        answered_key: Option<PeerKey>,
    ) -> Result<()> {
        for (address, peer) in &self.peers {
            if peer.moved_address.is_some()
                && peer.has_key_changed()
                && (peer.record.pinned_key == answered_key || self.is_pinned_key_connected(peer))
                && !self.has_foreign_key(address, peer)
                && let Some(key) = peer.current_key
            {
                self.app.store.put_row(FOREIGN_KEYS, address, &key)?;
            }
        }
        Ok(())
    }

    pub(in crate::engine) fn is_connected_at_moved_address(&self, peer: &Peer) -> bool {
        (peer.moved_address.as_ref())
            .and_then(|moved| self.peers.get(&moved.address))
            .is_some_and(|moved| {
                moved.current_key == peer.record.pinned_key && self.is_answering(moved)
            })
    }

    fn is_pinned_key_connected(&self, peer: &Peer) -> bool {
        (peer.record.pinned_key)
            .is_some_and(|key| self.connections.find_links(key).next().is_some())
    }

    fn has_foreign_key(&self, address: &Address, peer: &Peer) -> bool {
        (self.app.store.get_row(FOREIGN_KEYS, address)).is_ok_and(|key| key == peer.current_key)
    }

    /// Returns the address at which the relay `peer` last answered after a move, if it presents another
    /// key. An address that the relay has only announced may always have belonged to another node.
    pub(in crate::engine) fn find_replacement(&self, peer: &Peer) -> Option<(&Address, &Peer)> {
        let key = peer.record.pinned_key?;
        (self
            .peers
            .get_key_value(&peer.moved_address.as_ref()?.address))
        .filter(|(_, other)| other.current_key.is_some_and(|current| current != key))
    }

    /// Returns the address at which the relay `peer` last answered, if another node has taken its first
    /// `address` since. A key that appeared there only after the relay's last answer may be its new one.
    pub(in crate::engine) fn find_move_from_reused_address<'a>(
        &self,
        address: &Address,
        peer: &'a Peer,
    ) -> Option<&'a Address> {
        let moved = peer
            .moved_address
            .as_ref()
            .filter(|_| peer.has_key_changed())
            .filter(|_| self.is_pinned_key_connected(peer) || self.has_foreign_key(address, peer));
        moved.map(|moved| &moved.address)
    }

    fn create_relay_address(&self, address: Address, key: PeerKey) -> RelayAddress {
        RelayAddress {
            key,
            user_id: None,
            kind: self.dial_config.address_kind,
            address,
        }
    }
}
