//! Deleting the files of deleted entries.

use std::sync::Arc;
use std::time::SystemTime;

use shardfeed_core::{BlobId, UserId};

use super::BlobService;
use crate::Result;
use crate::app::feed::{EntryQuery, MAX_PAGE_LIMIT, PageRequest};

impl BlobService {
    /// Another user's deletion only evicts fetched copies, because any entry can name any file.
    /// A file that was uploaded again since `deleted_at` is kept for the entry that will follow.
    pub(super) async fn delete_attachments(
        self: Arc<Self>,
        author: UserId,
        mut blob_ids: Vec<BlobId>,
        deleted_at: SystemTime,
    ) -> Result<()> {
        let is_own_entry = author == self.call_app(|app| Ok(app.get_user_id())).await?;
        if is_own_entry {
            self.retain_unreferenced(author, &mut blob_ids).await?;
        }
        for blob_id in blob_ids {
            self.call_store(move |store| {
                if is_own_entry && !store.is_uploaded_since(blob_id, deleted_at) {
                    store.delete_blob(blob_id)
                } else {
                    store.evict_blob(blob_id)
                }
            })
            .await??;
            self.prefetcher.forget_blob(blob_id);
        }
        Ok(())
    }

    /// Equal files have one id, so another entry of `author` may still need one of `blob_ids`.
    async fn retain_unreferenced(&self, author: UserId, blob_ids: &mut Vec<BlobId>) -> Result<()> {
        let mut after = None;
        loop {
            let query = EntryQuery {
                author: Some(author),
                ..EntryQuery::default()
            };
            let request = PageRequest {
                limit: Some(MAX_PAGE_LIMIT),
                after,
            };
            let page = self
                .call_app(move |app| app.list_entries(&query, &request))
                .await?;
            let contents = String::from_iter(page.entries.iter().map(|entry| entry.content.get()))
                .to_ascii_lowercase();
            blob_ids.retain(|blob_id| !contents.contains(&blob_id.to_string()));
            after = page.next;
            if after.is_none() {
                return Ok(());
            }
        }
    }
}
