//! A departure waits until this device has compared its settings with a relay or another of the
//! user's devices, and so has the [announced heads](super::announced_heads).

use std::time::Duration;

use shardfeed_core::group::Role;
use shardfeed_core::{GroupId, Topic};

use super::GroupState;
use crate::{App, Result};

/// Maps a group to its id and the time at which the user left it.
const NAMESPACE: &str = "departure waits/v1";
/// The longest wait of an admin, whose departure could void its additions, and of a
/// decline, which could end a membership that another device has accepted.
const ADMIN_TIMEOUT: Duration = Duration::from_hours(24);
/// The longest wait of any other user. This device may have missed its appointment.
const MEMBER_TIMEOUT: Duration = Duration::from_secs(10);

impl App {
    /// Called before the user leaves the group on this device.
    pub(super) fn start_departure_wait(&mut self, group_id: GroupId) -> Result<()> {
        if self.has_other_live_device() {
            self.store
                .put_value(NAMESPACE, &group_id.0, &(group_id, self.wall_clock_ms))?;
        }
        Ok(())
    }

    /// Returns how much longer the departure waits, or `None` if it does not.
    pub(super) fn get_departure_delay(&self, group_id: GroupId) -> Result<Option<Duration>> {
        let record = self.get_record(group_id)?;
        if record.state != GroupState::Left {
            return Ok(None);
        }
        let wait = self
            .store
            .get_value::<(GroupId, u64)>(NAMESPACE, &group_id.0)?;
        let timeout = if record.role == Role::Admin || self.is_declined(group_id)? {
            ADMIN_TIMEOUT
        } else {
            MEMBER_TIMEOUT
        };
        let delay = wait.map(|(_, start_ms)| {
            timeout.saturating_sub(Duration::from_millis(self.wall_clock_ms.abs_diff(start_ms)))
        });
        Ok(delay.filter(|delay| !delay.is_zero()))
    }

    /// Ends every wait if the synced `topic` carries the user's settings.
    pub(super) fn finish_departure_waits(&mut self, topic: Topic) -> Result<()> {
        if topic != Topic::User(self.get_user_id())
            && Some(topic) != self.get_own_devices_group_id().map(Topic::Group)
        {
            return Ok(());
        }
        for (key, (group_id, _)) in self.store.list_values::<(GroupId, u64)>(NAMESPACE, &[])? {
            self.store.delete_value(NAMESPACE, &key)?;
            if self.groups.registry.contains(&group_id) && self.is_departure_pending(group_id)? {
                self.start_removal_check(group_id)?;
            }
        }
        Ok(())
    }
}
