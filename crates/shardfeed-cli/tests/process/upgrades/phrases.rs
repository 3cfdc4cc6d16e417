//! The recovery phrase and the keyring key in a data directory, its earlier databases and its backups.

use std::fs;
use std::path::{Path, PathBuf};

use serde_json::json;
use shardfeed_core::codec::encode_value;
use shardfeed_core::tree::{RecoveryPhrase, UserKeys};

use super::fixture::Release;
use crate::harness::{TestNode, get_string, wait_until};
use crate::rebuilds::{clear_root_page, find_bytes};

fn list_files_with_bytes(path: &Path, secret: &[u8]) -> Vec<PathBuf> {
    if let Ok(entries) = fs::read_dir(path) {
        return entries
            .flat_map(|entry| list_files_with_bytes(&entry.unwrap().path(), secret))
            .collect();
    }
    Vec::from_iter(find_bytes(&fs::read(path).unwrap_or_default(), secret).map(|_| path.into()))
}

fn list_files_with_phrase(path: &Path, phrase: &str) -> Vec<PathBuf> {
    list_files_with_bytes(
        path,
        &encode_value(&phrase.parse::<RecoveryPhrase>().unwrap()),
    )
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

#[test]
fn backup_holds_no_phrase_and_restores_the_device() {
    let node = TestNode::start(&[]);
    let phrase = get_string(&node.get("/v1/recovery-phrase"), "phrase");
    let recovering = TestNode::start(&[]);
    recovering.post("/v1/devices/join", json!({"phrase": phrase}));
    for mut node in [node, recovering] {
        let directory = tempfile::tempdir().unwrap();
        let device_id = node.get("/v1/status")["device_id"].clone();
        node.post("/v1/backups", json!({"output_directory": directory.path()}));
        assert_eq!(
            list_files_with_phrase(directory.path(), &phrase),
            [] as [PathBuf; 0]
        );
        assert!(!list_files_with_phrase(&node.data_directory(), &phrase).is_empty());
        node.stop();
        fs::remove_dir_all(node.data_directory()).unwrap();
        fs::create_dir(node.data_directory()).unwrap();
        for entry in fs::read_dir(directory.path()).unwrap().map(Result::unwrap) {
            fs::copy(entry.path(), node.data_directory().join(entry.file_name())).unwrap();
        }
        node.restart();
        assert_eq!(node.get("/v1/status")["device_id"], device_id);
    }
}

#[test]
fn no_file_holds_the_keyring_key_after_the_first_sync() {
    let relay = TestNode::start_relay(&[]);
    let first = TestNode::start_device(&[&relay]);
    first.wait_for_sync(1);
    let phrase = get_string(&first.get("/v1/recovery-phrase"), "phrase");
    let key = encode_value(UserKeys::from_phrase(&phrase.parse().unwrap()).keyring_key());
    let has_key = |node: &TestNode| !list_files_with_bytes(&node.data_directory(), &key).is_empty();
    let recovered = TestNode::start(&[]);
    recovered.post("/v1/devices/join", json!({"phrase": phrase}));
    assert!(has_key(&recovered));
    recovered.post("/v1/peers", json!({"address": relay.address()}));
    wait_until("the recovered device erases the key", || {
        !has_key(&recovered)
    });

    wait_until("the first device is no longer the primary", || {
        first.list_all("/v1/devices", "devices").len() == 2
    });
    recovered.post("/v1/devices/unlock", json!({"phrase": phrase}));
    assert!(!has_key(&recovered));
    first.delete("/v1/recovery-phrase");
    first.post("/v1/devices/primary", json!({"phrase": phrase}));
    wait_until("the claiming device erases the key", || !has_key(&first));
}
