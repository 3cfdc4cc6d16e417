//! Request extractors whose rejections are API errors that name the invalid field.

use axum::{
    body::{Body, HttpBody},
    extract::{FromRequest, FromRequestParts, Request},
    http::{StatusCode, request::Parts},
    response::{IntoResponse, Response},
};
use futures_util::StreamExt;
use serde::{Serialize, de::DeserializeOwned};
use tokio::sync::Mutex;

use super::{ApiError, json_limits::check_json_limits};

/// The largest JSON request body.
pub(super) const MAX_JSON_BODY_BYTES: usize = 32 * 1024 * 1024;
/// Bodies of at least this size are parsed under `LARGE_BODY_LOCK`.
const LARGE_BODY_BYTES: usize = 1024 * 1024;

static LARGE_BODY_LOCK: Mutex<()> = Mutex::const_new(());

/// A JSON object as a request or response body. An empty request body is read as `{}`, and
/// `Content-Type` is not required.
pub(super) struct Json<T>(pub(super) T);

/// Query parameters.
pub(super) struct Query<T>(pub(super) T);

/// Path parameters.
pub(super) struct Path<T>(pub(super) T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequest<S> for Json<T> {
    type Rejection = ApiError;

    async fn from_request(request: Request, _: &S) -> Result<Self, ApiError> {
        let body = read_body(request.into_body()).await?;
        let body = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&body);
        check_json_limits(body).map_err(create_limit_error)?;
        // Parsing copies the body. One large copy at a time keeps the peak near the buffered size.
        let _guard = match body.len() {
            LARGE_BODY_BYTES.. => Some(LARGE_BODY_LOCK.lock().await),
            _ => None,
        };
        parse_body(body)
            .map(Self)
            .map_err(|reason| ApiError::invalid_argument(format!("invalid request body: {reason}")))
    }
}

fn create_limit_error(message: String) -> ApiError {
    ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, message)
}

/// Reads `body` into a single buffer, without holding its chunks beside it.
async fn read_body(body: Body) -> Result<Vec<u8>, ApiError> {
    let capacity = body.size_hint().lower().min(MAX_JSON_BODY_BYTES as u64);
    let mut bytes = Vec::with_capacity(capacity as usize);
    let mut chunks = body.into_data_stream();
    while let Some(chunk) = chunks.next().await {
        let chunk = chunk.map_err(|error| {
            ApiError::invalid_argument(format!("cannot read the request body: {error}"))
        })?;
        if bytes.len() + chunk.len() > MAX_JSON_BODY_BYTES {
            return Err(create_limit_error(format!(
                "the request body exceeds the limit of {MAX_JSON_BODY_BYTES} bytes"
            )));
        }
        bytes.extend_from_slice(&chunk);
    }
    Ok(bytes)
}

fn parse_body<T: DeserializeOwned>(body: &[u8]) -> Result<T, String> {
    let body = match body.trim_ascii_start().first() {
        None => b"{}",
        Some(b'{') => body,
        Some(_) => return Err("expected a JSON object".to_owned()),
    };
    let mut deserializer = serde_json::Deserializer::from_slice(body);
    let value =
        serde_path_to_error::deserialize(&mut deserializer).map_err(|error| error.to_string())?;
    deserializer.end().map_err(|error| error.to_string())?;
    Ok(value)
}

impl<T: Serialize> IntoResponse for Json<T> {
    fn into_response(self) -> Response {
        axum::Json(self.0).into_response()
    }
}

impl<T: DeserializeOwned, S: Send + Sync> FromRequestParts<S> for Query<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, ApiError> {
        match axum::extract::Query::try_from_uri(&parts.uri) {
            Ok(query) => Ok(Self(query.0)),
            Err(rejection) => Err(ApiError::invalid_argument(rejection.body_text())),
        }
    }
}

impl<T: DeserializeOwned + Send, S: Send + Sync> FromRequestParts<S> for Path<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, ApiError> {
        match axum::extract::Path::from_request_parts(parts, state).await {
            Ok(path) => Ok(Self(path.0)),
            Err(rejection) => Err(ApiError::new(rejection.status(), rejection.body_text())),
        }
    }
}
