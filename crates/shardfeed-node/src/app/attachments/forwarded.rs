//! Deletes the files in a relay's cache that no stored entry names. The relay would not learn of their
//! deletion, for example because it refuses their author.

use std::collections::BTreeMap;
use std::time::Duration;

use shardfeed_core::{BlobId, Instant};
use shardfeed_store::BlobArea;

use crate::{App, Result};

/// How long such a file stays after its last forwarded block, for other readers and for its entry.
const UNNAMED_FILE_LIFETIME: Duration = Duration::from_secs(45);
/// One check covers at most this many files.
const CHECK_FILE_COUNT: usize = 4_096;
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct ForwardedFiles {
    pub(super) next_check_at: Option<Instant>,
    deadlines: BTreeMap<BlobId, Instant>,
    /// Whether `deadlines` has had the files that were cached before the start.
    has_listed_cache: bool,
}

impl App {
    pub(super) fn start_forwarded_files(&mut self) {
        self.attachments.forwarded.next_check_at =
            (self.config.is_relay).then_some(self.now + UNNAMED_FILE_LIFETIME);
    }

    /// Called when this relay has cached a block of `blob_id`.
    pub(crate) fn record_forwarded_block(&mut self, blob_id: BlobId) {
        let (forwarded, deadline) = (
            &mut self.attachments.forwarded,
            self.now + UNNAMED_FILE_LIFETIME,
        );
        forwarded.deadlines.insert(blob_id, deadline);
        forwarded.next_check_at.get_or_insert(deadline);
    }

    pub(super) fn delete_unnamed_files(&mut self) -> Result<()> {
        let now = self.now;
        if (self.attachments.forwarded.next_check_at).is_none_or(|check_at| check_at > now) {
            return Ok(());
        }
        if self.store.get_blobs().get_area_bytes(BlobArea::Cache) == 0 {
            self.attachments.forwarded = ForwardedFiles::default();
            return Ok(());
        }
        self.attachments.forwarded.next_check_at = Some(now + CHECK_INTERVAL);
        if !self.are_scans_complete() {
            // On a busy relay, the background scan is nearly always a few entries behind.
            self.request_attachment_scan();
            self.handle_scan_timeout()?;
            if !self.are_scans_complete() {
                return Ok(());
            }
        }
        let (blobs, forwarded) = (self.store.get_blobs(), &mut self.attachments.forwarded);
        if !std::mem::replace(&mut forwarded.has_listed_cache, true) {
            for blob_id in blobs.list_area_files(BlobArea::Cache) {
                forwarded.deadlines.entry(blob_id).or_insert(now);
            }
        }
        let due = forwarded
            .deadlines
            .extract_if(.., |_, deadline| *deadline <= now);
        let due_ids = Vec::from_iter(due.take(CHECK_FILE_COUNT).map(|(blob_id, _)| blob_id));
        forwarded
            .next_check_at
            .take_if(|_| forwarded.deadlines.is_empty());
        for blob_id in due_ids {
            if self.list_blob_references(blob_id)?.is_empty() {
                blobs.remove_files(blob_id, &[BlobArea::Cache])?;
            }
        }
        Ok(())
    }
}
