//! The mark on entries that are shown although they lie beyond the cut-off of a removal.

use shardfeed_core::codec::{decode_value, encode_value};

use crate::{AttributeOwner, LogRow, Store, StoreError};

/// A log's record of the last sequence that is not late.
const RECORD_NAME: &[u8] = b"late";
/// A forked log's record of the length of its longest branch when its first cut-off arrived.
const BRANCH_LIMIT_NAME: &[u8] = b"branch limit";

impl Store {
    /// Marks the entries of `log` after `cut_off` as late, or none of them if it is `None`.
    /// [`LogRow::visible_limit`] decides which of them are shown.
    pub fn set_late_cut_off(
        &mut self,
        log: &LogRow,
        cut_off: Option<u64>,
    ) -> Result<(), StoreError> {
        if self.get_late_cut_off(log)? == cut_off {
            return Ok(());
        }
        let owner = AttributeOwner::Log(log.key);
        match cut_off {
            Some(sequence) => {
                self.limit_branches(log)?;
                self.put_attribute(owner, RECORD_NAME, &encode_value(&sequence))?;
            }
            None => {
                self.delete_attribute(owner, BRANCH_LIMIT_NAME)?;
                self.delete_attribute(owner, RECORD_NAME)?;
            }
        }
        self.resume_tombstones(log)
    }

    /// Records how much of the branches of `log` is shown, unless it already has a cut-off.
    pub(crate) fn limit_branches(&mut self, log: &LogRow) -> Result<(), StoreError> {
        if log.fork_sequence.is_some()
            && self.get_late_cut_off(log)?.is_none()
            && let Some(longest) = self.list_branches(log)?.first()
            && longest.head.sequence > self.get_branch_limit(log)?
        {
            let bytes = encode_value(&longest.head.sequence);
            self.put_attribute(AttributeOwner::Log(log.key), BRANCH_LIMIT_NAME, &bytes)?;
        }
        Ok(())
    }

    /// Returns the last sequence that a branch of `log` had before its cut-off arrived, or 0.
    pub fn get_branch_limit(&self, log: &LogRow) -> Result<u64, StoreError> {
        let record = self.get_attribute(AttributeOwner::Log(log.key), BRANCH_LIMIT_NAME)?;
        Ok(record.map_or(Ok(0), |bytes| decode_value(&bytes))?)
    }

    /// Returns the value of the last [`Self::set_late_cut_off`].
    pub fn get_late_cut_off(&self, log: &LogRow) -> Result<Option<u64>, StoreError> {
        let record = self.get_attribute(AttributeOwner::Log(log.key), RECORD_NAME)?;
        Ok(record.map(|bytes| decode_value(&bytes)).transpose()?)
    }

    /// Returns the last sequence of the public `log` that is not late, or `None` without a cut-off.
    pub fn get_valid_length(&self, log: &LogRow) -> Result<Option<u64>, StoreError> {
        match log.visible_limit {
            Some(limit) => Ok(Some(self.get_late_cut_off(log)?.unwrap_or(limit))),
            None => Ok(None),
        }
    }

    /// Returns the head sequence of `log` before the open transaction; 0 if the log is new.
    pub fn get_committed_sequence(&self, log: &LogRow) -> u64 {
        let mut changes = self.changes.iter().map(|pending| &pending.change);
        let first_change = changes.find(|change| change.head.log_id == log.head.log_id);
        first_change.map_or(log.head.sequence, |change| {
            change.previous_sequence.unwrap_or(0)
        })
    }

    /// Whether the entry of `log` at `sequence` is late. Only a log with a visible limit has any.
    pub fn is_late(&self, log: &LogRow, sequence: u64) -> Result<bool, StoreError> {
        Ok(log.visible_limit.is_some()
            && self
                .get_late_cut_off(log)?
                .is_some_and(|cut_off| sequence > cut_off))
    }
}
