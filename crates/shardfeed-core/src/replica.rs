//! The interface between the sync state machines and storage.
//!
//! To a sync session a topic is a set of [`Head`]s, and data is an opaque, self-contained batch.
//! The session finds which heads differ; the [`Replica`] encodes, verifies and stores the entries,
//! certificates and proofs behind them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::error::Error;
use std::ops::{Range, RangeInclusive};

use crate::{DeviceId, Hash, LogId, PeerKey, Subscription, Topic, UserId};

/// The purpose of posts: `{text, reply_to?, attachments?}`.
pub const POSTS_PURPOSE: &str = "posts";
/// One page of a timeline has entries of at most this many logs.
pub const RECENT_LOG_COUNT: usize = 20;
/// The bytes of a log id in a [live run](ExcerptPlan::is_live), and in the input of a chunk's label.
pub const LIVE_PREFIX_LENGTH: usize = 8;

/// One element of a topic's replicated state. For one `log_id`, a greater `sequence` supersedes a
/// smaller one.
///
/// An announced, empty log has sequence 0. Fork markers and inbox envelopes are heads with
/// derived ids.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Head {
    /// The log. Ids are uniformly distributed unless an author grinds them.
    pub log_id: LogId,
    /// The sequence of the last entry. The replica holds every entry from sequence 1 to it.
    pub sequence: u64,
    /// The hash of the last entry.
    pub hash: Hash,
}

/// Returns the wrapping sum of `sequence + 1` over the heads with `sequences`. Each new log or entry
/// adds one, so of two replicas the one with the smaller weight is normally behind. It is only a hint.
pub fn compute_weight(sequences: impl IntoIterator<Item = u64>) -> u32 {
    sequences.into_iter().fold(0, |weight: u32, sequence| {
        weight.wrapping_add(sequence as u32).wrapping_add(1)
    })
}

/// Builds a fingerprint: 28 bytes of `heads_hash`, then `weight` in little-endian order.
pub fn build_fingerprint(mut heads_hash: Hash, weight: u32) -> Hash {
    heads_hash.0[28..].copy_from_slice(&weight.to_le_bytes());
    heads_hash
}

/// Returns the weight that [`build_fingerprint`] stored in `fingerprint`.
pub fn get_fingerprint_weight(fingerprint: &Hash) -> u32 {
    let [.., a, b, c, d] = fingerprint.0;
    u32::from_le_bytes([a, b, c, d])
}

/// A position in one store's arrival order.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Cursor {
    /// Random; it differs after the store was wiped, copied or restored.
    pub incarnation: u64,
    /// Increases with every change of a head.
    pub position: u64,
}

/// A head that advanced.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct HeadChange {
    /// The current head.
    pub head: Head,
    /// The sequence before the change, or `None` if the log was unknown.
    pub previous_sequence: Option<u64>,
}

/// Where stored data came from.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Origin {
    /// Written on this device.
    Local,
    /// Imported from a bundle.
    Bundle,
    /// The session on the link with this id.
    Link(u64),
    /// The session on the circuit with this id.
    Circuit(u64),
    /// A multicast frame received on the link with this id.
    Multicast(u64),
}

impl Origin {
    /// A delta or a LAN neighbour's changes, which come from no session. No circuit has this id.
    pub const BACKLOG: Self = Self::Circuit(u64::MAX);
}

/// What one commit made durable in one topic from one origin.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct TopicChange {
    /// The topic.
    pub topic: Topic,
    /// The source of the data.
    pub origin: Origin,
    /// The heads that advanced.
    pub heads: Vec<HeadChange>,
}

/// A log of which the receiver lacks a part.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct LogRequest {
    /// The log.
    pub log_id: LogId,
    /// The receiver's sequence. `None` means that it does not know the log or that its head is not
    /// on the local chain; it then gets the certificates and the log from its start.
    pub remote_sequence: Option<u64>,
}

/// The request that brings a receiver from before the change to after it.
impl From<&HeadChange> for LogRequest {
    fn from(change: &HeadChange) -> Self {
        Self {
            log_id: change.head.log_id,
            remote_sequence: change.previous_sequence,
        }
    }
}

/// The progress of one transfer, which [`Replica::export_batch`] turns into batches.
#[derive(Debug, Clone)]
pub struct Export {
    /// What the receiver may get. Requests outside it are skipped.
    pub subscription: Subscription,
    /// The logs still to send.
    pub pending: VecDeque<LogRequest>,
    /// Whether batches carry full log ids, previous hashes and all certificates, so that a
    /// verification failure proves misbehaviour.
    pub explicit: bool,
    /// Whether a group's batches omit what a holder of the read key can compute. It starts as `false`.
    pub is_packed: bool,
    /// Whether a group's message logs are reduced to their deletions. It starts as `false`.
    pub is_for_full_mirror: bool,
    /// The logs whose entries the receiver refuses, with its sequence of each. It gets only the
    /// proofs of their deletions.
    pub refused_logs: BTreeMap<LogId, u64>,
    /// Identifies the certificates that the receiver holds or that an earlier batch carried.
    pub known_certificates: BTreeSet<Hash>,
    /// For the authors of a group's new logs, one log per device that the receiver holds.
    pub base_logs: BTreeMap<UserId, Vec<(DeviceId, LogId)>>,
    /// Which logs start with their newest entries.
    pub excerpts: ExcerptPlan,
}

impl Export {
    /// Whether the last batch has been encoded.
    pub fn is_complete(&self) -> bool {
        self.pending.is_empty()
    }
}

/// A batch with the heads that its records end at.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct ExportedChunk {
    /// The encoded records.
    pub batch: Vec<u8>,
    /// Each log in `batch`, with the sequence that the receiver then has. That is 0 after an announcement
    /// alone. It is empty if `batch` has only proofs that later batches depend on.
    pub heads: Vec<(LogId, u64)>,
}

/// The entries between the head of a log and a received run.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Gap {
    /// The log.
    pub log_id: LogId,
    /// It starts after the head, and is empty if the run does not start later or has no whole sequence.
    pub sequences: Range<u64>,
}

/// Whether an [`Export`] sends excerpts: the newest entries of logs of which the receiver lacks many.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum ExcerptMode {
    /// Every log goes in sequence order.
    Disabled,
    /// The entries before an excerpt follow the other logs.
    BeforePrefix,
    /// The entries before an excerpt are omitted.
    WithoutPrefix,
}

/// The excerpts of an [`Export`].
#[derive(Debug, Clone)]
pub struct ExcerptPlan {
    /// Whether there are any.
    pub mode: ExcerptMode,
    /// How many more logs may get an excerpt, or start before a group's remaining announcements.
    pub recent_log_count: usize,
    /// Excerpts omit the entries that are ordered before this time, in Unix milliseconds.
    pub since_ms: u64,
    /// The last excerpt that was sent of each log.
    pub sent: BTreeMap<LogId, RangeInclusive<u64>>,
    /// Whether the runs are *live runs*: detached, so that a receiver with a gap stores them as an excerpt,
    /// and with [`LIVE_PREFIX_LENGTH`] bytes of the log id, so that it can name the gap of an unknown log.
    pub is_live: bool,
}

impl Default for ExcerptPlan {
    fn default() -> Self {
        Self {
            mode: ExcerptMode::Disabled,
            recent_log_count: 1,
            since_ms: 0,
            sent: BTreeMap::new(),
            is_live: false,
        }
    }
}

impl ExcerptPlan {
    /// Allows excerpts of the next `log_count` logs, and raises the mode to `mode`.
    pub fn add_logs(&mut self, log_count: usize, mode: ExcerptMode) {
        self.mode = self.mode.max(mode);
        self.recent_log_count += log_count;
    }
}

/// The result of importing a batch that showed no misbehaviour.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct ImportOutcome {
    /// Records that were verified and stored.
    pub stored_count: usize,
    /// Records that were already stored.
    pub duplicate_count: usize,
    /// Records dropped because they do not attach to local state: a gap, an unknown log, a
    /// missing certificate or a possible fork. An explicit export resolves them.
    pub unlinked_count: usize,
    /// Records dropped by a local quota or block list. Requesting them again does not help.
    pub refused_count: usize,
    /// An author whose records the storage policy refused.
    pub refused_author: Option<UserId>,
}

impl ImportOutcome {
    /// Returns the duplicate records' share of a batch of `batch_bytes`.
    pub fn estimate_repeated_bytes(&self, batch_bytes: usize) -> usize {
        batch_bytes * self.duplicate_count / (self.duplicate_count + self.stored_count).max(1)
    }
}

/// A former root head that the replica could not link to the current one. It is in no fingerprint.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct RootCheck {
    /// The topic of the root's user.
    pub topic: Topic,
    /// The batch that asks a peer to compare it with the root.
    pub batch: Vec<u8>,
}

/// Why a node's storage policy refuses an author's data.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize,
)]
pub enum RefusalReason {
    /// The store has reached its size limit.
    StoreFull,
    /// The author has reached the byte quota.
    AuthorBytes,
    /// The author has reached the log quota. Stored logs can still grow.
    AuthorLogCount,
    /// The author is blocked, or is not on a required admission list.
    NotAdmitted,
    /// The group's mirror has no room for the messages of any author. It still takes deletions and
    /// membership logs.
    MirrorFull,
}

/// A replica operation failed.
#[derive(Debug, thiserror::Error)]
pub enum ReplicaError {
    /// The batch is malformed or forged. Its sender must be disconnected.
    #[error("invalid batch: {0}")]
    InvalidBatch(#[source] Box<dyn Error + Send + Sync>),
    /// Local storage failed. The peer is not at fault.
    #[error("storage failure: {0}")]
    Storage(#[source] Box<dyn Error + Send + Sync>),
}

/// The state machine that owns a per-peer record.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum PeerStateKind {
    /// Cursors and the subscription set.
    Session,
    /// Channel interest.
    Router,
}

/// Storage as the sync state machines see it.
///
/// Reads see earlier writes at once. The caller commits before it transmits anything, so no
/// message can describe data that is not durable.
pub trait Replica {
    /// Returns the current end of the arrival order.
    fn get_cursor(&self) -> Cursor;

    /// Returns a wrapping count of the rows read so far, as a measure of work.
    fn get_read_row_count(&self) -> usize {
        0
    }

    /// Returns the [fingerprint](build_fingerprint) of the subscription's heads; all zeros if it
    /// has none.
    fn get_fingerprint(&mut self, subscription: &Subscription) -> Result<Hash, ReplicaError>;

    /// Lists the subscription's heads, ordered by `log_id`.
    fn list_heads(&mut self, subscription: &Subscription) -> Result<Vec<Head>, ReplicaError>;

    /// Lists the topics that changed after `position`, with the position of their last change.
    fn list_changed_topics(&mut self, position: u64) -> Result<Vec<(Topic, u64)>, ReplicaError>;

    /// Returns the position of the topic's last change, or 0 if it is empty.
    fn get_topic_position(&mut self, topic: &Topic) -> Result<u64, ReplicaError>;

    /// Returns the topic's index in the storage layout, or `None` if it is not stored. Topics with
    /// close indexes share pages, so a commit that changes them together writes less.
    fn get_storage_index(&mut self, _topic: &Topic) -> Result<Option<u64>, ReplicaError> {
        Ok(None)
    }

    /// Returns the time of the topic's newest entry in Unix milliseconds, or 0 if it has none.
    fn get_latest_activity(&mut self, topic: &Topic) -> Result<u64, ReplicaError>;

    /// Lists the heads that advanced after `position`, each with its sequence at `position`.
    fn list_changed_heads(
        &mut self,
        subscription: &Subscription,
        position: u64,
    ) -> Result<Vec<HeadChange>, ReplicaError>;

    /// Returns the hash that the log's head had at `sequence`, if it is known.
    fn get_head_hash(
        &mut self,
        topic: &Topic,
        log_id: &LogId,
        sequence: u64,
    ) -> Result<Option<Hash>, ReplicaError>;

    /// Plans a transfer: dependencies first, then logs by newest activity. The receiver is assumed
    /// to hold every head of `subscription` that `requests` does not name.
    fn start_export(
        &mut self,
        subscription: &Subscription,
        requests: Vec<LogRequest>,
        explicit: bool,
    ) -> Result<Export, ReplicaError>;

    /// Returns the time of the log's newest entry in Unix milliseconds, or 0 if it has none.
    fn get_log_activity(&mut self, _topic: &Topic, _log_id: &LogId) -> Result<u64, ReplicaError> {
        Ok(0)
    }

    /// Whether the log is a public one whose entries a user's timeline shows.
    fn is_post_log(&mut self, _topic: &Topic, _log_id: &LogId) -> Result<bool, ReplicaError> {
        Ok(false)
    }

    /// Encodes the next batch of about `target_bytes`, or returns `None` when `export` is complete.
    /// Batches must be imported in order.
    fn export_batch(
        &mut self,
        export: &mut Export,
        target_bytes: usize,
    ) -> Result<Option<Vec<u8>>, ReplicaError>;

    /// Like [`Self::export_batch`], with the heads that the batch ends at.
    fn export_chunk(
        &mut self,
        export: &mut Export,
        target_bytes: usize,
    ) -> Result<Option<ExportedChunk>, ReplicaError> {
        let batch = self.export_batch(export, target_bytes)?;
        let heads = Vec::new();
        Ok(batch.map(|batch| ExportedChunk { batch, heads }))
    }

    /// Encodes the newest message of a group's `export`, as an excerpt if the receiver lacks the entries
    /// before it. The export still includes it.
    fn export_newest_entry(
        &mut self,
        _export: &Export,
    ) -> Result<Option<ExportedChunk>, ReplicaError> {
        Ok(None)
    }

    /// Lists what the replica lacks before each run of `batch` whose log it knows.
    fn list_gaps(&mut self, _topic: &Topic, _batch: &[u8]) -> Result<Vec<Gap>, ReplicaError> {
        Ok(Vec::new())
    }

    /// Lists the gaps before the [live runs](ExcerptPlan::is_live) of `batch` that have one. That of an unknown
    /// log starts at 0. Only the first [`LIVE_PREFIX_LENGTH`] bytes of each log id are set.
    fn list_live_gaps(&mut self, _topic: &Topic, _batch: &[u8]) -> Result<Vec<Gap>, ReplicaError> {
        Ok(Vec::new())
    }

    /// Verifies `batch` and stores what belongs to `subscription`.
    fn import_batch(
        &mut self,
        subscription: &Subscription,
        batch: &[u8],
        origin: Origin,
    ) -> Result<ImportOutcome, ReplicaError>;

    /// Imports `batches` of distinct topics, which may be empty, and returns the outcome of each.
    /// Their signatures are verified together, which is faster than one batch at a time.
    fn import_batches(
        &mut self,
        batches: &[(&Subscription, &[u8])],
        origin: Origin,
    ) -> Result<Vec<ImportOutcome>, ReplicaError> {
        batches
            .iter()
            .map(|(subscription, batch)| match batch {
                [] => Ok(ImportOutcome::default()),
                _ => self.import_batch(subscription, batch, origin),
            })
            .collect()
    }

    /// Lists the root checks to send to peers, a few per user.
    fn list_root_checks(&mut self) -> Result<Vec<RootCheck>, ReplicaError> {
        Ok(Vec::new())
    }

    /// Imports a [root check](crate::batch::is_root_check) of `topic`, and returns the batch that
    /// answers it, if any.
    fn import_root_check(
        &mut self,
        _topic: &Topic,
        _batch: &[u8],
        _origin: Origin,
    ) -> Result<Option<Vec<u8>>, ReplicaError> {
        Ok(None)
    }

    /// Whether this replica mirrors the group `topic` and has no room for its messages.
    fn is_mirror_full(&self, _topic: &Topic) -> bool {
        false
    }

    /// Returns why the storage policy refuses more data of `author` in `topic`, if it does.
    fn check_author(
        &mut self,
        _topic: &Topic,
        _author: &UserId,
    ) -> Result<Option<RefusalReason>, ReplicaError> {
        Ok(None)
    }

    /// Removes from `export` what a receiver with `refusals` would drop. Revocations and fork proofs stay.
    fn omit_refused(
        &mut self,
        _export: &mut Export,
        _refusals: &[(UserId, RefusalReason)],
    ) -> Result<(), ReplicaError> {
        Ok(())
    }

    /// Follows [`Self::omit_refused`], and removes the deletion proofs that the receiver holds. It has
    /// a marker for each, and `has_marker` tells whether it has the given one.
    fn omit_known_proofs(
        &mut self,
        _export: &mut Export,
        _has_marker: &mut dyn FnMut(&Head) -> bool,
    ) -> Result<(), ReplicaError> {
        Ok(())
    }

    /// Whether `topic` is a group whose [packed](Export::is_packed) batches this replica can import.
    fn has_read_key(&self, _topic: &Topic) -> bool {
        false
    }

    /// Loads the record last saved for `topic`.
    fn load_topic_state(&self, _topic: &Topic) -> Result<Option<Vec<u8>>, ReplicaError> {
        Ok(None)
    }

    /// Saves a subscriber's record for `topic`, or deletes it. It is a hint.
    fn save_topic_state(
        &mut self,
        _topic: &Topic,
        _state: Option<&[u8]>,
    ) -> Result<(), ReplicaError> {
        Ok(())
    }

    /// Loads the record last saved for `peer`.
    fn load_peer_state(
        &mut self,
        peer: &PeerKey,
        kind: PeerStateKind,
    ) -> Result<Option<Vec<u8>>, ReplicaError>;

    /// Saves a record for `peer`. It is a hint: a crash or eviction may lose it.
    fn save_peer_state(
        &mut self,
        peer: &PeerKey,
        kind: PeerStateKind,
        state: &[u8],
    ) -> Result<(), ReplicaError>;
}
