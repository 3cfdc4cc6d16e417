//! Whole nodes on a simulated network.

mod groups;
mod identity;
