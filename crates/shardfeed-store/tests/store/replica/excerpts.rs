//! Excerpts: the newest entries of a log ahead of its prefix, and forks across the gap.

use proptest::prelude::*;
use shardfeed_core::replica::ExcerptMode;
use shardfeed_core::tree::LeafSpec;
use shardfeed_store::{EntryFilter, EntryRange, Order};

use super::author::Author;
use super::*;
use crate::fixtures::{create_store, finish_maintenance};

const SMALL_BATCH_BYTES: usize = 4 << 10;

/// Appends `run_count` runs of `run_length` posts of 200 bytes that start with `label`.
fn write_posts(author: &mut Author, label: &str, run_count: usize, run_length: usize) -> LogId {
    let text = format!("{label:200}");
    let log_ids =
        (0..run_count).map(|_| author.write_public("posts", &vec![text.as_str(); run_length]));
    Vec::from_iter(log_ids)[0]
}

/// Imports up to `batch_count` batches of the response to a pull that asks for excerpts.
fn pull_with_excerpts(
    receiver: &mut Store,
    sender: &mut Store,
    subscription: &Subscription,
    batch_count: usize,
) -> ImportOutcome {
    let requests = list_requests(receiver, sender, subscription);
    let mut export = sender.start_export(subscription, requests, false).unwrap();
    export.excerpts.add_logs(20, ExcerptMode::BeforePrefix);
    let batches =
        std::iter::from_fn(|| sender.export_batch(&mut export, SMALL_BATCH_BYTES).unwrap());
    import_batches(
        receiver,
        subscription,
        &Vec::from_iter(batches.take(batch_count)),
    )
}

/// Returns the sequences that a list has, after checking their order.
fn list_sequences(store: &mut Store, include_excerpts: bool) -> Vec<u64> {
    let filter = EntryFilter {
        include_excerpts,
        ..EntryFilter::default()
    };
    let page = store.list_entries(&filter, EntryRange::new(Order::OldestFirst, 100_000));
    let sequences = Vec::from_iter(page.unwrap().items.iter().map(|item| item.entry.sequence));
    assert!(sequences.is_sorted());
    sequences
}

fn are_synced(left: &mut Store, right: &mut Store, subscription: &Subscription) -> bool {
    left.get_fingerprint(subscription).unwrap() == right.get_fingerprint(subscription).unwrap()
}

#[test]
fn excerpt_comes_first_and_joins_the_prefix_of_an_interrupted_transfer() {
    for run_length in [1, 7, 500] {
        let mut author = Author::create_user(1);
        let log_id = write_posts(&mut author, "post", 1_000 / run_length, run_length);
        let length = get_log(&author.store, author.topic(), log_id).head.sequence;
        let (subscription, mut phone) = (author.select_all_purposes(), create_store());
        pull_with_excerpts(&mut phone, &mut author.store, &subscription, 1);
        assert_eq!(
            list_sequences(&mut phone, true),
            Vec::from_iter(length - 19..=length)
        );

        let batches = export_batches(&mut phone, &mut author.store, &subscription, false, 30_000);
        for batch in batches.chunks(1) {
            assert_eq!(
                list_sequences(&mut phone, false),
                Vec::from_iter(1..=phone.count_entries())
            );
            import_batches(&mut phone, &subscription, batch);
        }
        assert!(are_synced(&mut phone, &mut author.store, &subscription));
        assert!(!phone.lacks_history(&EntryFilter::default(), 0).unwrap());
        phone.check_integrity().unwrap();
        let mut relay = create_store();
        pull_compact(&mut relay, &mut phone, &subscription);
        assert_eq!([phone.count_entries(), relay.count_entries()], [length; 2]);
    }
}

#[test]
fn transfer_sends_an_excerpt_once() {
    let mut author = Author::create_user(1);
    write_posts(&mut author, "post", 4, 15);
    let (subscription, mut phone) = (author.select_all_purposes(), create_store());
    let requests = list_requests(&mut phone, &mut author.store, &subscription);
    let sender = &mut author.store;
    let mut export = sender.start_export(&subscription, requests, false).unwrap();
    export.excerpts.add_logs(20, ExcerptMode::BeforePrefix);
    let batches = Vec::from_iter(std::iter::from_fn(|| {
        sender.export_batch(&mut export, TARGET_BYTES).unwrap()
    }));
    assert!(
        batches.concat().len() < pull_compact(&mut create_store(), sender, &subscription) + 400
    );
    import_batches(&mut phone, &subscription, &batches);
    assert!(are_synced(&mut phone, sender, &subscription));
}

#[test]
fn excerpt_is_neither_served_nor_counted_and_a_shorter_prefix_still_arrives() {
    let mut author = Author::create_user(1);
    write_posts(&mut author, "post", 30, 1);
    let subscription = author.select_all_purposes();
    let [mut stale, mut phone] = [(); 2].map(|()| create_store());
    pull_compact(&mut stale, &mut author.store, &subscription);
    write_posts(&mut author, "post", 70, 1);
    pull_with_excerpts(&mut phone, &mut author.store, &subscription, 1);
    sync_stores(&mut phone, &mut stale, &subscription);
    assert_eq!(list_sequences(&mut stale, true), Vec::from_iter(1..=30));
    assert_eq!(list_sequences(&mut phone, false), Vec::from_iter(1..=30));
    assert_eq!(
        list_sequences(&mut phone, true),
        Vec::from_iter((1..=30).chain(81..=100))
    );
    assert_eq!(phone.count_entries(), 30);

    phone.remove_unselected(&subscription.topic, None).unwrap();
    finish_maintenance(&mut phone);
    assert_eq!(phone.count_topic_entries(&subscription.topic).unwrap(), 0);
    assert!(!phone.lacks_history(&EntryFilter::default(), 0).unwrap());
    phone.check_integrity().unwrap();
}

#[test]
fn excerpt_of_large_entries_is_limited_by_size() {
    let mut author = Author::create_user(1);
    author.write_public("posts", &[&*"x".repeat(7_000); 10]);
    let (subscription, mut phone) = (author.select_all_purposes(), create_store());
    pull_with_excerpts(&mut phone, &mut author.store, &subscription, 1);
    assert_eq!(list_sequences(&mut phone, true), [9, 10]);
}

#[test]
fn deletions_apply_to_an_excerpt_and_to_a_prefix_from_a_source_that_missed_them() {
    let mut author = Author::create_user(1);
    let log_id = write_posts(&mut author, "post", 100, 1);
    let subscription = author.select_all_purposes();
    let [mut stale, mut phone] = [(); 2].map(|()| create_store());
    pull_compact(&mut stale, &mut author.store, &subscription);
    pull_with_excerpts(&mut phone, &mut author.store, &subscription, 1);
    let deleted = [5, 81, 95];
    for sequence in deleted {
        author.write_tombstone(&LeafSpec::for_purpose("posts"), log_id, sequence);
    }
    let list_expected =
        |first| Vec::from_iter((first..=100).filter(|sequence| !deleted.contains(sequence)));
    pull_with_excerpts(&mut phone, &mut author.store, &subscription, 1);
    assert_eq!(list_sequences(&mut phone, true), list_expected(81));
    pull_once(&mut phone, &mut stale, &subscription, false, TARGET_BYTES);
    assert_eq!(list_sequences(&mut phone, false), list_expected(1));
    assert!(are_synced(&mut phone, &mut author.store, &subscription));
}

#[test]
fn excerpt_with_another_predecessor_flags_the_log_and_the_next_entry_proves_the_fork() {
    let mut original = Author::create_user(1);
    let log_id = write_posts(&mut original, "common", 10, 1);
    let (subscription, mut copy) = (original.select_all_purposes(), original.copy_device());
    write_posts(&mut original, "original", 50, 1);
    write_posts(&mut copy, "copy", 30, 1);
    let mut phone = create_store();
    pull_with_excerpts(&mut phone, &mut original.store, &subscription, 1);
    pull_compact(&mut phone, &mut copy.store, &subscription);
    let get_fork_sequence =
        |store: &Store| get_log(store, subscription.topic, log_id).fork_sequence;
    assert_eq!(get_fork_sequence(&phone), Some(41));
    assert_eq!(list_sequences(&mut phone, true), Vec::from_iter(1..=40));

    write_posts(&mut copy, "copy", 1, 1);
    pull_once(
        &mut phone,
        &mut copy.store,
        &subscription,
        false,
        TARGET_BYTES,
    );
    let mut other = create_store();
    sync_stores(&mut other, &mut phone, &subscription);
    assert_eq!(get_fork_sequence(&other), Some(41));
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 200, rng_seed: prop::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

    /// The fork lies before, at or inside the excerpts that the stores hold.
    #[test]
    fn stores_with_any_excerpts_prove_a_fork_and_show_the_common_prefix(
        common_count in 1..60usize,
        branch_counts in [1..60usize, 1..60usize],
        run_length in 1..4usize,
        pulls in prop::collection::vec((2..5usize, 0..5usize, 1..4usize), 0..10),
    ) {
        let mut original = Author::create_user(1);
        let log_id = write_posts(&mut original, "common", common_count, run_length);
        let (subscription, mut copy) = (original.select_all_purposes(), original.copy_device());
        write_posts(&mut original, "original", branch_counts[0], run_length);
        write_posts(&mut copy, "copy", branch_counts[1], run_length);
        let mut stores = [original.store, copy.store, create_store(), create_store(), create_store()];
        for (receiver, sender, batch_count) in pulls {
            if let Ok([receiver, sender]) = stores.get_disjoint_mut([receiver, sender]) {
                pull_with_excerpts(receiver, sender, &subscription, batch_count);
                receiver.check_integrity()?;
                let shown = receiver.list_entries(&EntryFilter::default(), EntryRange::new(Order::OldestFirst, 1_000))?;
                let has_label = |label: &str| {
                    shown.items.iter().any(|item| String::from_utf8_lossy(&item.entry.payload).contains(label))
                };
                prop_assert!(!(has_label("original") && has_label("copy")));
            }
        }
        for _ in 0..3 {
            for indexes in [[2, 0], [2, 1], [3, 2], [4, 3], [4, 1], [0, 4], [1, 2], [2, 3]] {
                let [receiver, sender] = stores.get_disjoint_mut(indexes).unwrap();
                pull_with_excerpts(receiver, sender, &subscription, usize::MAX);
                pull_once(receiver, sender, &subscription, true, TARGET_BYTES);
            }
        }
        let common_length = (common_count * run_length) as u64;
        let expected = stores[0].get_fingerprint(&subscription)?;
        for store in &mut stores {
            prop_assert_eq!(get_log(store, subscription.topic, log_id).fork_sequence, Some(common_length + 1));
            prop_assert_eq!(list_sequences(store, true), Vec::from_iter(1..=common_length));
            prop_assert_eq!(store.get_fingerprint(&subscription)?, expected);
            store.check_integrity()?;
        }
    }
}

#[test]
fn cut_off_applies_when_the_newest_entries_arrive_first() {
    let mut primary = Author::create_user(1);
    let (subscription, mut lost) = (primary.select_all_purposes(), primary.link_device(2));
    write_posts(&mut lost, "before", 50, 1);
    let complete = Subscription::from(primary.topic());
    pull_compact(&mut primary.store, &mut lost.store, &complete);
    primary.append_root(primary.build_revocation(lost.device.device_id()));
    write_posts(&mut lost, "after", 50, 1);
    pull_compact(&mut primary.store, &mut lost.store, &complete);
    let mut phone = create_store();
    for batch_count in [1, 2, usize::MAX] {
        pull_with_excerpts(&mut phone, &mut primary.store, &subscription, batch_count);
        assert!(list_sequences(&mut phone, true).last() <= Some(&50));
    }
    assert_eq!(list_sequences(&mut phone, true), Vec::from_iter(1..=50));
}
