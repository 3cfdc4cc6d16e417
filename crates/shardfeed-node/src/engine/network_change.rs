//! Replaces the links that a change of network has cut, long before they would count as stalled.

use std::collections::BTreeMap;
use std::time::Duration;

use shardfeed_core::Instant;
use shardfeed_sync::LinkId;

use super::Engine;
use super::peer::Peer;

/// A link must answer within this time plus two round trips. A peer acknowledges a request at once.
const PROBE_TIMEOUT: Duration = Duration::from_millis(600);

/// The links under test, each with its deadline and the bytes that it had received before.
#[derive(Default)]
pub(super) struct LinkProbes(BTreeMap<LinkId, (Instant, u64)>);

impl LinkProbes {
    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        self.0.values().map(|(deadline, _)| *deadline).min()
    }
}

impl Engine {
    /// Dials disconnected peers at once and tests the links, because the network changed.
    pub fn handle_network_change(&mut self) {
        let now = self.app.now;
        // A relay may be too busy to hear from thousands of devices in time, and they test their own links.
        let links = match self.app.config.is_relay {
            true => self.peers.values().filter_map(Peer::get_link).collect(),
            false => self.connections.list_links(),
        };
        for link in links {
            match self.links.get_link_mut(link) {
                Some(state) if !state.is_stalled() => {
                    state.request_acknowledgement();
                    let deadline = now + PROBE_TIMEOUT + state.get_round_trip_time() * 2;
                    let received_bytes = self.connections.by_link[&link].bytes_received;
                    self.link_probes.0.insert(link, (deadline, received_bytes));
                }
                _ => self.close_link(link, &"the network changed"),
            }
        }
        for peer in self.peers.values_mut() {
            if peer.get_link().is_none() {
                peer.reset_backoff(now);
            }
        }
        self.are_peers_modified = true;
    }

    /// Closes the links that have been silent since the change, and dials their peers at once.
    pub(super) fn expire_link_probes(&mut self) {
        let now = self.app.now;
        let due = (self.link_probes.0).extract_if(.., |_, (deadline, _)| *deadline <= now);
        for (link, (_, received_bytes)) in Vec::from_iter(due) {
            if let Some(connection) = self.connections.by_link.get(&link)
                && connection.bytes_received == received_bytes
                && !self.link_inputs.contains(link)
            {
                let address = connection.address.clone();
                self.close_link(link, &"no answer since the network changed");
                (self.peers.entry(address)).and_modify(|peer| peer.reset_backoff(now));
            }
        }
    }
}
