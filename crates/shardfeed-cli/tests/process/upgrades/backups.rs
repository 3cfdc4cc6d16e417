//! The backup that a node takes before it migrates its store.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use super::fixture::{PUBLIC_FILE_CONTENT, Release};
use crate::blobs::{assert_content, open_blob};
use crate::harness::{TestNode, copy_directory};

fn find_backup(data_directory: &Path) -> Option<PathBuf> {
    let mut paths = fs::read_dir(data_directory)
        .unwrap()
        .map(|entry| entry.unwrap().path());
    paths.find(|path| path.to_string_lossy().contains("upgrade-backup-"))
}

#[test]
fn second_upgrade_replaces_the_backup_of_the_first() {
    let release = Release::extract("shardfeed-0.2.0");
    let mut node = release.restore_node("member");
    let backup = node.data_directory().join("upgrade-backup-2");
    fs::create_dir(&backup).unwrap();
    fs::write(backup.join("store.sqlite"), "outdated").unwrap();
    let expected_bytes = fs::read(node.data_directory().join("store.sqlite")).unwrap();
    node.restart();
    assert!(fs::read(backup.join("store.sqlite")).unwrap() == expected_bytes);
}

#[test]
fn start_deletes_only_the_staging_directory_of_an_interrupted_backup() {
    let mut node = TestNode::start(&[]);
    let paths = ["backup-0123456789abcdef", "backup-2026123123595900"]
        .map(|name| node.data_directory().join(name));
    paths.iter().try_for_each(fs::create_dir).unwrap();
    node.restart();
    assert_eq!(paths.map(|path| path.exists()), [false, true]);
}

#[test]
fn migration_leaves_the_earlier_store_and_its_files_for_14_days() {
    for release in Release::extract_outdated() {
        let mut node = release.restore_node("founder");
        let read_database = |directory: &Path| {
            ["store.sqlite", "store.sqlite-wal"].map(|name| fs::read(directory.join(name)).ok())
        };
        let expected_bytes = read_database(&node.data_directory());
        node.restart();
        node.publish_post("after the upgrade");
        node.restart();
        let backup = find_backup(&node.data_directory()).unwrap();
        assert!(read_database(&backup) == expected_bytes);

        let mut restored = TestNode::new(&[]);
        copy_directory(&backup, &restored.data_directory());
        restored.restart();
        assert_content(
            open_blob(&restored, &release.manifest.public_blob_id),
            PUBLIC_FILE_CONTENT,
        );

        let modified_at = SystemTime::now() - Duration::from_hours(15 * 24);
        File::open(&backup)
            .unwrap()
            .set_modified(modified_at)
            .unwrap();
        node.restart();
        assert_eq!(find_backup(&node.data_directory()), None);
    }
}

#[test]
fn doctor_warns_of_group_names_while_the_backup_of_store_version_1_exists() {
    for (release_name, expected) in [("shardfeed-0.1.0", true), ("shardfeed-0.2.0", false)] {
        let node = Release::extract(release_name).start_upgraded_node("relay");
        let has_warning = || {
            let output = node.run_command(&["doctor", "--json"]);
            String::from_utf8_lossy(&output.stdout).contains("backup_has_group_names")
        };
        assert_eq!(has_warning(), expected);
        fs::remove_dir_all(find_backup(&node.data_directory()).unwrap()).unwrap();
        assert!(!has_warning());
    }
}
