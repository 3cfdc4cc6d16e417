//! The half of the engine that needs no store: links and the router.
//!
//! Between steps, the router holds only forwarded data and data of committed writes. A [`Forwarder`]
//! may therefore keep sending while the [`Storer`] imports and commits on another thread.

use std::collections::{BTreeSet, VecDeque};
use std::fmt::Display;

use shardfeed_core::Instant;
use shardfeed_sync::link::{EgressScheduler, Link, LinkEvent, Protocol};
use shardfeed_sync::router::Router;
use shardfeed_sync::{LinkId, PeerInfo};

use super::connections::Connections;
use super::storer::{SessionMessages, Storer};
use super::{Engine, MessageFilter, TrafficCounters};

/// Something that happened on a link and needs the whole engine.
pub(super) enum LinkNotice {
    Established(PeerInfo),
    /// It arrived before the router learned of the link.
    RouterMessage(Vec<u8>),
    FileMessage(Vec<u8>),
    Failed(String),
    /// The peer broke the protocol or a limit.
    Rejected(String),
}

/// The work that a [`Forwarder`] leaves to the engine.
#[derive(Default)]
pub(super) struct DeferredWork {
    pub(super) notices: VecDeque<(LinkId, LinkNotice)>,
    /// Links that got a turn while their sessions were not available.
    pub(super) session_turns: BTreeSet<LinkId>,
}

/// Consumes and produces the bytes of links. Call [`Engine::handle_link_notices`] after using it.
pub(crate) struct Forwarder<'a> {
    pub(super) now: Instant,
    pub(super) links: &'a mut EgressScheduler,
    pub(super) connections: &'a mut Connections,
    pub(super) router: &'a mut Router,
    pub(super) traffic: &'a mut TrafficCounters,
    pub(super) message_filter: &'a mut Option<MessageFilter>,
    pub(super) deferred: &'a mut DeferredWork,
    input_bytes_until_check: &'a mut usize,
}

impl Engine {
    /// Borrows the two halves of the engine, which share no state.
    pub(crate) fn split(&mut self) -> (Forwarder<'_>, Storer<'_>) {
        let forwarder = Forwarder {
            now: self.app.now,
            links: &mut self.links,
            connections: &mut self.connections,
            router: &mut self.router,
            traffic: &mut self.traffic,
            message_filter: &mut self.message_filter,
            deferred: &mut self.deferred,
            input_bytes_until_check: &mut self.input_bytes_until_check,
        };
        let storer = Storer::new(
            &mut self.app,
            &mut self.replicator,
            self.check_interval_bytes,
        );
        (forwarder, storer)
    }

    /// Consumes bytes read from the link's stream.
    pub fn handle_bytes(&mut self, link: LinkId, bytes: &[u8]) {
        let now = self.app.now;
        let messages = self.split().0.handle_bytes(link, bytes, now);
        self.handle_session_messages(link, &messages);
    }

    /// Handles the pending notices and then `messages`, without a commit.
    pub(crate) fn handle_session_messages(&mut self, link: LinkId, messages: &SessionMessages) {
        self.handle_link_notices();
        let mut storer = self.split().1;
        storer.handle_messages(link, messages);
        let outcome = storer.into_outcome();
        self.handle_storer_outcome(outcome);
    }
}

impl Forwarder<'_> {
    /// Advances the clock and runs the router's timers.
    pub(crate) fn handle_timeout(&mut self, now: Instant) {
        self.now = now;
        if self
            .router
            .poll_timeout()
            .is_some_and(|deadline| deadline <= now)
        {
            self.router.handle_timeout(now);
        }
    }

    /// Whether more input may come before the memory limits are checked.
    pub(crate) fn accepts_input(&self) -> bool {
        *self.input_bytes_until_check > 0
    }

    /// Whether the link joins this relay to a pinned relay. Its input should be handled first.
    pub(crate) fn is_backhaul(&self, link: LinkId) -> bool {
        self.links.is_backhaul(link)
    }

    /// Consumes bytes and returns the session messages among them. The bytes were read at
    /// `received_at`, so their wait does not count as network delay.
    pub(crate) fn handle_bytes(
        &mut self,
        link: LinkId,
        bytes: &[u8],
        received_at: Instant,
    ) -> SessionMessages {
        let mut messages = SessionMessages::default();
        let (Some(connection), Some(state)) = (
            self.connections.by_link.get_mut(&link),
            self.links.get_link_mut(link),
        ) else {
            return messages;
        };
        let is_established = connection.established.is_some();
        connection.bytes_received += bytes.len() as u64;
        self.traffic.bytes_received += bytes.len() as u64;
        *self.input_bytes_until_check = self.input_bytes_until_check.saturating_sub(bytes.len());
        if let Err(error) = state.handle_bytes(received_at, bytes) {
            self.reject_link(link, &error);
        }
        while let Some(event) = self.links.get_link_mut(link).and_then(Link::poll_event) {
            let (protocol, message) = match event {
                LinkEvent::Message(protocol, message) => (protocol, message),
                LinkEvent::Established(peer) => {
                    self.push_notice(link, LinkNotice::Established(peer));
                    continue;
                }
            };
            tracing::trace!(target: "shardfeed_wire", link = link.0, ?protocol, bytes = %data_encoding::HEXLOWER.encode_display(&message), "message received");
            match protocol {
                Protocol::Session => {
                    self.traffic.session_bytes_received += message.len() as u64;
                    messages.push_message(&message);
                }
                Protocol::Router if is_established => self.handle_router_message(link, &message),
                Protocol::Router => self.push_notice(link, LinkNotice::RouterMessage(message)),
                Protocol::File => self.push_notice(link, LinkNotice::FileMessage(message)),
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

    /// Stops the link of a peer that broke the protocol or a limit.
    pub(crate) fn reject_link(&mut self, link: LinkId, reason: &dyn Display) {
        self.push_notice(link, LinkNotice::Rejected(reason.to_string()));
    }

    /// A notice of failure also stops the link at once.
    pub(super) fn push_notice(&mut self, link: LinkId, notice: LinkNotice) {
        if matches!(notice, LinkNotice::Failed(_) | LinkNotice::Rejected(_)) {
            self.links.remove_link(link);
        }
        self.deferred.notices.push_back((link, notice));
    }
}
