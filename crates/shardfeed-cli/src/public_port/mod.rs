//! A relay's public web port: the app that runs a device in a browser, and that device's links.
//! The node's own API is never served here.

mod android_app;
mod app_files;
mod links;
mod tls;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use axum::{Extension, Router, routing::get};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use shardfeed_node::Node;
use shardfeed_node::engine::{AddressKind, PeerCode};
use shardfeed_node::runtime::{BoxedStream, TcpTransport, Transport};
use tokio::task::{AbortHandle, JoinSet};

pub(crate) use self::app_files::MISSING_APP_MESSAGE;
use self::links::RemoteAddress;
use self::tls::Certificates;
use crate::daemon::Config;
use crate::link_listener::LinkListener;

/// Where a reverse proxy reaches the port if only `web_url` is set.
const DEFAULT_PROXIED_ADDRESS: &str = "127.0.0.1:7657";
/// The time for a TLS handshake, and for the head of each request.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// The life of a connection that does not become a link. The app takes 16 minutes at 16 kbit/s.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(1200);
/// Beyond this many such connections, the oldest of the address that has the most is closed.
const MAX_CONNECTION_COUNT: usize = 1024;
const MAX_HEAD_BYTES: usize = 16 * 1024;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

pub(crate) struct PublicPort {
    listener: TcpTransport,
    certificates: Option<Arc<Certificates>>,
    router: Router,
    url: String,
}

impl PublicPort {
    /// Checks the port's settings, and returns the configured address of the app.
    pub(crate) fn parse_url(config: &Config) -> Result<Option<String>> {
        ensure!(
            config.tls_certificate.is_some() == config.tls_key.is_some(),
            "tls_certificate and tls_key must be set together"
        );
        ensure!(
            config.tls_certificate.is_none() || config.web_listen.is_some(),
            "tls_certificate needs web_listen, such as [::]:8443"
        );
        if let Some(path) = &config.android_apk {
            ensure!(
                config.web_url.is_some() || config.web_listen.is_some(),
                "android_apk needs web_url or web_listen"
            );
            android_app::check_package(path)?;
        }
        let Some(text) = &config.web_url else {
            return Ok(None);
        };
        let url = text.trim().trim_end_matches('/').to_lowercase();
        let is_origin = url.strip_prefix("https://").is_some_and(|authority| {
            authority.parse::<axum::http::uri::Authority>().is_ok() && !authority.contains('@')
        });
        ensure!(
            is_origin,
            "invalid web_url {text:?}: expected https://HOST or https://HOST:PORT"
        );
        Ok(Some(url))
    }

    /// Checks `web_url` and the TLS files.
    pub(crate) fn check_settings(config: &Config) -> Result<()> {
        Self::parse_url(config)?;
        Self::load_certificates(config).map(drop)
    }

    /// Returns why browsers would refuse the port's own certificate now.
    pub(crate) fn list_certificate_problems(config: &Config) -> Result<Vec<String>> {
        let Some(path) = &config.tls_certificate else {
            return Ok(Vec::new());
        };
        let url = Self::parse_url(config)?.map(|url| url.parse::<axum::http::Uri>());
        let url = url.transpose()?;
        let host = url.as_ref().and_then(|url| url.host());
        tls::list_certificate_problems(path, host, jiff::Timestamp::now())
    }

    /// Returns when the certificate in `path` expires, in milliseconds since the Unix epoch.
    pub(crate) fn read_certificate_expiry(path: &std::path::Path) -> Option<u64> {
        let (_, _, end) = tls::read_certificate(path).ok()?;
        end.as_millisecond().try_into().ok()
    }

    fn load_certificates(config: &Config) -> Result<Option<Certificates>> {
        let paths = config.tls_certificate.clone().zip(config.tls_key.clone());
        paths.map(Certificates::load).transpose()
    }

    /// Returns `None` unless `config` enables the port.
    pub(crate) async fn bind(config: &Config, links: Arc<LinkListener>) -> Result<Option<Self>> {
        let url = Self::parse_url(config)?;
        let default_address = url.as_ref().map(|_| DEFAULT_PROXIED_ADDRESS);
        let Some(address) = config.web_listen.as_deref().or(default_address) else {
            return Ok(None);
        };
        let certificates = Self::load_certificates(config)?.map(Arc::new);
        match Self::list_certificate_problems(config) {
            Ok(problems) => (problems.iter())
                .for_each(|problem| tracing::warn!("browsers refuse the web port: {problem}")),
            Err(error) => tracing::warn!("cannot check the certificate: {error:#}"),
        }
        let listener = TcpTransport::bind(address)
            .await
            .with_context(|| format!("cannot listen on {address}"))?;
        let local_address = listener
            .get_listen_address()
            .context("the web port has no address")?;
        let scheme = if certificates.is_some() {
            "https"
        } else {
            "http"
        };
        let router = Router::new()
            .route("/link", get(links::upgrade_request))
            .with_state(links)
            .merge(
                config
                    .android_apk
                    .as_deref()
                    .map(android_app::create_router)
                    .unwrap_or_default(),
            )
            .merge(app_files::create_router());
        let url = url.unwrap_or_else(|| {
            format!(
                "{scheme}://{}",
                crate::daemon::resolve_wildcard(local_address)
            )
        });
        tracing::info!(address = %local_address, url, "serving the browser app");
        Ok(Some(Self {
            listener,
            certificates,
            router,
            url,
        }))
    }

    /// Returns the address that members open, or `None` if this build lacks the app.
    pub(crate) fn get_app_url(&self) -> Option<String> {
        shardfeed_web::list_files().map(|_| self.url.clone())
    }

    /// Returns the `host:port` that browsers dial.
    pub(crate) fn get_link_address(&self) -> Option<String> {
        let code: PeerCode = self.url.parse().ok()?;
        code.get_address(AddressKind::Web).map(Into::into)
    }

    /// Serves until it is dropped. It closes new connections while `device` is on a metered network.
    pub(crate) async fn serve_connections(self, device: Option<Node>) {
        let mut tasks = JoinSet::new();
        let mut connections: Vec<(SocketAddr, AbortHandle)> = Vec::new();
        loop {
            let accepted = self.listener.accept().await;
            let Some((stream, address)) = accepted
                .ok()
                .and_then(|(stream, address)| Some((stream, address.parse().ok()?)))
            else {
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            };
            if let Some(node) = &device
                && !node
                    .get_network_mode()
                    .await
                    .is_ok_and(|mode| mode.is_serving())
            {
                continue;
            }
            while tasks.try_join_next().is_some() {}
            connections.retain(|(_, task)| !task.is_finished());
            if connections.len() >= MAX_CONNECTION_COUNT {
                connections.remove(select_evicted(&connections)).1.abort();
            }
            let connection = serve_connection(
                stream,
                address,
                self.certificates.clone(),
                self.router.clone(),
            );
            connections.push((
                address,
                tasks.spawn(tokio::time::timeout(CONNECTION_TIMEOUT, connection)),
            ));
        }
    }
}

/// Returns the index of the oldest connection of the address that has the most.
fn select_evicted(connections: &[(SocketAddr, AbortHandle)]) -> usize {
    let mut hosts = std::collections::HashMap::new();
    for (index, (address, _)) in connections.iter().enumerate() {
        hosts.entry(address.ip()).or_insert((0, index)).0 += 1;
    }
    hosts.into_values().max().map_or(0, |(_, index)| index)
}

async fn serve_connection(
    mut stream: BoxedStream,
    address: SocketAddr,
    certificates: Option<Arc<Certificates>>,
    router: Router,
) -> Result<()> {
    if let Some(certificates) = certificates {
        let handshake = certificates.get_acceptor().accept(stream);
        stream = Box::new(tokio::time::timeout(REQUEST_TIMEOUT, handshake).await??);
    }
    let service = TowerToHyperService::new(router.layer(Extension(RemoteAddress(address))));
    let connection = hyper::server::conn::http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(REQUEST_TIMEOUT)
        .max_buf_size(MAX_HEAD_BYTES)
        .serve_connection(TokioIo::new(stream), service);
    Ok(connection.with_upgrades().await?)
}
