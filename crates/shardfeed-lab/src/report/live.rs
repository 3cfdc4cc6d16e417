//! Live latency outside the faults and over time, and the slow deliveries.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::histogram::round_seconds;
use super::{Histogram, LatencyReport};
use crate::plan::{DELIVERY_DEADLINE_S, EntryIndex, GroupIndex, Intervals, NodeIndex, Plan};

/// A delivery that takes longer is slow. If it was written this long before a fault, it was slow
/// before the fault began.
const SLOW_LATENCY_S: f64 = 2.0;
/// The write times that one element of the series covers.
pub(super) const SERIES_STEP_S: u32 = 10;
const MAX_LISTED_SLOW_ENTRIES: usize = 20;

/// The deliveries to devices that were caught up and had a path at the time of the write, whatever
/// happened afterwards.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct LiveRecord {
    /// By the second of the write, and by whether the delivery crossed between valleys.
    latencies: BTreeMap<(u32, bool), Histogram>,
    /// By entry and receiving valley.
    slow_deliveries: BTreeMap<(EntryIndex, u32), SlowDeliveries>,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct SlowDeliveries {
    count: u64,
    min_ms: u32,
    /// The largest latency in milliseconds, and its receiver.
    slowest: (u32, NodeIndex),
}

impl LiveRecord {
    /// Notes that `node` stored `entry` from `source` at `arrival_s`.
    pub fn add_delivery(
        &mut self,
        plan: &Plan,
        entry: EntryIndex,
        source: NodeIndex,
        node: NodeIndex,
        arrival_s: f64,
    ) {
        let written_s = plan.traffic.get_entry(entry).time_s;
        let (latency_s, valley) = (arrival_s - written_s, plan.topology.get_node(node).valley);
        let key = (
            written_s as u32,
            plan.topology.get_node(source).valley != valley,
        );
        self.latencies.entry(key).or_default().add_sample(latency_s);
        if latency_s > SLOW_LATENCY_S {
            let min_ms = (latency_s * 1000.0) as u32;
            self.add_slow_deliveries(
                (entry, valley),
                SlowDeliveries {
                    count: 1,
                    min_ms,
                    slowest: (min_ms, node),
                },
            );
        }
    }

    fn add_slow_deliveries(&mut self, key: (EntryIndex, u32), added: SlowDeliveries) {
        let update = |total: &mut SlowDeliveries| {
            total.count += added.count;
            total.min_ms = total.min_ms.min(added.min_ms);
            total.slowest = total.slowest.max(added.slowest);
        };
        self.slow_deliveries
            .entry(key)
            .and_modify(update)
            .or_insert(added);
    }

    pub(super) fn merge(&mut self, other: Self) {
        for (key, histogram) in other.latencies {
            self.latencies.entry(key).or_default().merge(&histogram);
        }
        for (key, deliveries) in other.slow_deliveries {
            self.add_slow_deliveries(key, deliveries);
        }
    }

    fn summarize_latencies(&self, is_selected: impl Fn(u32, bool) -> bool) -> LatencyReport {
        let mut total = Histogram::default();
        for (&(second, crosses_valleys), histogram) in &self.latencies {
            if is_selected(second, crosses_valleys) {
                total.merge(histogram);
            }
        }
        (&total).into()
    }
}

/// The summary of a [`LiveRecord`].
#[derive(Debug, Clone, Serialize)]
pub struct LiveReport {
    /// The seconds of the run that lie outside every fault and its repair budget.
    pub outside_faults_s: usize,
    /// The deliveries of the entries written in those seconds.
    pub live_outside_faults: LatencyReport,
    /// The part of `live_outside_faults` that crossed between valleys.
    pub live_outside_faults_across_valleys: LatencyReport,
    /// Element `n` covers the entries written from second `10 * n` on, faults included.
    pub live_series: Vec<LatencyReport>,
    /// The slow deliveries of `live_outside_faults`, counted by the valley of their source.
    pub slow_count_by_source_valley: BTreeMap<u32, u64>,
    /// The same deliveries, counted by the valley of their receiver.
    pub slow_count_by_receiver_valley: BTreeMap<u32, u64>,
    /// For the slowest entries of `live_outside_faults`, the slowest valley.
    pub slowest_deliveries: Vec<SlowDeliveryReport>,
    /// All slow deliveries, slowest first, faults included.
    #[serde(skip)]
    pub slow_deliveries: Vec<SlowDeliveryReport>,
}

/// The deliveries of one entry to one valley that took more than 2 s.
#[derive(Debug, Clone, Serialize)]
pub struct SlowDeliveryReport {
    /// The entry.
    pub entry: EntryIndex,
    /// Its group, unless it is public.
    pub group: Option<GroupIndex>,
    /// The length of its content.
    pub content_bytes: u16,
    /// When it was written.
    pub written_s: f64,
    /// Whether it counts in `live_outside_faults`.
    pub is_outside_faults: bool,
    /// The number of slow deliveries.
    pub count: u64,
    /// The smallest latency among them.
    pub min_s: f64,
    /// The largest latency.
    pub max_s: f64,
    /// The node at which the entry was written.
    pub source: EndpointReport,
    /// The receiver with the largest latency.
    pub receiver: EndpointReport,
}

/// The position of a node in the network.
#[derive(Debug, Clone, Serialize)]
pub struct EndpointReport {
    /// The node.
    pub node: NodeIndex,
    /// Its valley.
    pub valley: u32,
    /// The relay to which it has an access link.
    pub relay: Option<NodeIndex>,
    /// Whether it is in a `rejoin` event.
    pub is_rejoining: bool,
}

fn describe_endpoint(plan: &Plan, node: NodeIndex) -> EndpointReport {
    let topology = &plan.topology;
    EndpointReport {
        node,
        valley: topology.get_node(node).valley,
        relay: topology
            .find_relay(node)
            .filter(|_| !topology.relays.contains(&node)),
        is_rejoining: plan.faults.get_node(node).rejoin.is_some(),
    }
}

/// Summarizes a run that stopped at `stop_s`. Only its write time decides whether a delivery is
/// outside the faults, so one that is slow for another reason counts even if it runs into a fault.
pub(super) fn summarize_live(
    plan: &Plan,
    record: &LiveRecord,
    external_faults: &Intervals,
    stop_s: f64,
) -> LiveReport {
    let events = plan.scenario.events.iter().filter(|event| event.is_fault());
    let periods = events
        .map(|event| event.at_s..event.get_end_s())
        .chain(external_faults.iter());
    let excluded: Intervals = periods
        .map(|period| period.start - SLOW_LATENCY_S..period.end + DELIVERY_DEADLINE_S)
        .collect();
    let is_outside = |second: u32| excluded.find_gap(second.into()) == f64::from(second);

    let rows = record
        .slow_deliveries
        .iter()
        .filter_map(|(&(entry, _), slow)| {
            let (planned, (max_ms, receiver)) = (plan.traffic.get_entry(entry), slow.slowest);
            Some(SlowDeliveryReport {
                entry,
                group: planned.target.as_group(),
                content_bytes: planned.content_bytes,
                written_s: round_seconds(planned.time_s),
                is_outside_faults: is_outside(planned.time_s as u32),
                count: slow.count,
                min_s: f64::from(slow.min_ms) / 1000.0,
                max_s: f64::from(max_ms) / 1000.0,
                source: describe_endpoint(plan, planned.source?),
                receiver: describe_endpoint(plan, receiver),
            })
        });
    let mut slow_deliveries: Vec<SlowDeliveryReport> = rows.collect();
    slow_deliveries.sort_by(|left, right| right.max_s.total_cmp(&left.max_s));
    let list_outside = || slow_deliveries.iter().filter(|row| row.is_outside_faults);
    let count_by_valley = |get_valley: fn(&SlowDeliveryReport) -> u32| {
        let mut counts = BTreeMap::new();
        list_outside().for_each(|row| *counts.entry(get_valley(row)).or_default() += row.count);
        counts
    };
    let (mut listed_entries, second_count) = (BTreeSet::new(), stop_s as u32);
    let slowest = list_outside().filter(|row| listed_entries.insert(row.entry));
    LiveReport {
        outside_faults_s: (0..second_count)
            .filter(|&second| is_outside(second))
            .count(),
        live_outside_faults: record.summarize_latencies(|second, _| is_outside(second)),
        live_outside_faults_across_valleys: record
            .summarize_latencies(|second, crosses_valleys| crosses_valleys && is_outside(second)),
        live_series: (0..second_count.div_ceil(SERIES_STEP_S))
            .map(|step| record.summarize_latencies(|second, _| second / SERIES_STEP_S == step))
            .collect(),
        slow_count_by_source_valley: count_by_valley(|row| row.source.valley),
        slow_count_by_receiver_valley: count_by_valley(|row| row.receiver.valley),
        slowest_deliveries: slowest.take(MAX_LISTED_SLOW_ENTRIES).cloned().collect(),
        slow_deliveries,
    }
}
