//! Root heads that were replaced without a proof that the new head descends from them.
//!
//! Such a head may be the only evidence of a fork. It is in no fingerprint, so no follower has to
//! fetch it. Its holder offers it to neighbours as a root check until one sends the proof.

use shardfeed_core::batch::{BatchRecord, BatchWriter, RootHistory, decode_batch};
use shardfeed_core::crypto::compute_hash;
use shardfeed_core::replica::{Head, Origin, ReplicaError, RootCheck};
use shardfeed_core::tree::{MetafeedEntry, Record, RootEntry, Verified, VerifiedRootEntry};
use shardfeed_core::{LogId, Topic, UserId};

use super::Insertion;
use super::import::ImportError;
use super::markers::{Marker, MarkerOwner};
use super::root_head::{find_ancestor, find_root_conflict, verify_history};
use crate::{AttributeOwner, Store, StoreError};

crate::define_tables! {
    /// Its keys are the users that have such records.
    const DISPLACED_USERS: Table<UserId, UserId> = ("displaced heads/users/v1", Copied, User);
}

/// A [`HeadSource`] and the big-endian rank follow it in a record's name.
const RECORD_PREFIX: &[u8] = b"undecided";
/// Limits the heads of [`HeadSource::Peer`] per user. The peer keeps one that is refused.
const MAX_RECEIVED_HEAD_COUNT: usize = 32;
/// The number of one user's heads that a neighbour is offered before it answers any.
const MAX_OFFERED_HEAD_COUNT: usize = 4;

/// Heads of the later variant are offered first.
#[derive(Clone, Copy)]
enum HeadSource {
    /// Received as a root check. Anyone who holds a root can send all of its entries.
    Peer,
    /// It was this store's head.
    Local,
}

fn build_record_prefix(source: HeadSource) -> Vec<u8> {
    [RECORD_PREFIX, &[source as u8]].concat()
}

fn build_record_name(source: HeadSource, rank: u64) -> Vec<u8> {
    [&build_record_prefix(source)[..], &rank.to_be_bytes()].concat()
}

fn get_owner(user_id: UserId) -> AttributeOwner {
    AttributeOwner::Topic(Topic::User(user_id))
}

fn decode_head(bytes: &[u8]) -> Result<VerifiedRootEntry, StoreError> {
    Ok(Verified::from_trusted(RootEntry::from_bytes(bytes)?))
}

impl Store {
    /// Compares the received `entry`, which commits to `histories`, with the head. It records a
    /// contradiction, and keeps the head if `entry` is about to replace it undecided.
    pub(super) fn compare_root_head(
        &mut self,
        entry: &VerifiedRootEntry,
        histories: &[RootHistory],
        origin: Origin,
    ) -> Result<(), StoreError> {
        let head = self.get_root_head(&entry.user_id)?;
        let Some(head) = head
            .filter(|head| head.delegation == entry.delegation && head.sequence < entry.sequence)
        else {
            return Ok(());
        };
        let mut ancestors = histories.iter();
        match ancestors.find_map(|history| find_ancestor(entry, history, head.sequence)) {
            // The whole chain keeps this head, and is compared with any competing chain.
            None if self.find_root_hash(&head.user_id, head.rank())? == Some(head.hash()) => Ok(()),
            None => self.save_displaced_head(&head, HeadSource::Local, origin),
            ancestor => {
                self.record_root_conflict(find_root_conflict(&head, entry, ancestor), origin)
            }
        }
    }

    /// Records a fork that a peer's displaced head `entry` proves, and returns the path from the head
    /// to its sequence. If the store has no such path, it keeps `entry` for its other peers.
    fn check_displaced_head(
        &mut self,
        entry: &VerifiedRootEntry,
        origin: Origin,
    ) -> Result<Option<RootHistory>, StoreError> {
        let user_id = entry.user_id;
        let head = self.get_root_head(&user_id)?;
        let Some(head) = head.filter(|head| head.rank() >= entry.rank()) else {
            return Ok(None);
        };
        self.detect_root_fork(entry, origin)?;
        let ancestor = self.prove_root_ancestor(&head, entry.sequence)?;
        let prefix = build_record_prefix(HeadSource::Peer);
        if ancestor.is_none()
            && head.rank() > entry.rank()
            && self.check_admission(&user_id, true)?.is_none()
            && self.list_records(get_owner(user_id), &prefix)?.len() < MAX_RECEIVED_HEAD_COUNT
        {
            self.save_displaced_head(entry, HeadSource::Peer, origin)?;
        }
        Ok(ancestor)
    }

    /// Compares `entry` of the whole root with the displaced head of its rank, and deletes that.
    pub(super) fn resolve_displaced_head(
        &mut self,
        entry: &VerifiedRootEntry,
        origin: Origin,
    ) -> Result<(), StoreError> {
        if let Some((name, stored)) = self.find_displaced_head(entry)? {
            self.delete_displaced_head(entry.user_id, &name)?;
            self.record_root_conflict(find_root_conflict(&stored, entry, None), origin)?;
        }
        Ok(())
    }

    /// Deletes the displaced heads of `user_id`.
    pub(super) fn delete_displaced_heads(&mut self, user_id: UserId) -> Result<(), StoreError> {
        for (name, _) in self.list_records(get_owner(user_id), RECORD_PREFIX)? {
            self.delete_displaced_head(user_id, &name)?;
        }
        Ok(())
    }

    /// Stores the marker in which an earlier release keeps the displaced head `entry`, and records a fork
    /// that it proves. That release counts the marker in its fingerprint, and a receipt needs equal ones.
    pub(super) fn insert_displaced_marker(
        &mut self,
        entry: &VerifiedRootEntry,
        origin: Origin,
    ) -> Result<Insertion, StoreError> {
        let user_id = entry.user_id;
        if (self.get_root_head(&user_id)?).is_none_or(|head| head.rank() < entry.rank()) {
            return Ok(Insertion::Unlinked);
        }
        self.check_displaced_head(entry, origin)?;
        let parts = [&user_id.0[..], &entry.rank().to_le_bytes()];
        let head = Head {
            log_id: LogId(compute_hash("shardfeed v1 displaced head id", &parts).0),
            sequence: 1,
            hash: entry.hash(),
        };
        if let Some(row) = self.get_log(&Topic::User(user_id), &head.log_id)?
            && let Marker::DisplacedHead(stored) = self.read_marker(&row)?
        {
            let stored = Verified::from_trusted(*stored);
            self.record_root_conflict(find_root_conflict(&stored, entry, None), origin)?;
        }
        let marker = Marker::DisplacedHead(Box::new(RootEntry::clone(entry)));
        self.advance_marker(MarkerOwner::for_user(user_id), head, &marker, origin)
            .map(Insertion::from_changed)
    }

    /// Lists each user that has a displaced head with the lowest sequence of those, ordered by user.
    pub fn list_displaced_heads(&self) -> Result<Vec<(UserId, u64)>, StoreError> {
        let mut heads = Vec::new();
        for (_, user_id) in self.list_rows(DISPLACED_USERS)? {
            let records = self.list_records(get_owner(user_id), RECORD_PREFIX)?;
            let sequences = (records.iter()).map(|(_, bytes)| Ok(decode_head(bytes)?.sequence));
            let sequences = sequences.collect::<Result<Vec<_>, StoreError>>()?;
            heads.extend(sequences.into_iter().min().map(|lowest| (user_id, lowest)));
        }
        Ok(heads)
    }

    pub(super) fn build_root_checks(&self) -> Result<Vec<RootCheck>, StoreError> {
        let mut checks = Vec::new();
        for (_, user_id) in self.list_rows(DISPLACED_USERS)? {
            let records = self.list_records(get_owner(user_id), RECORD_PREFIX)?;
            for (_, bytes) in records.iter().rev().take(MAX_OFFERED_HEAD_COUNT) {
                let (entry, mut writer) = (decode_head(bytes)?, BatchWriter::default());
                writer.write_displaced_head(&entry);
                checks.push(RootCheck {
                    topic: Topic::User(user_id),
                    batch: writer.into_bytes(),
                });
            }
        }
        Ok(checks)
    }

    /// Handles the first record of `batch`, and returns the answer to a displaced head.
    pub(super) fn handle_root_check(
        &mut self,
        topic: &Topic,
        batch: &[u8],
        origin: Origin,
    ) -> Result<Option<Vec<u8>>, ReplicaError> {
        let records = decode_batch(batch).map_err(ImportError::from)?;
        match (topic, records.into_iter().next()) {
            (Topic::User(user_id), Some(BatchRecord::DisplacedHead(entry)))
                if entry.user_id == *user_id =>
            {
                let entry = entry.verify().map_err(ImportError::from)?;
                Ok(self.check_displaced_head(&entry, origin)?.map(|ancestor| {
                    let mut writer = BatchWriter::default();
                    writer.write_root_history(&ancestor);
                    writer.into_bytes()
                }))
            }
            (Topic::User(user_id), Some(BatchRecord::RootHistory(ancestor))) => {
                self.apply_root_ancestor(*user_id, &ancestor, origin)?;
                Ok(None)
            }
            _ => Err(ImportError::WrongTopic("root check").into()),
        }
    }

    /// Deletes the displaced heads that `ancestor` decides. It is ignored unless it leads to the
    /// head, which may have changed since the peer was asked.
    fn apply_root_ancestor(
        &mut self,
        user_id: UserId,
        ancestor: &RootHistory,
        origin: Origin,
    ) -> Result<(), StoreError> {
        let head = self.get_root_head(&user_id)?;
        let Some(head) = head.filter(|head| verify_history(head, ancestor).is_ok()) else {
            return Ok(());
        };
        for (name, bytes) in self.list_records(get_owner(user_id), RECORD_PREFIX)? {
            let entry = decode_head(&bytes)?;
            match find_ancestor(&head, ancestor, entry.sequence) {
                Some((hash, _)) if hash == entry.hash() => {
                    self.delete_displaced_head(user_id, &name)?
                }
                path => {
                    self.record_root_conflict(find_root_conflict(&entry, &head, path), origin)?
                }
            }
        }
        Ok(())
    }

    /// Returns the record name and the value of the displaced head with the rank of `entry`.
    fn find_displaced_head(
        &self,
        entry: &RootEntry,
    ) -> Result<Option<(Vec<u8>, VerifiedRootEntry)>, StoreError> {
        for source in [HeadSource::Local, HeadSource::Peer] {
            let name = build_record_name(source, entry.rank());
            if let Some(bytes) = self.get_attribute(get_owner(entry.user_id), &name)? {
                return Ok(Some((name, decode_head(&bytes)?)));
            }
        }
        Ok(None)
    }

    /// Keeps `entry`, unless the root is flagged or another head of its rank proves the fork.
    fn save_displaced_head(
        &mut self,
        entry: &VerifiedRootEntry,
        source: HeadSource,
        origin: Origin,
    ) -> Result<(), StoreError> {
        let user_id = entry.user_id;
        if let Some((_, stored)) = self.find_displaced_head(entry)? {
            return self.record_root_conflict(find_root_conflict(&stored, entry, None), origin);
        }
        if (self.get_root_row(&user_id)?).is_some_and(|root| root.fork_sequence.is_some()) {
            return Ok(());
        }
        let name = build_record_name(source, entry.rank());
        self.put_attribute(get_owner(user_id), &name, &entry.to_bytes())?;
        self.put_row(DISPLACED_USERS, &user_id, &user_id)
    }

    fn delete_displaced_head(&mut self, user_id: UserId, name: &[u8]) -> Result<(), StoreError> {
        self.delete_attribute(get_owner(user_id), name)?;
        if !self.has_record_with_prefix(get_owner(user_id), RECORD_PREFIX)? {
            self.delete_row(DISPLACED_USERS, &user_id)?;
        }
        Ok(())
    }
}
