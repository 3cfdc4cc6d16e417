//! Claims: of the phones on one LAN that lack the same channel, one fetches it through a relay.
//!
//! A claim travels up a [tree] of the links between phones. The first is granted. Later ones meet its
//! trail in a [table] and wait, and the holder's changes then follow their paths back. A claim names no
//! phone and has no hop count, so a phone learns only the link on which it arrived.
//!
//! Nothing here is trusted: a phone that has waited too long fetches for itself.

mod clock;
mod files;
mod own;
mod replies;
mod table;
#[cfg(test)]
mod tests;
mod tree;
mod types;
mod window;

use std::collections::BTreeMap;
use std::time::Duration;

use hashlink::LinkedHashMap;
use rand::RngExt;
use shardfeed_core::Instant;
use shardfeed_core::codec::{decode_value, encode_value};

use self::clock::ExpiryClock;
use self::own::{BacklogOrder, ClaimState, OwnClaim, OwnClaims};
use self::replies::ReplyProgress;
pub(super) use self::table::{ClaimSignal, Token};
use self::table::{ClaimTable, MAX_CLAIM_COUNT, Port};
pub(super) use self::tree::LanRoute;
use self::tree::LanTree;
pub use self::types::{ClaimConfig, ClaimEvent, ClaimRequest, Claimant, SharedChanges};
use self::window::{ClaimWindow, FetchPath};
use super::circuit::{Purpose, Side};
use super::credit::Demand;
use super::limits::{
    LAN_CLAIM_BURST, LAN_CLAIMS_PER_SECOND, MAX_QUEUED_REPLY_BYTES, REPLY_BYTES_PER_CLAIM,
};
use super::outbox::Class;
use super::streams::{StreamGroup, StreamPosition};
use super::wire::{CircuitNumber, Destination, Frame, OpenRequest};
use super::{ChannelId, DemandClass, Router, RouterEvent};
use crate::{CircuitId, LinkId, TokenBucket};

/// The most bytes of batches in a holder's reply. Larger changes need a circuit.
pub const MAX_SHARED_BYTES: usize = 224 * 1024;
/// A phone that has kept its parent in the LAN's tree for this long sends it watches.
const SETTLING_DURATION: Duration = Duration::from_secs(1);
/// While the tree changes, a phone overstates its demand by this factor, so that other LANs go first.
const UNSETTLED_DEMAND_FACTOR: usize = 16;
/// Replies take turns with the circuits of a link, under a number that no circuit reaches.
const REPLY_STREAM: StreamPosition = StreamPosition {
    class: Class::Backlog,
    group: StreamGroup::Single(CircuitNumber::MAX),
    number: CircuitNumber::MAX,
    offset: 0,
};

/// A round of claims in which this phone took part.
struct Round {
    channel: ChannelId,
    position: u64,
    generation: u32,
    expiry: Instant,
}

pub(super) struct LanSharing {
    config: ClaimConfig,
    tree: LanTree,
    table: ClaimTable,
    own: OwnClaims,
    replies: ReplyProgress,
    /// The expiries of `table`, `rounds` and `generations` are in its time.
    clock: ExpiryClock,
    /// In order of expiry.
    rounds: LinkedHashMap<Token, Round>,
    /// The first generation of each channel whose holder this phone has not heard from, and when that
    /// returns to 0.
    generations: BTreeMap<ChannelId, (u32, Instant)>,
    /// Until when the next claim of each channel is granted at once, because a deferred one has been.
    pregrant_deadlines: BTreeMap<ChannelId, Instant>,
    /// Until when each channel's claims are granted at once. See [`Router::suspend_claims`].
    suspension_deadlines: BTreeMap<ChannelId, Instant>,
    /// The circuits that this phone opened to a holder.
    circuits: BTreeMap<CircuitId, ChannelId>,
    rate_limits: BTreeMap<LinkId, TokenBucket>,
    /// When the parent counts as settled, if it is new.
    settled_at: Option<Instant>,
    /// Until when the window is closed.
    held_until: Option<Instant>,
    /// When a neighbour's route last changed.
    route_changed_at: Instant,
    window: ClaimWindow,
}

impl LanSharing {
    pub(super) fn new(config: ClaimConfig, root_id: u64) -> Self {
        Self {
            config,
            tree: LanTree::new(root_id),
            table: ClaimTable::default(),
            own: OwnClaims::default(),
            replies: ReplyProgress::default(),
            clock: ExpiryClock::default(),
            rounds: LinkedHashMap::new(),
            generations: BTreeMap::new(),
            pregrant_deadlines: BTreeMap::new(),
            suspension_deadlines: BTreeMap::new(),
            circuits: BTreeMap::new(),
            rate_limits: BTreeMap::new(),
            settled_at: None,
            held_until: None,
            route_changed_at: Instant::ZERO,
            window: ClaimWindow::default(),
        }
    }

    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        (self.own.poll_timeout().into_iter())
            .chain(self.tree.poll_timeout())
            .chain(self.settled_at)
            .chain(self.held_until)
            .min()
    }

    fn get_generation(&self, now: Instant, channel: ChannelId) -> u32 {
        let current = (self.generations.get(&channel))
            .filter(|(_, expiry)| self.clock.read_time(now) < *expiry);
        current.map_or(0, |(generation, _)| *generation)
    }

    fn is_pregranted(&self, now: Instant, channel: ChannelId) -> bool {
        (self.pregrant_deadlines.get(&channel)).is_some_and(|deadline| now < *deadline)
    }

    fn compute_expiry(&self, now: Instant) -> Instant {
        self.clock.read_time(now) + self.config.lifetime
    }

    fn advance_generation(&mut self, now: Instant, channel: ChannelId, generation: u32) {
        let generation = generation.max(self.get_generation(now, channel));
        (self.generations).insert(channel, (generation, self.compute_expiry(now)));
    }

    fn remove_expired(&mut self, now: Instant) {
        self.table.remove_expired(self.clock.read_time(now));
    }

    fn handle_signal(&mut self, now: Instant, source: Port, token: Token, signal: ClaimSignal) {
        self.remove_expired(now);
        (self.table).handle_signal(source, token, signal, self.compute_expiry(now));
    }
}

impl Router {
    /// Asks whether this phone should fetch `channel` through its relay. [`ClaimEvent::Answered`] follows,
    /// unless the claim is released first because the data has arrived from the LAN.
    pub fn request_claim(&mut self, now: Instant, channel: ChannelId, request: ClaimRequest) {
        self.now = now;
        let claimant = request.claimant;
        tracing::trace!(
            channel = channel.0,
            ?claimant,
            request.byte_count,
            "requesting a claim"
        );
        if self.lan.own.get_claim_mut(channel).is_none() {
            let is_joining = (self
                .channels
                .get(channel)
                .and_then(|entry| entry.local.as_ref()))
            .is_some_and(|local| local.is_urgent);
            let mut claim = OwnClaim::new(request.position, self.lan.config.max_round_count);
            claim.scope = is_joining.then_some(request.user_id.0);
            // After a deferral, the circuit has been paid for.
            let needs_credit = self.is_metered()
                && request.byte_count > self.lan.config.max_unpaced_bytes
                && !self.lan.is_pregranted(now, channel);
            claim.is_paced = !is_joining && (needs_credit || !claimant.is_circuit());
            self.lan.own.insert_claim(channel, claim);
        }
        let is_unmetered =
            matches!(claimant, Claimant::Link(link) if self.is_unmetered_source(link));
        self.lan.own.modify_claim(channel, |claim| {
            if claim.get_state() != ClaimState::Granted {
                claim.byte_count = request.byte_count;
                claim.is_unmetered |= is_unmetered;
            }
        });
        if let Some(claim) = self.lan.own.get_claim_mut(channel) {
            claim.claimants.retain(|other| *other != claimant);
            claim.claimants.push(claimant);
            match claim.get_state() {
                ClaimState::Granted => self.answer_claimant(channel, claimant, true),
                ClaimState::Waiting => self.review_wait(channel),
                ClaimState::Delivered => self.lan.own.set_state(channel, ClaimState::Queued, None),
                _ => {}
            }
        }
        self.flush_claims();
        if (self.lan.own.get_claim_mut(channel))
            .is_some_and(|claim| claim.get_state() == ClaimState::Queued)
            && self.is_metered()
        {
            self.decline_circuits(channel);
        }
    }

    /// Moves a requested claim to `class` if that is earlier than its present one.
    pub fn set_claim_class(&mut self, channel: ChannelId, class: DemandClass) {
        let max_unpaced_bytes = match self.is_metered() {
            true => self.lan.config.max_unpaced_bytes,
            false => usize::MAX,
        };
        self.lan.own.modify_claim(channel, |claim| {
            claim.class = claim.class.min(class);
            claim.is_paced &= class != DemandClass::Urgent
                || claim.byte_count > max_unpaced_bytes
                || matches!(claim.get_state(), ClaimState::Sent | ClaimState::Granted);
        });
        self.flush_claims();
    }

    /// Says that `byte_count` bytes of `channel` remain after its requested claim. They count in the demand.
    pub fn set_later_bytes(&mut self, channel: ChannelId, byte_count: usize) {
        (self.lan.own).modify_claim(channel, |claim| claim.later_bytes = byte_count);
    }

    /// Grants the claims of `channel` at once for a third of [`ClaimConfig::lifetime`], unless this phone is
    /// metered. After a change of key, subscribers arrive seconds apart and authors publish their writes
    /// again. A holder then waits for those updates, and its reply repeats them.
    pub fn suspend_claims(&mut self, now: Instant, channel: ChannelId) {
        let deadline = now + self.lan.config.lifetime / 3;
        self.lan.suspension_deadlines.insert(channel, deadline);
    }

    /// Sends only urgent claims until `deadline`, because LAN links are about to come up. It replaces an
    /// earlier deadline.
    pub fn hold_claims(&mut self, deadline: Instant) {
        self.lan.held_until = Some(deadline);
    }

    /// Withdraws a request, or ends its fetch once the data has been imported.
    pub fn release_claim(&mut self, now: Instant, channel: ChannelId, claimant: Claimant) {
        self.now = now;
        if let Some(claim) = self.lan.own.get_claim_mut(channel) {
            tracing::trace!(channel = channel.0, ?claimant, state = ?claim.get_state(), "releasing a claim");
            claim.claimants.retain(|other| *other != claimant);
            if claim.claimants.is_empty() && !claim.is_deferring {
                self.end_claim(channel);
            }
        }
        self.flush_claims();
    }

    /// Ends the claim of an unsubscribed `channel`, which would otherwise keep its part of the window.
    pub(super) fn cancel_claim(&mut self, channel: ChannelId) {
        self.lan.suspension_deadlines.remove(&channel);
        self.lan.pregrant_deadlines.remove(&channel);
        self.end_claim(channel);
        self.flush_claims();
    }

    /// Answers [`ClaimEvent::Requested`]. `changes` is `None` if they cannot be read.
    pub fn share_changes(
        &mut self,
        channel: ChannelId,
        token: [u8; 8],
        changes: Option<SharedChanges>,
    ) {
        // If this phone is fetching again, the others must wait for that generation instead of skipping it.
        let held_generation = (self.lan.own.get_claim_mut(channel))
            .filter(|claim| claim.get_state() == ClaimState::Granted)
            .and_then(|claim| Some(self.lan.rounds.get(&claim.token)?.generation));
        let generation = held_generation.unwrap_or(self.lan.get_generation(self.now, channel));
        let key = self.channels.get_key(channel);
        let sealed = (key.zip(changes)).map(|(key, changes)| {
            key.seal_claim_reply(&token, &encode_value(&(generation, changes)))
        });
        self.lan
            .handle_signal(self.now, None, token, ClaimSignal::Reply(sealed));
        self.flush_claims();
    }

    /// Answers [`ClaimEvent::Delivered`]. Without `is_complete`, this phone syncs with the holder in a circuit.
    pub fn finish_delivery(&mut self, channel: ChannelId, is_complete: bool) {
        let Some(&mut OwnClaim { token, .. }) = (self.lan.own.get_claim_mut(channel))
            .filter(|claim| claim.get_state() == ClaimState::Waiting)
        else {
            return;
        };
        if !is_complete
            && let Some(Some(link)) = self.lan.table.get_holder(&token)
            && let Some(local_side) = self.create_local_side(Purpose::Channel(channel), true)
        {
            let request = OpenRequest {
                destination: Destination::Claimant(token),
                hop_count: 0,
                starts_handshake: false,
                is_urgent: false,
            };
            let link_side = self.circuits.create_link_side(link, request);
            let circuit = self.insert_circuit([local_side, link_side], None, false);
            self.lan.circuits.insert(circuit, channel);
        } else {
            self.end_round(channel, is_complete);
        }
    }

    /// Whether this phone has an unfinished claim, or passes on the request of a child.
    pub fn is_waiting_for_parent(&self) -> bool {
        !self.lan.own.is_empty() || self.count_credit_requests() > 0 && !self.config.is_relay
    }

    /// Whether this node opened `circuit` over links between phones only.
    pub fn is_lan_circuit(&self, circuit: CircuitId) -> bool {
        self.lan.circuits.contains_key(&circuit)
    }

    pub(super) fn get_claim_demand(&self) -> Option<Demand> {
        let mut demand = self.lan.own.get_demand(self.get_claim_window())?;
        if self.is_lan_forming() {
            demand.total_bytes = demand.total_bytes.saturating_mul(UNSETTLED_DEMAND_FACTOR);
        }
        Some(demand)
    }

    /// Whether the LAN's tree has just changed, so that another part of it may fetch the same.
    fn is_lan_forming(&self) -> bool {
        self.now < self.lan.route_changed_at + 2 * SETTLING_DURATION
    }

    fn get_claim_window(&self) -> usize {
        match self.lan.held_until {
            Some(_) => 0,
            None => (self.lan.window).get_size(&self.lan.config, self.get_fetch_path()),
        }
    }

    fn get_fetch_path(&self) -> FetchPath {
        FetchPath {
            parent: self.get_uplink_link(),
            is_metered: self.is_metered(),
            has_lan_link: !self.lan.tree.is_empty(),
        }
    }

    pub(super) fn add_lan_link(&mut self, link: LinkId) {
        if !self.config.is_relay && !self.neighbours[&link].is_relay() {
            self.lan.rate_limits.insert(
                link,
                TokenBucket::new(LAN_CLAIMS_PER_SECOND, LAN_CLAIM_BURST),
            );
            self.handle_lan_route(link, None);
        }
    }

    pub(super) fn remove_lan_link(&mut self, link: LinkId) {
        if self.lan.rate_limits.remove(&link).is_some() {
            self.lan.tree.remove_link(link);
            self.lan.table.remove_link(link);
            self.update_lan_tree();
        }
    }

    pub(super) fn handle_lan_route(&mut self, link: LinkId, route: Option<LanRoute>) {
        if self.lan.rate_limits.contains_key(&link) {
            self.lan.route_changed_at = self.now;
            if self.lan.tree.set_route(link, route) {
                self.lan.table.remove_watcher(link);
            }
            self.update_lan_tree();
        }
    }

    pub(super) fn handle_claim_signal(&mut self, link: LinkId, token: Token, signal: ClaimSignal) {
        let Some(rate_limit) = self.lan.rate_limits.get_mut(&link) else {
            return;
        };
        if !matches!(
            signal,
            ClaimSignal::Grant | ClaimSignal::Busy | ClaimSignal::Reply(_)
        ) {
            if !rate_limit.has_tokens(self.now) {
                return;
            }
            rate_limit.consume_tokens(self.now, 1);
        }
        self.lan.handle_signal(self.now, Some(link), token, signal);
        self.flush_claims();
    }

    /// Returns the next side of a circuit that arrives on `link` and leads toward a holder.
    pub(super) fn extend_to_claimant(
        &mut self,
        link: LinkId,
        token: Token,
        request: OpenRequest,
    ) -> Option<Side> {
        let Some(next_link) = self.lan.table.get_holder(&token)? else {
            return self.create_local_side(
                Purpose::Channel(self.lan.rounds.get(&token)?.channel),
                false,
            );
        };
        (next_link != link && self.meter.get_blocked_until(self.now).is_none()).then(|| {
            self.circuits.create_link_side(
                next_link,
                OpenRequest {
                    hop_count: request.hop_count + 1,
                    ..request
                },
            )
        })
    }

    pub(super) fn handle_lan_circuit_removed(&mut self, circuit: CircuitId, is_finished: bool) {
        if let Some(channel) = self.lan.circuits.remove(&circuit) {
            self.end_round(channel, is_finished);
        }
    }

    pub(super) fn run_lan_timers(&mut self) {
        if self.is_due(self.lan.tree.poll_timeout()) {
            self.update_lan_tree();
        }
        self.lan.held_until.take_if(|time| *time <= self.now);
        if (self.lan.settled_at.take_if(|time| *time <= self.now)).is_some() {
            self.lan.table.confirm_parent();
        }
        while let Some(channel) = self.lan.own.pop_due(self.now)
            && let Some(claim) = self.lan.own.get_claim_mut(channel)
        {
            match claim.get_state() {
                ClaimState::Queued => self.lan.own.set_state(channel, ClaimState::Queued, None),
                ClaimState::Delivered if !claim.claimants.is_empty() => {
                    self.lan.own.set_state(channel, ClaimState::Queued, None)
                }
                // A fetch that never ends must not hold up the others.
                ClaimState::Granted if claim.is_paced => {
                    let own = &mut self.lan.own;
                    own.modify_claim(channel, |claim| claim.is_paced = false);
                    let deadline = self.now + self.lan.config.lifetime / 2;
                    own.set_state(channel, ClaimState::Granted, Some(deadline));
                }
                ClaimState::Delivered | ClaimState::Granted => self.end_claim(channel),
                _ => self.review_wait(channel),
            }
        }
        self.flush_claims();
    }

    fn update_lan_tree(&mut self) {
        let is_forwarding = self.meter.get_blocked_until(self.now).is_none();
        for (link, route) in self.lan.tree.update_routes(self.now, is_forwarding) {
            self.outbox.send_control(link, &Frame::LanRoute(route));
        }
        // Announcing an expired claim would renew it elsewhere, and those entries can form a cycle.
        self.lan.remove_expired(self.now);
        if self.lan.table.set_parent(self.lan.tree.get_parent()) {
            self.lan.settled_at = Some(self.now + SETTLING_DURATION);
        }
        self.flush_claims();
    }

    /// Sends the table's output and the queued claims that the window and the credit admit. Under metering,
    /// the others watch for a holder.
    pub(super) fn flush_claims(&mut self) {
        self.send_claims(BacklogOrder::Paused);
    }

    /// Like [`Self::flush_claims`] after the last input. While the tree forms, only this sends claims of backlog,
    /// the smallest first: a large topic is one that every part of a village would fetch.
    pub(super) fn flush_smallest_claims(&mut self) {
        self.send_claims(BacklogOrder::Smallest);
    }

    fn send_claims(&mut self, forming_order: BacklogOrder) {
        self.lan.clock.set_paused(self.now, self.is_metered());
        let order = match self.is_lan_forming() && !self.lan.tree.is_empty() {
            true => forming_order,
            false => BacklogOrder::Requested,
        };
        loop {
            let get_balance = |class| self.get_claim_balance(class);
            let admitted =
                (self.lan.own).peek_admitted(order, self.get_claim_window(), get_balance);
            match (self.lan.table.poll_output(), admitted) {
                (Some((Some(link), token, signal)), _) => {
                    self.send_claim_signal(link, token, signal)
                }
                (Some((None, token, signal)), _) => self.handle_own_signal(token, signal),
                (None, Some(channel)) => self.start_round(channel),
                (None, None) if !self.is_metered() => return,
                (None, None) => match self.lan.own.pop_unwatched() {
                    Some(channel) => _ = self.send_own_signal(channel, ClaimSignal::Watch),
                    None => return,
                },
            }
        }
    }

    fn send_claim_signal(&mut self, link: LinkId, token: Token, mut signal: ClaimSignal) {
        if let ClaimSignal::Reply(Some(sealed)) = &signal {
            let is_own = self.lan.table.get_holder(&token) == Some(None);
            if is_own || self.meter.admit_multicast_bytes(self.now, sealed.len()) {
                if let Some(rate_limit) = self.lan.rate_limits.get_mut(&link) {
                    rate_limit
                        .consume_tokens(self.now, (sealed.len() / REPLY_BYTES_PER_CLAIM) as u64);
                }
                let frame = encode_value(&Frame::Claim { token, signal });
                if self.outbox.queue_record(link, REPLY_STREAM, frame) > MAX_QUEUED_REPLY_BYTES {
                    self.outbox.discard_stream(link, REPLY_STREAM.number);
                }
                return;
            }
            signal = ClaimSignal::Reply(None);
        }
        self.outbox
            .send_control(link, &Frame::Claim { token, signal });
    }

    fn start_round(&mut self, channel: ChannelId) {
        // A phone that waits no more still claims, so that the others get what it fetches.
        if self.send_own_signal(channel, ClaimSignal::Claim).is_some() && self.may_wait(channel) {
            self.begin_wait(channel, ClaimState::Sent);
        } else {
            self.lan.pregrant_deadlines.remove(&channel);
            self.grant_claim(channel);
        }
    }

    /// Whether the claim has a round left. Holders have not delayed one that has had no credit for long.
    fn may_wait(&mut self, channel: ChannelId) -> bool {
        let config = self.lan.config;
        self.lan.own.get_claim_mut(channel).is_some_and(|claim| {
            if self.now >= claim.started_at + 2 * config.compute_longest_timeout() {
                claim.remaining_round_count = config.max_round_count;
            }
            claim.remaining_round_count > 0
        })
    }

    /// Sends `signal` for the current generation. Returns `None` if the claim bypasses the LAN.
    fn send_own_signal(&mut self, channel: ChannelId, signal: ClaimSignal) -> Option<()> {
        let (now, is_metered) = (self.now, self.is_metered());
        let lan = &mut self.lan;
        let is_suspended = !is_metered
            && (lan.suspension_deadlines.get(&channel)).is_some_and(|deadline| now < *deadline);
        if is_suspended || lan.is_pregranted(now, channel) {
            return None;
        }
        let (generation, expiry) = (lan.get_generation(now, channel), lan.compute_expiry(now));
        let claim = lan.own.get_claim_mut(channel)?;
        let key = self.channels.get_key(channel)?;
        let token = key.compute_claim_token(&encode_value(&(generation, claim.scope)));
        claim.token = token;
        let round = Round {
            channel,
            position: claim.position,
            generation,
            expiry,
        };
        lan.rounds.insert(token, round);
        let time = lan.clock.read_time(now);
        while lan
            .rounds
            .front()
            .is_some_and(|(_, round)| round.expiry <= time || lan.rounds.len() > MAX_CLAIM_COUNT)
        {
            lan.rounds.pop_front();
        }
        lan.handle_signal(now, None, token, signal);
        Some(())
    }

    /// Starts the timeout of a queued claim's next round.
    fn begin_wait(&mut self, channel: ChannelId, state: ClaimState) {
        if let Some(claim) = self.lan.own.get_claim_mut(channel) {
            claim.remaining_round_count = claim.remaining_round_count.saturating_sub(1);
            claim.started_at = self.now;
        }
        let deadline = self.now + self.lan.config.timeout / 3;
        self.lan.own.set_state(channel, state, Some(deadline));
    }

    fn handle_own_signal(&mut self, token: Token, signal: ClaimSignal) {
        let Some(&Round {
            channel,
            position,
            generation,
            ..
        }) = self.lan.rounds.get(&token)
        else {
            if signal == ClaimSignal::Request && !files::is_file_token(&token) {
                self.lan
                    .handle_signal(self.now, None, token, ClaimSignal::Reply(None));
            }
            return;
        };
        tracing::debug!(
            channel = channel.0,
            ?token,
            generation,
            signal = signal.get_name(),
            "claim signal"
        );
        let is_served = matches!(signal, ClaimSignal::Reply(Some(_)));
        if is_served || signal == ClaimSignal::Grant {
            self.lan
                .advance_generation(self.now, channel, generation.saturating_add(1));
        }
        if let Some(claim) = self.lan.own.get_claim_mut(channel) {
            let state = claim.get_state();
            // A holder that has timed out may still be the first to deliver.
            if is_served && matches!(state, ClaimState::Queued | ClaimState::Waiting) {
                claim.token = token;
            }
            if claim.token == token
                && state == ClaimState::Queued
                && matches!(signal, ClaimSignal::Reply(_) | ClaimSignal::Busy)
            {
                if signal != ClaimSignal::Reply(None) && self.may_wait(channel) {
                    self.begin_wait(channel, ClaimState::Waiting);
                } else if let ClaimSignal::Reply(sealed) = signal {
                    // The claim stays in the queue for credit, so replies cannot delay it.
                    self.lan.own.renew_watch(channel);
                    self.deliver_reply(channel, token, sealed);
                    return;
                }
            }
        }
        let claim = (self.lan.own.get_claim_mut(channel)).filter(|claim| claim.token == token);
        let state = claim.as_ref().map(|claim| claim.get_state());
        match (signal, claim) {
            (ClaimSignal::Request, Some(claim)) if state == Some(ClaimState::Granted) => {
                claim.is_requested = true
            }
            (ClaimSignal::Request, _) => {
                self.push_claim_event(channel, ClaimEvent::Requested { token, position })
            }
            _ if !matches!(state, Some(ClaimState::Sent | ClaimState::Waiting)) => {}
            (ClaimSignal::Grant, _) => self.grant_claim(channel),
            (ClaimSignal::Reply(sealed), _) => self.handle_reply(channel, token, sealed),
            _ => {
                self.push_claim_event(channel, ClaimEvent::Awaited(true));
                self.review_wait(channel)
            }
        }
    }

    fn handle_reply(&mut self, channel: ChannelId, token: Token, sealed: Option<Vec<u8>>) {
        let deadline = self.now + self.lan.config.timeout;
        (self.lan.own).set_state(channel, ClaimState::Waiting, Some(deadline));
        self.push_claim_event(channel, ClaimEvent::Awaited(false));
        if !self.deliver_reply(channel, token, sealed) {
            self.end_round(channel, false);
        } else if let Some(claim) = self.lan.own.get_claim_mut(channel) {
            let max_age = self.lan.config.compute_longest_timeout();
            (self.lan.replies).record_reply(self.now, claim.started_at, max_age);
        }
    }

    /// Passes the holder's changes to the router's owner. Returns whether `sealed` is valid.
    fn deliver_reply(&mut self, channel: ChannelId, token: Token, sealed: Option<Vec<u8>>) -> bool {
        let key = self.channels.get_key(channel);
        let reply = key
            .zip(sealed)
            .and_then(|(key, sealed)| key.open_claim_reply(&token, &sealed));
        let Some((generation, changes)) = reply.and_then(|reply| decode_value(&reply).ok()) else {
            return false;
        };
        self.lan.advance_generation(self.now, channel, generation);
        self.push_claim_event(channel, ClaimEvent::Delivered(changes));
        true
    }

    /// Continues or ends the wait for another holder.
    fn review_wait(&mut self, channel: ChannelId) {
        let (now, config) = (self.now, self.lan.config);
        let Some(claim) = self.lan.own.get_claim_mut(channel) else {
            return;
        };
        let (token, started_at) = (claim.token, claim.started_at);
        let progress_at = self.lan.replies.get_progress_time(started_at);
        let last_deadline = started_at + config.compute_longest_timeout();
        let mut deadline =
            (progress_at + config.compute_timeout(claim.byte_count)).min(last_deadline);
        if now >= deadline {
            tracing::debug!(channel = channel.0, ?token, state = ?claim.get_state(), "claim timed out");
            // One of the phones that wait takes over. A timeout counts as two rounds.
            let has_successor = claim.scope.is_none() && !claim.is_deferring;
            claim.remaining_round_count = match has_successor {
                true => claim.remaining_round_count.saturating_sub(1),
                false => 0,
            };
            if let Some(generation) = self.lan.rounds.get(&token).map(|round| round.generation) {
                (self.lan).advance_generation(now, channel, generation.saturating_add(1));
            }
            self.push_claim_event(channel, ClaimEvent::Awaited(false));
            // Until then a second copy gets only spare credit, unless the backlog is short.
            let deadline = Some(last_deadline)
                .filter(|deadline| now < *deadline && !self.credit.is_absence_short);
            return self
                .lan
                .own
                .set_state(channel, ClaimState::Queued, deadline);
        }
        let circuit_deadline = started_at + config.timeout / 3;
        if now >= circuit_deadline {
            self.decline_circuits(channel);
        } else if claim.claimants.iter().any(Claimant::is_circuit) {
            deadline = circuit_deadline;
        }
        let deadline = deadline.min(now + config.timeout);
        (self.lan.own).set_state(channel, ClaimState::Waiting, Some(deadline));
        if now >= started_at + config.timeout {
            let probe = ClaimSignal::Probe(self.rng.random());
            self.lan.handle_signal(now, None, token, probe);
        }
    }

    /// A circuit must not wait, because it occupies a repair. The channel's repairs are deferred instead.
    fn decline_circuits(&mut self, channel: ChannelId) {
        let Some(claim) = self.lan.own.get_claim_mut(channel) else {
            return;
        };
        let declined = Vec::from_iter(claim.claimants.extract_if(.., |other| other.is_circuit()));
        claim.is_deferring |= !declined.is_empty();
        for claimant in declined {
            self.answer_claimant(channel, claimant, false);
            self.set_deferred(self.now, channel, true);
        }
    }

    fn grant_claim(&mut self, channel: ChannelId) {
        self.push_claim_event(channel, ClaimEvent::Awaited(false));
        let (now, lifetime) = (self.now, self.lan.config.lifetime);
        let is_paced = (self.lan.own.get_claim_mut(channel)).is_some_and(|claim| claim.is_paced);
        let timeout = lifetime / if is_paced { 12 } else { 2 };
        let claimants = (self.lan.own.get_claim_mut(channel))
            .map_or_else(Vec::new, |claim| claim.claimants.clone());
        let claim = self.lan.own.get_claim_mut(channel);
        let byte_count = claim.map_or(0, |claim| {
            claim.started_at = now;
            claim.count_credit_bytes()
        });
        self.consume_claim_credit(byte_count);
        if claimants.is_empty() {
            // The circuit that follows the deferral must not wait again.
            (self.lan.pregrant_deadlines).insert(channel, now + lifetime / 6);
            return self.end_claim(channel);
        }
        self.lan
            .own
            .set_state(channel, ClaimState::Granted, Some(now + timeout));
        // The parent sends nothing to a port that defers.
        let claim = self.lan.own.get_claim_mut(channel);
        if claim.is_some_and(|claim| std::mem::take(&mut claim.is_deferring)) {
            self.set_deferred(now, channel, false);
        }
        for claimant in claimants {
            self.answer_claimant(channel, claimant, true);
        }
    }

    /// The next round begins in a later step, when the claimants have seen what was imported.
    fn end_round(&mut self, channel: ChannelId, has_holder_data: bool) {
        let is_metered = self.is_metered();
        if let Some(claim) = self
            .lan
            .own
            .get_claim_mut(channel)
            .filter(|claim| claim.get_state() == ClaimState::Waiting)
        {
            if has_holder_data {
                self.lan.table.adopt_claim(&claim.token);
            }
            // The relay answers the new state with `InStep` or with another offer. Without
            // metering, a needless claim costs less than that round trip.
            let awaits_relay =
                has_holder_data && claim.claimants == [Claimant::Offer] && is_metered;
            let delay = if awaits_relay {
                self.lan.config.timeout
            } else {
                Duration::from_millis(1)
            };
            let deadline = self.now + delay;
            self.lan
                .own
                .set_state(channel, ClaimState::Delivered, Some(deadline));
        }
    }

    fn end_claim(&mut self, channel: ChannelId) {
        let Some(claim) = self.lan.own.remove_claim(channel) else {
            return;
        };
        if claim.get_state() == ClaimState::Granted {
            let (path, duration) = (self.get_fetch_path(), self.now - claim.started_at);
            (self.lan.window).record_fetch(&self.lan.config, path, claim.byte_count, duration);
        }
        self.push_claim_event(channel, ClaimEvent::Awaited(false));
        if claim.is_deferring {
            self.set_deferred(self.now, channel, false);
        }
        if claim.is_requested {
            self.push_claim_event(
                channel,
                ClaimEvent::Requested {
                    token: claim.token,
                    position: claim.position,
                },
            );
        }
    }

    fn answer_claimant(&mut self, channel: ChannelId, claimant: Claimant, is_granted: bool) {
        self.push_claim_event(
            channel,
            ClaimEvent::Answered {
                claimant,
                is_granted,
            },
        );
    }

    fn push_claim_event(&mut self, channel: ChannelId, event: ClaimEvent) {
        self.events.push_back(RouterEvent::Claim { channel, event });
    }
}
