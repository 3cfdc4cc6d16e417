//! The size of a batch, and the space and work that importing one takes.

use shardfeed_core::batch::{BatchWriter, MAX_BATCH_BYTES};
use shardfeed_core::log::Tombstone;
use shardfeed_core::replica::Head;
use shardfeed_core::tree::{
    Cutoff, DeviceCertificate, LeafSpec, Record, RootOperation, TreeWriter,
};
use shardfeed_core::{DeviceId, Hash};
use shardfeed_store::{AttributeOwner, EvictedTopic};

use super::author::{Author, create_device_keys};
use super::*;
use crate::fixtures::create_store;

fn measure_records(store: &Store, topic: Topic) -> usize {
    let records = store
        .list_records(AttributeOwner::Topic(topic), &[])
        .unwrap();
    records.iter().map(|(_, value)| value.len()).sum()
}

/// Links `device_count` devices that write nothing.
fn link_devices(author: &mut Author, device_count: u64) -> Vec<DeviceId> {
    let link_device = |index| {
        let device = create_device_keys(100 + index);
        author.append_root(device.build_enroll_operation());
        device.device_id()
    };
    (0..device_count).map(link_device).collect()
}

/// Makes the root head an entry of 75 kB.
fn append_large_root_entry(author: &mut Author, device_id: DeviceId) {
    let heads = (0..3000_u32).map(|index| Head {
        log_id: LogId(*blake3::hash(&index.to_le_bytes()).as_bytes()),
        sequence: 1,
        hash: Hash::default(),
    });
    author.append_root(RootOperation::RevokeDevice(
        device_id,
        Cutoff::from_heads(heads),
    ));
}

fn build_certificate_batch(author: &mut Author, device_ids: &[DeviceId]) -> Vec<u8> {
    let state = author.store.load_root_state(&author.user_id).unwrap();
    let mut writer = BatchWriter::default();
    for device_id in device_ids {
        let certificate: DeviceCertificate = state.certify_device(*device_id).unwrap();
        writer.write_certificate(certificate);
    }
    writer.into_bytes()
}

#[test]
fn long_run_behind_deletion_proofs_stays_within_the_batch_limit() {
    let mut author = Author::create_user(1);
    let large_texts = ["a".repeat(54_000), "b".repeat(131_000)];
    let mut texts = vec![""; 998];
    texts.extend(large_texts.iter().map(String::as_str));
    let log_id = author.write_public("posts", &texts);
    let subscription = author.select_all_purposes();
    for sequence in 1..=998 {
        author.write_tombstone(&LeafSpec::for_purpose("posts"), log_id, sequence);
        if sequence % 50 == 0 {
            let mut follower = create_store();
            pull_compact(&mut follower, &mut author.store, &subscription);
            let texts = read_visible_texts(&follower, subscription.topic, log_id);
            assert!(texts.ends_with(&large_texts));
        }
    }
}

#[test]
fn long_run_behind_a_large_certificate_stays_within_the_batch_limit() {
    let mut author = Author::create_user(1);
    let device_id = link_devices(&mut author, 1)[0];
    append_large_root_entry(&mut author, device_id);
    author.write_messages(&[&"a".repeat(60_000), &"b".repeat(131_000)]);
    let (subscription, mut member) = (author::GROUP.into(), author::create_member_store());
    let batches = export_batches(
        &mut member,
        &mut author.store,
        &subscription,
        false,
        TARGET_BYTES,
    );
    assert!(batches.iter().all(|batch| batch.len() <= MAX_BATCH_BYTES));
    pull_compact(&mut member, &mut author.store, &subscription);
}

#[test]
fn proofs_of_one_run_take_linear_space_that_is_charged_and_evicted() {
    let mut author = Author::create_user(1);
    let log_id = author.write_public("posts", &["deleted", "deleted"]);
    let tombstones = [1, 2]
        .into_iter()
        .chain(2000..3000)
        .map(|sequence| Tombstone {
            log_id,
            sequence,
            entry_hash: None,
        });
    let bodies = Vec::from_iter(tombstones.map(|tombstone| tombstone.to_bytes()));
    author.write_entries(
        &LeafSpec::for_purpose("posts"),
        EntryKind::Tombstone,
        &bodies,
    );
    let (topic, mut relay) = (author.topic(), create_store());
    let batch_bytes = pull_compact(&mut relay, &mut author.store, &topic.into());
    assert!(read_visible_texts(&relay, topic, log_id).is_empty());
    assert!(measure_records(&relay, topic) < 10 * batch_bytes);

    let get_stored_bytes = |store: &Store| {
        store
            .get_author_usage(&author.user_id)
            .unwrap()
            .stored_bytes
    };
    let stored_bytes = get_stored_bytes(&relay);
    assert!(stored_bytes > measure_records(&relay, topic) as u64);
    let [(_, byte_count), _] = relay.measure_public_topics(author.user_id).unwrap();
    relay
        .evict_topic(EvictedTopic { topic, byte_count })
        .unwrap();
    while relay.free_deleted_data().unwrap() {}
    assert_eq!(get_stored_bytes(&relay), stored_bytes - byte_count);
    assert!(measure_records(&relay, topic) < 1000);
}

#[test]
fn certificates_count_against_the_quota_within_their_batch() {
    let mut author = Author::create_user(1);
    let device_ids = link_devices(&mut author, 60);
    append_large_root_entry(&mut author, device_ids[0]);
    let batch = build_certificate_batch(&mut author, &device_ids[1..]);
    let mut relay = create_store();
    let mut policy = relay.get_policy();
    policy.author_bytes_max = 500_000;
    relay.set_policy(policy, None);
    import_batches(&mut relay, &author.topic().into(), &[batch]);
    assert!(measure_records(&relay, author.topic()) < 500_000 + MAX_BATCH_BYTES);
}

#[test]
fn revocations_in_one_batch_read_a_linear_number_of_rows() {
    let [few, many] = [50, 200].map(|device_count| {
        let mut author = Author::create_user(1).link_device(2);
        assert!(author.become_primary());
        let device_ids = link_devices(&mut author, device_count);
        for device_id in &device_ids {
            author.append_root(RootOperation::RevokeDevice(*device_id, Vec::new()));
        }
        let batch = build_certificate_batch(&mut author, &device_ids);
        let mut relay = create_store();
        import_batches(&mut relay, &author.topic().into(), &[batch]);
        relay.get_read_row_count()
    });
    assert!(many < 5 * few, "{few} and {many} rows");
}

#[test]
fn tips_in_one_batch_copy_a_bounded_number_of_entries() {
    let (mut author, spec) = (Author::create_user(1), LeafSpec::for_purpose("posts"));
    author.write_public("posts", &["other branch"]);
    let derive_writer = || {
        TreeWriter::new(author.user_id, author.device.clone(), 1)
            .derive_log(&spec)
            .1
    };
    let build_payload =
        |timestamp_ms| PayloadHeader::new(EntryKind::Content, timestamp_ms, 0).build_payload(&[]);
    let (mut branch, mut batch) = (derive_writer(), BatchWriter::default());
    for run in branch.append_runs((0..4096).map(build_payload)).unwrap() {
        batch.write_explicit_run(&run);
    }
    for timestamp_ms in 0..50 {
        let mut tip = derive_writer();
        tip.resume_after(branch.head().sequence, branch.head().hash);
        batch.write_explicit_run(&tip.append_run(vec![build_payload(timestamp_ms)]).unwrap());
    }
    let subscription = author.topic().into();
    import_batches(&mut author.store, &subscription, &[batch.into_bytes()]);
    let written_row_count = author.store.get_last_position();
    assert!(written_row_count < 50_000, "{written_row_count} rows");
}
