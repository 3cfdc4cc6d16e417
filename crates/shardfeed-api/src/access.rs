//! Authentication, the concurrency limit and browser security headers.
//!
//! The token is the only credential. The server sets no cookie and no CORS header, so a page from
//! another origin can neither attach the token nor read a response.

use std::sync::{Arc, Mutex};

use axum::{
    body::{Body, HttpBody},
    extract::{Request, State},
    http::{HeaderMap, HeaderName, HeaderValue, StatusCode, header},
    middleware::Next,
    response::{IntoResponse, Response},
};
use futures_util::StreamExt;
use shardfeed_node::{Node, app::api_tokens::LIMITED_TOKEN_PREFIX};
use subtle::ConstantTimeEq;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::{ApiError, MAX_JSON_BODY_BYTES, tokens::LimitedAccess};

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
    node: Node,
    request_permits: Arc<Semaphore>,
}

impl AccessControl {
    pub(super) fn new(token: &str, node: Node) -> Self {
        Self {
            token: token.to_owned(),
            node,
            request_permits: Semaphore::new(MAX_CONCURRENT_REQUESTS).into(),
        }
    }

    /// Runs `request` if its token is the master token, or a limited one that opens it.
    async fn run_request(
        &self,
        limited_secret: Option<String>,
        request: Request,
        next: Next,
    ) -> Response {
        let Some(secret) = limited_secret else {
            return next.run(request).await;
        };
        match self.node.find_api_token(secret.clone()).await {
            Ok(Some(token)) => match (LimitedAccess { token, secret })
                .check_request(request)
                .await
            {
                Ok(request) => next.run(request).await,
                Err(error) => error.into_response(),
            },
            Ok(None) => refuse_token(),
            Err(error) => ApiError::from(error).into_response(),
        }
    }
}

fn parse_bearer_token(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = (headers.get(header::AUTHORIZATION)?.to_str().ok()?).split_once(' ')?;
    scheme
        .eq_ignore_ascii_case("bearer")
        .then_some(token.trim())
}

fn refuse_token() -> Response {
    let message = "expected the header `Authorization: Bearer TOKEN` with the token from api.json";
    (
        [(header::WWW_AUTHENTICATE, "Bearer")],
        ApiError::new(StatusCode::UNAUTHORIZED, message),
    )
        .into_response()
}

/// The share of one request in [`MAX_CONCURRENT_REQUESTS`].
#[derive(Default)]
struct RequestPermits {
    permits: Vec<OwnedSemaphorePermit>,
    required_count: usize,
}

impl RequestPermits {
    /// Acquires the permits that a body of `body_bytes` lacks, and returns whether it has all.
    fn acquire_permits(&mut self, access: &AccessControl, body_bytes: u64) -> bool {
        let body_bytes = body_bytes.min(MAX_JSON_BODY_BYTES as u64);
        self.required_count = 1 + (body_bytes / BODY_BYTES_PER_REQUEST) as usize;
        if let missing_count @ 1.. = self.count_missing() {
            let semaphore = access.request_permits.clone();
            self.permits
                .extend(semaphore.try_acquire_many_owned(missing_count as u32));
        }
        self.count_missing() == 0
    }

    fn count_missing(&self) -> usize {
        let held_counts = self.permits.iter().map(OwnedSemaphorePermit::num_permits);
        self.required_count - held_counts.sum::<usize>()
    }

    fn create_refusal(&self) -> Response {
        let message = format!(
            "the limit of {MAX_CONCURRENT_REQUESTS} concurrent requests is reached; this one counts as {}",
            self.required_count
        );
        (
            [(header::RETRY_AFTER, "1")],
            ApiError::new(StatusCode::TOO_MANY_REQUESTS, message),
        )
            .into_response()
    }
}

pub(super) async fn admit_request(
    State(access): State<Arc<AccessControl>>,
    request: Request,
    next: Next,
) -> Response {
    let limited_secret = match parse_bearer_token(request.headers()) {
        Some(token) if token.as_bytes().ct_eq(access.token.as_bytes()).into() => None,
        Some(token) if token.starts_with(LIMITED_TOKEN_PREFIX) => Some(token.to_owned()),
        _ => return refuse_token(),
    };
    let (mut permits, body_bytes) = (
        RequestPermits::default(),
        request.body().size_hint().upper(),
    );
    if !permits.acquire_permits(&access, body_bytes.unwrap_or(0)) {
        return permits.create_refusal();
    }
    if body_bytes.is_some() {
        return access.run_request(limited_secret, request, next).await;
    }
    // A body of unknown length acquires its permits as it arrives.
    let permits = Arc::new(Mutex::new(permits));
    let (body_permits, mut body_bytes) = (permits.clone(), 0);
    let body_access = access.clone();
    let request = request.map(|body| {
        Body::from_stream(body.into_data_stream().map(move |chunk| {
            let chunk = chunk?;
            body_bytes += chunk.len() as u64;
            let mut permits = body_permits.lock().expect("no holder panics");
            match permits.acquire_permits(&body_access, body_bytes) {
                true => Ok(chunk),
                false => Err(axum::Error::new("too many concurrent requests")),
            }
        }))
    });
    let response = access.run_request(limited_secret, request, next).await;
    let permits = permits.lock().expect("no holder panics");
    match permits.count_missing() {
        0 => response,
        _ => permits.create_refusal(),
    }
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
