//! The announcement of a group log by a further device of an author that the receiver knows.

use crate::codec::{DecodeError, Reader};
use crate::tree::{DeviceCertificate, Record, ShardDescriptor, ShardEntry, ShortProof};
use crate::{DeviceId, LogId, UserId};

const BASE_PREFIX_BYTES: usize = 4;

/// A shard entry with its device's certificate, relative to the certificate of a *base log* that
/// the receiver holds. Both certificates have the same root entry, so it is omitted.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct DeltaAnnouncement {
    /// The start of the base log's id.
    pub base_log_prefix: [u8; BASE_PREFIX_BYTES],
    proof: ShortProof,
    /// Its user id and device id are not encoded.
    entry: ShardEntry,
}

impl DeltaAnnouncement {
    /// `base` is the certificate of the device that writes `base_log_id`. Returns `None` if it has
    /// another root entry than `certificate`, or is too large.
    pub fn new(
        entry: &ShardEntry,
        certificate: &DeviceCertificate,
        base_log_id: &LogId,
        base: &DeviceCertificate,
    ) -> Option<Self> {
        Some(Self {
            base_log_prefix: *base_log_id.0.first_chunk()?,
            proof: certificate.compute_delta(base)?,
            entry: entry.clone(),
        })
    }

    /// Returns the records with unverified signatures, or `None` if the sender used another `base`.
    pub fn restore_records(
        mut self,
        base: DeviceCertificate,
    ) -> Option<(DeviceCertificate, ShardEntry)> {
        let certificate = base.apply_delta(self.proof)?;
        self.entry.shard.user_id = certificate.root_entry.user_id;
        self.entry.shard.device_id = certificate.proof.device_id();
        Some((certificate, self.entry))
    }
}

impl Record for DeltaAnnouncement {
    fn encode(&self, output: &mut Vec<u8>) {
        output.extend(self.base_log_prefix);
        self.proof.encode(output);
        output.extend(self.entry.shard.generation.to_le_bytes());
        output.push(self.entry.shard.index.into());
        self.entry.encode_body(output);
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let (base_log_prefix, proof) = (reader.read_array()?, Record::decode(reader)?);
        let shard = ShardDescriptor {
            user_id: UserId([0; 32]),
            device_id: DeviceId([0; 32]),
            generation: u64::from_le_bytes(reader.read_array()?),
            index: reader.read_u8()?.try_into()?,
        };
        Ok(Self {
            base_log_prefix,
            proof,
            entry: ShardEntry::decode_body(reader, shard)?,
        })
    }
}
