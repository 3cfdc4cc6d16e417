//! Inserting many entries at once.

use proptest::prelude::*;
use shardfeed_core::replica::Origin;
use shardfeed_store::testing::UnverifiedWrites;

use crate::fixtures::*;

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    /// Sequences may be stored already, or repeat within the list.
    #[test]
    fn one_append_stores_and_counts_the_same_as_an_append_per_entry(
        stored_sequences in prop::collection::vec(1..100_u64, 0..2),
        entry_count in 1..70_u64,
        repeated_sequence in prop::option::of(1..70_u64),
    ) {
        let mut sequences = Vec::from_iter((1..=entry_count).chain(repeated_sequence));
        sequences.sort_unstable();
        let [actual, expected] = [sequences.len(), 1].map(|chunk_length| {
            let mut store = create_store();
            let mut log = insert_log(&mut store, 0, AUTHOR, "posts");
            for (sequences, body) in [(&stored_sequences, b"old"), (&sequences, b"new")] {
                let entries: Vec<_> = (sequences.iter())
                    .map(|sequence| create_entry(&log, *sequence, 1000 + sequence, body))
                    .collect();
                for chunk in entries.chunks(chunk_length) {
                    store.append_entries(&mut log, chunk, Origin::Local).unwrap();
                }
            }
            store.commit().unwrap();
            let entries: Vec<_> = (1..100)
                .map(|sequence| store.get_entry(log.key, sequence).unwrap())
                .map(|entry| entry.map(|entry| (entry.sequence, entry.payload)))
                .collect();
            (entries, store.count_entries(), log.activity_ms)
        });
        prop_assert_eq!(actual, expected);
    }
}
