//! What waits for each link: frames that are ready, and the flows that take turns to add more.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use shardfeed_core::codec::encode_value;

use super::ChannelId;
use super::wire::{CircuitNumber, Frame};
use crate::{LinkId, Priority, Scheduler};

/// Frames are added to a message until it has this size.
const TARGET_MESSAGE_BYTES: usize = 8 * 1024;
/// A flow keeps its turn for this long, so that most backlogs finish in one.
const QUANTUM_BYTES: u32 = 32 * 1024;
/// With more interactive messages than this waiting, live updates are left to the backlog.
const MAX_LIVE_MESSAGE_COUNT: usize = 32;

/// The classes of flows.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Class {
    /// A user is waiting.
    Urgent,
    /// A backlog that many other subscribers wait for.
    Shared,
    Backlog,
}

impl Class {
    const WEIGHTS: [(Self, u16); 3] = [(Self::Urgent, 8), (Self::Shared, 8), (Self::Backlog, 1)];

    pub(super) fn get_priority(self) -> Priority {
        match self {
            Self::Urgent => Priority::Interactive,
            Self::Shared | Self::Backlog => Priority::CatchUp,
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Flow {
    Circuit(CircuitNumber),
    Channel(ChannelId),
}

pub(super) enum Output {
    Message(Priority, Vec<u8>),
    /// The channel may send frames now. [`Outbox::end_turn`] must follow.
    Turn(Class, ChannelId),
}

#[derive(Default)]
struct Stream {
    frames: VecDeque<Vec<u8>>,
    byte_count: usize,
}

struct LinkQueues {
    /// By priority: control, interactive and catch-up.
    messages: [VecDeque<Vec<u8>>; 3],
    /// The bytes added to `messages` so far.
    total_bytes: usize,
    streams: BTreeMap<CircuitNumber, Stream>,
    stream_bytes: usize,
    turns: Scheduler<Class, Flow>,
}

impl LinkQueues {
    fn append_frame(&mut self, priority: Priority, frame: Vec<u8>) {
        self.total_bytes += frame.len();
        let messages = &mut self.messages[priority as usize];
        match messages.back_mut() {
            Some(message) if message.len() < TARGET_MESSAGE_BYTES => message.extend(frame),
            _ => messages.push_back(frame),
        }
    }

    /// Moves a circuit's next frame to the messages and returns its length.
    fn run_stream_turn(&mut self, class: Class, number: CircuitNumber) -> Option<usize> {
        let stream = self.streams.get_mut(&number)?;
        let frame = stream.frames.pop_front()?;
        let length = frame.len();
        stream.byte_count -= length;
        self.stream_bytes -= length;
        if stream.frames.is_empty() {
            self.streams.remove(&number);
        } else {
            self.turns.activate(class, Flow::Circuit(number));
        }
        self.turns.charge(class, Flow::Circuit(number), length);
        self.append_frame(class.get_priority(), frame);
        Some(length)
    }
}

#[derive(Default)]
pub(super) struct Outbox {
    links: BTreeMap<LinkId, LinkQueues>,
    ready_links: BTreeSet<LinkId>,
    request_links: Vec<LinkId>,
    bulk_bytes: usize,
}

impl Outbox {
    pub(super) fn add_link(&mut self, link: LinkId) {
        let queues = LinkQueues {
            messages: Default::default(),
            total_bytes: 0,
            streams: BTreeMap::new(),
            stream_bytes: 0,
            turns: Scheduler::new(QUANTUM_BYTES, Class::WEIGHTS),
        };
        self.links.insert(link, queues);
    }

    pub(super) fn remove_link(&mut self, link: LinkId) {
        self.ready_links.remove(&link);

        self.bulk_bytes -= self
            .links
            .remove(&link)
            .map_or(0, |queues| queues.stream_bytes);
    }

    /// Returns the circuit bytes queued over all links.
    pub(super) fn get_bulk_bytes(&self) -> usize {
        self.bulk_bytes
    }

    /// Returns the link with the most circuit bytes queued.
    pub(super) fn find_longest_queue(&self) -> Option<LinkId> {
        let longest = self
            .links
            .iter()
            .max_by_key(|(_, queues)| queues.stream_bytes);
        longest.map(|(link, _)| *link)
    }

    /// Omits circuit data, which other nodes send and which has a node-wide limit of its own.
    pub(super) fn count_link_bytes(&self, link: LinkId) -> usize {
        let messages = self
            .links
            .get(&link)
            .into_iter()
            .flat_map(|queues| &queues.messages);
        messages.flatten().map(Vec::capacity).sum()
    }

    /// Returns a count that grows by the length of every frame that becomes ready for `link`.
    pub(super) fn count_ready_bytes(&self, link: LinkId) -> usize {
        self.links.get(&link).map_or(0, |queues| queues.total_bytes)
    }

    pub(super) fn has_live_capacity(&self, link: LinkId) -> bool {
        (self.links.get(&link)).is_some_and(|queues| {
            queues.messages[Priority::Interactive as usize].len() < MAX_LIVE_MESSAGE_COUNT
        })
    }

    pub(super) fn send_control(&mut self, link: LinkId, frame: &Frame<'_>) {
        self.send_frame(link, Priority::Control, frame);
    }

    pub(super) fn send_frame(&mut self, link: LinkId, priority: Priority, frame: &Frame<'_>) {
        self.request_links
            .extend(frame.is_request().then_some(link));
        self.send_encoded(link, priority, encode_value(frame));
    }

    pub(super) fn send_encoded(&mut self, link: LinkId, priority: Priority, frame: Vec<u8>) {
        if let Some(queues) = self.links.get_mut(&link) {
            queues.append_frame(priority, frame);
            self.ready_links.insert(link);
        }
    }

    pub(super) fn request_turn(&mut self, link: LinkId, class: Class, channel: ChannelId) {
        if let Some(queues) = self.links.get_mut(&link)
            && !queues.turns.contains(class, Flow::Channel(channel))
        {
            queues.turns.activate(class, Flow::Channel(channel));

            self.ready_links.insert(link);
        }
    }

    /// Charges a channel for its frames since [`Self::count_ready_bytes`] returned `ready_bytes`.
    pub(super) fn end_turn(
        &mut self,
        link: LinkId,
        class: Class,
        channel: ChannelId,
        ready_bytes: usize,
    ) {
        if let Some(queues) = self.links.get_mut(&link) {
            queues.turns.charge(
                class,
                Flow::Channel(channel),
                queues.total_bytes - ready_bytes,
            );
        }
    }

    /// Queues an encoded frame of a circuit and returns the bytes now queued for that circuit.
    pub(super) fn queue_record(
        &mut self,
        link: LinkId,
        class: Class,
        number: CircuitNumber,
        frame: Vec<u8>,
    ) -> usize {
        let Some(queues) = self.links.get_mut(&link) else {
            return 0;
        };
        let stream = queues.streams.entry(number).or_default();
        stream.byte_count += frame.len();
        queues.stream_bytes += frame.len();
        self.bulk_bytes += frame.len();
        stream.frames.push_back(frame);
        queues.turns.activate(class, Flow::Circuit(number));

        self.ready_links.insert(link);
        stream.byte_count
    }

    pub(super) fn is_backlogged(&self, link: LinkId) -> bool {
        self.links.get(&link).is_some_and(|queues| {
            !queues.turns.is_empty() || !queues.messages[Priority::CatchUp as usize].is_empty()
        })
    }

    pub(super) fn has_stream(&self, link: LinkId, number: CircuitNumber) -> bool {
        (self.links.get(&link)).is_some_and(|queues| queues.streams.contains_key(&number))
    }

    pub(super) fn discard_stream(&mut self, link: LinkId, number: CircuitNumber) {
        if let Some(queues) = self.links.get_mut(&link)
            && let Some(stream) = queues.streams.remove(&number)
        {
            queues.turns.remove_peer(Flow::Circuit(number));
            queues.stream_bytes -= stream.byte_count;
            self.bulk_bytes -= stream.byte_count;
        }
    }

    /// Returns a link that has been sent a request.
    pub(super) fn poll_request(&mut self) -> Option<LinkId> {
        self.request_links.pop()
    }

    pub(super) fn poll_ready(&mut self) -> Option<LinkId> {
        self.ready_links.pop_first()
    }

    /// Returns the next message of `link`, or the turn that must run before it is complete.
    pub(super) fn poll_output(&mut self, link: LinkId, bulk_allowed: bool) -> Option<Output> {
        let queues = self.links.get_mut(&link)?;
        let priorities = [Priority::Control, Priority::Interactive, Priority::CatchUp];
        let priorities = &priorities[..2 + usize::from(bulk_allowed)];
        loop {
            let next = priorities.iter().find_map(|priority| {
                Some((
                    *priority,
                    queues.messages[*priority as usize].front()?.len(),
                ))
            });
            let can_grow = next.is_none_or(|(priority, length)| {
                priority == Priority::CatchUp && length < TARGET_MESSAGE_BYTES
            });
            let is_eligible = |class| bulk_allowed || class == Class::Urgent;
            match can_grow
                .then(|| queues.turns.pop_where(is_eligible))
                .flatten()
            {
                Some((class, Flow::Channel(channel), ())) => {
                    return Some(Output::Turn(class, channel));
                }
                Some((class, Flow::Circuit(number), ())) => {
                    self.bulk_bytes -= queues.run_stream_turn(class, number).unwrap_or(0);
                }
                None => {
                    let (priority, _) = next?;
                    return Some(Output::Message(
                        priority,
                        queues.messages[priority as usize].pop_front()?,
                    ));
                }
            }
        }
    }
}
