//! Runs all downloads. Those on one link share its window, and a timeout counts only while the link
//! delivers nothing that was requested earlier.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use serde::Deserialize;
use shardfeed_core::blob::{BLOCK_BYTES, Block};
use shardfeed_core::{BlobId, GroupId, Instant, Topic, UserId};
use shardfeed_store::BlobArea;
use shardfeed_sync::LinkId;
use shardfeed_sync::files::{MAX_WINDOW, RouteEvent, RouteId, Scope};
use shardfeed_sync::link::Link;
use shardfeed_sync::router::DemandClass;

use super::credit::Demands;
use super::download::{Download, Holder, SEARCH_TIMEOUT, Source};
use super::message::Audience;
use super::prefetch::PrefetchResult;
use super::search::{Purpose, QUERY_INTERVAL_MIN};
use super::uploads::UploadWindow;
use crate::app::attachments::{EntryAddress, LocalCopy};
use crate::engine::Engine;
use crate::{Error, Reason, Result};

/// A link's window shrinks while responses take longer than this, which keeps queues short.
const TARGET_LATENCY: Duration = Duration::from_secs(1);
const LINK_WINDOW_MIN: usize = 2;
const LINK_WINDOW_MAX: usize = 2 * MAX_WINDOW;
/// Below this many pending requests on its link, a download that has none may send one. A slow
/// holder then cannot take the whole window.
const LINK_DOWNLOAD_COUNT: usize = 4;
/// This much of an opened file needs no credit. A relay grants none until the backlog that it has accepted has left.
const UNMETERED_BYTES: u64 = 512 * 1024;
/// What is assumed between another relay and its devices.
const ACCESS_ROUND_TRIP_TIME: Duration = Duration::from_millis(150);

/// Where to look for a file. Both fields are optional.
#[derive(Debug, Clone, Copy, Default, Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct BlobLocation {
    /// The group of a private file. By default it is determined from the id.
    #[param(value_type = Option<String>)]
    pub group_id: Option<GroupId>,
    /// Who published a public file. Without it the search is a broadcast, which relays rate-limit.
    #[param(value_type = Option<String>)]
    pub author: Option<UserId>,
}

/// An open file. Dropping its last clone cancels the download; the fetched blocks stay cached.
#[derive(Debug, Clone)]
pub struct FileHandle(Arc<DownloadId>);

/// The result of [`Engine::read_file`].
#[derive(Debug)]
pub struct FileChunk {
    /// The size of the whole file.
    pub size: u64,
    /// Verified bytes from the start of the range. They are empty only if the range is.
    pub bytes: Vec<u8>,
}

pub(super) type DownloadId = u64;
type Reply = Box<dyn FnOnce(Result<FileChunk>) + Send>;

enum Consumer {
    Reader {
        handle: Weak<DownloadId>,
        reply: Option<Reply>,
        /// Set from an error until the next read.
        is_paused: bool,
    },
    /// The file becomes durable in `area`.
    Storage {
        entry: EntryAddress,
        area: BlobArea,
        /// `None` until space is reserved for a file of this user, whose header gives its size.
        size_max: Option<u64>,
    },
    /// The file is prefetched.
    Cache { purpose: Purpose, size_max: u64 },
}

struct Job {
    download: Download,
    consumer: Consumer,
    /// When it last sent a request, so that jobs take turns.
    requested_at: Instant,
    /// Whether it has work that needs no input.
    is_runnable: bool,
    /// Whether another node has asked for it, and it has yet to pass a relay's [`UploadWindow`].
    is_unadmitted: bool,
}

impl Job {
    fn get_purpose(&self) -> Purpose {
        match self.consumer {
            Consumer::Reader { .. } => Purpose::Opened,
            Consumer::Storage { .. } => Purpose::Kept,
            Consumer::Cache { purpose, .. } => purpose,
        }
    }

    fn get_class(&self) -> DemandClass {
        match self.get_purpose() {
            Purpose::Opened => DemandClass::Urgent,
            _ => DemandClass::File,
        }
    }
}

#[derive(Default)]
pub(super) struct Downloads {
    pub(super) demands: Demands,
    pub(super) uploads: UploadWindow,
    jobs: BTreeMap<DownloadId, Job>,
    pub(super) routes: BTreeMap<RouteId, DownloadId>,
    link_windows: BTreeMap<LinkId, usize>,
    last_id: DownloadId,
}

impl Downloads {
    pub(super) fn owns_route(&self, route: RouteId) -> bool {
        self.routes.contains_key(&route)
    }

    pub(super) fn handle_link_up(&mut self) {
        for job in self.jobs.values_mut() {
            if let Holder::Searching(search) = &mut job.download.holder {
                search.next_query_at = search
                    .next_query_at
                    .min(search.started_at + QUERY_INTERVAL_MIN);
            }
        }
    }

    pub(super) fn handle_link_down(&mut self, link: LinkId) {
        self.link_windows.remove(&link);
    }

    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        let get_deadline = |job: &Job| match &job.download.holder {
            _ if job.is_runnable => Some(Instant::ZERO),
            Holder::Searching(search) => Some(search.next_query_at.min(search.expires_at)),
            _ => job.download.get_response_deadline(),
        };
        (self.jobs.values().filter_map(get_deadline))
            .chain(self.uploads.poll_timeout())
            .min()
    }

    /// Iterates over the downloads into durable storage, each with the entry that names its file.
    pub(super) fn iter_retained(&self) -> impl Iterator<Item = (&Download, &EntryAddress)> {
        self.jobs.values().filter_map(|job| match &job.consumer {
            Consumer::Storage { entry, .. } => Some((&job.download, entry)),
            _ => None,
        })
    }

    pub(super) fn is_retaining(&self, blob_id: BlobId) -> bool {
        (self.iter_retained()).any(|(download, _)| download.copy.get_blob_id() == blob_id)
    }

    /// Fetches `copy` into `area`, unless that is under way. [`Engine::handle_retained`] follows.
    pub(super) fn retain_file(
        &mut self,
        copy: LocalCopy,
        source: Source,
        entry: EntryAddress,
        area: BlobArea,
        size_max: Option<u64>,
    ) {
        if !self.is_retaining(copy.get_blob_id()) {
            let download = Download::new(copy.into_retained(), source, 0..u64::MAX);
            if let Some(size) = size_max {
                download.copy.reserve_space(area, size);
            }
            self.insert_job(
                download,
                Consumer::Storage {
                    entry,
                    area,
                    size_max,
                },
            );
        }
    }

    /// Fetches `copy` into the cache. [`Engine::handle_prefetched`] follows.
    pub(super) fn prefetch_file(
        &mut self,
        copy: LocalCopy,
        source: Source,
        purpose: Purpose,
        size_max: u64,
    ) {
        let download = Download::new(copy, source, 0..u64::MAX);
        self.insert_job(download, Consumer::Cache { purpose, size_max });
    }

    fn insert_job(&mut self, download: Download, consumer: Consumer) {
        self.last_id += 1;
        let job = Job {
            is_unadmitted: download.source.keep_route.is_some(),
            download,
            consumer,
            requested_at: Instant::ZERO,
            is_runnable: true,
        };
        self.jobs.insert(self.last_id, job);
    }

    /// Returns when the oldest request that awaits its response was sent.
    fn get_oldest_request_time(&self) -> Option<Instant> {
        let transfers = self
            .jobs
            .values()
            .filter_map(|job| job.download.get_transfer());
        transfers
            .filter_map(|transfer| Some(transfer.pending.front()?.1))
            .min()
    }

    /// A response on `link` is progress for everything that was queued behind its request.
    fn record_response(
        &mut self,
        now: Instant,
        link: LinkId,
        requested_at: Instant,
        byte_count: usize,
    ) {
        let window = self.link_windows.entry(link).or_insert(LINK_WINDOW_MIN);
        // A short response says nothing of the link's rate.
        let resized = if now - requested_at < TARGET_LATENCY {
            *window + usize::from(byte_count >= BLOCK_BYTES)
        } else {
            *window - 1
        };
        *window = resized.clamp(LINK_WINDOW_MIN, LINK_WINDOW_MAX);
        for job in self.jobs.values_mut() {
            match &mut job.download.holder {
                Holder::Searching(search) if requested_at <= search.started_at => {
                    search.expires_at = search.expires_at.max(now + SEARCH_TIMEOUT);
                }
                Holder::Connected(transfer)
                    if transfer.link == link
                        && transfer
                            .pending
                            .front()
                            .is_some_and(|(_, sent_at)| requested_at <= *sent_at) =>
                {
                    transfer.progress_at = now;
                }
                _ => {}
            }
        }
    }
}

impl Engine {
    /// Opens a file. Whatever is not on this node is fetched from peers as it is read.
    pub fn open_file(&mut self, blob_id: BlobId, location: BlobLocation) -> Result<FileHandle> {
        self.reload_if_stale()?;
        let group_id = location
            .group_id
            .or_else(|| self.app.find_known_group(blob_id));
        let is_file_group = |group_id| {
            (self.app.list_merged_groups(group_id).into_iter()).any(|id| blob_id.is_in_group(id))
        };
        if let Some(group_id) = group_id.filter(|group_id| !is_file_group(*group_id)) {
            return Err(Error::NotFound(format!(
                "blob {blob_id} is not a file of group {group_id}"
            )));
        }
        self.app.request_attachment_scan();
        self.cancel_prefetches(|other_id, _| other_id == blob_id);
        let source = Source {
            audience: match group_id {
                Some(group_id) => Audience::Members(self.select_source_group(blob_id, group_id)?),
                None => Audience::Public,
            },
            blob_id,
            masked_id: None,
            keep_route: None,
            is_brief: false,
            author: location.author,
        };
        let download = Download::new(self.open_copy(blob_id, group_id), source, 0..0);
        let handle = Arc::new(self.files.downloads.last_id + 1);
        self.files.downloads.insert_job(
            download,
            Consumer::Reader {
                handle: Arc::downgrade(&handle),
                reply: None,
                is_paused: true,
            },
        );
        Ok(FileHandle(handle))
    }

    /// Returns the group of the conversation `group_id` in which to search for `blob_id`. A message may name a
    /// file that was uploaded to another group of a direct conversation, which one of its users has left.
    pub(super) fn select_source_group(
        &self,
        blob_id: BlobId,
        group_id: GroupId,
    ) -> Result<GroupId> {
        let references = self.app.list_blob_references(blob_id)?;
        let mut group_ids = self.app.list_merged_groups(group_id);
        group_ids.retain(|id| self.channels.subscribed.contains_key(&Topic::Group(*id)));
        let is_referenced = |id: GroupId| {
            (references.iter()).any(|reference| reference.entry.get_group_id() == Some(id))
        };
        let selected =
            (group_ids.into_iter()).min_by_key(|id| (!is_referenced(*id), *id != group_id));
        Ok(selected.unwrap_or(group_id))
    }

    /// Calls `reply` in a later step with the first bytes of `range`, and reads ahead within it. For
    /// an empty range it waits until the file's size and a holder of its end are known. After an
    /// error the read can be repeated.
    pub fn read_file(
        &mut self,
        handle: &FileHandle,
        range: Range<u64>,
        reply: impl FnOnce(Result<FileChunk>) + Send + 'static,
    ) {
        let id = *handle.0;
        let Some(mut job) = self.files.downloads.jobs.remove(&id) else {
            return reply(Err(Error::NotFound(
                "the file was deleted while it was read".into(),
            )));
        };
        if !job.download.is_reading(&range) {
            if job.download.count_pending() > 0 {
                self.release_holder(&mut job.download);
            }
            job.download.select_range(range);
        }
        job.consumer = Consumer::Reader {
            handle: Arc::downgrade(&handle.0),
            reply: Some(Box::new(reply)),
            is_paused: false,
        };
        job.is_runnable = true;
        self.files.downloads.jobs.insert(id, job);
    }

    /// Deletes this node's copy of a file. Copies on other nodes remain.
    pub fn delete_file(&mut self, blob_id: BlobId) -> Result<()> {
        self.cancel_downloads(&[blob_id]);
        self.call(|app| app.delete_local_copies(blob_id))?
            .then_some(())
            .ok_or_else(|| Error::NotFound(format!("blob {blob_id} is not on this device")))
    }

    pub(super) fn open_copy(&self, blob_id: BlobId, group_id: Option<GroupId>) -> LocalCopy {
        self.app.open_attachment(blob_id, group_id)
    }

    /// Ends the transfers of deleted files, which would otherwise write them again.
    pub(super) fn cancel_downloads(&mut self, blob_ids: &[BlobId]) {
        let is_deleted =
            |_: &DownloadId, job: &mut Job| blob_ids.contains(&job.download.copy.get_blob_id());
        for (_, mut job) in Vec::from_iter(self.files.downloads.jobs.extract_if(.., is_deleted)) {
            let error =
                Error::NotFound(format!("blob {} was deleted", job.download.source.blob_id));
            self.fail_job(&mut job, error);
        }
        self.close_served_routes(blob_ids);
    }

    /// Ends the prefetches for whose file and purpose `is_match` holds. The files stay queued.
    pub(super) fn cancel_prefetches(&mut self, is_match: impl Fn(BlobId, Purpose) -> bool) {
        let is_cancelled = |_: &DownloadId, job: &mut Job| matches!(job.consumer, Consumer::Cache { purpose, .. } if is_match(job.download.source.blob_id, purpose));
        for (_, mut job) in Vec::from_iter(self.files.downloads.jobs.extract_if(.., is_cancelled)) {
            self.release_holder(&mut job.download);
            self.handle_prefetched(&job.download, PrefetchResult::Cancelled);
        }
    }

    pub(super) fn advance_downloads(&mut self) {
        let oldest_request_time = self.files.downloads.get_oldest_request_time();
        let Downloads { uploads, jobs, .. } = &mut self.files.downloads;
        uploads.start_round(self.app.now, |id| jobs.contains_key(&id));
        let link_count = self.connections.by_link.len();
        let mut ids = Vec::new();
        for (id, job) in jobs {
            job.is_unadmitted = job.is_unadmitted
                && self.app.config.is_relay
                && !uploads.admit_download(self.app.now, *id, link_count);
            job.is_runnable &= !job.is_unadmitted;
            ids.extend((!job.is_unadmitted).then_some(*id));
        }
        for id in ids {
            self.update_job(id, |engine, job| {
                engine.advance_job(id, job, oldest_request_time)
            });
        }
        self.send_requests();
    }

    pub(super) fn handle_download_event(&mut self, route: RouteId, event: RouteEvent) {
        let (id, now) = (self.files.downloads.routes[&route], self.app.now);
        self.update_job(id, |engine, job| {
            let download = &mut job.download;
            match (event, &mut download.holder) {
                (RouteEvent::Connected(link), Holder::Searching(search)) => {
                    let offered = search
                        .routes
                        .extract_if(.., |own_route| own_route.id == route)
                        .next();
                    if let Some(offered) = offered {
                        engine.release_holder(download);
                        download.connect_holder(now, offered, link);
                        let round_trip_time = engine.estimate_round_trip_time(link);
                        (engine.files.downloads.uploads).record_offer(now, id, round_trip_time);
                    }
                }
                (RouteEvent::Message(body), Holder::Connected(transfer)) => {
                    let link = transfer.link;
                    download.received_bytes += body.len() as u64;
                    if !engine.is_lan_link(link) {
                        download.remote_bytes += body.len() as u64;
                    }
                    match download.handle_response(now, &body) {
                        Some(requested_at) => engine.files.downloads.record_response(
                            now,
                            link,
                            requested_at,
                            body.len(),
                        ),
                        None => engine.replace_holder(download, false)?,
                    }
                }
                (RouteEvent::Closed, Holder::Connected(transfer))
                    if transfer.pending.is_empty() =>
                {
                    engine.release_holder(download);
                }
                (RouteEvent::Closed, Holder::Connected(_)) => {
                    engine.replace_holder(download, true)?
                }
                _ => {}
            }
            Ok(true)
        });
    }

    /// Runs `update`, which returns whether the job continues. A failed reader may read again.
    fn update_job(
        &mut self,
        id: DownloadId,
        update: impl FnOnce(&mut Self, &mut Job) -> Result<bool>,
    ) {
        let Some(mut job) = self.files.downloads.jobs.remove(&id) else {
            return;
        };
        let is_kept = update(self, &mut job).unwrap_or_else(|error| {
            self.fail_job(&mut job, error);
            matches!(job.consumer, Consumer::Reader { .. })
        });
        if is_kept {
            self.files.downloads.jobs.insert(id, job);
        } else {
            self.release_holder(&mut job.download);
            self.files.downloads.uploads.finish_download(id);
            tracing::debug!(
                purpose = ?job.get_purpose(),
                is_requested = job.download.source.keep_route.is_some(),
                is_relay = self.app.config.is_relay,
                remote_bytes = job.download.remote_bytes,
                "a download has ended"
            );
        }
    }

    /// Returns the round-trip time to a device on or behind `link`, on an idle path.
    fn estimate_round_trip_time(&self, link: LinkId) -> Duration {
        let is_relay =
            (self.connections.get_peer(link)).is_some_and(|peer| peer.kind.is_peer_relay());
        let link_time = self.links.get_link(link).map(Link::get_round_trip_time);
        link_time.unwrap_or_default() + ACCESS_ROUND_TRIP_TIME * u32::from(is_relay)
    }

    fn fail_job(&mut self, job: &mut Job, error: Error) {
        self.release_holder(&mut job.download);
        job.download.reset_failures();
        job.is_runnable = false;
        match &mut job.consumer {
            Consumer::Reader {
                reply, is_paused, ..
            } => {
                *is_paused = true;
                if let Some(reply) = reply.take() {
                    reply(Err(error));
                }
            }
            Consumer::Storage { .. } => {
                tracing::debug!(%error, "cannot fetch a file to keep");
                self.handle_retained(job.download.copy.get_blob_id(), false);
            }
            Consumer::Cache { .. } => {
                tracing::debug!(%error, "cannot prefetch a file");
                let result = match error {
                    Error::NotFound(_) => PrefetchResult::Finished,
                    _ => PrefetchResult::Failed,
                };
                self.handle_prefetched(&job.download, result);
            }
        }
    }

    fn advance_job(
        &mut self,
        id: DownloadId,
        job: &mut Job,
        oldest_request_time: Option<Instant>,
    ) -> Result<bool> {
        let purpose = job.get_purpose();
        let download = &mut job.download;
        job.is_runnable = false;
        match &mut job.consumer {
            Consumer::Reader { handle, .. } if handle.strong_count() == 0 => return Ok(false),
            Consumer::Reader {
                is_paused: true, ..
            } => return Ok(true),
            Consumer::Reader { reply, .. } => {
                download.read_local_blocks();
                if reply.is_some()
                    && let Some((size, bytes)) = download.take_bytes()
                    && let Some(reply) = reply.take()
                {
                    reply(Ok(FileChunk { size, bytes }));
                }
            }
            Consumer::Cache { size_max, .. } => {
                download.read_local_blocks();
                let bytes = download.take_bytes().map(|(_, bytes)| bytes);
                if download.copy.get_size() > Some(*size_max)
                    || bytes.as_ref().is_some_and(Vec::is_empty)
                {
                    self.handle_prefetched(download, PrefetchResult::Finished);
                    return Ok(false);
                }
                job.is_runnable = bytes.is_some() && download.count_pending() == 0;
            }
            Consumer::Storage { area, size_max, .. } => {
                download.read_local_blocks();
                download.copy.check_writes()?;
                if let Some(size) = download.copy.get_size() {
                    if size_max.is_none()
                        && self
                            .app
                            .has_capacity_for_own_file(download.copy.get_blob_id(), size)
                    {
                        *size_max = Some(size);
                        download.copy.reserve_space(*area, size);
                    }
                    if Some(size) > *size_max {
                        return Err(Error::LimitExceeded(format!(
                            "no space is reserved for a file of {size} bytes"
                        )));
                    }
                }
                if let Some((_, bytes)) = download.take_bytes() {
                    if bytes.is_empty() {
                        download.copy.persist(*area)?;
                        self.handle_retained(download.copy.get_blob_id(), true);
                        return Ok(false);
                    }
                    job.is_runnable = download.count_pending() == 0;
                }
            }
        }
        let now = self.app.now;
        if download
            .get_response_deadline()
            .is_some_and(|deadline| deadline <= now)
        {
            download.extend_response_timeout();
            self.replace_holder(download, true)?;
            download.read_local_blocks();
        }
        self.advance_search(id, download, purpose, oldest_request_time)
            .map(|()| true)
    }

    /// Fills the window of each link, as far as its credit allows. Opened files go first, and then the job with
    /// the fewest pending requests.
    fn send_requests(&mut self) {
        let (now, downloads) = (self.app.now, &mut self.files.downloads);
        let parent_link = self.router.get_scope_parent(Scope::Broadcast);
        let mut demands = Demands::default();
        let mut link_jobs = BTreeMap::<LinkId, Vec<&mut Job>>::new();
        for job in downloads.jobs.values_mut() {
            if let Some(link) = job.download.get_transfer().map(|transfer| transfer.link) {
                link_jobs.entry(link).or_default().push(job);
            }
        }
        for (link, mut jobs) in link_jobs {
            let window = (downloads.link_windows.get(&link).copied()).unwrap_or(LINK_WINDOW_MIN);
            // An opened file does not wait for the requests of the others.
            let mut pending_count = 0;
            for class in [DemandClass::Urgent, DemandClass::File] {
                let mut jobs = Vec::from_iter(jobs.extract_if(.., |job| job.get_class() == class));
                pending_count += (jobs.iter())
                    .map(|job| job.download.count_pending())
                    .sum::<usize>();
                while let Some((index, block)) = select_request(&jobs)
                    && (pending_count < window
                        || (jobs[index].download.count_pending() == 0
                            && pending_count < LINK_DOWNLOAD_COUNT))
                {
                    let job = &mut *jobs[index];
                    // The LAN's claimant would pass the request on to its relay.
                    let credit_link = match job.get_purpose() {
                        Purpose::Prefetched => parent_link.unwrap_or(link),
                        _ => link,
                    };
                    if let Some((block_bytes, total_bytes)) = job.download.measure_content(block)
                        && (class != DemandClass::Urgent
                            || job.download.received_bytes >= UNMETERED_BYTES)
                        && !self
                            .router
                            .consume_credit(now, credit_link, class, block_bytes as u32)
                    {
                        // Some grants go to the oldest request, and a small one takes less from text.
                        match class {
                            DemandClass::Urgent => {
                                demands.add_bytes(credit_link, class, total_bytes)
                            }
                            _ if demands.contains(credit_link, class) => {}
                            _ => demands.add_bytes(credit_link, class, block_bytes),
                        }
                        jobs.swap_remove(index);
                    } else if let Holder::Connected(transfer) = &mut job.download.holder {
                        transfer.pending.push_back((block, now));
                        (job.requested_at, pending_count) = (now, pending_count + 1);
                        let body = transfer.route.codec.encode_body(&block, &[]);
                        (self.files.routes.router).send_request(now, transfer.route.id, &body);
                    }
                }
            }
        }
        (downloads.demands).replace(&mut self.router, demands);
    }

    fn replace_holder(&mut self, download: &mut Download, is_route_lost: bool) -> Result<()> {
        let may_continue = download.record_failure(self.app.now, is_route_lost);
        self.release_holder(download);
        may_continue
            .then_some(())
            .ok_or_else(|| create_unreachable_error(download.source.blob_id))
    }

    /// Closes the routes of `download`.
    fn release_holder(&mut self, download: &mut Download) {
        let routes = match std::mem::replace(&mut download.holder, Holder::Unneeded) {
            Holder::Unneeded => Vec::new(),
            Holder::Searching(search) => search.routes,
            Holder::Connected(transfer) => vec![transfer.route],
        };
        for route in routes {
            self.files.downloads.routes.remove(&route.id);
            self.files.routes.router.close_route(route.id);
        }
    }
}

/// Returns the index of the job that sends the next request, and the block.
fn select_request(jobs: &[&mut Job]) -> Option<(usize, Block)> {
    let requests = (jobs.iter().enumerate())
        .filter_map(|(index, job)| Some((index, job.download.get_next_request()?)));
    requests.min_by_key(|(index, _)| {
        (
            jobs[*index].download.count_pending(),
            jobs[*index].requested_at,
        )
    })
}

pub(super) fn create_unreachable_error(blob_id: BlobId) -> Error {
    Reason::FileUnavailable.to_error(format!("no reachable peer holds blob {blob_id}"))
}
