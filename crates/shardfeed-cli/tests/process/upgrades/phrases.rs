//! The recovery phrase in the earlier databases of a data directory.

use std::fs;
use std::path::{Path, PathBuf};

use serde_json::json;
use shardfeed_core::codec::encode_value;
use shardfeed_core::tree::RecoveryPhrase;

use super::fixture::Release;
use crate::harness::{TestNode, get_string};
use crate::rebuilds::{clear_root_page, find_bytes};

fn list_files_with_phrase(path: &Path, phrase: &str) -> Vec<PathBuf> {
    if let Ok(entries) = fs::read_dir(path) {
        return entries
            .flat_map(|entry| list_files_with_phrase(&entry.unwrap().path(), phrase))
            .collect();
    }
    let secret = encode_value(&phrase.parse::<RecoveryPhrase>().unwrap());
    Vec::from_iter(find_bytes(&fs::read(path).unwrap_or_default(), &secret).map(|_| path.into()))
}

/// Starts the founder of `release` with an upgrade backup and two damaged databases.
fn start_with_earlier_databases(release: &Release) -> TestNode {
    let mut node = release.start_upgraded_node("founder");
    for table in ["peer_states", "sqlite_schema"] {
        node.stop();
        clear_root_page(&node, table);
        node.restart();
    }
    let paths = list_files_with_phrase(&node.data_directory(), &release.manifest.phrase);
    for name in ["upgrade-backup-", "damaged-1", "damaged-2"] {
        assert!(
            paths
                .iter()
                .any(|path| path.to_string_lossy().contains(name)),
            "{name}"
        );
    }
    node
}

#[test]
fn confirmation_erases_the_phrase_from_every_file() {
    for release in Release::extract_outdated() {
        let node = start_with_earlier_databases(&release);
        node.delete("/v1/recovery-phrase");
        assert_eq!(
            list_files_with_phrase(&node.data_directory(), &release.manifest.phrase),
            [] as [PathBuf; 0]
        );
    }
}

#[test]
fn start_erases_a_phrase_that_was_confirmed_before() {
    let release = Release::extract("shardfeed-0.3.0");
    let mut node = release.start_upgraded_node("founder");
    let (path, moved_path) = (
        node.data_directory().join("upgrade-backup-3"),
        node.data_directory().join("moved"),
    );
    fs::rename(&path, &moved_path).unwrap();
    node.delete("/v1/recovery-phrase");
    fs::rename(&moved_path, &path).unwrap();
    assert!(!list_files_with_phrase(&path, &release.manifest.phrase).is_empty());
    node.restart();
    assert!(list_files_with_phrase(&path, &release.manifest.phrase).is_empty());
}

#[test]
fn discarding_the_user_deletes_the_earlier_databases() {
    let release = Release::extract("shardfeed-0.3.0");
    let node = start_with_earlier_databases(&release);
    let phrase = get_string(&TestNode::start(&[]).get("/v1/recovery-phrase"), "phrase");
    node.post(
        "/v1/devices/join",
        json!({"phrase": phrase, "discard": true}),
    );
    for name in ["upgrade-backup-3", "damaged-1", "damaged-2"] {
        assert!(!node.data_directory().join(name).exists(), "{name}");
    }
}
