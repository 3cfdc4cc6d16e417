//! Injects faults and heals them.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use rand::{RngExt, SeedableRng};
use shardfeed_core::{Hash, SeededRng};
use shardfeed_node::app::feed::{Audience, NewEntry};
use shardfeed_node::app::identity::IdentitySource;
use shardfeed_node::testing::NodeIndex;
use shardfeed_store::Store;

use super::Simulation;
use super::misbehaviour::Misbehaviour;

const YEAR_2100_MS: u64 = 4_102_444_800_000;

/// A fault that the simulation can inject.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum FaultKind {
    /// Some nodes are cut off from the others.
    Partition,
    /// Nothing that some nodes send reaches the others.
    OneWayCut,
    /// A node freezes.
    Pause,
    /// A node loses power before a commit.
    Crash,
    /// A node shuts down cleanly.
    Restart,
    /// A node loses its disk.
    Wipe,
    /// A backup is restored and the node can tell.
    Restore,
    /// A backup is restored, the node cannot tell, and it writes before it syncs.
    Fork,
    /// A node's store cannot grow.
    FullDisk,
    /// A node's wall clock jumps.
    ClockJump,
    /// A node alters messages.
    Lie,
    /// A node drops messages.
    Stall,
    /// A node repeats messages.
    Replay,
}

pub(super) struct ActiveFault {
    /// The node takes no other fault meanwhile.
    node: NodeIndex,
    end_time: Duration,
    recovery: Recovery,
}

enum Recovery {
    Unblock(Vec<(NodeIndex, NodeIndex)>),
    Resume,
    Start(Box<Store>),
    /// Replaces the store with a backup, which holds these entries.
    RollBack {
        backup: Box<Store>,
        entry_ids: BTreeSet<Hash>,
        is_detectable: bool,
    },
    FreeDisk,
    /// Restarts the node without its message filter.
    Repair,
}

impl Simulation {
    pub(super) fn is_disk_full(&self, node: NodeIndex) -> bool {
        self.active_faults
            .iter()
            .any(|fault| fault.node == node && matches!(fault.recovery, Recovery::FreeDisk))
    }

    pub(super) fn inject_fault(&mut self, kinds: &[FaultKind]) -> Result<()> {
        let kind = kinds[self.rng.random_range(0..kinds.len())];
        let mut ineligible: BTreeSet<_> =
            self.active_faults.iter().map(|fault| fault.node).collect();
        if matches!(kind, FaultKind::Wipe | FaultKind::Restore | FaultKind::Fork) {
            ineligible.extend(
                self.model
                    .list_devices()
                    .into_iter()
                    .filter(|(_, user)| self.model.is_admin(*user))
                    .map(|(node, _)| node),
            );
        }
        let Some(node) = self.choose_running_node(|node| !ineligible.contains(&node)) else {
            return Ok(());
        };
        self.fault_count += 1;
        self.log_step(format_args!("fault {kind:?} on {node:?}"));
        self.check_safety(node)?;
        if let Some(recovery) = self.start_fault(kind, node)? {
            let end_time = self.network.get_elapsed_time()
                + Duration::from_secs(60).mul_f64(self.rng.random::<f64>().powi(2));
            self.active_faults.push(ActiveFault {
                node,
                end_time,
                recovery,
            });
        }
        Ok(())
    }

    /// Ends the faults that are due by `time`.
    pub(super) fn heal_faults(&mut self, time: Duration) -> Result<()> {
        while let Some(index) = self
            .active_faults
            .iter()
            .position(|fault| fault.end_time <= time)
        {
            let ActiveFault { node, recovery, .. } = self.active_faults.remove(index);
            self.log_step(format_args!("fault on {node:?} ends"));
            match recovery {
                Recovery::Unblock(directions) => self.set_blocked(&directions, false),
                Recovery::Resume => self.network.set_paused(node, false),
                Recovery::Start(store) => self.network.start_node(node, *store)?,
                Recovery::RollBack {
                    backup,
                    entry_ids,
                    is_detectable,
                } => self.roll_back_node(node, *backup, &entry_ids, is_detectable)?,
                Recovery::FreeDisk => self.network.get_store(node).set_size_limit(None)?,
                Recovery::Repair => {
                    let store = self.network.stop_node(node);
                    self.network.start_node(node, store)?;
                }
            }
            self.check_safety(node)?;
        }
        Ok(())
    }

    fn start_fault(&mut self, kind: FaultKind, node: NodeIndex) -> Result<Option<Recovery>> {
        Ok(match kind {
            FaultKind::Partition | FaultKind::OneWayCut => {
                let side: BTreeSet<_> = self
                    .model
                    .nodes
                    .keys()
                    .copied()
                    .filter(|other| *other == node || self.rng.random_bool(0.3))
                    .collect();
                let directions = self
                    .model
                    .edges
                    .iter()
                    .flat_map(|&(left, right)| [(left, right), (right, left)]);
                let is_cut = |(source, destination): &(NodeIndex, NodeIndex)| {
                    side.contains(source) != side.contains(destination)
                        && (kind == FaultKind::Partition || side.contains(source))
                };
                let directions: Vec<_> = directions.filter(is_cut).collect();
                self.log_step(format_args!("cut off {side:?}"));
                self.set_blocked(&directions, true);
                Some(Recovery::Unblock(directions))
            }
            FaultKind::Pause => {
                self.network.set_paused(node, true);
                Some(Recovery::Resume)
            }
            FaultKind::Crash => {
                let entry = NewEntry::new(
                    Audience::Public("posts".into()),
                    &serde_json::json!({"text": "never committed"}),
                );
                Some(Recovery::Start(
                    self.network
                        .crash_node_during(node, |app| app.publish_entry(&entry))
                        .into(),
                ))
            }
            FaultKind::Restart => Some(Recovery::Start(self.network.stop_node(node).into())),
            FaultKind::Wipe => {
                self.wipe_node(node)?;
                None
            }
            FaultKind::Restore | FaultKind::Fork => Some(Recovery::RollBack {
                backup: self.network.get_store(node).copy_to_memory()?.into(),
                entry_ids: self.model.nodes[&node].shown.clone(),
                is_detectable: kind == FaultKind::Restore,
            }),
            FaultKind::FullDisk => {
                self.network.get_store(node).set_size_limit(Some(0))?;
                Some(Recovery::FreeDisk)
            }
            FaultKind::ClockJump => {
                let wall_clock_ms = if self.rng.random() {
                    0
                } else {
                    self.rng.random_range(0..YEAR_2100_MS)
                };
                self.network.set_wall_clock(node, wall_clock_ms);
                None
            }
            FaultKind::Lie => Some(self.start_misbehaviour(node, Misbehaviour::Corrupt)?),
            FaultKind::Stall => Some(self.start_misbehaviour(node, Misbehaviour::Stall)?),
            FaultKind::Replay => Some(self.start_misbehaviour(node, Misbehaviour::Replay)?),
        })
    }

    fn start_misbehaviour(
        &mut self,
        node: NodeIndex,
        misbehaviour: Misbehaviour,
    ) -> Result<Recovery> {
        let filter = misbehaviour.create_filter(SeededRng::from_rng(&mut self.rng));
        self.network.call_engine(node, |engine| {
            engine.set_message_filter(Some(filter));
            Ok(())
        })?;
        Ok(Recovery::Repair)
    }

    fn set_blocked(&mut self, directions: &[(NodeIndex, NodeIndex)], is_blocked: bool) {
        for (source, destination) in directions {
            self.network.set_blocked(*source, *destination, is_blocked);
        }
    }

    /// A relay comes back under a new key, and a phone recovers by phrase.
    fn wipe_node(&mut self, node: NodeIndex) -> Result<()> {
        if let Some(user) = self.model.nodes[&node].user {
            self.network.get_config_mut(node).app.identity =
                IdentitySource::Recover(self.model.users[&user].phrase.clone());
        }
        let store = self.network.create_store();
        self.replace_store(node, store, &BTreeSet::new())
    }

    fn roll_back_node(
        &mut self,
        node: NodeIndex,
        mut backup: Store,
        entry_ids: &BTreeSet<Hash>,
        is_detectable: bool,
    ) -> Result<()> {
        if is_detectable {
            backup.renew_incarnation(&mut self.rng)?;
            backup.commit()?;
        } else if let Some(user) = self.model.nodes[&node].user {
            self.model
                .users
                .entry(user)
                .and_modify(|user| user.may_fork = true);
            for (entry_id, entry) in &mut self.model.entries {
                entry.is_required &= entry.node != node || entry_ids.contains(entry_id);
            }
        }
        self.replace_store(node, backup, entry_ids)
    }

    /// Restarts `node` on `store`, which holds `entry_ids`. A phone then writes before it syncs.
    fn replace_store(
        &mut self,
        node: NodeIndex,
        store: Store,
        entry_ids: &BTreeSet<Hash>,
    ) -> Result<()> {
        self.check_running_nodes()?;
        drop(self.network.crash_node(node));
        self.model.record_data_loss(node, entry_ids);
        self.network.start_node(node, store)?;
        let Some(user) = self.model.nodes[&node].user else {
            return Ok(());
        };
        self.repeat_subscriptions(node, user)?;
        self.publish_public_entries(node, user)
    }
}
