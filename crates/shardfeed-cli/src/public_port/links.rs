//! Turns WebSockets into the byte streams of links.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use axum::Extension;
use axum::body::Bytes;
use axum::extract::ws::{Message, WebSocket};
use axum::extract::{State, WebSocketUpgrade};
use axum::http::HeaderMap;
use axum::response::Response;
use futures_util::{SinkExt, StreamExt, TryStreamExt, future, stream};
use shardfeed_node::runtime::BoxedStream;
use tokio_util::io::{CopyToBytes, SinkWriter, StreamReader};

use crate::link_listener::LinkListener;

/// The largest message from a browser.
const MAX_MESSAGE_BYTES: usize = 64 * 1024;
/// A browser sees only whole messages, and a large one would make a slow link look dead.
const SENT_MESSAGE_BYTES: usize = 1024;
/// The messages of one write share system calls. A flush follows each write.
const WRITE_BUFFER_BYTES: usize = 16 * 1024;
const READ_BUFFER_BYTES: usize = 4 * 1024;

/// The other end of a request's TCP connection.
#[derive(Clone, Copy)]
pub(super) struct RemoteAddress(pub(super) SocketAddr);

/// Any origin may connect, as any host may over TCP: the link authenticates itself.
pub(super) async fn upgrade_request(
    State(listener): State<Arc<LinkListener>>,
    Extension(RemoteAddress(address)): Extension<RemoteAddress>,
    headers: HeaderMap,
    upgrade: WebSocketUpgrade,
) -> Response {
    let address = find_client_address(address, &headers);
    upgrade
        .max_message_size(MAX_MESSAGE_BYTES)
        .max_frame_size(MAX_MESSAGE_BYTES)
        .read_buffer_size(READ_BUFFER_BYTES)
        .write_buffer_size(WRITE_BUFFER_BYTES)
        .max_write_buffer_size(64 * MAX_MESSAGE_BYTES)
        .on_upgrade(async move |socket| listener.push_stream(convert_socket(socket), address))
}

/// Only a reverse proxy on this machine is believed, and only in the address that it appended.
fn find_client_address(address: SocketAddr, headers: &HeaderMap) -> SocketAddr {
    let value = headers.get_all("x-forwarded-for").iter().next_back();
    let forwarded = value.and_then(|value| {
        value
            .to_str()
            .ok()?
            .rsplit(',')
            .next()?
            .trim()
            .parse::<IpAddr>()
            .ok()
    });
    let forwarded = forwarded.filter(|_| address.ip().to_canonical().is_loopback());
    forwarded.map_or(address, |client| SocketAddr::new(client, address.port()))
}

fn convert_socket(socket: WebSocket) -> BoxedStream {
    let (sink, messages) = socket.split();
    let chunks = messages
        .map_err(io::Error::other)
        .try_filter_map(|message| {
            future::ready(match message {
                Message::Binary(bytes) => Ok(Some(bytes)),
                Message::Text(_) => Err(io::Error::new(
                    io::ErrorKind::InvalidData,
                    "a link carries only binary messages",
                )),
                Message::Ping(_) | Message::Pong(_) | Message::Close(_) => Ok(None),
            })
        });
    let sink = sink
        .sink_map_err(io::Error::other)
        .with_flat_map(|bytes: Bytes| {
            let starts = (0..bytes.len()).step_by(SENT_MESSAGE_BYTES);
            stream::iter(starts.map(move |start| {
                let end = bytes.len().min(start + SENT_MESSAGE_BYTES);
                Ok::<_, io::Error>(Message::Binary(bytes.slice(start..end)))
            }))
        });
    Box::new(tokio::io::join(
        StreamReader::new(chunks),
        SinkWriter::new(CopyToBytes::new(sink)),
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_local_proxy_names_the_client() {
        let headers = HeaderMap::from_iter([(
            "x-forwarded-for".parse().unwrap(),
            "192.0.2.1, 192.0.2.2".parse().unwrap(),
        )]);
        for (remote, expected) in [
            ("127.0.0.1:9", "192.0.2.2:9"),
            ("198.51.100.7:9", "198.51.100.7:9"),
        ] {
            assert_eq!(
                find_client_address(remote.parse().unwrap(), &headers).to_string(),
                expected
            );
        }
    }
}
