//! Runs and payload headers.

use shardfeed_core::crypto::CryptoError;
use shardfeed_core::log::*;
use shardfeed_core::tree::Record;

use crate::fixture::{Author, TIMESTAMP_MS, build_payload};

#[test]
fn batch_verification_rejects_exactly_the_altered_runs() {
    let (leaf, mut writer) = Author::new(1).open_posts();
    writer.append_run(vec![build_payload("a")]).unwrap();
    let run = writer
        .append_run(["b", "c"].map(build_payload).into())
        .unwrap();
    let alterations: [fn(&mut Run); 7] = [
        |_| (),
        |run| run.log_id.0[0] ^= 1,
        |run| run.first_sequence += 1,
        |run| run.previous_hash.0[0] ^= 1,
        |run| run.entries.swap(0, 1),
        |run| run.entries.truncate(1),
        |run| run.signature.0[0] ^= 1,
    ];
    let results = verify_runs(alterations.map(|alter_run| {
        let mut altered = run.clone().into_inner();
        alter_run(&mut altered);
        (leaf.key, altered)
    }));
    assert_eq!(results[0], Ok(run));
    assert_eq!(
        results[1..],
        vec![Err(CryptoError::InvalidSignature.into()); 6]
    );
}

#[test]
fn deleted_payload_keeps_the_chain_verifiable() {
    let (leaf, mut writer) = Author::new(1).open_posts();
    let original = writer
        .append_run(["a", "b"].map(build_payload).into())
        .unwrap();
    let mut run = original.clone().into_inner();
    run.entries[0] = RunEntry::Deleted(run.entries[0].compute_digest());
    assert_eq!(run.verify(leaf.key).unwrap().hashes(), original.hashes());
}

#[test]
fn writer_signs_at_the_byte_and_entry_intervals() {
    let (leaf, mut writer) = Author::new(1).open_posts();
    let large = vec![build_payload(vec![0; SIGNATURE_INTERVAL_BYTES / 2]); 4];
    let small = vec![build_payload(""); MAX_RUN_ENTRIES + 1];
    let runs = writer.append_runs([large, small].concat()).unwrap();
    let entry_counts: Vec<_> = runs.iter().map(|run| run.entries.len()).collect();
    assert_eq!(entry_counts, [2, 2, MAX_RUN_ENTRIES, 1]);
    for pair in runs.windows(2) {
        assert_eq!(pair[1].previous_hash, pair[0].head().hash);
        assert_eq!(pair[1].first_sequence, pair[0].head().sequence + 1);
        pair[1].clone().into_inner().verify(leaf.key).unwrap();
    }
}

#[test]
fn invalid_payload_leaves_the_writer_unchanged() {
    let (_, mut writer) = Author::new(1).open_posts();
    let initial_head = writer.head();
    let result = writer.append_runs([vec![0; MAX_PAYLOAD_BYTES], vec![0; MAX_PAYLOAD_BYTES + 1]]);
    assert_eq!(
        result,
        Err(LogError::PayloadTooLarge(MAX_PAYLOAD_BYTES + 1))
    );
    let tombstone = PayloadHeader::new(EntryKind::Tombstone, 0, 0).build_payload(b"short");
    for payload in [vec![], vec![2], tombstone] {
        assert!(matches!(
            writer.append_runs([payload]),
            Err(LogError::MalformedPayload(_))
        ));
    }
    assert_eq!(
        writer.append_run(Vec::new()),
        Err(LogError::InvalidEntryCount(0))
    );
    assert_eq!(writer.head(), initial_head);
}

#[test]
fn sequences_out_of_range_are_rejected() {
    let (leaf, mut writer) = Author::new(1).open_posts();
    let run = writer
        .append_run(vec![build_payload("a")])
        .unwrap()
        .into_inner();
    for first_sequence in [0, MAX_SEQUENCE + 1, u64::MAX] {
        let result = Run {
            first_sequence,
            ..run.clone()
        }
        .verify(leaf.key);
        assert_eq!(result, Err(LogError::InvalidSequence(first_sequence)));
    }
}

#[test]
fn kind_code_2_closes_a_log_without_a_body_and_is_compressed_content_with_one() {
    let close = PayloadHeader::new(EntryKind::Close, 5, 0);
    let compressed = PayloadHeader {
        is_compressed: true,
        ..PayloadHeader::new(EntryKind::Content, 5, 0)
    };
    for (header, payload) in [(close, &[2, 5][..]), (compressed, &[2, 5, 0])] {
        assert_eq!(header.build_payload(&payload[2..]), payload);
        assert_eq!(
            PayloadHeader::split_payload(payload),
            Ok((header, &payload[2..]))
        );
    }
}

#[test]
fn header_is_compact_and_orders_entries_under_any_wall_clock() {
    assert_eq!(build_payload("").len(), 7);
    for (timestamp_ms, latest_clock, expected_clock) in [
        (TIMESTAMP_MS, 5, TIMESTAMP_MS),
        (0, TIMESTAMP_MS, TIMESTAMP_MS + 1),
        (u64::MAX, 0, MAX_CLOCK),
        (0, u64::MAX, MAX_CLOCK),
    ] {
        let header = PayloadHeader::new(EntryKind::Content, timestamp_ms, latest_clock);
        assert_eq!(header.logical_clock, expected_clock);
        assert_eq!(PayloadHeader::from_bytes(&header.to_bytes()), Ok(header));
    }
}
