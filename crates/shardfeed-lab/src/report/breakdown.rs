//! Where the time of one `rejoin` event went: by phase, by host, by activity, and for the last devices.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;

use super::activity::{Activities, Activity, ActivityAnalysis, RelayActivityReport};
use super::histogram::{compute_percentile, round_seconds};
use super::rejoin::DeviceTimes;
use super::{LatencyReport, Record};
use crate::plan::{NodeIndex, Plan};

/// The times from each device's return to the end of each phase. The phases overlap.
#[derive(Debug, Clone, Serialize)]
pub struct PhaseReport {
    /// It has handled a message of a relay or, without an access link, established any link.
    pub link: LatencyReport,
    /// Other nodes have committed its own backlog. Devices without one are left out.
    pub upload: LatencyReport,
    /// It has committed the backlog of its public topics.
    pub public: LatencyReport,
    /// The same for its groups.
    pub groups: LatencyReport,
    /// Both directions are committed. This is the catch-up time.
    pub durable: LatencyReport,
}

/// The catch-ups on one host.
#[derive(Debug, Clone, Serialize)]
pub struct HostCatchUpReport {
    /// The host's index in `--hosts`.
    pub index: usize,
    /// The catch-up times.
    #[serde(flatten)]
    pub times: LatencyReport,
    /// The shares of those times.
    pub shares: Activities,
}

/// One of the slowest devices.
#[derive(Debug, Clone, Serialize)]
pub struct SlowDeviceReport {
    /// The device.
    pub node: NodeIndex,
    /// Its host.
    pub host: Option<usize>,
    /// The last relay from which it received bytes.
    pub relay: Option<NodeIndex>,
    /// Its catch-up time.
    pub catch_up_s: f64,
    /// The least time that the access links of its LAN component allow.
    pub own_bound_s: f64,
    /// The content that it lacked.
    pub useful_bytes: u64,
    /// The phase that ended last.
    pub last_phase: &'static str,
    /// Whether it was offline, paused or stopped at some time of its catch-up.
    pub has_fault: bool,
    /// Whether it is in a `mass_restore` event.
    pub is_restored: bool,
    /// The activity on which it spent the most time beyond the mean of all devices.
    pub cause: Option<Activity>,
    /// The seconds of its catch-up.
    pub activities_s: Activities,
}

/// The slowest 1% of the devices, beside all of them.
#[derive(Debug, Clone, Serialize)]
pub struct TailReport {
    /// How many seconds more than the mean of all devices they spent on each activity, on average.
    pub excess_s: Activities,
    /// The median of `own_bound_s` over all devices.
    pub typical_own_bound_s: f64,
    /// The median of `useful_bytes` over all devices.
    pub typical_useful_bytes: u64,
    /// The share of all devices for which `has_fault` holds.
    pub typical_fault_share: f64,
    /// Slowest first.
    pub devices: Vec<SlowDeviceReport>,
}

/// Where the time of one `rejoin` event went.
#[derive(Debug, Clone, Serialize)]
pub struct Breakdown {
    /// When the phases ended.
    pub phases: PhaseReport,
    /// The time of the run at which 90% of the devices had finished.
    pub p90_at_s: f64,
    /// The shares of the devices' time from each one's return until its finish or `p90_at_s`.
    pub device_shares: Activities,
    /// The relays of the devices' valleys, from the event's time until `p90_at_s`.
    pub relays: Vec<RelayActivityReport>,
    /// One element per host with devices of the event.
    pub hosts: Vec<HostCatchUpReport>,
    /// The slowest devices.
    pub tail: TailReport,
}

pub(super) fn compute_breakdown(
    plan: &Plan,
    event: usize,
    record: &Record,
    valleys: &BTreeSet<u32>,
    devices: &[DeviceTimes],
) -> Breakdown {
    let analysis = ActivityAnalysis::new(plan, record);
    let p90_at_s = compute_percentile(devices.iter().map(DeviceTimes::get_finish_s), 90);
    let divide_time = |device: &DeviceTimes, end_s: f64| {
        analysis.divide_device_time(
            device.node,
            device.start_s..device.get_finish_s().min(end_s),
        )
    };
    let (mut early, mut hosts) = (
        Activities::default(),
        BTreeMap::<_, (Vec<_>, Activities)>::new(),
    );
    let mut catch_ups = Vec::new();
    for device in devices {
        early.add_scaled(&divide_time(device, p90_at_s), 1.0);
        let activities = divide_time(device, f64::INFINITY);
        if let Some(host) = record.find_host(device.node) {
            let (durations, total) = hosts.entry(host).or_default();
            durations.push(device.get_duration_s());
            total.add_scaled(&activities, 1.0);
        }
        catch_ups.push((device, activities));
    }
    let summarize_phase = |get_end_s: fn(&DeviceTimes) -> Option<f64>| {
        (devices.iter())
            .filter_map(|device| Some(get_end_s(device)? - device.start_s))
            .collect()
    };
    let period = plan.scenario.events[event].at_s..p90_at_s;
    Breakdown {
        phases: PhaseReport {
            link: summarize_phase(|device| Some(device.linked_at_s)),
            upload: summarize_phase(|device| device.has_upload.then_some(device.uploaded_at_s)),
            public: summarize_phase(|device| Some(device.public_received_at_s)),
            groups: summarize_phase(|device| Some(device.groups_received_at_s)),
            durable: summarize_phase(|device| Some(device.get_finish_s())),
        },
        p90_at_s,
        device_shares: early.compute_shares(),
        relays: (valleys.iter())
            .flat_map(|&valley| plan.topology.list_valley_relays(valley))
            .filter_map(|relay| analysis.summarize_relay(relay, &period))
            .collect(),
        hosts: (hosts.into_iter())
            .map(|(index, (durations, total))| HostCatchUpReport {
                index,
                times: durations.into_iter().collect(),
                shares: total.compute_shares(),
            })
            .collect(),
        tail: summarize_tail(plan, record, catch_ups),
    }
}

fn summarize_tail(
    plan: &Plan,
    record: &Record,
    mut catch_ups: Vec<(&DeviceTimes, Activities)>,
) -> TailReport {
    catch_ups
        .sort_by(|(left, _), (right, _)| right.get_duration_s().total_cmp(&left.get_duration_s()));
    let iter_devices = || catch_ups.iter().map(|(device, _)| *device);
    let has_fault = |device: &DeviceTimes| {
        let interruptions = plan.faults.get_node(device.node).list_interruptions();
        let period = device.start_s..device.get_finish_s();
        interruptions
            .iter()
            .any(|periods| periods.overlaps(&period))
    };
    let mut mean = Activities::default();
    for (_, activities) in &catch_ups {
        mean.add_scaled(activities, 1.0 / catch_ups.len() as f64);
    }
    let slowest = &catch_ups[..catch_ups.len().div_ceil(100)];
    let (mut mean_excess, mut devices) = (Activities::default(), Vec::new());
    for (device, activities) in slowest {
        let mut excess = activities.clone();
        excess.add_scaled(&mean, -1.0);
        mean_excess.add_scaled(&excess, 1.0 / slowest.len() as f64);
        let cause = (excess.0.into_iter()).max_by(|left, right| left.1.total_cmp(&right.1));
        let activity = record.activities.get(&device.node);
        devices.push(SlowDeviceReport {
            node: device.node,
            host: record.find_host(device.node),
            relay: activity.and_then(|activity| activity.find_last_relay(device.get_finish_s())),
            catch_up_s: round_seconds(device.get_duration_s()),
            own_bound_s: round_seconds(device.own_bound_s),
            useful_bytes: device.useful_bytes,
            last_phase: match device.get_finish_s() {
                end_s if end_s <= device.groups_received_at_s => "groups",
                end_s if end_s <= device.public_received_at_s => "public",
                _ => "upload",
            },
            has_fault: has_fault(device),
            is_restored: plan.faults.get_node(device.node).is_restored,
            cause: cause.map(|(activity, _)| activity),
            activities_s: activities.clone().round_values(),
        });
    }
    let compute_median =
        |get_value: fn(&DeviceTimes) -> f64| compute_percentile(iter_devices().map(get_value), 50);
    let fault_count = iter_devices().filter(|device| has_fault(device)).count();
    TailReport {
        excess_s: mean_excess.round_values(),
        typical_own_bound_s: compute_median(|device| device.own_bound_s),
        typical_useful_bytes: compute_median(|device| device.useful_bytes as f64) as u64,
        typical_fault_share: round_seconds(fault_count as f64 / catch_ups.len().max(1) as f64),
        devices,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::report::HostUsage;
    use crate::scenario::Scenario;
    use crate::step_meter::WorkTimes;

    #[test]
    fn slow_host_shows_in_its_percentiles_and_as_the_cause_of_the_tail() {
        let text = "name = 'test'\nseed = 1\npopulation.members = 10\n\
            events = [{ at_s = 1, kind = 'rejoin', devices = 10, outage_hours = 1 }]";
        let plan = Plan::generate(Scenario::parse(text, &[]).unwrap()).unwrap();
        let mut record = Record::default();
        for (index, nodes) in [(0, 0..9), (1, 9..10)] {
            record.hosts.push(HostUsage {
                index,
                nodes: nodes.collect(),
                ..HostUsage::default()
            });
        }
        // Device n takes n + 1 seconds, except the last one. It waits for a core from 11 to 41 s.
        let devices = Vec::from_iter((0..10).map(|node| {
            let end_s = if node == 9 { 41.0 } else { f64::from(node + 2) };
            let activity = record.activities.entry(node).or_default();
            activity.add_step(1.0, WorkTimes::default(), true);
            DeviceTimes {
                node,
                start_s: 1.0,
                linked_at_s: 1.0,
                received_at_s: end_s,
                public_received_at_s: end_s,
                ..DeviceTimes::default()
            }
        }));
        let times = WorkTimes {
            host: std::time::Duration::from_secs(30),
            ..WorkTimes::default()
        };
        let activity = record.activities.get_mut(&9).unwrap();
        activity.add_step(41.0, times, true);

        let breakdown = compute_breakdown(&plan, 0, &record, &[0].into(), &devices);
        let durable = breakdown.phases.durable;
        assert_eq!(
            [durable.p50_s, durable.p90_s, durable.max_s],
            [5.0, 9.0, 40.0]
        );
        assert_eq!(breakdown.phases.upload.count, 0);
        assert_eq!(breakdown.p90_at_s, 10.0);
        assert_eq!(breakdown.device_shares.0, [(Activity::Idle, 1.0)].into());
        assert_eq!(
            [0, 1].map(|host| breakdown.hosts[host].times.max_s),
            [9.0, 40.0]
        );
        let [slowest] = &breakdown.tail.devices[..] else {
            panic!("expected one device: {:?}", breakdown.tail);
        };
        assert_eq!((slowest.host, slowest.last_phase), (Some(1), "public"));
        assert_eq!(slowest.cause, Some(Activity::Host));
        let expected = [(Activity::Host, 27.0), (Activity::Idle, 4.5)];
        assert_eq!(breakdown.tail.excess_s.0, expected.into());
    }
}
