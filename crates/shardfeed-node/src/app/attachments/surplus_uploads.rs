//! Equal uploads that outnumber the entries which have named their file.
//!
//! A further upload belongs either to a retry or to a concurrent send, and only its entry would tell which.
//! The deletion of the first entry therefore stops the file from being served, and removes it only once
//! no such entry can be expected. The state is in memory, because a restart ends the sends in progress.

use std::collections::BTreeMap;
use std::time::Duration;

use shardfeed_core::{BlobId, Instant};

use super::release::Release;
use crate::{App, Result};

/// How long a repeated upload awaits an entry of its own.
const ENTRY_TIMEOUT: Duration = Duration::from_secs(3600);

struct Surplus {
    upload_count: u32,
    expires_at: Instant,
    /// Whether a stored [`Release::Upload`] waits for these uploads.
    has_deferred_release: bool,
}

#[derive(Default)]
pub(super) struct SurplusUploads(BTreeMap<BlobId, Surplus>);

impl SurplusUploads {
    /// Counts an upload of `blob_id` while an equal one still awaits its entry.
    pub(super) fn add_upload(&mut self, now: Instant, blob_id: BlobId) {
        let surplus = self.0.entry(blob_id).or_insert(Surplus {
            upload_count: 0,
            expires_at: now,
            has_deferred_release: false,
        });
        surplus.upload_count = surplus.upload_count.saturating_add(1);
        surplus.expires_at = now + ENTRY_TIMEOUT;
    }

    /// Returns whether the release of `blob_id` must wait, and if so records that it does.
    pub(super) fn defer_release(&mut self, blob_id: BlobId) -> bool {
        let surplus = self.0.get_mut(&blob_id);
        (surplus.map(|surplus| surplus.has_deferred_release = true)).is_some()
    }

    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        self.0.values().map(|surplus| surplus.expires_at).min()
    }
}

impl App {
    /// Whether `blob_id` is stored only because a further upload of it may yet get an entry.
    pub(crate) fn is_file_withheld(&self, blob_id: BlobId) -> Result<bool> {
        let surplus = self.attachments.surplus_uploads.0.get(&blob_id);
        Ok(surplus.is_some_and(|surplus| surplus.has_deferred_release)
            && self.list_blob_references(blob_id)?.is_empty())
    }

    /// Assigns one further upload of `blob_id`, if there is any, to a new entry.
    pub(super) fn attach_surplus_upload(&mut self, blob_id: BlobId) {
        match self.attachments.surplus_uploads.0.get_mut(&blob_id) {
            Some(surplus) if surplus.upload_count > 1 => surplus.upload_count -= 1,
            _ => self.discard_surplus_uploads(blob_id),
        }
    }

    /// Stops waiting for further entries that name `blob_id`.
    pub(super) fn discard_surplus_uploads(&mut self, blob_id: BlobId) {
        let surplus = self.attachments.surplus_uploads.0.remove(&blob_id);
        if surplus.is_some_and(|surplus| surplus.has_deferred_release) {
            self.attachments.releases.insert(Release::Upload(blob_id));
        }
    }

    pub(super) fn discard_expired_uploads(&mut self) {
        let surpluses = self.attachments.surplus_uploads.0.iter();
        let expired = surpluses.filter(|(_, surplus)| surplus.expires_at <= self.now);
        for blob_id in Vec::from_iter(expired.map(|(blob_id, _)| *blob_id)) {
            self.discard_surplus_uploads(blob_id);
        }
    }
}
