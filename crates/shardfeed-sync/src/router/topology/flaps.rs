//! Flap damping. A link that keeps closing would take the parent's role at each connection, carry
//! nothing, and interrupt the paths that work.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hashlink::LinkedHashMap;
use shardfeed_core::{Instant, PeerKey};

use super::tree::EdgeUsage;
use crate::LinkId;

/// A link that closes sooner has flapped. A damped link that lasts this long is used normally.
const STABLE_LIFETIME: Duration = Duration::from_secs(10);
/// A peer's flaps are forgotten after this time without a link.
const FLAP_LIFETIME: Duration = Duration::from_secs(15);
/// A peer's links are damped after this many consecutive flaps.
const MIN_FLAP_COUNT: u32 = 2;
/// Damped links are fallback edges and suppressed in alternate periods of this length. A fallback edge
/// that is the only route to a root still moves the whole tree at each connection.
const SUPPRESSION_PERIOD: Duration = Duration::from_secs(20);

/// The consecutive flaps of the links to one peer.
#[derive(Clone, Copy)]
struct Flaps {
    count: u32,
    started_at: Instant,
}

struct LinkState {
    key: PeerKey,
    flaps: Flaps,
    usage: EdgeUsage,
    stable_at: Instant,
}

#[derive(Default)]
pub(super) struct FlapDamper {
    links: BTreeMap<LinkId, LinkState>,
    /// The peers whose last link flapped, in order of expiry.
    closed: LinkedHashMap<PeerKey, (Flaps, Instant)>,
    /// When each damped link becomes stable.
    deadlines: BTreeSet<(Instant, LinkId)>,
}

impl FlapDamper {
    /// Without `has_other_path`, the link is never suppressed.
    pub(super) fn add_link(
        &mut self,
        now: Instant,
        link: LinkId,
        key: PeerKey,
        has_other_path: bool,
    ) {
        while (self.closed.front()).is_some_and(|(_, (_, expiry))| *expiry <= now) {
            self.closed.pop_front();
        }
        let flaps = self.closed.remove(&key).map_or(
            Flaps {
                count: 0,
                started_at: now,
            },
            |(flaps, _)| flaps,
        );
        let period_index = (now - flaps.started_at).as_secs() / SUPPRESSION_PERIOD.as_secs();
        let usage = match flaps.count {
            ..MIN_FLAP_COUNT => EdgeUsage::Normal,
            _ if has_other_path && period_index % 2 == 1 => EdgeUsage::Suppressed,
            _ => EdgeUsage::Fallback,
        };
        let stable_at = now + STABLE_LIFETIME;
        self.deadlines
            .extend((usage != EdgeUsage::Normal).then_some((stable_at, link)));
        self.links.insert(
            link,
            LinkState {
                key,
                flaps,
                usage,
                stable_at,
            },
        );
    }

    pub(super) fn remove_link(&mut self, now: Instant, link: LinkId) {
        let Some(mut state) = self.links.remove(&link) else {
            return;
        };
        self.deadlines.remove(&(state.stable_at, link));
        if now < state.stable_at {
            state.flaps.count = state.flaps.count.saturating_add(1);
            self.closed
                .insert(state.key, (state.flaps, now + FLAP_LIFETIME));
        }
    }

    pub(super) fn get_usage(&self, now: Instant, link: LinkId) -> EdgeUsage {
        let state = self.links.get(&link).filter(|state| now < state.stable_at);
        state.map_or(EdgeUsage::Normal, |state| state.usage)
    }

    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        self.deadlines.first().map(|(deadline, _)| *deadline)
    }

    /// Returns a link whose damping has ended.
    pub(super) fn pop_stable_link(&mut self, now: Instant) -> Option<LinkId> {
        self.poll_timeout().filter(|deadline| *deadline <= now)?;
        self.deadlines.pop_first().map(|(_, link)| link)
    }
}
