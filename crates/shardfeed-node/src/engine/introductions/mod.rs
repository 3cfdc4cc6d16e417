//! WebRTC links between the browser devices on one LAN, as in `docs/protocol/introductions.md`.
//!
//! A browser can neither listen nor browse mDNS, so its relay introduces it to devices that may share
//! its LAN. The host owns the WebRTC connections: it exchanges [`Signal`]s with the engine, and
//! passes in a connection only once that has proved to be local.

mod introducer;
mod message;
mod requester;
#[cfg(test)]
mod tests;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use shardfeed_core::codec::encode_value;
use shardfeed_core::{Instant, PeerKey};
use shardfeed_sync::link::{Protocol, RelayChoice};
use shardfeed_sync::{LinkId, LinkKind, PeerInfo, Priority, Role};

use self::introducer::Introducer;
pub use self::message::{Description, Signal};
use self::message::{KeyPrefix, Message, get_key_prefix};
use self::requester::Requester;
use super::connections::DialRequirements;
use super::{AddressKind, Engine, log_failure};
use crate::Result;

shardfeed_store::define_tables! {
    /// The devices to which this one had a WebRTC link, most recent first.
    const NEARBY_KEYS: Table<(), Vec<KeyPrefix>> = ("volatile/nearby keys", Salvaged, Machine);
}

/// A device with fewer WebRTC links asks for the missing number.
const TARGET_LINK_COUNT: usize = 3;
/// A device with this many asks for none.
const MAX_SOLICITING_LINK_COUNT: usize = 6;
/// The largest number of WebRTC links to other browser devices.
const MAX_NEARBY_LINK_COUNT: usize = 16;
/// The largest number of signals that wait for the host.
const MAX_QUEUED_SIGNAL_COUNT: usize = 32;
/// How long a device that has just connected delays its backlog for a link to a known neighbour, in
/// addition to six round trips. Phones that start together would otherwise each fetch a copy.
const MAX_BACKLOG_DELAY: Duration = Duration::from_secs(2);
/// The same for the relay's first reply, and for further links after the first.
const INVITE_DELAY: Duration = Duration::from_millis(50);
const FURTHER_LINKS_DELAY: Duration = Duration::from_millis(400);
/// The host in the address of such a link. The port is its id.
const NEARBY_HOST: &str = "nearby";

/// Identifies an introduction at a device.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct IntroductionId {
    /// The link to the relay that started it.
    pub relay_link: LinkId,
    /// That relay's id for it.
    pub id: u32,
}

#[derive(Default)]
pub(super) struct Introductions {
    introducer: Introducer,
    requester: Requester,
    uplinks: BTreeSet<LinkId>,
    /// It includes the links in their handshake.
    nearby_links: BTreeSet<LinkId>,
    signals: VecDeque<(IntroductionId, Signal)>,
    /// Until when an introduction delays the backlog.
    backlog_deadline: Option<Instant>,
}

impl Introductions {
    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        (self.requester.poll_timeout()).filter(|_| !self.uplinks.is_empty())
    }

    pub(super) fn remove_link(&mut self, now: Instant, link: LinkId) {
        self.introducer.remove_link(link);
        self.requester.remove_link(now, link);
        self.uplinks.remove(&link);
        self.nearby_links.remove(&link);
    }
}

impl Engine {
    /// Returns the next signal from a relay. The host replies to an invite with an offer, and to an
    /// offer with an answer.
    pub fn poll_signal(&mut self) -> Option<(IntroductionId, Signal)> {
        self.introductions.signals.pop_front()
    }

    /// Sends the host's offer or answer. It does nothing if the link to the relay has closed.
    pub fn send_signal(&mut self, introduction: IntroductionId, signal: Signal) {
        let IntroductionId { relay_link, id } = introduction;
        if self.introductions.uplinks.contains(&relay_link) {
            self.send_introduction_message(relay_link, &Message::Signal(id, signal));
        }
    }

    /// Returns the pinned key of the peer at `address`. A native device accepts WebRTC only from a
    /// browser that names its key.
    pub fn find_pinned_key(&self, address: &str) -> Option<PeerKey> {
        self.peers.get(address)?.record.pinned_key
    }

    /// Starts the handshake on an open stream to another browser device on the LAN. The end that
    /// made the offer is the initiator. Returns `None` if the device has too many such links.
    pub fn open_nearby_link(&mut self, is_initiator: bool) -> Option<LinkId> {
        if self.introductions.nearby_links.len() >= MAX_NEARBY_LINK_COUNT {
            return None;
        }
        let role = match is_initiator {
            true => Role::Initiator,
            false => Role::Responder,
        };
        let requirements = DialRequirements {
            expected_key: None,
            relay_choice: RelayChoice::Keys(Vec::new()),
            is_discovered: true,
        };
        let address = format!("{NEARBY_HOST}:{}", self.connections.allocate_link().0);
        let link = (self.connections).insert_connection(address.into(), role, Some(requirements));
        self.introductions.nearby_links.insert(link);
        self.get_forwarder().start_handshake(link);
        Some(link)
    }

    pub(super) fn register_introduction_link(&mut self, link: LinkId, peer: &PeerInfo) {
        if self.dial_config.address_kind == AddressKind::Web {
            let result = self.register_browser_link(link, peer);
            log_failure("update the keys of nearby devices", result);
        }
    }

    fn register_browser_link(&mut self, link: LinkId, peer: &PeerInfo) -> Result<()> {
        let (state, store, now) = (&mut self.introductions, &mut self.app.store, self.app.now);
        let requester = &mut state.requester;
        if requester.remembered.is_empty() {
            requester.remembered = store.get_row(NEARBY_KEYS, &())?.unwrap_or_default();
        }
        if peer.kind == LinkKind::Uplink {
            state.uplinks.insert(link);
            requester.reset_backoff(now);
            if requester.expects_neighbours() {
                state.backlog_deadline = Some(now + MAX_BACKLOG_DELAY + peer.round_trip_time * 6);
                (self.router).hold_claims(now + INVITE_DELAY + peer.round_trip_time * 3 / 2);
            }
        } else if state.nearby_links.contains(&link) {
            if let Some(deadline) = state.backlog_deadline.take() {
                (self.router).hold_claims(deadline.min(now + FURTHER_LINKS_DELAY));
            }
            // A failed commit closes every link.
            if requester.insert_link(now, link, get_key_prefix(&peer.key))
                && !self.disk_probe.is_disk_full()
            {
                store.put_row(NEARBY_KEYS, &(), &requester.remembered)?;
            }
        }
        Ok(())
    }

    pub(super) fn request_introductions(&mut self) {
        let Introductions {
            requester, uplinks, ..
        } = &mut self.introductions;
        if !uplinks.is_empty()
            && let Some(request) = requester.poll_request(self.app.now, &mut self.app.rng)
        {
            let message = Message::Request(request);
            for link in uplinks.clone() {
                self.send_introduction_message(link, &message);
            }
        }
    }

    pub(super) fn handle_introduction_message(&mut self, link: LinkId, bytes: &[u8]) {
        let message = match Message::decode(bytes) {
            Ok(message) => message,
            Err(error) => return self.reject_link(link, &error),
        };
        let (Some(peer), now) = (self.connections.get_peer(link), self.app.now) else {
            return;
        };
        let state = &mut self.introductions;
        match message {
            Message::Request(request) if peer.kind == LinkKind::Downlink => {
                let Ok(source) = self.connections.by_link[&link].address.parse() else {
                    return;
                };
                let (device, rng) = ((link, get_key_prefix(&peer.key), source), &mut self.app.rng);
                for invite in state.introducer.handle_request(now, rng, device, request) {
                    self.send_introduction_message(link, &invite);
                }
            }
            Message::Request(_) => {}
            Message::Signal(id, signal) if state.uplinks.contains(&link) => {
                if let Some(deadline) = state.backlog_deadline
                    && matches!(
                        signal,
                        Signal::Invite { is_probe: false } | Signal::Offer(_)
                    )
                {
                    self.router.hold_claims(deadline);
                }
                if state.signals.len() < MAX_QUEUED_SIGNAL_COUNT {
                    let relay_link = link;
                    (state.signals).push_back((IntroductionId { relay_link, id }, signal));
                }
            }
            Message::Signal(id, signal) => {
                if let Some(other) = state.introducer.route_signal(now, link, id, &signal) {
                    self.send_introduction_message(other, &Message::Signal(id, signal));
                }
            }
        }
    }

    fn send_introduction_message(&mut self, link: LinkId, message: &Message) {
        let bytes = encode_value(message);
        if let Some(state) = self.links.get_link_mut(link)
            && let Err(error) =
                state.send_message(Priority::Interactive, Protocol::Introduction, bytes)
        {
            self.reject_link(link, &error);
        }
    }
}
