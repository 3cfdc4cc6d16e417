//! Shares each fetch with the other phones on the LAN, whether a session or an offer causes it.

use shardfeed_core::Subscription;
use shardfeed_core::replica::{Origin, Replica, ReplicaError, get_fingerprint_weight};

use super::changes::Encoding;
use super::{Context, Deferred, Subscribers, log_failure};
use crate::router::{
    ChannelId, ClaimEvent, ClaimRequest, Claimant, MAX_SHARED_BYTES, SharedChanges,
};
use crate::session::SessionId;

const REPLY_ENCODING: Encoding = Encoding {
    is_packed: true,
    batch_bytes: 64 * 1024,
    max_bytes: MAX_SHARED_BYTES,
};

impl From<SessionId> for Claimant {
    fn from(session: SessionId) -> Self {
        match session {
            SessionId::Link(link) => Self::Link(link),
            SessionId::Circuit(circuit) => Self::Circuit(circuit),
        }
    }
}

impl Context<'_> {
    /// Claims `channel`. The other phones get what arrives after `position`, or from now on without one.
    pub fn request_claim(
        &mut self,
        channel: ChannelId,
        claimant: Claimant,
        byte_count: usize,
        position: Option<u64>,
    ) {
        let request = ClaimRequest {
            claimant,
            byte_count,
            position: position.unwrap_or(self.store.get_cursor().position),
            user_id: self.user_id,
        };
        self.router.request_claim(self.now, channel, request);
    }
}

impl Subscribers {
    /// Handles [`RouterEvent::Claim`](crate::router::RouterEvent::Claim).
    pub fn handle_claim_event(
        &mut self,
        context: &mut Context<'_>,
        channel: ChannelId,
        subscription: &Subscription,
        event: ClaimEvent,
    ) {
        let (now, topic) = (context.now, subscription.topic);
        match event {
            ClaimEvent::Answered {
                claimant,
                is_granted,
            } => {
                let session = match claimant {
                    Claimant::Link(link) => SessionId::Link(link),
                    Claimant::Circuit(circuit) => SessionId::Circuit(circuit),
                    Claimant::Offer => {
                        let is_accepted = (self.groups.get_mut(&channel))
                            .is_some_and(|group| group.accept_offer());
                        return self
                            .deferred
                            .extend(is_accepted.then_some((channel, Deferred::ReportChunks)));
                    }
                };
                context
                    .replicator
                    .handle_fetch_lease_answer(now, session, &topic, is_granted);
            }
            ClaimEvent::Awaited(is_awaited) => {
                context.replicator.set_awaited(now, topic, is_awaited)
            }
            ClaimEvent::Requested { token, position } => {
                let result = self.export_reply(context.store, channel, subscription, position);
                context.router.share_changes(
                    channel,
                    token,
                    log_failure("export claimed changes", result),
                );
            }
            ClaimEvent::Delivered(changes) => {
                self.counters.shared_bytes_received +=
                    changes.batches.iter().map(Vec::len).sum::<usize>() as u64;
                let was_behind = matches!(
                    has_weight(context.store, subscription, changes.weight),
                    Ok(false)
                );
                // The neighbour may only have forwarded them, so bad changes do not close the link.
                let is_complete = import_reply(context, subscription, &changes)
                    .inspect_err(|error| tracing::warn!(%error, "dropping claimed changes"));
                if let Some(group) = self.groups.get_mut(&channel) {
                    if was_behind {
                        group.await_changes(changes);
                    } else if !changes.batches.is_empty() {
                        group.add_chunks(context, &changes.chunks);
                    }
                    self.deferred.push((channel, Deferred::ReportChunks));
                }
                context
                    .router
                    .finish_delivery(channel, is_complete.unwrap_or(true));
            }
        }
    }

    fn export_reply(
        &self,
        replica: &mut dyn Replica,
        channel: ChannelId,
        subscription: &Subscription,
        position: u64,
    ) -> Result<SharedChanges, ReplicaError> {
        let checkpoints = self
            .groups
            .get(&channel)
            .map(|group| group.get_checkpoints());
        let fingerprint = replica.get_fingerprint(subscription)?;
        Ok(SharedChanges {
            weight: get_fingerprint_weight(&fingerprint),
            base: self
                .groups
                .get(&channel)
                .and_then(|group| group.get_shared_base(position, fingerprint.into())),
            batches: REPLY_ENCODING
                .export_changes(replica, subscription, position)?
                .unwrap_or_default(),
            chunks: checkpoints
                .map_or_else(Vec::new, |checkpoints| checkpoints.list_chunks(position)),
        })
    }
}

/// Returns whether the replica now has as much as the holder, or as much as its policy accepts.
fn import_reply(
    context: &mut Context<'_>,
    subscription: &Subscription,
    changes: &SharedChanges,
) -> Result<bool, ReplicaError> {
    let mut is_refused = false;
    for batch in &changes.batches {
        is_refused |= context
            .replicator
            .import_batch(context.store, subscription, batch, Origin::BACKLOG)?
            .refused_count
            > 0;
    }
    Ok(is_refused || has_weight(context.store, subscription, changes.weight)?)
}

fn has_weight(
    replica: &mut dyn Replica,
    subscription: &Subscription,
    weight: u32,
) -> Result<bool, ReplicaError> {
    Ok(get_fingerprint_weight(&replica.get_fingerprint(subscription)?) >= weight)
}
