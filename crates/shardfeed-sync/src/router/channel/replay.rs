//! Replays: a neighbour that joins a channel gets the live updates that it has missed while connecting. In a
//! backlog they would wait for credit, and so for the whole channel.
//!
//! The rule is the same for a port and for a new parent, so it covers receivers and authors, and a relay that
//! declares the channel for its first device. A replay carries its age, by which each forwarder selects ports.

use std::collections::VecDeque;
use std::time::Duration;

use shardfeed_core::Instant;

use super::delivery::{TURN_BYTES, admit_update};
use super::log::{HeldChunk, Version};
use super::message::{ChildMessage, Demand, ParentMessage, Replay, UpdateKind};
use super::port::{Port, PortId, PortKind};
use super::{Channel, Chunk, Declaration, Host, Update};
use crate::Priority;
use crate::router::limits::MAX_HOP_COUNT;
use crate::types::{CONNECT_DURATION, RETENTION_PERIOD};

struct RecentUpdate {
    /// The number of updates that were recorded before it.
    number: u64,
    published_at: Instant,
    held: HeldChunk,
}

impl RecentUpdate {
    fn create_replay(&self, now: Instant) -> Replay<'_> {
        Replay {
            age_ms: (now - self.published_at).as_millis() as u32,
            update: Update {
                kind: UpdateKind::Preview,
                hop_count: self.held.hop_count,
                chunk: self.held.as_chunk(),
            },
        }
    }

    fn send_to_parent(&self, host: &mut impl Host) {
        if let Declaration::Declared(link) = host.get_declaration()
            && host.has_live_capacity(link)
            && admit_update(self.held.source, None, self.held.as_chunk().sealed, host)
        {
            // It must not overtake the first report.
            let message = ChildMessage::Replay(self.create_replay(host.get_time()));
            host.send_to_parent(Priority::Control, message);
        }
    }

    fn send_to_port(&self, port: &Port, host: &mut impl Host) {
        let mut replay = self.create_replay(host.get_time());
        if !port.is_forwarder() {
            replay.update.chunk.labels = &[];
        }
        let sealed = replay.update.chunk.sealed;
        if host.get_activity(port.id).connected_at <= self.published_at + CONNECT_DURATION
            && (port.kind != PortKind::Shared || port.is_forwarder())
            && (port.id.as_link()).is_none_or(|link| host.has_live_capacity(link))
            && admit_update(self.held.source, Some(port.id), sealed, host)
        {
            let message = ParentMessage::Replay(replay);
            host.send_to_port(port.id, port.alias, Priority::Interactive, message);
        }
    }
}

/// The last turn of live updates and previews. The log has no previews, and no times.
#[derive(Default)]
pub(super) struct RecentUpdates {
    /// In order of arrival.
    updates: VecDeque<RecentUpdate>,
    recorded_count: u64,
    /// The ports that have been inserted since the last evaluation, each with `recorded_count` at that time.
    new_ports: Vec<(PortId, u64)>,
}

impl RecentUpdates {
    pub(super) fn count_bytes(&self) -> usize {
        (self.updates.iter())
            .map(|update| update.held.count_held_bytes())
            .sum()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.updates.is_empty()
    }

    pub(super) fn contains_update(&self, sealed: &[u8]) -> bool {
        (self.updates.iter()).any(|update| update.held.as_chunk().sealed == sealed)
    }

    /// Returns whether `chunk` is new and has been kept.
    pub(super) fn record_update(
        &mut self,
        published_at: Instant,
        source: Option<PortId>,
        hop_count: u8,
        chunk: Chunk<'_>,
    ) -> bool {
        if chunk.count_bytes() >= TURN_BYTES / 2 || self.contains_update(chunk.sealed) {
            return false;
        }
        self.updates.push_back(RecentUpdate {
            number: self.recorded_count,
            published_at,
            held: HeldChunk::new(source, hop_count, false, chunk),
        });
        self.recorded_count += 1;
        while self.count_bytes() > TURN_BYTES {
            self.updates.pop_front();
        }
        true
    }

    pub(super) fn record_port(&mut self, port: PortId) {
        if !self.updates.is_empty() {
            self.new_ports.push((port, self.recorded_count));
        }
    }
}

impl Channel {
    /// Whether the parent may have a backlog for a port at `version`.
    fn awaits_parent(&self, version: Version, host: &impl Host) -> bool {
        self.is_outdated(version, host)
            || !host.is_relay()
                && host.get_declaration() != Declaration::None
                && !self.parent.is_in_step(false)
    }

    /// Whether an update that `port` has missed could wait for a backlog or for credit, here or at a relay
    /// behind it.
    fn may_miss_update(&self, port: &Port, host: &impl Host) -> bool {
        !port.is_urgent()
            && (host.is_congested()
                || port.report.demand == Demand::Ready
                || (port.version).is_none_or(|version| self.awaits_parent(version, host)))
    }

    /// Passes on a replay from `source`, unless its update has passed here.
    pub(super) fn forward_replay(
        &mut self,
        source: Option<PortId>,
        Replay { age_ms, update }: Replay<'_>,
        host: &mut impl Host,
    ) {
        let age = Duration::from_millis(age_ms.into());
        let published_at = Instant::ZERO + (host.get_time() - Instant::ZERO).saturating_sub(age);
        let recent = &mut self.recent_updates;
        if age >= RETENTION_PERIOD
            || update.hop_count >= MAX_HOP_COUNT
            || update.chunk.sealed.is_empty()
            || !recent.record_update(published_at, source, update.hop_count + 1, update.chunk)
        {
            return;
        }
        if let Some(update) = self.recent_updates.updates.back() {
            update.send_to_parent(host);
            // A phone cannot tell, and its parent has already selected it.
            for port in &self.ports {
                if !host.is_relay() && source.is_none() || self.may_miss_update(port, host) {
                    update.send_to_port(port, host);
                }
            }
        }
    }

    /// Drops the expired updates, and replays the others to a new parent and to new ports.
    pub(super) fn replay_recent_updates(&mut self, host: &mut impl Host) {
        let updates = &mut self.recent_updates.updates;
        updates.retain(|update| !host.has_passed(update.published_at + RETENTION_PERIOD));
        if updates.is_empty() {
            updates.shrink_to_fit();
        }
        if matches!(host.get_declaration(), Declaration::Declared(_))
            && !std::mem::replace(&mut self.parent.has_got_replays, true)
        {
            (updates.iter()).for_each(|update| update.send_to_parent(host));
        }
        for (id, missed_count) in std::mem::take(&mut self.recent_updates.new_ports) {
            let Some(port) = self.find_port(id).map(|index| &self.ports[index]) else {
                continue;
            };
            let is_in_step = port.version == Some(self.log.get_version())
                && !self.awaits_parent(self.log.get_version(), host);
            if !is_in_step && self.may_miss_update(port, host) {
                let updates = self.recent_updates.updates.iter();
                for update in updates.take_while(|update| update.number < missed_count) {
                    update.send_to_port(port, host);
                }
            }
        }
    }
}
