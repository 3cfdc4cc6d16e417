//! Sending updates and fills to the ports.

use std::time::Duration;

use super::fetch::add_labels;
use super::log::HeldChunk;
use super::message::{BatchFormat, Demand, ParentMessage, Update, UpdateKind, parse_labels};
use super::port::{Delivery, Port, PortId, PortKind, Refill};
use super::{Channel, Host};
use crate::router::limits::MAX_HOP_COUNT;
use crate::router::outbox::Class;
use crate::{LinkId, Priority};

/// One turn of a link ends after this many bytes of one channel.
pub(super) const TURN_BYTES: usize = 8 * 1024;
/// A fill that is still arriving is offered once a port lacks this much of it. A smaller offer would
/// understate its size.
const MIN_PARTIAL_OFFER_BYTES: usize = 64 * 1024;
/// A congested relay ends a `Fetch` for which it has had no chunk for this long.
const IDLE_FETCH_TIMEOUT: Duration = Duration::from_secs(1);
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

pub(super) fn select_class(port: &Port, has_live_updates: bool) -> Class {
    if port.is_urgent() {
        Class::Urgent
    } else if has_live_updates && port.kind == PortKind::Backhaul {
        Class::Active
    } else if port.report.weight >= MIN_SHARED_WEIGHT || port.kind == PortKind::Backhaul {
        Class::Shared
    } else {
        Class::Backlog
    }
}

/// Whether `port` gets a backlog only by `Fetch`.
fn is_on_offer(port: &Port, host: &impl Host) -> bool {
    host.is_relay()
        && port.id != PortId::Local
        && port.report.demand == Demand::OnOffer
        && port.report.format != BatchFormat::Unsupported
}

fn needs_offer(port: &Port, host: &impl Host) -> bool {
    is_on_offer(port, host) && port.fetch_bytes.unwrap_or(0) == 0
}

fn needs_chunk(port: &Port, chunk: &HeldChunk, has_parent_fill: bool) -> bool {
    // With a fill from the parent, the port may skip the later chunk.
    chunk.source != Some(port.id)
        && (!chunk.is_superseded || has_parent_fill)
        && !port.held_labels.covers_chunk(chunk)
}

/// Sends `update` to `port`, with its labels only if the port forwards.
pub(super) fn send_update(
    port: &Port,
    priority: Priority,
    mut update: Update<'_>,
    is_fill: bool,
    host: &mut impl Host,
) {
    if !port.is_forwarder() {
        update.chunk.labels = &[];
    }
    let message = match is_fill {
        true => ParentMessage::FillUpdate(update),
        false => ParentMessage::Update(update),
    };
    host.send_to_port(port.id, port.alias, priority, message);
}

/// A subscriber drops an offer that has overtaken an `InStep`, and its report need not show that.
fn is_offer_expired(port: &Port, host: &mut impl Host) -> bool {
    let since = if host.is_congested() {
        host.get_time()
    } else {
        port.delivery_at
    };
    host.has_passed(since + host.get_config().max_stall_extension)
}

impl Channel {
    /// Adds an update from `source` to the log, and passes it on at once if it is live.
    pub(super) fn forward_update(
        &mut self,
        source: Option<PortId>,
        update: Update<'_>,
        is_fill: bool,
        host: &mut impl Host,
    ) {
        if update.hop_count >= MAX_HOP_COUNT || update.chunk.sealed.is_empty() {
            return;
        }
        let (previous, hop_count) = (self.log.get_version(), update.hop_count + 1);
        if update.kind != UpdateKind::Preview {
            // Its author has changed relays, or this relay its parent.
            if host.is_relay() && self.log.contains_update(update.chunk.sealed) {
                return;
            }
            if host.is_relay() && update.kind == UpdateKind::Backlog {
                (self.log).supersede_updates(parse_labels(update.chunk.labels));
            }
            (self.log).push_update(HeldChunk::new(source, hop_count, is_fill, update.chunk));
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
            self.backlog_at = host.get_time();
            return;
        }
        self.advance_audit(host);
        let update = Update {
            hop_count,
            ..update
        };
        (self.recent_updates).record_update(host.get_time(), source, hop_count, update.chunk);
        self.forward_live_to_parent(source, previous, update, host);
        for index in 0..self.ports.len() {
            let port = &mut self.ports[index];
            let is_covered = port.kind == PortKind::Shared && !port.is_forwarder();
            if is_covered
                || port
                    .id
                    .as_link()
                    .is_some_and(|link| !host.has_live_capacity(link))
                || !admit_update(source, Some(port.id), update.chunk.sealed, host)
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
            send_update(
                port,
                Priority::Interactive,
                Update { kind, ..update },
                false,
                host,
            );
            if is_in_order {
                port.version = Some(previous + 1);
                port.count_update(host.get_time());
                self.confirm_port(index, Priority::Interactive, host);
            }
        }
    }

    /// Offers or queues what each port lacks, and confirms the ports that lack nothing.
    pub(super) fn start_deliveries(&mut self, host: &mut impl Host) {
        let newest = self.log.get_version();
        let is_retaining = self.get_retention_deadline(host).is_some();
        let is_growing = host.is_congested() && self.has_relay_upload();
        self.withdraw_outdated_offers();
        for index in 0..self.ports.len() {
            self.end_outdated_fetch(index, host);
            let port = &self.ports[index];
            // `InStep` must overtake neither the backlog nor an offer.
            let priority = match port.is_acknowledged() {
                true => Priority::Interactive,
                false => Priority::CatchUp,
            };
            if let Some(byte_count) = self.parent.fetch.offered_bytes.filter(|_| !host.is_relay())
                && match port.kind {
                    PortKind::Shared => port.fetch_bytes.is_some(),
                    _ => port.version == Some(newest),
                }
            {
                if port.delivery != Delivery::Offered
                    && (byte_count > 0 || port.fetch_bytes.is_some())
                {
                    self.send_offer(index, byte_count as usize, priority, host);
                }
                continue;
            }
            if port.version == Some(newest) {
                let is_confirmed =
                    port.delivery == Delivery::Idle && port.report.base == port.report.digest;
                let is_due = port.is_acknowledged() || port.delivery == Delivery::Unconfirmed;
                if !is_confirmed && is_due && !port.is_repairing() {
                    self.confirm_port(index, priority, host);
                }
                continue;
            }
            let class = select_class(port, !self.recent_updates.is_empty());
            let is_urgent = class == Class::Urgent;
            if let (Class::Active, PortId::Link(link), Delivery::Queued { is_urgent: false }) =
                (class, port.id, port.delivery)
            {
                host.request_turn(link, class);
            }
            let is_waiting = match (port.delivery, port.report.demand) {
                // Its session would bring the subscribers behind it one batch at a time, each as a new fill.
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
            if is_waiting || !host.admit_search(port.id) {
                continue;
            }
            let Some((byte_count, is_final)) = self.count_pending_bytes(port, host) else {
                continue;
            };
            match port.id {
                PortId::Link(link) if byte_count > 0 && !needs_offer(port, host) => {
                    // The relay must not confirm its devices while the backlog waits for its turn here.
                    if port.kind == PortKind::Backhaul
                        && byte_count > TURN_BYTES
                        && host.is_congested()
                    {
                        let message = ParentMessage::Offer(byte_count as u32);
                        host.send_to_port(port.id, port.alias, Priority::Interactive, message);
                    }
                    host.request_turn(link, class);
                    self.ports[index].delivery = Delivery::Queued { is_urgent };
                }
                _ if byte_count == 0 || port.id == PortId::Local => {
                    while self.send_backlog(index, priority, host) {}
                }
                _ if (!is_final || is_growing) && byte_count < MIN_PARTIAL_OFFER_BYTES => {}
                _ if byte_count <= host.get_config().max_unoffered_bytes
                    && !self.parent.is_filling() =>
                {
                    while self.send_backlog(index, Priority::CatchUp, host) {}
                }
                _ if !self.parent.is_settled() => {}
                _ => {
                    self.send_offer(index, byte_count, priority, host);
                    host.schedule_evaluation(
                        host.get_time() + host.get_config().max_stall_extension,
                    );
                }
            }
        }
    }

    /// Ends the `Fetch` of a port that has been sent chunks and now needs another fill. That fill would
    /// repeat them, so the port must name its labels first.
    fn end_outdated_fetch(&mut self, index: usize, host: &mut impl Host) {
        let port = &self.ports[index];
        if port.has_unnamed_chunks
            && port.fetch_bytes > Some(0)
            && port.fill_position.is_none()
            && is_on_offer(port, host)
            && (port.version.is_none() || self.fills.find_for_port(port).is_some())
        {
            let byte_count = self
                .count_pending_bytes(port, host)
                .map_or(0, |(count, _)| count);
            self.send_offer(index, byte_count.max(1), Priority::CatchUp, host);
        }
    }

    /// Ends the fetches for which a congested relay has had nothing to send, because their chunks wait for
    /// memory or for another relay. Each occupies the claim window of a phone that has other offers.
    pub(super) fn end_idle_fetches(&mut self, host: &mut impl Host) {
        if !host.is_congested() {
            return;
        }
        for index in 0..self.ports.len() {
            let port = &self.ports[index];
            if port.fetch_bytes.is_some()
                && !matches!(port.delivery, Delivery::Queued { .. })
                && !port.has_backlog_in_flight
                && is_on_offer(port, host)
                && host.has_passed(port.delivery_at + IDLE_FETCH_TIMEOUT)
            {
                // The next offer must not overtake it.
                self.send_offer(index, 0, Priority::Interactive, host);
            }
        }
    }

    /// Tells a port what waits for it, which ends its `Fetch`. `priority` is that of the chunks before.
    fn send_offer(
        &mut self,
        index: usize,
        byte_count: usize,
        priority: Priority,
        host: &mut impl Host,
    ) {
        let (port, byte_count) = (&mut self.ports[index], byte_count as u32);
        let (priority, message) = match port.fetch_bytes.take() {
            Some(_) => (priority, ParentMessage::FetchEnd(byte_count)),
            None => (Priority::Interactive, ParentMessage::Offer(byte_count)),
        };
        host.send_to_port(port.id, port.alias, priority, message);
        port.delivery_at = host.get_time();
        port.delivery = match byte_count {
            0 => Delivery::Unconfirmed,
            _ => Delivery::Offered,
        };
    }

    /// Whether `port` gets no further backlog until it acknowledges some, because it may be one of the
    /// ports that stall.
    fn is_withheld(&self, port: &Port, host: &impl Host) -> bool {
        !port.is_acknowledged()
            && port.kind != PortKind::Backhaul
            && port.counted_at + host.get_config().stall_timeout <= host.get_time()
            && self.stalls.are_frequent(host)
    }

    /// Phones pace their claims by the offered sizes, so offers are repeated once the held bytes have doubled.
    fn withdraw_outdated_offers(&mut self) {
        let byte_count = self.log.count_bytes() + self.fills.count_bytes();
        self.offered_bytes = self.offered_bytes.min(byte_count);
        if byte_count > (2 * self.offered_bytes).max(TURN_BYTES / 2) {
            self.offered_bytes = byte_count;
            self.withdraw_offers();
        }
    }

    pub(super) fn withdraw_offers(&mut self) {
        for port in (self.ports.iter_mut()).filter(|port| port.delivery == Delivery::Offered) {
            port.delivery = Delivery::Unconfirmed;
        }
    }

    /// Returns how many bytes could be sent to `port` now, and whether that is all. `None` means that it
    /// must wait for a fill.
    fn count_pending_bytes(&self, port: &Port, host: &impl Host) -> Option<(usize, bool)> {
        let (version, chunks, has_parent_fill) = match self.fills.find_for_port(port) {
            Some(fill) => {
                let sent_count = port.fill_position.map_or(0, |(_, index)| index as usize);
                let version = Some(fill.version).filter(|_| fill.is_complete());
                (version, &fill.chunks[sent_count..], fill.is_from_parent)
            }
            None => (port.version, &[][..], port.has_parent_fill),
        };
        if version.is_none() && chunks.is_empty() {
            return None;
        }
        let updates = (version.into_iter())
            .flat_map(|version| self.log.iter_after(version).map(|(_, update)| update))
            .filter(|update| !(update.is_fill && has_parent_fill));
        let (mut byte_count, mut label_count) = (0, 0);
        for chunk in chunks.iter().chain(updates) {
            // The search of a chunk ends at its first label unless the port holds that.
            label_count += match chunk.get_labels() {
                labels @ [first, ..] if port.held_labels.contains(first) => labels.len(),
                _ => 1,
            };
            if needs_chunk(port, chunk, has_parent_fill) {
                byte_count += chunk.count_sealed_bytes();
            }
        }
        host.charge_search(port.id, label_count);
        Some((byte_count, version.is_some()))
    }

    /// Uses a turn of `link`, which leads to a port or to the parent.
    pub(in crate::router) fn deliver_backlog(
        &mut self,
        link: LinkId,
        class: Class,
        host: &mut impl Host,
    ) {
        self.send_backlog_to_parent(link, class, host);
        self.send_requested_fills(link, class, host);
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
        let port = &self.ports[index];
        let fetch_bytes = (port.fetch_bytes).filter(|count| *count > 0 && is_on_offer(port, host));
        let max_bytes = fetch_bytes.map_or(TURN_BYTES, |count| TURN_BYTES.min(count as usize));
        let (previous_version, sent_bytes) = (
            port.version,
            self.send_chunks(index, max_bytes, priority, host),
        );
        let port = &mut self.ports[index];
        tracing::trace!(port = ?port.id, sent_bytes, fetch_bytes, port.version, ?port.fill_position, label_count = port.held_labels.as_slice().len(), "sent backlog");
        if let Some(fetch_bytes) = fetch_bytes {
            port.fetch_bytes = Some(fetch_bytes.saturating_sub(sent_bytes as u32));
        }
        if sent_bytes >= max_bytes && port.version != Some(self.log.get_version()) {
            if fetch_bytes.is_none() || port.fetch_bytes > Some(0) {
                return true;
            }
            // The end of a fetch shares a message with its last chunks.
            if let Some((byte_count, _)) = self.count_pending_bytes(&self.ports[index], host)
                && byte_count > host.get_config().max_unoffered_bytes
            {
                self.send_offer(index, byte_count, priority, host);
                return false;
            }
        }
        let port = &mut self.ports[index];
        // No report follows, so nothing else would compare its digest with the head's.
        if port.version != previous_version && port.is_acknowledged() {
            let delay = match port.is_base_ahead {
                true => Duration::from_millis(1),
                false => super::repair::ROUND_INTERVAL,
            };
            host.schedule_evaluation(host.get_time() + delay);
        }
        port.delivery = Delivery::Unconfirmed;
        if port.version == Some(self.log.get_version()) {
            self.confirm_port(index, priority, host);
        }
        false
    }

    /// Sends the port its next chunks until they have `max_bytes`, and returns their size.
    pub(super) fn send_chunks(
        &mut self,
        index: usize,
        max_bytes: usize,
        priority: Priority,
        host: &mut impl Host,
    ) -> usize {
        let (mut sent_bytes, is_relay) = (0, host.is_relay());
        // Returns whether the port has passed `chunk`.
        let mut send_chunk = |port: &mut Port, chunk: &HeldChunk| {
            let is_needed = needs_chunk(port, chunk, port.has_parent_fill);
            if is_needed && sent_bytes >= max_bytes {
                return false;
            }
            let update = Update {
                kind: UpdateKind::Backlog,
                hop_count: chunk.hop_count,
                chunk: chunk.as_chunk(),
            };
            if is_needed && admit_update(chunk.source, Some(port.id), update.chunk.sealed, host) {
                send_update(port, priority, update, chunk.is_fill, host);
                port.count_update(host.get_time());
                (port.has_backlog_in_flight, port.has_unnamed_chunks) = (true, true);
                sent_bytes += chunk.count_sealed_bytes();
                (self.backlog_at, port.delivery_at) = (host.get_time(), host.get_time());
            }
            true
        };
        let port = &mut self.ports[index];
        if let Some(fill) = self.fills.find_for_port(port) {
            let mut position = port.fill_position.map_or(0, |(_, position)| position);
            while (fill.chunks.get(position as usize)).is_some_and(|chunk| send_chunk(port, chunk))
            {
                position += 1;
            }
            port.fill_position = Some((fill.id, position));
            if !fill.is_complete() || (position as usize) < fill.chunks.len() {
                return sent_bytes;
            }
            (port.version, port.fill_position) = (Some(fill.version), None);
            (port.is_base_ahead, port.has_parent_fill) = (
                fill.is_base_ahead && fill.describer == Some(port.id),
                fill.is_from_parent,
            );
            if port.refill == Refill::Pending {
                port.refill = Refill::Sent;
            }
            port.fill_count = port.fill_count.saturating_add(1);
            // The source may have stored updates that it has not acknowledged, and that are still in this log.
            if fill.is_from_parent || is_relay && fill.version < self.log.get_version() {
                let labels = fill.chunks.iter().flat_map(HeldChunk::get_labels);
                add_labels(&mut port.held_labels, &mut self.held_label_count, labels);
            }
        }
        let floor = self.log.get_floor();
        for (version, update) in (port.version.filter(|version| *version >= floor).into_iter())
            .flat_map(|version| self.log.iter_after(version))
        {
            if !(update.is_fill && port.has_parent_fill || send_chunk(port, update)) {
                break;
            }
            port.version = Some(version);
        }
        sent_bytes
    }

    /// Tells a port with the newest version that it is in step, unless this node is not.
    fn confirm_port(&mut self, index: usize, priority: Priority, host: &mut impl Host) {
        // Each device would take another base, and need a fill of its own.
        let port = &self.ports[index];
        let is_premature = host.is_congested()
            && (port.kind == PortKind::Device && self.has_relay_upload()
                || self.is_parent_answer_due(host) && !port.is_urgent());
        let port = &mut self.ports[index];
        if self.parent.is_in_step(host.is_relay())
            && !is_premature
            && port.report.format != BatchFormat::Unsupported
        {
            let has_head = port.is_forwarder() && port.version == Some(self.head.version);
            let head = has_head.then_some((self.head.digest, port.update_count));
            host.send_to_port(port.id, port.alias, priority, ParentMessage::InStep(head));
            (port.delivery, port.fetch_bytes, port.has_parent_fill) = (Delivery::Idle, None, false);
            if port.is_acknowledged() {
                port.report.base = port.report.digest;
            }
            self.clear_held_labels(index);
        }
    }
}
