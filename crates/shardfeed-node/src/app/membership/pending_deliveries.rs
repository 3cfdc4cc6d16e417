//! The changes of a group that need this device to stay connected, although no unconfirmed write shows them.

use shardfeed_core::UserId;

use super::GroupState;
use crate::{App, Result};

impl App {
    /// Whether an invitation of `user_id` is unanswered. With `is_unsealed`, only one counts that is sealed to
    /// none of that user's devices.
    pub(crate) fn has_pending_invitation(&self, user_id: UserId, is_unsealed: bool) -> bool {
        (self.list_pending_invitations(user_id).iter()).any(|(group_id, _)| {
            !is_unsealed || self.list_offered_devices(*group_id, user_id).is_empty()
        })
    }

    /// Whether the user has left a group, and none of its remaining members has confirmed that.
    pub(crate) fn has_undelivered_departure(&mut self) -> Result<bool> {
        let left = (self.groups.registry.iter())
            .filter(|(_, record)| record.state == GroupState::Left && record.is_checking_removal);
        for (group_id, member_count) in
            Vec::from_iter(left.map(|(group_id, record)| (group_id, record.member_count)))
        {
            // The count includes this user until the departure is appended.
            if member_count != 1
                && self.is_departure_pending(group_id)?
                && !self.is_departure_adopted(group_id)?
                || member_count > 0 && self.is_departure_unconfirmed(group_id)?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
