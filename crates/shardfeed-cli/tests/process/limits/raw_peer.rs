//! A peer that completes the handshake and then ignores flow control.

use std::io::{self, Read, Write};
use std::net::TcpStream;

use rand::SeedableRng;
use shardfeed_core::codec::{Reader, write_varint};
use shardfeed_core::{Instant, Secret, SeededRng};
use shardfeed_sync::link::{
    AddressScope, EgressEvent, EgressScheduler, Link, LinkConfig, Protocol, RelayChoice, Release,
};
use shardfeed_sync::{LinkId, Priority, Role};

use crate::harness::{TestNode, WAIT_TIMEOUT};

const LINK: LinkId = LinkId(0);
const FRAGMENT_BYTES: usize = 16_000;
const FLOOD_MESSAGE_BYTES: usize = 240_000;
/// The first session frame of a peer without a saved table.
const HELLO: [u8; 8] = [0, 1, 0, 0, 0, 0, 0, 0];

pub(super) struct RawPeer {
    pub(super) stream: TcpStream,
    scheduler: EgressScheduler,
}

/// Connects to the node's own listener, bypassing the harness's proxy.
pub(super) fn connect_stream(node: &TestNode) -> TcpStream {
    let stream = TcpStream::connect(&node.client().endpoint().listen).unwrap();
    stream.set_nodelay(true).unwrap();
    stream.set_read_timeout(Some(WAIT_TIMEOUT)).unwrap();
    stream.set_write_timeout(Some(WAIT_TIMEOUT)).unwrap();
    stream
}

impl RawPeer {
    pub(super) fn connect(node: &TestNode, is_relay: bool) -> Self {
        let rng = &mut SeededRng::from_rng(&mut rand::rng());
        let config = LinkConfig {
            role: Role::Initiator,
            static_secret: Secret::generate(rng),
            is_relay,
            expected_key: None,
            relay_choice: RelayChoice::Any,
            address_scope: AddressScope::default(),
            return_policy: Default::default(),
            release: Release::CURRENT,
            transport: Default::default(),
        };
        let mut peer = Self {
            stream: connect_stream(node),
            scheduler: EgressScheduler::new(Default::default(), None),
        };
        peer.scheduler
            .insert_link(LINK, Link::new(Instant::ZERO, &config, rng).unwrap());
        loop {
            while let Some(EgressEvent::Transmit(_, bytes)) =
                peer.scheduler.poll_event(Instant::ZERO)
            {
                peer.stream.write_all(&bytes).unwrap();
            }
            let link = peer.scheduler.get_link_mut(LINK).unwrap();
            if link.poll_event().is_some() {
                peer.send_message(Protocol::Session, &HELLO).unwrap();
                return peer;
            }
            let mut byte = [0];
            peer.stream.read_exact(&mut byte).unwrap();
            link.handle_bytes(Instant::ZERO, &byte).unwrap();
        }
    }

    pub(super) fn send_message(&mut self, protocol: Protocol, message: &[u8]) -> io::Result<()> {
        self.send_fragments(protocol, Priority::Interactive, message, true)
    }

    /// Sends `bytes` as fragments of one message, which stays incomplete unless `is_complete`.
    pub(super) fn send_fragments(
        &mut self,
        protocol: Protocol,
        priority: Priority,
        bytes: &[u8],
        is_complete: bool,
    ) -> io::Result<()> {
        let link = self.scheduler.get_link_mut(LINK).unwrap();
        let (mut reader, mut records) = (Reader::new(bytes), Vec::new());
        while !reader.is_empty() {
            let fragment = reader.read_slice(reader.len().min(FRAGMENT_BYTES)).unwrap();
            let flags = (protocol as u64) << 3
                | (priority as u64) << 1
                | u64::from(is_complete && reader.is_empty());
            let mut plaintext = Vec::new();
            write_varint(&mut plaintext, (fragment.len() as u64) << 5 | flags);
            plaintext.extend_from_slice(fragment);
            link.seal_record(&plaintext, &mut records).unwrap();
        }
        self.stream.write_all(&records)
    }

    /// Sends frames 0, 1, 2 and so on until the node disconnects.
    #[track_caller]
    pub(super) fn flood_until_closed(
        mut self,
        protocol: Protocol,
        write_frame: impl Fn(&mut Vec<u8>, u64),
    ) {
        let (started_at, mut message) = (std::time::Instant::now(), Vec::new());
        for index in 0.. {
            write_frame(&mut message, index);
            if message.len() >= FLOOD_MESSAGE_BYTES {
                assert!(
                    started_at.elapsed() < WAIT_TIMEOUT,
                    "the node accepted {index} frames"
                );
                if self
                    .send_message(protocol, &std::mem::take(&mut message))
                    .is_err()
                {
                    return;
                }
            }
        }
    }
}
