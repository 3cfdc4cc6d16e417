//! Session messages that wait for the store. Forwarded traffic of the same link passes them.

use std::io;
use std::time::Duration;

use shardfeed_sync::LinkId;

use super::connection::StreamEvent;
use super::fair_queue::FairQueue;
use crate::engine::{SessionMessages, Storer};

pub(super) struct SessionInput {
    pub(super) link: LinkId,
    pub(super) is_backhaul: bool,
    pub(super) event: StreamEvent<SessionMessages>,
}

pub(super) struct SessionBacklog {
    queue: FairQueue<StreamEvent<SessionMessages>>,
    /// The ends of streams whose messages have all been handled.
    pub(super) disconnections: Vec<(LinkId, io::Error)>,
}

impl SessionBacklog {
    pub(super) fn new() -> Self {
        Self {
            queue: FairQueue::new(),
            disconnections: Vec::new(),
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    /// Queues `inputs`. A read without messages may hold part of a long one, so behind other reads
    /// it keeps its receipt too. The input limits then bound this queue.
    pub(super) fn push_inputs(&mut self, inputs: Vec<SessionInput>) {
        for SessionInput {
            link,
            is_backhaul,
            event,
        } in inputs
        {
            let is_empty = matches!(&event, StreamEvent::Read(messages, _) if messages.is_empty());
            if !is_empty || self.queue.has_items(link) {
                let cost_bytes = if is_empty { 0 } else { event.count_bytes() };
                // Devices come first: their requests are cheap and fill the uplink, and their
                // subscriptions tell a relay what to import first.
                self.queue.push_item(link, cost_bytes, event, !is_backhaul);
            }
        }
    }

    /// Passes messages to `storer` for about `max_duration`. Returns whether any remain.
    pub(super) fn store_input(&mut self, storer: &mut Storer<'_>, max_duration: Duration) -> bool {
        self.queue.serve_items(max_duration, |link, event| {
            match event {
                StreamEvent::Read(messages, _) => storer.handle_messages(link, &messages),
                StreamEvent::Disconnected(error) => self.disconnections.push((link, error)),
            }
            storer.accepts_input()
        });
        !self.is_empty()
    }
}
