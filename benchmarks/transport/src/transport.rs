//! Opens both ends of a connection with each transport.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;

use anyhow::Context;
use quinn::congestion::{BbrConfig, ControllerFactory, CubicConfig};
use quinn::rustls::RootCertStore;
use quinn::rustls::pki_types::PrivatePkcs8KeyDer;
use quinn::{ClientConfig, Connection, Endpoint, ServerConfig, TransportConfig};
use shardfeed_lab::plan::derive_rng;
use shardfeed_lab::shaper::{Shaping, shape_stream};
use shardfeed_node::runtime::BoxedStream;
use socket2::SockRef;
use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex, join};
use tokio::net::TcpSocket;

use crate::link::Link;

const SERVER_NAME: &str = "localhost";
const SHAPER_PIPE_BYTES: usize = 64 * 1024;

#[derive(Debug, Clone, Copy, clap::ValueEnum)]
pub enum Transport {
    TcpCubic,
    TcpBbr,
    QuicCubic,
    QuicBbr,
    /// The lab's model of TCP, without packets.
    Shaper,
}

/// The two ends of a stream on which the server has received a one-byte request.
pub struct StreamPair {
    pub client: BoxedStream,
    pub server: BoxedStream,
}

/// The streams of one connection.
pub struct Streams {
    pub bulk: StreamPair,
    /// A stream of higher priority, if the transport has several streams.
    pub urgent: Option<StreamPair>,
}

/// Where one connection runs.
#[derive(Debug, Clone, Copy)]
pub struct Route {
    pub link: Link,
    /// The address of the TUN device.
    pub local_address: Ipv4Addr,
    /// The address that selects this connection's link.
    pub remote_address: Ipv4Addr,
}

impl Transport {
    pub async fn open_streams(self, route: Route) -> anyhow::Result<Streams> {
        let mut bulk = match self {
            Self::TcpCubic => connect_tcp(route, "cubic").await?,
            Self::TcpBbr => connect_tcp(route, "bbr").await?,
            Self::QuicCubic => return connect_quic(route, CubicConfig::default()).await,
            Self::QuicBbr => return connect_quic(route, BbrConfig::default()).await,
            Self::Shaper => connect_shaper(route.link).await?,
        };
        bulk.server.read_u8().await?;
        Ok(Streams { bulk, urgent: None })
    }
}

async fn connect_shaper(link: Link) -> anyhow::Result<StreamPair> {
    tokio::time::sleep(link.get_round_trip()).await;
    let [mut client, server] = <[_; 2]>::from(duplex(SHAPER_PIPE_BYTES)).map(|pipe| {
        let shaping = Shaping::new(link.into(), derive_rng(rand::random(), "loss", &[]));
        Box::new(shape_stream(pipe, shaping)) as BoxedStream
    });
    client.write_u8(0).await?;
    Ok(StreamPair { client, server })
}

async fn connect_tcp(route: Route, algorithm: &str) -> anyhow::Result<StreamPair> {
    let create_socket = || {
        let socket = TcpSocket::new_v4()?;
        socket.set_nodelay(true)?;
        SockRef::from(&socket)
            .set_tcp_congestion(algorithm.as_bytes())
            .with_context(|| format!("cannot select TCP congestion control {algorithm}"))?;
        socket.bind((route.local_address, 0).into())?;
        anyhow::Ok(socket)
    };
    let listener = create_socket()?.listen(1)?;
    let address = (route.remote_address, listener.local_addr()?.port()).into();
    let mut client = create_socket()?.connect(address).await?;
    client.write_u8(0).await?;
    let (server, _) = listener.accept().await?;
    Ok(StreamPair {
        client: Box::new(client),
        server: Box::new(server),
    })
}

async fn connect_quic(
    route: Route,
    controller: impl ControllerFactory + Send + Sync + 'static,
) -> anyhow::Result<Streams> {
    let mut transport = TransportConfig::default();
    transport.congestion_controller_factory(Arc::new(controller));
    let transport = Arc::new(transport);
    let identity = rcgen::generate_simple_self_signed([SERVER_NAME.into()])?;
    let key = PrivatePkcs8KeyDer::from(identity.signing_key.serialize_der());
    let mut server_config =
        ServerConfig::with_single_cert(vec![identity.cert.der().clone()], key.into())?;
    server_config.transport_config(transport.clone());
    let mut roots = RootCertStore::empty();
    roots.add(identity.cert.into())?;
    let mut client_config = ClientConfig::with_root_certificates(Arc::new(roots))?;
    client_config.transport_config(transport);

    let local_address = SocketAddr::from((route.local_address, 0));
    let endpoint = Endpoint::server(server_config, local_address)?;
    let address = (route.remote_address, endpoint.local_addr()?.port()).into();
    let client = async {
        let connection = Endpoint::client(local_address)?
            .connect_with(client_config, address, SERVER_NAME)?
            .await?;
        anyhow::Ok((
            open_stream(&connection, 0).await?,
            open_stream(&connection, 1).await?,
        ))
    };
    let server = async {
        let connection = endpoint
            .accept()
            .await
            .context("the endpoint closed")?
            .await?;
        Ok((
            accept_stream(&connection, 0).await?,
            accept_stream(&connection, 1).await?,
        ))
    };
    let (client, server) = tokio::try_join!(client, server)?;
    Ok(Streams {
        bulk: StreamPair {
            client: client.0,
            server: server.0,
        },
        urgent: Some(StreamPair {
            client: client.1,
            server: server.1,
        }),
    })
}

async fn open_stream(connection: &Connection, priority: i32) -> anyhow::Result<BoxedStream> {
    let (mut writer, reader) = connection.open_bi().await?;
    writer.set_priority(priority)?;
    writer.write_u8(0).await?;
    Ok(Box::new(join(reader, writer)))
}

async fn accept_stream(connection: &Connection, priority: i32) -> anyhow::Result<BoxedStream> {
    let (writer, mut reader) = connection.accept_bi().await?;
    writer.set_priority(priority)?;
    reader.read_u8().await?;
    Ok(Box::new(join(reader, writer)))
}
