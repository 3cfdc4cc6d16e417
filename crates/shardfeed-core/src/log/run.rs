//! Runs: consecutive entries under one signature.

use std::ops::Deref;

use super::payload::validate_payload;
use super::{LogError, MAX_PAYLOAD_BYTES, MAX_RUN_BYTES, MAX_RUN_ENTRIES, MAX_SEQUENCE};
use crate::crypto::{
    Signature, SignatureCheck, SigningKey, VerifyingKey, compute_hash, verify_each,
};
use crate::replica::Head;
use crate::{Hash, LogId};

/// What an entry's hash covers of its payload.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct PayloadDigest {
    /// The plain BLAKE3 hash of the payload.
    pub hash: Hash,
    /// The payload's length in bytes.
    pub length: u32,
}

impl PayloadDigest {
    /// Hashes `payload`.
    pub fn from_payload(payload: &[u8]) -> Self {
        Self {
            hash: Hash(blake3::hash(payload).into()),
            length: u32::try_from(payload.len()).unwrap_or(u32::MAX),
        }
    }
}

/// Computes an entry's hash, which is also its id. `previous_hash` is all zeros at sequence 1.
pub fn compute_entry_hash(
    log_id: &LogId,
    sequence: u64,
    previous_hash: &Hash,
    digest: &PayloadDigest,
) -> Hash {
    compute_hash(
        "shardfeed v1 entry",
        &[
            &log_id.0,
            &sequence.to_le_bytes(),
            &previous_hash.0,
            &digest.hash.0,
            &digest.length.to_le_bytes(),
        ],
    )
}

/// One entry of a run.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum RunEntry {
    /// The payload, header included.
    Payload(Vec<u8>),
    /// The digest of a deleted payload. A receiver accepts it only with the author's tombstone.
    Deleted(PayloadDigest),
}

impl RunEntry {
    /// Returns the payload unless it was deleted.
    pub fn payload(&self) -> Option<&[u8]> {
        match self {
            Self::Payload(payload) => Some(payload),
            Self::Deleted(_) => None,
        }
    }

    /// Computes the payload's digest.
    pub fn compute_digest(&self) -> PayloadDigest {
        match self {
            Self::Payload(payload) => PayloadDigest::from_payload(payload),
            Self::Deleted(digest) => *digest,
        }
    }
}

/// Consecutive entries of one log, not yet verified.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Run {
    /// The log.
    pub log_id: LogId,
    /// The sequence of `entries[0]`. A log starts at 1.
    pub first_sequence: u64,
    /// The hash of the entry before the run; all zeros at the start of a log.
    pub previous_hash: Hash,
    /// At least one entry.
    pub entries: Vec<RunEntry>,
    /// The log key's signature over the hash of the last entry.
    pub signature: Signature,
}

impl Run {
    /// Checks the limits and payload headers, and computes every entry's hash.
    pub fn compute_hashes(&self) -> Result<Vec<Hash>, LogError> {
        self.check_limits()?;
        let mut hashes = Vec::with_capacity(self.entries.len());
        for (sequence, entry) in (self.first_sequence..).zip(&self.entries) {
            entry.payload().map_or(Ok(()), validate_payload)?;
            let previous_hash = hashes.last().unwrap_or(&self.previous_hash);
            hashes.push(compute_entry_hash(
                &self.log_id,
                sequence,
                previous_hash,
                &entry.compute_digest(),
            ));
        }
        Ok(hashes)
    }

    /// Verifies this run alone against the log's `key`.
    pub fn verify(self, key: VerifyingKey) -> Result<VerifiedRun, LogError> {
        let run = VerifiedRun::from_trusted(self)?;
        run.build_signature_check(key).verify()?;
        Ok(run)
    }

    fn check_limits(&self) -> Result<(), LogError> {
        let entry_count = self.entries.len();
        if !(1..=MAX_RUN_ENTRIES).contains(&entry_count) {
            return Err(LogError::InvalidEntryCount(entry_count));
        }
        let in_range = (1..=MAX_SEQUENCE + 1 - entry_count as u64).contains(&self.first_sequence);
        if !in_range || (self.first_sequence == 1 && self.previous_hash != Hash::default()) {
            return Err(LogError::InvalidSequence(self.first_sequence));
        }
        let mut run_bytes = 0;
        for payload in self.entries.iter().filter_map(RunEntry::payload) {
            if payload.len() > MAX_PAYLOAD_BYTES {
                return Err(LogError::PayloadTooLarge(payload.len()));
            }
            run_bytes += payload.len();
        }
        if run_bytes > MAX_RUN_BYTES {
            return Err(LogError::RunTooLarge(run_bytes));
        }
        Ok(())
    }
}

/// A run whose signature is valid and whose payload headers parse, with its entries' hashes.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct VerifiedRun {
    run: Run,
    hashes: Vec<Hash>,
}

impl VerifiedRun {
    /// Skips the signature check, for a `run` that was verified before it was stored.
    pub fn from_trusted(run: Run) -> Result<Self, LogError> {
        Ok(Self {
            hashes: run.compute_hashes()?,
            run,
        })
    }

    /// Replaces the signature of `run` by one from `key`.
    pub(super) fn sign(run: Run, key: &SigningKey) -> Result<Self, LogError> {
        let mut signed = Self::from_trusted(run)?;
        signed.run.signature = key.sign_hash(&signed.head().hash);
        Ok(signed)
    }

    /// Returns the hash of each entry, in order.
    pub fn hashes(&self) -> &[Hash] {
        &self.hashes
    }

    /// Returns the log's head after this run.
    pub fn head(&self) -> Head {
        let last_index = self.hashes.len() - 1;
        Head {
            log_id: self.log_id,
            sequence: self.first_sequence + last_index as u64,
            hash: self.hashes[last_index],
        }
    }

    /// Returns the plain run.
    pub fn into_inner(self) -> Run {
        self.run
    }

    fn build_signature_check(&self, key: VerifyingKey) -> SignatureCheck {
        SignatureCheck {
            key,
            hash: self.head().hash,
            signature: self.signature,
        }
    }
}

impl Deref for VerifiedRun {
    type Target = Run;

    fn deref(&self) -> &Run {
        &self.run
    }
}

/// Verifies runs of any logs in one batch, each against its log's key. Results keep their order.
pub fn verify_runs(
    runs: impl IntoIterator<Item = (VerifyingKey, Run)>,
) -> Vec<Result<VerifiedRun, LogError>> {
    verify_each(runs, |(key, run), checks| {
        let run = VerifiedRun::from_trusted(run)?;
        checks.push(run.build_signature_check(key));
        Ok(run)
    })
}
