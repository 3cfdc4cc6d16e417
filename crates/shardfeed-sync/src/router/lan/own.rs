//! This phone's own claims: how many it has open, and how long it waits for another holder.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shardfeed_core::Instant;

use super::table::Token;
use super::{ClaimConfig, Claimant};
use crate::LinkId;
use crate::router::credit::Demand;
use crate::router::{ChannelId, DemandClass};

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

/// What a queued claim waits for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Admission {
    Immediate,
    Window,
    WindowAndCredit(DemandClass),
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
    /// Whether a claimant would fetch over a link that needs no credit.
    pub(super) is_unmetered: bool,
    pub(super) class: DemandClass,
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
    /// Its key in the queue, while it is queued.
    queue_key: Option<(Admission, u64)>,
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
            is_unmetered: false,
            class: DemandClass::Backlog,
            is_deferring: false,
            is_requested: false,
            token: Token::default(),
            round_count: 0,

            has_timed_out: false,
            reply_link: None,
            state: ClaimState::Queued,
            queue_key: None,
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

    fn get_admission(&self) -> Admission {
        match (self.is_paced, self.is_unmetered) {
            (false, _) => Admission::Immediate,
            (true, true) => Admission::Window,
            (true, false) => Admission::WindowAndCredit(self.class),
        }
    }

    /// Returns the credit that the fetch takes.
    pub(super) fn count_credit_bytes(&self) -> usize {
        match self.get_admission() {
            Admission::WindowAndCredit(_) => self.byte_count,
            _ => 0,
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
    /// The queued claims in order, with their sizes.
    queue: BTreeMap<(Admission, u64), (ChannelId, usize)>,
    queued_count: u64,
    /// The size of the queued claims that need credit, by [`DemandClass`].
    queued_bytes: [usize; 4],
    /// The credit that the unanswered claims take if they are granted.
    reserved_bytes: usize,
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
            queue: BTreeMap::new(),
            queued_count: 0,
            queued_bytes: [0; 4],
            reserved_bytes: 0,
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
                self.queued_count += 1;
                let key = (claim.get_admission(), self.queued_count);
                claim.queue_key = Some(key);
                self.queue.insert(key, (channel, claim.byte_count));
                if let Admission::WindowAndCredit(class) = key.0 {
                    self.queued_bytes[class as usize] += claim.byte_count;
                }
            }
            ClaimState::Sent => {
                self.reserved_bytes += claim.count_credit_bytes();
                if claim.round_count == 1 {
                    claim.started_at = now;
                }
            }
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

    /// Returns the next queued claim that the window and the credit of its class admit.
    pub(super) fn peek_admitted(
        &self,
        get_balance: impl Fn(DemandClass) -> usize,
    ) -> Option<ChannelId> {
        let ((admission, _), (channel, _)) = self.queue.first_key_value()?;
        let is_admitted = match *admission {
            Admission::Immediate => true,
            Admission::Window => self.has_room(),
            Admission::WindowAndCredit(class) => {
                self.has_room() && get_balance(class) > self.reserved_bytes
            }
        };
        is_admitted.then_some(*channel)
    }

    /// Returns the credit that the next claims need, unless the window has no room for them.
    pub(super) fn get_demand(&self) -> Option<Demand> {
        let (&(Admission::WindowAndCredit(class), _), &(_, next_bytes)) =
            self.queue.first_key_value().filter(|_| self.has_room())?
        else {
            return None;
        };
        Some(Demand {
            class,
            next_bytes,
            class_bytes: self.queued_bytes[class as usize],
            total_bytes: self.queued_bytes.iter().sum(),
        })
    }

    /// Applies `modify` to a claim that has not been sent, and queues it anew if that changes its order.
    pub(super) fn modify_unsent(
        &mut self,
        now: Instant,
        channel: ChannelId,
        modify: impl FnOnce(&mut OwnClaim),
    ) {
        let is_unsent = |claim: &&mut OwnClaim| {
            matches!(claim.state, ClaimState::Queued | ClaimState::Delivered)
        };
        if let Some(claim) = self.claims.get_mut(&channel).filter(is_unsent) {
            let previous = (claim.get_admission(), claim.byte_count);
            modify(claim);
            if claim.state == ClaimState::Queued
                && previous != (claim.get_admission(), claim.byte_count)
            {
                self.set_state(now, channel, ClaimState::Queued, None);
            }
        }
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
        if let Some(claim) = self.claims.get_mut(&channel) {
            self.open_bytes -= claim.count_window_bytes();
            if claim.state == ClaimState::Sent {
                self.reserved_bytes -= claim.count_credit_bytes();
            }
            if let Some(key) = claim.queue_key.take()
                && let Some((_, byte_count)) = self.queue.remove(&key)
                && let Admission::WindowAndCredit(class) = key.0
            {
                self.queued_bytes[class as usize] -= byte_count;
            }
            self.grants.remove(&(claim.started_at, channel));
            if let Some(deadline) = claim.deadline {
                self.deadlines.remove(&(deadline, channel));
            }
        }
    }
}
