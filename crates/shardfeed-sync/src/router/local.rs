//! This node's own subscriptions, as the router's owner sees them.

use std::collections::VecDeque;

use shardfeed_core::{Instant, LogId};

use super::channel::{ChildMessage, Chunk, FillMessage, PortId, Report, Update};
use super::fragments::split_batch;
use super::keys::{ChannelKey, NamedChannel};
use super::limits::MAX_UPDATE_BYTES;
use super::{BatchFormat, ChannelId, Demand, FillOutcome, Router, StateId, UpdateKind};
use crate::{CircuitId, LinkId};

pub(super) struct LocalSubscription {
    pub(super) key: ChannelKey,
    pub(super) reference_count: usize,
    pub(super) is_urgent: bool,
    is_deferred: bool,
    /// The newest circuits of audits. Their imports may be committed after they have ended.
    audit_circuits: VecDeque<CircuitId>,
    /// `None` until the owner has set a state. The channel gets it at its next evaluation, so the
    /// changes of one step form one report.
    report: Option<Report>,
}

impl Router {
    /// Subscribes to a channel. Calls are counted: an equal `spec` returns the same id, which stays
    /// valid until as many [`Self::unsubscribe`] calls. [`Self::set_state`] must follow.
    pub fn subscribe(&mut self, now: Instant, spec: impl Into<NamedChannel>) -> ChannelId {
        self.now = now;
        let NamedChannel(name, key) = spec.into();
        let (id, channel) = self.channels.intern_channel(name);
        let local = channel.local.get_or_insert_with(|| {
            self.local_channel_count += 1;
            Box::new(LocalSubscription {
                key,
                reference_count: 0,
                is_urgent: false,
                is_deferred: false,
                audit_circuits: VecDeque::new(),
                report: None,
            })
        });
        local.reference_count += 1;
        self.handle_membership_change(id);
        id
    }

    /// Reverses one [`Self::subscribe`] call. The last one fails the channel's open circuits.
    pub fn unsubscribe(&mut self, now: Instant, channel: ChannelId) {
        self.now = now;
        let Some(entry) = self.channels.get_mut(channel) else {
            return;
        };
        let Some(local) = &mut entry.local else {
            return;
        };
        local.reference_count -= 1;
        if local.reference_count == 0 {
            entry.local = None;
            entry.state.remove_port(PortId::Local);
            self.local_channel_count -= 1;
            self.reassembler.remove_channel(channel);
            self.run_circuits(|circuits, io| circuits.reset_channel_circuits(io, channel));
            for link in self.sharing_links.clone() {
                self.set_shared(now, link, channel, false);
            }
            self.cancel_claim(channel);
        }
        self.handle_membership_change(channel);
    }

    /// Sets the state of the local copy. Call it after subscribing and after every change.
    pub fn set_state(&mut self, now: Instant, channel: ChannelId, state: StateId) {
        self.modify_local(now, channel, |local| {
            let report = local.report.get_or_insert_default();
            report.digest = local.key.compute_digest(state);
            if report.format == BatchFormat::Unsupported {
                report.base = report.digest;
            }
        });
    }

    /// Sets the state in which the local copy was last in step, and the batches that it can import.
    pub fn set_base(
        &mut self,
        now: Instant,
        channel: ChannelId,
        base: StateId,
        format: BatchFormat,
    ) {
        let Some(base) = self
            .channels
            .get_key(channel)
            .map(|key| key.compute_digest(base))
        else {
            return;
        };
        self.modify_report(now, channel, |report| {
            (report.base, report.format) = (base, format)
        });
        self.modify_channel(channel, |channel, _| channel.set_local_base(base));
    }

    /// Says whether this node waits for admission to a service. Forwarders then connect it to a subscriber
    /// that does not, and avoid it as a partner of others.
    pub fn set_applicant(&mut self, now: Instant, channel: ChannelId, is_applicant: bool) {
        self.modify_report(now, channel, |report| report.is_applicant = is_applicant);
    }

    /// Says how soon this node needs what it lacks.
    pub fn set_demand(&mut self, now: Instant, channel: ChannelId, demand: Demand) {
        self.modify_report(now, channel, |report| report.demand = demand);
    }

    /// Asks for about `max_bytes` of an offered backlog, except the chunks whose runs all end in `held`.
    /// That lists the log id and sequence of each entry beyond the base. With 0, only the answer comes.
    pub fn request_fetch(
        &mut self,
        now: Instant,
        channel: ChannelId,
        max_bytes: u32,
        held: &[(LogId, u64)],
    ) {
        self.now = now;
        self.apply_local_report(channel);
        if let Some(key) = self.channels.get_key(channel) {
            let held_labels = &key.compute_labels(held);
            let message = ChildMessage::Fetch {
                max_bytes,
                held_labels,
            };
            self.send_local_message(channel, message);
        }
    }

    /// Asks for previews of the chunks with a run that ends in `missing`, best effort.
    pub fn request_gap(&mut self, now: Instant, channel: ChannelId, missing: &[(LogId, u64)]) {
        self.now = now;
        if let Some(key) = self.channels.get_key(channel) {
            let labels = key.compute_labels(missing);
            self.send_local_message(channel, ChildMessage::FetchGap(&labels));
        }
    }

    /// Postpones deliveries and repairs while a neighbour is responsible for fetching the channel.
    pub fn set_deferred(&mut self, now: Instant, channel: ChannelId, is_deferred: bool) {
        self.modify_local(now, channel, |local| local.is_deferred = is_deferred);
    }

    /// Makes the channel's deliveries and repairs interactive while a user waits for a join.
    pub fn set_urgent(&mut self, now: Instant, channel: ChannelId, is_urgent: bool) {
        self.modify_local(now, channel, |local| local.is_urgent = is_urgent);
    }

    /// Records whether the direct session on `link` covers the channel.
    pub fn set_shared(&mut self, now: Instant, link: LinkId, channel: ChannelId, is_shared: bool) {
        self.now = now;
        let is_shared = is_shared && self.channels.get_key(channel).is_some();
        let Some(neighbour) = self.neighbours.get_mut(&link) else {
            return;
        };
        let shared = &mut neighbour.shared_channels;
        let has_changed = if is_shared {
            shared.insert(channel)
        } else {
            shared.remove(&channel)
        };
        if has_changed {
            self.sharing_links.insert(link);
            self.topology
                .set_similar(now, link, shared.len() * 2 > self.local_channel_count);
            self.update_port_kind(channel, PortId::Link(link));
        }
    }

    /// Sends a batch of at most [`MAX_UPDATE_BYTES`] to the other subscribers of a private channel.
    /// `heads` has the log id and last sequence of each run in it.
    pub fn publish_update(
        &mut self,
        now: Instant,
        channel: ChannelId,
        kind: UpdateKind,
        batch: &[u8],
        heads: &[(LogId, u64)],
    ) {
        self.now = now;
        self.apply_local_report(channel);
        if let Some(key) = self
            .channels
            .get_key(channel)
            .filter(|_| batch.len() <= MAX_UPDATE_BYTES)
        {
            let updates = match kind {
                UpdateKind::Backlog => split_batch(key, key.seal_batch(batch, false)),
                UpdateKind::Live | UpdateKind::Preview => vec![key.seal_batch(batch, true)],
            };
            let labels = &key.compute_labels(heads);
            for sealed in &updates {
                self.send_local_message(
                    channel,
                    ChildMessage::Update(Update {
                        kind,
                        hop_count: 0,
                        chunk: Chunk { labels, sealed },
                    }),
                );
                if kind != UpdateKind::Preview {
                    self.acknowledge_update(now, channel, true);
                }
            }
        }
    }

    /// Says that the state reflects one more update, or that the update could not be stored.
    pub fn acknowledge_update(&mut self, now: Instant, channel: ChannelId, is_stored: bool) {
        self.modify_report(now, channel, |report| {
            report.update_count = report.update_count.wrapping_add(1)
        });
        if !is_stored {
            self.report_loss(now, channel);
        }
    }

    /// Requests a repair, because this node has not stored data that it was sent.
    pub(super) fn report_loss(&mut self, now: Instant, channel: ChannelId) {
        if let Some(entry) = self.channels.get_mut(channel) {
            let parity = entry
                .state
                .get_report(PortId::Local)
                .is_some_and(|report| report.loss_parity);
            self.modify_report(now, channel, |report| report.loss_parity = !parity);
        }
    }

    /// Whether `circuit` belongs to an audit. The owner then publishes what it has stored from it.
    pub fn is_audit_circuit(&self, channel: ChannelId, circuit: CircuitId) -> bool {
        let local = self
            .channels
            .get(channel)
            .and_then(|entry| entry.local.as_ref());
        local.is_some_and(|local| local.audit_circuits.contains(&circuit))
    }

    /// Records that the circuit which is inserted next belongs to an audit.
    pub(super) fn register_audit_circuit(&mut self, channel: ChannelId) {
        if let Some(local) = self
            .channels
            .get_mut(channel)
            .and_then(|entry| entry.local.as_mut())
        {
            local.audit_circuits.push_front(self.circuits.get_next_id());
            local
                .audit_circuits
                .truncate(self.config.repair.max_round_circuits as usize);
        }
    }

    /// Describes the heads of the state `base` in at most [`MAX_UPDATE_BYTES`]. Only subscribers can read it.
    pub fn send_summary(
        &mut self,
        now: Instant,
        channel: ChannelId,
        base: StateId,
        summary: &[u8],
    ) {
        self.now = now;
        self.apply_local_report(channel);
        if let Some(key) = self.channels.get_key(channel) {
            let base = key.compute_digest(base);
            let sealed = (summary.len() <= MAX_UPDATE_BYTES).then(|| key.seal_batch(summary, true));
            let sealed = &sealed.unwrap_or_default();
            self.send_local_message(
                channel,
                ChildMessage::Summary {
                    base,
                    max_bytes: None,
                    sealed,
                },
            );
        }
    }

    /// Adds a batch to the fill `id`. The other arguments are those of [`Self::publish_update`].
    pub fn send_fill_chunk(
        &mut self,
        now: Instant,
        channel: ChannelId,
        id: u8,
        batch: &[u8],
        heads: &[(LogId, u64)],
    ) {
        self.now = now;
        if batch.len() > MAX_UPDATE_BYTES {
            return self.end_fill(now, channel, id, FillOutcome::Refused);
        }
        if let Some(key) = self.channels.get_key(channel) {
            let labels = &key.compute_labels(heads);
            for sealed in &split_batch(key, key.seal_batch(batch, false)) {
                let chunk = Chunk { labels, sealed };
                let message = ChildMessage::Fill(FillMessage::Chunk { id, chunk });
                self.send_local_message(channel, message);
            }
        }
    }

    /// Ends the fill `id`.
    pub fn end_fill(&mut self, now: Instant, channel: ChannelId, id: u8, outcome: FillOutcome) {
        self.now = now;
        self.send_local_message(
            channel,
            ChildMessage::Fill(FillMessage::End { id, outcome }),
        );
    }

    /// Gives the channel the local subscription's report.
    pub(super) fn apply_local_report(&mut self, id: ChannelId) {
        let Some(local) = self.channels.get(id).and_then(|entry| entry.local.as_ref()) else {
            return;
        };
        let Some(mut report) = local.report else {
            return;
        };
        report.demand = match report.demand {
            _ if local.is_deferred => Demand::Deferred,
            Demand::OnOffer | Demand::Ready if local.is_urgent => Demand::Urgent,
            demand => demand,
        };
        let (now, kind) = (self.now, self.get_port_kind(id, PortId::Local));
        self.run_channel(id, |channel, host| {
            channel.insert_port(now, PortId::Local, 0, kind, report);
            channel.handle_child_message(PortId::Local, ChildMessage::Report(report), host);
        });
    }

    fn send_local_message(&mut self, id: ChannelId, message: ChildMessage<'_>) {
        self.modify_channel(id, |channel, host| {
            channel.handle_child_message(PortId::Local, message, host)
        });
    }

    fn modify_report(&mut self, now: Instant, id: ChannelId, update: impl FnOnce(&mut Report)) {
        self.modify_local(now, id, |local| {
            if let Some(report) = &mut local.report {
                update(report);
            }
        });
    }

    fn modify_local(
        &mut self,
        now: Instant,
        id: ChannelId,
        update: impl FnOnce(&mut LocalSubscription),
    ) {
        self.now = now;
        if let Some(local) = self
            .channels
            .get_mut(id)
            .and_then(|entry| entry.local.as_mut())
        {
            update(local);
            self.channels.request_evaluation(now, id);
        }
    }
}
