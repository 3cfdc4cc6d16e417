//! The forms of a certificate in a batch. They omit the table root, which the proof yields, and the
//! parts of the proof that the receiver can derive.

use super::device_table::hash_leaf;
use super::record::check_position;
use super::{
    DeviceCertificate, DeviceProof, DeviceRecord, DeviceStatus, Record, RootEntry, RootOperation,
};
use crate::codec::{DecodeError, Reader, write_bytes, write_varint};
use crate::crypto::Signature;
use crate::{Hash, UserId};

/// A larger certificate is no base for another. This bounds what a short record expands to.
pub const MAX_BASE_CERTIFICATE_BYTES: usize = 2048;

/// An id, key or hash.
type Value = [u8; 32];

/// An encoded [`DeviceProof`] without the first occurrence of each value that the receiver can derive.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct ShortProof {
    bytes: Vec<u8>,
    /// For each derivable value, its offset in `bytes` after the removal of the values before it.
    offsets: [Option<usize>; u8::BITS as usize],
}

impl ShortProof {
    fn new(proof: &DeviceProof, values: &[Value]) -> Self {
        let mut bytes = proof.to_bytes();
        let offsets = std::array::from_fn(|index| {
            let value = values.get(index)?;
            let offset = bytes.windows(value.len()).position(|part| part == value)?;
            bytes.drain(offset..offset + value.len());
            Some(offset)
        });
        Self { bytes, offsets }
    }

    fn restore_proof(mut self, values: &[Value]) -> Result<DeviceProof, DecodeError> {
        for (index, offset) in self.offsets.into_iter().enumerate().rev() {
            let Some(offset) = offset else { continue };
            let value = (values.get(index).filter(|_| offset <= self.bytes.len()))
                .ok_or(DecodeError::Invalid("omitted value of a proof"))?;
            self.bytes.splice(offset..offset, *value);
        }
        DeviceProof::from_bytes(&self.bytes)
    }
}

impl Record for ShortProof {
    fn encode(&self, output: &mut Vec<u8>) {
        write_bytes(output, &self.bytes);
        let bits = self.offsets.iter().map(|offset| u8::from(offset.is_some()));
        output.push(bits.rfold(0, |mask, bit| mask << 1 | bit));
        for offset in self.offsets.into_iter().flatten() {
            write_varint(output, offset as u64);
        }
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let bytes = reader.read_bytes("proof length", reader.len())?.to_vec();
        let mask = reader.read_u8()?;
        let mut offsets = [None; u8::BITS as usize];
        let max_offset = bytes.len() + offsets.len() * size_of::<Value>();
        for (index, offset) in offsets.iter_mut().enumerate() {
            if mask >> index & 1 == 1 {
                *offset = Some(reader.read_count("proof offset", max_offset)?);
            }
        }
        Ok(Self { bytes, offsets })
    }
}

impl DeviceCertificate {
    /// Returns `None` for a first entry, whose ordinary form is shorter, and for an invalid proof.
    pub(crate) fn encode_compact(&self) -> Option<Vec<u8>> {
        let entry = &self.root_entry;
        if entry.sequence <= 1 || self.proof.compute_table_root() != entry.table_root {
            return None;
        }
        let mut output = entry.user_id.0.to_vec();
        write_varint(&mut output, entry.sequence);
        entry.delegation.encode(&mut output);
        entry.history_root.encode(&mut output);
        entry.operation.encode(&mut output);
        output.extend(entry.signature.0);
        ShortProof::new(&self.proof, &list_entry_values(entry)).encode(&mut output);
        Some(output)
    }

    /// Reads the output of [`Self::encode_compact`]. A changed proof yields another table root, so
    /// the entry's signature then fails.
    pub(crate) fn decode_compact(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let mut root_entry = RootEntry {
            user_id: UserId(reader.read_array()?),
            sequence: reader.read_varint()?,
            delegation: Record::decode(reader)?,
            history_root: Record::decode(reader)?,
            table_root: Hash::default(),
            operation: Record::decode(reader)?,
            signature: Signature(reader.read_array()?),
        };
        if root_entry.sequence <= 1 {
            return Err(DecodeError::Invalid("sequence of a compact certificate"));
        }
        check_position(root_entry.sequence, &root_entry.history_root)?;
        let proof = ShortProof::decode(reader)?.restore_proof(&list_entry_values(&root_entry))?;
        root_entry.table_root = proof.compute_table_root();
        Ok(Self { root_entry, proof })
    }

    /// Returns what a holder of `base` needs to restore this certificate, or `None` if `base` has
    /// another root entry or is too large.
    pub(crate) fn compute_delta(&self, base: &Self) -> Option<ShortProof> {
        let values = base.list_base_values()?;
        (self.root_entry == base.root_entry).then(|| ShortProof::new(&self.proof, &values))
    }

    /// Reverses [`Self::compute_delta`]. Returns `None` unless `delta` yields a proof that is valid
    /// under this certificate's root entry.
    pub(crate) fn apply_delta(self, delta: ShortProof) -> Option<Self> {
        let proof = delta.restore_proof(&self.list_base_values()?).ok()?;
        (proof.compute_table_root() == self.root_entry.table_root).then_some(Self { proof, ..self })
    }

    /// Lists the values of the root entry, the device's leaf hash and the hashes on its path.
    fn list_base_values(&self) -> Option<Vec<Value>> {
        if self.to_bytes().len() > MAX_BASE_CERTIFICATE_BYTES {
            return None;
        }
        let mut values = list_entry_values(&self.root_entry);
        values.push(hash_leaf(self.proof.record()?).0);
        values.extend(self.proof.iter_siblings().map(|hash| hash.0));
        Some(values)
    }
}

/// Lists the primary's id and, for a link, the new device's id, key and leaf hash.
fn list_entry_values(entry: &RootEntry) -> Vec<Value> {
    let mut values = vec![entry.delegation.primary.0];
    if let RootOperation::EnrollDevice(device_id, encryption_key) = entry.operation {
        let record = DeviceRecord {
            device_id,
            encryption_key,
            status: DeviceStatus::Live,
        };
        values.extend([device_id.0, encryption_key.0, hash_leaf(&record).0]);
    }
    values
}
