//! The API's error responses.

use axum::{
    http::{StatusCode, header},
    response::{IntoResponse, Response},
};
use serde::Serialize;
use shardfeed_node::{Error, ErrorKind, Reason};
use utoipa::ToSchema;

use super::Json;

/// The result of a handler that returns JSON.
pub(super) type ApiResult<T> = Result<Json<T>, ApiError>;

/// A failed call.
#[derive(Debug)]
pub struct ApiError {
    status: StatusCode,
    reason: Option<Reason>,
    message: String,
    resume: Option<String>,
}

/// The body of every 4xx and 5xx response.
#[derive(Serialize, ToSchema)]
pub(super) struct ErrorBody {
    error: ErrorDetail,
}

#[derive(Serialize, ToSchema)]
struct ErrorDetail {
    /// A stable identifier, such as `invalid_argument` or `not_found`.
    code: &'static str,
    /// The precise cause, if a user can act on it. Applications translate it.
    reason: Option<Reason>,
    /// An explanation in English.
    message: String,
    /// With the reason `cursor_reordered`, the `after` value to continue with.
    #[serde(skip_serializing_if = "Option::is_none")]
    resume: Option<String>,
}

impl ApiError {
    /// Creates an error whose `code` is derived from `status`.
    pub fn new(status: StatusCode, message: impl Into<String>) -> Self {
        Self {
            status,
            reason: None,
            message: message.into(),
            resume: None,
        }
    }

    pub(super) fn invalid_argument(message: impl Into<String>) -> Self {
        Self::new(StatusCode::BAD_REQUEST, message)
    }

    fn code(&self) -> &'static str {
        match self.status {
            StatusCode::BAD_REQUEST | StatusCode::RANGE_NOT_SATISFIABLE => "invalid_argument",
            StatusCode::UNAUTHORIZED => "unauthorized",
            StatusCode::FORBIDDEN => "forbidden",
            StatusCode::NOT_FOUND => "not_found",
            StatusCode::METHOD_NOT_ALLOWED => "method_not_allowed",
            StatusCode::CONFLICT => "conflict",
            StatusCode::PAYLOAD_TOO_LARGE => "limit_exceeded",
            StatusCode::TOO_MANY_REQUESTS => "too_many_requests",
            StatusCode::SERVICE_UNAVAILABLE => "unavailable",
            StatusCode::INSUFFICIENT_STORAGE => "disk_full",
            _ => "internal",
        }
    }
}

impl From<Error> for ApiError {
    fn from(error: Error) -> Self {
        let status = match error.kind() {
            ErrorKind::InvalidArgument => StatusCode::BAD_REQUEST,
            ErrorKind::LimitExceeded => StatusCode::PAYLOAD_TOO_LARGE,
            ErrorKind::NotFound => StatusCode::NOT_FOUND,
            ErrorKind::Forbidden => StatusCode::FORBIDDEN,
            ErrorKind::Conflict => StatusCode::CONFLICT,
            ErrorKind::Stopped => StatusCode::SERVICE_UNAVAILABLE,
            ErrorKind::DiskFull => StatusCode::INSUFFICIENT_STORAGE,
            ErrorKind::Internal => StatusCode::INTERNAL_SERVER_ERROR,
        };
        if status.is_server_error() {
            tracing::error!(%error, "API call failed");
        }
        Self {
            reason: error.reason(),
            resume: error.get_resume().map(str::to_owned),
            ..Self::new(status, error.to_string())
        }
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let error = ErrorDetail {
            code: self.code(),
            reason: self.reason,
            message: self.message,
            resume: self.resume,
        };
        // The request body may be unread, in which case the connection cannot be reused.
        (
            self.status,
            [(header::CONNECTION, "close")],
            Json(ErrorBody { error }),
        )
            .into_response()
    }
}
