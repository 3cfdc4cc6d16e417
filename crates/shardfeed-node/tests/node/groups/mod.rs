//! Private groups on a simulated network.

mod devices;
mod fixture;
mod membership;
mod mirrors;
