//! Application state and operations, without networking.

pub mod feed;
pub mod groups;
pub mod identity;
