//! Compares what each LAN component received from relays with the one copy that the bound counts.

use std::collections::BTreeMap;

use serde::Serialize;
use shardfeed_sync::ByteCause;

use super::Record;
use super::histogram::compute_percentile;
use crate::plan::{BoundBytes, ComponentDemand, Plan};

/// The least device count of each class of LAN components.
const CLASS_DEVICE_COUNTS: [usize; 4] = [1, 2, 6, 21];
/// The causes under which a device receives a backlog.
const BACKLOG_CAUSES: [ByteCause; 4] = [
    ByteCause::Deltas,
    ByteCause::Pulls,
    ByteCause::Repeats,
    ByteCause::Circuits,
];

/// A set of LAN components, from the return of each device until every device had its backlog.
#[derive(Debug, Clone, Default, Serialize)]
pub struct ComponentClassReport {
    /// The device counts of the smallest and the largest component.
    pub device_counts: [usize; 2],
    /// The components.
    pub component_count: usize,
    /// What the bound counts for groups.
    pub bound_groups: BoundBytes,
    /// What the bound counts for public topics.
    pub bound_public: BoundBytes,
    /// What the devices received from relays, without framing.
    pub relay_bytes_by_cause: BTreeMap<ByteCause, u64>,
    /// The received deltas, pulls, repeats and circuits, divided by the bytes of the bound.
    pub copy_count: f64,
    /// The 10th, 50th and 90th percentile of the same among the components.
    pub copy_count_percentiles: [f64; 3],
}

/// The bytes of all `rejoin` events together.
#[derive(Debug, Clone, Default, Serialize)]
pub struct CopiesReport {
    /// All LAN components with a rejoining device.
    pub total: ComponentClassReport,
    /// The same by size. A component of one device cannot receive a second copy that is no repeat.
    pub classes: Vec<ComponentClassReport>,
}

fn summarize_class(components: &[&ComponentDemand], record: &Record) -> ComponentClassReport {
    let device_counts = || components.iter().map(|demand| demand.devices.len());
    let mut report = ComponentClassReport {
        device_counts: [device_counts().min(), device_counts().max()]
            .map(|count| count.unwrap_or(0)),
        component_count: components.len(),
        ..ComponentClassReport::default()
    };
    let (mut copy_counts, mut total_backlog_bytes) = (Vec::new(), 0);
    for demand in components {
        report.bound_groups += demand.groups;
        report.bound_public += demand.public;
        let activities = (demand.devices.iter()).filter_map(|node| record.activities.get(node));
        let mut backlog_bytes = 0;
        for (cause, byte_count) in activities.flat_map(|activity| activity.list_causes()) {
            *report.relay_bytes_by_cause.entry(cause).or_default() += byte_count;
            backlog_bytes += byte_count * u64::from(BACKLOG_CAUSES.contains(&cause));
        }
        total_backlog_bytes += backlog_bytes;
        if let bound_bytes @ 1.. = demand.groups.sum_bytes() + demand.public.sum_bytes() {
            copy_counts.push(backlog_bytes as f64 / bound_bytes as f64);
        }
    }
    let bound_bytes = report.bound_groups.sum_bytes() + report.bound_public.sum_bytes();
    report.copy_count = total_backlog_bytes as f64 / bound_bytes.max(1) as f64;
    report.copy_count_percentiles =
        [10, 50, 90].map(|rank| compute_percentile(copy_counts.iter().copied(), rank));
    report
}

pub(super) fn summarize_copies(plan: &Plan, record: &Record) -> CopiesReport {
    let components = plan.list_component_demands();
    let mut classes = BTreeMap::<_, Vec<_>>::new();
    for demand in &components {
        let class = CLASS_DEVICE_COUNTS.partition_point(|&count| count <= demand.devices.len());
        classes.entry(class).or_default().push(demand);
    }
    CopiesReport {
        total: summarize_class(&Vec::from_iter(&components), record),
        classes: (classes.values())
            .map(|class| summarize_class(class, record))
            .collect(),
    }
}
