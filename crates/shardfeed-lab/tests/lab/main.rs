//! Tests of the `shardfeed-lab` binary.

mod bench;
mod history;
mod scenarios;
mod simulation;
