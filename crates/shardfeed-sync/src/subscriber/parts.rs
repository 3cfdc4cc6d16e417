//! How a backlog is divided into parts, whether an offer or a session's advertisement has announced it.
//!
//! Each part has its own claim and class, and the phones that wait on the LAN get it before the next begins.

use super::changes::CHUNK_BYTES;
use crate::router::DemandClass;

/// The size of a part on credit.
pub(super) const METERED_PART_BYTES: usize = 64 * 1024;
/// The same without credit. The reply to its claim stays within [`MAX_SHARED_BYTES`](crate::router::MAX_SHARED_BYTES).
const PART_BYTES: usize = 128 * 1024;
/// If the newest stored entry is older, the backlog's newest entry is fetched before the rest.
const LONG_OUTAGE_MS: u64 = 12 * 3_600_000;
/// The expected size of that entry with its announcement.
pub(super) const NEWEST_ENTRY_BYTES: usize = 512;

/// Whether a topic whose newest entry has the time `activity_ms` is too old to show.
pub(super) fn is_outdated(activity_ms: u64, wall_clock_ms: u64) -> bool {
    activity_ms > 0 && wall_clock_ms.saturating_sub(activity_ms) > LONG_OUTAGE_MS
}

/// What remains of a topic's backlog, and what waits for it.
#[derive(Clone, Copy)]
pub(super) struct Backlog {
    pub(super) remaining_bytes: usize,
    /// Whether a user waits for all of it.
    pub(super) is_urgent: bool,
    /// Whether its newest entry is to precede the other entries of all topics.
    pub(super) needs_newest_entry: bool,
}

/// The next fetch of a backlog.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Part {
    pub(super) class: DemandClass,
    /// Its expected size.
    pub(super) byte_count: usize,
    /// Whether it is only for the newest entry.
    pub(super) is_newest_entry: bool,
}

impl Backlog {
    pub(super) fn plan_part(self, is_metered: bool) -> Part {
        let byte_count = self.remaining_bytes.min(match is_metered {
            true => METERED_PART_BYTES,
            false => PART_BYTES,
        });
        let (class, is_newest_entry) = if self.is_urgent {
            (DemandClass::Urgent, false)
        } else if is_metered && self.needs_newest_entry {
            (DemandClass::Newest, byte_count > CHUNK_BYTES)
        } else {
            (DemandClass::Backlog, false)
        };
        Part {
            class,
            byte_count: if is_newest_entry {
                NEWEST_ENTRY_BYTES
            } else {
                byte_count
            },
            is_newest_entry,
        }
    }
}

impl Part {
    /// Whether `stored_bytes` from a neighbour stand for this part. A holder that delivers less keeps the
    /// claim's count of rounds running.
    pub(super) fn is_delivered(self, stored_bytes: usize) -> bool {
        stored_bytes > 0 && (self.is_newest_entry || stored_bytes >= self.byte_count / 2)
    }
}
