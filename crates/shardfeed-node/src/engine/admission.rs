//! New links declare their channels one after another, so that thousands of them at once delay
//! neither acknowledgements nor the links that a relay already serves.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use shardfeed_core::Instant;
use shardfeed_sync::LinkId;

/// The router messages of a link count as its declarations for this time after the handshake.
pub(super) const OPENING_DURATION: Duration = Duration::from_secs(15);
/// With more bytes waiting for one link or for all, the link is admitted at once.
const MAX_LINK_BYTES: usize = 64 * 1024;
const MAX_TOTAL_BYTES: usize = 64 << 20;
/// What a waiting message occupies besides its bytes.
const MESSAGE_OVERHEAD_BYTES: usize = 64;

/// A device that returns from a sibling waits 1 s more for this many links that have queued input.
const WAITING_LINKS_PER_SECOND: u32 = 256;
/// The longest delay that a handshake can announce.
const MAX_RETURN_DELAY: Duration = Duration::from_secs(15);

/// Spreads the return of the devices that siblings serve, so that they do not all wait for admission.
#[derive(Default)]
pub(super) struct ReturnSchedule {
    /// When the dials so far have had their intervals.
    free_at: Instant,
}

impl ReturnSchedule {
    /// Counts a dial, and returns how long its device should stay with a sibling if it has one.
    pub(super) fn allocate_delay(
        &mut self,
        now: Instant,
        interval: Duration,
        waiting_link_count: usize,
    ) -> Duration {
        self.free_at = (self.free_at.max(now) + interval).min(now + MAX_RETURN_DELAY);
        let queue_delay = Duration::from_secs(waiting_link_count as u64) / WAITING_LINKS_PER_SECOND;
        self.free_at - now + queue_delay
    }
}

#[derive(Default)]
struct WaitingLink {
    messages: Vec<Vec<u8>>,
    byte_count: usize,
}

/// The router messages of the links that wait for admission.
#[derive(Default)]
pub(super) struct AdmissionQueue {
    links: BTreeMap<LinkId, WaitingLink>,
    /// It may name links that no longer wait.
    order: VecDeque<LinkId>,
    byte_count: usize,
}

impl AdmissionQueue {
    pub(super) fn count_links(&self) -> usize {
        self.links.len()
    }

    pub(super) fn contains(&self, link: LinkId) -> bool {
        self.links.contains_key(&link)
    }

    /// Queues `message`, and returns whether the link may go on waiting.
    pub(super) fn push_message(&mut self, link: LinkId, message: Vec<u8>) -> bool {
        let waiting = self.links.entry(link).or_insert_with(|| {
            self.order.push_back(link);
            WaitingLink::default()
        });
        let byte_count = message.len() + MESSAGE_OVERHEAD_BYTES;
        waiting.messages.push(message);
        waiting.byte_count += byte_count;
        self.byte_count += byte_count;
        waiting.byte_count <= MAX_LINK_BYTES && self.byte_count <= MAX_TOTAL_BYTES
    }

    /// Returns the next `link_count` links of the order, and their messages.
    pub(super) fn list_next_links(&self, link_count: usize) -> Vec<(LinkId, &[Vec<u8>])> {
        let links = self.order.iter().take(link_count);
        let waiting = links.filter_map(|link| Some((*link, &self.links.get(link)?.messages[..])));
        waiting.collect()
    }

    pub(super) fn pop_link(&mut self) -> Option<LinkId> {
        self.order.pop_front()
    }

    pub(super) fn take_messages(&mut self, link: LinkId) -> Vec<Vec<u8>> {
        let waiting = self.links.remove(&link).unwrap_or_default();
        self.byte_count -= waiting.byte_count;
        waiting.messages
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn links_are_admitted_whole_in_the_order_of_their_first_messages() {
        let mut queue = AdmissionQueue::default();
        for (link, byte) in [(7, 0), (3, 1), (7, 2)] {
            assert!(queue.push_message(LinkId(link), vec![byte]));
        }
        assert_eq!(queue.pop_link(), Some(LinkId(7)));
        assert_eq!(queue.take_messages(LinkId(7)), [[0], [2]]);
        assert!(!queue.push_message(LinkId(3), vec![0; MAX_LINK_BYTES]));
        assert_eq!(queue.take_messages(LinkId(3)).len(), 2);
        assert_eq!((queue.count_links(), queue.byte_count), (0, 0));
    }
}
