//! The time from starting a process on a large store to its first timeline page.

use std::time::Instant;

use anyhow::{Context, Result};
use shardfeed_node::app::feed::Audience;

use super::BenchArguments;
use super::dataset::{ExpectedEntries, edit_node, generate_entry};
use super::loopback::LoopbackNode;
use super::table::{Metric, Table, Target};

const ENTRY_COUNT: usize = 1_000_000;
const PAGE_ENTRIES: usize = 50;
const RESTART: Metric = Metric::new(
    "restart with 1,000,000 entries to first timeline page",
    "s",
    Target::AtMost(0.5),
);

pub(super) fn measure_restart(arguments: &BenchArguments, table: &mut Table) -> Result<()> {
    let directory = tempfile::tempdir()?;
    let node_directory = directory.path().join("node");
    let mut newest_page = ExpectedEntries::default();
    edit_node(&node_directory, |app| {
        for _ in 0..arguments.scale_count(ENTRY_COUNT / PAGE_ENTRIES) {
            let entries: [_; PAGE_ENTRIES] =
                std::array::from_fn(|_| generate_entry(Audience::Public("posts".into())));
            newest_page = ExpectedEntries::default();
            newest_page.publish_entries(app, &entries)?;
        }
        Ok(())
    })?;
    // The measured start follows a crash.
    drop(LoopbackNode::start(&node_directory)?);
    let start = Instant::now();
    let node = LoopbackNode::start(&node_directory)?;
    let page = node
        .get_client()
        .get(&format!("/v1/timeline?limit={PAGE_ENTRIES}"))?;
    let elapsed_time = start.elapsed();
    newest_page.check_list(
        page["entries"]
            .as_array()
            .context("the timeline has no entries")?,
    )?;
    table.add_sample(RESTART, elapsed_time.as_secs_f64());
    Ok(())
}
