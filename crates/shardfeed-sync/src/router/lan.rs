//! Shares a group's backlog between members that are on one LAN but not neighbours.
//!
//! A phone that is about to fetch a private channel through a relay floods a claim over all links
//! between phones. Only holders of the channel's key can tell which channel it names. The flood
//! leaves a tree, down which the claim's release follows. Each subscriber on the way first syncs
//! with the nearest subscriber above it, through a circuit, and then passes the release on.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::Rng;
use serde::{Deserialize, Serialize};
use shardfeed_core::Instant;

use super::circuit::Side;
use super::keys::ChannelName;
use super::local_end::Purpose;
use super::port::PortId;
use super::wire::{Destination, Frame, OpenRequest};
use super::{ChannelId, Router, RouterEvent};
use crate::{CircuitId, LinkId};

/// Claims hold back a channel's repairs for at most this long in each [`DEFERRAL_PERIOD`].
const MAX_DEFERRAL: Duration = Duration::from_secs(20);
const DEFERRAL_PERIOD: Duration = Duration::from_secs(40);
/// How long the route to a claimant is kept.
const CLAIM_LIFETIME: Duration = Duration::from_secs(90);
/// Lets the fetched data be committed, and advertised to neighbours, before a release leaves.
const RELEASE_DELAY: Duration = Duration::from_millis(50);
/// The most claims that a node holds. Further ones are dropped.
const MAX_CLAIM_COUNT: usize = 8_192;
const MAX_CLAIM_HOP_COUNT: u8 = 24;
/// What forwarding a claim and its release counts against the forwarding limit.
const CLAIM_BYTES: usize = 32;

/// Names a claim. Of concurrent claims of one channel, the lowest rank wins.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct ClaimId {
    rank: u32,
    nonce: [u8; 4],
}

struct LanClaim {
    /// The link toward the claimant; `None` for this node's own claim.
    source: Option<LinkId>,
    /// The local subscription that the claim names.
    channel: Option<ChannelId>,
    is_released: bool,
}

/// The other nodes' claims that hold back one local subscription.
struct Deferral {
    started_at: Instant,
    claims: BTreeSet<ClaimId>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum LanTimer {
    SendRelease { id: ClaimId, has_data: bool },
    RemoveClaim(ClaimId),
    EndDeferral(ChannelId),
    EndDeferralPeriod(ChannelId),
}

#[derive(Default)]
pub(super) struct LanSharing {
    claims: BTreeMap<ClaimId, LanClaim>,
    own_claims: BTreeMap<ChannelId, ClaimId>,
    deferrals: BTreeMap<ChannelId, Deferral>,
    /// The circuits that this node opened after a release.
    circuits: BTreeMap<CircuitId, ClaimId>,
    timers: BTreeSet<(Instant, LanTimer)>,
}

impl LanSharing {
    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        self.timers.first().map(|(deadline, _)| *deadline)
    }
}

impl Router {
    /// Tells the LAN that this node is about to fetch the private `channel` through its relay.
    pub fn start_lan_claim(&mut self, now: Instant, channel: ChannelId, rank: u32) {
        self.end_lan_claim(now, channel, false);
        let mut id = ClaimId {
            rank,
            nonce: [0; 4],
        };
        self.rng.fill_bytes(&mut id.nonce);
        if self.topology.has_relay_root()
            && !self.is_joining(channel)
            && let Some(key) = self
                .channels
                .get(&channel)
                .and_then(|state| state.get_key())
        {
            let token = key.compute_claim_token(&id);
            self.lan.own_claims.insert(channel, id);
            self.insert_claim(id, None, Some(channel));
            self.send_to_phones(
                None,
                &Frame::LanClaim {
                    id,
                    token,
                    hop_count: 0,
                },
            );
        }
    }

    /// Releases the claim of `channel`, if any. With `has_data`, the other subscribers sync with
    /// this node.
    pub fn end_lan_claim(&mut self, now: Instant, channel: ChannelId, has_data: bool) {
        self.now = now;
        if let Some(id) = self.lan.own_claims.remove(&channel) {
            self.set_lan_timer(RELEASE_DELAY, LanTimer::SendRelease { id, has_data });
        }
    }

    /// Whether this node opened `circuit` over links between phones only.
    pub fn is_lan_circuit(&self, circuit: CircuitId) -> bool {
        self.lan.circuits.contains_key(&circuit)
    }

    pub(super) fn handle_lan_claim(
        &mut self,
        link: LinkId,
        id: ClaimId,
        token: [u8; 8],
        hop_count: u8,
    ) {
        let is_new = !self.config.is_relay
            && self.lan.claims.len() < MAX_CLAIM_COUNT
            && !self.lan.claims.contains_key(&id);
        let now = self.now;
        let neighbour = self.get_neighbour_mut(link);
        if !is_new || neighbour.is_relay() || !neighbour.claim_tokens.has_tokens(now) {
            return;
        }
        neighbour.claim_tokens.consume_tokens(now, 1);
        let channel = self.find_claimed_channel(&id, token);
        self.insert_claim(id, Some(link), channel);
        if let Some(channel) = channel.filter(|channel| !self.is_joining(*channel)) {
            self.defer_channel(channel, id);
        }
        if hop_count < MAX_CLAIM_HOP_COUNT && self.meter.admit_multicast_bytes(now, CLAIM_BYTES) {
            self.send_to_phones(
                Some(link),
                &Frame::LanClaim {
                    id,
                    token,
                    hop_count: hop_count + 1,
                },
            );
        }
    }

    pub(super) fn handle_lan_release(&mut self, link: LinkId, id: ClaimId, has_data: bool) {
        let Some(claim) = self
            .lan
            .claims
            .get_mut(&id)
            .filter(|claim| claim.source == Some(link) && !claim.is_released)
        else {
            return;
        };
        claim.is_released = true;
        let Some(channel) = claim.channel.filter(|_| has_data) else {
            return self.send_release(id, has_data);
        };
        if !self.neighbours[&link].shared_channels.contains(&channel)
            && let Some(local_side) = self.create_local_side(Purpose::Channel(channel), true)
        {
            let request = OpenRequest {
                destination: Destination::Claimant(id),
                hop_count: 0,
                starts_handshake: false,
                is_urgent: false,
            };
            let link_side = self.create_link_side(link, request);
            let circuit = self.insert_circuit([local_side, link_side], None, false);
            self.lan.circuits.insert(circuit, id);
        } else {
            self.set_lan_timer(RELEASE_DELAY, LanTimer::SendRelease { id, has_data });
        }
    }

    /// Returns the next side of a circuit that arrives on `link` and leads toward a claimant.
    pub(super) fn extend_to_claimant(
        &mut self,
        link: LinkId,
        id: ClaimId,
        request: OpenRequest,
    ) -> Option<Side> {
        let &LanClaim {
            source, channel, ..
        } = self.lan.claims.get(&id)?;
        if let Some(channel) = channel {
            return self.create_local_side(Purpose::Channel(channel), false);
        }
        let source = source.filter(|source| {
            *source != link
                && self.neighbours.contains_key(source)
                && self.meter.get_blocked_until(self.now).is_none()
        })?;
        Some(self.create_link_side(
            source,
            OpenRequest {
                hop_count: request.hop_count + 1,
                ..request
            },
        ))
    }

    pub(super) fn handle_lan_circuit_removed(&mut self, circuit: CircuitId, is_finished: bool) {
        if let Some(id) = self.lan.circuits.remove(&circuit) {
            self.set_lan_timer(
                RELEASE_DELAY,
                LanTimer::SendRelease {
                    id,
                    has_data: is_finished,
                },
            );
        }
    }

    /// Releases the claims that arrived on a link that is going down.
    pub(super) fn cancel_lan_claims(&mut self, link: LinkId) {
        let claims = self
            .lan
            .claims
            .iter()
            .filter(|(_, claim)| claim.source == Some(link));
        for id in claims.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.handle_lan_release(link, id, false);
        }
    }

    pub(super) fn run_lan_timers(&mut self) {
        while self.is_due(self.lan.poll_timeout())
            && let Some((_, timer)) = self.lan.timers.pop_first()
        {
            match timer {
                LanTimer::SendRelease { id, has_data } => self.send_release(id, has_data),
                LanTimer::RemoveClaim(id) => {
                    self.lan.claims.remove(&id);
                    self.lan.own_claims.retain(|_, own| *own != id);
                }
                LanTimer::EndDeferral(channel) => self.update_deferral(channel, BTreeSet::clear),
                LanTimer::EndDeferralPeriod(channel) => drop(self.lan.deferrals.remove(&channel)),
            }
        }
    }

    /// A user waits for a join, and no other subscriber needs what a joiner fetches.
    fn is_joining(&self, channel: ChannelId) -> bool {
        let port = self
            .channels
            .get(&channel)
            .and_then(|state| state.get_port(PortId::Local));
        port.is_some_and(|port| port.report.is_urgent)
    }

    fn find_claimed_channel(&self, id: &ClaimId, token: [u8; 8]) -> Option<ChannelId> {
        let mut private_channels = self
            .channels
            .iter()
            .filter(|(_, state)| matches!(state.name, ChannelName::Private(_)));
        let claimed = private_channels.find(|(_, state)| {
            state
                .get_key()
                .is_some_and(|key| key.compute_claim_token(id) == token)
        });
        claimed.map(|(channel, _)| *channel)
    }

    fn insert_claim(&mut self, id: ClaimId, source: Option<LinkId>, channel: Option<ChannelId>) {
        self.lan.claims.insert(
            id,
            LanClaim {
                source,
                channel,
                is_released: false,
            },
        );
        self.set_lan_timer(CLAIM_LIFETIME, LanTimer::RemoveClaim(id));
    }

    fn send_release(&mut self, id: ClaimId, has_data: bool) {
        let Some(&LanClaim {
            source, channel, ..
        }) = self.lan.claims.get(&id)
        else {
            return;
        };
        if let Some(channel) = channel {
            self.update_deferral(channel, |claims| _ = claims.remove(&id));
        }
        self.send_to_phones(source, &Frame::LanRelease { id, has_data });
    }

    fn defer_channel(&mut self, channel: ChannelId, id: ClaimId) {
        if !self.lan.deferrals.contains_key(&channel) {
            self.set_lan_timer(MAX_DEFERRAL, LanTimer::EndDeferral(channel));
            self.set_lan_timer(DEFERRAL_PERIOD, LanTimer::EndDeferralPeriod(channel));
        }
        let deferral = self.lan.deferrals.entry(channel).or_insert(Deferral {
            started_at: self.now,
            claims: BTreeSet::new(),
        });
        if self.now - deferral.started_at < MAX_DEFERRAL {
            self.update_deferral(channel, |claims| _ = claims.insert(id));
        }
    }

    /// Applies `update` and reports a change of the lowest rank.
    fn update_deferral(&mut self, channel: ChannelId, update: impl FnOnce(&mut BTreeSet<ClaimId>)) {
        let Some(Deferral { claims, .. }) = self.lan.deferrals.get_mut(&channel) else {
            return;
        };
        let previous = claims.first().copied();
        update(claims);
        if claims.first().copied() != previous {
            self.events.push_back(RouterEvent::LanClaim {
                channel,
                rank: claims.first().map(|id| id.rank),
            });
        }
    }

    fn send_to_phones(&mut self, excluded: Option<LinkId>, frame: &Frame<'_>) {
        for (link, neighbour) in &self.neighbours {
            if Some(*link) != excluded && !neighbour.is_relay() {
                self.outbox.send_control(*link, frame);
            }
        }
    }

    fn set_lan_timer(&mut self, delay: Duration, timer: LanTimer) {
        self.lan.timers.insert((self.now + delay, timer));
    }
}
