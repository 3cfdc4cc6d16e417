//! A node in this process or, if it is a relay, in a child process.

use anyhow::bail;
use shardfeed_node::Node;
use shardfeed_node::engine::TrafficCounters;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use crate::node_view::{NodeView, count_synced_peers};
use crate::relay::{RelayProcess, Request};

pub(super) enum RunningNode {
    Local(Node),
    Relay {
        process: RelayProcess,
        /// Passes the relay's connections through the shaper.
        _proxy: AbortOnDropHandle<()>,
    },
}

impl RunningNode {
    /// Returns the node's handle. Fails for a relay.
    pub(super) fn get_local(&self) -> anyhow::Result<&Node> {
        match self {
            Self::Local(node) => Ok(node),
            Self::Relay { .. } => bail!("the action does not apply to a relay"),
        }
    }

    /// Runs `operation`, which may block, on a view of the node.
    pub(super) async fn read_view<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut dyn NodeView) -> anyhow::Result<T> + Send + 'static,
    ) -> anyhow::Result<T> {
        match self {
            Self::Local(node) => node.call(|app| Ok(operation(app))).await?,
            Self::Relay { process, .. } => {
                let mut process = process.clone();
                tokio::task::spawn_blocking(move || operation(&mut process)).await?
            }
        }
    }

    pub(super) async fn count_synced_peers(&self) -> anyhow::Result<usize> {
        match self {
            Self::Local(node) => count_synced_peers(node).await,
            Self::Relay { process, .. } => process.send_request(Request::CountSyncedPeers).await,
        }
    }

    pub(super) async fn get_traffic(&self) -> anyhow::Result<TrafficCounters> {
        match self {
            Self::Local(node) => Ok(node.get_traffic().await?),
            Self::Relay { process, .. } => process.send_request(Request::GetTraffic).await,
        }
    }

    /// Stops the node's execution until `deadline`. Its connections stay open.
    pub(super) async fn pause_until(&self, deadline: Instant) -> anyhow::Result<()> {
        match self {
            Self::Local(_) => {
                self.read_view(move |_| {
                    std::thread::sleep(deadline - Instant::now());
                    Ok(())
                })
                .await
            }
            Self::Relay { process, .. } => process.pause_until(deadline).await,
        }
    }

    /// Stops the node after it has saved its state.
    pub(super) async fn shut_down(self) -> anyhow::Result<()> {
        match &self {
            Self::Local(node) => node.shut_down().await,
            Self::Relay { process, .. } => process.send_request(Request::ShutDown).await?,
        }
        self.abort().await
    }

    /// Stops the node without a flush.
    pub(super) async fn abort(self) -> anyhow::Result<()> {
        match self {
            Self::Local(node) => node.abort().await,
            Self::Relay { process, .. } => process.kill().await?,
        }
        Ok(())
    }
}
