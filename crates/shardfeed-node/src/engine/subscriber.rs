//! Connects the subscribers to the router's events and to the receipts.

use serde::Serialize;
use shardfeed_core::{GroupId, Subscription, Topic};
use shardfeed_sync::router::{ChannelId, ClaimEvent};
use shardfeed_sync::subscriber::{Context, ReceiptCause, Subscribers};

use super::channels::Content;
use super::{Engine, Output};
use crate::Event;

/// The progress of a device that lacks entries which its peers hold. The sizes are estimates, and grow
/// while peers announce further backlogs.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, utoipa::ToSchema)]
pub struct CatchUp {
    /// The bytes that have been fetched.
    pub fetched_bytes: u64,
    /// The bytes that are still missing.
    pub remaining_bytes: u64,
    /// The seconds that the rest takes at the mean rate so far; null until that has been measured.
    pub remaining_s: Option<u64>,
    /// The groups that are known to lack messages.
    #[schema(value_type = Vec<String>)]
    pub incomplete_group_ids: Vec<GroupId>,
}

impl Engine {
    pub(super) fn run_subscribers<T>(
        &mut self,
        operation: impl FnOnce(&mut Subscribers, &mut Context<'_>) -> T,
    ) -> T {
        let now = self.app.now;
        let mut context = Context {
            now,
            wall_clock_ms: self.app.wall_clock_ms,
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
        if self.subscribers.take_progress_change(now) {
            self.outputs.push_back(Output::Event(Event::Peers));
        }
        result
    }

    /// Returns the progress of the current catch-up, unless there is none or it is under 64 KiB.
    pub fn get_catch_up(&self) -> Option<CatchUp> {
        let progress = self.subscribers.get_progress(self.app.now)?;
        let find_group_id = |channel| match self.channels.get_content(channel)? {
            Content::Topic(Subscription {
                topic: Topic::Group(group_id),
                ..
            }) => Some(*group_id),
            _ => None,
        };
        Some(CatchUp {
            fetched_bytes: progress.fetched_bytes as u64,
            remaining_bytes: progress.remaining_bytes as u64,
            remaining_s: (progress.remaining_duration).map(|duration| duration.as_secs() + 1),
            incomplete_group_ids: (progress.channels.into_iter().filter_map(find_group_id))
                .collect(),
        })
    }

    /// Tells the feed of alerts which chats are incomplete.
    pub(crate) fn report_catch_up(&mut self) {
        self.app.alerts.incomplete_group_ids = self
            .get_catch_up()
            .map(|catch_up| catch_up.incomplete_group_ids);
    }

    /// Fetches the backlog of `group_id` before those of other topics, until this is called for another group.
    pub fn set_viewed_group(&mut self, group_id: GroupId) {
        if let Some(&channel) = self.channels.subscribed.get(&Topic::Group(group_id)) {
            self.run_subscribers(|subscribers, context| {
                subscribers.set_viewed_group(context, channel)
            });
        }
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
