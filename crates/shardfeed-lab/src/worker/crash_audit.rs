//! Checks P1 on a copy of a crashed relay's disk. Reading millions of entries takes longer than the
//! scenario keeps the relay down.

use std::sync::Arc;

use parking_lot::Mutex;

use super::Worker;
use super::audit::{Auditor, Commits};
use crate::plan::{EntryIndex, NodeIndex};
use crate::relay::{RelayConfig, RelayProcess, Request};
use crate::report::Check;

/// What a relay had confirmed when it crashed.
pub(super) struct CrashAudit {
    pub(super) worker: Arc<Worker>,
    pub(super) node: NodeIndex,
    /// The commits that had not been read.
    pub(super) commits: Commits,
    /// The entries that it had shown, and that nothing may hide.
    pub(super) shown: Vec<EntryIndex>,
}

impl CrashAudit {
    /// Starts a relay with `config`, records what it lacks as violations, and deletes its directory.
    pub(super) async fn check_copy(self, config: RelayConfig) {
        let (worker, node) = (self.worker.clone(), self.node);
        if let Err(error) = self.read_copy(config).await {
            let message = format_args!("failed on the disk of its crash: {error:#}");
            worker.add_violation(Check::Operation, node, message);
        }
    }

    async fn read_copy(self, config: RelayConfig) -> anyhow::Result<()> {
        let process = RelayProcess::spawn(&config, drop)?;
        (process.send_request::<std::net::SocketAddr>(Request::GetListenAddress)).await?;
        let Self {
            worker,
            node,
            commits,
            shown,
        } = self;
        let mut view = process.clone();
        tokio::task::spawn_blocking(move || {
            let (worker, view, commits) = (&*worker, &mut view, Mutex::new(commits));
            let mut auditor = Auditor { worker, node, view };
            let arrivals = auditor.read_commits(&commits)?;
            auditor.check_relay_commits(&commits.lock());
            let entries = auditor.read_all_entries()?;
            let committed = (arrivals.iter().map(|arrival| arrival.entry)).filter(|&entry| {
                !worker
                    .plan
                    .may_become_hidden(node, worker.plan.traffic.get_entry(entry))
            });
            let lost = Vec::from_iter(
                (shown.into_iter().chain(committed))
                    .filter(|entry| entries.binary_search(entry).is_err()),
            );
            if let Some(&entry) = lost.first() {
                let (count, example) = (lost.len(), worker.plan.describe_entry(entry));
                let message = format_args!("no longer shows {count} entries, such as {example}");
                worker.add_violation(Check::Durability, node, message);
            }
            anyhow::Ok(())
        })
        .await??;
        process.kill().await?;
        Ok(std::fs::remove_dir_all(config.data_directory)?)
    }
}
