//! Receipts: proof from another subscriber that the two hold the same entries.
//!
//! What a forwarder says about updates proves nothing. An author that must know that its entries are
//! stored elsewhere, or a joiner that must know that it has the history, opens one circuit instead.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shardfeed_core::{Instant, Selection, Topic};
use shardfeed_sync::router::ChannelId;

use super::Engine;
use super::channels::Content;

/// Lets an update arrive first, and lets one receipt cover a burst of entries. Each retry doubles it.
const FIRST_DELAY: Duration = Duration::from_secs(1);
/// The delay doubles this often. Attempts never end, because a holder that was too busy to answer
/// needs nothing from this node afterwards, and so causes no new request.
const MAX_DOUBLING_COUNT: u32 = 11;
/// The same on a channel that is served to followers. A public channel has no `InStep` that would
/// announce the return of one.
const MAX_FOLLOWER_DOUBLING_COUNT: u32 = 5;
/// After this many attempts, the next one is so far away that a reconnect of any subscriber starts
/// them again.
const PROMPT_ATTEMPT_COUNT: u32 = 6;
/// While each circuit is followed by another write, the delay after a write doubles this often.
const MAX_BUSY_DOUBLING_COUNT: u32 = 3;

#[derive(Default)]
pub(super) struct Receipts {
    /// The time of each channel's next attempt, and the number of earlier ones.
    attempts: BTreeMap<ChannelId, (Instant, u32)>,
    deadlines: BTreeSet<(Instant, ChannelId)>,
    /// The number of consecutive first attempts of each channel in `attempts`.
    first_attempt_counts: BTreeMap<ChannelId, u32>,
}

impl Receipts {
    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        self.deadlines.first().map(|(deadline, _)| *deadline)
    }

    /// Shortly opens a circuit, if the application then still waits for a receipt.
    pub(super) fn request_receipt(&mut self, now: Instant, channel: ChannelId) {
        self.schedule_attempt(channel, now + FIRST_DELAY, 0);
    }

    /// The same after this node has sent entries. In a busy group the delay grows, so that one circuit
    /// covers more of them.
    pub(super) fn request_write_receipt(&mut self, now: Instant, channel: ChannelId) {
        // The new attempt replaces the retry of the last circuit.
        if let Some(&(deadline, 1)) = self.attempts.get(&channel) {
            self.attempts.remove(&channel);
            self.deadlines.remove(&(deadline, channel));
        }
        let doubling_count = (self.first_attempt_counts.get(&channel))
            .map_or(0, |count| MAX_BUSY_DOUBLING_COUNT.min(count - 1));
        self.schedule_attempt(channel, now + FIRST_DELAY * (1 << doubling_count), 0);
    }

    /// The same without the delay, for a node that has just received a backlog.
    pub(super) fn request_sync_proof(&mut self, now: Instant, channel: ChannelId) {
        self.schedule_attempt(channel, now, 0);
    }

    /// Makes every scheduled attempt due.
    pub(super) fn expedite_attempts(&mut self, now: Instant) {
        for channel in Vec::from_iter(self.attempts.keys().copied()) {
            self.schedule_attempt(channel, now, 0);
        }
    }

    fn schedule_attempt(&mut self, channel: ChannelId, deadline: Instant, attempt_count: u32) {
        let (scheduled, count) = self.attempts.entry(channel).or_insert((deadline, 0));
        self.deadlines.remove(&(*scheduled, channel));
        (*scheduled, *count) = (deadline.min(*scheduled), attempt_count);
        self.deadlines.insert((*scheduled, channel));
    }

    fn pop_due(&mut self, now: Instant) -> Option<(ChannelId, u32)> {
        self.poll_timeout().filter(|deadline| *deadline <= now)?;
        let (_, channel) = self.deadlines.pop_first()?;
        Some((channel, self.attempts.remove(&channel)?.1))
    }
}

impl Engine {
    pub(super) fn renew_receipt(&mut self, topic: Topic) {
        self.replicator.advertise_topic(topic);
        for channel in self.channels.list_receipt_channels(topic) {
            self.receipts.request_receipt(self.app.now, channel);
        }
    }

    /// The remote subscriber for which this node now serves `channel` may have got the entries from a
    /// third node, and then gets no circuit.
    pub(super) fn request_served_receipt(&mut self, channel: ChannelId) {
        if let Some(Content::Topic(subscription)) = self.channels.get_content(channel)
            && self.app.has_unconfirmed_writes(&subscription.topic)
            && (self.channels.list_receipt_channels(subscription.topic)).contains(&channel)
        {
            self.receipts.request_receipt(self.app.now, channel);
        }
    }

    /// Subscribers with equal digests get no circuit, so a node that returns has to ask again.
    pub(super) fn retry_receipt_renewal(&mut self, channel: ChannelId) {
        if let Some(Content::Topic(subscription)) = self.channels.get_content(channel)
            && (self.receipts.attempts.get(&channel))
                .is_none_or(|(_, count)| *count >= PROMPT_ATTEMPT_COUNT)
        {
            self.app.renew_receipt(subscription.topic);
        }
    }

    pub(super) fn open_receipt_circuits(&mut self) {
        let now = self.app.now;
        while let Some((channel, attempt_count)) = self.receipts.pop_due(now) {
            let first_attempt_count = self.receipts.first_attempt_counts.remove(&channel);
            if let Some(Content::Topic(subscription)) = self.channels.get_content(channel)
                && self.app.needs_receipt(&subscription.topic)
            {
                let is_retry = attempt_count > 0 && !subscription.topic.is_public();
                self.router.open_receipt_circuit(now, channel, is_retry);
                if attempt_count == 0 {
                    let count = first_attempt_count.unwrap_or(0).saturating_add(1);
                    self.receipts.first_attempt_counts.insert(channel, count);
                }
                let attempt_count = (attempt_count + 1).min(match subscription.selection {
                    Selection::AllPurposes => MAX_FOLLOWER_DOUBLING_COUNT,
                    _ => MAX_DOUBLING_COUNT,
                });
                let deadline = now + FIRST_DELAY * (1 << attempt_count);
                self.receipts
                    .schedule_attempt(channel, deadline, attempt_count);
            }
        }
    }
}
