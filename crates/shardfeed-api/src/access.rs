//! Authentication, the concurrency limit and browser security headers.
//!
//! The token is the only credential. The server sets no cookie and no CORS header, so a page from
//! another origin can neither attach the token nor read a response.

use std::sync::Arc;

use axum::{
    body::HttpBody,
    extract::{Request, State},
    http::{HeaderMap, HeaderName, HeaderValue, StatusCode, header},
    middleware::Next,
    response::{IntoResponse, Response},
};
use subtle::ConstantTimeEq;
use tokio::sync::Semaphore;

use super::{ApiError, MAX_JSON_BODY_BYTES};

/// The number of requests that may be in progress. Further ones get status 429.
const MAX_CONCURRENT_REQUESTS: usize = 512;
/// A request counts once more for each multiple of this in its body, which bounds the memory of
/// buffered bodies. Bodies above the JSON limit are streamed, so they count as that limit.
const BODY_BYTES_PER_REQUEST: u64 = 512 * 1024;

/// Defaults for every response. The sandbox policy stops an uploaded HTML or SVG file from running
/// in the app's origin; the web app's own files set their own policy.
const SECURITY_HEADERS: [(&str, &str); 5] = [
    ("cache-control", "no-store"),
    (
        "content-security-policy",
        "sandbox; default-src 'none'; frame-ancestors 'none'",
    ),
    ("cross-origin-resource-policy", "same-origin"),
    ("referrer-policy", "no-referrer"),
    ("x-content-type-options", "nosniff"),
];

pub(super) struct AccessControl {
    token: String,
    request_permits: Semaphore,
}

impl AccessControl {
    pub(super) fn new(token: &str) -> Self {
        Self {
            token: token.to_owned(),
            request_permits: Semaphore::new(MAX_CONCURRENT_REQUESTS),
        }
    }

    fn is_authorized(&self, headers: &HeaderMap) -> bool {
        let credentials = headers
            .get(header::AUTHORIZATION)
            .and_then(|value| value.to_str().ok()?.split_once(' '));
        credentials.is_some_and(|(scheme, token)| {
            scheme.eq_ignore_ascii_case("bearer")
                && bool::from(token.trim().as_bytes().ct_eq(self.token.as_bytes()))
        })
    }
}

pub(super) async fn admit_request(
    State(access): State<Arc<AccessControl>>,
    request: Request,
    next: Next,
) -> Response {
    if !access.is_authorized(request.headers()) {
        let message =
            "expected the header `Authorization: Bearer TOKEN` with the token from api.json";
        return (
            [(header::WWW_AUTHENTICATE, "Bearer")],
            ApiError::new(StatusCode::UNAUTHORIZED, message),
        )
            .into_response();
    }
    let body_bytes = request
        .body()
        .size_hint()
        .upper()
        .unwrap_or(u64::MAX)
        .min(MAX_JSON_BODY_BYTES as u64);
    let permit_count = 1 + (body_bytes / BODY_BYTES_PER_REQUEST) as u32;
    let Ok(_permit) = access.request_permits.try_acquire_many(permit_count) else {
        let message = format!(
            "the limit of {MAX_CONCURRENT_REQUESTS} concurrent requests is reached; this one counts as {permit_count}"
        );
        return (
            [(header::RETRY_AFTER, "1")],
            ApiError::new(StatusCode::TOO_MANY_REQUESTS, message),
        )
            .into_response();
    };
    next.run(request).await
}

pub(super) async fn add_security_headers(mut response: Response) -> Response {
    for (name, value) in SECURITY_HEADERS {
        response
            .headers_mut()
            .entry(HeaderName::from_static(name))
            .or_insert(HeaderValue::from_static(value));
    }
    response
}
