//! Group commit, rollback and savepoints.

use std::collections::BTreeMap;

use shardfeed_core::Topic;
use shardfeed_core::replica::{HeadChange, Origin, TopicChange};

use crate::recovery::ValueBackupState;
use crate::{Store, StoreError};

/// The part of the `metadata` row that is kept in memory and written once per commit.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Counters {
    pub(crate) position: u64,
    pub(crate) entry_count: u64,
    pub(crate) log_count: u64,
    pub(crate) timeline_position: u64,
    pub(crate) search_position: u64,
    pub(crate) relation_count: u64,
    /// The time of the newest evicted entry, or 0. Older history is fetched only on request.
    pub(crate) horizon_ms: u64,
}

pub(crate) struct PendingChange {
    pub(crate) topic: Topic,
    pub(crate) origin: Origin,
    pub(crate) change: HeadChange,
}

/// A point in the transaction. Pass it to [`Store::release_savepoint`] or
/// [`Store::rollback_savepoint`], innermost first and before the next commit.
#[derive(Debug)]
#[must_use]
pub struct Savepoint {
    /// Whether the transaction had earlier writes. If not, no SQL savepoint is needed.
    is_nested: bool,
    change_count: usize,
    written_row_count: u64,
}

impl Store {
    /// Makes every write since the last commit durable with one fsync, and returns the heads that
    /// advanced. It performs no I/O if nothing was written.
    ///
    /// It fails if any statement failed since the last commit. All of the writes are then rolled
    /// back, and the store is usable again.
    pub fn commit(&mut self) -> Result<Vec<TopicChange>, StoreError> {
        self.is_disk_full &= !self.has_uncommitted_writes();
        if let Err(error) = self.write_commit() {
            self.is_disk_full = matches!(error, StoreError::DiskFull);
            // A statement that fails here also fails the next commit.
            self.rollback().ok();
            return Err(error);
        }
        self.committed_position = self.counters.position;
        self.uncommitted_authors.clear();
        self.run_pending_checkpoint();
        if self.value_backup == ValueBackupState::IdentityStale {
            self.save_value_backup();
        }
        self.handled_change_count = 0;
        Ok(merge_changes(&std::mem::take(&mut self.changes)))
    }

    /// Returns the uncommitted changes since the last call, so that state derived from them can
    /// be written in the same transaction. [`Store::commit`] still returns all of them.
    pub fn take_unhandled_changes(&mut self) -> Vec<TopicChange> {
        let first_index = std::mem::replace(&mut self.handled_change_count, self.changes.len());
        merge_changes(&self.changes[first_index..])
    }

    fn write_commit(&mut self) -> Result<(), StoreError> {
        self.database.check_failure()?;
        if !self.has_uncommitted_writes() {
            return self.commit_peer_states();
        }
        self.flush_state()?;
        self.flush_peer_states()?;
        self.flush_start()?;
        self.commit_with_record()?;
        self.pending_start = None;
        self.ensure_disk_reserve();
        Ok(())
    }

    /// Whether the last commit with writes failed for lack of space. Optional writes, such as
    /// index updates, wait until a commit succeeds.
    pub fn is_disk_full(&self) -> bool {
        self.is_disk_full
    }

    /// Whether the next commit will fsync.
    pub fn has_uncommitted_writes(&self) -> bool {
        self.database.is_in_transaction()
    }

    /// Returns the number of rows written since the store was opened, rolled back ones included.
    pub fn count_written_rows(&self) -> u64 {
        self.database.connection.total_changes()
    }

    /// Like [`Store::count_written_rows`], without the batched state that [`Store::create_savepoint`] flushes.
    /// A read inside a savepoint therefore does not change the result.
    pub fn count_operation_rows(&self) -> u64 {
        (self.count_written_rows()).saturating_sub(self.savepoint_row_count)
    }

    /// Whether an arrival position was assigned since the last commit.
    pub fn has_uncommitted_arrivals(&self) -> bool {
        self.counters.position != self.committed_position
    }

    /// Whether a statement has failed, so that the next commit fails too. SQLite may already have
    /// rolled back the earlier writes, which [`Store::has_uncommitted_writes`] then omits.
    pub fn has_failed_statement(&self) -> bool {
        self.database.check_failure().is_err()
    }

    /// Whether a write or the failure of one is pending. Until a commit consumes a failure, it
    /// fails every call, also a read.
    pub fn needs_commit(&self) -> bool {
        self.has_uncommitted_writes() || self.has_failed_statement()
    }

    /// Discards every write since the last commit, as a crash does.
    pub fn rollback(&mut self) -> Result<(), StoreError> {
        self.changes.clear();
        self.new_forks.clear();
        self.handled_change_count = 0;
        self.peer_states = Default::default();
        self.database.rollback()?;
        self.reload_state()
    }

    /// Runs `operation` and undoes its writes if it fails.
    pub fn run_atomically<T, E: From<StoreError>>(
        &mut self,
        operation: impl FnOnce(&mut Self) -> Result<T, E>,
    ) -> Result<T, E> {
        let savepoint = self.create_savepoint()?;
        let result = operation(self);
        match result {
            Ok(_) => self.release_savepoint(savepoint)?,
            Err(_) => self.rollback_savepoint(savepoint).map(drop)?,
        }
        result
    }

    /// Marks the current point in the transaction. It does not start a transaction.
    pub fn create_savepoint(&mut self) -> Result<Savepoint, StoreError> {
        self.database.check_failure()?;
        let is_nested = self.has_uncommitted_writes();
        if is_nested {
            let previous_row_count = self.count_written_rows();
            self.flush_state()?;
            self.savepoint_row_count += self.count_written_rows() - previous_row_count;
            self.database.execute("SAVEPOINT operation", [])?;
        }
        Ok(Savepoint {
            is_nested,
            change_count: self.changes.len(),
            written_row_count: self.count_written_rows(),
        })
    }

    /// Keeps the writes made since `savepoint`.
    pub fn release_savepoint(&mut self, savepoint: Savepoint) -> Result<(), StoreError> {
        if savepoint.is_nested {
            self.database.execute("RELEASE operation", [])?;
        }
        Ok(())
    }

    /// Undoes the writes made since `savepoint` and returns whether there were any.
    pub fn rollback_savepoint(&mut self, savepoint: Savepoint) -> Result<bool, StoreError> {
        match self.database.check_failure() {
            // No earlier write is lost, so the next commit need not fail.
            Err(StoreError::DiskFull) if !savepoint.is_nested => {
                self.is_disk_full = true;
                return self.rollback().map(|()| true);
            }
            result => result?,
        }
        let has_writes = self.count_written_rows() != savepoint.written_row_count;
        if savepoint.is_nested {
            self.database.execute("ROLLBACK TO operation", [])?;
        } else {
            self.database.rollback()?;
        }
        if has_writes {
            self.changes.truncate(savepoint.change_count);
            self.handled_change_count = self.handled_change_count.min(savepoint.change_count);
            self.reload_state()?;
        }
        self.release_savepoint(savepoint)?;
        Ok(has_writes)
    }

    /// Writes the values whose updates are batched in memory.
    fn flush_state(&mut self) -> Result<(), StoreError> {
        self.flush_topics()?;
        self.flush_usage()?;
        self.flush_group_sizes()?;
        let counters = self.counters;
        self.database.execute(
            "UPDATE metadata SET position = ?, entry_count = ?, log_count = ?,
                 timeline_position = ?, search_position = ?, relation_count = ?, horizon_ms = ?",
            [
                counters.position,
                counters.entry_count,
                counters.log_count,
                counters.timeline_position,
                counters.search_position,
                counters.relation_count,
                counters.horizon_ms,
            ],
        )?;
        Ok(())
    }

    /// Drops everything in memory that was derived from the database.
    pub(crate) fn reload_state(&mut self) -> Result<(), StoreError> {
        self.topics = Default::default();
        self.topic_revisions.invalidate_all();
        self.last_insertion = None;
        self.topic_without_pending_tombstones = None;
        self.pending_usage.clear();
        self.budget.has_admissions.take();
        self.may_have_excerpts =
            self.database.query_value("SELECT 1 FROM excerpts", [])? == Some(true);
        self.mirrored_groups.discard_changes();
        let metadata = self.database.query_row(
            "SELECT incarnation, position, entry_count, log_count, timeline_position,
                 search_position, relation_count, horizon_ms FROM metadata",
            [],
            |row| {
                let counters = Counters {
                    position: row.get(1)?,
                    entry_count: row.get(2)?,
                    log_count: row.get(3)?,
                    timeline_position: row.get(4)?,
                    search_position: row.get(5)?,
                    relation_count: row.get(6)?,
                    horizon_ms: row.get(7)?,
                };
                Ok((row.get::<_, i64>(0)?.cast_unsigned(), counters))
            },
        )?;
        (self.incarnation, self.counters) =
            metadata.ok_or_else(|| StoreError::Damaged("the metadata row is missing".into()))?;
        if let Some(start) = &self.pending_start {
            self.incarnation = start.incarnation;
        }
        self.committed_position = self.counters.position;
        Ok(())
    }

    pub(crate) fn allocate_position(&mut self) -> u64 {
        self.counters.position += 1;
        self.counters.position
    }
}

/// Groups `changes` by topic and origin, with one element per log, in order of first occurrence.
fn merge_changes(changes: &[PendingChange]) -> Vec<TopicChange> {
    let mut merged: Vec<TopicChange> = Vec::new();
    let mut topic_indexes = BTreeMap::new();
    let mut head_indexes = BTreeMap::new();
    for &PendingChange {
        topic,
        origin,
        change,
    } in changes
    {
        let topic_index = *topic_indexes.entry((topic, origin)).or_insert_with(|| {
            merged.push(TopicChange {
                topic,
                origin,
                heads: Vec::new(),
            });
            merged.len() - 1
        });
        let heads = &mut merged[topic_index].heads;
        let head_index = *head_indexes
            .entry((topic_index, change.head.log_id))
            .or_insert_with(|| {
                heads.push(change);
                heads.len() - 1
            });
        heads[head_index].head = change.head;
    }
    merged
}
