//! What the application repairs after the store was rebuilt.

use shardfeed_core::replica::Origin;
use shardfeed_core::tree::TreeWriter;
use shardfeed_store::UnsignedEntries;

use crate::{App, Result};

impl App {
    /// Signs this device's intact entries whose signature was damaged. They keep their hashes, so
    /// they do not conflict with the copies that peers hold.
    pub(super) fn sign_salvaged_entries(&mut self) -> Result<()> {
        for UnsignedEntries {
            topic,
            log_id,
            payloads,
            last_hash,
        } in self.store.take_unsigned_entries()?
        {
            let Some(log) = self.store.get_log(&topic, &log_id)? else {
                continue;
            };
            let leaf = self.store.describe_leaf(&log)?;
            let mut writer = TreeWriter::derive_writer(self.get_device_keys(), &leaf);
            if log.head.sequence > 0 {
                writer.resume_after(log.head.sequence, log.head.hash);
            }
            if leaf.shard.device_id == self.get_device_id()
                && let Ok(run) = writer.append_run(payloads)
                && run.head().hash == last_hash
            {
                self.store.insert_run(&topic, &run, Origin::Local)?;
            }
        }
        Ok(())
    }
}
