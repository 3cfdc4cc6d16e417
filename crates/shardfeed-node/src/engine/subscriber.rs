//! Connects the subscribers to the router's events and to the receipts.

use shardfeed_core::Subscription;
use shardfeed_sync::router::{ChannelId, ClaimEvent};
use shardfeed_sync::subscriber::{Context, ReceiptCause, Subscribers};

use super::Engine;
use super::channels::Content;

impl Engine {
    pub(super) fn run_subscribers<T>(
        &mut self,
        operation: impl FnOnce(&mut Subscribers, &mut Context<'_>) -> T,
    ) -> T {
        let now = self.app.now;
        let mut context = Context {
            now,
            user_id: self.app.get_user_id(),
            router: &mut self.router,
            replicator: &mut self.replicator,
            store: &mut self.app.store,
        };
        let result = operation(&mut self.subscribers, &mut context);
        while let Some((channel, cause)) = self.subscribers.poll_receipt_request() {
            match cause {
                ReceiptCause::Sent => self.receipts.request_write_receipt(now, channel),
                ReceiptCause::Received => self.receipts.request_sync_proof(now, channel),
            }
        }
        result
    }

    /// Returns `None` if `channel` carries no topic.
    pub(super) fn run_subscriber<T>(
        &mut self,
        channel: ChannelId,
        operation: impl FnOnce(&mut Subscribers, &mut Context<'_>, &Subscription) -> T,
    ) -> Option<T> {
        let Content::Topic(subscription) = self.channels.get_content(channel)?.clone() else {
            return None;
        };
        Some(
            self.run_subscribers(|subscribers, context| {
                operation(subscribers, context, &subscription)
            }),
        )
    }

    pub(super) fn handle_claim_event(&mut self, channel: ChannelId, event: ClaimEvent) {
        match (self.channels.get_content(channel), event) {
            (Some(Content::Topic(_)), event) => {
                self.run_subscriber(channel, |subscribers, context, subscription| {
                    subscribers.handle_claim_event(context, channel, subscription, event)
                });
            }
            (_, ClaimEvent::Answered { claimant, .. }) => {
                self.router.release_claim(self.app.now, channel, claimant)
            }
            (_, ClaimEvent::Requested { token, .. }) => {
                self.router.share_changes(channel, token, None)
            }
            (_, ClaimEvent::Delivered(_) | ClaimEvent::Awaited(_)) => {}
        }
    }
}
