//! The advertised topics of one session, and the order in which it pulls them.

use shardfeed_core::Topic;

use crate::Scheduler;
use crate::session::frame::{Target, TopicState};
use crate::session::part::PullPart;
use crate::session::table::SlotId;
use crate::session::target_map::TargetMap;

/// A relay pulls this many adjacent topics of its store together. In random order, each commit would
/// write about five pages per topic.
pub(in crate::session) const STORAGE_BLOCK_TOPICS: u64 = 128;
/// One turn covers a block's usual backlog.
const QUANTUM_BYTES: u32 = 128 * 1024;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::session) enum PullClass {
    /// What a live entry or an invitation waits for. It needs no room in the window.
    Interactive,
    /// A device's own topics and its groups, and at a relay the topics that its devices follow.
    Preferred,
    Backlog,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Phase {
    /// Waits for its turn in this session.
    Queued,
    /// Waits for another session's lock, or for the recent logs of other topics.
    Blocked,
    /// Waits for the answer to a fetch lease.
    AwaitingFetchLease,
    Active,
}

/// A topic in which the peer may hold something that this node lacks. An empty relay has a million.
pub(super) struct PendingPull {
    /// The peer's latest advertisement.
    pub(super) remote: TopicState,
    /// Whether the peer is known to hold something new, whatever the weights say.
    pub(super) is_remote_ahead: bool,
    /// Whether a fetch lease must be released.
    pub(super) has_fetch_lease: bool,
    /// What the fetch lease limits the pull to.
    pub(super) part: Option<PullPart>,
    pub(super) class: PullClass,
    pub(super) phase: Phase,
}

/// A [`Target`] in less than half the space.
enum QueuedTarget {
    Slot(SlotId),
    Topic(Box<Topic>),
}

pub(super) struct PullQueue {
    pulls: TargetMap<PendingPull>,
    /// By class and storage block. It may name pulls that have since left their class or the queued phase.
    turns: Scheduler<PullClass, u32, QueuedTarget>,
}

impl Default for PullQueue {
    fn default() -> Self {
        let weights = [
            (PullClass::Interactive, 16),
            (PullClass::Preferred, 16),
            (PullClass::Backlog, 1),
        ];
        Self {
            pulls: TargetMap::default(),
            turns: Scheduler::new(QUANTUM_BYTES, weights),
        }
    }
}

impl PullQueue {
    pub(super) fn count_items(&self) -> usize {
        let classes = [
            PullClass::Interactive,
            PullClass::Preferred,
            PullClass::Backlog,
        ];
        let turn_count = classes
            .iter()
            .map(|class| self.turns.count_items(*class))
            .sum();
        self.pulls.len().max(turn_count)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.pulls.is_empty()
    }

    pub(super) fn list_targets(&self) -> Vec<Target> {
        self.pulls.iter().map(|(target, _)| target).collect()
    }

    pub(super) fn get_pull(&self, target: Target) -> Option<&PendingPull> {
        self.pulls.get(target)
    }

    pub(super) fn get_pull_mut(&mut self, target: Target) -> Option<&mut PendingPull> {
        self.pulls.get_mut(target)
    }

    pub(super) fn insert_pull(&mut self, target: Target, remote: TopicState, class: PullClass) {
        let pull = PendingPull {
            remote,
            is_remote_ahead: false,
            has_fetch_lease: false,
            part: None,
            class,
            phase: Phase::Blocked,
        };
        self.pulls.insert(target, pull);
    }

    pub(super) fn remove_pull(&mut self, target: Target) -> Option<PendingPull> {
        self.pulls.remove(target)
    }

    /// Puts a pull at the end of its class and `block`.
    pub(super) fn queue_pull(&mut self, target: Target, block: u32, byte_count: usize) {
        if let Some(pull) = self.pulls.get_mut(target) {
            pull.phase = Phase::Queued;
            let item = match target {
                Target::Slot(slot) => QueuedTarget::Slot(slot),
                Target::Topic(topic) => QueuedTarget::Topic(Box::new(topic)),
            };
            self.turns.push(pull.class, block, byte_count, item);
        }
    }

    /// Returns the next queued pull of the classes that `is_eligible` accepts. Its phase must then change.
    pub(super) fn pop_target(&mut self, is_eligible: impl Fn(PullClass) -> bool) -> Option<Target> {
        loop {
            let (class, _, item) = self.turns.pop_where(&is_eligible)?;
            let target = match item {
                QueuedTarget::Slot(slot) => Target::Slot(slot),
                QueuedTarget::Topic(topic) => Target::Topic(*topic),
            };
            if self
                .pulls
                .get(target)
                .is_some_and(|pull| (pull.phase, pull.class) == (Phase::Queued, class))
            {
                return Some(target);
            }
        }
    }
}
