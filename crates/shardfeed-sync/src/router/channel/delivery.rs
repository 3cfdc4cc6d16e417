//! Sending updates and deltas to the ports.

use shardfeed_core::Instant;

use super::delta::Progress;
use super::log::HeldUpdate;
use super::message::{DeltaFormat, Demand, ParentMessage, Update, UpdateKind};
use super::port::{Delivery, Port, PortId, PortKind};
use super::{Channel, Host};
use crate::router::RepairConfig;
use crate::router::limits::MAX_HOP_COUNT;
use crate::router::outbox::Class;
use crate::{LinkId, Priority};

/// One turn of a link ends after this many bytes of one channel.
pub(super) const TURN_BYTES: usize = 8 * 1024;
/// A port with at least this weight gets its backlog before others, because many wait for it.
const MIN_SHARED_WEIGHT: u8 = 4;

/// A burst of updates has ended after a pause of its duration divided by this.
const BURST_PAUSE_DIVISOR: u32 = 3;
/// With this many ports, one gets each update without an offer, so that it can merge them.
const MIN_COLLECTING_PORT_COUNT: usize = 16;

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

fn select_class(port: &Port, first_receiver: Option<PortId>) -> Class {
    if port.is_urgent() {
        Class::Urgent
    } else if port.report.weight >= MIN_SHARED_WEIGHT
        || first_receiver == Some(port.id)
        // A LAN waits for this copy.
        || port.delivery == Delivery::Offered
    {
        Class::Shared
    } else {
        Class::Backlog
    }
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
            self.log.push_update(HeldUpdate {
                source,
                hop_count,
                sealed: update.sealed.into(),
                received_at: host.get_time(),
            });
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
            self.backlog_added_at = host.get_time();
            return;
        }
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

    /// Requests a turn for each port that lacks something which is here, and confirms those that do not.
    pub(super) fn start_deliveries(&mut self, host: &mut impl Host) {
        let (now, newest) = (host.get_time(), self.log.get_version());
        let (is_gathering, collector) = (self.is_gathering(host), self.select_collector(host));
        let first_receiver = self.select_first_receiver();
        for index in 0..self.ports.len() {
            let port = &self.ports[index];
            if port.version == Some(newest) {
                let is_confirmed =
                    port.delivery == Delivery::Idle && port.report.base == port.report.digest;
                let is_due = port.is_acknowledged() || port.delivery == Delivery::Unconfirmed;
                if !is_confirmed && is_due && !port.is_repairing() {
                    // It must not overtake the backlog.
                    let priority = if port.is_acknowledged() {
                        Priority::Control
                    } else {
                        Priority::CatchUp
                    };
                    self.confirm_port(index, priority, host);
                }
                continue;
            }
            let is_urgent = port.is_urgent();
            let needs_turn = match (port.delivery, port.report.demand) {
                _ if port.kind == PortKind::Shared => false,
                (
                    Delivery::Queued {
                        is_urgent: was_urgent,
                        ..
                    },
                    _,
                ) => is_urgent && !was_urgent,
                (Delivery::Offered | Delivery::Postponed, Demand::OnOffer)
                    if collector == Some(port.id) =>
                {
                    true
                }
                (Delivery::Postponed, Demand::OnOffer) => !is_gathering,
                (_, Demand::Deferred) | (Delivery::Offered, Demand::OnOffer) => {
                    port.id == PortId::Local
                }
                _ => true,
            };
            if !needs_turn || self.count_pending_bytes(port).is_none() {
                continue;
            }
            let (class, was_late) = (
                select_class(port, first_receiver),
                port.delivery == Delivery::Postponed,
            );
            self.ports[index].delivery = Delivery::Queued {
                since: if was_late { Instant::ZERO } else { now },
                is_urgent,
            };
            match self.ports[index].id {
                PortId::Link(link) => host.request_turn(link, class),
                PortId::Local => while self.send_backlog(index, Priority::Control, host) {},
            }
        }
    }

    /// Whether updates keep arriving. A LAN that fetched them now would have to fetch again, and would
    /// reach a digest that no other relay knows.
    fn compute_gathering_end(&self, config: &RepairConfig) -> Option<Instant> {
        let (oldest, newest) = (self.log.get_oldest_time()?, self.backlog_added_at);
        let limit = oldest + config.max_stall_extension;
        let pause = (newest - oldest) / BURST_PAUSE_DIVISOR;
        Some(limit.min(newest + pause))
    }

    pub(super) fn is_gathering(&self, host: &mut impl Host) -> bool {
        (self.compute_gathering_end(host.get_config()))
            .is_some_and(|deadline| !host.has_passed(deadline))
    }

    /// Returns the port that gets the updates without an offer, if no port has them yet. That is worth
    /// a second copy on one LAN if many ports wait, or if the updates would otherwise expire.
    fn select_collector(&self, host: &mut impl Host) -> Option<PortId> {
        let oldest = self
            .log
            .get_oldest_time()
            .filter(|_| self.head.version < self.log.get_version())?;
        let deadline = oldest + host.get_config().hold_timeout * 3 / 4;
        if self.ports.len() < MIN_COLLECTING_PORT_COUNT && !host.has_passed(deadline) {
            return None;
        }
        self.select_first_receiver()
    }

    /// Returns the port to serve first, if no port has the updates yet. Once it has them, it can
    /// replace those that expire.
    fn select_first_receiver(&self) -> Option<PortId> {
        if self.head.version >= self.log.get_version() {
            return None;
        }
        let ports = self.ports.iter().filter(|port| {
            port.is_reliable()
                && port.kind == PortKind::Device
                && port.report.demand != Demand::Deferred
        });
        let seed = u64::from_le_bytes(self.head.digest);
        let port = ports.max_by_key(|port| (port.version, port.shuffle(seed)))?;
        Some(port.id)
    }

    /// Returns about how many bytes could be sent to `port` now, or `None` if it must wait for a delta.
    fn count_pending_bytes(&self, port: &Port) -> Option<usize> {
        let (version, delta_bytes) = match self.deltas.find_for_port(port) {
            Some(delta) => {
                let sent_count = port.delta_position.map_or(0, |(_, index)| index.into());
                if delta.progress == Progress::Arriving && delta.parts.len() <= sent_count {
                    return None;
                }
                (delta.version, delta.count_bytes())
            }
            None => (port.version?, 0),
        };
        let updates = self.log.iter_after(version);
        Some(
            delta_bytes
                + updates
                    .map(|(_, update)| update.sealed.len())
                    .sum::<usize>(),
        )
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
        let port = &self.ports[index];
        let Delivery::Queued { since, is_urgent } = port.delivery else {
            return;
        };
        if is_urgent != (class == Class::Urgent) {
            return;
        }
        let (byte_count, config) = (self.count_pending_bytes(port), *host.get_config());
        let needs_offer = port.report.demand == Demand::OnOffer
            && port.report.format != DeltaFormat::Unsupported
            && port.delta_position.is_none()
            && host.is_relay()
            && byte_count > Some(0)
            && (byte_count > Some(config.max_unoffered_bytes)
                || host.get_time() - since > config.max_unoffered_delay)
            && self.select_collector(host) != Some(port.id);
        if port.report.demand == Demand::Deferred {
            self.ports[index].delivery = Delivery::Unconfirmed;
        } else if needs_offer && self.is_gathering(host) {
            self.ports[index].delivery = Delivery::Postponed;
        } else if needs_offer {
            let offer = ParentMessage::Offer(byte_count.unwrap_or(0) as u32);
            host.send_to_port(port.id, port.alias, class.get_priority(), offer);
            self.ports[index].delivery = Delivery::Offered;
        } else if self.send_backlog(index, class.get_priority(), host) {
            host.request_turn(link, class);
        }
    }

    /// Sends one turn of what the port lacks, and returns whether more could follow at once.
    fn send_backlog(&mut self, index: usize, priority: Priority, host: &mut impl Host) -> bool {
        let port = &mut self.ports[index];
        let mut sent_bytes = 0;
        let mut send_update = |port: &mut Port, source, hop_count, sealed: &[u8]| {
            if admit_update(source, Some(port.id), sealed, host) {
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
        port.delivery = Delivery::Unconfirmed;
        if port.version == Some(newest) {
            self.confirm_port(index, priority, host);
        }
        false
    }

    /// Tells a port with the newest version that it is in step, unless this node is not.
    fn confirm_port(&mut self, index: usize, priority: Priority, host: &mut impl Host) {
        let port = &mut self.ports[index];
        if self.parent.is_in_step(host.is_relay()) && port.report.format != DeltaFormat::Unsupported
        {
            let has_head = port.is_forwarder() && port.version == Some(self.head.version);
            let head = has_head.then_some((self.head.digest, port.update_count));
            host.send_to_port(port.id, port.alias, priority, ParentMessage::InStep(head));
            port.delivery = Delivery::Idle;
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
                Priority::Control,
                ParentMessage::Offer(byte_count),
            );
            if port.delivery == Delivery::Idle {
                port.delivery = Delivery::Unconfirmed;
            }
        }
    }
}
