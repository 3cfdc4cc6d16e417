//! Asks the devices of evicted users whether their public logs have shrunk enough to fit again.
//!
//! A node holds nothing of an evicted topic, so it sees none of its deletions.

use std::collections::BTreeMap;
use std::time::Duration;

use shardfeed_core::{Instant, UserId};
use shardfeed_sync::files::{RouteEvent, RouteId, Scope};

use super::message::{Audience, Codec, Query};
use crate::Result;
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
    own_measurement: Option<(Instant, u64)>,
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
                let query = Query::TopicSize { byte_count_max };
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

    /// Offers on `route` if this user's public logs take at most `byte_count_max`.
    pub(super) fn offer_topic_size(&mut self, route: RouteId, byte_count_max: u64) -> Result<()> {
        let (now, sizes) = (self.app.now, &mut self.files.topic_sizes);
        let byte_count = match sizes.own_measurement {
            Some((measured_at, byte_count)) if now < measured_at + MEASUREMENT_LIFETIME => {
                byte_count
            }
            _ => {
                let [(_, byte_count), _] = self
                    .app
                    .store
                    .measure_public_topics(self.app.get_user_id())?;
                sizes.own_measurement.insert((now, byte_count)).1
            }
        };
        if byte_count <= byte_count_max {
            self.files.routes.router.accept_query(now, route);
            sizes.offers.insert(route, byte_count);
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
                router.send_response(route, &codec.encode_body(&byte_count, &[]))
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
