//! Shares each fetch with the other phones on the LAN, whether a session or an offer causes it.

use shardfeed_core::Subscription;
use shardfeed_core::replica::{Origin, Replica, ReplicaError, get_fingerprint_weight};

use super::changes::Encoding;
use super::parts::Part;
use super::{Context, Deferred, Subscribers, log_failure};
use crate::router::{
    ChannelId, ClaimEvent, ClaimRequest, Claimant, MAX_SHARED_BYTES, SharedChanges,
};
use crate::session::SessionId;

const REPLY_ENCODING: Encoding = Encoding {
    is_packed: true,
    is_live: false,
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
    /// Claims the next `part` of a backlog of `remaining_bytes`. The other phones get what arrives after
    /// `position`, or from now on without one.
    pub(super) fn claim_part(
        &mut self,
        channel: ChannelId,
        claimant: Claimant,
        part: Part,
        remaining_bytes: usize,
        position: Option<u64>,
    ) {
        let request = ClaimRequest {
            claimant,
            byte_count: part.byte_count,
            position: position.unwrap_or(self.store.get_cursor().position),
            user_id: self.user_id,
        };
        self.router.request_claim(self.now, channel, request);
        self.router.set_claim_class(channel, part.class);
        (self.router).set_later_bytes(channel, remaining_bytes.saturating_sub(part.byte_count));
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
                        return self.deferred.push((channel, Deferred::Grant));
                    }
                };
                let lease = self.leases.get_mut(&(channel, session));
                let part = lease.and_then(|lease| lease.grant_part(context.router.is_metered()));
                (context.replicator).answer_fetch_lease(now, session, &topic, is_granted, part);
            }
            ClaimEvent::Awaited(is_awaited) => {
                context.replicator.set_awaited(now, topic, is_awaited)
            }
            ClaimEvent::Requested { token, position } => {
                let result = export_reply(context.store, subscription, position);
                context.router.share_changes(
                    channel,
                    token,
                    log_failure("export claimed changes", result),
                );
            }
            ClaimEvent::Delivered(changes) => {
                self.counters.shared_bytes_received +=
                    changes.batches.iter().map(Vec::len).sum::<usize>() as u64;
                // The neighbour may only have forwarded them, so bad changes do not close the link.
                let (stored_bytes, is_refused) = import_reply(context, subscription, &changes)
                    .inspect_err(|error| tracing::warn!(%error, "dropping claimed changes"))
                    .unwrap_or((0, true));
                self.unattached
                    .retry_batches(context, channel, subscription);
                // Otherwise the replica has as much as the holder, or as much as its policy accepts.
                let is_behind = !is_refused
                    && (context.store.get_fingerprint(subscription))
                        .is_ok_and(|own| get_fingerprint_weight(&own) < changes.weight);
                context.router.finish_delivery(channel, !is_behind);
                if !is_behind {
                    (self.deferred).push((channel, Deferred::Delivery { stored_bytes }));
                }
            }
        }
    }
}

fn export_reply(
    replica: &mut dyn Replica,
    subscription: &Subscription,
    position: u64,
) -> Result<SharedChanges, ReplicaError> {
    let chunks = REPLY_ENCODING.export_changes(replica, subscription, position)?;
    Ok(SharedChanges {
        weight: get_fingerprint_weight(&replica.get_fingerprint(subscription)?),
        batches: Vec::from_iter(chunks.into_iter().flatten().map(|chunk| chunk.batch)),
    })
}

/// Returns about how many bytes were new, and whether the storage policy refused any.
fn import_reply(
    context: &mut Context<'_>,
    subscription: &Subscription,
    changes: &SharedChanges,
) -> Result<(usize, bool), ReplicaError> {
    let (mut stored_bytes, mut is_refused) = (0, false);
    for batch in &changes.batches {
        let outcome = (context.replicator).import_batch(
            context.store,
            subscription,
            batch,
            Origin::BACKLOG,
        )?;
        let record_count = outcome.stored_count + outcome.duplicate_count + outcome.unlinked_count;
        stored_bytes += batch.len() * outcome.stored_count / record_count.max(1);
        is_refused |= outcome.refused_count > 0;
    }
    Ok((stored_bytes, is_refused))
}
