//! The live updates that have passed a congested relay while a device was connecting. In the backlog they
//! would wait for credit, and so for the whole channel.

use std::collections::VecDeque;
use std::time::Duration;

use shardfeed_core::Instant;

use super::delivery::{TURN_BYTES, admit_update, send_update};
use super::log::HeldChunk;
use super::message::{Update, UpdateKind};
use super::port::{PortId, PortKind};
use super::{Channel, Host};
use crate::Priority;

/// About how long a device takes to notice a closed link and to complete its next handshake.
const CONNECT_DURATION: Duration = Duration::from_secs(2);
/// Covers the wait of a new link's declarations, in the network and for admission.
const RETENTION_DURATION: Duration = Duration::from_secs(20);

/// The last turn of live updates and previews. The log has no previews, and no arrival times.
#[derive(Default)]
pub(super) struct RecentUpdates {
    /// In order of arrival.
    updates: VecDeque<(Instant, HeldChunk)>,
    /// The ports that have been inserted since the last evaluation.
    new_ports: Vec<(Instant, PortId)>,
}

impl RecentUpdates {
    pub(super) fn count_bytes(&self) -> usize {
        (self.updates.iter())
            .map(|(_, update)| update.count_held_bytes())
            .sum()
    }

    pub(super) fn record_update(
        &mut self,
        source: Option<PortId>,
        update: Update<'_>,
        host: &impl Host,
    ) {
        if host.is_congested() && update.chunk.count_bytes() < TURN_BYTES / 2 {
            let held = HeldChunk::new(source, update.hop_count, false, update.chunk);
            self.updates.push_back((host.get_time(), held));
            while self.count_bytes() > TURN_BYTES {
                self.updates.pop_front();
            }
        }
    }

    pub(super) fn record_port(&mut self, now: Instant, port: PortId) {
        if !self.updates.is_empty() {
            self.new_ports.push((now, port));
        }
    }
}

impl Channel {
    /// Sends each new port previews of the updates that passed since its device began to connect.
    pub(super) fn replay_recent_updates(&mut self, host: &mut impl Host) {
        let updates = &mut self.recent_updates.updates;
        updates.retain(|(time, _)| !host.has_passed(*time + RETENTION_DURATION));
        if updates.is_empty() {
            updates.shrink_to_fit();
        }
        for (inserted_at, id) in std::mem::take(&mut self.recent_updates.new_ports) {
            let (Some(index), Some(link)) = (self.find_port(id), id.as_link()) else {
                continue;
            };
            let port = &self.ports[index];
            if port.kind != PortKind::Device || port.version == Some(self.log.get_version()) {
                continue;
            }
            let connected_at = host.get_activity(id).connected_at;
            for (time, held) in &self.recent_updates.updates {
                let update = Update {
                    kind: UpdateKind::Preview,
                    hop_count: held.hop_count,
                    chunk: held.as_chunk(),
                };
                if connected_at <= *time + CONNECT_DURATION
                    && *time <= inserted_at
                    && host.has_live_capacity(link)
                    && admit_update(held.source, Some(id), update.chunk.sealed, host)
                {
                    send_update(port, Priority::Interactive, update, false, host);
                }
            }
        }
    }
}
