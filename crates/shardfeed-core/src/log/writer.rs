//! Appending to a leaf log.

use super::{LogError, MAX_RUN_ENTRIES, Run, RunEntry, SIGNATURE_INTERVAL_BYTES, VerifiedRun};
use crate::Hash;
use crate::LogId;
use crate::crypto::{Signature, SigningKey};
use crate::replica::Head;

/// The key and the head of a log that this device writes.
#[derive(Debug, Clone)]
pub struct LogWriter {
    key: SigningKey,
    head: Head,
}

impl LogWriter {
    /// Creates the writer of an empty log.
    pub fn new(log_id: LogId, key: SigningKey) -> Self {
        Self {
            key,
            head: Head {
                log_id,
                sequence: 0,
                hash: Hash::default(),
            },
        }
    }

    /// Continues after the entry with `sequence` and `hash`. `hash` is ignored at sequence 0.
    pub fn resume_after(&mut self, sequence: u64, hash: Hash) {
        self.head.sequence = sequence;
        self.head.hash = if sequence == 0 { Hash::default() } else { hash };
    }

    /// Returns the last entry written.
    pub fn head(&self) -> Head {
        self.head
    }

    /// Appends `payloads`, each starting with a header, under one signature.
    pub fn append_run(&mut self, payloads: Vec<Vec<u8>>) -> Result<VerifiedRun, LogError> {
        let run = Run {
            log_id: self.head.log_id,
            first_sequence: self.head.sequence.saturating_add(1),
            previous_hash: self.head.hash,
            entries: payloads.into_iter().map(RunEntry::Payload).collect(),
            signature: Signature::PLACEHOLDER,
        };
        let run = VerifiedRun::sign(run, &self.key)?;
        self.head = run.head();
        Ok(run)
    }

    /// Appends any number of `payloads` in as few runs as the limits allow. On failure the head
    /// is unchanged.
    pub fn append_runs(
        &mut self,
        payloads: impl IntoIterator<Item = Vec<u8>>,
    ) -> Result<Vec<VerifiedRun>, LogError> {
        let initial_head = self.head;
        let runs: Result<_, _> = split_into_runs(payloads)
            .into_iter()
            .map(|chunk| self.append_run(chunk))
            .collect();
        runs.inspect_err(|_| self.head = initial_head)
    }
}

fn split_into_runs(payloads: impl IntoIterator<Item = Vec<u8>>) -> Vec<Vec<Vec<u8>>> {
    let mut chunks: Vec<Vec<Vec<u8>>> = Vec::new();
    let mut chunk_bytes = 0;
    for payload in payloads {
        match chunks.last_mut() {
            Some(chunk)
                if chunk_bytes < SIGNATURE_INTERVAL_BYTES && chunk.len() < MAX_RUN_ENTRIES =>
            {
                chunk_bytes += payload.len();
                chunk.push(payload);
            }
            _ => {
                chunk_bytes = payload.len();
                chunks.push(vec![payload]);
            }
        }
    }
    chunks
}
