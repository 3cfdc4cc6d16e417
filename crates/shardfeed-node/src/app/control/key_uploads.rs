//! Lets one member at a time give a mirror the keys of a large group's new epoch.
//!
//! Every member that finds the mirror without an epoch seals it to all devices of the group. The other
//! members learn the epoch during the first one's upload, so the mirror postpones their control sessions.

use std::collections::BTreeMap;
use std::time::Duration;

use shardfeed_core::{GroupId, Instant};
use shardfeed_sync::CircuitId;

/// The key packages of a smaller group are cheaper than the wait.
const MIN_MEMBER_COUNT: usize = 64;
/// An upload is exclusive for this time, and [`TIMEOUT_PER_MEMBER`] more for each member.
const BASE_TIMEOUT: Duration = Duration::from_secs(5);
/// The envelopes of three devices at 500 kbit/s.
const TIMEOUT_PER_MEMBER: Duration = Duration::from_millis(4);
const MAX_TIMEOUT: Duration = Duration::from_secs(25);
/// No other upload of the group is exclusive in this time from the start of one. The uploader has only
/// proved an earlier key, and could otherwise keep its own exclusion from the mirror.
const EXCLUSIVE_UPLOAD_INTERVAL: Duration = Duration::from_secs(60);

struct Upload {
    /// `None` once the session has ended.
    circuit: Option<CircuitId>,
    started_at: Instant,
    deadline: Instant,
}

/// The last exclusive upload of each group.
#[derive(Default)]
pub(in crate::app) struct KeyUploads(BTreeMap<GroupId, Upload>);

impl KeyUploads {
    /// Called when the peer of `circuit` holds a key that this mirror lacks. Returns whether its
    /// session must wait until [`Self::is_running`] is false.
    pub(super) fn request_upload(
        &mut self,
        now: Instant,
        (group_id, member_count): (GroupId, usize),
        circuit: CircuitId,
    ) -> bool {
        if member_count < MIN_MEMBER_COUNT {
            return false;
        }
        (self.0).retain(|_, upload| now < upload.started_at + EXCLUSIVE_UPLOAD_INTERVAL);
        let timeout = BASE_TIMEOUT + TIMEOUT_PER_MEMBER * member_count as u32;
        let upload = self.0.entry(group_id).or_insert(Upload {
            circuit: Some(circuit),
            started_at: now,
            deadline: now + timeout.min(MAX_TIMEOUT),
        });
        upload.circuit != Some(circuit) && self.is_running(now, group_id)
    }

    pub(super) fn is_running(&self, now: Instant, group_id: GroupId) -> bool {
        (self.0.get(&group_id))
            .is_some_and(|upload| upload.circuit.is_some() && now < upload.deadline)
    }

    /// Called when the session of `circuit` ends. Returns whether it was an exclusive upload.
    pub(super) fn end_upload(&mut self, group_id: GroupId, circuit: CircuitId) -> bool {
        let upload = self.0.get_mut(&group_id);
        upload.is_some_and(|upload| upload.circuit.take_if(|id| *id == circuit).is_some())
    }

    /// Returns the first deadline of a running upload.
    pub(super) fn find_next_deadline(&self, now: Instant) -> Option<Instant> {
        let running = self.0.values().filter(|upload| upload.circuit.is_some());
        (running.map(|upload| upload.deadline))
            .filter(|deadline| *deadline > now)
            .min()
    }
}
