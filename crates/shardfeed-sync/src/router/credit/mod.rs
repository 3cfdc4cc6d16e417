//! Credit: while a relay is overloaded, a backlog waits at the phone that lacks it.
//!
//! Such a relay *meters* its devices. Each then requests credit before it fetches, and the relay grants
//! it in the order of a [queue], at the rate of a [pacer]. A phone that forwards for others keeps the
//! same queue for its children and itself, and passes on the request at its head.
//!
//! Nothing is refused for lack of credit: a phone that ignores it gets the share of one link.

mod pacer;
mod queue;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardfeed_core::Instant;

use self::pacer::GrantPacer;
use self::queue::DemandQueue;
use super::Router;
use super::outbox::Outbox;
use super::topology::FAILOVER_DELAY;
use super::wire::Frame;
use crate::LinkId;
use crate::link::UplinkLoad;

/// The credit that a phone requests at once. The last fetch may overdraw it.
const QUANTUM_BYTES: u32 = 16 * 1024;
/// What a smaller request is charged.
const MIN_CHARGED_BYTES: u32 = 1024;
/// Unused credit expires after this time, so that phones cannot spend saved grants together.
const CREDIT_LIFETIME: Duration = Duration::from_secs(2);

/// What a transfer is for. An earlier class gets credit first, across all links.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum DemandClass {
    /// Notices, direct chats, and whatever a user waits for.
    Urgent,
    /// The newest entry of a chat.
    Newest,
    /// Other entries.
    Backlog,
    /// Files that no user has opened.
    File,
}

/// What waits for credit on this phone.
#[derive(Clone, Copy)]
pub(super) struct Demand {
    /// The earliest class that waits.
    pub(super) class: DemandClass,
    /// The size of its first transfer, and of all of them.
    pub(super) next_bytes: usize,
    pub(super) class_bytes: usize,
    pub(super) total_bytes: usize,
}

impl From<Demand> for CreditRequest {
    /// A grant admits a whole transfer, because other phones may wait for its end.
    fn from(demand: Demand) -> Self {
        let saturate = |byte_count: usize| u32::try_from(byte_count.max(1)).unwrap_or(u32::MAX);
        Self {
            class: demand.class,
            byte_count: saturate(
                demand
                    .class_bytes
                    .min(QUANTUM_BYTES as usize)
                    .max(demand.next_bytes),
            ),
            total_bytes: saturate(demand.total_bytes),
            is_absence_short: false,
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct CreditRequest {
    class: DemandClass,
    /// The size of the requested grant.
    byte_count: u32,
    /// All that the requester has yet to transfer.
    total_bytes: u32,
    /// Whether the requester was in step a short while ago, so that it lacks little.
    is_absence_short: bool,
}

impl CreditRequest {
    fn get_charged_bytes(self) -> u32 {
        self.byte_count.max(MIN_CHARGED_BYTES)
    }

    /// Whether the difference is worth no frame.
    fn is_similar(self, other: Self) -> bool {
        (self.class, self.is_absence_short) == (other.class, other.is_absence_short)
            && self.total_bytes.abs_diff(other.total_bytes)
                <= (self.total_bytes / 4).max(QUANTUM_BYTES)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum CreditSignal {
    /// Whether the sender's children need credit. A link starts with `false`.
    Metered(bool),
    /// Replaces or withdraws the sender's request.
    Request(Option<CreditRequest>),
    /// Grants the receiver's request, which ends with it.
    Grant,
}

/// The credit that this phone may spend itself.
#[derive(Clone, Copy)]
struct Balance {
    /// The latest class that may use it.
    class: DemandClass,
    byte_count: u32,
    expiry: Instant,
}

/// The credit that this node grants and gets.
pub(super) struct Credit {
    /// What this node has told its neighbours.
    is_metered: bool,
    queue: DemandQueue,
    /// Only a relay has one.
    pacer: Option<GrantPacer>,
    /// The neighbours that meter their children.
    metering_links: BTreeSet<LinkId>,
    /// The parent, while it meters this phone.
    grantor: Option<LinkId>,
    /// After the loss of the grantor, until when a phone without a route to a relay stays metered.
    failover_deadline: Option<Instant>,
    /// The request that waits at the grantor.
    sent_request: Option<CreditRequest>,
    own_request: Option<CreditRequest>,
    balance: Option<Balance>,
    file_demands: BTreeMap<(LinkId, DemandClass), u32>,
    pub(super) is_absence_short: bool,
}

impl Credit {
    pub(super) fn new(is_relay: bool) -> Self {
        Self {
            is_metered: false,
            queue: DemandQueue::default(),
            pacer: is_relay.then(GrantPacer::new),
            metering_links: BTreeSet::new(),
            grantor: None,
            failover_deadline: None,
            sent_request: None,
            own_request: None,
            balance: None,
            file_demands: BTreeMap::new(),
            is_absence_short: false,
        }
    }

    /// Returns the bytes that `class` may transfer now.
    fn get_balance(&self, now: Instant, class: DemandClass) -> u32 {
        (self.balance)
            .filter(|balance| class <= balance.class && now < balance.expiry)
            .map_or(0, |balance| balance.byte_count)
    }

    fn consume_balance(&mut self, byte_count: u32) {
        if let Some(balance) = &mut self.balance {
            balance.byte_count = balance.byte_count.saturating_sub(byte_count);
        }
    }

    fn get_file_request(&self) -> Option<CreditRequest> {
        let (_, total_bytes, class) = (self.file_demands.iter())
            .map(|((link, class), byte_count)| (*link, *byte_count, *class))
            .find(|(link, ..)| Some(*link) == self.grantor)?;
        Some(CreditRequest {
            class,
            byte_count: total_bytes.min(4 * QUANTUM_BYTES),
            total_bytes,
            is_absence_short: false,
        })
    }

    /// Grants what a relay's uplink has capacity for.
    fn grant_requests(&mut self, now: Instant, outbox: &mut Outbox) {
        while let Some(pacer) = &mut self.pacer {
            let is_admitted = pacer.admit_grant(self.queue.count_requests())
                || pacer.has_reserve()
                    && (self.queue.has_early_request() && pacer.has_session_backlog()
                        || self.queue.has_both_absences());
            if !is_admitted {
                return;
            }
            let Some((Some(link), request)) = self.queue.pop_request(now) else {
                return;
            };
            pacer.record_grant(now, request.get_charged_bytes());
            outbox.send_control(link, &Frame::Credit(CreditSignal::Grant));
        }
    }

    /// Queues this phone's own `request` unless it has credit, and tells the grantor of the queue's head.
    fn request_credit(
        &mut self,
        now: Instant,
        request: Option<CreditRequest>,
        outbox: &mut Outbox,
    ) {
        let Some(grantor) = self.grantor else {
            return;
        };
        let request = request.filter(|request| self.get_balance(now, request.class) == 0);
        if std::mem::replace(&mut self.own_request, request) != request {
            self.queue.set_request(now, None, request);
        }
        let head = self.queue.peek_request().map(|(_, request)| request);
        let is_current = match (self.sent_request, head) {
            (Some(sent), Some(head)) => sent.is_similar(head),
            (sent, head) => sent == head,
        };
        if !is_current {
            tracing::trace!(?head, ?request, "requesting credit");
            self.sent_request = head;
            outbox.send_control(grantor, &Frame::Credit(CreditSignal::Request(head)));
        }
    }

    /// Gives a grant to the head of the queue.
    fn accept_grant(&mut self, now: Instant, outbox: &mut Outbox) {
        self.sent_request = None;
        match self.queue.pop_request(now) {
            Some((Some(child), _)) => {
                outbox.send_control(child, &Frame::Credit(CreditSignal::Grant))
            }
            Some((None, request)) => {
                self.own_request = None;
                self.balance = Some(Balance {
                    class: request.class,
                    byte_count: request.byte_count,
                    expiry: now + CREDIT_LIFETIME,
                });
            }
            None => {}
        }
    }

    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        let expiry = self
            .balance
            .map(|balance| balance.expiry)
            .or(self.failover_deadline);
        (self.pacer.as_ref()).map_or(expiry, GrantPacer::poll_timeout)
    }
}

impl Router {
    /// Takes the load of a relay's uplink. Call it whenever the load may have changed.
    pub fn set_uplink_load(&mut self, now: Instant, load: UplinkLoad) {
        self.now = now;
        if let Some(pacer) = &mut self.credit.pacer {
            pacer.set_load(now, load);
        }
    }

    /// Takes the number of links that wait for a relay's uplink or processor.
    pub fn set_waiting_link_count(&mut self, now: Instant, link_count: usize) {
        if let Some(pacer) = &mut self.credit.pacer {
            pacer.set_busy(now, link_count >= self.config.repair.congested_link_count);
        }
    }

    /// Whether this node is a relay that meters. Updates and answers are then late.
    pub(super) fn is_congested(&self) -> bool {
        self.config.is_relay && self.is_metered()
    }

    /// Says whether this phone was in step a short while ago. Its backlog then precedes those of others.
    pub fn set_absence_short(&mut self, is_short: bool) {
        self.credit.is_absence_short = is_short;
    }

    /// Sets the file bytes of `class` that wait for credit on `link`.
    pub fn set_file_demand(&mut self, link: LinkId, class: DemandClass, byte_count: u32) {
        let demands = &mut self.credit.file_demands;
        if byte_count > 0 && self.neighbours.contains_key(&link) {
            demands.insert((link, class), byte_count);
        } else {
            demands.remove(&(link, class));
        }
    }

    /// Returns whether a transfer of `byte_count` bytes may start on `link`, and if so charges it. It may
    /// overdraw a positive balance. Only the link to a parent that meters needs credit.
    pub fn consume_credit(
        &mut self,
        now: Instant,
        link: LinkId,
        class: DemandClass,
        byte_count: u32,
    ) -> bool {
        let credit = &mut self.credit;
        if credit.grantor != Some(link) {
            return true;
        }
        let has_credit = credit.get_balance(now, class) > 0;
        credit.consume_balance(if has_credit { byte_count } else { 0 });
        has_credit
    }

    /// Whether this relay meters its devices, or this phone is metered. Backlogs then wait for credit.
    pub fn is_metered(&self) -> bool {
        self.credit.is_metered
    }

    /// Counts the links that wait for this node's credit.
    pub(super) fn count_credit_requests(&self) -> usize {
        self.credit.queue.count_requests()
    }

    /// Whether a fetch on `link` needs no credit, so that the parent cannot hold it up.
    pub(super) fn is_unmetered_source(&self, link: LinkId) -> bool {
        let is_relay = (self.neighbours.get(&link)).is_some_and(|other| other.is_relay());
        let is_metering = self.credit.metering_links.contains(&link);
        !is_relay || !is_metering && self.get_uplink_link().is_some_and(|parent| parent != link)
    }

    /// Whether this phone has lost a parent that metered, and has no other that leads to a relay. Claims
    /// that were granted now would fetch at the next relay, all at once and without credit.
    fn is_failing_over(&self) -> bool {
        let (credit, parent) = (&self.credit, self.get_uplink_link());
        let has_lost_grantor = Some(self.now) < credit.failover_deadline
            || credit.grantor.is_some() && credit.grantor != parent;
        has_lost_grantor && !(parent.is_some() && self.has_relay_route())
    }

    pub(super) fn get_claim_balance(&self, class: DemandClass) -> usize {
        let credit = &self.credit;
        // A relay's session may advertise before that relay has become the parent.
        let is_metered = match self.get_uplink_link() {
            _ if self.is_failing_over() => true,
            Some(parent) => credit.metering_links.contains(&parent),
            None => credit
                .metering_links
                .iter()
                .any(|link| self.neighbours[link].is_trusted()),
        };
        match is_metered && !self.config.is_relay {
            true => credit.get_balance(self.now, class) as usize,
            false => usize::MAX,
        }
    }

    pub(super) fn consume_claim_credit(&mut self, byte_count: usize) {
        self.credit
            .consume_balance(byte_count.try_into().unwrap_or(u32::MAX));
    }

    pub(super) fn add_credit_link(&mut self, link: LinkId) {
        if self.is_metered() && !self.neighbours[&link].is_relay() {
            (self.outbox).send_control(link, &Frame::Credit(CreditSignal::Metered(true)));
        }
    }

    pub(super) fn remove_credit_link(&mut self, link: LinkId) {
        let credit = &mut self.credit;
        credit.queue.remove_requester(Some(link));
        if credit.grantor == Some(link) {
            credit.failover_deadline = Some(self.now + FAILOVER_DELAY);
        }
        credit.metering_links.remove(&link);
        credit.file_demands.retain(|(other, _), _| *other != link);
    }

    pub(super) fn handle_credit_signal(&mut self, link: LinkId, signal: CreditSignal) {
        let credit = &mut self.credit;
        match signal {
            CreditSignal::Metered(true) => drop(credit.metering_links.insert(link)),
            CreditSignal::Metered(false) => {
                credit.metering_links.remove(&link);
                // The grantor has dropped its requests, even if it meters again in the same message.
                credit
                    .sent_request
                    .take_if(|_| credit.grantor == Some(link));
            }
            CreditSignal::Request(request) if credit.is_metered && credit.grantor != Some(link) => {
                credit.queue.set_request(self.now, Some(link), request)
            }
            CreditSignal::Grant if credit.grantor == Some(link) => {
                credit.accept_grant(self.now, &mut self.outbox)
            }
            CreditSignal::Request(_) | CreditSignal::Grant => {}
        }
        self.flush_claims();
    }

    /// Sends the announcements, grants and requests that the inputs so far call for.
    pub(super) fn update_credit(&mut self) {
        self.flush_claims();
        let (now, parent) = (self.now, self.get_uplink_link());
        let claim_request = self.get_claim_demand().map(|demand| CreditRequest {
            is_absence_short: self.credit.is_absence_short,
            ..demand.into()
        });
        let is_failing_over = self.is_failing_over();
        let credit = &mut self.credit;
        credit.balance.take_if(|balance| balance.expiry <= now);
        credit.failover_deadline =
            is_failing_over.then(|| credit.failover_deadline.unwrap_or(now + FAILOVER_DELAY));
        let is_metered = if let Some(pacer) = &mut credit.pacer {
            pacer.handle_timeout(now);
            credit.grant_requests(now, &mut self.outbox);
            credit.pacer.as_ref().is_some_and(GrantPacer::is_metered)
        } else {
            let grantor = parent.filter(|link| credit.metering_links.contains(link));
            if std::mem::replace(&mut credit.grantor, grantor) != grantor {
                (credit.sent_request, credit.balance) = (None, None);
                // A child that has become the parent no longer waits for this phone.
                if grantor.is_some() {
                    credit.queue.set_request(now, grantor, None);
                }
            }
            let requests = claim_request.into_iter().chain(credit.get_file_request());
            let request = requests.min_by_key(|request| request.class);
            credit.request_credit(now, request, &mut self.outbox);
            grantor.is_some() || is_failing_over
        };
        if std::mem::replace(&mut credit.is_metered, is_metered) != is_metered {
            if !is_metered {
                (credit.queue, credit.own_request) = Default::default();
                if self.config.is_relay {
                    self.channels.advance_evaluations(now);
                }
            }
            for (link, _) in (self.neighbours.iter()).filter(|(_, other)| !other.is_relay()) {
                self.outbox
                    .send_control(*link, &Frame::Credit(CreditSignal::Metered(is_metered)));
            }
        }
    }
}
