//! The error type of the bindings.

use shardfeed_node::{Error, ErrorKind};

pub(crate) type Result<T, E = ShardfeedError> = std::result::Result<T, E>;

/// An operation failed and stored nothing.
#[derive(Debug, thiserror::Error, uniffi::Error)]
#[uniffi(flat_error)]
#[error("{0}")]
pub(crate) enum ShardfeedError {
    /// A parameter is malformed.
    InvalidArgument(String),
    /// A size or count is above its limit.
    LimitExceeded(String),
    /// The object is not on this device.
    NotFound(String),
    /// This user or device lacks the authority.
    Forbidden(String),
    /// The operation may succeed after a sync.
    Conflict(String),
    /// The disk is full.
    DiskFull(String),
    /// An event stream was read too slowly. Query the state again and keep reading.
    EventsLost(String),
    /// The node has shut down.
    Stopped(String),
    /// A storage or socket operation failed.
    Io(String),
}

impl ShardfeedError {
    pub(crate) fn from_invalid_argument(cause: impl ToString) -> Self {
        Self::InvalidArgument(cause.to_string())
    }
}

impl From<Error> for ShardfeedError {
    fn from(error: Error) -> Self {
        let variant = match error.kind() {
            ErrorKind::InvalidArgument => Self::InvalidArgument,
            ErrorKind::LimitExceeded => Self::LimitExceeded,
            ErrorKind::NotFound => Self::NotFound,
            ErrorKind::Forbidden => Self::Forbidden,
            ErrorKind::Conflict => Self::Conflict,
            ErrorKind::Stopped => Self::Stopped,
            ErrorKind::DiskFull => Self::DiskFull,
            ErrorKind::Internal => Self::Io,
        };
        variant(error.to_string())
    }
}
