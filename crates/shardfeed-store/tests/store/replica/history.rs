//! Logs that are held from a later sequence: newest-first transfers, eviction and forks across them.

use proptest::prelude::*;
use shardfeed_core::replica::get_fingerprint_weight;
use shardfeed_core::tree::LeafSpec;
use shardfeed_store::{EntryFilter, EntryRange, FetchOrder, Order};

use super::author::Author;
use super::*;
use crate::fixtures::create_store;

const SMALL_BATCH_BYTES: usize = 4 << 10;

fn create_phone() -> Store {
    let mut store = create_store();
    store.set_fetch_order(FetchOrder {
        is_newest_first: true,
        ordered_group_id: None,
    });
    store
}

/// Appends `run_count` runs of `run_length` posts of 200 bytes that start with `label`.
fn write_posts(author: &mut Author, label: &str, run_count: usize, run_length: usize) -> LogId {
    let text = format!("{label:200}");
    let log_ids =
        (0..run_count).map(|_| author.write_public("posts", &vec![text.as_str(); run_length]));
    Vec::from_iter(log_ids)[0]
}

/// Imports up to `batch_count` batches of the response to a pull that asks for history.
fn pull_history(
    receiver: &mut Store,
    sender: &mut Store,
    subscription: &Subscription,
    batch_count: usize,
) -> ImportOutcome {
    let requests = list_requests(receiver, sender, subscription);
    let mut export = sender.start_export(subscription, requests, false).unwrap();
    sender
        .add_history(
            &mut export,
            &receiver.describe_history(subscription).unwrap(),
        )
        .unwrap();
    let batches =
        std::iter::from_fn(|| sender.export_batch(&mut export, SMALL_BATCH_BYTES).unwrap());
    import_batches(
        receiver,
        subscription,
        &Vec::from_iter(batches.take(batch_count)),
    )
}

/// Returns the sequences that the timeline shows, after checking that they are in order.
fn list_shown_sequences(store: &mut Store) -> Vec<u64> {
    let page = store.list_entries(
        &EntryFilter::default(),
        EntryRange::new(Order::OldestFirst, 100_000),
    );
    let sequences = Vec::from_iter(page.unwrap().items.iter().map(|item| item.entry.sequence));
    assert!(sequences.is_sorted());
    sequences
}

fn are_synced(left: &mut Store, right: &mut Store, subscription: &Subscription) -> bool {
    left.get_fingerprint(subscription).unwrap() == right.get_fingerprint(subscription).unwrap()
}

#[test]
fn newest_entries_come_first_and_an_interrupted_transfer_resumes() {
    for run_length in [1, 7, 500] {
        let mut author = Author::create_user(1);
        let log_id = write_posts(&mut author, "post", 1_000 / run_length, run_length);
        let length = get_log(&author.store, author.topic(), log_id).head.sequence;
        let (subscription, mut phone) = (author.select_all_purposes(), create_phone());
        pull_history(&mut phone, &mut author.store, &subscription, 1);
        assert_eq!(
            list_shown_sequences(&mut phone),
            Vec::from_iter(length - 19..=length)
        );
        let [complete, partial] = [&mut author.store, &mut phone]
            .map(|store| get_fingerprint_weight(&store.get_fingerprint(&subscription).unwrap()));
        assert_eq!(u64::from(complete - partial), length - 20);

        author.write_public("posts", &["live"]);
        while !are_synced(&mut phone, &mut author.store, &subscription) {
            let outcome = pull_history(&mut phone, &mut author.store, &subscription, 1);
            assert_eq!(
                (
                    outcome.stored_count > 0,
                    outcome.duplicate_count,
                    outcome.unlinked_count
                ),
                (true, 0, 0)
            );
            let sequences = list_shown_sequences(&mut phone);
            assert_eq!(sequences, Vec::from_iter(sequences[0]..=length + 1));
        }
        assert_eq!(phone.count_entries(), length + 1);
        phone.check_integrity().unwrap();
        let mut relay = create_store();
        pull_compact(&mut relay, &mut phone, &subscription);
        assert_eq!(relay.count_entries(), length + 1);
    }
}

#[test]
fn history_in_sequence_order_is_hidden_until_it_reaches_the_newest_entries() {
    let mut author = Author::create_user(1);
    write_posts(&mut author, "post", 100, 1);
    let (subscription, mut phone) = (author.select_all_purposes(), create_phone());
    pull_history(&mut phone, &mut author.store, &subscription, 1);
    let batches = export_batches(
        &mut create_store(),
        &mut author.store,
        &subscription,
        true,
        SMALL_BATCH_BYTES,
    );
    import_batches(&mut phone, &subscription, &batches[..2]);
    assert_eq!(list_shown_sequences(&mut phone), Vec::from_iter(81..=100));
    import_batches(&mut phone, &subscription, &batches[2..]);
    assert_eq!(list_shown_sequences(&mut phone), Vec::from_iter(1..=100));
    assert!(are_synced(&mut phone, &mut author.store, &subscription));
}

#[test]
fn newest_entries_from_a_complete_source_do_not_hide_shown_ones() {
    let mut author = Author::create_user(1);
    write_posts(&mut author, "post", 10, 1);
    let (subscription, mut phone, mut other) =
        (author.select_all_purposes(), create_phone(), create_phone());
    pull_compact(&mut phone, &mut author.store, &subscription);
    write_posts(&mut author, "post", 100, 1);
    let requests = list_requests(&mut other, &mut author.store, &subscription);
    let mut export = author
        .store
        .start_export(&subscription, requests, false)
        .unwrap();
    author.store.add_history(&mut export, &[1]).unwrap();
    let batch = author
        .store
        .export_batch(&mut export, 4_000)
        .unwrap()
        .unwrap();
    assert_eq!(
        import_batches(&mut phone, &subscription, &[batch]).unlinked_count,
        1
    );
    assert_eq!(list_shown_sequences(&mut phone), Vec::from_iter(1..=10));
}

#[test]
fn deletion_applies_to_history_from_a_source_that_missed_it() {
    let mut author = Author::create_user(1);
    let log_id = write_posts(&mut author, "post", 100, 1);
    let (subscription, mut phone, mut stale) =
        (author.select_all_purposes(), create_phone(), create_store());
    pull_compact(&mut stale, &mut author.store, &subscription);
    author.write_tombstone(&LeafSpec::for_purpose("posts"), log_id, 5);
    pull_history(&mut phone, &mut author.store, &subscription, 1);
    pull_history(&mut phone, &mut stale, &subscription, usize::MAX);
    assert_eq!(
        list_shown_sequences(&mut phone),
        Vec::from_iter((1..=100).filter(|sequence| *sequence != 5))
    );
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 200, rng_seed: prop::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

    /// The fork lies before, at or inside the ranges that the stores hold.
    #[test]
    fn stores_with_any_ranges_prove_a_fork_and_show_the_common_prefix(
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
        let mut stores = [original.store, copy.store, create_phone(), create_phone(), create_phone()];
        for (receiver, sender, batch_count) in pulls {
            if let Ok([receiver, sender]) = stores.get_disjoint_mut([receiver, sender]) {
                pull_history(receiver, sender, &subscription, batch_count);
                receiver.check_integrity()?;
                // Rows below the held range may be of another branch, but are not shown.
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
                pull_history(receiver, sender, &subscription, usize::MAX);
                pull_once(receiver, sender, &subscription, true, TARGET_BYTES);
            }
        }
        let common_length = (common_count * run_length) as u64;
        let expected = stores[0].get_fingerprint(&subscription)?;
        for store in &mut stores {
            prop_assert_eq!(get_log(store, subscription.topic, log_id).fork_sequence, Some(common_length + 1));
            prop_assert_eq!(list_shown_sequences(store), Vec::from_iter(1..=common_length));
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
    let mut phone = create_phone();
    while !are_synced(&mut phone, &mut primary.store, &subscription) {
        assert!(pull_history(&mut phone, &mut primary.store, &subscription, 1).stored_count > 0);
        assert!(list_shown_sequences(&mut phone).last() <= Some(&50));
    }
    assert_eq!(list_shown_sequences(&mut phone), Vec::from_iter(1..=50));
}
