//! Topic rows and their cache.

use std::collections::{BTreeMap, HashMap, hash_map::Entry};

use shardfeed_core::codec::{decode_value, encode_value};
use shardfeed_core::{GroupId, Topic};

use crate::database::INTEGER_MAX;
use crate::fingerprint::FingerprintCache;
use crate::{Store, StoreError};

#[derive(Default)]
pub(crate) struct TopicCache {
    /// Holds only topics that have a row, so a peer cannot grow it by naming unknown topics.
    states: HashMap<Topic, TopicState>,
    /// Topics whose rows are out of date, with the change of their entry count.
    unflushed: BTreeMap<Topic, i64>,
}

pub(crate) struct TopicState {
    pub(crate) key: i64,
    pub(crate) position: u64,
    pub(crate) fingerprints: FingerprintCache,
    /// The result of [`Store::read_latest_activity`], cached until a head changes.
    pub(crate) latest_activity_ms: Option<u64>,
}

impl Store {
    /// Returns the position of the topic's last change, or 0 if it is empty.
    pub fn read_topic_position(&mut self, topic: &Topic) -> Result<u64, StoreError> {
        Ok(self.load_topic(topic)?.map_or(0, |state| state.position))
    }

    /// Whether the store holds, or has held, any log of `topic`.
    pub fn has_topic(&self, topic: &Topic) -> Result<bool, StoreError> {
        Ok(self.find_topic_key(topic)?.is_some())
    }

    /// Lists the topics that changed after `position`, ordered by the position of their last change.
    pub fn read_changed_topics(&mut self, position: u64) -> Result<Vec<(Topic, u64)>, StoreError> {
        self.flush_topics()?;
        self.database.query_rows(
            "SELECT key, position, topic FROM topics WHERE position > ? ORDER BY position",
            [position.min(INTEGER_MAX)],
            |row| {
                // The caller reads their fingerprints next, which would look up each row again.
                let topic = decode_topic(row, 2)?;
                Ok((
                    topic,
                    self.topics
                        .states
                        .entry(topic)
                        .or_insert(decode_state(row)?)
                        .position,
                ))
            },
        )
    }

    /// Lists the groups that have a topic row, ordered by id.
    pub fn list_stored_groups(&self) -> Result<Vec<GroupId>, StoreError> {
        self.database.query_rows(
            "SELECT substr(topic, -32) FROM topics WHERE topic BETWEEN ? AND ? ORDER BY topic",
            [0, u8::MAX].map(|byte| encode_value(&Topic::Group(GroupId([byte; 32])))),
            |row| Ok(GroupId(row.get(0)?)),
        )
    }

    /// Returns the number of stored entries with application content in `topic`.
    pub fn count_topic_entries(&mut self, topic: &Topic) -> Result<u64, StoreError> {
        self.flush_topics()?;
        let sql = "SELECT entry_count FROM topics WHERE topic = ?";
        Ok(self
            .database
            .query_value(sql, [encode_value(topic)])?
            .unwrap_or(0))
    }

    /// Caches [`Store::read_latest_activity`], so that a peer cannot cause repeated scans of `topic`.
    pub(crate) fn read_cached_activity(&mut self, topic: &Topic) -> Result<u64, StoreError> {
        let state = self.load_topic(topic)?;
        if let Some(activity_ms) = state.map_or(Some(0), |state| state.latest_activity_ms) {
            return Ok(activity_ms);
        }
        let activity_ms = self.read_latest_activity(topic)?;
        if let Some(state) = self.load_topic(topic)? {
            state.latest_activity_ms = Some(activity_ms);
        }
        Ok(activity_ms)
    }

    pub(crate) fn load_topic(
        &mut self,
        topic: &Topic,
    ) -> Result<Option<&mut TopicState>, StoreError> {
        let vacant = match self.topics.states.entry(*topic) {
            Entry::Occupied(occupied) => return Ok(Some(occupied.into_mut())),
            Entry::Vacant(vacant) => vacant,
        };
        let state = self
            .database
            .query_row(SELECT_TOPIC, [encode_value(topic)], decode_state)?;
        Ok(state.map(|state| vacant.insert(state)))
    }

    pub(crate) fn find_topic_key(&self, topic: &Topic) -> Result<Option<i64>, StoreError> {
        match self.topics.states.get(topic) {
            Some(state) => Ok(Some(state.key)),
            None => self
                .database
                .query_value(SELECT_TOPIC, [encode_value(topic)]),
        }
    }

    /// Returns the exclusive bounds of the log keys of `topic`, or of all topics.
    pub(crate) fn find_key_range(&self, topic: Option<Topic>) -> Result<(i64, i64), StoreError> {
        let Some(topic) = topic else {
            return Ok((0, i64::MAX));
        };
        Ok(self
            .find_topic_key(&topic)?
            .map_or((0, 0), |key| (key << 32, (key + 1) << 32)))
    }

    pub(crate) fn intern_topic(&mut self, topic: &Topic) -> Result<i64, StoreError> {
        if let Some(state) = self.load_topic(topic)? {
            return Ok(state.key);
        }
        self.database.execute(
            "INSERT INTO topics (topic) VALUES (?)",
            [encode_value(topic)],
        )?;
        Ok(self.database.connection.last_insert_rowid())
    }

    /// Returns the topic's state for modification and adds `entry_count_change` to the counts.
    pub(crate) fn update_topic(
        &mut self,
        topic: &Topic,
        entry_count_change: i64,
    ) -> Result<&mut TopicState, StoreError> {
        *self.topics.unflushed.entry(*topic).or_default() += entry_count_change;
        self.counters.entry_count = self
            .counters
            .entry_count
            .saturating_add_signed(entry_count_change);
        self.load_topic(topic)?
            .ok_or_else(|| StoreError::Damaged("a log has no topic row".into()))
    }

    pub(crate) fn flush_topics(&mut self) -> Result<(), StoreError> {
        for (topic, entry_count_change) in std::mem::take(&mut self.topics.unflushed) {
            if let Some(state) = self.topics.states.get(&topic) {
                self.database.execute(
                    "UPDATE topics SET position = ?, entry_count = entry_count + ? WHERE key = ?",
                    (state.position, entry_count_change, state.key),
                )?;
            }
        }
        Ok(())
    }
}

const SELECT_TOPIC: &str = "SELECT key, position FROM topics WHERE topic = ?";

/// Decodes a row that starts like [`SELECT_TOPIC`].
fn decode_state(row: &rusqlite::Row<'_>) -> Result<TopicState, StoreError> {
    Ok(TopicState {
        key: row.get(0)?,
        position: row.get(1)?,
        fingerprints: Default::default(),
        latest_activity_ms: None,
    })
}

pub(crate) fn decode_topic(row: &rusqlite::Row<'_>, column: usize) -> Result<Topic, StoreError> {
    Ok(decode_value(&row.get::<_, Vec<u8>>(column)?)?)
}
