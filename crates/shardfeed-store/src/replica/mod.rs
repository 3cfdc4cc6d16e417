//! Replication: the one path by which verified records enter the store, and batch export.
//!
//! Every piece of replicated state is a head, and every insertion is a merge whose result does not
//! depend on the order of arrival. Two stores that exchange their differing heads therefore reach
//! equal fingerprints. docs/protocol/batches.md lists the kinds of head and their merge rules.

mod branches;
mod cutoffs;
mod deletion_counts;
mod deletion_proofs;
mod devices;
pub(crate) mod eviction;
mod excerpts;
mod export;
mod export_excerpts;
mod export_plan;
mod export_runs;
mod forks;
mod full_mirror;
mod import;
mod import_runs;
mod inbox;
pub(crate) mod leaves;
mod log_identity;
mod markers;
pub(crate) mod new_topics;
mod orphans;
mod parse;
mod refusals;
mod removal;
mod root_branches;
mod root_chain;
pub(crate) mod root_displaced;
mod root_head;
mod root_links;
mod runs;
mod settled_forks;
mod shards;
mod signers;
mod superseded;
mod tombstones;
mod verify;
mod withheld;

pub use branches::MAX_BRANCHES;
pub use deletion_counts::DeletionCount;
pub use eviction::EvictedTopic;
pub use import::ImportError;
pub use inbox::MAX_INBOX_ENVELOPES;
pub(crate) use log_identity::LogIdentity;
pub(crate) use root_chain::RootStateCache;
pub use root_links::UNKNOWN_LINKER_ID;
pub(crate) use runs::build_run;

use std::collections::BTreeSet;

use shardfeed_core::group::EpochKey;
use shardfeed_core::replica::{
    Cursor, Export, ExportedChunk, Gap, Head, HeadChange, ImportOutcome, LogRequest, Origin,
    POSTS_PURPOSE, PeerStateKind, RefusalReason, Replica, ReplicaError, RootCheck,
};
use shardfeed_core::{GroupId, Hash, LogId, PeerKey, Subscription, Topic, UserId};

use crate::{LogRow, Store, StoreError};

crate::define_tables! {
    const TOPIC_STATES: Table<Topic, EncodedTopicState> =
        ("volatile/checkpoints", Derived, Machine);
}

/// What became of one verified record.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Insertion {
    /// It added to the stored state.
    Stored,
    /// The stored state already covers it.
    Duplicate,
    /// It depends on a record that is not stored.
    Unlinked,
    /// It is outside the selection or a limit, or it breaks the rules of its metafeed.
    Refused,
}

impl Insertion {
    fn from_changed(is_changed: bool) -> Self {
        if is_changed {
            Self::Stored
        } else {
            Self::Duplicate
        }
    }
}

/// Returns the head of a log without entries.
fn build_empty_head(log_id: LogId) -> Head {
    Head {
        log_id,
        sequence: 0,
        hash: Hash(log_id.0),
    }
}

impl Store {
    /// Imports a batch of a bundle. In a group it refuses new logs of anyone but `group_authors`.
    pub fn import_bundle_batch(
        &mut self,
        subscription: &Subscription,
        batch: &[u8],
        group_authors: &BTreeSet<UserId>,
    ) -> Result<ImportOutcome, ReplicaError> {
        Ok(self.run_import(
            &[(subscription, batch)],
            Some(group_authors),
            Origin::Bundle,
        )?[0])
    }

    fn run_import(
        &mut self,
        batches: &[(&Subscription, &[u8])],
        group_authors: Option<&BTreeSet<UserId>>,
        origin: Origin,
    ) -> Result<Vec<ImportOutcome>, ReplicaError> {
        let result = import::import_batches(self, batches, group_authors, origin);
        self.new_topics = Default::default();
        result
    }

    /// Sets the key under which the batches of `group_id` can be packed. It is not saved.
    pub fn set_epoch_key(&mut self, group_id: GroupId, epoch_key: Option<EpochKey>) {
        match epoch_key {
            Some(epoch_key) => self.epoch_keys.insert(group_id, epoch_key),
            None => self.epoch_keys.remove(&group_id),
        };
    }

    fn get_epoch_key(&self, topic: &Topic) -> Option<&EpochKey> {
        match topic {
            Topic::Group(group_id) => self.epoch_keys.get(group_id),
            _ => None,
        }
    }

    /// Returns the hash of the entry of `log` at `sequence` if it is known; all zeros for sequence 0.
    fn find_entry_hash(&self, log: &LogRow, sequence: u64) -> Result<Option<Hash>, StoreError> {
        Ok(match sequence {
            0 => Some(Hash::default()),
            _ if sequence == log.head.sequence => Some(log.head.hash),
            _ if sequence > log.head.sequence && log.has_application_entries() => None,
            _ => self.get_entry(log.key, sequence)?.map(|entry| entry.hash),
        })
    }
}

/// Bytes that the sync protocol has encoded, which are stored as they are.
enum EncodedTopicState {}

impl Replica for Store {
    fn get_read_row_count(&self) -> usize {
        self.database.read_row_count.get()
    }

    fn get_cursor(&self) -> Cursor {
        self.read_cursor()
    }

    fn get_fingerprint(&mut self, subscription: &Subscription) -> Result<Hash, ReplicaError> {
        Ok(self.read_fingerprint(subscription)?)
    }

    fn list_heads(&mut self, subscription: &Subscription) -> Result<Vec<Head>, ReplicaError> {
        Ok(self.read_heads(subscription)?)
    }

    fn list_changed_topics(&mut self, position: u64) -> Result<Vec<(Topic, u64)>, ReplicaError> {
        Ok(self.read_changed_topics(position)?)
    }

    fn get_topic_position(&mut self, topic: &Topic) -> Result<u64, ReplicaError> {
        Ok(self.read_topic_position(topic)?)
    }

    fn get_storage_index(&mut self, topic: &Topic) -> Result<Option<u64>, ReplicaError> {
        Ok(self.find_topic_key(topic)?.map(i64::cast_unsigned))
    }

    fn get_latest_activity(&mut self, topic: &Topic) -> Result<u64, ReplicaError> {
        Ok(self.read_cached_activity(topic)?)
    }

    fn get_log_activity(&mut self, topic: &Topic, log_id: &LogId) -> Result<u64, ReplicaError> {
        Ok(self
            .get_log(topic, log_id)?
            .map_or(0, |log| log.activity_ms))
    }

    fn is_post_log(&mut self, topic: &Topic, log_id: &LogId) -> Result<bool, ReplicaError> {
        let log = self.get_log(topic, log_id)?;
        Ok(log.is_some_and(|log| log.scope.as_purpose() == Some(POSTS_PURPOSE)))
    }

    fn list_changed_heads(
        &mut self,
        subscription: &Subscription,
        position: u64,
    ) -> Result<Vec<HeadChange>, ReplicaError> {
        Ok(self.read_changed_heads(subscription, position)?)
    }

    fn get_head_hash(
        &mut self,
        topic: &Topic,
        log_id: &LogId,
        sequence: u64,
    ) -> Result<Option<Hash>, ReplicaError> {
        let Some(log) = self.get_log(topic, log_id)? else {
            return Ok(None);
        };
        Ok(match sequence {
            _ if sequence == log.head.sequence => Some(log.head.hash),
            0 => Some(build_empty_head(*log_id).hash),
            // A root head has no entries, so this is `None`. The peer's request then keeps its rank,
            // and the export proves to it which entry this chain has there.
            _ => self.find_entry_hash(&log, sequence)?,
        })
    }

    fn start_export(
        &mut self,
        subscription: &Subscription,
        requests: Vec<LogRequest>,
        explicit: bool,
    ) -> Result<Export, ReplicaError> {
        Ok(self.plan_export(subscription, requests, explicit)?)
    }

    fn export_batch(
        &mut self,
        export: &mut Export,
        target_bytes: usize,
    ) -> Result<Option<Vec<u8>>, ReplicaError> {
        Ok(export::export_chunk(self, export, target_bytes)?.map(|chunk| chunk.batch))
    }

    fn export_chunk(
        &mut self,
        export: &mut Export,
        target_bytes: usize,
    ) -> Result<Option<ExportedChunk>, ReplicaError> {
        Ok(export::export_chunk(self, export, target_bytes)?)
    }

    fn export_newest_entry(
        &mut self,
        export: &Export,
    ) -> Result<Option<ExportedChunk>, ReplicaError> {
        Ok(export::Exporter::new(self, &mut export.clone(), usize::MAX).export_newest_entry()?)
    }

    fn list_gaps(&mut self, topic: &Topic, batch: &[u8]) -> Result<Vec<Gap>, ReplicaError> {
        import_runs::list_gaps(self, topic, batch)
    }

    fn list_live_gaps(&mut self, topic: &Topic, batch: &[u8]) -> Result<Vec<Gap>, ReplicaError> {
        import_runs::list_live_gaps(self, topic, batch)
    }

    fn import_batch(
        &mut self,
        subscription: &Subscription,
        batch: &[u8],
        origin: Origin,
    ) -> Result<ImportOutcome, ReplicaError> {
        Ok(self.import_batches(&[(subscription, batch)], origin)?[0])
    }

    fn import_batches(
        &mut self,
        batches: &[(&Subscription, &[u8])],
        origin: Origin,
    ) -> Result<Vec<ImportOutcome>, ReplicaError> {
        self.run_import(batches, None, origin)
    }

    fn list_root_checks(&mut self) -> Result<Vec<RootCheck>, ReplicaError> {
        Ok(self.build_root_checks()?)
    }

    fn import_root_check(
        &mut self,
        topic: &Topic,
        batch: &[u8],
        origin: Origin,
    ) -> Result<Option<Vec<u8>>, ReplicaError> {
        self.handle_root_check(topic, batch, origin)
    }

    fn is_mirror_full(&self, topic: &Topic) -> bool {
        self.mirrored_groups.get_capacity(topic) != crate::GroupCapacity::Available
    }

    fn check_author(
        &mut self,
        topic: &Topic,
        author: &UserId,
    ) -> Result<Option<RefusalReason>, ReplicaError> {
        Ok(self
            .check_topic_policy(topic, author, true)?
            .map(Into::into))
    }

    fn omit_refused(
        &mut self,
        export: &mut Export,
        refusals: &[(UserId, RefusalReason)],
    ) -> Result<(), ReplicaError> {
        Ok(self.omit_refused_requests(export, refusals)?)
    }

    fn omit_known_proofs(
        &mut self,
        export: &mut Export,
        has_marker: &mut dyn FnMut(&Head) -> bool,
    ) -> Result<(), ReplicaError> {
        Ok(self.mark_known_proofs(export, has_marker)?)
    }

    fn has_read_key(&self, topic: &Topic) -> bool {
        self.get_epoch_key(topic).is_some_and(EpochKey::can_read)
    }

    fn load_topic_state(&self, topic: &Topic) -> Result<Option<Vec<u8>>, ReplicaError> {
        Ok(self.get_encoded_row(TOPIC_STATES, topic)?)
    }

    fn save_topic_state(
        &mut self,
        topic: &Topic,
        state: Option<&[u8]>,
    ) -> Result<(), ReplicaError> {
        Ok(match state {
            Some(state) => self.put_encoded_row(TOPIC_STATES, topic, state),
            None => self.delete_row(TOPIC_STATES, topic).map(drop),
        }?)
    }

    fn load_peer_state(
        &mut self,
        peer: &PeerKey,
        kind: PeerStateKind,
    ) -> Result<Option<Vec<u8>>, ReplicaError> {
        Ok(self.get_peer_state(peer, kind)?)
    }

    fn save_peer_state(
        &mut self,
        peer: &PeerKey,
        kind: PeerStateKind,
        state: &[u8],
    ) -> Result<(), ReplicaError> {
        self.put_peer_state(peer, kind, state);
        Ok(())
    }
}
