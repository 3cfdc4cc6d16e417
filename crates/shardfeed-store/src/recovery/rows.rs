//! Recognises the rows of a damaged database by their columns and checksums. These columns are the
//! same in all schema versions.

use std::mem::take;

use rusqlite::types::Value::{self, Blob, Integer, Null, Text};
use shardfeed_core::codec::decode_value;
use shardfeed_core::{Hash, Topic, UserId};

use super::pages::Cell;
use crate::database::compute_checksum;
use crate::{EntryRow, LogKey, UserList};

/// Schema version 2 has further columns after these.
const LOG_COLUMN_COUNT: usize = 16;
const LOG_AUTHOR_COLUMN: usize = 9;

/// A row that a rebuild cannot derive.
pub(super) enum Row {
    Value {
        namespace: String,
        key: Vec<u8>,
        value: Vec<u8>,
    },
    /// A row of `topics` or of its index.
    Topic {
        key: i64,
        topic: Topic,
    },
    /// A row of `authors`, or of its index, which has no `lists`.
    Author {
        key: i64,
        user_id: UserId,
        lists: Vec<UserList>,
    },
    /// Its checksum is not verified yet.
    Log {
        key: LogKey,
        author_key: i64,
        columns: Vec<Value>,
    },
    Certificate {
        log: LogKey,
        value: Vec<u8>,
        checksum: i64,
    },
    Entry {
        log: LogKey,
        entry: EntryRow,
    },
    Record {
        owner: i64,
        name: Vec<u8>,
        value: Vec<u8>,
        checksum: i64,
    },
}

impl Row {
    pub(super) fn from_cell(Cell { row_id, columns }: Cell) -> Option<Self> {
        match row_id {
            Some(key) => Self::from_table_cell(key, columns),
            None => Self::from_index_cell(columns),
        }
    }

    /// Returns the `records.owner` of the topic or author to which the row belongs.
    pub(super) fn get_owner(&self) -> Option<i64> {
        let key = match self {
            Self::Log { key: log, .. }
            | Self::Certificate { log, .. }
            | Self::Entry { log, .. } => log.0,
            Self::Record { owner, .. } => *owner,
            _ => return None,
        };
        Some(if key >> 32 == 0 { key } else { key >> 32 << 32 })
    }

    fn from_table_cell(key: i64, mut columns: Vec<Value>) -> Option<Self> {
        match &mut columns[..] {
            [
                Null,
                Integer(log),
                Integer(sequence),
                _,
                Integer(is_erased),
                Integer(checksum),
                Blob(hash),
                signature,
                Blob(payload),
            ] => {
                let entry = EntryRow {
                    sequence: sequence.cast_unsigned(),
                    hash: Hash(hash[..].try_into().ok()?),
                    signature: match signature {
                        Blob(bytes) => bytes[..].try_into().ok(),
                        _ => None,
                    },
                    payload: take(payload),
                    is_erased: *is_erased != 0,
                };
                let log = LogKey(*log);
                (*checksum == i64::from(entry.compute_checksum(log)))
                    .then_some(Self::Entry { log, entry })
            }
            [Null, Blob(value), Integer(checksum)] => {
                let mut key = key.to_le_bytes();
                let checksum = correct_bit_error([&mut key, value], *checksum)?;
                Some(Self::Certificate {
                    log: LogKey(i64::from_le_bytes(key)),
                    value: take(value),
                    checksum,
                })
            }
            [Null, Blob(topic), Integer(_), Integer(_)] => Some(Self::Topic {
                key,
                topic: decode_value(topic).ok()?,
            }),
            [
                Null,
                Blob(user_id),
                Integer(_),
                Integer(_),
                Integer(is_blocked),
                Integer(is_admitted),
            ] => {
                let flags = [
                    (UserList::Blocked, *is_blocked),
                    (UserList::Admitted, *is_admitted),
                ];
                Some(Self::Author {
                    key,
                    user_id: UserId(user_id[..].try_into().ok()?),
                    lists: flags
                        .into_iter()
                        .filter_map(|(list, flag)| (flag == 1).then_some(list))
                        .collect(),
                })
            }
            _ => {
                let mut columns = columns.get(..LOG_COLUMN_COUNT)?.to_vec();
                columns[0] = Integer(key);
                match columns[LOG_AUTHOR_COLUMN] {
                    Integer(author_key) => Some(Self::Log {
                        key: LogKey(key),
                        author_key,
                        columns,
                    }),
                    _ => None,
                }
            }
        }
    }

    fn from_index_cell(mut columns: Vec<Value>) -> Option<Self> {
        match &mut columns[..] {
            [
                Text(namespace),
                Blob(key),
                Blob(value),
                Integer(checksum),
                Integer(namespace_checksum),
            ] if has_checksum(&[key, value], *checksum)
                && has_checksum(&[namespace.as_bytes()], *namespace_checksum) =>
            {
                Some(Self::Value {
                    namespace: take(namespace),
                    key: take(key),
                    value: take(value),
                })
            }
            [Integer(owner), Blob(name), Blob(value), Integer(checksum)] => {
                let checksum = correct_bit_error([name, value], *checksum)?;
                Some(Self::Record {
                    owner: *owner,
                    name: take(name),
                    value: take(value),
                    checksum,
                })
            }
            [Blob(bytes), Integer(key)] => Some(match bytes[..].try_into() {
                Ok(user_id) => Self::Author {
                    key: *key,
                    user_id: UserId(user_id),
                    lists: Vec::new(),
                },
                Err(_) => Self::Topic {
                    key: *key,
                    topic: decode_value(bytes).ok()?,
                },
            }),
            _ => None,
        }
    }
}

/// Returns the checksum of `fields` if they match `checksum` after the correction of at most one bit.
/// Intact entries cannot be verified without their certificates, of which a node may have no other copy.
fn correct_bit_error(fields: [&mut [u8]; 2], checksum: i64) -> Option<i64> {
    /// The search takes quadratic time.
    const ROW_BYTES_MAX: usize = 4_096;
    let computed = compute_checksum(&[fields[0], fields[1]]);
    if (computed ^ checksum as i32).count_ones() <= 1 {
        return Some(computed.into());
    }
    if fields[0].len() + fields[1].len() > ROW_BYTES_MAX {
        return None;
    }
    for field_index in 0..fields.len() {
        for bit_index in 0..fields[field_index].len() * 8 {
            let (byte_index, mask) = (bit_index / 8, 1 << (bit_index % 8));
            fields[field_index][byte_index] ^= mask;
            if has_checksum(&[fields[0], fields[1]], checksum) {
                return Some(checksum);
            }
            fields[field_index][byte_index] ^= mask;
        }
    }
    None
}

fn has_checksum(fields: &[&[u8]], checksum: i64) -> bool {
    i64::from(compute_checksum(fields)) == checksum
}
