//! Replacing the user that a first run created, before anything depends on it.

use shardfeed_core::Topic;
use shardfeed_store::{LogFilter, LogKind};

use super::{IdentityRecord, IdentitySource};
use crate::{App, Error, Result};

impl App {
    /// Stores the identity from `source`. The caller must then reload all state in memory.
    pub(crate) fn replace_identity(&mut self, source: &IdentitySource) -> Result<()> {
        let user_id = self.get_user_id();
        if self.config.is_relay || !self.is_user_unused()? {
            return Err(Error::Conflict(format!(
                "this device is a relay or holds data of user {user_id}; link or recover into an empty data directory"
            )));
        }
        self.store.remove_unselected(&Topic::User(user_id), None)?;
        self.delete_own_devices_record()?;
        let mut record =
            IdentityRecord::create(source, self.store.read_cursor().incarnation, &mut self.rng);
        // Peers may have pinned the key.
        record.transport_secret = self.identity.get_transport_secret();
        self.config.identity = IdentitySource::default();
        record.save(&mut self.store)
    }

    /// Whether the store has no group, no invitation and no log but a first root entry.
    fn is_user_unused(&self) -> Result<bool> {
        let logs = self.store.list_logs(&LogFilter::default(), None, 2)?.items;
        Ok(self.list_groups()?.is_empty()
            && logs.len() <= 1
            && logs
                .iter()
                .all(|log| log.kind == LogKind::Root && log.head.sequence == 1))
    }
}
