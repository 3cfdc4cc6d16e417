//! Received bytes that wait for the engine, served round-robin by link.

use std::collections::{HashMap, VecDeque};

use shardfeed_sync::LinkId;

/// One FIFO queue per link, so that a link's backlog delays another link by at most one item.
pub(super) struct FairQueue<T> {
    queues: HashMap<LinkId, VecDeque<T>>,
    /// The links with items: first those without priority, then those with it.
    turns: [VecDeque<LinkId>; 2],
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

    pub(super) fn push_item(&mut self, link: LinkId, item: T, has_priority: bool) {
        let queue = self.queues.entry(link).or_insert_with(|| {
            self.turns[usize::from(has_priority)].push_back(link);
            VecDeque::new()
        });
        queue.push_back(item);
    }

    pub(super) fn pop_item(&mut self, has_priority: bool) -> Option<T> {
        let turns = &mut self.turns[usize::from(has_priority)];
        let link = turns.pop_front()?;
        let queue = self.queues.get_mut(&link)?;
        let item = queue.pop_front();
        if queue.is_empty() {
            self.queues.remove(&link);
        } else {
            turns.push_back(link);
        }
        item
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn links_alternate_within_each_priority() {
        let mut queue = FairQueue::new();
        for item in [10, 11, 12, 20, 21, 30, 31] {
            queue.push_item(LinkId(item / 10), item, item >= 30);
        }
        assert_eq!(
            Vec::from_iter(std::iter::from_fn(|| queue.pop_item(true))),
            [30, 31]
        );
        assert_eq!(
            Vec::from_iter(std::iter::from_fn(|| queue.pop_item(false))),
            [10, 20, 11, 21, 12]
        );
        assert!(queue.is_empty());
    }
}
