//! Input that waits for the engine, served round-robin by link.

use std::collections::{HashMap, VecDeque};
use std::time::{Duration, Instant};

use shardfeed_sync::LinkId;

/// A link's turn ends with the item that reaches this size.
const TURN_BYTES: usize = 4096;

/// One FIFO queue per link, so that a link's backlog delays another link by at most one turn. Turns
/// are measured in bytes: a link's small reads do not each wait for a round over all links.
pub(super) struct FairQueue<T> {
    queues: HashMap<LinkId, LinkQueue<T>>,
    /// The links with items: first those without priority, then those with it.
    turns: [VecDeque<LinkId>; 2],
}

struct LinkQueue<T> {
    items: VecDeque<(usize, T)>,
    /// The bytes served in the current turn.
    served_bytes: usize,
}

impl<T> FairQueue<T> {
    pub(super) fn new() -> Self {
        Self {
            queues: HashMap::new(),
            turns: Default::default(),
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    pub(super) fn push_item(
        &mut self,
        link: LinkId,
        byte_count: usize,
        item: T,
        has_priority: bool,
    ) {
        let queue = self.queues.entry(link).or_insert_with(|| {
            self.turns[usize::from(has_priority)].push_back(link);
            LinkQueue {
                items: VecDeque::new(),
                served_bytes: 0,
            }
        });
        queue.items.push_back((byte_count, item));
    }

    pub(super) fn has_items(&self, link: LinkId) -> bool {
        self.queues.contains_key(&link)
    }

    /// Passes items to `handle_item` for about `max_duration`, or until it returns false. Links with
    /// priority come first, but the others get half as much time again, so that they do not time out.
    pub(super) fn serve_items(
        &mut self,
        max_duration: Duration,
        mut handle_item: impl FnMut(LinkId, T) -> bool,
    ) {
        let mut serve_class = |has_priority, max_duration| {
            let started_at = Instant::now();
            while let Some((link, item)) = self.pop_item(has_priority)
                && handle_item(link, item)
                && started_at.elapsed() < max_duration
            {}
            started_at.elapsed()
        };
        let priority_duration = serve_class(true, max_duration);
        serve_class(
            false,
            max_duration
                .saturating_sub(priority_duration)
                .max(priority_duration / 2),
        );
    }

    fn pop_item(&mut self, has_priority: bool) -> Option<(LinkId, T)> {
        let turns = &mut self.turns[usize::from(has_priority)];
        let link = *turns.front()?;
        let queue = self.queues.get_mut(&link)?;
        let (byte_count, item) = queue.items.pop_front()?;
        queue.served_bytes += byte_count;
        if queue.items.is_empty() {
            self.queues.remove(&link);
            turns.pop_front();
        } else if queue.served_bytes >= TURN_BYTES {
            queue.served_bytes = 0;
            turns.rotate_left(1);
        }
        Some((link, item))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn links_alternate_within_each_priority() {
        let mut queue = FairQueue::new();
        for item in [10, 11, 12, 20, 21, 30, 31] {
            queue.push_item(LinkId(item / 10), TURN_BYTES, item, item >= 30);
        }
        assert_eq!(
            Vec::from_iter(std::iter::from_fn(|| Some(queue.pop_item(true)?.1))),
            [30, 31]
        );
        assert_eq!(
            Vec::from_iter(std::iter::from_fn(|| Some(queue.pop_item(false)?.1))),
            [10, 20, 11, 21, 12]
        );
        assert!(queue.is_empty());
    }

    #[test]
    fn small_items_share_a_turn() {
        let mut queue = FairQueue::new();
        for item in [10, 11, 12, 20, 21, 22] {
            queue.push_item(LinkId(item / 10), TURN_BYTES / 2, item, false);
        }
        assert_eq!(
            Vec::from_iter(std::iter::from_fn(|| Some(queue.pop_item(false)?.1))),
            [10, 11, 20, 21, 12, 22]
        );
    }
}
