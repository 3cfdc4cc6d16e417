//! Forks of leaf logs and shards.

use shardfeed_core::replica::get_fingerprint_weight;
use shardfeed_core::tree::{LeafSpec, ShardIndex};
use shardfeed_store::{LogKind, MAX_BRANCHES};

use super::author::{Author, GROUP, create_member_store};
use super::*;
use crate::fixtures::create_store;

fn read_branches(store: &Store, log: &LogRow) -> Vec<String> {
    let branches = store.list_branches(log).unwrap();
    let mut texts: Vec<_> = branches
        .iter()
        .map(|branch| read_texts(store, branch, u64::MAX).concat())
        .collect();
    texts.sort();
    texts
}

#[test]
fn fork_of_equal_length_reaches_a_new_subscriber_with_both_branches() {
    let mut original = Author::create_user(1);
    let log_id = original.write_public("posts", &["shared"]);
    let mut copy = original.copy_device();
    original.write_public("posts", &["a"]);
    copy.write_public("posts", &["b"]);
    let (subscription, mut follower) = (original.select_all_purposes(), create_store());
    sync_stores(&mut original.store, &mut copy.store, &subscription);
    pull_compact(&mut follower, &mut copy.store, &subscription);
    for store in [&original.store, &copy.store, &follower] {
        let log = get_log(store, subscription.topic, log_id);
        assert_eq!(log.fork_sequence, Some(2));
        assert_eq!(
            read_visible_texts(store, subscription.topic, log_id),
            ["shared"]
        );
        assert_eq!(read_branches(store, &log), ["a", "b"]);
    }
}

#[test]
fn run_that_continues_another_branch_is_not_appended() {
    let mut original = Author::create_user(1);
    let log_id = original.write_public("posts", &["shared"]);
    let mut copy = original.copy_device();
    original.write_public("posts", &["a"]);
    copy.write_public("posts", &["b"]);
    copy.write_public("posts", &["after b"]);
    let subscription = original.select_all_purposes();
    let request = LogRequest {
        log_id,
        remote_sequence: Some(2),
    };
    for explicit in [false, true] {
        let mut export = copy
            .store
            .start_export(&subscription, vec![request], explicit)
            .unwrap();
        let batch = copy
            .store
            .export_batch(&mut export, TARGET_BYTES)
            .unwrap()
            .unwrap();
        let outcome = import_batches(&mut original.store, &subscription, &[batch]);
        assert_eq!(
            read_visible_texts(&original.store, subscription.topic, log_id),
            ["shared", "a"]
        );
        assert_eq!(outcome.unlinked_count, 1);
    }
}

#[test]
fn each_marker_of_a_fork_weighs_one() {
    let mut original = Author::create_user(1);
    original.write_public("posts", &["shared"; 20]);
    let subscription = original.select_all_purposes();
    let read_weight =
        |store: &mut Store| get_fingerprint_weight(&store.read_fingerprint(&subscription).unwrap());
    let weight = read_weight(&mut original.store);
    let mut copy = original.copy_device();
    original.write_public("posts", &["a"]);
    copy.write_public("posts", &["b"]);
    sync_stores(&mut original.store, &mut copy.store, &subscription);
    // The fork's marker and those of its two branches.
    assert_eq!(read_weight(&mut original.store), weight + 3);
}

#[test]
fn earlier_fork_supersedes_a_later_one_inside_a_run() {
    let mut first = Author::create_user(1);
    let (mut second, mut third) = (first.copy_device(), first.copy_device());
    let log_id = first.write_messages(&["a", "b", "c"]);
    second.write_messages(&["a", "b", "d", "e"]);
    third.write_messages(&["a", "f"]);
    let subscription = GROUP.into();
    sync_stores(&mut first.store, &mut second.store, &subscription);
    assert_eq!(get_log(&first.store, GROUP, log_id).fork_sequence, Some(3));
    sync_stores(&mut first.store, &mut third.store, &subscription);
    let mut newcomer = create_member_store();
    pull_compact(&mut newcomer, &mut third.store, &subscription);
    let log = get_log(&newcomer, GROUP, log_id);
    assert_eq!((log.fork_sequence, log.head.sequence), (Some(2), 1));
    assert_eq!(read_branches(&newcomer, &log), ["bc", "bde", "f"]);
}

#[test]
fn stores_keep_the_same_longest_branches_whatever_the_order() {
    let mut original = Author::create_user(1);
    let log_id = original.write_public("posts", &["shared"]);
    let subscription = original.select_all_purposes();
    let mut copies: Vec<_> = (0..MAX_BRANCHES + 4)
        .map(|_| original.copy_device())
        .collect();
    for (index, copy) in copies.iter_mut().enumerate() {
        for _ in 0..=index {
            copy.write_public("posts", &[&index.to_string()]);
        }
    }
    let mut stores = [create_store(), create_store()];
    for store in &mut stores {
        for copy in &mut copies {
            pull_once(store, &mut copy.store, &subscription, true, 1);
        }
        copies.reverse();
        let branches = store
            .list_branches(&get_log(store, subscription.topic, log_id))
            .unwrap();
        assert!(
            branches
                .iter()
                .map(|branch| branch.head.sequence)
                .eq((6..=13).rev())
        );
    }
    assert_eq!(
        stores[0].list_heads(&subscription).unwrap(),
        stores[1].list_heads(&subscription).unwrap()
    );
}

#[test]
fn forked_shard_is_flagged_and_the_logs_of_both_branches_replicate() {
    let mut original = Author::create_user(1);
    let mut copy = original.copy_device();
    let index = ShardIndex::for_purpose(&original.user_id, "posts");
    let mut purposes = (0..).map(|number| format!("purpose {number}"));
    let other_purpose = purposes
        .find(|purpose| ShardIndex::for_purpose(&original.user_id, purpose) == index)
        .unwrap();
    let log_ids = [
        original.write_public("posts", &["text"]),
        copy.write_public(&other_purpose, &["text"]),
    ];
    let (subscription, mut follower) = (original.select_all_purposes(), create_store());
    sync_stores(&mut original.store, &mut copy.store, &subscription);
    pull_compact(&mut follower, &mut copy.store, &subscription);
    let shards = follower
        .list_logs_of_kind(&subscription.topic, LogKind::Shard)
        .unwrap();
    assert_eq!(
        (shards[0].fork_sequence, shards[0].head.sequence),
        (Some(1), 0)
    );
    for log_id in log_ids {
        assert_eq!(
            read_visible_texts(&follower, subscription.topic, log_id),
            ["text"]
        );
    }
}

#[test]
fn eviction_keeps_and_serves_the_proof_of_a_fork() {
    let mut original = Author::create_user(1);
    let log_id = original.write_public("posts", &["shared"]);
    let (subscription, topic) = (original.select_all_purposes(), original.topic());
    let (mut copy, mut relay, mut follower) =
        (original.copy_device(), create_store(), create_store());
    original.write_public("posts", &["a"]);
    pull_compact(&mut follower, &mut original.store, &subscription);
    copy.write_public("posts", &["b"]);
    sync_stores(&mut original.store, &mut copy.store, &subscription);
    pull_compact(&mut relay, &mut copy.store, &subscription);

    let evicted = shardfeed_store::EvictedTopic {
        topic,
        byte_count: 1,
    };
    relay.evict_topic(evicted).unwrap();
    assert_eq!(relay.count_entries(), 0);
    pull_compact(&mut follower, &mut relay, &subscription);
    assert_eq!(get_log(&follower, topic, log_id).fork_sequence, Some(2));

    // The rows of this log take the keys of the deleted branches.
    let new_log_id = copy.write_public("recipes", &["new"]);
    relay.restore_topics(&[topic]).unwrap();
    sync_stores(&mut relay, &mut copy.store, &subscription);
    assert_eq!(read_visible_texts(&relay, topic, new_log_id), ["new"]);
    assert_eq!(read_visible_texts(&relay, topic, log_id), ["shared"]);
    assert_eq!(
        read_branches(&relay, &get_log(&relay, topic, log_id)),
        ["a", "b"]
    );
    relay.check_integrity().unwrap();
}

#[test]
fn deletion_spares_the_entry_of_another_branch_with_the_same_sequence() {
    let mut original = Author::create_user(1);
    let log_id = original.write_public("posts", &["shared"]);
    let mut copy = original.copy_device();
    original.write_public("posts", &["kept"]);
    copy.write_public("posts", &["draft"]);
    copy.write_tombstone(&LeafSpec::for_purpose("posts"), log_id, 2);
    let (subscription, mut follower) = (original.select_all_purposes(), create_store());
    sync_stores(&mut original.store, &mut copy.store, &subscription);
    pull_compact(&mut follower, &mut copy.store, &subscription);
    for store in [&original.store, &copy.store, &follower] {
        let log = get_log(store, subscription.topic, log_id);
        assert_eq!(read_branches(store, &log), ["", "kept"]);
    }
}

#[test]
fn deletion_erases_its_entry_on_a_branch_in_any_order_of_arrival() {
    let mut original = Author::create_user(1);
    let log_id = original.write_public("posts", &["shared"]);
    let mut laptop = original.link_device(2);
    let mut copy = original.copy_device();
    original.write_public("posts", &["secret"]);
    copy.write_public("posts", &["kept"]);
    let subscription = original.select_all_purposes();
    pull_compact(&mut laptop.store, &mut original.store, &subscription);
    let mut before_deletion = laptop.copy_device();
    laptop.write_tombstone(&LeafSpec::for_purpose("posts"), log_id, 2);
    let (receiver, sender) = (&mut before_deletion.store, &mut laptop.store);
    let deletion = export_batches(receiver, sender, &subscription, true, TARGET_BYTES);
    let [secret, kept] = [original, copy].map(|mut author| {
        let sender = &mut author.store;
        export_batches(
            &mut create_store(),
            sender,
            &subscription,
            true,
            TARGET_BYTES,
        )
    });
    for mut order in [[&deletion, &secret, &kept], [&deletion, &kept, &secret]] {
        for _ in 0..order.len() {
            let mut follower = create_store();
            for batches in order {
                import_batches(&mut follower, &subscription, batches);
            }
            let log = get_log(&follower, subscription.topic, log_id);
            assert_eq!(read_branches(&follower, &log), ["", "kept"]);
            order.rotate_left(1);
        }
    }
}
