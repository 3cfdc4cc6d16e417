//! Flap damping. A link that keeps closing would take the parent's role at each connection, carry
//! nothing, and interrupt the paths that work.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hashlink::LinkedHashMap;
use shardfeed_core::{Instant, PeerKey};

use super::timeouts::{FAILOVER_DELAY, PEER_TIMEOUT, STABLE_LIFETIME};
use super::tree::EdgeUsage;
use crate::LinkId;

/// A peer's links are damped after this many consecutive flaps.
const MIN_FLAP_COUNT: u32 = 2;

/// The consecutive flaps of the links to one peer.
#[derive(Clone, Copy)]
struct Flaps {
    count: u32,
    started_at: Instant,
    last_lifetime: Duration,
}

struct LinkState {
    key: PeerKey,
    flaps: Flaps,
    usage: EdgeUsage,
    opened_at: Instant,
    stable_at: Instant,
}

/// The route of a closed link to the parent. It stays in the tree until the peer reconnects, so that
/// the other nodes keep their root and their parents.
#[derive(Clone, Copy)]
struct HeldRoute {
    link: LinkId,
    key: PeerKey,
    expiry: Instant,
}

#[derive(Default)]
pub(super) struct FlapDamper {
    links: BTreeMap<LinkId, LinkState>,
    /// The peers whose last link flapped, in order of expiry.
    closed: LinkedHashMap<PeerKey, (Flaps, Instant)>,
    /// When each damped link becomes stable.
    deadlines: BTreeSet<(Instant, LinkId)>,
    held_route: Option<HeldRoute>,
    /// The open link on which a tunnel last arrived at this phone, and until when that counts.
    tunnel: Option<(LinkId, Instant)>,
}

impl FlapDamper {
    pub(super) fn add_link(&mut self, now: Instant, link: LinkId, key: PeerKey) {
        while (self.closed.front()).is_some_and(|(_, (_, expiry))| *expiry <= now) {
            self.closed.pop_front();
        }
        let flaps = self.closed.remove(&key).map_or(
            Flaps {
                count: 0,
                started_at: now,
                last_lifetime: Duration::ZERO,
            },
            |(flaps, _)| flaps,
        );
        // A phone that forwards a tunnel cannot hold a route, because the tunnel needs a relay as the root. It
        // suppresses short-lived links in every second period instead.
        let period_index = (now - flaps.started_at).as_secs() / PEER_TIMEOUT.as_secs();
        let is_suppressible = self.has_tunnel(now) && flaps.last_lifetime < FAILOVER_DELAY;
        let usage = match flaps.count {
            ..MIN_FLAP_COUNT => EdgeUsage::Normal,
            _ if is_suppressible && period_index % 2 == 1 => EdgeUsage::Suppressed,
            _ => EdgeUsage::Fallback,
        };
        let stable_at = now + (2 * flaps.last_lifetime).clamp(FAILOVER_DELAY, STABLE_LIFETIME);
        self.deadlines
            .extend((usage != EdgeUsage::Normal).then_some((stable_at, link)));
        self.links.insert(
            link,
            LinkState {
                key,
                flaps,
                usage,
                opened_at: now,
                stable_at,
            },
        );
    }

    /// If `link` leads to the parent and flaps, its route replaces the held one.
    pub(super) fn remove_link(&mut self, now: Instant, link: LinkId, is_parent: bool) {
        let Some(mut state) = self.links.remove(&link) else {
            return;
        };
        self.deadlines.remove(&(state.stable_at, link));
        self.tunnel.take_if(|(tunnel_link, _)| *tunnel_link == link);
        state.flaps.last_lifetime = now - state.opened_at;
        if state.flaps.last_lifetime < STABLE_LIFETIME {
            let (key, expiry) = (state.key, now + PEER_TIMEOUT);
            state.flaps.count = state.flaps.count.saturating_add(1);
            self.closed.insert(key, (state.flaps, expiry));
            if is_parent && state.flaps.count >= MIN_FLAP_COUNT && !self.has_tunnel(now) {
                self.held_route = Some(HeldRoute { link, key, expiry });
            }
        }
    }

    /// Returns the closed link whose route is held.
    pub(super) fn get_held_link(&self) -> Option<LinkId> {
        self.held_route.map(|route| route.link)
    }

    /// Ends the hold if the peer on `link`, which has offered or withdrawn a route, is that of the held one.
    /// Returns the closed link.
    pub(super) fn pop_replaced_link(&mut self, link: LinkId) -> Option<LinkId> {
        let key = self.links.get(&link)?.key;
        Some(self.held_route.take_if(|route| route.key == key)?.link)
    }

    /// Ends the hold if it has expired, and returns the closed link.
    pub(super) fn pop_expired_link(&mut self, now: Instant) -> Option<LinkId> {
        Some(self.held_route.take_if(|route| route.expiry <= now)?.link)
    }

    fn has_tunnel(&self, now: Instant) -> bool {
        self.tunnel.is_some_and(|(_, expiry)| now < expiry)
    }

    /// Records that a relay behind `link` opens a tunnel, and lets the held route expire.
    pub(super) fn record_tunnel(&mut self, now: Instant, link: LinkId) {
        self.tunnel = Some((link, now + 2 * PEER_TIMEOUT));
        if let Some(route) = &mut self.held_route {
            route.expiry = now;
        }
    }

    pub(super) fn get_usage(&self, now: Instant, link: LinkId) -> EdgeUsage {
        let state = self.links.get(&link).filter(|state| now < state.stable_at);
        state.map_or(EdgeUsage::Normal, |state| state.usage)
    }

    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        let stable_at = self.deadlines.first().map(|(deadline, _)| *deadline);
        let expiry = self.held_route.map(|route| route.expiry);
        stable_at.into_iter().chain(expiry).min()
    }

    /// Returns a link whose damping has ended.
    pub(super) fn pop_stable_link(&mut self, now: Instant) -> Option<LinkId> {
        (self.deadlines.first()).filter(|(deadline, _)| *deadline <= now)?;
        self.deadlines.pop_first().map(|(_, link)| link)
    }
}
