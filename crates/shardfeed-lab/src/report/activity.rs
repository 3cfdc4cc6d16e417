//! What devices and relays spent a catch-up on.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use shardfeed_sync::ByteCause;

use super::histogram::round_seconds;
use super::resources::{LIMITING_SHARE, convert_to_bytes_per_second};
use super::{Direction, Record};
use crate::plan::{NodeIndex, Plan};
use crate::step_meter::WorkTimes;

/// Bounds a device's record at about 3 kB, however long its catch-up takes.
const MAX_SERIES_LENGTH: usize = 180;

/// What a thread did or waited for. A device's wait gets the first one that applies.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Activity {
    /// It ran in a step. Helper threads that verify signatures do not count.
    Computing,
    /// It was blocked in a step: by the disk, or by a lock such as that of a helper thread.
    Disk,
    /// It could have run, and the host had no core or thread for it.
    Host,
    /// It executed the lab's writes and checks.
    LabCalls,
    /// The device's access link carried bytes, in the busier direction.
    Transferring,
    /// The node was offline, paused or stopped.
    Fault,
    /// The device's relay was paused or stopped.
    RelayDown,
    /// Its relay's uplink was at least 90% used toward the devices.
    RelayOutbound,
    /// The same in the other direction.
    RelayInbound,
    /// The same for its relay's forwarding thread.
    RelayProcessor,
    /// The same for its relay's store. On a relay, one thread waited for the other.
    RelayStore,
    /// The same for a backhaul link into its relay.
    Backhaul,
    /// The device had no link yet.
    Connecting,
    /// It waited while nothing of the above was full: for round trips, timers or other nodes.
    Idle,
}

/// Seconds or shares by activity.
#[derive(Debug, Clone, Default, PartialEq, Serialize)]
pub struct Activities(pub BTreeMap<Activity, f64>);

impl Activities {
    fn add_time(&mut self, activity: Activity, duration_s: f64) {
        if duration_s != 0.0 {
            *self.0.entry(activity).or_default() += duration_s;
        }
    }

    /// Adds `factor` times the values of `other`.
    pub(super) fn add_scaled(&mut self, other: &Self, factor: f64) {
        for (&activity, value) in &other.0 {
            self.add_time(activity, value * factor);
        }
    }

    fn sum_values(&self) -> f64 {
        self.0.values().sum()
    }

    /// Rounds to three decimals, and drops the zeros.
    pub(super) fn round_values(mut self) -> Self {
        (self.0.values_mut()).for_each(|value| *value = round_seconds(*value));
        self.0.retain(|_, value| *value != 0.0);
        self
    }

    /// Scales the values so that their sum is 1.
    pub(super) fn compute_shares(&self) -> Self {
        let mut shares = Self::default();
        shares.add_scaled(self, 1.0 / self.sum_values());
        shares.round_values()
    }
}

/// Lists the seconds of the run that `period` overlaps, each with the length of the overlap.
pub(super) fn list_overlaps(period: Range<f64>) -> impl Iterator<Item = (usize, f64)> {
    let seconds = period.start as usize..period.end.ceil() as usize;
    let overlaps = seconds.map(move |second| {
        let start_s = period.start.max(second as f64);
        (second, period.end.min(second as f64 + 1.0) - start_s)
    });
    overlaps.filter(|(_, overlap_s)| *overlap_s > 0.0)
}

/// Returns the mean of a series by second over `period`.
fn compute_mean(series: &[u64], period: &Range<f64>) -> f64 {
    let values = list_overlaps(period.clone())
        .map(|(second, overlap_s)| overlap_s * series.get(second).copied().unwrap_or(0) as f64);
    values.fold(0.0, |sum, value| sum + value) / (period.end - period.start).max(f64::EPSILON)
}

fn get_second_mut<T: Clone + Default>(series: &mut Vec<T>, second: usize) -> &mut T {
    series.resize(series.len().max(second + 1), T::default());
    &mut series[second]
}

fn is_interrupted(plan: &Plan, node: NodeIndex, time_s: f64) -> bool {
    let interruptions = plan.faults.get_node(node).list_interruptions();
    (interruptions.iter()).any(|periods| periods.find_gap(time_s) > time_s)
}

const WORK_ACTIVITIES: [Activity; 4] = [
    Activity::Computing,
    Activity::Disk,
    Activity::Host,
    Activity::LabCalls,
];

/// The microseconds of each of [`WORK_ACTIVITIES`] in each second of the run.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct WorkSeries(Vec<[u32; WORK_ACTIVITIES.len()]>);

impl WorkSeries {
    /// Adds `times`, which ended at `end_s`, to the seconds that they took.
    pub(super) fn add_times(&mut self, end_s: f64, times: WorkTimes) {
        let durations = [times.computing, times.disk, times.host, times.lab_calls];
        let total_s = durations.iter().map(|time| time.as_secs_f64()).sum::<f64>();
        for (second, overlap_s) in list_overlaps(end_s - total_s..end_s) {
            for (sum, time) in get_second_mut(&mut self.0, second)
                .iter_mut()
                .zip(durations)
            {
                *sum += (time.as_secs_f64() * overlap_s / total_s * 1e6).round() as u32;
            }
        }
    }

    /// Adds `share` of the work in `second` to `total`, and returns its duration.
    fn add_second_to(&self, total: &mut Activities, second: usize, share: f64) -> f64 {
        let values = self.0.get(second).copied().unwrap_or_default();
        let durations = values.map(|microseconds| f64::from(microseconds) / 1e6 * share);
        for (activity, duration_s) in WORK_ACTIVITIES.into_iter().zip(durations) {
            total.add_time(activity, duration_s);
        }
        durations.iter().sum()
    }
}

/// A device's access link in one second.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
struct AccessUsage {
    sent_bytes: u32,
    received_bytes: u32,
    /// The sender of the last received bytes.
    relay: Option<NodeIndex>,
}

/// The measurements of one device from its return until every device has its backlog.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct DeviceActivity {
    /// When it had handled a message of a relay or, if it has no access link, established any link.
    pub(super) linked_at_s: Option<f64>,
    work: WorkSeries,
    access: Vec<AccessUsage>,
    /// Each element of `work` and `access` is the mean of 2 to this power seconds.
    merge_count: u32,
    /// The device's own division of what it received from relays.
    causes: BTreeMap<ByteCause, i64>,
}

impl DeviceActivity {
    /// Averages adjacent seconds until at most [`MAX_SERIES_LENGTH`] elements remain. Nothing may be added afterwards.
    pub(crate) fn merge_seconds(mut self) -> Self {
        while self.work.0.len().max(self.access.len()) > MAX_SERIES_LENGTH {
            let work = self.work.0.chunks(2).map(|pair| {
                std::array::from_fn(|index| pair.iter().map(|times| times[index]).sum::<u32>() / 2)
            });
            let access = self.access.chunks(2).map(|pair| AccessUsage {
                sent_bytes: pair.iter().map(|usage| usage.sent_bytes).sum::<u32>() / 2,
                received_bytes: pair.iter().map(|usage| usage.received_bytes).sum::<u32>() / 2,
                relay: pair.iter().rev().find_map(|usage| usage.relay),
            });
            (self.work.0, self.access) = (work.collect(), access.collect());
            self.merge_count += 1;
        }
        self
    }

    /// Adds a step that ended at `time_s`.
    pub(crate) fn add_step(&mut self, time_s: f64, times: WorkTimes, is_linked: bool) {
        self.work.add_times(time_s, times);
        self.linked_at_s = self.linked_at_s.or(is_linked.then_some(time_s));
    }

    pub(crate) fn add_causes(&mut self, changes: impl Iterator<Item = (ByteCause, i64)>) {
        for (cause, change) in changes {
            *self.causes.entry(cause).or_default() += change;
        }
    }

    pub(super) fn list_causes(&self) -> impl Iterator<Item = (ByteCause, u64)> {
        (self.causes.iter()).map(|(&cause, &byte_count)| (cause, byte_count.max(0) as u64))
    }

    pub(crate) fn add_sent_bytes(&mut self, time_s: f64, byte_count: usize) {
        get_second_mut(&mut self.access, time_s as usize).sent_bytes += byte_count as u32;
    }

    pub(crate) fn add_received_bytes(&mut self, time_s: f64, relay: NodeIndex, byte_count: usize) {
        let usage = get_second_mut(&mut self.access, time_s as usize);
        usage.received_bytes += byte_count as u32;
        usage.relay = Some(relay);
    }

    /// Returns the last relay from which the device received bytes before `time_s`.
    pub(super) fn find_last_relay(&self, time_s: f64) -> Option<NodeIndex> {
        let length = (time_s.ceil() as usize).div_ceil(1 << self.merge_count);
        self.access
            .iter()
            .take(length)
            .rev()
            .find_map(|usage| usage.relay)
    }
}

/// The use of one relay over a period.
#[derive(Debug, Clone, Serialize)]
pub struct RelayActivityReport {
    /// The relay.
    pub node: NodeIndex,
    /// The shares of the time of the thread that forwards and runs the steps.
    pub engine_shares: Activities,
    /// The same for the thread that imports and commits.
    pub storer_shares: Activities,
    /// The mean number of cores that its process used, without the slowdown.
    pub core_count: f64,
    /// The used share of its uplink toward the devices; 0 if that has no rate.
    pub outbound_share: f64,
    /// The same in the other direction.
    pub inbound_share: f64,
    /// The same for the busiest backhaul link into the relay.
    pub backhaul_share: f64,
}

/// Joins the measurements of devices with those of their relays.
pub(super) struct ActivityAnalysis<'a> {
    plan: &'a Plan,
    record: &'a Record,
    /// For each relay and second, the first of its resources that was full.
    bottlenecks: BTreeMap<(NodeIndex, usize), Activity>,
}

impl<'a> ActivityAnalysis<'a> {
    pub(super) fn new(plan: &'a Plan, record: &'a Record) -> Self {
        let mut analysis = Self {
            plan,
            record,
            bottlenecks: BTreeMap::new(),
        };
        for &relay in record.relays.keys() {
            for (activity, series, capacity) in analysis.list_resources(relay) {
                for (second, &value) in series.iter().enumerate() {
                    if value as f64 >= capacity * LIMITING_SHARE {
                        (analysis.bottlenecks.entry((relay, second))).or_insert(activity);
                    }
                }
            }
        }
        analysis
    }

    /// Lists the resources of `relay`, each with its use in each second and its capacity.
    fn list_resources(&self, relay: NodeIndex) -> Vec<(Activity, &'a [u64], f64)> {
        let (links, record) = (&self.plan.scenario.links, self.record);
        let [uplink_rate, backhaul_rate] = [links.relay_uplink_kbit_s, links.backhaul.kbit_s]
            .map(|kbit_s| convert_to_bytes_per_second(kbit_s).unwrap_or(f64::INFINITY));
        let [outbound, inbound] = [Direction::Outbound, Direction::Inbound]
            .map(|direction| record.get_uplink_bytes(relay, direction));
        let samples = &record.relays[&relay];
        let mut resources = vec![
            (Activity::RelayOutbound, outbound, uplink_rate),
            (Activity::RelayInbound, inbound, uplink_rate),
            (Activity::RelayProcessor, &samples.forwarder_ms, 1000.0),
            (Activity::RelayStore, &samples.storer_ms, 1000.0),
        ];
        let backhaul = (record.backhaul_bytes.iter())
            .filter(|((_, receiver), _)| *receiver == relay)
            .map(|(_, series)| (Activity::Backhaul, series.as_slice(), backhaul_rate));
        resources.extend(backhaul);
        resources
    }

    /// Divides `period`, which starts at the return of the device `node`, in seconds.
    pub(super) fn divide_device_time(&self, node: NodeIndex, period: Range<f64>) -> Activities {
        let (mut total, unmeasured) = (Activities::default(), DeviceActivity::default());
        let device = self.record.activities.get(&node).unwrap_or(&unmeasured);
        let rate = convert_to_bytes_per_second(self.plan.scenario.links.access.kbit_s);
        let mut relay = self.plan.topology.find_relay(node);
        for (second, overlap_s) in list_overlaps(period.clone()) {
            let start_s = period.start.max(second as f64);
            // Nothing is measured before the return.
            let share = overlap_s / (second as f64 + 1.0 - start_s);
            let index = second >> device.merge_count;
            let usage = device.access.get(index).copied().unwrap_or_default();
            relay = usage.relay.or(relay);
            let work_s = device.work.add_second_to(&mut total, index, share);
            let free_s = (overlap_s - work_s).max(0.0);
            let byte_count = f64::from(usage.sent_bytes.max(usage.received_bytes));
            let transfer_s = rate.map_or(0.0, |rate| free_s.min(byte_count / rate * share));
            total.add_time(Activity::Transferring, transfer_s);
            let time_s = start_s + overlap_s / 2.0;
            let is_linked = device.linked_at_s.is_some_and(|at_s| at_s <= time_s);
            let otherwise = if is_linked {
                Activity::Idle
            } else {
                Activity::Connecting
            };
            let cause = self.find_obstacle(node, relay, time_s).unwrap_or(otherwise);
            total.add_time(cause, free_s - transfer_s);
        }
        total
    }

    /// A device without a `relay` depends on all those of its valley.
    fn find_obstacle(
        &self,
        node: NodeIndex,
        relay: Option<NodeIndex>,
        time_s: f64,
    ) -> Option<Activity> {
        let topology = &self.plan.topology;
        let find_bottleneck = |relay| self.bottlenecks.get(&(relay, time_s as usize)).copied();
        match relay {
            _ if is_interrupted(self.plan, node, time_s) => Some(Activity::Fault),
            Some(relay) if is_interrupted(self.plan, relay, time_s) => Some(Activity::RelayDown),
            Some(relay) => find_bottleneck(relay),
            None => (topology.list_valley_relays(topology.get_node(node).valley))
                .filter_map(find_bottleneck)
                .min(),
        }
    }

    /// Returns `None` if the host of `relay` left no record.
    pub(super) fn summarize_relay(
        &self,
        relay: NodeIndex,
        period: &Range<f64>,
    ) -> Option<RelayActivityReport> {
        let samples = self.record.relays.get(&relay)?;
        let storer_wait_ms =
            compute_mean(&samples.storer_ms, period) - compute_mean(&samples.forwarder_ms, period);
        let duration_s = period.end - period.start;
        let compute_shares = |work: &WorkSeries, storer_wait_s: f64| {
            let mut total = Activities::default();
            total.add_time(Activity::RelayStore, storer_wait_s.max(0.0));
            for (second, overlap_s) in list_overlaps(period.clone()) {
                match is_interrupted(self.plan, relay, second as f64 + 0.5) {
                    true => total.add_time(Activity::Fault, overlap_s),
                    false => _ = work.add_second_to(&mut total, second, overlap_s),
                }
            }
            total.add_time(Activity::Idle, (duration_s - total.sum_values()).max(0.0));
            total.compute_shares()
        };
        let compute_use = |selected: Activity| {
            let shares = (self.list_resources(relay).into_iter())
                .filter(|(activity, ..)| *activity == selected)
                .map(|(_, series, capacity)| compute_mean(series, period) / capacity);
            round_seconds(shares.fold(0.0, f64::max))
        };
        Some(RelayActivityReport {
            node: relay,
            engine_shares: compute_shares(
                &samples.engine_work,
                storer_wait_ms / 1000.0 * duration_s,
            ),
            storer_shares: compute_shares(&samples.storer_work, 0.0),
            core_count: round_seconds(compute_mean(&samples.cpu_ms, period) / 1000.0),
            outbound_share: compute_use(Activity::RelayOutbound),
            inbound_share: compute_use(Activity::RelayInbound),
            backhaul_share: compute_use(Activity::Backhaul),
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::scenario::Scenario;

    #[test]
    fn device_time_is_divided_by_its_own_work_and_the_state_of_its_relay() {
        // Each link carries 1,000 bytes per second, and the relay is down from 4 to 5 s.
        let text = "name = 'test'; seed = 1; population.members = 2; \
            links = { relay_uplink_kbit_s = 8, access.kbit_s = 8 }; \
            events = [{ at_s = 0.5, kind = 'rejoin', devices = 1, outage_hours = 1 }, \
            { at_s = 4, kind = 'crash', target = 'relays', share = 1, duration_s = 1 }]";
        let scenario = Scenario::parse(&text.replace("; ", "\n"), &[]).unwrap();
        let (plan, mut record) = (Plan::generate(scenario).unwrap(), Record::default());
        let relay = plan.topology.relays.start;
        record.relays.entry(relay).or_default().forwarder_ms = vec![0, 0, 0, 950];
        record.add_uplink_bytes((relay, Direction::Outbound), 2, 1000);
        let device = record.activities.entry(0).or_default();
        let times = WorkTimes {
            computing: Duration::from_millis(300),
            disk: Duration::from_millis(100),
            ..WorkTimes::default()
        };
        device.add_step(1.4, times, true);
        device.add_received_bytes(2.5, relay, 250);
        device.add_sent_bytes(2.5, 100);

        let analysis = ActivityAnalysis::new(&plan, &record);
        let expected = [
            (Activity::Connecting, 0.5),
            (Activity::Computing, 0.3),
            (Activity::Disk, 0.1),
            (Activity::Idle, 0.6 + 0.5),
            (Activity::Transferring, 0.25),
            (Activity::RelayOutbound, 0.75),
            (Activity::RelayProcessor, 1.0),
            (Activity::RelayDown, 1.0),
        ];
        let actual = analysis.divide_device_time(0, 0.5..5.5).round_values();
        assert_eq!(actual, Activities(expected.into()));
        let report = analysis.summarize_relay(relay, &(1.0..5.0)).unwrap();
        assert_eq!(report.outbound_share, 0.25);
        assert_eq!(report.engine_shares.0[&Activity::Fault], 0.25);
    }

    #[test]
    fn long_catch_up_has_a_short_record_with_the_same_totals() {
        let text = "name = 'test'\nseed = 1\npopulation.members = 2\nlinks.access.kbit_s = 8";
        let plan = Plan::generate(Scenario::parse(text, &[]).unwrap()).unwrap();
        let (mut device, mut record) = (DeviceActivity::default(), Record::default());
        for second in (0..1000).step_by(2) {
            let times = WorkTimes {
                computing: Duration::from_millis(200),
                ..WorkTimes::default()
            };
            device.add_step(f64::from(second) + 0.5, times, true);
            device.add_received_bytes(second.into(), plan.topology.relays.start, 400);
        }
        let device = device.merge_seconds();
        assert!(shardfeed_core::codec::encode_value(&device).len() < 3000);
        record.activities.insert(0, device);
        let actual = ActivityAnalysis::new(&plan, &record).divide_device_time(0, 0.0..1000.0);
        let expected = [
            (Activity::Computing, 100.0),
            (Activity::Transferring, 200.0),
            (Activity::Idle, 700.0),
        ];
        assert_eq!(actual.round_values(), Activities(expected.into()));
    }
}
