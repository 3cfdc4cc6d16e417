//! The `simulate` subcommand.

use std::panic::catch_unwind;

use anyhow::{Result, anyhow, ensure};
use clap::ValueEnum;
use rayon::prelude::*;

use super::{FaultKind, Outcome, simulate_seed};

/// The arguments of `shardfeed-lab simulate`.
#[derive(Debug, clap::Args)]
pub struct SimulateArguments {
    /// The first seed. Replay one with RUST_LOG=info to see its operations and faults.
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// The number of consecutive seeds.
    #[arg(long, default_value_t = 1)]
    pub count: u64,
    /// The faults that seeds choose from, separated by commas.
    #[arg(long, value_enum, value_delimiter = ',', ignore_case = true, default_values_t = FaultKind::value_variants().to_vec())]
    pub faults: Vec<FaultKind>,
}

/// Runs the seeds in parallel and prints each failure with its seed.
pub fn run_simulations(arguments: &SimulateArguments) -> Result<()> {
    let seeds = arguments.seed..arguments.seed.saturating_add(arguments.count);
    let mut outcomes: Vec<Outcome> = seeds
        .par_bridge()
        .filter_map(|seed| {
            let result = catch_unwind(|| simulate_seed(seed, &arguments.faults))
                .unwrap_or_else(|_| Err(anyhow!("panic")));
            result
                .inspect_err(|error| println!("seed {seed} failed: {error:#}"))
                .ok()
        })
        .collect();
    outcomes.sort_by_key(|outcome| outcome.convergence_time);
    if let Some(slowest) = outcomes.last() {
        println!(
            "{} seeds passed with {} entries and {} faults; convergence after healing: p50 {:?}, p99 {:?}, max {:?}",
            outcomes.len(),
            outcomes
                .iter()
                .map(|outcome| outcome.entry_count)
                .sum::<usize>(),
            outcomes
                .iter()
                .map(|outcome| outcome.fault_count)
                .sum::<usize>(),
            outcomes[outcomes.len() / 2].convergence_time,
            outcomes[outcomes.len() * 99 / 100].convergence_time,
            slowest.convergence_time,
        );
    }
    let failure_count = arguments.count - outcomes.len() as u64;
    ensure!(
        failure_count == 0,
        "{failure_count} of {} seeds failed",
        arguments.count
    );
    Ok(())
}
