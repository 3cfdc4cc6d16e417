//! Tells members that a mirror has restarted, and may therefore have lost data.
//!
//! A mirror draws a start id at each start. Relays exchange these ids along the shortest paths and
//! give their devices the list. It is only a hint to ask the mirror, so it is not signed.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use serde::{Deserialize, Serialize};
use shardfeed_core::{Instant, UserId};
use shardfeed_sync::{LinkId, LinkKind};

use crate::App;
use crate::app::{Action, Timer};

/// The most mirrors in one list. The nearest ones are kept.
const MAX_HINT_COUNT: usize = 128;
const MAX_HOP_COUNT: u8 = 12;
/// Changes within this time are announced together.
const ANNOUNCEMENT_DELAY: Duration = Duration::from_millis(500);
/// The sustained interval and the burst of a relay's announcements to all of its devices.
const BROADCAST_INTERVAL: Duration = Duration::from_secs(30);
const BROADCAST_BURST_COUNT: u32 = 16;

pub(super) type StartId = [u8; 3];
/// The first bytes of a mirror's user id.
type MirrorPrefix = [u8; 3];

/// The start id of one mirror.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StartHint {
    mirror_prefix: MirrorPrefix,
    start_id: StartId,
    /// The sender's distance to the mirror. It is 0 toward a device.
    hop_count: u8,
}

#[derive(Default)]
pub(crate) struct StartIds {
    own_id: StartId,
    link_count: usize,
    /// The last list from each relay, and whether this node trusts that relay.
    received: BTreeMap<LinkId, (bool, Vec<StartHint>)>,
    /// Whether a list has changed since [`App::take_start_hint_change`].
    has_changed: bool,
    sent_to_relays: Vec<StartHint>,
    sent_to_devices: Vec<StartHint>,
    /// When the rate limit on broadcasts has its whole burst again.
    burst_restored_at: Instant,
}

fn get_prefix(mirror_id: UserId) -> MirrorPrefix {
    std::array::from_fn(|index| mirror_id.0[index])
}

impl StartIds {
    pub(crate) fn new(own_id: StartId) -> Self {
        Self {
            own_id,
            ..Self::default()
        }
    }

    pub(super) fn get_own_id(&self) -> StartId {
        self.own_id
    }

    pub(super) fn has_links(&self) -> bool {
        self.link_count > 0
    }

    /// Iterates over the start ids that the connected relays list for `mirror_id`.
    pub(super) fn iter_hints(&self, mirror_id: UserId) -> impl Iterator<Item = StartId> {
        let hints = self.received.values().flat_map(|(_, hints)| hints);
        hints
            .filter(move |hint| hint.mirror_prefix == get_prefix(mirror_id))
            .map(|hint| hint.start_id)
    }
}

impl App {
    /// Returns what this relay announces to another relay, or to a device.
    pub(crate) fn list_start_hints(&self, is_for_relay: bool) -> Vec<StartHint> {
        let own_hint = StartHint {
            mirror_prefix: get_prefix(self.get_user_id()),
            start_id: self.start_ids.own_id,
            hop_count: 0,
        };
        let mut candidates = vec![(true, own_hint)];
        for (is_trusted, hints) in self.start_ids.received.values() {
            for hint in hints.iter().filter(|hint| hint.hop_count < MAX_HOP_COUNT) {
                let hop_count = hint.hop_count + 1;
                candidates.push((*is_trusted, StartHint { hop_count, ..*hint }));
            }
        }
        candidates.sort_by_key(|(is_trusted, hint)| (hint.hop_count, !is_trusted));
        let mut nearest = BTreeMap::new();
        for (_, mut hint) in candidates {
            hint.hop_count *= u8::from(is_for_relay);
            if nearest.len() < MAX_HINT_COUNT {
                nearest.entry(hint.mirror_prefix).or_insert(hint);
            }
        }
        nearest.into_values().collect()
    }

    /// Called for every established link.
    pub(crate) fn handle_link_up(&mut self) {
        self.start_ids.link_count += 1;
        self.schedule_mirror_polls();
        if !self.config.is_relay || self.start_ids.link_count == 1 {
            self.renew_all_receipts();
        }
    }

    pub(crate) fn handle_link_down(&mut self, link: LinkId) {
        self.start_ids.link_count = self.start_ids.link_count.saturating_sub(1);
        if self.start_ids.received.remove(&link).is_some() {
            self.schedule_start_hints();
        }
    }

    /// Replaces the hints from the relay on `link`.
    pub(crate) fn handle_start_hints(
        &mut self,
        link: LinkId,
        kind: LinkKind,
        mut hints: Vec<StartHint>,
    ) {
        if kind.is_peer_relay() {
            hints.truncate(MAX_HINT_COUNT);
            hints.shrink_to_fit();
            let previous = self.start_ids.received.get(&link);
            self.start_ids.has_changed |= previous.is_none_or(|(_, previous)| *previous != hints);
            self.start_ids
                .received
                .insert(link, (kind.is_trusted(), hints));
            self.apply_start_hints();
            self.schedule_start_hints();
        }
    }

    /// Returns whether a relay has started, or a path to one has changed, since the last call.
    pub(crate) fn take_start_hint_change(&mut self) -> bool {
        std::mem::take(&mut self.start_ids.has_changed)
    }

    /// Makes every member audit this mirror, as after a start.
    pub(super) fn renew_start_id(&mut self) {
        self.start_ids.own_id = self.rng.random();
        self.schedule_start_hints();
    }

    fn schedule_start_hints(&mut self) {
        if self.config.is_relay && !self.has_timer(Timer::StartHints) {
            self.set_timer(Timer::StartHints, ANNOUNCEMENT_DELAY);
        }
    }

    pub(in crate::app) fn announce_start_hints(&mut self) {
        let [for_relays, for_devices] =
            [true, false].map(|is_for_relay| self.list_start_hints(is_for_relay));
        if for_relays != self.start_ids.sent_to_relays {
            self.start_ids.sent_to_relays = for_relays;
            self.push_action(Action::SendStartHints { is_for_relay: true });
        }
        if for_devices == self.start_ids.sent_to_devices {
            return;
        }
        let restored_at = self.start_ids.burst_restored_at.max(self.now);
        if restored_at > self.now + BROADCAST_INTERVAL * BROADCAST_BURST_COUNT {
            return self.set_timer(Timer::StartHints, BROADCAST_INTERVAL);
        }
        self.start_ids.burst_restored_at = restored_at + BROADCAST_INTERVAL;
        self.start_ids.sent_to_devices = for_devices;
        self.push_action(Action::SendStartHints {
            is_for_relay: false,
        });
    }
}
