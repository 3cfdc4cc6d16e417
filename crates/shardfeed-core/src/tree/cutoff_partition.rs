//! Cut-offs that do not fit the record of their revoked device.
//!
//! They are split by log id into further rows of the device table, so they are proved, replicated
//! and settled like any revocation. The indexes after the partitions hold extensions: later
//! cut-offs, with which the user keeps late entries.

use super::{Cutoff, DeviceRecord, DeviceStatus};
use crate::crypto::{EncryptionKey, compute_hash};
use crate::{DeviceId, LogId};

const PARTITION_COUNT: u8 = 64;

/// One subset of the public logs of a device.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct CutoffPartition {
    /// The revoked device.
    pub device_id: DeviceId,
    /// The first byte of the log ids, modulo the number of partitions, or the index of an extension.
    pub index: u8,
}

impl CutoffPartition {
    /// Returns the partition that holds the cut-off of `log_id`.
    pub fn for_log(device_id: DeviceId, log_id: &LogId) -> Self {
        Self {
            device_id,
            index: log_id.0[0] % PARTITION_COUNT,
        }
    }

    /// Iterates over the rows that can extend the cut-offs of `device_id`, in order of use.
    pub fn iter_extensions(device_id: DeviceId) -> impl Iterator<Item = Self> {
        (PARTITION_COUNT..=u8::MAX).map(move |index| Self { device_id, index })
    }

    /// Whether the row is an extension, which can name any log of the device.
    pub fn is_extension(&self) -> bool {
        self.index >= PARTITION_COUNT
    }

    /// Returns the partition that `record` holds, or `None` for the record of a device.
    pub fn from_record(record: &DeviceRecord) -> Option<Self> {
        let partition = Self {
            device_id: DeviceId(record.encryption_key.0),
            index: record.device_id.0[31],
        };
        (record.status.is_removed() && partition.compute_row_id() == record.device_id)
            .then_some(partition)
    }

    /// Computes the key of the partition in the device table.
    pub fn compute_row_id(&self) -> DeviceId {
        let mut bytes = compute_hash(
            "shardfeed v1 cutoff partition",
            &[&self.device_id.0, &[self.index]],
        )
        .0;
        bytes[31] = self.index;
        DeviceId(bytes)
    }

    pub(super) fn build_record(&self, cutoffs: Vec<Cutoff>) -> DeviceRecord {
        DeviceRecord {
            device_id: self.compute_row_id(),
            encryption_key: EncryptionKey(self.device_id.0),
            status: DeviceStatus::Revoked(cutoffs),
        }
    }
}
