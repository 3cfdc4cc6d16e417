//! `shardfeed-lab bench`: measures each performance target beside Secure Scuttlebutt and Hypercore.
//!
//! Every case checks the data that it transferred. A wrong result fails the command; a missed
//! target is only reported.

mod dataset;
mod first_sync;
mod join;
mod loopback;
mod mirror;
mod mirror_replacement;
mod peers;
mod reconnect;
mod restart;
mod scenarios;
mod shaped_proxy;
mod table;

use std::num::NonZeroUsize;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;

use self::table::Table;

/// The arguments of `shardfeed-lab bench`.
#[derive(Debug, clap::Args)]
pub struct BenchArguments {
    /// The cases to run [default: all].
    #[arg(value_enum, ignore_case = true, value_delimiter = ',')]
    cases: Vec<Case>,
    /// Repeat each case this many times, alternating between the systems.
    #[arg(long, value_name = "COUNT", default_value = "3")]
    runs: NonZeroUsize,
    /// Confine the processes of a loopback case to this many cores (Linux only).
    #[arg(long, value_name = "COUNT", default_value = "4")]
    cores: NonZeroUsize,
    /// Divide the size of the loopback cases by this number. Their targets then do not apply.
    #[arg(long, value_name = "NUMBER", default_value = "1")]
    size_divisor: NonZeroUsize,
    /// The Secure Scuttlebutt and Hypercore drivers, after `npm install`.
    #[arg(
        long = "peers-dir",
        value_name = "DIR",
        default_value = "benchmarks/peers"
    )]
    peers_directory: PathBuf,
    /// Measure only Shardfeed.
    #[arg(long)]
    no_peers: bool,
    /// Also write every sample to this JSON file.
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, ValueEnum)]
enum Case {
    /// An empty device fetches 1,000 logs of 100 entries, then 20,000 logs of one entry.
    FirstSync,
    /// Known peers and strangers with 20,000 logs and 40 groups connect; a device idles.
    Reconnect,
    /// A device joins a group of 500 members.
    Join,
    /// Five peers offer the same data.
    FivePeers,
    /// A node with 1,000,000 entries starts.
    Restart,
    /// A relay mirrors 30,000 groups, idles and restarts.
    Mirror,
    /// An empty relay replaces the mirror of 1,000 groups.
    MirrorReplacement,
    /// The same with the admin on a link of 1 Mbit/s.
    MirrorReplacementSlowLink,
    /// A join and a new phone over 1 Mbit/s, with a year of history.
    History,
    /// The scenario valley-rejoin-1k.
    Rejoin,
    /// The same without LAN links.
    RejoinNoLan,
    /// The same with a relay down for 20 s.
    RejoinRelayCrash,
}

impl Case {
    fn has_peer_drivers(self) -> bool {
        matches!(self, Self::FirstSync | Self::Reconnect | Self::Join)
    }

    fn measure_shardfeed(self, arguments: &BenchArguments, table: &mut Table) -> Result<()> {
        let measure = match self {
            Self::FirstSync => first_sync::measure_first_sync,
            Self::Reconnect => reconnect::measure_reconnect,
            Self::Join => join::measure_join,
            Self::FivePeers => first_sync::measure_five_peers,
            Self::Restart => restart::measure_restart,
            Self::Mirror => mirror::measure_mirror,
            Self::MirrorReplacement => mirror_replacement::measure_replacement,
            Self::MirrorReplacementSlowLink => mirror_replacement::measure_slow_replacement,
            Self::History => return scenarios::measure_history(table),
            Self::Rejoin => return scenarios::measure_rejoin(table),
            Self::RejoinNoLan => return scenarios::measure_rejoin_without_lan(table),
            Self::RejoinRelayCrash => return scenarios::measure_relay_crash(table),
        };
        loopback::run_on_cores(arguments.cores, || measure(arguments, table))
    }

    fn measure_peers(self, arguments: &BenchArguments, table: &mut Table) -> Result<()> {
        loopback::run_on_cores(arguments.cores, || match self {
            Self::FirstSync => peers::measure_first_sync(arguments, table),
            Self::Reconnect => peers::measure_reconnect(arguments, table),
            Self::Join => peers::measure_join(arguments, table),
            _ => Ok(()),
        })
    }
}

impl BenchArguments {
    fn scale_count(&self, count: usize) -> usize {
        count.div_ceil(self.size_divisor.get())
    }
}

/// Runs the selected cases and prints a Markdown table. The `shardfeed` binary must be in the
/// directory of the current executable.
pub fn run_benchmarks(arguments: &BenchArguments) -> Result<()> {
    let cases = if arguments.cases.is_empty() {
        Case::value_variants()
    } else {
        &arguments.cases
    };
    if !arguments.no_peers && cases.iter().any(|case| case.has_peer_drivers()) {
        ensure!(
            arguments.peers_directory.join("node_modules").is_dir(),
            "the peer drivers are not installed: run `npm install` in {}, or pass --no-peers",
            arguments.peers_directory.display()
        );
    }
    let mut table = Table::new(arguments.size_divisor.get() == 1);
    let mut failures = Vec::new();
    for case in cases {
        for run in 1..=arguments.runs.get() {
            eprintln!("{case:?}: run {run} of {}", arguments.runs);
            let mut results = vec![case.measure_shardfeed(arguments, &mut table)];
            results
                .extend((!arguments.no_peers).then(|| case.measure_peers(arguments, &mut table)));
            failures.extend(
                results
                    .into_iter()
                    .filter_map(Result::err)
                    .map(|error| format!("{case:?}, run {run}: {error:#}")),
            );
        }
    }
    print!("{table}");
    if let Some(path) = &arguments.report {
        std::fs::write(path, serde_json::to_string_pretty(&table)? + "\n")
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    ensure!(failures.is_empty(), "{}", failures.join("\n"));
    Ok(())
}
