//! This phone's own claims: how many it has open, and how long it waits for another holder.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use shardfeed_core::Instant;

use super::table::Token;
use super::{ClaimConfig, Claimant};
use crate::LinkId;
use crate::router::ChannelId;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum ClaimState {
    /// Waits for room in the window.
    Queued,
    /// Waits for `Grant` or `Busy`.
    Sent,
    /// Waits for the holder's changes.
    Waiting,
    /// Has got the holder's changes. A claimant that still lacks data after their commit starts a new round.
    Delivered,
    /// This phone fetches.
    Granted,
}

pub(super) struct OwnClaim {
    pub(super) claimants: Vec<Claimant>,
    /// The expected size of the fetch.
    pub(super) byte_count: usize,
    /// The local arrival position before the fetch.
    pub(super) position: u64,
    /// Set for a join. It confines the claim to the devices of one user.
    pub(super) scope: Option<[u8; 32]>,
    /// Whether the claim counts against the window.
    pub(super) is_paced: bool,
    /// Whether the claim passes the others in the queue.
    pub(super) is_expedited: bool,
    /// Whether a circuit was declined, so that repairs must be held back until the claim ends.
    pub(super) is_deferring: bool,
    /// Whether other phones wait for the end of this one's fetch.
    pub(super) is_requested: bool,
    /// Names the current round.
    pub(super) token: Token,
    pub(super) round_count: usize,
    /// Whether a holder has taken too long.
    pub(super) has_timed_out: bool,
    /// The link on which the current round's reply arrived.
    pub(super) reply_link: Option<LinkId>,
    state: ClaimState,
    /// When the first round began, or when the claim was granted.
    started_at: Instant,
    deadline: Option<Instant>,
}

impl OwnClaim {
    pub(super) fn new(now: Instant, byte_count: usize, position: u64) -> Self {
        Self {
            claimants: Vec::new(),
            byte_count,
            position,
            scope: None,
            is_paced: true,
            is_expedited: false,
            is_deferring: false,
            is_requested: false,
            token: Token::default(),
            round_count: 0,

            has_timed_out: false,
            reply_link: None,
            state: ClaimState::Queued,
            started_at: now,
            deadline: None,
        }
    }

    pub(super) fn get_state(&self) -> ClaimState {
        self.state
    }

    pub(super) fn get_start_time(&self) -> Instant {
        self.started_at
    }

    /// Corrects the expected size, unless the window counts it.
    pub(super) fn set_byte_count(&mut self, byte_count: usize) {
        if matches!(self.state, ClaimState::Queued | ClaimState::Delivered) {
            self.byte_count = byte_count;
        }
    }

    fn compute_transfer_time(&self, bytes_per_second: u64) -> Duration {
        Duration::from_millis(self.byte_count as u64 * 1000 / bytes_per_second.max(1))
    }

    fn count_window_bytes(&self) -> usize {
        let is_open = self.is_paced && matches!(self.state, ClaimState::Sent | ClaimState::Granted);
        if is_open { self.byte_count } else { 0 }
    }
}

pub(super) struct OwnClaims {
    config: ClaimConfig,
    claims: BTreeMap<ChannelId, OwnClaim>,
    /// The claims that need no room in the window, the expedited ones, and the others. They may name
    /// claims that are no longer queued.
    queues: [VecDeque<ChannelId>; 3],
    deadlines: BTreeSet<(Instant, ChannelId)>,
    /// The granted claims in the window, by their start.
    grants: BTreeSet<(Instant, ChannelId)>,
    window_bytes: usize,
    open_bytes: usize,
    /// Without a neighbour to leave work to, only the speed of the link limits the window.
    is_alone: bool,
    /// The smoothed duration of this phone's own fetches. Those of the others take about as long.
    fetch_duration: Duration,
    /// When `fetch_duration` was last updated.
    fetched_at: Instant,
    /// `None` while the relay is congested.
    congestion_end: Option<Instant>,
    /// When a reply from each link last completed a claim.
    delivery_times: BTreeMap<LinkId, Instant>,
}

impl OwnClaims {
    pub(super) fn new(config: ClaimConfig) -> Self {
        Self {
            config,
            claims: BTreeMap::new(),
            queues: Default::default(),
            deadlines: BTreeSet::new(),
            grants: BTreeSet::new(),
            window_bytes: config.initial_window_bytes,
            open_bytes: 0,
            is_alone: true,
            fetch_duration: Duration::ZERO,
            fetched_at: Instant::ZERO,
            congestion_end: Some(Instant::ZERO),
            delivery_times: BTreeMap::new(),
        }
    }

    pub(super) fn add_link(&mut self, link: LinkId) {
        self.delivery_times.insert(link, Instant::ZERO);
    }

    pub(super) fn remove_link(&mut self, link: LinkId) {
        self.delivery_times.remove(&link);
    }

    pub(super) fn set_alone(&mut self, is_alone: bool) {
        self.is_alone = is_alone;
        self.set_window(self.window_bytes);
    }

    pub(super) fn set_congestion_end(&mut self, deadline: Option<Instant>) {
        self.congestion_end = deadline;
    }

    pub(super) fn is_congested(&self, now: Instant) -> bool {
        self.congestion_end.is_none_or(|end| now < end)
    }

    fn set_window(&mut self, byte_count: usize) {
        let max_bytes = if self.is_alone {
            usize::MAX
        } else {
            self.config.max_window_bytes
        };
        self.window_bytes = byte_count.min(max_bytes).max(self.config.min_window_bytes);
    }

    pub(super) fn get_claim_mut(&mut self, channel: ChannelId) -> Option<&mut OwnClaim> {
        self.claims.get_mut(&channel)
    }

    pub(super) fn insert_claim(&mut self, channel: ChannelId, claim: OwnClaim) {
        self.claims.insert(channel, claim);
    }

    pub(super) fn remove_claim(&mut self, now: Instant, channel: ChannelId) -> Option<OwnClaim> {
        self.detach_claim(channel);
        let claim = self.claims.remove(&channel)?;
        if claim.state == ClaimState::Granted && claim.is_paced {
            self.record_fetch(now, claim.started_at, claim.count_window_bytes());
        }
        if let Some(link) = claim
            .reply_link
            .filter(|_| claim.state != ClaimState::Granted)
        {
            (self.delivery_times.entry(link)).and_modify(|time| *time = now);
        }
        Some(claim)
    }

    pub(super) fn set_state(
        &mut self,
        now: Instant,
        channel: ChannelId,
        state: ClaimState,
        deadline: Option<Instant>,
    ) {
        self.detach_claim(channel);
        let Some(claim) = self.claims.get_mut(&channel) else {
            return;
        };
        (claim.state, claim.deadline) = (state, deadline);
        self.open_bytes += claim.count_window_bytes();
        self.deadlines
            .extend(deadline.map(|deadline| (deadline, channel)));
        match state {
            ClaimState::Queued => {
                let index = match (claim.is_paced, claim.is_expedited) {
                    (false, _) => 0,
                    (true, true) => 1,
                    (true, false) => 2,
                };
                self.queues[index].push_back(channel);
            }
            ClaimState::Sent if claim.round_count == 1 => claim.started_at = now,
            ClaimState::Granted => {
                claim.started_at = now;
                self.grants.extend(claim.is_paced.then_some((now, channel)));
            }
            _ => {}
        }
    }

    fn has_room(&self) -> bool {
        self.open_bytes < self.window_bytes
    }

    /// Returns the next queued claim that the window admits.
    pub(super) fn pop_queued(&mut self) -> Option<ChannelId> {
        let queue_count = if self.has_room() {
            self.queues.len()
        } else {
            1
        };
        let queues = &mut self.queues[..queue_count];
        std::iter::from_fn(|| queues.iter_mut().find_map(VecDeque::pop_front)).find(|channel| {
            (self.claims.get(channel)).is_some_and(|claim| claim.state == ClaimState::Queued)
        })
    }

    /// Returns when this phone stops waiting for the holder behind `holder_link`. While its own fetches are
    /// slow, the relay is congested and a second copy would not arrive sooner.
    pub(super) fn compute_wait_deadline(
        &self,
        now: Instant,
        channel: ChannelId,
        holder_link: Option<LinkId>,
    ) -> Instant {
        let Some(claim) = self.claims.get(&channel) else {
            return now;
        };
        if self.is_congested(now) && claim.scope.is_none() {
            // A holder could forge any sign of progress except the delivery of data that this phone lacked.
            let delivered_at = holder_link.and_then(|link| self.delivery_times.get(&link));
            let progressed_at =
                delivered_at.map_or(claim.started_at, |time| claim.started_at.max(*time));
            let wait = self.config.congested_wait.max(2 * self.fetch_duration)
                + claim.compute_transfer_time(self.config.congested_bytes_per_second);
            return (progressed_at + wait).min(claim.started_at + self.config.lifetime / 2);
        }
        let transfer_time = claim.compute_transfer_time(self.config.min_bytes_per_second);
        let fetch_duration = self.fetch_duration.max(self.get_oldest_grant_age(now));
        let slowdown = fetch_duration
            .div_duration_f64(self.config.idle_fetch_duration)
            .clamp(1.0, 1_000.0);
        let idle_wait = self.config.min_wait + transfer_time;
        let deadline = claim.started_at + idle_wait.mul_f64(slowdown).min(self.config.max_wait);
        if self.grants.is_empty() {
            // An old measurement says nothing about the relay's load.
            deadline.min(claim.started_at.max(self.fetched_at + fetch_duration) + idle_wait)
        } else {
            deadline
        }
    }

    /// Whether this phone's own link has no capacity for a second copy of `channel`.
    pub(super) fn is_link_busy(&self, now: Instant, channel: ChannelId) -> bool {
        let is_paced = self
            .claims
            .get(&channel)
            .is_some_and(|claim| claim.is_paced);
        is_paced
            && !self.grants.is_empty()
            && (!self.has_room()
                || self.get_oldest_grant_age(now) >= self.config.target_fetch_duration)
    }

    /// Takes a long fetch out of the window, so that one that never ends does not hold up the others.
    /// At a congested relay all are long, and further requests would only make them longer.
    pub(super) fn leave_window(&mut self, now: Instant, channel: ChannelId) {
        let Some(claim) = self.claims.get(&channel) else {
            return;
        };
        let (started_at, byte_count) = (claim.started_at, claim.byte_count);
        let deadline = started_at + self.config.lifetime / 2;
        if self.is_congested(now) && now < deadline {
            let review_at = now + self.config.answer_timeout;
            self.deadlines.insert((review_at, channel));
            (self.claims.entry(channel)).and_modify(|claim| claim.deadline = Some(review_at));
            return;
        }
        self.detach_claim(channel);
        self.record_fetch(now, started_at, byte_count);
        self.deadlines.insert((deadline, channel));
        (self.claims.entry(channel))
            .and_modify(|claim| (claim.is_paced, claim.deadline) = (false, Some(deadline)));
    }

    fn get_oldest_grant_age(&self, now: Instant) -> Duration {
        self.grants
            .first()
            .map_or(Duration::ZERO, |(time, _)| now - *time)
    }

    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        self.deadlines.first().map(|(deadline, _)| *deadline)
    }

    pub(super) fn pop_due(&mut self, now: Instant) -> Option<ChannelId> {
        self.poll_timeout().filter(|deadline| *deadline <= now)?;
        self.deadlines.pop_first().map(|(_, channel)| channel)
    }

    /// A phone with a slow link keeps few claims, so the others take more of the work.
    fn record_fetch(&mut self, now: Instant, started_at: Instant, byte_count: usize) {
        let duration = now - started_at;
        self.fetched_at = now;
        self.fetch_duration = (self.fetch_duration * 3 + duration) / 4;
        let window_bytes = if duration < self.config.target_fetch_duration {
            self.window_bytes.saturating_add(byte_count)
        } else {
            self.window_bytes.saturating_sub(byte_count / 2)
        };
        self.set_window(window_bytes);
    }

    fn detach_claim(&mut self, channel: ChannelId) {
        if let Some(claim) = self.claims.get(&channel) {
            self.open_bytes -= claim.count_window_bytes();
            self.grants.remove(&(claim.started_at, channel));
            if let Some(deadline) = claim.deadline {
                self.deadlines.remove(&(deadline, channel));
            }
        }
    }
}
