//! Tombstones.

use shardfeed_core::batch::{BatchRecord, BatchWriter, decode_batch};
use shardfeed_core::log::RunEntry;
use shardfeed_core::tree::LeafSpec;

use super::author::{Author, GROUP, GROUP_ID, get_announcement_key};
use super::*;
use crate::fixtures::create_store;

#[test]
fn deleted_payload_leaves_holders_and_never_reaches_a_new_follower() {
    for is_other_device in [false, true] {
        let mut primary = Author::create_user(1);
        let log_id = primary.write_public("posts", &["a", "secret", "c"]);
        let (subscription, mut holder, mut newcomer) = (
            primary.select_purpose("posts"),
            create_store(),
            create_store(),
        );
        pull_compact(&mut holder, &mut primary.store, &subscription);
        let mut deleter = if is_other_device {
            primary.link_device(2)
        } else {
            primary
        };
        deleter.write_tombstone(&LeafSpec::for_purpose("posts"), log_id, 2);
        pull_compact(&mut holder, &mut deleter.store, &subscription);
        let batches = export_batches(&mut newcomer, &mut holder, &subscription, false, 1);
        assert!(
            !batches
                .concat()
                .windows(6)
                .any(|window| window == b"secret")
        );
        import_batches(&mut newcomer, &subscription, &batches);
        for store in [&deleter.store, &holder, &newcomer] {
            assert_eq!(
                read_visible_texts(store, subscription.topic, log_id),
                ["a", "c"]
            );
        }
    }
}

#[test]
fn deletion_spreads_although_a_transfer_ended_between_its_proof_and_its_entry() {
    let mut author = Author::create_user(1);
    let log_id = author.write_public("posts", &["a", "secret"]);
    let subscription = author.select_purpose("posts");
    let (mut holder, mut follower) = (create_store(), create_store());
    pull_compact(&mut holder, &mut author.store, &subscription);
    author.write_tombstone(&LeafSpec::for_purpose("posts"), log_id, 2);
    let batches = export_batches(&mut follower, &mut author.store, &subscription, false, 1);
    import_batches(&mut follower, &subscription, &batches[..batches.len() - 1]);
    assert_eq!(
        get_log(&follower, subscription.topic, log_id).head.sequence,
        2
    );

    sync_stores(&mut holder, &mut follower, &subscription);
    assert_eq!(
        read_visible_texts(&holder, subscription.topic, log_id),
        ["a"]
    );
    // The entry replaces the marker.
    pull_compact(&mut holder, &mut author.store, &subscription);
    assert_eq!(
        holder.get_fingerprint(&subscription).unwrap(),
        author.store.get_fingerprint(&subscription).unwrap()
    );
    sync_stores(&mut holder, &mut follower, &subscription);
}

#[test]
fn tombstone_that_arrives_first_erases_its_target_on_arrival() {
    let mut primary = Author::create_user(1);
    let mut deleter = primary.link_device(2);
    let log_id = primary.write_public("posts", &["secret", "b"]);
    deleter.write_tombstone(&LeafSpec::for_purpose("posts"), log_id, 1);
    let (subscription, mut follower) = (primary.select_all_purposes(), create_store());
    pull_compact(&mut follower, &mut deleter.store, &subscription);
    pull_compact(&mut follower, &mut primary.store, &subscription);
    assert_eq!(
        read_visible_texts(&follower, subscription.topic, log_id),
        ["b"]
    );
}

#[test]
fn digest_without_a_tombstone_is_not_stored() {
    let mut author = Author::create_user(1);
    let log_id = author.write_public("posts", &["a"]);
    let (subscription, mut follower) = (author.select_all_purposes(), create_store());
    pull_compact(&mut follower, &mut author.store, &subscription);
    author.write_public("posts", &["b"]);
    let batches = export_batches(
        &mut follower,
        &mut author.store,
        &subscription,
        true,
        TARGET_BYTES,
    );
    let Some(BatchRecord::ExplicitRun(mut run)) = decode_batch(&batches[0]).unwrap().pop() else {
        panic!("the batch must end with an explicit run");
    };
    run.entries[0] = RunEntry::Deleted(run.entries[0].compute_digest());
    let mut writer = BatchWriter::default();
    writer.write_explicit_run(&run);
    assert_eq!(
        import_batches(&mut follower, &subscription, &[writer.into_bytes()]).unlinked_count,
        1
    );
    assert_eq!(
        get_log(&follower, subscription.topic, log_id).head.sequence,
        1
    );
}

#[test]
fn tombstone_of_a_revoked_device_is_void() {
    let mut primary = Author::create_user(1);
    let log_id = primary.write_public("posts", &["kept"]);
    let mut stolen = primary.link_device(2);
    primary.append_root(primary.build_revocation(stolen.device.device_id()));
    stolen.write_tombstone(&LeafSpec::for_purpose("posts"), log_id, 1);
    let subscription = primary.select_all_purposes();
    sync_stores(&mut primary.store, &mut stolen.store, &subscription);
    assert_eq!(
        read_visible_texts(&primary.store, subscription.topic, log_id),
        ["kept"]
    );
}

#[test]
fn revoked_device_cannot_sign_a_tombstone_within_its_cut_off() {
    let mut primary = Author::create_user(1);
    let log_id = primary.write_public("posts", &["kept"]);
    let mut stolen = primary.link_device(2);
    let mut rolled_back = stolen.copy_device();
    stolen.write_public("posts", &["in time"]);
    let subscription = primary.select_all_purposes();
    sync_stores(&mut primary.store, &mut stolen.store, &subscription);
    primary.append_root(primary.build_revocation(stolen.device.device_id()));

    rolled_back.write_tombstone(&LeafSpec::for_purpose("posts"), log_id, 1);
    let source = &mut rolled_back.store;
    let batches = export_batches(
        &mut create_store(),
        source,
        &subscription,
        true,
        TARGET_BYTES,
    );
    import_batches(&mut primary.store, &subscription, &batches);
    assert_eq!(
        read_visible_texts(&primary.store, subscription.topic, log_id),
        ["kept"]
    );
}

#[test]
fn group_tombstone_acts_once_visible_and_only_on_its_authors_entries() {
    let spec = LeafSpec::for_group(GROUP_ID, &get_announcement_key());
    let (mut author, mut other) = (Author::create_user(1), Author::create_user(2));
    let log_id = author.write_messages(&["a", "b"]);
    author.write_tombstone(&spec, log_id, 1);
    let other_id = other.write_tombstone(&spec, log_id, 2);
    sync_stores(&mut author.store, &mut other.store, &GROUP.into());
    for store in [&mut author.store, &mut other.store] {
        assert_eq!(
            read_texts(store, &get_log(store, GROUP, log_id), 2),
            ["a", "b"]
        );
        for visible_id in [log_id, other_id] {
            store
                .set_visible_limit(&mut get_log(store, GROUP, visible_id), None)
                .unwrap();
        }
        assert_eq!(read_visible_texts(store, GROUP, log_id), ["b"]);
    }
}

#[test]
fn deletion_proof_keeps_no_payload_that_follows_its_tombstone() {
    let (mut author, spec) = (Author::create_user(1), LeafSpec::for_purpose("posts"));
    let log_id = author.write_public("posts", &["first"]);
    let (subscription, mut relay) = (author.select_all_purposes(), create_store());
    pull_compact(&mut relay, &mut author.store, &subscription);
    author.write_tombstone(&spec, log_id, 1);
    author.write_public("posts", &["secret"]);
    let batches = export_batches(
        &mut relay,
        &mut author.store,
        &subscription,
        true,
        TARGET_BYTES,
    );
    let records = decode_batch(&batches[0]).unwrap();
    let [
        BatchRecord::ExplicitRun(tombstone),
        BatchRecord::ExplicitRun(post),
    ] = &records[..]
    else {
        panic!("the batch must have two explicit runs");
    };
    let mut proof = tombstone.clone();
    proof.entries.extend(post.entries.clone());
    proof.signature = post.signature;
    let mut writer = BatchWriter::default();
    writer.write_tombstone(&proof);
    import_batches(&mut relay, &subscription, &[writer.into_bytes()]);

    let mut follower = create_store();
    let batches = export_batches(
        &mut follower,
        &mut relay,
        &subscription,
        false,
        TARGET_BYTES,
    );
    assert!(
        !batches
            .concat()
            .windows(6)
            .any(|window| window == b"secret")
    );
    pull_compact(&mut follower, &mut relay, &subscription);
}
