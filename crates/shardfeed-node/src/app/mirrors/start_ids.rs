//! Tells members that a mirror has restarted, and may therefore have lost data.
//!
//! A mirror draws a start id at each start. Relays exchange these ids along the shortest paths and
//! give their devices the list. An id is only a hint to ask the mirror, so it is not signed. A device that
//! sees a new id first requests the mirror's [history](super::start_history) from its relay.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::RngExt;
use serde::{Deserialize, Serialize};
use shardfeed_core::codec::encode_value;
use shardfeed_core::crypto::compute_hash;
use shardfeed_core::{Instant, UserId};
use shardfeed_sync::{LinkId, LinkKind};

use super::start_history::{
    AnswerConditions, MAX_HISTORY_LENGTH, SignedHistory, StartHistory, StartId,
};
use crate::app::{Action, Timer};
use crate::{App, Result};

/// The most mirrors in one list. The nearest ones are kept.
pub(crate) const MAX_HINT_COUNT: usize = 128;
const MAX_HOP_COUNT: u8 = 12;
/// Changes within this time are announced together.
const ANNOUNCEMENT_DELAY: Duration = Duration::from_millis(500);
/// The sustained interval and the burst of a relay's announcements to all of its devices.
const BROADCAST_INTERVAL: Duration = Duration::from_secs(30);
const BROADCAST_BURST_COUNT: u32 = 16;

/// The first bytes of a mirror's user id.
pub(crate) type MirrorPrefix = [u8; 3];

/// The start id of one mirror.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StartHint {
    mirror_prefix: MirrorPrefix,
    start_id: StartId,
    /// `None` toward a device that has not requested it.
    details: Option<StartDetails>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct StartDetails {
    /// The sender's distance to the mirror.
    hop_count: u8,
    history: Option<SignedHistory>,
}

impl StartHint {
    fn get_history(&self) -> Option<&SignedHistory> {
        self.details.as_ref()?.history.as_ref()
    }
}

pub(crate) struct StartIds {
    pub(super) own: StartHistory,
    link_count: usize,
    /// The links to relays whose sessions are not synced.
    unsynced_links: BTreeSet<LinkId>,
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
            own: StartHistory::new(own_id),
            link_count: 0,
            unsynced_links: BTreeSet::new(),
            received: BTreeMap::new(),
            has_changed: false,
            sent_to_relays: Vec::new(),
            sent_to_devices: Vec::new(),
            burst_restored_at: Instant::ZERO,
        }
    }

    /// Whether this device is exchanging a backlog with a relay.
    pub(in crate::app) fn is_catching_up(&self) -> bool {
        !self.unsynced_links.is_empty()
    }

    pub(super) fn has_links(&self) -> bool {
        self.link_count > 0
    }

    /// Whether a connected relay lists `mirror_id`.
    pub(super) fn has_hint(&self, mirror_id: UserId) -> bool {
        let mut hints = self.received.values().flat_map(|(_, hints)| hints);
        hints.any(|hint| hint.mirror_prefix == get_prefix(mirror_id))
    }
}

impl App {
    /// Returns what this relay announces to another relay, or to a device. A device gets only the
    /// histories of `requested_prefixes`.
    pub(crate) fn list_start_hints(
        &self,
        is_for_relay: bool,
        requested_prefixes: &[MirrorPrefix],
    ) -> Vec<StartHint> {
        let own = &self.start_ids.own;
        let own_prefix = get_prefix(self.get_user_id());
        let mut candidates = vec![(
            (0, false),
            own_prefix,
            own.get_start_id(),
            own.get_history(),
        )];
        for (is_trusted, hints) in self.start_ids.received.values() {
            for hint in hints {
                if let Some(details) = &hint.details
                    && details.hop_count < MAX_HOP_COUNT
                {
                    let rank = (details.hop_count + 1, !is_trusted);
                    candidates.push((rank, hint.mirror_prefix, hint.start_id, hint.get_history()));
                }
            }
        }
        candidates.sort_by_key(|(rank, ..)| *rank);
        let mut nearest = BTreeMap::new();
        for ((hop_count, _), mirror_prefix, start_id, history) in candidates {
            if nearest.len() < MAX_HINT_COUNT {
                nearest.entry(mirror_prefix).or_insert_with(|| StartHint {
                    mirror_prefix,
                    start_id,
                    details: (is_for_relay || requested_prefixes.contains(&mirror_prefix)).then(
                        || StartDetails {
                            hop_count,
                            history: history.cloned(),
                        },
                    ),
                });
            }
        }
        nearest.into_values().collect()
    }

    /// Changes the received histories so that they include every answer of their starts.
    #[cfg(feature = "testing")]
    pub(crate) fn forge_start_histories(&mut self) {
        let hints = (self.start_ids.received.values_mut()).flat_map(|(_, hints)| hints);
        for history in hints.filter_map(|hint| hint.details.as_mut()?.history.as_mut()) {
            for answer_id in &mut history.answers {
                answer_id.sequence = u64::MAX;
            }
        }
    }

    /// Reads this mirror's history, or renews its start id if the store was rebuilt meanwhile.
    pub(super) fn load_start_history(&mut self) -> Result<()> {
        let conditions = AnswerConditions {
            incarnation: self.store.read_cursor().incarnation,
            quota_bytes: self.config.mirrors.quota_bytes,
            push_origins_hash: compute_hash(
                "shardfeed v1 push origins",
                &[&encode_value(&self.config.push_origins)],
            ),
        };
        let key = &self.get_device_keys().signing_key().clone();
        match self.start_ids.own.load(&self.store, conditions, key)? {
            true => self.renew_start_id(),
            false => Ok(()),
        }
    }

    /// Records whether the session with the relay on `link` is synced.
    pub(crate) fn set_relay_synced(&mut self, link: LinkId, is_synced: bool) {
        match is_synced {
            true => self.start_ids.unsynced_links.remove(&link),
            false => self.start_ids.unsynced_links.insert(link),
        };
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
        self.start_ids.unsynced_links.remove(&link);
        if self.start_ids.received.remove(&link).is_some() {
            self.schedule_start_hints();
        }
    }

    /// Replaces the hints from the relay on `link`. Returns the mirrors whose histories must be requested there.
    pub(crate) fn handle_start_hints(
        &mut self,
        link: LinkId,
        kind: LinkKind,
        mut hints: Vec<StartHint>,
    ) -> Result<Vec<MirrorPrefix>> {
        if !kind.is_peer_relay() {
            return Ok(Vec::new());
        }
        hints.truncate(MAX_HINT_COUNT);
        hints.shrink_to_fit();
        let previous = (self.start_ids.received.remove(&link)).map(|(_, previous)| previous);
        for hint in &mut hints {
            if let Some(details) = &mut hint.details {
                (details.history).take_if(|history| history.answers.len() > MAX_HISTORY_LENGTH);
            } else if let Some(known) = (previous.iter().flatten()).find(|known| {
                (known.mirror_prefix, known.start_id) == (hint.mirror_prefix, hint.start_id)
            }) {
                hint.details = known.details.clone();
            }
        }
        self.start_ids.has_changed |= previous.as_ref() != Some(&hints);
        (self.start_ids.received).insert(link, (kind.is_trusted(), hints.clone()));
        self.schedule_start_hints();
        let mut requested_prefixes = Vec::new();
        for (mirror_id, hint) in self.match_start_hints(&hints) {
            if hint.details.is_none()
                && (self.get_contact_mut(mirror_id)).has_other_start_id(hint.start_id)
            {
                requested_prefixes.push(hint.mirror_prefix);
            } else {
                self.handle_start_id(mirror_id, hint.start_id, hint.get_history())?;
            }
        }
        Ok(requested_prefixes)
    }

    /// Applies all received hints to a state that has just been loaded.
    pub(super) fn apply_start_hints(&mut self) -> Result<()> {
        let received = self.start_ids.received.values();
        let hints = Vec::from_iter(received.flat_map(|(_, hints)| hints.iter().cloned()));
        for (mirror_id, hint) in self.match_start_hints(&hints) {
            self.handle_start_id(mirror_id, hint.start_id, hint.get_history())?;
        }
        Ok(())
    }

    /// Pairs the mirrors of this device's groups with their `hints`.
    fn match_start_hints<'a>(&self, hints: &'a [StartHint]) -> Vec<(UserId, &'a StartHint)> {
        let pairs = self.iter_contacted_mirrors().flat_map(|mirror_id| {
            (hints.iter())
                .filter(move |hint| hint.mirror_prefix == get_prefix(mirror_id))
                .map(move |hint| (mirror_id, hint))
        });
        pairs.collect()
    }

    /// Returns whether a relay has started, or a path to one has changed, since the last call.
    pub(crate) fn take_start_hint_change(&mut self) -> bool {
        std::mem::take(&mut self.start_ids.has_changed)
    }

    /// Makes every member audit this mirror.
    pub(super) fn renew_start_id(&mut self) -> Result<()> {
        self.schedule_start_hints();
        self.start_ids.own.reset(&mut self.store, self.rng.random())
    }

    fn schedule_start_hints(&mut self) {
        if self.config.is_relay && !self.has_timer(Timer::StartHints) {
            self.set_timer(Timer::StartHints, ANNOUNCEMENT_DELAY);
        }
    }

    pub(in crate::app) fn announce_start_hints(&mut self) {
        let [for_relays, for_devices] =
            [true, false].map(|is_for_relay| self.list_start_hints(is_for_relay, &[]));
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
