//! The measurements and findings of a set of nodes. Entries are checked where they are stored, so a
//! record holds only totals and what must be joined across hosts.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::Path;

use anyhow::Context;
use serde::{Deserialize, Serialize};
use shardfeed_core::codec::{decode_value, encode_value};

use super::causes::CauseRecord;
use super::{DeviceActivity, Histogram, HostUsage, LiveRecord, RelayRecord, WakeRecord};
use crate::plan::{EntryIndex, LinkClass, NodeIndex, Role};

const FILE_HEADER: &[u8] = b"shardfeed-lab record 5\n";
/// Further violations of one check are counted but not listed.
const MAX_LISTED_VIOLATIONS: usize = 20;

/// What a violation breaks.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Check {
    /// A stored entry was lost.
    #[serde(rename = "P1")]
    Durability,
    /// A log was shown with a gap, out of order, with wrong content, or with a wrong fork flag.
    #[serde(rename = "P2")]
    Integrity,
    /// A node holds data of a group that it must not read.
    #[serde(rename = "P3")]
    Privacy,
    /// An entry was late or never arrived.
    #[serde(rename = "P4")]
    Delivery,
    /// A catch-up or a join did not finish.
    Unfinished,
    /// A node refused a valid call or failed to start, or a host left no record.
    Operation,
}

/// One failed check.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Violation {
    /// The check.
    pub check: Check,
    /// The node and entry concerned.
    pub message: String,
}

impl std::fmt::Display for Violation {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{:?}: {}", self.check, self.message)
    }
}

/// A count of violations with the first few of each check.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Violations {
    /// The listed violations.
    pub listed: Vec<Violation>,
    /// The number of violations that are not listed.
    pub omitted_count: usize,
}

impl Violations {
    /// Adds a violation of `check`.
    pub fn add(&mut self, check: Check, message: String) {
        if self
            .listed
            .iter()
            .filter(|violation| violation.check == check)
            .count()
            < MAX_LISTED_VIOLATIONS
        {
            self.listed.push(Violation { check, message });
        } else {
            self.omitted_count += 1;
        }
    }
}

/// The download of one rejoining device.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct CatchUpRecord {
    /// The device.
    pub node: NodeIndex,
    /// When it held every expected entry.
    pub received_at_s: Option<f64>,
    /// When it held those of public topics.
    pub public_received_at_s: Option<f64>,
    /// When it held those of groups.
    pub groups_received_at_s: Option<f64>,
    /// When it held those of direct chats; infinity if never, and `None` if it lacked none.
    pub direct_chats_received_at_s: Option<f64>,
    /// When every chat showed its newest entry; infinity if its groups stayed incomplete, and `None`
    /// if it lacked no entry of a group.
    pub newest_entries_shown_at_s: Option<f64>,
    /// The number of entries that it lacked.
    pub entry_count: u64,
    /// Their content bytes.
    pub useful_bytes: u64,
}

/// One completed join.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct JoinRecord {
    /// The invitee's device.
    pub node: NodeIndex,
    /// The relay to which it has an access link.
    pub relay: Option<NodeIndex>,
    /// The time of the join call.
    pub called_at_s: f64,
    /// From the join call until a member had admitted the device.
    pub admission_s: f64,
    /// From the invitation to its arrival at the invitee.
    pub invitation_s: f64,
    /// From the join call to the first readable message.
    pub first_message_s: f64,
    /// From the join call until the invitee lists a log of every member.
    pub all_announcements_s: f64,
}

/// The refill of a new, wiped or restored node.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RefillRecord {
    /// The node.
    pub node: NodeIndex,
    /// From its start until it showed one of its newest entries.
    pub first_recent_entry_s: f64,
    /// The content of the logs of its newest entries, which must arrive before they are shown.
    pub recent_log_bytes: u64,
    /// From its start until it showed its newest entries.
    pub recent_entries_s: f64,
    /// From its start until it showed all earlier entries, unless the run is too short for them.
    pub all_entries_s: Option<f64>,
}

/// A delivery that took longer than promise P4 allows on an uncongested path.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct LateDelivery {
    /// The receiver.
    pub node: NodeIndex,
    /// The entry.
    pub entry: EntryIndex,
    /// The start of a lasting path from the entry's source.
    pub path_start_s: f64,
    /// When the entry was stored.
    pub arrival_s: f64,
}

/// The resources that one worker used until its nodes were audited.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ProcessRecord {
    /// The nodes of the process.
    pub nodes: Range<NodeIndex>,
    /// The resident set before any node started: the plan and the expected sets.
    pub baseline_rss_bytes: u64,
    /// The peak resident set.
    pub peak_rss_bytes: u64,
    /// User and system time since the nodes started.
    pub cpu_s: f64,
}

/// The nodes whose received bytes are summed together.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Receiver {
    /// The devices of the `rejoin` event with this index.
    Rejoin(usize),
    /// Other devices.
    Device,
    /// The relays of this valley.
    Relay(u32),
    /// Stand-ins and corrupt peers.
    Other,
}

/// A direction of a relay's uplink.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Direction {
    /// From the relay to its devices.
    Outbound,
    /// From its devices to the relay.
    Inbound,
}

/// Named counts, summed over the nodes of each role.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct RoleCounts(pub BTreeMap<Role, BTreeMap<String, u64>>);

impl RoleCounts {
    /// Adds `counts` to those of `role`.
    pub fn add_counts(&mut self, role: Role, counts: impl IntoIterator<Item = (String, u64)>) {
        for (name, count) in counts {
            *self.0.entry(role).or_default().entry(name).or_default() += count;
        }
    }

    fn merge(&mut self, other: Self) {
        for (role, counts) in other.0 {
            self.add_counts(role, counts);
        }
    }
}

/// The measurements of a node, a process, a host or a whole run.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Record {
    /// Failed checks.
    pub violations: Violations,
    /// One element per host.
    pub hosts: Vec<HostUsage>,
    /// The process of each relay.
    pub relays: BTreeMap<NodeIndex, RelayRecord>,
    /// One element per worker.
    pub processes: Vec<ProcessRecord>,
    /// One element per rejoining device.
    pub catch_ups: Vec<CatchUpRecord>,
    /// For each backlog entry of a rejoining device that has a reachable subscriber, the
    /// millisecond at which the first subscriber stored it, or `u32::MAX`.
    pub upload_times_ms: BTreeMap<EntryIndex, u32>,
    /// Completed joins.
    pub joins: Vec<JoinRecord>,
    /// Completed refills.
    pub refills: Vec<RefillRecord>,
    /// Live latency between connected, caught-up devices.
    pub live: Histogram,
    /// The part of `live` whose source is in another valley.
    pub live_across_valleys: Histogram,
    /// Live latency of all other deliveries.
    pub live_during_recovery: Histogram,
    /// Live latency to devices that had a path at the write and were still catching up.
    pub live_to_catching_up: Histogram,
    /// Live latency to all other devices with a path, by entry of a rejoining device.
    pub live_from_rejoining: BTreeMap<EntryIndex, Histogram>,
    /// The slow deliveries among `live_to_catching_up` and `live_from_rejoining`.
    pub delayed_deliveries: Vec<super::DelayedDelivery>,
    /// Live latency by the time of the write.
    pub live_by_time: LiveRecord,
    /// Empty unless the scenario has a `sleep` event.
    pub wakes: WakeRecord,
    /// Empty unless the scenario has a `replace_relay` event.
    pub replacement: super::ReplacementRecord,
    /// The warnings of `notice` events.
    pub notices: super::NoticeRecord,
    /// The time to fetch and verify an attached file.
    pub blob_fetches: Histogram,
    /// Fetches that had not finished when the run stopped.
    pub unfinished_blob_count: u64,
    /// Empty unless the scenario has a `[files]` table.
    pub held_files: BTreeMap<NodeIndex, super::HeldFiles>,
    /// Late deliveries, without those whose wait lies within another's on the same node.
    pub late_deliveries: Vec<LateDelivery>,
    /// Conditional entries that a subscriber shows, each with the subscriber's final component.
    pub conditional_held: BTreeSet<(EntryIndex, NodeIndex)>,
    /// Conditional entries that a subscriber lacks, keyed likewise, with one such subscriber.
    pub conditional_missing: BTreeMap<(EntryIndex, NodeIndex), NodeIndex>,
    /// TCP payload bytes received in each second.
    pub received_bytes: BTreeMap<(Receiver, LinkClass), Vec<u64>>,
    /// The nodes' own division of the bytes on access links.
    pub causes: CauseRecord<Receiver>,
    /// The same by relay. A device's counts go to the relay from which it last received bytes.
    pub uplink_causes: CauseRecord<(NodeIndex, Direction)>,
    /// What each rejoining device did in each second.
    pub activities: BTreeMap<NodeIndex, DeviceActivity>,
    /// The repairs that the nodes started, by cause.
    pub repairs: RoleCounts,
    /// Sums of the nodes' own traffic counters, by role.
    pub counters: RoleCounts,
    /// The warnings that the nodes logged.
    pub warnings: RoleCounts,
    /// The part of `received_bytes` between relays, by sender and receiver.
    pub backhaul_bytes: BTreeMap<(NodeIndex, NodeIndex), Vec<u64>>,
    /// The bytes that passed each relay's uplink in each second.
    pub uplink_bytes: BTreeMap<(NodeIndex, Direction), Vec<u64>>,
    /// Entries that the final audit compared with the generator.
    pub checked_entry_count: u64,
}

impl Record {
    /// Adds the measurements of other nodes.
    pub fn merge(&mut self, other: Self) {
        self.violations.omitted_count += other.violations.omitted_count;
        for violation in other.violations.listed {
            self.violations.add(violation.check, violation.message);
        }
        self.hosts.extend(other.hosts);
        self.relays.extend(other.relays);
        self.live_by_time.merge(other.live_by_time);
        self.replacement.merge(other.replacement);
        self.notices.merge(&other.notices);
        self.wakes.merge(other.wakes);
        self.backhaul_bytes.extend(other.backhaul_bytes);
        self.processes.extend(other.processes);
        self.catch_ups.extend(other.catch_ups);
        for (entry, time_ms) in other.upload_times_ms {
            self.add_upload(entry, time_ms);
        }
        self.joins.extend(other.joins);
        self.delayed_deliveries.extend(other.delayed_deliveries);
        self.refills.extend(other.refills);
        self.live.merge(&other.live);
        self.live_across_valleys.merge(&other.live_across_valleys);
        self.live_during_recovery.merge(&other.live_during_recovery);
        self.live_to_catching_up.merge(&other.live_to_catching_up);
        for (entry, histogram) in other.live_from_rejoining {
            let total = self.live_from_rejoining.entry(entry).or_default();
            total.merge(&histogram);
        }
        for (uplink, series) in other.uplink_bytes {
            add_series(self.uplink_bytes.entry(uplink).or_default(), 0, &series);
        }
        self.blob_fetches.merge(&other.blob_fetches);
        self.unfinished_blob_count += other.unfinished_blob_count;
        self.held_files.extend(other.held_files);
        self.late_deliveries.extend(other.late_deliveries);
        self.conditional_held.extend(other.conditional_held);
        self.conditional_missing.extend(other.conditional_missing);
        for (key, series) in other.received_bytes {
            add_series(self.received_bytes.entry(key).or_default(), 0, &series);
        }
        self.causes.merge(other.causes);
        self.uplink_causes.merge(other.uplink_causes);
        self.activities.extend(other.activities);
        self.repairs.merge(other.repairs);
        self.counters.merge(other.counters);
        self.warnings.merge(other.warnings);
        self.checked_entry_count += other.checked_entry_count;
    }

    /// Counts `byte_count` bytes on the backhaul `link`, a sender and a receiver, in `second`.
    pub fn add_backhaul_bytes(
        &mut self,
        link: (NodeIndex, NodeIndex),
        second: usize,
        byte_count: u64,
    ) {
        add_series(
            self.backhaul_bytes.entry(link).or_default(),
            second,
            &[byte_count],
        );
    }

    /// Counts `byte_count` bytes that passed `uplink` in `second`.
    pub fn add_uplink_bytes(
        &mut self,
        uplink: (NodeIndex, Direction),
        second: usize,
        byte_count: u64,
    ) {
        let series = self.uplink_bytes.entry(uplink).or_default();
        add_series(series, second, &[byte_count]);
    }

    /// Returns the bytes that passed the uplink of `relay` in each second.
    pub(super) fn get_uplink_bytes(&self, relay: NodeIndex, direction: Direction) -> &[u64] {
        (self.uplink_bytes.get(&(relay, direction))).map_or(&[], Vec::as_slice)
    }

    /// Returns the index of the host that ran `node`.
    pub(super) fn find_host(&self, node: NodeIndex) -> Option<usize> {
        let host = self.hosts.iter().find(|host| host.nodes.contains(&node));
        host.map(|host| host.index)
    }

    /// Notes that a subscriber stored the backlog entry `entry` at `time_ms`.
    pub fn add_upload(&mut self, entry: EntryIndex, time_ms: u32) {
        let earliest_ms = self.upload_times_ms.entry(entry).or_insert(time_ms);
        *earliest_ms = time_ms.min(*earliest_ms);
    }

    /// Counts `byte_count` bytes as received in `second`.
    pub fn add_received_bytes(
        &mut self,
        key: (Receiver, LinkClass),
        second: usize,
        byte_count: u64,
    ) {
        add_series(
            self.received_bytes.entry(key).or_default(),
            second,
            &[byte_count],
        );
    }

    /// Sums, for each second, the series whose key satisfies `is_selected`.
    pub(super) fn sum_received_bytes(
        &self,
        is_selected: impl Fn(Receiver, LinkClass) -> bool,
    ) -> Vec<u64> {
        let mut total = Vec::new();
        for (_, series) in self
            .received_bytes
            .iter()
            .filter(|((receiver, class), _)| is_selected(*receiver, *class))
        {
            add_series(&mut total, 0, series);
        }
        total
    }
}

pub(super) fn add_series(total: &mut Vec<u64>, offset: usize, series: &[u64]) {
    total.resize(total.len().max(offset + series.len()), 0);
    total[offset..]
        .iter_mut()
        .zip(series)
        .for_each(|(sum, value)| *sum += value);
}

/// The file that each host writes.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct HostRecord {
    /// The scenario, with overrides applied, as TOML.
    pub scenario: String,
    /// The number of hosts in the run.
    pub host_count: usize,
    /// Time 0, which identifies the run.
    pub start_unix_ms: u64,
    /// The seconds from the start of the command to time 0.
    pub set_up_s: f64,
    /// When the nodes were audited.
    pub stop_s: f64,
    /// The measurements of the host's nodes.
    pub record: Record,
}

impl HostRecord {
    /// Writes the record to `path`.
    pub fn write_file(&self, path: &Path) -> anyhow::Result<()> {
        super::write_file(path, &[FILE_HEADER, &encode_value(self)].concat())
    }

    /// Reads the record at `path`.
    pub fn read_file(path: &Path) -> anyhow::Result<Self> {
        let read = || {
            let bytes = std::fs::read(path)?;
            anyhow::Ok(decode_value(
                bytes
                    .strip_prefix(FILE_HEADER)
                    .context("not a record of format version 5")?,
            )?)
        };
        read().with_context(|| format!("cannot read record {}", path.display()))
    }
}
