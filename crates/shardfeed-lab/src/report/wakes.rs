//! The wakes of `sleep` events, which need the arrival times of all hosts.

use std::collections::{BTreeMap, HashSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use shardfeed_core::LogId;

use super::histogram::compute_percentile;
use super::record::add_series;
use crate::plan::{EntryIndex, NodeIndex, Plan, PlannedEntry, SIGNATURE_BYTES};

/// What the nodes of a run with a `sleep` event stored and received.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct WakeRecord {
    arrivals: BTreeMap<EntryIndex, Arrivals>,
    /// The last sequence and the time of each commit of a group log on its mirror.
    mirror_commits: BTreeMap<LogId, Vec<(u64, f64)>>,
    /// The bytes that sleeping devices received on all links, by second.
    received_bytes: Vec<u64>,
    /// The bytes of the files that they fetched, by second.
    file_bytes: Vec<u64>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
struct Arrivals {
    log_id: LogId,
    sequence: u64,
    /// When each node first showed the entry.
    times_s: BTreeMap<NodeIndex, f32>,
}

/// The wakes of all `sleep` events, one per device.
#[derive(Debug, Clone, Default, Serialize)]
pub struct WakeReport {
    /// The number of wakes.
    pub count: usize,
    /// The median time until the device held every entry that a reachable relay, mirror or awake
    /// member held at the wake.
    pub p50_s: f64,
    /// The 99th percentile. A missed wake counts until its entries arrived or the run stopped.
    pub p99_s: f64,
    /// Wakes that ended before their entries had arrived.
    pub missed_count: usize,
    /// Wakes that ended without such an entry of a direct chat, also one from the backlog of a rejoin.
    pub direct_missed_count: usize,
    /// The mean bytes received in a wake beyond contents, files and one signature per run.
    pub overhead_bytes: u64,
    /// Of the group messages that a reachable holder had at a wake of a device, the share that the
    /// device lacked when the sleep ended.
    pub undelivered_share: f64,
    /// The same for direct chats alone.
    pub undelivered_direct_share: f64,
    /// Like `undelivered_share`, but of all group messages, whether or not a wake could fetch them.
    pub outstanding_share: f64,
    /// The same for direct chats alone.
    pub outstanding_direct_share: f64,
}

impl WakeRecord {
    /// Notes that `node` has shown `entry`, which is `sequence` of `log_id`, since `time_s`.
    pub fn add_arrival(
        &mut self,
        entry: EntryIndex,
        (log_id, sequence): (LogId, u64),
        node: NodeIndex,
        time_s: f64,
    ) {
        let arrivals = self.arrivals.entry(entry).or_insert_with(|| Arrivals {
            log_id,
            sequence,
            times_s: BTreeMap::new(),
        });
        arrivals.times_s.entry(node).or_insert(time_s as f32);
    }

    /// Notes that a mirror has stored `log_id` up to `sequence` since `time_s`.
    pub fn add_mirror_commit(&mut self, log_id: LogId, sequence: u64, time_s: f64) {
        let commits = self.mirror_commits.entry(log_id).or_default();
        commits.push((sequence, time_s));
    }

    /// Counts bytes that a sleeping device received in `second`.
    pub fn add_received_bytes(&mut self, second: usize, byte_count: u64) {
        add_series(&mut self.received_bytes, second, &[byte_count]);
    }

    /// Counts a file that a sleeping device fetched in `second`.
    pub fn add_file_bytes(&mut self, second: usize, byte_count: u64) {
        add_series(&mut self.file_bytes, second, &[byte_count]);
    }

    pub(super) fn merge(&mut self, other: Self) {
        for (entry, arrivals) in other.arrivals {
            for (node, time_s) in arrivals.times_s {
                let position = (arrivals.log_id, arrivals.sequence);
                self.add_arrival(entry, position, node, time_s.into());
            }
        }
        self.mirror_commits.extend(other.mirror_commits);
        add_series(&mut self.received_bytes, 0, &other.received_bytes);
        add_series(&mut self.file_bytes, 0, &other.file_bytes);
    }

    fn find_arrival_s(&self, entry: EntryIndex, node: NodeIndex) -> Option<f64> {
        let time_s = self.arrivals.get(&entry)?.times_s.get(&node)?;
        Some((*time_s).into())
    }

    /// Whether a node that `node` can reach was awake and held `index` at `wake_s`.
    fn is_available(&self, plan: &Plan, index: EntryIndex, node: NodeIndex, wake_s: f64) -> bool {
        let Some(arrivals) = self.arrivals.get(&index) else {
            return false;
        };
        let holders = (arrivals.times_s.iter())
            .filter(|&(_, &time_s)| f64::from(time_s) <= wake_s)
            .map(|(&holder, _)| holder);
        let mut commits = self
            .mirror_commits
            .get(&arrivals.log_id)
            .into_iter()
            .flatten();
        let is_mirrored =
            commits.any(|&(sequence, time_s)| sequence >= arrivals.sequence && time_s <= wake_s);
        let group = plan.traffic.get_entry(index).target.as_group();
        let mirror = group
            .filter(|_| is_mirrored)
            .and_then(|group| plan.find_mirror(group));
        // Paths are known by whole seconds.
        let second = wake_s.ceil();
        holders.chain(mirror).any(|holder| {
            plan.faults.get_node(holder).offline.find_gap(wake_s) == wake_s
                && plan.reachability.is_connected(holder, node, second, second)
        })
    }
}

/// Counts of deliveries that are missing, and of all.
#[derive(Default)]
struct Share(usize, usize);

impl Share {
    fn add_delivery(&mut self, is_missing: bool) {
        *self = Self(self.0 + usize::from(is_missing), self.1 + 1);
    }

    fn compute_ratio(&self) -> f64 {
        (self.0 as f64 / self.1.max(1) as f64 * 1e4).round() / 1e4
    }
}

/// The deliveries that some wake could have made, and all of them.
#[derive(Default)]
struct Deliveries {
    available: Share,
    all: Share,
}

impl Deliveries {
    fn add_delivery(&mut self, was_available: bool, is_missing: bool) {
        self.all.add_delivery(is_missing);
        if was_available {
            self.available.add_delivery(is_missing);
        }
    }
}

pub(super) fn summarize_wakes(plan: &Plan, record: &WakeRecord, stop_s: f64) -> WakeReport {
    let Some(period) = plan.scenario.find_sleep_period() else {
        return WakeReport::default();
    };
    let (mut durations, mut missed_count, mut useful_bytes) = (Vec::new(), 0, 0);
    let mut direct_missed_count = 0;
    let (mut messages, mut direct_messages) = (Deliveries::default(), Deliveries::default());
    for node in plan.topology.devices.clone() {
        let Some(wakes) = &plan.faults.get_node(node).wakes else {
            continue;
        };
        let entries = plan.list_subscribed_entries(node).into_iter().map(|index| {
            let arrival_s = record.find_arrival_s(index, node).unwrap_or(stop_s);
            (index, plan.traffic.get_entry(index), arrival_s)
        });
        let entries: Vec<_> = entries
            .filter(|(_, entry, _)| {
                entry.source != Some(node) && !plan.is_held_initially(node, entry)
            })
            .filter(|(_, entry, _)| entry.time_s < period.end && plan.is_required(node, entry))
            .collect();
        for wake in wakes {
            let end_s = (entries.iter())
                .filter(|&&(index, entry, arrival_s)| {
                    entry.time_s >= 0.0
                        && (entry.time_s..arrival_s).contains(&wake.start)
                        && record.is_available(plan, index, node, wake.start)
                })
                .fold(wake.start, |end_s, (.., arrival_s)| end_s.max(*arrival_s));
            durations.push(end_s - wake.start);
            missed_count += usize::from(end_s > wake.end);
            let lacks_direct_entry = entries.iter().any(|&(index, entry, arrival_s)| {
                let group = entry.target.as_group();
                arrival_s > wake.end
                    && group.is_some_and(|group| plan.population.is_direct_chat(group))
                    && record.is_available(plan, index, node, wake.start)
            });
            direct_missed_count += usize::from(lacks_direct_entry);
            useful_bytes += count_useful_bytes(&entries, wake);
        }
        for &(index, entry, arrival_s) in &entries {
            // The stages of a rejoin cover its backlog.
            if let Some(group) = entry.target.as_group().filter(|_| entry.time_s >= 0.0) {
                let was_available =
                    (wakes.iter()).any(|wake| record.is_available(plan, index, node, wake.start));
                messages.add_delivery(was_available, arrival_s > period.end);
                if plan.population.is_direct_chat(group) {
                    direct_messages.add_delivery(was_available, arrival_s > period.end);
                }
            }
        }
    }
    let sum_bytes = |series: &[u64]| -> u64 {
        let seconds = series.iter().take(period.end as usize);
        seconds.skip(period.start.ceil() as usize).sum()
    };
    let overhead_bytes = sum_bytes(&record.received_bytes)
        .saturating_sub(useful_bytes + sum_bytes(&record.file_bytes));
    WakeReport {
        count: durations.len(),
        p50_s: compute_percentile(durations.iter().copied(), 50),
        p99_s: compute_percentile(durations.iter().copied(), 99),
        missed_count,
        direct_missed_count,
        overhead_bytes: overhead_bytes / durations.len().max(1) as u64,
        undelivered_share: messages.available.compute_ratio(),
        undelivered_direct_share: direct_messages.available.compute_ratio(),
        outstanding_share: messages.all.compute_ratio(),
        outstanding_direct_share: direct_messages.all.compute_ratio(),
    }
}

/// Sums the contents that arrived during `wake`, and one signature for each of their logs.
fn count_useful_bytes(entries: &[(EntryIndex, &PlannedEntry, f64)], wake: &Range<f64>) -> u64 {
    let mut logs = HashSet::new();
    let arrived = entries.iter().filter(|(.., time_s)| wake.contains(time_s));
    let sizes = arrived.map(|(_, entry, _)| {
        let is_new_run = logs.insert((entry.author, entry.device, entry.target));
        u64::from(entry.content_bytes) + SIGNATURE_BYTES * u64::from(is_new_run)
    });
    sizes.sum()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::Scenario;

    const SCENARIO: &str = include_str!("../../tests/lab/sleep.toml");

    /// Reports a run in which relays and mirrors store each entry at once, and a device
    /// `delay_s` after its next wake.
    fn summarize_run(delay_s: f64) -> WakeReport {
        let plan = Plan::generate(Scenario::parse(SCENARIO, &[]).unwrap()).unwrap();
        let mut record = WakeRecord::default();
        for node in 0..plan.topology.nodes.len() as NodeIndex {
            for index in plan.list_subscribed_entries(node) {
                let (time_s, mut log_id) = (plan.traffic.get_entry(index).time_s, LogId([0; _]));
                log_id.0[..4].copy_from_slice(&index.to_le_bytes());
                let online_s = plan.faults.get_node(node).offline.find_gap(time_s);
                let arrival_s = online_s + if online_s > time_s { delay_s } else { 0.0 };
                record.add_arrival(index, (log_id, 1), node, arrival_s);
                record.add_mirror_commit(log_id, 1, time_s);
            }
        }
        summarize_wakes(&plan, &record, 100.0)
    }

    #[test]
    fn wake_lasts_until_the_available_entries_have_arrived() {
        let report = summarize_run(1.5);
        assert!(report.count >= 12, "{report:?}");
        assert_eq!((report.p99_s, report.missed_count), (1.5, 0));
        assert_eq!(report.direct_missed_count, 0);
    }

    #[test]
    fn message_written_after_the_last_wake_is_outstanding_but_not_undelivered() {
        let report = summarize_run(1.5);
        assert_eq!(report.undelivered_share, 0.0);
        assert!(report.outstanding_share > 0.0, "{report:?}");
    }

    #[test]
    fn wake_that_ends_first_is_missed() {
        let report = summarize_run(60.0);
        assert!(report.missed_count > report.count / 2, "{report:?}");
        assert!(report.undelivered_direct_share > 0.0, "{report:?}");
        assert!(report.direct_missed_count > 0, "{report:?}");
    }
}
