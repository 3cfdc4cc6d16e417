//! Keeps the dialled peers in line with the community's relays.

use shardfeed_core::UserId;
use shardfeed_core::community::CommunityState;

use crate::Result;
use crate::engine::{Address, Engine, PeerCode, PeerSource};

impl Engine {
    /// Lists the peers that the user chose and that are the relay with `user_id` or `address`.
    fn list_relay_peers(&self, user_id: UserId, address: &str) -> Vec<Address> {
        let listed =
            (address.parse::<PeerCode>().ok()).map(|code| self.resolve_peer_code(&code).address);
        let peers = self.peers.iter().filter(|(address, peer)| {
            peer.source.is_chosen_by_user()
                && (peer.relay_info.as_ref()).map_or(listed.as_deref() == Some(address), |info| {
                    info.user_id == user_id
                })
        });
        peers.map(|(address, _)| address.clone()).collect()
    }

    fn dial_listed_relay(&mut self, state: &CommunityState, user_id: UserId) {
        if let Some(relay) = state.relays.get(&user_id)
            && let Ok(code) = relay.address.parse()
            && user_id != self.app.get_user_id()
            && self.list_relay_peers(user_id, &relay.address).is_empty()
        {
            self.add_community_relay(&code);
        }
    }

    /// Adds the successor of each retiring relay that this node dials or is. A device drops the retiring
    /// relay once the successor answers, and a relay once it is no longer listed.
    pub(super) fn update_community_peers(&mut self, state: &CommunityState) -> Result<()> {
        if self.app.store.is_disk_nearly_full() {
            return Ok(());
        }
        for (&user_id, retirement) in &state.retirements {
            let addresses = self.list_relay_peers(user_id, &retirement.address);
            let Some(successor_id) = state.find_successor(&user_id) else {
                continue;
            };
            if !addresses.is_empty() || user_id == self.app.get_user_id() {
                self.dial_listed_relay(state, successor_id);
            }
            let is_replaced = match self.app.config.is_relay {
                true => !state.relays.contains_key(&user_id),
                false => (self.peers.values()).any(|peer| {
                    peer.source.is_chosen_by_user()
                        && (peer.relay_info.as_ref())
                            .is_some_and(|info| info.user_id == successor_id)
                }),
            };
            for address in addresses.into_iter().filter(|_| is_replaced) {
                if self.peers[&address].source == PeerSource::Saved {
                    self.remove_peer(&address)?;
                }
            }
        }
        // A listed relay that dials this one becomes its neighbour in both directions.
        for link in self.connections.list_links() {
            if self.is_community_relay_link(link)
                && (self.connections.get_peer(link)).is_some_and(|peer| !peer.is_pinned)
                && let Some(user_id) = self.community.admissions.get_user_id(link)
                && !state.retirements.contains_key(&user_id)
            {
                self.dial_listed_relay(state, user_id);
            }
        }
        Ok(())
    }
}
