//! Shardfeed's durable storage and queries, on SQLite.
//!
//! Writes join one implicit transaction and are visible to reads at once. [`Store::commit`] makes
//! them durable with one fsync and reports the heads that advanced. The store never reads a clock
//! or operating system randomness.

#![forbid(unsafe_code)]

mod attributes;
mod authors;
mod backup;
mod blobs;
mod database;
mod directory;
mod disk;
mod entries;
mod error;
mod fingerprint;
mod heads;
mod hosted;
mod late;
mod log_row;
mod logs;
mod maintenance;
mod migration;
mod mirrored_groups;
mod open;
mod peer_state;
mod policy;
mod query;
mod recovery;
mod replica;
mod starts;
mod table;
mod tables;
#[cfg(feature = "testing")]
pub mod testing;
mod topics;
mod transaction;
mod wal;

pub use attributes::{AttributeOwner, KeyValue};
pub use authors::AuthorUsage;
pub use backup::{
    CheckStart, IntegrityCheck, Snapshot, extract_backup, extract_edited_backup,
    list_damaged_stores,
};
pub use blobs::{
    BlobArea, BlobPath, BlobStorage, BlobStore, BlobTransfer, BlobUpload, DEFAULT_BLOB_CACHE_BYTES,
    DatabaseStorage, MIN_BLOB_BYTES,
};
pub use directory::{
    DATABASE_FILE_NAME, LOCK_FILE_NAME, create_private_directory, sync_parent_directory,
};
pub use entries::EntryRow;
pub use error::StoreError;
pub(crate) use heads::ScopeFilter;
pub use hosted::HostFiles;
pub(crate) use log_row::NewLog;
pub use log_row::{LogKey, LogKind, LogRow, Scope};
pub use mirrored_groups::{GroupCapacity, GroupSize};
pub use policy::{MAX_AUTHOR_COUNT, Refusal, StoragePolicy, UserList};
pub use query::{
    ContentEntry, DeletedEntry, EntryCursor, EntryFilter, EntryPage, EntryRange, EntryTerms,
    LogCache, LogFilter, Order, Page, ReadState, RelatedEntry, Relation,
    UNINDEXED_POSITION_COUNT_MAX, UnreadEntries,
};
pub use recovery::{
    DamageReport, IDENTITY_KEY, IDENTITY_NAMESPACE, IncompleteLog, UnsignedEntries,
};
pub use replica::{
    DeletionCount, EvictedTopic, ImportError, Insertion, MAX_BRANCHES, MAX_INBOX_ENVELOPES,
    UNKNOWN_LINKER_ID,
};
pub use starts::StartRecord;
pub use table::{Durability, FixedKey, PrefixedKey, Table, TableInfo, TableKey, TableOwner};
pub use tables::iter_store_tables;
pub use transaction::Savepoint;

/// One node's database.
pub struct Store {
    database: database::Database,
    /// `None` for a store in memory. Declared after `database`, so the lock is released last.
    directory: Option<std::sync::Arc<directory::LockedDirectory>>,
    /// Whether [`Store::open_hosted`] opened the store.
    is_hosted: bool,
    value_backup: recovery::ValueBackupState,
    commit_recorder: recovery::CommitRecorder,
    incarnation: u64,
    wall_clock: query::WallClock,
    new_topics: replica::new_topics::NewTopics,
    is_disk_full: bool,
    /// Whether a file did not fit on the disk, which is still nearly full.
    is_file_refused: bool,
    /// The least free space since a commit or a file last failed for lack of it.
    full_disk_free_bytes: Option<u64>,
    /// Replaces the table `entries` in the source of a rebuild.
    damaged_entries: Option<recovery::DamagedEntries>,
    /// Set while a rebuild imports logs whose limits it has yet to copy. No tombstone is applied meanwhile.
    is_salvaging: bool,
    redaction: recovery::Redaction,
    /// Set until a commit has recorded that the store was opened.
    pending_start: Option<starts::Start>,
    /// The number of rows that [`Store::create_savepoint`] has flushed.
    savepoint_row_count: u64,
    /// Whether the WAL holds deleted bytes, or a snapshot has suspended checkpoints.
    needs_checkpoint: bool,
    /// The WAL length at which a commit runs a checkpoint.
    checkpoint_page_count: u64,
    page_bytes: u64,
    /// False only if the table `excerpts` is empty.
    may_have_excerpts: bool,
    excerpt_topics: std::collections::BTreeSet<shardfeed_core::Topic>,
    /// The arrival position at the last commit.
    committed_position: u64,
    /// Whether [`Store::run_maintenance`] may have work.
    needs_maintenance: bool,
    blobs: std::sync::Arc<BlobStore>,
    /// The logs of which an entry was erased or deleted.
    shrunk_logs: std::collections::BTreeMap<(shardfeed_core::Topic, shardfeed_core::LogId), LogRow>,
    /// Application entries as they were before a tombstone erased them.
    erased_entries: Vec<ContentEntry>,
    /// Set on a relay. It distinguishes the link ids of this start from earlier ones.
    link_id_salt: Option<u64>,
    /// Contains the author of every entry after `committed_position`.
    uncommitted_authors: std::collections::BTreeSet<shardfeed_core::UserId>,
    new_forks: Vec<shardfeed_core::LogId>,
    policy: StoragePolicy,
    budget: policy::BudgetState,
    /// The user whose data `policy` does not limit.
    owner: Option<shardfeed_core::UserId>,
    counters: transaction::Counters,
    changes: Vec<transaction::PendingChange>,
    /// The number of leading `changes` that `take_unhandled_changes` has returned.
    handled_change_count: usize,
    shown_entries: query::ShownEntries,
    topics: topics::TopicCache,
    topic_revisions: query::TopicRevisions,
    last_insertion: Option<logs::LastInsertion>,
    /// The last topic that was found to have no tombstone that waits for its target.
    topic_without_pending_tombstones: Option<shardfeed_core::Topic>,
    pending_usage: authors::PendingUsage,
    peer_states: peer_state::PendingPeerStates,
    root_states: replica::RootStateCache,
    mirrored_groups: mirrored_groups::MirroredGroups,
    /// The current epoch of each group that this device replicates.
    epoch_keys:
        std::collections::BTreeMap<shardfeed_core::GroupId, shardfeed_core::group::EpochKey>,
}

impl std::fmt::Debug for Store {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .debug_struct("Store")
            .field("directory", &self.get_directory())
            .field("cursor", &self.read_cursor())
            .finish_non_exhaustive()
    }
}
