//! What a channel gives up when the node is short of memory.

use super::log::Version;
use super::message::{Demand, Label, ParentMessage};
use super::port::{PortId, PortKind};
use super::replay::RecentUpdates;
use super::{Channel, Host};
use crate::Priority;

/// While memory is nearly full, the labels of a channel may take its chunks' size divided by this.
const LABEL_SHARE_DIVISOR: usize = 4;

impl Channel {
    /// Returns the memory of the sealed data that waits for delivery.
    pub(in crate::router) fn count_held_bytes(&self) -> usize {
        self.log.count_bytes()
            + self.recent_updates.count_bytes()
            + self.fills.count_bytes()
            + self.held_label_count * size_of::<Label>()
    }

    /// Drops all sealed data. The ports that needed it get another fill, or a repair without `may_fit`.
    /// Returns whether no port had stored what the parent has sent.
    pub(in crate::router) fn evict_data(&mut self, may_fit: bool) -> bool {
        self.log.drop_updates(Version::MAX);
        self.recent_updates = RecentUpdates::default();
        self.fills.evict_chunks(may_fit);
        (0..self.ports.len()).for_each(|index| self.drop_held_labels(index));
        self.head.version < self.parent.get_received_version()
    }

    /// Gives other channels the memory of a backlog that no port takes, although the uplink has capacity.
    pub(super) fn release_idle_data(&mut self, host: &mut impl Host) {
        let timeout = host.get_config().max_stall_extension / 2;
        if self.count_held_bytes() == 0 || !host.has_passed(self.backlog_at + timeout) {
            return;
        }
        host.schedule_evaluation(host.get_time() + timeout);
        if host.is_memory_short() && host.has_passed(host.get_congestion_time() + timeout) {
            self.fills.remove_complete_fills();
            self.log
                .drop_updates(self.get_stored_version(host.get_declaration()));
        }
    }

    /// Drops the labels of the devices that are between two fetches. Each names about as many labels as the
    /// backlog has entries, so those of a large group would take many times the memory of its chunks.
    pub(super) fn release_held_labels(&mut self, host: &mut impl Host) {
        let chunk_bytes = self.log.count_bytes() + self.fills.count_bytes();
        let is_due = host.is_relay()
            && self.held_label_count * size_of::<Label>() > chunk_bytes / LABEL_SHARE_DIVISOR
            && host.is_memory_nearly_full();
        for index in 0..self.ports.len() {
            let port = &self.ports[index];
            if is_due
                && !port.held_labels.as_slice().is_empty()
                && (port.kind, port.report.demand) == (PortKind::Device, Demand::OnOffer)
                && port.id != PortId::Local
                && port.fetch_bytes.is_none()
            {
                // This sends nothing. The port passes the chunks that it has, so that later offers omit them.
                self.send_chunks(index, 0, Priority::CatchUp, host);
                self.drop_held_labels(index);
            }
            let port = &mut self.ports[index];
            if std::mem::take(&mut port.has_dropped_labels) {
                let message = ParentMessage::LabelsDropped;
                host.send_to_port(port.id, port.alias, Priority::Interactive, message);
            }
        }
    }

    fn drop_held_labels(&mut self, index: usize) {
        let port = &mut self.ports[index];
        if !port.held_labels.as_slice().is_empty() {
            // An open fetch would continue without them.
            (port.has_dropped_labels, port.has_unnamed_chunks) = (true, true);
            self.clear_held_labels(index);
        }
    }
}
