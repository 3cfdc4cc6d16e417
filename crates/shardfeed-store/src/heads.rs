//! The heads of a subscription, and their arrival order.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use rusqlite::{Params, Row};
use shardfeed_core::replica::{Cursor, Head, HeadChange};
use shardfeed_core::tree::ShardIndex;
use shardfeed_core::{Selection, Subscription, Topic};

use crate::database::INTEGER_MAX;
use crate::log_row::decode_head;
use crate::logs::compute_prefix_range;
use crate::{LogKind, Scope, Store, StoreError};

/// Selects the rows of the topic whose key is the first parameter.
const TOPIC_CONDITION: &str = "key > ?1 << 32 AND key < (?1 + 1) << 32";

/// A head as an input of a fingerprint.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct FingerprintHead {
    pub(crate) head: Head,
    is_marker: bool,
}

impl FingerprintHead {
    /// Takes a row of [`Store::select_heads`].
    fn decode(row: &Row<'_>) -> Result<Self, StoreError> {
        Ok(Self {
            head: decode_head(row)?,
            is_marker: row.get::<_, u8>(8)? == LogKind::Marker as u8,
        })
    }

    /// Returns the sequence that counts toward the weight. That of a marker is a rank, whose low 32
    /// bits can fall as it rises, so a marker weighs as much as an empty log.
    pub(crate) fn get_weighted_sequence(&self) -> u64 {
        if self.is_marker {
            0
        } else {
            self.head.sequence
        }
    }
}

/// Decides which scopes a subscription covers.
#[derive(Debug)]
pub(crate) struct ScopeFilter<'a> {
    selection: &'a Selection,
    shard_codes: BTreeSet<i64>,
}

impl<'a> ScopeFilter<'a> {
    /// Prepares the filter for `subscription`.
    pub(crate) fn new(subscription: &'a Subscription) -> Self {
        let shard_codes = match (&subscription.topic, &subscription.selection) {
            (Topic::User(user_id), Selection::Purposes(purposes)) => purposes
                .iter()
                .map(|purpose| {
                    Scope::Shard(ShardIndex::for_purpose(user_id, purpose).into()).to_code()
                })
                .collect(),
            _ => BTreeSet::new(),
        };
        Self {
            selection: &subscription.selection,
            shard_codes,
        }
    }

    /// Whether a row with `scope` is one of the subscription's heads.
    pub(crate) fn covers_scope(&self, scope: &Scope) -> bool {
        self.covers_columns(scope.to_code(), scope.as_purpose())
    }

    /// Takes a row of [`Store::select_heads`].
    fn covers_row(&self, row: &Row<'_>) -> Result<bool, StoreError> {
        let purpose = match self.selection {
            Selection::Purposes(_) => row.get_ref(5)?.as_str().ok(),
            _ => None,
        };
        Ok(self.covers_columns(row.get(4)?, purpose))
    }

    fn covers_columns(&self, code: i64, purpose: Option<&str>) -> bool {
        match (code, self.selection) {
            (Scope::UNLISTED | Scope::WITHHELD, _) => false,
            (Scope::ALWAYS, _) | (_, Selection::Complete) => true,
            (Scope::COMPLETE, _) | (_, Selection::Membership) => false,
            (_, Selection::AllPurposes) => true,
            (_, Selection::Purposes(purposes)) => match purpose {
                Some(purpose) => purposes.contains(purpose),
                None => self.shard_codes.contains(&code),
            },
        }
    }
}

impl Store {
    /// Returns the current end of the arrival order.
    pub fn read_cursor(&self) -> Cursor {
        Cursor {
            incarnation: self.incarnation,
            position: self.counters.position,
        }
    }

    /// Lists the subscription's heads, ordered by log id.
    pub(crate) fn read_heads(&self, subscription: &Subscription) -> Result<Vec<Head>, StoreError> {
        let mut heads = self.select_heads(
            subscription,
            TOPIC_CONDITION,
            [self.find_topic_key(&subscription.topic)?],
            decode_head,
        )?;
        heads.sort_unstable();
        Ok(heads)
    }

    /// Like [`Store::read_heads`], with whether `part` of the subscription covers each head.
    pub(crate) fn read_heads_with_coverage(
        &self,
        subscription: &Subscription,
        part: &Subscription,
    ) -> Result<Vec<(FingerprintHead, bool)>, StoreError> {
        let filter = ScopeFilter::new(part);
        let mut heads = self.select_heads(
            subscription,
            TOPIC_CONDITION,
            [self.find_topic_key(&subscription.topic)?],
            |row| Ok((FingerprintHead::decode(row)?, filter.covers_row(row)?)),
        )?;
        heads.sort_unstable();
        Ok(heads)
    }

    /// Lists the subscription's heads whose log id starts with the byte `bucket`, ordered by log id.
    pub(crate) fn read_bucket_heads(
        &self,
        subscription: &Subscription,
        bucket: u8,
    ) -> Result<Vec<FingerprintHead>, StoreError> {
        let (first, last) = compute_prefix_range(&[bucket]);
        let mut heads = self.select_heads(
            subscription,
            "key >> 32 = ? AND substr(log_id, 1, 6) BETWEEN ? AND ?",
            (self.find_topic_key(&subscription.topic)?, first, last),
            FingerprintHead::decode,
        )?;
        heads.sort_unstable();
        Ok(heads)
    }

    /// Lists the heads that changed after `position`, each with its sequence at `position`, in
    /// the order in which their logs were inserted.
    pub fn read_changed_heads(
        &mut self,
        subscription: &Subscription,
        position: u64,
    ) -> Result<Vec<HeadChange>, StoreError> {
        if self.read_topic_position(&subscription.topic)? <= position {
            return Ok(Vec::new());
        }
        self.select_heads(
            subscription,
            "key > ?1 << 32 AND key < (?1 + 1) << 32 AND position > ?2",
            (self.find_topic_key(&subscription.topic)?, position),
            |row| {
                let head = decode_head(row)?;
                let is_new = row.get::<_, u64>(7)? > position;
                let previous_sequence = if is_new {
                    None
                } else {
                    self.find_sequence_at(row.get(6)?, &head, position)?
                };
                Ok(HeadChange {
                    head,
                    previous_sequence,
                })
            },
        )
    }

    /// Derives an earlier head from the arrival positions of the entries, at a cost proportional
    /// to the number of newer entries. A row without entries counts as unknown.
    fn find_sequence_at(
        &self,
        log_key: i64,
        head: &Head,
        position: u64,
    ) -> Result<Option<u64>, StoreError> {
        self.database.query_value(
            "SELECT coalesce(
                 (SELECT sequence FROM entries
                  WHERE log = ?1 AND sequence >= 0 AND sequence < ?2 AND +position <= ?3
                  ORDER BY sequence DESC LIMIT 1),
                 (SELECT 0 FROM entries WHERE log = ?1 AND sequence = 1))",
            (log_key, head.sequence.min(INTEGER_MAX), position),
        )
    }

    fn select_heads<T>(
        &self,
        subscription: &Subscription,
        condition: &str,
        parameters: impl Params,
        decode: impl Fn(&Row<'_>) -> Result<T, StoreError>,
    ) -> Result<Vec<T>, StoreError> {
        let filter = ScopeFilter::new(subscription);
        let sql = format!(
            "SELECT log_id, sequence, hash, checksum, scope, purpose, key, created_position, kind
             FROM logs WHERE {condition}"
        );
        let mut heads = Vec::new();
        self.database.visit_rows(&sql, parameters, |row| {
            if filter.covers_row(row)? {
                heads.push(decode(row)?);
            }
            Ok(ControlFlow::Continue(()))
        })?;
        Ok(heads)
    }
}
