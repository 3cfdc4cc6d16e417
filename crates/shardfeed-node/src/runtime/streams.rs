//! The open connections of a node, and the queues between them and the engine.

use std::collections::{BinaryHeap, HashMap};
use std::io;
use std::sync::Arc;

use shardfeed_sync::LinkId;
use tokio::sync::mpsc;

use super::BoxedStream;
use super::clock::SystemClock;
use super::connection::{Connection, InputSender, StreamEvent};
use super::write_queue::WriteQueue;
use crate::engine::Forwarder;

/// The most bytes that wait for all streams together. The stream with the most is closed first.
const MAX_UNWRITTEN_BYTES: usize = 64 << 20;
const UNWRITTEN_CHECK_INTERVAL_BYTES: usize = 1 << 20;
/// Waking a writer from the engine's thread can take a system call. From this many on, a task wakes them.
const MIN_DELEGATED_WAKE_COUNT: usize = 4;

pub(super) struct Streams {
    connections: HashMap<LinkId, Connection>,
    pub(super) input_sender: InputSender,
    input_receiver: mpsc::UnboundedReceiver<StreamEvent>,
    /// The input that ended [`Self::wait_for_input`].
    first_input: Option<StreamEvent>,
    /// The latest addresses from discovery, until the driver takes them.
    pub(super) discovered: Option<super::discovery::DiscoveredPeers>,
    /// The output since [`MAX_UNWRITTEN_BYTES`] was last checked.
    unchecked_output_bytes: usize,
    /// The queues whose writers wait for [`Self::flush_output`].
    unflushed_queues: Vec<Arc<WriteQueue>>,
}

impl Streams {
    pub(super) fn new(clock: SystemClock) -> Self {
        let (input_sender, input_receiver) = InputSender::create_channel(clock);
        Self {
            connections: HashMap::new(),
            input_sender,
            input_receiver,
            first_input: None,
            discovered: None,
            unchecked_output_bytes: 0,
            unflushed_queues: Vec::new(),
        }
    }

    pub(super) fn count_connections(&self) -> usize {
        self.connections.len()
    }

    pub(super) fn open_connection(
        &mut self,
        link: LinkId,
        stream: impl Future<Output = io::Result<BoxedStream>> + Send + 'static,
    ) {
        self.connections.insert(
            link,
            Connection::spawn(link, stream, self.input_sender.clone()),
        );
    }

    pub(super) fn close_connection(&mut self, link: LinkId) {
        self.connections.remove(&link);
    }

    pub(super) async fn wait_for_input(&mut self) {
        if self.discovered.is_none() && self.first_input.is_none() {
            self.first_input = self.input_receiver.recv().await;
        }
    }

    /// Passes the input that has arrived to `forwarder`.
    pub(super) fn collect_input(&mut self, forwarder: &mut Forwarder<'_>) {
        for _ in 0..=self.input_receiver.len() {
            match self
                .first_input
                .take()
                .or_else(|| self.input_receiver.try_recv().ok())
            {
                Some(StreamEvent::Input(link, input)) => {
                    if let Some(connection) = self.connections.get(&link) {
                        if forwarder.is_backhaul(link) {
                            connection.mark_backhaul();
                        }
                        forwarder.push_input(link, input);
                    }
                }
                Some(StreamEvent::Accepted(stream, address)) => self.open_connection(
                    forwarder.accept_link(address),
                    std::future::ready(Ok(stream)),
                ),
                Some(StreamEvent::Discovered(addresses)) => self.discovered = Some(addresses),
                None => return,
            }
        }
    }

    /// Queues `bytes` for the link's stream, and rejects the links that are over a limit. [`Self::flush_output`] must follow.
    pub(super) fn transmit_bytes(
        &mut self,
        forwarder: &mut Forwarder<'_>,
        link: LinkId,
        bytes: Vec<u8>,
    ) {
        self.unchecked_output_bytes += bytes.len();
        if let Some(Connection { write_queue, .. }) = self.connections.get(&link) {
            match write_queue.push_bytes(bytes) {
                Ok(true) => self.unflushed_queues.push(write_queue.clone()),
                Ok(false) => {}
                Err(reason) => {
                    self.close_connection(link);
                    forwarder.reject_link(link, &reason);
                }
            }
        }
        if self.unchecked_output_bytes >= UNWRITTEN_CHECK_INTERVAL_BYTES {
            self.flush_output();
            self.unchecked_output_bytes = 0;
            self.enforce_unwritten_limit(forwarder);
        }
    }

    /// Starts writing the queued bytes.
    pub(super) fn flush_output(&mut self) {
        let queues = std::mem::take(&mut self.unflushed_queues);
        let is_delegated = queues.len() >= MIN_DELEGATED_WAKE_COUNT;
        let wake_writers = move || queues.iter().for_each(|queue| queue.wake_writer());
        match is_delegated {
            true => drop(tokio::spawn(async move { wake_writers() })),
            false => wake_writers(),
        }
    }

    fn enforce_unwritten_limit(&mut self, forwarder: &mut Forwarder<'_>) {
        let mut sizes: BinaryHeap<_> = self
            .connections
            .iter()
            .map(|(link, connection)| (connection.write_queue.get_unwritten_bytes(), *link))
            .collect();
        let mut total_bytes: usize = sizes.iter().map(|(byte_count, _)| byte_count).sum();
        while total_bytes > MAX_UNWRITTEN_BYTES
            && let Some((byte_count, link)) = sizes.pop()
        {
            total_bytes -= byte_count;
            self.close_connection(link);
            forwarder.reject_link(
                link,
                &format_args!("over the limit of {MAX_UNWRITTEN_BYTES} unread bytes for all links"),
            );
        }
    }
}
