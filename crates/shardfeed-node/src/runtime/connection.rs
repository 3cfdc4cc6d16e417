//! The tasks that move bytes between streams and the driver.

use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use shardfeed_sync::LinkId;
use tokio::io::{AsyncRead, ReadBuf};
use tokio::sync::{Semaphore, mpsc};
use tokio::task::JoinHandle;

use super::clock::SystemClock;
use super::write_queue::WriteQueue;
use super::{BoxedStream, Transport};
use crate::engine::{Address, Input};

const MAX_READ_BYTES: usize = 32 * 1024;
/// How many bytes of read buffers may wait for the engine, per connection and in total.
const MAX_CONNECTION_INPUT_BYTES: usize = 2 << 20;
const MAX_TOTAL_INPUT_BYTES: usize = 32 << 20;
/// Forwarded data counts while an earlier session message of its link waits for the store, which takes
/// seconds during a rejoin.
const MAX_BACKHAUL_INPUT_BYTES: usize = 16 << 20;
/// What a queued read occupies besides its bytes.
const READ_OVERHEAD_BYTES: usize = 256;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

pub(super) enum StreamEvent {
    Input(LinkId, Input),
    Accepted(BoxedStream, String),
    /// The addresses to dial on the local network.
    Discovered(super::discovery::DiscoveredPeers),
}

/// The queue to the driver. It is bounded in bytes instead of items, so that thousands of connections
/// with a small read each do not block one another.
#[derive(Clone)]
pub(super) struct InputSender {
    sender: mpsc::UnboundedSender<StreamEvent>,
    capacity: Arc<Semaphore>,
    clock: SystemClock,
}

impl InputSender {
    pub(super) fn create_channel(
        clock: SystemClock,
    ) -> (Self, mpsc::UnboundedReceiver<StreamEvent>) {
        let (sender, receiver) = mpsc::unbounded_channel();
        (
            Self {
                sender,
                clock,
                capacity: Arc::new(Semaphore::new(MAX_TOTAL_INPUT_BYTES)),
            },
            receiver,
        )
    }

    pub(super) fn send_input(&self, input: StreamEvent) -> io::Result<()> {
        self.sender
            .send(input)
            .map_err(|_| io::Error::other("the node has stopped"))
    }
}

/// Dropping it closes the stream.
pub(super) struct Connection {
    pub(super) write_queue: Arc<WriteQueue>,
    is_backhaul: Arc<AtomicBool>,
    task: JoinHandle<()>,
}

impl Connection {
    pub(super) fn spawn(
        link: LinkId,
        stream: impl Future<Output = io::Result<BoxedStream>> + Send + 'static,
        inputs: InputSender,
    ) -> Self {
        let write_queue = Arc::new(WriteQueue::default());
        let task_write_queue = write_queue.clone();
        let is_backhaul = Arc::new(AtomicBool::new(false));
        let is_reader_backhaul = is_backhaul.clone();
        let task = tokio::spawn(async move {
            let transfer = async {
                let (reader, writer) = tokio::io::split(stream.await?);
                tokio::try_join!(
                    read_stream(link, reader, &inputs, &is_reader_backhaul),
                    task_write_queue.write_stream(writer)
                )
            };
            let Err(error) = transfer.await;
            drop(inputs.send_input(StreamEvent::Input(link, Input::Disconnected(error))));
        });
        Self {
            write_queue,
            is_backhaul,
            task,
        }
    }

    /// Exempts the stream from the total input limit, where it would wait behind thousands of phones.
    pub(super) fn mark_backhaul(&self) {
        self.is_backhaul.store(true, Ordering::Relaxed);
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
    address: Address,
    inputs: InputSender,
) -> io::Result<BoxedStream> {
    let stream = transport.dial(&address).await?;
    inputs.send_input(StreamEvent::Input(link, Input::Connected))?;
    Ok(stream)
}

pub(super) async fn accept_streams(
    transport: Arc<dyn Transport>,
    inputs: InputSender,
) -> io::Result<Infallible> {
    loop {
        match transport.accept().await {
            Ok((stream, address)) => inputs.send_input(StreamEvent::Accepted(stream, address))?,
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
    let mut extra_backhaul_bytes = MAX_BACKHAUL_INPUT_BYTES - MAX_CONNECTION_INPUT_BYTES;
    loop {
        let bytes = read_chunk(&mut reader).await?;
        if bytes.is_empty() {
            return Err(io::Error::new(
                io::ErrorKind::UnexpectedEof,
                "the peer closed the connection",
            ));
        }
        let received_at = inputs.clock.read_time();
        let acquire_permit = async |capacity: Arc<Semaphore>| {
            capacity
                .acquire_many_owned((bytes.len() + READ_OVERHEAD_BYTES) as u32)
                .await
                .map_err(io::Error::other)
        };
        let is_backhaul = is_backhaul.load(Ordering::Relaxed);
        if is_backhaul {
            capacity.add_permits(std::mem::take(&mut extra_backhaul_bytes));
        }
        // One read always reaches the engine, which then knows that the peer is waiting for it.
        let is_exempt = is_backhaul || capacity.available_permits() == MAX_CONNECTION_INPUT_BYTES;
        let own_permit = acquire_permit(capacity.clone()).await?;
        let shared_permit = if is_exempt {
            None
        } else {
            Some(acquire_permit(inputs.capacity.clone()).await?)
        };
        let permit = Some(Box::new((own_permit, shared_permit)) as Box<dyn Send>);
        inputs.send_input(StreamEvent::Input(
            link,
            Input::Bytes {
                bytes,
                received_at,
                permit,
            },
        ))?;
    }
}

/// Reads through the stack, so that an idle connection holds no buffer. The result is empty at the end
/// of the stream.
async fn read_chunk(reader: &mut (impl AsyncRead + Unpin)) -> io::Result<Vec<u8>> {
    poll_fn(|context| {
        let mut storage = [MaybeUninit::uninit(); MAX_READ_BYTES];
        let mut buffer = ReadBuf::uninit(&mut storage);
        Pin::new(&mut *reader)
            .poll_read(context, &mut buffer)
            .map_ok(|()| buffer.filled().to_vec())
    })
    .await
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_stream_is_read_up_to_its_input_limit() {
        for (is_backhaul, max_bytes) in [
            (false, MAX_CONNECTION_INPUT_BYTES),
            (true, MAX_BACKHAUL_INPUT_BYTES),
        ] {
            let (inputs, receiver) = InputSender::create_channel(SystemClock::new(0));
            let reader = tokio::io::repeat(0).take(2 * max_bytes as u64);
            let is_backhaul = AtomicBool::new(is_backhaul);
            let transfer = read_stream(LinkId(1), reader, &inputs, &is_backhaul);
            assert!(
                tokio::time::timeout(Duration::from_secs(1), transfer)
                    .await
                    .is_err()
            );
            assert_eq!(
                receiver.len(),
                max_bytes / (MAX_READ_BYTES + READ_OVERHEAD_BYTES)
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn at_the_total_input_limit_only_backhaul_gets_more_than_one_read() {
        for (is_backhaul, expected_read_count) in [(false, 1), (true, 3)] {
            let (inputs, receiver) = InputSender::create_channel(SystemClock::new(0));
            inputs.capacity.forget_permits(MAX_TOTAL_INPUT_BYTES);
            let reader = tokio::io::repeat(0).take(3 * MAX_READ_BYTES as u64);
            let is_backhaul = AtomicBool::new(is_backhaul);
            let transfer = read_stream(LinkId(1), reader, &inputs, &is_backhaul);
            drop(tokio::time::timeout(Duration::from_secs(1), transfer).await);
            assert_eq!(receiver.len(), expected_read_count);
        }
    }
}
