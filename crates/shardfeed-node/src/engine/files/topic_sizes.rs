//! Asks the devices of evicted users whether their public logs have shrunk enough to fit again.
//!
//! A node holds nothing of an evicted topic, so it sees none of its deletions.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shardfeed_core::{Instant, UserId};
use shardfeed_store::BlobArea;
use shardfeed_sync::files::{RouteEvent, RouteId, Scope};

use super::message::{Audience, Codec, Query};
use crate::Result;
use crate::app::attachments::MAX_REPLICA_BYTES;
use crate::engine::Engine;

/// A node asks about this many users at each interval, in turn.
const ROUND_USER_COUNT: usize = 8;
const ROUND_INTERVAL: Duration = Duration::from_secs(30);
/// How long a device reuses the measurement of its own logs.
const MEASUREMENT_LIFETIME: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct TopicSizes {
    pub(super) next_round_at: Option<Instant>,
    last_user_id: Option<UserId>,
    /// The routes of the current round.
    queries: BTreeMap<RouteId, UserId>,
    /// Anyone can answer, so each answer doubles the pause before the next query about that user.
    pauses: BTreeMap<UserId, (Instant, Duration)>,
    /// The routes on which this device has offered, with its answer.
    offers: BTreeMap<RouteId, u64>,
    own_measurement: Option<(Instant, (u64, u64))>,
}

impl TopicSizes {
    pub(super) fn owns_route(&self, route: RouteId) -> bool {
        self.queries.contains_key(&route) || self.offers.contains_key(&route)
    }
}

impl Engine {
    pub(super) fn query_topic_sizes(&mut self) -> Result<()> {
        let (now, sizes) = (self.app.now, &mut self.files.topic_sizes);
        if self.app.store.get_eviction_horizon().is_none() {
            sizes.next_round_at = None;
            return Ok(());
        }
        if *sizes.next_round_at.get_or_insert(now + ROUND_INTERVAL) > now {
            return Ok(());
        }
        sizes.next_round_at = Some(now + ROUND_INTERVAL);
        for route in std::mem::take(&mut sizes.queries).into_keys() {
            self.files.routes.router.close_route(route);
        }
        let users = self
            .app
            .list_restorable_sizes(sizes.last_user_id, ROUND_USER_COUNT)?;
        sizes.last_user_id = users.get(ROUND_USER_COUNT - 1).map(|(user_id, _)| *user_id);
        // A device names its follows only to the relays that its user chose.
        let mut excluded_links = match self.app.config.is_relay {
            true => Vec::new(),
            false => self.connections.list_links(),
        };
        excluded_links.retain(|link| self.files.routes.get_trusted_relay(*link).is_none());
        for (user_id, byte_count_max) in users {
            let pause = self.files.topic_sizes.pauses.get(&user_id);
            if pause.is_none_or(|(started_at, duration)| *started_at + *duration <= now) {
                let query = Query::TopicSize {
                    byte_count_max,
                    include_files: self.app.has_evicted_files(user_id)?,
                };
                let (route, _) = self.start_query(
                    Audience::Public,
                    Scope::Author(user_id),
                    &query,
                    &excluded_links,
                )?;
                self.files.topic_sizes.queries.insert(route, user_id);
            }
        }
        Ok(())
    }

    /// Returns the size of this user's public logs, and that of their files that a keeper would take.
    fn measure_own_topic(&self) -> Result<(u64, u64)> {
        let store = &self.app.store;
        let [(topic, log_bytes), _] = store.measure_public_topics(self.app.get_user_id())?;
        let references = self.app.list_topic_references(true, Some(topic))?;
        let file_sizes = BTreeSet::from_iter(references.iter().map(|reference| reference.blob_id))
            .into_iter()
            .filter_map(|blob_id| store.get_blobs().get_file_bytes((BlobArea::Own, blob_id)))
            .filter(|byte_count| *byte_count <= MAX_REPLICA_BYTES);
        Ok((log_bytes, file_sizes.sum()))
    }

    /// Offers on `route` if this user's public logs, with their files if `include_files`, take at most
    /// `byte_count_max`.
    pub(super) fn offer_topic_size(
        &mut self,
        route: RouteId,
        byte_count_max: u64,
        include_files: bool,
    ) -> Result<()> {
        let now = self.app.now;
        let (log_bytes, file_bytes) = match self.files.topic_sizes.own_measurement {
            Some((measured_at, sizes)) if now < measured_at + MEASUREMENT_LIFETIME => sizes,
            _ => {
                let sizes = self.measure_own_topic()?;
                self.files.topic_sizes.own_measurement = Some((now, sizes));
                sizes
            }
        };
        let byte_count = log_bytes + if include_files { file_bytes } else { 0 };
        if byte_count <= byte_count_max {
            self.files.routes.router.accept_query(now, route);
            self.files.topic_sizes.offers.insert(route, byte_count);
        }
        Ok(())
    }

    pub(super) fn handle_topic_size_event(
        &mut self,
        route: RouteId,
        event: RouteEvent,
    ) -> Result<()> {
        let (now, sizes, router) = (
            self.app.now,
            &mut self.files.topic_sizes,
            &mut self.files.routes.router,
        );
        let codec = Codec::new(Audience::Public, None, route);
        match (event, sizes.offers.remove(&route)) {
            (RouteEvent::Connected(_), _) => router.send_request(now, route, &[]),
            (RouteEvent::Message(_), Some(byte_count)) => {
                router.send_response(now, route, &codec.encode_body(&byte_count, &[]))
            }
            (RouteEvent::Message(body), None) => {
                router.close_route(route);
                if let Some(user_id) = sizes.queries.remove(&route)
                    && let Some((byte_count, _)) = codec.decode_body(&body)
                {
                    let pause = sizes
                        .pauses
                        .entry(user_id)
                        .or_insert((now, ROUND_INTERVAL / 4));
                    *pause = (now, pause.1 * 2);
                    self.app.reduce_evicted_size(user_id, byte_count)?;
                }
            }
            _ => {}
        }
        Ok(())
    }
}
