//! The signed records of one member, and their insertion into a store.

use std::ops::Range;

use anyhow::ensure;
use shardfeed_core::log::VerifiedRun;
use shardfeed_core::replica::Origin;
use shardfeed_core::tree::{
    LeafDescriptor, VerifiedCertificate, VerifiedRootEntry, VerifiedShardEntry,
};
use shardfeed_store::{Insertion, Store};

use crate::plan::{EntryIndex, Target};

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
}

#[derive(Debug)]
pub(super) struct SignedLog {
    pub(super) target: Target,
    pub(super) device: u32,
    pub(super) opening_entry: Position,
    pub(super) announcement: VerifiedShardEntry,
    pub(super) leaf: LeafDescriptor,
    pub(super) runs: Vec<(Position, VerifiedRun)>,
    /// Competing successors of `runs`.
    pub(super) branches: Vec<(EntryIndex, VerifiedRun)>,
}

pub(super) fn check_insertion(insertion: Insertion, record: &str) -> anyhow::Result<()> {
    ensure!(
        matches!(insertion, Insertion::Stored | Insertion::Duplicate),
        "the store did not accept a {record}: {insertion:?}"
    );
    Ok(())
}

impl SignedTree {
    /// Inserts the whole root, as relays and the member's own devices hold it.
    pub(super) fn insert_root(&self, store: &mut Store) -> anyhow::Result<()> {
        self.root.iter().try_for_each(|entry| {
            check_insertion(store.insert_root_entry(entry, Origin::Local)?, "root entry")
        })
    }

    /// Inserts the private shards, which only the member's own devices hold.
    pub(super) fn insert_private_shards(&self, store: &mut Store) -> anyhow::Result<()> {
        let mut logs = self
            .logs
            .iter()
            .filter(|log| matches!(log.target, Target::Group(_)));
        logs.try_for_each(|log| {
            check_insertion(
                store.insert_shard_entry(&log.announcement, Origin::Local)?,
                "private announcement",
            )
        })
    }

    /// Inserts the records at `positions` of the topic of `target`: one group, or all public logs.
    pub(super) fn insert_topic(
        &self,
        store: &mut Store,
        target: Target,
        positions: &Range<Position>,
    ) -> anyhow::Result<()> {
        let is_public = |target| matches!(target, Target::Public(_));
        let mut certified_devices = Vec::new();
        for log in self
            .logs
            .iter()
            .filter(|log| log.target == target || (is_public(log.target) && is_public(target)))
        {
            let certificate = &self.certificates[log.device as usize];
            if positions.contains(&log.opening_entry) && is_public(target) {
                if !certified_devices.contains(&log.device) {
                    certified_devices.push(log.device);
                    check_insertion(
                        store.insert_device_certificate(certificate, Origin::Local)?,
                        "certificate",
                    )?;
                }
                check_insertion(
                    store.insert_shard_entry(&log.announcement, Origin::Local)?,
                    "public announcement",
                )?;
            } else if positions.contains(&log.opening_entry) {
                check_insertion(
                    store.insert_group_log(
                        &log.announcement,
                        &log.leaf,
                        Some(certificate),
                        Origin::Local,
                    )?,
                    "group log",
                )?;
            }
            for (_, run) in log
                .runs
                .iter()
                .filter(|(position, _)| positions.contains(position))
            {
                log.insert_run(store, run)?;
            }
        }
        Ok(())
    }

    /// Inserts `entry`, and what it depends on if the store lacks that.
    pub(super) fn insert_entry(
        &self,
        store: &mut Store,
        target: Target,
        entry: EntryIndex,
    ) -> anyhow::Result<()> {
        if self
            .insert_topic(store, target, &(Some(entry)..Some(entry + 1)))
            .is_err()
        {
            self.insert_topic(store, target, &(None..Some(entry + 1)))?;
        }
        for log in &self.logs {
            log.branches
                .iter()
                .filter(|(index, _)| *index == entry)
                .try_for_each(|(_, run)| log.insert_run(store, run))?;
        }
        Ok(())
    }
}

impl SignedLog {
    fn insert_run(&self, store: &mut Store, run: &VerifiedRun) -> anyhow::Result<()> {
        check_insertion(
            store.insert_run(&self.leaf.topic(), run, Origin::Local)?,
            "run",
        )
    }
}
