//! Storage errors.

use std::{io, path::PathBuf, sync::Arc};

use rusqlite::ErrorCode;
use shardfeed_core::{
    batch::MAX_ENVELOPE_BYTES, codec::DecodeError, replica::ReplicaError, tree::TreeError,
};

/// A storage operation failed.
#[derive(Debug, Clone, thiserror::Error)]
#[non_exhaustive]
pub enum StoreError {
    /// Another store holds the directory's lock.
    #[error("data directory {0} is in use by another process")]
    Locked(PathBuf),
    /// The directory holds a backup that was interrupted.
    #[error("{0} holds an incomplete backup; repeat the backup or restore another one")]
    IncompleteBackup(PathBuf),
    /// The database was written by a newer release.
    #[error("store has schema version {actual}; this release supports version {supported}")]
    UnsupportedVersion {
        /// The version in the file.
        actual: u32,
        /// The version that this release reads and writes.
        supported: u32,
    },
    /// No space is left. The transaction is lost; writes succeed again once space is free.
    #[error("the disk is full or not writable; nothing was saved")]
    DiskFull,
    /// Stored bytes failed a checksum or a structural check.
    #[error("the store is damaged: {0}")]
    Damaged(String),
    /// The store was copied in the middle of a transaction.
    #[error("cannot copy a store that has uncommitted writes")]
    UncommittedWrites,
    /// An envelope exceeds the size limit.
    #[error("envelope has {0} bytes, above the limit of {MAX_ENVELOPE_BYTES}")]
    EnvelopeTooLarge(usize),
    /// A file operation failed.
    #[error("cannot access {path}: {source}")]
    Io {
        /// The file or directory.
        path: PathBuf,
        /// The cause.
        source: Arc<io::Error>,
    },
    /// Any other SQLite failure.
    #[error("database failure: {0}")]
    Database(#[source] Arc<rusqlite::Error>),
}

impl StoreError {
    pub(crate) fn from_io(path: impl Into<PathBuf>) -> impl FnOnce(io::Error) -> Self {
        |source| match source.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::DiskFull,
            _ => Self::Io {
                path: path.into(),
                source: Arc::new(source),
            },
        }
    }
}

impl From<rusqlite::Error> for StoreError {
    fn from(error: rusqlite::Error) -> Self {
        use rusqlite::Error::{
            FromSqlConversionFailure, IntegralValueOutOfRange, InvalidColumnType, Utf8Error,
        };
        match (error.sqlite_error_code(), &error) {
            (Some(ErrorCode::DiskFull), _) => Self::DiskFull,
            // SQLite reports an exceeded quota or file size limit as a generic write error. A
            // full network or thin-provisioned volume fails the fsync.
            (_, rusqlite::Error::SqliteFailure(failure, _))
                if matches!(
                    failure.extended_code.get(),
                    rusqlite::ffi::SQLITE_IOERR_WRITE | rusqlite::ffi::SQLITE_IOERR_FSYNC
                ) =>
            {
                Self::DiskFull
            }
            // An unreadable header. SQLite reports any other unreadable page as corrupt.
            (_, rusqlite::Error::SqliteFailure(failure, _))
                if failure.extended_code.get() == rusqlite::ffi::SQLITE_IOERR_CORRUPTFS =>
            {
                Self::Damaged(error.to_string())
            }
            (Some(ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase), _)
            | (
                _,
                FromSqlConversionFailure(..)
                | IntegralValueOutOfRange(..)
                | InvalidColumnType(..)
                | Utf8Error(..),
            ) => Self::Damaged(error.to_string()),
            _ => Self::Database(Arc::new(error)),
        }
    }
}

/// For bytes read from the store, which were valid when they were written.
impl From<DecodeError> for StoreError {
    fn from(error: DecodeError) -> Self {
        Self::Damaged(format!("a stored value does not decode: {error}"))
    }
}

/// For records read from the store, which were verified before they were written.
impl From<TreeError> for StoreError {
    fn from(error: TreeError) -> Self {
        Self::Damaged(format!("a stored record is invalid: {error}"))
    }
}

impl From<StoreError> for ReplicaError {
    fn from(error: StoreError) -> Self {
        Self::Storage(Box::new(error))
    }
}
