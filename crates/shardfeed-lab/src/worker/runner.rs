//! Drives one node through its steps and keeps its tracker current.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use parking_lot::Mutex;
use shardfeed_core::{GroupId, UserId};
use shardfeed_node::app::feed::{EntryOrder, EntryQuery, PageRequest};
use shardfeed_node::app::identity::IdentitySource;
use shardfeed_node::{App, Node};
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::audit::{Arrival, Auditor, Commits};
use super::running_node::RunningNode;
use super::steps::{Action, Steps};
use super::tracker::Tracker;
use super::{Worker, blob, join, mirror_audit, notices, replacement};
use crate::node_view::list_newest_excerpts;
use crate::plan::{
    DELIVERY_DEADLINE_S, EntryIndex, MemberIndex, NodeIndex, Plan, Requirement, Role,
};
use crate::report::Check;
use crate::run::timeline::{Progress, Stage};

/// The interval at which committed entries are read back. Their times come from the commits.
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The warm-up ends when no session or circuit of any node has received a message for this long.
const QUIET_PERIOD: Duration = Duration::from_secs(1);
/// The number of a refilling device's newest entries that each poll searches for excerpts.
const POLLED_ENTRY_COUNT: usize = 100;
/// The interval at which the chats of a rejoining device are searched for excerpts.
const CHAT_POLL_INTERVAL: Duration = Duration::from_secs(2);
/// Time after the end of the traffic for the last entries to pass through a relay.
const RELAY_READ_DELAY_S: f64 = 2.0;
/// The progress of a node for which nothing waits.
const FINISHED: Progress = Progress {
    ready_count: 1,
    caught_up_count: 1,
    idle_count: 1,
    settled_count: 1,
    missing_entry_count: 0,
};

pub(super) struct NodeRunner {
    pub(super) worker: Arc<Worker>,
    pub(super) index: NodeIndex,
    pub(super) node: Option<RunningNode>,
    /// `None` for a new device until it has a link code.
    pub(super) identity: Option<IdentitySource>,
    /// Whether the node's next start is on an empty or old disk.
    pub(super) needs_refill: bool,
    pub(super) commits: Arc<Mutex<Commits>>,
    pub(super) tracker: Tracker,
    /// The authors of the forks that the node must flag and has not yet.
    pub(super) unflagged_forks: BTreeSet<MemberIndex>,
    chats_polled_at: Instant,
    steps: Steps,
    joins: JoinSet<()>,
    blob_fetches: JoinSet<()>,
    /// Whether the user has yet to open a voice note or a photo.
    is_opening_file: bool,
}

impl NodeRunner {
    pub(super) fn new(worker: Arc<Worker>, index: NodeIndex, steps: Steps) -> Self {
        let is_new = worker.plan.topology.get_node(index).is_new_device();
        Self {
            index,
            node: None,
            identity: (!is_new)
                .then(|| IdentitySource::Provisioned(worker.author.derive_identity(index).into())),
            needs_refill: is_new,
            commits: Arc::default(),
            tracker: Tracker::new(worker.plan.clone(), index),
            unflagged_forks: worker.plan.list_expected_forks(index),
            chats_polled_at: Instant::now(),
            steps,
            joins: JoinSet::new(),
            blob_fetches: JoinSet::new(),
            is_opening_file: worker.plan.is_opening_device(index),
            worker,
        }
    }

    /// Runs the node until the stage stops or the node fails.
    pub(super) async fn run(mut self) -> Self {
        let result = match self.worker.config.stage {
            Stage::WarmUp => self.run_warm_up().await,
            Stage::Measurement => self.run_steps().await,
        };
        self.record_failure(result);
        self.set_progress(FINISHED);
        self
    }

    /// Audits the node, records the result and shuts the node down.
    pub(super) async fn finish(mut self) {
        std::mem::take(&mut self.joins).join_all().await;
        std::mem::take(&mut self.blob_fetches).join_all().await;
        if self.is_checked() {
            if let (true, Role::Device, Ok(node)) = (
                self.worker.plan.scenario.files.share > 0.0,
                self.get_role(),
                self.get_local_node(),
            ) {
                let result = blob::record_held_files(&self.worker, self.index, node).await;
                self.record_failure(result.map_err(Into::into));
            }
            let result = self.audit_final_state().await;
            self.record_failure(result);
            self.tracker.finish(
                self.worker.clock.get_traffic_end_s(),
                &mut self.worker.record.lock(),
            );
        }
        if let Some(node) = self.node.take() {
            self.record_failure(node.shut_down().await);
        }
        if self.is_checked() {
            let result =
                mirror_audit::find_leak(&self.worker.plan, self.index, &self.get_directory());
            if let Ok(Some(leak)) = &result {
                let message = format_args!("is a mirror and stores {leak}");
                self.worker
                    .add_violation(Check::Privacy, self.index, message);
            }
            self.record_failure(result.map(drop));
        }
    }

    fn record_failure(&self, result: anyhow::Result<()>) {
        if let Err(error) = result {
            tracing::error!("{error:#}");
            self.worker.add_violation(
                Check::Operation,
                self.index,
                format_args!("failed: {error:#}"),
            );
        }
    }

    pub(super) fn is_checked(&self) -> bool {
        self.worker.config.stage == Stage::Measurement && self.get_role() != Role::CorruptPeer
    }

    pub(super) fn get_role(&self) -> Role {
        self.worker.plan.topology.get_node(self.index).role
    }

    pub(super) fn get_local_node(&self) -> anyhow::Result<&Node> {
        self.get_node()?.get_local()
    }

    pub(super) fn get_node(&self) -> anyhow::Result<&RunningNode> {
        self.node.as_ref().context("the node is not running")
    }

    fn set_progress(&self, progress: Progress) {
        *self.worker.get_slot(self.index).progress.lock() = progress;
    }

    async fn run_warm_up(&mut self) -> anyhow::Result<()> {
        let plan = self.worker.plan.clone();
        let is_initial = |node: &&NodeIndex| plan.topology.get_node(**node).added_at_s.is_none();
        if !is_initial(&&self.index) {
            return Ok(());
        }
        let neighbor_count = plan
            .topology
            .get_node(self.index)
            .neighbors
            .iter()
            .filter(is_initial)
            .count();
        let mut unaudited = self.list_reachable_mirrors();
        self.prepare_for_start().await?;
        let (mut received_bytes, mut active_at) = (0, Instant::now());
        while !self.worker.clock.is_stopped() {
            tokio::time::sleep(POLL_INTERVAL).await;
            if !unaudited.is_empty() {
                let retain_unaudited = move |app: &mut App| {
                    unaudited.retain(|&(group, mirror)| !app.has_audited_mirror(group, mirror));
                    Ok(unaudited)
                };
                unaudited = self.get_local_node()?.call(retain_unaudited).await?;
            }
            let synced_count = self.get_node()?.count_synced_peers().await?;
            // Keep-alives and routes do not count.
            let traffic = self.get_node()?.get_traffic().await?;
            let total_bytes = traffic.session_bytes_received + traffic.circuit_bytes_received;
            if std::mem::replace(&mut received_bytes, total_bytes) != total_bytes {
                active_at = Instant::now();
            }
            let is_quiet = synced_count >= neighbor_count
                && unaudited.is_empty()
                && active_at.elapsed() >= QUIET_PERIOD;
            self.set_progress(Progress {
                idle_count: is_quiet.into(),
                ..FINISHED
            });
        }
        Ok(())
    }

    /// Lists each mirrored group of the node with its mirror, if a path to that exists.
    fn list_reachable_mirrors(&self) -> Vec<(GroupId, UserId)> {
        let Worker { plan, author, .. } = &*self.worker;
        let groups = plan.list_initial_groups(self.index).into_iter();
        let mirrors = groups.filter_map(|group| {
            let relay = plan.find_mirror(group)?;
            let member = plan.topology.get_node(relay).member;
            (plan.has_final_path(self.index, relay))
                .then(|| (author.get_group(group).id, author.get_user_id(member)))
        });
        mirrors.collect()
    }

    /// Opens the node unless an event adds it, writes its backlog and connects it on time.
    async fn prepare_for_start(&mut self) -> anyhow::Result<()> {
        let is_resumed = self.worker.config.is_resumed;
        if is_resumed {
            self.worker.clock.wait_for_time(0.0).await;
            self.restore_commits();
        }
        if self
            .worker
            .plan
            .topology
            .get_node(self.index)
            .added_at_s
            .is_none()
        {
            self.open_node().await?;
            if let Some(community) = &self.worker.community {
                let member = self.worker.plan.topology.get_node(self.index).member;
                community.add_node(self.get_node()?, member).await?;
            }
        }
        if is_resumed && !self.needs_refill {
            self.audit_restart().await?;
        }
        while let Some((_, action)) = self.steps.pop_front_if(|(at_s, _)| *at_s < 0.0) {
            self.execute_action(action).await?;
        }
        self.set_progress(Progress {
            ready_count: 1,
            ..Progress::default()
        });
        let connect_at_s = match self.worker.config.stage {
            Stage::WarmUp => 0.0,
            Stage::Measurement => self.worker.plan.get_connection_time_s(self.index),
        };
        self.worker.clock.wait_for_time(connect_at_s).await;
        if self.node.is_some() {
            self.connect_node().await?;
        }
        Ok(())
    }

    async fn run_steps(&mut self) -> anyhow::Result<()> {
        self.prepare_for_start().await?;
        let worker = self.worker.clone();
        let Plan {
            topology,
            operations,
            ..
        } = &*worker.plan;
        for &invitation in operations
            .invitations
            .iter()
            .filter(|invitation| topology.get_member_nodes(invitation.member).start == self.index)
        {
            self.joins.spawn(join::accept_invitation(
                worker.clone(),
                self.index,
                invitation,
            ));
        }
        self.joins
            .extend(replacement::list_watches(&worker, self.index));
        self.joins
            .extend(notices::list_watches(&worker, self.index));
        let mut poll_at =
            Instant::now() + POLL_INTERVAL.mul_f64(f64::from(self.index % 100) / 100.0);
        while !worker.clock.is_stopped() {
            let Some((at_s, action)) = self
                .steps
                .pop_front_if(|(at_s, _)| worker.clock.to_instant(*at_s) <= poll_at)
            else {
                tokio::time::sleep_until(poll_at).await;
                self.update_progress().await?;
                poll_at = Instant::now() + POLL_INTERVAL;
                continue;
            };
            tokio::time::sleep_until(worker.clock.to_instant(at_s)).await;
            let result = self
                .execute_action(action)
                .await
                .with_context(|| format!("{action:?} at {at_s:.1} s"));
            self.record_failure(result);
        }
        Ok(())
    }

    pub(super) async fn call_auditor<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut Auditor<'_>) -> anyhow::Result<T> + Send + 'static,
    ) -> anyhow::Result<T> {
        let (worker, node) = (self.worker.clone(), self.index);
        self.get_node()?
            .read_view(move |view| {
                operation(&mut Auditor {
                    worker: &worker,
                    node,
                    view,
                })
            })
            .await
    }

    pub(super) async fn read_commits(&mut self) -> anyhow::Result<()> {
        if self.commits.lock().is_empty() {
            return Ok(());
        }
        let commits = self.commits.clone();
        for Arrival {
            entry,
            blob_id,
            timestamp_ms,
            time_s,
        } in self
            .call_auditor(move |auditor| auditor.read_commits(&commits))
            .await?
        {
            self.tracker
                .add_arrival(entry, time_s, &mut self.worker.record.lock());
            self.tracker.add_timestamp(entry, timestamp_ms, time_s);
            let planned = self.worker.plan.topology.get_node(self.index);
            let mut blob_id =
                blob_id.filter(|_| (planned.role, planned.device) == (Role::Device, 0));
            if self.is_opening_file && blob_id.is_none() {
                let node = (self.index, self.get_local_node()?);
                blob_id = blob::find_lacked_file(&self.worker, node, entry).await?;
                self.is_opening_file = blob_id.is_none();
            }
            if let Some(blob_id) = blob_id {
                self.blob_fetches.spawn(blob::fetch_blob(
                    self.worker.clone(),
                    self.index,
                    entry,
                    blob_id,
                ));
            }
        }
        Ok(())
    }

    /// Tells the tracker of the excerpts among a device's newest entries. No commit reports them.
    async fn read_excerpts(&mut self) -> anyhow::Result<()> {
        let query = EntryQuery {
            order: EntryOrder::Newest,
            include_excerpts: true,
            ..EntryQuery::default()
        };
        let page = PageRequest {
            limit: Some(POLLED_ENTRY_COUNT),
            after: None,
        };
        let entries = self
            .get_local_node()?
            .list_entries(query, page)
            .await?
            .entries;
        let now_s = self.worker.clock.read_time_s();
        let excerpts: Vec<_> = self
            .call_auditor(|auditor| {
                let excerpts = entries.into_iter().filter(|entry| entry.is_excerpt);
                Ok(excerpts
                    .filter_map(|entry| auditor.identify_entry(&entry.into()))
                    .collect())
            })
            .await?;
        for (entry, _) in excerpts {
            self.tracker.add_excerpt(entry, now_s);
        }
        Ok(())
    }

    /// Tells the tracker of each chat whose newest entry is an excerpt.
    async fn read_chat_excerpts(&mut self) -> anyhow::Result<()> {
        self.chats_polled_at = Instant::now();
        let Worker { plan, author, .. } = &*self.worker;
        let groups = plan.list_initial_groups(self.index).into_iter();
        let group_ids = Vec::from_iter(groups.map(|group| author.get_group(group).id));
        let node = self.get_local_node()?;
        let entries = node
            .call(move |app| list_newest_excerpts(app, &group_ids))
            .await?;
        if entries.is_empty() {
            return Ok(());
        }
        let now_s = self.worker.clock.read_time_s();
        let identify_entries = move |auditor: &mut Auditor<'_>| {
            let identify = |entry| Some((auditor.identify_entry(entry)?.0, entry.timestamp_ms));
            Ok(Vec::from_iter(entries.iter().filter_map(identify)))
        };
        for (entry, timestamp_ms) in self.call_auditor(identify_entries).await? {
            self.tracker.add_timestamp(entry, timestamp_ms, now_s);
            self.tracker.add_excerpt(entry, now_s);
        }
        Ok(())
    }

    /// Whether the node's commits stay unread for now, so that the lab takes no time from a relay's
    /// engine. The run waits for a refill, so one is read as soon as no device is catching up.
    fn defers_reading(&self) -> bool {
        let clock = &self.worker.clock;
        self.get_role() == Role::Relay
            && !(self.tracker.is_refilling() && clock.is_catch_up_over())
            && clock.read_time_s() < clock.get_traffic_end_s() + RELAY_READ_DELAY_S
    }

    async fn update_progress(&mut self) -> anyhow::Result<()> {
        while self.joins.try_join_next().transpose()?.is_some() {}
        while self.blob_fetches.try_join_next().transpose()?.is_some() {}
        if self.node.is_some() {
            if !self.defers_reading() {
                self.read_commits().await?;
            }
            if self.tracker.awaits_excerpts() {
                self.read_excerpts().await?;
            }
            if !self.tracker.is_caught_up() && self.chats_polled_at.elapsed() >= CHAT_POLL_INTERVAL
            {
                self.read_chat_excerpts().await?;
            }
            if !self.unflagged_forks.is_empty() {
                self.unflagged_forks = &self.unflagged_forks
                    - &self.call_auditor(|auditor| auditor.read_forks()).await?;
            }
        }
        let Worker {
            plan,
            clock,
            record,
            ..
        } = &*self.worker;
        let (now_s, traffic_end_s) = (clock.read_time_s(), clock.get_traffic_end_s());
        let has_no_transfer = self.tracker.update_transfers(now_s, &mut record.lock());
        let has_only_writes = self
            .steps
            .iter()
            .all(|(_, action)| matches!(action, Action::Write(_)));
        let is_idle = has_no_transfer
            && self.joins.is_empty()
            && has_only_writes
            && self.unflagged_forks.is_empty();
        let missing_entry_count = self
            .tracker
            .list_missing(now_s.min(traffic_end_s), Requirement::Required)
            .count() as u64;
        // Only the deadline tells a conditional entry that is in transit from one that is lost.
        let awaits_conditional = self
            .tracker
            .list_missing(traffic_end_s, Requirement::Conditional)
            .next()
            .is_some()
            && plan
                .scenario
                .events
                .iter()
                .any(|event| now_s < event.get_end_s() + DELIVERY_DEADLINE_S);
        let is_settled = is_idle
            && now_s >= traffic_end_s
            && missing_entry_count == 0
            && !awaits_conditional
            && self.blob_fetches.is_empty()
            && match self.get_local_node() {
                Ok(node) if plan.scenario.files.share > 0.0 => {
                    node.get_prefetch_status().await?.pending_file_count == 0
                }
                _ => true,
            };
        self.set_progress(Progress {
            ready_count: 1,
            caught_up_count: self.tracker.is_caught_up().into(),
            idle_count: is_idle.into(),
            settled_count: is_settled.into(),
            missing_entry_count: missing_entry_count
                .saturating_sub(self.commits.lock().count_entries()),
        });
        Ok(())
    }

    pub(super) async fn audit_entries(&mut self) -> anyhow::Result<Vec<EntryIndex>> {
        let shown = self
            .call_auditor(|auditor| auditor.read_all_entries())
            .await?;
        self.tracker.replace_shown(
            &shown,
            self.needs_refill,
            self.worker.clock.read_time_s(),
            &mut self.worker.record.lock(),
        );
        Ok(shown)
    }

    async fn audit_final_state(&mut self) -> anyhow::Result<()> {
        self.read_commits().await?;
        self.record_counters().await?;
        let (shown, forks) = (
            self.audit_entries().await?,
            self.worker.plan.list_expected_forks(self.index),
        );
        self.worker.record.lock().checked_entry_count += shown.len() as u64;
        self.call_auditor(move |auditor| {
            auditor
                .check_forks(&forks, &shown)
                .and(auditor.check_stored_topics())
        })
        .await
    }

    pub(super) async fn record_counters(&self) -> anyhow::Result<()> {
        let counters = serde_json::to_value(self.get_node()?.get_traffic().await?)?;
        let values = counters.as_object().into_iter().flatten();
        let counts = values.map(|(name, value)| (name.clone(), value.as_u64().unwrap_or(0)));
        self.worker
            .record
            .lock()
            .counters
            .add_counts(self.get_role(), counts);
        Ok(())
    }
}
