//! Fetches the files of the prefetch queue into the cache, newest first and within the user's limits.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use shardfeed_core::{BlobId, Instant};

use super::download::{Download, Source};
use super::message::Audience;
use super::search::{BRIEF_SEARCH_COUNT, Purpose};
use crate::app::attachments::prefetch::{PrefetchQueue, QueuedFile};
use crate::engine::{Engine, Output, log_failure};
use crate::{Event, Result};

const ACTIVE_COUNT_MAX: usize = 4;
/// The delay after a file's first failure. It grows by [`RETRY_DELAY_FACTOR`] with each further one.
const RETRY_DELAY_MIN: Duration = Duration::from_secs(10);
const RETRY_DELAY_FACTOR: u32 = 4;
/// The attempts for one file, which then span two and a half days.
const ATTEMPT_COUNT_MAX: u32 = 9;
/// The same for a full picture. Each waits this long for a phone on the LAN to open it.
const LAN_ATTEMPT_COUNT_MAX: u32 = 3;
const LAN_DELAY_MIN: Duration = Duration::from_secs(60);

pub(super) enum PrefetchResult {
    /// The file is cached, deleted, or larger than its entry says.
    Finished,
    Failed,
    /// The user has opened the file or changed a setting.
    Cancelled,
}

#[derive(Default)]
pub(super) struct Prefetcher {
    /// The running downloads, each with the bytes that it may charge to the daily limit.
    reserved_bytes: BTreeMap<BlobId, u64>,
    /// When the next attempt for each queued file is due.
    due_times: BTreeMap<BlobId, Instant>,
    /// Whether the last download from any holder failed. The next files are then likely to be unavailable too.
    has_failed: bool,
    /// When a download could next start.
    pub(super) check_at: Option<Instant>,
    /// The pending files of the last [`Event::Prefetch`].
    reported_count: u64,
}

/// Returns the delay before the next attempt for `file`, or `None` if it has had all.
fn compute_delay(file: &QueuedFile) -> Option<Duration> {
    match (file.is_lan_only, file.failure_count) {
        (true, count @ ..LAN_ATTEMPT_COUNT_MAX) => {
            Some(LAN_DELAY_MIN * RETRY_DELAY_FACTOR.pow(count))
        }
        (false, 0) => Some(Duration::ZERO),
        (false, count @ ..ATTEMPT_COUNT_MAX) => {
            Some(RETRY_DELAY_MIN * RETRY_DELAY_FACTOR.pow(count - 1))
        }
        _ => None,
    }
}

impl Engine {
    pub(super) fn advance_prefetches(&mut self) -> Result<()> {
        let (now, wall_clock_ms) = (self.app.now, self.app.wall_clock_ms);
        let is_due = (self.files.prefetcher.check_at).is_some_and(|check_at| check_at <= now);
        if !self.app.take_prefetch_change() && !is_due {
            return Ok(());
        }
        let allowance = self.app.get_prefetch_queue().get_allowance(wall_clock_ms);
        if allowance < self.files.prefetcher.reserved_bytes.values().sum() {
            self.cancel_prefetches(|_, purpose| purpose == Purpose::Prefetched);
        }
        let links = self.connections.list_links();
        let has_lan = links.iter().any(|link| self.is_lan_link(*link));
        let (queue, prefetcher) = (self.app.get_prefetch_queue(), &mut self.files.prefetcher);
        (prefetcher.due_times).retain(|blob_id, _| queue.get_files().contains_key(blob_id));
        let mut files = Vec::from_iter(queue.get_files().clone());
        files.retain(|(blob_id, file)| {
            !prefetcher.reserved_bytes.contains_key(blob_id)
                && if file.is_lan_only {
                    has_lan
                } else {
                    !links.is_empty()
                }
        });
        files.sort_by_key(|(_, file)| {
            (
                file.is_lan_only,
                file.failure_count,
                Reverse(file.timestamp_ms),
            )
        });
        let next_day_at =
            now + Duration::from_millis(PrefetchQueue::get_remaining_day_ms(wall_clock_ms));
        let mut unreserved_bytes = (queue.get_allowance(wall_clock_ms))
            .saturating_sub(prefetcher.reserved_bytes.values().sum());
        prefetcher.check_at = None;
        let active_count_max = if prefetcher.has_failed {
            1
        } else {
            ACTIVE_COUNT_MAX
        };
        for (blob_id, file) in files {
            let prefetcher = &mut self.files.prefetcher;
            let remote_bytes = if file.is_lan_only { 0 } else { file.size };
            // After a restart, a file that has failed gets one attempt at once.
            let first_delay = if file.is_lan_only {
                LAN_DELAY_MIN
            } else {
                Duration::ZERO
            };
            let due_at = match remote_bytes <= unreserved_bytes {
                true => *(prefetcher.due_times.entry(blob_id)).or_insert(now + first_delay),
                false => next_day_at,
            };
            if due_at > now {
                prefetcher.check_at = Some(prefetcher.check_at.map_or(due_at, |at| at.min(due_at)));
            } else if prefetcher.reserved_bytes.len() < active_count_max {
                unreserved_bytes -= remote_bytes;
                self.start_prefetch(blob_id, file, remote_bytes)?;
            }
        }
        let pending_count = self.app.get_prefetch_status().pending_file_count;
        if std::mem::replace(&mut self.files.prefetcher.reported_count, pending_count)
            != pending_count
        {
            self.outputs.push_back(Output::Event(Event::Prefetch));
        }
        Ok(())
    }

    pub(super) fn handle_prefetched(&mut self, download: &Download, result: PrefetchResult) {
        let (now, blob_id) = (self.app.now, download.source.blob_id);
        let prefetcher = &mut self.files.prefetcher;
        prefetcher.reserved_bytes.remove(&blob_id);
        prefetcher.check_at = Some(now);
        let queued = self.app.get_prefetch_queue().get_files().get(&blob_id);
        let retry = queued.copied().and_then(|mut file| {
            if !file.is_lan_only {
                prefetcher.has_failed = matches!(result, PrefetchResult::Failed);
            }
            let delay = match result {
                PrefetchResult::Finished => return None,
                PrefetchResult::Cancelled => RETRY_DELAY_MIN,
                PrefetchResult::Failed => {
                    // A failure without a link says nothing about the file.
                    file.failure_count += u32::from(!self.connections.by_link.is_empty());
                    compute_delay(&file)?
                }
            };
            prefetcher.due_times.insert(blob_id, now + delay);
            Some(file)
        });
        log_failure(
            "record a prefetch",
            (self.app).finish_prefetch(blob_id, download.remote_bytes, retry),
        );
    }

    fn start_prefetch(
        &mut self,
        blob_id: BlobId,
        file: QueuedFile,
        remote_bytes: u64,
    ) -> Result<()> {
        let blobs = self.app.store.get_blobs();
        let is_cacheable = file.size < blobs.get_cache_quota() && !self.app.store.is_disk_full();
        let Some(group_id) = self
            .app
            .find_prefetch_group(blob_id)?
            .filter(|_| is_cacheable)
        else {
            return self.app.finish_prefetch(blob_id, 0, None);
        };
        let source = Source {
            audience: Audience::Members(self.select_source_group(blob_id, group_id)?),
            blob_id,
            masked_id: None,
            keep_route: None,
            is_brief: file.failure_count < BRIEF_SEARCH_COUNT,
            author: None,
        };
        let purpose = match file.is_lan_only {
            true => Purpose::PrefetchedFromLan,
            false => Purpose::Prefetched,
        };
        let copy = self.open_copy(blob_id, Some(group_id));
        (self.files.downloads).prefetch_file(copy, source, purpose, file.size);
        (self.files.prefetcher.reserved_bytes).insert(blob_id, remote_bytes);
        Ok(())
    }
}
