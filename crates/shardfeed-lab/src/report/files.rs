//! How often the voice notes and photos of the `[files]` table crossed each kind of link.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use shardfeed_sync::ByteCause;

use super::{Direction, Record};
use crate::plan::{Delivery, EntryIndex, FilePart, Plan};

/// The generated files on one device at the end of a run.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct HeldFiles {
    /// The complete files.
    pub files: BTreeSet<(EntryIndex, FilePart)>,
    /// The files that it has yet to prefetch.
    pub pending_count: u64,
}

/// The file traffic on the relays' uplinks. It includes queries, and transfers that had not ended.
#[derive(Debug, Clone, Default, Serialize)]
pub struct FilesReport {
    /// The files that each LAN component with a rejoining device has fetched, each counted once. One that was
    /// written on the same LAN need not cross an uplink.
    pub fetched_bytes: u64,
    /// The same files, counted once for each device that has fetched them.
    pub unshared_bytes: u64,
    /// What the relays sent to devices.
    pub downlink_bytes: u64,
    /// The files that running devices wrote.
    pub written_bytes: u64,
    /// What the relays received from devices.
    pub uplink_bytes: u64,
    /// The files that devices had yet to prefetch.
    pub pending_count: u64,
}

pub(super) fn summarize_files(plan: &Plan, record: &Record) -> FilesReport {
    if record.held_files.is_empty() {
        return FilesReport::default();
    }
    // The other relays serve only stand-ins.
    let has_devices = |relay| {
        let mut neighbors = plan.topology.get_node(relay).neighbors.iter();
        neighbors.any(|node| plan.topology.devices.contains(node))
    };
    let sum_causes = |direction| {
        (record.uplink_causes).sum_bytes(ByteCause::Files, |(relay, other)| {
            other == direction && has_devices(relay)
        })
    };
    let mut report = FilesReport {
        downlink_bytes: sum_causes(Direction::Outbound),
        uplink_bytes: sum_causes(Direction::Inbound),
        pending_count: record
            .held_files
            .values()
            .map(|held| held.pending_count)
            .sum(),
        ..FilesReport::default()
    };
    for component in plan.list_component_demands() {
        let mut fetched = BTreeSet::new();
        for node in &component.devices {
            for file in (record.held_files.get(node).into_iter()).flat_map(|held| &held.files) {
                let &(entry, (_, size)) = file;
                let planned = plan.traffic.get_entry(entry);
                if planned.source != Some(*node) {
                    report.fetched_bytes += u64::from(size) * u64::from(fetched.insert(file));
                    report.unshared_bytes += u64::from(size);
                } else if planned.delivery == Delivery::Published {
                    report.written_bytes += u64::from(size);
                }
            }
        }
    }
    report
}
