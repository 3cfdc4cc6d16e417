use proptest::prelude::*;
use rand::SeedableRng;

use super::*;
use crate::codec::DecodeError;
use crate::log::PayloadDigest;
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

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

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
fn records_that_omit_repeated_fields_round_trip() {
    let rng = &mut SeededRng::seed_from_u64(1);
    let (user, device, other) = (
        UserKeys::generate(rng),
        DeviceKeys::generate(rng),
        DeviceKeys::generate(rng),
    );
    let (mut root, _) = RootState::create_user(&user, &device);
    root.append_entry(&device, other.build_link_operation())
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
