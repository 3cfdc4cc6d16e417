//! Whole nodes on a simulated network.

#[cfg(target_os = "linux")]
mod discovery;
mod failover;
mod feed;
mod groups;
mod identity;
mod limits;
mod refusals;
mod social;
mod village;
