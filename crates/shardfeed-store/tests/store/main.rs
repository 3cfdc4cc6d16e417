//! Tests of the store's public API.

mod durability;
mod fixtures;
mod heads;
mod policy;
mod queries;
mod replica;
