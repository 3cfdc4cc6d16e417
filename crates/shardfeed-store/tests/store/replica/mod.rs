//! Replication between stores, without a sync session.

mod author;
mod bounds;
mod chunks;
mod convergence;
mod deletion;
mod deltas;
mod excerpts;
mod forks;
mod inboxes;
mod invalid_input;
mod roots;
mod transfer;

use shardfeed_core::log::{EntryKind, PayloadHeader};
use shardfeed_core::replica::{ImportOutcome, LogRequest, Origin, Replica};
use shardfeed_core::{LogId, Subscription, Topic};
use shardfeed_store::{LogRow, Store};

const TARGET_BYTES: usize = 64 * 1024;

/// Lists the heads of `sender` that `receiver` lacks or contradicts, as a session does.
fn list_requests(
    receiver: &mut Store,
    sender: &mut Store,
    subscription: &Subscription,
) -> Vec<LogRequest> {
    let topic = &subscription.topic;
    let local_heads = receiver.list_heads(subscription).unwrap();
    let mut requests = Vec::new();
    for remote in sender.list_heads(subscription).unwrap() {
        let log_id = remote.log_id;
        let mut remote_sequence = None;
        if let Ok(index) = local_heads.binary_search_by_key(&log_id, |head| head.log_id) {
            let local = local_heads[index];
            let shared_sequence = local.sequence.min(remote.sequence);
            let hashes = [&mut *receiver, &mut *sender].map(|store| {
                store
                    .get_head_hash(topic, &log_id, shared_sequence)
                    .unwrap()
            });
            if !matches!(hashes, [Some(left), Some(right)] if left != right) {
                if local.sequence >= remote.sequence {
                    continue;
                }
                remote_sequence = Some(local.sequence);
            }
        }
        requests.push(LogRequest {
            log_id,
            remote_sequence,
        });
    }
    requests
}

fn export_batches(
    receiver: &mut Store,
    sender: &mut Store,
    subscription: &Subscription,
    explicit: bool,
    target_bytes: usize,
) -> Vec<Vec<u8>> {
    let requests = list_requests(receiver, sender, subscription);
    let mut export = sender
        .start_export(subscription, requests, explicit)
        .unwrap();
    std::iter::from_fn(|| sender.export_batch(&mut export, target_bytes).unwrap()).collect()
}

fn import_batches(
    receiver: &mut Store,
    subscription: &Subscription,
    batches: &[Vec<u8>],
) -> ImportOutcome {
    let mut total = ImportOutcome::default();
    for batch in batches {
        let outcome = receiver
            .import_batch(subscription, batch, Origin::Link(1))
            .unwrap();
        total.stored_count += outcome.stored_count;
        total.duplicate_count += outcome.duplicate_count;
        total.unlinked_count += outcome.unlinked_count;
        total.refused_count += outcome.refused_count;
    }
    receiver.commit().unwrap();
    total
}

/// Transfers the difference in one compact export, which must suffice. Returns its size.
fn pull_compact(receiver: &mut Store, sender: &mut Store, subscription: &Subscription) -> usize {
    let batches = export_batches(receiver, sender, subscription, false, TARGET_BYTES);
    assert_eq!(
        import_batches(receiver, subscription, &batches).unlinked_count,
        0
    );
    assert_eq!(list_requests(receiver, sender, subscription), []);
    batches.iter().map(Vec::len).sum()
}

fn pull_once(
    receiver: &mut Store,
    sender: &mut Store,
    subscription: &Subscription,
    explicit: bool,
    target_bytes: usize,
) {
    let batches = export_batches(receiver, sender, subscription, explicit, target_bytes);
    import_batches(receiver, subscription, &batches);
}

/// Exchanges differences in both directions until the fingerprints are equal.
fn sync_stores(left: &mut Store, right: &mut Store, subscription: &Subscription) {
    for round in 0..4 {
        pull_once(left, right, subscription, round > 0, TARGET_BYTES);
        pull_once(right, left, subscription, round > 0, TARGET_BYTES);
    }
    assert_eq!(
        left.list_heads(subscription).unwrap(),
        right.list_heads(subscription).unwrap()
    );
    assert_eq!(
        left.get_fingerprint(subscription).unwrap(),
        right.get_fingerprint(subscription).unwrap()
    );
}

fn get_log(store: &Store, topic: Topic, log_id: LogId) -> LogRow {
    store
        .get_log(&topic, &log_id)
        .unwrap()
        .expect("the log is stored")
}

/// Returns the text of the content entries of `log` up to `last_sequence`.
fn read_texts(store: &Store, log: &LogRow, last_sequence: u64) -> Vec<String> {
    let entries = store.read_entries(log.key, 1..=last_sequence).unwrap();
    entries
        .iter()
        .filter(|entry| !entry.is_erased)
        .map(|entry| PayloadHeader::split_payload(&entry.payload).unwrap())
        .filter(|(header, _)| header.kind == EntryKind::Content)
        .map(|(_, body)| String::from_utf8(body.to_vec()).unwrap())
        .collect()
}

/// Returns the length of the prefix that is shown and not late.
fn get_valid_length(store: &Store, log: &LogRow) -> u64 {
    let is_valid = |sequence: &u64| !store.is_late(log, *sequence).unwrap();
    (1..=log.get_visible_length()).take_while(is_valid).count() as u64
}

fn read_valid_texts(store: &Store, topic: Topic, log_id: LogId) -> Vec<String> {
    let log = get_log(store, topic, log_id);
    read_texts(store, &log, get_valid_length(store, &log))
}

fn read_visible_texts(store: &Store, topic: Topic, log_id: LogId) -> Vec<String> {
    let log = get_log(store, topic, log_id);
    read_texts(store, &log, log.get_visible_length())
}
