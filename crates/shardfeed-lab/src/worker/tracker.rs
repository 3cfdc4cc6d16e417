//! Compares what one node shows with the generator's expected set, and times each arrival.

mod chats;
mod timing;

use std::collections::BTreeMap;
use std::sync::Arc;

use self::chats::NewestEntries;
use self::timing::{compute_joined_history_time, compute_transfer_time};
use crate::plan::{EntryIndex, NodeIndex, Plan, PlannedEntry, Requirement, Target};
use crate::report::{CatchUpRecord, Check, LateDelivery, Record, RefillRecord};

/// Links are still being dialled this long after time 0.
const START_UP_S: f64 = 2.0;
/// How many of a refilling node's newest entries count as recent: one screen of a timeline.
const RECENT_ENTRY_COUNT: usize = 20;

/// An entry of a topic to which the node subscribes.
#[derive(Debug, Clone, Copy)]
struct Expected {
    entry: EntryIndex,
    requirement: Requirement,
    is_shown: bool,
    is_in_catch_up: bool,
    /// When the node last came to hold the entry; NaN if it never did.
    arrival_s: f32,
}

/// The expected set of one node.
#[derive(Debug)]
pub(super) struct Tracker {
    plan: Arc<Plan>,
    node: NodeIndex,
    /// Sorted by entry, and so by time.
    expected: Vec<Expected>,
    /// When the node finished catching up; `None` while its rejoin is incomplete.
    caught_up_at_s: Option<f64>,
    /// The start of a refill in progress.
    refill_start_s: Option<f64>,
    /// The indexes in `expected` of the newest required entries at the start of the refill.
    recent_indexes: Vec<usize>,
    /// When the node first showed an entry in an excerpt, since the start of the refill.
    excerpt_times_s: BTreeMap<EntryIndex, f32>,
    /// Whether the run is too short for the node's whole history.
    has_partial_history: bool,
    late_deliveries: Vec<LateDelivery>,
    newest_entries: NewestEntries,
    /// The time allowed for the history of the groups that the node joins during the run.
    joined_history_s: f64,
}

impl Tracker {
    pub(super) fn new(plan: Arc<Plan>, node: NodeIndex) -> Self {
        let rejoin = plan.faults.get_node(node).rejoin;
        let expected = plan.list_subscribed_entries(node).into_iter().map(|index| {
            let entry = plan.traffic.get_entry(index);
            let (requirement, is_shown) = (
                plan.get_requirement(node, entry),
                plan.is_held_initially(node, entry),
            );
            Expected {
                entry: index,
                requirement,
                is_shown,
                is_in_catch_up: plan.is_in_catch_up(node, entry),
                arrival_s: if is_shown { 0.0 } else { f32::NAN },
            }
        });
        Self {
            expected: expected.collect(),
            joined_history_s: compute_joined_history_time(&plan, node),
            plan,
            node,
            caught_up_at_s: rejoin.is_none().then_some(START_UP_S),
            refill_start_s: None,
            recent_indexes: Vec::new(),
            excerpt_times_s: BTreeMap::new(),
            has_partial_history: false,
            late_deliveries: Vec::new(),
            newest_entries: NewestEntries::default(),
        }
    }

    fn add_violation(&self, record: &mut Record, check: Check, verb: &str, entry: EntryIndex) {
        record.violations.add(
            check,
            format!(
                "{} {verb} {}",
                self.plan.describe_node(self.node),
                self.plan.describe_entry(entry)
            ),
        );
    }

    /// Returns the expected entries that are written before `time_s`.
    fn get_written(&self, time_s: f64) -> &[Expected] {
        &self.expected[..self.expected.partition_point(|expected| {
            self.plan.traffic.get_entry(expected.entry).time_s < time_s
        })]
    }

    /// Notes that the node has shown `entry` since `arrival_s`.
    pub(super) fn add_arrival(&mut self, entry: EntryIndex, arrival_s: f64, record: &mut Record) {
        let planned = *self.plan.traffic.get_entry(entry);
        let position = self
            .expected
            .binary_search_by_key(&entry, |expected| expected.entry);
        let Some(position) = position
            .ok()
            .filter(|&position| self.expected[position].requirement != Requirement::Forbidden)
        else {
            let check = if matches!(planned.target, Target::Group(_)) {
                Check::Privacy
            } else {
                Check::Integrity
            };
            return self.add_violation(record, check, "is no subscriber but shows", entry);
        };
        let expected = &mut self.expected[position];
        if std::mem::replace(&mut expected.is_shown, true) {
            return;
        }
        let is_first_delivery =
            std::mem::replace(&mut expected.arrival_s, arrival_s as f32).is_nan();
        if let Some(source) = planned
            .source
            .filter(|&source| is_first_delivery && source != self.node)
        {
            if expected.requirement == Requirement::Required {
                self.check_deadline(entry, source, arrival_s);
            }
            if self.is_reachable_backlog(entry) {
                record.add_upload(entry, (arrival_s * 1000.0) as u32);
            }
            self.record_latency(entry, source, arrival_s, record);
        }
    }

    /// Notes that `entry`, which has `timestamp_ms`, has been shown since `arrival_s`, also as an excerpt.
    pub(super) fn add_timestamp(&mut self, entry: EntryIndex, timestamp_ms: u64, arrival_s: f64) {
        let planned = self.plan.traffic.get_entry(entry);
        // What the device wrote during its outage can be the newest entry of a chat.
        let rejoin = self.plan.faults.get_node(self.node).rejoin;
        let is_own_live_entry = planned.source == Some(self.node)
            && rejoin.is_none_or(|rejoin| planned.time_s >= rejoin.at_s);
        if let Some(group) = planned.target.as_group()
            && !self.is_caught_up()
            && !is_own_live_entry
            && let Ok(index) =
                (self.expected).binary_search_by_key(&entry, |expected| expected.entry)
        {
            let is_backlog = self.expected[index].is_in_catch_up;
            (self.newest_entries).add_entry(group, timestamp_ms, is_backlog, arrival_s);
        }
    }

    /// Whether `entry` ends a log in the backlog of another, rejoining device that can reach this node.
    fn is_reachable_backlog(&self, entry: EntryIndex) -> bool {
        self.plan.traffic.ends_uploaded_log(entry)
            && (self.plan.traffic.get_entry(entry).source).is_some_and(|source| {
                source != self.node && self.plan.is_reachable_at_rejoin(source, self.node)
            })
    }

    /// Compares `shown`, the sorted list of all entries on the node, with what it showed before.
    pub(super) fn replace_shown(
        &mut self,
        shown: &[EntryIndex],
        has_lost_disk: bool,
        now_s: f64,
        record: &mut Record,
    ) {
        let mut lost = Vec::new();
        for expected in self
            .expected
            .iter_mut()
            .filter(|expected| shown.binary_search(&expected.entry).is_err())
        {
            if std::mem::take(&mut expected.is_shown)
                && !has_lost_disk
                && !self
                    .plan
                    .may_become_hidden(self.node, self.plan.traffic.get_entry(expected.entry))
            {
                lost.push(expected.entry);
            }
        }
        if let Some(&entry) = lost.first() {
            self.add_violation(
                record,
                Check::Durability,
                &format!("no longer shows {} entries, such as", lost.len()),
                entry,
            );
        }
        shown
            .iter()
            .for_each(|&entry| self.add_arrival(entry, now_s, record));
    }

    /// Lists the shown entries that neither a fork nor an exclusion may hide.
    pub(super) fn list_durable_entries(&self) -> Vec<EntryIndex> {
        let shown = self.expected.iter().filter(|expected| expected.is_shown);
        let entries = shown.map(|expected| expected.entry).filter(|&entry| {
            !(self.plan).may_become_hidden(self.node, self.plan.traffic.get_entry(entry))
        });
        entries.collect()
    }

    pub(super) fn is_caught_up(&self) -> bool {
        self.caught_up_at_s.is_some()
    }

    pub(super) fn is_refilling(&self) -> bool {
        self.refill_start_s.is_some()
    }

    /// Whether excerpts count for this node: for the recent entries of a refill, and for all if its
    /// link cannot carry the prefixes before the run ends.
    pub(super) fn awaits_excerpts(&self) -> bool {
        self.has_partial_history
            || self.is_refilling() && self.plan.topology.devices.contains(&self.node)
    }

    /// Notes that the node shows `entry` in an excerpt at `now_s`.
    pub(super) fn add_excerpt(&mut self, entry: EntryIndex, now_s: f64) {
        self.excerpt_times_s.entry(entry).or_insert(now_s as f32);
        if self.has_partial_history
            && let Ok(index) =
                (self.expected).binary_search_by_key(&entry, |expected| expected.entry)
            && self.expected[index].requirement == Requirement::Required
        {
            if let Some(source) = self.plan.traffic.get_entry(entry).source {
                self.check_deadline(entry, source, now_s);
            }
            self.expected[index].requirement = Requirement::Optional;
        }
    }

    /// Lists the recent entries of the refill. One that an excerpt showed has arrived at that time.
    fn list_recent_entries(&self) -> Vec<Expected> {
        let recent = self
            .recent_indexes
            .iter()
            .map(|&index| self.expected[index]);
        recent
            .map(|expected| match self.excerpt_times_s.get(&expected.entry) {
                Some(&arrival_s) => Expected {
                    is_shown: true,
                    arrival_s,
                    ..expected
                },
                None => expected,
            })
            .collect()
    }

    /// Starts timing the refill of an empty or old disk. If a device's access link cannot carry the
    /// history before the run ends, only its newest entries stay required.
    pub(super) fn start_refill(&mut self, now_s: f64) {
        self.refill_start_s = Some(now_s);
        self.excerpt_times_s.clear();
        self.recent_indexes = (0..self.get_written(now_s).len())
            .rev()
            .filter(|&index| self.expected[index].requirement == Requirement::Required)
            .take(RECENT_ENTRY_COUNT)
            .collect();
        let plan = self.plan.clone();
        let missing = self.list_missing(now_s, Requirement::Required);
        let transfer_s =
            compute_transfer_time(&plan, missing.map(|index| plan.traffic.get_entry(index)));
        if plan.topology.devices.contains(&self.node)
            && now_s + transfer_s > plan.scenario.run.duration_s
        {
            self.has_partial_history = true;
            let recent_start = self.recent_indexes.last().copied().unwrap_or(0);
            for expected in &mut self.expected[..recent_start] {
                if expected.requirement == Requirement::Required && !expected.is_shown {
                    expected.requirement = Requirement::Optional;
                }
            }
        }
    }

    /// Completes the catch-up and the refill if their entries have arrived. Returns whether neither
    /// is in progress.
    pub(super) fn update_transfers(&mut self, now_s: f64, record: &mut Record) -> bool {
        if let Some(rejoin) = self.plan.faults.get_node(self.node).rejoin
            && rejoin.at_s <= now_s
            && self.caught_up_at_s.is_none()
        {
            self.caught_up_at_s = find_last_arrival(
                self.expected
                    .iter()
                    .filter(|expected| expected.is_in_catch_up),
                rejoin.at_s,
            );
        }
        if let Some(start_s) = self.refill_start_s {
            let written = self.get_written(start_s);
            let required =
                (written.iter()).filter(|expected| expected.requirement == Requirement::Required);
            let recent = self.list_recent_entries();
            if let Some(all_s) = find_last_arrival(required, start_s)
                && let Some(recent_s) = find_last_arrival(recent.iter(), start_s)
            {
                let all_s = all_s.max(recent_s);
                let arrivals = recent
                    .iter()
                    .map(|expected| start_s.max(expected.arrival_s.into()));
                record.refills.push(RefillRecord {
                    node: self.node,
                    first_recent_entry_s: arrivals.fold(recent_s, f64::min) - start_s,
                    recent_log_bytes: self.count_log_bytes(recent.iter(), written),
                    recent_entries_s: recent_s - start_s,
                    all_entries_s: (!self.has_partial_history).then_some(all_s - start_s),
                });
                self.refill_start_s = None;
                self.check_deadlines_after(all_s);
            }
        }
        self.caught_up_at_s.is_some() && self.refill_start_s.is_none()
    }

    /// Sums the content of the `written` entries that share a log with one of `selected`.
    fn count_log_bytes<'a>(
        &self,
        selected: impl Iterator<Item = &'a Expected>,
        written: &[Expected],
    ) -> u64 {
        let get_entry = |expected: &Expected| self.plan.traffic.get_entry(expected.entry);
        let get_log = |entry: &PlannedEntry| (entry.author, entry.device, entry.target);
        let logs: Vec<_> = selected.map(get_entry).map(get_log).collect();
        written
            .iter()
            .map(get_entry)
            .filter(|entry| logs.contains(&get_log(entry)))
            .map(|entry| u64::from(entry.content_bytes))
            .sum()
    }

    /// Lists the entries with `requirement` that are written before `time_s` and not shown.
    pub(super) fn list_missing(
        &self,
        time_s: f64,
        requirement: Requirement,
    ) -> impl Iterator<Item = EntryIndex> {
        let missing = self
            .get_written(time_s)
            .iter()
            .filter(move |expected| !expected.is_shown && expected.requirement == requirement);
        missing.map(|expected| expected.entry)
    }

    /// Records the final state. Entries from `traffic_end_s` on were not written.
    pub(super) fn finish(&mut self, traffic_end_s: f64, record: &mut Record) {
        self.update_transfers(f64::INFINITY, record);
        let missing: Vec<EntryIndex> = self
            .list_missing(traffic_end_s, Requirement::Required)
            .collect();
        if let Some(&entry) = missing.first() {
            let check = if self.caught_up_at_s.is_some() {
                Check::Delivery
            } else {
                Check::Unfinished
            };
            self.add_violation(
                record,
                check,
                &format!("lacks {} entries, such as", missing.len()),
                entry,
            );
        }
        for entry in missing
            .into_iter()
            .filter(|&entry| self.is_reachable_backlog(entry))
        {
            record.add_upload(entry, u32::MAX);
        }
        let component = self.plan.reachability.get_final_component(self.node);
        for expected in self
            .get_written(traffic_end_s)
            .iter()
            .filter(|expected| expected.requirement == Requirement::Conditional)
        {
            if expected.is_shown {
                record.conditional_held.insert((expected.entry, component));
            } else {
                record
                    .conditional_missing
                    .insert((expected.entry, component), self.node);
            }
        }
        record.late_deliveries.append(&mut self.late_deliveries);
        if self.plan.faults.get_node(self.node).rejoin.is_some() {
            let entries = self
                .expected
                .iter()
                .filter(|expected| expected.is_in_catch_up);
            let sizes = entries.clone().map(|expected| {
                u64::from(self.plan.traffic.get_entry(expected.entry).content_bytes)
            });
            let find_last_of = |is_group: bool| {
                let selected = self.expected.iter().filter(|expected| {
                    let target = self.plan.traffic.get_entry(expected.entry).target;
                    expected.is_in_catch_up && target.as_group().is_some() == is_group
                });
                find_last_arrival(selected, 0.0)
            };
            let direct = entries.clone().filter(|expected| {
                let group = self
                    .plan
                    .traffic
                    .get_entry(expected.entry)
                    .target
                    .as_group();
                group.is_some_and(|group| self.plan.population.is_direct_chat(group))
            });
            record.catch_ups.push(CatchUpRecord {
                direct_chats_received_at_s: (direct.clone().next())
                    .map(|_| find_last_arrival(direct, 0.0).unwrap_or(f64::INFINITY)),
                newest_entries_shown_at_s: match find_last_of(true) {
                    Some(_) => self.newest_entries.find_last_arrival(),
                    None => Some(f64::INFINITY),
                },
                public_received_at_s: find_last_of(false),
                groups_received_at_s: find_last_of(true),
                node: self.node,
                received_at_s: self.caught_up_at_s,
                entry_count: sizes.clone().count() as u64,
                useful_bytes: sizes.sum(),
            });
        }
    }
}

/// Returns the later of `start_s` and the last arrival, or `None` if one of `entries` is missing.
fn find_last_arrival<'a>(
    mut entries: impl Iterator<Item = &'a Expected>,
    start_s: f64,
) -> Option<f64> {
    entries.try_fold(start_s, |last_s, expected| {
        expected
            .is_shown
            .then(|| last_s.max(expected.arrival_s.into()))
    })
}

#[cfg(test)]
mod tests;
