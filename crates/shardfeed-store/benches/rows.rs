//! Times the row API on disk, without verification.
//!
//! `cargo bench -p shardfeed-store --bench rows`

#[expect(dead_code, reason = "the benchmark uses a subset of the test fixtures")]
#[path = "../tests/store/fixtures.rs"]
mod fixtures;

use std::time::Instant;

use fixtures::{AUTHOR, TOPIC, create_rng, insert_log, try_append};
use shardfeed_store::testing::UnverifiedWrites;
use shardfeed_store::{Store, StoreError};

const ENTRIES_PER_COMMIT: u64 = 2_000;
const PARALLEL_STORE_COUNT: usize = 16;

fn run_with_store(operation: impl FnOnce(&mut Store) -> Result<(), StoreError>) {
    let directory = tempfile::tempdir().expect("a temporary directory can be created");
    Store::open(directory.path(), &mut create_rng(0))
        .and_then(|mut store| operation(&mut store))
        .expect("the store works");
}

fn print_time<T>(label: &str, operation: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let output = operation();
    println!("{label}: {:.1?}", start.elapsed());
    output
}

fn write_logs(store: &mut Store, log_count: u64, log_length: u64) -> Result<(), StoreError> {
    for index in 0..log_count {
        let mut log = insert_log(store, index, AUTHOR, "posts");
        let entries: Vec<_> = (1..=log_length)
            .map(|sequence| fixtures::create_entry(&log, sequence, sequence, &[0; 200]))
            .collect();
        store.append_entries(&mut log, &entries, shardfeed_core::replica::Origin::Local)?;
        if store.count_entries().is_multiple_of(ENTRIES_PER_COMMIT) {
            store.commit()?;
        }
    }
    assert_eq!(store.count_entries(), log_count * log_length);
    store.commit().map(drop)
}

fn main() {
    run_with_store(|store| {
        print_time("write 1,000 logs x 100 entries", || {
            write_logs(store, 1_000, 100)
        })?;
        print_time("  add them to the timeline index", || {
            store.update_timeline(100_000)?;
            store.commit().map(drop)
        })
    });
    run_with_store(|store| {
        print_time("write 20,000 logs x 1 entry", || {
            write_logs(store, 20_000, 1)
        })?;
        println!("  size: {} kB", store.get_used_bytes()? / 1_000);
        print_time("  full check", || store.check_integrity())?;
        let first = print_time("  first fingerprint", || {
            store.read_fingerprint(&TOPIC.into())
        })?;
        let mut log = store.list_topic_logs(&TOPIC)?.swap_remove(0);
        try_append(store, &mut log, 0, &[])?;
        let second = print_time("  fingerprint after one append", || {
            store.read_fingerprint(&TOPIC.into())
        })?;
        assert_ne!(first, second);
        Ok(())
    });
    print_time(
        &format!("write 20,000 logs x 1 entry, {PARALLEL_STORE_COUNT} stores in parallel"),
        || {
            std::thread::scope(|scope| {
                for _ in 0..PARALLEL_STORE_COUNT {
                    scope.spawn(|| run_with_store(|store| write_logs(store, 20_000, 1)));
                }
            });
        },
    );
}
