//! The public files of which a relay has yet to place a second copy on a sibling.

use shardfeed_store::Store;

use super::Reference;
use crate::{App, Result};

shardfeed_store::define_tables! {
    /// Keyed by [`Reference::encode_key`].
    const PENDING_COPIES: Table<Vec<u8>, ()> = ("volatile/files/second copies", Salvaged, User);
}

/// Whether the file of `reference` waits for a second copy.
pub(crate) fn is_pending(store: &Store, reference: &Reference) -> Result<bool> {
    Ok(store.has_row(PENDING_COPIES, &reference.encode_key())?)
}

/// Records that the file of the reference at `key` has a second copy or needs none.
pub(crate) fn remove_pending(store: &mut Store, key: &[u8]) -> Result<()> {
    Ok(store.delete_row(PENDING_COPIES, key).map(drop)?)
}

impl App {
    /// Called when this relay confirms the public file of `reference` to its author.
    pub(crate) fn request_second_copy(&mut self, reference: Reference) -> Result<()> {
        (self.store).put_row(PENDING_COPIES, &reference.encode_key(), &())?;
        self.attachments.changed_references.push(reference);
        Ok(())
    }

    /// Queues the transfers of all pending copies, because a sibling has connected.
    pub(crate) fn queue_second_copies(&mut self) -> Result<()> {
        for (key, ()) in self.store.list_rows(PENDING_COPIES)? {
            let reference = self.get_reference(&key)?;
            self.attachments.changed_references.extend(reference);
        }
        Ok(())
    }
}
