use proptest::prelude::*;
use shardfeed_core::UserId;
use shardfeed_core::replica::Replica;
use shardfeed_store::testing::UnverifiedWrites;
use shardfeed_store::{
    EntryFilter, EntryRange, EntryTerms, LogFilter, LogKey, Order, Relation, Store, UserList,
};

use crate::fixtures::*;

const YEAR_MS: u64 = 365 * 86_400_000;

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
fn arrivals_of_one_author_are_listed_before_and_after_their_commit() {
    let list_logs = |store: &Store, position| {
        let (items, end) = store.list_arrivals(position, Some(AUTHOR)).unwrap();
        assert_eq!(end, store.get_last_position());
        Vec::from_iter(items.iter().map(|item| item.log.key))
    };
    let mut store = create_store();
    let mut own = insert_log(&mut store, 0, AUTHOR, "posts");
    let mut other = insert_log(&mut store, 1, OTHER_AUTHOR, "posts");
    append_entry(&mut store, &mut own, 1);
    append_entry(&mut store, &mut other, 2);
    assert_eq!(list_logs(&store, 0), [own.key]);
    store.commit().unwrap();
    let position = store.get_last_position();
    append_entry(&mut store, &mut other, 3);
    assert_eq!(list_logs(&store, 0), [own.key]);
    assert_eq!(list_logs(&store, position), []);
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
fn corrected_clock_of_the_reader_restores_the_authors_order() {
    const NOW_MS: u64 = 1_800_000_000_000;
    let mut store = create_store();
    let mut first = insert_log(&mut store, 0, AUTHOR, "posts");
    let mut second = insert_log(&mut store, 1, OTHER_AUTHOR, "posts");
    store.set_wall_clock(NOW_MS - YEAR_MS);
    for time in [NOW_MS - 3, NOW_MS - 1] {
        append_entry(&mut store, &mut first, time);
    }
    append_entry(&mut store, &mut second, NOW_MS - 2);
    store.update_timeline(100).unwrap();
    assert_eq!(list_visible(&mut store).len(), 3);
    store.set_wall_clock(NOW_MS);
    assert_eq!(
        list_visible(&mut store),
        [(first.key, 1), (second.key, 1), (first.key, 2)]
    );
    store.commit().unwrap();
}

#[test]
fn entry_in_the_future_displaces_neither_itself_nor_its_successors() {
    const NOW_MS: u64 = 1_800_000_000_000;
    // The entry arrives on the device whose clock is wrong, or on a later follower.
    for arrival_ms in [NOW_MS + YEAR_MS, NOW_MS + 9] {
        let mut store = create_store();
        let mut skewed = insert_log(&mut store, 0, AUTHOR, "posts");
        let mut accurate = insert_log(&mut store, 1, OTHER_AUTHOR, "posts");
        store.set_wall_clock(arrival_ms);
        append_entry(&mut store, &mut skewed, NOW_MS + YEAR_MS);
        store.set_wall_clock(NOW_MS + 9);
        for time in [NOW_MS + 1, NOW_MS + 3] {
            append_entry(&mut store, &mut skewed, time);
            append_entry(&mut store, &mut accurate, time + 1);
        }
        let expected = [
            (skewed.key, 1),
            (skewed.key, 2),
            (accurate.key, 1),
            (skewed.key, 3),
            (accurate.key, 2),
        ];
        assert_eq!(list_visible(&mut store), expected);
        store.set_wall_clock(NOW_MS + 2 * YEAR_MS);
        assert_eq!(list_visible(&mut store), expected);
    }
}

#[test]
fn only_authors_that_agree_on_a_future_time_prevent_a_correction() {
    const NOW_MS: u64 = 1_800_000_000_000;
    const ARRIVAL_MS: u64 = NOW_MS + 10 * YEAR_MS;
    for (lead_years, is_correction_expected) in [
        ([11, 12, 13, 14], true),
        ([1, 2, 3, 4], true),
        ([9; 4], false),
    ] {
        let mut store = create_store();
        store.set_wall_clock(ARRIVAL_MS);
        for (index, year_count) in (10..14).zip(lead_years) {
            let mut log = insert_log(&mut store, index.into(), UserId([index; 32]), "posts");
            append_entry(&mut store, &mut log, NOW_MS + year_count * YEAR_MS);
        }
        let mut skewed = insert_log(&mut store, 0, AUTHOR, "posts");
        append_entry(&mut store, &mut skewed, ARRIVAL_MS);
        store.set_wall_clock(NOW_MS);
        store.set_wall_clock(NOW_MS + 1);
        let mut accurate = insert_log(&mut store, 1, OTHER_AUTHOR, "posts");
        append_entry(&mut store, &mut accurate, NOW_MS + 1);
        let newest = if is_correction_expected {
            accurate
        } else {
            skewed
        };
        assert_eq!(list_visible(&mut store).last(), Some(&(newest.key, 1)));
    }
}

#[test]
fn correction_between_pages_omits_no_entry() {
    const NOW_MS: u64 = 1_800_000_000_000;
    let mut store = create_store();
    let mut skewed = insert_log(&mut store, 0, AUTHOR, "posts");
    let mut accurate = insert_log(&mut store, 1, OTHER_AUTHOR, "posts");
    store.set_wall_clock(NOW_MS + YEAR_MS);
    append_entry(&mut store, &mut skewed, NOW_MS + YEAR_MS);
    for time in NOW_MS..NOW_MS + 4 {
        store.set_wall_clock(time);
        append_entry(&mut store, &mut accurate, time);
    }
    let filter = EntryFilter::default();
    let mut range = EntryRange::new(Order::OldestFirst, 3);
    range.after = store.list_entries(&filter, range).unwrap().next;
    store
        .list_entries(&filter, EntryRange::new(Order::NewestFirst, 1))
        .unwrap();
    assert_eq!(list_all_pages(&mut store, &filter, range).len(), 2);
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

/// Indexes the backlog, giving each entry the text that `get_text` returns for its sequence.
pub(crate) fn index_texts(store: &mut Store, get_text: impl Fn(u64) -> String) {
    while store.get_term_backlog() > 0 {
        let items = store
            .list_unindexed_entries(u64::MAX, 1_000)
            .unwrap()
            .into_iter();
        let entries = items.map(|item| {
            let terms = EntryTerms {
                text: get_text(item.entry.sequence),
                relations: vec![Relation::Sealed],
            };
            (item, terms)
        });
        store.index_entries(&Vec::from_iter(entries)).unwrap();
    }
}

/// Returns the sequences of all candidates, and the number of rows read for them.
fn list_candidates(
    store: &Store,
    words: &[&str],
    filter: &EntryFilter,
    order: Order,
) -> (Vec<u64>, usize) {
    let words = Vec::from_iter(words.iter().map(ToString::to_string));
    let (mut range, mut sequences) = (EntryRange::new(order, 7), Vec::new());
    let initial_row_count = store.get_read_row_count();
    loop {
        let page = store.list_search_candidates(&words, filter, range).unwrap();
        sequences.extend(page.items.iter().map(|item| item.entry.sequence));
        range.after = page.next;
        if range.after.is_none() {
            return (sequences, store.get_read_row_count() - initial_row_count);
        }
    }
}

#[test]
fn term_index_matches_all_words_and_forgets_erased_entries() {
    let mut store = create_store();
    let mut log = insert_log(&mut store, 0, AUTHOR, "posts");
    (0..3).for_each(|time| append_entry(&mut store, &mut log, time));
    index_texts(&mut store, |sequence| {
        ["ab 茶", "ab", "ab 茶叶 \"not*"][sequence as usize - 1].into()
    });
    store.erase_payload(&log, 1, &[]).unwrap();
    let find_sequences =
        |words| list_candidates(&store, words, &EntryFilter::default(), Order::NewestFirst).0;
    assert_eq!(find_sequences(&["ab"]), [3, 2]);
    assert_eq!(find_sequences(&["ab", "茶"]), [3]);
    assert_eq!(find_sequences(&["\"not*"]), [3]);
    assert_eq!(find_sequences(&["叶茶"]), []);
}

#[test]
fn postings_of_an_erased_entry_leave_the_files() {
    let directory = tempfile::tempdir().unwrap();
    let mut store = Store::open(directory.path(), &mut create_rng(1)).unwrap();
    let mut log = insert_log(&mut store, 0, AUTHOR, "posts");
    (0..2).for_each(|time| append_entry(&mut store, &mut log, time));
    index_texts(&mut store, |sequence| {
        ('一'..)
            .take(if sequence == 1 { 2_000 } else { 0 })
            .collect()
    });
    store.commit().unwrap();
    drop(store);
    let connection =
        rusqlite::Connection::open(directory.path().join(shardfeed_store::DATABASE_FILE_NAME))
            .unwrap();
    let rows: Vec<Vec<u8>> = (connection
        .prepare("SELECT value FROM postings WHERE length(value) > 16")
        .unwrap())
    .query_map([], |row| row.get(0))
    .and_then(Iterator::collect)
    .unwrap();
    drop(connection);
    let count_rows_on_disk = || {
        let files = directory
            .path()
            .read_dir()
            .unwrap()
            .filter_map(|file| std::fs::read(file.unwrap().path()).ok());
        let content = files.collect::<Vec<_>>().concat();
        (rows
            .iter()
            .filter(|row| content.windows(16).any(|window| window == &row[..16])))
        .count()
    };
    assert_eq!(count_rows_on_disk(), 64);

    let mut store = Store::open(directory.path(), &mut create_rng(2)).unwrap();
    store.erase_payload(&log, 1, &[]).unwrap();
    store.commit().unwrap();
    finish_maintenance(&mut store);
    assert_eq!(count_rows_on_disk(), 0);
}

#[test]
fn candidates_span_chunks_and_the_backlog_in_both_orders() {
    let mut store = create_store();
    let mut log = insert_log(&mut store, 0, AUTHOR, "posts");
    (0..10_000).for_each(|time| append_entry(&mut store, &mut log, time));
    index_texts(&mut store, |sequence| {
        if sequence % 100 == 0 {
            "茶叶"
        } else {
            "稻田"
        }
        .into()
    });
    append_entry(&mut store, &mut log, 0);
    let mut expected = Vec::from_iter((100..=10_000).step_by(100).chain([10_001]));
    for order in [Order::OldestFirst, Order::NewestFirst] {
        let (mut candidates, _) = list_candidates(&store, &["茶"], &EntryFilter::default(), order);
        // The hash of an entry id can collide with that of the word.
        assert!(candidates.len() < expected.len() + 10);
        candidates.retain(|sequence| expected.contains(sequence));
        assert_eq!(candidates, expected);
        expected.reverse();
    }
    for sequence in [1, 5_000, 10_001] {
        let entry_id = store.get_entry(log.key, sequence).unwrap().unwrap().hash;
        let page = store
            .find_entry(&entry_id, &EntryFilter::default(), None)
            .unwrap();
        assert_eq!(page.items[0].entry.sequence, sequence);
    }
    store.check_integrity().unwrap();
}

#[test]
fn filtered_search_reads_no_entry_outside_the_filter() {
    let mut store = create_store();
    let mut group_log = insert_group_log(&mut store, 0, OTHER_AUTHOR);
    store.set_visible_limit(&mut group_log, None).unwrap();
    let mut notes = insert_log(&mut store, 1, AUTHOR, "notes");
    let mut posts = insert_log(&mut store, 2, AUTHOR, "posts");
    append_entry(&mut store, &mut group_log, 0);
    append_entry(&mut store, &mut notes, 0);
    (0..10_000).for_each(|time| append_entry(&mut store, &mut posts, time));
    index_texts(&mut store, |_| "的".into());
    let any = EntryFilter::default;
    for filter in [
        EntryFilter {
            group_id: Some(GROUP),
            ..any()
        },
        EntryFilter {
            author: Some(OTHER_AUTHOR),
            ..any()
        },
        EntryFilter {
            purpose: Some("notes".into()),
            ..any()
        },
        EntryFilter {
            log_id: Some(group_log.head.log_id),
            ..any()
        },
        EntryFilter {
            log_id: Some(notes.head.log_id),
            ..any()
        },
    ] {
        let (sequences, row_count) = list_candidates(&store, &["的"], &filter, Order::NewestFirst);
        assert_eq!(sequences, [1]);
        assert!(row_count < 50, "{filter:?} read {row_count} rows");
    }
}

#[test]
fn list_by_author_needs_no_timeline() {
    let mut store = create_store();
    let mut profile = insert_log(&mut store, 0, AUTHOR, "profile");
    let mut posts = insert_log(&mut store, 1, AUTHOR, "posts");
    append_entry(&mut store, &mut profile, 0);
    (0..2_000).for_each(|time| append_entry(&mut store, &mut posts, time));
    store.commit().unwrap();
    let filter = EntryFilter {
        author: Some(AUTHOR),
        purpose: Some("profile".into()),
        ..EntryFilter::default()
    };
    let (backlog, initial_row_count) = (store.get_timeline_backlog(), store.get_read_row_count());
    let entries = list_all_pages(&mut store, &filter, EntryRange::new(Order::NewestFirst, 1));
    assert_eq!(entries, [(profile.key, 1)]);
    assert_eq!(store.get_timeline_backlog(), backlog);
    assert!(store.get_read_row_count() - initial_row_count < 20);
}

#[test]
fn removed_topic_is_hidden_at_once_and_deleted_in_slices() {
    let directory = tempfile::tempdir().unwrap();
    let read_file_bytes = || {
        directory
            .path()
            .read_dir()
            .unwrap()
            .map(|file| file.unwrap().metadata().unwrap().len())
            .sum::<u64>()
    };
    let mut store = Store::open(directory.path(), &mut create_rng(1)).unwrap();
    let mut log = insert_log(&mut store, 0, AUTHOR, "posts");
    (0..10_000).for_each(|time| append_entry(&mut store, &mut log, time));
    store.update_timeline(usize::MAX).unwrap();
    index_texts(&mut store, |sequence| format!("text {sequence}"));
    store.commit().unwrap();
    let initial_bytes = read_file_bytes();

    store.remove_unselected(&TOPIC, None).unwrap();
    assert_eq!(list_visible(&mut store), []);
    store.run_maintenance().unwrap();
    assert!((8_000..10_000).contains(&store.count_entries()));
    let mut fetched_again = insert_log(&mut store, 0, AUTHOR, "posts");
    append_entry(&mut store, &mut fetched_again, 0);
    store.commit().unwrap();
    drop(store);

    let mut store = Store::open(directory.path(), &mut create_rng(2)).unwrap();
    finish_maintenance(&mut store);
    assert_eq!(list_visible(&mut store), [(fetched_again.key, 1)]);
    assert_eq!(
        (
            store.count_entries(),
            store.get_author_usage(&AUTHOR).unwrap().log_count
        ),
        (1, 1)
    );
    assert!(read_file_bytes() < initial_bytes / 20);
    store.check_integrity().unwrap();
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
        model.sort_by_key(|&(time, index, sequence)| (time, logs[index].head.log_id, sequence));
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

#[test]
fn shown_entry_is_found_without_the_index_while_it_is_visible() {
    let mut store = create_store();
    let mut log = insert_log(&mut store, 0, AUTHOR, "posts");
    (0..10_000).for_each(|time| append_entry(&mut store, &mut log, time));
    index_texts(&mut store, |_| "稻田".into());
    let entry_id = store.get_entry(log.key, 5).unwrap().unwrap().hash;
    let find_sequence = |store: &Store| {
        let initial_count = store.get_read_row_count();
        let page = store.find_entry(&entry_id, &EntryFilter::default(), None);
        let sequence = page.unwrap().items.pop().map(|item| item.entry.sequence);
        (sequence, store.get_read_row_count() - initial_count)
    };
    store.record_shown_entry(entry_id, log.key, 6);
    let (sequence, scanned_count) = find_sequence(&store);
    assert_eq!(sequence, Some(5));
    store.record_shown_entry(entry_id, log.key, 5);
    let (sequence, row_count) = find_sequence(&store);
    assert_eq!(sequence, Some(5));
    assert!(row_count <= 4 && scanned_count > 4, "{row_count} rows");
    store.set_visible_limit(&mut log, Some(4)).unwrap();
    assert_eq!(find_sequence(&store).0, None);
    store.set_visible_limit(&mut log, None).unwrap();
    store.delete_log(&log).unwrap();
    assert_eq!(find_sequence(&store).0, None);
}

#[test]
fn topic_revision_changes_with_what_the_topic_shows_and_nothing_else() {
    let mut store = create_store();
    let mut log = insert_group_log(&mut store, 0, OTHER_AUTHOR);
    let mut posts = insert_log(&mut store, 1, AUTHOR, "posts");
    let changes: [fn(&mut Store, &mut shardfeed_store::LogRow); 8] = [
        |store, log| append_entry(store, log, 1),
        |store, log| append_entry(store, log, 2),
        |store, log| store.set_visible_limit(log, None).unwrap(),
        |store, log| _ = store.erase_payload(log, 1, &[]).unwrap(),
        |store, log| store.set_fork_sequence(log, Some(2)).unwrap(),
        |store, _| (store.set_listed(UserList::Blocked, &OTHER_AUTHOR, true)).unwrap(),
        |store, _| store.rollback().unwrap(),
        |store, log| store.delete_log(log).unwrap(),
    ];
    for (index, apply_change) in changes.into_iter().enumerate() {
        let revision = store.read_topic_revision(&log.topic).unwrap();
        append_entry(&mut store, &mut posts, 1);
        store.commit().unwrap();
        assert_eq!(store.read_topic_revision(&log.topic).unwrap(), revision);
        apply_change(&mut store, &mut log);
        let new_revision = store.read_topic_revision(&log.topic).unwrap();
        assert_ne!(new_revision, revision, "change {index}");
    }
}
