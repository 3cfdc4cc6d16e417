//! What the user did with this device's files: uploads that await their entry, and deleted copies.

use shardfeed_core::BlobId;
use shardfeed_store::BlobArea;

use super::Reference;
use super::reference::parse_attachments;
use super::release::Release;
use crate::{App, Error, Reason, Result};

shardfeed_store::define_tables! {
    /// The ids of the uploads that no entry has named since.
    const UPLOADS: Table<BlobId, BlobId> = ("volatile/files/uploads", Salvaged, User);
    /// The ids of the attachments that the user deleted from this device, which it does not fetch again.
    const DELETED_COPIES: Table<BlobId, BlobId> = ("volatile/files/deleted copies", Salvaged, User);
}

impl App {
    pub(super) fn load_uploads(&mut self) -> Result<()> {
        for (_, blob_id) in self.store.list_rows(UPLOADS)? {
            self.store.get_blobs().set_unattached(blob_id, true);
        }
        Ok(())
    }

    /// Protects the finished upload `blob_id` from the deletion of earlier entries that name it.
    pub(crate) fn record_upload(&mut self, blob_id: BlobId) -> Result<()> {
        if !self.store.get_blobs().contains((BlobArea::Own, blob_id)) {
            return Err(Error::Conflict(format!(
                "blob_id {blob_id} was removed during its upload; upload it again"
            )));
        }
        self.store.get_blobs().set_unattached(blob_id, true);
        self.store.delete_row(DELETED_COPIES, &blob_id)?;
        self.queue_own_references(blob_id)?;
        Ok(self.store.put_row(UPLOADS, &blob_id, &blob_id)?)
    }

    /// Removes the file of an upload that could not be recorded, if it `is_new` and no entry or
    /// concurrent upload has the same one. It needs no write, because the disk may be full.
    pub(crate) fn remove_refused_upload(&mut self, blob_id: BlobId, is_new: bool) -> Result<()> {
        if !self.store.has_row(UPLOADS, &blob_id)? {
            self.store.get_blobs().set_unattached(blob_id, false);
            if is_new && self.list_blob_references(blob_id)?.is_empty() {
                self.store
                    .get_blobs()
                    .remove_files(blob_id, &[BlobArea::Own])?;
            }
        }
        Ok(())
    }

    /// Whether this device has a complete copy of `blob_id` that is not known to be damaged.
    pub(super) fn holds_file(&self, blob_id: BlobId) -> bool {
        let blobs = self.store.get_blobs();
        blobs.has_durable_copy(blob_id) || blobs.is_intact((BlobArea::Cache, blob_id))
    }

    /// Fails if `content` names a file that this device neither holds nor knows from a stored entry.
    /// Nobody might have that file: equal uploads have one id, so one entry's deletion removes them all.
    pub(crate) fn require_known_files(&mut self, content: &[u8]) -> Result<()> {
        for blob_id in parse_attachments(content) {
            if !self.holds_file(blob_id)
                && self.list_blob_references(blob_id)?.is_empty()
                && !self.is_named_by_unscanned_entry(blob_id)?
            {
                self.store.get_blobs().require_complete_index()?;
                return Err(Reason::UnknownFile.to_error(format!(
                    "blob_id {blob_id} is neither on this device nor attached to a stored entry; upload the file again"
                )));
            }
        }
        Ok(())
    }

    /// Records that a new entry of this user names `blob_id`.
    pub(super) fn mark_attached(&mut self, blob_id: BlobId) -> Result<()> {
        self.store.delete_row(DELETED_COPIES, &blob_id)?;
        if self.store.get_blobs().is_unattached_upload(blob_id) {
            self.store.delete_row(UPLOADS, &blob_id)?;
            self.store.get_blobs().set_unattached(blob_id, false);
        }
        Ok(())
    }

    /// Deletes the upload `blob_id` in the background, unless an entry of this user names it.
    pub fn discard_upload(&mut self, blob_id: BlobId) -> Result<()> {
        if self.store.get_blobs().is_unattached_upload(blob_id) {
            self.mark_attached(blob_id)?;
            self.record_release(Release::Upload(blob_id))?;
        }
        Ok(())
    }

    /// Deletes this node's copies of `blob_id` at its user's request. Returns whether there was any.
    pub(crate) fn delete_local_copies(&mut self, blob_id: BlobId) -> Result<bool> {
        if !self
            .store
            .get_blobs()
            .remove_files(blob_id, &BlobArea::READABLE)?
        {
            return Ok(false);
        }
        self.mark_attached(blob_id)?;
        for reference in self.list_blob_references(blob_id)? {
            if reference.is_own {
                self.store.put_row(DELETED_COPIES, &blob_id, &blob_id)?;
            }
            if reference.kept_bytes > 0 {
                self.record_file_loss(&reference)?;
                self.charge_file(reference, None)?;
            }
        }
        Ok(true)
    }

    /// Deletes the records of uploads that are gone, and of deleted copies that no entry names.
    pub(super) fn forget_released_files(&mut self) -> Result<()> {
        for (_, blob_id) in self.store.list_rows(UPLOADS)? {
            if !self.store.get_blobs().contains((BlobArea::Own, blob_id)) {
                self.mark_attached(blob_id)?;
            }
        }
        for (key, blob_id) in self.store.list_rows(DELETED_COPIES)? {
            if self.list_blob_references(blob_id)?.is_empty() {
                self.store.delete_row(DELETED_COPIES, &key)?;
            }
        }
        Ok(())
    }

    /// Whether this device should have the file of `reference` among its user's files, and does not.
    pub(crate) fn is_own_file_missing(&self, reference: &Reference) -> Result<bool> {
        let blob_id = reference.blob_id;
        Ok(reference.is_own
            && !self.store.get_blobs().is_intact((BlobArea::Own, blob_id))
            && !self.store.has_row(DELETED_COPIES, &blob_id)?)
    }

    /// Moves `blob_id`, which an entry of this user names, out of the files that can be evicted.
    pub(crate) fn adopt_kept_file(&mut self, blob_id: BlobId) -> Result<()> {
        let blobs = self.store.get_blobs();
        let [own_path, replica_path] = BlobArea::DURABLE.map(|area| (area, blob_id));
        if blobs.is_intact(own_path) {
            blobs.remove_files(blob_id, &[BlobArea::Replica])?;
        } else if blobs.contains(replica_path)
            && let Err(error) = blobs.persist_file(replica_path, own_path)
        {
            if blobs.is_intact(replica_path) {
                return Err(error.into());
            }
            // Another program has removed it.
            blobs.remove_files(blob_id, &[BlobArea::Replica])?;
        }
        Ok(())
    }

    pub(super) fn queue_own_references(&mut self, blob_id: BlobId) -> Result<()> {
        let references = self.list_blob_references(blob_id)?.into_iter();
        (self.attachments.changed_references)
            .extend(references.filter(|reference| reference.is_own));
        Ok(())
    }
}
