//! Replays of the deterministic simulation.

use std::process::Command;
use std::time::Duration;

use clap::ValueEnum;
use rayon::prelude::*;
use shardfeed_lab::simulation::{Check, FaultKind, Script, Violation, run_script, simulate_seed};

const SCRIPT_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/lab/scripts");

#[test]
fn the_script_of_a_seed_replays_exactly() {
    (0..8).into_par_iter().for_each(|seed| {
        let (script, outcome) =
            simulate_seed(seed, FaultKind::value_variants(), Check::value_variants());
        let script = Script::parse_text(&script.format_text().unwrap()).unwrap();
        let replayed = run_script(&script, Check::value_variants());
        assert_eq!(outcome.unwrap(), replayed.unwrap(), "seed {seed}");
    });
}

#[test]
fn scripts_that_once_failed_pass() {
    let files = std::fs::read_dir(SCRIPT_DIRECTORY).unwrap();
    let output = Command::new(env!("CARGO_BIN_EXE_shardfeed-lab"))
        .args(["simulate", "--scripts"])
        .args(files.map(|file| file.unwrap().path()))
        .output()
        .unwrap();
    let stdout = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success(), "{stdout}");
}

#[test]
fn scripts_with_a_departure_also_pass_if_the_leaver_deletes_the_chat() {
    let files = Vec::from_iter(std::fs::read_dir(SCRIPT_DIRECTORY).unwrap());
    files.into_par_iter().for_each(|file| {
        let path = file.unwrap().path();
        let text = std::fs::read_to_string(&path).unwrap();
        if text.contains("Leave(") {
            let script = Script::parse_text(&text.replace("Leave(", "LeaveAndDelete(")).unwrap();
            if let Err(error) = run_script(&script, &[]) {
                panic!("{}: {error:#}", path.display());
            }
        }
    });
}

/// Returns the time to converge with another seed, or `None` if the run misses the delivery time.
fn run_large_write(seed_offset: u64) -> Option<Duration> {
    let path = format!("{SCRIPT_DIRECTORY}/large_write_during_concurrent_removals.ron");
    let mut script = Script::parse_text(&std::fs::read_to_string(path).unwrap()).unwrap();
    script.seed += seed_offset;
    let result = run_script(&script, &[]).inspect_err(|error| {
        let check = error.downcast_ref::<Violation>().map(|error| error.check);
        assert!(check == Some(Check::Delivery), "{error:#}");
    });
    Some(result.ok()?.convergence_time)
}

#[test]
fn large_write_during_concurrent_removals_mostly_arrives_within_45_s() {
    let is_prompt = |offset: &u64| run_large_write(*offset).is_some_and(|time| time.as_secs() < 45);
    let prompt_count = (0..24).into_par_iter().filter(is_prompt).count();
    assert!(prompt_count >= 12, "{prompt_count} of 24 seeds");
}

#[test]
fn large_write_during_concurrent_removals_passes_with_every_seed() {
    let times: Vec<_> = (0..100).into_par_iter().map(run_large_write).collect();
    println!("convergence times by seed offset: {times:.0?}");
    let failed_count = times.iter().filter(|time| time.is_none()).count();
    assert_eq!(failed_count, 0, "seeds miss the delivery time");
    let slow_count = (times.iter().flatten())
        .filter(|time| time.as_secs() >= 45)
        .count();
    assert!(
        slow_count <= 8,
        "{slow_count} of 100 seeds take 45 s or more"
    );
}

#[test]
fn device_keeps_its_linker_after_concurrent_recoveries() {
    let text = include_str!("scripts/concurrent_recoveries_change_a_linker.ron");
    if let Err(error) = run_script(&Script::parse_text(text).unwrap(), &[]) {
        panic!("{error:#}");
    }
}
