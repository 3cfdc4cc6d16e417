//! Closing a public log and announcing its successor.

use shardfeed_core::log::EntryKind;
use shardfeed_core::tree::LeafSpec;
use shardfeed_core::{LogId, Topic};
use shardfeed_store::{LogKind, LogRow};

use super::branches::has_kind;
use crate::{App, Error, Result};

shardfeed_store::define_tables! {
    /// Maps a purpose to the instance that is being written.
    const LOG_INSTANCES: Table<String, u32> = ("log instances/v1", Copied, User);
}

impl App {
    /// Ends a public log that this device writes. Returns its successor, which takes later entries
    /// of the same purpose.
    pub fn close_log(&mut self, log_id: LogId) -> Result<LogId> {
        self.require_active_device()?;
        let log = self
            .store
            .get_log(&Topic::User(self.get_user_id()), &log_id)?;
        let purpose = log
            .as_ref()
            .and_then(|log| log.scope.as_purpose())
            .ok_or_else(|| {
                Error::NotFound(format!("log_id {log_id} is not a public log of this user"))
            })?;
        let spec = self.get_public_spec(purpose)?;
        if self.create_tree_writer().derive_log(&spec).0.log_id != log_id
            || self.open_log(&spec)?.0.log_id != log_id
        {
            return Err(Error::Conflict(format!(
                "log {log_id} is closed or forked, or belongs to another device or generation"
            )));
        }
        self.append_entries(&spec, EntryKind::Close, &[b""])?;
        let instance = spec.instance() + 1;
        self.store.put_row(LOG_INSTANCES, purpose, &instance)?;
        Ok(self.open_log(&spec.with_instance(instance))?.0.log_id)
    }

    /// Names the log to which this device appends entries of `purpose`.
    pub(in crate::app) fn get_public_spec(&self, purpose: &str) -> Result<LeafSpec> {
        let spec = LeafSpec::for_purpose(purpose);
        let instance = self.store.get_row(LOG_INSTANCES, purpose)?;
        Ok(spec.with_instance(instance.unwrap_or(0)))
    }

    pub(super) fn is_log_closed(&self, log: &LogRow) -> Result<bool> {
        Ok(log.kind == LogKind::Public
            && self
                .store
                .get_entry(log.key, log.get_visible_length())?
                .is_some_and(|row| has_kind(&row, EntryKind::Close)))
    }
}
