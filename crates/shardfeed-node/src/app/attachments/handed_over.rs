//! The files of a handover that their author cannot send to this mirror again.

use std::collections::BTreeSet;

use shardfeed_core::codec::encode_value;
use shardfeed_core::{BlobId, GroupId, Topic, UserId};
use shardfeed_store::Store;

use crate::{App, Result};

shardfeed_store::define_tables! {
    /// Keyed by [`super::Reference::encode_key`].
    const HANDED_OVER: Table<Vec<u8>, BlobId> = ("volatile/files/handed over", Salvaged, User);
}

/// Lists the ids of the files in `topic` that [`App::mark_handed_over_files`] has marked.
pub(crate) fn list_blob_ids(store: &Store, topic: Topic) -> Result<Vec<BlobId>> {
    let rows = store.list_prefixed_rows(HANDED_OVER, &encode_value(&(false, topic)))?;
    Ok(rows.into_iter().map(|(_, blob_id)| blob_id).collect())
}

/// Called when the reference at `key` is deleted.
pub(super) fn remove_mark(store: &mut Store, key: &[u8]) -> Result<()> {
    Ok(store.delete_row(HANDED_OVER, key).map(drop)?)
}

impl App {
    /// On a mirror, marks those of `reference_keys` whose author is `sender_id` or a former member.
    pub(crate) fn mark_handed_over_files(
        &mut self,
        group_id: GroupId,
        sender_id: UserId,
        reference_keys: &BTreeSet<Vec<u8>>,
    ) -> Result<()> {
        if reference_keys.is_empty() || !self.is_file_mirror(group_id) {
            return Ok(());
        }
        let history = self.load_membership_history(group_id)?;
        for key in reference_keys {
            if let Some(reference) = self.get_reference(key)?
                && let entry = reference.entry
                && let Some(log) = self.store.get_log(&entry.topic, &entry.log_id)?
                && (log.author == sender_id
                    || (history.roster.iter_active_memberships(&log.author).next()).is_none())
            {
                self.store.put_row(HANDED_OVER, key, &reference.blob_id)?;
            }
        }
        Ok(())
    }
}
