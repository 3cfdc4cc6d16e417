//! The HTTP server of the API.

use std::time::Duration;

use axum::{Router, serve::Listener};
use hyper_util::{rt::TokioIo, service::TowerToHyperService};
use tokio::{
    io::AsyncWriteExt,
    net::{TcpListener, TcpStream},
    sync::watch,
    task::JoinSet,
};

/// How long the rest of a refused request is read and discarded.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(30);

/// Serves until `shutdown` changes and the requests in progress have finished.
pub(super) async fn serve_connections(
    mut listener: TcpListener,
    router: Router,
    mut shutdown: watch::Receiver<bool>,
) {
    let mut tasks = JoinSet::new();
    loop {
        tokio::select! {
            (stream, _) = Listener::accept(&mut listener) => {
                tasks.spawn(serve_connection(stream, router.clone(), shutdown.clone()));
            }
            Some(_) = tasks.join_next() => {}
            _ = shutdown.changed() => break,
        }
    }
    drop(listener);
    while tasks.join_next().await.is_some() {}
}

async fn serve_connection(
    mut stream: TcpStream,
    router: Router,
    mut shutdown: watch::Receiver<bool>,
) {
    drop(stream.set_nodelay(true));
    let mut connection = Box::pin(
        hyper::server::conn::http1::Builder::new()
            .serve_connection(TokioIo::new(&mut stream), TowerToHyperService::new(router)),
    );
    tokio::select! {
        _ = &mut connection => drop(connection),
        _ = shutdown.changed() => {
            connection.as_mut().graceful_shutdown();
            return drop(connection.await);
        }
    }
    // Closing a socket with unread input resets it, so a client that is still sending a refused
    // body would miss the response.
    let drain = async {
        stream.shutdown().await?;
        tokio::io::copy(&mut stream, &mut tokio::io::sink()).await
    };
    tokio::select! {
        _ = tokio::time::timeout(DRAIN_TIMEOUT, drain) => {}
        _ = shutdown.changed() => {}
    }
}
