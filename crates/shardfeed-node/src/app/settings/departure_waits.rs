//! A departure waits until this device has compared its settings with a relay or another of the
//! user's devices, and so has the [announced heads](super::announced_heads).
//!
//! The timeouts count running time.

use std::time::Duration;

use shardfeed_core::group::Role;
use shardfeed_core::{GroupId, Topic};

use crate::app::membership::GroupState;
use crate::engine::has_relay_info;
use crate::{App, Result};

shardfeed_store::define_tables! {
    /// Maps a group whose departure waits to its id and an unused number.
    const DEPARTURE_WAITS: Table<GroupId, (GroupId, u64)> = ("departure waits/v1", Copied, User);
    /// Maps such a group to its id and the remaining milliseconds, once its timeout has started.
    const REMAINING_TIMES: Table<GroupId, (GroupId, u64)> =
        ("departure wait timeouts/v1", Copied, User);
    /// Set once this device has synced its settings while it had a relay.
    const USED_RELAY_MARK: Table<(), ()> = ("has used relay/v1", Copied, User);
}

/// The timeout of an admin's departure, which could void its additions, and of a decline, which
/// could end a membership that another device has accepted, if a relay is expected to show those.
/// It also applies if another device has used the admin's rights before.
const LONG_TIMEOUT: Duration = Duration::from_hours(24);
/// The timeout in all other cases. It suffices to reach a relay or a device that is online.
const SHORT_TIMEOUT: Duration = Duration::from_secs(10);
/// The remaining time is stored in steps of at most this.
const MAX_STEP: Duration = Duration::from_secs(60);

impl App {
    /// Called before the user leaves the group on this device. The timeout of an admin or of a decline
    /// starts in [`Self::update_departure_wait`].
    pub(in crate::app) fn start_departure_wait(&mut self, group_id: GroupId) -> Result<()> {
        if !self.has_other_live_device() {
            return Ok(());
        }
        self.store
            .put_row(DEPARTURE_WAITS, &group_id, &(group_id, 0_u64))?;
        self.store.delete_row(REMAINING_TIMES, &group_id)?;
        let record = self.get_stored_group(group_id)?;
        if record.role == Role::Admin || record.state == GroupState::Invited {
            return Ok(());
        }
        self.start_departure_timeout(group_id, SHORT_TIMEOUT)
    }

    /// Called when a member's operations have arrived, before a pending departure is appended.
    pub(in crate::app) fn update_departure_wait(&mut self, group_id: GroupId) -> Result<()> {
        if self.get_departure_delay(group_id)?.is_none()
            || self.read_remaining_time(group_id)?.is_some()
            || self.has_legacy_chat_deletion(group_id)?
        {
            return Ok(());
        }
        let is_long = self.has_used_relay()? || self.has_other_device_used_rights(group_id)?;
        let timeout = if is_long { LONG_TIMEOUT } else { SHORT_TIMEOUT };
        self.start_departure_timeout(group_id, timeout)
    }

    /// Returns at most how much longer the departure waits, or `None` if it does not.
    pub(in crate::app) fn get_departure_delay(
        &self,
        group_id: GroupId,
    ) -> Result<Option<Duration>> {
        if self.get_stored_group(group_id)?.state != GroupState::Left
            || (self.store).get_row(DEPARTURE_WAITS, &group_id)?.is_none()
        {
            return Ok(None);
        }
        Ok(self.read_remaining_time(group_id)?.or(Some(LONG_TIMEOUT)))
    }

    /// The stores of earlier builds lack [`USED_RELAY_MARK`], but have the infos of their relays.
    fn has_used_relay(&self) -> Result<bool> {
        Ok(self.groups.has_reached_relay
            || self.store.has_row(USED_RELAY_MARK, &())?
            || has_relay_info(&self.store)?)
    }

    /// Ends every wait if the synced `topic` carries the user's settings.
    pub(in crate::app) fn finish_departure_waits(&mut self, topic: Topic) -> Result<()> {
        if topic != Topic::User(self.get_user_id())
            && Some(topic) != self.get_own_devices_group_id().map(Topic::Group)
        {
            return Ok(());
        }
        if self.groups.has_reached_relay
            && !self.store.is_disk_full()
            && !self.store.has_row(USED_RELAY_MARK, &())?
        {
            self.store.put_row(USED_RELAY_MARK, &(), &())?;
        }
        for (_, (group_id, _)) in self.store.list_rows(DEPARTURE_WAITS)? {
            self.finish_departure_wait(group_id)?;
        }
        self.finish_chat_deletions()
    }

    /// Continues the timeouts after a start. The first step is short, so that short runs count too.
    pub(in crate::app) fn resume_departure_waits(&mut self) -> Result<()> {
        if !self.list_remaining_times()?.is_empty() {
            self.groups.departure_step = Some((self.now + SHORT_TIMEOUT / 2, MAX_STEP));
            self.set_groups_timer();
        }
        Ok(())
    }

    /// Subtracts the step that has ended from each timeout, and schedules the next step.
    pub(in crate::app) fn advance_departure_waits(&mut self) -> Result<()> {
        let now = self.now;
        let Some((_, step)) = (self.groups.departure_step).take_if(|(end, _)| *end <= now) else {
            return Ok(());
        };
        // A failed write must not stop the timeouts.
        self.groups.departure_step = Some((now + MAX_STEP, MAX_STEP));
        for (group_id, remaining) in self.list_remaining_times()? {
            if remaining <= step || !self.has_other_live_device() {
                self.finish_departure_wait(group_id)?;
            } else {
                self.write_remaining_time(group_id, remaining - step)?;
            }
        }
        self.schedule_departure_step()
    }

    fn start_departure_timeout(&mut self, group_id: GroupId, timeout: Duration) -> Result<()> {
        self.write_remaining_time(group_id, timeout)?;
        self.schedule_departure_step()
    }

    /// Starts a new step. The elapsed part of the present one is not counted.
    fn schedule_departure_step(&mut self) -> Result<()> {
        let remaining_times = self.list_remaining_times()?.into_iter();
        let step = remaining_times.map(|(_, time)| time.min(MAX_STEP)).min();
        self.groups.departure_step = step.map(|step| (self.now + step, step));
        self.set_groups_timer();
        Ok(())
    }

    fn finish_departure_wait(&mut self, group_id: GroupId) -> Result<()> {
        self.store.delete_row(DEPARTURE_WAITS, &group_id)?;
        self.store.delete_row(REMAINING_TIMES, &group_id)?;
        if !self.groups.registry.contains(&group_id) {
            return Ok(());
        }
        self.migrate_chat_deletion(group_id)?;
        if self.is_departure_pending(group_id)? {
            self.start_removal_check(group_id)?;
        }
        Ok(())
    }

    /// Whether another live device of this user has a held or announced operation that needs rights.
    fn has_other_device_used_rights(&mut self, group_id: GroupId) -> Result<bool> {
        let (own, inactive_ids) = (
            self.get_own_author(group_id)?,
            self.list_inactive_device_ids(),
        );
        let mut heads = self
            .load_membership_history(group_id)?
            .list_rights_heads(|_| true);
        heads.extend(self.read_announced_heads(group_id)?);
        Ok(heads.iter().any(|(author, _)| {
            author.membership == own.membership
                && *author != own
                && !inactive_ids.contains(&author.device_id)
        }))
    }

    fn list_remaining_times(&self) -> Result<Vec<(GroupId, Duration)>> {
        let values = self.store.list_rows(REMAINING_TIMES)?;
        let times = (values.into_iter())
            .map(|(_, (group_id, time_ms))| (group_id, Duration::from_millis(time_ms)));
        Ok(times.collect())
    }

    fn read_remaining_time(&self, group_id: GroupId) -> Result<Option<Duration>> {
        let value = self.store.get_row(REMAINING_TIMES, &group_id)?;
        Ok(value.map(|(_, time_ms)| Duration::from_millis(time_ms)))
    }

    fn write_remaining_time(&mut self, group_id: GroupId, time: Duration) -> Result<()> {
        let value = (group_id, time.as_millis() as u64);
        Ok(self.store.put_row(REMAINING_TIMES, &group_id, &value)?)
    }
}
