//! Per-priority message queues, and the fragmentation that lets an urgent message overtake a long one.
//!
//! Priorities share a link by weight. A message never overtakes a more urgent one that was queued
//! before it, so a protocol can rely on that order.

use std::collections::VecDeque;

use super::frame::{Fragment, Frame, MAX_FRAGMENT_HEADER_BYTES, PRIORITIES};
use super::{LinkError, MAX_QUEUED_BYTES, Protocol, TransportConfig};
use crate::{MAX_MESSAGE_BYTES, Priority, Scheduler};

struct Message {
    /// Its position among all messages of the link.
    number: u64,
    protocol: Protocol,
    bytes: Vec<u8>,
}

#[derive(Default)]
struct Lane {
    messages: VecDeque<Message>,
    /// How much of the first message has been sent.
    offset: usize,
    /// An empty message counts as one byte.
    queued_bytes: usize,
}

pub(super) struct SendLanes {
    lanes: [Lane; PRIORITIES.len()],
    scheduler: Scheduler<Priority, ()>,
    message_count: u64,
}

impl SendLanes {
    pub(super) fn new(config: &TransportConfig) -> Self {
        let weights = PRIORITIES.map(|priority| (priority, config.get_weight(priority)));
        Self {
            lanes: Default::default(),
            scheduler: Scheduler::new(config.quantum_bytes, weights),
            message_count: 0,
        }
    }

    pub(super) fn count_bytes_down_to(&self, lowest_priority: Priority) -> usize {
        self.lanes[..=lowest_priority as usize]
            .iter()
            .map(|lane| lane.queued_bytes)
            .sum()
    }

    pub(super) fn get_queued_bytes(&self, priority: Priority) -> usize {
        self.lanes[priority as usize].queued_bytes
    }

    /// Returns the lowest priority down to which at most `max_bytes` are queued.
    pub(super) fn find_lowest_priority_within(&self, max_bytes: usize) -> Option<Priority> {
        PRIORITIES
            .into_iter()
            .rfind(|priority| self.count_bytes_down_to(*priority) <= max_bytes)
    }

    pub(super) fn push_message(
        &mut self,
        priority: Priority,
        protocol: Protocol,
        bytes: Vec<u8>,
    ) -> Result<(), LinkError> {
        check_message_length(bytes.len())?;
        if self.count_bytes_down_to(Priority::File) + bytes.len() > MAX_QUEUED_BYTES {
            return Err(LinkError::QueueOverflow);
        }
        self.message_count += 1;
        let lane = &mut self.lanes[priority as usize];
        lane.queued_bytes += bytes.len().max(1);
        lane.messages.push_back(Message {
            number: self.message_count,
            protocol,
            bytes,
        });
        Ok(())
    }

    /// Drops the messages of `priority` that match and of which nothing has been sent.
    pub(super) fn discard_messages(
        &mut self,
        priority: Priority,
        is_match: impl Fn(Protocol, &[u8]) -> bool,
    ) {
        let lane = &mut self.lanes[priority as usize];
        let mut is_started = lane.offset > 0;
        lane.messages.retain(|message| {
            let is_kept =
                std::mem::take(&mut is_started) || !is_match(message.protocol, &message.bytes);
            if !is_kept {
                lane.queued_bytes -= message.bytes.len().max(1);
            }
            is_kept
        });
    }

    /// Moves fragments down to `lowest_priority` into `record` until it has `max_bytes`.
    pub(super) fn fill_record(
        &mut self,
        lowest_priority: Priority,
        max_bytes: usize,
        record: &mut Vec<u8>,
    ) {
        while let free_bytes @ 1.. =
            max_bytes.saturating_sub(record.len() + MAX_FRAGMENT_HEADER_BYTES)
        {
            let numbers = self.lanes.each_ref().map(|lane| {
                lane.messages
                    .front()
                    .map_or(u64::MAX, |message| message.number)
            });
            let is_eligible = |priority: Priority| {
                let index = priority as usize;
                priority <= lowest_priority
                    && numbers[index] != u64::MAX
                    && numbers[..index]
                        .iter()
                        .all(|number| *number > numbers[index])
            };
            // Mostly one lane has messages, and the scheduler's memory is not read.
            let eligible = PRIORITIES.into_iter().filter(|other| is_eligible(*other));
            let is_contended = eligible.clone().count() > 1;
            let selected = match is_contended {
                true => {
                    eligible.for_each(|priority| self.scheduler.activate(priority, ()));
                    (self.scheduler.pop_where(is_eligible)).map(|(priority, ..)| priority)
                }
                false => eligible.min(),
            };
            let Some(priority) = selected else {
                return;
            };
            let lane = &mut self.lanes[priority as usize];
            let Message {
                protocol, bytes, ..
            } = &lane.messages[0];
            let end = bytes.len().min(lane.offset + free_bytes);
            let (is_last, bytes) = (end == bytes.len(), &bytes[lane.offset..end]);
            Frame::Fragment(Fragment {
                protocol: *protocol,
                priority,
                is_last,
                bytes,
            })
            .encode(record);
            if is_contended {
                self.scheduler.charge(priority, (), bytes.len());
            }
            lane.queued_bytes -= bytes.len().max(1);
            lane.offset = end;
            if is_last {
                lane.messages.pop_front();
                lane.offset = 0;
            }
            if lane.messages.is_empty() {
                lane.messages.shrink_to(4);
            }
        }
    }
}

#[derive(Default)]
pub(super) struct Reassembler([Vec<u8>; PRIORITIES.len()]);

impl Reassembler {
    pub(super) fn count_bytes(&self) -> usize {
        self.0.iter().map(Vec::capacity).sum()
    }

    /// Returns the message that `fragment` completes.
    pub(super) fn push_fragment(
        &mut self,
        fragment: &Fragment<'_>,
    ) -> Result<Option<Vec<u8>>, LinkError> {
        let partial = &mut self.0[fragment.priority as usize];
        check_message_length(partial.len() + fragment.bytes.len())?;
        partial.extend_from_slice(fragment.bytes);
        Ok(fragment.is_last.then(|| std::mem::take(partial)))
    }
}

fn check_message_length(length: usize) -> Result<(), LinkError> {
    if length > MAX_MESSAGE_BYTES {
        Err(LinkError::MessageTooLarge(length))
    } else {
        Ok(())
    }
}
