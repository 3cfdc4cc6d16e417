//! Whether the user has muted, pinned or archived a chat. Each flag is a register of its own.

use serde::{Deserialize, Serialize};
use shardfeed_core::{GroupId, Hash};
use shardfeed_store::Store;

use super::register::{REGISTERS, Setting};
use crate::{App, Result};

/// Names a conversation: the group id, or the partner's user id for all direct groups with that user.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(in crate::app) struct ChatId(pub(in crate::app) Hash);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(in crate::app) enum ChatFlag {
    Muted,
    Pinned,
    Archived,
}

/// `Cleared` has the greater encoding, so it wins between equal versions. A stolen device that
/// saturates the version therefore cannot mute a chat for ever.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(in crate::app) enum FlagState {
    Set,
    Cleared,
}

/// The user's settings of one chat. Only the user's own devices know them.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, utoipa::ToSchema)]
pub struct ChatSettings {
    /// Whether only mentions raise an alert. The chat then does not count in the badge.
    pub is_muted: bool,
    /// Whether the chat is listed before the others.
    pub is_pinned: bool,
    /// Whether the chat belongs in a separate list. A new message does not change that.
    pub is_archived: bool,
}

/// A change of [`ChatSettings`]. An absent field keeps its value.
#[derive(Debug, Clone, Copy, Default, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ChatSettingsUpdate {
    /// Mutes or unmutes the chat.
    pub is_muted: Option<bool>,
    /// Pins or unpins it.
    pub is_pinned: Option<bool>,
    /// Archives it, or returns it to the main list.
    pub is_archived: Option<bool>,
}

impl ChatSettings {
    pub(in crate::app) fn load(store: &Store, chat_id: ChatId) -> Result<Self> {
        let is_set = |flag| -> Result<bool> {
            let key = Setting::ChatFlag(chat_id, flag, FlagState::Set).compute_key();
            let setting = (store.get_row(REGISTERS, &key)?).map(|register| register.setting);
            Ok(matches!(
                setting,
                Some(Setting::ChatFlag(.., FlagState::Set))
            ))
        };
        Ok(Self {
            is_muted: is_set(ChatFlag::Muted)?,
            is_pinned: is_set(ChatFlag::Pinned)?,
            is_archived: is_set(ChatFlag::Archived)?,
        })
    }
}

impl App {
    pub(in crate::app) fn get_chat_id(&self, group_id: GroupId) -> ChatId {
        let partner = (self.get_stored_group(group_id).ok()).and_then(|group| group.get_partner());
        ChatId(Hash(partner.map_or(group_id.0, |user_id| user_id.0)))
    }

    pub(in crate::app) fn load_chat_settings(&self, group_id: GroupId) -> Result<ChatSettings> {
        ChatSettings::load(&self.store, self.get_chat_id(group_id))
    }

    /// Mutes, pins or archives a chat on all of this user's devices, and returns its settings.
    pub fn update_chat_settings(
        &mut self,
        group_id: GroupId,
        update: ChatSettingsUpdate,
    ) -> Result<ChatSettings> {
        self.get_group(group_id)?;
        self.require_active_device()?;
        let chat_id = self.get_chat_id(group_id);
        for (flag, value) in [
            (ChatFlag::Muted, update.is_muted),
            (ChatFlag::Pinned, update.is_pinned),
            (ChatFlag::Archived, update.is_archived),
        ] {
            // An unchanged value is written too: it must outrank an earlier change that has not arrived.
            let state = match value {
                Some(true) => FlagState::Set,
                Some(false) => FlagState::Cleared,
                None => continue,
            };
            self.share_setting(Setting::ChatFlag(chat_id, flag, state))?;
        }
        self.emit_group_event(group_id);
        self.load_chat_settings(group_id)
    }

    /// Called when another device has changed a flag of the chat.
    pub(super) fn report_chat_settings(&mut self, chat_id: ChatId) {
        for group_id in self.list_known_group_ids() {
            if self.get_chat_id(group_id) == chat_id {
                self.emit_group_event(group_id);
            }
        }
    }
}
