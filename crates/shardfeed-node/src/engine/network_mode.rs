//! Saves a phone's battery and mobile data. See journal/android.md.

use std::time::Duration;

use serde::Serialize;
use shardfeed_core::PeerKey;
use shardfeed_sync::link::{MAX_PROBE_INTERVAL, ProbePolicy};
use shardfeed_sync::{LinkId, LinkKind, Role};

use super::{Engine, PeerSource};
use crate::{Error, Result};

/// In low-power mode, the links to the parent and to the relays are together probed once in this time. A probe and
/// its answer are at most four TCP segments, so these links cost 1.33 a minute, and each other link 0.07.
const UPSTREAM_PROBE_INTERVAL: Duration = Duration::from_secs(180);

/// What the host reports about its power and its network.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, utoipa::ToSchema)]
pub struct NetworkMode {
    /// Whether idle links are tested every few minutes instead of every few seconds. Messages still arrive at once.
    pub is_low_power: bool,
    /// Whether the device is on mobile data. It then neither accepts links, nor discovers peers, nor forwards.
    pub is_metered: bool,
    /// Whether the device does these three on a metered network too.
    pub serves_on_metered: bool,
}

impl NetworkMode {
    /// Whether the device accepts links, discovers peers and forwards for others.
    pub fn is_serving(self) -> bool {
        !self.is_metered || self.serves_on_metered
    }
}

impl Engine {
    /// Returns the mode in effect.
    pub fn get_network_mode(&self) -> NetworkMode {
        self.network_mode
    }

    /// Replaces [`EngineConfig::network_mode`](super::EngineConfig::network_mode) until the next start.
    pub fn set_network_mode(&mut self, mode: NetworkMode) -> Result<()> {
        if self.app.config.is_relay && (mode.is_low_power || !mode.is_serving()) {
            return Err(Error::InvalidArgument(
                "a relay must serve its devices, so it cannot be low-power or metered".into(),
            ));
        }
        let previous = std::mem::replace(&mut self.network_mode, mode);
        if previous.is_serving() != mode.is_serving() {
            self.update_forwarding_usage();
            self.apply_forwarding_limit();
        }
        Ok(())
    }

    pub(super) fn apply_network_mode(&mut self) {
        if self.app.config.is_relay {
            return;
        }
        if !self.network_mode.is_serving() {
            self.close_served_links();
        }
        let parent = self.router.get_status().parent;
        let is_upstream = |link: LinkId| {
            let peer = self.connections.get_peer(link);
            parent == Some(link) || peer.is_some_and(|peer| peer.kind == LinkKind::Uplink)
        };
        let links = self.connections.by_link.keys();
        let upstream_count = links.clone().filter(|link| is_upstream(**link)).count();
        for &link in links.filter(|link| self.connections.get_peer(**link).is_some()) {
            let interval = match is_upstream(link) {
                true => (UPSTREAM_PROBE_INTERVAL * upstream_count as u32).min(MAX_PROBE_INTERVAL),
                false => MAX_PROBE_INTERVAL,
            };
            let policy = ProbePolicy {
                interval: self.network_mode.is_low_power.then_some(interval),
                is_upstream: is_upstream(link),
            };
            // Borrowing a link mutably makes the scheduler visit it.
            if (self.links.get_link(link)).is_some_and(|state| state.get_probe_policy() != policy)
                && let Some(state) = self.links.get_link_mut(link)
            {
                state.set_probe_policy(policy);
            }
        }
    }

    /// Tests the low-power links to `key`. A peer that connects again may have lost them long ago.
    pub(super) fn probe_low_power_links(&mut self, key: PeerKey) {
        for link in self.connections.find_links(key) {
            if let Some(state) = self.links.get_link_mut(link)
                && state.is_low_power()
            {
                state.request_acknowledgement();
            }
        }
    }

    /// Closes the accepted links, and stops dialling the discovered peers.
    fn close_served_links(&mut self) {
        for link in self.connections.list_links() {
            if self.connections.by_link[&link].role == Role::Responder {
                self.close_link(link, &"the network is metered");
            }
        }
        let discovered =
            (self.peers.iter()).filter(|(_, peer)| peer.source == PeerSource::Discovered);
        for address in Vec::from_iter(discovered.map(|(address, _)| address.clone())) {
            self.stop_dialling(&address);
        }
    }
}
