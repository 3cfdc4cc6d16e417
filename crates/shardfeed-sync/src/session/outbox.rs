//! The ordered queue of every frame that is not part of a pull's response.

use std::collections::VecDeque;

use super::frame::{Frame, Target, TopicFrame};

/// Frames are appended to a message until it reaches this length.
const TARGET_MESSAGE_BYTES: usize = 32 * 1024;

#[derive(Default)]
pub(super) struct Outbox {
    messages: VecDeque<Vec<u8>>,
    queued_bytes: usize,
    ackable_count: u64,
}

impl Outbox {
    pub(super) fn queue_frame(&mut self, frame: &Frame<'_>) {
        let reusable = self
            .messages
            .pop_back_if(|message| message.len() < TARGET_MESSAGE_BYTES);
        let mut message = reusable.unwrap_or_default();
        let previous_length = message.len();
        frame.encode(&mut message);
        self.queued_bytes += message.len() - previous_length;
        self.messages.push_back(message);
    }

    pub(super) fn queue_topic_frame(&mut self, target: Target, frame: TopicFrame<'_>) {
        self.ackable_count += u64::from(frame.needs_ack());
        self.queue_frame(&Frame::Topic(target, frame));
    }

    pub(super) fn pop_message(&mut self) -> Option<Vec<u8>> {
        self.messages
            .pop_front()
            .inspect(|message| self.queued_bytes -= message.len())
    }

    /// Whether frames that can be produced later should be produced now.
    pub(super) fn has_capacity(&self) -> bool {
        self.queued_bytes < TARGET_MESSAGE_BYTES
    }

    /// Whether a live entry or what it waits for may be queued. Other frames never fill this capacity.
    pub(super) fn has_live_capacity(&self) -> bool {
        self.queued_bytes < 4 * TARGET_MESSAGE_BYTES
    }

    pub(super) fn get_queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    /// Returns how many frames so far the peer must acknowledge.
    pub(super) fn get_ackable_count(&self) -> u64 {
        self.ackable_count
    }
}
