//! Whole shards. A shard's certificate column holds its descriptor and the peaks of its history.

use shardfeed_core::codec::Reader;
use shardfeed_core::replica::Origin;
use shardfeed_core::tree::{
    DeviceStatus, ForkProof, Mmr, Record, ShardDescriptor, ShardEntry, VerifiedShardEntry,
};

use super::{Insertion, build_empty_head};
use crate::{EntryRow, LogKind, LogRow, NewLog, Scope, Store, StoreError};

pub(super) fn compute_shard_scope(shard: &ShardDescriptor) -> Scope {
    if shard.index.is_private() {
        Scope::Complete
    } else {
        Scope::Shard(shard.index.into())
    }
}

pub(super) fn decode_shard_entry(
    shard: ShardDescriptor,
    row: &EntryRow,
) -> Result<ShardEntry, StoreError> {
    Ok(ShardEntry::decode_body(
        &mut Reader::new(&row.payload),
        shard,
    )?)
}

fn encode_shard_entry(entry: &VerifiedShardEntry) -> EntryRow {
    let mut payload = Vec::with_capacity(160);
    entry.encode_body(&mut payload);
    EntryRow {
        sequence: entry.sequence,
        hash: entry.hash(),
        signature: None,
        payload,
        is_erased: false,
    }
}

fn encode_shard_state(shard: &ShardDescriptor, history: &Mmr) -> Vec<u8> {
    let mut bytes = shard.to_bytes();
    history.encode(&mut bytes);
    bytes
}

impl Store {
    /// Adds `entry` to its shard, and creates the log that it announces if that is public.
    ///
    /// With [`Origin::Local`] the device need not be linked yet. Its logs are then withheld from
    /// peers until it is.
    pub fn insert_shard_entry(
        &mut self,
        entry: &VerifiedShardEntry,
        origin: Origin,
    ) -> Result<Insertion, StoreError> {
        let status =
            self.resolve_device_status(&entry.shard.user_id, entry.shard.device_id, origin)?;
        if status.is_none() && origin != Origin::Local {
            return Ok(Insertion::Unlinked);
        }
        Ok(self.insert_shard_entries(
            std::slice::from_ref(entry),
            status.as_ref(),
            |_| true,
            origin,
        )?[0])
    }

    /// Returns the descriptor of a [`LogKind::Shard`] row.
    pub fn describe_shard(&self, log: &LogRow) -> Result<ShardDescriptor, StoreError> {
        Ok(self.read_shard_state(log)?.0)
    }

    /// Returns the history that the next entry of `shard` must commit to.
    pub fn load_shard_history(&self, shard: &ShardDescriptor) -> Result<Mmr, StoreError> {
        match self.get_log(&shard.topic(), &shard.compute_log_id())? {
            Some(log) => Ok(self.read_shard_state(&log)?.1),
            None => Ok(Mmr::default()),
        }
    }

    fn read_shard_state(&self, log: &LogRow) -> Result<(ShardDescriptor, Mmr), StoreError> {
        let bytes = self.get_certificate(log.key)?;
        let mut reader = Reader::new(&bytes);
        Ok((Record::decode(&mut reader)?, Record::decode(&mut reader)?))
    }

    /// Adds `entries` of one shard, whose device has `status`, and creates the announced public
    /// logs whose scope `is_selected`. An entry certifies its log even if it is off the chain.
    pub(super) fn insert_shard_entries(
        &mut self,
        entries: &[VerifiedShardEntry],
        status: Option<&DeviceStatus>,
        is_selected: impl Fn(&Scope) -> bool,
        origin: Origin,
    ) -> Result<Vec<Insertion>, StoreError> {
        let mut results = self.extend_shard(entries, status.is_some(), origin)?;
        for (entry, result) in entries.iter().zip(&mut results) {
            if self.insert_public_log(entry, status, &is_selected, origin)?
                && *result == Insertion::Duplicate
            {
                *result = Insertion::Stored;
            }
        }
        Ok(results)
    }

    fn extend_shard(
        &mut self,
        entries: &[VerifiedShardEntry],
        is_linked: bool,
        origin: Origin,
    ) -> Result<Vec<Insertion>, StoreError> {
        let shard = entries[0].shard;
        let mut log = match self.get_log(&shard.topic(), &shard.compute_log_id())? {
            Some(log) => log,
            None if entries[0].sequence == 1 => self.create_shard_row(&shard, is_linked, origin)?,
            None => return Ok(vec![Insertion::Unlinked; entries.len()]),
        };
        let mut results = Vec::with_capacity(entries.len());
        while let Some(entry) = entries.get(results.len()) {
            match self.append_successors(&mut log, &entries[results.len()..], origin)? {
                0 => results.push(self.compare_shard_entry(&mut log, entry, origin)?),
                appended_count => {
                    results.extend(std::iter::repeat_n(Insertion::Stored, appended_count))
                }
            }
        }
        Ok(results)
    }

    /// Appends the leading `entries` that extend the shard's common prefix, and returns their count.
    fn append_successors(
        &mut self,
        log: &mut LogRow,
        entries: &[VerifiedShardEntry],
        origin: Origin,
    ) -> Result<usize, StoreError> {
        if entries[0].sequence != log.head.sequence + 1 {
            return Ok(0);
        }
        let (shard, mut history) = self.read_shard_state(log)?;
        let mut rows = Vec::new();
        for entry in entries {
            if log.fork_sequence == Some(entry.sequence)
                || history.check_successor(&**entry).is_err()
            {
                break;
            }
            history.push(entry.hash());
            rows.push(encode_shard_entry(entry));
        }
        if !rows.is_empty() {
            self.append_entries(log, &rows, origin)?;
            self.set_certificate(log, &encode_shard_state(&shard, &history))?;
        }
        Ok(rows.len())
    }

    /// Classifies an entry that does not extend the shard, and records a fork that it proves.
    fn compare_shard_entry(
        &mut self,
        log: &mut LogRow,
        entry: &VerifiedShardEntry,
        origin: Origin,
    ) -> Result<Insertion, StoreError> {
        let row = match self.get_entry(log.key, entry.sequence)? {
            Some(row) if row.hash != entry.hash() => row,
            None if log
                .fork_sequence
                .is_none_or(|sequence| entry.sequence < sequence) =>
            {
                return Ok(Insertion::Unlinked);
            }
            _ => return Ok(Insertion::Duplicate),
        };
        let witnesses = [
            decode_shard_entry(entry.shard, &row)?.into(),
            ShardEntry::clone(entry).into(),
        ];
        self.record_fork(
            log,
            &ForkProof::Shard(entry.sequence, Box::new(witnesses)),
            origin,
        )
    }

    pub(super) fn create_shard_row(
        &mut self,
        shard: &ShardDescriptor,
        is_linked: bool,
        origin: Origin,
    ) -> Result<LogRow, StoreError> {
        if self.owner == Some(shard.user_id) {
            self.copy_shard_descriptor(shard)?;
        }
        let new_log = NewLog {
            topic: shard.topic(),
            head: build_empty_head(shard.compute_log_id()),
            kind: LogKind::Shard,
            scope: compute_shard_scope(shard),
            author: shard.user_id,
            certificate: &encode_shard_state(shard, &Mmr::default()),
        };
        self.insert_device_log(new_log, &shard.device_id, is_linked, origin)
    }

    /// Writes the certificate of `log`, which is `shard`, from its entries.
    pub(crate) fn restore_shard_certificate(
        &mut self,
        log: &LogRow,
        shard: &ShardDescriptor,
    ) -> Result<(), StoreError> {
        let entries = self.read_entries(log.key, 1..=log.head.sequence)?;
        let history = Mmr::from_iter(entries.iter().map(|entry| entry.hash));
        self.write_certificate(log, &encode_shard_state(shard, &history), 0)
    }

    /// Recomputes the stored history of a shard whose head was moved back.
    pub(super) fn rebuild_shard_history(&mut self, log: &LogRow) -> Result<(), StoreError> {
        let history = Mmr::from_iter(self.list_entry_hashes(log, log.head.sequence)?);
        self.set_certificate(
            log,
            &encode_shard_state(&self.describe_shard(log)?, &history),
        )
    }
}
