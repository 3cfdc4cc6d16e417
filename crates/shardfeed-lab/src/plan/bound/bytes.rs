//! The bytes that the bound counts for each LAN component.

use std::collections::HashSet;
use std::ops::AddAssign;

use rayon::prelude::*;
use serde::Serialize;

use super::{Competition, Competitor, SIGNATURE_BYTES};
use crate::plan::{NodeIndex, Plan};

/// One copy of each of some entries, and one signature per log.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize)]
pub struct BoundBytes {
    /// The entries.
    pub entry_count: u64,
    /// The logs that they belong to.
    pub log_count: u64,
    /// The contents of the entries.
    pub content_bytes: u64,
}

impl BoundBytes {
    /// Returns the contents and the signatures.
    pub fn sum_bytes(&self) -> u64 {
        self.content_bytes + SIGNATURE_BYTES * self.log_count
    }
}

impl AddAssign for BoundBytes {
    fn add_assign(&mut self, other: Self) {
        self.entry_count += other.entry_count;
        self.log_count += other.log_count;
        self.content_bytes += other.content_bytes;
    }
}

/// What the rejoining devices of one LAN component must get from relays.
#[derive(Debug, Clone)]
pub struct ComponentDemand {
    /// The devices that LAN links connect, or one device without such a link.
    pub devices: Vec<NodeIndex>,
    /// The entries of groups.
    pub groups: BoundBytes,
    /// The entries of public topics.
    pub public: BoundBytes,
}

impl Plan {
    /// Lists the LAN components with a rejoining device. The demands cover all `rejoin` events.
    pub fn list_component_demands(&self) -> Vec<ComponentDemand> {
        let events = 0..self.scenario.events.len();
        let competition = Competition {
            events: events.map(|event| (event, Competitor::default())).collect(),
            includes_sleepers: true,
            ..Competition::default()
        };
        let is_rejoining = |&node: &NodeIndex| self.faults.get_node(node).rejoin.is_some();
        let components = self.list_lan_components().into_values().flatten();
        Vec::from_iter(components.filter(|devices| devices.iter().any(is_rejoining)))
            .into_par_iter()
            .map(|devices| self.compute_component_demand(devices, &competition))
            .collect()
    }

    fn compute_component_demand(
        &self,
        devices: Vec<NodeIndex>,
        competition: &Competition,
    ) -> ComponentDemand {
        let demand = self.compute_demand(&devices, competition);
        let (mut groups, mut public) = Default::default();
        let mut signed_logs = HashSet::new();
        for &index in (demand.lacked.keys()).filter(|index| !demand.held.contains(index)) {
            let entry = self.traffic.get_entry(index);
            let total: &mut BoundBytes = match entry.target.as_group() {
                Some(_) => &mut groups,
                None => &mut public,
            };
            *total += BoundBytes {
                entry_count: 1,
                log_count: (signed_logs.insert((entry.author, entry.device, entry.target))).into(),
                content_bytes: entry.content_bytes.into(),
            };
        }
        ComponentDemand {
            devices,
            groups,
            public,
        }
    }
}
