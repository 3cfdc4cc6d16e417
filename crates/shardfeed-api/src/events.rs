//! The stream of server-sent events.

use std::convert::Infallible;

use crate::routing::routes;
use axum::{
    Extension,
    extract::State,
    response::sse::{self, Sse},
};
use futures_util::{Stream, StreamExt, stream};
use serde_json::json;
use shardfeed_node::Event;
use tokio::sync::broadcast::error::RecvError;

use super::{ApiRouter, ApiState, tokens::LimitedAccess};

pub(super) fn create_router() -> ApiRouter {
    ApiRouter::new().routes(routes!(stream_events))
}

/// Stream change notifications.
///
/// Each event's data is a JSON object. `{"type": "reset"}` comes first, and again whenever the client
/// was too slow and missed events: it should then reload what it displays.
#[utoipa::path(get, path = "/v1/events", tag = "node",
    responses((status = OK, content_type = "text/event-stream", body = Event)))]
async fn stream_events(
    State(state): State<ApiState>,
    access: Option<Extension<LimitedAccess>>,
) -> Sse<impl Stream<Item = Result<sse::Event, Infallible>>> {
    let ApiState {
        node, mut shutdown, ..
    } = state;
    let create_reset = || json!({"type": "reset"});
    let changes = stream::unfold(node.subscribe_events(), move |mut receiver| {
        let (node, access) = (node.clone(), access.clone());
        async move {
            let event = loop {
                match receiver.recv().await {
                    Ok(event)
                        if access
                            .as_ref()
                            .is_some_and(|access| !access.covers_event(&event)) => {}
                    Ok(event) => break json!(event),
                    Err(RecvError::Lagged(_)) => break create_reset(),
                    Err(RecvError::Closed) => return None,
                }
            };
            // The stream of a deleted token ends.
            if let Some(Extension(access)) = access {
                node.find_api_token(access.secret).await.ok()??;
            }
            Some((event, receiver))
        }
    });
    let events = stream::iter([create_reset()])
        .chain(changes)
        .map(|event| Ok(sse::Event::default().data(event.to_string())))
        .take_until(async move { drop(shutdown.wait_for(|is_stopping| *is_stopping).await) });
    let response = Sse::new(events);
    #[cfg(not(target_family = "wasm"))]
    let response = response.keep_alive(sse::KeepAlive::default());
    response
}
