//! Whether the user keeps the chat of a membership that it has left.
//!
//! Leaving deletes nothing. Deleting the chat is a setting of its own, which each device applies
//! once it has left that membership too.

use serde::{Deserialize, Serialize};
use shardfeed_core::GroupId;
use shardfeed_core::group::Role;

use super::register::{Register, Setting};
use super::shared_state::compute_progress;
use crate::app::membership::GroupState;
use crate::{App, Result};

/// The value of a [`Setting::ChatRetention`].
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(in crate::app) enum Retention {
    /// The default.
    Kept,
    /// What leaving meant up to release 0.4.0: the messages are erased, and the chat stays listed.
    Erased,
    Deleted,
}

impl Register {
    /// Returns the erasure that this register asks for, if a release up to 0.4.0 wrote it.
    pub(in crate::app) fn derive_legacy_erasure(&self) -> Option<Self> {
        let Setting::Group(group) = &self.setting else {
            return None;
        };
        // A decline has the version of an invitation, and a reset adds only to the upper half.
        let is_departure = group.state == GroupState::Left
            && self.version as u32 == compute_progress(group.membership, group.state) as u32;
        (is_departure && group.role != Role::Mirror).then(|| Self {
            version: 0,
            setting: Setting::ChatRetention(
                group.descriptor.compute_group_id(),
                group.membership.admission,
                Retention::Erased,
            ),
        })
    }
}

impl App {
    /// Deletes the chat of a group that the user has left.
    pub(in crate::app) fn delete_left_chat(&mut self, group_id: GroupId) -> Result<()> {
        self.update_details(group_id, |details| details.is_deleted = true)?;
        self.share_retention(group_id, Retention::Deleted)?;
        self.recompute_group_state(group_id)
    }

    /// Called before the user leaves. A chat that was deleted after a void departure is in use again.
    pub(in crate::app) fn withdraw_chat_deletion(&mut self, group_id: GroupId) -> Result<()> {
        match self.read_present_retention(group_id)? {
            Some(_) => self.share_retention(group_id, Retention::Kept),
            None => Ok(()),
        }
    }

    /// Applies the user's deletion of the chat to this device's list, and returns whether the user
    /// has asked to erase the messages that it holds.
    pub(in crate::app) fn apply_chat_retention(&mut self, group_id: GroupId) -> Result<bool> {
        match self.get_stored_group(group_id)?.state {
            GroupState::Left => {}
            // A new invitation can overtake the deletion of the earlier membership's chat.
            GroupState::Invited => {
                let mut last_admission = None;
                for log in self.list_message_logs(group_id, self.get_user_id())? {
                    let admission = self.get_log_author(&log)?.membership.admission;
                    last_admission = last_admission.max(Some(admission));
                }
                return Ok(match last_admission {
                    Some(admission) => {
                        self.read_retention(group_id, admission)? > Some(Retention::Kept)
                    }
                    None => false,
                });
            }
            _ => return Ok(false),
        }
        let retention = self.read_present_retention(group_id)?;
        if retention == Some(Retention::Deleted) || self.has_left_deleted_chat(group_id)? {
            self.update_details(group_id, |details| details.is_deleted = true)?;
        } else if self.get_details(group_id)?.is_deleted && retention != Some(Retention::Kept) {
            // The disk was full, or an earlier release deleted the chat on this device alone.
            self.share_retention(group_id, Retention::Deleted)?;
        }
        Ok(self.get_details(group_id)?.is_deleted || retention == Some(Retention::Erased))
    }

    /// Does nothing on a device that cannot write a setting now.
    fn share_retention(&mut self, group_id: GroupId, retention: Retention) -> Result<()> {
        let record = self.get_stored_group(group_id)?;
        if record.role == Role::Mirror
            || self.require_active_device().is_err()
            || self.store.is_disk_full()
            || self.read_present_retention(group_id)? == Some(retention)
        {
            return Ok(());
        }
        let admission = record.membership.admission;
        self.share_setting(Setting::ChatRetention(group_id, admission, retention))
    }

    fn read_present_retention(&self, group_id: GroupId) -> Result<Option<Retention>> {
        self.read_retention(
            group_id,
            self.get_stored_group(group_id)?.membership.admission,
        )
    }

    fn read_retention(&self, group_id: GroupId, admission: u32) -> Result<Option<Retention>> {
        let register = self.read_register(&Setting::ChatRetention(
            group_id,
            admission,
            Retention::Kept,
        ))?;
        Ok(match register.map(|register| register.setting) {
            Some(Setting::ChatRetention(.., retention)) => Some(retention),
            _ => None,
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use serde_json::json;
    use shardfeed_core::codec::encode_value;

    use super::super::Settings;
    use super::*;
    use crate::app::feed::{Audience, NewEntry};
    use crate::app::membership::NewGroup;
    use crate::testing::{Network, NodeIndex};

    /// Returns a device with a group that holds one message.
    fn create_chat(network: &mut Network) -> Result<(NodeIndex, GroupId)> {
        let node = network.add_device();
        let group_id = network.call(node, |app| {
            let group_id = app.create_group(NewGroup {
                name: "Market".into(),
                ..NewGroup::default()
            })?;
            app.publish_entry(&NewEntry::new(
                Audience::Group(group_id),
                &json!({"text": "note"}),
            ))?;
            Ok(group_id)
        })?;
        network.run_for(Duration::from_secs(1));
        Ok((node, group_id))
    }

    #[test]
    fn departure_of_an_earlier_release_erases_the_messages_and_keeps_the_chat_listed() -> Result<()>
    {
        for is_stored in [false, true] {
            let mut network = Network::new(1);
            let (node, group_id) = create_chat(&mut network)?;
            network.call(node, |app| app.leave_group(group_id))?;
            assert!(!network.call(node, |app| app.is_purge_requested(group_id))?);
            if is_stored {
                for is_legacy in [false, true] {
                    if is_legacy {
                        network.call(node, |app| app.delete_handover_progress(group_id))?;
                    }
                    let mut store = network.stop_node(node);
                    store.delete_row(crate::app::migrations::upgrade::MIGRATED_VERSION, &())?;
                    network.start_node(node, store)?;
                    assert_eq!(
                        network.call(node, |app| app.is_purge_requested(group_id))?,
                        is_legacy
                    );
                }
            } else {
                network.call(node, |app| {
                    let entry = encode_value(&(2_u8, app.load_settings()?.0));
                    app.merge_settings(Settings::decode(&entry)).map(drop)
                })?;
            }
            network.call(node, |app| {
                assert!(app.read_present_retention(group_id)? == Some(Retention::Erased));
                assert!(app.awaits_purge(group_id));
                app.discard_group(group_id)?;
                assert!(app.is_group_purged(group_id)? && app.is_listed(group_id)?);
                Ok(())
            })?;
        }
        Ok(())
    }

    #[test]
    fn deletion_after_a_void_departure_does_not_apply_to_the_next_one() -> Result<()> {
        let mut network = Network::new(2);
        let (node, group_id) = create_chat(&mut network)?;
        network.call(node, |app| {
            app.share_retention(group_id, Retention::Deleted)?;
            app.recompute_group_state(group_id)?;
            app.leave_group(group_id)?;
            assert!(!app.is_purge_requested(group_id)? && !app.get_group(group_id)?.is_deleted);
            Ok(())
        })
    }
}
