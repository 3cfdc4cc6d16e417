//! Deltas: what one subscriber exports for all ports that share a base.

use std::cmp::Reverse;

use rand::RngExt;
use shardfeed_core::Instant;

use super::log::Version;
use super::message::{ChildMessage, DeltaFormat, DeltaRequest, Demand, Digest, ParentMessage};
use super::port::{Port, PortId, PortKind};
use super::{Channel, Host};
use crate::Priority;
use crate::router::limits::{MAX_DELTA_BYTES, MAX_DELTAS_PER_CHANNEL};

/// The memory of a part beside its bytes, which also bounds the number of parts.
const PART_OVERHEAD_BYTES: usize = 64;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Progress {
    Arriving,
    Complete,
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
            }
        }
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
                Progress::Failed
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
        let mut refused_bases = Vec::new();
        for index in 0..self.ports.len() {
            let port = &self.ports[index];
            let base = port.report.base;
            if port.version.is_some()
                || !port.is_reliable()
                || self.deltas.find_for_port(port).is_some()
            {
                continue;
            }
            let is_possible = port.report.format != DeltaFormat::Unsupported
                && port.delta_failure_count < 2 - u8::from(port.is_urgent())
                && self.deltas.deltas.len() < MAX_DELTAS_PER_CHANNEL;
            if !is_possible {
                self.ports[index].start_repair(host.get_time(), "no delta is possible");
                continue;
            }
            if port.report.demand == Demand::Deferred {
                continue;
            }
            // After its repair, a port with the same base can export the delta that others could not.
            let awaits_source = refused_bases.contains(&base)
                || port.delta_failure_count > 0
                    && (self.ports.iter())
                        .any(|other| other.first_base == base && other.is_in_first_round());
            let is_requested = !awaits_source
                && (port.is_urgent() || host.has_delta_capacity())
                && self.request_delta(
                    port.report.base,
                    port.report.format,
                    port.is_urgent(),
                    Some(port.id),
                    host,
                );
            if !is_requested {
                refused_bases.push(base);
                let config = host.get_config();
                let (deadline, recheck_interval) = (
                    self.ports[index].counted_at + config.max_stall_extension,
                    config.divergence_timeout,
                );
                host.schedule_evaluation(host.get_time() + recheck_interval);
                if host.has_passed(deadline) {
                    self.ports[index].start_repair(host.get_time(), "no delta could be requested");
                }
            }
        }
        if !self.is_gathering(host) {
            self.request_merged_delta(host);
        }
    }

    /// Removes the deltas that have failed or expired, or that nobody needs.
    fn remove_ended_deltas(&mut self, host: &mut impl Host) {
        let (now, config) = (host.get_time(), *host.get_config());
        // The newest come first, because they replace older ones from the same base.
        for mut delta in std::mem::take(&mut self.deltas.deltas).into_iter().rev() {
            let is_expired = host.has_passed(delta.requested_at + config.hold_timeout)
                || delta.version < self.log.get_floor() && delta.parent_position.is_none();
            let source = self.find_port(delta.source);
            if delta.progress == Progress::Arriving
                && let Some(source) =
                    source.filter(|source| self.ports[*source].kind != PortKind::Backhaul)
            {
                let activity = host.get_activity(delta.source);
                let timeout = config.stall_timeout + 2 * activity.round_trip_time;
                let deadline = (delta.active_at.max(activity.active_at) + timeout)
                    .min(delta.requested_at + timeout + config.max_stall_extension);
                if host.has_passed(deadline) {
                    delta.progress = Progress::Failed;
                    self.ports[source].start_repair(now, "its delta stalled");
                }
            }
            let is_failed = delta.progress == Progress::Failed;
            if !is_expired && !is_failed {
                let is_replaced = |port: &Port| {
                    port.delta_position.is_none() && self.deltas.find_for_port(port).is_some()
                };
                if delta.parent_position.is_some()
                    || self
                        .ports
                        .iter()
                        .any(|port| delta.is_useful_to(port) && !is_replaced(port))
                {
                    self.deltas.deltas.insert(0, delta);
                }
                continue;
            }
            if let Some((id, _)) = delta.parent_position {
                let is_complete = false;
                host.send_to_parent(
                    Priority::Control,
                    ChildMessage::DeltaEnd { id, is_complete },
                );
            }
            let mut has_repair = false;
            for port in self
                .ports
                .iter_mut()
                .filter(|port| delta.is_useful_to(port))
            {
                // Another delta would repeat the parts that have been sent.
                let is_partial = port.delta_position.take().is_some();
                if port.version.is_none() {
                    port.counted_at = now;
                    port.delta_failure_count += u8::from(is_failed);
                    if is_partial || is_failed && !has_repair {
                        port.start_repair(now, "its delta failed");
                        has_repair = true;
                    }
                }
            }
        }
    }

    /// Replaces many small updates, which each have a seal, with one packed delta.
    fn request_merged_delta(&mut self, host: &mut impl Host) {
        let threshold = host.get_config().merge_threshold;
        let limit = self.head.version.checked_sub(threshold as Version);
        let Some(limit) = limit.filter(|limit| *limit >= self.deltas.merged_version) else {
            return;
        };
        let mut waiting = self.ports.iter().filter(|port| {
            let delta_version = self.deltas.find_for_port(port).map(|delta| delta.version);
            delta_version
                .or(port.version)
                .is_some_and(|version| version <= limit)
                && (port.is_at_base || port.version.is_none())
                && port.is_reliable()
                && port.report.format == DeltaFormat::Packed
        });
        let Some(base) = waiting.next().map(|port| port.report.base) else {
            return;
        };
        if waiting.filter(|port| port.report.base == base).count() + 1 >= threshold
            && self.deltas.deltas.len() < MAX_DELTAS_PER_CHANNEL
            && host.has_delta_capacity()
        {
            self.deltas.merged_version = self.head.version;
            self.request_delta(base, DeltaFormat::Packed, false, None, host);
        }
    }

    pub(super) fn handle_delta_request(&mut self, request: DeltaRequest, host: &mut impl Host) {
        let DeltaRequest {
            id,
            base,
            format,
            is_urgent,
        } = request;
        if self.deltas.deltas.len() < MAX_DELTAS_PER_CHANNEL
            && (is_urgent || host.has_delta_capacity())
            && self.request_delta(base, format, is_urgent, None, host)
            && let Some(delta) = self.deltas.deltas.last_mut()
        {
            delta.parent_position = Some((id, 0));
        } else {
            let is_complete = false;
            host.send_to_parent(
                Priority::Control,
                ChildMessage::DeltaEnd { id, is_complete },
            );
        }
    }

    /// Asks the best source for the delta from `base`, and returns whether there is one.
    fn request_delta(
        &mut self,
        base: Digest,
        format: DeltaFormat,
        is_urgent: bool,
        target: Option<PortId>,
        host: &mut impl Host,
    ) -> bool {
        let (now, seed) = (host.get_time(), host.get_rng().random::<u64>());
        let can_forward = target == Some(PortId::Local) || host.can_forward();
        let sources = self.ports.iter().filter(|port| {
            port.is_reliable()
                && port.acknowledged_version.is_some()
                && (can_forward || port.id == PortId::Local)
        });
        let newest = sources
            .clone()
            .filter_map(|port| port.acknowledged_version)
            .max();
        let source =
            (sources.filter(|port| port.acknowledged_version == newest)).min_by_key(|port| {
                // A subscriber that was online for longer is likelier to have had the base.
                let online_seconds = (now - host.get_activity(port.id).connected_at).as_secs();
                (
                    port.report.digest != self.head.digest,
                    port.first_base != base,
                    port.id != PortId::Local,
                    port.kind,
                    Reverse((online_seconds / 60).checked_ilog2()),
                    port.shuffle(seed),
                )
            });
        let (Some(source), Some(version)) = (source, newest) else {
            return false;
        };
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
        host.send_to_port(
            source.id,
            source.alias,
            Priority::Control,
            ParentMessage::DeltaRequest(request),
        );
        host.schedule_evaluation(now + host.get_config().stall_timeout);
        self.deltas.deltas.push(Delta {
            request,
            source: source.id,
            version,
            parts: Vec::new(),
            progress: Progress::Arriving,
            parent_position: None,
            byte_count: 0,
            requested_at: now,
            active_at: now,
        });
        true
    }
}
