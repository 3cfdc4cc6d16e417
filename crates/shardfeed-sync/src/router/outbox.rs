//! What waits for each link: frames that are ready, and the flows that take turns to add more.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use shardfeed_core::codec::encode_value;

use super::ChannelId;
use super::streams::{StreamGroup, StreamPosition, Streams};
use super::wire::{CircuitNumber, Frame};
use crate::{LinkId, Priority, Scheduler};

/// Frames are added to a message until it has this size.
const TARGET_MESSAGE_BYTES: usize = 8 * 1024;
/// A flow keeps its turn for this long, so that most backlogs finish in one.
const QUANTUM_BYTES: u32 = 32 * 1024;
/// With more interactive messages than this waiting, live updates are left to the backlog.
const MAX_LIVE_MESSAGE_COUNT: usize = 32;

/// The classes of flows.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Class {
    /// A user is waiting.
    Urgent,
    /// A relay's backlog in a channel with live updates, which may not attach without it.
    Active,
    /// A backlog that many other subscribers wait for.
    Shared,
    Backlog,
}

impl Class {
    const BULK_WEIGHTS: [(Self, u16); 3] =
        [(Self::Active, 64), (Self::Shared, 8), (Self::Backlog, 1)];

    pub(super) fn get_priority(self) -> Priority {
        match self {
            Self::Urgent => Priority::Interactive,
            Self::Active | Self::Shared | Self::Backlog => Priority::CatchUp,
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Flow {
    Streams(StreamGroup),
    Channel(ChannelId),
}

pub(super) enum Output {
    Message(Priority, Vec<u8>),
    /// The channel may send frames now. [`Outbox::end_turn`] must follow.
    Turn(Class, ChannelId),
}

struct LinkQueues {
    /// By priority: control, interactive and catch-up.
    messages: [VecDeque<Vec<u8>>; 3],
    /// The bytes added to `messages` so far.
    total_bytes: usize,
    streams: Streams,
    /// The link divides its bytes between these two. With one scheduler, urgent flows would also take the
    /// turns that it gives to backlog.
    urgent_turns: Scheduler<Class, Flow>,
    bulk_turns: Scheduler<Class, Flow>,
}

impl LinkQueues {
    fn get_turns_mut(&mut self, class: Class) -> &mut Scheduler<Class, Flow> {
        match class {
            Class::Urgent => &mut self.urgent_turns,
            Class::Active | Class::Shared | Class::Backlog => &mut self.bulk_turns,
        }
    }

    fn append_frame(&mut self, priority: Priority, frame: Vec<u8>) {
        self.total_bytes += frame.len();
        let messages = &mut self.messages[priority as usize];
        match messages.back_mut() {
            Some(message) if message.len() < TARGET_MESSAGE_BYTES => message.extend(frame),
            _ => messages.push_back(frame),
        }
    }

    /// Moves the next frame of `group` to the messages and returns its length.
    fn run_stream_turn(&mut self, class: Class, group: StreamGroup) -> Option<usize> {
        let frame = self.streams.pop_frame(class, group)?;
        let length = frame.len();
        if self.streams.contains_group(class, group) {
            self.get_turns_mut(class)
                .activate(class, Flow::Streams(group));
        }
        self.get_turns_mut(class)
            .charge(class, Flow::Streams(group), length);
        self.append_frame(class.get_priority(), frame);
        Some(length)
    }
}

#[derive(Default)]
pub(super) struct Outbox {
    links: BTreeMap<LinkId, LinkQueues>,
    ready_links: BTreeSet<LinkId>,
    /// The links that have gained a [delayable](Frame::is_delayable) frame, which does not make them ready.
    delayable_links: Vec<LinkId>,
    request_links: Vec<LinkId>,
    bulk_bytes: usize,
}

impl Outbox {
    pub(super) fn add_link(&mut self, link: LinkId) {
        let queues = LinkQueues {
            messages: Default::default(),
            total_bytes: 0,
            streams: Streams::default(),
            urgent_turns: Scheduler::new(QUANTUM_BYTES, [(Class::Urgent, 1)]),
            bulk_turns: Scheduler::new(QUANTUM_BYTES, Class::BULK_WEIGHTS),
        };
        self.links.insert(link, queues);
    }

    pub(super) fn remove_link(&mut self, link: LinkId) {
        self.ready_links.remove(&link);

        self.bulk_bytes -= self
            .links
            .remove(&link)
            .map_or(0, |queues| queues.streams.count_bytes());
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
            .max_by_key(|(_, queues)| queues.streams.count_bytes());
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
        if !frame.is_delayable() || priority != Priority::Interactive {
            self.send_encoded(link, priority, encode_value(frame));
        } else if let Some(queues) = self.links.get_mut(&link) {
            queues.append_frame(priority, encode_value(frame));
            self.delayable_links.push(link);
        }
    }

    pub(super) fn send_encoded(&mut self, link: LinkId, priority: Priority, frame: Vec<u8>) {
        if let Some(queues) = self.links.get_mut(&link) {
            queues.append_frame(priority, frame);
            self.ready_links.insert(link);
        }
    }

    pub(super) fn request_turn(&mut self, link: LinkId, class: Class, channel: ChannelId) {
        if let Some(queues) = self.links.get_mut(&link)
            && !queues
                .get_turns_mut(class)
                .contains(class, Flow::Channel(channel))
        {
            queues
                .get_turns_mut(class)
                .activate(class, Flow::Channel(channel));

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
            let byte_count = queues.total_bytes - ready_bytes;
            queues
                .get_turns_mut(class)
                .charge(class, Flow::Channel(channel), byte_count);
        }
    }

    /// Queues an encoded frame of a circuit and returns the bytes now queued for that circuit.
    pub(super) fn queue_record(
        &mut self,
        link: LinkId,
        position: StreamPosition,
        frame: Vec<u8>,
    ) -> usize {
        let Some(queues) = self.links.get_mut(&link) else {
            return 0;
        };
        self.bulk_bytes += frame.len();
        queues
            .get_turns_mut(position.class)
            .activate(position.class, Flow::Streams(position.group));
        self.ready_links.insert(link);
        queues.streams.push_frame(position, frame)
    }

    pub(super) fn is_backlogged(&self, link: LinkId) -> bool {
        self.links.get(&link).is_some_and(|queues| {
            !queues.urgent_turns.is_empty()
                || !queues.bulk_turns.is_empty()
                || !queues.messages[Priority::CatchUp as usize].is_empty()
        })
    }

    pub(super) fn has_stream(&self, link: LinkId, number: CircuitNumber) -> bool {
        (self.links.get(&link)).is_some_and(|queues| queues.streams.contains_stream(number))
    }

    pub(super) fn discard_stream(&mut self, link: LinkId, number: CircuitNumber) {
        if let Some(queues) = self.links.get_mut(&link) {
            self.bulk_bytes -= queues.streams.remove_stream(number);
        }
    }

    /// Returns a link that has been sent a request.
    pub(super) fn poll_request(&mut self) -> Option<LinkId> {
        self.request_links.pop()
    }

    pub(super) fn poll_delayable(&mut self) -> Option<LinkId> {
        self.delayable_links.pop()
    }

    pub(super) fn mark_ready(&mut self, link: LinkId) {
        (self.ready_links).extend(self.links.contains_key(&link).then_some(link));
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
            let turn = match next {
                Some((Priority::CatchUp, ..TARGET_MESSAGE_BYTES)) => queues.bulk_turns.pop(),
                Some(_) => None,
                None => (bulk_allowed.then(|| queues.bulk_turns.pop()).flatten())
                    .or_else(|| queues.urgent_turns.pop()),
            };
            match turn {
                Some((class, Flow::Channel(channel), ())) => {
                    return Some(Output::Turn(class, channel));
                }
                Some((class, Flow::Streams(group), ())) => {
                    self.bulk_bytes -= queues.run_stream_turn(class, group).unwrap_or(0);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_turn_for_backlog_sends_backlog_while_urgent_circuits_have_data() {
        let (link, mut outbox) = (LinkId(0), Outbox::default());
        outbox.add_link(link);
        for (class, number, frame_count, length) in
            [(Class::Urgent, 0, 200, 8000), (Class::Backlog, 1, 1, 500)]
        {
            let group = StreamGroup::Single(number);
            let position = StreamPosition {
                class,
                group,
                number,
                offset: 0,
            };
            for _ in 0..frame_count {
                outbox.queue_record(link, position, vec![0; length]);
            }
        }
        let priorities =
            [false, true, false].map(
                |bulk_allowed| match outbox.poll_output(link, bulk_allowed) {
                    Some(Output::Message(priority, _)) => Some(priority),
                    _ => None,
                },
            );
        let expected = [
            Priority::Interactive,
            Priority::CatchUp,
            Priority::Interactive,
        ];
        assert_eq!(priorities, expected.map(Some));
    }
}
