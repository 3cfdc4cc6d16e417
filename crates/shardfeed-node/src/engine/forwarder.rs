//! The half of the engine that needs no store: links and the router.
//!
//! Between steps, the router holds only forwarded data and data of committed writes. A [`Forwarder`]
//! may therefore keep sending while the [`Storer`](super::Storer) imports and commits on another thread.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt::Display;

use rayon::prelude::*;
use shardfeed_core::{Instant, Secret};
use shardfeed_sync::link::{BacklogGuard, EgressScheduler, Link, LinkEvent, Protocol};
use shardfeed_sync::router::Router;
use shardfeed_sync::{LinkId, LinkKind, PeerInfo};

use super::admission::{AdmissionQueue, OPENING_DURATION, ReturnSchedule};
use super::connections::Connections;
use super::failure::LinkFailure;
use super::input::{Input, InputBudget, InputPermit, InputQueue};
use super::step::Steps;
use super::storer::SessionMessages;
use super::{MessageFilter, TrafficCounters};

/// Links are admitted this many at a time.
const ADMISSION_BATCH_SIZE: usize = 16;
/// A shorter router message declares too few channels for its proof to be worth another thread.
const MIN_DECLARATION_BYTES: usize = 256;
/// Fewer handshakes or proofs than this are left to the engine's thread.
const MIN_PARALLEL_TASK_COUNT: usize = 3;

/// While an input waits, its link does not time out.
pub(super) type QueuedInput = (Input, Option<BacklogGuard>);

/// Something that happened on a link and needs the whole engine.
pub(super) enum ForwarderEvent {
    Established(PeerInfo),
    /// It arrived before the router learned of the link.
    RouterMessage(Vec<u8>),
    FileMessage(Vec<u8>),
    DirectoryMessage(Vec<u8>),
    RelayInfo(Vec<u8>),
    IntroductionMessage(Vec<u8>),
    Stalled(bool),
    /// What is left of one read.
    SessionMessages(SessionMessages, InputPermit),
    /// The stream ended. Earlier session messages are still handled.
    Disconnected(LinkFailure),
    Failed(LinkFailure),
    /// The peer broke the protocol or a limit.
    Rejected(LinkFailure),
}

/// The work that a [`Forwarder`] leaves to the engine.
#[derive(Default)]
pub(super) struct DeferredWork {
    pub(super) forwarder_events: VecDeque<(LinkId, ForwarderEvent)>,
    /// Links that got a turn while their sessions were not available.
    pub(super) session_turns: BTreeSet<LinkId>,
    pub(super) admissions: AdmissionQueue,
    pub(super) returns: ReturnSchedule,
    /// The reads that continue a relay's handshakes. Each has left an empty one in its link's queue.
    handshake_reads: BTreeMap<LinkId, (Instant, Vec<u8>)>,
}

/// Consumes and produces the bytes of links.
pub struct Forwarder<'a> {
    pub(super) now: Instant,
    pub(super) is_relay: bool,
    pub(super) static_secret: Secret,
    pub(super) links: &'a mut EgressScheduler,
    pub(super) connections: &'a mut Connections,
    pub(super) router: &'a mut Router,
    pub(super) traffic: &'a mut TrafficCounters,
    pub(super) message_filter: &'a mut Option<MessageFilter>,
    pub(super) deferred: &'a mut DeferredWork,
    pub(super) steps: &'a Steps,
    /// `None` while it is being served.
    pub(super) inputs: Option<&'a mut InputQueue<QueuedInput>>,
    pub(super) input_bytes_until_check: &'a mut usize,
}

impl Forwarder<'_> {
    /// Queues an input for the next step or round.
    pub fn push_input(&mut self, link: LinkId, mut input: Input) {
        if let Input::Bytes {
            bytes, received_at, ..
        } = &mut input
            && self.is_relay
            && (self.links.get_link(link)).is_some_and(|state| state.get_peer_version().is_none())
            && (self.inputs.as_ref()).is_some_and(|inputs| !inputs.contains(link))
        {
            (self.deferred.handshake_reads).insert(link, (*received_at, std::mem::take(bytes)));
        }
        let byte_count = match &input {
            Input::Bytes { bytes, .. } => bytes.len(),
            _ => 0,
        };
        if let Some(inputs) = &mut self.inputs {
            let guard = self.links.get_link(link).map(Link::create_backlog_guard);
            inputs.push_item(
                link,
                self.links.is_backhaul(link),
                byte_count,
                (input, guard),
            );
        }
    }

    /// Handles queued input and timers while a [`Storer`](super::Storer) runs. Then drain
    /// [`poll_transmit`](Self::poll_transmit).
    pub fn run_round(&mut self, now: Instant) {
        self.handle_timeout(now);
        if *self.input_bytes_until_check > 0 {
            self.forward_input(&mut self.steps.create_budget());
            self.handle_timeout(now);
        }
    }

    /// Whether the link joins this relay to a pinned relay.
    pub fn is_backhaul(&self, link: LinkId) -> bool {
        self.links.is_backhaul(link)
    }

    /// Stops the link of a peer that broke the protocol or a limit.
    pub fn reject_link(&mut self, link: LinkId, reason: &dyn Display) {
        self.push_forwarder_event(link, ForwarderEvent::Rejected(LinkFailure::new(reason)));
    }

    /// Advances the clock and runs the router's timers.
    pub(super) fn handle_timeout(&mut self, now: Instant) {
        self.now = now;
        if self
            .router
            .poll_timeout()
            .is_some_and(|deadline| deadline <= now)
        {
            self.router.handle_timeout(now);
        }
    }

    /// Handles input until `budget` is exhausted or the memory limits must be checked.
    pub(super) fn forward_input(&mut self, budget: &mut InputBudget) {
        let Some(inputs) = self.inputs.take() else {
            return;
        };
        self.advance_handshakes();
        inputs.serve_items(budget, |link, (input, _guard)| {
            match input {
                Input::Connected => self.start_handshake(link),
                Input::Bytes {
                    bytes,
                    received_at,
                    permit,
                } => {
                    let messages = self.handle_bytes(link, &bytes, received_at);
                    self.push_forwarder_event(
                        link,
                        ForwarderEvent::SessionMessages(messages, permit),
                    );
                }
                Input::Disconnected(error) => {
                    self.admit_link(link);
                    self.push_forwarder_event(link, ForwarderEvent::Disconnected(error.into()))
                }
            }
            *self.input_bytes_until_check > 0
        });
        self.inputs = Some(inputs);
        let mut budget = self.steps.create_budget();
        while !budget.is_exhausted() && self.deferred.admissions.count_links() > 0 {
            self.verify_next_declarations();
            for _ in 0..ADMISSION_BATCH_SIZE {
                if let Some(link) = self.deferred.admissions.pop_link() {
                    budget.consume_input(self.admit_link(link));
                }
            }
        }
    }

    /// Runs the key exchanges of the waiting handshakes, on all cores. Their events follow with the links' turns.
    fn advance_handshakes(&mut self) {
        let reads = std::mem::take(&mut self.deferred.handshake_reads);
        let handle_read = |(link, state): (LinkId, &mut Link)| {
            let (received_at, bytes) = &reads[&link];
            (link, state.handle_bytes(*received_at, bytes))
        };
        let results: Vec<_> = if reads.len() < MIN_PARALLEL_TASK_COUNT {
            (reads.keys())
                .filter_map(|link| Some(handle_read((*link, self.links.get_link_mut(*link)?))))
                .collect()
        } else {
            let states = self.links.list_links_mut(&reads.keys().copied().collect());
            states.into_par_iter().map(handle_read).collect()
        };
        for (link, result) in results {
            self.count_received_bytes(link, reads[&link].1.len());
            if let Err(error) = result {
                self.push_forwarder_event(link, ForwarderEvent::Rejected(error.into()));
            }
        }
    }

    fn count_received_bytes(&mut self, link: LinkId, byte_count: usize) {
        if let Some(connection) = self.connections.by_link.get_mut(&link) {
            connection.bytes_received += byte_count as u64;
        }
        self.traffic.bytes_received += byte_count as u64;
        *self.input_bytes_until_check = self.input_bytes_until_check.saturating_sub(byte_count);
    }

    /// Verifies the proofs of the links that are admitted next, on all cores.
    fn verify_next_declarations(&mut self) {
        let links = self
            .deferred
            .admissions
            .list_next_links(ADMISSION_BATCH_SIZE);
        // A link that resumes its table, or that was admitted earlier, sends no proof and few bytes.
        let tasks = Vec::from_iter(links.into_iter().filter_map(|(link, messages)| {
            let verify = self.router.create_declaration_verifier(link)?;
            (messages
                .iter()
                .any(|message| message.len() >= MIN_DECLARATION_BYTES))
            .then_some((link, verify, messages))
        }));
        if tasks.len() < MIN_PARALLEL_TASK_COUNT {
            return;
        }
        let results: Vec<_> = (tasks.par_iter())
            .map(|(link, verify, messages)| (*link, verify(messages)))
            .collect();
        for (link, declaration) in results {
            self.router.set_verified_declaration(link, declaration);
        }
    }

    /// Handles the router messages that wait for admission, and returns their size.
    fn admit_link(&mut self, link: LinkId) -> usize {
        let messages = self.deferred.admissions.take_messages(link);
        for message in &messages {
            if self.links.get_link(link).is_some() {
                self.handle_router_message(link, message);
            }
        }
        messages.iter().map(Vec::len).sum()
    }

    /// Returns the session messages among `bytes`.
    fn handle_bytes(
        &mut self,
        link: LinkId,
        bytes: &[u8],
        received_at: Instant,
    ) -> SessionMessages {
        let mut messages = SessionMessages::default();
        let (Some(connection), Some(state)) = (
            self.connections.by_link.get(&link),
            self.links.get_link_mut(link),
        ) else {
            return messages;
        };
        self.router.handle_link_activity(self.now, link);
        let is_established = connection.established.is_some();
        let is_opening = connection
            .established
            .as_ref()
            .is_some_and(|(peer, established_at)| {
                peer.kind == LinkKind::Downlink && received_at < *established_at + OPENING_DURATION
            });
        let result = state.handle_bytes(received_at, bytes);
        self.count_received_bytes(link, bytes.len());
        if let Err(error) = result {
            self.push_forwarder_event(link, ForwarderEvent::Rejected(error.into()));
        }
        while let Some(event) = self.links.get_link_mut(link).and_then(Link::poll_event) {
            let (protocol, message) = match event {
                LinkEvent::Message(protocol, message) => (protocol, message),
                LinkEvent::Established(peer) => {
                    self.push_forwarder_event(link, ForwarderEvent::Established(peer));
                    continue;
                }
            };
            tracing::trace!(target: "shardfeed_wire", link = link.0, ?protocol, bytes = %data_encoding::HEXLOWER.encode_display(&message), "message received");
            match protocol {
                Protocol::Session => {
                    self.traffic.session_bytes_received += message.len() as u64;
                    messages.push_message(&message);
                }
                Protocol::Router if is_opening || self.deferred.admissions.contains(link) => {
                    if !self.deferred.admissions.push_message(link, message) {
                        self.admit_link(link);
                    }
                }
                Protocol::Router if is_established => self.handle_router_message(link, &message),
                Protocol::Router => {
                    self.push_forwarder_event(link, ForwarderEvent::RouterMessage(message))
                }
                Protocol::RelayInfo => {
                    self.push_forwarder_event(link, ForwarderEvent::RelayInfo(message))
                }
                Protocol::Introduction => {
                    self.push_forwarder_event(link, ForwarderEvent::IntroductionMessage(message))
                }
                Protocol::Directory => {
                    self.push_forwarder_event(link, ForwarderEvent::DirectoryMessage(message))
                }
                Protocol::File => {
                    if self
                        .connections
                        .get_peer(link)
                        .is_some_and(|peer| peer.kind.is_access())
                    {
                        self.traffic.access_file_bytes_received += message.len() as u64;
                    }
                    self.push_forwarder_event(link, ForwarderEvent::FileMessage(message))
                }
            }
        }
        messages
    }

    pub(super) fn handle_router_message(&mut self, link: LinkId, message: &[u8]) {
        self.traffic.router_bytes_received += message.len() as u64;
        if let Err(error) = self.router.handle_message(self.now, link, message) {
            self.reject_link(link, &error);
        }
    }

    /// A failure event also stops the link at once.
    pub(super) fn push_forwarder_event(&mut self, link: LinkId, forwarder_event: ForwarderEvent) {
        if matches!(
            forwarder_event,
            ForwarderEvent::Failed(_) | ForwarderEvent::Rejected(_)
        ) {
            self.links.remove_link(link);
        }
        self.deferred
            .forwarder_events
            .push_back((link, forwarder_event));
    }
}
