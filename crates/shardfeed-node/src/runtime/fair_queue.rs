//! Received bytes that wait for the engine, served round-robin by link.

use std::collections::{HashMap, VecDeque};

use shardfeed_sync::LinkId;

/// One FIFO queue per link, so that a link's backlog delays another link by at most one item.
pub(super) struct FairQueue<T> {
    queues: HashMap<LinkId, VecDeque<T>>,
    /// The links with items, and whether each is served to its end before the others.
    turns: VecDeque<(LinkId, bool)>,
}

impl<T> FairQueue<T> {
    pub(super) fn new() -> Self {
        Self {
            queues: HashMap::new(),
            turns: VecDeque::new(),
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.turns.is_empty()
    }

    pub(super) fn push_item(&mut self, link: LinkId, item: T, has_priority: bool) {
        let queue = self.queues.entry(link).or_insert_with(|| {
            if has_priority {
                self.turns.push_front((link, true));
            } else {
                self.turns.push_back((link, false));
            }
            VecDeque::new()
        });
        queue.push_back(item);
    }

    pub(super) fn pop_item(&mut self) -> Option<T> {
        let (link, has_priority) = self.turns.pop_front()?;
        let queue = self.queues.get_mut(&link)?;
        let item = queue.pop_front();
        if queue.is_empty() {
            self.queues.remove(&link);
        } else if has_priority {
            self.turns.push_front((link, true));
        } else {
            self.turns.push_back((link, false));
        }

        item
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn links_alternate_after_those_with_priority() {
        let mut queue = FairQueue::new();
        for item in [10, 11, 12, 20, 21, 30, 31] {
            queue.push_item(LinkId(item / 10), item, item >= 30);
        }
        assert_eq!(
            Vec::from_iter(std::iter::from_fn(|| queue.pop_item())),
            [30, 31, 10, 20, 11, 21, 12]
        );
        assert!(queue.is_empty());
    }
}
