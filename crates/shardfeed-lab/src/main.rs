//! The `shardfeed-lab` binary.

use std::io::IsTerminal;
use std::path::Path;
use std::process::ExitCode;

use clap::Parser;
use shardfeed_lab::{bench, history, relay, relay_load, report, run, simulation, warnings, worker};
use tracing_subscriber::filter::{EnvFilter, LevelFilter};
use tracing_subscriber::prelude::*;

/// Measures and checks Shardfeed networks.
#[derive(Debug, Parser)]
#[command(version)]
enum Command {
    /// Run a scenario on real sockets and disks, and check every entry.
    Run(run::RunArguments),
    /// Join the records of a run on several hosts into one report and one check.
    Merge(report::MergeArguments),
    /// Plot the resource use of several runs against their number of devices.
    PlotScaling(report::ScalingArguments),
    /// Check the promises in a deterministic simulation with faults.
    Simulate(simulation::SimulateArguments),
    /// Check the promises on real processes, from the history of their clients.
    CheckHistory(history::HistoryArguments),
    /// Measure the performance targets, beside Secure Scuttlebutt and Hypercore.
    Bench(bench::BenchArguments),
    /// Measure the processor time of one relay's sync sessions during a rejoin.
    RelayLoad(relay_load::RelayLoadArguments),
    /// Run some of a scenario's nodes for the run command.
    #[command(hide = true)]
    Worker,
    /// Run one relay for a worker.
    #[command(hide = true)]
    Relay,
}

fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Run(arguments) => run::run_scenario(&arguments),
        Command::PlotScaling(arguments) => report::plot_scaling(&arguments),
        Command::Merge(arguments) => report::merge_records(&arguments),
        Command::Simulate(arguments) => simulation::run_simulations(&arguments),
        Command::CheckHistory(arguments) => history::check_history(&arguments),
        Command::Bench(arguments) => bench::run_benchmarks(&arguments),
        Command::RelayLoad(arguments) => relay_load::measure_relay_load(&arguments),
        Command::Worker => worker::run_worker(),
        Command::Relay => relay::run_relay(),
    }
}

fn main() -> ExitCode {
    // Through a link named `shardfeed` this binary is the node, because Cargo does not build
    // another package's binary for this package's tests.
    if std::env::args_os()
        .next()
        .is_some_and(|path| Path::new(&path).ends_with("shardfeed"))
    {
        return shardfeed_cli::run_program();
    }
    let command = Command::parse();
    let default_level = match command {
        // Simulated nodes log an error for every injected disk fault.
        Command::Simulate(_) => LevelFilter::OFF,
        _ => LevelFilter::ERROR,
    };
    let filter = EnvFilter::builder()
        .with_default_directive(default_level.into())
        .from_env_lossy();
    let printer = tracing_subscriber::fmt::layer()
        .with_ansi(std::io::stderr().is_terminal())
        .with_writer(std::io::stderr);
    tracing_subscriber::registry()
        .with(printer.with_filter(filter))
        .with(warnings::create_counting_layer())
        .init();
    match run_command(command) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
