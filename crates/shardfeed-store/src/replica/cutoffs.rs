//! The limits that a revocation or a suspension puts on public logs.
//!
//! Entries beyond a cut-off are late. Those that were shown before the cut-off arrived stay
//! visible, and no other is shown until an extension covers it.

use shardfeed_core::tree::{Cutoff, CutoffPartition, DeviceStatus, VerifiedCertificate};
use shardfeed_core::{DeviceId, Topic, UserId};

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

    /// Extends each forked public log of a revoked device to its cut-off. Up to store version 3,
    /// the prefix ended at the fork.
    pub(crate) fn settle_stored_forks(&mut self) -> Result<(), StoreError> {
        let sql = "SELECT key FROM logs WHERE fork_sequence IS NOT NULL";
        for key in self
            .database
            .query_rows(sql, [], |row| Ok(crate::LogKey(row.get(0)?)))?
        {
            if let Some(mut log) = self.get_log_by_key(key)?
                && log.kind == LogKind::Public
                && self.find_settling_cutoff(&log)?.is_some()
                && let device_id = self.describe_leaf(&log)?.shard.device_id
                && let Some(certificate) = self.read_tracked_certificate(&log.author, &device_id)?
            {
                let status = self.compute_effective_status(&certificate)?;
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
        let (mut visible_length, mut valid_length) = (log.get_visible_length(), 0);
        if status.get_cutoffs().is_some() {
            self.limit_branches(log)?;
        }
        self.settle_fork(log)?;
        if status.get_cutoffs().is_none() {
            if log.visible_limit.is_some() {
                self.set_late_cut_off(log, None)?;
            }
            return self.set_visible_limit(log, None);
        }
        for cutoff in self.list_cutoffs(log, status)? {
            let is_match = self.match_cutoff(log, &cutoff)?;
            // Until the named entry arrives, a new entry may have been signed after the revocation.
            if is_match == Some(true) {
                visible_length = visible_length.max(cutoff.sequence);
            }
            if is_match != Some(false) {
                valid_length = valid_length.max(cutoff.sequence);
            }
        }
        self.set_late_cut_off(log, Some(valid_length))?;
        self.set_visible_limit(log, Some(visible_length))
    }

    /// Whether `device_id` is revoked or suspended, or has only a void certificate.
    pub fn has_cutoffs(
        &mut self,
        user_id: &UserId,
        device_id: DeviceId,
    ) -> Result<bool, StoreError> {
        let Some(certificate) = self.certify_device(user_id, device_id)? else {
            return Ok(false);
        };
        Ok(self
            .compute_effective_status(&certificate)?
            .get_cutoffs()
            .is_some())
    }

    /// Like [`Self::get_valid_length`], without the cut-offs whose entries are not stored. A peer that
    /// gets the public `log` from this store shows no more than this.
    pub fn compute_proven_length(&self, log: &LogRow) -> Result<Option<u64>, StoreError> {
        let valid_length = self.get_valid_length(log)?;
        if valid_length.is_none_or(|length| length <= log.head.sequence) {
            return Ok(valid_length);
        }
        let (device_id, mut length) = (self.describe_leaf(log)?.shard.device_id, 0);
        if let Some(certificate) = self.read_tracked_certificate(&log.author, &device_id)? {
            for cutoff in self.list_cutoffs(log, &self.compute_effective_status(&certificate)?)? {
                if self.match_cutoff(log, &cutoff)? == Some(true) {
                    length = cutoff.sequence.max(length);
                }
            }
        }
        Ok(Some(length))
    }

    /// Returns the greatest cut-off of `log` if its device is revoked and the entry that it
    /// names is stored. No stored entry decides which one that is, so all stores select the same chain.
    pub(super) fn find_settling_cutoff(&self, log: &LogRow) -> Result<Option<Cutoff>, StoreError> {
        if log.kind == LogKind::Group
            && let Some(cutoff) = self.read_message_cutoff(log)?
        {
            return Ok((self.match_cutoff(log, &cutoff)? == Some(true)).then_some(cutoff));
        }
        if log.kind == LogKind::Public
            && let device_id = self.describe_leaf(log)?.shard.device_id
            && let Some(certificate) = self.read_tracked_certificate(&log.author, &device_id)?
            && let status @ DeviceStatus::Revoked(_) =
                self.compute_effective_status(&certificate)?
            && let cutoffs = self.list_cutoffs(log, &status)?.into_iter()
            && let Some(cutoff) = cutoffs.max_by_key(|cutoff| (cutoff.sequence, *cutoff))
            && self.match_cutoff(log, &cutoff)? == Some(true)
        {
            return Ok(Some(cutoff));
        }
        Ok(None)
    }

    /// Returns whether `log` or a branch of it holds the entry that `cutoff` names, or `None` if none
    /// of them has an entry with that sequence.
    fn match_cutoff(&self, log: &LogRow, cutoff: &Cutoff) -> Result<Option<bool>, StoreError> {
        let mut is_match = None;
        for chain in self.list_branches(log)?.iter().chain([log]) {
            let hash = self.find_entry_hash(chain, cutoff.sequence)?;
            is_match = is_match.max(hash.map(|hash| cutoff.matches_hash(&hash)));
        }
        Ok(is_match)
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
        // An extension can also precede a cut-off whose entry was lost.
        if log.fork_sequence.is_some()
            || log.head.sequence != cutoffs.first().map_or(0, |cutoff| cutoff.sequence)
        {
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
