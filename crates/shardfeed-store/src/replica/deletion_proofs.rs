//! Storing the proofs of deletions.
//!
//! A proof is a tombstone, the digests of the entries up to the next signature, and that signature.
//! The tombstones of one run share the record of those digests, so the space is linear in the run.

use shardfeed_core::codec::{DecodeError, Reader, write_varint};
use shardfeed_core::log::{PayloadDigest, Run, RunEntry, Tombstone, VerifiedRun};
use shardfeed_core::tree::Record;
use shardfeed_core::{Hash, Topic};

use super::markers::Marker;
use super::tombstones::{PENDING_PREFIX, build_name, build_name_prefix};
use crate::{AttributeOwner, LogKind, LogRow, Store, StoreError};

/// A topic's record of a [`ProofStart`].
const PROOF_PREFIX: u8 = b't';
/// A topic's record of the first sequence and the digests of the entries that end at a signed hash.
const DIGESTS_PREFIX: u8 = b's';
/// The first bytes of the names of a topic's records about deletions.
pub(super) const DELETION_PREFIXES: [u8; 3] = [PROOF_PREFIX, DIGESTS_PREFIX, PENDING_PREFIX];

/// A proof without its shared digests.
pub(super) struct ProofStart {
    /// Starts with the tombstone. Up to store version 3 it has the digests too.
    pub(super) run: Run,
    /// The hash that the signature covers, if shared digests lead to it.
    signed_hash: Option<Hash>,
}

impl ProofStart {
    /// `sequence` must lie in `run`.
    pub(super) fn new(run: &VerifiedRun, sequence: u64) -> Self {
        let index = (sequence - run.first_sequence) as usize;
        Self {
            run: Run {
                log_id: run.log_id,
                first_sequence: sequence,
                previous_hash: *run.hashes()[..index].last().unwrap_or(&run.previous_hash),
                entries: vec![run.entries[index].clone()],
                signature: run.signature,
            },
            signed_hash: run.hashes()[index + 1..].last().copied(),
        }
    }
}

impl Record for ProofStart {
    fn encode(&self, output: &mut Vec<u8>) {
        self.run.encode(output);
        output.extend(self.signed_hash.iter().flat_map(|hash| hash.0));
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let run = Run::decode(reader)?;
        let signed_hash = (!reader.is_empty()).then(|| Hash::decode(reader));
        Ok(Self {
            run,
            signed_hash: signed_hash.transpose()?,
        })
    }
}

fn build_digests_name(signed_hash: &Hash) -> Vec<u8> {
    [&[DIGESTS_PREFIX][..], &signed_hash.0].concat()
}

impl Store {
    /// Whether the topic's record `name` has one of the [`DELETION_PREFIXES`], followed by a hash.
    pub(crate) fn is_deletion_record(name: &[u8]) -> bool {
        matches!(name, [prefix, rest @ ..] if DELETION_PREFIXES.contains(prefix) && rest.len() >= size_of::<Hash>())
    }

    /// Returns the start of the proof that the author of `log` signed `tombstone`.
    pub(super) fn read_proof_start(
        &self,
        log: &LogRow,
        tombstone: &Tombstone,
    ) -> Result<Option<ProofStart>, StoreError> {
        let name = build_name(PROOF_PREFIX, log, tombstone);
        let record = self.get_attribute(AttributeOwner::Topic(log.topic), &name)?;
        Ok(record.map(|bytes| Record::from_bytes(&bytes)).transpose()?)
    }

    /// Like [`Self::read_proof_start`], but a tombstone without a hash also proves the deletion.
    fn find_proof_start(
        &self,
        log: &LogRow,
        tombstone: &Tombstone,
    ) -> Result<Option<ProofStart>, StoreError> {
        match self.read_proof_start(log, tombstone)? {
            None => self.read_proof_start(log, &tombstone.without_hash()),
            start => Ok(start),
        }
    }

    /// Lists the starts of the proofs that name an entry of `log`.
    pub(super) fn list_proof_starts(&self, log: &LogRow) -> Result<Vec<ProofStart>, StoreError> {
        let prefix = build_name_prefix(PROOF_PREFIX, log, &log.head.log_id);
        (self.list_records(AttributeOwner::Topic(log.topic), &prefix)?)
            .iter()
            .map(|(_, bytes)| Ok(Record::from_bytes(bytes)?))
            .collect()
    }

    /// Returns a proof that the author of `log` deleted the entry that `tombstone` names.
    pub(super) fn read_deletion_proof(
        &self,
        log: &LogRow,
        tombstone: &Tombstone,
    ) -> Result<Option<Run>, StoreError> {
        let Some(ProofStart {
            mut run,
            signed_hash,
        }) = self.find_proof_start(log, tombstone)?
        else {
            return Ok(None);
        };
        if let Some(name) = signed_hash.as_ref().map(build_digests_name) {
            let Some(bytes) = self.get_attribute(AttributeOwner::Topic(log.topic), &name)? else {
                return Ok(None);
            };
            let mut reader = Reader::new(&bytes);
            let mut sequence = reader.read_varint()?;
            while !reader.is_empty() {
                let entry = RunEntry::Deleted(PayloadDigest::decode(&mut reader)?);
                run.entries
                    .extend((sequence > run.first_sequence).then_some(entry));
                sequence += 1;
            }
        }
        Ok(Some(run))
    }

    /// Whether each entry of `run` that lacks its payload has a stored proof.
    pub(super) fn are_deletions_proven(
        &self,
        log: &LogRow,
        run: &VerifiedRun,
    ) -> Result<bool, StoreError> {
        for tombstone in list_required_tombstones(run, run.hashes()) {
            if self.find_proof_start(log, &tombstone)?.is_none() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Stores the digests that the proofs of tombstones at `sequence` of `run` or later need.
    pub(super) fn save_proof_digests(
        &mut self,
        topic: Topic,
        run: &VerifiedRun,
        sequence: u64,
    ) -> Result<(), StoreError> {
        let entries @ [_, ..] = &run.entries[(sequence + 1 - run.first_sequence) as usize..] else {
            return Ok(());
        };
        let mut bytes = Vec::new();
        write_varint(&mut bytes, sequence + 1);
        for entry in entries {
            entry.compute_digest().encode(&mut bytes);
        }
        let (owner, name) = (
            AttributeOwner::Topic(topic),
            build_digests_name(&run.head().hash),
        );
        match self.get_attribute(owner, &name)? {
            Some(stored) if stored.len() >= bytes.len() => Ok(()),
            _ => self.put_attribute(owner, &name, &bytes),
        }
    }

    /// Stores `start` unless its `tombstone` has a proof, and returns whether it did.
    pub(super) fn save_proof_start(
        &mut self,
        log: &LogRow,
        tombstone: &Tombstone,
        start: &ProofStart,
    ) -> Result<bool, StoreError> {
        let is_new = self.read_proof_start(log, tombstone)?.is_none();
        if is_new {
            let name = build_name(PROOF_PREFIX, log, tombstone);
            self.put_attribute(AttributeOwner::Topic(log.topic), &name, &start.to_bytes())?;
        }
        Ok(is_new)
    }

    /// Deletes the proofs, pending tombstones and orphans of `topic`, whose entries are gone.
    pub(super) fn delete_deletion_records(&mut self, topic: Topic) -> Result<(), StoreError> {
        for row in self.list_logs_of_kind(&topic, LogKind::Marker)? {
            if matches!(self.read_marker(&row)?, Marker::Orphan(_)) {
                self.delete_log(&row)?;
            }
        }
        for prefix in DELETION_PREFIXES {
            for (name, _) in self.list_records(AttributeOwner::Topic(topic), &[prefix])? {
                self.delete_attribute(AttributeOwner::Topic(topic), &name)?;
            }
        }
        Ok(())
    }
}

/// Lists a tombstone for each entry of `run` that lacks its payload. `hashes` are those of `run`.
pub(super) fn list_required_tombstones(run: &Run, hashes: &[Hash]) -> Vec<Tombstone> {
    (run.first_sequence..)
        .zip(run.entries.iter().zip(hashes))
        .filter(|(_, (entry, _))| entry.payload().is_none())
        .map(|(sequence, (_, hash))| Tombstone {
            log_id: run.log_id,
            sequence,
            entry_hash: Some(*hash),
        })
        .collect()
}
