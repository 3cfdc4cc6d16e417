//! An encrypted message link over a byte stream, with four priorities and a send window.
//!
//! Priorities only work if bytes wait here instead of in socket buffers, so the receiver
//! acknowledges records and the sender keeps no more in flight than the path delivers in about two
//! round trips.

mod error;
mod frame;
mod handshake;
mod heartbeat;
mod lanes;
mod pacer;
mod scheduled_link;
mod scheduler;
#[cfg(test)]
mod tests;
mod uplink;
mod window;

use std::collections::VecDeque;
use std::time::Duration;

use shardfeed_core::codec::Reader;
use shardfeed_core::{Instant, PeerKey, Secret, SeededRng};

pub use self::error::LinkError;
pub use self::frame::Protocol;
use self::frame::{Frame, Timestamp};
use self::handshake::Handshake;
use self::lanes::{Reassembler, SendLanes};
pub use self::scheduler::{EgressEvent, EgressScheduler};
use self::window::SendWindow;
use crate::noise::TAG_BYTES;
use crate::{PeerInfo, Priority, Role};

/// The version of the wire format, sent in the clear as the first byte in each direction.
pub const WIRE_VERSION: u8 = 3;
/// A link that sent nothing for this long sends an empty record.
pub const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(10);
/// A link that received nothing for this long is dead.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(24);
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
const ACKNOWLEDGEMENT_THRESHOLD_BYTES: u64 = 4096;

/// The local parameters of a link.
#[derive(Debug, Clone)]
pub struct LinkConfig {
    /// This node's role; the side that dialled is the initiator.
    pub role: Role,
    /// This node's static X25519 secret key.
    pub static_secret: Secret,
    /// Whether this node is a relay.
    pub is_relay: bool,
    /// The key that the peer must have.
    pub expected_key: Option<PeerKey>,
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
/// [`poll_event`](Self::poll_event). An [`EgressScheduler`] takes the bytes to send. Call
/// [`handle_timeout`](Self::handle_timeout) at [`poll_timeout`](Self::poll_timeout). After any error,
/// close the stream and drop the link.
pub struct Link {
    state: State,
    input: Vec<u8>,
    handshake_output: Vec<u8>,
    events: VecDeque<LinkEvent>,
    lanes: SendLanes,
    reassembler: Reassembler,
    window: SendWindow,
    unacknowledged_received_bytes: u64,
    acknowledgement_due: bool,
    keepalive_due: bool,
    created_at: Instant,
    last_sent_at: Instant,
    /// When the last complete record arrived.
    last_record_at: Instant,
    /// During the handshake, the time of its start.
    last_received_at: Instant,
}

impl Link {
    /// Starts the handshake on a newly connected stream.
    pub fn new(now: Instant, config: &LinkConfig, rng: &mut SeededRng) -> Result<Self, LinkError> {
        let mut handshake_output = Vec::new();
        let handshake = Handshake::start(now, config, rng, &mut handshake_output)?;
        Ok(Self {
            state: State::Handshaking(Box::new(handshake)),
            input: Vec::new(),
            handshake_output,
            events: VecDeque::new(),
            lanes: SendLanes::default(),
            reassembler: Reassembler::default(),
            window: SendWindow::new(Duration::ZERO),
            unacknowledged_received_bytes: 0,
            acknowledgement_due: false,
            keepalive_due: false,
            created_at: now,
            last_sent_at: now,
            last_record_at: now,
            last_received_at: now,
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
        if self.is_established() {
            self.last_received_at = now;
        }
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

    /// Returns the number of unsent message bytes of `priority`.
    pub fn get_queued_bytes(&self, priority: Priority) -> usize {
        self.lanes.get_queued_bytes(priority)
    }

    /// Whether the path stays busy without another bulk message.
    pub fn is_saturated(&self, now: Instant) -> bool {
        self.get_queued_bytes(Priority::CatchUp) > 0 || self.window.is_half_full(now)
    }

    /// Returns the size of the unsent messages and of the partly received ones.
    pub fn get_buffered_bytes(&self) -> usize {
        self.lanes.count_bytes() + self.reassembler.count_bytes() + self.input.capacity()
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
        self.window.round_trip_time
    }

    /// Returns when [`handle_timeout`](Self::handle_timeout) must be called next.
    pub fn poll_timeout(&self) -> Instant {
        self.get_receive_deadline()
            .min(self.last_sent_at + KEEPALIVE_INTERVAL)
    }

    /// Schedules a keepalive, or fails if the peer has been silent for too long.
    pub fn handle_timeout(&mut self, now: Instant) -> Result<(), LinkError> {
        let is_established = self.is_established();
        if now >= self.get_receive_deadline() {
            return Err(if is_established {
                LinkError::IdleTimeout
            } else {
                LinkError::HandshakeTimeout
            });
        }
        if now >= self.last_sent_at + KEEPALIVE_INTERVAL {
            self.keepalive_due = is_established;
            self.last_sent_at = now;
        }
        Ok(())
    }

    fn is_established(&self) -> bool {
        matches!(self.state, State::Established(_))
    }

    fn get_receive_deadline(&self) -> Instant {
        self.last_received_at
            + match self.state {
                State::Established(_) => IDLE_TIMEOUT,
                _ => HANDSHAKE_TIMEOUT,
            }
    }

    /// Appends at most one record, with messages down to `lowest_priority`, to `output`. Returns
    /// whether it appended anything.
    fn write_record(
        &mut self,
        now: Instant,
        lowest_priority: Priority,
        requests_acknowledgement: bool,
        output: &mut Vec<u8>,
    ) -> Result<bool, LinkError> {
        if !self.handshake_output.is_empty() {
            output.extend(std::mem::take(&mut self.handshake_output));
            return Ok(true);
        }
        if !self.is_established() {
            return Ok(false);
        }
        let queued_bytes = self.lanes.count_bytes_down_to(lowest_priority);
        if queued_bytes == 0 && !self.acknowledgement_due && !self.keepalive_due {
            return Ok(false);
        }
        let mut plaintext =
            Vec::with_capacity((queued_bytes + RECORD_SLACK_BYTES).min(MAX_RECORD_PLAINTEXT_BYTES));
        if std::mem::take(&mut self.acknowledgement_due) {
            let byte_count = std::mem::take(&mut self.unacknowledged_received_bytes);
            let timestamp = (self.last_record_at - self.created_at).as_millis() as Timestamp;
            Frame::Acknowledgement(byte_count, timestamp).encode(&mut plaintext);
        }
        if let Some(allowed) = self.window.get_lowest_allowed_priority(now) {
            let max_bytes = MAX_RECORD_PLAINTEXT_BYTES - usize::from(requests_acknowledgement);
            self.lanes
                .fill_record(allowed.min(lowest_priority), max_bytes, &mut plaintext);
        }
        if !std::mem::take(&mut self.keepalive_due) && plaintext.is_empty() {
            return Ok(false);
        }
        if requests_acknowledgement {
            Frame::AcknowledgementRequest.encode(&mut plaintext);
        }
        self.send_record(now, &plaintext, output)?;
        Ok(true)
    }

    /// Appends a record that the peer acknowledges at once.
    fn write_acknowledgement_request(
        &mut self,
        now: Instant,
        output: &mut Vec<u8>,
    ) -> Result<(), LinkError> {
        // The initiator is established before it has sent the last handshake message.
        output.extend(std::mem::take(&mut self.handshake_output));
        let mut plaintext = Vec::new();
        Frame::AcknowledgementRequest.encode(&mut plaintext);
        self.send_record(now, &plaintext, output)
    }

    fn send_record(
        &mut self,
        now: Instant,
        plaintext: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<(), LinkError> {
        self.window.record_sent(now, plaintext.len() as u64);
        self.last_sent_at = now;
        self.seal_record(plaintext, output)
    }

    fn advance_handshake(&mut self, now: Instant, unread: &mut &[u8]) -> Result<(), LinkError> {
        let State::Handshaking(handshake) = &mut self.state else {
            return Ok(());
        };
        let Some(peer) = handshake.advance(now, unread, &mut self.handshake_output)? else {
            return Ok(());
        };
        if let State::Handshaking(handshake) = std::mem::replace(&mut self.state, State::Failed) {
            self.state = State::Established(handshake.into_transport()?);
        }
        self.window = SendWindow::new(peer.round_trip_time);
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
                Frame::Acknowledgement(byte_count, timestamp) => self
                    .window
                    .record_acknowledged(now, byte_count, timestamp)?,
                Frame::AcknowledgementRequest => self.acknowledgement_due = true,
                Frame::Fragment(fragment) => {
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
