//! The signed records of one member, and their insertion into a store.

use std::ops::Range;

use shardfeed_core::log::VerifiedRun;
use shardfeed_core::replica::Origin;
use shardfeed_core::tree::{
    LeafDescriptor, VerifiedCertificate, VerifiedRootEntry, VerifiedShardEntry,
};
use shardfeed_store::Store;

use super::record::{TreeRecord, check_insertion};
use crate::plan::{EntryIndex, GroupIndex, Target};

/// When a record is written: with an entry, or before all entries if `None`.
pub(super) type Position = Option<EntryIndex>;

/// A member's root and some of their logs.
#[derive(Debug, Default)]
pub(super) struct SignedTree {
    pub(super) root: Vec<VerifiedRootEntry>,
    /// The certificate of each device that writes.
    pub(super) certificates: Vec<VerifiedCertificate>,
    /// In the order of their announcement.
    pub(super) logs: Vec<SignedLog>,
    /// The group of each log, apart from `logs` so that a search reads few cache lines.
    pub(super) log_groups: Vec<Option<GroupIndex>>,
}

#[derive(Debug)]
pub(super) struct SignedLog {
    pub(super) device: u32,
    pub(super) opening_entry: Position,
    pub(super) announcement: VerifiedShardEntry,
    pub(super) leaf: LeafDescriptor,
    pub(super) runs: Vec<(Position, VerifiedRun)>,
    /// Competing successors of `runs`.
    pub(super) branches: Vec<(EntryIndex, VerifiedRun)>,
}

impl SignedTree {
    fn select_logs(
        &self,
        is_selected: impl Fn(Option<GroupIndex>) -> bool,
    ) -> impl Iterator<Item = &SignedLog> {
        let logs = self.log_groups.iter().zip(&self.logs);
        logs.filter_map(move |(&group, log)| is_selected(group).then_some(log))
    }

    /// Inserts the whole root, as relays and the member's own devices hold it.
    pub(super) fn insert_root(&self, store: &mut Store) -> anyhow::Result<()> {
        self.root.iter().try_for_each(|entry| {
            check_insertion(store.insert_root_entry(entry, Origin::Local)?, "root entry")
        })
    }

    /// Inserts the private shards, which only the member's own devices hold.
    pub(super) fn insert_private_shards(&self, store: &mut Store) -> anyhow::Result<()> {
        let mut logs = self.select_logs(|group| group.is_some());
        logs.try_for_each(|log| TreeRecord::Announcement(&log.announcement).insert_into(store))
    }

    /// Inserts the records at `positions` of the topic of `target`.
    pub(super) fn insert_topic(
        &self,
        store: &mut Store,
        target: Target,
        positions: &Range<Position>,
    ) -> anyhow::Result<()> {
        let mut records = self.list_topic_records(target, positions).into_iter();
        // A node would publish local writes to a group, and these have already passed its channel.
        let origin = match target {
            Target::Group(_) => Origin::Circuit(0),
            _ => Origin::Local,
        };
        records.try_for_each(|record| record.insert_with_origin(store, origin))
    }

    /// Lists the records at `positions` of the topic of `target`: one group, or all public logs.
    fn list_topic_records(
        &self,
        target: Target,
        positions: &Range<Position>,
    ) -> Vec<TreeRecord<'_>> {
        let (mut records, mut certified_devices) = (Vec::new(), Vec::new());
        for log in self.select_logs(|group| group == target.as_group()) {
            if positions.contains(&log.opening_entry) {
                let certificate = &self.certificates[log.device as usize];
                if target.as_group().is_some() {
                    records.push(TreeRecord::GroupLog(
                        &log.announcement,
                        &log.leaf,
                        certificate,
                    ));
                } else {
                    if !certified_devices.contains(&log.device) {
                        certified_devices.push(log.device);
                        records.push(TreeRecord::Certificate(certificate));
                    }
                    records.push(TreeRecord::Announcement(&log.announcement));
                }
            }
            let runs = log
                .runs
                .iter()
                .filter(|(position, _)| positions.contains(position));
            records.extend(runs.map(|(_, run)| TreeRecord::Run(log.leaf.topic(), run)));
        }
        records
    }

    /// Lists the records of `entry`, after all earlier ones of its topic if `includes_history`.
    pub(super) fn list_entry_records(
        &self,
        target: Target,
        entry: EntryIndex,
        includes_history: bool,
    ) -> Vec<TreeRecord<'_>> {
        let start = (!includes_history).then_some(entry);
        let mut records = self.list_topic_records(target, &(start..Some(entry + 1)));
        for log in &self.logs {
            let branches = log.branches.iter().filter(|(index, _)| *index == entry);
            records.extend(branches.map(|(_, run)| TreeRecord::Run(log.leaf.topic(), run)));
        }
        records
    }
}
