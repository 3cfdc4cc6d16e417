//! Catch-up times and byte totals of one `rejoin` event.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use shardfeed_sync::ByteCause;

use super::breakdown::{Breakdown, compute_breakdown};
use super::histogram::{compute_percentile, round_seconds};
use super::stages::{StagesReport, summarize_stages};
use super::{CatchUpRecord, Check, Direction, Histogram, Receiver, Record, Violations};
use crate::plan::{CatchUpBound, LinkClass, NodeIndex, Plan};

/// The outcome of one `rejoin` event. Byte totals cover time 0 to the last device's finish. The times
/// and bounds outside `stages` leave out the devices that return asleep.
#[derive(Debug, Clone, Serialize)]
pub struct RejoinReport {
    /// The event's index in the scenario.
    pub event: usize,
    /// The event's time.
    pub at_s: f64,
    /// The devices of the event.
    pub device_count: usize,
    /// Devices without any link. They are not in the percentiles.
    pub isolated_count: usize,
    /// Devices that had not finished at `run.duration_s`. They are in the percentiles.
    pub unfinished_count: usize,
    /// The median catch-up time.
    pub p50_s: f64,
    /// The 99th percentile.
    pub p99_s: f64,
    /// The longest catch-up time.
    pub max_s: f64,
    /// The 99th percentile of the download alone.
    pub download_p99_s: f64,
    /// The 99th percentile of the upload alone.
    pub upload_p99_s: f64,
    /// The 99th percentile of the download of public topics.
    pub public_p99_s: f64,
    /// The 99th percentile of the download of groups.
    pub groups_p99_s: f64,
    /// The least time that any protocol needs: contents and one signature per run through the
    /// tightest of uplinks, backhaul and access links, with one copy per LAN component, and no
    /// entry before its author has returned.
    pub bound_s: f64,
    /// The same if every event with a smaller bound meets its own joint bound, and the
    /// announcements of restored devices are delivered too.
    pub joint_bound_s: f64,
    /// The time that `useful_bytes` need through the relays with no overhead and no LAN.
    pub relay_floor_s: f64,
    /// The entries that the devices lacked.
    pub entry_count: u64,
    /// The content bytes of those entries.
    pub useful_bytes: u64,
    /// Bytes that the devices received on all links.
    pub wire_bytes: u64,
    /// Bytes that the devices received from relays.
    pub relay_bytes: u64,
    /// The same by cause.
    pub relay_bytes_by_cause: BTreeMap<ByteCause, u64>,
    /// Bytes that the relays of the devices' valleys received on access links.
    pub upstream_bytes: u64,
    /// The same by cause.
    pub upstream_bytes_by_cause: BTreeMap<ByteCause, u64>,
    /// Bytes that those relays received from other relays.
    pub backhaul_bytes: u64,
    /// When direct chats, the newest entries and everything had arrived.
    pub stages: StagesReport,
    /// Where the time went.
    pub breakdown: Breakdown,
    /// Per-second values from time 0 on.
    pub series: RejoinSeries,
}

/// The course of one `rejoin` event; element `n` covers second `n` of the run.
#[derive(Debug, Clone, Serialize)]
pub struct RejoinSeries {
    /// Devices that had finished by the end of the second.
    pub finished_count: Vec<u64>,
    /// Bytes received from relays.
    pub relay_bytes: Vec<u64>,
    /// The use of the valleys' uplinks toward all devices, in percent of their rate.
    pub uplink_percent: Vec<u64>,
    /// Bytes received on LAN links.
    pub lan_bytes: Vec<u64>,
    /// Bytes that the valleys' relays received on access links.
    pub upstream_bytes: Vec<u64>,
    /// Bytes that the valleys' relays received from other relays.
    pub backhaul_bytes: Vec<u64>,
}

/// One device's backlog, and the run times at which its clock started and its phases ended.
#[derive(Default)]
pub(super) struct DeviceTimes {
    pub(super) node: NodeIndex,
    pub(super) useful_bytes: u64,
    pub(super) own_bound_s: f64,
    pub(super) has_upload: bool,
    pub(super) start_s: f64,
    pub(super) linked_at_s: f64,
    pub(super) received_at_s: f64,
    pub(super) uploaded_at_s: f64,
    pub(super) public_received_at_s: f64,
    pub(super) groups_received_at_s: f64,
}

impl DeviceTimes {
    pub(super) fn get_finish_s(&self) -> f64 {
        self.received_at_s.max(self.uploaded_at_s)
    }

    pub(super) fn get_duration_s(&self) -> f64 {
        self.get_finish_s() - self.start_s
    }
}

/// Returns, for each device with a backlog, when peers had stored all of it; infinity if never.
fn compute_upload_times(plan: &Plan, record: &Record) -> BTreeMap<NodeIndex, f64> {
    let mut times = BTreeMap::new();
    for (&entry, &time_ms) in &record.upload_times_ms {
        let time_s = if time_ms == u32::MAX {
            f64::INFINITY
        } else {
            f64::from(time_ms) / 1000.0
        };
        if let Some(source) = plan.traffic.get_entry(entry).source {
            times
                .entry(source)
                .and_modify(|latest_s| *latest_s = time_s.max(*latest_s))
                .or_insert(time_s);
        }
    }
    times
}

/// Returns the latency of live entries whose receiver or author was catching up at the write.
pub(super) fn merge_catch_up_latencies(plan: &Plan, record: &Record) -> Histogram {
    let received_times: BTreeMap<NodeIndex, f64> = (record.catch_ups.iter())
        .filter_map(|device| Some((device.node, device.received_at_s?)))
        .collect();
    let mut total = record.live_to_catching_up.clone();
    for (&index, histogram) in &record.live_from_rejoining {
        let entry = plan.traffic.get_entry(index);
        let received_at_s = entry.source.and_then(|source| received_times.get(&source));
        if received_at_s.is_none_or(|&time_s| entry.time_s < time_s) {
            total.merge(histogram);
        }
    }
    total
}

pub(super) fn summarize_rejoin(
    plan: &Plan,
    event: usize,
    bounds: &[CatchUpBound],
    record: &Record,
    stop_s: f64,
    violations: &mut Violations,
) -> RejoinReport {
    let upload_times = compute_upload_times(plan, record);
    let own_bounds = BTreeMap::from_iter(bounds.iter().map(|bound| (bound.node, bound.own_s)));
    let (mut devices, mut times, mut unfinished_count) = (Vec::new(), Vec::new(), 0);
    let mut finish_times = Vec::new();
    for device in &record.catch_ups {
        let Some(rejoin) = plan
            .faults
            .get_node(device.node)
            .rejoin
            .filter(|rejoin| rejoin.event == event)
        else {
            continue;
        };
        devices.push(device);
        if plan.topology.get_node(device.node).neighbors.is_empty() {
            continue;
        }
        let received_at_s = device.received_at_s.unwrap_or(f64::INFINITY);
        let uploaded_at_s = upload_times.get(&device.node).copied().unwrap_or(0.0);
        if received_at_s.max(uploaded_at_s) > plan.scenario.run.duration_s {
            unfinished_count += 1;
            let name = plan.describe_node(device.node);
            violations.add(
                Check::Unfinished,
                format!(
                    "{name} did not catch up by \
             run.duration_s: download ended at {received_at_s:.1} s, upload at {uploaded_at_s:.1} s"
                ),
            );
        }
        finish_times.push((device, received_at_s.max(uploaded_at_s)));
        if plan.returns_asleep(device.node) {
            continue;
        }
        let clamp_time = |time_s: f64| time_s.min(stop_s).max(rejoin.at_s);
        let activity = record.activities.get(&device.node);
        let linked_at_s = activity.and_then(|activity| activity.linked_at_s);
        times.push(DeviceTimes {
            node: device.node,
            useful_bytes: device.useful_bytes,
            own_bound_s: own_bounds[&device.node],
            has_upload: upload_times.contains_key(&device.node),
            linked_at_s: clamp_time(linked_at_s.unwrap_or(stop_s)),
            start_s: rejoin.at_s,
            received_at_s: clamp_time(received_at_s),
            uploaded_at_s: clamp_time(uploaded_at_s),
            public_received_at_s: clamp_time(device.public_received_at_s.unwrap_or(stop_s)),
            groups_received_at_s: clamp_time(device.groups_received_at_s.unwrap_or(stop_s)),
        });
    }
    let valleys: BTreeSet<u32> = devices
        .iter()
        .map(|device| plan.topology.get_node(device.node).valley)
        .collect();
    let series = collect_series(plan, event, record, &valleys, &times);
    let durations = || times.iter().map(DeviceTimes::get_duration_s);
    let compute_p99 = |get_end_s: fn(&DeviceTimes) -> f64| {
        compute_percentile(
            times
                .iter()
                .map(|device| get_end_s(device) - device.start_s),
            99,
        )
    };
    let relay_bytes = series.relay_bytes.iter().sum();
    RejoinReport {
        event,
        at_s: plan.scenario.events[event].at_s,
        device_count: devices.len(),
        isolated_count: devices.len() - finish_times.len(),
        unfinished_count,
        p50_s: compute_percentile(durations(), 50),
        p99_s: compute_percentile(durations(), 99),
        max_s: compute_percentile(durations(), 100),
        download_p99_s: compute_p99(|device| device.received_at_s),
        upload_p99_s: compute_p99(|device| device.uploaded_at_s),
        public_p99_s: compute_p99(|device| device.public_received_at_s),
        groups_p99_s: compute_p99(|device| device.groups_received_at_s),
        bound_s: compute_percentile(bounds.iter().map(|bound| bound.separate_s), 99),
        joint_bound_s: compute_percentile(bounds.iter().map(|bound| bound.joint_s), 99),
        relay_floor_s: compute_relay_floor(plan, &devices),
        entry_count: devices.iter().map(|device| device.entry_count).sum(),
        useful_bytes: devices.iter().map(|device| device.useful_bytes).sum(),
        wire_bytes: relay_bytes + series.lan_bytes.iter().sum::<u64>(),
        relay_bytes,
        relay_bytes_by_cause: (record.causes).divide_bytes(&series.relay_bytes, |receiver| {
            receiver == Receiver::Rejoin(event)
        }),
        upstream_bytes_by_cause: record.causes.divide_bytes(
            &series.upstream_bytes,
            |receiver| matches!(receiver, Receiver::Relay(valley) if valleys.contains(&valley)),
        ),
        upstream_bytes: series.upstream_bytes.iter().sum(),
        backhaul_bytes: series.backhaul_bytes.iter().sum(),
        stages: summarize_stages(plan, &finish_times, stop_s),
        breakdown: compute_breakdown(plan, event, record, &valleys, &times),
        series,
    }
}

fn collect_series(
    plan: &Plan,
    event: usize,
    record: &Record,
    valleys: &BTreeSet<u32>,
    times: &[DeviceTimes],
) -> RejoinSeries {
    let second_count = times
        .iter()
        .map(DeviceTimes::get_finish_s)
        .fold(0.0, f64::max) as usize
        + 1;
    let sum_bytes = |is_relay: bool, link_class| {
        let mut series = record.sum_received_bytes(|receiver, class| {
            class == link_class
                && match receiver {
                    Receiver::Relay(valley) => is_relay && valleys.contains(&valley),
                    _ => !is_relay && receiver == Receiver::Rejoin(event),
                }
        });
        series.resize(second_count, 0);
        series
    };
    let count_finished = |second| {
        times
            .iter()
            .filter(|device| device.get_finish_s() as usize <= second)
            .count() as u64
    };
    let relays = || (valleys.iter()).flat_map(|&valley| plan.topology.list_valley_relays(valley));
    let compute_uplink_percent = |second: usize| {
        let bytes: u64 = relays()
            .filter_map(|relay| {
                record
                    .get_uplink_bytes(relay, Direction::Outbound)
                    .get(second)
            })
            .sum();
        let kbit_s = plan
            .scenario
            .links
            .relay_uplink_kbit_s
            .unwrap_or(f64::INFINITY);
        (100.0 * bytes as f64 / (kbit_s * 125.0 * relays().count() as f64)).round() as u64
    };
    RejoinSeries {
        uplink_percent: (0..second_count).map(compute_uplink_percent).collect(),
        finished_count: (0..second_count).map(count_finished).collect(),
        relay_bytes: sum_bytes(false, LinkClass::Access),
        lan_bytes: sum_bytes(false, LinkClass::Lan),
        upstream_bytes: sum_bytes(true, LinkClass::Access),
        backhaul_bytes: sum_bytes(true, LinkClass::Backhaul),
    }
}

/// Returns the time that the busiest valley's useful bytes need through its relays' uplinks, or
/// that the p99 device's need through its access link if that is longer.
fn compute_relay_floor(plan: &Plan, devices: &[&CatchUpRecord]) -> f64 {
    let links = &plan.scenario.links;
    let relay_count = f64::from(plan.scenario.topology.relays_per_valley);
    let compute_transfer_s = |bytes: f64, kbit_s: Option<f64>| {
        kbit_s
            .filter(|rate| *rate > 0.0)
            .map_or(0.0, |rate| bytes / 125.0 / rate)
    };
    let mut valley_bytes = BTreeMap::<u32, u64>::new();
    for device in devices {
        *valley_bytes
            .entry(plan.topology.get_node(device.node).valley)
            .or_default() += device.useful_bytes;
    }
    let busiest_bytes = valley_bytes.into_values().max().unwrap_or(0) as f64;
    let device_bytes =
        compute_percentile(devices.iter().map(|device| device.useful_bytes as f64), 99);
    let uplink_s = compute_transfer_s(
        busiest_bytes,
        links.relay_uplink_kbit_s.map(|rate| rate * relay_count),
    );
    round_seconds(uplink_s.max(compute_transfer_s(device_bytes, links.access.kbit_s)))
}
