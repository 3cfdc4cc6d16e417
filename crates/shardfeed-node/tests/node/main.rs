//! Whole nodes on a simulated network.

#[cfg(target_os = "linux")]
mod discovery;
mod groups;
mod identity;
