//! The row that backs every head: a metafeed, a leaf log, a fork marker or an envelope.

use rusqlite::Row;
use shardfeed_core::replica::Head;
use shardfeed_core::{GroupId, Hash, LogId, Topic, UserId};

use crate::StoreError;
use crate::database::{INTEGER_MAX, compute_checksum, verify_checksum};
use crate::topics::decode_topic;

/// The local key of a log row. Keys of one topic increase in insertion order; the key of a
/// deleted row may be reused.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize,
)]
pub struct LogKey(pub i64);

/// What a log row stands for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum LogKind {
    /// A user's root metafeed.
    Root = 0,
    /// A public or private shard metafeed.
    Shard = 1,
    /// A group's membership log.
    Membership = 2,
    /// A public leaf log.
    Public = 3,
    /// A group's message log.
    Group = 4,
    /// A head with a derived id, such as a fork marker. It is not shown as a log.
    Marker = 5,
    /// An inbox envelope. It is not shown as a log.
    Envelope = 6,
}

impl LogKind {
    fn from_code(code: usize) -> Result<Self, StoreError> {
        [
            Self::Root,
            Self::Shard,
            Self::Membership,
            Self::Public,
            Self::Group,
            Self::Marker,
            Self::Envelope,
        ]
        .get(code)
        .copied()
        .ok_or_else(|| StoreError::Damaged(format!("unknown log kind {code}")))
    }
}

/// The selections under which a row is one of its topic's heads.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Scope {
    /// None. The row only holds certificates: it is in no fingerprint, change list or log list.
    Unlisted,
    /// None, but the log is shown locally under this purpose: its device is not linked yet.
    Withheld(String),
    /// Only `Selection::Complete`.
    Complete,
    /// Every selection: a root head, or a membership log.
    Always,
    /// The selections that include this purpose.
    Purpose(String),
    /// The selections that include a purpose of the public shard with this index.
    Shard(u8),
}

impl Scope {
    pub(crate) const WITHHELD: i64 = -2;
    pub(crate) const UNLISTED: i64 = -1;
    pub(crate) const ALWAYS: i64 = 0;
    pub(crate) const COMPLETE: i64 = 1;
    pub(crate) const PURPOSE: i64 = 2;
    pub(crate) const FIRST_SHARD: i64 = 16;

    pub(crate) fn to_code(&self) -> i64 {
        match self {
            Self::Unlisted => Self::UNLISTED,
            Self::Withheld(_) => Self::WITHHELD,
            Self::Always => Self::ALWAYS,
            Self::Complete => Self::COMPLETE,
            Self::Purpose(_) => Self::PURPOSE,
            Self::Shard(index) => Self::FIRST_SHARD + i64::from(*index),
        }
    }

    fn from_columns(code: i64, purpose: Option<String>) -> Result<Self, StoreError> {
        match (code, purpose) {
            (Self::UNLISTED, _) => Ok(Self::Unlisted),
            (Self::WITHHELD, Some(purpose)) => Ok(Self::Withheld(purpose)),
            (Self::ALWAYS, _) => Ok(Self::Always),
            (Self::COMPLETE, _) => Ok(Self::Complete),
            (Self::PURPOSE, Some(purpose)) => Ok(Self::Purpose(purpose)),
            _ => u8::try_from(code.saturating_sub(Self::FIRST_SHARD))
                .map(Self::Shard)
                .map_err(|_| StoreError::Damaged(format!("unknown log scope {code}"))),
        }
    }

    /// Returns the scope that a log has instead until its device is linked.
    pub(crate) fn into_withheld(self) -> Self {
        match self {
            Self::Purpose(purpose) => Self::Withheld(purpose),
            _ => Self::Unlisted,
        }
    }

    /// Returns the purpose of a public log.
    pub fn as_purpose(&self) -> Option<&str> {
        match self {
            Self::Purpose(purpose) | Self::Withheld(purpose) => Some(purpose),
            _ => None,
        }
    }
}

/// A row to insert.
#[cfg_attr(not(feature = "testing"), expect(unreachable_pub))]
#[derive(Debug, Clone)]
pub struct NewLog<'a> {
    /// The topic that the row belongs to.
    pub topic: Topic,
    /// The initial head.
    pub head: Head,
    /// What the row stands for.
    pub kind: LogKind,
    /// The selections that cover it.
    pub scope: Scope,
    /// The author. Outside a group it must be the user that `topic` names.
    pub author: UserId,
    /// Opaque bytes stored apart from the row, or empty for none.
    pub certificate: &'a [u8],
}

/// A copy of a stored log row. Methods that take `&mut LogRow` keep the copy current.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct LogRow {
    /// The local key.
    pub key: LogKey,
    /// The topic that the row belongs to.
    pub topic: Topic,
    /// The current head. Every entry up to it is stored.
    pub head: Head,
    /// What the row stands for.
    pub kind: LogKind,
    /// The selections that cover it.
    pub scope: Scope,
    /// The author; for an envelope, the recipient.
    pub author: UserId,
    /// The arrival position of the head's last change.
    pub position: u64,
    /// The order time of the last application entry, or 0 if there is none.
    pub activity_ms: u64,
    /// The cut-off: the last sequence that may be shown. `None` is no limit. A
    /// [`LogKind::Group`] log starts at `Some(0)`.
    pub visible_limit: Option<u64>,
    /// The first sequence at which two signed chains are known to differ.
    pub fork_sequence: Option<u64>,
    pub(crate) author_key: i64,
}

/// Builds a query for the columns that [`decode_log_of_topic`] reads, followed by `$rest`.
macro_rules! select_log_columns {
    ($($rest:expr),+) => {
        concat!(
            "SELECT log_id, logs.sequence, logs.hash, logs.checksum, scope, purpose, logs.key, kind, \
             logs.position, activity_ms, visible_limit, fork_sequence, author, \
             visible_limit IS ~visible_limit_check AND fork_sequence IS ~fork_sequence_check",
            $($rest),+
        )
    };
}
pub(crate) use select_log_columns;

/// Selects the columns that [`decode_log`] reads.
pub(crate) const SELECT_LOGS: &str = select_log_columns!(
    ", user_id, topic FROM logs CROSS JOIN topics ON topics.key = +(logs.key >> 32) \
     CROSS JOIN authors ON authors.key = +author"
);

impl LogRow {
    /// Returns the length of the prefix that may be shown: up to the cut-off and before any fork.
    pub fn get_visible_length(&self) -> u64 {
        let common_length = self
            .fork_sequence
            .map_or(u64::MAX, |sequence| sequence.saturating_sub(1));
        self.head
            .sequence
            .min(common_length)
            .min(self.visible_limit.unwrap_or(u64::MAX))
    }

    /// Whether entries beyond the head may be shown. A cut-off or a fork hides them.
    pub(crate) fn is_excerpt_visible(&self) -> bool {
        self.visible_limit.is_none() && self.fork_sequence.is_none()
    }

    /// Returns an upper bound on the sequences that a list may have.
    pub(crate) fn get_last_listed_sequence(&self, include_excerpts: bool) -> u64 {
        match include_excerpts && self.is_excerpt_visible() {
            true => INTEGER_MAX - 1,
            false => self.get_visible_length(),
        }
    }

    /// Returns the group of a row in a group's topic.
    pub fn get_group_id(&self) -> Option<GroupId> {
        match self.topic {
            Topic::Group(group_id) => Some(group_id),
            _ => None,
        }
    }

    /// Whether the row is listed and counted as a log.
    pub(crate) fn is_log(&self) -> bool {
        self.kind <= LogKind::Group && self.scope != Scope::Unlisted
    }

    /// Whether the payloads are application content. The keyring's are not.
    pub(crate) fn has_application_entries(&self) -> bool {
        matches!(
            (self.kind, &self.scope),
            (LogKind::Group, _) | (LogKind::Public, Scope::Purpose(_) | Scope::Withheld(_))
        )
    }
}

pub(crate) fn decode_log(row: &Row<'_>) -> Result<LogRow, StoreError> {
    decode_log_of_topic(row, decode_topic(row, 15)?)
}

/// Returns the author of all rows of `topic`. Only a group has several.
pub(crate) fn get_sole_author(topic: &Topic) -> Option<UserId> {
    match *topic {
        Topic::User(user_id) | Topic::Inbox(user_id) | Topic::PrivateShards(user_id) => {
            Some(user_id)
        }
        Topic::Group(_) => None,
    }
}

/// Decodes the columns of [`select_log_columns`]. For a group, `user_id` must follow them.
pub(crate) fn decode_log_of_topic(row: &Row<'_>, topic: Topic) -> Result<LogRow, StoreError> {
    if !row.get::<_, bool>(13)? {
        return Err(StoreError::Damaged(
            "a cut-off or fork sequence in logs fails its check".into(),
        ));
    }
    Ok(LogRow {
        head: decode_head(row)?,
        scope: Scope::from_columns(row.get(4)?, row.get(5)?)?,
        key: LogKey(row.get(6)?),
        topic,
        kind: LogKind::from_code(row.get(7)?)?,
        author: get_sole_author(&topic).map_or_else(|| row.get(14).map(UserId), Ok)?,
        position: row.get(8)?,
        activity_ms: row.get(9)?,
        visible_limit: row.get(10)?,
        fork_sequence: row.get(11)?,
        author_key: row.get(12)?,
    })
}

/// Decodes a row that starts with `log_id, sequence, hash, checksum`. A marker's sequence may use
/// all 64 bits, so the column holds its two's complement form.
pub(crate) fn decode_head(row: &Row<'_>) -> Result<Head, StoreError> {
    let log_id = LogId(row.get(0)?);
    let head = Head {
        log_id,
        sequence: row.get::<_, i64>(1)?.cast_unsigned(),
        hash: Hash(row.get::<_, Option<_>>(2)?.unwrap_or(log_id.0)),
    };
    verify_checksum(
        "logs",
        row.get(3)?,
        compute_checksum(&[&serialize_head(&head)]),
    )?;
    Ok(head)
}

/// Returns the values of the columns `sequence, hash, checksum`.
pub(crate) fn encode_head(head: &Head) -> (i64, Option<[u8; 32]>, i32) {
    let hash = Some(head.hash.0).filter(|hash| *hash != head.log_id.0);
    (
        head.sequence.cast_signed(),
        hash,
        compute_checksum(&[&serialize_head(head)]),
    )
}

/// Returns the bytes that checksums and fingerprints cover.
pub(crate) fn serialize_head(head: &Head) -> [u8; 72] {
    let mut bytes = [0; 72];
    bytes[..32].copy_from_slice(&head.log_id.0);
    bytes[32..40].copy_from_slice(&head.sequence.to_le_bytes());
    bytes[40..].copy_from_slice(&head.hash.0);
    bytes
}
