//! Deterministic simulation: production engines on a simulated clock, network and disk.
//!
//! A seed picks the topology, the traffic and the faults. Safety is checked throughout; then every
//! fault is healed and all nodes must converge within [`DELIVERY_BOUND`].

mod checker;
mod command;
mod faults;
pub mod misbehaviour;
mod model;
mod setup;
mod workload;

use std::time::Duration;

use anyhow::{Context, Result};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use shardfeed_core::{Hash, SeededRng};
use shardfeed_node::testing::Network;

pub use self::command::{SimulateArguments, run_simulations};
use self::faults::ActiveFault;
pub use self::faults::FaultKind;
use self::model::Model;

/// The time within which connected nodes must hold each other's entries.
pub const DELIVERY_BOUND: Duration = Duration::from_secs(60);
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// The result of a run that kept every promise.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Outcome {
    /// Identifies every byte sent and its time.
    pub trace_hash: Hash,
    /// The time from healing to convergence.
    pub convergence_time: Duration,
    /// Entries that were acknowledged.
    pub entry_count: usize,
    /// Faults that were injected.
    pub fault_count: usize,
}

struct Simulation {
    network: Network,
    rng: SeededRng,
    model: Model,
    active_faults: Vec<ActiveFault>,
    fault_count: usize,
}

/// Runs one seed. The error describes the first broken promise.
pub fn simulate_seed(seed: u64, fault_kinds: &[FaultKind]) -> Result<Outcome> {
    let mut rng = SeededRng::seed_from_u64(seed);
    let mut simulation = Simulation {
        network: Network::new(rng.random()),
        rng,
        model: Model::default(),
        active_faults: Vec::new(),
        fault_count: 0,
    };
    simulation.set_up().context("set-up failed")?;
    simulation
        .wait_for_convergence()
        .context("no convergence before any fault")?;
    simulation.run_fault_phase(fault_kinds)?;
    simulation.heal_faults(Duration::MAX)?;
    simulation.complete_joins()?;
    let convergence_time = simulation
        .wait_for_convergence()
        .context("P4: no convergence after healing")?;
    Ok(Outcome {
        trace_hash: simulation.network.get_trace_hash(),
        convergence_time,
        entry_count: simulation.model.entries.len(),
        fault_count: simulation.fault_count,
    })
}

impl Simulation {
    fn run_fault_phase(&mut self, fault_kinds: &[FaultKind]) -> Result<()> {
        // Each seed uses a subset of the faults, so that rare combinations are not drowned out.
        let kind_count = self.rng.random_range(1..=fault_kinds.len());
        let fault_kinds: Vec<_> = fault_kinds
            .sample(&mut self.rng, kind_count)
            .copied()
            .collect();
        let fault_probability = self.rng.random_range(0.05..0.4);
        let max_gap_ms = [50, 500, 3000, 6000][self.rng.random_range(0..4)];
        for _ in 0..self.rng.random_range(20..80) {
            if self.rng.random_bool(fault_probability) {
                self.inject_fault(&fault_kinds)?;
            } else {
                self.run_operation()?;
            }
            self.network
                .run_for(Duration::from_millis(self.rng.random_range(0..max_gap_ms)));
            self.heal_faults(self.network.get_elapsed_time())?;
            if let Some(node) = self.choose_running_node(|_| true) {
                self.check_safety(node)?;
            }
        }
        Ok(())
    }

    fn wait_for_convergence(&mut self) -> Result<Duration> {
        let start = self.network.get_elapsed_time();
        self.log_step(format_args!("wait for convergence"));
        loop {
            self.network.run_for(CHECK_INTERVAL);
            self.check_running_nodes()?;
            let elapsed = self.network.get_elapsed_time() - start;
            match self.check_convergence() {
                Err(_) if elapsed < DELIVERY_BOUND => {}
                result => return result.map(|()| elapsed),
            }
        }
    }

    fn log_step(&self, description: std::fmt::Arguments<'_>) {
        tracing::info!("{:?}: {description}", self.network.get_elapsed_time());
    }
}
