//! Tools that measure and check Shardfeed: scenario runs on real sockets and disks, and their reports.

pub mod bench;
mod corpus;
pub mod history;
pub mod plan;
mod progress_bar;
pub mod relay_load;
pub mod report;
pub mod run;
pub mod scenario;
pub mod shaper;
pub mod simulation;
pub mod worker;
