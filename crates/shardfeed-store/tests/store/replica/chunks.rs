//! Chunks with their heads.

use shardfeed_core::batch::{BatchRecord, decode_batch};
use shardfeed_core::replica::{ExportedChunk, Gap};

use super::author::{Author, GROUP, create_member_store};
use super::*;

fn export_chunks(receiver: &mut Store, sender: &mut Store) -> Vec<ExportedChunk> {
    let requests = list_requests(receiver, sender, &GROUP.into());
    let mut export = sender.start_export(&GROUP.into(), requests, false).unwrap();
    std::iter::from_fn(|| sender.export_chunk(&mut export, 1_000).unwrap()).collect()
}

#[test]
fn each_chunk_names_the_heads_that_its_receiver_then_has() {
    let (mut holder, mut receiver) = (create_member_store(), create_member_store());
    for seed in 1..=3 {
        let mut author = Author::create_user(seed);
        for _ in 0..seed * 10 {
            author.write_messages(&["text".repeat(50).as_str()]);
            // A chunk ends only at a signature, and a pull keeps only the last one of a run.
            pull_compact(&mut holder, &mut author.store, &GROUP.into());
        }
    }
    let chunks = export_chunks(&mut receiver, &mut holder);
    assert!(chunks.len() > 6);
    for ExportedChunk { batch, heads } in chunks {
        let position = receiver.get_cursor().position;
        import_batches(&mut receiver, &GROUP.into(), &[batch]);
        let changes = receiver
            .list_changed_heads(&GROUP.into(), position)
            .unwrap();
        assert_eq!(changes.len(), heads.len());
        for change in changes {
            assert!(heads.contains(&(change.head.log_id, change.head.sequence)));
        }
    }
    assert_eq!(list_requests(&mut receiver, &mut holder, &GROUP.into()), []);
}

#[test]
fn a_chunk_has_one_compact_run_of_a_log_that_ends_near_its_target() {
    let (mut author, mut receiver) = (Author::create_user(1), create_member_store());
    author.write_messages(&["first"]);
    pull_compact(&mut receiver, &mut author.store, &GROUP.into());
    for _ in 0..4 {
        author.write_messages(&["text".repeat(70).as_str()]);
    }
    let chunks = export_chunks(&mut receiver, &mut author.store);
    let decode_chunk = |chunk: &ExportedChunk| decode_batch(&chunk.batch).unwrap();
    let records = Vec::from_iter(chunks.iter().flat_map(decode_chunk));
    assert!(
        matches!(records[..], [BatchRecord::CompactRun(_)]),
        "{records:?}"
    );
}

#[test]
fn newest_entry_arrives_as_an_excerpt_and_joins_the_prefix() {
    let (mut author, mut receiver) = (Author::create_user(1), create_member_store());
    let [.., log_id] = ["first", "second", "third"].map(|text| author.write_messages(&[text]));
    let requests = list_requests(&mut receiver, &mut author.store, &GROUP.into());
    let export = author.store.start_export(&GROUP.into(), requests, false);
    let chunk = author.store.export_newest_entry(&export.unwrap()).unwrap();
    import_batches(&mut receiver, &GROUP.into(), &[chunk.unwrap().batch]);
    let log = get_log(&receiver, GROUP, log_id);
    assert_eq!(log.head.sequence, 0);
    assert_eq!(read_texts(&receiver, &log, 3), ["third"]);
    pull_compact(&mut receiver, &mut author.store, &GROUP.into());
    assert!(!receiver.has_excerpt(&log).unwrap());
}

#[test]
fn gap_before_a_run_follows_the_local_head() {
    let [mut receiver, mut other] = [(); 2].map(|()| create_member_store());
    let mut author = Author::create_user(1);
    let log_id = author.write_messages(&["first"]);
    pull_compact(&mut receiver, &mut author.store, &GROUP.into());
    author.write_messages(&["second"]);
    pull_compact(&mut other, &mut author.store, &GROUP.into());
    author.write_messages(&["third"]);
    let batch = export_chunks(&mut other, &mut author.store).remove(0).batch;
    let sequences = 2..3;
    assert_eq!(
        receiver.list_gaps(&GROUP, &batch).unwrap(),
        [Gap { log_id, sequences }]
    );
    assert_eq!(create_member_store().list_gaps(&GROUP, &batch).unwrap(), []);
}

#[test]
fn repeated_chunks_are_duplicates_for_a_receiver_that_is_far_ahead() {
    let (mut author, mut receiver) = (Author::create_user(1), create_member_store());
    for _ in 0..40 {
        author.write_messages(&["text".repeat(200).as_str()]);
    }
    let chunks = export_chunks(&mut receiver, &mut author.store);
    let batches = Vec::from_iter(chunks.into_iter().map(|chunk| chunk.batch));
    import_batches(&mut receiver, &GROUP.into(), &batches);
    let outcome = import_batches(&mut receiver, &GROUP.into(), &batches);
    assert_eq!((outcome.stored_count, outcome.unlinked_count), (0, 0));
}
