//! Logs that are held from a later sequence than 1.
//!
//! A run verifies without its predecessors, so the newest entries of a log can be stored first. The
//! held range is always gapless from [`LogRow::first_sequence`] to the head. Older rows may exist
//! below it, and are not shown until the entries in between arrive. Each contiguous range of rows
//! is one hash chain, and has an *anchor*: the record of the hash that precedes it.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use shardfeed_core::batch::HistoryStart;
use shardfeed_core::codec::write_varint;
use shardfeed_core::crypto::compute_hash;
use shardfeed_core::log::{Run, VerifiedRun};
use shardfeed_core::replica::{
    MAX_HISTORY_REQUEST_BYTES, Origin, build_fingerprint, get_fingerprint_weight,
};
use shardfeed_core::tree::{ForkProof, Record};
use shardfeed_core::{GroupId, Hash, Subscription, Topic};

use super::Insertion;
use super::runs::RunRow;
use crate::database::INTEGER_MAX;
use crate::{EntryFilter, LogKey, LogRow, RecordOwner, ScopeFilter, Store, StoreError};

/// The bytes of a log id by which a history request names a log.
pub(super) const REQUEST_PREFIX_BYTES: usize = 4;
/// How long other members get to supply the entries that one source of a group has evicted.
const GAP_DELAY_MS: u64 = 60_000;
const ANCHOR_PREFIX: &[u8] = b"anchor";
/// The number of logs whose older entries one step of scrolling back requests.
const SCROLLED_LOG_COUNT_MAX: usize = 32;

/// The order in which a store asks for long logs that it lacks.
#[derive(Debug, Clone, Copy, Default)]
pub struct FetchOrder {
    /// Whether their newest entries come first.
    pub is_newest_first: bool,
    /// A group that is always fetched in sequence order.
    pub ordered_group_id: Option<GroupId>,
}

/// What the sender of a run says about the entries before it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Predecessors {
    /// The receiver holds them.
    Held,
    /// They may follow.
    Pending,
    /// The sender does not hold them and is not fetching them.
    Unavailable,
}

fn build_anchor_name(first_sequence: u64) -> Vec<u8> {
    [ANCHOR_PREFIX, &first_sequence.to_be_bytes()].concat()
}

impl Store {
    /// Sets the fetch order until the store is reopened. The default is the sequence order.
    pub fn set_fetch_order(&mut self, fetch_order: FetchOrder) {
        self.fetch_order = fetch_order;
    }

    /// Returns the uncommitted entries that were inserted before the held range of their log since
    /// the last call. No change of a head covers them.
    pub fn take_older_ranges(&mut self) -> Vec<(LogKey, RangeInclusive<u64>)> {
        std::mem::take(&mut self.older_ranges)
    }

    fn is_ordered_topic(&self, topic: &Topic) -> bool {
        self.fetch_order.ordered_group_id.map(Topic::Group) == Some(*topic)
    }

    /// Returns the hash of the entry before the range of `log` that starts at `first_sequence`.
    pub(super) fn read_anchor(
        &self,
        log: &LogRow,
        first_sequence: u64,
    ) -> Result<Option<Hash>, StoreError> {
        let record = self.get_record(
            RecordOwner::Log(log.key),
            &build_anchor_name(first_sequence),
        )?;
        Ok(record.map(|bytes| Hash::from_bytes(&bytes)).transpose()?)
    }

    pub(crate) fn write_anchor(
        &mut self,
        log: &LogRow,
        first_sequence: u64,
        previous_hash: Hash,
    ) -> Result<(), StoreError> {
        self.put_record(
            RecordOwner::Log(log.key),
            &build_anchor_name(first_sequence),
            &previous_hash.0,
        )
    }

    /// Deletes the anchors of the ranges that start from `first` to `last`.
    pub(crate) fn delete_anchors(
        &mut self,
        log: &LogRow,
        first: u64,
        last: u64,
    ) -> Result<(), StoreError> {
        let sql = "DELETE FROM records WHERE owner = ? AND name BETWEEN ? AND ?";
        let parameters = (log.key.0, build_anchor_name(first), build_anchor_name(last));
        self.database.execute(sql, parameters).map(drop)
    }

    /// Returns the first sequence of the range that holds the stored entry at `sequence`.
    fn find_range_start(&self, log: &LogRow, sequence: u64) -> Result<u64, StoreError> {
        let sql =
            "SELECT substr(max(name), -8) FROM records WHERE owner = ? AND name BETWEEN ? AND ?";
        let parameters = (log.key.0, build_anchor_name(0), build_anchor_name(sequence));
        Ok(self
            .database
            .query_value(sql, parameters)?
            .map_or(1, u64::from_be_bytes))
    }

    /// Moves the start of the held range. The entries before it are at most as new as `gap_ms`.
    pub(crate) fn set_range_start(
        &mut self,
        log: &mut LogRow,
        first_sequence: u64,
        gap_ms: u64,
        wants_history: bool,
        origin: Origin,
    ) -> Result<(), StoreError> {
        let is_partial = first_sequence > 1;
        self.new_topics.invalidate_log(log);
        self.database.execute(
            "UPDATE logs SET first_sequence = ?1, first_sequence_check = ~?1, gap_ms = ?2 WHERE key = ?3",
            (is_partial.then_some(first_sequence), is_partial.then_some(gap_ms.min(INTEGER_MAX)), log.key.0),
        )?;
        let has_grown = first_sequence < std::mem::replace(&mut log.first_sequence, first_sequence);
        if has_grown || wants_history || log.wants_history {
            self.set_wants_history(log, wants_history && is_partial, origin)?;
        }
        Ok(())
    }

    /// Also reports a change of `log`, because the fingerprint covers the history that is wanted.
    fn set_wants_history(
        &mut self,
        log: &mut LogRow,
        wants_history: bool,
        origin: Origin,
    ) -> Result<(), StoreError> {
        self.new_topics.invalidate_log(log);
        log.wants_history = wants_history;
        let sql = "UPDATE logs SET wants_history = ? WHERE key = ?";
        self.database.execute(sql, (wants_history, log.key.0))?;
        let position = self.allocate_position();
        self.record_head_change(
            &LogRow {
                position,
                ..log.clone()
            },
            Some(log.head.sequence),
            origin,
        )?;
        self.update_topic(&log.topic, 0)?.wants_history = None;
        Ok(())
    }

    /// Whether entries of `log` up to the time `gap_ms` are fetched without a request by the user.
    fn is_within_horizon(&self, log: &LogRow, gap_ms: u64) -> bool {
        self.counters.horizon_ms == 0
            || gap_ms > self.counters.horizon_ms
            || !self.is_evictable(log)
    }

    /// Whether a gap after the head of `log` may be accepted. In a group another member usually has
    /// the missing entries, so the first offer of a gap only starts a delay.
    fn is_gap_overdue(&mut self, log: &LogRow) -> bool {
        if log.get_group_id().is_none() {
            return true;
        }
        let offer = (log.head.sequence, self.wall_clock.now_ms);
        let first_offer = self.gap_offers.entry(log.key).or_insert(offer);
        if first_offer.0 != offer.0 {
            *first_offer = offer;
        }
        offer.1.abs_diff(first_offer.1) >= GAP_DELAY_MS
    }

    /// Starts a new held range at `run`, which lies beyond the head of `log`, if `predecessors`
    /// allows it. Only a sender that lacks the entries in between can hide those that are shown.
    pub(super) fn start_range(
        &mut self,
        log: &mut LogRow,
        run: &Run,
        rows: &[RunRow<'_>],
        predecessors: Predecessors,
        origin: Origin,
    ) -> Result<(), StoreError> {
        let is_allowed = match predecessors {
            Predecessors::Held => false,
            Predecessors::Pending => log.head.sequence == 0 && !self.is_ordered_topic(&log.topic),
            Predecessors::Unavailable => log.head.sequence == 0 || self.is_gap_overdue(log),
        };
        if !is_allowed || !log.has_application_entries() {
            return Ok(());
        }
        if log.first_sequence > log.head.sequence {
            self.delete_anchors(log, log.first_sequence, log.first_sequence)?;
        }
        let gap_ms = self.find_entry_time(rows);
        self.write_anchor(log, run.first_sequence, run.previous_hash)?;
        self.set_head(log, run.first_sequence - 1, run.previous_hash, origin)?;
        self.set_range_start(
            log,
            run.first_sequence,
            gap_ms,
            self.is_within_horizon(log, gap_ms),
            origin,
        )
    }

    /// Stores the `rows` of a `run` that starts before the held range of `log`. They extend that
    /// range if they reach it.
    pub(super) fn insert_older_rows(
        &mut self,
        log: &mut LogRow,
        run: &VerifiedRun,
        rows: &[RunRow<'_>],
        origin: Origin,
    ) -> Result<Insertion, StoreError> {
        let rows = &rows[..rows.partition_point(|row| row.sequence < log.first_sequence)];
        let (first, last) = (run.first_sequence, &rows[rows.len() - 1]);
        let mut stored_sequences = BTreeSet::new();
        for stored in self.read_entries(log.key, first..=run.head().sequence)? {
            if stored.hash != run.hashes()[(stored.sequence - first) as usize] {
                return match self.build_fork_proof(log, run, stored.sequence)? {
                    Some(proof) => self.record_fork(log, &proof, origin),
                    None => Ok(Insertion::Refused),
                };
            }
            stored_sequences.insert(stored.sequence);
        }
        let neighbours = [(first - 1, run.previous_hash), (last.sequence, last.hash)];
        for (sequence, expected) in neighbours {
            if self
                .find_entry_hash(log, sequence)?
                .is_some_and(|hash| hash != expected)
            {
                return Ok(Insertion::Unlinked);
            }
        }
        // A run that also extends the head is stored whole.
        let is_wanted = log.wants_history
            || run.head().sequence > log.head.sequence
            || self.is_within_horizon(log, self.find_entry_time([last]));
        let is_stored = |row: &RunRow<'_>| stored_sequences.contains(&row.sequence);
        if rows.iter().all(is_stored) || !is_wanted {
            return Ok(Insertion::Duplicate);
        }
        if first > 1 && self.get_entry(log.key, first - 1)?.is_none() {
            self.write_anchor(log, first, run.previous_hash)?;
        }
        self.delete_anchors(log, first + 1, last.sequence + 1)?;
        for missing in rows.split(is_stored).filter(|missing| !missing.is_empty()) {
            self.insert_older_entries(log, missing)?;
        }
        self.older_ranges.push((log.key, first..=last.sequence));
        self.process_tombstones(log, run, rows)?;
        self.reapply_deletion_proofs(log, first..=last.sequence)?;
        let first_sequence = self.find_range_start(log, log.first_sequence)?;
        if first_sequence < log.first_sequence {
            let gap_ms = self.read_entry_time(log, first_sequence)?;
            self.set_range_start(
                log,
                first_sequence,
                gap_ms,
                self.is_within_horizon(log, gap_ms),
                origin,
            )?;
        }
        Ok(Insertion::Stored)
    }

    /// Prepares `log` for the cut at a fork that `proof` shows before its held range. The entries
    /// after the fork do not attach to any branch, so they are fetched again as branches.
    pub(super) fn move_range_to_fork(
        &mut self,
        log: &mut LogRow,
        proof: &ForkProof,
        origin: Origin,
    ) -> Result<(), StoreError> {
        let ForkProof::Leaf(_, sequence, witnesses) = proof else {
            return Ok(());
        };
        let last_entry = self.get_entry(log.key, sequence - 1)?;
        self.delete_branches(log)?;
        self.delete_entries(log, *sequence..=u64::MAX)?;
        self.delete_anchors(log, *sequence, u64::MAX)?;
        let hash = match last_entry {
            Some(entry) => entry.hash,
            None if *sequence == 1 => Hash(log.head.log_id.0),
            None => {
                self.write_anchor(log, *sequence, witnesses[0].previous_hash)?;
                witnesses[0].previous_hash
            }
        };
        self.set_head(log, sequence - 1, hash, origin)?;
        let first_sequence = self.find_range_start(log, *sequence)?;
        self.set_range_start(log, first_sequence, log.activity_ms, true, origin)
    }

    /// Stops asking for the entries of a log that a sender has no more of. During a retry that
    /// waits for [`Store::end_history_retry`], so that other peers are asked too.
    pub(super) fn handle_history_start(
        &mut self,
        topic: &Topic,
        start: &HistoryStart,
        origin: Origin,
    ) -> Result<(), StoreError> {
        let Some(mut log) = (self.get_log(topic, &start.log_id)?)
            .filter(|log| log.wants_history && log.first_sequence <= start.first_sequence)
        else {
            return Ok(());
        };
        self.has_unavailable_history = true;
        match &mut self.history_retry {
            Some(first_sequences) => _ = first_sequences.insert(log.key, log.first_sequence),
            None => self.set_wants_history(&mut log, false, origin)?,
        }
        Ok(())
    }

    /// Stops asking for the entries that a sender lacked since the last request and that no other
    /// has supplied.
    pub fn end_history_retry(&mut self) -> Result<(), StoreError> {
        for (key, first_sequence) in self.history_retry.take().unwrap_or_default() {
            if let Some(mut log) = (self.get_log_by_key(key)?)
                .filter(|log| log.wants_history && log.first_sequence == first_sequence)
            {
                // A call of `retry_history` since the request has skipped this log and cleared the flag.
                self.has_unavailable_history = true;
                self.set_wants_history(&mut log, false, Origin::Bundle)?;
            }
        }
        Ok(())
    }

    /// Whether history was requested again, and [`Store::end_history_retry`] has not followed.
    pub fn is_retrying_history(&self) -> bool {
        self.history_retry.is_some()
    }

    /// Whether [`Store::retry_history`] may find a log. It is true after opening.
    pub fn has_unavailable_history(&self) -> bool {
        self.has_unavailable_history
    }

    /// Asks again for the history within the budget that the last source lacked. Returns whether
    /// there is any.
    pub fn retry_history(&mut self) -> Result<bool, StoreError> {
        self.has_unavailable_history = false;
        let condition =
            "first_sequence IS NOT NULL AND NOT wants_history AND (?1 = 0 OR gap_ms > ?1)";
        let mut logs = self.select_logs(condition, [self.counters.horizon_ms])?;
        for log in &mut logs {
            self.history_retry.get_or_insert_default();
            self.set_wants_history(log, true, Origin::Bundle)?;
        }
        Ok(!logs.is_empty())
    }

    /// Asks for older entries of the logs that match `filter` and may lack entries from
    /// `since_ms` on, and keeps them from eviction for a while. Returns whether there are such logs.
    pub fn request_history(
        &mut self,
        filter: &EntryFilter,
        since_ms: u64,
    ) -> Result<bool, StoreError> {
        let topic = (filter.group_id.map(Topic::Group)).or(filter
            .author
            .filter(|_| filter.purpose.is_some())
            .map(Topic::User));
        let (first_key, end_key) = self.find_key_range(topic)?;
        let mut logs = self.select_logs(
            "first_sequence IS NOT NULL AND logs.key > ?1 AND logs.key < ?2 AND gap_ms >= ?3
                 AND (?4 IS NULL OR purpose = ?4) AND (?5 IS NULL OR user_id = ?5) AND (?6 IS NULL OR log_id = ?6)
             ORDER BY gap_ms DESC LIMIT +?7",
            (
                first_key,
                end_key,
                since_ms.min(INTEGER_MAX),
                &filter.purpose,
                filter.author.map(|author| author.0),
                filter.log_id.map(|log_id| log_id.0),
                SCROLLED_LOG_COUNT_MAX,
            ),
        )?;
        logs.retain(|log| filter.matches_log(log));
        for log in &mut logs {
            if self.pin_log(log) && !log.wants_history && !self.is_disk_full() {
                self.history_retry.get_or_insert_default();
                self.set_wants_history(log, true, Origin::Bundle)?;
            }
        }
        Ok(!logs.is_empty())
    }

    /// Lists the logs of `subscription` whose older entries are wanted, newest gap first.
    fn list_incomplete_logs(
        &mut self,
        subscription: &Subscription,
    ) -> Result<Vec<LogRow>, StoreError> {
        let state = self.load_topic(&subscription.topic)?;
        let Some(topic_key) = state
            .filter(|state| state.wants_history != Some(false))
            .map(|state| state.key)
        else {
            return Ok(Vec::new());
        };
        let mut logs = self.select_logs(
            "wants_history AND logs.key > ?1 << 32 AND logs.key < (?1 + 1) << 32 ORDER BY gap_ms DESC",
            [topic_key],
        )?;
        if let Some(state) = self.load_topic(&subscription.topic)? {
            state.wants_history = Some(!logs.is_empty());
        }
        let filter = ScopeFilter::new(subscription);
        logs.retain(|log| filter.covers_scope(&log.scope));
        Ok(logs)
    }

    /// Changes the `fingerprint` of the subscription's heads so that it differs, and has less
    /// weight, while entries before them are wanted. Peers then offer the topic as to any node that is behind.
    pub(crate) fn subtract_missing_history(
        &mut self,
        subscription: &Subscription,
        fingerprint: Hash,
    ) -> Result<Hash, StoreError> {
        let Some(state) = self
            .load_topic(&subscription.topic)?
            .filter(|state| state.wants_history != Some(false))
        else {
            return Ok(fingerprint);
        };
        let topic_key = state.key;
        let first_sequences = self.select_heads(
            subscription,
            "wants_history AND key > ?1 << 32 AND key < (?1 + 1) << 32",
            [topic_key],
            |row| Ok(row.get::<_, u64>(8)?),
        )?;
        if first_sequences.is_empty() {
            return self.list_incomplete_logs(subscription).map(|_| fingerprint);
        }
        let missing_count = first_sequences
            .iter()
            .fold(0, |count: u64, first| count.wrapping_add(first - 1));
        let encoded: Vec<_> = first_sequences
            .iter()
            .copied()
            .map(u64::to_le_bytes)
            .collect();
        Ok(build_fingerprint(
            compute_hash(
                "shardfeed v2 incomplete fingerprint",
                &[&fingerprint.0, encoded.as_flattened()],
            ),
            get_fingerprint_weight(&fingerprint).wrapping_sub(missing_count as u32),
        ))
    }

    /// Encodes a byte that is 1 for the newest entries first, and then for each incomplete log a
    /// prefix of its id and its first sequence.
    pub(super) fn encode_history_request(
        &mut self,
        subscription: &Subscription,
    ) -> Result<Vec<u8>, StoreError> {
        let is_newest_first =
            self.fetch_order.is_newest_first && !self.is_ordered_topic(&subscription.topic);
        let mut request = vec![is_newest_first.into()];
        for log in self.list_incomplete_logs(subscription)? {
            let length = request.len();
            request.extend(&log.head.log_id.0[..REQUEST_PREFIX_BYTES]);
            write_varint(&mut request, log.first_sequence);
            if request.len() > MAX_HISTORY_REQUEST_BYTES {
                request.truncate(length);
                break;
            }
        }
        if request == [0] {
            request.clear();
        }
        Ok(request)
    }
}
