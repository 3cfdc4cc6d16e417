//! Connects to a host with several addresses by racing them, as in RFC 8305.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::net::SocketAddr;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, lookup_host};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::engine::Address;

/// The delay between two attempts that RFC 8305 recommends.
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);
/// How long the result of a lookup stays usable while no dial with it has finished.
const LOOKUP_LIFETIME: Duration = Duration::from_secs(30);
/// The time for the answer of [`NodeConfig::resolver_address`](super::NodeConfig::resolver_address).
const RESOLVER_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_RESOLVER_ANSWER_BYTES: u64 = 4096;

/// The result of a name lookup and when it arrived, or `None` while the lookup runs.
type Lookup = watch::Receiver<Option<(Result<Vec<SocketAddr>, String>, Instant)>>;

/// Opens TCP streams. A name lookup outlives a dial that times out, and the next dial continues it.
#[derive(Debug, Default)]
pub(super) struct Dialler {
    lookups: Mutex<HashMap<String, Lookup>>,
    pub(super) resolver_address: Option<SocketAddr>,
}

impl Dialler {
    /// Connects to `host:port`. A failed name lookup has the kind [`io::ErrorKind::NotFound`].
    pub(super) async fn connect_tcp(&self, address: &str) -> io::Result<TcpStream> {
        let resolver_address = self.resolver_address;
        let resolve = move |address| resolve_address(address, resolver_address);
        let result = match self.wait_for_lookup(address, resolve).await {
            Ok(addresses) => {
                race_addresses(interleave_families(addresses), TcpStream::connect).await
            }
            Err(message) => Err(io::Error::new(io::ErrorKind::NotFound, message)),
        };
        self.lock_lookups().remove(address);
        result
    }

    async fn wait_for_lookup<F: Future<Output = io::Result<Vec<SocketAddr>>> + Send + 'static>(
        &self,
        address: &str,
        resolve: impl FnOnce(String) -> F,
    ) -> Result<Vec<SocketAddr>, String> {
        let start_lookup = || {
            let (sender, lookup) = watch::channel(None);
            let addresses = resolve(address.to_owned());
            tokio::spawn(async move {
                let result = addresses.await.map_err(|error| error.to_string());
                sender.send_replace(Some((result, Instant::now())));
            });
            lookup
        };
        let mut lookup = {
            let mut lookups = self.lock_lookups();
            lookups.retain(|_, lookup| {
                (lookup.borrow().as_ref()).is_none_or(|(_, time)| time.elapsed() < LOOKUP_LIFETIME)
            });
            let entry = lookups.entry(address.to_owned());
            entry.or_insert_with(start_lookup).clone()
        };
        let result = lookup.wait_for(Option::is_some).await;
        let result = result.map_err(|error| error.to_string())?.clone();
        result.expect("the lookup has finished").0
    }

    fn lock_lookups(&self) -> MutexGuard<'_, HashMap<String, Lookup>> {
        self.lookups.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Without brackets, the system's resolver also accepts the name of an interface as an IPv6 zone.
async fn resolve_address(
    address: String,
    resolver_address: Option<SocketAddr>,
) -> io::Result<Vec<SocketAddr>> {
    if let Ok(address) = address.parse() {
        return Ok(vec![address]);
    }
    let address = Address::from(address);
    let port = (address.get_port())
        .ok_or_else(|| io::Error::other(format!("{address} is not a valid HOST:PORT")))?;
    let host = address.get_unbracketed_host();
    match resolver_address.filter(|_| !host.contains(':')) {
        Some(resolver_address) => {
            tokio::time::timeout(
                RESOLVER_TIMEOUT,
                query_resolver(resolver_address, host, port),
            )
            .await?
        }
        None => Ok(lookup_host((host, port)).await?.collect()),
    }
}

async fn query_resolver(
    resolver_address: SocketAddr,
    host: &str,
    port: u16,
) -> io::Result<Vec<SocketAddr>> {
    let mut stream = TcpStream::connect(resolver_address).await?;
    stream.write_all(format!("{host}\n").as_bytes()).await?;
    let mut answer = String::new();
    (stream
        .take(MAX_RESOLVER_ANSWER_BYTES)
        .read_to_string(&mut answer))
    .await?;
    // A line without its end is truncated.
    let lines = answer
        .split_inclusive('\n')
        .filter_map(|line| line.strip_suffix('\n'));
    Ok(lines
        .filter_map(|line| Some(SocketAddr::new(line.parse().ok()?, port)))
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
    async fn a_lookup_that_outlasts_two_dials_serves_the_third_and_then_expires() {
        let dialler = Dialler::default();
        let address: SocketAddr = "192.0.2.1:1".parse().unwrap();
        let resolve = async move |_| {
            tokio::time::sleep(Duration::from_secs(25)).await;
            Ok(vec![address])
        };
        let dial = async || {
            let lookup =
                dialler.wait_for_lookup("relay:1", |name| async move { resolve(name).await });
            tokio::time::timeout(Duration::from_secs(10), lookup)
                .await
                .ok()
        };
        let results = [dial().await, dial().await, dial().await];
        assert_eq!(results, [None, None, Some(Ok(vec![address]))]);
        tokio::time::sleep(LOOKUP_LIFETIME).await;
        assert_eq!(dial().await, None);
    }

    #[tokio::test]
    async fn the_resolver_of_the_host_replaces_that_of_the_system() {
        let bind = || tokio::net::TcpListener::bind("127.0.0.1:0");
        let (resolver, relay) = (bind().await.unwrap(), bind().await.unwrap());
        let dialler = Dialler {
            resolver_address: resolver.local_addr().ok(),
            ..Dialler::default()
        };
        let relay_address = relay.local_addr().unwrap();
        for (answer, expected) in [
            ("malformed\n127.0.0.1\n", Ok(relay_address)),
            ("127.0.0.1", Err(io::ErrorKind::NotFound)),
            ("", Err(io::ErrorKind::NotFound)),
        ] {
            let serve_query = async {
                let (mut stream, mut query) = (resolver.accept().await.unwrap().0, [0; 10]);
                stream.read_exact(&mut query).await.unwrap();
                assert_eq!(&query, b"localhost\n");
                stream.write_all(answer.as_bytes()).await.unwrap();
            };
            let address = format!("localhost:{}", relay_address.port());
            let (result, ()) = tokio::join!(dialler.connect_tcp(&address), serve_query);
            let actual = result.and_then(|stream| stream.peer_addr());
            assert_eq!(actual.map_err(|error| error.kind()), expected);
        }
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
