//! UniFFI bindings for [`shardfeed_node::Node`].
//!
//! Methods are asynchronous in every language. Ids, codes and JSON content are strings.

mod alerts;
mod blobs;
mod channels;
mod community;
mod devices;
mod error;
mod events;
mod feed;
mod groups;
mod messages;
mod mirrors;
mod node;
mod output_file;
mod relays;
mod scalars;
mod social;
mod storage;

uniffi::setup_scaffolding!("shardfeed");
