//! Tests of signed logs and the metafeed tree through the public API.

mod encoding;
mod fixture;
mod forks;
mod logs;
mod phrase;
mod roots;
mod shards;
