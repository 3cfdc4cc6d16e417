//! Running the store's maintenance between other work.

use super::indexer::SLICE_INTERVAL;
use crate::app::Timer;
use crate::{App, Result};

impl App {
    pub(crate) fn schedule_maintenance(&mut self) {
        if self.store.needs_maintenance() && !self.has_timer(Timer::Storage) {
            self.set_timer(Timer::Storage, SLICE_INTERVAL);
        }
    }

    /// Runs one slice. The commit that follows schedules the next.
    pub(crate) fn handle_storage_timeout(&mut self) -> Result<()> {
        Ok(self.store.run_maintenance()?)
    }
}
