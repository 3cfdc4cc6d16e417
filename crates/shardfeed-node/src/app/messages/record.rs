//! The signed form of a record: an annotation in a message log that sets one register.

use serde::{Deserialize, Serialize};
use shardfeed_core::Hash;
use shardfeed_core::codec::{decode_value, encode_value};
use shardfeed_core::crypto::MultiRecipientCiphertext;

/// The longest reaction, in bytes of UTF-8.
pub const MAX_EMOJI_BYTES: usize = 40;
/// The longest note in a sign-up list, in bytes of UTF-8.
pub const MAX_NOTE_BYTES: usize = 600;

/// The longest nickname or remark, in bytes of UTF-8.
pub const MAX_NICKNAME_BYTES: usize = 180;
/// The largest profile photo, in bytes.
pub const MAX_PHOTO_BYTES: usize = 4096;

/// Starts the plaintext of a record. That of a member's name is a JSON object.
const RECORD_TAG: u8 = 1;

/// The `subject` of the records that refer to the whole chat.
pub(super) const CHAT_SUBJECT: Hash = Hash([0; 32]);

/// Sets its author's register of one kind for `subject`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Record {
    /// The id of a message, of a user or of a report, or [`CHAT_SUBJECT`].
    pub(super) subject: Hash,
    /// Above the versions of the register that the writing device knew. The highest applies.
    pub(super) version: u64,
    pub(super) value: RecordValue,
}

/// The value of a register. Postcard encodes the index of a variant, so add a new one last.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum RecordValue {
    /// The new text of the author's own message.
    Edit(String),
    /// An emoji, or `None` for its withdrawal.
    Reaction(Option<String>),
    /// Bit `n` selects the option with index `n`.
    Vote(u32),
    /// A row of a sign-up list, or `None` for its withdrawal.
    SignUp(Option<SignUpRow>),
    /// The pinned message, or `None` for no announcement. All admins share this register.
    Pin(Option<Hash>),
    /// The version of the edit that the author has read, or 0 for the original text.
    Confirmation(u64),
    /// The clocks that the author's deleted message had.
    Recall { logical_clock: u64, timestamp: u64 },
    /// The author's name in this group, or `None` for that of the profile.
    Nickname(Option<String>),
    /// The author's profile photo, or no bytes after its removal.
    Photo(Vec<u8>),
    /// A report that is sealed to the devices of the admins. Its subject is random.
    Report(MultiRecipientCiphertext),
    /// An admin has handled the report.
    ReportClosure,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct SignUpRow {
    /// Orders the list. A changed note keeps it.
    pub(super) rank: u64,
    pub(super) note: String,
}

/// The variants of [`RecordValue`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum RecordKind {
    Edit,
    Reaction,
    Vote,
    SignUp,
    Pin,
    Confirmation,
    Recall,
    Nickname,
    Photo,
    Report,
    ReportClosure,
}

impl RecordValue {
    pub(super) fn get_kind(&self) -> RecordKind {
        match self {
            Self::Edit(_) => RecordKind::Edit,
            Self::Reaction(_) => RecordKind::Reaction,
            Self::Vote(_) => RecordKind::Vote,
            Self::SignUp(_) => RecordKind::SignUp,
            Self::Pin(_) => RecordKind::Pin,
            Self::Confirmation(_) => RecordKind::Confirmation,
            Self::Recall { .. } => RecordKind::Recall,
            Self::Nickname(_) => RecordKind::Nickname,
            Self::Photo(_) => RecordKind::Photo,
            Self::Report(_) => RecordKind::Report,
            Self::ReportClosure => RecordKind::ReportClosure,
        }
    }
}

/// Whether `text` may be a reaction. It has no letters, so it cannot bypass a restriction on posting.
pub(super) fn is_emoji(text: &str) -> bool {
    let is_text =
        |character: char| character.is_alphabetic() || character.is_whitespace() || character < '#';
    text.len() <= MAX_EMOJI_BYTES && !text.is_ascii() && !text.contains(is_text)
}

impl Record {
    pub(super) fn encode(&self) -> Vec<u8> {
        encode_value(&(RECORD_TAG, self))
    }

    /// Returns `None` for another annotation, a kind of a later release or a value above its limit.
    pub(super) fn decode(plaintext: &[u8]) -> Option<Self> {
        let record: Self = decode_value(plaintext.strip_prefix(&[RECORD_TAG])?).ok()?;
        let is_valid = match &record.value {
            RecordValue::Reaction(Some(emoji)) => is_emoji(emoji),
            RecordValue::SignUp(Some(row)) => row.note.len() <= MAX_NOTE_BYTES,
            RecordValue::Nickname(Some(name)) => name.len() <= MAX_NICKNAME_BYTES,
            RecordValue::Photo(bytes) => bytes.len() <= MAX_PHOTO_BYTES,
            _ => true,
        };
        is_valid.then_some(record)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_reaction(emoji: &str) -> Record {
        Record {
            subject: Hash([7; 32]),
            version: 3,
            value: RecordValue::Reaction(Some(emoji.into())),
        }
    }

    #[test]
    fn record_has_its_specified_bytes() {
        let expected = [&[1][..], &[7; 32], &[3, 1, 1, 4], "👍".as_bytes()].concat();
        assert_eq!(create_reaction("👍").encode(), expected);
        assert_eq!(Record::decode(&expected), Some(create_reaction("👍")));
    }

    #[test]
    fn name_unknown_kind_and_text_as_a_reaction_are_skipped() {
        let unknown_kind = [&[1][..], &[7; 32], &[3, 99]].concat();
        assert_eq!(Record::decode(&unknown_kind), None);
        assert_eq!(Record::decode(br#"{"name":"Mei"}"#), None);
        for text in ["", "ok", "好", "👍 👍", "12", &"👍".repeat(11)] {
            assert_eq!(Record::decode(&create_reaction(text).encode()), None);
        }
        for emoji in ["❤️", "1️⃣", "👨‍👩‍👧‍👦", "🇨🇳"] {
            assert!(is_emoji(emoji), "{emoji}");
        }
    }
}
