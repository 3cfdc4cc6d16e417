//! Notices within seconds that a backhaul link has stalled, long before the link times out.

use std::time::Duration;

use shardfeed_core::Instant;

use super::{Link, LinkError};

/// After this time without input, the peer is asked for an acknowledgement.
const REQUEST_DELAY: Duration = Duration::from_millis(1500);
/// Without an answer in this time, the link is stalled. A busy relay's longest steps are shorter.
const RESPONSE_TIMEOUT: Duration = Duration::from_millis(2500);

#[derive(Default)]
pub(super) struct Heartbeat {
    /// The link's `last_received_at` at the last update.
    received_at: Instant,
    requested_at: Option<Instant>,
    pub(super) is_stalled: bool,
}

impl Heartbeat {
    /// Updates `is_stalled`, and writes a request to `output` if one is due.
    pub(super) fn check_link(
        &mut self,
        now: Instant,
        link: &mut Link,
        output: &mut Vec<u8>,
    ) -> Result<(), LinkError> {
        if self.received_at != link.last_received_at {
            *self = Self {
                received_at: link.last_received_at,
                ..Self::default()
            };
        }
        if self.poll_timeout().is_none_or(|deadline| now < deadline) {
            return Ok(());
        }
        self.is_stalled = self.requested_at.replace(now).is_some();
        if !self.is_stalled {
            link.write_acknowledgement_request(now, output)?;
        }
        Ok(())
    }

    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        match self.requested_at {
            _ if self.is_stalled => None,
            Some(requested_at) => Some(requested_at + RESPONSE_TIMEOUT),
            None => Some(self.received_at + REQUEST_DELAY),
        }
    }
}
