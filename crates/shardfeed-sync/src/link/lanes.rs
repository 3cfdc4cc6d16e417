//! Per-priority message queues, and the fragmentation that lets an urgent message overtake a long one.

use std::collections::VecDeque;

use super::frame::{Fragment, Frame, MAX_FRAGMENT_HEADER_BYTES, PRIORITIES};
use super::{LinkError, MAX_QUEUED_BYTES, Protocol};
use crate::{MAX_MESSAGE_BYTES, Priority};

#[derive(Default)]
struct Lane {
    messages: VecDeque<(Protocol, Vec<u8>)>,
    /// How much of the first message has been sent.
    offset: usize,
    queued_bytes: usize,
}

#[derive(Default)]
pub(super) struct SendLanes([Lane; PRIORITIES.len()]);

impl SendLanes {
    pub(super) fn count_bytes(&self) -> usize {
        self.count_bytes_down_to(Priority::File)
    }

    pub(super) fn count_bytes_down_to(&self, lowest_priority: Priority) -> usize {
        self.0[..=lowest_priority as usize]
            .iter()
            .map(|lane| lane.queued_bytes)
            .sum()
    }

    pub(super) fn push_message(
        &mut self,
        priority: Priority,
        protocol: Protocol,
        message: Vec<u8>,
    ) -> Result<(), LinkError> {
        check_message_length(message.len())?;
        if self.count_bytes() + message.len() > MAX_QUEUED_BYTES {
            return Err(LinkError::QueueOverflow);
        }
        let lane = &mut self.0[priority as usize];
        lane.queued_bytes += message.len();
        lane.messages.push_back((protocol, message));
        Ok(())
    }

    pub(super) fn get_queued_bytes(&self, priority: Priority) -> usize {
        self.0[priority as usize].queued_bytes
    }

    /// Moves fragments into `record` until it is full, most urgent first.
    pub(super) fn fill_record(
        &mut self,
        lowest_priority: Priority,
        max_bytes: usize,
        record: &mut Vec<u8>,
    ) {
        for (lane, priority) in self.0[..=lowest_priority as usize]
            .iter_mut()
            .zip(PRIORITIES)
        {
            while let Some((protocol, message)) = lane.messages.front() {
                let free_bytes = max_bytes.saturating_sub(record.len() + MAX_FRAGMENT_HEADER_BYTES);
                if free_bytes == 0 {
                    return;
                }
                let end = message.len().min(lane.offset + free_bytes);
                let is_last = end == message.len();
                Frame::Fragment(Fragment {
                    protocol: *protocol,
                    priority,
                    is_last,
                    bytes: &message[lane.offset..end],
                })
                .encode(record);
                lane.queued_bytes -= end - lane.offset;
                lane.offset = end;
                if is_last {
                    lane.messages.pop_front();
                    lane.offset = 0;
                }
            }
            lane.messages.shrink_to(8);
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
