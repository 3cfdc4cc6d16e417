//! Root checks: former root heads that a follower asks its neighbours to compare with the root.
//!
//! They are in no fingerprint, so they travel as pushes that change no digest.

use std::collections::BTreeSet;

use shardfeed_core::replica::Replica;

use super::Result;
use super::frame::{Digest, TopicFrame};
use super::node::NodeState;
use super::state::{Session, SessionKind, SharedTopic};

/// Beyond this, a peer's checks may be sent back to it once.
const MAX_RECEIVED_DIGEST_COUNT: usize = 1024;

#[derive(Default)]
pub(super) struct RootChecks {
    /// The digests of the checks that either end has sent.
    digests: BTreeSet<Digest>,
    /// Whether every check that the replica lists was considered.
    pub(super) is_current: bool,
}

impl Session {
    /// Offers each root check once. The peer's answer is a path to its head, so both must be synced.
    /// A relay asks nobody, because it gets the whole root.
    pub(super) fn send_root_checks(
        &mut self,
        node: &NodeState,
        replica: &mut dyn Replica,
    ) -> Result {
        if self.root_checks.is_current
            || node.config.is_relay
            || self.kind == SessionKind::Circuit
            || !self.is_synced()
        {
            return Ok(());
        }
        for check in replica.list_root_checks()? {
            if !self.outbox.has_capacity() {
                return Ok(());
            }
            let digest = self.compute_digest(&check.batch);
            if let Some(shared) = self.find_topic(node, &check.topic)
                && self.root_checks.digests.insert(digest)
            {
                self.push_root_check(replica, &shared, &check.batch)?;
            }
        }
        self.root_checks.is_current = true;
        Ok(())
    }

    pub(super) fn handle_root_check(
        &mut self,
        node: &NodeState,
        replica: &mut dyn Replica,
        shared: &SharedTopic,
        batch: &[u8],
    ) -> Result {
        if node.refusals.is_disk_full {
            return Ok(());
        }
        let initial_row_count = replica.get_read_row_count();
        let answer =
            replica.import_root_check(&shared.subscription.topic, batch, self.id.into())?;
        let row_count = replica.get_read_row_count().wrapping_sub(initial_row_count);
        self.request_budget.charge_request(node.now, row_count);
        self.root_checks.is_current = false;
        // The peer could not answer its own check.
        if answer.is_none() && self.root_checks.digests.len() < MAX_RECEIVED_DIGEST_COUNT {
            let digest = self.compute_digest(batch);
            self.root_checks.digests.insert(digest);
        }
        answer.map_or(Ok(()), |answer| {
            self.push_root_check(replica, shared, &answer)
        })
    }

    fn push_root_check(
        &mut self,
        replica: &mut dyn Replica,
        shared: &SharedTopic,
        batch: &[u8],
    ) -> Result {
        let state = self.read_state(replica, &shared.subscription)?;
        self.outbox
            .queue_topic_frame(shared.target, TopicFrame::Push { state, batch });
        Ok(())
    }
}
