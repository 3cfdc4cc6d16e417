//! The user's intact entries that follow a damaged one. A host deletes the damaged database, so its
//! rebuilt store keeps them until a peer has supplied their predecessors.

use std::ops::ControlFlow;

use serde::{Deserialize, Serialize};
use shardfeed_core::batch::BatchWriter;
use shardfeed_core::replica::{Origin, Replica};
use shardfeed_core::{LogId, Subscription, Topic};

use crate::replica::build_run;
use crate::{EntryRow, LogRow, Store, StoreError};

/// Maps a log id to a [`DetachedRange`].
pub(super) const LOG_NAMESPACE: &str = "volatile/detached logs";
/// Maps a log id and a sequence to the other fields of an [`EntryRow`].
pub(super) const ENTRY_NAMESPACE: &str = "volatile/detached entries";

/// The sequences of a log that may have a value in [`ENTRY_NAMESPACE`].
#[derive(Serialize, Deserialize)]
struct DetachedRange {
    topic: Topic,
    log_id: LogId,
    first_sequence: u64,
    last_sequence: u64,
}

fn encode_entry_key(log_id: &LogId, sequence: u64) -> Vec<u8> {
    [&log_id.0[..], &sequence.to_be_bytes()].concat()
}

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
                result = self.put_value(
                    ENTRY_NAMESPACE,
                    &encode_entry_key(&log_id, last_sequence),
                    &fields,
                );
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
        let earlier = self.get_value::<DetachedRange>(LOG_NAMESPACE, &log_id.0)?;
        let range = DetachedRange {
            topic,
            log_id,
            first_sequence: salvaged.head.sequence + 1,
            last_sequence: last_sequence.max(earlier.map_or(0, |range| range.last_sequence)),
        };
        self.put_value(LOG_NAMESPACE, &log_id.0, &range)
    }

    /// Imports the entries that [`Store::rebuild_hosted`] found after a gap which has since been filled.
    pub fn import_detached_entries(&mut self) -> Result<(), StoreError> {
        if !self.is_hosted {
            return Ok(());
        }
        for (key, mut range) in self.list_values::<DetachedRange>(LOG_NAMESPACE, &[])? {
            while range.first_sequence <= range.last_sequence {
                // The entries of a purged log are deleted too.
                let log = self.get_log(&range.topic, &range.log_id)?;
                let head_sequence = (log.as_ref().map_or(u64::MAX, |log| log.head.sequence))
                    .min(range.last_sequence);
                if head_sequence < range.first_sequence {
                    break;
                }
                for sequence in range.first_sequence..=head_sequence {
                    self.delete_value(ENTRY_NAMESPACE, &encode_entry_key(&range.log_id, sequence))?;
                }
                range.first_sequence = head_sequence + 1;
                match log.filter(|_| head_sequence < range.last_sequence) {
                    Some(log) => {
                        self.put_value(LOG_NAMESPACE, &key, &range)?;
                        self.import_detached_run(&log)?;
                    }
                    None => drop(self.delete_value(LOG_NAMESPACE, &key)?),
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
            let key = encode_entry_key(&log.head.log_id, sequence);
            let Some((hash, signature, payload, is_erased)) =
                self.get_value::<(_, Option<Vec<u8>>, _, _)>(ENTRY_NAMESPACE, &key)?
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
