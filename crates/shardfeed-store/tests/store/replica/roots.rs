//! Sparse and whole roots, revocation and root forks.

use shardfeed_core::tree::compute_root_id;

use super::author::{Author, create_device_keys};
use super::*;
use crate::fixtures::create_store;

fn link_devices(author: &mut Author, seeds: std::ops::Range<u64>) {
    seeds.for_each(|seed| author.append_root(create_device_keys(seed).build_enroll_operation()));
}

fn get_root_fork(store: &Store, author: &Author) -> Option<u64> {
    store
        .get_log(&author.topic(), &compute_root_id(&author.user_id))
        .unwrap()?
        .fork_sequence
}

#[test]
fn root_of_5000_entries_adds_less_than_4_kib_for_a_follower() {
    let mut author = Author::create_user(1);
    author.write_public("posts", &["text"]);
    let subscription = author.select_all_purposes();
    let fresh_bytes = pull_compact(&mut create_store(), &mut author.store, &subscription);
    link_devices(&mut author, 2..5001);
    let (mut relay, topic) = (create_store(), author.topic());
    pull_compact(&mut relay, &mut author.store, &topic.into());
    assert_eq!(
        relay
            .load_root_state(&author.user_id)
            .unwrap()
            .list_devices()
            .count(),
        5000
    );
    let long_bytes = pull_compact(&mut create_store(), &mut relay, &subscription);
    assert!(
        long_bytes < fresh_bytes + 4096,
        "{long_bytes} bytes against {fresh_bytes}"
    );
}

#[test]
fn root_head_carries_the_live_devices_for_invitations() {
    let mut author = Author::create_user(1);
    link_devices(&mut author, 2..4);
    let subscription = author.select_purpose("posts");
    let (mut first, mut second) = (create_store(), create_store());
    for expected_count in [3, 2] {
        pull_compact(&mut first, &mut author.store, &subscription);
        pull_compact(&mut second, &mut first, &subscription);
        assert_eq!(
            second
                .list_recipient_devices(&author.user_id)
                .unwrap()
                .len(),
            expected_count
        );
        author.try_append_root(author.build_revocation(create_device_keys(2).device_id()));
    }
}

#[test]
fn revocation_makes_later_entries_late_even_behind_a_newer_head() {
    let mut primary = Author::create_user(1);
    let mut stolen = primary.link_device(2);
    let log_id = stolen.write_public("posts", &["before"]);
    let subscription = primary.select_all_purposes();
    pull_compact(&mut primary.store, &mut stolen.store, &subscription);
    primary.append_root(primary.build_revocation(stolen.device.device_id()));
    link_devices(&mut primary, 3..4);
    stolen.write_public("posts", &["after"]);
    let later_id = stolen.write_public("likes", &["after"]);

    let (mut informed, mut follower) = (create_store(), create_store());
    pull_compact(&mut informed, &mut primary.store, &subscription);
    pull_compact(&mut follower, &mut stolen.store, &subscription);
    let head = primary
        .store
        .certify_device(&primary.user_id, primary.device.device_id())
        .unwrap()
        .unwrap();
    follower
        .insert_device_certificate(&head, Origin::Link(1))
        .unwrap();
    assert_eq!(
        read_visible_texts(&follower, primary.topic(), log_id),
        ["before", "after"]
    );
    sync_stores(&mut follower, &mut informed, &subscription);
    for store in [&follower, &informed] {
        assert_eq!(read_valid_texts(store, primary.topic(), log_id), ["before"]);
        assert!(read_valid_texts(store, primary.topic(), later_id).is_empty());
    }
    let shown =
        [&follower, &informed].map(|store| read_visible_texts(store, primary.topic(), log_id));
    assert_eq!(shown, [&["before", "after"][..], &["before"]]);
}

#[test]
fn revoked_device_cannot_rewrite_entries_before_its_cutoff() {
    let mut primary = Author::create_user(1);
    let mut linked = primary.link_device(2);
    let mut stolen = linked.copy_device();
    let log_id = linked.write_public("posts", &["a", "b"]);
    let subscription = primary.select_all_purposes();
    pull_compact(&mut primary.store, &mut linked.store, &subscription);
    primary.append_root(primary.build_revocation(linked.device.device_id()));
    let (other_purpose, mut follower) = (primary.select_purpose("other"), create_store());
    pull_compact(&mut follower, &mut primary.store, &other_purpose);
    for _ in 0..3 {
        stolen.write_public("posts", &["forged"]);
        pull_once(
            &mut follower,
            &mut stolen.store,
            &subscription,
            true,
            TARGET_BYTES,
        );
        assert!(read_visible_texts(&follower, primary.topic(), log_id).is_empty());
    }
}

#[test]
fn new_delegation_voids_the_longer_branch_of_a_stolen_primary() {
    let mut stolen = Author::create_user(1);
    let mut owner = stolen.link_device(2);
    let owner_log = owner.write_public("posts", &["owner"]);
    stolen.append_root(stolen.build_revocation(owner.device.device_id()));
    link_devices(&mut stolen, 4..8);
    let mut accomplice = stolen.link_device(3);
    let accomplice_log = accomplice.write_public("posts", &["accomplice"]);
    let (complete, sparse) = (
        Subscription::from(owner.topic()),
        owner.select_all_purposes(),
    );
    let (mut relay, mut follower) = (create_store(), create_store());
    pull_compact(&mut relay, &mut owner.store, &complete);
    pull_compact(&mut relay, &mut accomplice.store, &complete);
    pull_compact(&mut follower, &mut relay, &sparse);
    assert!(read_visible_texts(&follower, owner.topic(), owner_log).is_empty());

    assert!(owner.become_primary());
    owner.append_root(owner.build_revocation(stolen.device.device_id()));
    sync_stores(&mut relay, &mut owner.store, &complete);
    sync_stores(&mut follower, &mut relay, &sparse);
    assert_eq!(
        relay
            .load_root_state(&owner.user_id)
            .unwrap()
            .head()
            .unwrap()
            .sequence,
        4
    );
    for store in [&relay, &follower, &owner.store] {
        assert_eq!(
            read_visible_texts(store, owner.topic(), owner_log),
            ["owner"]
        );
        assert!(read_valid_texts(store, owner.topic(), accomplice_log).is_empty());
        assert_eq!(get_root_fork(store, &owner), None);
    }
}

#[test]
fn revocation_on_the_losing_branch_of_a_forked_root_holds() {
    let mut losing = Author::create_user(1);
    let mut stolen = losing.link_device(2);
    let mut winning = losing.copy_device();
    losing.append_root(losing.build_revocation(stolen.device.device_id()));
    link_devices(&mut winning, 3..6);
    let log_id = stolen.write_public("posts", &["after"]);
    let (complete, sparse) = (
        Subscription::from(losing.topic()),
        losing.select_all_purposes(),
    );
    sync_stores(&mut losing.store, &mut winning.store, &complete);
    let branch = losing
        .store
        .load_losing_branch(&losing.user_id)
        .unwrap()
        .unwrap();
    assert_eq!(branch.head().unwrap().sequence, 3);

    let mut follower = create_store();
    pull_compact(&mut follower, &mut stolen.store, &sparse);
    pull_compact(&mut follower, &mut winning.store, &sparse);
    assert_eq!(get_root_fork(&follower, &winning), Some(3));
    assert!(read_valid_texts(&follower, winning.topic(), log_id).is_empty());
}

/// Returns a follower that got the head of `shorter`, and then that of `longer` from another follower.
fn follow_both_heads(shorter: &mut Author, longer: &mut Author) -> Store {
    let subscription = shorter.select_all_purposes();
    let (mut follower, mut forwarder) = (create_store(), create_store());
    pull_compact(&mut follower, &mut shorter.store, &subscription);
    pull_compact(&mut forwarder, &mut longer.store, &subscription);
    sync_stores(&mut follower, &mut forwarder, &subscription);
    follower
}

/// Returns two copies of a root of `shared_count` entries. The second has `added_count` more.
fn create_branches(shared_count: u64, added_count: u64) -> [Author; 2] {
    let mut shorter = Author::create_user(1);
    link_devices(&mut shorter, 2..shared_count + 1);
    let mut longer = shorter.copy_device();
    link_devices(&mut longer, 2000..2000 + added_count);
    [shorter, longer]
}

#[test]
fn followers_alone_detect_a_root_fork_whose_lengths_differ_by_up_to_32() {
    for (shared_count, difference) in [(2, 2), (31, 2), (50, 1), (63, 32), (64, 32), (300, 17)] {
        let [mut shorter, mut longer] = create_branches(shared_count, difference + 1);
        link_devices(&mut shorter, 1000..1001);
        let follower = follow_both_heads(&mut shorter, &mut longer);
        assert_eq!(get_root_fork(&follower, &shorter), Some(shared_count + 1));
    }
}

#[test]
fn head_that_a_follower_cannot_link_is_checked_by_a_holder_of_the_whole_root() {
    for (is_forked, replaces_primary) in [(true, false), (true, true), (false, false)] {
        let [mut shorter, mut longer] = create_branches(50, 34);
        if is_forked {
            link_devices(&mut shorter, 1000..1001);
        }
        let mut follower = follow_both_heads(&mut shorter, &mut longer);
        if replaces_primary {
            longer = longer.link_device(3000);
            assert!(longer.become_primary());
        }
        sync_stores(
            &mut follower,
            &mut longer.store,
            &shorter.select_all_purposes(),
        );
        for store in [&follower, &longer.store] {
            assert_eq!(get_root_fork(store, &shorter), is_forked.then_some(51));
        }
    }
}

#[test]
fn head_with_a_proven_successor_leaves_no_marker() {
    for added_count in [1, 32, 33, 100] {
        let [mut shorter, mut longer] = create_branches(50, added_count);
        let (subscription, mut follower) = (shorter.select_all_purposes(), create_store());
        pull_compact(&mut follower, &mut shorter.store, &subscription);
        pull_compact(&mut follower, &mut longer.store, &subscription);
        assert_eq!(follower.list_heads(&subscription).unwrap().len(), 1);
    }
}
