//! What root entries and shard entries have in common.

use std::ops::Deref;

use super::TreeError;
use crate::codec::{DecodeError, Reader, write_varint};
use crate::crypto::{SignatureCheck, verify_each, verify_signatures};
use crate::{Hash, LogId};

/// The largest sequence of a root or a shard.
pub const MAX_METAFEED_ENTRIES: usize = 1 << 20;

/// A value with a binary encoding.
pub trait Record: Sized {
    /// Appends the encoding to `output`.
    fn encode(&self, output: &mut Vec<u8>);

    /// Reads one value. It checks limits but no signature.
    fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError>;

    /// Returns the encoding.
    fn to_bytes(&self) -> Vec<u8> {
        let mut output = Vec::new();
        self.encode(&mut output);
        output
    }

    /// Decodes a value that fills `input` exactly.
    fn from_bytes(input: &[u8]) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(input);
        let record = Self::decode(&mut reader)?;
        reader.finish().map(|()| record)
    }
}

impl Record for Hash {
    fn encode(&self, output: &mut Vec<u8>) {
        output.extend(self.0);
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        reader.read_array().map(Self)
    }
}

/// Implements `Serialize` and `Deserialize` for a [`Record`], as a byte string.
macro_rules! implement_serde {
    ($type:ty) => {
        impl serde::Serialize for $type {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.serialize_bytes(&self.to_bytes())
            }
        }

        impl<'de> serde::Deserialize<'de> for $type {
            fn deserialize<D: serde::Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
                Self::from_bytes(&Vec::deserialize(input)?).map_err(serde::de::Error::custom)
            }
        }
    };
}
pub(super) use implement_serde;

pub(super) fn write_list<T: Record>(output: &mut Vec<u8>, items: &[T]) {
    write_varint(output, items.len() as u64);
    items.iter().for_each(|item| item.encode(output));
}

pub(super) fn read_list<T: Record>(
    reader: &mut Reader<'_>,
    field: &'static str,
    limit: usize,
) -> Result<Vec<T>, DecodeError> {
    (0..reader.read_count(field, limit)?)
        .map(|_| T::decode(reader))
        .collect()
}

pub(super) fn check_limit(
    field: &'static str,
    actual: u64,
    limit: usize,
) -> Result<(), DecodeError> {
    if actual > limit as u64 {
        return Err(DecodeError::LimitExceeded {
            field,
            actual,
            limit,
        });
    }
    Ok(())
}

/// Checks that `sequence` is in range and that a first entry has no predecessors.
pub(super) fn check_position(sequence: u64, history_root: &Hash) -> Result<(), DecodeError> {
    if sequence == 0 || (sequence == 1 && *history_root != Hash::default()) {
        return Err(DecodeError::Invalid("metafeed sequence"));
    }
    check_limit("metafeed sequence", sequence, MAX_METAFEED_ENTRIES)
}

/// An individually signed entry that commits to all of its predecessors.
pub trait MetafeedEntry: Record {
    /// Computes the id of the entry's metafeed.
    fn compute_log_id(&self) -> LogId;

    /// Returns the entry's sequence. A metafeed starts at 1.
    fn sequence(&self) -> u64;

    /// Returns the root of the Merkle mountain range over the earlier entries' hashes.
    fn history_root(&self) -> Hash;

    /// Computes the hash that the entry's signature covers.
    fn compute_hash(&self) -> Hash;

    /// Validates the fields and appends the signatures to verify. `hash` is the entry's hash.
    fn collect_checks(&self, hash: Hash, checks: &mut Vec<SignatureCheck>)
    -> Result<(), TreeError>;

    /// Verifies this entry alone.
    fn verify(self) -> Result<Verified<Self>, TreeError> {
        let mut checks = Vec::new();
        let entry = prepare_entry(self, &mut checks)?;
        verify_signatures(&checks)?;
        Ok(entry)
    }
}

/// A metafeed entry whose fields and signatures are valid, with its hash.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Verified<T> {
    entry: T,
    hash: Hash,
}

impl<T: MetafeedEntry> Verified<T> {
    /// Skips verification, for an `entry` that was verified before it was stored.
    pub fn from_trusted(entry: T) -> Self {
        Self {
            hash: entry.compute_hash(),
            entry,
        }
    }

    /// Validates the fields of a new `entry` and has `set_signature` sign its hash.
    pub(super) fn sign(
        entry: T,
        set_signature: impl FnOnce(&mut T, &Hash),
    ) -> Result<Self, TreeError> {
        let mut signed = prepare_entry(entry, &mut Vec::new())?;
        set_signature(&mut signed.entry, &signed.hash);
        Ok(signed)
    }

    /// Returns the entry's hash.
    pub fn hash(&self) -> Hash {
        self.hash
    }

    /// Returns the plain entry.
    pub fn into_inner(self) -> T {
        self.entry
    }
}

impl<T> Deref for Verified<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.entry
    }
}

/// Verifies entries of any metafeeds in one batch. Results keep their order.
pub fn verify_records<T: MetafeedEntry>(
    entries: impl IntoIterator<Item = T>,
) -> Vec<Result<Verified<T>, TreeError>> {
    verify_each(entries, prepare_entry)
}

fn prepare_entry<T: MetafeedEntry>(
    entry: T,
    checks: &mut Vec<SignatureCheck>,
) -> Result<Verified<T>, TreeError> {
    let entry = Verified::from_trusted(entry);
    entry.collect_checks(entry.hash, checks)?;
    Ok(entry)
}
