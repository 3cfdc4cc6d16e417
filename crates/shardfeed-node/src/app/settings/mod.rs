//! The state that a user's devices share: follows, blocks, group memberships, chat settings and deleted chats.
//!
//! Each setting is a register in the group of the user's own devices.

mod announced_heads;
pub(crate) mod chat_deletions;
mod chat_retention;
mod chat_settings;
mod declines;
pub(crate) mod departure_waits;
pub(crate) mod late_settings;
pub(crate) mod register;
mod remarks;
pub(crate) mod removed_parties;
mod shared_deletions;
pub(crate) mod shared_state;

pub(super) use self::chat_settings::ChatId;
pub use self::chat_settings::{ChatSettings, ChatSettingsUpdate};
pub(crate) use self::late_settings::{LateSetting, LateSource};
pub(crate) use self::register::Settings;
pub(super) use self::register::{GROUP_SETTING_TAG, REGISTERS, Register, Setting, SharedGroup};
pub(super) use self::remarks::Remarks;
pub(super) use self::removed_parties::RefusedPeers;
pub(super) use self::shared_state::compute_progress;
