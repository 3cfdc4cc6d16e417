//! The user's relays and their siblings by user id, and which of them has replaced an earlier one.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use shardfeed_core::UserId;

use super::{Address, AddressKind, Engine};
use crate::Result;

shardfeed_store::define_tables! {
    /// The current relays, then the former ones from the most recent.
    const KNOWN_RELAYS: Table<(), Vec<KnownRelay>> = ("known relays/v1", Copied, User);
}

const MAX_KNOWN_RELAYS: usize = 128;

/// A relay that the user chose, or a sibling of one.
#[derive(PartialEq, Serialize, Deserialize)]
pub(super) struct KnownRelay {
    pub(super) user_id: UserId,
    /// The address to show to the user.
    pub(super) address: Address,
    all_addresses: BTreeSet<Address>,
}

pub(super) struct KnownRelays {
    /// The relays that the user chose, then their siblings in the order of failover.
    pub(super) current: Vec<KnownRelay>,
    former: Vec<KnownRelay>,
}

impl KnownRelays {
    pub(super) fn find_relay(&self, user_id: UserId) -> Option<&KnownRelay> {
        let mut relays = self.current.iter().chain(&self.former);
        relays.find(|relay| relay.user_id == user_id)
    }

    /// Returns the relay that now has an address of the former relay `user_id`.
    pub(super) fn find_successor(&self, user_id: UserId) -> Option<&KnownRelay> {
        let former = self.former.iter().find(|relay| relay.user_id == user_id)?;
        let mut relays = self.current.iter();
        relays.find(|relay| !relay.all_addresses.is_disjoint(&former.all_addresses))
    }
}

impl Engine {
    /// Returns the `host:port` of the web port of a relay that the user chose, or of a sibling.
    /// It prefers a relay that is connected.
    pub fn find_relay_web_address(&self) -> Option<String> {
        let infos = self
            .peers
            .values()
            .filter_map(|peer| peer.relay_info.as_ref());
        let listed = infos
            .flat_map(|info| &info.addresses)
            .filter(|listed| listed.kind == AddressKind::Web)
            .min_by_key(|listed| self.connections.find_relay_info(listed.key).is_none())?;
        Some(listed.address.to_string())
    }

    pub(super) fn load_known_relays(&self) -> Result<KnownRelays> {
        let current = self.list_current_relays();
        let mut former = self.read_saved_relays()?;
        former.retain(|saved| current.iter().all(|relay| relay.user_id != saved.user_id));
        Ok(KnownRelays { current, former })
    }

    pub(super) fn save_known_relays(&mut self) -> Result<()> {
        if self.app.config.is_relay {
            return Ok(());
        }
        let KnownRelays { current, former } = self.load_known_relays()?;
        let relays = Vec::from_iter(current.into_iter().chain(former).take(MAX_KNOWN_RELAYS));
        if relays != self.read_saved_relays()? {
            self.app.store.put_row(KNOWN_RELAYS, &(), &relays)?;
        }
        Ok(())
    }

    fn read_saved_relays(&self) -> Result<Vec<KnownRelay>> {
        Ok(self
            .app
            .store
            .get_row(KNOWN_RELAYS, &())?
            .unwrap_or_default())
    }

    /// Uses only the infos of pinned keys, so that an impostor at a relay's address is no successor.
    fn list_current_relays(&self) -> Vec<KnownRelay> {
        let (mut chosen, mut listed) = (Vec::new(), Vec::new());
        for (address, peer) in &self.peers {
            if let Some(relay_info) = &peer.relay_info {
                chosen.push((relay_info.user_id, address));
                listed.extend(&relay_info.addresses);
            }
        }
        // A sibling lists a replaced relay until its own operator accepts the new key.
        let outdated_ids = BTreeSet::from_iter(listed.iter().filter_map(|relay| {
            let peer = self.peers.get(&relay.address)?;
            relay.user_id.filter(|user_id| {
                peer.relay_info
                    .as_ref()
                    .is_some_and(|pinned| pinned.user_id != *user_id)
            })
        }));
        listed.sort_by_cached_key(|relay| {
            (
                relay.kind != self.dial_config.address_kind,
                self.compute_failover_rank(relay.key),
            )
        });
        let listed = listed.into_iter().filter_map(|relay| {
            let user_id = relay
                .user_id
                .or_else(|| Some(self.connections.find_relay_info(relay.key)?.1.user_id))?;
            (!outdated_ids.contains(&user_id)).then_some((user_id, &relay.address))
        });
        let mut relays: Vec<KnownRelay> = Vec::new();
        for (user_id, address) in chosen.into_iter().chain(listed) {
            match relays.iter_mut().find(|relay| relay.user_id == user_id) {
                Some(relay) => relay.all_addresses.extend([address.clone()]),
                None => relays.push(KnownRelay {
                    user_id,
                    address: address.clone(),
                    all_addresses: [address.clone()].into(),
                }),
            }
        }
        relays
    }
}
