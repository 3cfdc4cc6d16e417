//! The browser device's side: when to ask its relays for introductions.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use shardfeed_core::{Instant, SeededRng};
use shardfeed_sync::LinkId;

use super::message::{KeyPrefix, MAX_LISTED_KEY_COUNT, Request};
use super::{MAX_SOLICITING_LINK_COUNT, TARGET_LINK_COUNT};

/// The delay between requests doubles from the first value to the second.
const MIN_REQUEST_DELAY: Duration = Duration::from_secs(4);
const MAX_REQUEST_DELAY: Duration = Duration::from_secs(300);
/// Changes of the links within this time share one message.
const UPDATE_DELAY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Requester {
    links: BTreeMap<LinkId, KeyPrefix>,
    /// The keys of present and former neighbours, most recent first.
    pub(super) remembered: Vec<KeyPrefix>,
    request_at: Option<Instant>,
    request_delay: Duration,
    update_at: Option<Instant>,
}

impl Requester {
    /// Makes a request due at `time`, and restarts the backoff.
    pub(super) fn reset_backoff(&mut self, time: Instant) {
        self.request_at = Some(self.request_at.map_or(time, |earlier| earlier.min(time)));
        self.request_delay = MIN_REQUEST_DELAY;
    }

    /// Records a WebRTC link, and returns whether `key` was not remembered before.
    pub(super) fn insert_link(&mut self, now: Instant, link: LinkId, key: KeyPrefix) -> bool {
        if self.links.is_empty() {
            // The first neighbour's neighbours are on the same LAN.
            self.reset_backoff(now + MIN_REQUEST_DELAY);
        }
        self.links.insert(link, key);
        self.update_at.get_or_insert(now + UPDATE_DELAY);
        let is_new = !self.remembered.contains(&key);
        self.remembered.retain(|other| *other != key);
        self.remembered.insert(0, key);
        self.remembered.truncate(MAX_LISTED_KEY_COUNT);
        is_new
    }

    pub(super) fn remove_link(&mut self, now: Instant, link: LinkId) {
        if self.links.remove(&link).is_some() {
            self.update_at.get_or_insert(now + UPDATE_DELAY);
            if self.links.len() < TARGET_LINK_COUNT {
                self.reset_backoff(now + UPDATE_DELAY);
            }
        }
    }

    /// Whether the device has no neighbour now, but had one before.
    pub(super) fn expects_neighbours(&self) -> bool {
        self.links.is_empty() && !self.remembered.is_empty()
    }

    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        self.request_at.into_iter().chain(self.update_at).min()
    }

    /// Returns the message that is due.
    pub(super) fn poll_request(&mut self, now: Instant, rng: &mut SeededRng) -> Option<Request> {
        self.poll_timeout().filter(|deadline| *deadline <= now)?;
        self.update_at = None;
        let is_due = self.request_at.is_some_and(|deadline| deadline <= now);
        if is_due {
            self.request_at = Some(now + self.request_delay.mul_f64(rng.random_range(0.5..1.0)));
            self.request_delay = (self.request_delay * 2).min(MAX_REQUEST_DELAY);
        }
        let linked = self.links.values().take(MAX_LISTED_KEY_COUNT);
        Some(Request {
            linked: linked.copied().collect(),
            remembered: self.remembered.clone(),
            is_soliciting: is_due && self.links.len() < MAX_SOLICITING_LINK_COUNT,
        })
    }
}
