//! Replays of the deterministic simulation.

use clap::ValueEnum;
use rayon::prelude::*;
use shardfeed_lab::simulation::{FaultKind, simulate_seed};

#[test]
fn a_seed_replays_exactly() {
    (0..8).into_par_iter().for_each(|seed| {
        let run_seed = || simulate_seed(seed, FaultKind::value_variants()).unwrap();
        assert_eq!(run_seed(), run_seed(), "seed {seed}");
    });
}

#[test]
fn seeds_that_once_failed_pass() {
    let lines = include_str!("regression_seeds.txt")
        .lines()
        .filter(|line| !line.starts_with('#'));
    let failures: Vec<_> = lines
        .par_bridge()
        .filter_map(|line| {
            let mut fields = line.split([' ', ',']);
            let seed = fields.next().unwrap().parse().unwrap();
            let faults: Vec<_> = fields
                .map(|name| FaultKind::from_str(name, false).unwrap())
                .collect();
            let error = simulate_seed(
                seed,
                if faults.is_empty() {
                    FaultKind::value_variants()
                } else {
                    &faults
                },
            )
            .err()?;
            Some(format!("seed {line}: {error:#}"))
        })
        .collect();
    assert!(failures.is_empty(), "{failures:#?}");
}
