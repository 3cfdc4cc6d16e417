//! Log output that a suspended terminal or a full pipe cannot block.

use std::{
    io::{self, Write},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
        mpsc::{self, SyncSender},
    },
    thread,
    time::Duration,
};

/// How long a log call waits for its line to be written, so that a crash loses none.
const WRITE_TIMEOUT: Duration = Duration::from_millis(100);
/// Further lines are dropped while this many wait.
const MAX_QUEUED_LINE_COUNT: usize = 10_000;

/// Writes to standard error on a thread of its own.
pub(super) struct LogWriter {
    /// Each line has a sender that is dropped once it is written.
    lines: SyncSender<(Vec<u8>, SyncSender<()>)>,
    /// Set from a timeout until the queue is empty. No call waits meanwhile.
    is_blocked: Arc<AtomicBool>,
}

impl LogWriter {
    pub(super) fn start() -> Self {
        let (lines, receiver) = mpsc::sync_channel::<(Vec<u8>, _)>(MAX_QUEUED_LINE_COUNT);
        let is_blocked = Arc::new(AtomicBool::new(false));
        let writer = Self {
            lines,
            is_blocked: is_blocked.clone(),
        };
        thread::spawn(move || {
            for first in &receiver {
                for (line, _completion) in std::iter::once(first).chain(receiver.try_iter()) {
                    drop(io::stderr().write_all(&line));
                }
                is_blocked.store(false, Ordering::Relaxed);
            }
        });
        writer
    }
}

impl Write for &LogWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let (sender, completion) = mpsc::sync_channel(0);
        if self.lines.try_send((line.to_vec(), sender)).is_ok()
            && !self.is_blocked.load(Ordering::Relaxed)
            && completion.recv_timeout(WRITE_TIMEOUT) == Err(mpsc::RecvTimeoutError::Timeout)
        {
            self.is_blocked.store(true, Ordering::Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
