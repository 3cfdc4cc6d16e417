//! Every entry of a run: history, the backlog of outages, and live traffic.

use std::collections::{HashMap, HashSet};
use std::ops::Range;

use rand::RngExt;
use shardfeed_core::SeededRng;

use super::content::{MAX_CONTENT_BYTES, MIN_CONTENT_BYTES};
use super::entry_generator::EntryGenerator;
use super::{EntryIndex, GroupIndex, MemberIndex, NodeIndex, Plan};
use crate::scenario::{EventKind, ScenarioError};

/// The largest number of entries in a scenario.
const MAX_ENTRY_COUNT: f64 = 1e8;
/// The longest period over which the history is spread.
const MAX_HISTORY_S: f64 = 10.0 * 365.0 * 86_400.0;
/// The target of the log that a `fork` event forks.
pub(super) const FORKED_TARGET: Target = Target::Public(0);

/// Where an entry is published.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Target {
    /// The public purpose with this index.
    Public(u32),
    /// A group.
    Group(GroupIndex),
}

impl Target {
    /// Returns the group, unless the target is public.
    pub fn as_group(self) -> Option<GroupIndex> {
        match self {
            Self::Public(_) => None,
            Self::Group(group) => Some(group),
        }
    }
}

/// How an entry enters the network.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Delivery {
    /// The lab signs it and loads it into the stores that hold it at time 0.
    Preloaded,
    /// Its source publishes it through the application API.
    Published,
    /// The lab signs it for a member who does not run and inserts it at its source during the run.
    Injected,
    /// Like `Injected`, but another entry has the same sequence.
    ForkBranch,
}

/// One application entry.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct PlannedEntry {
    /// When it is written; negative for history and backlog.
    pub time_s: f64,
    /// Its author.
    pub author: MemberIndex,
    /// The index of the author's device that writes it.
    pub device: u32,
    /// Its purpose or group.
    pub target: Target,
    /// The length of its content, compressed if the scenario says so.
    pub content_bytes: u16,
    /// The length of its attached file, or 0.
    pub blob_bytes: u32,
    /// How it enters the network.
    pub delivery: Delivery,
    /// A node that holds it from `time_s` or time 0 on. History may have none.
    pub source: Option<NodeIndex>,
}

/// All entries in order of time, indexed by topic.
#[derive(Debug, Default)]
pub struct Traffic {
    /// The entries. Those of groups without a running member are left out.
    pub entries: Vec<PlannedEntry>,
    public_entries: Vec<Vec<EntryIndex>>,
    group_entries: Vec<Vec<EntryIndex>>,
    upload_ends: HashSet<EntryIndex>,
}

impl Traffic {
    pub(super) fn generate(plan: &Plan) -> Result<Self, ScenarioError> {
        let mut generator = EntryGenerator::new(plan);
        let times = generate_times(plan, &mut generator.rng)?;
        let mut entries: Vec<PlannedEntry> = times
            .into_iter()
            .filter_map(|time_s| generator.generate_entry(time_s))
            .collect();
        entries.extend(list_operation_entries(plan));
        entries.sort_by(|left, right| left.time_s.total_cmp(&right.time_s));
        remove_idle_logs(plan, &mut entries);
        entries.shrink_to_fit();
        let mut public_entries = vec![Vec::new(); plan.scenario.population.members as usize];
        let mut group_entries = vec![Vec::new(); plan.population.count_groups() as usize];
        for (index, entry) in (0..).zip(&entries) {
            match entry.target {
                Target::Public(_) => public_entries[entry.author as usize].push(index),
                Target::Group(group) => group_entries[group as usize].push(index),
            }
        }
        Ok(Self {
            upload_ends: list_upload_ends(plan, &entries),
            entries,
            public_entries,
            group_entries,
        })
    }

    /// Returns the entry with index `entry`.
    pub fn get_entry(&self, entry: EntryIndex) -> &PlannedEntry {
        &self.entries[entry as usize]
    }

    /// Iterates over the entries and their indexes.
    pub fn list_entries(&self) -> impl Iterator<Item = (EntryIndex, &PlannedEntry)> {
        (0..).zip(&self.entries)
    }

    /// Whether `entry` is the last that a rejoining device writes to one log before its return. Nodes
    /// show a log in order, so the upload of that log ends with it.
    pub fn ends_uploaded_log(&self, entry: EntryIndex) -> bool {
        self.upload_ends.contains(&entry)
    }

    /// Returns the public entries of `author`.
    pub fn get_public_entries(&self, author: MemberIndex) -> &[EntryIndex] {
        self.public_entries
            .get(author as usize)
            .map_or(&[], Vec::as_slice)
    }

    /// Returns the entries of `group`.
    pub fn get_group_entries(&self, group: GroupIndex) -> &[EntryIndex] {
        &self.group_entries[group as usize]
    }
}

fn list_upload_ends(plan: &Plan, entries: &[PlannedEntry]) -> HashSet<EntryIndex> {
    let uploads = (0..).zip(entries).filter(|(_, entry)| {
        let rejoin = (entry.source).and_then(|source| plan.faults.get_node(source).rejoin);
        entry.delivery == Delivery::Published
            && rejoin.is_some_and(|rejoin| entry.time_s < rejoin.at_s)
    });
    let logs = uploads.map(|(index, entry)| ((entry.source, entry.target), index));
    HashMap::<_, _>::from_iter(logs).into_values().collect()
}

/// Removes the history of the logs that `history.omit_idle_logs` leaves out.
fn remove_idle_logs(plan: &Plan, entries: &mut Vec<PlannedEntry>) {
    let may_be_omitted = |entry: &PlannedEntry| {
        entry.target.as_group().is_none() && plan.omits_idle_logs(entry.author)
    };
    let active_logs: HashSet<_> = entries
        .iter()
        .filter(|entry| entry.time_s >= plan.history_end_s && may_be_omitted(entry))
        .map(|entry| (entry.author, entry.target))
        .collect();
    entries.retain(|entry| {
        !may_be_omitted(entry) || active_logs.contains(&(entry.author, entry.target))
    });
}

/// Splits the timeline into periods of constant write rate, each with its mean entry count.
fn list_rate_periods(plan: &Plan) -> Vec<(Range<f64>, f64)> {
    let scenario = &plan.scenario;
    let members = f64::from(scenario.population.members);
    let rate = members * scenario.traffic.entries_per_member_hour / 3600.0;
    let history_count = members * scenario.history.entries_per_member;
    let history_s = if rate > 0.0 {
        (history_count / rate).min(MAX_HISTORY_S)
    } else {
        MAX_HISTORY_S
    };
    let history_end_s = plan.history_end_s;
    let mut periods = vec![
        (
            history_end_s - 1.0 - history_s..history_end_s - 1.0,
            history_count,
        ),
        (history_end_s..0.0, -history_end_s * rate),
    ];
    let bursts: Vec<(Range<f64>, f64)> = scenario
        .events
        .iter()
        .filter_map(|event| match event.kind {
            EventKind::Burst { multiplier, .. } => Some((
                event.at_s..event.get_end_s().min(scenario.run.duration_s),
                multiplier,
            )),
            _ => None,
        })
        .collect();
    let mut boundaries = vec![0.0, scenario.run.duration_s];
    boundaries.extend(
        bursts
            .iter()
            .flat_map(|(period, _)| [period.start, period.end]),
    );
    boundaries.sort_by(f64::total_cmp);
    periods.extend(boundaries.windows(2).map(|pair| {
        let active = bursts
            .iter()
            .filter(|(period, _)| period.contains(&pair[0]));
        let multiplier: f64 = active.map(|(_, multiplier)| multiplier).product();
        (pair[0]..pair[1], (pair[1] - pair[0]) * rate * multiplier)
    }));
    periods
}

fn generate_times(plan: &Plan, rng: &mut SeededRng) -> Result<Vec<f64>, ScenarioError> {
    let periods = list_rate_periods(plan);
    let entry_count: f64 = periods.iter().map(|(_, count)| count).sum();
    if entry_count > MAX_ENTRY_COUNT {
        return Err(ScenarioError::Value(format!(
            "history and traffic amount to {entry_count:.0} entries, above the limit of \
             {MAX_ENTRY_COUNT}"
        )));
    }
    let mut times = Vec::new();
    for (period, count) in periods {
        times.extend(
            (0..count.round() as usize)
                .map(|_| period.start + rng.random::<f64>() * (period.end - period.start)),
        );
    }
    times.sort_unstable_by(f64::total_cmp);
    Ok(times)
}

/// Lists the branches of forks, and the message that an admin writes after each membership change:
/// the invitee must get it and the excluded member must not.
fn list_operation_entries(plan: &Plan) -> impl Iterator<Item = PlannedEntry> {
    let content_bytes = clamp_content_size(plan.scenario.traffic.payload_bytes_median);
    let changes = plan
        .operations
        .invitations
        .iter()
        .chain(&plan.operations.exclusions);
    let messages = changes.map(move |change| PlannedEntry {
        time_s: change.at_s,
        author: plan.topology.get_node(change.admin).member,
        device: 0,
        target: Target::Group(change.group),
        content_bytes,
        blob_bytes: 0,
        delivery: Delivery::Published,
        source: Some(change.admin),
    });
    let branches = plan.operations.forks.iter().flat_map(move |fork| {
        fork.holders.map(|holder| PlannedEntry {
            time_s: fork.at_s,
            author: fork.author,
            device: plan.population.get_log_device(fork.author, FORKED_TARGET),
            target: FORKED_TARGET,
            content_bytes,
            blob_bytes: 0,
            delivery: Delivery::ForkBranch,
            source: Some(holder),
        })
    });
    messages.chain(branches)
}

pub(super) fn clamp_content_size(bytes: f64) -> u16 {
    (bytes.round() as u16).clamp(MIN_CONTENT_BYTES, MAX_CONTENT_BYTES)
}
