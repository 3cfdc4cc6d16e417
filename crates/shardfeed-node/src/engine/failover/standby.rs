//! Failover through a *standby*: a similar phone in all of this device's groups, usually the user's other device.
//!
//! Its relay already serves those topics. Thousands of devices that dialled a sibling at once would fill that
//! relay's inbound link with their tables, and repeat the move when their own relay returns.

use std::time::Duration;

use shardfeed_core::Instant;
use shardfeed_sync::{LinkId, LinkKind};

use crate::engine::peer::Peer;
use crate::engine::{DialConfig, Engine};

/// A standby whose relay meters extends the deferral to at most this multiple of its duration.
const MAX_EXTENSION_FACTOR: u32 = 8;
/// A device waits for at most this many others to dial first.
const MAX_DIAL_RANK: u32 = 2;

/// What the standbys offer a device that has lost its relay.
#[derive(Clone, Copy)]
enum Standbys {
    /// One has a relay, which meters if `is_metered`.
    Serving { is_metered: bool },
    /// None has a relay. `dial_rank` of them have a lower key, and dial a sibling before this device.
    Lost { dial_rank: u32 },
}

/// The period in which a device that has lost its relay dials no sibling.
#[derive(Clone, Copy)]
pub(in crate::engine) struct SiblingDeferral {
    standbys: Standbys,
    started_at: Instant,
    /// The start, or the last time at which a standby had a relay, and at which that relay metered.
    served_at: Instant,
    metered_at: Instant,
    /// How long an idle standby serves this device. It differs between devices, so that they reach the sibling one by one.
    duration: Duration,
    /// `None` once the period has ended.
    pub(in crate::engine) deadline: Option<Instant>,
}

impl SiblingDeferral {
    fn new(now: Instant, standbys: Standbys, duration: Duration) -> Self {
        Self {
            standbys,
            started_at: now,
            served_at: now,
            metered_at: now,
            duration,
            deadline: Some(now),
        }
    }

    fn set_standbys(&mut self, now: Instant, standbys: Standbys, config: &DialConfig) {
        for state in [std::mem::replace(&mut self.standbys, standbys), standbys] {
            if let Standbys::Serving { is_metered } = state {
                self.served_at = now;
                self.metered_at = if is_metered { now } else { self.metered_at };
            }
        }
        let deadline = match standbys {
            Standbys::Serving { .. } => self.metered_at + self.duration,
            Standbys::Lost { dial_rank } => {
                self.served_at + config.handshake_failover_delay * dial_rank.min(MAX_DIAL_RANK)
            }
        };
        let deadline = deadline.min(self.started_at + self.duration * MAX_EXTENSION_FACTOR);
        self.deadline = (self.deadline.is_some() && now < deadline).then_some(deadline);
    }
}

impl Peer {
    /// Whether no sibling of this relay is dialled yet.
    pub(super) fn is_sibling_deferred(&self) -> bool {
        (self.deferral).is_some_and(|deferral| deferral.deadline.is_some())
    }

    /// Whether a standby replaces this relay.
    pub(in crate::engine) fn has_standby(&self) -> bool {
        (self.deferral)
            .is_some_and(|deferral| matches!(deferral.standbys, Standbys::Serving { .. }))
    }

    fn is_failing_relay(&self) -> bool {
        self.is_failing
            && self.source.is_chosen_by_user()
            && self.relay_info.is_some()
            && !self.has_key_changed()
    }
}

impl Engine {
    /// Follows the standbys' relays while this device has none.
    pub(in crate::engine) fn update_standbys(&mut self) {
        let (now, config) = (self.app.now, &self.dial_config);
        let is_lost =
            self.peers.values().any(Peer::is_failing_relay) && self.are_chosen_relays_unreachable();
        let standbys = is_lost.then(|| self.evaluate_standbys());
        let needs_uplink = is_lost && self.needs_uplink();
        let duration = config.failback_delay * (256 + u32::from(self.get_peer_key().0[0])) / 256;
        let mut replaced = Vec::new();
        for (address, peer) in &mut self.peers {
            let previous = (peer.is_sibling_deferred(), peer.has_standby());
            match standbys.filter(|_| peer.is_failing_relay()) {
                Some(standbys) => (peer.deferral)
                    .get_or_insert_with(|| SiblingDeferral::new(now, standbys, duration))
                    .set_standbys(now, standbys, config),
                None => peer.deferral = None,
            }
            if let Some(deferral) = peer.deferral.as_mut().filter(|_| needs_uplink) {
                deferral.deadline = None;
            }
            self.are_peers_modified |= previous != (peer.is_sibling_deferred(), peer.has_standby());
            replaced.extend((peer.has_standby() && !previous.1).then(|| address.clone()));
            // The standby has lost its relay too, which this device's own may have outlived.
            if previous.1 && peer.deferral.is_some() && !peer.has_standby() {
                peer.advance_dial(now);
            }
        }
        replaced
            .iter()
            .for_each(|address| self.postpone_dial(address));
        (self.router).set_standby(now, self.peers.values().any(Peer::has_standby));
    }

    /// Whether a directory message waits for a relay. A standby does not forward those.
    fn needs_uplink(&self) -> bool {
        !self.app.list_open_directory_queries().is_empty()
            || self.app.has_envelopes_for_relay()
            || self.community.needs_uplink(self.app.now)
    }

    fn evaluate_standbys(&self) -> Standbys {
        let mut links = self.router.list_standby_links();
        links.retain(|(link, _)| self.shares_every_group(*link));
        if links.iter().any(|(_, has_relay)| *has_relay) {
            let is_metered = self.router.is_metered();
            return Standbys::Serving { is_metered };
        }
        let peers = (links.iter()).filter_map(|(link, _)| self.connections.get_peer(*link));
        let dial_rank = peers.filter(|peer| peer.key < self.get_peer_key()).count() as u32;
        Standbys::Lost { dial_rank }
    }

    /// Any neighbour can claim a public topic, but not one whose key it lacks.
    fn shares_every_group(&self, link: LinkId) -> bool {
        (self.connections.get_peer(link)).is_some_and(|peer| peer.kind == LinkKind::Direct)
            && (self.channels.subscribed.keys())
                .filter(|topic| !topic.is_public())
                .all(|topic| self.replicator.list_sharing_links(topic).contains(&link))
    }
}
