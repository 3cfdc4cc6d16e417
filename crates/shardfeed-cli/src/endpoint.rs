//! `api.json`: the file through which clients find a running node.

use std::{
    fs,
    io::{self, ErrorKind, Write},
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};
use shardfeed_store::sync_parent_directory;

const SPARE_FILE_NAME: &str = "api.json.spare";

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
        let (path, contents) = (Self::get_path(data_directory), serde_json::to_vec(self)?);
        match write_private_file(&path, &contents) {
            // Overwriting the previous run's file needs no free block.
            Err(error)
                if matches!(
                    error.kind(),
                    ErrorKind::StorageFull | ErrorKind::QuotaExceeded
                ) =>
            {
                Self::withdraw_file(data_directory)?;
                let spare_path = data_directory.join(SPARE_FILE_NAME);
                let mut file = fs::File::options()
                    .write(true)
                    .open(&spare_path)
                    .or(Err(error))?;
                file.write_all(&contents)?;
                file.set_len(contents.len() as u64)?;
                fs::rename(spare_path, path)
            }
            result => result,
        }
    }

    /// Renames `api.json`, if it exists, so that clients no longer find it and its block stays
    /// allocated for a start on a full disk.
    pub(crate) fn withdraw_file(data_directory: &Path) -> io::Result<()> {
        match fs::rename(
            Self::get_path(data_directory),
            data_directory.join(SPARE_FILE_NAME),
        ) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => result,
        }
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
    sync_parent_directory(path)
}

/// Durably gives `file` the name `path`, which must not exist.
pub(crate) fn persist_new_file(file: tempfile::NamedTempFile, path: &Path) -> io::Result<()> {
    file.as_file().sync_all()?;
    file.persist_noclobber(path)?;
    sync_parent_directory(path)
}
