use proptest::prelude::*;
use shardfeed_store::{EntryFilter, EntryRange, LogFilter, LogKey, Order, Store, UserList};

use crate::fixtures::*;

fn list_all_pages(
    store: &mut Store,
    filter: &EntryFilter,
    mut range: EntryRange,
) -> Vec<(LogKey, u64)> {
    let mut entries = Vec::new();
    loop {
        let page = store.list_entries(filter, range).unwrap();
        assert!(page.items.len() == range.limit || page.next.is_none());
        entries.extend(
            page.items
                .iter()
                .map(|item| (item.log.key, item.entry.sequence)),
        );
        range.after = page.next;
        if range.after.is_none() {
            return entries;
        }
    }
}

fn list_visible(store: &mut Store) -> Vec<(LogKey, u64)> {
    list_all_pages(
        store,
        &EntryFilter::default(),
        EntryRange::new(Order::OldestFirst, 100),
    )
}

#[test]
fn future_timestamp_is_ordered_by_arrival() {
    const NOW_MS: u64 = 1_800_000_000_000;
    let mut store = create_store();
    let mut ahead = insert_log(&mut store, 0, AUTHOR, "posts");
    let mut accurate = insert_log(&mut store, 1, OTHER_AUTHOR, "posts");
    store.set_wall_clock(NOW_MS);
    append_entry(&mut store, &mut ahead, NOW_MS * 2);
    store.set_wall_clock(NOW_MS + 5_000);
    append_entry(&mut store, &mut accurate, NOW_MS + 5_000);
    assert_eq!(
        list_visible(&mut store),
        [(ahead.key, 1), (accurate.key, 1)]
    );
}

#[test]
fn entries_that_arrive_between_pages_cause_no_gap() {
    let mut store = create_store();
    let mut early = insert_log(&mut store, 0, AUTHOR, "posts");
    let mut late = insert_log(&mut store, 1, OTHER_AUTHOR, "posts");
    for time in [20, 30] {
        append_entry(&mut store, &mut early, time);
    }
    let (filter, mut range) = (
        EntryFilter::default(),
        EntryRange::new(Order::OldestFirst, 1),
    );
    range.after = store.list_entries(&filter, range).unwrap().next;
    for time in [10, 40] {
        append_entry(&mut store, &mut late, time);
    }
    assert_eq!(list_all_pages(&mut store, &filter, range), [(early.key, 2)]);
    assert_eq!(list_visible(&mut store).len(), 4);
}

#[test]
fn cutoff_fork_erasure_and_block_hide_entries() {
    let mut store = create_store();
    let mut log = insert_group_log(&mut store, 0, AUTHOR);
    (0..400).for_each(|time| append_entry(&mut store, &mut log, time));
    assert_eq!(list_visible(&mut store), []);
    store.set_visible_limit(&mut log, Some(300)).unwrap();
    assert_eq!(list_visible(&mut store).len(), 300);
    store.set_fork_sequence(&mut log, Some(4)).unwrap();
    store.erase_payload(&log, 2, &[]).unwrap();
    assert_eq!(list_visible(&mut store), [(log.key, 1), (log.key, 3)]);
    store.set_listed(UserList::Blocked, &AUTHOR, true).unwrap();
    assert_eq!(list_visible(&mut store), []);
}

#[test]
fn logs_are_filtered_and_paged() {
    let mut store = create_store();
    let public = insert_log(&mut store, 0, AUTHOR, "posts");
    let own = insert_group_log(&mut store, 1, AUTHOR);
    let mut other = insert_group_log(&mut store, 2, OTHER_AUTHOR);
    store.set_fork_sequence(&mut other, Some(1)).unwrap();
    for (filter, expected) in [
        (
            LogFilter {
                author: Some(AUTHOR),
                ..Default::default()
            },
            vec![public, own.clone()],
        ),
        (
            LogFilter {
                group_id: Some(GROUP),
                ..Default::default()
            },
            vec![own, other.clone()],
        ),
        (
            LogFilter {
                forked_only: true,
                ..Default::default()
            },
            vec![other],
        ),
    ] {
        let mut page = store.list_logs(&filter, None, 1).unwrap();
        if page.next.is_some() {
            page.items
                .extend(store.list_logs(&filter, page.next, 9).unwrap().items);
        }
        assert_eq!(page.items, expected);
    }
}

#[test]
fn term_index_matches_all_terms_and_forgets_erased_entries() {
    let mut store = create_store();
    let mut log = insert_log(&mut store, 0, AUTHOR, "posts");
    (0..3).for_each(|time| append_entry(&mut store, &mut log, time));
    for (item, terms) in
        store
            .list_unindexed_entries(9)
            .unwrap()
            .iter()
            .zip(["a 茶", "a", "a 茶 not"])
    {
        store.set_entry_terms(item.cursor.position, terms).unwrap();
    }
    assert!(store.list_unindexed_entries(9).unwrap().is_empty());
    store.erase_payload(&log, 1, &[]).unwrap();
    let find_sequences = |terms: &[&str]| {
        let terms: Vec<_> = terms.iter().map(ToString::to_string).collect();
        let range = EntryRange::new(Order::NewestFirst, 9);
        let page = store
            .find_entries_by_terms(&terms, &EntryFilter::default(), range)
            .unwrap();
        page.items
            .iter()
            .map(|item| item.entry.sequence)
            .collect::<Vec<_>>()
    };
    assert_eq!(find_sequences(&["a"]), [3, 2]);
    assert_eq!(find_sequences(&["a", "茶"]), [3]);
    assert_eq!(find_sequences(&["\"not*"]), [3]);
    assert!(find_sequences(&[]).is_empty());
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 48, rng_seed: prop::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn pages_equal_a_sorted_model_however_much_is_indexed(
        appends in prop::collection::vec((0..3usize, 0..20u64), 0..40),
        indexed_count in 1..40usize,
        limit in 1..8usize,
    ) {
        let mut store = create_store();
        let mut logs = [
            insert_log(&mut store, 0, AUTHOR, "posts"),
            insert_log(&mut store, 1, OTHER_AUTHOR, "posts"),
            insert_group_log(&mut store, 2, AUTHOR),
        ];
        store.set_visible_limit(&mut logs[2], None)?;
        let (mut model, mut latest_times) = (Vec::new(), [0; 3]);
        for (index, time) in appends {
            append_entry(&mut store, &mut logs[index], time * 1000);
            latest_times[index] = time.max(latest_times[index]);
            model.push((latest_times[index], index, logs[index].head.sequence));
        }
        model.sort_by_key(|(time, ..)| *time);
        store.update_timeline(indexed_count)?;
        let any = EntryFilter::default;
        for (filter, log_indexes) in [
            (any(), vec![0, 1, 2]),
            (EntryFilter { author: Some(AUTHOR), ..any() }, vec![0, 2]),
            (EntryFilter { purpose: Some("posts".into()), ..any() }, vec![0, 1]),
            (EntryFilter { author: Some(AUTHOR), group_id: Some(GROUP), ..any() }, vec![2]),
            (EntryFilter { excluded_group_id: Some(GROUP), ..any() }, vec![0, 1]),
            (EntryFilter { log_id: Some(logs[1].head.log_id), ..any() }, vec![1]),
        ] {
            let mut expected: Vec<_> = model
                .iter()
                .filter(|(_, index, _)| log_indexes.contains(index))
                .map(|&(_, index, sequence)| (logs[index].key, sequence))
                .collect();
            for order in [Order::OldestFirst, Order::NewestFirst] {
                let actual = list_all_pages(&mut store, &filter, EntryRange::new(order, limit));
                prop_assert_eq!(&actual, &expected);
                expected.reverse();
            }
        }
    }
}
