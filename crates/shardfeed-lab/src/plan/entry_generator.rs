//! Draws the author, target, size and source of each entry.

use std::collections::HashMap;

use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_distr::StandardNormal;
use shardfeed_core::SeededRng;

use super::random::{RangeSampler, derive_rng, shuffle_zipf_weights};
use super::traffic::{FORKED_TARGET, clamp_content_size};
use super::{Delivery, GroupIndex, MemberIndex, NodeIndex, Plan, PlannedEntry, Target};

/// File sizes are lowered to this value.
const MAX_BLOB_BYTES: u32 = 1 << 30;
/// The share of entries after the history that open a log.
const NEW_LOG_SHARE: f64 = 0.02;
/// The 99th percentile of the standard normal distribution.
const NORMAL_P99: f64 = 2.326_347_874;

pub(super) struct EntryGenerator<'a> {
    plan: &'a Plan,
    pub(super) rng: SeededRng,
    author_sampler: RangeSampler,
    group_weights: Vec<f64>,
    active_groups: Vec<GroupIndex>,
    /// The most current relays, preferably those that keep their disks.
    source_relays: Vec<NodeIndex>,
    purpose_counts: HashMap<MemberIndex, u32>,
}

impl<'a> EntryGenerator<'a> {
    pub(super) fn new(plan: &'a Plan) -> Self {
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
                plan.population.count_groups(),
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
    pub(super) fn generate_entry(&mut self, time_s: f64) -> Option<PlannedEntry> {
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
