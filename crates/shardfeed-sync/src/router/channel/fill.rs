//! Fills: what a source holds beyond the summary of a base.
//!
//! A fill serves all ports with that base, or the neighbour that has requested it. It has one source
//! at a time. If that fails, the next one continues it, and chunks with known labels are left out.
//!
//! A *publication* is the fill from a port that is ahead to the head. Its chunks become updates.

use std::cmp::Reverse;
use std::time::Duration;

use rand::RngExt;
use shardfeed_core::Instant;

use super::delivery::{TURN_BYTES, admit_update};
use super::log::{HeldChunk, LabelSet, Version};
use super::message::{
    BatchFormat, ChildMessage, Demand, Digest, FillMessage, FillOutcome, ParentMessage, Update,
    UpdateKind,
};
use super::port::{Port, PortId, PortKind, PortSyncState};
use super::repair::MAX_SMALL_PORT_COUNT;
use super::{Channel, Declaration, Host};
use crate::router::fill_budget::{OpenFills, SizeClass};
use crate::router::limits::{MAX_FILL_BYTES, MAX_FILLS_PER_CHANNEL, RESERVED_URGENT_FILLS};
use crate::router::outbox::Class;
use crate::{LinkId, Priority};

/// A fill is given up when its failures have this cost. A refusal costs 1.
const MAX_FAILURE_COST: u8 = 4;
/// The cost of a failure that has taken a timeout.
const STALL_COST: u8 = 2;
/// After this many fills without a change of its digest, a summary or a source is probably false.
const MAX_INEFFECTIVE_FILL_COUNT: u8 = 2;
/// The stall timeout while many fills share the inbound link of this node.
const BUSY_TIMEOUT: Duration = Duration::from_secs(16);
/// A fill that arrives at this rate does not stall for a further `retry_interval`.
const MIN_BYTES_PER_SECOND: u64 = 4096;

/// About what a small update costs beyond its share of a packed chunk.
const COMPACTION_GAIN_BYTES: usize = 64;

/// The limit on a device's publication. It has probably got more from another relay, which is sending
/// the same here. A pinned relay has no limit, because each base would need a copy over the backhaul.
const MAX_PUBLICATION_BYTES: usize = 16 * 1024;

/// Circuits need no credit. A congested relay therefore repairs the ports of a channel without fills in
/// this many groups, one per interval. Most get the change meanwhile, over their LAN or in another channel.
const STAGGER_GROUP_COUNT: u32 = 6;
const STAGGER_INTERVAL: Duration = Duration::from_secs(3);

/// A port, or `None` for the parent.
type Peer = Option<PortId>;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// It needs a port to describe the base, or a source.
    Unassigned,
    Describing {
        port: PortId,
        is_backhaul: bool,
    },
    Arriving(Peer),
    Complete,
    /// Its requester, if it has one, is told this outcome.
    Failed(FillOutcome),
}

/// The neighbour for which a fill is passed on.
struct Requester {
    peer: Peer,
    id: u8,
    sent_count: usize,
}

pub(super) struct Fill {
    pub(super) id: u8,
    base: Digest,
    format: BatchFormat,
    is_urgent: bool,
    /// What this node has admitted it as.
    size_class: SizeClass,
    /// The limit of that class, or of the requester.
    max_bytes: Option<u32>,
    requester: Option<Requester>,
    /// The only source of a publication.
    publisher: Option<PortId>,
    /// Empty until a port has sent it.
    summary: Box<[u8]>,
    /// The port that has sent it.
    pub(super) describer: Option<PortId>,
    /// Whether the summary is the second, which every source can decode.
    is_retry: bool,
    stage: Stage,
    /// When the stage began, and when a chunk last arrived.
    changed_at: Instant,
    active_at: Instant,
    /// When its ports were last paired with others, because it was overdue.
    bypassed_at: Option<Instant>,
    /// The version that the last port among its sources had acknowledged when it was asked.
    pub(super) version: Version,
    pub(super) chunks: Vec<HeldChunk>,
    byte_count: usize,
    /// The labels of the chunks from earlier sources.
    earlier_labels: LabelSet,
    failed_sources: Vec<Peer>,
    failure_cost: u8,
    /// Whether it has lost its chunks to other channels, so that its ports wait for memory again.
    is_postponed: bool,
    /// Whether the next source is the parent, because the ports are older than the base.
    needs_parent: bool,
    /// Whether a port has completed it, so that the parent only makes it exact.
    has_port_answer: bool,
    pub(super) is_from_parent: bool,
    pub(super) is_base_ahead: bool,
}

impl Fill {
    pub(super) fn is_complete(&self) -> bool {
        self.stage == Stage::Complete
    }

    /// Whether the fill would bring `port` to a later version without repeating the log.
    fn is_useful_to(&self, port: &Port) -> bool {
        match port.fill_position {
            Some((id, _)) => id == self.id,
            None => {
                self.requester.is_none()
                    && self.publisher.is_none()
                    && port.report.base == self.base
                    && port.report.format >= self.format
                    && port.is_reliable()
                    && port.version.is_none_or(|version| {
                        port.is_at_base && (version < self.version || !self.is_complete())
                    })
            }
        }
    }

    fn set_stage(&mut self, now: Instant, stage: Stage) {
        (self.stage, self.changed_at, self.active_at) = (stage, now, now);
    }

    fn fail_source(&mut self, source: Peer, cost: u8) {
        self.failed_sources.push(source);
        self.failure_cost = self.failure_cost.saturating_add(cost);
        self.stage = match source {
            None if self.has_port_answer => Stage::Complete,
            _ => Stage::Unassigned,
        };
    }

    /// Keeps the chunks, and asks the sources again.
    fn restart(&mut self, now: Instant) {
        (self.needs_parent, self.has_port_answer, self.is_from_parent) = (false, false, false);
        self.set_stage(now, Stage::Unassigned);
    }

    fn get_class(&self) -> Class {
        match &self.requester {
            _ if self.is_urgent => Class::Urgent,
            Some(Requester { peer: Some(_), .. }) => Class::Shared,
            _ => Class::Backlog,
        }
    }
}

#[derive(Default)]
pub(super) struct Fills {
    fills: Vec<Fill>,
    last_id: u8,
    /// The head's version at the last compaction.
    compacted_version: Version,
    /// The bases of waiting ports whose fill has exceeded its limit, and the class to try next.
    size_classes: Vec<(Digest, SizeClass)>,
}

impl Fills {
    pub(super) fn count_bytes(&self) -> usize {
        let count_bytes = |fill: &Fill| fill.byte_count + fill.summary.len();
        self.fills.iter().map(count_bytes).sum()
    }

    /// A pinned relay delays its summary until it has memory itself, so counting that could deadlock.
    pub(super) fn count_open_fills(&self) -> OpenFills {
        let is_open = |fill: &&Fill| match fill.stage {
            Stage::Describing { is_backhaul, .. } => !is_backhaul,
            Stage::Complete | Stage::Failed(_) => false,
            Stage::Unassigned | Stage::Arriving(_) => true,
        };
        let mut open_fills = OpenFills::default();
        for fill in self.fills.iter().filter(is_open) {
            // A requester may name any limit.
            open_fills.add_fill(
                fill.max_bytes
                    .filter(|_| fill.size_class != SizeClass::Unlimited),
            );
        }
        open_fills
    }

    pub(super) fn has_publication(&self) -> bool {
        self.fills.iter().any(|fill| fill.publisher.is_some())
    }

    pub(super) fn get_oldest_version(&self) -> Option<Version> {
        let fills = self.fills.iter().filter(|fill| fill.requester.is_none());
        fills.map(|fill| fill.version).min()
    }

    /// Returns the fill to send to `port`. A port that follows the log does not wait for one.
    pub(super) fn find_for_port(&self, port: &Port) -> Option<&Fill> {
        let mut fills = self
            .fills
            .iter()
            .rev()
            .filter(|fill| fill.is_useful_to(port));
        (fills.clone().find(|fill| fill.is_complete()))
            .or_else(|| fills.next().filter(|_| port.version.is_none()))
    }

    /// Takes the summary of `base` from `port`, which may have been asked for another base, or too long ago.
    pub(super) fn handle_summary(
        &mut self,
        now: Instant,
        port: PortId,
        base: Digest,
        max_bytes: Option<u32>,
        sealed: &[u8],
    ) {
        for fill in &mut self.fills {
            match fill.stage {
                Stage::Describing { port: asked, .. } if asked == port && sealed.is_empty() => {
                    fill.fail_source(Some(port), STALL_COST)
                }
                Stage::Describing { port: asked, .. }
                    if asked == port && fill.chunks.is_empty()
                        || fill.base == base && !sealed.is_empty() =>
                {
                    (fill.base, fill.summary, fill.describer) = (base, sealed.into(), Some(port));
                    if fill.publisher.is_none() {
                        fill.max_bytes = fill.max_bytes.into_iter().chain(max_bytes).min();
                    }
                    fill.set_stage(now, Stage::Unassigned);
                }
                Stage::Describing { port: asked, .. } if asked == port => {
                    fill.fail_source(Some(port), 1)
                }
                _ => {}
            }
        }
    }

    pub(super) fn remove_peer(&mut self, peer: Peer) {
        for fill in &mut self.fills {
            if fill
                .requester
                .take_if(|requester| requester.peer == peer)
                .is_some()
            {
                // No port has this base, so the fill ends at the next evaluation.
                fill.failure_cost = MAX_FAILURE_COST;
            }
            match fill.stage {
                Stage::Arriving(source) if source == peer => fill.stage = Stage::Unassigned,
                Stage::Describing { port, .. } if Some(port) == peer => {
                    fill.stage = Stage::Unassigned
                }
                _ => {}
            }
        }
    }

    pub(super) fn remove_complete_fills(&mut self) {
        self.fills
            .retain(|fill| !fill.is_complete() || fill.requester.is_some());
    }

    /// The ports of a fill wait for another. Without `may_fit`, one that is arriving fails.
    pub(super) fn evict_chunks(&mut self, may_fit: bool) {
        self.remove_complete_fills();
        for fill in &mut self.fills {
            (fill.chunks, fill.byte_count, fill.summary) = Default::default();
            (fill.failure_cost, fill.is_postponed) = (MAX_FAILURE_COST, may_fit);
            if fill.is_complete() {
                fill.stage = Stage::Failed(FillOutcome::Refused);
            }
        }
    }

    fn create_fill(&mut self, now: Instant, version: Version, format: BatchFormat) -> &mut Fill {
        self.last_id = self.last_id.wrapping_add(1);
        while self.fills.iter().any(|fill| fill.id == self.last_id) {
            self.last_id = self.last_id.wrapping_add(1);
        }
        self.fills.push_mut(Fill {
            id: self.last_id,
            base: Digest::default(),
            format,
            is_urgent: false,
            size_class: SizeClass::Unlimited,
            max_bytes: None,
            requester: None,
            publisher: None,
            summary: Box::default(),
            describer: None,
            is_retry: false,
            stage: Stage::Unassigned,
            changed_at: now,
            active_at: now,
            bypassed_at: None,
            version,
            chunks: Vec::new(),
            byte_count: 0,
            earlier_labels: LabelSet::default(),
            failed_sources: Vec::new(),
            failure_cost: 0,
            is_postponed: false,
            needs_parent: false,
            has_port_answer: false,
            is_from_parent: false,
            is_base_ahead: false,
        })
    }

    /// On credit, the fills of a mass return are held for minutes. A join must not wait for one to end.
    fn has_capacity(&self, is_urgent: bool) -> bool {
        self.fills.len() < MAX_FILLS_PER_CHANNEL + usize::from(is_urgent) * RESERVED_URGENT_FILLS
    }

    /// Returns the class in which a fill for `port` may be requested now.
    fn admit_fill(&self, port: &Port, host: &mut impl Host) -> Option<SizeClass> {
        if !self.has_capacity(port.is_urgent()) {
            return None;
        }
        if port.is_urgent() || port.kind == PortKind::Backhaul {
            return Some(SizeClass::Unlimited);
        }
        let next_class = (self.size_classes.iter())
            .find(|(base, _)| *base == port.report.base)
            .map_or(SizeClass::Small, |(_, class)| *class);
        [SizeClass::Unlimited, next_class]
            .into_iter()
            .find(|class| host.admit_fill(*class))
    }

    fn find_arriving(&self, source: Peer, id: u8) -> Option<usize> {
        (self.fills.iter()).position(|fill| (fill.stage, fill.id) == (Stage::Arriving(source), id))
    }
}

impl Port {
    /// Whether the delay has passed by which a congested relay staggers the repairs of a large channel.
    fn has_waited_for_repair(&self, host: &mut impl Host) -> bool {
        let delay = STAGGER_INTERVAL * (1 + (self.shuffle(0) >> 32) as u32 % STAGGER_GROUP_COUNT);
        self.is_urgent()
            || self.report.is_applicant
            || self.kind != PortKind::Device
            || host.has_passed(self.counted_at + delay)
    }
}

impl Channel {
    fn send_fill_message(
        &self,
        peer: Peer,
        priority: Priority,
        message: FillMessage<'_>,
        host: &mut impl Host,
    ) {
        match peer.map(|id| (id, self.get_alias(id))) {
            None => host.send_to_parent(priority, ChildMessage::Fill(message)),
            Some((id, Some(alias))) => {
                host.send_to_port(id, alias, priority, ParentMessage::Fill(message))
            }
            Some((_, None)) => {}
        }
    }

    pub(super) fn handle_fill_message(
        &mut self,
        peer: Peer,
        message: FillMessage<'_>,
        host: &mut impl Host,
    ) {
        let now = host.get_time();
        match message {
            FillMessage::Request {
                id,
                is_urgent,
                summary,
                ..
            } if summary.is_empty() || !self.fills.has_capacity(is_urgent) => {
                let outcome = FillOutcome::Refused;
                let message = FillMessage::End { id, outcome };
                self.send_fill_message(peer, Priority::Control, message, host);
            }
            FillMessage::Request {
                id,
                format,
                is_urgent,
                max_bytes,
                summary,
            } => {
                // A child needs everything that this node has been given in fills.
                let needs_parent = peer.is_some() && self.is_outdated(self.head.version, host);
                let fill = self.fills.create_fill(now, self.log.get_floor(), format);
                (fill.is_urgent, fill.needs_parent) = (is_urgent, needs_parent);
                (fill.max_bytes, fill.summary) = (max_bytes, summary.into());
                fill.requester = Some(Requester {
                    peer,
                    id,
                    sent_count: 0,
                });
            }
            FillMessage::Chunk { id, chunk } => {
                let Some(index) = self.fills.find_arriving(peer, id) else {
                    return;
                };
                let is_from_relay = (peer.and_then(|id| self.find_port(id)))
                    .is_some_and(|index| self.ports[index].kind == PortKind::Backhaul);
                let (fill, chunk) = (
                    &mut self.fills.fills[index],
                    HeldChunk::new(peer, 0, true, chunk),
                );
                (fill.active_at, self.backlog_at) = (now, now);
                host.record_fill_chunk();
                let max_bytes = match fill.publisher.is_some() && !is_from_relay {
                    true => MAX_PUBLICATION_BYTES,
                    false => 2 * MAX_FILL_BYTES,
                };
                if fill.byte_count + chunk.count_held_bytes() > max_bytes {
                    fill.failure_cost = MAX_FAILURE_COST;
                } else if !fill.earlier_labels.covers_chunk(&chunk) {
                    fill.byte_count += chunk.count_held_bytes();
                    fill.chunks.push(chunk);
                }
            }
            FillMessage::End { id, outcome } => {
                if let Some(index) = self.fills.find_arriving(peer, id) {
                    self.handle_fill_outcome(index, peer, outcome, host);
                }
            }
            FillMessage::Cancel { id } => {
                for fill in &mut self.fills.fills {
                    let is_cancelled = |from: &mut Requester| (from.peer, from.id) == (peer, id);
                    if fill.requester.take_if(is_cancelled).is_some() {
                        fill.failure_cost = MAX_FAILURE_COST;
                    }
                }
            }
        }
    }

    fn handle_fill_outcome(
        &mut self,
        index: usize,
        source: Peer,
        outcome: FillOutcome,
        host: &mut impl Host,
    ) {
        let (now, fill) = (host.get_time(), &self.fills.fills[index]);
        tracing::trace!(
            ?source,
            id = fill.id,
            ?outcome,
            fill.byte_count,
            "a fill ended"
        );
        // The log would repeat most of what a newer base includes, so the parent is asked for the rest.
        let may_ask_parent = source.is_some()
            && fill.requester.is_none()
            && fill.publisher.is_none()
            && !fill.failed_sources.contains(&None)
            && self.is_outdated(fill.version, host);
        let fill = &mut self.fills.fills[index];
        match outcome {
            _ if fill.failure_cost >= MAX_FAILURE_COST => fill.fail_source(source, 0),
            FillOutcome::RequesterAhead | FillOutcome::Undecodable if may_ask_parent => {
                fill.has_port_answer = outcome == FillOutcome::RequesterAhead;
                (fill.needs_parent, fill.is_base_ahead) = (true, fill.has_port_answer);
                fill.set_stage(now, Stage::Unassigned);
            }
            FillOutcome::Complete | FillOutcome::RequesterAhead => {
                fill.is_base_ahead = outcome == FillOutcome::RequesterAhead;
                (fill.is_from_parent, fill.failure_cost) = (source.is_none(), 0);
                (fill.stage, fill.earlier_labels) = (Stage::Complete, LabelSet::default());
                if fill.max_bytes.is_none() {
                    host.record_fill_size(fill.byte_count);
                }
                self.backlog_at = now;
            }
            FillOutcome::TooLarge if fill.max_bytes.is_some() => {
                fill.stage = Stage::Failed(outcome)
            }
            FillOutcome::Undecodable if fill.requester.is_some() => {
                fill.stage = Stage::Failed(outcome)
            }
            FillOutcome::Undecodable if !fill.is_retry => {
                (fill.is_retry, fill.summary) = (true, Box::default());
                fill.set_stage(now, Stage::Unassigned);
            }
            FillOutcome::Undecodable | FillOutcome::Refused | FillOutcome::TooLarge => {
                fill.fail_source(source, 1)
            }
        }
    }

    /// Starts the fills that ports need, advances all, and removes those that have ended.
    pub(super) fn update_fills(&mut self, host: &mut impl Host) {
        self.advance_fills(0, host);
        let first_index = self.fills.fills.len();
        self.start_fills(host);
        self.start_compaction(host);
        self.advance_fills(first_index, host);
    }

    fn advance_fills(&mut self, first_index: usize, host: &mut impl Host) {
        // The newest come first, because they replace older ones with the same base.
        for index in (first_index..self.fills.fills.len()).rev() {
            let mut fill = self.fills.fills.remove(index);
            if self.advance_fill(&mut fill, host) {
                self.fills.fills.insert(index, fill);
            }
        }
    }

    fn start_fills(&mut self, host: &mut impl Host) {
        let now = host.get_time();
        let is_backlog_passing = self.get_retention_deadline(host).is_some();
        // No other path brings the key of a new epoch, whose holders are urgent.
        let has_new_key =
            |port: &Port| port.has_urgent_change() && port.report.digest == self.head.digest;
        let is_staggered = host.is_congested()
            && self.ports.len() > MAX_SMALL_PORT_COUNT
            && !self.ports.iter().any(has_new_key);
        let is_waiting = |(base, _): &(Digest, _)| {
            (self.ports.iter()).any(|port| port.version.is_none() && port.report.base == *base)
        };
        self.fills.size_classes.retain(is_waiting);
        for port in &mut self.ports {
            let fill_ids = self.fills.fills.iter().map(|fill| fill.id);
            port.fill_position
                .take_if(|(id, _)| fill_ids.clone().all(|fill_id| fill_id != *id));
            if port.version.is_some()
                || !port.is_reliable()
                || self.fills.find_for_port(port).is_some()
            {
                continue;
            }
            if port.report.format == BatchFormat::Unsupported {
                if !is_staggered || port.has_waited_for_repair(host) {
                    port.start_repair(now, "its channel has no fills");
                }
            } else if port.fill_count >= MAX_INEFFECTIVE_FILL_COUNT {
                port.start_repair(now, "its fills bring nothing");
            } else if port.report.demand == Demand::Deferred {
            } else if is_backlog_passing && !port.is_urgent() {
                port.start_repair(now, "a fill would repeat the passing backlog");
            } else if let Some(size_class) = self.fills.admit_fill(port, host) {
                let fill = (self.fills).create_fill(now, self.log.get_floor(), port.report.format);
                (fill.base, fill.is_urgent) = (port.report.base, port.is_urgent());
                fill.size_class = size_class;
                fill.max_bytes = size_class.compute_max_bytes(host.get_config().max_held_bytes);
            } else {
                // While the uplink is busy or other channels get their turn, a circuit would only add bytes.
                let since = (port.counted_at.max(host.get_admission_time()))
                    .max(host.get_congestion_time());
                if host.has_passed(since + host.get_config().max_stall_extension) {
                    port.start_repair(now, "no memory for a fill");
                }
            }
        }
    }

    /// Replaces many small updates, which each have a seal, with one packed fill.
    fn start_compaction(&mut self, host: &mut impl Host) {
        let threshold = host.get_config().merge_threshold;
        let compacted_version = self.fills.compacted_version;
        if !host.is_relay() || self.head.version < compacted_version + threshold as Version {
            return;
        }
        let waiting = self.ports.iter().filter_map(|port| {
            let version = match self.fills.find_for_port(port) {
                Some(fill) => Some(fill.version).filter(|_| fill.is_complete()),
                None => port.version.filter(|_| port.is_at_base),
            };
            let is_waiting = port.is_reliable()
                && port.fill_position.is_none()
                && port.report.format == BatchFormat::Packed;
            Some((
                version.filter(|version| is_waiting && *version < self.head.version)?,
                port,
            ))
        });
        let Some((version, port)) = waiting.clone().min_by_key(|(version, _)| *version) else {
            return;
        };
        let base = port.report.base;
        let waiting_count = waiting.filter(|(_, port)| port.report.base == base).count();
        let updates = (self.log.iter_after(version.max(compacted_version)))
            .filter(|(version, update)| *version <= self.head.version && !update.is_fill);
        // The whole fill is uploaded again, so a large one needs more updates and ports.
        let byte_count = self.log.count_bytes() + self.fills.count_bytes();
        let update_count = updates.count();
        if waiting_count.min(update_count) >= threshold
            && waiting_count * update_count * COMPACTION_GAIN_BYTES >= byte_count
            && self.fills.has_capacity(false)
            && !host.is_memory_short()
        {
            self.fills.compacted_version = self.head.version;
            let fill = (self.fills).create_fill(host.get_time(), version, BatchFormat::Packed);
            fill.base = base;
        }
    }

    /// Asks the port at `index`, which is ahead, for what it has beyond the head. Returns `false` if the
    /// head must move without updates instead.
    pub(super) fn start_publication(&mut self, index: usize, host: &mut impl Host) -> bool {
        if self.fills.has_publication() {
            return true;
        }
        // What the port has got from beyond the parent must not return there.
        let is_possible = host.is_relay()
            && self.ports.len() > 1
            && !self.may_retain_backlog(host.get_time())
            && !self.is_outdated(self.head.version, host)
            && self.parent.report.format != BatchFormat::Unsupported
            && self.fills.has_capacity(false)
            && self.ports.iter().any(|port| self.can_describe_head(port));
        let needs_memory = self.ports[index].kind == PortKind::Backhaul;
        if is_possible && (!needs_memory || host.admit_fill(SizeClass::Unlimited)) {
            let fill =
                (self.fills).create_fill(host.get_time(), self.head.version, BatchFormat::Compact);
            (fill.base, fill.publisher) = (self.head.digest, Some(self.ports[index].id));
        }
        is_possible
    }

    /// Whether the base of `port` is the head, or about as new and no newer than the log.
    fn can_describe_head(&self, port: &Port) -> bool {
        let is_current = port.version == Some(self.log.get_version())
            && matches!(port.sync_state, PortSyncState::Following)
            && !port.is_base_ahead;
        port.is_reliable() && (port.report.base == self.head.digest || is_current)
    }

    /// Adds the chunks of a publication that has ended to the log, or moves the head if there are none.
    fn finish_publication(&mut self, fill: &Fill, index: usize, host: &mut impl Host) {
        let version = self.log.get_version();
        for chunk in fill.chunks.iter().filter(|_| fill.is_complete()) {
            let update = Update {
                kind: UpdateKind::Backlog,
                hop_count: 0,
                chunk: chunk.as_chunk(),
            };
            self.forward_update(fill.publisher, update, false, host);
        }
        let port = &mut self.ports[index];
        // In a busy channel a relay's digest is never final, and its subscribers may hold a whole backlog.
        let is_relay_ahead =
            std::mem::take(&mut port.is_base_ahead) && port.kind == PortKind::Backhaul;
        if version < self.log.get_version() {
            port.sync_state = PortSyncState::Following;
            self.update_head(host);
        } else if port.version == Some(version) && (port.is_acknowledged() || is_relay_ahead) {
            self.move_head(index, host);
        } else if port.kind == PortKind::Backhaul {
            // It is compared again once it has acknowledged the log.
            port.sync_state = PortSyncState::Following;
        }
    }

    /// Runs the timeouts and requests of `fill`, and returns whether to keep it.
    fn advance_fill(&mut self, fill: &mut Fill, host: &mut impl Host) -> bool {
        let now = host.get_time();
        self.detect_stall(fill, host);
        let is_outdated = fill.requester.is_none() && fill.version < self.log.get_floor();
        let max_cost =
            match fill.is_urgent || fill.publisher.is_some() || self.stalls.are_frequent(host) {
                true => STALL_COST,
                false => MAX_FAILURE_COST,
            };
        if let Stage::Arriving(source) = fill.stage
            && (is_outdated || fill.failure_cost >= MAX_FAILURE_COST)
        {
            // The head may move again during the next transfer.
            fill.failure_cost = fill.failure_cost.saturating_add(1);
            self.send_fill_message(
                source,
                Priority::Control,
                FillMessage::Cancel { id: fill.id },
                host,
            );
            fill.stage = Stage::Unassigned;
        }
        if is_outdated {
            fill.version = self.log.get_floor();
            if matches!(fill.stage, Stage::Unassigned | Stage::Complete) {
                fill.restart(now);
            }
        }
        let is_replaced = |port: &Port| {
            let is_newer = |other: &Fill| other.is_complete() && other.version >= fill.version;
            fill.is_complete() && self.fills.find_for_port(port).is_some_and(is_newer)
        };
        let publisher = (fill.publisher.and_then(|id| self.find_port(id))).filter(|index| {
            let port = &self.ports[*index];
            matches!(port.sync_state, PortSyncState::Ahead(_))
                && port.report.digest != self.head.digest
        });
        let is_needed = fill.requester.is_some()
            || publisher.is_some()
            || (self.ports.iter()).any(|port| fill.is_useful_to(port) && !is_replaced(port));
        if fill.stage == Stage::Unassigned
            && is_needed
            && (fill.failure_cost >= max_cost || !self.assign_fill(fill, host))
        {
            fill.stage = Stage::Failed(FillOutcome::Refused);
        }
        if let (Some(index), Stage::Complete | Stage::Failed(_)) = (publisher, fill.stage) {
            self.finish_publication(fill, index, host);
            return false;
        }
        match (fill.stage, &fill.requester) {
            (Stage::Failed(outcome), Some(Requester { peer, id, .. })) => {
                let message = FillMessage::End { id: *id, outcome };
                self.send_fill_message(*peer, Priority::Control, message, host);
                false
            }
            (Stage::Failed(FillOutcome::TooLarge), None) => {
                let size_classes = &mut self.fills.size_classes;
                size_classes.retain(|(base, _)| *base != fill.base);
                size_classes.push((fill.base, fill.size_class.get_next(self.ports.len())));
                false
            }
            (Stage::Failed(_), None) => {
                host.schedule_evaluation(now + host.get_config().stall_timeout);
                tracing::debug!(id = fill.id, fill.failure_cost, ?fill.failed_sources, "a fill failed");
                for port in (self.ports.iter_mut()).filter(|port| fill.is_useful_to(port)) {
                    port.fill_position = None;
                    if port.version.is_some() || fill.is_postponed {
                    } else if host.is_congested() && !port.is_urgent() && !fill.is_urgent {
                        // A second fill is cheaper than a circuit for each port.
                        port.fill_count = port.fill_count.saturating_add(1);
                    } else {
                        port.start_repair(now, "its fill failed");
                    }
                }
                false
            }
            (stage, Some(requester)) => {
                if (stage == Stage::Complete || requester.sent_count < fill.chunks.len())
                    && let Some(link) = find_link(requester.peer, host)
                {
                    host.request_turn(link, fill.get_class());
                }
                true
            }
            // Ports that come and go share an arriving fill, instead of each starting another.
            (stage, None) => is_needed || matches!(stage, Stage::Arriving(_)),
        }
    }

    /// Leaves `fill` unassigned if its summary or its next chunk is overdue.
    fn detect_stall(&mut self, fill: &mut Fill, host: &mut impl Host) {
        let config = *host.get_config();
        let (peer, index) = match fill.stage {
            Stage::Describing { port, .. } | Stage::Arriving(Some(port)) => {
                (Some(port), self.find_port(port))
            }
            Stage::Arriving(None) => (None, None),
            _ => return,
        };
        let port = index.map(|index| &self.ports[index]);
        let link = peer.or_else(|| find_link(None, host).map(PortId::Link));
        let activity = link.map(|id| host.get_activity(id)).unwrap_or_default();
        let mut is_overdue = false;
        let is_stalled = match (fill.stage, port) {
            (Stage::Describing { .. }, Some(port)) => {
                // Only another port with this base can lose by the wait.
                let has_other = self.iter_describers(fill).any(|other| other.id != port.id);
                port.has_summary_timed_out(fill.changed_at, host)
                    && (has_other || host.has_passed(fill.changed_at + config.retry_interval))
            }
            (_, Some(port)) if port.kind != PortKind::Backhaul => {
                // A large chunk crosses each hop whole, and a small channel has few other sources.
                let is_extended = fill.is_urgent
                    && self.ports.len() <= MAX_SMALL_PORT_COUNT
                    && !host.is_congested();
                let mut timeout = config.stall_timeout * (1 + u32::from(is_extended))
                    + 2 * activity.round_trip_time;
                let mut uploaded_at = activity.uploaded_at;
                // A source sends an urgent fill before its others.
                if host.is_inbound_busy() && !fill.is_urgent {
                    (timeout, uploaded_at) = (timeout.max(BUSY_TIMEOUT), activity.active_at);
                }
                // Its own progress extends a fill for longer than that of other channels does.
                let transfer_time =
                    Duration::from_secs(fill.byte_count as u64 / MIN_BYTES_PER_SECOND);
                let extension =
                    config.max_stall_extension + transfer_time.min(config.retry_interval);
                // A circuit would join the same two ports.
                let is_only_path = self.ports.len() == 2
                    && host.get_declaration() == Declaration::None
                    && !self.ports.iter().any(Port::is_forwarder);
                // The fill may wait at its only source for the others that this node has requested.
                // One member can open that many fills, so it must not keep the others from each other.
                let is_queued = host.is_inbound_busy()
                    && (host.is_congested() || !self.may_others_differ(port.id, host))
                    && self.select_source(fill, host).is_none();
                let bypass_at = (fill.bypassed_at.map(|time| time + config.retry_interval))
                    .unwrap_or(fill.changed_at + timeout + config.max_stall_extension);
                is_overdue = is_queued && host.can_forward() && host.has_passed(bypass_at);
                let since = match (is_queued, is_only_path) {
                    (true, _) => fill.active_at.max(uploaded_at),
                    (_, true) => fill.active_at,
                    _ => fill.changed_at,
                };
                let deadline =
                    (fill.active_at.max(uploaded_at) + timeout).min(since + timeout + extension);
                host.has_passed(deadline)
            }
            // Another relay answers eventually, and its link may be busy with other fills.
            _ => host.has_passed(fill.active_at.max(activity.active_at) + config.answer_timeout),
        };
        // A lost segment looks like silence too, so the last source gets its whole timeout.
        let is_replaceable = port.is_some_and(|port| port.is_silent)
            && matches!(fill.stage, Stage::Arriving(_))
            && !host.is_inbound_busy()
            && self.select_source(fill, host).is_some();
        if !is_stalled && !is_replaceable {
            if let Some(source) = peer.filter(|_| is_overdue) {
                fill.bypassed_at = Some(host.get_time());
                let targets = (self.ports.iter()).filter(|port| fill.is_useful_to(port));
                self.bypass_source(source, targets.map(|port| port.id).collect(), host);
            }
            return;
        }
        if let Stage::Arriving(source) = fill.stage {
            self.send_fill_message(
                source,
                Priority::Control,
                FillMessage::Cancel { id: fill.id },
                host,
            );
        }
        tracing::debug!(?peer, id = fill.id, ?fill.stage, is_stalled, "replacing the source of a fill");
        fill.fail_source(peer, if is_stalled { STALL_COST } else { 0 });
        if let Some(index) = index.filter(|_| is_stalled) {
            self.ports[index].has_stalled = true;
            self.stalls.record_stall(host);
        }
    }

    /// Whether a subscriber other than those behind `source` may have something that another lacks.
    fn may_others_differ(&self, source: PortId, host: &impl Host) -> bool {
        let others = self.ports.iter().filter(|port| port.id != source);
        let mut digests = others.map(|port| port.report.digest);
        let first_digest = digests.next();
        host.get_declaration() != Declaration::None
            || digests.any(|digest| Some(digest) != first_digest)
    }

    /// Iterates over the ports that can send the summary of `fill`, and have not failed to.
    fn iter_describers(&self, fill: &Fill) -> impl Iterator<Item = &Port> {
        self.ports.iter().filter(|port| {
            (fill.is_useful_to(port) || fill.publisher.is_some() && self.can_describe_head(port))
                && !fill.failed_sources.contains(&Some(port.id))
        })
    }

    /// Requests the summary or the chunks of `fill`, and returns whether anybody is left to ask.
    fn assign_fill(&mut self, fill: &mut Fill, host: &mut impl Host) -> bool {
        let now = host.get_time();
        if fill.summary.is_empty() {
            let seed = host.get_rng().random();
            let ports = self.iter_describers(fill);
            let Some(port) = ports.min_by_key(|port| port.rank_describer(seed)) else {
                return false;
            };
            tracing::trace!(port = ?port.id, id = fill.id, ?fill.publisher, "requesting a summary");
            port.request_summary(fill.is_retry, host);
            port.has_summary_timed_out(now, host);
            let (port, is_backhaul) = (port.id, port.kind == PortKind::Backhaul);
            fill.set_stage(now, Stage::Describing { port, is_backhaul });
            return true;
        }
        let source = match self.select_source(fill, host) {
            Some(None) if host.get_declaration() == Declaration::Pending => return true,
            Some(Some(_)) | None if fill.needs_parent && fill.has_port_answer => {
                fill.stage = Stage::Complete;
                return true;
            }
            Some(source) => source,
            // The ports may be silent for a moment.
            None => {
                return fill.requester.is_none()
                    && fill.failed_sources.is_empty()
                    && !host.has_passed(fill.changed_at + host.get_config().stall_timeout);
            }
        };
        if let Some(index) = source.and_then(|id| self.find_port(id)) {
            fill.version = self.ports[index].acknowledged_version.unwrap_or_default();
        } else if !fill.has_port_answer {
            fill.version = self.log.get_floor();
        }
        tracing::trace!(?source, id = fill.id, ?fill.base, "requesting a fill");
        let message = FillMessage::Request {
            id: fill.id,
            format: fill.format,
            is_urgent: fill.is_urgent,
            max_bytes: fill.max_bytes,
            summary: &fill.summary,
        };
        self.send_fill_message(source, Priority::Control, message, host);
        // The last chunks may be some of the fragments of one batch.
        let last_labels = fill.chunks.last().map(HeldChunk::get_labels);
        let labels = fill.chunks.iter().map(HeldChunk::get_labels);
        fill.earlier_labels = LabelSet::default();
        (fill.earlier_labels).insert_labels(
            labels
                .filter(|labels| Some(*labels) != last_labels)
                .flatten(),
        );
        fill.set_stage(now, Stage::Arriving(source));
        host.schedule_evaluation(now + host.get_config().stall_timeout);
        true
    }

    /// Returns the best source of `fill` that has not failed.
    fn select_source(&self, fill: &Fill, host: &mut impl Host) -> Option<Peer> {
        let is_allowed = |peer: Peer| {
            !fill.failed_sources.contains(&peer)
                && fill.stage != Stage::Arriving(peer)
                && (fill.publisher.is_none() || fill.publisher == peer)
                && (fill.requester.as_ref()).is_none_or(|requester| requester.peer != peer)
        };
        let has_parent = host.has_backhaul_parent() && is_allowed(None);
        if fill.needs_parent && has_parent {
            return Some(None);
        }
        let is_local = |port: &Port| port.id == PortId::Local && fill.is_useful_to(port);
        let can_forward = host.can_forward() || self.ports.iter().any(is_local);
        let sources = self.ports.iter().filter(|port| {
            port.is_reliable()
                && port.acknowledged_version.is_some()
                && is_allowed(Some(port.id))
                && (can_forward || port.id == PortId::Local)
        });
        let (has_stalls, seed) = (self.stalls.are_frequent(host), host.get_rng().random());
        let source = sources.min_by_key(|port| {
            (
                port.has_stalled,
                has_stalls && !host.get_activity(port.id).has_sent_burst,
                Reverse(port.acknowledged_version),
                port.report.digest != self.head.digest,
                port.id != PortId::Local,
                port.kind,
                port.shuffle(seed),
            )
        });
        source
            .map(|port| Some(port.id))
            .or(has_parent.then_some(None))
    }

    /// Uses a turn of `link` for the fills that the neighbour on it has requested.
    pub(super) fn send_requested_fills(
        &mut self,
        link: LinkId,
        class: Class,
        host: &mut impl Host,
    ) {
        let mut sent_bytes = 0;
        for index in (0..self.fills.fills.len()).rev() {
            let fill = &self.fills.fills[index];
            let Some(&Requester {
                peer,
                id,
                mut sent_count,
            }) = (fill.requester.as_ref()).filter(|from| {
                fill.get_class() == class && find_link(from.peer, host) == Some(link)
            })
            else {
                continue;
            };
            let mut outcome = None;
            while let Some(held) = fill.chunks.get(sent_count) {
                if sent_bytes >= TURN_BYTES {
                    host.request_turn(link, class);
                    break;
                }
                let chunk = held.as_chunk();
                if !admit_update(held.source, peer, chunk.sealed, host) {
                    outcome = Some(FillOutcome::Refused);
                    break;
                }
                self.send_fill_message(
                    peer,
                    class.get_priority(),
                    FillMessage::Chunk { id, chunk },
                    host,
                );
                (sent_count, sent_bytes) = (sent_count + 1, sent_bytes + chunk.count_bytes());
            }
            if fill.is_complete() && sent_count == fill.chunks.len() {
                outcome = Some(match fill.is_base_ahead {
                    true => FillOutcome::RequesterAhead,
                    false => FillOutcome::Complete,
                });
            }
            if let Some(outcome) = outcome {
                self.send_fill_message(
                    peer,
                    class.get_priority(),
                    FillMessage::End { id, outcome },
                    host,
                );
                self.fills.fills.remove(index);
            } else if let Some(requester) = &mut self.fills.fills[index].requester {
                requester.sent_count = sent_count;
            }
        }
    }
}

fn find_link(peer: Peer, host: &impl Host) -> Option<LinkId> {
    match (peer, host.get_declaration()) {
        (Some(port), _) => port.as_link(),
        (None, Declaration::Declared(link)) => Some(link),
        (None, _) => None,
    }
}
