//! The `check-history` subcommand: checks the four promises on real `shardfeed` processes.
//!
//! Clients record every request and response while nodes are killed, paused, restored and disconnected.
//! docs/checks.md lists the checks.

mod calls;
mod changes;
mod checker;
mod deletion;
mod driver;
mod files;
mod fork;
mod layout;
mod network;
mod record;
mod secrecy;
mod setup;
mod workload;

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::SeedableRng;
use serde_json::{Value, json};
use shardfeed_core::SeededRng;

use self::driver::Driver;
use self::network::{Network, Paths};
use self::record::History;
use self::setup::Manifest;

/// The share of the bytes on links that must appear in the nodes' traces. The remainder is
/// handshakes, framing and data in transit to killed nodes.
const TRACED_PERCENT_MIN: u64 = 60;

/// The arguments of `shardfeed-lab check-history`.
#[derive(Debug, clap::Args)]
pub struct HistoryArguments {
    /// The phases to run.
    #[arg(value_enum, ignore_case = true, default_value_t = Mode::All)]
    mode: Mode,
    /// Selects the additional links, the faults and the calls. Timing is not reproducible.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of rounds of load, faults and restores, after one with membership changes.
    #[arg(long, default_value_t = 3)]
    rounds: u32,
    /// The duration of the load in each round.
    #[arg(long, default_value_t = 15)]
    round_duration_s: u64,
    /// The time within which connected nodes must agree.
    #[arg(long, default_value_t = 60)]
    delivery_timeout_s: u64,
    /// The binary to check [default: shardfeed in the directory of this program]
    #[arg(long)]
    executable: Option<PathBuf>,
    /// An earlier release that creates the nodes. They are upgraded under load, as they restart.
    #[arg(long)]
    upgrade_from: Option<PathBuf>,
    /// Where to write the history and the nodes' logs [default: a temporary directory, kept on failure]
    #[arg(long, required_if_eq_any = [("mode", "write"), ("mode", "verify")])]
    output_directory: Option<PathBuf>,
    /// Where to create the nodes' data directories [default: data in the output directory]
    #[arg(long)]
    data_directory: Option<PathBuf>,
    /// Give every node a wrong wall clock at each start, through this libfaketime library.
    #[arg(long, value_name = "FILE")]
    faketime_library: Option<PathBuf>,
    /// Run two members' devices in Chromium, through crates/shardfeed-ui/tests/history-adapter.js.
    #[arg(long, value_name = "FILE", conflicts_with = "upgrade_from")]
    browser_adapter: Option<PathBuf>,
    /// The nodes' log filter.
    #[arg(long, default_value = "info")]
    node_log_filter: String,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Mode {
    /// Check all four promises on new nodes.
    All,
    /// Verify the previous write run if there is one, then run load and faults until the power fails.
    Write,
    /// Check the data directories against the history of earlier write runs.
    Verify,
}

/// Runs the check and prints a JSON summary. A violation is an error.
pub fn check_history(arguments: &HistoryArguments) -> Result<()> {
    let output_directory = match &arguments.output_directory {
        Some(directory) => directory.clone(),
        None => tempfile::TempDir::with_prefix("shardfeed-history-")?.keep(),
    };
    let summary = run_phases(arguments, &output_directory).with_context(|| {
        format!(
            "seed {} failed; its records are in {output_directory:?}",
            arguments.seed
        )
    })?;
    println!("{summary}");
    if arguments.output_directory.is_none() {
        fs::remove_dir_all(output_directory)?;
    }
    Ok(())
}

fn create_network(arguments: &HistoryArguments, output_directory: &Path) -> Result<Network> {
    let default_executable = std::env::current_exe()?.with_file_name("shardfeed");
    let paths = Paths {
        executable: arguments.executable.clone().unwrap_or(default_executable),
        data_directory: arguments
            .data_directory
            .clone()
            .unwrap_or_else(|| output_directory.join("data")),
        output_directory: output_directory.to_owned(),
        faketime_library: arguments.faketime_library.clone(),
        browser_adapter: arguments.browser_adapter.clone(),
    };
    let mut log_filter = arguments.node_log_filter.clone();
    if arguments.mode == Mode::All {
        log_filter.push_str(",shardfeed_wire=trace");
    }
    Network::new(
        paths,
        &layout::list_links(arguments.seed, arguments.browser_adapter.is_some()),
        log_filter,
    )
}

fn run_phases(arguments: &HistoryArguments, output_directory: &Path) -> Result<Value> {
    let manifest_path = output_directory.join("manifest.json");
    let is_resumed = manifest_path.exists();
    ensure!(
        is_resumed || arguments.mode != Mode::Verify,
        "{manifest_path:?} does not exist; run the write mode first"
    );
    ensure!(
        !is_resumed || arguments.mode != Mode::All,
        "--output-directory contains an earlier run"
    );
    fs::create_dir_all(output_directory)?;
    let history = History::open(&output_directory.join("history.jsonl"))?;
    let mut network = create_network(arguments, output_directory)?;
    let executable = network.paths.executable.clone();
    if let Some(earlier) = arguments.upgrade_from.as_ref().filter(|_| !is_resumed) {
        network.paths.executable.clone_from(earlier);
    }
    network.read_relay_keys()?;
    if !is_resumed {
        fs::write(
            &manifest_path,
            serde_json::to_vec(&setup::create_population(&mut network)?)?,
        )?;
    }
    network.paths.executable = executable;
    let manifest: Manifest = serde_json::from_slice(&fs::read(&manifest_path)?)
        .with_context(|| format!("invalid {manifest_path:?}"))?;
    let mut driver = Driver {
        network,
        manifest: &manifest,
        history: &history,
        rng: SeededRng::seed_from_u64(arguments.seed),
        delivery_timeout: Duration::from_secs(arguments.delivery_timeout_s),
        fault_count: 0,
        restores_backups: false,
        changes_membership: false,
    };
    let result = run_checks(arguments, &mut driver, is_resumed);
    // A node's exit is the cause of any failed call or signal, so it is reported first.
    driver.network.check_processes().and(result)
}

fn run_checks(
    arguments: &HistoryArguments,
    driver: &mut Driver,
    is_resumed: bool,
) -> Result<Value> {
    if is_resumed {
        driver.verify_restart()?;
    }
    let summary = json!({"history": driver.history.lock_checker().coverage});
    match arguments.mode {
        Mode::All => check_all_promises(arguments, driver),
        Mode::Verify => Ok(summary),
        Mode::Write => {
            println!("{summary}");
            driver.run_until_crash(Duration::MAX).map(|()| summary)
        }
    }
}

fn check_all_promises(arguments: &HistoryArguments, driver: &mut Driver) -> Result<Value> {
    let duration = Duration::from_secs(arguments.round_duration_s);
    driver.run_until_crash(duration / 3)?;
    driver.verify_restart()?;
    driver.changes_membership = true;
    driver.run_round(duration)?;
    driver.changes_membership = false;
    driver.network.kill_nodes(&layout::NODES)?;
    for node in layout::NODES
        .into_iter()
        .filter(|node| !driver.network.paths.is_browser(*node))
    {
        driver.network.paths.save_backup(node)?;
    }
    driver.verify_restart()?;
    driver.restores_backups = true;
    for _ in 0..arguments.rounds {
        driver.run_round(duration)?;
    }
    driver.restores_backups = false;
    driver.run_until_crash(duration / 3)?;
    driver.verify_restart()?;
    driver.check_deletion()?;
    driver.check_fork()?;
    driver.network.kill_nodes(&layout::NODES)?;
    let secrecy = secrecy::check_secrecy(
        &driver.network.paths,
        driver.manifest,
        &driver.history.lock_checker(),
        &mut driver.rng,
    )?;
    let link_bytes = driver.network.count_link_bytes();
    ensure!(
        secrecy.link_message_bytes as u64 * 100 >= link_bytes * TRACED_PERCENT_MIN,
        "the nodes traced only {} of the {link_bytes} bytes on their links",
        secrecy.link_message_bytes
    );
    Ok(json!({
        "fault_count": driver.fault_count,
        "history": driver.history.lock_checker().coverage,
        "link_bytes": link_bytes,
        "secrecy": secrecy,
    }))
}
