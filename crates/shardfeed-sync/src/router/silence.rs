//! A phone can go to sleep without closing its link. While a link is silent, its ports are neither
//! sources nor partners, so nobody waits for them.

use std::time::Duration;

use shardfeed_core::Instant;

use super::Router;
use super::channel::PortId;
use crate::{LinkId, LinkKind};

/// The time that a neighbour gets for the first byte of an answer, beside two round trips.
const PROCESSING_ALLOWANCE: Duration = Duration::from_millis(300);

/// Whether a neighbour answers.
pub(super) struct Responsiveness {
    /// It doubles whenever a silent neighbour answers after all.
    timeout: Duration,
    deadline: Option<Instant>,
    is_silent: bool,
}

impl Responsiveness {
    pub(super) fn new(round_trip_time: Duration) -> Self {
        Self {
            timeout: 2 * round_trip_time + PROCESSING_ALLOWANCE,
            deadline: None,
            is_silent: false,
        }
    }
}

impl Router {
    /// Records that bytes have arrived on `link`, even if they complete no message.
    pub fn handle_link_activity(&mut self, now: Instant, link: LinkId) {
        self.now = now;
        if let Some(neighbour) = self.neighbours.get_mut(&link) {
            let state = &mut neighbour.responsiveness;
            state.deadline = None;
            if state.is_silent {
                state.timeout = (state.timeout * 2).min(self.config.repair.answer_timeout);
                self.set_silent(link, false);
            }
        }
    }

    /// Starts the timeout of a request. A congested relay may read the answer late.
    pub(super) fn expect_answer(&mut self, link: LinkId) {
        if !self.is_congested()
            && let Some(neighbour) = self.neighbours.get_mut(&link)
            && neighbour.kind != LinkKind::Backhaul
            && neighbour.responsiveness.deadline.is_none()
        {
            let deadline = self.now + neighbour.responsiveness.timeout;
            neighbour.responsiveness.deadline = Some(deadline);
            self.answer_deadlines.insert((deadline, link));
        }
    }

    pub(super) fn detect_silent_links(&mut self) {
        while let Some(&(deadline, link)) = self.answer_deadlines.first()
            && deadline <= self.now
        {
            self.answer_deadlines.pop_first();
            if (self.neighbours.get(&link))
                .is_some_and(|neighbour| neighbour.responsiveness.deadline == Some(deadline))
            {
                self.set_silent(link, true);
            }
        }
    }

    pub(super) fn set_silent(&mut self, link: LinkId, is_silent: bool) {
        let Some(neighbour) = self.neighbours.get_mut(&link) else {
            return;
        };
        neighbour.responsiveness.is_silent = is_silent;
        for id in Vec::from_iter(neighbour.aliases.values().copied()) {
            self.modify_channel(id, |channel, _| {
                channel.set_silent(PortId::Link(link), is_silent)
            });
        }
    }
}
