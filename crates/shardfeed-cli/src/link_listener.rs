//! Passes the streams from browsers to the node, which applies its limits to them as to TCP.

use std::io;
use std::net::SocketAddr;

use shardfeed_node::runtime::{BoxedFuture, BoxedStream, Transport};
use tokio::sync::{Mutex, mpsc};

const BACKLOG_LENGTH: usize = 4096;

type Incoming = (BoxedStream, String);

pub(crate) struct LinkListener {
    sender: mpsc::Sender<Incoming>,
    receiver: Mutex<mpsc::Receiver<Incoming>>,
}

impl LinkListener {
    /// Queues `stream` for the node, or closes it if the backlog is full.
    pub(crate) fn push_stream(&self, stream: BoxedStream, source: SocketAddr) {
        drop(self.sender.try_send((stream, source.to_string())));
    }
}

impl Default for LinkListener {
    fn default() -> Self {
        let (sender, receiver) = mpsc::channel(BACKLOG_LENGTH);
        Self {
            sender,
            receiver: Mutex::new(receiver),
        }
    }
}

impl Transport for LinkListener {
    fn dial<'a>(&'a self, _: &'a str) -> BoxedFuture<'a, BoxedStream> {
        Box::pin(async { Err(io::ErrorKind::Unsupported.into()) })
    }

    fn accept(&self) -> BoxedFuture<'_, Incoming> {
        Box::pin(async {
            let incoming = self.receiver.lock().await.recv().await;
            incoming.ok_or(io::ErrorKind::BrokenPipe.into())
        })
    }
}
