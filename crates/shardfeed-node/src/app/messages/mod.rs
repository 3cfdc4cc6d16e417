//! What members add to the messages of a chat: quotes, edits, reactions, votes, sign-ups and announcements.
//!
//! A quote, a mention, a poll and a sign-up list are fields of a message. Whatever changes later is a
//! record, which no list of entries has and no count includes.

mod announcements;
mod commands;
mod csv;
mod details;
pub(crate) mod edits;
mod indexing;
pub(crate) mod labels;
mod name_index;
mod photo;
mod record;
pub(crate) mod record_index;
mod report_index;
mod reports;
mod responses;
#[cfg(test)]
mod tests;

pub use self::announcements::Announcement;
pub use self::details::{MessageDetails, Poll, PollOption, Quote, QuoteState, Reaction, SignUp};
pub(super) use self::indexing::{get_entry_kind, is_annotation};
pub use self::labels::UserLabel;
pub(super) use self::labels::parse_alias;
pub(super) use self::name_index::NameIndex;
pub(crate) use self::photo::Photo;
pub use self::record::{MAX_EMOJI_BYTES, MAX_NICKNAME_BYTES, MAX_NOTE_BYTES, MAX_PHOTO_BYTES};
pub use self::reports::Report;
pub use self::responses::MemberResponse;
