//! Forwarding: the spanning tree, channels and circuits.
//!
//! Nodes form a spanning tree. Each one declares to its parent the channels that have subscribers
//! in its subtree, and reports what they hold. Forwarders pass sealed chunks to the
//! subscribers that lack them. Where digests still differ, they splice a circuit between two
//! subscribers, which sync end to end.

mod channel;
mod circuit;
mod coalescing;
mod config;
mod credit;
mod fill_budget;
mod fragments;
mod host;
mod interest;
mod keys;
mod lan;
mod limits;
mod local;
mod lookup;
mod memory;
mod meter;
mod neighbour;
mod outbox;
mod possession;
mod progress;
mod provider;
mod pseudonym;
mod public;
mod refusal;
mod resume;
mod silence;
mod splice;
mod streams;
mod table;
#[cfg(test)]
mod tests;
mod topology;
mod tunnel;
mod types;
mod updates;
mod uplink;
mod wire;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use shardfeed_core::{Instant, SeededRng, Subscription, Topic};

use crate::{BytesByCause, LinkId, Locality, PeerInfo, Priority};
pub use channel::{BatchFormat, Demand, FillOutcome, UpdateKind};
use circuit::Circuits;
pub use config::RepairConfig;
pub use credit::DemandClass;
pub use keys::NamedChannel;
pub use lan::{ClaimConfig, ClaimEvent, ClaimRequest, Claimant, MAX_SHARED_BYTES, SharedChanges};
pub use limits::{MAX_FILL_BYTES, MAX_UPDATE_BYTES};
use meter::ForwardingMeter;
pub use meter::OVERDRAFT_BYTES;
use neighbour::Neighbour;
use outbox::Outbox;
pub use pseudonym::{compute_pseudonym, is_pseudonym};
use resume::{SaveSchedule, SavedTables, TableChange};
use table::ChannelTable;
use topology::Topology;
use tunnel::Tunnel;
pub use types::{
    ChannelId, ChannelSpec, CloseReason, FillRequest, ReceivedUpdate, RouterConfig, RouterError,
    RouterEvent, RouterStatus, StateId,
};
use uplink::Uplinks;
use wire::Frame;

/// Connects subscribers through nodes that do not hold their topic.
///
/// After any batch of calls, the owner drains [`Self::poll_event`] and [`Self::poll_peer_state`],
/// calls [`Self::poll_transmit`] for each link that [`Self::poll_ready`] returns, and arms a timer
/// for [`Self::poll_timeout`].
pub struct Router {
    config: RouterConfig,
    rng: SeededRng,
    /// The time of the latest input.
    now: Instant,
    neighbours: BTreeMap<LinkId, Neighbour>,
    /// The links that have had a shared channel.
    sharing_links: BTreeSet<LinkId>,
    /// The links that may have queued direct circuits.
    direct_queue_links: BTreeSet<LinkId>,
    topology: Topology,
    uplinks: Uplinks,
    channels: ChannelTable,
    local_channel_count: usize,
    /// The public channels that the owner has been asked to subscribe to on behalf of others.
    served: BTreeSet<Subscription>,
    /// Public channels whose subscribers changed since they were last matched.
    unmatched: BTreeSet<Subscription>,
    /// On a phone, the topic of each public channel by its pseudonym.
    topics_by_pseudonym: BTreeMap<Topic, Topic>,
    refusals: refusal::Refusals,
    lan: lan::LanSharing,
    circuits: Circuits,
    tunnel: Tunnel,
    reassembler: fragments::Reassembler,
    meter: ForwardingMeter,
    access_bytes: BytesByCause,
    credit: credit::Credit,
    /// When each link must have answered a request. It may have done so.
    answer_deadlines: BTreeSet<(Instant, LinkId)>,
    saves: SaveSchedule,
    outbox: Outbox,
    flush_deadlines: coalescing::FlushDeadlines,
    events: VecDeque<RouterEvent>,
}

impl Router {
    /// Creates a router without links.
    pub fn new(mut config: RouterConfig, mut rng: SeededRng) -> Self {
        /// A neighbour can fill this memory, and a phone or a browser tab has less than a relay.
        const MAX_DEVICE_HELD_BYTES: usize = 128 << 20;
        if !config.is_relay {
            config.repair.max_held_bytes = config.repair.max_held_bytes.min(MAX_DEVICE_HELD_BYTES);
        }
        let topology = Topology::new(config.is_relay, &mut rng);
        let lan = lan::LanSharing::new(ClaimConfig::default(), rand::Rng::next_u64(&mut rng));
        Self {
            config,
            rng,
            now: Instant::ZERO,
            neighbours: BTreeMap::new(),
            sharing_links: BTreeSet::new(),
            direct_queue_links: BTreeSet::new(),
            topology,
            uplinks: Uplinks::default(),
            channels: ChannelTable::default(),
            local_channel_count: 0,
            served: BTreeSet::new(),
            unmatched: BTreeSet::new(),
            topics_by_pseudonym: BTreeMap::new(),
            refusals: refusal::Refusals::default(),
            lan,
            circuits: Circuits::default(),
            tunnel: Tunnel::Unneeded,
            reassembler: Default::default(),
            meter: ForwardingMeter::default(),
            access_bytes: BytesByCause::default(),
            credit: credit::Credit::new(config.is_relay),
            answer_deadlines: BTreeSet::new(),
            saves: SaveSchedule::default(),
            outbox: Outbox::default(),
            flush_deadlines: Default::default(),
            events: VecDeque::new(),
        }
    }

    /// Says whether a link to a relay may be about to come up. If not, a phone becomes the parent sooner.
    pub fn set_dialling_relay(&mut self, is_dialling: bool) {
        self.topology.set_dialling_relay(is_dialling);
    }

    /// Returns gauges and counters for diagnostics.
    pub fn get_status(&self) -> RouterStatus {
        RouterStatus {
            parent: self.get_uplink_link(),
            tree_depth: self.topology.get_depth(),
            link_count: self.neighbours.len(),
            channel_count: self.channels.count_channels(),
            circuit_count: self.circuits.count_circuits(),
            held_bytes: self.channels.count_held_bytes(),
            queued_bytes: self.outbox.get_bulk_bytes(),
            forwarded_bytes: self.meter.forwarded_bytes,
        }
    }

    /// Returns the bytes received between a device and its relay.
    pub fn get_access_bytes(&self) -> BytesByCause {
        self.access_bytes
    }

    /// Records that `byte_count` bytes of a backlog update were already stored.
    pub fn count_repeated_bytes(&mut self, byte_count: usize) {
        self.access_bytes
            .mark_repeated(crate::ByteCause::Deltas, byte_count);
    }

    /// Adds a link. `saved_state` is the last state returned for this peer.
    pub fn handle_link_up(
        &mut self,
        now: Instant,
        link: LinkId,
        peer: &PeerInfo,
        saved_state: Option<&[u8]>,
    ) {
        self.now = now;
        let neighbour = Neighbour::new(now, peer, SavedTables::decode(saved_state));
        self.outbox.add_link(link);
        self.circuits.add_link(link, peer.role);
        self.saves.add_link(now, link);
        self.topology.add_link(now, link, peer);
        if !self.topology.is_forwarding() {
            self.outbox.send_control(link, &Frame::Forwarding(false));
        }
        if neighbour.is_unchosen_relay {
            self.topology.mark_bridge(link);
        }
        self.neighbours.insert(link, neighbour);
        self.add_link_refusals(link);
        self.add_credit_link(link);
        self.review_pseudonyms(link);
        if peer.locality == Locality::Local {
            self.add_lan_link(link);
        }
    }

    /// Removes a link and returns the state to save for its peer.
    pub fn handle_link_down(&mut self, now: Instant, link: LinkId) -> Option<Vec<u8>> {
        self.now = now;
        self.neighbours.get(&link)?;
        let state = self.encode_peer_state(link);
        self.outbox.remove_link(link);
        self.topology.remove_link(now, link);
        self.update_parents();
        self.remove_all_aliases(link);
        self.run_circuits(|circuits, io| circuits.remove_link(io, link));
        self.remove_lan_link(link);
        self.remove_link_refusals(link);
        self.remove_credit_link(link);
        self.review_pseudonyms(link);
        self.saves.remove_link(link);
        self.sharing_links.remove(&link);
        self.neighbours.remove(&link);
        state
    }

    /// Prefers other parents, sources and partners to the neighbour on `link` while it does not answer.
    pub fn set_link_stalled(&mut self, now: Instant, link: LinkId, is_stalled: bool) {
        self.now = now;
        self.topology.set_stalled(now, link, is_stalled);
        if is_stalled && (self.neighbours.get(&link)).is_some_and(|neighbour| !neighbour.is_relay())
        {
            self.set_silent(link, true);
        }
    }

    /// Handles a router message from a neighbour. After an error the link must be closed.
    pub fn handle_message(
        &mut self,
        now: Instant,
        link: LinkId,
        mut bytes: &[u8],
    ) -> Result<(), RouterError> {
        self.handle_link_activity(now, link);
        if let Some(neighbour) = self.neighbours.get_mut(&link) {
            neighbour.upload_meter.add_bytes(now, bytes.len());
        }
        while !bytes.is_empty()
            && let Some(neighbour) = self.neighbours.get(&link)
        {
            let (frame, remaining) = Frame::decode(bytes)?;
            if neighbour.kind.is_access() {
                self.access_bytes
                    .add_bytes(frame.get_cause(), bytes.len() - remaining.len());
            }
            if frame.is_request() {
                self.outbox.send_control(link, &Frame::Received);
            }
            self.handle_frame(link, frame)?;
            bytes = remaining;
        }
        Ok(())
    }

    /// Runs the timers that are due.
    pub fn handle_timeout(&mut self, now: Instant) {
        self.now = now;
        self.announce_forwarding();
        self.update_tree();
        if self.is_due(self.tunnel.poll_timeout()) {
            self.open_tunnel();
        }
        self.run_circuits(Circuits::sweep_circuits);
        self.match_changed_channels();
        self.detect_silent_links();
        self.expire_fragments();
        self.run_lan_timers();
        self.update_credit();
        self.evaluate_channels();
        self.flush_uplink();
        self.flush_delayable_frames();
        self.saves.handle_timeout(now);
    }

    /// Returns when [`Self::handle_timeout`] is next needed. It may be in the past.
    pub fn poll_timeout(&self) -> Option<Instant> {
        let deadlines = [
            self.topology.poll_timeout(),
            self.poll_forwarding_timeout(),
            self.tunnel.poll_timeout(),
            self.circuits.poll_timeout(),
            self.unmatched.first().map(|_| self.now),
            self.answer_deadlines.first().map(|(deadline, _)| *deadline),
            self.credit.poll_timeout(),
            self.lan.poll_timeout(),
            self.reassembler.poll_timeout(),
            self.channels.poll_timeout(),
            self.uplinks.poll_timeout(),
            self.flush_deadlines.poll_timeout(),
            self.saves.poll_timeout(),
        ];
        deadlines.into_iter().flatten().min()
    }

    /// Returns a link that has gained something to transmit.
    pub fn poll_ready(&mut self) -> Option<LinkId> {
        for (link, frame) in self.topology.drain_output() {
            self.outbox.send_control(link, &Frame::Topology(frame));
        }
        self.flush_smallest_claims();
        self.update_credit();
        self.evaluate_channels();
        for link in std::mem::take(&mut self.direct_queue_links) {
            self.open_queued_direct_circuits(link);
        }
        self.run_circuits(Circuits::flush_local_ends);
        self.flush_uplink();
        while let Some(link) = self.outbox.poll_request() {
            self.expect_answer(link);
        }
        self.flush_delayable_frames();
        self.outbox.poll_ready()
    }

    /// Returns the next message for `link`. Catch-up traffic is held back unless `bulk_allowed`;
    /// poll again when the link drains.
    pub fn poll_transmit(
        &mut self,
        link: LinkId,
        bulk_allowed: bool,
    ) -> Option<(Priority, Vec<u8>)> {
        loop {
            match self.outbox.poll_output(link, bulk_allowed)? {
                outbox::Output::Message(priority, message) => return Some((priority, message)),
                outbox::Output::Turn(class, id) => {
                    let queued_bytes = self.outbox.count_ready_bytes(link);
                    self.modify_channel(id, |channel, host| {
                        channel.deliver_backlog(link, class, host)
                    });
                    self.outbox.end_turn(link, class, id, queued_bytes);
                }
            }
        }
    }

    /// Whether catch-up traffic waits for `link`.
    pub fn has_backlog(&self, link: LinkId) -> bool {
        self.outbox.is_backlogged(link)
    }

    /// Returns the next event without removing it.
    pub fn peek_event(&self) -> Option<&RouterEvent> {
        self.events.front()
    }

    /// Returns the next event.
    pub fn poll_event(&mut self) -> Option<RouterEvent> {
        loop {
            let event = self.events.pop_front()?;
            if !self.confirm_path(&event) {
                return Some(event);
            }
        }
    }

    fn handle_frame(&mut self, link: LinkId, frame: Frame<'_>) -> Result<(), RouterError> {
        match frame {
            Frame::Topology(frame) => self.topology.handle_frame(self.now, link, frame),
            Frame::Resume {
                aliases_hash,
                reports_hash,
            } => self.handle_resume(link, aliases_hash, reports_hash)?,
            Frame::Resumed(resumption) => self.handle_resumed(link, resumption),
            Frame::DeclarePrivate { channels, proof } => {
                self.handle_private_declaration(link, channels, proof)?
            }
            Frame::DeclarePublic {
                alias,
                subscription,
            } => self.handle_public_declaration(link, alias, subscription)?,
            Frame::Up { alias, message } => self.handle_child_message(link, alias, message),
            Frame::Down { alias, message } => self.handle_parent_message(link, alias, message),
            Frame::Withdraw(alias) => {
                self.handle_withdrawal(link, alias);
                self.schedule_save(link, TableChange::Aliases);
            }

            Frame::Reattached if self.get_uplink_link() == Some(link) => self.announce_new_parent(),
            Frame::Reattached | Frame::Received => {}
            Frame::Detach => self.remove_all_aliases(link),
            Frame::ProofRequest {
                binding,
                hop_count,
                aliases,
            } => self.handle_proof_request(link, binding, hop_count, &aliases),
            Frame::Proof {
                binding,
                tags,
                proof,
            } => self.handle_proof(link, binding, tags, proof),
            Frame::Solicit { alias, selection } => self.handle_solicit(link, alias, selection),
            Frame::Forwarding(is_forwarding) => {
                self.topology
                    .set_neighbour_forwarding(self.now, link, is_forwarding)
            }
            Frame::Credit(signal) => self.handle_credit_signal(link, signal),
            Frame::LanRoute(route) => self.handle_lan_route(link, route),
            Frame::Claim { token, signal } => self.handle_claim_signal(link, token, signal),
            Frame::JoinRequest {
                subscription,
                is_active,
            } => self.handle_join_request(link, subscription, is_active),
            Frame::Open { number, request } => self.handle_open(link, number, request)?,
            Frame::Circuit { number, signal } => {
                self.run_circuits(|circuits, io| circuits.handle_signal(io, link, number, signal))
            }
        }
        Ok(())
    }

    fn update_tree(&mut self) {
        self.run_path_probes();
        let probe = self.topology.handle_timeout(self.now);
        self.update_parents();
        if let Some((link, nonce)) = probe {
            self.open_local_circuit(
                link,
                circuit::Purpose::Probe,
                wire::Destination::Root { nonce },
            );
        }
    }

    fn is_due(&self, deadline: Option<Instant>) -> bool {
        deadline.is_some_and(|deadline| deadline <= self.now)
    }

    fn get_neighbour_mut(&mut self, link: LinkId) -> &mut Neighbour {
        self.neighbours
            .get_mut(&link)
            .expect("ports, legs and the uplink name only live links")
    }
}
