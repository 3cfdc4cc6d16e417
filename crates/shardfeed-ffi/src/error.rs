//! The error type of the bindings.

use shardfeed_node::{Error, ErrorKind};

pub(crate) type Result<T, E = ShardfeedError> = std::result::Result<T, E>;

/// What every error carries.
#[derive(Debug, uniffi::Record)]
#[uniffi::export(Debug)]
pub(crate) struct ErrorDetail {
    /// An explanation in English.
    text: String,
    /// A precise and stable cause to translate, such as `phrase_checksum`, if there is one.
    reason: Option<String>,
    /// With the reason `cursor_reordered`, the `after` value to continue with.
    #[uniffi(default = None)]
    resume: Option<String>,
}

impl From<String> for ErrorDetail {
    fn from(text: String) -> Self {
        Self {
            text,
            reason: None,
            resume: None,
        }
    }
}

/// An operation failed and stored nothing.
#[derive(Debug, thiserror::Error, uniffi::Error)]
#[error("{}", .0.text)]
pub(crate) enum ShardfeedError {
    /// A parameter is malformed.
    InvalidArgument(ErrorDetail),
    /// A size or count is above its limit.
    LimitExceeded(ErrorDetail),
    /// The object is not on this device.
    NotFound(ErrorDetail),
    /// This user or device lacks the authority.
    Forbidden(ErrorDetail),
    /// The operation may succeed after a sync.
    Conflict(ErrorDetail),
    /// The disk is full.
    DiskFull(ErrorDetail),
    /// The node has shut down.
    Stopped(ErrorDetail),
    /// A storage or socket operation failed.
    Io(ErrorDetail),
}

impl ShardfeedError {
    pub(crate) fn from_invalid_argument(cause: impl ToString) -> Self {
        Self::InvalidArgument(cause.to_string().into())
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
        let reason = serde_json::json!(error.reason());
        variant(ErrorDetail {
            text: error.to_string(),
            reason: reason.as_str().map(str::to_owned),
            resume: error.get_resume().map(str::to_owned),
        })
    }
}
