//! The files that a release build embeds, and that a debug build reads from the checkout.

use rust_embed::{Embed, EmbeddedFile};

#[derive(Embed)]
#[folder = "static"]
struct HostFiles;

#[derive(Embed)]
#[folder = "$ENGINE_DIRECTORY"]
#[allow_missing = true]
struct EngineFiles;

/// Lists the host's scripts and the engine by file name, or returns `None` if this build has no engine.
pub fn list_files() -> Option<Vec<(String, EmbeddedFile)>> {
    let engine_files = Vec::from_iter(iter_files::<EngineFiles>());
    (!engine_files.is_empty()).then(|| iter_files::<HostFiles>().chain(engine_files).collect())
}

fn iter_files<Files: Embed>() -> impl Iterator<Item = (String, EmbeddedFile)> {
    Files::iter().filter_map(|name| Some((name.to_string(), Files::get(&name)?)))
}
