//! The `shardfeed` binary.

fn main() {}
