//! A loopback TCP proxy with the rate and delay of a link profile.

use std::net::{Ipv4Addr, SocketAddr};

use anyhow::Result;
use rand::SeedableRng;
use shardfeed_core::SeededRng;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;

use crate::scenario::LinkProfile;
use crate::shaper::{Shaping, shape_stream};

/// Dropping the proxy closes its connections.
pub(super) struct ShapedProxy {
    address: SocketAddr,
    _runtime: Runtime,
}

impl ShapedProxy {
    pub(super) fn start(target: SocketAddr, profile: LinkProfile) -> Result<Self> {
        let runtime = Runtime::new()?;
        let listener = runtime.block_on(TcpListener::bind((Ipv4Addr::LOCALHOST, 0)))?;
        let address = listener.local_addr()?;
        runtime.spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(forward_connection(client, target, profile));
            }
        });
        Ok(Self {
            address,
            _runtime: runtime,
        })
    }

    pub(super) fn get_address(&self) -> SocketAddr {
        self.address
    }
}

async fn forward_connection(
    client: TcpStream,
    target: SocketAddr,
    profile: LinkProfile,
) -> Result<()> {
    let server = TcpStream::connect(target).await?;
    client.set_nodelay(true)?;
    server.set_nodelay(true)?;
    let [mut client, mut server] = [(client, 0), (server, 1)].map(|(socket, seed)| {
        shape_stream(
            socket,
            Shaping::new(profile, SeededRng::seed_from_u64(seed)),
        )
    });
    tokio::io::copy_bidirectional(&mut client, &mut server).await?;
    Ok(())
}
