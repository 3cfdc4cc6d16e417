use proptest::prelude::*;
use rand::SeedableRng;

use super::*;
use crate::codec::{DecodeError, write_varint};
use crate::crypto::TAG_BYTES;
use crate::log::{EntryKind, MAX_CLOCK, PayloadDigest, PayloadHeader};
use crate::tree::{DeviceKeys, LeafSpec, RootState, TreeWriter, UserKeys};
use crate::{LogId, SeededRng};

fn generate_run() -> impl Strategy<Value = Run> {
    let entry = (
        proptest::collection::vec(any::<u8>(), 1..300),
        any::<bool>(),
    )
        .prop_map(|(payload, is_deleted)| {
            if is_deleted {
                RunEntry::Deleted(PayloadDigest::from_payload(&payload))
            } else {
                RunEntry::Payload(payload)
            }
        });
    (
        any::<[u8; 32]>(),
        2..1u64 << 40,
        proptest::collection::vec(entry, 1..4),
    )
        .prop_map(|(bytes, first_sequence, entries)| Run {
            log_id: LogId(bytes),
            first_sequence,
            previous_hash: Hash(bytes),
            entries,
            signature: [bytes; 2].into(),
        })
}

/// Generates a run whose payloads often share their kind, or the start of their bodies.
fn generate_similar_run() -> impl Strategy<Value = Run> {
    let kind_and_offset = prop_oneof![0..2_u64, any::<u64>()];
    let timestamp_ms = prop_oneof![0..1000_u64, MAX_CLOCK - 3..MAX_CLOCK + 2];
    let body = proptest::collection::vec(0..2_u8, 0..4);
    let entry = (kind_and_offset, timestamp_ms, body).prop_map(|(first, second, body)| {
        let mut payload = Vec::new();
        write_varint(&mut payload, first);
        write_varint(&mut payload, second);
        RunEntry::Payload([payload, body].concat())
    });
    (generate_run(), proptest::collection::vec(entry, 1..4))
        .prop_map(|(run, entries)| Run { entries, ..run })
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn a_decoded_packed_entry_has_a_valid_header(difference: u64, offset: u64, shifts in [0..64_u32, 0..64]) {
        let [key, _] = generate_epoch_keys();
        let mut batch = pack_runs(&[create_group_run(&[b"text"], &key)], &key);
        batch.extend([tag::PACKED_ENTRY, 0, 0, 0]);
        write_varint(&mut batch, difference >> shifts[0] | 1);
        write_varint(&mut batch, offset >> shifts[1]);
        batch.extend([0; 64]);
        match decode_batch_with_key(&batch, Some(&key)).as_deref() {
            Ok([_, BatchRecord::CompactRun(run)]) => {
                let (header, _) = PayloadHeader::split_payload(run.entries[0].payload().unwrap())?;
                prop_assert_eq!(header.logical_clock - header.timestamp_ms, offset >> shifts[1]);
            }
            result => prop_assert_eq!(result, Err(&DecodeError::Invalid("logical clock"))),
        }
    }

    #[test]
    fn relative_entries_round_trip_beside_payloads_without_a_header(
        runs in proptest::collection::vec(prop_oneof![generate_run(), generate_similar_run()], 1..8),
    ) {
        let mut writer = BatchWriter::default();
        for (index, run) in runs.iter().enumerate() {
            match index % 3 {
                2 => writer.write_detached_run(run, 2, &AUTHOR),
                _ => writer.write_compact_run(run, 2),
            }
        }
        let records = decode_batch(&writer.into_bytes())?;
        prop_assert_eq!(records.len(), runs.len());
        for (record, expected) in records.iter().zip(&runs) {
            prop_assert!(matches!(record, BatchRecord::CompactRun(run) if run.entries == expected.entries));
        }
    }

    #[test]
    fn runs_round_trip(run in generate_run(), prefix_length in 1..=8usize, receiver_lead in 0..16u64) {
        let mut writer = BatchWriter::default();
        writer.write_explicit_run(&run);
        writer.write_compact_run(&run, prefix_length);
        let records = decode_batch(&writer.into_bytes())?;
        let [BatchRecord::ExplicitRun(explicit), BatchRecord::CompactRun(compact)] = &records[..] else {
            panic!("unexpected records {records:?}");
        };
        prop_assert_eq!(explicit, &run);
        prop_assert!(compact.log_prefix.len() >= prefix_length);
        prop_assert!(run.log_id.0.starts_with(&compact.log_prefix));
        prop_assert_eq!((&compact.entries, compact.signature), (&run.entries, run.signature));
        let head_sequence = run.first_sequence - 1 + receiver_lead;
        let resolved = compact.first_sequence.resolve_sequence(head_sequence);
        prop_assert_eq!(resolved, Some(run.first_sequence));
    }
}

#[test]
fn compact_entry_matches_its_test_vector() {
    let run = Run {
        log_id: LogId([0xab; 32]),
        first_sequence: 21,
        previous_hash: Hash([1; 32]),
        entries: vec![RunEntry::Payload(vec![0, 7, b'x'])],
        signature: Signature([9; 64]),
    };
    let mut writer = BatchWriter::default();
    writer.write_compact_run(&run, 1);
    assert_eq!(
        writer.into_bytes(),
        [&[0x94, 0xab, 0xab, 3, 0, 7, b'x'][..], &[9; 64]].concat()
    );
}

#[test]
fn relative_entries_match_their_test_vector() {
    let payloads = [vec![0, 7, 1, 2, b'x'], vec![0, 5, 1, 2, b'y']];
    let run = Run {
        entries: payloads.map(RunEntry::Payload).into(),
        ..create_group_run(&[], &generate_epoch_keys()[0])
    };
    let mut writer = BatchWriter::default();
    writer.write_compact_run(&run, 1);
    let entries = [4, 0x1d, 1, 1, 2, b'x', 2, 0x0b, 0, b'y'];
    assert_eq!(
        writer.into_bytes(),
        [&[0x10, 0x40, 0xab, 0xab, 1, 2][..], &entries, &[9; 64]].concat()
    );
}

#[test]
fn a_mirror_adds_at_most_24_bytes_to_an_entry_and_its_signature() {
    let [key, _] = generate_epoch_keys();
    let create_run = |index: u64| {
        let header = PayloadHeader::new(EntryKind::Content, 1_800_000_000_000 - index * 200_000, 0);
        let body = key.seal_content(&AUTHOR, &[index as u8; 200]).unwrap();
        Run {
            entries: vec![RunEntry::Payload(header.build_payload(&body))],
            ..create_group_run(&[], &key)
        }
    };
    let runs = Vec::from_iter((0..100).map(create_run));
    let overhead = pack_runs(&runs, &key.to_sync_only()).len() / runs.len() - 200 - 64;
    assert!(overhead <= 24, "{overhead} bytes per entry");
}

#[test]
fn records_that_omit_repeated_fields_round_trip() {
    let rng = &mut SeededRng::seed_from_u64(1);
    let (user, device, other) = (
        UserKeys::generate(rng),
        DeviceKeys::generate(rng),
        DeviceKeys::generate(rng),
    );
    let (mut root, _) = RootState::create_user(&user, &device);
    root.append_entry(&device, other.build_enroll_operation())
        .unwrap();
    let [first, second] =
        [&device, &other].map(|keys| root.certify_device(keys.device_id()).unwrap());
    let mut expected = vec![
        BatchRecord::Certificate(Box::new(first.clone())),
        BatchRecord::DeviceProof(second.proof.clone()),
    ];
    let mut writer = BatchWriter::default();
    writer.write_certificate(first);
    writer.write_certificate(second);
    for keys in [device, other] {
        let mut tree = TreeWriter::new(user.user_id(), keys, 5);
        for (purpose, instance) in [("posts", 0), ("posts", 1), ("likes", 0)] {
            let (entry, ..) = tree
                .announce_log(&LeafSpec::for_purpose(purpose).with_instance(instance))
                .unwrap();
            writer.write_shard_entry(&entry);
            expected.push(BatchRecord::ShardEntry(entry.into_inner()));
        }
    }
    assert_eq!(decode_batch(&writer.into_bytes()), Ok(expected));
}

#[test]
fn malformed_batches_name_the_cause() {
    assert_eq!(
        decode_batch(&[0xff]),
        Err(DecodeError::Invalid("record tag"))
    );
    assert_eq!(
        decode_batch(&[tag::SHARD_ENTRY_SAME_SHARD]),
        Err(DecodeError::Invalid("reference to an earlier record"))
    );
    assert_eq!(
        decode_batch(&[tag::COMPACT_RUN, 0, 0, 1, 0]),
        Err(DecodeError::Invalid("run entry count"))
    );
    assert!(matches!(
        decode_batch(&vec![0; MAX_BATCH_BYTES + 1]),
        Err(DecodeError::LimitExceeded {
            field: "batch length",
            ..
        })
    ));
}

const AUTHOR: UserId = UserId([3; 32]);

/// Returns a run with one entry per content. Its timestamps alternately fall and rise.
fn create_group_run(contents: &[&[u8]], epoch_key: &EpochKey) -> Run {
    let entries = (0..).zip(contents).map(|(index, content)| {
        let timestamp_ms = 1_800_000_000_000 - index % 2 * 70_000;
        let header = PayloadHeader::new(EntryKind::Content, timestamp_ms, 1_799_999_999_000);
        RunEntry::Payload(header.build_payload(&epoch_key.seal_content(&AUTHOR, content).unwrap()))
    });
    Run {
        log_id: LogId([0xab; 32]),
        first_sequence: 1,
        previous_hash: Hash::default(),
        entries: entries.collect(),
        signature: Signature([9; 64]),
    }
}

fn pack_runs(runs: &[Run], epoch_key: &EpochKey) -> Vec<u8> {
    let mut writer = BatchWriter::new_packed(epoch_key);
    for run in runs {
        writer.write_packed_run(run, 2, &AUTHOR);
    }
    let max_length = writer.len();
    let batch = writer.into_bytes();
    assert!(batch.len() <= max_length);
    batch
}

fn generate_epoch_keys() -> [EpochKey; 2] {
    [1, 2].map(|seed| EpochKey::generate(&mut SeededRng::seed_from_u64(seed)))
}

#[test]
fn packed_runs_round_trip_beside_entries_that_do_not_open() {
    let [key, other_key] = generate_epoch_keys();
    let mut runs = [
        create_group_run(&[&b"text"[..]; 20], &key),
        create_group_run(&[b"earlier epoch"], &other_key),
        create_group_run(&[b"1", b"2"], &key),
        create_group_run(&[b""], &key),
        create_group_run(&[b"3"], &key),
    ];
    runs[2].entries[0] = RunEntry::Deleted(PayloadDigest::from_payload(b"deleted"));
    for runs in runs.chunks(1).chain([&runs[..]]) {
        let records = decode_batch_with_key(&pack_runs(runs, &key), Some(&key)).unwrap();
        assert_eq!(records.len(), runs.len());
        for (record, expected) in records.into_iter().zip(runs) {
            let BatchRecord::CompactRun(run) = record else {
                panic!("unexpected record {record:?}");
            };
            assert_eq!(run.into_signed_entries(&AUTHOR), expected.entries);
        }
    }
}

#[test]
fn compressed_entries_of_any_length_round_trip_and_padded_ones_are_packed() {
    let [key, _] = generate_epoch_keys();
    for (length, is_packed) in [(0, false), (8, true), (13, false), (1024, true)] {
        let mut run = create_group_run(&[&vec![7; length], b"text"], &key);
        let (mut header, body) =
            PayloadHeader::split_payload(run.entries[0].payload().unwrap()).unwrap();
        header.is_compressed = true;
        run.entries[0] = RunEntry::Payload(header.build_payload(body));
        let batch = pack_runs(std::slice::from_ref(&run), &key);
        assert_eq!(batch[0] == tag::CONTENT_BLOCK, is_packed, "length {length}");
        let records = decode_batch_with_key(&batch, Some(&key)).unwrap();
        let [BatchRecord::CompactRun(decoded)] = &records[..] else {
            panic!("unexpected records {records:?}");
        };
        assert_eq!(decoded.clone().into_signed_entries(&AUTHOR), run.entries);
    }
}

#[test]
fn a_compressed_entry_cannot_exceed_the_content_block() {
    let [key, _] = generate_epoch_keys();
    let mut batch = pack_runs(&[create_group_run(&[b"text"], &key)], &key);
    // The block, then the tag and the prefix of the entry.
    let length_index = 2 + usize::from(batch[1]) + 3;
    assert_eq!(
        std::mem::replace(&mut batch[length_index], 1 << 1 | 1),
        4 << 1
    );
    assert_eq!(
        decode_batch_with_key(&batch, Some(&key)),
        Err(DecodeError::Invalid("entry length"))
    );
}

#[test]
fn a_packed_batch_has_one_seal() {
    let [key, _] = generate_epoch_keys();
    let runs = [create_group_run(&[&b"text"[..]; 20], &key)];
    let saved_bytes = pack_runs(&runs, &key.to_sync_only()).len() - pack_runs(&runs, &key).len();
    assert!(saved_bytes >= 19 * TAG_BYTES, "{saved_bytes} bytes");
}

#[test]
fn only_the_epoch_secret_opens_a_packed_batch() {
    let [key, other_key] = generate_epoch_keys();
    let batch = pack_runs(&[create_group_run(&[b"secret"], &key)], &key);
    assert!(!batch.windows(6).any(|window| window == b"secret"));
    for wrong_key in [None, Some(&other_key), Some(&key.to_sync_only())] {
        assert_eq!(
            decode_batch_with_key(&batch, wrong_key),
            Ok(vec![BatchRecord::Unreadable])
        );
    }
}

#[test]
fn a_packed_entry_cannot_exceed_the_content_block() {
    let [key, _] = generate_epoch_keys();
    let mut batch = pack_runs(&[create_group_run(&[b"text"], &key)], &key);
    batch.extend([tag::PACKED_ENTRY, 0, 0, 1 << 1, 0]);
    assert!(matches!(
        decode_batch_with_key(&batch, Some(&key)),
        Err(DecodeError::LimitExceeded {
            field: "entry length",
            ..
        })
    ));
}

#[test]
fn a_truncated_batch_omits_the_contents_of_later_runs() {
    let [key, _] = generate_epoch_keys();
    let runs = [b"first", b"later"].map(|content| create_group_run(&[content], &key));
    let mut writer = BatchWriter::new_packed(&key);
    writer.write_packed_run(&runs[0], 2, &AUTHOR);
    let length = writer.get_length();
    writer.write_packed_run(&runs[1], 2, &AUTHOR);
    assert_eq!(
        writer.into_truncated_bytes(length),
        pack_runs(&runs[..1], &key)
    );
}
