//! Runs a channel's operations against the node's links, limits and owner.

use std::collections::{BTreeMap, VecDeque};

use shardfeed_core::{Instant, SeededRng};

use super::channel::{
    Channel, ChildMessage, Declaration, FillMessage, Host, LinkActivity, Pairing, ParentMessage,
    PortId, Update,
};
use super::circuit::Circuits;
use super::fill_budget::{FillBudget, SizeClass};
use super::fragments::{Fragment, Reassembler};
use super::keys::ChannelKey;
use super::meter::ForwardingMeter;
use super::neighbour::Neighbour;
use super::outbox::{Class, Outbox};
use super::progress::ProgressMeter;
use super::uplink::Uplink;
use super::wire::{Alias, Frame};
use super::{ChannelId, FillRequest, RepairConfig, Router, RouterEvent, UpdateKind};
use crate::{LinkId, LinkKind, Priority};

/// A pinned relay acts for many devices, so it may be the target of this many times more repairs.
const BACKHAUL_REPAIR_FACTOR: usize = 16;

pub(super) struct ChannelHost<'a> {
    id: ChannelId,
    key: Option<&'a ChannelKey>,
    now: Instant,
    config: RepairConfig,
    is_relay: bool,
    is_public: bool,
    is_public_store: bool,
    is_congested: bool,
    rng: &'a mut SeededRng,
    neighbours: &'a BTreeMap<LinkId, Neighbour>,
    /// `None` also for a public channel that is not declared.
    uplink: Option<&'a Uplink>,
    circuits: &'a Circuits,
    outbox: &'a mut Outbox,
    meter: &'a mut ForwardingMeter,
    events: &'a mut VecDeque<RouterEvent>,
    reassembler: &'a mut Reassembler,
    /// The fragments that the local subscription acknowledges after the operation.
    acknowledged_count: u16,
    fill_budget: &'a mut FillBudget,
    pairings: Vec<Pairing>,
    deadline: Option<Instant>,
}

impl Router {
    /// Applies `operation` to a channel and has the channel evaluated afterwards.
    pub(super) fn modify_channel(
        &mut self,
        id: ChannelId,
        operation: impl FnOnce(&mut Channel, &mut ChannelHost<'_>),
    ) {
        self.run_channel(id, operation);
        self.channels.request_evaluation(self.now, id);
    }

    pub(super) fn evaluate_channels(&mut self) {
        let max_bytes = self.config.repair.max_held_bytes;
        while let Some(id) = (self
            .channels
            .fill_budget
            .poll_admitted_channel(self.now, max_bytes))
        .or_else(|| self.channels.poll_due_channel(self.now))
        {
            self.apply_local_report(id);
            self.run_channel(id, |channel, host| channel.evaluate(host));
            self.queue_report(id);
        }
    }

    pub(super) fn run_channel(
        &mut self,
        id: ChannelId,
        operation: impl FnOnce(&mut Channel, &mut ChannelHost<'_>),
    ) {
        let (mut config, is_congested) = (self.config.repair, self.is_congested());
        if is_congested {
            config.max_unoffered_bytes = 0;
        }
        let Some((entry, fill_budget)) = self.channels.get_with_budget(id) else {
            return;
        };
        let _span = tracing::debug_span!("channel", id = id.0).entered();
        let mut host = ChannelHost {
            id,
            key: entry.local.as_ref().map(|local| &local.key),
            now: self.now,
            config,
            is_relay: self.config.is_relay,
            is_public: entry.name.as_subscription().is_some(),
            is_public_store: self.config.is_relay
                && (entry.name.as_subscription()).is_some_and(|subscription| {
                    !self.refusals.is_refused_locally(&subscription.topic)
                }),
            is_congested,
            rng: &mut self.rng,
            neighbours: &self.neighbours,
            uplink: self.uplinks.find_uplink(&entry.name).filter(|uplink| {
                entry.name.as_subscription().is_none() || uplink.get_alias(id).is_some()
            }),
            circuits: &self.circuits,
            outbox: &mut self.outbox,
            meter: &mut self.meter,
            events: &mut self.events,
            reassembler: &mut self.reassembler,
            acknowledged_count: 0,
            fill_budget,
            pairings: Vec::new(),

            deadline: None,
        };
        operation(&mut entry.state, &mut host);
        let ChannelHost {
            pairings,
            deadline,
            acknowledged_count,
            ..
        } = host;
        if let Some(deadline) = deadline {
            self.channels.schedule_evaluation(id, deadline);
        }
        for id in (self.channels).update_held_bytes(self.now, id, config.max_held_bytes) {
            self.redeclare_channel(id);
        }

        for _ in 0..acknowledged_count {
            self.acknowledge_update(self.now, id, true);
        }
        for pairing in pairings {
            self.splice_circuit(id, pairing);
        }
    }
}

impl ChannelHost<'_> {
    /// Returns the batch of `update`, or `None` while it lacks further fragments. The batch is empty if its
    /// seal is invalid.
    fn open_update(&mut self, update: Update<'_>) -> Option<Vec<u8>> {
        let (key, sealed) = (self.key?, update.chunk.sealed);
        let opened = key.open_batch(sealed);
        if opened.is_none()
            && update.kind == UpdateKind::Backlog
            && let Some(fragment) = Fragment::open(key, sealed)
        {
            let reassembly = self.reassembler.add_fragment(self.now, self.id, fragment);
            self.acknowledged_count += reassembly.acknowledged_count;
            let Some(sealed) = reassembly.batch else {
                self.events.push_back(RouterEvent::UpdateFragment {
                    channel: self.id,
                    byte_count: sealed.len(),
                });
                return None;
            };
            return Some(key.open_batch(&sealed).unwrap_or_default());
        }
        Some(opened.unwrap_or_default())
    }

    fn create_event(&mut self, message: ParentMessage<'_>) -> Option<RouterEvent> {
        let channel = self.id;
        Some(match message {
            ParentMessage::Update(update) | ParentMessage::FillUpdate(update) => {
                let update = super::ReceivedUpdate {
                    link: None,
                    kind: update.kind,
                    batch: self.open_update(update)?,
                };
                RouterEvent::Update { channel, update }
            }
            ParentMessage::Replay(replay) => {
                return self.create_event(ParentMessage::Update(replay.update));
            }
            ParentMessage::InStep(_) => RouterEvent::InStep { channel },
            ParentMessage::Offer(byte_count) => RouterEvent::Offer {
                channel,
                byte_count: byte_count as usize,
            },
            ParentMessage::FetchEnd(byte_count) => RouterEvent::FetchEnded {
                channel,
                remaining_bytes: byte_count as usize,
            },
            ParentMessage::SummaryRequest { is_retry } => {
                RouterEvent::SummaryRequested { channel, is_retry }
            }
            ParentMessage::Fill(FillMessage::Request {
                id,
                format,
                max_bytes,
                summary,
                ..
            }) => RouterEvent::FillRequested {
                channel,
                request: FillRequest {
                    id,
                    format,
                    max_bytes,
                    summary: self.key?.open_batch(summary).unwrap_or_default(),
                },
            },
            // A subscriber exports a fill at once, and requests none.
            ParentMessage::Fill(_) => return None,
            // It names all labels in each fetch.
            ParentMessage::LabelsDropped => return None,
        })
    }
}

impl Host for ChannelHost<'_> {
    fn get_time(&self) -> Instant {
        self.now
    }

    fn get_config(&self) -> &RepairConfig {
        &self.config
    }

    fn get_rng(&mut self) -> &mut SeededRng {
        self.rng
    }

    fn is_relay(&self) -> bool {
        self.is_relay
    }

    fn is_public(&self) -> bool {
        self.is_public
    }

    fn is_public_store(&self) -> bool {
        self.is_public_store
    }

    fn is_congested(&self) -> bool {
        self.is_congested
    }

    fn get_declaration(&self) -> Declaration {
        self.uplink
            .map_or(Declaration::None, |uplink| uplink.get_declaration(self.id))
    }

    fn has_backhaul_parent(&self) -> bool {
        let parent = self
            .uplink
            .and_then(|uplink| self.neighbours.get(&uplink.link));
        parent.is_some_and(|parent| parent.kind == LinkKind::Backhaul)
    }

    fn get_activity(&self, port: PortId) -> LinkActivity {
        let Some((link, neighbour)) = port
            .as_link()
            .and_then(|link| Some((link, self.neighbours.get(&link)?)))
        else {
            return LinkActivity {
                has_repair_capacity: true,
                ..LinkActivity::default()
            };
        };
        let circuits = self.circuits.get_link(link);
        let factor = if neighbour.is_trusted() {
            BACKHAUL_REPAIR_FACTOR
        } else {
            1
        };
        let limit = factor * self.config.max_link_repairs;
        let active_at = neighbour.active_at.max(circuits.active_at);
        // Behind a congested relay every transfer is slow, and a phone's paths may cross one.
        let read_meter = |meter: &ProgressMeter| match self.is_relay && !self.is_congested {
            true => meter.get_progress_time(),
            false => active_at,
        };
        LinkActivity {
            round_trip_time: neighbour.round_trip_time,
            connected_at: neighbour.connected_at,
            active_at,
            is_sending: neighbour.kind != LinkKind::Backhaul
                && neighbour
                    .upload_meter
                    .has_progressed(self.now, self.config.stall_timeout),
            has_sent_burst: neighbour.upload_meter.has_burst(),
            uploaded_at: read_meter(&neighbour.upload_meter),
            repaired_at: read_meter(&circuits.repair_meter),
            is_congested: self.outbox.is_backlogged(link),
            has_repair_capacity: circuits.repair_count < limit,
        }
    }

    fn is_memory_short(&self) -> bool {
        !(self.fill_budget).has_capacity(SizeClass::Unlimited, self.config.max_held_bytes)
    }

    fn is_memory_nearly_full(&self) -> bool {
        self.fill_budget.held_bytes > self.config.max_held_bytes / 4 * 3
    }

    fn admit_fill(&mut self, class: SizeClass) -> bool {
        (self.fill_budget).admit_fill(self.id, class, self.config.max_held_bytes)
    }

    fn get_admission_time(&self) -> Instant {
        self.fill_budget.admitted_at
    }

    fn get_congestion_time(&self) -> Instant {
        match self.is_congested {
            true => self.now,
            false => self.fill_budget.congested_at,
        }
    }

    fn is_inbound_busy(&self) -> bool {
        self.fill_budget.is_busy(self.now)
    }

    fn record_fill_chunk(&mut self) {
        self.fill_budget.received_at = self.now;
    }

    fn record_fill_size(&mut self, byte_count: usize) {
        self.fill_budget.record_fill_size(byte_count);
    }

    fn can_forward(&self) -> bool {
        self.meter.get_blocked_until(self.now).is_none()
    }

    fn admit_forwarded_bytes(&mut self, byte_count: usize) -> bool {
        self.meter.admit_multicast_bytes(self.now, byte_count)
    }

    fn admit_search(&mut self, port: PortId) -> bool {
        let neighbour = port.as_link().and_then(|link| self.neighbours.get(&link));
        neighbour.is_none_or(|neighbour| self.has_passed(neighbour.get_next_search_time()))
    }

    fn charge_search(&self, port: PortId, label_count: usize) {
        if let Some(neighbour) = port.as_link().and_then(|link| self.neighbours.get(&link)) {
            neighbour.charge_search(self.now, label_count);
        }
    }

    fn has_live_capacity(&self, link: LinkId) -> bool {
        self.outbox.has_live_capacity(link)
    }

    fn send_to_port(
        &mut self,
        port: PortId,
        alias: Alias,
        priority: Priority,
        message: ParentMessage<'_>,
    ) {
        match port {
            PortId::Local => {
                let event = self.create_event(message);
                self.events.extend(event);
            }
            PortId::Link(link) => {
                self.outbox
                    .send_frame(link, priority, &Frame::Down { alias, message })
            }
        }
    }

    fn send_to_parent(&mut self, priority: Priority, message: ChildMessage<'_>) {
        if let Some(uplink) = self.uplink
            && let Some(alias) = uplink.get_alias(self.id)
        {
            self.outbox
                .send_frame(uplink.link, priority, &Frame::Up { alias, message });
        }
    }

    fn request_turn(&mut self, link: LinkId, class: Class) {
        self.outbox.request_turn(link, class, self.id);
    }

    fn splice_circuit(&mut self, pairing: Pairing) {
        self.pairings.push(pairing);
    }

    fn schedule_evaluation(&mut self, deadline: Instant) {
        self.deadline = Some(
            self.deadline
                .map_or(deadline, |earlier| earlier.min(deadline)),
        );
    }
}
