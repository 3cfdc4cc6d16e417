//! Decides which session pulls a topic, so that each entry is fetched about once.
//!
//! Inside a node, one session at a time holds a topic's lock. Across a LAN, a node floods a
//! [`Claim`] to the neighbours that share the topic before it pulls through a relay. They wait for
//! the release and pull from the claimant instead.
//!
//! Neither mechanism is trusted. Every [`REVIEW_INTERVAL`] the session that others wait for must
//! have delivered new data; otherwise the topic's lock and claims are ignored for an interval.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use shardfeed_core::{Instant, Topic};

use super::SessionId;
use super::frame::Claim;

const REVIEW_INTERVAL: Duration = Duration::from_secs(10);
/// For this many reviews any new data counts as progress, because a congested relay is slow.
const LENIENT_REVIEW_COUNT: u32 = 3;
/// The new data per interval that counts as progress afterwards: about 200 kbit/s.
const MIN_SUSTAINED_BYTES: u64 = 256 * 1024;
const MAX_CLAIM_HOPS: u8 = 16;

/// What the replicator must do for the coordinator.
pub(super) enum FetchAction {
    /// The session's blocked pull may try again.
    Wake(SessionId),
    /// Send a claim to the LAN neighbours except `source`.
    FloodClaim { claim: Claim, source: SessionId },
    /// Send a release to all LAN neighbours. The claim's source needs it too, because it may have
    /// adopted an earlier claim that this node sent.
    FloodRelease,
    /// A neighbour's claim started or ended.
    Defer,
    /// This node's own claim ended.
    EndOwnClaim { has_data: bool },
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Admission {
    Granted,
    /// Another session of this node is pulling the topic.
    Locked,
    /// A LAN neighbour is fetching the topic.
    Claimed,
}

#[derive(Clone, Copy)]
struct ActiveClaim {
    rank: u32,
    /// The session that delivers the data: the claimant's link, or this node's own pull.
    source: SessionId,
    is_own: bool,
    /// Whether `source` has delivered new records.
    has_data: bool,
}

struct Fetch {
    holders: Vec<SessionId>,
    waiters: BTreeSet<SessionId>,
    claim: Option<ActiveClaim>,
    /// Stops a copy of a released claim that is still travelling around a cycle.
    released_rank: Option<u32>,
    /// The session that others wait for, and its stored bytes at the start of the interval.
    provider: (SessionId, u64),
    review_at: Instant,
    review_count: u32,
    /// Whether a neighbour has claimed the topic and nothing of it has been stored since.
    is_claim_unfulfilled: bool,
    /// Whether locks and claims are ignored until the next review.
    is_unrestricted: bool,
}

#[derive(Default)]
pub(super) struct FetchCoordinator {
    fetches: BTreeMap<Topic, Fetch>,
    reviews: BTreeSet<(Instant, Topic)>,
    /// The lowest rank claimed beyond the neighbours. The router bounds how long these last.
    distant_claims: BTreeMap<Topic, u32>,
    stored_bytes: BTreeMap<SessionId, u64>,
    actions: VecDeque<(Topic, FetchAction)>,
}

impl FetchCoordinator {
    /// Locks `topic` for `session`, or registers the session to be woken. `is_remote` says that the
    /// pull would cross a relay.
    pub(super) fn acquire_lock(
        &mut self,
        now: Instant,
        topic: Topic,
        session: SessionId,
        is_remote: bool,
    ) -> Admission {
        let provider = self.measure_session(session);
        let is_deferred = self.is_deferred(&topic);
        let fetch = self.open_fetch(now, topic, session);
        let admission = if fetch.is_unrestricted {
            Admission::Granted
        } else if is_remote && is_deferred {
            Admission::Claimed
        } else if fetch.holders.is_empty() {
            Admission::Granted
        } else {
            Admission::Locked
        };
        if admission == Admission::Granted {
            fetch.holders.push(session);
            fetch.set_provider(provider);
        } else {
            fetch.waiters.insert(session);
        }
        admission
    }

    /// Whether another node on the LAN has claimed `topic`.
    pub(super) fn is_deferred(&self, topic: &Topic) -> bool {
        let claim = self.fetches.get(topic).and_then(|fetch| fetch.claim);
        claim.is_some_and(|claim| !claim.is_own) || self.distant_claims.contains_key(topic)
    }

    pub(super) fn set_distant_claim(&mut self, topic: Topic, rank: Option<u32>) {
        tracing::debug!(?topic, rank, "the lowest distant claim changed");
        match rank {
            Some(rank) => self.distant_claims.insert(topic, rank),
            None => self.distant_claims.remove(&topic),
        };
        self.actions.push_back((topic, FetchAction::Defer));
        self.wake_waiters(topic);
    }

    /// Ends the session's lock, claim or wait.
    pub(super) fn release_lock(&mut self, topic: Topic, session: SessionId) {
        let Some(fetch) = self.fetches.get_mut(&topic) else {
            return;
        };
        fetch.waiters.remove(&session);
        if !fetch.holders.contains(&session) {
            return;
        }
        fetch.holders.retain(|holder| *holder != session);
        if fetch.claim.is_some_and(|claim| claim.is_own) {
            self.release_claim(topic, session);
        }
        self.wake_waiters(topic);
        let has_history = |fetch: &Fetch| fetch.is_unrestricted || fetch.released_rank.is_some();
        if self.fetches.get(&topic).is_some_and(|fetch| {
            !fetch.is_busy() && !has_history(fetch) && fetch.waiters.is_empty()
        }) {
            self.remove_fetch(topic);
        }
    }

    /// Claims `topic` for the pull of `session`, which holds the lock. Returns whether the pull
    /// must wait for [`confirm_claim`](Self::confirm_claim).
    pub(super) fn start_claim(&mut self, topic: Topic, session: SessionId, rank: u32) -> bool {
        let Some(fetch) = self
            .fetches
            .get_mut(&topic)
            .filter(|fetch| !fetch.is_unrestricted)
        else {
            return false;
        };
        fetch.claim = Some(ActiveClaim {
            rank,
            source: session,
            is_own: true,
            has_data: false,
        });
        let claim = Claim {
            rank,
            hop_limit: MAX_CLAIM_HOPS,
        };
        self.actions.push_back((
            topic,
            FetchAction::FloodClaim {
                claim,
                source: session,
            },
        ));
        true
    }

    /// Returns this node's claim of `topic`, for a neighbour that has just begun to share the topic.
    pub(super) fn get_own_claim(&self, topic: &Topic) -> Option<Claim> {
        let claim = self.fetches.get(topic)?.claim?;
        claim.is_own.then_some(Claim {
            rank: claim.rank,
            hop_limit: MAX_CLAIM_HOPS,
        })
    }

    /// Returns `false` if a neighbour's claim won. Otherwise no later claim can win.
    pub(super) fn confirm_claim(&mut self, topic: Topic) -> bool {
        let distant_rank = self.distant_claims.get(&topic);
        match self
            .fetches
            .get_mut(&topic)
            .and_then(|fetch| fetch.claim.as_mut())
        {
            Some(claim) if claim.is_own && distant_rank.is_none_or(|rank| claim.rank < *rank) => {
                claim.rank = 0;
                true
            }
            claim => claim.is_none(),
        }
    }

    /// Adopts and forwards a neighbour's claim unless a better one is active.
    pub(super) fn handle_claim(
        &mut self,
        now: Instant,
        topic: Topic,
        source: SessionId,
        claim: Claim,
    ) {
        let provider = self.measure_session(source);
        let fetch = self.open_fetch(now, topic, source);
        let is_outranked = fetch.claim.is_some_and(|active| active.rank <= claim.rank);
        if fetch.is_unrestricted || is_outranked || fetch.released_rank == Some(claim.rank) {
            return;
        }
        let previous = fetch.claim.replace(ActiveClaim {
            rank: claim.rank,
            source,
            is_own: false,
            has_data: false,
        });
        fetch.is_claim_unfulfilled = true;
        fetch.set_provider(provider);
        if previous.is_some_and(|previous| previous.is_own) {
            // Subscribers beyond the neighbours would otherwise wait for the lost claim.
            self.actions
                .push_back((topic, FetchAction::EndOwnClaim { has_data: false }));
        }
        if previous.is_none_or(|previous| previous.is_own) {
            self.actions.push_back((topic, FetchAction::Defer));
        }
        if let Some(hop_limit) = claim.hop_limit.min(MAX_CLAIM_HOPS).checked_sub(1) {
            let claim = Claim { hop_limit, ..claim };
            self.actions
                .push_back((topic, FetchAction::FloodClaim { claim, source }));
        }
    }

    /// Ends the topic's claim if its data comes from `source`.
    pub(super) fn release_claim(&mut self, topic: Topic, source: SessionId) {
        let Some(fetch) = self.fetches.get_mut(&topic) else {
            return;
        };
        let Some(claim) = fetch.claim.take_if(|claim| claim.source == source) else {
            return;
        };
        fetch.released_rank = Some(claim.rank);
        let action = if claim.is_own {
            FetchAction::EndOwnClaim {
                has_data: claim.has_data,
            }
        } else {
            FetchAction::Defer
        };
        self.actions.push_back((topic, action));
        self.actions.push_back((topic, FetchAction::FloodRelease));
        self.wake_waiters(topic);
    }

    pub(super) fn record_progress(&mut self, topic: &Topic, session: SessionId, stored_bytes: u64) {
        *self.stored_bytes.entry(session).or_default() += stored_bytes;
        if let Some(fetch) = self.fetches.get_mut(topic) {
            fetch.is_claim_unfulfilled = false;
            if let Some(claim) = &mut fetch.claim {
                claim.has_data |= claim.source == session;
            }
        }
    }

    /// Drops the progress record of a session whose locks and claims have been released.
    pub(super) fn remove_session(&mut self, session: SessionId) {
        self.stored_bytes.remove(&session);
    }

    pub(super) fn poll_action(&mut self) -> Option<(Topic, FetchAction)> {
        self.actions.pop_front()
    }

    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        self.reviews.first().map(|(review_at, _)| *review_at)
    }

    pub(super) fn handle_timeout(&mut self, now: Instant) {
        while self
            .poll_timeout()
            .is_some_and(|review_at| review_at <= now)
            && let Some((_, topic)) = self.reviews.pop_first()
        {
            self.review_fetch(now, topic);
        }
    }

    fn review_fetch(&mut self, now: Instant, topic: Topic) {
        let Some(fetch) = self.fetches.get_mut(&topic) else {
            return;
        };
        if !fetch.is_busy() && !fetch.is_claim_unfulfilled {
            return self.remove_fetch(topic);
        }
        let stored_bytes = self
            .stored_bytes
            .get(&fetch.provider.0)
            .copied()
            .unwrap_or(0);
        let new_bytes =
            stored_bytes.saturating_sub(std::mem::replace(&mut fetch.provider.1, stored_bytes));
        let required_bytes = if fetch.review_count < LENIENT_REVIEW_COUNT {
            1
        } else {
            MIN_SUSTAINED_BYTES
        };
        fetch.is_unrestricted = new_bytes < required_bytes;
        fetch.review_count = fetch.review_count.saturating_add(1);
        fetch.review_at = now + REVIEW_INTERVAL;
        self.reviews.insert((fetch.review_at, topic));
        if fetch.is_unrestricted {
            fetch.is_claim_unfulfilled = false;
            if let Some(claim) = fetch.claim.filter(|claim| !claim.is_own) {
                self.release_claim(topic, claim.source);
            }
            self.wake_waiters(topic);
        }
    }

    /// A woken session stays a waiter until it gets the lock or gives up, which keeps the review
    /// running while a peer repeatedly releases and retakes the lock.
    fn wake_waiters(&mut self, topic: Topic) {
        if let Some(fetch) = self.fetches.get(&topic) {
            self.actions.extend(
                fetch
                    .waiters
                    .iter()
                    .map(|waiter| (topic, FetchAction::Wake(*waiter))),
            );
        }
    }

    fn measure_session(&self, session: SessionId) -> (SessionId, u64) {
        (
            session,
            self.stored_bytes.get(&session).copied().unwrap_or(0),
        )
    }

    fn open_fetch(&mut self, now: Instant, topic: Topic, session: SessionId) -> &mut Fetch {
        let provider = self.measure_session(session);
        self.fetches.entry(topic).or_insert_with(|| {
            let review_at = now + REVIEW_INTERVAL;
            self.reviews.insert((review_at, topic));
            Fetch {
                holders: Vec::new(),
                waiters: BTreeSet::new(),
                claim: None,
                released_rank: None,
                provider,
                review_at,
                review_count: 0,
                is_claim_unfulfilled: false,
                is_unrestricted: false,
            }
        })
    }

    fn remove_fetch(&mut self, topic: Topic) {
        if let Some(fetch) = self.fetches.remove(&topic) {
            self.reviews.remove(&(fetch.review_at, topic));
        }
    }
}

impl Fetch {
    fn is_busy(&self) -> bool {
        !self.holders.is_empty() || self.claim.is_some()
    }

    fn set_provider(&mut self, provider: (SessionId, u64)) {
        if self.provider.0 != provider.0 {
            self.provider = provider;
        }
    }
}
