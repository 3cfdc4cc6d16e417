//! Simulated TCP: ordered segments on directed paths with delay, bandwidth and outages.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use rand::RngExt;
use shardfeed_core::{Hash, Instant, SeededRng};
use shardfeed_sync::LinkId;

use super::NodeIndex;

/// One direction of the path between two nodes.
#[derive(Debug, Clone, Copy)]
pub struct PathConditions {
    /// The smallest one-way delay.
    pub delay: Duration,
    /// The largest random addition to `delay`.
    pub jitter: Duration,
    /// The bandwidth.
    pub bytes_per_second: u64,
}

impl Default for PathConditions {
    fn default() -> Self {
        Self {
            delay: Duration::from_millis(5),
            jitter: Duration::from_millis(1),
            bytes_per_second: 1_250_000,
        }
    }
}

/// As in Linux. The round trip is added to it.
const MIN_RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
/// A long write arrives in parts, as on a real stream.
const SEGMENTS_PER_SECOND: u64 = 32;

pub(super) type Endpoint = (NodeIndex, LinkId);
type Direction = (NodeIndex, NodeIndex);
type StreamId = u64;

pub(super) enum Delivery {
    /// The node and stream of a dial, which the receiver accepts or refuses.
    Incoming((NodeIndex, StreamId)),
    Connected(LinkId),
    Bytes(LinkId, Vec<u8>),
    Disconnected(LinkId),
}

enum Segment {
    Dial,
    Accept,
    Bytes(Vec<u8>),
    Reset,
}

#[derive(Default)]
struct Path {
    conditions: PathConditions,
    is_blocked: bool,
    /// The probability that one transmission of a segment is lost.
    loss_rate: f64,
    busy_until: Instant,
    segments: VecDeque<(Instant, StreamId, Segment)>,
    /// The arrival time under which the path is in `Streams::arrivals`.
    scheduled_at: Option<Instant>,
}

pub(super) struct Streams {
    rng: SeededRng,
    paths: BTreeMap<Direction, Path>,
    arrivals: BTreeSet<(Instant, Direction)>,
    paused: BTreeSet<NodeIndex>,
    /// Each open endpoint's remote node and stream, and the inverse.
    remotes: BTreeMap<Endpoint, (NodeIndex, StreamId)>,
    links: BTreeMap<(NodeIndex, StreamId), LinkId>,
    last_stream: StreamId,
    trace: blake3::Hasher,
    /// How many writes each node has sent or been sent.
    pub(super) write_counts: BTreeMap<NodeIndex, u64>,
}

impl Streams {
    pub(super) fn new(rng: SeededRng) -> Self {
        Self {
            rng,
            paths: BTreeMap::new(),
            arrivals: BTreeSet::new(),
            paused: BTreeSet::new(),
            remotes: BTreeMap::new(),
            links: BTreeMap::new(),
            last_stream: 0,
            trace: blake3::Hasher::new(),
            write_counts: BTreeMap::new(),
        }
    }

    pub(super) fn get_trace_hash(&self) -> Hash {
        Hash(self.trace.finalize().into())
    }

    pub(super) fn dial_stream(&mut self, now: Instant, endpoint: Endpoint, listener: NodeIndex) {
        self.last_stream += 1;
        self.open_endpoint(now, endpoint, (listener, self.last_stream), Segment::Dial);
    }

    pub(super) fn accept_stream(
        &mut self,
        now: Instant,
        endpoint: Endpoint,
        remote: (NodeIndex, StreamId),
    ) {
        self.open_endpoint(now, endpoint, remote, Segment::Accept);
    }

    pub(super) fn refuse_stream(
        &mut self,
        now: Instant,
        node: NodeIndex,
        remote: (NodeIndex, StreamId),
    ) {
        self.send_segment(now, node, remote, Segment::Reset);
    }

    pub(super) fn send_bytes(&mut self, now: Instant, endpoint: Endpoint, bytes: Vec<u8>) {
        if let Some(&remote) = self.remotes.get(&endpoint) {
            self.trace
                .update(&(now - Instant::ZERO).as_micros().to_le_bytes())
                .update(&bytes);
            for node in [endpoint.0, remote.0] {
                *self.write_counts.entry(node).or_default() += 1;
            }
            let path = self.paths.entry((endpoint.0, remote.0)).or_default();
            let segment_bytes = path
                .conditions
                .bytes_per_second
                .div_ceil(SEGMENTS_PER_SECOND);
            for segment in bytes.chunks(segment_bytes as usize) {
                self.send_segment(now, endpoint.0, remote, Segment::Bytes(segment.to_vec()));
            }
        }
    }

    pub(super) fn close_stream(&mut self, now: Instant, endpoint: Endpoint) {
        if let Some(remote) = self.remotes.remove(&endpoint) {
            self.links.remove(&(endpoint.0, remote.1));
            self.refuse_stream(now, endpoint.0, remote);
        }
    }

    pub(super) fn remove_node_streams(&mut self, node: NodeIndex) {
        self.remotes.retain(|(owner, _), _| *owner != node);
        self.links.retain(|(owner, _), _| *owner != node);
    }

    pub(super) fn set_conditions(&mut self, direction: Direction, conditions: PathConditions) {
        self.paths.entry(direction).or_default().conditions = conditions;
    }

    pub(super) fn set_loss_rate(&mut self, direction: Direction, loss_rate: f64) {
        self.paths.entry(direction).or_default().loss_rate = loss_rate;
    }

    pub(super) fn set_blocked(&mut self, now: Instant, direction: Direction, is_blocked: bool) {
        self.paths.entry(direction).or_default().is_blocked = is_blocked;
        self.schedule_path(now, direction);
    }

    pub(super) fn set_paused(&mut self, now: Instant, node: NodeIndex, is_paused: bool) {
        if is_paused {
            self.paused.insert(node)
        } else {
            self.paused.remove(&node)
        };
        let directions: Vec<_> = self
            .paths
            .keys()
            .copied()
            .filter(|(_, destination)| *destination == node)
            .collect();
        for direction in directions {
            self.schedule_path(now, direction);
        }
    }

    /// Returns the next delivery that is due by `limit`, with its time and receiver.
    pub(super) fn pop_delivery(
        &mut self,
        limit: Instant,
    ) -> Option<(Instant, NodeIndex, Delivery)> {
        loop {
            let (time, direction @ (source, destination)) =
                *self.arrivals.first().filter(|(time, _)| *time <= limit)?;
            let (_, stream, segment) = self.paths.get_mut(&direction)?.segments.pop_front()?;
            self.schedule_path(time, direction);
            let delivery = match (segment, self.links.get(&(destination, stream))) {
                (Segment::Dial, _) => Delivery::Incoming((source, stream)),
                (Segment::Accept, Some(link)) => Delivery::Connected(*link),
                (Segment::Bytes(bytes), Some(link)) => Delivery::Bytes(*link, bytes),
                (Segment::Reset, Some(link)) => Delivery::Disconnected(*link),
                (Segment::Reset, None) => continue,
                (_, None) => {
                    self.refuse_stream(time, destination, (source, stream));
                    continue;
                }
            };
            return Some((time, destination, delivery));
        }
    }

    fn open_endpoint(
        &mut self,
        now: Instant,
        endpoint: Endpoint,
        remote: (NodeIndex, StreamId),
        segment: Segment,
    ) {
        self.remotes.insert(endpoint, remote);
        self.links.insert((endpoint.0, remote.1), endpoint.1);
        self.send_segment(now, endpoint.0, remote, segment);
    }

    fn send_segment(
        &mut self,
        now: Instant,
        source: NodeIndex,
        (destination, stream): (NodeIndex, StreamId),
        segment: Segment,
    ) {
        let path = self.paths.entry((source, destination)).or_default();
        let byte_count = if let Segment::Bytes(bytes) = &segment {
            bytes.len() as u64
        } else {
            0
        };
        path.busy_until = path.busy_until.max(now)
            + Duration::from_micros(byte_count * 1_000_000 / path.conditions.bytes_per_second);
        let mut arrival = path.busy_until
            + path.conditions.delay
            + path.conditions.jitter.mul_f64(self.rng.random());
        let mut retransmission_timeout = MIN_RETRANSMISSION_TIMEOUT + path.conditions.delay * 2;
        while path.loss_rate > 0.0 && self.rng.random_bool(path.loss_rate) {
            arrival = arrival + retransmission_timeout;
            retransmission_timeout *= 2;
        }
        path.segments.push_back((arrival, stream, segment));
        self.schedule_path(now, (source, destination));
    }

    fn schedule_path(&mut self, now: Instant, direction: Direction) {
        let path = self.paths.entry(direction).or_default();
        if let Some(time) = path.scheduled_at {
            self.arrivals.remove(&(time, direction));
        }
        let is_open = !path.is_blocked && !self.paused.contains(&direction.1);
        path.scheduled_at = path
            .segments
            .front()
            .filter(|_| is_open)
            .map(|(arrival, ..)| now.max(*arrival));
        self.arrivals
            .extend(path.scheduled_at.map(|time| (time, direction)));
    }
}
