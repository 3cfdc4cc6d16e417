//! The limits that a revocation or a suspension puts on public logs.
//!
//! Entries beyond a cut-off are late. Those that were shown before the cut-off arrived stay
//! visible, and no other is shown until an extension covers it.

use shardfeed_core::Topic;
use shardfeed_core::tree::{Cutoff, CutoffPartition, DeviceStatus, VerifiedCertificate};

use super::devices::get_partition;
use crate::{LogKind, LogRow, Store, StoreError};

impl Store {
    /// Sets the limits of the public logs of the device or partition of `certificate`.
    pub(super) fn apply_certificate(
        &mut self,
        certificate: &VerifiedCertificate,
    ) -> Result<(), StoreError> {
        let (user_id, partition) = (certificate.authority().user_id, get_partition(certificate));
        let device_certificate = match partition {
            Some(partition) => self.read_tracked_certificate(&user_id, &partition.device_id)?,
            None => Some(certificate.clone()),
        };
        let Some(certificate) = device_certificate else {
            return Ok(());
        };
        let device_id = certificate.proof().device_id();
        let status = self.compute_effective_status(&certificate)?;
        if partition.is_some() && !matches!(status, DeviceStatus::Revoked(_)) {
            return Ok(());
        }
        for mut log in self.list_logs_of_kind(&Topic::User(user_id), LogKind::Public)? {
            let log_partition = CutoffPartition::for_log(device_id, &log.head.log_id);
            if partition.is_none_or(|row| row.is_extension() || row == log_partition)
                && self.describe_leaf(&log)?.shard.device_id == device_id
            {
                self.apply_cutoff(&mut log, &status)?;
            }
        }
        Ok(())
    }

    /// Sets the visible limit and the late mark of the public `log`, whose device has `status`.
    pub(super) fn apply_cutoff(
        &mut self,
        log: &mut LogRow,
        status: &DeviceStatus,
    ) -> Result<(), StoreError> {
        if status.get_cutoffs().is_none() {
            return self.set_visible_limit(log, None);
        }
        let (mut visible_length, mut valid_length) = (log.get_visible_length(), 0);
        for cutoff in self.list_cutoffs(log, status)? {
            let mut hashes = Vec::new();
            for chain in self.list_branches(log)?.iter().chain([&*log]) {
                hashes.extend(self.find_entry_hash(chain, cutoff.sequence)?);
            }
            let is_stored = hashes.iter().any(|hash| cutoff.matches_hash(hash));
            // Until the named entry arrives, a new entry may have been signed after the revocation.
            if is_stored {
                visible_length = visible_length.max(cutoff.sequence);
            }
            if is_stored || hashes.is_empty() {
                valid_length = valid_length.max(cutoff.sequence);
            }
        }
        self.set_late_cut_off(log, Some(valid_length))?;
        self.set_visible_limit(log, Some(visible_length))
    }

    /// Lists the cut-off that `status` or its partition names for `log`, and the extensions of it.
    fn list_cutoffs(&self, log: &LogRow, status: &DeviceStatus) -> Result<Vec<Cutoff>, StoreError> {
        let (log_id, device_id) = (&log.head.log_id, self.describe_leaf(log)?.shard.device_id);
        let find_row_cutoff = |row: &VerifiedCertificate| -> Result<_, StoreError> {
            Ok(self
                .compute_effective_status(row)?
                .find_cutoff(log_id)
                .copied())
        };
        let mut cutoffs = Vec::from_iter(status.find_cutoff(log_id).copied());
        let row_id = CutoffPartition::for_log(device_id, log_id).compute_row_id();
        if *status == DeviceStatus::Revoked(Vec::new())
            && let Some(row) = self.read_tracked_certificate(&log.author, &row_id)?
        {
            cutoffs.extend(find_row_cutoff(&row)?);
        }
        if log.head.sequence > cutoffs.first().map_or(0, |cutoff| cutoff.sequence) {
            for row in self.list_tracked_certificates(&log.author)? {
                if get_partition(&row)
                    .is_some_and(|row| row.is_extension() && row.device_id == device_id)
                {
                    cutoffs.extend(find_row_cutoff(&row)?);
                } else if row.proof().device_id() == device_id {
                    // A later primary that repeats a revocation may hold less than the first did.
                    for removal in self.list_superseded_removals(&row)? {
                        if !self.is_certificate_void(&removal)? {
                            let record = removal.record();
                            cutoffs.extend(
                                record.and_then(|record| record.status.find_cutoff(log_id)),
                            );
                        }
                    }
                }
            }
        }
        Ok(cutoffs)
    }
}
