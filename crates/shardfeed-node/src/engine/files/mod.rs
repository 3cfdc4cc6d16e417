//! Fetching, serving, replicating and deleting files, as a part of the engine's step.

mod comparisons;
mod credit;
mod download;
mod downloads;
mod inventory;
mod message;
mod prefetch;
mod replication;
mod routes;
mod search;
mod serve;
mod tasks;
mod topic_sizes;
mod uploads;

use std::collections::BTreeMap;

use shardfeed_core::Instant;
use shardfeed_sync::files::{FileOutput, RouteEvent, RouteId};
use shardfeed_sync::{LinkId, PeerInfo};

use self::comparisons::{Comparisons, InventoryScope};
use self::downloads::Downloads;
pub use self::downloads::{BlobLocation, FileChunk, FileHandle};
use self::message::Codec;
use self::prefetch::Prefetcher;
use self::replication::Replication;
use self::routes::Routes;
use self::serve::ServedRoute;
use self::topic_sizes::TopicSizes;
use super::{Engine, log_failure};

#[derive(Default)]
pub(super) struct Files {
    routes: Routes,
    downloads: Downloads,
    /// The routes of other nodes that end at or pass through this one.
    served: BTreeMap<RouteId, ServedRoute>,
    /// The routes on which other nodes read this node's inventory of a topic.
    served_inventories: BTreeMap<RouteId, (Codec, InventoryScope)>,
    prefetcher: Prefetcher,
    replication: Replication,
    comparisons: Comparisons,
    topic_sizes: TopicSizes,
}

impl Files {
    pub(super) fn handle_link_up(&mut self, link: LinkId, peer: &PeerInfo) {
        self.routes.handle_link_up(link, peer);
        self.downloads.handle_link_up();
        self.prefetcher.check_at = Some(Instant::ZERO);
        self.replication.handle_link_up(peer);
        self.comparisons.handle_link_up(peer);
    }

    pub(super) fn handle_link_down(&mut self, link: LinkId) {
        if self.routes.get_trusted_relay(link).is_some() {
            self.replication.handle_relay_link_down();
        }
        self.routes.handle_link_down(link);
        self.downloads.handle_link_down(link);
    }

    /// After an error the link must be closed.
    pub(super) fn handle_message(
        &mut self,
        now: Instant,
        link: LinkId,
        message: &[u8],
    ) -> Result<(), shardfeed_core::codec::DecodeError> {
        self.routes.router.handle_message(now, link, message)
    }
}

impl Engine {
    /// Does all pending work on files. What it queues on links leaves after the step's commit.
    pub(super) fn run_file_step(&mut self) {
        if self.reload_at.is_some() {
            return;
        }
        self.files.routes.router.set_relay(self.app.config.is_relay);
        log_failure("review attachments", self.app.handle_attachments_timeout());
        match self.app.delete_released_files() {
            Ok(blob_ids) => self.cancel_downloads(&blob_ids),
            Err(error) => tracing::error!(%error, "cannot delete unused files"),
        }
        self.files.routes.router.handle_timeout(self.app.now);
        if self.files.routes.router.poll_timeout() == Some(Instant::ZERO) {
            self.close_outdated_scopes();
        }
        let is_congested = self.app.config.is_relay && self.router.is_metered();
        self.files.routes.router.set_congested(is_congested);
        log_failure("compare inventories", self.advance_comparisons());
        log_failure("query topic sizes", self.query_topic_sizes());
        loop {
            self.handle_route_outputs();
            log_failure("replicate files", self.advance_replication());
            log_failure("prefetch files", self.advance_prefetches());
            self.advance_downloads();
            if !self.handle_route_outputs() {
                return;
            }
        }
    }

    pub(super) fn poll_file_timeout(&self) -> Option<Instant> {
        let is_waiting = !self.files.downloads.demands.is_empty();
        let deadlines = [
            is_waiting.then(|| self.app.now + credit::RECHECK_INTERVAL),
            self.files.routes.router.poll_timeout(),
            self.files.downloads.poll_timeout(),
            self.files.prefetcher.check_at,
            (self.app.get_prefetch_queue().is_changed()).then_some(self.app.now),
            self.files.replication.poll_timeout(),
            self.files.comparisons.poll_timeout(),
            self.files.topic_sizes.next_round_at,
            self.app.poll_attachments_timeout(),
        ];
        deadlines
            .into_iter()
            .flatten()
            .min()
            .filter(|_| self.reload_at.is_none())
    }

    /// Returns whether any output was an event.
    fn handle_route_outputs(&mut self) -> bool {
        let mut has_events = false;
        while let Some((route, output)) = self.files.routes.router.poll_output() {
            match output {
                FileOutput::Transmit {
                    link,
                    priority,
                    message,
                    is_forwarded,
                } => {
                    self.transmit_file_message(route, link, priority, message, is_forwarded);
                }
                FileOutput::DiscardResponses(link) => self.discard_responses(route, link),
                FileOutput::Event(event) => {
                    has_events = true;
                    self.handle_route_event(route, event);
                }
            }
        }
        has_events
    }

    fn handle_route_event(&mut self, route: RouteId, event: RouteEvent) {
        if self.files.downloads.owns_route(route) {
            self.handle_download_event(route, event);
        } else if self.files.replication.owns_route(route) {
            log_failure(
                "record a file's keeper",
                self.handle_replication_event(route, event),
            );
        } else if self.files.comparisons.owns_route(route) {
            log_failure(
                "compare an inventory",
                self.handle_comparison_event(route, event),
            );
        } else if self.files.topic_sizes.owns_route(route) {
            log_failure(
                "record a topic's size",
                self.handle_topic_size_event(route, event),
            );
        } else if let Some((codec, topic)) = self.files.served_inventories.remove(&route) {
            self.handle_inventory_event(route, codec, topic, event);
        } else {
            self.handle_served_event(route, event);
        }
    }
}
