//! Sending updates and deltas to the ports.

use super::delta::Progress;
use super::message::{ChunkId, DeltaFormat, Demand, ParentMessage, Update, UpdateKind};
use super::port::{Delivery, Port, PortId, PortKind};
use super::{Channel, Host};
use crate::router::limits::{MAX_HELD_CHUNKS, MAX_HOP_COUNT};
use crate::router::outbox::Class;
use crate::{LinkId, Priority};

/// One turn of a link ends after this many bytes of one channel.
pub(super) const TURN_BYTES: usize = 8 * 1024;
/// A port with at least this weight gets its backlog before others, because many wait for it.
const MIN_SHARED_WEIGHT: u8 = 4;

/// Whether an update from `source` may go to `target`; if so, counts it. `None` is the parent.
pub(super) fn admit_update(
    source: Option<PortId>,
    target: Option<PortId>,
    sealed: &[u8],
    host: &mut impl Host,
) -> bool {
    source != target
        && ([source, target].contains(&Some(PortId::Local))
            || host.admit_forwarded_bytes(sealed.len()))
}

fn select_class(port: &Port) -> Class {
    if port.is_urgent() || port.is_awaited {
        Class::Urgent
    } else if port.report.weight >= MIN_SHARED_WEIGHT {
        Class::Shared
    } else {
        Class::Backlog
    }
}

fn needs_offer(port: &Port, host: &impl Host) -> bool {
    host.is_relay()
        && !port.is_awaited
        && port.report.demand == Demand::OnOffer
        && port.report.format != DeltaFormat::Unsupported
}

/// A subscriber drops an offer that has overtaken an `InStep`, and its report need not show that.
fn is_offer_expired(port: &Port, host: &mut impl Host) -> bool {
    let since = if host.is_congested() {
        host.get_time()
    } else {
        port.lagged_at
    };
    host.has_passed(since + host.get_config().max_stall_extension)
}

impl Channel {
    /// Adds an update from `source` to the log, and passes it on at once if it is live.
    pub(super) fn forward_update(
        &mut self,
        source: Option<PortId>,
        update: Update<'_>,
        host: &mut impl Host,
    ) {
        if update.hop_count >= MAX_HOP_COUNT || update.sealed.is_empty() {
            return;
        }
        let (previous, hop_count) = (self.log.get_version(), update.hop_count + 1);
        if update.kind != UpdateKind::Preview {
            // Its author has changed relays, or this relay its parent.
            if host.is_relay() && self.log.contains_update(update.sealed) {
                return;
            }
            self.log.push_update(source, hop_count, update.sealed);
            if let Some(index) = source.and_then(|source| self.find_port(source)) {
                self.parent.clear_confirmation();
                if let Some(version) = self.ports[index]
                    .version
                    .as_mut()
                    .filter(|version| **version == previous)
                {
                    *version += 1;
                }
            }
        }
        if update.kind == UpdateKind::Backlog {
            return;
        }
        self.advance_audit(host);
        let update = Update {
            hop_count,
            ..update
        };
        self.forward_live_to_parent(source, previous, update, host);
        for index in 0..self.ports.len() {
            let port = &mut self.ports[index];
            let is_covered = port.kind == PortKind::Shared && !port.is_forwarder();
            if is_covered
                || port
                    .id
                    .as_link()
                    .is_some_and(|link| !host.has_live_capacity(link))
                || !admit_update(source, Some(port.id), update.sealed, host)
            {
                continue;
            }
            let is_in_order = update.kind == UpdateKind::Live
                && port.version == Some(previous)
                && !port.has_backlog_in_flight;
            let kind = if is_in_order {
                UpdateKind::Live
            } else {
                UpdateKind::Preview
            };
            let message = ParentMessage::Update(Update { kind, ..update });
            host.send_to_port(port.id, port.alias, Priority::Interactive, message);
            if is_in_order {
                port.version = Some(previous + 1);
                port.count_update(host.get_time());
                self.confirm_port(index, Priority::Interactive, host);
            }
        }
    }

    /// Offers or queues what each port lacks, and confirms the ports that lack nothing.
    pub(super) fn start_deliveries(&mut self, host: &mut impl Host) {
        let (now, newest) = (host.get_time(), self.log.get_version());
        let is_retaining = self.get_retention_deadline(host).is_some();
        self.withdraw_outdated_offers();
        self.select_awaited_port();
        for index in 0..self.ports.len() {
            let port = &self.ports[index];
            // `InStep` must overtake neither the backlog nor an offer.
            let priority = match port.is_acknowledged() {
                true => Priority::Interactive,
                false => Priority::CatchUp,
            };
            if port.version == Some(newest) {
                let is_confirmed =
                    port.delivery == Delivery::Idle && port.report.base == port.report.digest;
                let is_due = port.is_acknowledged() || port.delivery == Delivery::Unconfirmed;
                if !is_confirmed && is_due && !port.is_repairing() {
                    self.confirm_port(index, priority, host);
                }
                continue;
            }
            let is_urgent = select_class(port) == Class::Urgent;
            let is_waiting = match (port.delivery, port.report.demand) {
                // Its session would bring the subscribers behind it one batch at a time, each as a new delta.
                _ if port.kind == PortKind::Shared && !(is_retaining && port.is_forwarder()) => {
                    true
                }
                _ if port.id == PortId::Local => false,
                _ if self.is_withheld(port, host) => true,
                (
                    Delivery::Queued {
                        is_urgent: was_urgent,
                    },
                    _,
                ) => was_urgent || !is_urgent,
                (_, Demand::Deferred) => true,
                (Delivery::Offered, _) => needs_offer(port, host) && !is_offer_expired(port, host),
                _ => false,
            };
            if is_waiting {
                continue;
            }
            self.ports[index].lagged_at = now;
            let port = &self.ports[index];
            match (self.count_pending_bytes(port), port.id) {
                (None, _) => {}
                (Some(0), _) | (_, PortId::Local) => {
                    while self.send_backlog(index, priority, host) {}
                }
                (Some(byte_count), _)
                    if byte_count <= host.get_config().max_unoffered_bytes
                        && needs_offer(port, host) =>
                {
                    while self.send_backlog(index, Priority::CatchUp, host) {}
                }
                _ if needs_offer(port, host) && !self.parent.is_settled() => {}
                (Some(byte_count), _) if needs_offer(port, host) => {
                    let offer = ParentMessage::Offer(byte_count as u32);
                    host.send_to_port(port.id, port.alias, Priority::Interactive, offer);
                    self.ports[index].delivery = Delivery::Offered;
                    host.schedule_evaluation(now + host.get_config().max_stall_extension);
                }
                (_, PortId::Link(link)) => {
                    host.request_turn(link, select_class(port));
                    self.ports[index].delivery = Delivery::Queued { is_urgent };
                }
            }
        }
    }

    /// Whether `port` gets no further backlog until it acknowledges some, because it may be one of the
    /// ports that stall.
    fn is_withheld(&self, port: &Port, host: &impl Host) -> bool {
        !port.is_acknowledged()
            && port.kind != PortKind::Backhaul
            && port.counted_at + host.get_config().stall_timeout <= host.get_time()
            && self.stalls.are_frequent(host)
    }

    /// Takes the chunks that a port has got from its LAN.
    pub(super) fn handle_held_chunks(
        &mut self,
        index: usize,
        mut chunks: Vec<ChunkId>,
        host: &mut impl Host,
    ) {
        let now = host.get_time();
        chunks.truncate(MAX_HELD_CHUNKS);
        chunks.sort_unstable();
        if !host.is_relay() {
            self.synced_at = Some(now);
            self.forward_held_chunks(self.ports[index].id, &chunks);
        }
        let port = &mut self.ports[index];
        // A forwarder names the chunks of one subscriber at a time.
        if !port.is_forwarder() || chunks.len() >= port.held_chunks.len() {
            port.held_chunks = chunks.into();
        }
        let logged = self.log.iter_after(0).map(|(_, update)| &update.sealed);
        let held = (logged.chain(self.deltas.iter_parts()))
            .filter(|sealed| port.holds_chunk(ChunkId::from_sealed(sealed)));
        port.held_bytes = match port.held_chunks.is_empty() {
            true => 0,
            false => held.map(|sealed| sealed.len() as u32).sum(),
        };
        if !matches!(port.delivery, Delivery::Queued { .. }) {
            port.delivery = Delivery::Unconfirmed;
        }
        // Another relay has served its LAN with chunks that this one does not know.
        let port = &self.ports[index];
        if host.is_relay()
            && port.is_reliable()
            && port.is_acknowledged()
            && port.version.is_some()
            && port.delta_position.is_none()
            && self.log.find_version(port.report.base).is_none()
            && self.log.find_version(port.report.digest).is_none()
            && port.report.base != port.first_base
            && self.count_pending_bytes(port) > Some(TURN_BYTES)
        {
            let port = &mut self.ports[index];
            (port.version, port.acknowledged_version, port.counted_at) = (None, None, now);
            port.first_base = port.report.base;
        }
    }

    /// Chooses the port that gets the log without an offer, so that it can repair another.
    fn select_awaited_port(&mut self) {
        let seed = u64::from_le_bytes(self.head.digest);
        let is_candidate = |port: &Port| {
            port.is_reliable() && port.version.is_some() && port.report.demand != Demand::Deferred
        };
        if self.is_head_awaited
            && !self
                .ports
                .iter()
                .any(|port| port.is_awaited && is_candidate(port))
            && let Some(port) = (self.ports.iter_mut().filter(|port| is_candidate(port)))
                .max_by_key(|port| (port.report.demand, port.shuffle(seed)))
        {
            port.is_awaited = true;
        }
    }

    /// Phones pace their claims by the offered sizes, so offers are repeated once the log has doubled.
    fn withdraw_outdated_offers(&mut self) {
        let byte_count = self.log.count_bytes();
        self.offered_bytes = self.offered_bytes.min(byte_count);
        if byte_count > (2 * self.offered_bytes).max(TURN_BYTES / 2) {
            self.offered_bytes = byte_count;
            for port in (self.ports.iter_mut()).filter(|port| port.delivery == Delivery::Offered) {
                port.delivery = Delivery::Unconfirmed;
            }
        }
    }

    /// Returns how many bytes could be sent to `port` now, or `None` if it must wait for a delta.
    fn count_pending_bytes(&self, port: &Port) -> Option<usize> {
        let (version, parts) = match self.deltas.find_for_port(port) {
            Some(delta) => {
                let sent_count = port.delta_position.map_or(0, |(_, index)| index.into());
                if delta.progress == Progress::Arriving && delta.parts.len() <= sent_count {
                    return None;
                }
                (delta.version, &delta.parts[sent_count..])
            }
            None => (port.version?, &[][..]),
        };
        let parts = (parts.iter()).map(|part| (ChunkId::from_sealed(part), part.len()));
        let updates = (self.log.iter_after(version))
            .filter(|(_, update)| update.source != Some(port.id))
            .map(|(_, update)| (update.id, update.sealed.len()));
        let missing = (parts.chain(updates)).filter(|(id, _)| !port.holds_chunk(*id));
        Some(missing.map(|(_, byte_count)| byte_count).sum())
    }

    /// Uses a turn of `link`, which leads to a port or to the parent.
    pub(in crate::router) fn deliver_backlog(
        &mut self,
        link: LinkId,
        class: Class,
        host: &mut impl Host,
    ) {
        self.send_backlog_to_parent(link, class, host);
        let Some(index) = self.find_port(PortId::Link(link)) else {
            return;
        };
        let is_withheld = self.is_withheld(&self.ports[index], host);
        let (port, is_urgent) = (&mut self.ports[index], class == Class::Urgent);
        if port.delivery != (Delivery::Queued { is_urgent }) {
            return;
        }
        if port.report.demand == Demand::Deferred || needs_offer(port, host) || is_withheld {
            port.delivery = Delivery::Unconfirmed;
        } else if self.send_backlog(index, class.get_priority(), host) {
            host.request_turn(link, class);
        }
    }

    /// Sends one turn of what the port lacks, and returns whether more could follow at once.
    fn send_backlog(&mut self, index: usize, priority: Priority, host: &mut impl Host) -> bool {
        let port = &mut self.ports[index];
        let (previous_version, mut sent_bytes) = (port.version, 0);
        let mut send_update = |port: &mut Port, source, hop_count, sealed: &[u8]| {
            if !port.holds_chunk(ChunkId::from_sealed(sealed))
                && admit_update(source, Some(port.id), sealed, host)
            {
                let update = Update {
                    kind: UpdateKind::Backlog,
                    hop_count,
                    sealed,
                };
                host.send_to_port(port.id, port.alias, priority, ParentMessage::Update(update));
                port.count_update(host.get_time());
                port.has_backlog_in_flight = true;
                sent_bytes += sealed.len();
            }
            sent_bytes < TURN_BYTES
        };
        if let Some(delta) = self.deltas.find_for_port(port) {
            let first = port.delta_position.map_or(0, |(_, part_index)| part_index);
            for (part_index, part) in (first..).zip(&delta.parts[first.into()..]) {
                port.delta_position = Some((delta.request.id, part_index + 1));
                let is_last = usize::from(part_index) + 1 == delta.parts.len();
                if !send_update(port, Some(delta.source), 0, part) && !is_last {
                    return true;
                }
            }
            if delta.progress == Progress::Arriving {
                port.delivery = Delivery::Unconfirmed;
                return false;
            }
            (port.version, port.delta_position) = (Some(delta.version), None);
        }
        let (floor, newest) = (self.log.get_floor(), self.log.get_version());
        for (version, update) in (port.version.filter(|version| *version >= floor).into_iter())
            .flat_map(|version| self.log.iter_after(version))
        {
            port.version = Some(version);
            if !send_update(port, update.source, update.hop_count, &update.sealed)
                && version < newest
            {
                return true;
            }
        }
        // No report follows, so nothing else would compare its digest with the head's.
        if port.version != previous_version && port.is_acknowledged() {
            host.schedule_evaluation(host.get_time() + super::repair::ROUND_INTERVAL);
        }
        port.delivery = Delivery::Unconfirmed;
        if port.version == Some(newest) {
            self.confirm_port(index, priority, host);
        }
        false
    }

    /// Tells a port with the newest version that it is in step, unless this node is not.
    fn confirm_port(&mut self, index: usize, priority: Priority, host: &mut impl Host) {
        let port = &mut self.ports[index];
        (port.held_chunks, port.held_bytes) = Default::default();
        if self.parent.is_in_step(host.is_relay()) && port.report.format != DeltaFormat::Unsupported
        {
            let has_head = port.is_forwarder() && port.version == Some(self.head.version);
            let head = has_head.then_some((self.head.digest, port.update_count));
            host.send_to_port(port.id, port.alias, priority, ParentMessage::InStep(head));
            (port.delivery, port.is_awaited) = (Delivery::Idle, false);
            if port.is_acknowledged() {
                port.report.base = port.report.digest;
            }
        }
    }

    /// Passes the parent's offer on to the ports, whose demand decides this node's.
    pub(super) fn forward_offer(&mut self, byte_count: u32, host: &mut impl Host) {
        for port in self
            .ports
            .iter_mut()
            .filter(|port| port.kind != PortKind::Shared)
        {
            host.send_to_port(
                port.id,
                port.alias,
                Priority::Interactive,
                ParentMessage::Offer(byte_count),
            );
            if port.delivery == Delivery::Idle {
                port.delivery = Delivery::Unconfirmed;
            }
        }
    }
}
