//! Fork proofs: two signed chains with different hashes at one sequence. They carry no payload.

use super::record::{implement_serde, read_list, write_list};
use super::{AncestryProof, MetafeedEntry, Record, RootEntry, ShardEntry, TreeError};
use crate::codec::{DecodeError, Reader, write_varint};
use crate::crypto::{Signature, VerifyingKey};
use crate::log::{
    MAX_RUN_ENTRIES, MAX_SEQUENCE, PayloadDigest, RunEntry, VerifiedRun, compute_entry_hash,
};
use crate::{Hash, LogId};

/// Shows which entry a leaf log's author signed at some sequence.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct LeafWitness {
    /// The hash of the entry before that sequence.
    pub previous_hash: Hash,
    /// The payload digests from that sequence to the next signed entry.
    pub digests: Vec<PayloadDigest>,
    /// The signature of the last of those entries.
    pub signature: Signature,
}

impl LeafWitness {
    /// Extracts the witness for `sequence`, or returns `None` if `run` does not contain it.
    pub fn from_run(run: &VerifiedRun, sequence: u64) -> Option<Self> {
        let index = usize::try_from(sequence.checked_sub(run.first_sequence)?)
            .ok()
            .filter(|index| *index < run.entries.len())?;
        Some(Self {
            previous_hash: *run.hashes()[..index].last().unwrap_or(&run.previous_hash),
            digests: run.entries[index..]
                .iter()
                .map(RunEntry::compute_digest)
                .collect(),
            signature: run.signature,
        })
    }

    /// Returns the hash that the holder of `key` signed at `sequence`.
    pub fn verify(
        &self,
        log_id: &LogId,
        sequence: u64,
        key: &VerifyingKey,
    ) -> Result<Hash, TreeError> {
        let (first, rest) = self
            .digests
            .split_first()
            .filter(|_| (1..=MAX_SEQUENCE).contains(&sequence))
            .ok_or(TreeError::InvalidProof("fork"))?;
        let witnessed_hash = compute_entry_hash(log_id, sequence, &self.previous_hash, first);
        let signed_hash = (sequence + 1..)
            .zip(rest)
            .fold(witnessed_hash, |previous, (sequence, digest)| {
                compute_entry_hash(log_id, sequence, &previous, digest)
            });
        key.verify_hash(&signed_hash, &self.signature)?;
        Ok(witnessed_hash)
    }
}

impl Record for PayloadDigest {
    fn encode(&self, output: &mut Vec<u8>) {
        self.hash.encode(output);
        write_varint(output, self.length.into());
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        Ok(Self {
            hash: Hash::decode(reader)?,
            length: reader.read_count("payload length", u32::MAX as usize)? as u32,
        })
    }
}

impl Record for LeafWitness {
    fn encode(&self, output: &mut Vec<u8>) {
        self.previous_hash.encode(output);
        write_list(output, &self.digests);
        output.extend(self.signature.0);
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        Ok(Self {
            previous_hash: Hash::decode(reader)?,
            digests: read_list(reader, "witness length", MAX_RUN_ENTRIES)?,
            signature: Signature(reader.read_array()?),
        })
    }
}

/// Shows which entry a metafeed's author signed at some sequence.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct MetafeedWitness<T> {
    /// The entry at that sequence, or a later one.
    pub entry: T,
    /// For a later entry: the hash that its history has at that sequence, with the path.
    pub ancestor: Option<(Hash, AncestryProof)>,
}

impl<T> From<T> for MetafeedWitness<T> {
    fn from(entry: T) -> Self {
        Self {
            entry,
            ancestor: None,
        }
    }
}

impl<T: MetafeedEntry + Clone> MetafeedWitness<T> {
    /// Returns the hash that the author signed at `sequence`.
    pub fn verify(&self, sequence: u64) -> Result<Hash, TreeError> {
        let entry = self.entry.clone().verify()?;
        match &self.ancestor {
            Some((hash, path)) => path
                .verify_inclusion(sequence, *hash, &entry)
                .map(|_| *hash),
            None if entry.sequence() == sequence => Ok(entry.hash()),
            None => Err(TreeError::InvalidProof("fork")),
        }
    }
}

impl<T: Record> Record for MetafeedWitness<T> {
    fn encode(&self, output: &mut Vec<u8>) {
        self.entry.encode(output);
        output.push(self.ancestor.is_some().into());
        if let Some((hash, path)) = &self.ancestor {
            hash.encode(output);
            path.encode(output);
        }
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let entry = T::decode(reader)?;
        let ancestor = match reader.read_u8()? {
            0 => None,
            1 => Some((Hash::decode(reader)?, AncestryProof::decode(reader)?)),
            _ => return Err(DecodeError::Invalid("ancestor flag")),
        };
        Ok(Self { entry, ancestor })
    }
}

/// Proves that a log has forked at or before a sequence, which is the `u64` of each variant.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum ForkProof {
    /// Two branches of a leaf log.
    Leaf(LogId, u64, Box<[LeafWitness; 2]>),
    /// Two branches of a shard.
    Shard(u64, Box<[MetafeedWitness<ShardEntry>; 2]>),
    /// Two branches of a root under one delegation. Branches by different primary devices result
    /// from a recovery and are not a fork.
    Root(u64, Box<[MetafeedWitness<RootEntry>; 2]>),
}

impl ForkProof {
    /// Computes the id of the forked log.
    pub fn compute_log_id(&self) -> LogId {
        match self {
            Self::Leaf(log_id, ..) => *log_id,
            Self::Shard(_, witnesses) => witnesses[0].entry.compute_log_id(),
            Self::Root(_, witnesses) => witnesses[0].entry.compute_log_id(),
        }
    }

    /// Returns the sequence at which the branches differ.
    pub fn sequence(&self) -> u64 {
        let (Self::Leaf(_, sequence, _) | Self::Shard(sequence, _) | Self::Root(sequence, _)) =
            self;
        *sequence
    }

    /// Verifies both witnesses and returns their conflicting hashes. `leaf_key` is the announced
    /// key of a leaf log; metafeed proofs need none.
    pub fn verify(&self, leaf_key: Option<&VerifyingKey>) -> Result<[Hash; 2], TreeError> {
        let sequence = self.sequence();
        let hashes = match self {
            Self::Leaf(log_id, _, witnesses) => {
                let key = leaf_key.ok_or(TreeError::InvalidProof("fork"))?;
                [
                    witnesses[0].verify(log_id, sequence, key)?,
                    witnesses[1].verify(log_id, sequence, key)?,
                ]
            }
            Self::Shard(_, witnesses) => verify_metafeed_witnesses(sequence, witnesses)?,
            Self::Root(_, witnesses) => {
                let [first, second] = witnesses.each_ref().map(|witness| witness.entry.delegation);
                if first != second {
                    return Err(TreeError::SupersededDelegation(
                        first.number.min(second.number),
                    ));
                }
                verify_metafeed_witnesses(sequence, witnesses)?
            }
        };
        if hashes[0] == hashes[1] {
            return Err(TreeError::NoConflict(sequence));
        }
        Ok(hashes)
    }
}

fn verify_metafeed_witnesses<T: MetafeedEntry + Clone>(
    sequence: u64,
    [first, second]: &[MetafeedWitness<T>; 2],
) -> Result<[Hash; 2], TreeError> {
    if first.entry.compute_log_id() != second.entry.compute_log_id() {
        return Err(TreeError::WrongMetafeed);
    }
    Ok([first.verify(sequence)?, second.verify(sequence)?])
}

fn write_witnesses(output: &mut Vec<u8>, kind: u8, witnesses: &[impl Record; 2]) {
    output.push(kind);
    witnesses.iter().for_each(|witness| witness.encode(output));
}

fn read_witnesses<T: Record>(reader: &mut Reader<'_>) -> Result<Box<[T; 2]>, DecodeError> {
    Ok(Box::new([T::decode(reader)?, T::decode(reader)?]))
}

impl Record for ForkProof {
    fn encode(&self, output: &mut Vec<u8>) {
        write_varint(output, self.sequence());
        match self {
            Self::Leaf(log_id, _, witnesses) => {
                write_witnesses(output, 0, witnesses);
                output.extend(log_id.0);
            }
            Self::Shard(_, witnesses) => write_witnesses(output, 1, witnesses),
            Self::Root(_, witnesses) => write_witnesses(output, 2, witnesses),
        }
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let sequence = reader.read_varint()?;
        Ok(match reader.read_u8()? {
            0 => {
                let witnesses = read_witnesses(reader)?;
                Self::Leaf(LogId(reader.read_array()?), sequence, witnesses)
            }
            1 => Self::Shard(sequence, read_witnesses(reader)?),
            2 => Self::Root(sequence, read_witnesses(reader)?),
            _ => return Err(DecodeError::Invalid("fork proof kind")),
        })
    }
}

implement_serde!(ForkProof);
