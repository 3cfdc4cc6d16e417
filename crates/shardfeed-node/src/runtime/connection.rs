//! The tasks that move bytes between streams and the driver.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use shardfeed_sync::LinkId;
use shardfeed_sync::link::MAX_QUEUED_BYTES;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::task::JoinHandle;

use super::{BoxedStream, Transport};

/// An idle connection holds a small read buffer; it grows while reads fill it.
const MIN_READ_BYTES: usize = 2 * 1024;
const MAX_READ_BYTES: usize = 32 * 1024;
/// How many bytes of read buffers may wait for the engine, per connection and in total.
const MAX_CONNECTION_INPUT_BYTES: usize = 2 << 20;
const MAX_TOTAL_INPUT_BYTES: usize = 32 << 20;
/// What a queued read occupies besides its bytes.
const READ_OVERHEAD_BYTES: usize = 256;
/// What a queued write occupies besides its bytes.
const WRITE_OVERHEAD_BYTES: usize = 64;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Bytes, and their share of a queue's capacity.
type Chunk = (Vec<u8>, OwnedSemaphorePermit);

pub(super) enum Input {
    Accepted(BoxedStream, String),
    Connected(LinkId),
    Bytes {
        link: LinkId,
        bytes: Vec<u8>,
        received_at: tokio::time::Instant,
        _permits: (OwnedSemaphorePermit, Option<OwnedSemaphorePermit>),
    },
    Disconnected(LinkId, io::Error),
    /// The addresses to dial on the local network.
    Discovered(BTreeSet<String>),
}

/// The queue to the driver. It is bounded in bytes instead of items, so that thousands of connections
/// with a small read each do not block one another.
#[derive(Clone)]
pub(super) struct InputSender {
    sender: mpsc::UnboundedSender<Input>,
    capacity: Arc<Semaphore>,
}

impl InputSender {
    pub(super) fn create_channel() -> (Self, mpsc::UnboundedReceiver<Input>) {
        let (sender, receiver) = mpsc::unbounded_channel();
        (
            Self {
                sender,
                capacity: Arc::new(Semaphore::new(MAX_TOTAL_INPUT_BYTES)),
            },
            receiver,
        )
    }

    pub(super) fn send_input(&self, input: Input) -> io::Result<()> {
        self.sender
            .send(input)
            .map_err(|_| io::Error::other("the node has stopped"))
    }
}

/// Dropping it closes the stream.
pub(super) struct Connection {
    chunks: mpsc::UnboundedSender<Chunk>,
    capacity: Arc<Semaphore>,
    is_backhaul: Arc<AtomicBool>,
    task: JoinHandle<()>,
}

impl Connection {
    pub(super) fn spawn(
        link: LinkId,
        stream: impl Future<Output = io::Result<BoxedStream>> + Send + 'static,
        inputs: InputSender,
    ) -> Self {
        let (chunks, chunk_receiver) = mpsc::unbounded_channel();
        let is_backhaul = Arc::new(AtomicBool::new(false));
        let is_reader_backhaul = is_backhaul.clone();
        let task = tokio::spawn(async move {
            let transfer = async {
                let (reader, writer) = tokio::io::split(stream.await?);
                tokio::try_join!(
                    read_stream(link, reader, &inputs, &is_reader_backhaul),
                    write_stream(writer, chunk_receiver)
                )
            };
            let Err(error) = transfer.await;
            drop(inputs.send_input(Input::Disconnected(link, error)));
        });
        Self {
            chunks,
            capacity: Arc::new(Semaphore::new(MAX_QUEUED_BYTES)),
            is_backhaul,
            task,
        }
    }

    /// Exempts the stream from the total input limit, where it would wait behind thousands of phones.
    pub(super) fn mark_backhaul(&self) {
        self.is_backhaul.store(true, Ordering::Relaxed);
    }

    pub(super) fn get_unwritten_bytes(&self) -> usize {
        MAX_QUEUED_BYTES - self.capacity.available_permits()
    }

    /// Queues `bytes`. It fails only for a peer that acknowledges bytes without reading them.
    pub(super) fn write_bytes(&self, bytes: Vec<u8>) -> Result<(), &'static str> {
        let permit = self
            .capacity
            .clone()
            .try_acquire_many_owned((bytes.len() + WRITE_OVERHEAD_BYTES) as u32)
            .map_err(|_| "the peer does not read its stream")?;
        drop(self.chunks.send((bytes, permit)));
        Ok(())
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.task.abort();
    }
}

pub(super) async fn dial_stream(
    transport: Arc<dyn Transport>,
    link: LinkId,
    address: String,
    inputs: InputSender,
) -> io::Result<BoxedStream> {
    let stream = transport.dial(&address).await?;
    inputs.send_input(Input::Connected(link))?;
    Ok(stream)
}

pub(super) async fn accept_streams(
    transport: Arc<dyn Transport>,
    inputs: InputSender,
) -> io::Result<Infallible> {
    loop {
        match transport.accept().await {
            Ok((stream, address)) => inputs.send_input(Input::Accepted(stream, address))?,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

async fn read_stream(
    link: LinkId,
    mut reader: impl AsyncRead + Unpin,
    inputs: &InputSender,
    is_backhaul: &AtomicBool,
) -> io::Result<Infallible> {
    let capacity = Arc::new(Semaphore::new(MAX_CONNECTION_INPUT_BYTES));
    let mut buffer_bytes = MIN_READ_BYTES;
    loop {
        let mut bytes = Vec::with_capacity(buffer_bytes);
        let length = reader.read_buf(&mut bytes).await?;
        if length == 0 {
            return Err(io::Error::new(
                io::ErrorKind::UnexpectedEof,
                "the peer closed the connection",
            ));
        }
        buffer_bytes = (length * 2).clamp(MIN_READ_BYTES, MAX_READ_BYTES);
        bytes.shrink_to_fit();
        let received_at = tokio::time::Instant::now();
        let acquire_permit = async |capacity: Arc<Semaphore>| {
            capacity
                .acquire_many_owned((bytes.capacity() + READ_OVERHEAD_BYTES) as u32)
                .await
                .map_err(io::Error::other)
        };
        let own_permit = acquire_permit(capacity.clone()).await?;
        let shared_permit = if is_backhaul.load(Ordering::Relaxed) {
            None
        } else {
            Some(acquire_permit(inputs.capacity.clone()).await?)
        };
        inputs.send_input(Input::Bytes {
            link,
            bytes,
            received_at,
            _permits: (own_permit, shared_permit),
        })?;
    }
}

async fn write_stream(
    mut writer: impl AsyncWrite + Unpin,
    mut chunks: mpsc::UnboundedReceiver<Chunk>,
) -> io::Result<()> {
    while let Some((bytes, _permit)) = chunks.recv().await {
        writer.write_all(&bytes).await?;
        if chunks.is_empty() {
            writer.flush().await?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_backhaul_is_read_while_the_total_input_limit_is_reached() {
        let (inputs, mut receiver) = InputSender::create_channel();
        inputs.capacity.forget_permits(MAX_TOTAL_INPUT_BYTES);
        let [phone, backhaul] = [false, true].map(AtomicBool::new);
        tokio::select! {
            biased;
            _ = read_stream(LinkId(1), &b"phone"[..], &inputs, &phone) => panic!("the limit was ignored"),
            _ = read_stream(LinkId(2), &b"relay"[..], &inputs, &backhaul) => {}
        }
        assert!(matches!(
            receiver.try_recv(),
            Ok(Input::Bytes {
                link: LinkId(2),
                ..
            })
        ));
        assert!(receiver.is_empty());
    }
}
