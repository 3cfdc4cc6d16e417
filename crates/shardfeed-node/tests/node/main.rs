//! Whole nodes on a simulated network.

mod budget;
mod failover;
mod feed;
mod groups;
mod identity;
mod limits;
#[cfg(target_os = "linux")]
mod namespaces;
mod refusals;
mod social;
mod suspension;
mod village;
