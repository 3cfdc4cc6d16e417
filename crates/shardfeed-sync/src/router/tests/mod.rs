//! Tests of routers joined in memory. A replica is a set of numbers, and a session swaps two sets.

mod deltas;
mod islands;
mod lan;
mod limits;
mod misbehaviour;
mod network;
mod node;
mod repairs;
mod topology;

use std::time::Duration;

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}
