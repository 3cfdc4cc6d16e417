//! Per-peer records. They are hints, so saving one never causes an fsync of its own.

use std::collections::BTreeMap;

use shardfeed_core::PeerKey;
use shardfeed_core::replica::PeerStateKind;

use crate::attributes::decode_checked;
use crate::database::compute_checksum;
use crate::{Store, StoreError};

/// The total size of the records that are kept. The least recently saved are evicted.
const PEER_STATE_BYTES_MAX: usize = 256 << 20;
/// The size that a record counts for at least, which bounds the number of records.
const RECORD_BYTES_MIN: usize = 8 << 10;
/// The number of bytes written between two eviction passes.
const EVICTION_INTERVAL_BYTES: usize = PEER_STATE_BYTES_MAX / 4;

#[derive(Default)]
pub(crate) struct PendingPeerStates {
    records: BTreeMap<Vec<u8>, Vec<u8>>,
    bytes_until_eviction: usize,
}

impl Store {
    /// Returns the record last saved for `peer`.
    pub(crate) fn get_peer_state(
        &self,
        peer: &PeerKey,
        kind: PeerStateKind,
    ) -> Result<Option<Vec<u8>>, StoreError> {
        let name = encode_name(peer, kind);
        if let Some(state) = self.peer_states.records.get(&name) {
            return Ok(Some(state.clone()));
        }
        let sql = "SELECT value, checksum FROM peer_states WHERE name = ?";
        self.database
            .query_row(sql, [&name], |row| decode_checked(row, &name))
    }

    /// Saves a record for `peer` with the next commit. A power loss may lose it.
    pub(crate) fn put_peer_state(&mut self, peer: &PeerKey, kind: PeerStateKind, state: &[u8]) {
        self.peer_states
            .records
            .insert(encode_name(peer, kind), state.to_vec());
    }

    /// Whether the next commit writes a peer's record.
    pub fn has_unsaved_peer_states(&self) -> bool {
        !self.peer_states.records.is_empty()
    }

    /// Writes the pending records in a transaction of their own.
    pub(crate) fn commit_peer_states(&mut self) -> Result<(), StoreError> {
        if self.peer_states.records.is_empty() {
            return Ok(());
        }
        self.database
            .connection
            .execute_batch("PRAGMA synchronous = NORMAL")?;
        let result = self
            .flush_peer_states()
            .and_then(|()| self.database.commit());
        self.database.rollback()?;
        self.database
            .connection
            .execute_batch("PRAGMA synchronous = FULL")?;
        match result {
            // A node with a full disk keeps serving what it has.
            Err(StoreError::DiskFull) => Ok(()),
            result => result,
        }
    }

    pub(crate) fn flush_peer_states(&mut self) -> Result<(), StoreError> {
        for (name, state) in std::mem::take(&mut self.peer_states.records) {
            self.database.execute(
                "REPLACE INTO peer_states (name, value, checksum) VALUES (?, ?, ?)",
                (&name, &state, compute_checksum(&[&name, &state])),
            )?;
            let remaining_bytes = self
                .peer_states
                .bytes_until_eviction
                .checked_sub(state.len().max(RECORD_BYTES_MIN));
            self.peer_states.bytes_until_eviction =
                remaining_bytes.unwrap_or(EVICTION_INTERVAL_BYTES);
            if remaining_bytes.is_none() {
                self.evict_peer_states()?;
            }
        }
        Ok(())
    }

    fn evict_peer_states(&self) -> Result<usize, StoreError> {
        self.database.execute(
            "DELETE FROM peer_states WHERE key <= (
                 SELECT max(key) FROM (
                     SELECT key, sum(max(length(value), ?)) OVER (ORDER BY key DESC) AS total_bytes
                     FROM peer_states
                 ) WHERE total_bytes > ?)",
            [RECORD_BYTES_MIN, PEER_STATE_BYTES_MAX],
        )
    }
}

fn encode_name(peer: &PeerKey, kind: PeerStateKind) -> Vec<u8> {
    [peer.as_ref(), &[kind as u8]].concat()
}
