//! The `shardfeed` program: the node daemon, its HTTP API and web app, and the subcommands.
//!
//! The library also exports an API client and process helpers for tests and tools.

mod client;
mod commands;
mod daemon;
mod demo;
mod endpoint;
mod link_listener;
mod process;
mod proxy;
mod public_port;
mod push;
mod web_app;
mod webrtc_port;

pub use client::{Client, ClientError, MAX_PAGE_SIZE, Method, append_query, read_json};
pub use commands::run_program;
pub use endpoint::Endpoint;
pub use process::{NodeProcess, SpawnError, poll_until};
pub use proxy::{Direction, LinkState, Proxy};

/// A relay's state is hundreds of megabytes of small objects. This allocator puts them in huge pages,
/// and frees another thread's buffer without a lock (journal/relay-threads.md).
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
