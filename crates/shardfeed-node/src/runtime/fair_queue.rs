//! Received bytes that wait for the engine, served round-robin by link.

use std::collections::{HashMap, VecDeque};

use shardfeed_sync::LinkId;

/// One FIFO queue per link, so that a link's backlog delays another link by at most one item.
pub(super) struct FairQueue<T> {
    queues: HashMap<LinkId, VecDeque<T>>,
    turns: VecDeque<LinkId>,
    item_count: usize,
}

impl<T> FairQueue<T> {
    pub(super) fn new() -> Self {
        Self {
            queues: HashMap::new(),
            turns: VecDeque::new(),
            item_count: 0,
        }
    }

    pub(super) fn get_item_count(&self) -> usize {
        self.item_count
    }

    pub(super) fn push_item(&mut self, link: LinkId, item: T) {
        let queue = self.queues.entry(link).or_insert_with(|| {
            self.turns.push_back(link);
            VecDeque::new()
        });
        queue.push_back(item);
        self.item_count += 1;
    }

    pub(super) fn pop_item(&mut self) -> Option<T> {
        let link = self.turns.pop_front()?;
        let queue = self.queues.get_mut(&link)?;
        let item = queue.pop_front();
        if queue.is_empty() {
            self.queues.remove(&link);
        } else {
            self.turns.push_back(link);
        }
        self.item_count -= 1;
        item
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn links_alternate_and_keep_their_own_order() {
        let mut queue = FairQueue::new();
        for item in [10, 11, 12, 20, 21] {
            queue.push_item(LinkId(item / 10), item);
        }
        assert_eq!(
            Vec::from_iter(std::iter::from_fn(|| queue.pop_item())),
            [10, 20, 11, 21, 12]
        );
        assert_eq!(queue.get_item_count(), 0);
    }
}
