//! Deterministic simulation: production engines on a simulated clock, network and disk.
//!
//! A seed generates a [`Script`] of nodes, operations and faults. Safety is checked throughout;
//! then every fault is healed and all nodes must converge within [`DELIVERY_BOUND`].

mod alerts;
mod command;
mod community;
mod convergence;
mod decisions;
mod devices;
mod durability;
mod faults;
mod generator;
mod handover;
mod late_data;
mod limits;
mod membership;
pub mod misbehaviour;
mod model;
mod nodes;
mod operations;
mod prefix;
mod records;
mod safety;
mod script;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use rand::SeedableRng;
use shardfeed_core::{Hash, SeededRng};
use shardfeed_node::engine::EngineConfig;
use shardfeed_node::testing::Network;

pub use self::command::{SimulateArguments, run_simulations};
use self::faults::ActiveFault;
pub use self::faults::FaultKind;
use self::generator::Generator;
use self::model::Model;
pub use self::script::{
    Feed, GroupIndex, Impairment, NodeId, Operation, RecordKind, Script, Step, UserIndex,
};

/// The time within which connected nodes must hold each other's entries.
pub const DELIVERY_BOUND: Duration = Duration::from_secs(60);

/// A property that every run must have.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum Check {
    /// P1: a node keeps showing an entry unless somebody asked to remove it.
    Withdrawal,
    /// P1: another node holds what is marked `stored_elsewhere`, and can deliver it.
    StoredElsewhere,
    /// P2: entries are intact and a prefix of one branch, and every subscriber flags a fork.
    Integrity,
    /// P3: no outsider, excluded user or revoked device gets a group's entries.
    Secrecy,
    /// P4: subscribers end up with the same entries.
    Delivery,
    /// Members end up with the same roster, which has everyone who was added and not removed.
    Roster,
    /// A removed user or device stays removed, and what it writes afterwards is not shown.
    Removal,
    /// No device is revoked unless its user named it, or a revoked device had vouched for it.
    Devices,
    /// A revoked device has no further effect without a decision, and its messages await one.
    Review,
    /// A chat has one causal order, and a wrong clock has no lasting effect.
    Order,
}

/// A failed [`Check`].
#[derive(Debug, thiserror::Error)]
#[error("{check:?}: {message}")]
pub struct Violation {
    /// The property.
    pub check: Check,
    /// The nodes and entries concerned.
    pub message: String,
}

/// Returns a [`Violation`] of `$check` unless `$condition` holds or the run skips that check.
macro_rules! require {
    ($simulation:expr, $check:ident, $condition:expr, $($message:tt)+) => {
        let check = $crate::simulation::Check::$check;
        if !$condition && !$simulation.skipped_checks.contains(&check) {
            let message = format!($($message)+);
            return Err($crate::simulation::Violation { check, message }.into());
        }
    };
}
use require;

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
    /// Exclusions, departures, revocations and retirements that were acknowledged.
    pub removal_count: usize,
}

struct Simulation<'a> {
    network: Network,
    /// For message filters and restored stores.
    rng: SeededRng,
    /// The settings of the nodes that start next.
    config: EngineConfig,
    input_delay: Duration,
    model: Model,
    active_faults: Vec<ActiveFault>,
    fault_count: usize,
    skipped_checks: &'a [Check],
}

/// Generates and runs the script of `seed`. The error describes the first broken promise.
pub fn simulate_seed(
    seed: u64,
    fault_kinds: &[FaultKind],
    skipped_checks: &[Check],
) -> (Script, Result<Outcome>) {
    let (mut generator, mut steps) = (Generator::new(seed, fault_kinds), Vec::new());
    let result = run_steps(seed, skipped_checks, |simulation| {
        let step = generator.generate_step(simulation)?;
        steps.push(step.clone());
        Some(step)
    });
    (Script { seed, steps }, result)
}

/// Runs `script`. The error describes the first broken promise.
pub fn run_script(script: &Script, skipped_checks: &[Check]) -> Result<Outcome> {
    let mut steps = script.steps.iter().cloned();
    run_steps(script.seed, skipped_checks, |_| steps.next())
}

fn run_steps(
    seed: u64,
    skipped_checks: &[Check],
    mut get_next_step: impl FnMut(&Simulation) -> Option<Step>,
) -> Result<Outcome> {
    let mut simulation = Simulation {
        network: Network::new(seed),
        rng: SeededRng::seed_from_u64(!seed),
        config: EngineConfig::default(),
        input_delay: Duration::ZERO,
        model: Model::default(),
        active_faults: Vec::new(),
        fault_count: 0,
        skipped_checks,
    };
    let run = AssertUnwindSafe(|| {
        while let Some(step) = get_next_step(&simulation) {
            simulation.log_step(format_args!("{step:?}"));
            simulation.execute_step(step)?;
        }
        let convergence_time = simulation.converge_nodes()?;
        simulation.probe_final_state()?;
        Ok(Outcome {
            trace_hash: simulation.network.get_trace_hash(),
            convergence_time,
            entry_count: simulation.model.entries.len(),
            fault_count: simulation.fault_count,
            removal_count: simulation.model.count_removals(),
        })
    });
    catch_unwind(run).unwrap_or_else(|_| Err(anyhow!("panic")))
}

impl Simulation<'_> {
    fn execute_step(&mut self, step: Step) -> Result<()> {
        match step {
            Step::SetLimit(name, value) => {
                let limit = limits::LIMITS.iter().find(|limit| limit.name == name);
                let limit = limit.with_context(|| format!("no limit is named {name:?}"))?;
                (limit.set_value)(&mut self.config, value);
                Ok(())
            }
            Step::SetUplink {
                node,
                bytes_per_second,
            } => self.set_uplink(node, bytes_per_second),
            Step::SetInputDelay(delay_ms) => {
                self.input_delay = Duration::from_millis(delay_ms);
                Ok(())
            }
            Step::Impair(node, impairment) => self.impair_node(node, impairment),
            Step::AddRelay {
                node,
                store_delay_ms,
            } => self.add_relay(node, Duration::from_millis(store_delay_ms)),
            Step::AddUser { node } => self.add_user(node),
            Step::LinkDevice { node, primary } => self.link_device(node, primary),
            Step::Recover { node, user } => self.recover_user(node, user),
            Step::Connect {
                node,
                listener,
                delay_ms,
                bytes_per_second,
            } => {
                let delay = Duration::from_millis(delay_ms);
                self.add_edge(node, listener, delay, bytes_per_second);
                Ok(())
            }
            Step::Call(node, operation) => self.execute_operation(node, operation),
            Step::Partition {
                side,
                is_one_way,
                duration_ms,
            } => {
                self.start_partition(&side, is_one_way, Duration::from_millis(duration_ms));
                Ok(())
            }
            Step::Fault {
                kind,
                node,
                duration_ms,
            } => self.inject_fault(kind, node, Duration::from_millis(duration_ms)),
            Step::SetClock { node, offset_ms } => {
                self.fault_count += 1;
                self.set_clock(node, offset_ms);
                Ok(())
            }
            Step::PushRuns { node, source } => self.push_runs(node, source),
            Step::Wait(duration_ms) => {
                self.network.run_for(Duration::from_millis(duration_ms));
                self.heal_faults(self.network.get_elapsed_time())?;
                self.check_changed_nodes()
            }
            Step::Converge => self.converge_nodes().map(drop),
        }
    }

    fn log_step(&self, description: std::fmt::Arguments<'_>) {
        tracing::info!("{:?}: {description}", self.network.get_elapsed_time());
    }
}
