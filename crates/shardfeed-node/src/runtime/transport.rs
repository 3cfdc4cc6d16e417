//! The byte streams under links.

use std::future::pending;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::pin::Pin;

use socket2::{Domain, SockRef, Socket, Type};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};

/// Large enough for a valley that reconnects at once. The kernel may cap it.
const LISTEN_BACKLOG: i32 = 4096;

/// A reliable, ordered byte stream.
pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

/// A stream of any transport.
pub type BoxedStream = Box<dyn Stream>;

/// The future of a [`Transport`] method.
pub type BoxedFuture<'a, T> = Pin<Box<dyn Future<Output = io::Result<T>> + Send + 'a>>;

/// Makes and accepts streams. The link layer authenticates and encrypts them.
pub trait Transport: Send + Sync {
    /// Connects to `address`, which has the form `host:port`.
    fn dial<'a>(&'a self, address: &'a str) -> BoxedFuture<'a, BoxedStream>;

    /// Waits for an incoming stream and returns it with its source address.
    fn accept(&self) -> BoxedFuture<'_, (BoxedStream, String)>;
}

/// TCP. The default value dials but does not listen.
#[derive(Debug, Default)]
pub struct TcpTransport {
    listener: Option<TcpListener>,
    dialler: super::dial::Dialler,
    pub(super) rejects_remote_ipv6: bool,
}

impl TcpTransport {
    /// Listens on `address`. The IPv6 wildcard accepts IPv4 too.
    pub async fn bind(address: &str) -> io::Result<Self> {
        let listener = match address.trim().parse() {
            Ok(address @ SocketAddr::V6(_)) if address.ip().is_unspecified() => {
                bind_dual_stack(address)?
            }
            _ => TcpListener::bind(address.trim()).await?,
        };
        SockRef::from(&listener).listen(LISTEN_BACKLOG)?;
        Ok(Self {
            listener: Some(listener),
            ..Self::default()
        })
    }

    pub(super) fn with_resolver(mut self, address: Option<SocketAddr>) -> Self {
        self.dialler.resolver_address = address;
        self
    }

    pub(super) fn warn_without_bbr(&self) {
        if let Some(listener) = &self.listener
            && let Err(error) = select_bbr(&SockRef::from(listener))
        {
            tracing::warn!(%error, "cannot select the BBR congestion control, so lossy links will be slow; run `sudo modprobe tcp_bbr`");
        }
    }

    /// Returns the bound address.
    pub fn get_listen_address(&self) -> Option<SocketAddr> {
        self.listener.as_ref()?.local_addr().ok()
    }
}

impl Transport for TcpTransport {
    fn dial<'a>(&'a self, address: &'a str) -> BoxedFuture<'a, BoxedStream> {
        Box::pin(async move { configure_stream(self.dialler.connect_tcp(address).await?) })
    }

    fn accept(&self) -> BoxedFuture<'_, (BoxedStream, String)> {
        Box::pin(async {
            let Some(listener) = &self.listener else {
                return pending().await;
            };
            loop {
                let (stream, mut address) = listener.accept().await?;
                address.set_ip(address.ip().to_canonical());
                if !(self.rejects_remote_ipv6
                    && is_remote_ipv6(address.ip(), stream.local_addr()?.ip()))
                {
                    return Ok((configure_stream(stream)?, address.to_string()));
                }
            }
        })
    }
}

/// Whether `source` is a global IPv6 address outside the /64 of `destination`.
fn is_remote_ipv6(source: IpAddr, destination: IpAddr) -> bool {
    let (IpAddr::V6(source), IpAddr::V6(destination)) = (source, destination) else {
        return false;
    };
    let is_local =
        source.is_loopback() || source.is_unique_local() || source.is_unicast_link_local();
    !is_local && source.segments()[..4] != destination.segments()[..4]
}

/// Windows, the BSDs and some Linux systems accept only IPv6 on such a socket by default.
fn bind_dual_stack(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = Socket::new(Domain::IPV6, Type::STREAM, None)?;
    socket.set_only_v6(false)?;
    // On Windows the option would let another process take the port.
    socket.set_reuse_address(cfg!(unix))?;
    socket.set_nonblocking(true)?;
    socket.bind(&address.into())?;
    socket.listen(LISTEN_BACKLOG)?;
    TcpListener::from_std(socket.into())
}

fn configure_stream(stream: TcpStream) -> io::Result<BoxedStream> {
    stream.set_nodelay(true)?;
    // Without BBR the stream still works. A relay reports the cause once, when it starts.
    drop(select_bbr(&SockRef::from(&stream)));
    Ok(Box::new(stream))
}

/// CUBIC, the usual default, takes the random loss of radio links for congestion: at 2% loss it fills
/// a tenth of a backhaul link (journal/transport.md). Only Linux offers the choice.
fn select_bbr(_socket: &SockRef<'_>) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    _socket.set_tcp_congestion(b"bbr")?;
    Ok(())
}

#[cfg(test)]
mod tests {
    #[test]
    fn only_a_global_ipv6_source_in_another_subnet_is_remote() {
        let destination = "2001:db8:0:1::2".parse().unwrap();
        for (source, expected) in [
            ("2001:db8:0:2::3", true),
            ("2001:db8:0:1::3", false),
            ("fd00::3", false),
            ("fe80::3", false),
            ("::1", false),
            ("198.51.100.3", false),
        ] {
            let is_remote = super::is_remote_ipv6(source.parse().unwrap(), destination);
            assert_eq!(is_remote, expected, "{source}");
        }
    }
}
