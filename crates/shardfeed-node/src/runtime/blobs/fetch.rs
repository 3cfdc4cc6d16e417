//! Finds a holder of a file and requests its blocks.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use shardfeed_core::{BlobId, blob::Block};
use shardfeed_sync::{
    LinkId,
    files::{MAX_WINDOW, QUERY_LIFETIME, RouteEvent, RouteId, Scope},
};
use tokio::time::{Instant, timeout, timeout_at};

use super::{BlobLocation, BlobService, local::LocalBlob, route::Route};
use crate::{Error, Result, engine::RouteCommand};

/// How long to search for the first holder, and for a replacement once a transfer has begun.
const INITIAL_SEARCH_TIMEOUT: Duration = Duration::from_secs(7);
const RESUME_SEARCH_TIMEOUT: Duration = Duration::from_secs(60);
/// The wait for an offer. It doubles with each query.
const INITIAL_QUERY_TIMEOUT: Duration = Duration::from_secs(1);
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(30);
/// The window shrinks while responses take longer than this, which keeps forwarders' queues short.
const TARGET_LATENCY: Duration = Duration::from_secs(1);
const MIN_WINDOW: usize = 2;

pub(super) struct Fetcher {
    service: Arc<BlobService>,
    pub(super) location: BlobLocation,
    /// Whether queries go only toward the author's devices.
    is_restricted: bool,
    transfer: Option<Transfer>,
    search_timeout: Duration,
}

struct Transfer {
    route: Route,
    link: LinkId,
    /// The requests that await a response, in order, with the time when each was sent.
    pending: VecDeque<(Block, Instant)>,
    window: usize,
}

impl Fetcher {
    pub(super) fn new(service: Arc<BlobService>, location: BlobLocation) -> Self {
        Self {
            service,
            location,
            is_restricted: false,
            transfer: None,
            search_timeout: INITIAL_SEARCH_TIMEOUT,
        }
    }

    /// Disables broadcasts and queries to relays.
    pub(super) fn restrict_to_devices(mut self) -> Self {
        self.is_restricted = true;
        self
    }

    /// Whether the next response is `block`.
    pub(super) fn is_requested(&self, block: Block) -> bool {
        self.transfer
            .as_ref()
            .and_then(|transfer| transfer.pending.front())
            .is_some_and(|(next, _)| *next == block)
    }

    /// Fetches and verifies `blocks[0]`, changing holders as needed. The other `blocks` are those
    /// that the caller will ask for next, in order.
    pub(super) async fn fetch_block(
        &mut self,
        blob: &mut LocalBlob,
        blocks: &[Block],
    ) -> Result<Vec<u8>> {
        if let Some(transfer) = &mut self.transfer
            && let Some(bytes) = transfer.receive_block(blob, blocks).await
        {
            return Ok(bytes);
        }
        self.transfer = None;
        let mut deadline = Instant::now() + self.search_timeout;
        let final_deadline = Instant::now() + RESUME_SEARCH_TIMEOUT;
        let (mut failed_links, mut unanswered_count) = (Vec::new(), 0);
        while Instant::now() < deadline {
            let route = self
                .send_query(
                    blob.blob_id,
                    blocks[0],
                    unanswered_count,
                    failed_links.clone(),
                )
                .await?;
            let query_timeout =
                (INITIAL_QUERY_TIMEOUT * 2_u32.pow(unanswered_count)).min(QUERY_LIFETIME);
            let Some(mut transfer) =
                Transfer::wait_for_offer(route, Instant::now() + query_timeout).await
            else {
                failed_links.clear();
                unanswered_count += 1;
                continue;
            };
            if let Some(bytes) = transfer.receive_block(blob, blocks).await {
                (self.transfer, self.search_timeout) = (Some(transfer), RESUME_SEARCH_TIMEOUT);
                return Ok(bytes);
            }
            // The link offered a block that it did not deliver, so the next query leaves it out.
            failed_links.push(transfer.link);
            deadline = final_deadline;
        }
        Err(Error::NotFound(format!(
            "no reachable peer holds blob {}",
            blob.blob_id
        )))
    }

    async fn send_query(
        &self,
        blob_id: BlobId,
        block: Block,
        unanswered_count: u32,
        mut excluded_links: Vec<LinkId>,
    ) -> Result<Route> {
        if self.is_restricted {
            excluded_links.extend(
                self.service
                    .call_engine(|engine| Ok(engine.list_relay_links()))
                    .await?,
            );
        }
        let mut route = Route::register(self.service.clone(), RouteId(rand::random()));
        let scope = match (self.location.group_id, self.location.author) {
            (Some(group_id), _) => {
                let access = self
                    .service
                    .call_engine(move |engine| engine.get_group_access(group_id))
                    .await?;
                route.set_group_key(&access.key);
                access.scope
            }
            (None, Some(author)) if self.is_restricted || unanswered_count.is_multiple_of(2) => {
                Scope::Author(author)
            }
            (None, _) => Scope::Broadcast,
        };
        let body = route.encode_body(&(blob_id, block), &[]);
        route
            .send_command(RouteCommand::StartQuery {
                scope,
                body,
                excluded_links,
            })
            .await?;
        Ok(route)
    }
}

impl Transfer {
    /// Without an offer it returns at `deadline`, even if the route closes earlier, to pace retries.
    async fn wait_for_offer(mut route: Route, deadline: Instant) -> Option<Self> {
        if let Ok(Some(RouteEvent::Connected(link))) =
            timeout_at(deadline, route.receive_event()).await
        {
            return Some(Self {
                route,
                link,
                pending: VecDeque::new(),
                window: MIN_WINDOW,
            });
        }
        tokio::time::sleep_until(deadline).await;
        None
    }

    /// Returns `None` if the holder lacks the block, sends an invalid one, stalls or disconnects.
    async fn receive_block(&mut self, blob: &mut LocalBlob, blocks: &[Block]) -> Option<Vec<u8>> {
        self.fill_window(blocks).await.ok()?;
        let (_, bytes) = timeout(RESPONSE_TIMEOUT, self.route.receive_body::<Block>())
            .await
            .ok()??;
        let (block, requested_at) = self.pending.pop_front()?;
        if bytes.is_empty() || block != blocks[0] {
            return None;
        }
        let result = blob.insert_block(block, &bytes).await;
        result
            .inspect_err(
                |error| tracing::warn!(%error, link = self.link.0, "changing the holder of a file"),
            )
            .ok()?;
        let window = if requested_at.elapsed() < TARGET_LATENCY {
            self.window + 1
        } else {
            self.window - 1
        };
        self.window = window.clamp(MIN_WINDOW, MAX_WINDOW);
        Some(bytes)
    }

    /// Sends requests in batches of a quarter window, which saves engine steps at every hop.
    async fn fill_window(&mut self, blocks: &[Block]) -> Result<()> {
        let unrequested = blocks
            .get(self.pending.len()..self.window.min(blocks.len()))
            .unwrap_or_default();
        if unrequested.is_empty() || self.pending.len() > self.window * 3 / 4 {
            return Ok(());
        }
        self.pending
            .extend(unrequested.iter().map(|block| (*block, Instant::now())));
        let bodies = unrequested
            .iter()
            .map(|block| self.route.encode_body(block, &[]))
            .collect();
        self.route
            .send_command(RouteCommand::SendRequests(bodies))
            .await
    }
}
