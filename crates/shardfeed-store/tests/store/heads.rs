use proptest::prelude::*;
use shardfeed_core::replica::Replica;
use shardfeed_core::replica::{HeadChange, Origin};
use shardfeed_core::tree::ShardIndex;
use shardfeed_core::{Hash, Selection, Subscription};
use shardfeed_store::testing::{NewLog, UnverifiedWrites};
use shardfeed_store::{AuthorUsage, Scope};

use crate::fixtures::*;

#[test]
fn selections_cover_their_scopes() {
    let posts_shard = u8::from(ShardIndex::for_purpose(&AUTHOR, "posts"));
    let scopes = [
        Scope::Always,
        Scope::Purpose("posts".into()),
        Scope::Shard(posts_shard),
        Scope::Purpose("likes".into()),
        Scope::Shard((posts_shard + 1) % 16),
        Scope::Complete,
        Scope::Unlisted,
    ];
    let mut store = create_store();
    let heads: Vec<_> = (0..)
        .zip(scopes)
        .map(|(index, scope)| {
            let new_log = NewLog {
                scope,
                ..describe_log(index, AUTHOR, "")
            };
            store.insert_log(new_log, Origin::Local).unwrap().head
        })
        .collect();
    for (selection, head_count) in [
        (Selection::Membership, 1),
        (Selection::Purposes(["posts".into()].into()), 3),
        (Selection::AllPurposes, 5),
        (Selection::Complete, 6),
    ] {
        let mut expected = heads[..head_count].to_vec();
        expected.sort();
        assert_eq!(
            store
                .list_heads(&Subscription {
                    topic: TOPIC,
                    selection
                })
                .unwrap(),
            expected
        );
    }
}

#[test]
fn deleting_a_log_releases_everything() {
    let mut store = create_store();
    let mut log = insert_log(&mut store, 0, AUTHOR, "posts");
    (0..3).for_each(|time| append_entry(&mut store, &mut log, time));
    assert!(store.erase_payload(&log, 2, b"remainder").unwrap());
    assert!(!store.erase_payload(&log, 2, b"remainder").unwrap());
    assert_eq!(store.count_topic_entries(&TOPIC).unwrap(), 2);
    store.delete_log(&log).unwrap();
    assert_eq!((store.count_entries(), store.count_logs()), (0, 0));
    assert_eq!(
        store.get_author_usage(&AUTHOR).unwrap(),
        AuthorUsage::default()
    );
    assert_eq!(
        store.read_fingerprint(&TOPIC.into()).unwrap(),
        Hash::default()
    );
}

#[test]
fn prefix_lookup_returns_exactly_the_matches() {
    let mut store = create_store();
    let logs: Vec<_> = (0..600)
        .map(|index| insert_log(&mut store, index, AUTHOR, "posts"))
        .collect();
    for length in [0, 1, 2, 6, 7, 32] {
        let prefix = &logs[17].head.log_id.0[..length];
        let mut found = store.find_logs_by_prefix(&TOPIC, prefix).unwrap();
        found.sort_by_key(|log| log.key);
        assert!(
            found.iter().eq(logs
                .iter()
                .filter(|log| log.head.log_id.0.starts_with(prefix)))
        );
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 24, rng_seed: prop::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

    /// The log count moves across the size at which fingerprints switch to buckets.
    #[test]
    fn cached_fingerprint_equals_a_fresh_one(operations in prop::collection::vec((0..3, 0..200usize), 1..20)) {
        let mut store = create_store();
        let mut logs: Vec<_> = (0..257).map(|index| insert_log(&mut store, index, AUTHOR, "posts")).collect();
        for (new_index, (operation, index)) in (1000..).zip(operations) {
            let previous = store.read_fingerprint(&TOPIC.into())?;
            match operation {
                0 => logs.push(insert_log(&mut store, new_index, AUTHOR, "posts")),
                1 => store.delete_log(&logs.remove(index))?,
                _ => append_entry(&mut store, &mut logs[index], 0),
            }
            store.commit()?;
            let fingerprint = store.read_fingerprint(&TOPIC.into())?;
            prop_assert_ne!(fingerprint, previous);
            prop_assert_eq!(fingerprint, store.copy_to_memory()?.read_fingerprint(&TOPIC.into())?);
        }
    }

    #[test]
    fn changed_heads_equal_the_difference_from_a_snapshot(log_indexes in prop::collection::vec(0..6usize, 1..40)) {
        let mut store = create_store();
        let (mut logs, mut snapshots) = (Vec::new(), Vec::new());
        for index in log_indexes {
            snapshots.push((store.read_cursor().position, logs.clone()));
            match logs.get_mut(index) {
                Some(log) => append_entry(&mut store, log, 0),
                None => logs.push(insert_log(&mut store, logs.len() as u64, AUTHOR, "posts")),
            }
        }
        let end = store.read_cursor().position;
        for (position, snapshot) in snapshots {
            let expected: Vec<_> = logs
                .iter()
                .enumerate()
                .map(|(index, log)| HeadChange {
                    head: log.head,
                    previous_sequence: snapshot.get(index).map(|old| old.head.sequence),
                })
                .filter(|change| change.previous_sequence != Some(change.head.sequence))
                .collect();
            prop_assert_eq!(store.read_changed_heads(&TOPIC.into(), position)?, expected);
            prop_assert_eq!(store.read_changed_topics(position)?, [(TOPIC, end)]);
        }
        prop_assert_eq!(store.read_changed_topics(end)?, []);
        prop_assert_eq!(store.read_changed_heads(&TOPIC.into(), u64::MAX)?, []);
    }
}
