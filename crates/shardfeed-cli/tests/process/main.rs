//! Tests that run the `shardfeed` binary as separate processes with real sockets and disks.

pub mod harness;

mod accounts;
mod alerts;
mod android;
mod any_path;
mod api;
mod blobs;
mod bundles;
mod clients;
mod commands;
mod community;
mod daemon;
mod devices;
mod full_disk;
mod groups;
#[cfg(target_os = "linux")]
mod limits;
mod messages;
mod openapi;
mod rebuilds;
mod refused_members;
mod relay_operation;
mod relay_replacement;
mod restores;
mod search;
mod social;
mod storage;
mod timeline;
mod tokens;
mod upgrades;
