//! Deltas: what one subscriber exports for all ports that share a base.

use std::cmp::Reverse;
use std::time::Duration;

use rand::RngExt;
use shardfeed_core::Instant;

use super::log::Version;
use super::message::{
    ChildMessage, ChunkId, DeltaFormat, DeltaRequest, Demand, Digest, ParentMessage,
};
use super::port::{Port, PortId, PortKind};
use super::repair::{MAX_SMALL_PORT_COUNT, ROUND_INTERVAL};
use super::{Channel, Host};
use crate::Priority;
use crate::router::limits::{MAX_DELTA_BYTES, MAX_DELTAS_PER_CHANNEL};

/// After this many failures, only a port that has reported the same base is asked for a delta.
const MAX_GUESS_COUNT: u8 = 3;
/// After this many, all ports with that base are repaired.
const MAX_FAILURE_COUNT: u8 = 6;
/// The memory of a part beside its bytes, which also bounds the number of parts.
const PART_OVERHEAD_BYTES: usize = 64;
/// A delta saves about the bytes of the updates that it replaces, divided by this.
const MERGED_SAVING_DIVISOR: usize = 6;
/// A delta that arrives at this rate does not stall for a further `retry_interval`.
const MIN_BYTES_PER_SECOND: u64 = 4096;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Progress {
    Arriving,
    Complete,
    /// The source does not know the base, or the delta is too large.
    Refused,
    Failed,
}

pub(super) struct Delta {
    pub(super) request: DeltaRequest,
    pub(super) source: PortId,
    /// The version that the source had acknowledged when it was asked.
    pub(super) version: Version,
    pub(super) parts: Vec<Box<[u8]>>,
    pub(super) progress: Progress,
    /// The id of the parent's request, and the index of the next part for it.
    pub(super) parent_position: Option<(u8, usize)>,
    /// How many sources have been asked for the parent's request.
    attempt_count: u8,
    /// Whether it replaces updates that are also in the log.
    is_merged: bool,
    byte_count: usize,
    requested_at: Instant,
    active_at: Instant,
}

impl Delta {
    /// Whether the delta would bring `port` to a later version without repeating what it holds.
    pub(super) fn is_useful_to(&self, port: &Port) -> bool {
        match port.delta_position {
            Some((id, _)) => id == self.request.id,
            None => {
                port.report.base == self.request.base
                    && port.report.format >= self.request.format
                    && port.is_reliable()
                    && port.version < Some(self.version)
                    && (port.version.is_none() || port.is_at_base)
                    && !self.repeats_held_chunks(port)
            }
        }
    }

    fn repeats_held_chunks(&self, port: &Port) -> bool {
        (self.is_merged || port.version.is_some())
            && MERGED_SAVING_DIVISOR * port.held_bytes as usize > self.byte_count
            && !(self.parts.first())
                .is_some_and(|part| port.holds_chunk(ChunkId::from_sealed(part)))
    }

    pub(super) fn count_bytes(&self) -> usize {
        self.byte_count
    }
}

#[derive(Default)]
pub(super) struct Deltas {
    deltas: Vec<Delta>,
    next_id: u8,
    /// The head's version at the last request for merged updates.
    merged_version: Version,
}

impl Deltas {
    pub(super) fn count_bytes(&self) -> usize {
        self.deltas.iter().map(Delta::count_bytes).sum()
    }

    pub(super) fn iter_parts(&self) -> impl Iterator<Item = &Box<[u8]>> {
        self.deltas.iter().flat_map(|delta| &delta.parts)
    }

    pub(super) fn get_oldest_version(&self) -> Option<Version> {
        self.deltas.iter().map(|delta| delta.version).min()
    }

    /// Returns the delta to send to `port`. A port that follows the log does not wait for one.
    pub(super) fn find_for_port(&self, port: &Port) -> Option<&Delta> {
        self.deltas.iter().rev().find(|delta| {
            delta.is_useful_to(port)
                && (delta.progress == Progress::Complete
                    || delta.progress == Progress::Arriving && port.version.is_none())
        })
    }

    pub(super) fn iter_requested_by_parent(&mut self) -> impl Iterator<Item = &mut Delta> {
        (self.deltas.iter_mut()).filter(|delta| delta.parent_position.is_some())
    }

    pub(super) fn add_part(&mut self, now: Instant, source: PortId, id: u8, sealed: &[u8]) {
        if let Some(delta) = self.find_arriving(source, id) {
            delta.byte_count += sealed.len() + PART_OVERHEAD_BYTES;
            delta.parts.push(sealed.into());
            delta.active_at = now;
            if delta.byte_count > 2 * MAX_DELTA_BYTES {
                delta.progress = Progress::Failed;
            }
        }
    }

    pub(super) fn end_delta(&mut self, source: PortId, id: u8, is_complete: bool) {
        if let Some(delta) = self.find_arriving(source, id) {
            delta.progress = if is_complete {
                Progress::Complete
            } else {
                Progress::Refused
            };
        }
    }

    pub(super) fn fail_source(&mut self, source: PortId) {
        for delta in &mut self.deltas {
            if delta.source == source && delta.progress == Progress::Arriving {
                delta.progress = Progress::Failed;
            }
        }
    }

    pub(super) fn fail_all(&mut self) {
        for delta in &mut self.deltas {
            (delta.progress, delta.parts, delta.byte_count) = (Progress::Failed, Vec::new(), 0);
        }
    }

    fn find_arriving(&mut self, source: PortId, id: u8) -> Option<&mut Delta> {
        self.deltas.iter_mut().find(|delta| {
            (delta.source, delta.request.id, delta.progress) == (source, id, Progress::Arriving)
        })
    }
}

impl Channel {
    pub(super) fn update_deltas(&mut self, host: &mut impl Host) {
        self.remove_ended_deltas(host);
        let now = host.get_time();
        let mut awaited_bases = Vec::new();
        let is_head_outdated = host.is_relay() && self.is_head_outdated(host.get_declaration());
        self.is_head_awaited = false;
        let has_stalls = self.stalls.are_frequent(host);
        let is_backlog_passing = self.get_hold_deadline(host).is_some();
        for index in 0..self.ports.len() {
            let port = &self.ports[index];
            if port.version.is_some()
                || !port.is_reliable()
                || self.deltas.find_for_port(port).is_some()
            {
                continue;
            }
            let (base, is_urgent) = (port.report.base, port.is_urgent());
            let is_possible = port.report.format != DeltaFormat::Unsupported
                && port.delta_failure_count
                    < if is_urgent || has_stalls {
                        1
                    } else {
                        MAX_FAILURE_COUNT
                    }
                && self.deltas.deltas.len() < MAX_DELTAS_PER_CHANNEL;
            if !is_possible {
                self.ports[index].start_repair(now, "no delta is possible");
                continue;
            }
            if port.report.demand == Demand::Deferred {
                continue;
            }
            if is_backlog_passing && !is_urgent {
                self.ports[index].start_repair(now, "a delta would repeat the passing backlog");
                continue;
            }
            let (format, target) = (port.report.format, Some(port.id));
            let failure_count = port.delta_failure_count;
            let is_first = !awaited_bases.contains(&base);
            if is_urgent || is_first && host.has_delta_capacity() {
                let may_guess = failure_count < MAX_GUESS_COUNT;
                if let Some(source) = self.select_source(base, may_guess, target, host) {
                    self.request_delta(source, base, format, is_urgent, host);
                    continue;
                }
                let is_refused = failure_count > 0
                    || self
                        .ports
                        .iter()
                        .any(|port| port.refused_base == Some(base));
                if is_refused && is_head_outdated {
                    // A partner with an old state would have nothing to give.
                    self.is_head_awaited = true;
                } else if is_refused && !self.is_base_in_repair(base) {
                    // After its repair, this port can export the delta that others could not.
                    self.ports[index].start_repair(now, "no source knows its base");
                    continue;
                }
            }
            // The first port with a base is repaired early enough to supply the others.
            let is_next = is_first && !self.is_base_in_repair(base);
            let timeout = host.divide_stall_extension(2) * (2 - u32::from(is_next));
            awaited_bases.extend(is_first.then_some(base));
            host.schedule_evaluation(now + ROUND_INTERVAL);
            if has_stalls || host.has_passed(self.ports[index].counted_at + timeout) {
                let cause = match host.has_delta_capacity() {
                    true => "no delta could be requested",
                    false => "no memory for a delta",
                };
                self.ports[index].start_repair(now, cause);
            }
        }
        self.request_merged_delta(host);
    }

    fn is_base_in_repair(&self, base: Digest) -> bool {
        (self.ports.iter())
            .any(|port| port.first_base == base && port.is_in_first_round() && !port.is_silent)
    }

    /// Removes the deltas that have failed, or that nobody needs.
    fn remove_ended_deltas(&mut self, host: &mut impl Host) {
        let (now, config) = (host.get_time(), *host.get_config());
        let mut failed_requests = Vec::new();
        // The newest come first, because they replace older ones from the same base.
        for mut delta in std::mem::take(&mut self.deltas.deltas).into_iter().rev() {
            let is_expired = delta.progress == Progress::Arriving
                && host.has_passed(delta.active_at + config.answer_timeout)
                || delta.version < self.log.get_floor() && delta.parent_position.is_none();
            let source = self.find_port(delta.source);
            let was_arriving = delta.progress == Progress::Arriving;
            if delta.progress == Progress::Arriving
                && let Some(source) =
                    source.filter(|source| self.ports[*source].kind != PortKind::Backhaul)
            {
                let activity = host.get_activity(delta.source);
                // A history has parts of 64 KiB, which each hop receives whole. A failed delta keeps
                // arriving ahead of its repair, and a small channel has few other paths for that.
                let is_extended = delta.request.is_urgent
                    && self.ports.len() <= MAX_SMALL_PORT_COUNT
                    && !host.is_congested();
                let timeout = config.stall_timeout * (1 + u32::from(is_extended))
                    + 2 * activity.round_trip_time;
                // Its own progress extends a delta for longer than that of other channels does.
                let transfer_time =
                    Duration::from_secs(delta.byte_count as u64 / MIN_BYTES_PER_SECOND);
                let extension =
                    config.max_stall_extension + transfer_time.min(config.retry_interval);
                let deadline = (delta.active_at.max(activity.uploaded_at) + timeout)
                    .min(delta.requested_at + timeout + extension);
                if host.has_passed(deadline) {
                    delta.progress = Progress::Failed;
                    self.stalls.record_stall(host);
                    self.ports[source].start_repair(now, "its delta stalled");
                } else if self.ports[source].is_silent
                    && (delta.parent_position.is_none()
                        || (self.select_source(delta.request.base, true, None, host)).is_some())
                {
                    // A lost segment looks like silence too, and the parent answers a refusal with a repair.
                    delta.progress = Progress::Failed;
                }
            }
            let is_failed = matches!(delta.progress, Progress::Refused | Progress::Failed);
            if !is_expired && !is_failed {
                let is_replaced = |port: &Port| {
                    port.delta_position.is_none() && self.deltas.find_for_port(port).is_some()
                };
                // Ports that come and go share an arriving delta, instead of each starting another.
                if delta.progress == Progress::Arriving
                    || delta.parent_position.is_some()
                    || self
                        .ports
                        .iter()
                        .any(|port| delta.is_useful_to(port) && !is_replaced(port))
                {
                    self.deltas.deltas.insert(0, delta);
                }
                continue;
            }
            if was_arriving {
                self.cancel_delta(&delta, host);
            }
            failed_requests.extend(delta.parent_position.map(|(id, part_index)| {
                let is_retryable =
                    is_failed && part_index == 0 && now < delta.requested_at + config.stall_timeout;
                let attempt_count = if is_retryable {
                    delta.attempt_count
                } else {
                    MAX_GUESS_COUNT
                };
                (
                    DeltaRequest {
                        id,
                        ..delta.request
                    },
                    attempt_count,
                )
            }));
            let mut failure_count = u8::from(is_failed);
            if let Some(source) = source.map(|index| &mut self.ports[index]) {
                if delta.progress == Progress::Refused {
                    source.refused_base = Some(delta.request.base);
                }
                // A stall has cost seconds, and a source with the same base has no reason to refuse but the size.
                if now >= delta.requested_at + config.stall_timeout
                    || delta.progress == Progress::Refused
                        && source.first_base == delta.request.base
                        && !source.is_forwarder()
                {
                    failure_count *= MAX_GUESS_COUNT;
                } else if source.is_silent {
                    failure_count = 0;
                }
            }
            // The head has moved during the transfer. It may do so again during the next, which is longer.
            let is_too_slow = delta.progress == Progress::Arriving
                && !host.is_congested()
                && now >= delta.requested_at + config.divergence_timeout;
            for port in self
                .ports
                .iter_mut()
                .filter(|port| delta.is_useful_to(port))
            {
                // Another delta would repeat the parts that have been sent.
                let is_partial = port.delta_position.take().is_some();
                if port.version.is_none() {
                    if !is_failed {
                        port.counted_at = now;
                    }
                    port.delta_failure_count =
                        port.delta_failure_count.saturating_add(failure_count);
                    if is_partial || is_too_slow {
                        port.start_repair(now, "its delta failed");
                    }
                }
            }
        }
        for (request, attempt_count) in failed_requests {
            self.handle_delta_request(request, attempt_count, host);
        }
    }

    /// Replaces many small updates, which each have a seal, with one packed delta.
    fn request_merged_delta(&mut self, host: &mut impl Host) {
        let threshold = host.get_config().merge_threshold;
        // Each delta is uploaded whole, so the intervals between them grow.
        let merged_count = (self.deltas.merged_version).saturating_sub(self.log.get_floor());
        let limit = (self.head.version).checked_sub((threshold as Version).max(merged_count / 4));
        let Some(limit) = limit.filter(|limit| *limit >= self.deltas.merged_version) else {
            return;
        };
        let waiting = self.ports.iter().filter(|port| {
            let delta_version = self.deltas.find_for_port(port).map(|delta| delta.version);
            delta_version
                .or(port.version)
                .is_some_and(|version| version <= limit)
                && (port.is_at_base || port.version.is_none())
                && port.is_reliable()
                && port.report.format == DeltaFormat::Packed
        });
        let Some(base) = waiting
            .clone()
            .min_by_key(|port| port.version)
            .map(|port| port.report.base)
        else {
            return;
        };
        if waiting.filter(|port| port.report.base == base).count() >= threshold
            && self.deltas.deltas.len() < MAX_DELTAS_PER_CHANNEL
            && host.has_delta_capacity()
        {
            self.deltas.merged_version = self.head.version;
            if let Some(source) = self.select_source(base, true, None, host) {
                self.request_delta(source, base, DeltaFormat::Packed, false, host)
                    .is_merged = true;
            }
        }
    }

    /// Stops the source of `delta`, whose further parts would delay the transfer that replaces it.
    fn cancel_delta(&self, delta: &Delta, host: &mut impl Host) {
        if let Some(alias) = self.get_alias(delta.source) {
            let message = ParentMessage::DeltaCancel(delta.request.id);
            host.send_to_port(delta.source, alias, Priority::Control, message);
        }
    }

    pub(super) fn handle_delta_cancel(&mut self, id: u8, host: &mut impl Host) {
        let is_cancelled = |delta: &Delta| {
            delta
                .parent_position
                .is_some_and(|(parent_id, _)| parent_id == id)
        };
        if let Some(index) = self.deltas.deltas.iter().position(is_cancelled) {
            let delta = &mut self.deltas.deltas[index];
            delta.parent_position = None;
            if delta.progress == Progress::Arriving
                && !self.ports.iter().any(|port| delta.is_useful_to(port))
            {
                let delta = self.deltas.deltas.remove(index);
                self.cancel_delta(&delta, host);
            }
        }
    }

    /// Passes the parent's `request` on to a source, after `attempt_count` others have failed.
    pub(super) fn handle_delta_request(
        &mut self,
        request: DeltaRequest,
        attempt_count: u8,
        host: &mut impl Host,
    ) {
        let DeltaRequest {
            id,
            base,
            format,
            is_urgent,
        } = request;
        if attempt_count < MAX_GUESS_COUNT
            && self.deltas.deltas.len() < MAX_DELTAS_PER_CHANNEL
            && (is_urgent || host.has_delta_capacity())
            && let Some(source) = self.select_source(base, true, None, host)
        {
            let delta = self.request_delta(source, base, format, is_urgent, host);
            (delta.parent_position, delta.attempt_count) = (Some((id, 0)), attempt_count + 1);
        } else {
            let is_complete = false;
            host.send_to_parent(
                Priority::Control,
                ChildMessage::DeltaEnd { id, is_complete },
            );
        }
    }

    /// Returns the index of the best source for the delta from `base`. Without `may_guess`, it must have
    /// reported that base.
    fn select_source(
        &self,
        base: Digest,
        may_guess: bool,
        target: Option<PortId>,
        host: &mut impl Host,
    ) -> Option<usize> {
        let (now, seed) = (host.get_time(), host.get_rng().random::<u64>());
        let can_forward = target == Some(PortId::Local) || host.can_forward();
        let sources = self.ports.iter().enumerate().filter(|(_, port)| {
            port.is_reliable()
                && port.acknowledged_version.is_some()
                && port.refused_base != Some(base)
                && (may_guess || port.first_base == base)
                && (can_forward || port.id == PortId::Local)
        });
        let has_stalls = self.stalls.are_frequent(host);
        let source = sources.min_by_key(|(_, port)| {
            (
                has_stalls && !host.get_activity(port.id).has_sent_burst,
                Reverse(port.acknowledged_version),
                port.report.digest != self.head.digest,
                port.first_base != base,
                port.id != PortId::Local,
                port.kind,
                // A subscriber that has been in step for longer is likelier to have had the base.
                Reverse((now - port.lagged_at).as_secs().checked_ilog2()),
                port.shuffle(seed),
            )
        });
        source.map(|(index, _)| index)
    }

    fn request_delta(
        &mut self,
        source_index: usize,
        base: Digest,
        format: DeltaFormat,
        is_urgent: bool,
        host: &mut impl Host,
    ) -> &mut Delta {
        let (now, source) = (host.get_time(), &self.ports[source_index]);
        let id = loop {
            self.deltas.next_id = self.deltas.next_id.wrapping_add(1);
            if (self.deltas.deltas.iter()).all(|delta| delta.request.id != self.deltas.next_id) {
                break self.deltas.next_id;
            }
        };
        let request = DeltaRequest {
            id,
            base,
            format,
            is_urgent,
        };
        tracing::trace!(source = ?source.id, ?request, "requesting a delta");
        host.send_to_port(
            source.id,
            source.alias,
            Priority::Control,
            ParentMessage::DeltaRequest(request),
        );
        host.schedule_evaluation(now + host.get_config().stall_timeout);
        self.deltas.deltas.push_mut(Delta {
            request,
            source: source.id,
            version: source.acknowledged_version.unwrap_or_default(),
            parts: Vec::new(),
            progress: Progress::Arriving,
            parent_position: None,
            attempt_count: 0,
            is_merged: false,
            byte_count: 0,
            requested_at: now,
            active_at: now,
        })
    }
}
