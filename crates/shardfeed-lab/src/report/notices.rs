//! The outcome of `notice` events.

use serde::{Deserialize, Serialize};

use super::{Histogram, LatencyReport};

/// The samples of a [`NoticeReport`].
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct NoticeRecord {
    pub(crate) connected: Histogram,
    pub(crate) interrupted: Histogram,
}

/// The time until a device shows a warning.
#[derive(Debug, Clone, Serialize)]
pub struct NoticeReport {
    /// From its issue, on the devices whose links were up for the next 10 s. They may be catching up.
    pub connected: LatencyReport,
    /// On the other devices, from their first moment online at or after its issue.
    pub interrupted: LatencyReport,
}

impl NoticeRecord {
    pub(super) fn merge(&mut self, other: &Self) {
        self.connected.merge(&other.connected);
        self.interrupted.merge(&other.interrupted);
    }

    pub(super) fn summarize(&self) -> NoticeReport {
        NoticeReport {
            connected: (&self.connected).into(),
            interrupted: (&self.interrupted).into(),
        }
    }
}
