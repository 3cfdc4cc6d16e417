//! QR codes for the web app. These routes are not part of the public API.

use axum::{
    Router, body::Bytes, extract::DefaultBodyLimit, http::header, response::IntoResponse,
    routing::post,
};
use qrcode::{EcLevel, QrCode, render::svg};
use rqrr::PreparedImage;
use serde::{Deserialize, Serialize};

use super::{ApiError, ApiResult, ApiState, Json, Query};

/// The largest image to decode, at one byte per pixel.
const MAX_PIXEL_COUNT: usize = 2048 * 2048;

pub(super) fn create_router() -> Router<ApiState> {
    Router::new()
        .route("/app/qr/encode", post(encode_text))
        .route(
            "/app/qr/decode",
            post(decode_image).layer(DefaultBodyLimit::max(MAX_PIXEL_COUNT)),
        )
}

#[derive(Deserialize)]
struct EncodeRequest {
    text: String,
}

#[derive(Deserialize)]
struct DecodeQuery {
    width: usize,
}

#[derive(Serialize)]
struct DecodeResponse {
    text: Option<String>,
}

async fn encode_text(Json(request): Json<EncodeRequest>) -> Result<impl IntoResponse, ApiError> {
    let code = QrCode::with_error_correction_level(&request.text, EcLevel::L).map_err(|error| {
        ApiError::invalid_argument(format!(
            "cannot encode text of {} bytes: {error}",
            request.text.len()
        ))
    })?;
    Ok((
        [(header::CONTENT_TYPE, "image/svg+xml")],
        code.render::<svg::Color>().build(),
    ))
}

/// Decodes the first QR code in rows of 8-bit grey pixels.
async fn decode_image(
    Query(DecodeQuery { width }): Query<DecodeQuery>,
    pixels: Bytes,
) -> ApiResult<DecodeResponse> {
    if pixels.is_empty() || !pixels.len().is_multiple_of(width) {
        return Err(ApiError::invalid_argument(format!(
            "{} pixels do not form rows of width {width}",
            pixels.len()
        )));
    }
    let task = shardfeed_node::handle::run_blocking(move || {
        let mut image =
            PreparedImage::prepare_from_greyscale(width, pixels.len() / width, |x, y| {
                pixels[y * width + x]
            });
        image
            .detect_grids()
            .iter()
            .find_map(|grid| Some(grid.decode().ok()?.1))
    });
    Ok(Json(DecodeResponse {
        text: task.await.flatten(),
    }))
}
