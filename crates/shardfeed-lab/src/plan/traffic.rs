//! Every entry of a run: history, the backlog of outages, and live traffic.

use std::collections::{HashMap, HashSet};
use std::ops::Range;

use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_distr::StandardNormal;
use shardfeed_core::SeededRng;

use super::content::{MAX_CONTENT_BYTES, MIN_CONTENT_BYTES};
use super::random::{RangeSampler, derive_rng, shuffle_zipf_weights};
use super::{EntryIndex, GroupIndex, MemberIndex, NodeIndex, Plan};
use crate::scenario::{EventKind, ScenarioError};

/// The largest number of entries in a scenario.
const MAX_ENTRY_COUNT: f64 = 1e8;
/// File sizes are lowered to this value.
const MAX_BLOB_BYTES: u32 = 1 << 30;
/// The share of entries after the history that open a log.
const NEW_LOG_SHARE: f64 = 0.02;
/// The 99th percentile of the standard normal distribution.
const NORMAL_P99: f64 = 2.326_347_874;
/// The longest period over which the history is spread.
const MAX_HISTORY_S: f64 = 365.0 * 86_400.0;
/// The target of the log that a `fork` event forks.
const FORKED_TARGET: Target = Target::Public(0);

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
    /// The length of its JSON content.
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
}

impl Traffic {
    pub(super) fn generate(plan: &Plan) -> Result<Self, ScenarioError> {
        let mut generator = Generator::new(plan);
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
        let mut group_entries = vec![Vec::new(); plan.scenario.population.groups as usize];
        for (index, entry) in (0..).zip(&entries) {
            match entry.target {
                Target::Public(_) => public_entries[entry.author as usize].push(index),
                Target::Group(group) => group_entries[group as usize].push(index),
            }
        }
        Ok(Self {
            entries,
            public_entries,
            group_entries,
        })
    }

    /// Returns the entry with index `entry`.
    pub fn get_entry(&self, entry: EntryIndex) -> &PlannedEntry {
        &self.entries[entry as usize]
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
            "history and traffic amount to {entry_count:.0} entries, above the limit of {MAX_ENTRY_COUNT}"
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

fn clamp_content_size(bytes: f64) -> u16 {
    (bytes.round() as u16).clamp(MIN_CONTENT_BYTES, MAX_CONTENT_BYTES)
}

struct Generator<'a> {
    plan: &'a Plan,
    rng: SeededRng,
    author_sampler: RangeSampler,
    group_weights: Vec<f64>,
    active_groups: Vec<GroupIndex>,
    /// The most current relays, preferably those that keep their disks.
    source_relays: Vec<NodeIndex>,
    purpose_counts: HashMap<MemberIndex, u32>,
}

impl<'a> Generator<'a> {
    fn new(plan: &'a Plan) -> Self {
        let Plan {
            scenario,
            topology,
            faults,
            ..
        } = plan;
        let mut rng = derive_rng(scenario.seed, "traffic", &[]);
        let rank_relay = |relay| {
            let faults = faults.get_node(relay);
            (
                -faults.synced_until_s as u64,
                !faults.disk_losses.is_empty(),
            )
        };
        let best_rank = topology.relays.clone().map(rank_relay).min();
        Self {
            plan,
            author_sampler: RangeSampler::new(&shuffle_zipf_weights(
                scenario.population.members,
                scenario.traffic.author_zipf,
                &mut rng,
            )),
            group_weights: shuffle_zipf_weights(
                scenario.population.groups,
                scenario.traffic.group_zipf,
                &mut rng,
            ),
            active_groups: plan.list_active_groups(),
            source_relays: topology
                .relays
                .clone()
                .filter(|&relay| Some(rank_relay(relay)) == best_rank)
                .collect(),
            purpose_counts: HashMap::new(),
            rng,
        }
    }

    /// Draws an entry. Returns `None` if no node could write or hold it.
    fn generate_entry(&mut self, time_s: f64) -> Option<PlannedEntry> {
        let Plan {
            scenario,
            population,
            ..
        } = self.plan;
        let author = self
            .author_sampler
            .sample_index(0..population.count_members(), &mut self.rng);
        let target = self.draw_target(author)?;
        let mut entry = PlannedEntry {
            time_s,
            author,
            device: population.get_log_device(author, target),
            target,
            content_bytes: clamp_content_size(
                self.draw_size(scenario.traffic.payload_bytes_median),
            ),
            blob_bytes: 0,
            delivery: Delivery::Preloaded,
            source: None,
        };
        if time_s < self.plan.history_end_s {
            return Some(self.assign_source(entry));
        }
        if self.rng.random_bool(NEW_LOG_SHARE) {
            let moved = self.move_to_new_log(entry);
            // A running device extends its own shards, so the lab cannot sign announcements for it.
            if !self.plan.topology.is_running(author)
                || self.assign_source(moved).delivery == Delivery::Published
            {
                entry = moved;
            }
        }
        entry = self.assign_source(entry);
        let blob_share = scenario.traffic.blob_share;
        if entry.delivery == Delivery::Published
            && blob_share > 0.0
            && self.rng.random_bool(blob_share)
        {
            entry.blob_bytes = (self.draw_size(scenario.traffic.blob_bytes_median) as u32)
                .clamp(1, MAX_BLOB_BYTES);
        }
        self.is_writable(&entry).then_some(entry)
    }

    /// Draws a log-normal size. Files have the same ratio of p99 to median as contents.
    fn draw_size(&mut self, median: f64) -> f64 {
        let traffic = &self.plan.scenario.traffic;
        let sigma = (traffic.payload_bytes_p99 / traffic.payload_bytes_median).ln() / NORMAL_P99;
        median * (sigma * self.rng.sample::<f64, _>(StandardNormal)).exp()
    }

    fn draw_target(&mut self, author: MemberIndex) -> Option<Target> {
        let Plan {
            scenario,
            population,
            ..
        } = self.plan;
        let groups = population.get_member_groups(author);
        if groups.is_empty() || !self.rng.random_bool(scenario.traffic.group_share) {
            return Some(Target::Public(
                self.rng
                    .random_range(0..scenario.population.public_logs_per_member),
            ));
        }
        let group = groups
            .choose_weighted(&mut self.rng, |&group| self.group_weights[group as usize])
            .ok()?;
        self.active_groups
            .binary_search(group)
            .is_ok()
            .then_some(Target::Group(*group))
    }

    /// Moves a group entry to another device of its author, and any other entry to a new purpose.
    fn move_to_new_log(&mut self, mut entry: PlannedEntry) -> PlannedEntry {
        let device_count = self.plan.population.count_devices(entry.author);
        if matches!(entry.target, Target::Group(_)) && device_count > 1 {
            entry.device = (entry.device + self.rng.random_range(1..device_count)) % device_count;
        } else {
            let initial_count = self.plan.scenario.population.public_logs_per_member;
            let purpose_count = self
                .purpose_counts
                .entry(entry.author)
                .or_insert(initial_count);
            entry.target = Target::Public(*purpose_count);
            *purpose_count += 1;
        }
        entry
    }

    fn assign_source(&self, entry: PlannedEntry) -> PlannedEntry {
        let Plan {
            topology, faults, ..
        } = self.plan;
        let device = topology
            .get_member_nodes(entry.author)
            .nth(entry.device as usize);
        let is_synced = |node: &NodeIndex| entry.time_s < faults.get_node(*node).synced_until_s;
        let holder = match entry.target {
            Target::Public(_) => self.select_source_relay(entry.author),
            Target::Group(group) => topology.get_group_stand_ins(group).first().copied(),
        };
        let (delivery, source) = match device {
            Some(node) if !is_synced(&node) => (Delivery::Published, device),
            None if entry.time_s >= 0.0 => (Delivery::Injected, holder),
            _ => (Delivery::Preloaded, holder.filter(is_synced).or(device)),
        };
        PlannedEntry {
            delivery,
            source,
            ..entry
        }
    }

    /// Selects one relay per author, in the author's valley if it has a source relay.
    fn select_source_relay(&self, author: MemberIndex) -> Option<NodeIndex> {
        let valley = self.plan.population.get_valley(author);
        let find_first = |valley| {
            self.source_relays
                .partition_point(|&relay| self.plan.topology.get_node(relay).valley < valley)
        };
        let local = &self.source_relays[find_first(valley)..find_first(valley + 1)];
        let relays = if local.is_empty() {
            &self.source_relays
        } else {
            local
        };
        Some(relays[(author as usize).checked_rem(relays.len())?])
    }

    fn is_writable(&self, entry: &PlannedEntry) -> bool {
        let Plan {
            faults, operations, ..
        } = self.plan;
        let Some(source) = entry.source else {
            return false;
        };
        if faults.get_node(source).find_running_time(entry.time_s) > entry.time_s {
            return false;
        }
        let Target::Group(group) = entry.target else {
            // Both branches of a fork directly follow the history. A running author writes on
            // once the proof must have reached it.
            return entry.target != FORKED_TARGET
                || operations.find_fork(entry.author).is_none_or(|fork| {
                    entry.delivery == Delivery::Published
                        && fork.holders.iter().all(|&holder| {
                            self.plan
                                .is_delivery_due(holder, source, fork.at_s, entry.time_s)
                        })
                });
        };
        // The lab holds only the first epoch's secret, which an exclusion retires.
        let is_retired = operations.exclusions.iter().any(|exclusion| {
            exclusion.group == group
                && exclusion.at_s <= entry.time_s
                && (exclusion.member == entry.author || entry.delivery == Delivery::Injected)
        });
        !is_retired && !self.is_recovering(source, entry.time_s)
    }

    /// Whether `node` was wiped and need not have its groups back at `time_s`.
    fn is_recovering(&self, node: NodeIndex, time_s: f64) -> bool {
        let mut losses = self.plan.faults.get_node(node).disk_losses.iter();
        losses.any(|loss| {
            let is_recovered = |relay| self.plan.is_delivery_due(relay, node, loss.at_s, time_s);
            loss.backup_at_s.is_none()
                && loss.at_s <= time_s
                && !self.plan.topology.relays.clone().any(is_recovered)
        })
    }
}
