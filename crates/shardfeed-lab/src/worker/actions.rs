//! Executes the steps of a node.

use std::time::Duration;

use super::runner::NodeRunner;
use super::running_node::RunningNode;
use super::steps::Action;
use super::{blob, replacement};
use crate::plan::EntryIndex;
use crate::relay::Request;

impl NodeRunner {
    pub(super) async fn execute_action(&mut self, action: Action) -> anyhow::Result<()> {
        let (worker, index) = (self.worker.clone(), self.index);
        match action {
            Action::BackUp(disk_loss) => self.back_up_directory(disk_loss).await?,
            Action::Crash => self.crash_node().await?,
            Action::LoseDisk(disk_loss) => self.replace_directory(disk_loss)?,
            Action::Start => {
                self.open_node().await?;
                self.connect_node().await?;
            }
            Action::Pause { until_s } => {
                self.get_node()?
                    .pause_until(worker.clock.to_instant(until_s))
                    .await?
            }
            Action::Suspend { flush_timeout_s } => {
                let flush_timeout = Duration::from_secs_f64(flush_timeout_s);
                self.get_local_node()?.suspend(flush_timeout).await?
            }
            Action::Resume => self.get_local_node()?.resume().await?,
            Action::NotifyNetworkChange => self.get_local_node()?.notify_network_change().await?,
            Action::AcceptKey(relay) => {
                replacement::accept_key(&worker, self.get_node()?, relay).await?
            }
            Action::ReplaceMirror(relay) => {
                replacement::replace_mirror(&worker, self.get_local_node()?, relay).await?
            }
            Action::ForgeEntries => {
                self.get_local_node()?
                    .call(move |app| Ok(worker.author.forge_entries(app.get_store(), index)))
                    .await??
            }
            Action::Invite(change) | Action::Exclude(change) => {
                let (group_id, user_id) = (
                    worker.author.get_group(change.group).id,
                    worker.author.get_user_id(change.member),
                );
                self.get_local_node()?
                    .call(move |app| match action {
                        Action::Invite(_) => app.invite_member(group_id, user_id).map(drop),
                        _ => app.exclude_member(group_id, user_id),
                    })
                    .await?;
            }
            Action::Write(entry)
                if worker.plan.traffic.get_entry(entry).time_s
                    >= worker.clock.get_traffic_end_s() => {}
            Action::Write(entry) => self.write_entry(entry).await?,
        }
        Ok(())
    }

    async fn write_entry(&self, entry: EntryIndex) -> anyhow::Result<()> {
        let worker = self.worker.clone();
        match self.get_node()? {
            RunningNode::Local(node) => {
                let blob_id = blob::upload_blob(&worker, node, entry).await?;
                node.call(move |app| {
                    Ok(worker
                        .author
                        .write_entry(app, entry, blob_id, &worker.injections))
                })
                .await?
            }
            RunningNode::Relay { process, .. } => {
                let build_request = |includes_history| {
                    worker
                        .author
                        .export_injection(entry, &worker.injections, includes_history)
                        .map(Request::InsertRecords)
                };
                match process.send_request(build_request(false)?).await {
                    Ok(()) => Ok(()),
                    Err(_) => process.send_request(build_request(true)?).await,
                }
            }
        }
    }
}
