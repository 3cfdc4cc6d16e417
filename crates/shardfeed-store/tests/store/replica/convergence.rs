//! Random histories with copied devices, revocations and partial transfers must converge.

use rand::RngExt;
use rayon::prelude::*;
use shardfeed_core::SeededRng;
use shardfeed_core::tree::LeafSpec;
use shardfeed_store::LogKind;

use super::author::{Author, create_device_keys};
use super::*;

const PURPOSES: [&str; 6] = ["posts", "likes", "files", "profile", "votes", "notes"];
const WRITER_COUNT: usize = 4;

/// The first [`WRITER_COUNT`] nodes are two devices and a copy of each. The others only follow.
fn create_nodes(seed: u64) -> Vec<(Author, Subscription)> {
    let mut primary = Author::create_user(seed);
    let mut second = primary.link_device(seed + 1);
    let followers = [
        primary.topic().into(),
        primary.select_all_purposes(),
        primary.select_purpose("posts"),
    ]
    .map(|subscription| (primary.create_device(0), subscription));
    let writers = [primary.copy_device(), second.copy_device(), primary, second].map(|author| {
        let subscription = author.topic().into();
        (author, subscription)
    });
    writers.into_iter().chain(followers).collect()
}

fn select_pair(
    nodes: &mut [(Author, Subscription)],
    indexes: [usize; 2],
) -> Option<(&mut Store, &mut Store, Subscription)> {
    let [(left, left_subscription), (right, right_subscription)] =
        nodes.get_disjoint_mut(indexes).ok()?;
    let selection = left_subscription
        .selection
        .intersect(&right_subscription.selection);
    Some((
        &mut left.store,
        &mut right.store,
        Subscription {
            topic: left_subscription.topic,
            selection,
        },
    ))
}

fn write_random_record(nodes: &mut [(Author, Subscription)], rng: &mut SeededRng) {
    let other_device_id = nodes[rng.random_range(0..WRITER_COUNT)]
        .0
        .device
        .device_id();
    let author = &mut nodes[rng.random_range(0..WRITER_COUNT)].0;
    let purpose = PURPOSES[rng
        .random_range(0..PURPOSES.len())
        .saturating_sub(rng.random_range(0..3))];
    match rng.random_range(0..20) {
        0 | 1 => {
            author.try_append_root(create_device_keys(rng.random()).build_enroll_operation());
        }
        2 => _ = author.try_append_root(author.build_revocation(other_device_id)),
        3 => _ = author.become_primary(),
        4 => {
            let log_id = author.write_public(purpose, &[]);
            author.write_tombstone(
                &LeafSpec::for_purpose(purpose),
                log_id,
                rng.random_range(1..4),
            );
        }
        _ => {
            let text = rng.random::<u32>().to_string();
            author.write_public(
                purpose,
                &["shared", "shared", &text][rng.random_range(0..3)..],
            );
        }
    }
}

fn list_valid_lengths(author: &Author) -> Vec<(LogId, u64)> {
    let logs = author
        .store
        .list_logs_of_kind(&author.topic(), LogKind::Public)
        .unwrap();
    let mut lengths: Vec<_> = logs
        .iter()
        .map(|log| (log.head.log_id, get_valid_length(&author.store, log)))
        .collect();
    lengths.sort();
    lengths
}

fn check_seed(seed: u64) {
    let (mut rng, mut nodes) = (crate::fixtures::create_rng(seed), create_nodes(seed));
    let node_count = nodes.len();
    for _ in 0..60 {
        let indexes = [
            rng.random_range(0..node_count),
            rng.random_range(0..node_count),
        ];
        if rng.random_bool(0.5) {
            write_random_record(&mut nodes, &mut rng);
        } else if let Some((receiver, sender, subscription)) = select_pair(&mut nodes, indexes) {
            let mut batches = export_batches(
                receiver,
                sender,
                &subscription,
                rng.random(),
                rng.random_range(1..1500),
            );
            batches.truncate(rng.random_range(1..12));
            import_batches(receiver, &subscription, &batches);
        }
    }
    for index in (1..node_count).cycle().take(3 * (node_count - 1)) {
        let (left, right, subscription) = select_pair(&mut nodes, [0, index]).unwrap();
        sync_stores(left, right, &subscription);
    }
    let expected = list_valid_lengths(&nodes[0].0);
    for (author, _) in &nodes {
        let actual = list_valid_lengths(author);
        assert!(
            actual.iter().all(|length| expected.contains(length)),
            "{actual:?} differs from {expected:?}"
        );
    }
}

/// Set `CONVERGENCE_SEEDS` to run more seeds.
#[test]
fn random_histories_converge() {
    let seed_count = std::env::var("CONVERGENCE_SEEDS").map_or(40, |text| text.parse().unwrap());
    let failed_seeds: Vec<u64> = (1..=seed_count)
        .into_par_iter()
        .filter(|seed| std::panic::catch_unwind(|| check_seed(*seed)).is_err())
        .collect();
    assert!(failed_seeds.is_empty(), "failed seeds: {failed_seeds:?}");
}
