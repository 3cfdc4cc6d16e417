//! Connects to a host with several addresses by racing them, as in RFC 8305.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use tokio::net::{TcpStream, lookup_host};
use tokio::task::JoinSet;

/// The delay between two attempts that RFC 8305 recommends.
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);

/// Connects to `host:port`. A failed name lookup has the kind [`io::ErrorKind::NotFound`].
pub(super) async fn connect_tcp(address: &str) -> io::Result<TcpStream> {
    let addresses = resolve_address(address)
        .await
        .map_err(|error| io::Error::new(io::ErrorKind::NotFound, error))?;
    race_addresses(interleave_families(addresses), TcpStream::connect).await
}

/// Without brackets, the system's resolver also accepts the name of an interface as an IPv6 zone.
async fn resolve_address(address: &str) -> io::Result<Vec<SocketAddr>> {
    if let Ok(address) = address.parse() {
        return Ok(vec![address]);
    }
    let (host, port) = address.rsplit_once(':').unwrap_or_default();
    let port = port.parse::<u16>().map_err(io::Error::other)?;
    Ok(lookup_host((host.trim_matches(['[', ']']), port))
        .await?
        .collect())
}

/// Alternates between IPv6 and IPv4, starting with the family that the resolver prefers.
fn interleave_families(addresses: Vec<SocketAddr>) -> VecDeque<SocketAddr> {
    let is_ipv6_first = addresses.first().is_some_and(SocketAddr::is_ipv6);
    let mut counts = [0, 1];
    let mut ranked = Vec::from_iter(addresses.into_iter().map(|address| {
        let count = &mut counts[usize::from(address.is_ipv6() != is_ipv6_first)];
        *count += 2;
        (*count, address)
    }));
    ranked.sort();
    ranked.into_iter().map(|(_, address)| address).collect()
}

/// Starts the next attempt when one fails or after [`ATTEMPT_DELAY`], and returns the first success.
async fn race_addresses<T: Send + 'static, F: Future<Output = io::Result<T>> + Send + 'static>(
    mut addresses: VecDeque<SocketAddr>,
    connect: impl Fn(SocketAddr) -> F,
) -> io::Result<T> {
    let mut attempts = JoinSet::new();
    let mut last_error = io::Error::new(io::ErrorKind::NotFound, "the host has no address");
    loop {
        attempts.extend(addresses.pop_front().map(&connect));
        tokio::select! {
            Some(result) = attempts.join_next() => match result? {
                Ok(stream) => return Ok(stream),
                Err(error) => last_error = error,
            },
            () = tokio::time::sleep(ATTEMPT_DELAY), if !addresses.is_empty() => {}
            else => return Err(last_error),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn ipv4_is_reached_after_one_delay_when_ipv6_drops_packets() {
        let addresses = [
            "[2001:db8::1]:1",
            "[2001:db8::2]:1",
            "192.0.2.1:1",
            "192.0.2.2:1",
        ]
        .map(|address| address.parse().unwrap());
        let connect = async |address: SocketAddr| match address {
            SocketAddr::V6(_) => std::future::pending().await,
            SocketAddr::V4(_) => Ok(address),
        };
        let started_at = tokio::time::Instant::now();
        let winner = race_addresses(interleave_families(addresses.to_vec()), connect).await;
        assert_eq!(
            (winner.unwrap(), started_at.elapsed()),
            (addresses[2], ATTEMPT_DELAY)
        );
    }

    #[tokio::test(start_paused = true)]
    async fn a_refusal_starts_the_next_attempt_at_once() {
        let addresses = ["[2001:db8::1]:1", "192.0.2.1:1"].map(|address| address.parse().unwrap());
        let refuse = async |_| io::Result::<()>::Err(io::ErrorKind::ConnectionRefused.into());
        let started_at = tokio::time::Instant::now();
        let error = race_addresses(addresses.into(), refuse).await.unwrap_err();
        assert_eq!(
            (error.kind(), started_at.elapsed()),
            (io::ErrorKind::ConnectionRefused, Duration::ZERO)
        );
    }
}
