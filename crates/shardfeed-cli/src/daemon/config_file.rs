//! Edits of `config.toml` that keep the operator's other keys and comments.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::Mutex,
};

use shardfeed_api::PeerConfiguration;
use shardfeed_node::{Error, engine::PeerAddress};
use toml_edit::{Array, DocumentMut, Item, Value};

use super::Config;
use crate::endpoint::write_private_file;

const HEADER: &str =
    "# `shardfeed run --help` describes every setting. Restart the relay after a change.\n";

/// A configuration file, which need not exist.
pub(crate) struct ConfigFile {
    /// Locked from the read to the write of each edit.
    path: Mutex<PathBuf>,
}

impl ConfigFile {
    pub(crate) fn new(path: &Path) -> Self {
        Self {
            path: Mutex::new(path.to_owned()),
        }
    }

    /// Sets the keys of `overrides`. Its peers are added to those in the file.
    pub(crate) fn apply_overrides(&self, overrides: &Config) -> io::Result<()> {
        let settings = toml::to_string(overrides).map_err(io::Error::other)?;
        let settings: DocumentMut = settings.parse().map_err(io::Error::other)?;
        self.edit_document(|document| {
            for (key, item) in settings.iter().filter(|(key, _)| *key != "peers") {
                document[key] = item.clone();
            }
            for peer in overrides.peers.iter().filter_map(|text| text.parse().ok()) {
                let item = document.entry("peers").or_insert(Array::new().into());
                if let Some(peers) = item.as_array_mut()
                    && !replace_peer(peers, &peer)
                {
                    peers.push(peer.to_string());
                }
            }
            true
        })
        .map(drop)
    }

    /// Runs `edit`, and saves the file if it returns true.
    fn edit_document(&self, edit: impl FnOnce(&mut DocumentMut) -> bool) -> io::Result<bool> {
        let path = self.path.lock().expect("no edit panics");
        let (text, header) = match fs::read_to_string(&*path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => (String::new(), HEADER),
            result => (result?, ""),
        };
        let mut document = text.parse().map_err(io::Error::other)?;
        let is_modified = edit(&mut document);
        let new_text = format!("{header}{document}");
        if is_modified && new_text != text {
            // A rename would replace a symbolic link instead of the file that it names.
            let path = match path.is_symlink() {
                true => path.canonicalize()?,
                false => path.clone(),
            };
            write_private_file(&path, new_text.as_bytes())?;
        }
        Ok(is_modified)
    }

    fn edit_peers(&self, edit: impl FnOnce(&mut Array) -> bool) -> Result<bool, Error> {
        self.edit_document(|document| {
            let peers = document.get_mut("peers").and_then(Item::as_array_mut);
            peers.is_some_and(edit)
        })
        .map_err(|error| {
            let path = self.path.lock().expect("no edit panics");
            Error::Conflict(format!(
                "cannot update peers in {path:?}: {error}; edit the file and restart the node"
            ))
        })
    }
}

impl PeerConfiguration for ConfigFile {
    fn replace_peer(&self, peer: &PeerAddress) -> Result<bool, Error> {
        self.edit_peers(|peers| replace_peer(peers, peer))
    }

    fn remove_peer(&self, peer: &PeerAddress) -> Result<bool, Error> {
        self.edit_peers(|peers| {
            let previous_count = peers.len();
            peers.retain(|value| !has_address(value, peer));
            peers.len() < previous_count
        })
    }
}

fn has_address(value: &Value, peer: &PeerAddress) -> bool {
    let listed = value.as_str().and_then(|text| text.parse().ok());
    listed.is_some_and(|listed: PeerAddress| listed.address == peer.address)
}

/// Replaces the elements with the address of `peer`, and returns whether there was one.
fn replace_peer(peers: &mut Array, peer: &PeerAddress) -> bool {
    let mut is_listed = false;
    for index in 0..peers.len() {
        if peers
            .get(index)
            .is_some_and(|value| has_address(value, peer))
        {
            peers.replace(index, peer.to_string());
            is_listed = true;
        }
    }
    is_listed
}

#[cfg(all(test, unix))]
mod tests {
    use super::*;

    #[test]
    fn an_edit_changes_the_target_of_a_symbolic_link() {
        let directory = tempfile::tempdir().unwrap();
        let [link, target] = ["config.toml", "copy.toml"].map(|name| directory.path().join(name));
        fs::write(&target, "peers = ['a:1']").unwrap();
        std::os::unix::fs::symlink("copy.toml", &link).unwrap();
        let peer = "a:1".parse().unwrap();
        assert!(ConfigFile::new(&link).remove_peer(&peer).unwrap());
        assert!(link.is_symlink());
        assert_eq!(fs::read_to_string(target).unwrap().trim(), "peers = []");
    }
}
