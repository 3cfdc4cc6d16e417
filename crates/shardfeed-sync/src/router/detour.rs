//! Detours: the large records of a circuit cross the backhaul outside the tree.
//!
//! A relay that receives many circuits floods one beacon from each of its backhaul links. The path by
//! which a beacon first reaches another relay leads back to that link. The receiving relay offers each
//! circuit the beacon of its least loaded link, and the relay at the circuit's other edge sends
//! records along that path. The tree carries a marker in place of each record, so order, flow control
//! and stall detection are unchanged.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::RngExt;
use serde::{Deserialize, Serialize};
use shardfeed_core::Instant;
use shardfeed_core::codec::encode_value;

use super::Router;
use super::circuit::Side;
use super::endpoint::{MAX_RECORD_BYTES, WINDOW_BYTES};
use super::limits::{MAX_BEACON_COUNT, MAX_QUEUED_BYTES, MAX_TREE_DEPTH};
use super::wire::{Frame, Signal};
use crate::{CircuitId, LinkId};

/// Detours are offered while the circuit's backhaul link has this many circuits.
const MIN_CIRCUIT_COUNT: usize = 32;
/// Smaller records stay on the tree.
const MIN_RECORD_BYTES: usize = 512;
/// New beacons replace the paths that have failed since the last ones.
const BEACON_INTERVAL: Duration = Duration::from_secs(4);
/// How long records may start along a beacon's path, and how long the path is kept for them.
const BEACON_SEND_PERIOD: Duration = Duration::from_secs(30);
const BEACON_LIFETIME: Duration = Duration::from_secs(90);
/// Bounds what one circuit holds while it waits for a record or a marker.
const MAX_BUFFERED_BYTES: usize = 4 * WINDOW_BYTES;
const BUFFER_OVERHEAD_BYTES: usize = 32;

pub(super) type BeaconId = [u8; 8];

/// The path to a relay, and its name for a circuit.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct DetourAddress {
    pub(super) beacon: BeaconId,
    pub(super) circuit: u64,
}

/// A backhaul link over which this relay receives detours.
struct Ingress {
    beacon: BeaconId,
    circuit_count: usize,
}

enum HeldSignal {
    Marker,
    Data(Vec<u8>),
    Finish,
}

/// Merges a circuit's detoured records with its signals from the tree.
struct Reassembly {
    ingress: LinkId,
    /// The circuit's side on the backhaul.
    sender: usize,
    records: VecDeque<Vec<u8>>,
    signals: VecDeque<HeldSignal>,
    record_bytes: usize,
}

impl Reassembly {
    /// Removes the next signal, with its record in place of a marker, if that has arrived.
    fn pop_signal(&mut self) -> Option<HeldSignal> {
        if let HeldSignal::Marker = self.signals.front()? {
            self.signals[0] = HeldSignal::Data(self.records.pop_front()?);
        }
        if let HeldSignal::Data(record) = &self.signals[0] {
            self.record_bytes -= record.len();
        }
        self.signals.pop_front()
    }

    fn count_buffered_bytes(&self) -> usize {
        self.record_bytes + (self.records.len() + self.signals.len()) * BUFFER_OVERHEAD_BYTES
    }
}

#[derive(Default)]
pub(super) struct Detours {
    /// The link on which each beacon first arrived, or `None` for this relay's own, and when.
    paths: BTreeMap<BeaconId, (Option<LinkId>, Instant)>,
    path_expiries: VecDeque<(Instant, BeaconId)>,
    ingresses: BTreeMap<LinkId, Ingress>,
    next_beacons_at: Instant,
    inbound: BTreeMap<CircuitId, Reassembly>,
    outbound: BTreeMap<CircuitId, DetourAddress>,
}

impl Detours {
    /// Registers a link from this relay to a pinned relay.
    pub(super) fn add_link(&mut self, link: LinkId) {
        self.ingresses.insert(
            link,
            Ingress {
                beacon: BeaconId::default(),
                circuit_count: 0,
            },
        );
        self.next_beacons_at = Instant::ZERO;
    }

    pub(super) fn remove_circuit(&mut self, id: CircuitId) {
        self.outbound.remove(&id);
        if let Some(reassembly) = self.inbound.remove(&id)
            && let Some(ingress) = self.ingresses.get_mut(&reassembly.ingress)
        {
            ingress.circuit_count -= 1;
        }
    }

    fn is_backhaul(&self, link: LinkId) -> bool {
        self.ingresses.contains_key(&link)
    }

    fn find_backhaul_link(&self, side: &Side) -> Option<LinkId> {
        match side {
            Side::Link(leg) if self.is_backhaul(leg.link) => Some(leg.link),
            _ => None,
        }
    }

    /// Returns whether the beacon is new and fits the table.
    fn insert_path(&mut self, now: Instant, beacon: BeaconId, source: Option<LinkId>) -> bool {
        while let Some((_, expired)) = self
            .path_expiries
            .pop_front_if(|(expiry, _)| *expiry <= now)
        {
            self.paths.remove(&expired);
        }
        let has_room = self.paths.len() < MAX_BEACON_COUNT || source.is_none();
        let is_inserted = has_room && !self.paths.contains_key(&beacon);
        if is_inserted {
            self.paths.insert(beacon, (source, now));
            self.path_expiries
                .push_back((now + BEACON_LIFETIME, beacon));
        }
        is_inserted
    }
}

impl Router {
    /// Resets the circuits whose records may have been lost with `link`.
    pub(super) fn remove_detour_link(&mut self, link: LinkId) {
        if self.detours.ingresses.remove(&link).is_some() {
            let affected = self
                .detours
                .inbound
                .iter()
                .filter(|(_, reassembly)| reassembly.ingress == link);
            for id in affected.map(|(id, _)| *id).collect::<Vec<_>>() {
                self.reset_circuit(id, None);
            }
        }
    }

    pub(super) fn handle_beacon(&mut self, link: LinkId, id: BeaconId, hop_count: u8) {
        if self.detours.is_backhaul(link)
            && hop_count < MAX_TREE_DEPTH
            && self.detours.insert_path(self.now, id, Some(link))
            && self.meter.get_blocked_until(self.now).is_none()
        {
            for other in self
                .detours
                .ingresses
                .keys()
                .filter(|other| **other != link)
            {
                self.outbox.send_control(
                    *other,
                    &Frame::Beacon {
                        id,
                        hop_count: hop_count + 1,
                    },
                );
            }
        }
    }

    /// Offers a detour if side `sender`, which sends its first record, enters a loaded backhaul here.
    pub(super) fn offer_detour(&mut self, id: CircuitId, sender: usize) {
        let (circuit, detours) = (&self.circuits[&id], &mut self.detours);
        let [near, far] =
            [sender, 1 - sender].map(|side| detours.find_backhaul_link(&circuit.sides[side]));
        if near.is_some()
            || far.is_none_or(|link| self.neighbours[&link].circuits.len() < MIN_CIRCUIT_COUNT)
            || circuit.is_tunnel
            || detours.inbound.contains_key(&id)
        {
            return;
        }
        self.renew_beacons();
        let ingresses = self.detours.ingresses.iter_mut();
        let Some((link, ingress)) = ingresses.min_by_key(|(_, ingress)| ingress.circuit_count)
        else {
            return;
        };
        ingress.circuit_count += 1;
        let address = DetourAddress {
            beacon: ingress.beacon,
            circuit: id.0,
        };
        let reassembly = Reassembly {
            ingress: *link,
            sender: 1 - sender,
            records: VecDeque::new(),
            signals: VecDeque::new(),
            record_bytes: 0,
        };
        self.detours.inbound.insert(id, reassembly);
        self.pass_signal(id, sender, Signal::OfferDetour(address));
    }

    fn renew_beacons(&mut self) {
        if self.now < self.detours.next_beacons_at {
            return;
        }
        self.detours.next_beacons_at = self.now + BEACON_INTERVAL;
        let mut ingresses = std::mem::take(&mut self.detours.ingresses);
        for (link, ingress) in &mut ingresses {
            ingress.beacon = self.rng.random();
            self.detours.insert_path(self.now, ingress.beacon, None);
            self.outbox.send_control(
                *link,
                &Frame::Beacon {
                    id: ingress.beacon,
                    hop_count: 0,
                },
            );
        }
        self.detours.ingresses = ingresses;
    }

    /// Passes on a signal that arrived on the leg at index `sender`, by way of the circuit's detours.
    pub(super) fn route_signal(&mut self, id: CircuitId, sender: usize, signal: Signal<'_>) {
        let Some(circuit) = self.circuits.get(&id) else {
            return;
        };
        let [is_from_backhaul, is_to_backhaul] = [sender, 1 - sender].map(|side| {
            self.detours
                .find_backhaul_link(&circuit.sides[side])
                .is_some()
        });
        match (is_from_backhaul, is_to_backhaul, signal) {
            (true, false, Signal::OfferDetour(address)) => {
                self.detours.outbound.insert(id, address);
            }
            (true, false, _) => self.reassemble_signal(id, sender, signal),
            // A relay that this one has not pinned may still have pinned this one.
            (false, _, Signal::OfferDetour(_)) => {}
            (false, _, Signal::Marker { .. }) => self.reset_circuit(id, None),
            (false, true, Signal::Data(record)) => self.send_record(id, sender, record),
            _ => self.pass_signal(id, sender, signal),
        }
    }

    fn send_record(&mut self, id: CircuitId, sender: usize, record: &[u8]) {
        let is_bulk = matches!(&self.circuits[&id].sides[1 - sender], Side::Link(leg) if leg.interactive_bytes < record.len());
        if is_bulk
            && (MIN_RECORD_BYTES..=MAX_RECORD_BYTES).contains(&record.len())
            && let Some(&address) = self.detours.outbound.get(&id)
            && let Some(&(Some(link), arrived_at)) = self.detours.paths.get(&address.beacon)
            && self.detours.is_backhaul(link)
            && self.now - arrived_at < BEACON_SEND_PERIOD
        {
            self.pass_signal(
                id,
                sender,
                Signal::Marker {
                    length: record.len() as u16,
                },
            );
            if self.circuits.contains_key(&id)
                && !self.forward_detoured_record(link, address, 0, record)
            {
                self.reset_circuit(id, None);
            }
        } else {
            self.pass_signal(id, sender, Signal::Data(record));
        }
    }

    /// Returns false if a limit is exceeded.
    fn forward_detoured_record(
        &mut self,
        link: LinkId,
        address: DetourAddress,
        hop_count: u8,
        record: &[u8],
    ) -> bool {
        let is_admitted = self.outbox.get_bulk_bytes() < MAX_QUEUED_BYTES
            && self.meter.admit_circuit_bytes(self.now, record.len());
        if is_admitted {
            self.outbox.send_detoured(
                link,
                encode_value(&Frame::Detoured {
                    address,
                    hop_count,
                    record,
                }),
            );
        }
        is_admitted
    }

    /// A record that is dropped here stalls its circuit, or fails its authentication at the far end.
    pub(super) fn handle_detoured_record(
        &mut self,
        link: LinkId,
        address: DetourAddress,
        hop_count: u8,
        record: &[u8],
    ) {
        if !self.detours.is_backhaul(link)
            || record.len() > MAX_RECORD_BYTES
            || hop_count >= MAX_TREE_DEPTH
        {
            return;
        }
        let id = CircuitId(address.circuit);
        match (
            self.detours.paths.get(&address.beacon),
            self.detours.inbound.get_mut(&id),
        ) {
            (Some(&(Some(next), _)), _) => {
                _ = self.forward_detoured_record(next, address, hop_count + 1, record)
            }
            (Some((None, _)), Some(reassembly)) if reassembly.ingress == link => {
                reassembly.record_bytes += record.len();
                reassembly.records.push_back(record.to_vec());
                self.counters.detoured_bytes += record.len() as u64;
                self.drain_reassembly(id);
            }
            _ => {}
        }
    }

    fn reassemble_signal(&mut self, id: CircuitId, sender: usize, signal: Signal<'_>) {
        match (self.detours.inbound.get_mut(&id), signal) {
            (None, Signal::Marker { .. }) => return self.reset_circuit(id, None),
            (Some(reassembly), Signal::Marker { .. }) => {
                reassembly.signals.push_back(HeldSignal::Marker)
            }
            (Some(reassembly), Signal::Finish) => reassembly.signals.push_back(HeldSignal::Finish),
            (Some(reassembly), Signal::Data(record)) if !reassembly.signals.is_empty() => {
                reassembly.record_bytes += record.len();
                reassembly
                    .signals
                    .push_back(HeldSignal::Data(record.to_vec()));
            }
            _ => return self.pass_signal(id, sender, signal),
        }
        self.drain_reassembly(id);
    }

    fn drain_reassembly(&mut self, id: CircuitId) {
        while let Some(reassembly) = self.detours.inbound.get_mut(&id) {
            let sender = reassembly.sender;
            match reassembly.pop_signal() {
                Some(HeldSignal::Data(record)) => {
                    self.pass_signal(id, sender, Signal::Data(&record))
                }
                Some(_) => self.pass_signal(id, sender, Signal::Finish),
                None if reassembly.count_buffered_bytes() > MAX_BUFFERED_BYTES => {
                    self.reset_circuit(id, None)
                }
                None => return,
            }
        }
    }
}
