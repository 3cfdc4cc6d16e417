//! The data directory: its lock and durable file operations.

use std::fs::{self, DirBuilder, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::UNIX_EPOCH;

// Unlike the standard library's file locks, these exist on Android. WebAssembly has no files.
#[cfg(not(target_family = "wasm"))]
use fs4::{FileExt as FileLock, TryLockError};
#[cfg(target_family = "wasm")]
use std::fs::{File as FileLock, TryLockError};

use crate::StoreError;
use crate::backup::SnapshotState;

/// The name of the database file in the data directory.
pub const DATABASE_FILE_NAME: &str = "store.sqlite";
pub(crate) const WAL_FILE_NAME: &str = "store.sqlite-wal";
/// The name of the lock file in the data directory.
pub const LOCK_FILE_NAME: &str = "store.lock";

/// A data directory that no other store can open.
#[derive(Debug)]
pub(crate) struct LockedDirectory {
    pub(crate) path: PathBuf,
    lock: File,
    snapshot_state: Mutex<SnapshotState>,
}

impl LockedDirectory {
    pub(crate) fn lock_snapshot_state(&self) -> MutexGuard<'_, SnapshotState> {
        self.snapshot_state
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
    }

    /// Resolves a relative `path` now, because the process may change its working directory.
    pub(crate) fn acquire(path: &Path) -> Result<Self, StoreError> {
        let path =
            &std::path::absolute(Path::new(".").join(path)).map_err(StoreError::from_io(path))?;
        create_private_directory(path).map_err(StoreError::from_io(path))?;
        let lock = open_private_file(&path.join(LOCK_FILE_NAME))?;
        match FileLock::try_lock(&lock) {
            Ok(()) => Ok(Self {
                path: path.into(),
                lock,
                snapshot_state: Mutex::default(),
            }),
            Err(TryLockError::WouldBlock) => Err(StoreError::Locked(path.into())),
            Err(TryLockError::Error(error)) => Err(StoreError::from_io(path)(error)),
        }
    }
}

/// Closing the file is not enough while a forked child process still shares the descriptor.
impl Drop for LockedDirectory {
    fn drop(&mut self) {
        FileLock::unlock(&self.lock).ok();
    }
}

/// Durably creates `path` and its missing ancestors, with mode 0700.
pub fn create_private_directory(path: &Path) -> io::Result<()> {
    let missing_paths =
        Vec::from_iter(path.ancestors().take_while(|path| !path.join(".").is_dir()));
    let mut builder = DirBuilder::new();
    #[cfg(unix)]
    std::os::unix::fs::DirBuilderExt::mode(&mut builder, 0o700);
    builder.recursive(true).create(path)?;
    missing_paths
        .into_iter()
        .try_for_each(sync_parent_directory)
}

/// Makes the name `path` durable. It does nothing if this user may not read the directory.
pub fn sync_parent_directory(path: &Path) -> io::Result<()> {
    match File::open(path.with_file_name(".")) {
        _ if !cfg!(unix) => Ok(()),
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Ok(()),
        directory => directory?.sync_all(),
    }
}

/// Removes other users' access to `directory` and the files with keys, which a restore may have granted.
#[cfg(unix)]
pub(crate) fn restrict_permissions(directory: &Path) {
    use std::os::unix::fs::PermissionsExt;
    for name in [
        ".",
        DATABASE_FILE_NAME,
        WAL_FILE_NAME,
        crate::recovery::VALUE_BACKUP_FILE_NAME,
    ] {
        let path = directory.join(name);
        let mode = fs::metadata(&path).map_or(0, |metadata| metadata.permissions().mode());
        // Some file systems have no modes, and a container's volume may have another owner.
        if mode & 0o077 != 0
            && let Err(error) =
                fs::set_permissions(&path, fs::Permissions::from_mode(mode & !0o077))
        {
            tracing::warn!(%error, ?path, "cannot remove other users' permissions");
        }
    }
}

#[cfg(not(unix))]
pub(crate) fn restrict_permissions(_: &Path) {}

/// Opens or creates a file that only its owner can read. SQLite gives the WAL the same mode.
pub(crate) fn open_private_file(path: &Path) -> Result<File, StoreError> {
    let mut options = File::options();
    options.create(true).truncate(false).write(true);
    #[cfg(unix)]
    std::os::unix::fs::OpenOptionsExt::mode(&mut options, 0o600);
    options.open(path).map_err(StoreError::from_io(path))
}

/// Atomically and durably replaces `file_name` by what `write_content` writes.
pub(crate) fn replace_file<T>(
    directory: &Path,
    file_name: &str,
    write_content: impl FnOnce(&mut File) -> io::Result<T>,
) -> Result<T, StoreError> {
    let (path, temporary_path) = (
        directory.join(file_name),
        directory.join(format!("{file_name}.partial")),
    );
    let mut file = open_private_file(&temporary_path)?;
    let result = file.set_len(0).and_then(|()| {
        let output = write_content(&mut file)?;
        file.sync_all()?;
        fs::rename(&temporary_path, &path).map(|()| output)
    });
    remove_file(&temporary_path)?;
    sync_directory(directory)?;
    result.map_err(StoreError::from_io(path))
}

/// Removes `path` if it exists.
pub(crate) fn remove_file(path: &Path) -> Result<(), StoreError> {
    match fs::remove_file(path) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => {
            Err(StoreError::from_io(path)(error))
        }
        _ => Ok(()),
    }
}

/// Returns the creation time and inode number of the database `file`, which a copy does not
/// preserve, and the change time of the lock file, which a restore over `directory` updates.
pub(crate) fn read_file_identity(file: File, directory: &Path) -> io::Result<Vec<u8>> {
    let metadata = file.metadata()?;
    let creation_time = metadata
        .created()
        .ok()
        .and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    let mut identity = Vec::new();
    identity.extend(creation_time.unwrap_or_default().as_nanos().to_le_bytes());
    #[cfg(unix)]
    identity.extend(std::os::unix::fs::MetadataExt::ino(&metadata).to_le_bytes());
    if let Ok(lock) = fs::metadata(directory.join(LOCK_FILE_NAME)) {
        identity.extend(get_change_time(&lock).to_le_bytes());
    }
    Ok(identity)
}

/// Durably changes the result of [`read_file_identity`], as a restore over `directory` does.
pub(crate) fn change_file_identity(directory: &Path) -> Result<(), StoreError> {
    let path = directory.join(LOCK_FILE_NAME);
    let lock = open_private_file(&path)?;
    (lock.set_modified(UNIX_EPOCH))
        .and_then(|()| lock.sync_all())
        .map_err(StoreError::from_io(path))
}

/// Whether two results of [`read_file_identity`] differ at most in the lock file's change time.
pub(crate) fn is_same_inode(left: &[u8], right: &[u8]) -> bool {
    let strip_change_time = <[u8]>::split_last_chunk::<{ size_of::<i128>() }>;
    matches!((strip_change_time(left), strip_change_time(right)), (Some((left, _)), Some((right, _))) if left == right)
}

/// Returns nanoseconds since the Unix epoch. Unlike the modification time, a copy cannot set it.
#[cfg(unix)]
fn get_change_time(metadata: &fs::Metadata) -> i128 {
    use std::os::unix::fs::MetadataExt;
    i128::from(metadata.ctime()) * 1_000_000_000 + i128::from(metadata.ctime_nsec())
}

#[cfg(not(unix))]
fn get_change_time(_: &fs::Metadata) -> i128 {
    0
}

pub(crate) fn sync_directory(path: &Path) -> Result<(), StoreError> {
    if cfg!(unix) {
        File::open(path)
            .and_then(|directory| directory.sync_all())
            .map_err(StoreError::from_io(path))?;
    }
    Ok(())
}
