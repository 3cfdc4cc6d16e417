//! This phone's own claims: their states, and the order in which they are sent.

use std::collections::{BTreeMap, BTreeSet};

use shardfeed_core::Instant;

use super::Claimant;
use super::table::Token;
use crate::router::credit::Demand;
use crate::router::{ChannelId, DemandClass};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum ClaimState {
    /// Waits for room in the window, or for credit.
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

/// Which of the queued claims of [`DemandClass::Backlog`] is sent next.
#[derive(Clone, Copy)]
pub(super) enum BacklogOrder {
    Requested,
    Smallest,
    /// None, because the same input may still request smaller ones.
    Paused,
}

pub(super) struct OwnClaim {
    pub(super) claimants: Vec<Claimant>,
    /// The expected size of the fetch.
    pub(super) byte_count: usize,
    /// What remains for later fetches.
    pub(super) later_bytes: usize,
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
    /// How many further holders this phone waits for.
    pub(super) remaining_round_count: u8,
    /// When the current round or the fetch began.
    pub(super) started_at: Instant,
    state: ClaimState,
    /// Its key in the queue, while it is queued.
    queue_key: Option<(Admission, u64)>,
    deadline: Option<Instant>,
}

impl OwnClaim {
    pub(super) fn new(position: u64, round_count: u8) -> Self {
        Self {
            claimants: Vec::new(),
            byte_count: 0,
            later_bytes: 0,
            position,
            scope: None,
            is_paced: true,
            is_unmetered: false,
            class: DemandClass::Backlog,
            is_deferring: false,
            is_requested: false,
            token: Token::default(),
            remaining_round_count: round_count,
            started_at: Instant::ZERO,
            state: ClaimState::Queued,
            queue_key: None,
            deadline: None,
        }
    }

    pub(super) fn get_state(&self) -> ClaimState {
        self.state
    }

    fn get_admission(&self) -> Admission {
        match (self.is_paced, self.is_unmetered) {
            (false, _) => Admission::Immediate,
            (true, true) => Admission::Window,
            (true, false) => Admission::WindowAndCredit(self.get_credit_class()),
        }
    }

    /// A queued claim has a deadline after its holder has timed out. That holder is usually only slow, so
    /// until then a second copy of a backlog gets only the credit that no first copy needs.
    fn get_credit_class(&self) -> DemandClass {
        match (self.class, self.state, self.deadline) {
            (DemandClass::Backlog, ClaimState::Queued, Some(_)) => DemandClass::File,
            (class, ..) => class,
        }
    }

    /// Returns the credit that the fetch takes.
    pub(super) fn count_credit_bytes(&self) -> usize {
        match self.get_admission() {
            Admission::WindowAndCredit(_) => self.byte_count,
            _ => 0,
        }
    }
}

/// The expected sizes of claims, by what they occupy.
#[derive(Default)]
struct Totals {
    /// The queued claims that need credit, by [`DemandClass`].
    queued_bytes: [usize; 4],
    /// What remains after all claims.
    later_bytes: usize,
    /// The credit that the unanswered claims take if they are granted.
    reserved_bytes: usize,
    /// The unanswered and granted claims in the window.
    open_bytes: usize,
    /// Those of [`DemandClass::Urgent`].
    open_urgent_bytes: usize,
}

impl Totals {
    /// Adds or subtracts `claim`, as `operation` does.
    fn apply_claim(&mut self, claim: &OwnClaim, operation: fn(usize, usize) -> usize) {
        let apply = |total: &mut usize, byte_count| *total = operation(*total, byte_count);
        let credit_bytes = claim.count_credit_bytes();
        apply(&mut self.later_bytes, claim.later_bytes);
        match claim.state {
            ClaimState::Queued => apply(
                &mut self.queued_bytes[claim.get_credit_class() as usize],
                credit_bytes,
            ),
            ClaimState::Sent => apply(&mut self.reserved_bytes, credit_bytes),
            _ => {}
        }
        if claim.is_paced && matches!(claim.state, ClaimState::Sent | ClaimState::Granted) {
            apply(&mut self.open_bytes, claim.byte_count);
            if claim.class == DemandClass::Urgent {
                apply(&mut self.open_urgent_bytes, claim.byte_count);
            }
        }
    }

    /// An urgent claim does not wait for the end of a backlog's part, which can take long on credit.
    fn has_capacity(&self, class: DemandClass, window_bytes: usize) -> bool {
        match class {
            DemandClass::Urgent => self.open_urgent_bytes < window_bytes,
            _ => self.open_bytes < window_bytes,
        }
    }
}

#[derive(Default)]
pub(super) struct OwnClaims {
    claims: BTreeMap<ChannelId, OwnClaim>,
    queue: BTreeMap<(Admission, u64), ChannelId>,
    queued_count: u64,
    /// The queued claims that have sent no `Watch`.
    unwatched: BTreeSet<ChannelId>,
    deadlines: BTreeSet<(Instant, ChannelId)>,
    totals: Totals,
}

impl OwnClaims {
    pub(super) fn is_empty(&self) -> bool {
        self.claims.is_empty()
    }

    /// The size, the class and the pacing of a claim change only through [`Self::modify_claim`].
    pub(super) fn get_claim_mut(&mut self, channel: ChannelId) -> Option<&mut OwnClaim> {
        self.claims.get_mut(&channel)
    }

    pub(super) fn insert_claim(&mut self, channel: ChannelId, mut claim: OwnClaim) {
        self.totals.apply_claim(&claim, usize::wrapping_add);
        (self.deadlines).extend(claim.deadline.map(|deadline| (deadline, channel)));
        claim.queue_key = (claim.state == ClaimState::Queued).then(|| {
            let index = claim.queue_key.map_or_else(
                || {
                    self.unwatched.insert(channel);
                    self.queued_count += 1;
                    self.queued_count
                },
                |(_, index)| index,
            );
            (claim.get_admission(), index)
        });
        match claim.queue_key {
            Some(key) => drop(self.queue.insert(key, channel)),
            None => drop(self.unwatched.remove(&channel)),
        }
        self.claims.insert(channel, claim);
    }

    pub(super) fn remove_claim(&mut self, channel: ChannelId) -> Option<OwnClaim> {
        self.unwatched.remove(&channel);
        self.detach_claim(channel)
    }

    fn detach_claim(&mut self, channel: ChannelId) -> Option<OwnClaim> {
        let claim = self.claims.remove(&channel)?;
        self.totals.apply_claim(&claim, usize::wrapping_sub);
        claim.queue_key.inspect(|key| _ = self.queue.remove(key));
        (claim.deadline).inspect(|deadline| _ = self.deadlines.remove(&(*deadline, channel)));
        Some(claim)
    }

    pub(super) fn modify_claim(&mut self, channel: ChannelId, modify: impl FnOnce(&mut OwnClaim)) {
        if let Some(mut claim) = self.detach_claim(channel) {
            modify(&mut claim);
            self.insert_claim(channel, claim);
        }
    }

    pub(super) fn set_state(
        &mut self,
        channel: ChannelId,
        state: ClaimState,
        deadline: Option<Instant>,
    ) {
        self.modify_claim(channel, |claim| {
            (claim.state, claim.deadline) = (state, deadline)
        });
    }

    /// Returns the next queued claim that `window_bytes` and the credit of its class admit.
    pub(super) fn peek_admitted(
        &self,
        order: BacklogOrder,
        window_bytes: usize,
        get_balance: impl Fn(DemandClass) -> usize,
    ) -> Option<ChannelId> {
        let ((admission, _), channel) = self.queue.first_key_value()?;
        let has_capacity = |class| self.totals.has_capacity(class, window_bytes);
        let is_admitted = match *admission {
            Admission::Immediate => true,
            Admission::Window => has_capacity(DemandClass::Backlog),
            Admission::WindowAndCredit(class) => {
                has_capacity(class) && get_balance(class) > self.totals.reserved_bytes
            }
        };
        match order {
            _ if !is_admitted => None,
            _ if *admission != Admission::WindowAndCredit(DemandClass::Backlog) => Some(*channel),
            BacklogOrder::Requested => Some(*channel),
            BacklogOrder::Paused => None,
            BacklogOrder::Smallest => (self.queue.range(..=(*admission, u64::MAX)))
                .map(|(_, channel)| *channel)
                .min_by_key(|channel| self.claims[channel].byte_count),
        }
    }

    /// Returns the credit that the next claims need, unless `window_bytes` are full.
    pub(super) fn get_demand(&self, window_bytes: usize) -> Option<Demand> {
        let (&(Admission::WindowAndCredit(class), _), channel) = self.queue.first_key_value()?
        else {
            return None;
        };
        (self.totals.has_capacity(class, window_bytes)).then(|| Demand {
            class,
            next_bytes: self.claims[channel].byte_count,
            class_bytes: self.totals.queued_bytes[class as usize],
            total_bytes: self.totals.queued_bytes.iter().sum::<usize>() + self.totals.later_bytes,
        })
    }

    /// Makes the queued claim of `channel` watch the next generation.
    pub(super) fn renew_watch(&mut self, channel: ChannelId) {
        self.unwatched.insert(channel);
    }

    pub(super) fn pop_unwatched(&mut self) -> Option<ChannelId> {
        self.unwatched.pop_first()
    }

    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        self.deadlines.first().map(|(deadline, _)| *deadline)
    }

    pub(super) fn pop_due(&mut self, now: Instant) -> Option<ChannelId> {
        self.poll_timeout().filter(|deadline| *deadline <= now)?;
        self.deadlines.pop_first().map(|(_, channel)| channel)
    }
}
