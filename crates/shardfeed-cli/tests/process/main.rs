//! Tests that run the `shardfeed` binary as separate processes with real sockets and disks.

pub mod harness;
