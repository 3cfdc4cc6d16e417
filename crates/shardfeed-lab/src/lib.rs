//! Tools that measure and check Shardfeed: scenario runs on real sockets and disks, and their reports.

pub mod bench;
mod corpus;
pub mod history;
mod node_view;
pub mod plan;
mod progress_bar;
pub mod relay;
pub mod relay_load;
pub mod report;
mod resource_usage;
pub mod run;
pub mod scenario;
pub mod shaper;
pub mod simulation;
mod step_meter;
pub mod warnings;
pub mod worker;
