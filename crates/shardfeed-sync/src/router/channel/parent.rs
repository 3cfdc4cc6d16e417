//! The parent's side of a channel, to which all ports together are one port.

use shardfeed_core::Instant;

use super::delivery::{TURN_BYTES, admit_update};
use super::fetch::ParentFetch;
use super::log::Version;
use super::message::{
    BatchFormat, ChildMessage, Demand, Digest, ParentMessage, Report, Update, UpdateKind,
};
use super::port::{Delivery, Port, PortId, PortKind};
use super::summary::{FillReservation, SummaryQuery};
use super::{Channel, Declaration, Host};
use crate::router::fill_budget::SizeClass;
use crate::router::outbox::Class;
use crate::{LinkId, Priority};

/// What the parent last said about its own data.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
enum Supply {
    #[default]
    Unknown,
    /// It has more.
    Pending,
    /// It has given everything. The base moves once the head reaches this version.
    Complete(Version),
    /// The base has moved.
    Confirmed,
}

#[derive(Default)]
pub(super) struct Parent {
    /// The parent has been given every update up to this version.
    version: Version,
    /// The updates in both directions, modulo 2^16, and the version that includes them.
    update_count: u16,
    counted_version: Version,
    /// The version after the last update from the parent.
    received_version: Version,
    /// The version after the last of those that came from a fill.
    fill_version: Version,
    pub(super) reservation: Option<FillReservation>,
    /// The class that the next reservation tries while memory is short.
    pub(super) size_class: SizeClass,
    pub(super) summary_query: Option<SummaryQuery>,
    pub(super) fetch: ParentFetch,
    supply: Supply,
    /// Whether it has been sent the live updates from before the declaration.
    pub(super) has_got_replays: bool,
    pub(super) has_answered: bool,
    /// When this node began to wait for that.
    requested_at: Option<Instant>,
    /// Until its parent's first `InStep`, a congested relay neither offers nor confirms anything. A LAN
    /// would fetch twice, and take a base that no subscriber elsewhere has had.
    is_awaited: bool,
    /// Whether the head may include entries that came without an update, and that the parent lacks.
    is_behind_gap: bool,
    /// Whether `report` has an update count that the parent cannot reach.
    is_report_provisional: bool,
    /// When the parent's wait for an acknowledgement last began.
    postponed_at: Option<Instant>,
    /// Its digest and update count are the last ones that matched each other.
    pub(super) report: Report,
}

impl Parent {
    pub(super) fn get_version(&self) -> Version {
        self.version
    }

    pub(super) fn get_received_version(&self) -> Version {
        self.received_version
    }

    /// Whether ports that have the newest version may be told that they are in step. A relay does not
    /// wait for its parent to confirm each update.
    pub(super) fn is_in_step(&self, is_relay: bool) -> bool {
        match self.supply {
            Supply::Unknown => is_relay && self.is_settled(),
            Supply::Pending => false,
            Supply::Complete(_) | Supply::Confirmed => true,
        }
    }

    pub(super) fn is_settled(&self) -> bool {
        !self.is_awaited
    }

    /// Whether the parent is sending a fill, so that the size of the backlog is not known yet.
    pub(super) fn is_filling(&self) -> bool {
        self.supply == Supply::Pending
            && self.fill_version > 0
            && self.fill_version == self.received_version
    }

    /// Whether the parent has sent a part of a backlog, and has yet to say that it is complete.
    pub(super) fn is_sending_backlog(&self) -> bool {
        self.supply == Supply::Pending
    }

    /// Records that the parent has more, or has yet to say that it does not.
    pub(super) fn expect_backlog(&mut self) {
        self.supply = Supply::Pending;
    }

    pub(super) fn review_wait(&mut self, host: &mut impl Host) {
        (self.reservation).take_if(|reservation| host.has_passed(reservation.deadline));
        let requested_at = *self.requested_at.get_or_insert(host.get_time());
        self.is_awaited = !self.has_answered
            && host.is_congested()
            && host.get_declaration() != Declaration::None
            && !host.has_passed(requested_at + host.get_config().max_stall_extension);
    }

    /// Starts over from the `founder`'s state. No port holds the updates after `head_version`.
    pub(super) fn restart(&mut self, head_version: Version, founder: Report) {
        // The parent takes a confirmed port to only grow, and would make an older state the head.
        let may_regress = self.has_answered
            && founder.digest != self.report.digest
            && founder.base != self.report.base;
        self.report.loss_parity ^= may_regress || head_version < self.counted_version;
        (self.report.digest, self.report.base) = (founder.digest, founder.base);
        if let Supply::Complete(_) = self.supply {
            self.supply = Supply::Confirmed;
        }
    }

    /// Records that the ports hold something that the parent has not confirmed.
    pub(super) fn clear_confirmation(&mut self) {
        if self.supply != Supply::Pending {
            self.supply = Supply::Unknown;
        }
    }

    /// Records that the head has moved without an update.
    pub(super) fn record_gap(&mut self) {
        self.is_behind_gap = true;
        self.clear_confirmation();
    }

    /// Tells the parent that a subscriber needs a repair.
    pub(super) fn report_loss(&mut self) {
        self.report.loss_parity ^= true;
    }

    fn count_update(&mut self, version: Version) {
        self.update_count = self.update_count.wrapping_add(1);
        self.counted_version = self.counted_version.max(version);
    }
}

impl Channel {
    /// Discards what concerned the previous parent. The next one gets the updates that it did not.
    pub(in crate::router) fn reset_parent(&mut self) {
        let report = Report {
            digest: self.head.digest,
            ..self.parent.report.reset_counters()
        };
        self.parent = Parent {
            version: self.parent.version,
            fill_version: self.parent.fill_version,
            fetch: ParentFetch::from_ports(&self.ports),
            report,
            ..Parent::default()
        };
        self.fills.remove_peer(None);
    }

    /// Replaces the base, if this node is the only subscriber and has replaced its own.
    pub(in crate::router) fn set_local_base(&mut self, base: Digest) {
        let is_other = |port: &Port| port.id != PortId::Local && port.kind != PortKind::Shared;
        if self.find_port(PortId::Local).is_some() && !self.ports.iter().any(is_other) {
            self.parent.report.base = base;
        }
    }

    /// Returns what to tell the parent, or `None` without subscribers.
    pub(in crate::router) fn summarize_ports(&self) -> Option<Report> {
        self.ports.first().map(|_| self.parent.report)
    }

    /// Whether the parent is a pinned relay that has yet to send its first `InStep`. That may wait for memory.
    pub(super) fn is_parent_answer_due(&self, host: &impl Host) -> bool {
        host.has_backhaul_parent() && !self.parent.has_answered
    }

    /// Whether the parent, a pinned relay, has a fill that a port at `version` lacks, or may have one.
    pub(super) fn is_outdated(&self, version: Version, host: &impl Host) -> bool {
        host.has_backhaul_parent()
            && (!self.parent.has_answered
                || self.parent.supply == Supply::Pending
                || version < self.parent.fill_version)
    }

    pub(in crate::router) fn handle_parent_message(
        &mut self,
        message: ParentMessage<'_>,
        host: &mut impl Host,
    ) {
        let newest = self.log.get_version();
        match message {
            ParentMessage::Update(update) | ParentMessage::FillUpdate(update) => {
                let is_fill = matches!(message, ParentMessage::FillUpdate(_));
                if update.kind == UpdateKind::Backlog {
                    self.parent.supply = Supply::Pending;
                    self.parent.fetch.offered_bytes = None;
                }
                self.backlog_hold.record_update(host.get_time(), &update);
                self.forward_update(None, update, is_fill, host);
                if is_fill {
                    host.record_fill_chunk();
                    self.parent.fill_version = self.log.get_version();
                }
                if update.kind != UpdateKind::Preview {
                    self.parent.received_version = self.log.get_version();
                    self.parent.count_update(self.log.get_version());
                }
            }
            ParentMessage::InStep(head) => {
                self.repeat_confirmations();
                self.parent.supply = Supply::Complete(newest);
                self.parent.has_answered = true;
                self.parent.fetch.finish_backlog();
                if (self.parent.reservation.take())
                    .is_some_and(|reservation| reservation.max_bytes.is_none())
                {
                    host.record_fill_size(self.log.count_bytes());
                }
                self.parent.is_behind_gap &=
                    head.is_none_or(|(digest, _)| digest != self.head.digest);
                let has_sent_all = !self.parent.is_behind_gap
                    && (self.log.iter_after(self.parent.version))
                        .all(|(_, update)| update.source.is_none());
                // Ports can reach this digest over their LAN, without any of them being served here.
                if let Some((digest, _)) =
                    head.filter(|(_, count)| has_sent_all && *count == self.parent.update_count)
                {
                    self.log.record_digest(digest, newest);
                }
            }
            ParentMessage::Offer(byte_count) => self.handle_offer(byte_count, false),
            ParentMessage::FetchEnd(byte_count) => self.handle_offer(byte_count, true),
            ParentMessage::LabelsDropped => self.parent.fetch.clear_named_labels(),
            ParentMessage::SummaryRequest { is_retry } => self.handle_summary_request(is_retry),
            ParentMessage::Fill(message) => self.handle_fill_message(None, message, host),
            ParentMessage::Replay(replay) => self.forward_replay(None, replay, host),
        }
    }

    /// Sends a live update from `source` that follows the version `previous`.
    pub(super) fn forward_live_to_parent(
        &mut self,
        source: Option<PortId>,
        previous: Version,
        update: Update<'_>,
        host: &mut impl Host,
    ) {
        let Declaration::Declared(link) = host.get_declaration() else {
            return;
        };
        let is_in_order = update.kind == UpdateKind::Live
            && (self.log.iter_after(self.parent.version))
                .all(|(version, held)| version > previous || held.source.is_none());
        if host.has_live_capacity(link) && admit_update(source, None, update.chunk.sealed, host) {
            let kind = if is_in_order {
                UpdateKind::Live
            } else {
                UpdateKind::Preview
            };
            host.send_to_parent(
                Priority::Interactive,
                ChildMessage::Update(Update { kind, ..update }),
            );
            if is_in_order {
                self.parent.version = previous + 1;
                self.parent.count_update(previous + 1);
            }
        }
    }

    /// Keeps the parent's wait for an acknowledgement from timing out while this relay's ports have yet to
    /// fetch the updates. On credit that takes minutes, and a repair would send them the same entries.
    fn postpone_acknowledgement(&mut self, host: &mut impl Host) {
        let is_fetching =
            |port: &Port| port.delivery == Delivery::Offered || port.fetch_bytes.is_some();
        let parent = &mut self.parent;
        if !host.is_relay()
            || parent.counted_version <= self.head.version
            || !self.ports.iter().any(is_fetching)
        {
            return;
        }
        let (now, interval) = (host.get_time(), host.get_config().retry_interval / 4);
        if host.has_passed(*parent.postponed_at.get_or_insert(now) + interval) {
            parent.report.update_count ^= Report::POSTPONED_COUNT_BIT;
            parent.postponed_at = Some(now);
            host.schedule_evaluation(now + interval);
        }
    }

    /// Updates the report, and requests a turn if the parent lacks something.
    pub(super) fn update_parent(&mut self, host: &mut impl Host) {
        self.postpone_acknowledgement(host);
        let parent = &mut self.parent;
        let newest = self.log.get_version();
        let unsent =
            (self.log.iter_after(parent.version)).find(|(_, update)| update.source.is_some());
        parent.version = unsent.map_or(newest, |(version, _)| version - 1);
        let mut unsent_bytes = 0;
        let has_large_backlog = self.log.iter_after(parent.version).any(|(_, update)| {
            unsent_bytes += update.source.map_or(0, |_| update.count_sealed_bytes());
            unsent_bytes > TURN_BYTES
        });
        if (parent.counted_version..=parent.version).contains(&self.head.version) {
            (parent.report.digest, parent.report.update_count) =
                (self.head.digest, parent.update_count);
            if matches!(parent.supply, Supply::Complete(version) if version <= self.head.version) {
                (parent.report.base, parent.supply) = (self.head.digest, Supply::Confirmed);
            }
            (parent.is_report_provisional, parent.postponed_at) = (false, None);
        } else if has_large_backlog && !std::mem::replace(&mut parent.is_report_provisional, true) {
            // The digest may include the unsent updates, and the parent would request them as a fill.
            parent.report.update_count ^= Report::PROVISIONAL_COUNT_BIT;
        }
        let (parent, Some(first)) = (&mut self.parent, self.ports.first()) else {
            return;
        };
        let ports = self
            .ports
            .iter()
            .filter(|port| port.kind != PortKind::Shared);
        let subscriber_count: u64 = self.ports.iter().map(|port| 1 << port.report.weight).sum();
        let report = &mut parent.report;
        report.weight = (subscriber_count.ilog2() as u8).min(Report::MAX_WEIGHT);
        report.is_applicant = self.ports.iter().all(|port| port.report.is_applicant);
        report.format = ports
            .map(|port| port.report.format)
            .min()
            .unwrap_or_default();
        // A neighbour that gets the channel in its session may hold the claim for which this node waits.
        let demands = (self.ports.iter())
            .filter(|port| port.kind != PortKind::Shared || port.report.demand == Demand::Ready)
            .map(|port| port.report.demand);
        report.demand = match demands.max().unwrap_or_default() {
            _ if first.id != PortId::Local && !host.can_forward() => {
                host.schedule_evaluation(host.get_time() + host.get_config().stall_timeout);
                Demand::Deferred
            }
            Demand::OnOffer if host.is_relay() => Demand::Ready,
            demand => demand,
        };
        if report.format == BatchFormat::Unsupported {
            report.base = report.digest;
        }
        if let Declaration::Declared(link) = host.get_declaration() {
            if parent.version < newest {
                host.request_turn(link, Class::Shared);
            }
            self.send_parent_fetch(host);
        }
    }

    /// Sends one turn of updates, if `link` leads to the parent.
    pub(super) fn send_backlog_to_parent(
        &mut self,
        link: LinkId,
        class: Class,
        host: &mut impl Host,
    ) {
        if host.get_declaration() != Declaration::Declared(link) {
            return;
        }
        let (priority, mut sent_bytes) = (class.get_priority(), 0);
        for (version, held) in self.log.iter_after(self.parent.version) {
            if class != Class::Shared || sent_bytes >= TURN_BYTES {
                break;
            }
            self.parent.version = version;
            // After a change of parents, an author sends its writes again. Only that copy follows the ones that were lost.
            let is_repeated = !host.is_relay() && self.log.has_later_copy(version, held);
            if !is_repeated && admit_update(held.source, None, held.as_chunk().sealed, host) {
                let update = Update {
                    kind: UpdateKind::Backlog,
                    hop_count: held.hop_count,
                    chunk: held.as_chunk(),
                };
                host.send_to_parent(priority, ChildMessage::Update(update));
                self.parent.count_update(version);
                sent_bytes += held.count_sealed_bytes();
            }
        }
        self.update_parent(host);
    }
}
