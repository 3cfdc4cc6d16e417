//! Members, their devices and follows, and groups.

use std::collections::BTreeSet;
use std::ops::Range;

use rand::RngExt;
use rand::seq::{SliceRandom, index};
use shardfeed_core::SeededRng;

use super::random::{
    RangeSampler, compute_zipf_weights, derive_bytes, derive_rng, shuffle_zipf_weights,
};
use super::{GroupIndex, MemberIndex, Target};
use crate::scenario::{PopulationConfig, Scenario};

/// The share of a member's logs, and so of their entries, on their first device.
const PRIMARY_DEVICE_SHARE: f64 = 0.8;
/// Weighted draws for one follow before it falls back to a uniform draw.
const MAX_FOLLOW_DRAWS: usize = 64;

/// Every member of a scenario, running or not.
#[derive(Debug)]
pub struct Population {
    seed: u64,
    config: PopulationConfig,
    device_counts: Vec<u32>,
    root_lengths: Vec<u32>,
    popularity: RangeSampler,
    group_members: Vec<Vec<MemberIndex>>,
    member_groups: Vec<Vec<GroupIndex>>,
}

impl Population {
    pub(super) fn generate(scenario: &Scenario) -> Self {
        let config = &scenario.population;
        let rng = &mut derive_rng(scenario.seed, "population", &[]);
        let longest_root = f64::from(scenario.history.root_entries_max);
        let root_weights = shuffle_zipf_weights(config.members, 1.0, rng);
        let mut population = Self {
            seed: scenario.seed,
            config: config.clone(),
            device_counts: vec![1; config.members as usize],
            root_lengths: root_weights
                .iter()
                .map(|weight| (weight * longest_root) as u32)
                .collect(),
            popularity: RangeSampler::new(&shuffle_zipf_weights(
                config.members,
                config.follow_zipf,
                rng,
            )),
            group_members: Vec::new(),
            member_groups: vec![Vec::new(); config.members as usize],
        };
        for valley in 0..config.valleys {
            population.distribute_devices(valley, rng);
        }
        let mut sizes = compute_group_sizes(config);
        sizes.shuffle(rng);
        for size in sizes {
            population.add_group(size, rng);
        }
        population
    }

    /// Gives the valley exactly its share of devices, binomially distributed over its members.
    fn distribute_devices(&mut self, valley: u32, rng: &mut SeededRng) {
        let members = self.get_valley_members(valley);
        let extra_mean = self.config.devices_per_member - 1.0;
        let count_extra = |member_count| (f64::from(member_count) * extra_mean).round() as usize;
        let extra_count = count_extra(members.end) - count_extra(members.start);
        let slot_count = members.len() * (2.0 * extra_mean).ceil() as usize;
        for slot in index::sample(rng, slot_count, extra_count.min(slot_count)) {
            self.device_counts[members.start as usize + slot % members.len()] += 1;
        }
    }

    fn add_group(&mut self, size: usize, rng: &mut SeededRng) {
        let group = self.group_members.len() as GroupIndex;
        let home = self.get_valley_members(group % self.config.valleys);
        let outside_count = self.config.members as usize - home.len();
        let local_count = ((size as f64 * self.config.locality).round() as usize)
            .clamp(size.saturating_sub(outside_count), home.len());
        let local = index::sample(rng, home.len(), local_count);
        let outside = index::sample(rng, outside_count, size - local_count);
        let local = local.iter().map(|offset| home.start + offset as u32);
        let outside = outside
            .iter()
            .map(|offset| (home.end + offset as u32) % self.config.members);
        self.push_group(local.chain(outside).collect());
    }

    /// Adds the direct chats, which are among the sorted `running` members so that both ends are
    /// real nodes.
    pub(super) fn add_direct_chats(&mut self, running: &[MemberIndex]) {
        let rng = &mut derive_rng(self.seed, "direct chats", &[]);
        let pair_count = running.len() * running.len().saturating_sub(1) / 2;
        let expected_count = running.len() as f64 * self.config.direct_chats_per_member / 2.0;
        let (mut pairs, mut is_local) = (BTreeSet::new(), true);
        while pairs.len() < pair_count.min(expected_count.round() as usize) {
            let member = running[rng.random_range(0..running.len())];
            let valley = self.get_valley_members(self.get_valley(member));
            let [start, end] = [valley.start, valley.end]
                .map(|bound| running.partition_point(|&other| other < bound));
            let candidates = if is_local && rng.random_bool(self.config.locality) {
                start..end
            } else {
                0..running.len()
            };
            let partner = running[rng.random_range(candidates)];
            // After a failed draw the next one is from everybody, in case the valley has no pair left.
            is_local =
                partner != member && pairs.insert([member.min(partner), member.max(partner)]);
        }
        for pair in pairs {
            self.push_group(pair.into());
        }
    }

    fn push_group(&mut self, mut members: Vec<MemberIndex>) {
        let group = self.count_groups();
        members.sort_unstable();
        for &member in &members {
            self.member_groups[member as usize].push(group);
        }
        self.group_members.push(members);
    }

    /// Returns the number of members.
    pub fn count_members(&self) -> u32 {
        self.config.members
    }

    /// Returns the number of groups, direct chats included.
    pub fn count_groups(&self) -> u32 {
        self.group_members.len() as u32
    }

    /// Whether `group` is one of the direct chats, which follow the other groups.
    pub fn is_direct_chat(&self, group: GroupIndex) -> bool {
        group >= self.config.groups
    }

    /// Returns the members of `valley`.
    pub fn get_valley_members(&self, valley: u32) -> Range<MemberIndex> {
        let get_first = |valley: u32| {
            (u64::from(valley) * u64::from(self.config.members))
                .div_ceil(self.config.valleys.into()) as u32
        };
        get_first(valley)..get_first(valley + 1)
    }

    /// Returns the valley of `member`.
    pub fn get_valley(&self, member: MemberIndex) -> u32 {
        (u64::from(member) * u64::from(self.config.valleys) / u64::from(self.config.members)) as u32
    }

    /// Returns the valley of `member` and the index of their village in it.
    pub fn get_village(&self, member: MemberIndex) -> (u32, u32) {
        let valley = self.get_valley(member);
        (
            valley,
            (member - self.get_valley_members(valley).start) / self.config.village_members,
        )
    }

    /// Returns the number of devices that `member` has at time 0. A stand-in has one.
    pub fn count_devices(&self, member: MemberIndex) -> u32 {
        self.device_counts
            .get(member as usize)
            .copied()
            .unwrap_or(1)
    }

    /// Returns the length to which the root of `member` is padded with further device links.
    pub fn get_root_length(&self, member: MemberIndex) -> u32 {
        self.root_lengths.get(member as usize).copied().unwrap_or(0)
    }

    /// Returns the members of `group` at time 0, sorted and without stand-ins.
    pub fn get_group_members(&self, group: GroupIndex) -> &[MemberIndex] {
        &self.group_members[group as usize]
    }

    /// Returns the groups in which `member` has a log at time 0, sorted.
    pub fn get_member_groups(&self, member: MemberIndex) -> &[GroupIndex] {
        self.member_groups
            .get(member as usize)
            .map_or(&[], Vec::as_slice)
    }

    /// Generates the set of members whom `member` follows. A stand-in follows nobody.
    pub fn generate_follows(&self, member: MemberIndex) -> BTreeSet<MemberIndex> {
        let everyone = 0..self.config.members;
        if !everyone.contains(&member) {
            return BTreeSet::new();
        }
        let rng = &mut derive_rng(self.seed, "follows", &[member]);
        let valley = self.get_valley_members(self.get_valley(member));
        let mut follows = BTreeSet::from([member]);
        for _ in 0..self.config.follows_per_member.min(self.config.members - 1) {
            let range = if rng.random_bool(self.config.locality) {
                &valley
            } else {
                &everyone
            };
            let mut is_added = (0..MAX_FOLLOW_DRAWS)
                .any(|_| follows.insert(self.popularity.sample_index(range.clone(), rng)));
            while !is_added {
                is_added = follows.insert(rng.random_range(everyone.clone()));
            }
        }
        follows.remove(&member);
        follows
    }

    /// Lists the targets for which `member` has announced a log at time 0.
    pub fn list_initial_targets(&self, member: MemberIndex) -> impl Iterator<Item = Target> {
        let purpose_count = if member < self.config.members {
            self.config.public_logs_per_member
        } else {
            0
        };
        let groups = self
            .get_member_groups(member)
            .iter()
            .copied()
            .map(Target::Group);
        (0..purpose_count).map(Target::Public).chain(groups)
    }

    /// Returns the index of the device that writes the first log of `member` for `target`.
    pub fn get_log_device(&self, member: MemberIndex, target: Target) -> u32 {
        let bytes = match target {
            Target::Public(purpose) => {
                derive_bytes(self.seed, "public log device", &[member, purpose])
            }
            Target::Group(group) => derive_bytes(self.seed, "group log device", &[member, group]),
        };
        let other_count = self.count_devices(member) - 1;
        if other_count == 0 || f64::from(bytes[0]) < PRIMARY_DEVICE_SHARE * 256.0 {
            return 0;
        }
        1 + u32::from(u16::from_le_bytes([bytes[1], bytes[2]])) % other_count
    }
}

/// Scales Zipf weights so that the clamped sizes sum to `members * groups_per_member`, or come as
/// near to it as the size limits allow.
fn compute_group_sizes(config: &PopulationConfig) -> Vec<usize> {
    let maximum = config.group_size_max.min(config.members) as usize;
    let total = (f64::from(config.members) * config.groups_per_member).round() as usize;
    let weights = compute_zipf_weights(config.groups, config.group_size_zipf);
    let scale_sizes = |scale: f64| -> Vec<usize> {
        weights
            .iter()
            .map(|weight| ((weight * scale) as usize).max(2).min(maximum))
            .collect()
    };
    let (mut low, mut high) = (1.0, maximum as f64 / weights.last().unwrap_or(&1.0));
    for _ in 0..64 {
        let middle = f64::sqrt(low * high);
        if scale_sizes(middle).iter().sum::<usize>() > total {
            high = middle;
        } else {
            low = middle;
        }
    }
    let mut sizes = scale_sizes(low);
    let remainder = total.saturating_sub(sizes.iter().sum());
    for size in sizes
        .iter_mut()
        .filter(|size| **size < maximum)
        .take(remainder)
    {
        *size += 1;
    }
    sizes
}
