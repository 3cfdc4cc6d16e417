//! An empty device fetches everything that it follows.

use std::path::Path;
use std::time::Instant;

use anyhow::Result;

use super::BenchArguments;
use super::dataset::{Authors, FOLLOW_COUNT};
use super::loopback::LoopbackNode;
use super::table::Target::{self, AtLeast, AtMost};
use super::table::{Metric, Table};

pub(super) struct Workload {
    pub(super) log_count: usize,
    pub(super) entries_per_log: usize,
    /// With the logs spread over [`FOLLOW_COUNT`] users.
    pub(super) rate: Metric,
    pub(super) memory: Metric,
    single_author_rate: Metric,
}

pub(super) const WORKLOADS: [Workload; 2] = [
    Workload {
        log_count: 1_000,
        entries_per_log: 100,
        rate: Metric::new(
            "first sync, 1,000 logs x 100 entries",
            "entries/s",
            AtLeast(100_000.0),
        ),
        memory: Metric::new(
            "first sync, 1,000 logs x 100 entries, peak memory",
            "MiB",
            AtMost(64.0),
        ),
        single_author_rate: Metric::new(
            "first sync, 1,000 logs x 100 entries of one user",
            "entries/s",
            AtLeast(100_000.0),
        ),
    },
    Workload {
        log_count: 20_000,
        entries_per_log: 1,
        rate: Metric::new(
            "first sync, 20,000 logs x 1 entry",
            "logs/s",
            AtLeast(20_000.0),
        ),
        memory: Metric::new(
            "first sync, 20,000 logs x 1 entry, peak memory",
            "MiB",
            Target::None,
        ),
        single_author_rate: Metric::new(
            "first sync, 20,000 logs x 1 entry of one user",
            "logs/s",
            AtLeast(20_000.0),
        ),
    },
];
const FIVE_PEERS: Metric = Metric::new(
    "the same data offered by five peers",
    "x bytes from one",
    AtMost(1.15),
);

struct Transfer {
    entries_per_second: f64,
    wire_bytes: f64,
    peak_rss_mib: Option<f64>,
}

fn start_sender(authors: &mut Authors, directory: &Path) -> Result<LoopbackNode> {
    authors.add_follower(directory)?;
    authors.update_follower(directory)?;
    LoopbackNode::start(directory)
}

/// Times a new follower from its first dial, then kills it and checks what its disk holds.
fn measure_transfer(
    authors: &Authors,
    senders: &[LoopbackNode],
    directory: &Path,
) -> Result<Transfer> {
    authors.add_follower(directory)?;
    let mut receiver = LoopbackNode::start(directory)?;
    let entry_count = authors.expected.count_entries();
    let start = Instant::now();
    senders
        .iter()
        .try_for_each(|sender| receiver.connect_peer(sender))?;
    receiver.wait_for_entries(entry_count)?;
    let transfer = Transfer {
        entries_per_second: entry_count as f64 / start.elapsed().as_secs_f64(),
        wire_bytes: receiver.count_bytes_until_idle()?,
        peak_rss_mib: receiver.read_peak_rss(),
    };
    authors.expected.check_node(&receiver.kill_and_restart()?)?;
    Ok(transfer)
}

pub(super) fn measure_first_sync(arguments: &BenchArguments, table: &mut Table) -> Result<()> {
    for workload in &WORKLOADS {
        for (author_count, metric) in [
            (FOLLOW_COUNT, workload.rate),
            (1, workload.single_author_rate),
        ] {
            let directory = tempfile::tempdir()?;
            let mut authors = Authors::create(arguments.scale_count(author_count))?;
            authors.append_entries(
                arguments.scale_count(workload.log_count),
                workload.entries_per_log,
            )?;
            let sender = start_sender(&mut authors, &directory.path().join("sender"))?;
            let transfer =
                measure_transfer(&authors, &[sender], &directory.path().join("receiver"))?;
            table.add_sample(metric, transfer.entries_per_second);
            if let Some(peak_rss_mib) = transfer.peak_rss_mib {
                table.add_sample(workload.memory, peak_rss_mib);
            }
        }
    }
    Ok(())
}

pub(super) fn measure_five_peers(arguments: &BenchArguments, table: &mut Table) -> Result<()> {
    let directory = tempfile::tempdir()?;
    let mut authors = Authors::create(arguments.scale_count(FOLLOW_COUNT))?;
    authors.append_entries(arguments.scale_count(2_000), 10)?;
    let senders = (0..5).map(|index| {
        start_sender(
            &mut authors,
            &directory.path().join(format!("sender-{index}")),
        )
    });
    let senders = senders.collect::<Result<Vec<_>>>()?;
    let from_one = measure_transfer(&authors, &senders[..1], &directory.path().join("from-one"))?;
    let from_five = measure_transfer(&authors, &senders, &directory.path().join("from-five"))?;
    table.add_sample(FIVE_PEERS, from_five.wire_bytes / from_one.wire_bytes);
    Ok(())
}
