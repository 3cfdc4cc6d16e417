//! Tests of the store's public API.

mod backups;
mod clocks;
mod durability;
mod entries;
mod fixtures;
mod heads;
mod peer_states;
mod policy;
mod queries;
mod replica;
