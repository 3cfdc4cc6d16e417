//! The embeddable Shardfeed node.

pub mod api;
pub mod app;
pub mod bundle;
pub mod engine;
mod error;
mod event;
pub mod handle;
mod reason;
#[cfg(not(target_family = "wasm"))]
pub mod runtime;
mod tables;
#[cfg(feature = "testing")]
pub mod testing;

pub use api::{BlobReader, BlobWriter};
pub use app::App;
pub use engine::BlobLocation;
pub use error::{Error, Result};
pub use event::Event;
pub use handle::Node;
pub use reason::{ErrorKind, Reason};
#[cfg(not(target_family = "wasm"))]
pub use runtime::NodeConfig;
pub use shardfeed_store::sync_parent_directory;
