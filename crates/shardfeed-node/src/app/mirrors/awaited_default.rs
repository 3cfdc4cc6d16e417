//! Chats that a device created before the user's default mirrors had reached it.

use shardfeed_core::group::{Role, Standing};
use shardfeed_core::{GroupId, UserId};
use shardfeed_store::Store;

use crate::app::settings::Setting;
use crate::{App, Result};

shardfeed_store::define_tables! {
    /// Maps such a chat to the time of its creation.
    const AWAITING_CHATS: Table<GroupId, u64> = ("chats awaiting default mirrors/v1", Copied, User);
}

pub(in crate::app) fn await_default_mirrors(
    store: &mut Store,
    group_id: GroupId,
    now_ms: u64,
) -> Result<()> {
    Ok(store.put_row(AWAITING_CHATS, &group_id, &now_ms)?)
}

impl App {
    /// Gives the default mirrors to the chats that await them. A default that the user chose after a
    /// chat's creation does not apply to that chat.
    pub(in crate::app) fn apply_awaited_default(&mut self) -> Result<()> {
        let chats = self.store.list_rows(AWAITING_CHATS)?;
        if chats.is_empty() || self.require_active_device().is_err() {
            return Ok(());
        }
        let Some(register) = self.read_register(&Setting::DefaultMirrors(Vec::new()))? else {
            return Ok(());
        };
        for (group_id, created_ms) in chats {
            if let Setting::DefaultMirrors(mirror_ids) = &register.setting
                && register.decode_version().timestamp_ms <= created_ms
            {
                self.add_first_mirrors(group_id, mirror_ids)?;
            }
            self.store.delete_row(AWAITING_CHATS, &group_id)?;
        }
        Ok(())
    }

    /// Does nothing if the group has a mirror, or if this user no longer administers it.
    fn add_first_mirrors(&mut self, group_id: GroupId, mirror_ids: &[UserId]) -> Result<()> {
        let Ok(record) = self.get_stored_group(group_id) else {
            return Ok(());
        };
        if record.require_role(Role::Admin).is_err() || !self.list_mirror_ids(group_id)?.is_empty()
        {
            return Ok(());
        }
        let roster = &self.load_membership_history(group_id)?.roster;
        let is_unknown = |user_id: &UserId| roster.get_user_standing(user_id) == Standing::Unknown;
        let mirror_ids = mirror_ids.iter().copied().filter(is_unknown).collect();
        self.add_mirrors(group_id, &mirror_ids)
    }
}
