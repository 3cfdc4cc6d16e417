//! Tests of the `shardfeed-lab` binary.

mod bench;
mod scenarios;
mod simulation;
