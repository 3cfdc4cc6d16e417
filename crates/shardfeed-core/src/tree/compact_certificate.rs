//! The form of a certificate in a batch. It omits the table root, which the proof yields, and the
//! parts of the proof that the root entry yields.

use super::device_table::hash_leaf;
use super::record::check_position;
use super::{
    DeviceCertificate, DeviceProof, DeviceRecord, DeviceStatus, Record, RootEntry, RootOperation,
};
use crate::codec::{DecodeError, Reader, write_bytes, write_varint};
use crate::crypto::Signature;
use crate::{Hash, UserId};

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

        let (mut proof, mut offsets) = (self.proof.to_bytes(), Vec::new());
        for value in list_derivable_values(entry) {
            let offset = proof.windows(value.len()).position(|bytes| bytes == value);
            if let Some(offset) = offset {
                proof.drain(offset..offset + value.len());
            }
            offsets.push(offset);
        }
        write_bytes(&mut output, &proof);
        for offset in offsets.into_iter().rev() {
            write_varint(&mut output, offset.map_or(0, |offset| offset as u64 + 1));
        }
        Some(output)
    }

    /// Reads the output of [`Self::encode_compact`]. A changed proof yields another table root, so
    /// the entry's signature then fails.
    pub(crate) fn decode_compact(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let mut entry = RootEntry {
            user_id: UserId(reader.read_array()?),
            sequence: reader.read_varint()?,
            delegation: Record::decode(reader)?,
            history_root: Record::decode(reader)?,
            table_root: Hash::default(),
            operation: Record::decode(reader)?,
            signature: Signature(reader.read_array()?),
        };
        if entry.sequence <= 1 {
            return Err(DecodeError::Invalid("sequence of a compact certificate"));
        }
        check_position(entry.sequence, &entry.history_root)?;
        let mut proof = reader.read_bytes("proof length", reader.len())?.to_vec();
        for value in list_derivable_values(&entry).into_iter().rev() {
            let position = reader.read_count("proof offset", proof.len() + 1)?;
            if let Some(offset) = position.checked_sub(1) {
                proof.splice(offset..offset, value);
            }
        }
        let proof = DeviceProof::from_bytes(&proof)?;
        entry.table_root = proof.compute_table_root();
        Ok(Self {
            root_entry: entry,
            proof,
        })
    }
}

/// Lists the primary's id and, for a link, the new device's id, key and leaf hash.
fn list_derivable_values(entry: &RootEntry) -> Vec<[u8; 32]> {
    let mut values = vec![entry.delegation.primary.0];
    if let RootOperation::LinkDevice(device_id, encryption_key) = entry.operation {
        let record = DeviceRecord {
            device_id,
            encryption_key,
            status: DeviceStatus::Live,
        };
        values.extend([device_id.0, encryption_key.0, hash_leaf(&record).0]);
    }
    values
}
