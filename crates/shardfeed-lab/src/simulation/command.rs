//! The `simulate` subcommand.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use parking_lot::Mutex;
use rayon::prelude::*;

use super::{Check, FaultKind, Outcome, Script, Violation, run_script, simulate_seed};
use crate::report::write_file;

/// Further failures of one check are not minimized.
const MINIMIZED_COUNT_PER_CHECK: usize = 4;

/// The arguments of `shardfeed-lab simulate`.
#[derive(Debug, clap::Args)]
pub struct SimulateArguments {
    /// The first seed. Replay one with RUST_LOG=info to see its operations and faults.
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// The number of consecutive seeds.
    #[arg(long, default_value_t = 1)]
    pub count: u64,
    /// The faults that seeds choose from, separated by commas. Naming roster-change, device-change or community
    /// N times makes it N times as frequent.
    #[arg(long, value_enum, value_delimiter = ',', ignore_case = true, default_values_t = FaultKind::value_variants().to_vec())]
    pub faults: Vec<FaultKind>,
    /// Checks to leave out, separated by commas, to see what else a failing run breaks.
    #[arg(long, value_enum, value_delimiter = ',', ignore_case = true)]
    pub skip: Vec<Check>,
    /// Write the shortest failing script of the first failures of each check to this directory.
    #[arg(long, value_name = "DIR")]
    pub minimize: Option<PathBuf>,
    /// Run these scripts instead of seeds.
    #[arg(long, value_name = "FILE", num_args = 1.., conflicts_with_all = ["seed", "count", "faults"])]
    pub scripts: Vec<PathBuf>,
}

/// Runs the seeds or scripts in parallel and prints each failure.
pub fn run_simulations(arguments: &SimulateArguments) -> Result<()> {
    let failure_counts = Mutex::new(BTreeMap::<Option<Check>, usize>::new());
    let report_result = |name: String, script: Script, result: Result<Outcome>| {
        let error = match result {
            Ok(outcome) => return Ok(Some(outcome)),
            Err(error) => error,
        };
        println!("{name} failed: {error:#}");
        let check = find_check(&error);
        let count = *(failure_counts.lock().entry(check))
            .and_modify(|count| *count += 1)
            .or_insert(1);
        if let Some(directory) = &arguments.minimize
            && count <= MINIMIZED_COUNT_PER_CHECK
        {
            write_minimized_script(script, check, &arguments.skip, directory)?;
        }
        Ok(None)
    };
    let results: Result<Vec<_>> = if arguments.scripts.is_empty() {
        let seeds = arguments.seed..arguments.seed.saturating_add(arguments.count);
        let run_seed = |seed| {
            let (script, result) = simulate_seed(seed, &arguments.faults, &arguments.skip);
            report_result(format!("seed {seed}"), script, result)
        };
        seeds.par_bridge().map(run_seed).collect()
    } else {
        let run_file = |path: &PathBuf| {
            let script = read_script(path).with_context(|| format!("cannot read {path:?}"))?;
            let result = run_script(&script, &arguments.skip);
            report_result(path.display().to_string(), script, result)
        };
        arguments.scripts.par_iter().map(run_file).collect()
    };
    let results = results?;
    print_summary(results.iter().flatten().collect());
    let failure_counts = failure_counts.into_inner();
    ensure!(
        failure_counts.is_empty(),
        "{} of {} runs failed; by check: {failure_counts:?}",
        failure_counts.values().sum::<usize>(),
        results.len()
    );
    Ok(())
}

fn read_script(path: &Path) -> Result<Script> {
    Script::parse_text(&std::fs::read_to_string(path)?)
}

/// Returns `None` for a panic or a refused call.
fn find_check(error: &anyhow::Error) -> Option<Check> {
    error.downcast_ref::<Violation>().map(|error| error.check)
}

fn write_minimized_script(
    script: Script,
    check: Option<Check>,
    skipped_checks: &[Check],
    directory: &Path,
) -> Result<()> {
    let find_error = |script: &Script| {
        let error = run_script(script, skipped_checks).err();
        error.filter(|error| find_check(error) == check)
    };
    // The whole script comes first, because minimizing can take minutes.
    let path = directory.join(format!("{}.ron", script.seed));
    write_file(&path, script.format_text()?.as_bytes())?;
    let script = script.minimize(|script| find_error(script).is_some());
    let error = find_error(&script).context("the failure does not repeat")?;
    let text = format!("// {error:#}\n{}", script.format_text()?);
    write_file(&path, text.as_bytes())
}

fn print_summary(mut outcomes: Vec<&Outcome>) {
    outcomes.sort_by_key(|outcome| outcome.convergence_time);
    let Some(slowest) = outcomes.last() else {
        return;
    };
    let sum_counts = |get_count: fn(&Outcome) -> usize| -> usize {
        outcomes.iter().copied().map(get_count).sum()
    };
    println!(
        "{} runs passed with {} entries, {} faults and {} removals; convergence after healing: \
         p50 {:?}, p99 {:?}, max {:?}",
        outcomes.len(),
        sum_counts(|outcome| outcome.entry_count),
        sum_counts(|outcome| outcome.fault_count),
        sum_counts(|outcome| outcome.removal_count),
        outcomes[outcomes.len() / 2].convergence_time,
        outcomes[outcomes.len() * 99 / 100].convergence_time,
        slowest.convergence_time,
    );
}
