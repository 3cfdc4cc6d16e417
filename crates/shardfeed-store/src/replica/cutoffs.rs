//! The visible limits that a revocation puts on public logs.

use shardfeed_core::tree::{CutoffPartition, DeviceStatus, VerifiedCertificate};
use shardfeed_core::{Topic, UserId};

use super::devices::get_partition;
use crate::{LogKind, LogRow, Store, StoreError};

fn is_partitioned(status: &DeviceStatus) -> bool {
    matches!(status, DeviceStatus::Revoked(cutoffs) if cutoffs.is_empty())
}

impl Store {
    /// Sets the visible limits of the public logs of the device or partition of `certificate`.
    pub(super) fn apply_certificate(
        &mut self,
        certificate: &VerifiedCertificate,
    ) -> Result<(), StoreError> {
        let (user_id, partition) = (certificate.authority().user_id, get_partition(certificate));
        let device_id = partition.map_or(certificate.proof().device_id(), |partition| {
            partition.device_id
        });
        if let Some(partition) = partition
            && !self.is_partition_in_use(&user_id, partition)?
        {
            return Ok(());
        }
        let status = self.compute_effective_status(certificate)?;
        for mut log in self.list_logs_of_kind(&Topic::User(user_id), LogKind::Public)? {
            let log_partition = CutoffPartition::for_log(device_id, &log.head.log_id);
            if partition.is_none_or(|partition| partition == log_partition)
                && self.describe_leaf(&log)?.shard.device_id == device_id
            {
                self.apply_cutoff(&mut log, &status)?;
            }
        }
        Ok(())
    }

    fn is_partition_in_use(
        &self,
        user_id: &UserId,
        partition: CutoffPartition,
    ) -> Result<bool, StoreError> {
        self.read_tracked_certificate(user_id, &partition.device_id)?
            .map_or(Ok(false), |certificate| {
                Ok(is_partitioned(
                    &self.compute_effective_status(&certificate)?,
                ))
            })
    }

    fn read_partition_status(&self, log: &LogRow) -> Result<Option<DeviceStatus>, StoreError> {
        let partition =
            CutoffPartition::for_log(self.describe_leaf(log)?.shard.device_id, &log.head.log_id);
        self.read_tracked_certificate(&log.author, &partition.compute_row_id())?
            .map(|certificate| self.compute_effective_status(&certificate))
            .transpose()
    }

    /// Sets the visible limit of the public `log`, whose device has `status`.
    pub(super) fn apply_cutoff(
        &mut self,
        log: &mut LogRow,
        status: &DeviceStatus,
    ) -> Result<(), StoreError> {
        let partition_status = if is_partitioned(status) {
            self.read_partition_status(log)?
        } else {
            None
        };
        let status = partition_status.as_ref().unwrap_or(status);
        let Some(cutoff) = status.find_cutoff(&log.head.log_id) else {
            return self.set_visible_limit(log, status.get_visible_limit(&log.head.log_id));
        };
        let mut hashes = Vec::new();
        for chain in self.list_branches(log)?.iter().chain([&*log]) {
            hashes.extend(self.find_entry_hash(chain, cutoff.sequence)?);
        }
        let limit = if hashes.iter().any(|hash| cutoff.matches_hash(hash)) {
            cutoff.sequence
        } else if hashes.is_empty() {
            // Until the named entry arrives, a new entry may have been signed after the revocation.
            log.get_visible_length()
        } else {
            0
        };
        self.set_visible_limit(log, Some(limit))
    }
}
