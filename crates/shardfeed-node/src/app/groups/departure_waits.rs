//! A departure waits until this device has compared its settings with a relay or another of the
//! user's devices, and so has the [announced heads](super::announced_heads).

use std::time::Duration;

use shardfeed_core::group::{Membership, Role};
use shardfeed_core::{GroupId, Hash, Topic};

use super::GroupState;
use super::register::Settings;
use crate::{App, Result};

/// Maps a group to its id and the time at which the user left it.
const NAMESPACE: &str = "departure waits/v1";
/// Maps a deleted direct conversation to the membership whose departure is not shared yet, and the
/// ids of the operations that this device held at the deletion.
const CONDITIONAL_NAMESPACE: &str = "conditional departures/v1";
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

    /// Leaves a direct conversation on this device only. The user's other devices follow unless their
    /// settings show that one of them has resumed it.
    pub(super) fn start_conditional_departure(&mut self, group_id: GroupId) -> Result<()> {
        let ledger = self.load_ledger(group_id)?;
        let held_ids = Vec::from_iter(ledger.graph.iter().map(|operation| operation.source.id));
        let value = (self.get_record(group_id)?.membership, held_ids);
        self.store
            .put_value(CONDITIONAL_NAMESPACE, &group_id.0, &value)?;
        self.start_departure_wait(group_id)?;
        self.mark_departure_pending(group_id)?;
        // The unchanged register starts a sync of the settings with the connected peers.
        self.publish_settings(Settings(Vec::from_iter(
            self.read_group_register(group_id)?,
        )))?;
        self.review_group(group_id)
    }

    /// Returns the operation ids that [`Self::start_conditional_departure`] stored, while that departure is undecided.
    fn read_conditional_departure(&self, group_id: GroupId) -> Result<Option<Vec<Hash>>> {
        let value = self
            .store
            .get_value::<(Membership, Vec<Hash>)>(CONDITIONAL_NAMESPACE, &group_id.0)?;
        Ok(match (value, self.get_record(group_id)) {
            (Some((membership, held_ids)), Ok(record))
                if (record.state, record.membership) == (GroupState::Left, membership)
                    && !self.is_departure_shared(group_id, membership)? =>
            {
                Some(held_ids)
            }
            _ => None,
        })
    }

    /// Shares a conditional departure, or cancels it if another device has announced an operation that it missed.
    fn finish_conditional_departure(&mut self, group_id: GroupId) -> Result<()> {
        let held_ids = self.read_conditional_departure(group_id)?;
        self.store
            .delete_value(CONDITIONAL_NAMESPACE, &group_id.0)?;
        let Some(held_ids) = held_ids.filter(|_| self.require_active_device().is_ok()) else {
            return Ok(());
        };
        let heads = self.list_announced_heads(group_id, self.get_record(group_id)?.membership)?;
        if heads.iter().all(|head| held_ids.contains(&head.hash))
            || !self.is_departure_pending(group_id)?
        {
            return self.share_group(group_id);
        }
        self.cancel_departure(group_id)
    }

    /// Returns how much longer the departure waits, or `None` if it does not.
    pub(super) fn get_departure_delay(&self, group_id: GroupId) -> Result<Option<Duration>> {
        let record = self.get_record(group_id)?;
        if record.state != GroupState::Left {
            return Ok(None);
        }
        // No other user waits for this departure, so it has no timeout.
        if self.read_conditional_departure(group_id)?.is_some() && self.has_other_live_device() {
            return Ok(Some(ADMIN_TIMEOUT));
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
            self.finish_conditional_departure(group_id)?;
            if self.groups.registry.contains(&group_id) && self.is_departure_pending(group_id)? {
                self.start_removal_check(group_id)?;
            }
        }
        Ok(())
    }
}
