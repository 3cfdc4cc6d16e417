//! Dials the other addresses of a relay's info while the relay cannot be reached.

pub(crate) mod moves;
pub(super) mod standby;

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use shardfeed_core::crypto::compute_hash;
use shardfeed_core::{Hash, Instant, PeerKey};
use shardfeed_sync::LinkId;

use super::lifecycle::Lifecycle;
use super::peer::{DialState, Peer};
use super::relay_info::RelayAddress;
use super::{Address, Engine, PeerAddress, PeerSource, log_failure};

/// How long open circuits may keep a retained sibling beyond its delay.
const MAX_DRAIN_DURATION: Duration = Duration::from_secs(60);
const DRAIN_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The period in which a device keeps the sibling of a relay whose new key it has accepted.
#[derive(Clone, Copy)]
pub(super) struct SiblingRetention {
    /// The period ends then, unless the sibling's link has circuits.
    check_at: Instant,
    /// The period ends then in any case.
    deadline: Instant,
}

impl Engine {
    /// Adds and removes the peers of source [`PeerSource::Failover`].
    pub(super) fn update_failover(&mut self) {
        let mut needed = BTreeMap::new();
        let mut replaced = Vec::new();
        for (address, peer) in &self.peers {
            let mut alternatives = self.list_alternatives(peer);
            // Another node answers at the address that the relay has left.
            let is_reused =
                peer.has_key_changed() && peer.moved_address.is_some() && self.is_answering(peer);
            if is_reused {
                alternatives.retain(|listed| listed.address != *address);
            }
            if peer.is_sibling_deferred() {
                alternatives.retain(|listed| {
                    Some(listed.key) == peer.record.pinned_key
                        || self.peers.contains_key(&listed.address)
                });
            }
            let is_usable = |RelayAddress { address, .. }: &&RelayAddress| {
                self.peers
                    .get(address)
                    .is_some_and(|peer| self.is_answering(peer))
            };
            let in_use = alternatives
                .iter()
                .copied()
                .filter(|other| other.address != *address)
                .find(is_usable);
            let selected = match (self.find_answering_link(peer), in_use) {
                (Some(_), Some(alternative)) if is_reused => vec![alternative],
                // The relay may be answering at another of its addresses.
                (Some(link), _) if !is_reused => {
                    let is_link_owner = |RelayAddress { address, .. }: &&RelayAddress| {
                        self.peers.get(address).and_then(Peer::get_link) == Some(link)
                    };
                    Vec::from_iter(alternatives.into_iter().find(is_link_owner))
                }
                (None, Some(alternative)) => {
                    replaced.push(address.clone());
                    vec![alternative]
                }
                (_, None) if peer.is_failing || is_reused => {
                    let has_failed = |RelayAddress { address, .. }: &&RelayAddress| {
                        self.peers.get(address).is_some_and(|peer| peer.is_failing)
                    };
                    let failed_count = alternatives.iter().copied().take_while(has_failed).count();
                    alternatives.into_iter().take(failed_count + 1).collect()
                }
                _ => Vec::new(),
            };
            needed.extend(
                selected
                    .into_iter()
                    .map(|listed| (listed.address.clone(), listed.key)),
            );
        }
        let is_retained = self.update_sibling_retention();
        let unneeded = self.peers.iter().filter(|(address, peer)| {
            peer.source == PeerSource::Failover
                && needed.get(*address) != peer.record.pinned_key.as_ref()
                && !(is_retained && self.is_answering(peer))
        });
        for address in Vec::from_iter(unneeded.map(|(address, _)| address.clone())) {
            self.stop_dialling(&address);
        }
        for (address, key) in needed {
            let result = self.add_peer(
                PeerAddress {
                    key: Some(key),
                    address: address.into(),
                },
                PeerSource::Failover,
            );
            log_failure("dial a sibling relay", result);
        }
        for address in replaced {
            self.close_replaced_link(&address);
        }
    }

    /// Keeps the sibling as the parent for a while. A relay with a new key is empty, all of its devices
    /// refill it at once, and their admins are about to send every member a new epoch.
    pub(super) fn retain_sibling(&mut self) {
        let delay = (self.dial_config.failback_delay).mul_f64(self.app.rng.random_range(0.5..1.0));
        let check_at = self.app.now + delay;
        self.sibling_retention = Some(SiblingRetention {
            check_at,
            deadline: check_at + MAX_DRAIN_DURATION,
        });
    }

    pub(super) fn poll_retention_timeout(&self) -> Option<Instant> {
        self.sibling_retention.map(|retention| retention.check_at)
    }

    /// Returns whether the sibling is still kept, and tells the router which parents to avoid.
    fn update_sibling_retention(&mut self) -> bool {
        let Some(mut retention) = self.sibling_retention else {
            return false;
        };
        let now = self.app.now;
        let is_due = retention.check_at <= now;
        // A circuit may carry an epoch that only a phone in a short wake holds.
        let is_retained = now < retention.deadline
            && (self.peers.values())
                .filter(|peer| peer.source == PeerSource::Failover)
                .filter_map(|peer| self.find_answering_link(peer))
                .any(|link| !is_due || self.router.has_link_circuits(link));
        if is_due {
            retention.check_at = now + DRAIN_POLL_INTERVAL;
        }
        self.sibling_retention = is_retained.then_some(retention);
        let chosen = self
            .peers
            .values()
            .filter(|peer| peer.source.is_chosen_by_user());
        for link in Vec::from_iter(chosen.filter_map(|peer| self.find_answering_link(peer))) {
            self.router
                .set_parent_avoided(self.app.now, link, is_retained);
        }
        is_retained
    }

    /// Makes a relay that a sibling has just replaced wait, so that a slow one does not get a second link.
    pub(super) fn postpone_replaced_dials(&mut self, sibling_address: &Address) {
        let is_replaced = |peer: &Peer| {
            peer.is_failing
                && self
                    .list_alternatives(peer)
                    .iter()
                    .any(|listed| listed.address == *sibling_address)
        };
        let replaced = self
            .peers
            .iter()
            .filter(|(address, peer)| *address != sibling_address && is_replaced(peer));
        for address in Vec::from_iter(replaced.map(|(address, _)| address.clone())) {
            self.postpone_dial(&address);
        }
    }

    /// Closes the link to the relay at `address`, and dials it again after the failback delay.
    fn postpone_dial(&mut self, address: &Address) {
        if let Some(link) = self.peers[address].get_link() {
            self.close_link(link, &"the relay did not answer, and another path did");
        }
        if let Some(peer) = self.peers.get_mut(address) {
            let delay = (peer.failback.compute_delay(&self.dial_config))
                .mul_f64(self.app.rng.random_range(0.5..1.0));
            (peer.state, peer.is_failing) = (DialState::Waiting(self.app.now + delay), true);
        }
    }

    /// Returns the keys of the relays that the user chose, and of their siblings.
    pub(super) fn list_trusted_keys(&self) -> Vec<PeerKey> {
        let siblings = self
            .peers
            .values()
            .flat_map(|peer| self.list_alternatives(peer))
            .map(|listed| listed.key);
        self.peers
            .values()
            .filter_map(|peer| peer.record.pinned_key)
            .chain(siblings)
            .collect()
    }

    /// Whether `peer` has a sibling that is connected or has not been found unreachable.
    pub(super) fn has_usable_alternative(&self, peer: &Peer) -> bool {
        self.list_alternatives(peer)
            .iter()
            .any(|RelayAddress { key, address, .. }| {
                Some(*key) != peer.record.pinned_key
                    && self
                        .peers
                        .get(address)
                        .is_none_or(|sibling| sibling.last_error.is_none())
            })
    }

    /// Whether this device has no link to a relay, and a sibling of its own may be reachable.
    pub(super) fn is_failover_pending(&self) -> bool {
        self.lifecycle != Lifecycle::Paused
            && self.list_uplinks().is_empty()
            && (self.peers.values())
                .any(|peer| peer.source.is_chosen_by_user() && self.has_usable_alternative(peer))
    }

    /// Whether a standby, or a sibling of the relay `peer`, serves this device.
    pub(super) fn is_relay_replaced(&self, peer: &Peer) -> bool {
        peer.has_standby()
            || (self.list_alternatives(peer).iter()).any(|RelayAddress { key, address, .. }| {
                Some(*key) != peer.record.pinned_key
                    && self.peers.get(address).is_some_and(|sibling| {
                        sibling.source == PeerSource::Failover && self.is_answering(sibling)
                    })
            })
    }

    /// Orders siblings differently on each device, so that devices spread over them.
    pub(super) fn compute_failover_rank(&self, key: PeerKey) -> Hash {
        compute_hash("failover order", &[&self.get_peer_key().0, &key.0])
    }

    /// Lists the addresses that this node can dial: the relay's own and then, on a device, its siblings'.
    fn list_alternatives<'a>(&self, peer: &'a Peer) -> Vec<&'a RelayAddress> {
        let is_sibling = |key| Some(key) != peer.record.pinned_key;
        let addresses = peer
            .relay_info
            .iter()
            .flat_map(|relay_info| &relay_info.addresses);
        let addresses = peer.moved_address.iter().chain(addresses);
        let mut alternatives = Vec::from_iter(addresses.filter(|listed| {
            listed.kind == self.dial_config.address_kind
                && !(self.app.config.is_relay && is_sibling(listed.key))
        }));
        alternatives.sort_by_cached_key(|listed| {
            (
                is_sibling(listed.key),
                self.compute_failover_rank(listed.key),
            )
        });
        alternatives
    }

    fn find_answering_link(&self, peer: &Peer) -> Option<LinkId> {
        self.find_peer_link(peer).filter(|link| {
            self.links
                .get_link(*link)
                .is_some_and(|state| !state.is_stalled())
        })
    }

    fn is_answering(&self, peer: &Peer) -> bool {
        self.find_answering_link(peer).is_some()
    }

    /// A stalled link would keep its transfers from resuming on the sibling's.
    fn close_replaced_link(&mut self, address: &Address) {
        if let Some(DialState::Established(link)) = self.peers.get(address).map(|peer| peer.state) {
            self.close_link(link, &"the relay stopped answering");
        }
    }
}
