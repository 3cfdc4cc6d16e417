//! The generator. A [`Plan`] is a pure function of the scenario, so every process and every host
//! derives the same members, links, entries and faults without communicating.

mod bound;
mod content;
mod entry_generator;
mod expectation;
mod faults;
mod files;
mod intervals;
mod links;
mod operations;
mod population;
mod random;
mod reachability;
mod replacements;
#[cfg(test)]
mod tests;
mod texts;
mod topology;
mod traffic;

pub use bound::{BoundBytes, CatchUpBound, ComponentDemand, SIGNATURE_BYTES};
pub use content::format_purpose;
pub use expectation::Requirement;
pub use faults::{DiskLoss, Faults, NodeFaults, Rejoin};
pub use files::FilePart;
pub use intervals::Intervals;
pub use operations::{Fork, MembershipChange, Operations};
pub use population::Population;
pub use random::{derive_bytes, derive_rng};
pub use reachability::Reachability;
pub use texts::{ContentKind, ContentSizes};
pub use topology::{LinkClass, PlannedNode, Role, Topology};
pub use traffic::{Delivery, PlannedEntry, Target, Traffic};

use std::collections::{BTreeMap, HashSet};

use rand::RngExt;
use shardfeed_core::BlobId;

use self::texts::Texts;
use crate::scenario::{Scenario, ScenarioError};

/// The index of a member in the population. Higher values name stand-ins and relays.
pub type MemberIndex = u32;
/// The index of a group in the population.
pub type GroupIndex = u32;
/// An index into [`Topology::nodes`].
pub type NodeIndex = u32;
/// An index into [`Traffic::entries`].
pub type EntryIndex = u32;

/// The time within which connected subscribers must hold each other's entries (promise P4).
pub const DELIVERY_DEADLINE_S: f64 = 60.0;

/// Everything that a scenario's seed determines.
#[derive(Debug)]
pub struct Plan {
    /// The scenario.
    pub scenario: Scenario,
    /// Members and groups.
    pub population: Population,
    /// Nodes and links.
    pub topology: Topology,
    /// Outages and faults.
    pub faults: Faults,
    /// Connected components over time.
    pub reachability: Reachability,
    /// Invitations, exclusions and forks.
    pub operations: Operations,
    /// Entries.
    pub traffic: Traffic,
    /// The start of the longest outage. Earlier entries are history; later ones before time 0 are
    /// backlog.
    pub history_end_s: f64,
    /// With `history.omit_idle_logs`, the members whose public logs a running device replicates.
    followed_members: Option<HashSet<MemberIndex>>,
    /// `None` without `content.corpus`.
    texts: Option<Texts>,
}

impl Plan {
    /// Generates the plan. Fails if an event needs more participants than the population has.
    pub fn generate(scenario: Scenario) -> Result<Self, ScenarioError> {
        let mut population = Population::generate(&scenario);
        let topology = Topology::generate(&scenario, &mut population)?;
        let faults = Faults::generate(&scenario, &topology)?;
        let mut plan = Self {
            reachability: Reachability::compute(&topology, &faults),
            history_end_s: faults.get_history_end_s(),
            operations: Operations::default(),
            traffic: Traffic::default(),
            followed_members: None,
            texts: None,
            scenario,
            population,
            topology,
            faults,
        };
        if plan.scenario.history.omit_idle_logs == Some(true) {
            let followed = plan
                .topology
                .devices
                .clone()
                .flat_map(|node| plan.list_subscribed_members(node));
            plan.followed_members = Some(followed.collect());
        }
        plan.operations = Operations::generate(&plan)?;
        plan.traffic = Traffic::generate(&plan)?;
        if let Some(path) = &plan.scenario.content.corpus {
            plan.texts = Some(Texts::generate(
                &plan.scenario,
                path,
                &mut plan.traffic.entries,
            )?);
        }
        Ok(plan)
    }

    /// Whether `member` has only those public logs that get an entry after the history.
    pub fn omits_idle_logs(&self, member: MemberIndex) -> bool {
        self.followed_members
            .as_ref()
            .is_some_and(|members| !members.contains(&member))
    }

    /// Whether `node` lacks an outage's entries at time 0: it rejoins, or is a relay in a valley
    /// with a rejoin.
    pub fn starts_behind(&self, node: NodeIndex) -> bool {
        self.faults.get_node(node).synced_until_s < 0.0
    }

    /// Returns when `node` starts to connect. A valley with a rejoin gets no head start.
    pub fn get_connection_time_s(&self, node: NodeIndex) -> f64 {
        let valley = self.topology.get_node(node).valley;
        let has_rejoin = self.topology.relays.clone().any(|relay| {
            self.topology.get_node(relay).valley == valley && self.starts_behind(relay)
        });
        if has_rejoin || self.starts_behind(node) {
            0.0
        } else {
            -self.scenario.run.lead_time_s
        }
    }

    /// Lists the groups that have a running member, sorted.
    pub fn list_active_groups(&self) -> Vec<GroupIndex> {
        let is_active = |&group: &GroupIndex| {
            self.population
                .get_group_members(group)
                .iter()
                .any(|&member| self.topology.is_running(member))
        };
        (0..self.population.count_groups())
            .filter(is_active)
            .collect()
    }

    /// Returns the member whose first device created `group` and is its admin.
    pub fn get_founder(&self, group: GroupIndex) -> MemberIndex {
        let members = self.population.get_group_members(group);
        self.operations
            .founders
            .get(&group)
            .copied()
            .unwrap_or(members[group as usize % members.len()])
    }

    /// Returns the relay that mirrors `group`: its founder's own, or another of that valley.
    pub fn find_mirror(&self, group: GroupIndex) -> Option<NodeIndex> {
        let share = self.scenario.population.mirror_share;
        if share == 0.0 || !derive_rng(self.scenario.seed, "mirror", &[group]).random_bool(share) {
            return None;
        }
        let (founder, topology) = (self.get_founder(group), &self.topology);
        let valley = self.population.get_valley(founder) % self.scenario.count_relay_valleys();
        let offset = founder.checked_rem(self.scenario.topology.relays_per_valley)?;
        (topology.get_member_nodes(founder))
            .find_map(|node| topology.find_relay(node))
            .or_else(|| topology.list_valley_relays(valley).nth(offset as usize))
    }

    /// Lists the groups with a running member that `node` mirrors.
    pub fn list_mirrored_groups(&self, node: NodeIndex) -> Vec<GroupIndex> {
        if self.scenario.population.mirror_share == 0.0 || !self.topology.relays.contains(&node) {
            return Vec::new();
        }
        let mut groups = self.list_active_groups();
        groups.retain(|&group| self.find_mirror(group) == Some(node));
        groups
    }

    /// Generates the JSON content of `entry`, with its file's id if it has one.
    pub fn generate_content(&self, entry: EntryIndex, blob_id: Option<BlobId>) -> String {
        let planned = self.traffic.get_entry(entry);
        if let Some(texts) = &self.texts {
            return texts
                .generate_content(&self.scenario, entry, planned, blob_id)
                .1;
        }
        let mut content =
            content::generate_content(self.scenario.seed, entry, planned.content_bytes);
        if let Some(blob_id) = blob_id {
            content::attach_blob(&mut content, blob_id, planned.blob_bytes);
        }
        content
    }

    /// Returns the stored form of the content of `entry` without a file, and whether that is compressed.
    pub fn encode_content(&self, entry: EntryIndex) -> (Vec<u8>, bool) {
        (self.scenario.content).encode_content(self.generate_content(entry, None))
    }

    /// Returns the sizes of the contents of a text corpus, by kind.
    pub fn get_content_sizes(&self) -> BTreeMap<ContentKind, ContentSizes> {
        (self.texts.as_ref()).map_or_else(BTreeMap::new, |texts| texts.sizes.clone())
    }

    /// Generates the file attached to `entry`, in chunks.
    pub fn generate_blob(&self, entry: EntryIndex) -> impl Iterator<Item = Vec<u8>> {
        content::generate_blob(
            self.scenario.seed,
            entry,
            self.traffic.get_entry(entry).blob_bytes as usize,
        )
    }

    /// Returns the entry whose content equals `content` byte for byte, and the id of its file.
    /// `has_origin` checks the author and the target.
    pub fn identify_content(
        &self,
        content: &str,
        has_origin: impl Fn(&PlannedEntry) -> bool,
    ) -> Option<(EntryIndex, Option<BlobId>)> {
        let blob_id = content::parse_blob_id(content);
        let is_equal = |&entry: &EntryIndex| {
            (self.traffic.entries.get(entry as usize)).is_some_and(|planned| {
                has_origin(planned)
                    && (planned.blob_bytes > 0) == blob_id.is_some()
                    && self.generate_content(entry, blob_id) == content
            })
        };
        let entry = match &self.texts {
            Some(texts) => texts.list_candidates(content, blob_id).find(is_equal),
            None => content::parse_entry_index(content).filter(is_equal),
        };
        Some((entry?, blob_id))
    }

    /// Returns the periods in which the link between `left` and `right` carries nothing.
    pub fn list_link_outages(&self, left: NodeIndex, right: NodeIndex) -> Intervals {
        let [left_valley, right_valley] =
            [left, right].map(|node| self.topology.get_node(node).valley);
        let offline = [left, right]
            .into_iter()
            .flat_map(|node| self.faults.get_node(node).offline.iter());
        offline
            .chain(self.faults.list_partitions(left_valley, right_valley))
            .collect()
    }

    /// Describes `entry` for messages.
    pub fn describe_entry(&self, entry: EntryIndex) -> String {
        let PlannedEntry {
            time_s,
            author,
            target,
            delivery,
            source,
            ..
        } = self.traffic.get_entry(entry);
        let source = source.map_or_else(String::new, |node| format!(" on node {node}"));
        format!(
            "entry {entry} ({target:?}, by member {author} at {time_s:.1} s, {delivery:?}{source})"
        )
    }

    /// Describes `node` for messages.
    pub fn describe_node(&self, node: NodeIndex) -> String {
        let PlannedNode {
            role,
            member,
            device,
            valley,
            ..
        } = self.topology.get_node(node);
        match role {
            Role::Device => format!("node {node} (device {device} of member {member})"),
            Role::StandIn => format!("node {node} (stand-in in valley {valley})"),
            Role::CorruptPeer => format!("node {node} (corrupt peer)"),
            Role::Relay => format!("node {node} (relay in valley {valley})"),
        }
    }
}
