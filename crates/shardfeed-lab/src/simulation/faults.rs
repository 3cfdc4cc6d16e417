//! Injects faults and heals them.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use rand::SeedableRng;
use serde::{Deserialize, Serialize};
use shardfeed_core::replica::{LogRequest, Origin, Replica};
use shardfeed_core::{SeededRng, Subscription, Topic};
use shardfeed_node::app::feed::{Audience, NewEntry, StorageLimits};
use shardfeed_node::app::identity::IdentitySource;
use shardfeed_node::testing::PathConditions;
use shardfeed_store::Store;

use super::misbehaviour::Misbehaviour;
use super::model::{Actor, EntryIndex};
use super::prefix::Rollback;
use super::script::NodeId;
use super::{Feed, Impairment, Simulation};

/// The right wall clock at the start of a run.
const START_WALL_CLOCK_MS: u64 = 1_800_000_000_000;
/// The documented error of a wall clock up to which posts keep their order times.
const CLOCK_TOLERANCE_MS: i64 = 600_000;
/// The purpose of the entries of a flood, which the model does not track.
pub(super) const FLOOD_PURPOSE: &str = "flood";
const FLOOD_ENTRY_BYTES: usize = 16_000;
const FLOOD_ENTRY_COUNT: usize = 20;
const BATCH_BYTES: usize = 64 << 10;

/// A fault that the simulation can inject.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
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
    /// A node's storage budget is below what it holds.
    Budget,
    /// A node's wall clock jumps.
    ClockJump,
    /// A node alters messages.
    Lie,
    /// A node drops messages.
    Stall,
    /// A node repeats messages.
    Replay,
    /// Users invite, appoint, exclude and leave from stale views.
    RosterChange,
    /// Users link, recover, retire and revoke devices from stale views.
    DeviceChange,
    /// Up to 40 peers of a relay stall, crawl or flood until the end.
    Crowd,
    /// Users enrol in a community, appoint officers and warn from stale views.
    Community,
}

pub(super) struct ActiveFault {
    /// The node that takes no other fault meanwhile; `None` for a partition.
    node: Option<NodeId>,
    end_time: Duration,
    recovery: Recovery,
}

enum Recovery {
    Unblock(Vec<(NodeId, NodeId)>),
    Resume,
    Start(Box<Store>),
    /// Replaces the store with a backup, which holds these entries.
    RollBack {
        backup: Box<Store>,
        entries: BTreeSet<EntryIndex>,
        rollback: Rollback,
    },
    FreeDisk,
    RaiseBudget,
    /// Restarts the node without its message filter.
    Repair,
}

impl Simulation<'_> {
    fn find_recovery(&self, node: NodeId) -> Option<&Recovery> {
        let mut faults = self.active_faults.iter();
        faults.find_map(|fault| (fault.node == Some(node)).then_some(&fault.recovery))
    }

    pub(super) fn is_disk_full(&self, node: NodeId) -> bool {
        matches!(self.find_recovery(node), Some(Recovery::FreeDisk))
    }

    pub(super) fn has_budget(&self, node: NodeId) -> bool {
        matches!(self.find_recovery(node), Some(Recovery::RaiseBudget))
    }

    pub(super) fn is_misbehaving(&self, node: NodeId) -> bool {
        matches!(self.find_recovery(node), Some(Recovery::Repair))
    }

    fn set_budget(&mut self, node: NodeId, store_bytes_max: u64) -> Result<()> {
        let limits = StorageLimits {
            store_bytes_max: Some(store_bytes_max),
            ..StorageLimits::default()
        };
        (self.network).call(self.get_index(node), |app| app.set_storage_limits(limits))?;
        Ok(())
    }

    /// Lists the nodes that run or are paused.
    pub(super) fn list_nodes_with_engine(&self) -> Vec<NodeId> {
        let nodes = self.model.nodes.keys().copied();
        let is_down = |node| matches!(self.find_recovery(node), Some(Recovery::Start(_)));
        nodes.filter(|&node| !is_down(node)).collect()
    }

    fn list_blocked_directions(&self) -> impl Iterator<Item = &(NodeId, NodeId)> {
        self.active_faults
            .iter()
            .flat_map(|fault| match &fault.recovery {
                Recovery::Unblock(directions) => &directions[..],
                _ => &[],
            })
    }

    /// Whether a partition blocks a link of `node`.
    pub(super) fn is_cut_off(&self, node: NodeId) -> bool {
        (self.list_blocked_directions()).any(|&(source, _)| source == node)
    }

    pub(super) fn start_partition(
        &mut self,
        side: &[NodeId],
        is_one_way: bool,
        duration: Duration,
    ) {
        let edges = self.model.edges.iter();
        let directions: Vec<_> = edges
            .flat_map(|&(left, right)| [(left, right), (right, left)])
            .filter(|(source, destination)| {
                side.contains(source) != side.contains(destination)
                    && (!is_one_way || side.contains(source))
            })
            .collect();
        for &(source, destination) in &directions {
            (self.network).set_blocked(self.get_index(source), self.get_index(destination), true);
        }
        self.fault_count += 1;
        self.active_faults.push(ActiveFault {
            node: None,
            end_time: self.network.get_elapsed_time() + duration,
            recovery: Recovery::Unblock(directions),
        });
    }

    pub(super) fn set_clock(&mut self, node: NodeId, offset_ms: i64) {
        if let Some(state) = self.model.nodes.get(&node) {
            let now_ms = START_WALL_CLOCK_MS + self.network.get_elapsed_time().as_millis() as u64;
            (self.network).set_wall_clock(state.index, now_ms.saturating_add_signed(offset_ms));
        }
        if (0..=CLOCK_TOLERANCE_MS).contains(&offset_ms) {
            let lead = &mut self.model.uncorrected_clock_lead;
            *lead = Duration::from_millis(offset_ms as u64).max(*lead);
        }
    }

    /// Gives `node` what `source` holds past the heads of its own user's logs, or of all logs if it
    /// is a relay, as a peer does that compares only sequences.
    pub(super) fn push_runs(&mut self, node: NodeId, source: NodeId) -> Result<()> {
        if !self.is_running(node) || !self.is_running(source) || self.is_disk_full(node) {
            return Ok(());
        }
        let (receiver, author) = (&self.model.nodes[&node], self.model.nodes[&source].user);
        if !self.model.is_following_all(node, author) {
            return Ok(());
        }
        let topic = Topic::User(self.model.users[&author].user_id);
        let (subscription, index) = (Subscription::from(topic), receiver.index);
        let logs = self.network.get_store(index).list_topic_logs(&topic)?;
        let posts = logs.iter().filter(|log| {
            let mut entries = self.model.entries.iter();
            entries.any(|entry| entry.receipt.log_id == log.head.log_id)
        });
        let requests = posts.map(|log| LogRequest {
            log_id: log.head.log_id,
            remote_sequence: Some(log.head.sequence),
        });
        let store = self.network.get_store(self.model.nodes[&source].index);
        let mut export = store.start_export(&subscription, requests.collect(), true)?;
        let batches =
            std::iter::from_fn(|| store.export_batch(&mut export, BATCH_BYTES).transpose());
        for batch in batches.collect::<Result<Vec<_>, _>>()? {
            self.network.call(index, |app| {
                Ok((app.get_store()).import_batch(&subscription, &batch, Origin::Bundle)?)
            })?;
        }
        self.check_safety(node)
    }

    pub(super) fn inject_fault(
        &mut self,
        kind: FaultKind,
        node: NodeId,
        duration: Duration,
    ) -> Result<()> {
        if !self.is_running(node) || self.find_recovery(node).is_some() {
            return Ok(());
        }
        self.fault_count += 1;
        self.check_safety(node)?;
        if let Some(recovery) = self.start_fault(kind, node)? {
            self.active_faults.push(ActiveFault {
                node: Some(node),
                end_time: self.network.get_elapsed_time() + duration,
                recovery,
            });
        }
        self.record_receipt_faults();
        Ok(())
    }

    /// Ends the faults that are due by `time`.
    pub(super) fn heal_faults(&mut self, time: Duration) -> Result<()> {
        while let Some(position) =
            (self.active_faults.iter()).position(|fault| fault.end_time <= time)
        {
            if let Some(node) = self.active_faults[position]
                .node
                .filter(|&node| self.has_budget(node))
            {
                self.check_safety(node)?;
            }
            let ActiveFault { node, recovery, .. } = self.active_faults.remove(position);
            self.log_step(format_args!("fault on {node:?} ends"));
            if let Recovery::Unblock(directions) = &recovery {
                for direction @ &(source, destination) in directions {
                    let is_blocked = self
                        .list_blocked_directions()
                        .any(|other| other == direction);
                    let [source, destination] =
                        [source, destination].map(|node| self.get_index(node));
                    self.network.set_blocked(source, destination, is_blocked);
                }
            }
            if let Some(node) = node {
                self.recover_node(node, recovery)?;
                self.check_safety(node)?;
            }
        }
        Ok(())
    }

    fn recover_node(&mut self, node: NodeId, recovery: Recovery) -> Result<()> {
        let index = self.get_index(node);
        match recovery {
            Recovery::Unblock(_) => {}
            Recovery::Resume => self.network.set_paused(index, false),
            Recovery::Start(store) => {
                let device_id = self.model.nodes[&node].get_device_id();
                self.model.restarted_devices.insert(device_id);
                self.network.start_node(index, *store)?;
            }
            Recovery::RollBack {
                mut backup,
                entries,
                rollback,
            } => {
                if rollback.is_detectable {
                    backup.renew_incarnation(&mut self.rng)?;
                    backup.commit()?;
                }
                self.model.rollbacks.push(rollback);
                self.replace_store(node, *backup, &entries)?;
                if self
                    .network
                    .run_query(index, |app| Ok(app.is_recovering()))?
                {
                    let actor = self.model.get_actor(node);
                    let numbers = self.list_delegation_numbers(actor)?;
                    self.model.repeated_recoveries.push((actor, numbers));
                }
                self.write_before_sync(node)?;
            }
            Recovery::FreeDisk => self.network.get_store(index).set_size_limit(None)?,
            Recovery::RaiseBudget => self.set_budget(node, 1 << 40)?,
            Recovery::Repair => self.restart_node(index)?,
        }
        Ok(())
    }

    /// Returns the delegation numbers of the other nodes' root heads that name `actor` as the primary.
    fn list_delegation_numbers(&mut self, actor: Actor) -> Result<BTreeSet<u32>> {
        let (user_id, mut numbers) = (self.model.users[&actor.user].user_id, BTreeSet::new());
        for node in self.list_nodes_with_engine() {
            let store = self.network.get_store(self.model.nodes[&node].index);
            if let Some(head) = store.get_root_head(&user_id)?
                && node != actor.node
                && head.delegation.primary == actor.device_id
            {
                numbers.insert(head.delegation.number);
            }
        }
        Ok(numbers)
    }

    /// Records each repeated recovery whose new delegation has reached another node.
    pub(super) fn record_repeated_recoveries(&mut self) -> Result<()> {
        for (actor, previous_numbers) in std::mem::take(&mut self.model.repeated_recoveries) {
            if self
                .list_delegation_numbers(actor)?
                .is_subset(&previous_numbers)
            {
                self.model
                    .repeated_recoveries
                    .push((actor, previous_numbers));
            } else {
                self.model.record_repeated_recovery(actor.device_id);
            }
        }
        Ok(())
    }

    fn start_fault(&mut self, kind: FaultKind, node: NodeId) -> Result<Option<Recovery>> {
        let index = self.get_index(node);
        Ok(match kind {
            // These have steps of their own.
            FaultKind::Partition
            | FaultKind::OneWayCut
            | FaultKind::ClockJump
            | FaultKind::RosterChange
            | FaultKind::DeviceChange
            | FaultKind::Community
            | FaultKind::Crowd => None,
            FaultKind::Pause => {
                self.network.set_paused(index, true);
                Some(Recovery::Resume)
            }
            FaultKind::Crash => {
                let entry = NewEntry::new(
                    Audience::Public("posts".into()),
                    &serde_json::json!({"text": "never committed"}),
                );
                let store =
                    (self.network).crash_node_during(index, |app| app.publish_entry(&entry));
                Some(Recovery::Start(store.into()))
            }
            FaultKind::Restart => Some(Recovery::Start(self.network.stop_node(index).into())),
            FaultKind::Wipe => {
                self.wipe_node(node)?;
                None
            }
            FaultKind::Restore | FaultKind::Fork => Some(Recovery::RollBack {
                backup: self.network.get_store(index).copy_to_memory()?.into(),
                entries: self.model.nodes[&node].view.shown.clone(),
                rollback: Rollback {
                    actor: self.model.get_actor(node),
                    entry_count: self.model.entries.len(),
                    is_detectable: kind == FaultKind::Restore,
                },
            }),
            FaultKind::FullDisk => {
                self.network.get_store(index).set_size_limit(Some(0))?;
                Some(Recovery::FreeDisk)
            }
            FaultKind::Budget => {
                let status = self.network.call(index, |app| app.get_storage_status())?;
                self.set_budget(node, status.used_bytes / 10 * 9)?;
                Some(Recovery::RaiseBudget)
            }
            FaultKind::Lie => Some(self.start_misbehaviour(node, Misbehaviour::Corrupt)?),
            FaultKind::Stall => Some(self.start_misbehaviour(node, Misbehaviour::Stall)?),
            FaultKind::Replay => Some(self.start_misbehaviour(node, Misbehaviour::Replay)?),
        })
    }

    fn start_misbehaviour(&mut self, node: NodeId, misbehaviour: Misbehaviour) -> Result<Recovery> {
        let filter = misbehaviour.create_filter(SeededRng::from_rng(&mut self.rng));
        self.network.call_engine(self.get_index(node), |engine| {
            engine.set_message_filter(Some(filter));
            Ok(())
        })?;
        Ok(Recovery::Repair)
    }

    pub(super) fn impair_node(&mut self, node: NodeId, impairment: Impairment) -> Result<()> {
        if !self.is_running(node) {
            return Ok(());
        }
        self.fault_count += 1;
        self.model.get_node_mut(node).is_impaired = true;
        let index = self.get_index(node);
        if let Impairment::Crawl(bytes_per_second) = impairment {
            let conditions = PathConditions {
                bytes_per_second,
                ..PathConditions::default()
            };
            for other in self.model.nodes.values() {
                self.network.set_conditions(index, other.index, conditions);
            }
        }
        let mut sent_count = 0;
        let filter = move |_, message: Vec<u8>| {
            sent_count += 1;
            let copy_count = match impairment {
                Impairment::DropLarge(min_bytes) => usize::from(message.len() < min_bytes),
                Impairment::StallAfter(count) => usize::from(sent_count <= count),
                Impairment::Crawl(_) => 1,
                Impairment::Flood(copy_count) => copy_count,
            };
            vec![message; copy_count]
        };
        self.network.call_engine(index, |engine| {
            engine.set_message_filter(Some(Box::new(filter)));
            if let Impairment::Flood(_) = impairment {
                let content = serde_json::json!({"text": "x".repeat(FLOOD_ENTRY_BYTES)});
                let entry = NewEntry::new(Audience::Public(FLOOD_PURPOSE.into()), &content);
                engine.call(|app| app.publish_entries(&vec![entry; FLOOD_ENTRY_COUNT]))?;
            }
            Ok(())
        })?;
        Ok(())
    }

    /// A relay comes back as another user, and a phone recovers by phrase.
    fn wipe_node(&mut self, node: NodeId) -> Result<()> {
        let (index, user) = (self.get_index(node), self.model.nodes[&node].user);
        let phrase = self.model.users[&user].phrase.clone();
        if let Some(phrase) = &phrase {
            self.network.get_config_mut(index).app.identity =
                IdentitySource::Recover(phrase.clone());
            self.doubt_pending_links(user);
        }
        let store = self.network.create_store();
        self.replace_store(node, store, &BTreeSet::new())?;
        let device_id = self.network.call(index, |app| Ok(app.get_device_id()))?;
        let unused_user = (0..=NodeId::MAX).rfind(|user| !self.model.users.contains_key(user));
        let state = self.model.get_node_mut(node);
        state.device_ids.push(device_id);
        (state.enroller, state.is_doubtful) = (None, false);
        if phrase.is_none() {
            state.user = unused_user.expect("a script has few users");
            self.model.reinstalled_relays.insert(node);
            return self.register_user(node, None);
        }
        self.write_before_sync(node)
    }

    /// Restarts `node` on `store`, which holds `entries`.
    fn replace_store(
        &mut self,
        node: NodeId,
        store: Store,
        entries: &BTreeSet<EntryIndex>,
    ) -> Result<()> {
        self.check_running_nodes()?;
        self.record_lost_copies(node)?;
        drop(self.network.crash_node(self.get_index(node)));
        self.model.record_data_loss(node, entries);
        Ok(self.network.start_node(self.get_index(node), store)?)
    }

    fn write_before_sync(&mut self, node: NodeId) -> Result<()> {
        if !self.model.nodes[&node].is_relay {
            self.check_safety(node)?;
            self.repeat_follows(node)?;
            self.publish_entries(node, Feed::Public("posts".into()), 1, 0)?;
        }
        Ok(())
    }
}
