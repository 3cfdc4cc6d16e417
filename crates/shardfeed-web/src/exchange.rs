//! Passes a page's request to the API's routes. Both bodies are streamed.

use std::convert::Infallible;
use std::pin::Pin;
use std::task::{Context, Poll};

use axum::Router;
use axum::body::{Body, Bytes};
use axum::http::{Request, header};
use futures_util::StreamExt;
use http_body::{Frame, SizeHint};
use js_sys::{Promise, Uint8Array};
use tokio::sync::mpsc;
use tower_service::Service;
use wasm_bindgen::prelude::{JsError, JsValue, wasm_bindgen};
use wasm_bindgen_futures::JsFuture;

/// Only pages of the worker's own origin can reach it, so the token need not be secret.
pub(crate) const TOKEN: &str = "same-origin";

#[wasm_bindgen]
extern "C" {
    /// One request and its response. `Exchange` in `types.d.ts` describes the members.
    pub type Exchange;

    #[wasm_bindgen(method, getter)]
    fn method(this: &Exchange) -> String;

    #[wasm_bindgen(method, getter)]
    fn target(this: &Exchange) -> String;

    #[wasm_bindgen(method, getter)]
    fn headers(this: &Exchange) -> Vec<String>;

    #[wasm_bindgen(method, getter, js_name = bodySize)]
    fn body_size(this: &Exchange) -> f64;

    #[wasm_bindgen(method, getter)]
    fn cancellation(this: &Exchange) -> Promise;

    #[wasm_bindgen(method, js_name = readBody)]
    fn read_body(this: &Exchange, offset: f64) -> Promise;

    #[wasm_bindgen(method, js_name = sendHead)]
    fn send_head(this: &Exchange, status: u16, headers: Vec<String>);

    #[wasm_bindgen(method, js_name = sendChunk)]
    fn send_chunk(this: &Exchange, bytes: Vec<u8>) -> Promise;
}

/// Handlers need a body that is `Send`, which JavaScript values are not.
struct RequestBody {
    chunks: mpsc::Receiver<Bytes>,
    size: u64,
}

impl http_body::Body for RequestBody {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        self.chunks.poll_recv(context).map(|chunk| {
            let chunk = chunk?;
            self.size -= chunk.len() as u64;
            Some(Ok(Frame::data(chunk)))
        })
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(self.size)
    }
}

/// Fails if the request body cannot be read or the response ends early.
pub(crate) async fn serve_exchange(router: Router, exchange: Exchange) -> Result<JsValue, JsValue> {
    let (sender, chunks) = mpsc::channel(1);
    let body = RequestBody {
        chunks,
        size: exchange.body_size() as u64,
    };
    // The handler is dropped before the sender, so it never takes a truncated body for a whole one.
    let mut sender = Some(sender);
    tokio::select! {
        biased;
        _ = JsFuture::from(exchange.cancellation()) => {}
        Err(error) = read_body(&exchange, &mut sender) => return Err(error),
        result = send_response(router, &exchange, body) => result?,
    }
    Ok(JsValue::UNDEFINED)
}

/// Closes `sender` once the whole body is sent.
async fn read_body(
    exchange: &Exchange,
    sender: &mut Option<mpsc::Sender<Bytes>>,
) -> Result<(), JsValue> {
    let mut offset = 0.0;
    while offset < exchange.body_size()
        && let Some(sender) = sender
    {
        let bytes = Uint8Array::new(&JsFuture::from(exchange.read_body(offset)).await?).to_vec();
        offset += bytes.len() as f64;
        if sender.send(bytes.into()).await.is_err() {
            break;
        }
    }
    *sender = None;
    Ok(())
}

async fn send_response(
    mut router: Router,
    exchange: &Exchange,
    body: RequestBody,
) -> Result<(), JsValue> {
    let mut builder = Request::builder()
        .method(exchange.method().as_str())
        .uri(exchange.target());
    builder = builder.header(header::AUTHORIZATION, format!("Bearer {TOKEN}"));
    for [name, value] in exchange.headers().as_chunks().0 {
        builder = builder.header(name, value);
    }
    let Ok(response) = router
        .call(builder.body(Body::new(body)).map_err(JsError::from)?)
        .await;
    let headers = response.headers().iter();
    let headers =
        headers.flat_map(|(name, value)| [name.as_str(), value.to_str().unwrap_or_default()]);
    exchange.send_head(
        response.status().as_u16(),
        headers.map(String::from).collect(),
    );
    let mut chunks = response.into_body().into_data_stream();
    while let Some(chunk) = chunks.next().await {
        JsFuture::from(exchange.send_chunk(chunk.map_err(JsError::from)?.into())).await?;
    }
    Ok(())
}
