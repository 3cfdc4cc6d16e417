//! Marks the messages that their author's departure does not name.
//!
//! Such a message was either unsent, or was written afterwards with a copy of the store. Members get the
//! same bytes in both cases, so they show it as late.

use std::collections::{BTreeMap, BTreeSet};

use shardfeed_core::LogId;
use shardfeed_core::codec::{decode_value, encode_value};
use shardfeed_core::group::{Change, Membership, OperationGraph, Roster};
use shardfeed_store::{AttributeOwner, LogKind, LogRow, Store, StoreError};

use crate::Result;

/// A message log's record of the last sequence that a departure names.
const RECORD_NAME: &[u8] = b"departure cut-off";

/// The highest sequence that the valid departures of each membership name for its message logs.
pub(in crate::app) struct DepartureCutOffs(BTreeMap<Membership, BTreeMap<LogId, u64>>);

impl DepartureCutOffs {
    /// It omits a departure that names no message log, because its device had erased the chat.
    pub(in crate::app) fn compute(graph: &OperationGraph, roster: &Roster) -> Self {
        let membership_log_ids =
            BTreeSet::from_iter(graph.iter().map(|operation| operation.source.log_id));
        let mut by_membership = BTreeMap::<_, BTreeMap<_, u64>>::new();
        for operation in roster.iter_valid_operations(graph) {
            if let Change::Remove {
                membership,
                cut_offs,
            } = &operation.change
                && operation.is_departure()
            {
                for cut_off in cut_offs {
                    if !membership_log_ids.contains(&cut_off.log_id) {
                        let sequences = by_membership.entry(*membership).or_default();
                        let sequence = sequences.entry(cut_off.log_id).or_default();
                        *sequence = cut_off.sequence.max(*sequence);
                    }
                }
            }
        }
        Self(by_membership)
    }

    /// Stores the cut-off of the message `log` of `author`, or deletes a former one.
    pub(super) fn save_cut_off(
        &self,
        store: &mut Store,
        author: &Membership,
        log: &LogRow,
    ) -> Result<()> {
        let cut_off = (self.0.get(author))
            .map(|sequences| sequences.get(&log.head.log_id).copied().unwrap_or(0));
        if read_cut_off(store, log)? != cut_off {
            let owner = AttributeOwner::Log(log.key);
            match cut_off {
                Some(sequence) => {
                    store.put_attribute(owner, RECORD_NAME, &encode_value(&sequence))?
                }
                None => drop(store.delete_attribute(owner, RECORD_NAME)?),
            }
        }
        Ok(())
    }
}

fn read_cut_off(store: &Store, log: &LogRow) -> Result<Option<u64>> {
    let record = store.get_attribute(AttributeOwner::Log(log.key), RECORD_NAME)?;
    let cut_off = record.map(|bytes| decode_value(&bytes)).transpose();
    Ok(cut_off.map_err(StoreError::from)?)
}

/// Whether the entry of `log` at `sequence` is a message beyond the departure of its author.
pub(crate) fn is_beyond_departure(store: &Store, log: &LogRow, sequence: u64) -> Result<bool> {
    Ok(log.kind == LogKind::Group
        && read_cut_off(store, log)?.is_some_and(|cut_off| sequence > cut_off))
}
