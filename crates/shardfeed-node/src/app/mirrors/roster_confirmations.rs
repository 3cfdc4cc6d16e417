//! The devices whose membership logs a mirror has received in a control session since its start.
//!
//! A mirror may have lost a removal in a rollback, which it cannot always detect, and then stores what
//! the removed party writes. It accepts such messages for the members only if a device that remains a
//! member lacked the removal too.

use std::collections::{BTreeMap, VecDeque};

use shardfeed_core::group::{Author, Role, Roster, Standing};
use shardfeed_core::{DeviceId, GroupId, UserId};

/// The most recent devices that are kept per group. Displacing one only leaves more to a decision.
const MAX_DEVICE_COUNT: usize = 8;

#[derive(Default)]
pub(in crate::app) struct RosterConfirmations(BTreeMap<GroupId, VecDeque<(UserId, DeviceId)>>);

impl RosterConfirmations {
    /// Records that this mirror holds every membership entry that `device` holds.
    pub(in crate::app) fn insert_device(&mut self, group_id: GroupId, device: &Author) {
        let (devices, key) = (
            self.0.entry(group_id).or_default(),
            (device.membership.user_id, device.device_id),
        );
        devices.retain(|held| *held != key);
        devices.push_front(key);
        devices.truncate(MAX_DEVICE_COUNT);
    }

    pub(in crate::app) fn remove_group(&mut self, group_id: GroupId) {
        self.0.remove(&group_id);
    }

    /// Whether a recorded device is a member on `roster`, and the removal of `author` did not cover it.
    pub(in crate::app) fn has_remaining_member(
        &self,
        group_id: GroupId,
        roster: &Roster,
        author: &Author,
    ) -> bool {
        let mut devices = self.0.get(&group_id).into_iter().flatten();
        devices.any(|&(user_id, device_id)| {
            matches!(roster.get_user_standing(&user_id), Standing::Active(membership, role)
                if role >= Role::Member
                    && roster.may_hold_keys(&Author { membership, device_id })
                    && (user_id != author.membership.user_id || membership == author.membership))
        })
    }
}
