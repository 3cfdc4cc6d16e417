//! The store's background work: deletion and eviction.

use super::indexer::SLICE_INTERVAL;
use crate::app::Timer;
use crate::{App, Result};

impl App {
    /// Does the storage work that must precede a commit, and schedules the rest.
    pub(crate) fn prepare_storage_commit(&mut self) -> Result<()> {
        self.report_new_excerpts();
        let is_evicting = self.enforce_budget()?;
        if (is_evicting || self.store.needs_maintenance()) && !self.has_timer(Timer::Storage) {
            self.set_timer(Timer::Storage, SLICE_INTERVAL);
        }
        Ok(())
    }

    /// Runs one slice. The commit that follows schedules the next.
    pub(crate) fn handle_storage_timeout(&mut self) -> Result<()> {
        Ok(self.store.run_maintenance()?)
    }
}
