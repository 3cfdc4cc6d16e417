//! Tests of routers joined in memory. A replica is a set of numbers, and a session swaps two sets.

mod coalescing;
mod credit;
mod dishonest_root;
mod failover;
mod fills;
mod flapping;
mod islands;
mod lan;
mod limits;
mod misbehaviour;
mod network;
mod node;
mod pseudonyms;
mod repairs;
mod stalling_members;
mod topology;

use std::time::Duration;

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

fn get_seed_count() -> u64 {
    std::env::var("SHARDFEED_ROUTER_SEEDS").map_or(100, |count| count.parse().unwrap())
}
