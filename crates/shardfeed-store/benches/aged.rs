//! Compares a young and an aged relay store, without verification.
//!
//! `cargo bench -p shardfeed-store --bench aged -- [ENTRY_COUNT]`. The default of 10 million entries
//! needs about 3.5 GB in the temporary directory.

#[expect(dead_code, reason = "the benchmark uses a subset of the test fixtures")]
#[path = "../tests/store/fixtures.rs"]
mod fixtures;

use std::path::Path;
use std::time::{Duration, Instant};

use fixtures::{create_entry, create_rng, insert_log};
use rand::RngExt;
use shardfeed_core::replica::Origin;
use shardfeed_core::{SeededRng, Subscription, Topic, UserId};
use shardfeed_store::testing::UnverifiedWrites;
use shardfeed_store::{EvictedTopic, LogKey, LogRow, Store, StoreError};

const AUTHOR_COUNT: u64 = 60_000;
const LOGS_PER_AUTHOR: u64 = 4;
const CONTENT_BYTES: usize = 120;
const RELAY_CACHE_BYTES: u64 = 256 << 20;
/// About six hours of the cooperative's public entries.
const BACKLOG_ENTRY_COUNT: u64 = 90_000;
const ENTRIES_PER_COMMIT: u64 = 2_000;
const FOLLOW_COUNT: usize = 300;

type Result<T> = std::result::Result<T, StoreError>;

/// Appends one signed entry per millisecond to logs of which a few are far busier than the rest.
struct Writer {
    keys: Vec<LogKey>,
    rng: SeededRng,
    clock_ms: u64,
}

impl Writer {
    fn draw_log(&mut self, store: &Store) -> Result<LogRow> {
        let index = self.rng.random::<f64>().powi(3) * self.keys.len() as f64;
        // A stride that is coprime to the log count spreads the busy logs over the table.
        let key = self.keys[index as usize * 7_919 % self.keys.len()];
        Ok(store.get_log_by_key(key)?.expect("the log exists"))
    }

    /// Returns the longest time between two commits.
    fn append_entries(
        &mut self,
        store: &mut Store,
        entry_count: u64,
        entries_per_commit: u64,
    ) -> Result<Duration> {
        let (mut start, mut longest) = (Instant::now(), Duration::ZERO);
        for index in 1..=entry_count {
            let mut log = self.draw_log(store)?;
            self.clock_ms += 1;
            let entry = create_entry(
                &log,
                log.head.sequence + 1,
                self.clock_ms,
                &[0; CONTENT_BYTES],
            );
            store.append_entries(&mut log, &[entry], Origin::Local)?;
            if index % entries_per_commit == 0 || index == entry_count {
                store.commit()?;
                longest = longest.max(std::mem::replace(&mut start, Instant::now()).elapsed());
            }
        }
        Ok(longest)
    }
}

fn open_store(directory: &Path) -> Result<Store> {
    let mut store = Store::open_for_relay(directory, &mut create_rng(0))?;
    store.set_cache_size(RELAY_CACHE_BYTES)?;
    Ok(store)
}

/// Reads what a follower's pull from `position` needs.
fn serve_rejoin(store: &mut Store, writer: &mut Writer, position: u64) -> Result<Duration> {
    let start = Instant::now();
    for _ in 0..FOLLOW_COUNT {
        let subscription = Subscription::from(writer.draw_log(store)?.topic);
        store.read_fingerprint(&subscription)?;
        for change in store.read_changed_heads(&subscription, position)? {
            let log = store.get_log(&subscription.topic, &change.head.log_id)?;
            let first_sequence = change.previous_sequence.unwrap_or(0) + 1;
            store.read_entries(log.expect("the log exists").key, first_sequence..=u64::MAX)?;
        }
    }
    Ok(start.elapsed())
}

fn measure_store(directory: &Path, writer: &mut Writer) -> Result<()> {
    let start = Instant::now();
    let mut store = open_store(directory)?;
    let (entry_count, used_bytes) = (store.count_entries(), store.get_used_bytes()?);
    println!(
        "{entry_count} entries, {} MB, {} B per entry",
        used_bytes / 1_000_000,
        used_bytes / entry_count
    );
    println!("  open: {:.1?}", start.elapsed());
    let (start, position) = (Instant::now(), store.read_cursor().position);
    let longest = writer.append_entries(&mut store, BACKLOG_ENTRY_COUNT, ENTRIES_PER_COMMIT)?;
    let rate = BACKLOG_ENTRY_COUNT as f64 / start.elapsed().as_secs_f64();
    println!("  import: {rate:.0} entries/s, longest commit {longest:.1?}");
    let mut times = (0..200)
        .map(|_| serve_rejoin(&mut store, writer, position))
        .collect::<Result<Vec<_>>>()?;
    times.sort_unstable();
    println!(
        "  reads for one rejoin: p50 {:.1?}, p99 {:.1?}",
        times[100], times[198]
    );
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    println!(
        "  {}",
        status
            .lines()
            .find(|line| line.starts_with("VmRSS"))
            .unwrap_or("VmRSS: unknown")
    );
    Ok(())
}

fn measure_eviction(directory: &Path) -> Result<()> {
    let mut store = open_store(directory)?;
    let (start, entry_count, mut times) = (Instant::now(), store.count_entries(), Vec::new());
    for (user_id, byte_count) in store.list_author_sizes()?.into_iter().step_by(100) {
        let topic = Topic::User(user_id);
        store.evict_topic(EvictedTopic { topic, byte_count })?;
    }
    while store.needs_maintenance() {
        let start = Instant::now();
        store.run_maintenance()?;
        store.commit()?;
        times.push(start.elapsed());
    }
    times.sort_unstable();
    println!(
        "  evicting {} entries: {:.1?} in {} slices, p50 {:.1?}, p99 {:.1?}, max {:.1?}",
        entry_count - store.count_entries(),
        start.elapsed(),
        times.len(),
        times[times.len() / 2],
        times[times.len() * 99 / 100],
        times[times.len() - 1],
    );
    Ok(())
}

fn main() -> Result<()> {
    let entry_count = std::env::args()
        .find_map(|argument| argument.parse().ok())
        .unwrap_or(10_000_000);
    let directory = tempfile::tempdir().expect("a temporary directory can be created");
    let mut writer = Writer {
        keys: Vec::new(),
        rng: create_rng(1),
        clock_ms: 0,
    };
    for target_count in [10 * AUTHOR_COUNT, entry_count] {
        let mut store = open_store(directory.path())?;
        store.enable_bulk_load()?;
        store.set_cache_size(RELAY_CACHE_BYTES)?;
        for index in writer.keys.len() as u64..AUTHOR_COUNT * LOGS_PER_AUTHOR {
            let author = UserId(blake3::hash(&(index / LOGS_PER_AUTHOR).to_be_bytes()).into());
            writer
                .keys
                .push(insert_log(&mut store, index, author, "posts").key);
        }
        let missing_count = target_count.saturating_sub(store.count_entries());
        writer.append_entries(&mut store, missing_count, 200_000)?;
        drop(store);
        // Otherwise the first commit would sync everything that was loaded.
        let database =
            std::fs::File::open(directory.path().join(shardfeed_store::DATABASE_FILE_NAME));
        database
            .and_then(|file| file.sync_all())
            .expect("the database can be synced");
        measure_store(directory.path(), &mut writer)?;
    }
    measure_eviction(directory.path())
}
