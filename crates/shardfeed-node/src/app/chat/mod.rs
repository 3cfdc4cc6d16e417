//! What users see of a group: the list of chats, names, events and which messages are shown.

pub(crate) mod chats;
mod content;
pub(crate) mod departure_cut_offs;
mod direct;
mod events;
mod file_keys;
pub(crate) mod history_ends;
pub(crate) mod late;
pub(crate) mod names;
mod strangers;
mod visibility;

pub use self::chats::Chat;
pub(super) use self::departure_cut_offs::{DepartureCutOffs, is_beyond_departure};
pub use self::direct::PartnerState;
pub use self::events::{GroupEvent, GroupEventKind};
pub(crate) use self::history_ends::read_history_end;
pub(super) use self::history_ends::save_history_end;
pub(super) use self::late::is_barred_witness;
pub(crate) use self::names::NameUpdate;
pub(super) use self::visibility::UnreadableLogs;
