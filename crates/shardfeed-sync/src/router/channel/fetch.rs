//! Fetches: a subscriber asks for a part of its backlog, and names what it holds. A relay answers, and a
//! phone passes the request on to its parent.

use super::delivery::{admit_update, select_class, send_update};
use super::log::LabelSet;
use super::message::{ChildMessage, Label, Update, UpdateKind, parse_labels};
use super::port::{Delivery, Port, PortKind};
use super::{Channel, Declaration, Host};
use crate::Priority;

/// Further labels of a `FetchGap` are ignored.
const MAX_GAP_LABELS: usize = 64;
/// The limit on the answer to one. It covers the gaps that a subscriber requests, at a usual entry size.
const MAX_GAP_BYTES: usize = 16 * 1024;
/// Bounds the work for one `FetchGap`. A gap in later chunks waits for the `Fetch`.
const MAX_SEARCHED_LABELS: usize = 32 * 1024;

/// What a phone fetches from its parent for its ports.
#[derive(Default)]
pub(super) struct ParentFetch {
    /// What the parent holds for a further `Fetch`.
    pub(super) offered_bytes: Option<u32>,
    /// The size of a `Fetch` that has yet to be sent.
    due_bytes: Option<u32>,
    is_open: bool,
    /// The labels that the parent has been sent since its last `InStep`.
    named_labels: LabelSet,
}

impl ParentFetch {
    /// Continues the open fetches of `ports` at a new parent.
    pub(super) fn from_ports(ports: &[Port]) -> Self {
        Self {
            due_bytes: ports.iter().filter_map(|port| port.fetch_bytes).max(),
            ..Self::default()
        }
    }

    pub(super) fn finish_backlog(&mut self) {
        *self = Self::default();
    }

    pub(super) fn clear_named_labels(&mut self) {
        self.named_labels = LabelSet::default();
    }
}

/// Inserts `labels` into `set`, and keeps `total_count` up to date.
pub(super) fn add_labels<'a>(
    set: &mut LabelSet,
    total_count: &mut usize,
    labels: impl IntoIterator<Item = &'a Label>,
) {
    *total_count -= set.as_slice().len();
    set.insert_labels(labels);
    *total_count += set.as_slice().len();
}

impl Channel {
    pub(super) fn clear_held_labels(&mut self, index: usize) {
        let labels = std::mem::take(&mut self.ports[index].held_labels);
        self.held_label_count -= labels.as_slice().len();
    }

    pub(super) fn handle_fetch(
        &mut self,
        index: usize,
        max_bytes: u32,
        held_labels: &[u8],
        host: &mut impl Host,
    ) {
        let (port, labels) = (&mut self.ports[index], parse_labels(held_labels));
        if !labels.is_empty() {
            add_labels(&mut port.held_labels, &mut self.held_label_count, labels);
        }
        (port.has_unnamed_chunks, port.delivery_at) = (false, host.get_time());
        port.fetch_bytes = port.fetch_bytes.max(Some(max_bytes));
        match (port.delivery, port.id.as_link()) {
            (Delivery::Queued { .. }, _) => {}
            // The grant has counted as load since it was sent, and the next evaluation may be far off.
            (Delivery::Offered, Some(link))
                if max_bytes > 0 && host.is_congested() && host.admit_search(port.id) =>
            {
                let class = select_class(port, false);
                host.request_turn(link, class);
                let is_urgent = port.is_urgent();
                port.delivery = Delivery::Queued { is_urgent };
            }
            _ => port.delivery = Delivery::Unconfirmed,
        }
        if !host.is_relay() {
            // The port has probably got entries from its LAN.
            self.synced_at = Some(host.get_time());
            self.parent.expect_backlog();
            let fetch = &mut self.parent.fetch;
            (fetch.due_bytes, fetch.offered_bytes) = (fetch.due_bytes.max(Some(max_bytes)), None);
        }
    }

    /// Sends a `Fetch` that is due. All ports get its chunks, so it names only what all of them hold.
    pub(super) fn send_parent_fetch(&mut self, host: &mut impl Host) {
        let fetch = &mut self.parent.fetch;
        let Some(max_bytes) = fetch.due_bytes.take().filter(|_| !host.is_relay()) else {
            return;
        };
        let mut ports = (self.ports.iter()).filter(|port| port.kind != PortKind::Shared);
        let first_labels = ports.next().map(|port| port.held_labels.as_slice());
        let labels = first_labels.into_iter().flatten().filter(|label| {
            !fetch.named_labels.contains(label)
                && ports.clone().all(|port| port.held_labels.contains(label))
        });
        let labels = Vec::from_iter(labels.copied());
        fetch.named_labels.insert_labels(&labels);
        fetch.is_open = true;
        self.parent.expect_backlog();
        let message = ChildMessage::Fetch {
            max_bytes,
            held_labels: labels.as_flattened(),
        };
        host.send_to_parent(Priority::Control, message);
    }

    /// Takes the parent's `Offer`, or its `FetchEnd` with `ends_fetch`. The ports get it after the log.
    pub(super) fn handle_offer(&mut self, byte_count: u32, ends_fetch: bool) {
        self.parent.expect_backlog();
        let fetch = &mut self.parent.fetch;
        fetch.is_open &= !ends_fetch;
        if !fetch.is_open && fetch.due_bytes.is_none() {
            fetch.offered_bytes = Some(byte_count);
            self.withdraw_offers();
        }
    }

    /// Sends a port previews of the chunks with one of `labels`, ahead of its backlog. The last label
    /// is that of the live entry, which a fill may have joined with its predecessors.
    pub(super) fn handle_gap_fetch(&mut self, index: usize, labels: &[u8], host: &mut impl Host) {
        let labels = parse_labels(labels);
        let labels = &labels[..labels.len().min(MAX_GAP_LABELS)];
        if labels.is_empty() {
            return;
        }
        if !host.is_relay() {
            if matches!(host.get_declaration(), Declaration::Declared(_)) {
                let message = ChildMessage::FetchGap(labels.as_flattened());
                host.send_to_parent(Priority::Control, message);
            }
            return;
        }
        let port = &self.ports[index];
        let fill = self.fills.find_for_port(port);
        let version = fill.map(|fill| fill.version).or(port.version);
        let updates = self.log.iter_after(version.unwrap_or(0));
        let (mut sent_bytes, mut searched_count, mut missing) = (0, 0, LabelSet::default());
        missing.insert_labels(labels);
        for chunk in (fill.into_iter().flat_map(|fill| &fill.chunks))
            .chain(updates.map(|(_, update)| update))
            .take_while(|chunk| {
                searched_count += chunk.get_labels().len().max(1);
                searched_count <= MAX_SEARCHED_LABELS
            })
            .filter(|chunk| {
                chunk
                    .get_labels()
                    .iter()
                    .any(|label| missing.contains(label))
                    && !(chunk.get_labels() == &labels[labels.len() - 1..]
                        && self.recent_updates.contains_update(chunk.as_chunk().sealed))
            })
        {
            let update = Update {
                kind: UpdateKind::Preview,
                hop_count: chunk.hop_count,
                chunk: chunk.as_chunk(),
            };
            sent_bytes += chunk.count_sealed_bytes();
            if sent_bytes < MAX_GAP_BYTES
                && (port.id.as_link()).is_none_or(|link| host.has_live_capacity(link))
                && admit_update(chunk.source, Some(port.id), update.chunk.sealed, host)
            {
                send_update(port, Priority::Interactive, update, false, host);
            }
        }
    }
}
