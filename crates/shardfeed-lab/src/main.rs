//! The `shardfeed-lab` binary.

fn main() {}
