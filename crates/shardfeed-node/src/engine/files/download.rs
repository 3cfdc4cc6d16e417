//! One download: which block comes next, and whether a holder is known.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use shardfeed_core::blob::{BLOCK_BYTES, BlobSeal, Block, FANOUT};
use shardfeed_core::{BlobId, Instant, UserId};
use shardfeed_sync::LinkId;
use shardfeed_sync::files::{FileTag, MAX_WINDOW, RouteId};

use super::message::{Audience, Codec, MaskedId};
use crate::app::attachments::LocalCopy;

/// How long a search lasts.
pub(super) const SEARCH_TIMEOUT: Duration = Duration::from_secs(7);
/// How long a download tries to replace a holder that was lost or failed.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(60);
/// The wait for a response. It doubles each time that it expires, so the slowest links work too.
const RESPONSE_TIMEOUT_MIN: Duration = Duration::from_secs(30);
const RESPONSE_TIMEOUT_MAX: Duration = Duration::from_secs(120);
/// After this many failures in a row, a download's queries are no longer merged with those of other nodes.
const MERGED_FAILURE_COUNT_MAX: u32 = 2;
/// The most bytes that wait for the reader, and that one step reads from the disk.
pub(super) const BUFFER_BYTES_MAX: usize = 1 << 20;

/// Where a download looks for its file.
#[derive(Clone, Copy)]
pub(super) struct Source {
    pub(super) audience: Audience,
    /// The id in queries.
    pub(super) blob_id: BlobId,
    /// Set if `blob_id` is an alias that a member has asked this mirror to keep.
    pub(super) masked_id: Option<MaskedId>,
    pub(super) author: Option<UserId>,
    /// Whether the search stops after its merged queries, because another search will follow.
    pub(super) is_brief: bool,
    /// The route on which a holder has asked this node to keep the file.
    pub(super) keep_route: Option<RouteId>,
}

/// A route that a download started.
pub(super) struct OwnRoute {
    pub(super) id: RouteId,
    pub(super) codec: Codec,
    /// Set if the route leads to a mirror's copy.
    pub(super) seal: Option<BlobSeal>,
    pub(super) is_mergeable: bool,
}

/// Whether another phone on the LAN fetches the file.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Claim {
    Unsent,
    /// The answer is awaited until the search's `next_query_at`.
    Sent(FileTag),
    /// This node may use its relay.
    Ended,
}

pub(super) struct Search {
    pub(super) routes: Vec<OwnRoute>,
    pub(super) started_at: Instant,
    pub(super) expires_at: Instant,
    pub(super) next_query_at: Instant,
    pub(super) query_count: u32,
    pub(super) claim: Claim,
}

pub(super) struct Transfer {
    pub(super) route: OwnRoute,
    pub(super) link: LinkId,
    /// The requests that await a response, in order, with the time when each was sent.
    pub(super) pending: VecDeque<(Block, Instant)>,
    /// When the link last delivered a block that the first pending request had to wait for.
    pub(super) progress_at: Instant,
}

pub(super) enum Holder {
    Unneeded,
    Searching(Search),
    Connected(Transfer),
}

pub(super) struct Download {
    pub(super) copy: LocalCopy,
    pub(super) source: Source,
    pub(super) holder: Holder,
    /// Links that offered a block and did not deliver it. The next query leaves them out.
    pub(super) failed_links: Vec<LinkId>,
    /// How often a mirror has answered without the valid block, since the last valid one from a mirror.
    pub(super) mirror_failure_count: u32,
    /// The bytes of all responses, and of those from outside the LAN.
    pub(super) received_bytes: u64,
    pub(super) remote_bytes: u64,
    /// The failures of merged routes since the last valid block from one: without a seal, and with one.
    merged_failure_counts: [u32; 2],
    /// The bytes that have yet to reach `buffer`.
    range: Range<u64>,
    buffer: Vec<u8>,
    /// The next block to fetch. It is known to be missing here.
    missing_block: Option<Block>,
    /// Whether this node or a holder had the last block, so that the download can end.
    is_available: bool,
    /// When the current series of failures began.
    failed_at: Option<Instant>,
    /// Whether the last failure was the loss of a route, which may come back.
    is_route_lost: bool,
    response_timeout: Duration,
}

impl Download {
    pub(super) fn new(mut copy: LocalCopy, source: Source, range: Range<u64>) -> Self {
        let is_available = copy.has_last_block();
        let missing_block = copy.find_unrepaired_block();
        Self {
            is_available,
            missing_block,
            // A repair needs a holder of one particular block, which a mergeable query cannot name.
            merged_failure_counts: [missing_block.map_or(0, |_| MERGED_FAILURE_COUNT_MAX); 2],
            copy,
            source,
            holder: Holder::Unneeded,
            failed_links: Vec::new(),
            mirror_failure_count: 0,
            received_bytes: 0,
            remote_bytes: 0,
            range,
            buffer: Vec::new(),
            failed_at: None,
            is_route_lost: false,
            response_timeout: RESPONSE_TIMEOUT_MIN,
        }
    }

    /// Whether the bytes that have yet to be taken are exactly `range`.
    pub(super) fn is_reading(&self, range: &Range<u64>) -> bool {
        let end = range.end.min(self.copy.get_size().unwrap_or(u64::MAX));
        (self.range.start - self.buffer.len() as u64..self.range.end) == (range.start..end)
    }

    /// Starts over at `range`. The caller must first close a route that has pending requests.
    pub(super) fn select_range(&mut self, range: Range<u64>) {
        (self.range, self.missing_block) = (range, None);
        self.buffer.clear();
    }

    /// Returns the file's size and the buffered bytes, unless the reader has to wait.
    pub(super) fn take_bytes(&mut self) -> Option<(u64, Vec<u8>)> {
        let size = self.copy.get_size().filter(|_| self.is_available)?;
        (self.range.is_empty() || !self.buffer.is_empty())
            .then(|| (size, std::mem::take(&mut self.buffer)))
    }

    /// Fills the buffer from the disk, up to the first block that has to be fetched.
    pub(super) fn read_local_blocks(&mut self) {
        while self.missing_block.is_none() && self.count_pending() == 0 {
            let block = match self.copy.get_size() {
                None => Block::Header,
                Some(size) => {
                    self.range.end = self.range.end.min(size);
                    if self.range.is_empty() || self.buffer.len() >= BUFFER_BYTES_MAX {
                        return;
                    }
                    Block::at_offset(self.range.start)
                }
            };
            match self.copy.read_block(block) {
                Ok(bytes) => self.append_block(block, &bytes),
                Err(missing_block) => self.missing_block = Some(missing_block),
            }
        }
    }

    /// Returns the block that a query should name, if the download needs a holder.
    pub(super) fn get_needed_block(&self) -> Option<Block> {
        self.missing_block
            .or((!self.is_available).then_some(Block::Header))
    }

    /// Returns the block to request next, if the route's window and the buffer have room.
    pub(super) fn get_next_request(&self) -> Option<Block> {
        let Holder::Connected(transfer) = &self.holder else {
            return None;
        };
        match transfer.pending.back() {
            None => self.missing_block,
            // Read-ahead stops where another block of hashes is needed.
            Some(&(Block::Node { level: 0, index }, _)) if !(index + 1).is_multiple_of(FANOUT) => {
                let offset = u64::from(index + 1) * BLOCK_BYTES as u64;
                let has_capacity =
                    transfer.pending.len() < MAX_WINDOW && self.buffer.len() < BUFFER_BYTES_MAX;
                (has_capacity && offset < self.range.end).then(|| Block::at_offset(offset))
            }
            Some(_) => None,
        }
    }

    /// Returns the size of `block` if it is a part of the file's content, and the size of all from it to the range's end.
    pub(super) fn measure_content(&self, block: Block) -> Option<(u64, u64)> {
        let Block::Node { level: 0, index } = block else {
            return None;
        };
        let remaining_bytes = self
            .range
            .end
            .saturating_sub(u64::from(index) * BLOCK_BYTES as u64);
        Some((remaining_bytes.min(BLOCK_BYTES as u64), remaining_bytes))
    }

    pub(super) fn count_pending(&self) -> usize {
        self.get_transfer()
            .map_or(0, |transfer| transfer.pending.len())
    }

    pub(super) fn get_transfer(&self) -> Option<&Transfer> {
        match &self.holder {
            Holder::Connected(transfer) => Some(transfer),
            _ => None,
        }
    }

    pub(super) fn start_search(&mut self, now: Instant) {
        let recovery_end = self
            .failed_at
            .filter(|_| self.is_route_lost)
            .map(|failed_at| failed_at + RECOVERY_TIMEOUT);
        self.holder = Holder::Searching(Search {
            routes: Vec::new(),
            started_at: now,
            expires_at: recovery_end.unwrap_or_default().max(now + SEARCH_TIMEOUT),
            next_query_at: now,
            query_count: 0,
            claim: match self.failed_at {
                Some(_) => Claim::Ended,
                None => Claim::Unsent,
            },
        });
    }

    pub(super) fn connect_holder(&mut self, now: Instant, route: OwnRoute, link: LinkId) {
        self.is_available = true;
        self.holder = Holder::Connected(Transfer {
            route,
            link,
            pending: VecDeque::new(),
            progress_at: now,
        });
    }

    /// Returns when the answered request was sent, or `None` if the holder lacks the block or sent
    /// an invalid one.
    pub(super) fn handle_response(&mut self, now: Instant, body: &[u8]) -> Option<Instant> {
        let Holder::Connected(transfer) = &mut self.holder else {
            return None;
        };
        let (block, requested_at) = transfer.pending.pop_front()?;
        let response = transfer.route.codec.decode_body::<Block>(body);
        let (_, mut bytes) = response.filter(|(answered, _)| *answered == block)?;
        if let Some(seal) = &transfer.route.seal {
            self.copy.apply_seal(seal, block, &mut bytes);
        }
        if let Err(error) = self.copy.insert_block(block, &bytes) {
            if !bytes.is_empty() {
                tracing::warn!(%error, link = transfer.link.0, "changing the holder of a file");
            }
            return None;
        }
        transfer.progress_at = now;
        if transfer.route.is_mergeable {
            self.merged_failure_counts[usize::from(transfer.route.seal.is_some())] = 0;
        }
        if transfer.route.seal.is_some() {
            self.mirror_failure_count = 0;
        }
        (self.missing_block, self.failed_at) = (None, None);
        self.append_block(block, &bytes);
        Some(requested_at)
    }

    /// Records a failure of the holder, and returns whether the download may look for another.
    pub(super) fn record_failure(&mut self, now: Instant, is_route_lost: bool) -> bool {
        self.is_route_lost = is_route_lost;
        if let Holder::Connected(Transfer { route, .. }) = &self.holder
            && route.is_mergeable
        {
            // A forwarder would repeat an invalid block. After a lost route, all its requesters search at once.
            self.merged_failure_counts[usize::from(route.seal.is_some())] += match is_route_lost {
                true => 1,
                false => MERGED_FAILURE_COUNT_MAX,
            };
        }
        match self.get_transfer() {
            // The members that have the block may be behind the same link.
            Some(transfer) if transfer.route.seal.is_some() && !is_route_lost => {
                self.mirror_failure_count += 1
            }
            transfer => self
                .failed_links
                .extend(transfer.map(|transfer| transfer.link)),
        }
        now - *self.failed_at.get_or_insert(now) < RECOVERY_TIMEOUT + self.response_timeout
    }

    /// Whether the next query for the sealed or the plain copy may be merged with those of other nodes.
    pub(super) fn can_merge(&self, is_sealed: bool) -> bool {
        self.merged_failure_counts[usize::from(is_sealed)] < MERGED_FAILURE_COUNT_MAX
    }

    /// Whether the last holder has failed, and no other has delivered a block since.
    pub(super) fn has_lost_holder(&self) -> bool {
        self.failed_at.is_some()
    }

    /// Forgets earlier failures, because the reader has been told of them.
    pub(super) fn reset_failures(&mut self) {
        self.mirror_failure_count = 0;
        (self.failed_at, self.missing_block) = (None, None);
    }

    pub(super) fn get_response_deadline(&self) -> Option<Instant> {
        let transfer = self.get_transfer()?;
        let (_, requested_at) = transfer.pending.front()?;
        Some(transfer.progress_at.max(*requested_at) + self.response_timeout)
    }

    pub(super) fn extend_response_timeout(&mut self) {
        self.response_timeout = (self.response_timeout * 2).min(RESPONSE_TIMEOUT_MAX);
    }

    fn append_block(&mut self, block: Block, bytes: &[u8]) {
        if !self.range.is_empty() && block == Block::at_offset(self.range.start) {
            let bytes = &bytes[(self.range.start % BLOCK_BYTES as u64) as usize..];
            let length = (self.range.end - self.range.start).min(bytes.len() as u64);
            self.buffer.extend_from_slice(&bytes[..length as usize]);
            self.range.start += length;
        }
    }
}
