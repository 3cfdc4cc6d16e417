//! The JSON API of a node and its OpenAPI document, as routes without a listener.
//!
//! Each area of the API is a module with a `create_router` function, merged in `create_api`.

mod access;
mod alerts;
mod blobs;
mod bundles;
mod card_sheet;
mod cards;
mod channels;
mod chats;
mod community;
mod devices;
mod entries;
mod error;
mod events;
mod extract;
mod follows;
mod group_links;
mod groups;
mod json_limits;
mod labels;
mod messages;
mod metrics;
mod mirrors;
mod moderation;
mod network;
mod peers;
mod qr_codes;
mod relays;
mod reports;
mod routing;
mod social;
mod status;
mod storage;
mod timeline;
mod tokens;

use std::sync::Arc;

use axum::{
    Router,
    extract::FromRef,
    http::{Method, StatusCode, Uri},
    middleware,
};
use serde::Serialize;
use shardfeed_node::Node;
use tokio::sync::watch;
use utoipa::{
    OpenApi, ToSchema,
    openapi::{
        ContentBuilder, Ref, ResponseBuilder,
        security::{Http, HttpAuthScheme, SecurityScheme},
    },
};
use utoipa_axum::router::OpenApiRouter;

pub use self::{error::ApiError, peers::PeerConfiguration};
use self::{
    error::{ApiResult, ErrorBody},
    extract::{Json, MAX_JSON_BODY_BYTES, Path, Query},
};

/// What handlers can extract with `State`.
#[derive(Clone)]
pub struct ApiState {
    /// The node that the routes call.
    pub node: Node,
    /// Returns the `KEY@HOST:PORT` that peers dial. It changes when the device changes networks.
    pub peer_address_source: Arc<dyn Fn() -> Option<String> + Send + Sync>,
    /// The configuration file that lists peers, if the host has one.
    pub peer_configuration: Option<Arc<dyn PeerConfiguration>>,
    /// The files of the host that a backup includes, each with its name there.
    pub host_files: Vec<(&'static str, std::path::PathBuf)>,
    /// Where this relay serves the app that runs a device in a browser.
    pub browser_app_url: Option<String>,
    /// Becomes true when the server starts to shut down.
    pub shutdown: watch::Receiver<bool>,
}

impl FromRef<ApiState> for Node {
    fn from_ref(state: &ApiState) -> Self {
        state.node.clone()
    }
}

type ApiRouter = OpenApiRouter<ApiState>;

/// The response of a call that returns no data.
#[derive(Serialize, ToSchema)]
struct Empty {}

#[derive(OpenApi)]
#[openapi(
    info(title = "Shardfeed", description = "The HTTP API of a Shardfeed node."),
    components(schemas(ErrorBody)),
    security(("token" = []))
)]
struct BaseDocument;

fn create_api() -> ApiRouter {
    OpenApiRouter::default()
        .merge(alerts::create_router())
        .merge(messages::create_router())
        .merge(labels::create_router())
        .merge(reports::create_router())
        .merge(blobs::create_router())
        .merge(bundles::create_router())
        .merge(cards::create_router())
        .merge(channels::create_router())
        .merge(community::create_router())
        .merge(devices::create_router())
        .merge(entries::create_router())
        .merge(events::create_router())
        .merge(follows::create_router())
        .merge(groups::create_router())
        .merge(group_links::create_router())
        .merge(chats::create_router())
        .merge(moderation::create_router())
        .merge(metrics::create_router())
        .merge(mirrors::create_router())
        .merge(network::create_router())
        .merge(peers::create_router())
        .merge(relays::create_router())
        .merge(tokens::create_router())
        .merge(social::create_router())
        .merge(status::create_router())
        .merge(storage::create_router())
        .merge(timeline::create_router())
}

/// Returns the router of the whole server. Every API call must carry `token`; the routes of
/// `web_app` need none.
pub fn create_router(state: ApiState, token: &str, web_app: Router<ApiState>) -> Router {
    let api = Router::from(create_api());
    #[cfg(not(target_family = "wasm"))]
    let api = {
        let document = create_document();
        api.route(
            "/openapi.json",
            axum::routing::get(async move || Json(document)),
        )
    };
    let access = Arc::new(access::AccessControl::new(token, state.node.clone()));
    api.merge(qr_codes::create_router())
        .fallback(reject_path)
        .method_not_allowed_fallback(reject_method)
        .layer(middleware::from_fn_with_state(
            access,
            access::admit_request,
        ))
        .merge(web_app)
        .layer(middleware::map_response(access::add_security_headers))
        .with_state(state)
}

/// Returns the OpenAPI document, with the bearer scheme and the error response of all operations.
pub fn create_document() -> utoipa::openapi::OpenApi {
    let mut document = OpenApiRouter::with_openapi(BaseDocument::openapi())
        .merge(create_api())
        .into_openapi();
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document
        .components
        .get_or_insert_default()
        .add_security_scheme("token", scheme);
    let content = ContentBuilder::new()
        .schema(Some(Ref::from_schema_name(ErrorBody::name())))
        .build();
    let error = ResponseBuilder::new()
        .description("The call failed.")
        .content("application/json", content)
        .build();
    for item in document.paths.paths.values_mut() {
        let operations = [
            &mut item.get,
            &mut item.post,
            &mut item.put,
            &mut item.patch,
            &mut item.delete,
        ];
        for operation in operations.into_iter().flatten() {
            operation
                .responses
                .responses
                .insert("default".to_owned(), error.clone().into());
        }
    }
    document
}

async fn reject_path(uri: Uri) -> ApiError {
    ApiError::new(
        StatusCode::NOT_FOUND,
        format!("unknown path {}; /openapi.json lists all calls", uri.path()),
    )
}

async fn reject_method(method: Method, uri: Uri) -> ApiError {
    ApiError::new(
        StatusCode::METHOD_NOT_ALLOWED,
        format!("{} does not accept {method}", uri.path()),
    )
}
