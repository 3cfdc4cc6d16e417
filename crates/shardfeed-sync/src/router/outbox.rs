//! The frames waiting for each link, by priority.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use shardfeed_core::Instant;
use shardfeed_core::codec::encode_value;

use super::wire::{CircuitNumber, Frame};
use crate::{LinkId, Priority, TokenBucket};

/// Frames are added to a message until it has this size.
const TARGET_MESSAGE_BYTES: usize = 8 * 1024;
const INTERACTIVE_BYTES_PER_SECOND: u64 = 32 * 1024;
const BACKHAUL_INTERACTIVE_BYTES_PER_SECOND: u64 = 256 * 1024;
const INTERACTIVE_BURST_BYTES: u64 = 1 << 20;

#[derive(Default)]
struct Stream {
    frames: VecDeque<Vec<u8>>,
    byte_count: usize,
}

/// Each kind has its own rate limit, so a rejoin's handshakes and joins cannot displace live entries.
#[derive(Clone, Copy)]
enum InteractiveKind {
    Circuit,
    Multicast,
}

struct LinkQueues {
    control: VecDeque<Vec<u8>>,
    interactive: VecDeque<Vec<u8>>,
    /// By [`InteractiveKind`].
    interactive_tokens: [TokenBucket; 2],
    streams: BTreeMap<CircuitNumber, Stream>,
    /// The streams in round-robin order.
    turns: VecDeque<CircuitNumber>,
    /// The frames of other relays' circuits, in order of arrival.
    detoured: VecDeque<Vec<u8>>,
}

impl LinkQueues {
    fn pop_bulk_frame(&mut self) -> Option<Vec<u8>> {
        let number = self.turns.pop_front()?;
        let stream = self.streams.get_mut(&number)?;
        let frame = stream.frames.pop_front()?;
        stream.byte_count -= frame.len();
        if stream.frames.is_empty() {
            self.streams.remove(&number);
        } else {
            self.turns.push_back(number);
        }
        Some(frame)
    }
}

#[derive(Default)]
pub(super) struct Outbox {
    links: BTreeMap<LinkId, LinkQueues>,
    ready_links: BTreeSet<LinkId>,
    bulk_bytes: usize,
}

impl Outbox {
    pub(super) fn add_link(&mut self, link: LinkId, is_backhaul: bool) {
        let rate = if is_backhaul {
            BACKHAUL_INTERACTIVE_BYTES_PER_SECOND
        } else {
            INTERACTIVE_BYTES_PER_SECOND
        };
        let queues = LinkQueues {
            control: VecDeque::new(),
            interactive: VecDeque::new(),
            interactive_tokens: std::array::from_fn(|_| {
                TokenBucket::new(rate, INTERACTIVE_BURST_BYTES)
            }),
            streams: BTreeMap::new(),
            turns: VecDeque::new(),
            detoured: VecDeque::new(),
        };
        self.links.insert(link, queues);
    }

    pub(super) fn remove_link(&mut self, link: LinkId) {
        self.ready_links.remove(&link);
        if let Some(queues) = self.links.remove(&link) {
            self.bulk_bytes -= queues
                .streams
                .values()
                .map(|stream| stream.byte_count)
                .chain(queues.detoured.iter().map(Vec::len))
                .sum::<usize>();
        }
    }

    /// Returns the catch-up bytes queued over all links.
    pub(super) fn get_bulk_bytes(&self) -> usize {
        self.bulk_bytes
    }

    /// Omits circuit data, which other nodes send and which has a node-wide limit of its own.
    pub(super) fn count_link_bytes(&self, link: LinkId) -> usize {
        self.links.get(&link).map_or(0, |queues| {
            let urgent = queues.control.iter().chain(&queues.interactive);
            urgent.map(Vec::capacity).sum()
        })
    }

    pub(super) fn send_control(&mut self, link: LinkId, frame: &Frame<'_>) {
        if let Some(queues) = self.links.get_mut(&link) {
            append_frame(&mut queues.control, &encode_value(frame));
            self.ready_links.insert(link);
        }
    }

    /// Queues an encoded frame of a circuit, unless the link's interactive rate is exhausted.
    pub(super) fn try_send_interactive(
        &mut self,
        now: Instant,
        link: LinkId,
        frame: &[u8],
    ) -> bool {
        self.try_send_limited(now, link, InteractiveKind::Circuit, frame)
    }

    /// Queues an encoded multicast frame, unless the link's multicast rate is exhausted.
    pub(super) fn try_send_multicast(&mut self, now: Instant, link: LinkId, frame: &[u8]) -> bool {
        self.try_send_limited(now, link, InteractiveKind::Multicast, frame)
    }

    fn try_send_limited(
        &mut self,
        now: Instant,
        link: LinkId,
        kind: InteractiveKind,
        frame: &[u8],
    ) -> bool {
        let Some(queues) = self
            .links
            .get_mut(&link)
            .filter(|queues| queues.interactive_tokens[kind as usize].has_tokens(now))
        else {
            return false;
        };
        queues.interactive_tokens[kind as usize].consume_tokens(now, frame.len() as u64);
        append_frame(&mut queues.interactive, frame);
        self.ready_links.insert(link);
        true
    }

    /// Queues an encoded frame of a circuit and returns the bytes now queued for that circuit.
    pub(super) fn send_bulk(
        &mut self,
        link: LinkId,
        number: CircuitNumber,
        frame: Vec<u8>,
    ) -> usize {
        let Some(queues) = self.links.get_mut(&link) else {
            return 0;
        };
        let stream = queues.streams.entry(number).or_insert_with(|| {
            queues.turns.push_back(number);
            Stream::default()
        });
        stream.byte_count += frame.len();
        self.bulk_bytes += frame.len();
        stream.frames.push_back(frame);
        self.ready_links.insert(link);
        stream.byte_count
    }

    /// Queues an encoded [`Frame::Detoured`].
    pub(super) fn send_detoured(&mut self, link: LinkId, frame: Vec<u8>) {
        if let Some(queues) = self.links.get_mut(&link) {
            self.bulk_bytes += frame.len();
            queues.detoured.push_back(frame);
            self.ready_links.insert(link);
        }
    }

    pub(super) fn has_stream(&self, link: LinkId, number: CircuitNumber) -> bool {
        self.links
            .get(&link)
            .is_some_and(|queues| queues.streams.contains_key(&number))
    }

    pub(super) fn discard_stream(&mut self, link: LinkId, number: CircuitNumber) {
        if let Some(queues) = self.links.get_mut(&link)
            && let Some(stream) = queues.streams.remove(&number)
        {
            queues.turns.retain(|turn| *turn != number);
            self.bulk_bytes -= stream.byte_count;
        }
    }

    pub(super) fn poll_ready(&mut self) -> Option<LinkId> {
        self.ready_links.pop_first()
    }

    pub(super) fn poll_message(
        &mut self,
        link: LinkId,
        bulk_allowed: bool,
    ) -> Option<(Priority, Vec<u8>)> {
        let queues = self.links.get_mut(&link)?;
        if let Some(message) = queues.control.pop_front() {
            return Some((Priority::Control, message));
        }
        if let Some(message) = queues.interactive.pop_front() {
            return Some((Priority::Interactive, message));
        }
        if !bulk_allowed {
            return None;
        }
        // Each message serves both queues, so neither starves.
        let mut message = Vec::new();
        fill_message(&mut message, || queues.pop_bulk_frame());
        fill_message(&mut message, || queues.detoured.pop_front());
        self.bulk_bytes -= message.len();
        (!message.is_empty()).then_some((Priority::CatchUp, message))
    }
}

/// Appends about [`TARGET_MESSAGE_BYTES`] of frames.
fn fill_message(message: &mut Vec<u8>, mut pop_frame: impl FnMut() -> Option<Vec<u8>>) {
    let target_length = message.len() + TARGET_MESSAGE_BYTES;
    while message.len() < target_length
        && let Some(frame) = pop_frame()
    {
        if message.is_empty() {
            *message = frame;
        } else {
            message.extend(frame);
        }
    }
}

fn append_frame(messages: &mut VecDeque<Vec<u8>>, frame: &[u8]) {
    match messages.back_mut() {
        Some(message) if message.len() < TARGET_MESSAGE_BYTES => message.extend_from_slice(frame),
        _ => messages.push_back(frame.to_vec()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn circuits_and_multicast_have_separate_rate_limits() {
        let (mut outbox, link, frame) = (Outbox::default(), LinkId(0), [0; 1024]);
        outbox.add_link(link, false);
        for try_send in [Outbox::try_send_interactive, Outbox::try_send_multicast] {
            let frame_count = (0..10_000)
                .take_while(|_| try_send(&mut outbox, Instant::ZERO, link, &frame))
                .count();
            assert_eq!((frame_count * frame.len()) as u64, INTERACTIVE_BURST_BYTES);
        }
    }
}
