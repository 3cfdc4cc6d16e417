//! Weighted deficit round-robin, by class and then by peer, charged in bytes.
//!
//! The invariant: while a class has items, it gets at least its weight's share of the bytes, and
//! while a peer has items in a class, it gets at least an equal share of that class. The error is at
//! most one quantum and one charge per competitor. No class has strict priority, and an unused share
//! goes to the others.

use std::collections::VecDeque;
use std::hash::Hash;

use hashlink::LinkedHashMap;

/// An idle class frees its table of peers if that has room for more than this.
const RETAINED_PEER_CAPACITY: usize = 16;

/// One FIFO queue of items `T` for each class `C` and peer `P`.
///
/// An item whose size is known passes it to [`push`](Self::push). For work that is produced on
/// demand, [`activate`](Self::activate) the peer, [`pop`](Self::pop) it, produce the work,
/// [`charge`](Self::charge) its size, and activate the peer again if it has more.
///
/// Operations take constant time, amortized over each quantum charged. The order depends only on the
/// sequence of calls.
pub struct Scheduler<C, P, T = ()> {
    quantum_bytes: i64,
    classes: Vec<ClassQueue<C, P, T>>,
    /// The index in `classes` of the class that is being served.
    class_index: usize,
    /// The sum over `classes`. A relay polls thousands of empty schedulers, which then read no other memory.
    item_count: usize,
    /// Whether no class has had a peer since all were cleared.
    is_cleared: bool,
}

struct ClassQueue<C, P, T> {
    class: C,
    quantum_bytes: i64,
    deficit_bytes: i64,
    item_count: usize,
    /// In order of service. A peer without items stays until its debt is paid.
    peers: LinkedHashMap<P, PeerQueue<T>>,
}

struct PeerQueue<T> {
    deficit_bytes: i64,
    items: VecDeque<(usize, T)>,
}

impl<C: Copy + Eq, P: Copy + Eq + Hash, T> Scheduler<C, P, T> {
    /// Creates a scheduler for the classes in `weights`. In each round a peer gets `quantum_bytes`, and a
    /// class gets `quantum_bytes` times its weight. Values of 0 count as 1.
    ///
    /// Every other method panics if it is passed a class that is not in `weights`.
    pub fn new(quantum_bytes: u32, weights: impl IntoIterator<Item = (C, u16)>) -> Self {
        let quantum_bytes = i64::from(quantum_bytes.max(1));
        let create_class = |(class, weight): (C, u16)| ClassQueue {
            class,
            quantum_bytes: quantum_bytes * i64::from(weight.max(1)),
            deficit_bytes: 0,
            item_count: 0,
            peers: LinkedHashMap::new(),
        };
        Self {
            quantum_bytes,
            classes: weights.into_iter().map(create_class).collect(),
            class_index: 0,
            item_count: 0,
            is_cleared: true,
        }
    }

    /// Appends `item` to the queue of `peer` in `class`. Popping it charges `byte_count`, and at least 1.
    pub fn push(&mut self, class: C, peer: P, byte_count: usize, item: T) {
        let (quantum_bytes, index) = (self.quantum_bytes, self.find_class(class));
        let queue = &mut self.classes[index];
        queue.item_count += 1;
        (self.item_count, self.is_cleared) = (self.item_count + 1, false);
        let items = &mut queue.ensure_peer(peer, quantum_bytes).items;
        items.push_back((byte_count, item));
    }

    /// Removes the next item.
    pub fn pop(&mut self) -> Option<(C, P, T)> {
        self.pop_where(|_| true)
    }

    /// Removes the next item of the classes that `is_eligible` accepts. The others save up no credit.
    pub fn pop_where(&mut self, is_eligible: impl Fn(C) -> bool) -> Option<(C, P, T)> {
        let is_ready =
            |queue: &ClassQueue<C, P, T>| queue.item_count > 0 && is_eligible(queue.class);
        if self.is_cleared {
            return None;
        }
        if !self.classes.iter().any(is_ready) {
            self.is_cleared = self.is_empty();
            self.classes.iter_mut().for_each(ClassQueue::clear_if_idle);
            return None;
        }
        loop {
            let queue = &mut self.classes[self.class_index];
            if queue.deficit_bytes > 0 && is_ready(queue) {
                self.item_count -= 1;
                return queue.pop_item(self.quantum_bytes);
            }
            queue.clear_if_idle();
            queue.deficit_bytes = queue.deficit_bytes.min(0) + queue.quantum_bytes;
            self.class_index = (self.class_index + 1) % self.classes.len();
        }
    }

    /// Charges `peer` and `class` for `byte_count` bytes, at any time after the work was popped.
    pub fn charge(&mut self, class: C, peer: P, byte_count: usize) {
        let (quantum_bytes, index) = (self.quantum_bytes, self.find_class(class));
        let queue = &mut self.classes[index];
        self.is_cleared = false;
        queue.deficit_bytes -= byte_count as i64;
        queue.ensure_peer(peer, quantum_bytes).deficit_bytes -= byte_count as i64;
    }

    /// Drops the items and the debt of `peer` in every class.
    pub fn remove_peer(&mut self, peer: P) {
        for queue in &mut self.classes {
            let removed = queue.peers.remove(&peer);
            let removed_count = removed.map_or(0, |removed| removed.items.len());
            queue.item_count -= removed_count;
            self.item_count -= removed_count;
        }
    }

    /// Whether `peer` has an item in `class`.
    pub fn contains(&self, class: C, peer: P) -> bool {
        !self.is_empty()
            && (self.classes[self.find_class(class)].peers.get(&peer))
                .is_some_and(|queue| !queue.items.is_empty())
    }

    /// Returns the number of items in `class`.
    pub fn count_items(&self, class: C) -> usize {
        self.classes[self.find_class(class)].item_count
    }

    /// Returns an upper bound on the number of peers with items in `class`.
    pub fn count_peers(&self, class: C) -> usize {
        let queue = &self.classes[self.find_class(class)];
        queue.peers.len().min(queue.item_count)
    }

    /// Whether no class has an item.
    pub fn is_empty(&self) -> bool {
        self.item_count == 0
    }

    fn find_class(&self, class: C) -> usize {
        self.classes
            .iter()
            .position(|queue| queue.class == class)
            .expect("class was passed to Scheduler::new")
    }
}

impl<C: Copy + Eq, P: Copy + Eq + Hash> Scheduler<C, P> {
    /// Queues `peer` in `class` unless it is queued there.
    pub fn activate(&mut self, class: C, peer: P) {
        if !self.contains(class, peer) {
            self.push(class, peer, 0, ());
        }
    }
}

impl<C: Copy, P: Copy + Eq + Hash, T> ClassQueue<C, P, T> {
    fn ensure_peer(&mut self, peer: P, quantum_bytes: i64) -> &mut PeerQueue<T> {
        // `Entry::or_insert_with` would move an existing peer to the back.
        match self.peers.entry(peer) {
            hashlink::linked_hash_map::Entry::Occupied(entry) => entry.into_mut(),
            hashlink::linked_hash_map::Entry::Vacant(entry) => entry.insert(PeerQueue {
                deficit_bytes: quantum_bytes,
                items: VecDeque::new(),
            }),
        }
    }

    fn pop_item(&mut self, quantum_bytes: i64) -> Option<(C, P, T)> {
        loop {
            let (&peer, queue) = self.peers.iter_mut().next()?;
            if queue.deficit_bytes <= 0 {
                queue.deficit_bytes += quantum_bytes;
                self.peers.to_back(&peer);
            } else if let Some((byte_count, item)) = queue.items.pop_front() {
                queue.deficit_bytes -= byte_count.max(1) as i64;
                self.deficit_bytes -= byte_count.max(1) as i64;
                self.item_count -= 1;
                return Some((self.class, peer, item));
            } else {
                self.peers.pop_front();
            }
        }
    }

    /// Debts matter only while another peer waits.
    fn clear_if_idle(&mut self) {
        if self.item_count == 0 && self.peers.capacity() > RETAINED_PEER_CAPACITY {
            self.peers = LinkedHashMap::new();
        } else if self.item_count == 0 && !self.peers.is_empty() {
            self.peers.clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    const QUANTUM_BYTES: usize = 1000;
    const MAX_ITEM_BYTES: usize = 8000;
    const WEIGHTS: [(usize, u16); 3] = [(0, 8), (1, 3), (2, 1)];

    #[test]
    fn peers_alternate_and_each_keeps_its_order() {
        let mut scheduler = Scheduler::new(2, [((), 1)]);
        for item in [10, 11, 12, 20, 21, 22, 30] {
            scheduler.push((), item / 10, 1, item);
        }
        scheduler.remove_peer(3);
        let order = Vec::from_iter(std::iter::from_fn(|| Some(scheduler.pop()?.2)));
        assert_eq!(order, [10, 11, 20, 21, 12, 22]);
        assert!(scheduler.is_empty());
    }

    #[test]
    fn an_ineligible_class_saves_up_no_credit() {
        let mut scheduler = Scheduler::new(1, [('a', 1), ('b', 1)]);
        for _ in 0..100 {
            scheduler.push('a', (), 1, ());
            scheduler.push('b', (), 1, ());
        }
        for _ in 0..50 {
            assert_eq!(
                scheduler.pop_where(|class| class == 'a'),
                Some(('a', (), ()))
            );
        }
        let order = String::from_iter((0..6).map(|_| scheduler.pop().unwrap().0));
        assert_eq!(order, "bababa");
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

        /// The honest peer always has work. The others flood, pause to shed their debt, and choose sizes.
        #[test]
        fn an_honest_peer_gets_its_share_whatever_the_others_do(
            honest_class in 0..WEIGHTS.len(),
            honest_item_bytes in 1..MAX_ITEM_BYTES,
            arrivals in prop::collection::vec((0..WEIGHTS.len(), 1..5_usize, 0..MAX_ITEM_BYTES, 0..4_usize), 3000),
        ) {
            let mut scheduler = Scheduler::new(QUANTUM_BYTES as u32, WEIGHTS);
            let mut served_bytes = BTreeMap::<(usize, usize), usize>::new();
            scheduler.push(honest_class, 0, 0, honest_item_bytes);
            for (class, peer, byte_count, item_count) in arrivals {
                for _ in 0..item_count {
                    scheduler.push(class, peer, 0, byte_count);
                }
                let (class, peer, byte_count) = scheduler.pop().unwrap();
                scheduler.charge(class, peer, byte_count);
                *served_bytes.entry((class, peer)).or_default() += byte_count + 1;
                if peer == 0 {
                    scheduler.push(honest_class, 0, 0, honest_item_bytes);
                }
                let error_bytes = 2 * (QUANTUM_BYTES + MAX_ITEM_BYTES);
                let honest_bytes = served_bytes.get(&(honest_class, 0)).copied().unwrap_or(0);
                let mut weighted_bytes = [0; WEIGHTS.len()];
                for (&(class, _), &byte_count) in &served_bytes {
                    weighted_bytes[class] += byte_count / usize::from(WEIGHTS[class].1);
                    prop_assert!(class != honest_class || byte_count <= honest_bytes + error_bytes);
                }
                let limit = weighted_bytes[honest_class] + error_bytes;
                prop_assert!(weighted_bytes.iter().all(|byte_count| *byte_count <= limit));
            }
        }
    }
}
