//! The error type of the application API.

use shardfeed_core::Hash;
use shardfeed_core::replica::ReplicaError;
use shardfeed_core::tree::PhraseError;
use shardfeed_store::StoreError;

use crate::app::identity::LinkCodeError;
use crate::{ErrorKind, Reason};

/// The result of a node operation.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// A node operation failed. A failed operation stores nothing.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// A refusal that a user can act on, with its explanation in English.
    #[error("{1}")]
    Refused(Reason, String),
    /// A parameter is malformed. The message names it and its value.
    #[error("{0}")]
    InvalidArgument(String),
    /// A size, count or rate is above its documented limit.
    #[error("{0}")]
    LimitExceeded(String),
    /// The named object is not on this device.
    #[error("{0}")]
    NotFound(String),
    /// This user or device lacks the authority for the operation.
    #[error("{0}")]
    Forbidden(String),
    /// The operation is not possible in the current state; it may succeed after a sync.
    #[error("{0}")]
    Conflict(String),
    /// An entry id is no arrival cursor, because a restore, a rebuild or a refetch reordered its list.
    #[error(
        "the arrival order may have changed since entry {entry_id} was read; continue with the resume value {resume}, and use resume values from now on"
    )]
    CursorReordered {
        /// The refused cursor.
        entry_id: Hash,
        /// A cursor that skips nothing. Entries may repeat after it.
        resume: String,
    },
    /// The store failed, for example because the disk is full.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// Replicated data could not be read, verified or stored.
    #[error(transparent)]
    Replica(#[from] ReplicaError),
    /// A file or socket operation failed.
    #[error("cannot {operation}: {source}")]
    Io {
        /// What was attempted, with its path or address.
        operation: String,
        /// The operating system's error.
        source: std::io::Error,
    },
    /// The node has shut down.
    #[error("the node has stopped")]
    Stopped,
}

impl From<PhraseError> for Error {
    fn from(error: PhraseError) -> Self {
        let reason = match error {
            PhraseError::WordCount(_) => Reason::PhraseWordCount,
            PhraseError::UnknownWord(_) => Reason::PhraseUnknownWord,
            PhraseError::Checksum => Reason::PhraseChecksum,
        };
        reason.to_error(error)
    }
}

impl From<LinkCodeError> for Error {
    fn from(error: LinkCodeError) -> Self {
        Reason::InvalidCode.to_error(error)
    }
}

impl Error {
    /// Returns the class of the error.
    pub fn kind(&self) -> ErrorKind {
        match self {
            Self::Refused(reason, _) => reason.kind(),
            Self::InvalidArgument(_) => ErrorKind::InvalidArgument,
            Self::LimitExceeded(_) => ErrorKind::LimitExceeded,
            Self::NotFound(_) => ErrorKind::NotFound,
            Self::Forbidden(_) => ErrorKind::Forbidden,
            Self::Conflict(_) | Self::CursorReordered { .. } => ErrorKind::Conflict,
            Self::Stopped => ErrorKind::Stopped,
            _ if self.is_disk_full() => ErrorKind::DiskFull,
            _ => ErrorKind::Internal,
        }
    }

    /// Returns the precise cause, if the error has one that applications translate.
    pub fn reason(&self) -> Option<Reason> {
        match self {
            Self::Refused(reason, _) => Some(*reason),
            Self::CursorReordered { .. } => Some(Reason::CursorReordered),
            _ => None,
        }
    }

    /// Returns the cursor that replaces a refused one.
    pub fn get_resume(&self) -> Option<&str> {
        match self {
            Self::CursorReordered { resume, .. } => Some(resume),
            _ => None,
        }
    }

    /// Whether the operation failed for lack of disk space.
    pub fn is_disk_full(&self) -> bool {
        match self {
            Self::Store(StoreError::DiskFull) => true,
            Self::Replica(ReplicaError::Storage(source)) => {
                matches!(source.downcast_ref(), Some(StoreError::DiskFull))
            }
            Self::Io { source, .. } => source.kind() == std::io::ErrorKind::StorageFull,
            _ => false,
        }
    }
}
