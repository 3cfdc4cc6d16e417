//! Offers the Android app for download.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use axum::Router;
use axum::body::Body;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::{Html, IntoResponse, Response};
use axum::routing::get;
use tokio_util::io::ReaderStream;

const PAGE: &str = include_str!("android_app.html");

pub(super) fn check_package(path: &Path) -> Result<()> {
    let check_signature = || {
        let mut signature = [0; 4];
        std::io::Read::read_exact(&mut std::fs::File::open(path)?, &mut signature)?;
        anyhow::ensure!(signature == *b"PK\x03\x04", "it is not a ZIP archive");
        Ok(())
    };
    check_signature().with_context(|| format!("invalid android_apk {path:?}"))
}

pub(super) fn create_router(path: &Path) -> Router {
    let headers = [(
        header::CONTENT_SECURITY_POLICY,
        "default-src 'none'; frame-ancestors 'none'",
    )];
    Router::new()
        .route("/android", get((headers, Html(PAGE))))
        .route("/android/shardfeed.apk", get(serve_package))
        .with_state(Arc::new(path.to_owned()))
}

/// Opens the file for each request, so that replacing it needs no restart.
async fn serve_package(State(path): State<Arc<PathBuf>>) -> Result<Response, StatusCode> {
    let report_error = |error: std::io::Error| {
        tracing::warn!(?path, %error, "cannot read android_apk");
        StatusCode::NOT_FOUND
    };
    let file = tokio::fs::File::open(&*path).await.map_err(report_error)?;
    let length = file
        .metadata()
        .await
        .map_err(report_error)?
        .len()
        .to_string();
    let headers = [
        (
            header::CONTENT_TYPE,
            "application/vnd.android.package-archive",
        ),
        (header::CONTENT_LENGTH, length.as_str()),
        (header::CACHE_CONTROL, "no-cache"),
    ];
    Ok((headers, Body::from_stream(ReaderStream::new(file))).into_response())
}
