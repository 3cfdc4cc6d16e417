//! Verifying on the process's shared thread pool while the calling thread stores the results.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

/// A smaller chunk loses the gain of batch verification, and a larger one delays the first result.
const CHUNK_ITEM_COUNT: usize = 16;

/// A queue whose items come out verified, in the order in which they were pushed.
///
/// Each full chunk is offered to the pool. The calling thread verifies a chunk itself if no thread
/// has started it when its results are needed, so it never waits for a busy pool. The chunks do not
/// depend on the number of threads, so a simulation replays on any machine.
pub(super) struct VerificationQueue<Item, Output> {
    /// Returns one output per item.
    verify_items: fn(Vec<Item>) -> Vec<Output>,
    verified: std::vec::IntoIter<Output>,
    offered: VecDeque<Arc<Mutex<Chunk<Item, Output>>>>,
    unoffered: Vec<Item>,
    unoffered_weight: usize,
}

struct Chunk<Item, Output> {
    /// Empty once `outputs` is set.
    items: Vec<Item>,
    outputs: Vec<Output>,
}

impl<Item, Output> Chunk<Item, Output> {
    fn verify_once(&mut self, verify_items: fn(Vec<Item>) -> Vec<Output>) {
        if !self.items.is_empty() {
            self.outputs = verify_items(std::mem::take(&mut self.items));
        }
    }
}

impl<Item: Send + 'static, Output: Send + 'static> VerificationQueue<Item, Output> {
    pub(super) fn new(verify_items: fn(Vec<Item>) -> Vec<Output>) -> Self {
        Self {
            verify_items,
            verified: Default::default(),
            offered: VecDeque::new(),
            unoffered: Vec::new(),
            unoffered_weight: 0,
        }
    }

    pub(super) fn push_item(&mut self, item: Item) {
        self.push_weighted_item(item, 1);
    }

    /// Pushes an `item` that counts as `weight` items toward the size of its chunk.
    pub(super) fn push_weighted_item(&mut self, item: Item, weight: usize) {
        if self.unoffered_weight >= CHUNK_ITEM_COUNT {
            self.offer_chunk();
        }
        self.unoffered.push(item);
        self.unoffered_weight += weight;
    }

    fn take_unoffered(&mut self) -> Vec<Item> {
        self.unoffered_weight = 0;
        std::mem::take(&mut self.unoffered)
    }

    fn offer_chunk(&mut self) {
        let chunk = Arc::new(Mutex::new(Chunk {
            items: self.take_unoffered(),
            outputs: Vec::new(),
        }));
        // A caller on the pool would only queue the job behind its own.
        if rayon::current_thread_index().is_none() && rayon::current_num_threads() > 1 {
            // Dropping the queue cancels the job.
            let (chunk, verify_items) = (Arc::downgrade(&chunk), self.verify_items);
            let verify_chunk = move || {
                if let Some(chunk) = chunk.upgrade()
                    && let Ok(mut chunk) = chunk.try_lock()
                {
                    chunk.verify_once(verify_items);
                }
            };
            // A panic reaches the caller through the poisoned lock; the pool would abort on it.
            rayon::spawn_fifo(move || drop(std::panic::catch_unwind(verify_chunk)));
        }
        self.offered.push_back(chunk);
    }
}

impl<Item: Send + 'static, Output: Send + 'static> Iterator for VerificationQueue<Item, Output> {
    type Item = Output;

    fn next(&mut self) -> Option<Output> {
        if self.verified.len() > 0 {
            return self.verified.next();
        }
        if !self.offered.is_empty() && !self.unoffered.is_empty() {
            self.offer_chunk();
        }
        let outputs = match self.offered.pop_front() {
            Some(chunk) => {
                let mut chunk = chunk.lock().expect("verification panicked on the pool");
                chunk.verify_once(self.verify_items);
                std::mem::take(&mut chunk.outputs)
            }
            None => (self.verify_items)(self.take_unoffered()),
        };
        self.verified = outputs.into_iter();
        self.verified.next()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn double_items(items: Vec<usize>) -> Vec<usize> {
        items.into_iter().map(|item| 2 * item).collect()
    }

    fn check_order(item_count: usize) {
        let mut queue = VerificationQueue::new(double_items);
        (0..item_count).for_each(|item| queue.push_weighted_item(item, 1 + item / 4));
        let expected = double_items((0..item_count).collect());
        assert_eq!(queue.collect::<Vec<_>>(), expected);
    }

    #[test]
    fn outputs_keep_the_order_of_their_items() {
        (0..5 * CHUNK_ITEM_COUNT).for_each(check_order);
    }

    #[test]
    fn queue_completes_while_every_pool_thread_is_a_caller() {
        rayon::broadcast(|_| check_order(10 * CHUNK_ITEM_COUNT));
    }
}
