//! Tools that measure and check Shardfeed: scenario runs on real sockets and disks, and their reports.

pub mod plan;
pub mod scenario;
