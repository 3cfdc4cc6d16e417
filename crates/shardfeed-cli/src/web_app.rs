//! Serves the web app, which is embedded in the binary. Its files hold no user data, so they need
//! no token.

use axum::{
    Router,
    extract::Path,
    http::{StatusCode, header},
    response::{IntoResponse, Response},
    routing::get,
};
use shardfeed_api::{ApiError, ApiState};

/// Allows only the app's own scripts and styles, and makes every HTML-parsing DOM call throw.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    img-src 'self' blob: data:; media-src blob:; connect-src 'self'; base-uri 'none'; form-action 'none'; \
    frame-ancestors 'none'; require-trusted-types-for 'script'";

pub(crate) fn create_router() -> Router<ApiState> {
    Router::new()
        .route("/", get(async || serve_file("index.html")))
        .route(
            "/app/{*path}",
            get(async |Path(path): Path<String>| serve_file(&path)),
        )
}

fn serve_file(path: &str) -> Response {
    let Some(file) = shardfeed_ui::find_file(path) else {
        return ApiError::new(
            StatusCode::NOT_FOUND,
            format!("the web app has no file {path:?}"),
        )
        .into_response();
    };
    let headers = [
        (header::CONTENT_TYPE, file.metadata.mimetype()),
        (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
    ];
    (headers, file.data).into_response()
}
