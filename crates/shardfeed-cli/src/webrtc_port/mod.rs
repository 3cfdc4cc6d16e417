//! Accepts links from browsers by WebRTC, on the UDP port with the number of the TCP listener.
//!
//! There is no signalling. The node is an ICE-lite agent with a fixed DTLS certificate, and its
//! password equals the username that the browser names. A browser therefore derives the session
//! description from the address alone. Like TCP, the stream authenticates nobody; the Noise link
//! inside does.

mod session;

use std::collections::{HashMap, VecDeque};
use std::io;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::sync::Arc;

use is::stun::StunMessage;
use is::{DefaultSha1HmacProvider, Sha1HmacProvider};
use shardfeed_core::PeerKey;
use socket2::{Domain, Socket, Type};
use tokio::net::UdpSocket;
use tokio::sync::mpsc;

use self::session::Session;
use crate::link_listener::LinkListener;

/// A browser that knows the node's key names this many of its hexadecimal digits as the username.
const USERNAME_DIGIT_COUNT: usize = 24;
const MAX_DATAGRAM_BYTES: usize = 1500;
/// The limit on sessions whose data channel is not open yet. One more closes the oldest of the host with the most.
const MAX_PENDING_SESSION_COUNT: usize = 256;
/// Further datagrams of a session are dropped, and SCTP sends them again.
const MAX_QUEUED_DATAGRAM_COUNT: usize = 128;
/// The first byte of a STUN message and of a DTLS handshake record, as in RFC 7983.
const STUN_FIRST_BYTES: std::ops::RangeInclusive<u8> = 0..=3;
const DTLS_HANDSHAKE_BYTE: u8 = 22;

enum SessionEvent {
    Opened,
    Closed,
}

pub(crate) struct WebRtcPort {
    socket: Arc<UdpSocket>,
    links: Arc<LinkListener>,
    required_username: Option<String>,
    /// Dropping a sender ends its session.
    sessions: HashMap<SocketAddr, mpsc::Sender<Vec<u8>>>,
    /// Oldest first.
    pending_sources: VecDeque<SocketAddr>,
}

impl WebRtcPort {
    /// Binds `address`. The IPv6 wildcard accepts IPv4 too.
    ///
    /// With `required_key`, only a browser that knows that key gets an answer. Any web page can use
    /// WebRTC, and could otherwise link to its visitor's device and test whom that user follows.
    pub(crate) fn bind(
        address: SocketAddr,
        required_key: Option<PeerKey>,
        links: Arc<LinkListener>,
    ) -> io::Result<Self> {
        let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
        if address.is_ipv6() {
            socket.set_only_v6(false)?;
        }
        socket.set_nonblocking(true)?;
        socket.bind(&address.into())?;
        Ok(Self {
            socket: Arc::new(UdpSocket::from_std(socket.into())?),
            links,
            required_username: required_key
                .map(|key| key.to_string()[..USERNAME_DIGIT_COUNT].into()),
            sessions: HashMap::new(),
            pending_sources: VecDeque::new(),
        })
    }

    /// Serves until it is dropped.
    pub(crate) async fn serve_sessions(mut self) {
        let (event_sender, mut events) = mpsc::unbounded_channel();
        let mut buffer = [0; MAX_DATAGRAM_BYTES];
        loop {
            tokio::select! {
                biased;
                Some((source, event)) = events.recv() => self.handle_event(source, event),
                // An error concerns one datagram, such as an earlier one to a closed port.
                result = self.socket.recv_from(&mut buffer) => if let Ok((length, source)) = result {
                    self.handle_datagram(source, &buffer[..length], &event_sender);
                },
            }
        }
    }

    fn handle_event(&mut self, source: SocketAddr, event: SessionEvent) {
        if let SessionEvent::Closed = event {
            // The source of an evicted session may have started another.
            if self
                .sessions
                .get(&source)
                .is_some_and(|sender| !sender.is_closed())
            {
                return;
            }
            self.sessions.remove(&source);
        }
        self.pending_sources.retain(|other| *other != source);
    }

    fn handle_datagram(
        &mut self,
        source: SocketAddr,
        datagram: &[u8],
        events: &mpsc::UnboundedSender<(SocketAddr, SessionEvent)>,
    ) {
        match datagram.first() {
            Some(byte) if STUN_FIRST_BYTES.contains(byte) => {
                let username = self.required_username.as_deref();
                if let Some(reply) = answer_binding_request(source, datagram, username) {
                    drop(self.socket.try_send_to(&reply, source));
                }
                return;
            }
            Some(&DTLS_HANDSHAKE_BYTE) if !self.sessions.contains_key(&source) => {
                self.start_session(source, events.clone());
            }
            _ => {}
        }
        if let Some(session) = self.sessions.get(&source) {
            drop(session.try_send(datagram.to_vec()));
        }
    }

    /// Removes the oldest pending source of the host that has the most.
    fn take_evicted_source(&mut self) -> Option<SocketAddr> {
        let mut counts = HashMap::<_, usize>::new();
        for source in &self.pending_sources {
            *counts.entry(get_host_prefix(source)).or_default() += 1;
        }
        let max_count = *counts.values().max()?;
        let mut sources = self.pending_sources.iter();
        let index = sources.position(|source| counts[&get_host_prefix(source)] == max_count)?;
        self.pending_sources.remove(index)
    }

    fn start_session(
        &mut self,
        source: SocketAddr,
        events: mpsc::UnboundedSender<(SocketAddr, SessionEvent)>,
    ) {
        if self.pending_sources.len() >= MAX_PENDING_SESSION_COUNT
            && let Some(oldest) = self.take_evicted_source()
        {
            self.sessions.remove(&oldest);
        }
        let (sender, datagrams) = mpsc::channel(MAX_QUEUED_DATAGRAM_COUNT);
        self.sessions.insert(source, sender);
        self.pending_sources.push_back(source);
        let (socket, links, opening_events) =
            (self.socket.clone(), self.links.clone(), events.clone());
        let session = tokio::spawn(async move {
            let handle_open = |stream| {
                drop(opening_events.send((source, SessionEvent::Opened)));
                links.push_stream(stream, convert_to_canonical(source));
            };
            let mut session = Session::new(socket, source, datagrams);
            let Err(error) = session.run(handle_open).await;
            tracing::debug!(%source, "WebRTC session closed: {error:#}");
            session.close().await;
        });
        // A separate task also reports a session that has panicked.
        tokio::spawn(async move {
            drop(session.await);
            drop(events.send((source, SessionEvent::Closed)));
        });
    }
}

/// Returns the IPv4 address or the IPv6 /64 of `source`, all of which one host may control.
fn get_host_prefix(source: &SocketAddr) -> IpAddr {
    match source.ip().to_canonical() {
        IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() >> 64 << 64).into(),
        ip => ip,
    }
}

/// Replaces an IPv4-mapped address by the IPv4 address.
fn convert_to_canonical(mut address: SocketAddr) -> SocketAddr {
    address.set_ip(address.ip().to_canonical());
    address
}

/// Answers a connectivity check. It keeps no state, and the reply is no larger than the request.
fn answer_binding_request(
    source: SocketAddr,
    datagram: &[u8],
    required_username: Option<&str>,
) -> Option<Vec<u8>> {
    let compute_hmac = |key: &[u8], parts: &[&[u8]]| DefaultSha1HmacProvider.sha1_hmac(key, parts);
    let request = StunMessage::parse(datagram).ok()?;
    let (username, _) = request.split_username()?;
    if !request.is_binding_request()
        || required_username.is_some_and(|required| required != username)
        || !request.verify(username.as_bytes(), compute_hmac)
    {
        return None;
    }
    let mut buffer = [0; 128];
    let length = StunMessage::binding_reply(request.trans_id(), convert_to_canonical(source))
        .to_bytes(Some(username.as_bytes()), &mut buffer, compute_hmac)
        .ok()?;
    (length <= datagram.len()).then(|| buffer[..length].to_vec())
}

#[cfg(test)]
mod tests {
    use is::stun::TransId;

    use super::*;

    #[test]
    fn only_a_check_with_the_required_credentials_is_answered() {
        let source = "[::ffff:192.0.2.1]:9".parse().unwrap();
        let create_request = |password: &[u8]| {
            let mut buffer = [0; 256];
            let length =
                StunMessage::binding_request("shardfeed:a", TransId::new(), true, 1, 1, true)
                    .to_bytes(Some(password), &mut buffer, |key, parts| {
                        DefaultSha1HmacProvider.sha1_hmac(key, parts)
                    });
            buffer[..length.unwrap()].to_vec()
        };
        let request = create_request(b"shardfeed");
        let reply = answer_binding_request(source, &request, None).unwrap();
        let mapped_address = StunMessage::parse(&reply).unwrap().mapped_address();
        assert_eq!(mapped_address, "192.0.2.1:9".parse().ok());
        for (datagram, required_username, is_expected) in [
            (&request, Some("shardfeed"), true),
            (&request, Some("other"), false),
            (&create_request(b"other"), None, false),
        ] {
            let reply = answer_binding_request(source, datagram, required_username);
            assert_eq!(reply.is_some(), is_expected, "{required_username:?}");
        }
        for length in 0..request.len() {
            assert_eq!(
                answer_binding_request(source, &request[..length], None),
                None
            );
        }
    }

    #[tokio::test]
    async fn handshakes_from_one_host_evict_none_from_another() {
        let mut port =
            WebRtcPort::bind("127.0.0.1:0".parse().unwrap(), None, Arc::default()).unwrap();
        let (event_sender, _events) = mpsc::unbounded_channel();
        let bind_client = |address| std::net::UdpSocket::bind(address).unwrap();
        let mut clients = vec![bind_client("127.0.0.2:0")];
        clients.extend((0..MAX_PENDING_SESSION_COUNT).map(|_| bind_client("127.0.0.1:0")));
        let sources = Vec::from_iter(clients.iter().map(|client| client.local_addr().unwrap()));
        for &source in &sources {
            port.handle_datagram(source, &[DTLS_HANDSHAKE_BYTE, 1, 2], &event_sender);
        }
        let has_session = |index: usize| port.sessions.contains_key(&sources[index]);
        assert_eq!([0, 1, 2].map(has_session), [true, false, true]);
    }

    #[tokio::test]
    async fn incomplete_handshakes_are_bounded_and_leave_no_state() {
        let mut port =
            WebRtcPort::bind("127.0.0.1:0".parse().unwrap(), None, Arc::default()).unwrap();
        let (event_sender, mut events) = mpsc::unbounded_channel();
        let source_count = 2 * MAX_PENDING_SESSION_COUNT;
        let clients = Vec::from_iter(
            (0..source_count).map(|_| std::net::UdpSocket::bind("127.0.0.1:0").unwrap()),
        );
        for client in &clients {
            let source = client.local_addr().unwrap();
            port.handle_datagram(source, &[DTLS_HANDSHAKE_BYTE, 1, 2], &event_sender);
        }
        assert_eq!(port.sessions.len(), MAX_PENDING_SESSION_COUNT);
        tokio::time::pause();
        for _ in 0..source_count {
            let (source, event) = events.recv().await.unwrap();
            port.handle_event(source, event);
        }
        assert_eq!((port.sessions.len(), port.pending_sources.len()), (0, 0));
    }
}
