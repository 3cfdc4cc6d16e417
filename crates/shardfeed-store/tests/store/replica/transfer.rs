//! Transfers between honest stores: content, size, order and selections.

use shardfeed_core::batch::MAX_BATCH_BYTES;
use shardfeed_core::group::EpochKey;
use shardfeed_core::log::MAX_PAYLOAD_BYTES;
use shardfeed_core::tree::{KEYRING_PURPOSE, LeafSpec};
use shardfeed_core::{Secret, Selection};
use shardfeed_store::{LogKind, StoragePolicy};

use super::author::{Author, GROUP, GROUP_ID, create_member_store, get_announcement_key};
use super::*;
use crate::fixtures::create_store;

#[test]
fn follower_passes_logs_on_without_the_root() {
    let mut author = Author::create_user(1);
    let log_id = author.write_public("posts", &["a", "b"]);
    let subscription = author.select_all_purposes();
    let (mut first, mut second) = (create_store(), create_store());
    pull_compact(&mut first, &mut author.store, &subscription);
    pull_compact(&mut second, &mut first, &subscription);
    assert_eq!(
        read_visible_texts(&second, author.topic(), log_id),
        ["a", "b"]
    );
    assert_eq!(
        second
            .list_logs_of_kind(&author.topic(), LogKind::Root)
            .unwrap(),
        []
    );
}

#[test]
fn new_entry_costs_its_signature_and_four_bytes() {
    let mut author = Author::create_user(1);
    let log_id = author.write_public("posts", &["first"]);
    let (subscription, mut follower) = (author.select_all_purposes(), create_store());
    pull_compact(&mut follower, &mut author.store, &subscription);
    for sequence in 2..40 {
        author.write_public("posts", &["next"]);
        let wire_bytes = pull_compact(&mut follower, &mut author.store, &subscription);
        let log = get_log(&follower, author.topic(), log_id);
        assert_eq!(
            wire_bytes,
            follower
                .get_entry(log.key, sequence)
                .unwrap()
                .unwrap()
                .payload
                .len()
                + 68
        );
    }
}

#[test]
fn separately_signed_entries_travel_under_one_signature() {
    let mut author = Author::create_user(1);
    let log_id = (0..50)
        .map(|_| author.write_public("posts", &["text"]))
        .max()
        .unwrap();
    let (subscription, mut follower) = (author.select_all_purposes(), create_store());
    pull_compact(&mut follower, &mut author.store, &subscription);
    let entries = follower
        .read_entries(get_log(&follower, author.topic(), log_id).key, 1..=50)
        .unwrap();
    let signed: Vec<_> = entries
        .iter()
        .filter(|entry| entry.signature.is_some())
        .map(|entry| entry.sequence)
        .collect();
    assert_eq!(signed, [50]);
}

#[test]
fn selection_limits_the_logs_and_can_be_widened_or_narrowed() {
    let mut author = Author::create_user(1);
    let purposes: Vec<_> = (0..40).map(|index| format!("purpose {index}")).collect();
    for purpose in purposes.iter().map(String::as_str).chain([KEYRING_PURPOSE]) {
        author.write_public(purpose, &[purpose]);
    }
    let (topic, mut follower) = (author.topic(), create_store());
    let count_leaves = |store: &Store| {
        store
            .list_logs_of_kind(&topic, LogKind::Public)
            .unwrap()
            .len()
    };
    let narrow = author.select_purpose(&purposes[0]);
    for (subscription, expected_count) in [
        (narrow.clone(), 1),
        (author.select_all_purposes(), 40),
        (topic.into(), 41),
    ] {
        pull_compact(&mut follower, &mut author.store, &subscription);
        assert_eq!(count_leaves(&follower), expected_count);
    }
    follower
        .remove_unselected(&topic, Some(&narrow.selection))
        .unwrap();
    assert_eq!(count_leaves(&follower), 1);
    assert_eq!(pull_compact(&mut follower, &mut author.store, &narrow), 0);
    follower.remove_unselected(&topic, None).unwrap();
    assert_eq!(follower.list_topic_logs(&topic).unwrap(), []);
    pull_compact(&mut follower, &mut author.store, &topic.into());
    assert_eq!(count_leaves(&follower), 41);
}

#[test]
fn export_skips_requests_outside_the_subscription() {
    let mut author = Author::create_user(1);
    let log_ids = [
        author.write_messages(&["private"]),
        author.write_public(KEYRING_PURPOSE, &["sealed"]),
        LogId([1; 32]),
    ];
    let requests = log_ids.map(|log_id| LogRequest {
        log_id,
        remote_sequence: None,
    });
    let mut export = author
        .store
        .start_export(&author.select_all_purposes(), requests.into(), true)
        .unwrap();
    assert_eq!(
        author
            .store
            .export_batch(&mut export, TARGET_BYTES)
            .unwrap(),
        None
    );
}

#[test]
fn interrupted_transfer_keeps_its_progress_and_starts_with_the_newest_log() {
    let mut author = Author::create_user(1);
    let text = "x".repeat(1000);
    let old_id = author.write_public("old", &[text.as_str(); 200]);
    let new_id = author.write_public("new", &[text.as_str(); 200]);
    let (subscription, mut follower) = (author.select_all_purposes(), create_store());
    let batches = export_batches(
        &mut follower,
        &mut author.store,
        &subscription,
        false,
        TARGET_BYTES,
    );
    import_batches(&mut follower, &subscription, &batches[..2]);
    assert!(get_log(&follower, author.topic(), new_id).head.sequence > 100);
    assert_eq!(get_log(&follower, author.topic(), old_id).head.sequence, 0);
    assert!(pull_compact(&mut follower, &mut author.store, &subscription) < 300_000);
}

#[test]
fn largest_payloads_fit_a_batch() {
    let mut author = Author::create_user(1);
    let (medium, largest) = ("m".repeat(63 * 1024), "l".repeat(MAX_PAYLOAD_BYTES - 8));
    author.write_public("large", &[&medium, &largest, &largest]);
    author.write_public("medium", &[&medium[..60_000]]);
    let (subscription, mut follower) = (author.select_all_purposes(), create_store());
    let batches = export_batches(
        &mut follower,
        &mut author.store,
        &subscription,
        false,
        usize::MAX,
    );
    assert!(batches.iter().all(|batch| batch.len() <= MAX_BATCH_BYTES));
    pull_compact(&mut follower, &mut author.store, &subscription);
}

#[test]
fn replayed_batch_is_a_duplicate_and_a_gap_is_unlinked() {
    let mut author = Author::create_user(1);
    let (subscription, mut current, mut stale) =
        (author.select_all_purposes(), create_store(), create_store());
    let mut transfers = Vec::new();
    for text in ["a", "b", "c"] {
        author.write_public("posts", &[text]);
        transfers.push(export_batches(
            &mut current,
            &mut author.store,
            &subscription,
            false,
            TARGET_BYTES,
        ));
        import_batches(&mut current, &subscription, transfers.last().unwrap());
    }
    let replayed = import_batches(&mut current, &subscription, &transfers.concat());
    assert_eq!((replayed.stored_count, replayed.unlinked_count), (0, 0));
    import_batches(&mut stale, &subscription, &transfers[0]);
    let expected = ImportOutcome {
        unlinked_count: 1,
        ..ImportOutcome::default()
    };
    assert_eq!(
        import_batches(&mut stale, &subscription, &transfers[2]),
        expected
    );
}

#[test]
fn prefix_that_is_ambiguous_for_the_receiver_resolves() {
    let mut author = Author::create_user(1);
    let mut prefixes = std::collections::BTreeSet::new();
    let purpose = (0..)
        .map(|index| format!("purpose {index}"))
        .find(|purpose| !prefixes.insert(author.write_public(purpose, &["first"]).0[..2].to_vec()))
        .unwrap();
    let (all, narrow) = (
        author.select_all_purposes(),
        author.select_purpose(&purpose),
    );
    let (mut wide_store, mut narrow_store) = (create_store(), create_store());
    pull_compact(&mut wide_store, &mut author.store, &all);
    let log_id = author.write_public(&purpose, &["second"]);
    pull_compact(&mut narrow_store, &mut author.store, &narrow);
    pull_compact(&mut wide_store, &mut narrow_store, &narrow);
    assert_eq!(
        read_visible_texts(&wide_store, author.topic(), log_id),
        ["first", "second"]
    );
}

#[test]
fn any_member_serves_all_group_logs_and_membership_selection_excludes_messages() {
    let (mut member, mut newcomer) = (create_member_store(), create_member_store());
    let mut message_ids = Vec::new();
    for seed in 1..=3 {
        let mut author = Author::create_user(seed).link_device(seed + 10);
        author.write_entries(
            &LeafSpec::for_membership(GROUP_ID, &get_announcement_key()),
            EntryKind::Content,
            &["operation"],
        );
        message_ids.push(author.write_messages(&["message"]));
        pull_compact(&mut member, &mut author.store, &GROUP.into());
    }
    pull_compact(
        &mut newcomer,
        &mut member,
        &Subscription {
            topic: GROUP,
            selection: Selection::Membership,
        },
    );
    assert_eq!(
        newcomer
            .list_logs_of_kind(&GROUP, LogKind::Membership)
            .unwrap()
            .len(),
        3
    );
    assert_eq!(
        newcomer.list_logs_of_kind(&GROUP, LogKind::Group).unwrap(),
        []
    );
    let wire_bytes = pull_compact(&mut newcomer, &mut member, &GROUP.into());
    assert!(
        wire_bytes < 3 * 330,
        "known device certificates were sent again: {wire_bytes} bytes"
    );
    for log_id in message_ids {
        assert_eq!(
            read_texts(&newcomer, &get_log(&newcomer, GROUP, log_id), 1),
            ["message"]
        );
    }
}

#[test]
fn own_devices_replicate_private_shards() {
    let mut primary = Author::create_user(1);
    let mut second = primary.link_device(2);
    primary.write_messages(&["message"]);
    let topic = Topic::PrivateShards(primary.user_id);
    pull_compact(&mut second.store, &mut primary.store, &topic.into());
    assert_eq!(
        second.store.list_topic_logs(&topic).unwrap()[0]
            .head
            .sequence,
        1
    );
}

#[test]
fn logs_of_an_unlinked_device_are_withheld_until_it_is_linked() {
    let mut primary = Author::create_user(1);
    let mut recovered = primary.create_device(2);
    let log_id = recovered.write_public("posts", &["early"]);
    let message_id = recovered.write_messages(&["message"]);
    let subscription = Subscription::from(primary.topic());
    assert_eq!(recovered.store.list_heads(&subscription).unwrap(), []);
    assert_eq!(recovered.store.list_heads(&GROUP.into()).unwrap(), []);
    pull_compact(&mut recovered.store, &mut primary.store, &subscription);
    assert!(recovered.become_primary());
    pull_compact(&mut primary.store, &mut recovered.store, &subscription);
    pull_compact(&mut primary.store, &mut recovered.store, &GROUP.into());
    assert_eq!(
        read_visible_texts(&primary.store, primary.topic(), log_id),
        ["early"]
    );
    assert_eq!(get_log(&primary.store, GROUP, message_id).head.sequence, 1);
}

#[test]
fn data_over_the_quota_is_refused_and_not_unlinked() {
    let mut author = Author::create_user(1);
    author.write_public("posts", &["text"]);
    let (subscription, mut relay) = (author.topic().into(), create_store());
    relay.set_policy(
        StoragePolicy {
            author_bytes_max: 0,
            ..StoragePolicy::RELAY
        },
        None,
    );
    let batches = export_batches(
        &mut relay,
        &mut author.store,
        &subscription,
        false,
        TARGET_BYTES,
    );
    let outcome = import_batches(&mut relay, &subscription, &batches);
    assert_eq!(
        outcome,
        ImportOutcome {
            refused_count: 4,
            ..ImportOutcome::default()
        }
    );
    assert_eq!(relay.list_heads(&subscription).unwrap(), []);
}

#[test]
fn packed_batches_restore_the_signed_ciphertexts_under_the_same_epoch_key() {
    let [key, other_key] = [1, 2].map(|byte| EpochKey::Secret(Secret::from_bytes([byte; 32])));
    let (mut author, mut member) = (Author::create_user(1), create_member_store());
    let bodies = [b"a", b"b", b"c"].map(|text| key.seal_content(&author.user_id, text).unwrap());
    let spec = LeafSpec::for_group(GROUP_ID, &get_announcement_key());
    author.write_entries(&spec, EntryKind::Content, &bodies);
    let (sender, subscription) = (&mut author.store, &GROUP.into());
    sender.set_epoch_key(GROUP_ID, Some(key.clone()));
    let compact = export_batches(&mut member, sender, subscription, false, TARGET_BYTES);
    let requests = list_requests(&mut member, sender, subscription);
    let mut export = sender.start_export(subscription, requests, false).unwrap();
    export.is_packed = true;
    let packed = Vec::from_iter(sender.export_batch(&mut export, TARGET_BYTES).unwrap());
    assert!(packed[0].len() < compact[0].len());

    member.set_epoch_key(GROUP_ID, Some(other_key));
    let outcome = import_batches(&mut member, subscription, &packed);
    assert_eq!((outcome.stored_count, outcome.unlinked_count), (0, 1));
    member.set_epoch_key(GROUP_ID, Some(key));
    import_batches(&mut member, subscription, &packed);
    assert_eq!(list_requests(&mut member, sender, subscription), []);
}
