//! Connects the router's LAN claims to the sessions and the store.

use shardfeed_core::replica::{LogRequest, Origin, Replica, ReplicaError, get_fingerprint_weight};
use shardfeed_core::{Subscription, Topic};
use shardfeed_sync::router::{
    ChannelId, ClaimEvent, ClaimRequest, Claimant, MAX_SHARED_BYTES, SharedChanges,
};
use shardfeed_sync::session::SessionId;

use super::Engine;
use super::channels::Content;
use super::updates::export_batches;

pub(super) fn convert_session(session: SessionId) -> Claimant {
    match session {
        SessionId::Link(link) => Claimant::Link(link),
        SessionId::Circuit(circuit) => Claimant::Circuit(circuit),
    }
}

impl Engine {
    /// [`Self::answer_claim`] follows, unless the claim is released first.
    pub(super) fn request_claim(&mut self, topic: Topic, claimant: Claimant, byte_count: usize) {
        let Some(&channel) = self.channels.subscribed.get(&topic) else {
            return self.answer_claim(topic, claimant, true);
        };
        let request = ClaimRequest {
            claimant,
            byte_count,
            position: self.app.store.get_cursor().position,
            user_id: self.app.get_user_id(),
        };
        self.router.request_claim(self.app.now, channel, request);
    }

    pub(super) fn release_claim(&mut self, topic: Topic, claimant: Claimant) {
        if let Some(&channel) = self.channels.subscribed.get(&topic) {
            self.router.release_claim(self.app.now, channel, claimant);
        }
    }

    pub(super) fn handle_claim_event(&mut self, channel: ChannelId, event: ClaimEvent) {
        let subscription = match self.channels.get_content(channel) {
            Some(Content::Topic(subscription)) => Some(subscription.clone()),
            _ => None,
        };
        let store = &mut self.app.store;
        match (event, subscription) {
            (
                ClaimEvent::Answered {
                    claimant,
                    is_granted,
                },
                Some(subscription),
            ) => self.answer_claim(subscription.topic, claimant, is_granted),
            (ClaimEvent::Answered { claimant, .. }, None) => {
                self.router.release_claim(self.app.now, channel, claimant)
            }
            (ClaimEvent::Requested { token, position }, subscription) => {
                let result = subscription
                    .map(|subscription| export_changes(store, &subscription, position))
                    .transpose();
                let changes = result
                    .inspect_err(|error| tracing::error!(%error, "cannot export claimed changes"));
                self.router
                    .share_changes(channel, token, changes.ok().flatten());
            }
            (ClaimEvent::Delivered(changes), Some(subscription)) => {
                self.traffic.shared_bytes_received +=
                    changes.batches.iter().map(Vec::len).sum::<usize>() as u64;
                // The neighbour may only have forwarded them, so bad changes do not close the link.
                let result = import_changes(store, &subscription, &changes);
                let is_complete =
                    result.inspect_err(|error| tracing::warn!(%error, "dropping claimed changes"));
                self.router
                    .finish_delivery(channel, is_complete.unwrap_or(true));
            }
            (ClaimEvent::Delivered(_), None) => {}
        }
    }

    fn answer_claim(&mut self, topic: Topic, claimant: Claimant, is_granted: bool) {
        let session = match claimant {
            Claimant::Link(link) => SessionId::Link(link),
            Claimant::Circuit(circuit) => SessionId::Circuit(circuit),
            Claimant::Offer => return self.accept_offer(&topic),
        };
        self.replicator
            .handle_claim_answer(self.app.now, session, &topic, is_granted);
    }
}

/// The weight also tells of older entries, which changed no head.
fn export_changes(
    replica: &mut dyn Replica,
    subscription: &Subscription,
    position: u64,
) -> Result<SharedChanges, ReplicaError> {
    let changes = replica.list_changed_heads(subscription, position)?;
    let requests = changes.iter().map(LogRequest::from).collect();
    let batches = export_batches(
        replica,
        subscription,
        requests,
        true,
        MAX_SHARED_BYTES,
        MAX_SHARED_BYTES,
    )?
    .unwrap_or_default();
    let weight = get_fingerprint_weight(&replica.get_fingerprint(subscription)?);
    Ok(SharedChanges { weight, batches })
}

/// Returns whether the replica now has as much as the holder, or as much as its policy accepts.
fn import_changes(
    replica: &mut dyn Replica,
    subscription: &Subscription,
    changes: &SharedChanges,
) -> Result<bool, ReplicaError> {
    let mut is_refused = false;
    for batch in &changes.batches {
        is_refused |= replica
            .import_batch(subscription, batch, Origin::BACKLOG)?
            .refused_count
            > 0;
    }
    Ok(is_refused
        || get_fingerprint_weight(&replica.get_fingerprint(subscription)?) >= changes.weight)
}
