//! The bytes that wait for one stream.

use std::convert::Infallible;
use std::io;
use std::sync::{Mutex, MutexGuard, PoisonError};

use shardfeed_sync::link::MAX_QUEUED_BYTES;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::sync::Notify;

/// What a queued chunk occupies besides its bytes.
const CHUNK_OVERHEAD_BYTES: usize = 64;
/// Consecutive chunks are joined up to this size, so that they share a system call and a packet.
const MAX_JOINED_BYTES: usize = 16 * 1024;

/// A queue that is bounded in bytes. Unlike a channel, it allocates nothing while it is empty.
#[derive(Default)]
pub(super) struct WriteQueue {
    state: Mutex<State>,
    has_chunks: Notify,
}

#[derive(Default)]
struct State {
    chunks: Vec<Vec<u8>>,
    /// The memory of `chunks` and of the chunks that are being written.
    unwritten_bytes: usize,
}

impl WriteQueue {
    pub(super) fn get_unwritten_bytes(&self) -> usize {
        self.lock_state().unwritten_bytes
    }

    /// Queues `bytes`, and returns whether [`Self::wake_writer`] must follow. It fails only for a peer that
    /// acknowledges bytes without reading them.
    pub(super) fn push_bytes(&self, mut bytes: Vec<u8>) -> Result<bool, &'static str> {
        let mut state = self.lock_state();
        let was_empty = state.chunks.is_empty();
        if state.unwritten_bytes + bytes.len() > MAX_QUEUED_BYTES {
            return Err("the peer does not read its stream");
        }
        if let Some(last) = state
            .chunks
            .pop_if(|last| last.len() + bytes.len() <= MAX_JOINED_BYTES)
        {
            state.unwritten_bytes -= last.len() + CHUNK_OVERHEAD_BYTES;
            bytes = [last, bytes].concat();
        }
        state.unwritten_bytes += bytes.len() + CHUNK_OVERHEAD_BYTES;
        state.chunks.push(bytes);
        Ok(was_empty)
    }

    pub(super) fn wake_writer(&self) {
        self.has_chunks.notify_one();
    }

    /// Writes the queue's bytes to `writer` until that fails.
    pub(super) async fn write_stream(
        &self,
        mut writer: impl AsyncWrite + Unpin,
    ) -> io::Result<Infallible> {
        loop {
            self.has_chunks.notified().await;
            let chunks = std::mem::take(&mut self.lock_state().chunks);
            for chunk in chunks {
                writer.write_all(&chunk).await?;
                self.lock_state().unwritten_bytes -= chunk.len() + CHUNK_OVERHEAD_BYTES;
            }
            writer.flush().await?;
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;

    use super::*;

    #[tokio::test]
    async fn a_full_queue_refuses_bytes_and_drains_in_order() {
        let queue = WriteQueue::default();
        let mut expected = Vec::new();
        for (index, length) in [1, 700, MAX_JOINED_BYTES, 90_000]
            .into_iter()
            .cycle()
            .enumerate()
        {
            let chunk = vec![index as u8; length];
            if queue.push_bytes(chunk.clone()).is_err() {
                break;
            }
            expected.extend(chunk);
        }
        assert!((MAX_QUEUED_BYTES / 2..=MAX_QUEUED_BYTES).contains(&expected.len()));

        queue.wake_writer();
        let (writer, mut reader) = tokio::io::duplex(4096);
        let mut received = vec![0; expected.len()];
        tokio::select! {
            result = queue.write_stream(writer) => panic!("the writer stopped: {result:?}"),
            result = reader.read_exact(&mut received) => assert!(result.is_ok()),
        }
        assert!(received == expected);
        assert_eq!(queue.get_unwritten_bytes(), 0);
    }
}
