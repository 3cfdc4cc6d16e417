//! A Shardfeed device in a browser.
//!
//! Compiled to WebAssembly, this crate drives the engine in a worker and answers the page's requests
//! with the routes of `shardfeed-api`. Compiled for any other target, it holds the files that a relay
//! serves for that.

#[cfg(target_family = "wasm")]
mod console;
#[cfg(target_family = "wasm")]
mod driver;
#[cfg(target_family = "wasm")]
mod exchange;
#[cfg(not(target_family = "wasm"))]
mod files;
#[cfg(target_family = "wasm")]
mod store_files;

#[cfg(target_family = "wasm")]
pub use driver::{Device, start_device};
#[cfg(not(target_family = "wasm"))]
pub use files::list_files;
