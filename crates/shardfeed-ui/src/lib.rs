//! The screens of the app: the ES modules and CSS in `static/`, which every host serves.
//!
//! A release build embeds the files. A debug build reads them from the checkout at each call.

use rust_embed::{Embed, EmbeddedFile};

#[derive(Embed)]
#[folder = "static"]
struct StaticFiles;

/// Lists every file with its path relative to `static/`.
pub fn list_files() -> Vec<(String, EmbeddedFile)> {
    StaticFiles::iter()
        .filter_map(|path| Some((path.to_string(), StaticFiles::get(&path)?)))
        .collect()
}

/// Returns the file of [`list_files`] that has `path`, without reading the others.
pub fn find_file(path: &str) -> Option<EmbeddedFile> {
    // A debug build reads the file system, where `get` would follow a symbolic link outside the directory.
    let is_listed = StaticFiles::iter().any(|listed_path| listed_path == path);
    is_listed.then(|| StaticFiles::get(path)).flatten()
}
