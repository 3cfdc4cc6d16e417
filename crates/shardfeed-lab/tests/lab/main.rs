//! Tests of the `shardfeed-lab` binary.

mod scenarios;
mod simulation;
