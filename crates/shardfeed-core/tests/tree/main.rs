//! Tests of signed logs and the metafeed tree through the public API.

mod encoding;
mod fixture;
mod forks;
mod logs;
mod phrase;
mod proofs;
mod roots;
mod shards;
