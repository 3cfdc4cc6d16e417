//! The files that a release wrote, and the API responses that it gave for them.

use std::{
    collections::BTreeMap,
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    process::Command,
    time::UNIX_EPOCH,
};

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::harness::{TestNode, copy_directory};

pub(super) const MANIFEST_FILE_NAME: &str = "manifest.json";
pub(super) const BUNDLE_FILE_NAME: &str = "founder.bundle";
pub(super) const PUBLIC_FILE_CONTENT: &[u8] = &[7; 40_000];
pub(super) const GROUP_FILE_CONTENT: &[u8] = b"group file";

/// Maps a request path to its response.
pub(super) type Responses = BTreeMap<String, Value>;

/// What the release reported about the files of its archive.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Manifest {
    pub(super) group_id: String,
    /// A group whose only member is the founder.
    pub(super) unshared_group_id: String,
    pub(super) public_blob_id: String,
    pub(super) group_blob_id: String,
    /// The founder's recovery phrase.
    pub(super) phrase: String,
    /// Only in the archive of [`super::community::RELEASE_NAME`].
    #[serde(default)]
    pub(super) community: super::community::Ids,
    /// The responses for each data directory, by its name.
    pub(super) responses: BTreeMap<String, Responses>,
}

/// The extracted archive of one release.
pub(super) struct Release {
    pub(super) manifest: Manifest,
    directory: TempDir,
}

/// Returns the directory that holds one archive per release.
pub(super) fn get_archive_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/releases")
}

/// Runs `tar` with `operation` on the content of `directory`.
pub(super) fn run_tar(operation: &str, archive_path: &Path, directory: &Path) {
    let mut command = Command::new("tar");
    command.arg(operation).arg(archive_path);
    command.arg("-C").arg(directory).arg(".");
    assert!(command.status().unwrap().success(), "{command:?} failed");
}

/// Reads everything that `node` reports about its stored data.
pub(super) fn read_responses(node: &TestNode, group_id: &str) -> Responses {
    let members_path = format!("groups/{group_id}/members");
    let paths = [
        "admissions",
        "blocks",
        "devices",
        "entries",
        "follows",
        "forks",
        "groups",
        "logs",
        "recovery-phrase",
        "search?q=post",
        "timeline",
        "unread",
        &members_path,
    ];
    let mut responses: Responses = paths
        .into_iter()
        .map(|path| format!("/v1/{path}"))
        .filter_map(|path| Some((path.clone(), node.client().get(&path).ok()?)))
        .collect();
    let status_keys = ["user_id", "device_id", "entry_count", "log_count"];
    for (path, keys) in [
        ("/v1/status", &status_keys[..]),
        ("/v1/storage", &["author_bytes_max"]),
    ] {
        let response = node.get(path);
        let fields: BTreeMap<_, _> = keys
            .iter()
            .map(|key| (key, response.get(key).expect(key)))
            .collect();
        responses.insert(path.to_owned(), json!(fields));
    }
    responses
}

/// Asserts that `actual` equals `expected`, apart from object fields that a later release added.
pub(super) fn assert_superset(actual: &Value, expected: &Value, path: &str) {
    match (actual, expected) {
        (Value::Object(_), Value::Object(fields)) => {
            // Release 0.1.0 reported an entry as stored elsewhere whoever held its attachments.
            let has_attachments = !expected["content"]["attachments"].is_null();
            let is_compared = |key: &str| !(has_attachments && key == "stored_elsewhere");
            for (key, field) in fields.iter().filter(|(key, _)| is_compared(key)) {
                assert_superset(&actual[key], field, &format!("{path}.{key}"));
            }
        }
        (Value::Array(actual), Value::Array(expected)) if actual.len() == expected.len() => {
            for (index, item) in expected.iter().enumerate() {
                assert_superset(&actual[index], item, &format!("{path}[{index}]"));
            }
        }
        _ => assert_eq!(actual, expected, "{path}"),
    }
}

impl Release {
    /// Extracts the archive of every release.
    pub(super) fn extract_all() -> Vec<Self> {
        let releases: Vec<_> = fs::read_dir(get_archive_directory())
            .unwrap()
            .map(|archive| Self::extract_archive(&archive.unwrap().path()))
            .collect();
        assert!(!releases.is_empty());
        releases
    }

    /// Extracts the releases whose stores need a migration.
    pub(super) fn extract_outdated() -> Vec<Self> {
        let has_current_store = |release: &Self| {
            let node = release.restore_node("founder");
            let connection = rusqlite::Connection::open(node.data_directory().join("store.sqlite"));
            let version =
                (connection.unwrap()).pragma_query_value(None, "user_version", |row| row.get(0));
            version == Ok(shardfeed_store::Store::SCHEMA_VERSION)
        };
        let mut releases = Self::extract_all();
        releases.retain(|release| !has_current_store(release));
        releases
    }

    pub(super) fn extract(release_name: &str) -> Self {
        Self::extract_archive(&get_archive_directory().join(format!("{release_name}.tar.gz")))
    }

    fn extract_archive(archive_path: &Path) -> Self {
        let directory = TempDir::new().unwrap();
        run_tar("-xzf", archive_path, directory.path());
        let manifest = fs::read(directory.path().join(MANIFEST_FILE_NAME)).unwrap();
        Self {
            manifest: serde_json::from_slice(&manifest).unwrap(),
            directory,
        }
    }

    pub(super) fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    /// Creates a stopped node on a copy of the data directory `name`.
    pub(super) fn restore_node(&self, name: &str) -> TestNode {
        let node = TestNode::new(if name.ends_with("relay") {
            &["--relay"]
        } else {
            &[]
        });
        copy_directory(&self.get_path(name), &node.data_directory());
        node
    }

    /// Starts a node without peers on the data directory `name`, as after an upgrade in place.
    pub(super) fn start_upgraded_node(&self, name: &str) -> TestNode {
        let mut node = self.restore_node(name);
        write_file_identity(&node.data_directory());
        node.restart();
        node
    }

    /// Asserts that `node` gives the responses that the release gave for the directory `name`.
    pub(super) fn assert_responses(&self, name: &str, node: &TestNode) {
        assert_superset(
            &json!(read_responses(node, &self.manifest.group_id)),
            &json!(self.manifest.responses[name]),
            name,
        );
        node.run_json_command(&["storage", "check"]);
        assert!(!node.data_directory().join("damaged-1").exists());
    }
}

/// Stores the file identity that release 0.1.0 computes for `directory`, so that a node does not
/// detect the copy. The WAL is left in place.
pub(super) fn write_file_identity(directory: &Path) {
    let database_path = directory.join("store.sqlite");
    let database = fs::metadata(&database_path).unwrap();
    let lock = fs::metadata(directory.join("store.lock")).unwrap();
    let creation_time = database.created().unwrap_or(UNIX_EPOCH);
    let creation_time_ns = creation_time.duration_since(UNIX_EPOCH).unwrap().as_nanos();
    let change_time_ns = i128::from(lock.ctime()) * 1_000_000_000 + i128::from(lock.ctime_nsec());
    let identity = [
        &creation_time_ns.to_le_bytes()[..],
        &database.ino().to_le_bytes(),
        &change_time_ns.to_le_bytes(),
    ];
    let connection = rusqlite::Connection::open(database_path).unwrap();
    let option = rusqlite::config::DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE;
    connection.set_db_config(option, true).unwrap();
    connection
        .execute_batch("PRAGMA locking_mode = EXCLUSIVE")
        .unwrap();
    connection
        .execute("UPDATE metadata SET file_identity = ?", [identity.concat()])
        .unwrap();
}
