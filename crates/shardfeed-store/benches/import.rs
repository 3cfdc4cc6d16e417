//! Times a relay's import of a backlog that is spread over many users.
//!
//! `taskset -c 0-3 cargo bench -p shardfeed-store --bench import`

use std::path::Path;
use std::time::{Duration, Instant};

use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use shardfeed_core::batch::BatchWriter;
use shardfeed_core::log::{EntryKind, LogWriter, PayloadHeader, VerifiedRun};
use shardfeed_core::replica::{Origin, Replica};
use shardfeed_core::tree::{
    DeviceKeys, LeafSpec, RootState, TreeWriter, UserKeys, VerifiedRootEntry, VerifiedShardEntry,
};
use shardfeed_core::{SeededRng, Subscription, Topic};
use shardfeed_store::{DATABASE_FILE_NAME, Store};

const USER_COUNT: u64 = 60_000;
const LOGS_PER_USER: usize = 15;
const STORED_RUNS_PER_USER: usize = 3;
/// About one message of 16 KiB.
const BATCHES_PER_MESSAGE: usize = 40;
const MESSAGES_PER_COMMIT: usize = 4;
const RELAY_CACHE_BYTES: u64 = 64 << 20;

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

struct User {
    subscription: Subscription,
    root_entry: VerifiedRootEntry,
    announcements: Vec<VerifiedShardEntry>,
    stored_runs: Vec<VerifiedRun>,
    /// One or two runs of one entry.
    backlog: Vec<u8>,
}

fn append_entry(writer: &mut LogWriter) -> VerifiedRun {
    let header = PayloadHeader::new(EntryKind::Content, 1_700_000_000_000, 0);
    writer
        .append_run(vec![header.build_payload(&[0; 200])])
        .expect("the payload is valid")
}

fn generate_user(seed: u64) -> User {
    let mut rng = SeededRng::seed_from_u64(seed);
    let (user, device) = (UserKeys::generate(&mut rng), DeviceKeys::generate(&mut rng));
    let root_entry = RootState::create_user(&user, &device).1;
    let mut tree = TreeWriter::new(user.user_id(), device, 1);
    let (announcements, mut writers): (Vec<_>, Vec<_>) = (0..LOGS_PER_USER)
        .map(|index| {
            let (entry, _, writer) = tree
                .announce_log(&LeafSpec::for_purpose(&format!("log-{index}")))
                .expect("the purpose is valid");
            (entry, writer)
        })
        .unzip();
    let stored_runs = (0..STORED_RUNS_PER_USER)
        .map(|_| append_entry(&mut writers[rng.random_range(0..LOGS_PER_USER)]))
        .collect();
    writers.shuffle(&mut rng);
    let mut backlog = BatchWriter::default();
    for writer in &mut writers[..=seed as usize % 2] {
        backlog.write_compact_run(&append_entry(writer), 4);
    }
    User {
        subscription: Topic::User(user.user_id()).into(),
        root_entry,
        announcements,
        stored_runs,
        backlog: backlog.into_bytes(),
    }
}

fn open_store(directory: &Path) -> Result<Store> {
    Ok(Store::open_for_relay(
        directory,
        &mut SeededRng::seed_from_u64(0),
    )?)
}

fn fill_store(directory: &Path, users: &[User]) -> Result<()> {
    let mut store = open_store(directory)?;
    store.enable_bulk_load()?;
    for user in users {
        store.insert_root_entry(&user.root_entry, Origin::Local)?;
        for entry in &user.announcements {
            store.insert_shard_entry(entry, Origin::Local)?;
        }
        for run in &user.stored_runs {
            store.insert_run(&user.subscription.topic, run, Origin::Local)?;
        }
        store.commit()?;
    }
    Ok(())
}

/// Imports the backlog of `users` and reads their fingerprints, as a session does.
fn import_message(store: &mut Store, users: &[&User]) -> Result<()> {
    let batches: Vec<_> = users
        .iter()
        .map(|user| (&user.subscription, user.backlog.as_slice()))
        .collect();
    store.import_batches(&batches, Origin::Link(1))?;
    for user in users {
        store.get_fingerprint(&user.subscription)?;
    }
    Ok(())
}

/// Imports into a copy of the store in `template_directory`. Blocks of `block_size` users keep the
/// order of the store.
fn measure_import(template_directory: &Path, users: &[User], block_size: usize) -> Result<()> {
    let directory = tempfile::tempdir()?;
    let path = directory.path().join(DATABASE_FILE_NAME);
    std::fs::copy(template_directory.join(DATABASE_FILE_NAME), &path)?;
    std::fs::File::open(path)?.sync_all()?;
    let mut blocks: Vec<_> = users.chunks(block_size).collect();
    blocks.shuffle(&mut SeededRng::seed_from_u64(0));
    let users: Vec<_> = blocks.into_iter().flatten().collect();

    let mut store = open_store(directory.path())?;
    store.set_cache_size(RELAY_CACHE_BYTES)?;
    let initial_count = store.count_entries();
    let (start, mut commit_durations) = (Instant::now(), Vec::new());
    for users in users.chunks(BATCHES_PER_MESSAGE * MESSAGES_PER_COMMIT) {
        for users in users.chunks(BATCHES_PER_MESSAGE) {
            import_message(&mut store, users)?;
        }
        let commit_start = Instant::now();
        store.commit()?;
        commit_durations.push(commit_start.elapsed());
    }
    let run_count = store.count_entries() - initial_count;
    assert_eq!(run_count, USER_COUNT * 3 / 2);
    println!(
        "import {run_count} runs of {USER_COUNT} users in blocks of {block_size}: \
         {:.2?}; commits {:.2?}; longest commit {:.0?}",
        start.elapsed(),
        commit_durations.iter().sum::<Duration>(),
        commit_durations.iter().max().unwrap_or(&Duration::ZERO),
    );
    Ok(())
}

fn main() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let users: Vec<_> = (0..USER_COUNT).into_par_iter().map(generate_user).collect();
    fill_store(directory.path(), &users)?;
    measure_import(directory.path(), &users, 1)?;
    measure_import(directory.path(), &users, 1024)
}
