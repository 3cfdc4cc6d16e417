//! A relay's prefetching of small public files, so that they outlast their uploader's connection.
//!
//! Only a relay with a link toward one of the author's devices fetches. Readers elsewhere find its
//! copy through their own relays, so a file that nobody opens crosses no backhaul link.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use shardfeed_core::{BlobId, UserId};
use tokio::sync::Semaphore;

use super::{BlobLocation, BlobReader, BlobService, fetch::Fetcher};
use crate::Result;

/// The largest file that a relay prefetches. It also takes none above 1/16 of its cache quota.
const MAX_PREFETCH_BYTES: u64 = 8 << 20;
const QUOTA_DIVISOR: u64 = 16;
const MAX_CONCURRENT_AUTHORS: usize = 32;
/// Merges the changes of one upload into one pass over the author's posts.
const PASS_DELAY: Duration = Duration::from_millis(250);
/// Keeps a slow author from occupying a slot.
const PASS_TIMEOUT: Duration = Duration::from_secs(300);
/// The set of finished files is cleared at this size.
const MAX_FINISHED_FILES: usize = 65_536;

#[derive(Debug)]
pub(super) struct Prefetcher {
    slots: Semaphore,
    state: Mutex<State>,
}

#[derive(Debug, Default)]
struct State {
    /// The authors that have a task.
    running: BTreeSet<UserId>,
    /// The authors whose logs changed since their last pass began.
    changed: BTreeSet<UserId>,
    /// The files that were fetched or are too large.
    finished: BTreeSet<BlobId>,
}

impl Prefetcher {
    pub(super) fn new() -> Self {
        Self {
            slots: Semaphore::new(MAX_CONCURRENT_AUTHORS),
            state: Mutex::default(),
        }
    }

    /// Lets a later post bring the evicted `blob_id` back.
    pub(super) fn forget_blob(&self, blob_id: BlobId) {
        self.lock_state().finished.remove(&blob_id);
    }

    /// Returns whether `author` needs another pass, and otherwise ends that author's task.
    fn take_change(&self, author: UserId) -> bool {
        let mut state = self.lock_state();
        let has_changed = state.changed.remove(&author);
        if !has_changed {
            state.running.remove(&author);
        }
        has_changed
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl BlobService {
    /// Fetches the files of the recent posts of `author`. The next call retries a failed one.
    pub(in crate::runtime) fn schedule_prefetch(self: &Arc<Self>, author: UserId) {
        let mut state = self.prefetcher.lock_state();
        state.changed.insert(author);
        if state.running.insert(author) {
            tokio::spawn(self.clone().run_prefetch_passes(author));
        }
    }

    async fn run_prefetch_passes(self: Arc<Self>, author: UserId) {
        loop {
            tokio::time::sleep(PASS_DELAY).await;
            if !self.prefetcher.take_change(author) {
                return;
            }
            let _slot = self.prefetcher.slots.acquire().await;
            drop(tokio::time::timeout(PASS_TIMEOUT, self.prefetch_recent_files(author)).await);
        }
    }

    async fn prefetch_recent_files(self: &Arc<Self>, author: UserId) -> Result<()> {
        for blob_id in self
            .call_app(move |app| app.list_recent_attachments(author))
            .await?
        {
            if self.prefetcher.lock_state().finished.contains(&blob_id) {
                continue;
            }
            match self.prefetch_file(author, blob_id).await {
                Ok(()) => drop(self.prefetcher.lock_state().finished.insert(blob_id)),
                Err(error) => tracing::debug!(%error, "cannot prefetch a file"),
            }
        }
        let finished = &mut self.prefetcher.lock_state().finished;
        if finished.len() >= MAX_FINISHED_FILES {
            finished.clear();
        }
        Ok(())
    }

    async fn prefetch_file(self: &Arc<Self>, author: UserId, blob_id: BlobId) -> Result<()> {
        let location = BlobLocation {
            author: Some(author),
            group_id: None,
        };
        let fetcher = Fetcher::new(self.clone(), location).restrict_to_devices();
        let mut reader = BlobReader::open(self, blob_id, fetcher).await?;
        if reader.size() <= MAX_PREFETCH_BYTES.min(self.store.quota_bytes() / QUOTA_DIVISOR) {
            while reader.read_chunk().await?.is_some() {}
        }
        Ok(())
    }
}
