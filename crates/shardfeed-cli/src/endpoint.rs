//! `api.json`: the file through which clients find a running node.

use std::{
    fs,
    io::{self, Write},
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};

/// The addresses and API token of a running node.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Endpoint {
    /// The base URL of the HTTP API, without a trailing slash.
    pub url: String,
    /// The bearer token.
    pub token: String,
    /// The address on which the node accepts peers.
    pub listen: String,
}

impl Endpoint {
    /// Returns the path of `api.json` in `data_directory`.
    pub fn get_path(data_directory: &Path) -> PathBuf {
        data_directory.join("api.json")
    }

    /// Reads `api.json` from `data_directory`.
    pub fn read(data_directory: &Path) -> io::Result<Self> {
        Ok(serde_json::from_slice(&fs::read(Self::get_path(
            data_directory,
        ))?)?)
    }

    /// Atomically writes `api.json` to `data_directory` with mode 0600.
    pub fn write(&self, data_directory: &Path) -> io::Result<()> {
        write_private_file(&Self::get_path(data_directory), &serde_json::to_vec(self)?)
    }

    /// Returns the link that opens the web app. The token is in the fragment, which browsers do
    /// not send in requests.
    pub fn get_app_link(&self) -> String {
        format!("{}/#token={}", self.url, self.token)
    }
}

/// Atomically replaces the file at `path` with one that only its owner can read.
pub(crate) fn write_private_file(path: &Path, contents: &[u8]) -> io::Result<()> {
    let directory = path.parent().unwrap_or(Path::new("."));
    let mut file = tempfile::NamedTempFile::new_in(directory)?;
    file.write_all(contents)?;
    file.as_file().sync_all()?;
    file.persist(path)?;
    Ok(())
}
