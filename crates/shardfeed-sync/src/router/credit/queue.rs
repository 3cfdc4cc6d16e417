//! The demands that wait for credit, and which of them gets the next grant.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shardfeed_core::Instant;

use super::{CreditRequest, DemandClass};
use crate::{LinkId, TokenBucket};

/// One grant in this many goes to the request that has waited longest, so that none starves.
const OLDEST_REQUEST_INTERVAL: u32 = 16;
/// The rate at which a requester gets credit in the classes before [`DemandClass::Backlog`].
const EARLY_BYTES_PER_SECOND: u64 = 1024;
const EARLY_BURST_BYTES: u64 = 128 * 1024;
/// A whole backlog of up to this size does not wait for the newest entries of longer ones.
const MAX_SHORT_BYTES: u64 = 96 * 1024;
/// The credit that a requester gets ahead of others in one catch-up because its absence was short.
const MAX_SHORT_ABSENCE_BYTES: u64 = 512 * 1024;
/// A request that follows the last grant after this time begins a new catch-up.
const HISTORY_LIFETIME: Duration = Duration::from_secs(30);

/// A child's link, or `None` for this phone.
pub(super) type Requester = Option<LinkId>;

/// The least one gets the next grant.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    class: DemandClass,
    is_absence_long: bool,
    /// The bytes that the requester has been granted and still lacks. Understating the latter therefore
    /// gains no more than an honest catch-up of the same size would get.
    size: u64,
}

struct Account {
    /// The request, its rank, and since when it waits.
    request: Option<(CreditRequest, Rank, Instant)>,
    granted_bytes: u64,
    granted_at: Instant,
    early_tokens: TokenBucket,
}

/// Every operation takes O(log n) for n requesters.
#[derive(Default)]
pub(super) struct DemandQueue {
    accounts: BTreeMap<Requester, Account>,
    by_rank: BTreeSet<(Rank, Requester)>,
    by_age: BTreeSet<(Instant, Requester)>,
    grant_count: u32,
}

impl DemandQueue {
    pub(super) fn count_requests(&self) -> usize {
        self.by_rank.len()
    }

    /// Whether a request ranks before [`DemandClass::Backlog`].
    pub(super) fn has_early_request(&self) -> bool {
        (self.by_rank.first()).is_some_and(|(rank, _)| rank.class < DemandClass::Backlog)
    }

    /// Whether the first request follows a short absence, and the last a long one.
    pub(super) fn has_both_absences(&self) -> bool {
        (self.by_rank.first().zip(self.by_rank.last()))
            .is_some_and(|((first, _), (last, _))| !first.is_absence_long && last.is_absence_long)
    }

    /// Replaces or withdraws the request of `requester`. A replacement keeps its age.
    pub(super) fn set_request(
        &mut self,
        now: Instant,
        requester: Requester,
        request: Option<CreditRequest>,
    ) {
        let waiting_since = self.remove_request(requester);
        let Some(request) = request else {
            return;
        };
        let account = self.accounts.entry(requester).or_insert_with(|| Account {
            request: None,
            granted_bytes: 0,
            granted_at: now,
            early_tokens: TokenBucket::new(EARLY_BYTES_PER_SECOND, EARLY_BURST_BYTES),
        });
        if waiting_since.is_none() && now >= account.granted_at + HISTORY_LIFETIME {
            account.granted_bytes = 0;
        }
        let size = account.granted_bytes + u64::from(request.total_bytes.max(request.byte_count));
        let class = match account.early_tokens.has_tokens(now) {
            true => request.class,
            false => request.class.max(DemandClass::Backlog),
        };
        let is_absence_short =
            request.is_absence_short && account.granted_bytes < MAX_SHORT_ABSENCE_BYTES;
        let is_short = is_absence_short || size <= MAX_SHORT_BYTES;
        let rank = Rank {
            class: match class {
                DemandClass::Backlog if is_short => DemandClass::Newest,
                _ => class,
            },
            is_absence_long: !is_absence_short,
            size,
        };
        let request = CreditRequest {
            class,
            is_absence_short,
            ..request
        };
        let since = waiting_since.unwrap_or(now);
        account.request = Some((request, rank, since));
        self.by_rank.insert((rank, requester));
        self.by_age.insert((since, requester));
    }

    pub(super) fn remove_requester(&mut self, requester: Requester) {
        self.remove_request(requester);
        self.accounts.remove(&requester);
    }

    /// Returns the request that gets the next grant.
    pub(super) fn peek_request(&self) -> Option<(Requester, CreditRequest)> {
        let requester = if (self.grant_count + 1).is_multiple_of(OLDEST_REQUEST_INTERVAL) {
            self.by_age.first()?.1
        } else {
            self.by_rank.first()?.1
        };
        Some((requester, self.accounts.get(&requester)?.request?.0))
    }

    /// Removes the next request, and charges its requester.
    pub(super) fn pop_request(&mut self, now: Instant) -> Option<(Requester, CreditRequest)> {
        let (requester, request) = self.peek_request()?;
        if let Some((_, rank, since)) = self.accounts[&requester].request {
            let (request_count, wait) = (self.by_rank.len(), now - since);
            tracing::trace!(
                ?requester,
                ?request,
                ?rank,
                ?wait,
                request_count,
                "granting credit"
            );
        }
        self.remove_request(requester);
        self.grant_count = (self.grant_count + 1) % OLDEST_REQUEST_INTERVAL;
        let account = self.accounts.get_mut(&requester)?;
        let byte_count = u64::from(request.get_charged_bytes());
        (account.granted_bytes, account.granted_at) = (account.granted_bytes + byte_count, now);
        if request.class < DemandClass::Backlog {
            account.early_tokens.consume_tokens(now, byte_count);
        }
        Some((requester, request))
    }

    /// Returns since when the request has waited.
    fn remove_request(&mut self, requester: Requester) -> Option<Instant> {
        let (_, rank, since) = self.accounts.get_mut(&requester)?.request.take()?;
        self.by_rank.remove(&(rank, requester));
        self.by_age.remove(&(since, requester));
        Some(since)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GRANT_BYTES: u32 = 16 * 1024;

    /// Returns the links of `grant_count` grants. Each link repeats its request after a grant, with a
    /// total that falls only if the link is honest.
    fn list_grants(links: &[(DemandClass, u32, bool)], grant_count: usize) -> Vec<usize> {
        let (mut queue, mut links) = (DemandQueue::default(), links.to_vec());
        let submit = |queue: &mut DemandQueue, step, index, (class, total_bytes, _)| {
            let request = CreditRequest {
                class,
                byte_count: GRANT_BYTES,
                total_bytes,
                is_absence_short: false,
            };
            let now = Instant::ZERO + Duration::from_millis(step as u64);
            let request = (total_bytes > 0).then_some(request);
            queue.set_request(now, Some(LinkId(index as u64)), request);
        };
        for (index, link) in links.iter().enumerate() {
            submit(&mut queue, 0, index, *link);
        }
        Vec::from_iter((1..=grant_count).map_while(|step| {
            let index = queue.pop_request(Instant::ZERO)?.0?.0 as usize;
            links[index].1 -= GRANT_BYTES * u32::from(links[index].2);
            submit(&mut queue, step, index, links[index]);
            Some(index)
        }))
    }

    #[test]
    fn grants_follow_the_class_and_then_the_smallest_demand() {
        use DemandClass::{Backlog, File, Urgent};
        let links = [(File, 1), (Backlog, 3), (Backlog, 2), (Urgent, 4)]
            .map(|(class, grant_count)| (class, grant_count * GRANT_BYTES, true));
        assert_eq!(list_grants(&links, 100), [3, 3, 3, 3, 2, 2, 1, 1, 1, 0]);
    }

    #[test]
    fn the_last_demand_in_the_order_does_not_starve() {
        let links = [DemandClass::File, DemandClass::Backlog].map(|class| (class, 1 << 30, true));
        let grants = list_grants(&links, 160);
        assert_eq!(grants.iter().filter(|index| **index == 0).count(), 10);
    }

    #[test]
    fn a_false_class_and_size_gain_no_more_than_an_honest_demand_gets() {
        let liar = (DemandClass::Urgent, 1, false);
        let grants = list_grants(&[liar, (DemandClass::Backlog, 16 * GRANT_BYTES, true)], 33);
        assert_eq!(grants.iter().filter(|index| **index == 1).count(), 16);
    }
}
