//! Checks each arrival against the delivery deadline, and records its latency.

use super::{Expected, Tracker, find_last_arrival};
use crate::plan::{
    DELIVERY_DEADLINE_S, EntryIndex, NodeIndex, Plan, PlannedEntry, Requirement, Role, Target,
};
use crate::report::{DelayedDelivery, LateDelivery, MAX_PROMPT_LATENCY_S, Record};

/// A delivery counts as live only on a path that was up this long before the write.
const PATH_WARM_UP_S: f64 = 10.0;
/// The signature, header and encryption of one entry.
const ENTRY_OVERHEAD_BYTES: f64 = 95.0;
/// The share of its rate at which a link counts as busy.
const LINK_UTILIZATION_MIN: f64 = 0.9;

/// Returns how long the access link of `node` needs for the messages that precede its joins. They
/// may exceed what it carries before the deadline, and the link must then stay busy.
pub(super) fn compute_joined_history_time(plan: &Plan, node: NodeIndex) -> f64 {
    let entries = plan
        .list_subscribed_entries(node)
        .into_iter()
        .map(|index| plan.traffic.get_entry(index));
    let history = entries.filter(|entry| {
        matches!(entry.target, Target::Group(_))
            && plan
                .find_subscription_time(node, entry)
                .is_some_and(|time_s| entry.time_s < time_s)
    });
    compute_transfer_time(plan, history)
}

/// Returns how long a busy access link needs for `entries`.
pub(super) fn compute_transfer_time<'a>(
    plan: &Plan,
    entries: impl Iterator<Item = &'a PlannedEntry>,
) -> f64 {
    let sizes = entries.map(|entry| f64::from(entry.content_bytes) + ENTRY_OVERHEAD_BYTES);
    let access_kbit_s = plan.scenario.links.access.kbit_s;
    access_kbit_s.map_or(0.0, |kbit_s| {
        sizes.sum::<f64>() / (kbit_s * 125.0 * LINK_UTILIZATION_MIN)
    })
}

impl Tracker {
    /// Checks the entries that arrived after a refill's `end_s` but were read before it was known.
    pub(super) fn check_deadlines_after(&mut self, end_s: f64) {
        for position in 0..self.expected.len() {
            let Expected {
                entry,
                requirement,
                arrival_s,
                ..
            } = self.expected[position];
            if requirement == Requirement::Required
                && f64::from(arrival_s) > end_s
                && let Some(source) = self.plan.traffic.get_entry(entry).source
            {
                self.check_deadline(entry, source, arrival_s.into());
            }
        }
    }

    pub(super) fn check_deadline(&mut self, entry: EntryIndex, source: NodeIndex, arrival_s: f64) {
        let planned = self.plan.traffic.get_entry(entry);
        let subscribed_s = self.plan.find_subscription_time(self.node, planned);
        let available_s = planned.time_s.max(subscribed_s.unwrap_or(0.0));
        // Only a joined group's entries wait for its history, and only until that has arrived.
        let remaining_history_s = subscribed_s
            .filter(|_| matches!(planned.target, Target::Group(_)))
            .map_or(0.0, |time_s| time_s + self.joined_history_s - available_s);
        // The backlog of a refill may exceed what its link carries before the deadline.
        if self.refill_start_s.is_none()
            && arrival_s > available_s + DELIVERY_DEADLINE_S
            && let Some(path_start_s) =
                self.plan
                    .reachability
                    .find_lasting_path(source, self.node, available_s)
            && arrival_s > path_start_s + DELIVERY_DEADLINE_S.max(remaining_history_s)
        {
            self.add_late_delivery(LateDelivery {
                node: self.node,
                entry,
                path_start_s,
                arrival_s,
            });
        }
    }

    /// Keeps only the deliveries whose wait lies within no other's, since those are late whenever
    /// the others are.
    fn add_late_delivery(&mut self, delivery: LateDelivery) {
        let contains_wait = |outer: &LateDelivery, inner: &LateDelivery| {
            outer.path_start_s <= inner.path_start_s && inner.arrival_s <= outer.arrival_s
        };
        let deliveries = &mut self.late_deliveries;
        if !deliveries.iter().any(|kept| contains_wait(kept, &delivery)) {
            deliveries.retain(|kept| !contains_wait(&delivery, kept));
            deliveries.push(delivery);
        }
    }

    /// Whether the node, which subscribed to the topic of `entry` at `subscribed_s`, showed all of
    /// that target's earlier entries when `entry` was written. Until then it was catching up.
    fn had_history(&self, entry: &PlannedEntry, subscribed_s: f64) -> bool {
        let history = self.get_written(subscribed_s).iter().filter(|expected| {
            expected.requirement == Requirement::Required
                && self.plan.traffic.get_entry(expected.entry).target == entry.target
        });
        find_last_arrival(history, 0.0).is_some_and(|arrival_s| arrival_s <= entry.time_s)
    }

    fn describe_delay(&self, index: EntryIndex, latency_s: f64) -> DelayedDelivery {
        let get_log = |entry: &PlannedEntry| (entry.author, entry.device, entry.target);
        let entry = self.plan.traffic.get_entry(index);
        let previous = (self.get_written(entry.time_s).iter())
            .rfind(|other| get_log(self.plan.traffic.get_entry(other.entry)) == get_log(entry));
        DelayedDelivery {
            entry: index,
            node: self.node,
            latency_s: latency_s as f32,
            has_gap: previous
                .is_some_and(|other| !other.is_shown || f64::from(other.arrival_s) > entry.time_s),
            has_prompt_excerpt: (self.excerpt_times_s.get(&index))
                .is_some_and(|&time_s| f64::from(time_s) <= entry.time_s + MAX_PROMPT_LATENCY_S),
        }
    }

    pub(super) fn record_latency(
        &self,
        index: EntryIndex,
        source: NodeIndex,
        arrival_s: f64,
        record: &mut Record,
    ) {
        let entry = self.plan.traffic.get_entry(index);
        let Plan {
            topology,
            reachability,
            ..
        } = &*self.plan;
        let planned = topology.get_node(self.node);
        if planned.role != Role::Device || entry.time_s < 0.0 {
            return;
        }
        let path_start_s = entry.time_s - PATH_WARM_UP_S;
        let was_steady = self.refill_start_s.is_none()
            && self
                .caught_up_at_s
                .is_some_and(|time_s| time_s <= entry.time_s)
            && self
                .plan
                .find_subscription_time(self.node, entry)
                .is_none_or(|time_s| time_s <= path_start_s && self.had_history(entry, time_s))
            && reachability.is_connected(source, self.node, path_start_s, entry.time_s);
        if was_steady {
            record
                .live_by_time
                .add_delivery(&self.plan, index, source, self.node, arrival_s);
        }
        let latency_s = arrival_s - entry.time_s;
        if reachability.is_connected(source, self.node, entry.time_s, entry.time_s) {
            let is_rejoining = |node| self.plan.faults.get_node(node).rejoin.is_some();
            let is_behind = (self.caught_up_at_s).is_none_or(|time_s| entry.time_s < time_s);
            if is_rejoining(self.node) && is_behind {
                record.live_to_catching_up.add_sample(latency_s);
            } else if is_rejoining(source) {
                let histogram = record.live_from_rejoining.entry(index).or_default();
                histogram.add_sample(latency_s);
            }
            if latency_s > MAX_PROMPT_LATENCY_S && (is_rejoining(self.node) || is_rejoining(source))
            {
                let delivery = self.describe_delay(index, latency_s);
                record.delayed_deliveries.push(delivery);
            }
        }
        if !was_steady || !reachability.is_connected(source, self.node, entry.time_s, arrival_s) {
            return record.live_during_recovery.add_sample(latency_s);
        }
        record.live.add_sample(latency_s);
        if topology.get_node(source).valley != planned.valley {
            record.live_across_valleys.add_sample(latency_s);
        }
    }
}
