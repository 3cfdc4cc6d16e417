//! Unsigned rows, which the row API accepts.

use rand::SeedableRng;
use shardfeed_core::log::{EntryKind, PayloadHeader};
use shardfeed_core::replica::{Head, Origin};
use shardfeed_core::{GroupId, Hash, LogId, SeededRng, Topic, UserId};
use shardfeed_store::testing::{NewLog, UnverifiedWrites};
use shardfeed_store::{EntryRow, LogKind, LogRow, Scope, Store, StoreError};

pub(crate) const AUTHOR: UserId = UserId([1; 32]);
pub(crate) const OTHER_AUTHOR: UserId = UserId([2; 32]);
pub(crate) const GROUP: GroupId = GroupId([3; 32]);
pub(crate) const TOPIC: Topic = Topic::User(AUTHOR);

pub(crate) fn create_rng(seed: u64) -> SeededRng {
    SeededRng::seed_from_u64(seed)
}

pub(crate) fn create_store() -> Store {
    Store::open_in_memory(&mut create_rng(0)).unwrap()
}

pub(crate) fn describe_log(index: u64, author: UserId, purpose: &str) -> NewLog<'static> {
    let log_id = LogId(blake3::hash(&index.to_le_bytes()).into());
    NewLog {
        topic: Topic::User(author),
        head: Head {
            log_id,
            sequence: 0,
            hash: Hash(log_id.0),
        },
        kind: LogKind::Public,
        scope: Scope::Purpose(purpose.into()),
        author,
        certificate: b"certificate",
    }
}

pub(crate) fn insert_log(store: &mut Store, index: u64, author: UserId, purpose: &str) -> LogRow {
    store
        .insert_log(describe_log(index, author, purpose), Origin::Local)
        .unwrap()
}

pub(crate) fn insert_group_log(store: &mut Store, index: u64, author: UserId) -> LogRow {
    let new_log = NewLog {
        topic: Topic::Group(GROUP),
        kind: LogKind::Group,
        scope: Scope::Complete,
        ..describe_log(index, author, "")
    };
    store.insert_log(new_log, Origin::Local).unwrap()
}

pub(crate) fn create_entry(
    log: &LogRow,
    sequence: u64,
    timestamp_ms: u64,
    body: &[u8],
) -> EntryRow {
    EntryRow {
        sequence,
        hash: Hash(blake3::hash(&log.head.hash.0).into()),
        signature: Some([7; 64]),
        payload: PayloadHeader::new(EntryKind::Content, timestamp_ms, 0).build_payload(body),
        is_erased: false,
    }
}

pub(crate) fn try_append(
    store: &mut Store,
    log: &mut LogRow,
    timestamp_ms: u64,
    body: &[u8],
) -> Result<(), StoreError> {
    let entry = create_entry(log, log.head.sequence + 1, timestamp_ms, body);
    store.append_entries(log, &[entry], Origin::Local)
}

pub(crate) fn append_entry(store: &mut Store, log: &mut LogRow, timestamp_ms: u64) {
    try_append(store, log, timestamp_ms, b"{}").unwrap();
}

pub(crate) fn finish_maintenance(store: &mut Store) {
    while store.needs_maintenance() {
        store.run_maintenance().unwrap();
        store.commit().unwrap();
    }
}
