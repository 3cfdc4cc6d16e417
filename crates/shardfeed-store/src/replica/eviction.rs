//! Evicting a user's public logs or inbox as a whole. The node decides which, and when.

use std::ops::ControlFlow;

use serde::{Deserialize, Serialize};
use shardfeed_core::replica::Origin;
use shardfeed_core::{Topic, UserId};

use super::build_empty_head;
use super::deletion_proofs::DELETION_PREFIXES;
use crate::authors::ROW_OVERHEAD_BYTES;
use crate::{LogKind, LogRow, Store, StoreError};

crate::define_tables! {
    const EVICTED_TOPICS: Table<Topic, EvictedTopic> = ("volatile/evicted", Derived, User);
}

/// A public topic that was deleted to free space, and is refused until it is restored.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct EvictedTopic {
    /// A user's public logs or inbox.
    pub topic: Topic,
    /// Its size at the eviction, or as its author last stated it. Its holders may have more.
    pub byte_count: u64,
}

impl Store {
    /// Returns the [`stored_bytes`](crate::AuthorUsage::stored_bytes) that evicting the public logs
    /// of `user_id` would free, and those that evicting the inbox would.
    pub fn measure_public_topics(&self, user_id: UserId) -> Result<[(Topic, u64); 2], StoreError> {
        let author_key = self.find_author_key(&user_id)?;
        let measure_logs = |condition: &str| {
            let sql = format!(
                "SELECT sum(?2 + coalesce((SELECT length(value) FROM certificates WHERE log = logs.key), 0)
                     + coalesce((SELECT sum(?2 + length(payload)) FROM entries WHERE log = logs.key), 0))
                 FROM logs WHERE author = ?1 AND {condition}"
            );
            (self.database)
                .query_value::<u64>(&sql, (author_key, ROW_OVERHEAD_BYTES))
                .map(Option::unwrap_or_default)
        };
        let [shard, public, envelope] =
            [LogKind::Shard, LogKind::Public, LogKind::Envelope].map(|kind| kind as u8);
        let topic = Topic::User(user_id);
        // The public logs are usually the larger part, so the rest is measured instead.
        let log_bytes = match self.list_logs_of_kind(&topic, LogKind::Shard)?.is_empty() {
            true => 0,
            false => (self.get_author_usage(&user_id)?.stored_bytes)
                .saturating_sub(measure_logs(&format!("kind NOT IN ({shard}, {public})"))?)
                .saturating_sub(self.measure_retained_records(user_id)?),
        };
        let inbox_bytes = measure_logs(&format!("kind = {envelope}"))?;
        Ok([(topic, log_bytes), (Topic::Inbox(user_id), inbox_bytes)])
    }

    /// Returns the size of the charged records of `user_id` that an eviction keeps.
    fn measure_retained_records(&self, user_id: UserId) -> Result<u64, StoreError> {
        let byte_count = self.database.query_value(
            "SELECT sum(length(name) + length(value)) FROM records
             WHERE owner = ? OR owner = ? << 32 AND NOT instr(?, substr(name, 1, 1))",
            (
                self.find_author_key(&user_id)?,
                self.find_topic_key(&Topic::User(user_id))?,
                DELETION_PREFIXES,
            ),
        )?;
        Ok(byte_count.unwrap_or(0))
    }

    /// Deletes the topic's shards, leaf logs, deletion proofs and envelopes, and refuses new ones. The
    /// root, revocations and fork proofs stay. [`Store::free_deleted_data`] frees the space.
    pub fn evict_topic(&mut self, evicted: EvictedTopic) -> Result<(), StoreError> {
        debug_assert!(evicted.topic.is_public());
        let logs = self.list_topic_logs(&evicted.topic)?;
        // The proof of a fork is verified with its log's certificate, and the row carries the flag.
        let has_fork =
            (logs.iter()).any(|log| log.kind != LogKind::Root && log.fork_sequence.is_some());
        for mut log in logs {
            self.counters.horizon_ms = self.counters.horizon_ms.max(log.activity_ms);
            match log.kind {
                LogKind::Public if has_fork => self.clear_log(&mut log)?,
                LogKind::Public => self.delete_log_in_slices(&log)?,
                LogKind::Shard if !has_fork => self.delete_log_in_slices(&log)?,
                LogKind::Envelope => self.delete_log(&log)?,
                _ => {}
            }
        }
        self.delete_deletion_records(evicted.topic)?;
        if self.counters.horizon_ms == 0 {
            self.counters.horizon_ms = self.wall_clock.now_ms.max(1);
        }
        self.needs_maintenance = true;
        self.put_row(EVICTED_TOPICS, &evicted.topic, &evicted)
    }

    /// Accepts the data of the evicted `topics` again.
    pub fn restore_topics(&mut self, topics: &[Topic]) -> Result<(), StoreError> {
        for topic in topics {
            self.delete_row(EVICTED_TOPICS, topic)?;
        }
        if self.counters.horizon_ms > 0 && self.list_evicted_topics()?.is_empty() {
            self.database.begin_transaction()?;
            self.counters.horizon_ms = 0;
        }
        Ok(())
    }

    /// Lists the topics that are evicted now.
    pub fn list_evicted_topics(&self) -> Result<Vec<EvictedTopic>, StoreError> {
        let values = self.list_rows(EVICTED_TOPICS)?;
        Ok(values.into_iter().map(|(_, evicted)| evicted).collect())
    }

    /// Lists the first `count` users after `last_user_id` whose public logs are evicted, with their sizes.
    pub fn list_evicted_users(
        &self,
        last_user_id: Option<UserId>,
        count: usize,
    ) -> Result<Vec<(UserId, u64)>, StoreError> {
        let (first_key, mut users) = (Topic::User(last_user_id.unwrap_or_default()), Vec::new());
        self.visit_rows_from(
            EVICTED_TOPICS,
            &first_key,
            |_, EvictedTopic { topic, byte_count }| {
                Ok(match topic {
                    Topic::User(user_id) if users.len() < count => {
                        users.extend(
                            (Some(user_id) != last_user_id).then_some((user_id, byte_count)),
                        );
                        ControlFlow::Continue(())
                    }
                    _ => ControlFlow::Break(()),
                })
            },
        )?;
        Ok(users)
    }

    /// Replaces the recorded size of the topic, if it is evicted.
    pub fn update_evicted_topic(&mut self, evicted: EvictedTopic) -> Result<(), StoreError> {
        if self.is_evicted(&evicted.topic)? {
            self.put_row(EVICTED_TOPICS, &evicted.topic, &evicted)?;
        }
        Ok(())
    }

    /// Returns the time of the newest evicted entry, or `None` if no topic is evicted.
    pub fn get_eviction_horizon(&self) -> Option<u64> {
        Some(self.counters.horizon_ms).filter(|horizon_ms| *horizon_ms > 0)
    }

    /// Whether `topic` is evicted now.
    pub fn is_evicted(&self, topic: &Topic) -> Result<bool, StoreError> {
        Ok(self.counters.horizon_ms > 0 && self.has_row(EVICTED_TOPICS, topic)?)
    }

    fn clear_log(&mut self, log: &mut LogRow) -> Result<(), StoreError> {
        self.delete_branches(log)?;
        self.delete_excerpts(log)?;
        self.delete_entries(log, 0..=u64::MAX)?;
        // The order time of each entry that is fetched again is at least this value.
        log.activity_ms = 0;
        let sql = "UPDATE logs SET activity_ms = 0 WHERE key = ?";
        self.database.execute(sql, [log.key.0])?;
        let hash = build_empty_head(log.head.log_id).hash;
        self.set_head(log, 0, hash, Origin::Bundle)
    }
}
