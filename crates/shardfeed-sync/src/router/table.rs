//! All channels of a node, by id and by name, and when each is next evaluated.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Index;
use std::time::Duration;

use hashlink::LinkedHashMap;
use shardfeed_core::{Instant, Selection, Subscription, Topic};

use super::ChannelId;
use super::channel::{Channel, Pairing};
use super::fill_budget::{FillBudget, OpenFills};
use super::keys::{ChannelKey, ChannelName, Tag};
use super::local::LocalSubscription;
use crate::LinkId;

/// An evaluation visits every port, so the changes of a large channel share one.
const EVALUATION_INTERVAL_PER_PORT: Duration = Duration::from_micros(500);
/// The evaluations of all large channels together visit a port no more often than this, so that the
/// work does not grow with the number of devices.
const MIN_VISIT_INTERVAL: Duration = Duration::from_micros(3);
/// A channel with fewer ports is not large.
const MIN_PACED_PORT_COUNT: u32 = 16;

pub(super) struct ChannelEntry {
    pub(super) name: ChannelName,
    pub(super) state: Channel,
    pub(super) local: Option<Box<LocalSubscription>>,
    /// The number of aliases that children hold for this channel.
    pub(super) alias_count: u32,
    /// The selections solicited from each child, or by the parent (`None`).
    pub(super) solicitations: BTreeSet<(Option<LinkId>, Selection)>,
    evaluated_at: Instant,
    evaluation_at: Option<Instant>,
    /// Whether `evaluation_at` is a turn among the large channels, and cannot be brought forward.
    has_turn: bool,
    held_bytes: usize,
    open_fills: OpenFills,
}

impl ChannelEntry {
    fn get_earliest_evaluation(&self) -> Instant {
        let other_count = self.state.count_ports().saturating_sub(1) as u32;
        self.evaluated_at + EVALUATION_INTERVAL_PER_PORT * other_count
    }

    pub(super) fn get_key(&self) -> Option<&ChannelKey> {
        self.local.as_ref().map(|local| &local.key)
    }
}

#[derive(Default)]
pub(super) struct ChannelTable {
    /// In the order of insertion, which is that of the ids.
    entries: LinkedHashMap<ChannelId, ChannelEntry>,
    private_ids: HashMap<Tag, ChannelId>,
    public_ids: BTreeMap<Subscription, ChannelId>,
    last_id: u64,
    evaluations: BTreeSet<(Instant, ChannelId)>,
    /// The next free turn of a large channel.
    next_turn_at: Instant,
    /// The channels that hold sealed data, by its size.
    holders: BTreeSet<(usize, ChannelId)>,
    pub(super) fill_budget: FillBudget,
}

impl Index<ChannelId> for ChannelTable {
    type Output = ChannelEntry;

    fn index(&self, id: ChannelId) -> &ChannelEntry {
        &self.entries[&id]
    }
}

impl ChannelTable {
    pub(super) fn count_channels(&self) -> usize {
        self.entries.len()
    }

    pub(super) fn count_held_bytes(&self) -> usize {
        self.fill_budget.held_bytes
    }

    pub(super) fn get(&self, id: ChannelId) -> Option<&ChannelEntry> {
        self.entries.get(&id)
    }

    pub(super) fn get_mut(&mut self, id: ChannelId) -> Option<&mut ChannelEntry> {
        self.entries.get_mut(&id)
    }

    pub(super) fn get_with_budget(
        &mut self,
        id: ChannelId,
    ) -> Option<(&mut ChannelEntry, &mut FillBudget)> {
        Some((self.entries.get_mut(&id)?, &mut self.fill_budget))
    }

    /// Returns the key of a local subscription.
    pub(super) fn get_key(&self, id: ChannelId) -> Option<&ChannelKey> {
        self.get(id)?.get_key()
    }

    pub(super) fn find_id(&self, name: &ChannelName) -> Option<ChannelId> {
        match name {
            ChannelName::Private(tag) => self.private_ids.get(tag).copied(),
            ChannelName::Public(subscription) => self.public_ids.get(subscription).copied(),
        }
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (ChannelId, &ChannelEntry)> {
        self.entries.iter().map(|(id, entry)| (*id, entry))
    }

    /// Iterates over the channels of the public `topic`.
    pub(super) fn iter_topic(
        &self,
        topic: Topic,
    ) -> impl Iterator<Item = (ChannelId, &Subscription)> {
        // `Selection::Complete` sorts first.
        (self.public_ids.range(Subscription::from(topic)..))
            .map(|(subscription, id)| (*id, subscription))
            .take_while(move |(_, subscription)| subscription.topic == topic)
    }

    pub(super) fn intern_channel(&mut self, name: ChannelName) -> (ChannelId, &mut ChannelEntry) {
        let id = self
            .find_id(&name)
            .unwrap_or_else(|| self.add_channel(name));
        (id, &mut self.entries[&id])
    }

    fn add_channel(&mut self, name: ChannelName) -> ChannelId {
        self.last_id += 1;
        let id = ChannelId(self.last_id);
        tracing::trace!(channel = id.0, ?name, "adding a channel");
        match &name {
            ChannelName::Private(tag) => self.private_ids.insert(*tag, id),
            ChannelName::Public(subscription) => {
                self.public_ids.insert((**subscription).clone(), id)
            }
        };
        let entry = ChannelEntry {
            name,
            state: Channel::default(),
            local: None,
            alias_count: 0,
            solicitations: BTreeSet::new(),
            evaluated_at: Instant::ZERO,
            evaluation_at: None,
            has_turn: false,
            held_bytes: 0,
            open_fills: OpenFills::default(),
        };
        self.entries.insert(id, entry);
        id
    }

    pub(super) fn remove_channel(&mut self, id: ChannelId) {
        if let Some(entry) = self.entries.remove(&id) {
            match &entry.name {
                ChannelName::Private(tag) => self.private_ids.remove(tag),
                ChannelName::Public(subscription) => self.public_ids.remove(subscription),
            };
            self.holders.remove(&(entry.held_bytes, id));
            self.fill_budget.held_bytes -= entry.held_bytes;
            (self.fill_budget).replace_open_fills(entry.open_fills, OpenFills::default());
            if let Some(deadline) = entry.evaluation_at {
                self.evaluations.remove(&(deadline, id));
            }
        }
    }

    /// Makes the channels that `has_moved` accepts start afresh with a new parent, and returns them.
    pub(super) fn reset_parent(
        &mut self,
        now: Instant,
        has_moved: impl Fn(&ChannelName) -> bool,
    ) -> Vec<ChannelId> {
        let entries = (self.entries.iter_mut()).filter(|(_, entry)| has_moved(&entry.name));
        let ids = Vec::from_iter(entries.map(|(id, entry)| {
            entry.state.reset_parent();
            *id
        }));
        for id in &ids {
            if self[*id].held_bytes + self[*id].open_fills.total_count > 0 {
                self.request_evaluation(now, *id);
            }
        }
        ids
    }

    pub(super) fn end_circuit(
        &mut self,
        now: Instant,
        id: ChannelId,
        pairing: Pairing,
        is_finished: bool,
    ) {
        if let Some(entry) = self.get_mut(id) {
            entry.state.end_circuit(now, pairing, is_finished);
            self.request_evaluation(now, id);
        }
    }

    /// Evaluates a channel that has changed as soon as its size allows.
    pub(super) fn request_evaluation(&mut self, now: Instant, id: ChannelId) {
        if let Some(entry) = self.get(id) {
            self.schedule_evaluation(id, entry.get_earliest_evaluation().max(now));
        }
    }

    /// Evaluates every channel that waits for a timeout, because the congestion has ended at `now`.
    pub(super) fn advance_evaluations(&mut self, now: Instant) {
        self.fill_budget.congested_at = now;
        for (_, id) in self.evaluations.clone() {
            self.request_evaluation(now, id);
        }
    }

    /// Evaluates a channel at `deadline` at the latest.
    pub(super) fn schedule_evaluation(&mut self, id: ChannelId, deadline: Instant) {
        if let Some(entry) = self.entries.get_mut(&id)
            && !entry.has_turn
            && entry
                .evaluation_at
                .is_none_or(|scheduled| deadline < scheduled)
        {
            if let Some(scheduled) = entry.evaluation_at.replace(deadline) {
                self.evaluations.remove(&(scheduled, id));
            }
            self.evaluations.insert((deadline, id));
        }
    }

    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        self.evaluations.first().map(|(deadline, _)| *deadline)
    }

    /// Returns a channel that must be evaluated now.
    pub(super) fn poll_due_channel(&mut self, now: Instant) -> Option<ChannelId> {
        loop {
            self.poll_timeout().filter(|deadline| *deadline <= now)?;
            let (_, id) = self.evaluations.pop_first()?;
            let entry = self.entries.get_mut(&id)?;
            let port_count = entry.state.count_ports() as u32;
            if !std::mem::take(&mut entry.has_turn) && port_count >= MIN_PACED_PORT_COUNT {
                let turn_at = self.next_turn_at.max(now);
                self.next_turn_at = turn_at + MIN_VISIT_INTERVAL * port_count;
                let deadline = turn_at.max(entry.get_earliest_evaluation());
                if deadline > now {
                    (entry.has_turn, entry.evaluation_at) = (true, Some(deadline));
                    self.evaluations.insert((deadline, id));
                    continue;
                }
            }
            (entry.evaluated_at, entry.evaluation_at) = (now, None);
            return Some(id);
        }
    }

    /// Recounts a channel's sealed data and open fills. Above `max_bytes` in all, the channels with the most lose theirs.
    /// Returns those that need the parent's updates again.
    pub(super) fn update_held_bytes(
        &mut self,
        now: Instant,
        id: ChannelId,
        max_bytes: usize,
    ) -> Vec<ChannelId> {
        let mut incomplete_ids = Vec::new();
        let Some(entry) = self.entries.get_mut(&id) else {
            return incomplete_ids;
        };
        let previous = std::mem::replace(&mut entry.open_fills, entry.state.count_open_fills());
        (self.fill_budget).replace_open_fills(previous, entry.open_fills);
        let byte_count = entry.state.count_held_bytes();
        let previous = std::mem::replace(&mut entry.held_bytes, byte_count);
        if previous != byte_count {
            self.holders.remove(&(previous, id));
            self.holders
                .extend((byte_count > 0).then_some((byte_count, id)));
            self.fill_budget.held_bytes = self.fill_budget.held_bytes - previous + byte_count;
        }
        while self.fill_budget.held_bytes > max_bytes
            && let Some((byte_count, id)) = self.holders.pop_last()
            && let Some(entry) = self.entries.get_mut(&id)
        {
            let may_fit = byte_count < max_bytes / 4;
            if entry.state.evict_data(may_fit) && may_fit {
                incomplete_ids.push(id);
            }
            entry.held_bytes = 0;
            self.fill_budget.held_bytes -= byte_count;
            self.request_evaluation(now, id);
        }
        incomplete_ids
    }
}
