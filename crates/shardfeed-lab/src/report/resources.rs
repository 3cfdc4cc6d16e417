//! The load on relays, backhaul links and hosts.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use shardfeed_node::runtime::Load;
use shardfeed_sync::ByteCause;

use super::activity::{WorkSeries, list_overlaps};
use super::record::add_series;
use super::{Direction, Record};
use crate::plan::{NodeIndex, Plan};
use crate::relay::Sample;

/// A host counts as saturated in a second in which its cores are at least this busy.
const SATURATED_PERCENT: u8 = 95;
/// A link or a thread is a limit in a second in which this share of it is used.
pub(super) const LIMITING_SHARE: f64 = 0.9;

/// Counts the seconds in which `series` is close to `capacity`.
fn count_limited_seconds(series: &[u64], capacity: Option<f64>) -> usize {
    let threshold = capacity.unwrap_or(f64::INFINITY) * LIMITING_SHARE;
    series
        .iter()
        .filter(|&&value| value as f64 >= threshold)
        .count()
}

pub(super) fn convert_to_bytes_per_second(kbit_s: Option<f64>) -> Option<f64> {
    kbit_s.map(|rate| rate * 125.0)
}

/// The samples of one relay's process, across its restarts.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct RelayRecord {
    baseline_rss_bytes: Option<u64>,
    peak_rss_bytes: u64,
    /// By second of the run.
    pub(super) cpu_ms: Vec<u64>,
    rss_mib: Vec<u64>,
    pub(super) forwarder_ms: Vec<u64>,
    pub(super) storer_ms: Vec<u64>,
    pub(super) engine_work: WorkSeries,
    pub(super) storer_work: WorkSeries,
    held_bytes: Vec<u64>,
    circuit_counts: Vec<u64>,
    repair_counts: Vec<u64>,
}

impl RelayRecord {
    /// Adds the work of the relay's threads between the totals `earlier` and `load`.
    pub(crate) fn add_load(&mut self, time_s: f64, load: Load, earlier: Load) {
        for (series, duration) in [
            (
                &mut self.forwarder_ms,
                load.forwarder_duration - earlier.forwarder_duration,
            ),
            (
                &mut self.storer_ms,
                load.storer_duration - earlier.storer_duration,
            ),
        ] {
            // A long step is spread over the seconds that it took.
            for (second, overlap_s) in list_overlaps(time_s - duration.as_secs_f64()..time_s) {
                add_series(series, second, &[(overlap_s * 1000.0) as u64]);
            }
        }
    }

    /// Adds the `sample` of `time_s`, with the `cpu_ms` used since the previous one.
    pub(crate) fn add_sample(&mut self, time_s: f64, sample: &Sample, cpu_ms: u64) {
        let usage = sample.usage;
        self.baseline_rss_bytes.get_or_insert(usage.rss_bytes);
        self.peak_rss_bytes = self.peak_rss_bytes.max(usage.peak_rss_bytes);
        if time_s >= 0.0 {
            add_series(&mut self.cpu_ms, time_s as usize, &[cpu_ms]);
            self.rss_mib
                .resize(self.cpu_ms.len(), usage.rss_bytes >> 20);
            self.engine_work.add_times(time_s, sample.times.engine);
            self.storer_work.add_times(time_s, sample.times.storer);
            let repair_count = sample.repair_counts.values().sum();
            add_series(&mut self.repair_counts, time_s as usize, &[repair_count]);
            for (series, value) in [
                (&mut self.held_bytes, sample.peak_held_bytes),
                (&mut self.circuit_counts, sample.load.circuit_count),
            ] {
                series.resize(self.cpu_ms.len(), 0);
                series[time_s as usize] = series[time_s as usize].max(value as u64);
            }
        }
    }
}

/// The resources of one relay's process.
#[derive(Debug, Clone, Serialize)]
pub struct RelayReport {
    /// The relay.
    pub node: NodeIndex,
    /// Its valley.
    pub valley: u32,
    /// Its planned links.
    pub link_count: usize,
    /// The resident set before the node started.
    #[serde(skip)]
    pub baseline_rss_bytes: u64,
    /// The peak resident set.
    pub peak_rss_bytes: u64,
    /// User and system time from time 0 on.
    pub cpu_s: f64,
    /// The most sealed updates and deltas that it held in memory.
    pub peak_held_bytes: u64,
    /// The most circuits that ended at or passed through it.
    pub peak_circuit_count: u64,
    /// The repairs that it started from time 0 on.
    pub repair_count: u64,
    /// What its uplink delivered over the whole run, by cause.
    pub outbound_bytes_by_cause: BTreeMap<ByteCause, u64>,
    /// What it received through its uplink.
    pub inbound_bytes_by_cause: BTreeMap<ByteCause, u64>,
    /// The seconds in which its uplink toward the devices was at least 90% used.
    pub uplink_limited_s: usize,
    /// The same for the thread that forwards.
    pub forwarder_limited_s: usize,
    /// The same for its store.
    pub storer_limited_s: usize,
    /// In a valley with a rejoin, the busy time of the thread that forwards in each second.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub forwarder_ms_series: Option<Vec<u64>>,
    /// The same for its store.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub storer_ms_series: Option<Vec<u64>>,
    /// In a valley with a rejoin, the CPU time in each second.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cpu_ms_series: Option<Vec<u64>>,
    /// In a valley with a rejoin, the resident set at each second.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rss_mib_series: Option<Vec<u64>>,
    /// In a valley with a rejoin, the bytes delivered through the uplink in each second.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub uplink_bytes_series: Option<Vec<u64>>,
    /// The same for the bytes received through it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub inbound_bytes_series: Option<Vec<u64>>,
    /// In a valley with a rejoin, the most held bytes in each second.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub held_bytes_series: Option<Vec<u64>>,
    /// The same for its circuits.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub circuit_count_series: Option<Vec<u64>>,
    /// In a valley with a rejoin, the repairs started in each second.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub repair_count_series: Option<Vec<u64>>,
}

pub(super) fn summarize_relays(plan: &Plan, record: &Record) -> Vec<RelayReport> {
    let relays = record.relays.iter().map(|(&node, relay)| {
        let (planned, has_series) = (plan.topology.get_node(node), plan.starts_behind(node));
        let get_bytes = |direction| record.get_uplink_bytes(node, direction);
        let divide_bytes = |direction| {
            let is_selected = |uplink| uplink == (node, direction);
            (record.uplink_causes).divide_bytes(get_bytes(direction), is_selected)
        };
        RelayReport {
            node,
            valley: planned.valley,
            link_count: planned.neighbors.len(),
            baseline_rss_bytes: relay.baseline_rss_bytes.unwrap_or(0),
            peak_rss_bytes: relay.peak_rss_bytes,
            cpu_s: relay.cpu_ms.iter().sum::<u64>() as f64 / 1000.0,
            peak_held_bytes: relay.held_bytes.iter().copied().max().unwrap_or(0),
            peak_circuit_count: relay.circuit_counts.iter().copied().max().unwrap_or(0),
            repair_count: relay.repair_counts.iter().sum(),
            outbound_bytes_by_cause: divide_bytes(Direction::Outbound),
            inbound_bytes_by_cause: divide_bytes(Direction::Inbound),
            uplink_limited_s: count_limited_seconds(
                get_bytes(Direction::Outbound),
                convert_to_bytes_per_second(plan.scenario.links.relay_uplink_kbit_s),
            ),
            forwarder_limited_s: count_limited_seconds(&relay.forwarder_ms, Some(1000.0)),
            storer_limited_s: count_limited_seconds(&relay.storer_ms, Some(1000.0)),
            forwarder_ms_series: has_series.then(|| relay.forwarder_ms.clone()),
            storer_ms_series: has_series.then(|| relay.storer_ms.clone()),
            cpu_ms_series: has_series.then(|| relay.cpu_ms.clone()),
            rss_mib_series: has_series.then(|| relay.rss_mib.clone()),
            uplink_bytes_series: has_series.then(|| get_bytes(Direction::Outbound).to_vec()),
            inbound_bytes_series: has_series.then(|| get_bytes(Direction::Inbound).to_vec()),
            held_bytes_series: has_series.then(|| relay.held_bytes.clone()),
            circuit_count_series: has_series.then(|| relay.circuit_counts.clone()),
            repair_count_series: has_series.then(|| relay.repair_counts.clone()),
        }
    });
    relays.collect()
}

/// One direction of a link between relays.
#[derive(Debug, Clone, Serialize)]
pub struct BackhaulReport {
    /// The sending relay.
    pub sender: NodeIndex,
    /// The receiving relay.
    pub receiver: NodeIndex,
    /// Bytes received over the whole run.
    pub total_bytes: u64,
    /// Bytes received in the busiest second.
    pub peak_bytes: u64,
    /// The seconds in which the link was at least 90% used.
    pub limited_s: usize,
    /// If the receiver's valley has a rejoin, the bytes received in each second.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub series: Option<Vec<u64>>,
}

pub(super) fn summarize_backhaul(plan: &Plan, record: &Record) -> Vec<BackhaulReport> {
    let links = record
        .backhaul_bytes
        .iter()
        .map(|(&(sender, receiver), series)| BackhaulReport {
            sender,
            receiver,
            total_bytes: series.iter().sum(),
            peak_bytes: series.iter().copied().max().unwrap_or(0),
            limited_s: count_limited_seconds(
                series,
                convert_to_bytes_per_second(plan.scenario.links.backhaul.kbit_s),
            ),
            series: plan.starts_behind(receiver).then(|| series.clone()),
        });
    links.collect()
}

/// The load on one host.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct HostUsage {
    /// The host's index in `--hosts`.
    pub index: usize,
    /// The cores that the lab may use.
    pub core_count: usize,
    /// How busy those cores were in each second of the run.
    pub busy_percent: Vec<u8>,
    /// The nodes that it ran.
    pub nodes: BTreeSet<NodeIndex>,
    /// How long the nodes were connected in the warm-up, if there was one.
    pub warm_up_s: Option<f64>,
    /// The wall time of each phase of the command.
    pub phases_s: BTreeMap<Phase, f64>,
}

/// A part of the `run` command.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// Generating the plan, signing, and loading the history.
    History,
    /// The warm-up, with the wait for other hosts.
    WarmUp,
    /// Loading the backlog.
    Backlog,
    /// From the start of the workers to the stop, with the wait for other hosts.
    Measurement,
    /// From the stop until the last worker has written its record.
    Audit,
}

/// Whether a host, and not the product, limited a run.
#[derive(Debug, Clone, Serialize)]
pub struct HostReport {
    /// The host's index in `--hosts`.
    pub index: usize,
    /// The cores that the lab may use.
    pub core_count: usize,
    /// How busy its cores were from time 0 to the stop.
    pub busy_percent: usize,
    /// The seconds in which its cores were at least 95% busy.
    pub saturated_s: usize,
    /// The wall time of each phase of the command.
    pub phases_s: BTreeMap<Phase, f64>,
}

pub(super) fn summarize_hosts(record: &Record) -> Vec<HostReport> {
    let hosts = record.hosts.iter().map(|host| {
        let samples = || host.busy_percent.iter().copied();
        HostReport {
            index: host.index,
            core_count: host.core_count,
            busy_percent: samples().map(usize::from).sum::<usize>() / samples().len().max(1),
            saturated_s: samples()
                .filter(|&percent| percent >= SATURATED_PERCENT)
                .count(),
            phases_s: host.phases_s.clone(),
        }
    });
    let mut hosts: Vec<HostReport> = hosts.collect();
    hosts.sort_by_key(|host| host.index);
    hosts
}
