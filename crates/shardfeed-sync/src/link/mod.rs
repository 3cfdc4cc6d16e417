//! An encrypted message link over a byte stream, with four priorities and a send window.
//!
//! Priorities only work if bytes wait here instead of in socket buffers, so the receiver
//! acknowledges records and the sender keeps no more in flight than the path delivers in about two
//! round trips.

mod config;
mod egress;
mod error;
mod frame;
mod handshake;
mod lanes;
mod liveness;
mod release;
#[cfg(test)]
mod tests;
mod transfer;
mod uplink;
mod window;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use shardfeed_core::codec::Reader;
use shardfeed_core::{Instant, PeerKey, Secret, SeededRng};

pub use self::config::TransportConfig;
pub use self::egress::{EgressEvent, EgressScheduler, Producer};
pub use self::error::LinkError;
pub use self::frame::Protocol;
use self::frame::{Frame, Timestamp};
use self::handshake::Handshake;
use self::lanes::{Reassembler, SendLanes};
pub use self::liveness::{BacklogGuard, ProbePolicy};
use self::liveness::{Liveness, Signal};
pub use self::release::{Features, Release, Version};
pub use self::uplink::UplinkLoad;
use self::window::SendWindow;
use crate::noise::TAG_BYTES;
use crate::{PeerInfo, Priority, Role};

/// The version of the wire format, sent in the clear as the first byte in each direction.
pub const WIRE_VERSION: u8 = 6;
/// The versions of all past and future releases. No TLS record or HTTP message starts with one.
pub const WIRE_VERSIONS: std::ops::RangeInclusive<u8> = 1..=19;
/// A link that sent nothing for this long sends an empty record.
pub const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(10);
/// A link that received data sends a record within this time.
pub const REPLY_DELAY: Duration = Duration::from_millis(1250);
/// A link that received nothing for this long is dead.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(24);
/// The longest [`ProbePolicy::interval`].
pub const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(3600);
/// The handshake must complete within this time.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(20);
/// A link whose unsent messages exceed this many bytes is closed.
pub const MAX_QUEUED_BYTES: usize = 16 << 20;

const MAX_RECORD_PLAINTEXT_BYTES: usize = 16 * 1024;
const RECORD_LENGTH_BYTES: usize = 2;
/// One record can hold thousands of messages, so the event queue shrinks to this once drained.
const RETAINED_EVENT_CAPACITY: usize = 8;
/// Room for an acknowledgement and a few fragment headers.
const RECORD_SLACK_BYTES: usize = 32;
/// Records are acknowledged once they add up to this many bytes, or on request.
pub const ACKNOWLEDGEMENT_THRESHOLD_BYTES: u64 = 4096;

/// The local parameters of a link.
#[derive(Debug, Clone)]
pub struct LinkConfig {
    /// This node's role; the side that dialled is the initiator.
    pub role: Role,
    /// This node's static X25519 secret key.
    pub static_secret: Secret,
    /// Whether this node is a relay.
    pub is_relay: bool,
    /// The release that this node announces.
    pub release: Release,
    /// The key that the peer must have.
    pub expected_key: Option<PeerKey>,
    /// Which responders this node, if it is a device, uses as its relay.
    pub relay_choice: RelayChoice,
    /// What this end knows about the peer's address.
    pub address_scope: AddressScope,
    /// How a relay paces the devices that return from its siblings.
    pub return_policy: ReturnPolicy,
    /// The tuning values.
    pub transport: Arc<TransportConfig>,
}

/// A relay learns whom a device follows, so a peer's claim to be one is not enough.
#[derive(Debug, Clone)]
pub enum RelayChoice {
    /// The user chose the dialled address.
    Any,
    /// The address was found by other means. These are the keys of the user's relays.
    Keys(Vec<PeerKey>),
}

/// A relay's handshake says how long a device that a sibling serves should wait before it returns.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum ReturnPolicy {
    /// This end neither announces a delay nor waits.
    #[default]
    Immediate,
    /// This end, a relay, announces this delay. It is rounded down to seconds, and at most 15 s.
    Announce(Duration),
    /// This end, a device, fails with [`LinkError::ReturnDelayed`] if the relay announces a delay.
    Wait,
}

/// One end's evidence for the link's [`Locality`](crate::Locality). The handshake combines both ends.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum AddressScope {
    /// This end found the peer on its local network. The link is local whatever the addresses are.
    Discovered,
    /// The peer has a private IP address or a host name. The link is local unless the peer reports `Public`.
    #[default]
    NotPublic,
    /// The peer has a public IP address. The link is remote unless the peer reports `Discovered`.
    Public,
}

/// An output of [`Link::poll_event`].
#[derive(Debug, PartialEq, Eq)]
pub enum LinkEvent {
    /// The handshake completed. This is the first event.
    Established(PeerInfo),
    /// A whole message arrived.
    Message(Protocol, Vec<u8>),
}

enum State {
    Handshaking(Box<Handshake>),
    Established(snow::TransportState),
    Failed,
}

/// One end of a link.
///
/// Pass received bytes to [`handle_bytes`](Self::handle_bytes), then drain
/// [`poll_event`](Self::poll_event). An [`EgressScheduler`] takes the bytes to send and runs the
/// timers. After any error, close the stream and drop the link.
pub struct Link {
    state: State,
    peer_release: Option<Release>,
    input: Vec<u8>,
    handshake_output: Vec<u8>,
    events: VecDeque<LinkEvent>,
    lanes: SendLanes,
    reassembler: Reassembler,
    window: SendWindow,
    unacknowledged_received_bytes: u64,
    acknowledgement_due: bool,
    signal: Option<Signal>,
    liveness: Liveness,
    config: Arc<TransportConfig>,
    created_at: Instant,
    /// When the last complete record arrived.
    last_record_at: Instant,
}

impl Link {
    /// Starts the handshake on a newly connected stream.
    pub fn new(now: Instant, config: &LinkConfig, rng: &mut SeededRng) -> Result<Self, LinkError> {
        let mut handshake_output = Vec::new();
        let handshake = Handshake::start(now, config, rng, &mut handshake_output)?;
        Ok(Self {
            state: State::Handshaking(Box::new(handshake)),
            peer_release: None,
            input: Vec::new(),
            handshake_output,
            events: VecDeque::new(),
            lanes: SendLanes::new(&config.transport),
            reassembler: Reassembler::default(),
            window: SendWindow::new(Duration::ZERO, &config.transport),
            unacknowledged_received_bytes: 0,
            acknowledgement_due: false,
            signal: None,
            liveness: Liveness::new(now, Duration::ZERO, &config.transport),
            config: config.transport.clone(),
            created_at: now,
            last_record_at: now,
        })
    }

    /// Consumes bytes read from the stream, split at any boundary.
    pub fn handle_bytes(&mut self, now: Instant, bytes: &[u8]) -> Result<(), LinkError> {
        let mut input = std::mem::take(&mut self.input);
        let is_buffered = !input.is_empty();
        let mut unread = bytes;
        if is_buffered {
            input.extend_from_slice(bytes);
            unread = &input;
        }
        self.advance_handshake(now, &mut unread)?;
        while let Some(plaintext) = self.open_record(&mut unread)? {
            self.handle_record(now, &plaintext)?;
        }
        self.liveness
            .record_received(now, self.is_established() && !unread.is_empty());
        self.input = if is_buffered && unread.len() == input.len() {
            input
        } else {
            unread.to_vec()
        };
        Ok(())
    }

    /// Returns the next event.
    pub fn poll_event(&mut self) -> Option<LinkEvent> {
        if self.events.is_empty() {
            self.events.shrink_to(RETAINED_EVENT_CAPACITY);
        }
        self.events.pop_front()
    }

    /// Queues a message. Messages of one priority arrive in order.
    pub fn send_message(
        &mut self,
        priority: Priority,
        protocol: Protocol,
        message: Vec<u8>,
    ) -> Result<(), LinkError> {
        self.lanes.push_message(priority, protocol, message)
    }

    /// Drops the queued messages of `priority` that match, unless a part of one has been sent.
    pub fn discard_messages(
        &mut self,
        priority: Priority,
        is_match: impl Fn(Protocol, &[u8]) -> bool,
    ) {
        self.lanes.discard_messages(priority, is_match);
    }

    /// Returns the optional frames that the peer accepts. There are none during the handshake.
    pub fn get_peer_features(&self) -> Features {
        self.peer_release
            .map(|release| release.features)
            .unwrap_or_default()
    }

    /// Returns the wire version of an initiator that runs an incompatible release.
    pub fn get_refused_version(&self) -> Option<u8> {
        match &self.state {
            State::Handshaking(handshake) => handshake.get_refused_version(),
            _ => None,
        }
    }

    /// Returns the peer's version, once the handshake is complete.
    pub fn get_peer_version(&self) -> Option<Version> {
        self.peer_release.map(|release| release.version)
    }

    /// Returns the number of unsent message bytes of `priority`.
    pub fn get_queued_bytes(&self, priority: Priority) -> usize {
        self.lanes.get_queued_bytes(priority)
    }

    /// Whether the peer has left data unanswered for longer than a working path would.
    pub fn is_stalled(&self) -> bool {
        self.liveness.is_stalled()
    }

    /// Sets whether to test the link whenever it is silent, because this node is waiting for the peer.
    pub fn set_heartbeat(&mut self, has_heartbeat: bool) {
        self.liveness.set_heartbeat(has_heartbeat);
    }

    /// Returns what [`set_probe_policy`](Self::set_probe_policy) has set.
    pub fn get_probe_policy(&self) -> ProbePolicy {
        self.liveness.policy
    }

    /// Sets how the established link is tested while it is idle, and announces a new interval to the peer.
    pub fn set_probe_policy(&mut self, policy: ProbePolicy) {
        self.liveness.policy = policy;
        if self.liveness.needs_announcement() {
            self.request_acknowledgement();
        }
    }

    /// Whether either end has announced a probe interval, so that neither sends keepalives.
    pub fn is_low_power(&self) -> bool {
        self.liveness.is_low_power()
    }

    /// Tests the link once.
    pub fn request_acknowledgement(&mut self) {
        self.signal = Some(Signal::AcknowledgementRequest);
    }

    /// Returns a guard to keep beside input of this link that waits in a queue.
    pub fn create_backlog_guard(&self) -> BacklogGuard {
        self.liveness.create_guard()
    }

    /// Returns the size of the unsent messages and of the partly received ones.
    pub fn get_buffered_bytes(&self) -> usize {
        self.lanes.count_bytes_down_to(Priority::File)
            + self.reassembler.count_bytes()
            + self.input.capacity()
    }

    /// Appends `plaintext` to `output` as one record, bypassing the queues and the send window.
    /// Tests use it to act as a faulty peer. It does nothing before the handshake is complete.
    pub fn seal_record(&mut self, plaintext: &[u8], output: &mut Vec<u8>) -> Result<(), LinkError> {
        if let State::Established(transport) = &mut self.state {
            let ciphertext_length = plaintext.len() + TAG_BYTES;
            output.reserve(RECORD_LENGTH_BYTES + ciphertext_length);
            output.extend_from_slice(&(ciphertext_length as u16).to_be_bytes());
            let start = output.len();
            output.resize(start + ciphertext_length, 0);
            transport.write_message(plaintext, &mut output[start..])?;
        }
        Ok(())
    }

    /// Returns the smallest round-trip time observed.
    pub fn get_round_trip_time(&self) -> Duration {
        self.window.get_round_trip_time()
    }

    fn is_established(&self) -> bool {
        matches!(self.state, State::Established(_))
    }

    fn poll_timeout(&self) -> Instant {
        match self.state {
            State::Established(_) => self.liveness.poll_timeout(&self.config),
            _ => self.created_at + HANDSHAKE_TIMEOUT,
        }
    }

    /// Call [`write_record`](Self::write_record) next.
    fn handle_timeout(&mut self, now: Instant) -> Result<(), LinkError> {
        if self.is_established() {
            self.signal = self
                .signal
                .max(self.liveness.handle_timeout(now, &self.config)?);
        } else if now >= self.poll_timeout() {
            return Err(LinkError::HandshakeTimeout);
        }
        Ok(())
    }

    /// Appends at most one record to `output`: what the link itself must send and, if its window is
    /// open, messages down to `lowest_priority`.
    fn write_record(
        &mut self,
        now: Instant,
        lowest_priority: Option<Priority>,
        output: &mut Vec<u8>,
    ) -> Result<(), LinkError> {
        // The initiator is established before it has sent the last handshake message.
        output.extend(std::mem::take(&mut self.handshake_output));
        let lowest_priority = lowest_priority.filter(|_| self.window.is_open(now, &self.config));
        let queued_bytes =
            lowest_priority.map_or(0, |priority| self.lanes.count_bytes_down_to(priority));
        if !self.is_established()
            || queued_bytes == 0 && !self.acknowledgement_due && self.signal.is_none()
        {
            return Ok(());
        }
        let mut plaintext =
            Vec::with_capacity((queued_bytes + RECORD_SLACK_BYTES).min(MAX_RECORD_PLAINTEXT_BYTES));
        if std::mem::take(&mut self.acknowledgement_due) {
            let byte_count = std::mem::take(&mut self.unacknowledged_received_bytes);
            let timestamp = (self.last_record_at - self.created_at).as_millis() as Timestamp;
            Frame::Acknowledgement(byte_count, timestamp).encode(&mut plaintext);
        }
        let is_request = self.signal.take() == Some(Signal::AcknowledgementRequest);
        if is_request && self.liveness.needs_announcement() {
            Frame::ProbeInterval(self.liveness.record_announcement(now)).encode(&mut plaintext);
        } else if is_request {
            Frame::AcknowledgementRequest.encode(&mut plaintext);
        }
        if let Some(priority) = lowest_priority {
            self.lanes.fill_record(
                priority,
                MAX_RECORD_PLAINTEXT_BYTES / if self.window.is_reduced(now) { 4 } else { 1 },
                &mut plaintext,
            );
        }
        self.window.record_sent(now, plaintext.len() as u64);
        self.liveness
            .record_sent(now, is_request || queued_bytes > 0);
        self.seal_record(&plaintext, output)
    }

    fn advance_handshake(&mut self, now: Instant, unread: &mut &[u8]) -> Result<(), LinkError> {
        let State::Handshaking(handshake) = &mut self.state else {
            return Ok(());
        };
        let Some((peer, release)) = handshake.advance(now, unread, &mut self.handshake_output)?
        else {
            return Ok(());
        };
        if let State::Handshaking(handshake) = std::mem::replace(&mut self.state, State::Failed) {
            self.state = State::Established(handshake.into_transport()?);
        }
        self.peer_release = Some(release);
        self.window = SendWindow::new(peer.round_trip_time, &self.config);
        if peer.kind == crate::LinkKind::Direct {
            self.window.allow_reduction();
        }
        self.liveness = Liveness::new(now, peer.round_trip_time, &self.config);
        self.events.push_back(LinkEvent::Established(peer));
        Ok(())
    }

    /// Decrypts the next record of `unread` if it is complete.
    fn open_record(&mut self, unread: &mut &[u8]) -> Result<Option<Vec<u8>>, LinkError> {
        let (State::Established(transport), Some((length, rest))) = (
            &mut self.state,
            unread.split_first_chunk::<RECORD_LENGTH_BYTES>(),
        ) else {
            return Ok(None);
        };
        let length = usize::from(u16::from_be_bytes(*length));
        if !(TAG_BYTES..=MAX_RECORD_PLAINTEXT_BYTES + TAG_BYTES).contains(&length) {
            return Err(LinkError::InvalidRecordLength(length));
        }
        let Some((ciphertext, rest)) = rest.split_at_checked(length) else {
            return Ok(None);
        };
        *unread = rest;
        let mut plaintext = vec![0; length];
        let plaintext_length = transport.read_message(ciphertext, &mut plaintext)?;
        plaintext.truncate(plaintext_length);
        Ok(Some(plaintext))
    }

    fn handle_record(&mut self, now: Instant, plaintext: &[u8]) -> Result<(), LinkError> {
        self.last_record_at = now;
        self.unacknowledged_received_bytes += plaintext.len() as u64;
        self.acknowledgement_due |=
            self.unacknowledged_received_bytes >= ACKNOWLEDGEMENT_THRESHOLD_BYTES;
        let mut reader = Reader::new(plaintext);
        while !reader.is_empty() {
            match Frame::decode(&mut reader)? {
                Frame::Acknowledgement(byte_count, timestamp) => {
                    self.window
                        .record_acknowledged(now, byte_count, timestamp, &self.config)?
                }
                Frame::AcknowledgementRequest => self.acknowledgement_due = true,
                Frame::ProbeInterval(interval) => {
                    self.liveness.peer_interval = interval;
                    self.acknowledgement_due = true;
                }
                Frame::Fragment(fragment) => {
                    self.liveness.record_data_received(now);
                    if let Some(message) = self.reassembler.push_fragment(&fragment)? {
                        self.events
                            .push_back(LinkEvent::Message(fragment.protocol, message));
                    }
                }
            }
        }
        Ok(())
    }
}
