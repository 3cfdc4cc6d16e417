//! The embeddable Shardfeed node.

pub mod api;
pub mod app;
pub mod engine;
pub mod runtime;
