//! Decides when the channel of a service is urgent.
//!
//! A forwarder waits for an update that explains a changed digest, unless the port is urgent. No update
//! can carry a new epoch, so without urgency each hop toward another member would add that timeout.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use shardfeed_core::Instant;
use shardfeed_sync::router::ChannelId;

use super::Engine;

/// How long a control channel is urgent after its group's epoch has changed. It covers the reports
/// toward the root, and the first circuits to other members, also if each hop is a saturated slow link
/// that adds over a second.
const REKEY_URGENCY_DURATION: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct ServiceUrgency {
    /// The channels that are urgent until one of their circuits finishes.
    prioritized: BTreeSet<ChannelId>,
    /// The channels that are urgent until their entry in `deadlines` expires.
    rekeyed: BTreeSet<ChannelId>,
    deadlines: VecDeque<(Instant, ChannelId)>,
}

impl ServiceUrgency {
    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        self.deadlines.front().map(|(deadline, _)| *deadline)
    }

    pub(super) fn remove_channel(&mut self, channel: ChannelId) {
        self.prioritized.remove(&channel);
        self.rekeyed.remove(&channel);
    }
}

impl Engine {
    pub(super) fn set_service_prioritized(&mut self, channel: ChannelId, is_prioritized: bool) {
        let prioritized = &mut self.channels.urgency.prioritized;
        let has_changed = match is_prioritized {
            true => prioritized.insert(channel),
            false => prioritized.remove(&channel),
        };
        if has_changed {
            self.update_service_urgency(channel);
        }
    }

    /// Makes the control `channel` urgent for [`REKEY_URGENCY_DURATION`].
    pub(super) fn expedite_rekey(&mut self, channel: ChannelId) {
        let urgency = &mut self.channels.urgency;
        if !urgency.rekeyed.insert(channel) {
            urgency.deadlines.retain(|(_, other)| *other != channel);
        }
        let deadline = self.app.now + REKEY_URGENCY_DURATION;
        urgency.deadlines.push_back((deadline, channel));
        self.update_service_urgency(channel);
    }

    pub(super) fn expire_rekey_urgency(&mut self) {
        while let Some((_, channel)) = (self.channels.urgency.deadlines)
            .pop_front_if(|(deadline, _)| *deadline <= self.app.now)
        {
            if self.channels.urgency.rekeyed.remove(&channel) {
                self.update_service_urgency(channel);
            }
        }
    }

    fn update_service_urgency(&mut self, channel: ChannelId) {
        let urgency = &self.channels.urgency;
        let is_urgent =
            urgency.prioritized.contains(&channel) || urgency.rekeyed.contains(&channel);
        self.router.set_urgent(self.app.now, channel, is_urgent);
    }
}
