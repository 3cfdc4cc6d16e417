//! The user's intact entries that follow a damaged one. A host deletes the damaged database, so its
//! rebuilt store keeps them until a peer has supplied their predecessors.

use std::ops::ControlFlow;

use serde::{Deserialize, Serialize};
use shardfeed_core::batch::BatchWriter;
use shardfeed_core::replica::{Origin, Replica};
use shardfeed_core::{Hash, LogId, Subscription, Topic};

use crate::replica::build_run;
use crate::{EntryRow, LogRow, Store, StoreError};

crate::define_tables! {
    const DETACHED_LOGS: Table<LogId, DetachedRange> = ("volatile/detached logs", Salvaged, User);
    /// Keyed by log and sequence.
    const DETACHED_ENTRIES: Table<(LogId, u64), DetachedEntry> =
        ("volatile/detached entries", Salvaged, User);
}

/// The sequences of a log that may have a value in [`DETACHED_ENTRIES`].
#[derive(Serialize, Deserialize)]
struct DetachedRange {
    topic: Topic,
    log_id: LogId,
    first_sequence: u64,
    last_sequence: u64,
}

/// The `hash`, `signature`, `payload` and `is_erased` of an [`EntryRow`].
type DetachedEntry = (Hash, Option<Vec<u8>>, Vec<u8>, bool);

impl Store {
    /// Saves the entries of `log` in the damaged `source` that are above the head in this store.
    pub(super) fn save_detached_entries(
        &mut self,
        source: &Store,
        log: &LogRow,
    ) -> Result<(), StoreError> {
        let (topic, log_id) = (log.topic, log.head.log_id);
        let Some(salvaged) = self.get_log(&topic, &log_id)?.filter(|_| self.is_hosted) else {
            return Ok(());
        };
        let mut last_sequence = salvaged.head.sequence;
        // Each visit ends at the next damaged entry.
        loop {
            let (previous_sequence, mut result) = (last_sequence, Ok(()));
            source.visit_entries(log.key, previous_sequence + 1..=u64::MAX, |entry| {
                last_sequence = entry.sequence;
                let fields = (
                    entry.hash,
                    entry.signature.map(Vec::from),
                    entry.payload,
                    entry.is_erased,
                );
                result = self.put_row(DETACHED_ENTRIES, &(log_id, last_sequence), &fields);
                match result {
                    Ok(()) => ControlFlow::Continue(()),
                    Err(_) => ControlFlow::Break(()),
                }
            })?;
            result?;
            if last_sequence == previous_sequence {
                break;
            }
        }
        if last_sequence == salvaged.head.sequence {
            return Ok(());
        }
        let earlier = self.get_row(DETACHED_LOGS, &log_id)?;
        let range = DetachedRange {
            topic,
            log_id,
            first_sequence: salvaged.head.sequence + 1,
            last_sequence: last_sequence.max(earlier.map_or(0, |range| range.last_sequence)),
        };
        self.put_row(DETACHED_LOGS, &log_id, &range)
    }

    /// Imports the entries that [`Store::rebuild_hosted`] found after a gap which has since been filled.
    pub fn import_detached_entries(&mut self) -> Result<(), StoreError> {
        if !self.is_hosted {
            return Ok(());
        }
        for (key, mut range) in self.list_rows(DETACHED_LOGS)? {
            while range.first_sequence <= range.last_sequence {
                // The entries of a purged log are deleted too.
                let log = self.get_log(&range.topic, &range.log_id)?;
                let head_sequence = (log.as_ref().map_or(u64::MAX, |log| log.head.sequence))
                    .min(range.last_sequence);
                if head_sequence < range.first_sequence {
                    break;
                }
                for sequence in range.first_sequence..=head_sequence {
                    self.delete_row(DETACHED_ENTRIES, &(range.log_id, sequence))?;
                }
                range.first_sequence = head_sequence + 1;
                match log.filter(|_| head_sequence < range.last_sequence) {
                    Some(log) => {
                        self.put_row(DETACHED_LOGS, &key, &range)?;
                        self.import_detached_run(&log)?;
                    }
                    None => drop(self.delete_row(DETACHED_LOGS, &key)?),
                }
            }
        }
        Ok(())
    }

    /// Imports the saved entries from the head of `log` to the next signature, if they verify.
    fn import_detached_run(&mut self, log: &LogRow) -> Result<(), StoreError> {
        let first_sequence = log.head.sequence + 1;
        let mut rows = Vec::<EntryRow>::new();
        while rows.last().is_none_or(|row| row.signature.is_none()) {
            let sequence = first_sequence + rows.len() as u64;
            let key = (log.head.log_id, sequence);
            let Some((hash, signature, payload, is_erased)) =
                self.get_row(DETACHED_ENTRIES, &key)?
            else {
                return Ok(());
            };
            rows.push(EntryRow {
                sequence,
                hash,
                signature: signature.and_then(|bytes| bytes.try_into().ok()),
                payload,
                is_erased,
            });
        }
        if let Ok(Some(run)) = build_run(log, first_sequence, log.head.hash, rows) {
            let mut writer = BatchWriter::default();
            writer.write_explicit_run(&run);
            if let Err(error) = self.import_batch(
                &Subscription::from(log.topic),
                &writer.into_bytes(),
                Origin::Local,
            ) {
                tracing::warn!(%error, first_sequence, "cannot import salvaged entries");
            }
        }
        self.database.check_failure()
    }
}
