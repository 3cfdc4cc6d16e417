//! The open connections of a node, and the queues between them and the forwarder.

use std::collections::{BinaryHeap, HashMap};
use std::io;
use std::time::Duration;

use shardfeed_sync::LinkId;
use tokio::sync::mpsc;

use super::BoxedStream;
use super::clock::SystemClock;
use super::connection::{Connection, Input, InputSender, PeerEvent, StreamEvent};
use super::fair_queue::FairQueue;
use super::session_backlog::SessionInput;
use crate::engine::Forwarder;

/// The most bytes that wait for all streams together. The stream with the most is closed first.
const MAX_UNWRITTEN_BYTES: usize = 64 << 20;
const UNWRITTEN_CHECK_INTERVAL_BYTES: usize = 1 << 20;

pub(super) struct Streams {
    clock: SystemClock,
    connections: HashMap<LinkId, Connection>,
    pub(super) input_sender: InputSender,
    input_receiver: mpsc::UnboundedReceiver<Input>,
    /// The input that ended [`Self::wait_for_input`].
    first_input: Option<Input>,
    backlog: FairQueue<StreamEvent<Vec<u8>>>,
    /// Input that needs the whole engine.
    pub(super) peer_events: Vec<PeerEvent>,
    /// What the forwarder has left of the input.
    pub(super) session_inputs: Vec<SessionInput>,
    /// The output since [`MAX_UNWRITTEN_BYTES`] was last checked.
    unchecked_output_bytes: usize,
}

impl Streams {
    pub(super) fn new(clock: SystemClock) -> Self {
        let (input_sender, input_receiver) = InputSender::create_channel();
        Self {
            clock,
            connections: HashMap::new(),
            input_sender,
            input_receiver,
            first_input: None,
            backlog: FairQueue::new(),
            peer_events: Vec::new(),
            session_inputs: Vec::new(),
            unchecked_output_bytes: 0,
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
        if self.backlog.is_empty() && self.peer_events.is_empty() && self.first_input.is_none() {
            self.first_input = self.input_receiver.recv().await;
        }
    }

    /// Sorts the input that has arrived into the backlog and [`Self::peer_events`].
    pub(super) fn collect_input(&mut self, forwarder: &Forwarder<'_>) {
        let input_count = self.input_receiver.len();
        let inputs = std::iter::from_fn(|| self.input_receiver.try_recv().ok()).take(input_count);
        for input in self.first_input.take().into_iter().chain(inputs) {
            match input {
                Input::Stream(link, event) => {
                    let is_backhaul = forwarder.is_backhaul(link);
                    if is_backhaul && let Some(connection) = self.connections.get(&link) {
                        connection.mark_backhaul();
                    }
                    self.backlog
                        .push_item(link, event.count_bytes(), event, is_backhaul);
                }
                Input::Peer(event) => self.peer_events.push(event),
            }
        }
    }

    /// Passes the backlog to `forwarder` for about `max_duration`. Returns whether input remains.
    pub(super) fn forward_input(
        &mut self,
        forwarder: &mut Forwarder<'_>,
        max_duration: Duration,
    ) -> bool {
        // The forwarder would drop the first bytes of a link whose handshake has not started.
        if self
            .peer_events
            .iter()
            .any(|event| matches!(event, PeerEvent::Connected(_)))
        {
            return !self.backlog.is_empty();
        }
        self.backlog.serve_items(max_duration, |link, event| {
            let event = match event {
                StreamEvent::Read(bytes, receipt) => {
                    let received_at = shardfeed_core::Instant::ZERO
                        + (self.clock.read_time() - shardfeed_core::Instant::ZERO)
                            .saturating_sub(receipt.received_at.elapsed());
                    StreamEvent::Read(forwarder.handle_bytes(link, &bytes, received_at), receipt)
                }
                StreamEvent::Disconnected(error) => StreamEvent::Disconnected(error),
            };
            let is_backhaul = forwarder.is_backhaul(link);
            self.session_inputs.push(SessionInput {
                link,
                is_backhaul,
                event,
            });
            forwarder.accepts_input()
        });
        !self.backlog.is_empty()
    }

    /// Queues `bytes` for the link's stream, and rejects the links that are over a limit.
    pub(super) fn transmit_bytes(
        &mut self,
        forwarder: &mut Forwarder<'_>,
        link: LinkId,
        bytes: Vec<u8>,
    ) {
        self.unchecked_output_bytes += bytes.len();
        if let Some(connection) = self.connections.get(&link)
            && let Err(reason) = connection.write_queue.push_bytes(bytes)
        {
            self.close_connection(link);
            forwarder.reject_link(link, &reason);
        }
        if self.unchecked_output_bytes >= UNWRITTEN_CHECK_INTERVAL_BYTES {
            self.unchecked_output_bytes = 0;
            self.enforce_unwritten_limit(forwarder);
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

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use shardfeed_core::SeededRng;
    use shardfeed_store::Store;
    use tokio::io::AsyncWriteExt;

    use super::*;
    use crate::engine::Engine;
    use crate::runtime::NodeConfig;

    #[tokio::test]
    async fn the_first_bytes_of_a_dialled_stream_wait_until_its_handshake_has_started() {
        let directory = tempfile::tempdir().unwrap();
        let (clock, mut rng) = (SystemClock::new(0), SeededRng::seed_from_u64(1));
        let store = Store::open(directory.path(), &mut rng).unwrap();
        let config = NodeConfig::new(directory.path()).engine;
        let mut engine = Engine::open(config, store, rng, clock.read_clock()).unwrap();
        let (mut forwarder, mut streams) = (engine.split().0, Streams::new(clock));

        let (local, mut remote) = tokio::io::duplex(1);
        remote.write_u8(2).await.unwrap();
        let connected = Input::Peer(PeerEvent::Connected(LinkId(1)));
        streams.input_sender.send_input(connected).unwrap();
        streams.open_connection(LinkId(1), async { Ok(Box::new(local) as BoxedStream) });
        while streams.backlog.is_empty() {
            tokio::task::yield_now().await;
            streams.collect_input(&forwarder);
        }

        streams.forward_input(&mut forwarder, Duration::MAX);
        assert!(streams.session_inputs.is_empty());
        streams.peer_events.clear();
        streams.forward_input(&mut forwarder, Duration::MAX);
        assert_eq!(streams.session_inputs.len(), 1);
    }
}
