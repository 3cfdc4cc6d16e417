//! Loopback TCP connections between a relay and the shaper in its worker. Each starts with the
//! address of the relay's peer, which neither node sees.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;

use shardfeed_node::runtime::{BoxedFuture, BoxedStream, TcpTransport, Transport};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

/// The size of each buffer between a loopback connection and its shaped link.
const COPY_BUFFER_BYTES: usize = 4096;

/// Accepts the connections of [`connect_loopback`].
#[derive(Debug)]
pub(crate) struct LoopbackListener(TcpTransport);

impl LoopbackListener {
    pub(crate) async fn bind() -> io::Result<Self> {
        TcpTransport::bind(&format!("{}:0", Ipv4Addr::LOCALHOST))
            .await
            .map(Self)
    }

    pub(crate) fn get_address(&self) -> SocketAddr {
        self.0.get_listen_address().expect("the transport is bound")
    }

    /// Returns the next connection and the peer address that it names.
    async fn accept_stream(&self) -> io::Result<(BoxedStream, String)> {
        let (mut stream, _) = self.0.accept().await?;
        let mut peer_address = vec![0; stream.read_u8().await?.into()];
        stream.read_exact(&mut peer_address).await?;
        Ok((
            stream,
            String::from_utf8(peer_address).map_err(io::Error::other)?,
        ))
    }
}

async fn connect_loopback(listener: SocketAddr, peer_address: &str) -> io::Result<BoxedStream> {
    let length = u8::try_from(peer_address.len()).map_err(io::Error::other)?;
    let mut stream = TcpTransport::default().dial(&listener.to_string()).await?;
    stream
        .write_all(&[&[length], peer_address.as_bytes()].concat())
        .await?;
    Ok(stream)
}

/// The transport of the node in a relay's process.
pub(super) struct ProxiedTransport {
    pub(super) listener: LoopbackListener,
    pub(super) proxy_address: SocketAddr,
}

impl Transport for ProxiedTransport {
    fn dial<'a>(&'a self, address: &'a str) -> BoxedFuture<'a, BoxedStream> {
        Box::pin(connect_loopback(self.proxy_address, address))
    }

    fn accept(&self) -> BoxedFuture<'_, (BoxedStream, String)> {
        Box::pin(self.listener.accept_stream())
    }
}

/// Joins the relay that listens on `relay_address` and dials `listener` to `transport`. It returns
/// when `transport` accepts no further connection.
pub(crate) async fn proxy_connections(
    listener: LoopbackListener,
    relay_address: SocketAddr,
    transport: Arc<dyn Transport>,
) {
    let incoming = async {
        while let Ok((stream, peer_address)) = transport.accept().await {
            let relay = async move { connect_loopback(relay_address, &peer_address).await };
            tokio::spawn(join_streams(stream, relay));
        }
    };
    let outgoing = async {
        loop {
            if let Ok((stream, peer_address)) = listener.accept_stream().await {
                let transport = transport.clone();
                let peer = async move { transport.dial(&peer_address).await };
                tokio::spawn(join_streams(stream, peer));
            }
        }
    };
    tokio::select! {
        () = incoming => {}
        () = outgoing => {}
    }
}

/// Copies bytes both ways between `accepted` and the result of `dial`. The dial is cancelled if
/// `accepted` closes first.
async fn join_streams(
    mut accepted: BoxedStream,
    dial: impl Future<Output = io::Result<BoxedStream>>,
) -> io::Result<()> {
    let mut early_bytes = Vec::new();
    let read_until_close = async {
        while accepted.read_buf(&mut early_bytes).await? > 0 {}
        Ok(())
    };
    let mut dialled = tokio::select! {
        stream = dial => stream?,
        result = read_until_close => return result,
    };
    dialled.write_all(&early_bytes).await?;
    tokio::io::copy_bidirectional_with_sizes(
        &mut accepted,
        &mut dialled,
        COPY_BUFFER_BYTES,
        COPY_BUFFER_BYTES,
    )
    .await
    .map(drop)
}
