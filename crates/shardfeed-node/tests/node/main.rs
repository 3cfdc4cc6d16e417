//! Whole nodes on a simulated network.

mod backups;
mod budget;
mod community;
mod failover;
mod feed;
mod groups;
mod identity;
mod limits;
#[cfg(target_os = "linux")]
mod namespaces;
mod receipts;
mod reconnection;
mod refusal_topologies;
mod refusals;
mod relay_moves;
mod social;
mod suspension;
mod uploads;
mod village;
