//! A node that only forwards while its store is busy, as a relay does on the tokio driver.

use std::time::Duration;

use shardfeed_core::Instant;
use shardfeed_sync::LinkId;

use super::{Network, NodeIndex};
use crate::engine::SessionMessages;

#[derive(Default)]
pub(super) struct SlowStore {
    pub(super) delay: Duration,
    pub(super) busy_until: Option<Instant>,
    pub(super) backlog: Vec<(LinkId, SessionMessages)>,
}

impl Network {
    /// Makes input that needs the store of `node` wait for up to `delay`.
    pub fn set_store_delay(&mut self, node: NodeIndex, delay: Duration) {
        self.nodes[node.0].slow_store.delay = delay;
    }

    pub(super) fn forward_bytes(&mut self, node: NodeIndex, link: LinkId, bytes: &[u8]) {
        let now = self.now;
        let (mut forwarder, _) = self.prepare_engine(node).split();
        let messages = forwarder.handle_bytes(link, bytes, now);
        forwarder.handle_timeout(now);
        let outputs = Vec::from_iter(std::iter::from_fn(|| forwarder.poll_transmit(None)));
        for (link, bytes) in outputs {
            self.streams.send_bytes(now, (node, link), bytes);
        }
        let store = &mut self.nodes[node.0].slow_store;
        store.backlog.push((link, messages));
        store.busy_until.get_or_insert(now + store.delay);
        self.drain_outputs(node);
    }

    pub(super) fn store_backlog(&mut self, node: NodeIndex) {
        let store = &mut self.nodes[node.0].slow_store;
        store.busy_until = None;
        for (link, messages) in std::mem::take(&mut store.backlog) {
            self.prepare_engine(node)
                .handle_session_messages(link, &messages);
        }
    }
}
