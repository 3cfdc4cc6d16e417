//! The copy of a data directory from before a migration, which the earlier release can still open.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::Path;
use std::time::{Duration, SystemTime};

use rusqlite::Connection;
use rusqlite::config::DbConfig;

use super::retained::{
    UPGRADE_BACKUP_PREFIX as NAME_PREFIX, is_upgrade_backup, list_retained_directories,
};
use crate::directory::{WAL_FILE_NAME, sync_directory};
use crate::open::SCHEMA_VERSION;
use crate::{DATABASE_FILE_NAME, DamageReport, LOCK_FILE_NAME, Store, StoreError};

/// What takes the place of the store version until the backup is complete.
const PARTIAL_SUFFIX: &str = "partial";
const COPIED_FILE_NAMES: [&str; 4] = [
    DATABASE_FILE_NAME,
    WAL_FILE_NAME,
    "config.toml",
    "api-token",
];
/// The files in these directories never change, so the backup has hard links to them.
const LINKED_DIRECTORIES: [&str; 2] = ["blobs/own", "blobs/replicas"];
/// A backup must leave this much free space, and half the database's size, for the migration.
const RESERVED_BYTES: u64 = 32 << 20;
/// A backup still holds the entries that users delete later, so it is not kept for ever.
const LIFETIME: Duration = Duration::from_hours(14 * 24);
/// The most that a backup ages between two checks, so that a wrong clock does not expire it.
const AGE_STEP_MAX: Duration = Duration::from_hours(24);
/// A file in the backup whose modification time is that of the last check.
const CHECK_FILE_NAME: &str = "age.checked";

impl Store {
    /// Deletes the backups in `data_directory` from before a migration once they are 14 days old, and the
    /// damaged databases 14 days after peers have refilled the store. Opening a store calls it; a host
    /// that runs for days calls it at least daily.
    pub fn expire_retained_stores(data_directory: &Path) -> Result<(), StoreError> {
        for path in list_retained_directories(data_directory)? {
            if (is_upgrade_backup(&path) || DamageReport::read_file(&path).is_refilled)
                && update_age(&path).map_err(StoreError::from_io(&path))? > LIFETIME
            {
                tracing::info!(?path, "deleting an expired copy of the store");
                fs::remove_dir_all(&path).map_err(StoreError::from_io(&path))?;
            }
        }
        Ok(())
    }
}

/// Returns the age of the backup in `directory`. Its modification time follows each jump of the clock.
fn update_age(directory: &Path) -> io::Result<Duration> {
    let (now, check_path) = (SystemTime::now(), directory.join(CHECK_FILE_NAME));
    let created_at = fs::metadata(directory)?.modified()?;
    let checked_at =
        (fs::metadata(&check_path).and_then(|metadata| metadata.modified())).unwrap_or(created_at);
    let age = checked_at.duration_since(created_at).unwrap_or_default()
        + now
            .duration_since(checked_at)
            .unwrap_or_default()
            .min(AGE_STEP_MAX);
    File::create(check_path)?.set_modified(now)?;
    File::open(directory)?.set_modified(now - age)?;
    Ok(age)
}

/// Backs up `directory` if its store needs a migration. A failure, such as a lack of space, is only
/// logged, because the node must still start. No connection to the database may be open.
pub(crate) fn back_up_before_migration(directory: &Path) {
    if let Err(error) = Store::expire_retained_stores(directory) {
        tracing::warn!(%error, "cannot delete an expired backup");
    }
    let Some(version @ 1..SCHEMA_VERSION) = read_schema_version(directory) else {
        return;
    };
    let [path, partial_path] = [&version.to_string(), PARTIAL_SUFFIX]
        .map(|suffix| directory.join(format!("{NAME_PREFIX}{suffix}")));
    drop(fs::remove_dir_all(&partial_path));
    if path.join(LOCK_FILE_NAME).exists() {
        return tracing::warn!(
            ?path,
            "migrating without a backup, because a node has run in it"
        );
    }
    // The store has been in use or unchanged since an earlier backup of this version, so that is outdated.
    let result = write_backup(directory, &partial_path).or_else(|error| {
        drop(fs::remove_dir_all(&partial_path));
        fs::remove_dir_all(&path).or(Err(error))?;
        write_backup(directory, &partial_path)
    });
    let result = result.and_then(|()| {
        drop(fs::remove_dir_all(&path));
        fs::rename(&partial_path, &path).map_err(StoreError::from_io(&path))?;
        sync_directory(directory)
    });
    match result {
        Ok(()) => tracing::info!(
            ?path,
            "backed up store version {version} before migrating it"
        ),
        Err(error) => {
            drop(fs::remove_dir_all(&partial_path));
            tracing::warn!(%error, "migrating store version {version} without a backup");
        }
    }
}

/// Returns `None` for a missing or damaged database. It modifies no file.
fn read_schema_version(directory: &Path) -> Option<u32> {
    let path = directory.join(DATABASE_FILE_NAME);
    // `user_version` is the last field of these bytes.
    let mut header = [0; 64];
    File::open(&path).ok()?.read_exact(&mut header).ok()?;
    let version = u32::from_be_bytes(*header.last_chunk()?);
    if version >= SCHEMA_VERSION || !directory.join(WAL_FILE_NAME).exists() {
        return Some(version);
    }
    let connection = Connection::open(path).ok()?;
    connection
        .set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)
        .ok()?;
    connection
        .execute_batch("PRAGMA locking_mode = EXCLUSIVE")
        .ok()?;
    connection
        .query_row("PRAGMA user_version", [], |row| row.get(0))
        .ok()
}

fn write_backup(directory: &Path, output_directory: &Path) -> Result<(), StoreError> {
    let sizes = COPIED_FILE_NAMES
        .map(|name| fs::metadata(directory.join(name)).map_or(0, |metadata| metadata.len()));
    let copied_bytes: u64 = sizes.iter().sum();
    let reserved_bytes = RESERVED_BYTES + copied_bytes / 2;
    let copy_files = || {
        require_free_space(directory, copied_bytes + reserved_bytes)?;
        tracing::info!("backing up {copied_bytes} bytes before migrating the store");
        fs::create_dir(output_directory)?;
        fs::set_permissions(output_directory, fs::metadata(directory)?.permissions())?;
        for name in COPIED_FILE_NAMES
            .into_iter()
            .filter(|name| directory.join(name).exists())
        {
            copy_file(&directory.join(name), &output_directory.join(name))?;
        }
        for name in LINKED_DIRECTORIES {
            link_files(&directory.join(name), &output_directory.join(name))?;
        }
        require_free_space(directory, reserved_bytes)
    };
    copy_files().map_err(StoreError::from_io(output_directory))?;
    let mut names = LINKED_DIRECTORIES.into_iter().chain(["blobs", "."]);
    names.try_for_each(|name| sync_directory(&output_directory.join(name)))
}

/// Copies the files instead on a file system without hard links.
fn link_files(source: &Path, destination: &Path) -> io::Result<()> {
    fs::create_dir_all(destination)?;
    if source.exists() {
        for entry in fs::read_dir(source)? {
            let name = entry?.file_name();
            let (input_path, output_path) = (source.join(&name), destination.join(&name));
            fs::hard_link(&input_path, &output_path)
                .or_else(|_| copy_file(&input_path, &output_path))?;
        }
    }
    Ok(())
}

fn copy_file(source: &Path, destination: &Path) -> io::Result<()> {
    fs::copy(source, destination)?;
    File::options()
        .read(true)
        .write(cfg!(windows))
        .open(destination)?
        .sync_all()
}

fn require_free_space(directory: &Path, required_bytes: u64) -> io::Result<()> {
    match fs4::available_space(directory)? {
        free_bytes if free_bytes < required_bytes => Err(io::Error::other(format!(
            "{required_bytes} bytes are needed, and {free_bytes} are free"
        ))),
        _ => Ok(()),
    }
}
