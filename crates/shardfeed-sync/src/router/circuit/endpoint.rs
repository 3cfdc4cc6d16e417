//! One end of a circuit: the Noise handshake, message framing and flow control.

use std::collections::VecDeque;

use shardfeed_core::codec::{DecodeError, Reader, write_varint};
use shardfeed_core::{Hash, Secret, SeededRng};
use snow::{HandshakeState, TransportState};

use crate::MAX_MESSAGE_BYTES;
use crate::noise::{TAG_BYTES, create_builder};

/// An end stops sending when this many bytes are not yet credited.
pub(in crate::router) const WINDOW_BYTES: usize = 64 * 1024;
/// The bytes that one credit signal acknowledges.
pub(super) const CREDIT_BYTES: usize = 16 * 1024;
/// The largest Noise message on a circuit.
pub(in crate::router) const MAX_RECORD_BYTES: usize = 8 * 1024;
const PROLOGUE: &[u8] = b"shardfeed circuit 1";
const EPHEMERAL_KEY_BYTES: usize = 32;

/// The public key at the start of a handshake message.
pub(super) type EphemeralKey = [u8; EPHEMERAL_KEY_BYTES];

#[derive(Debug, thiserror::Error)]
pub(super) enum EndpointError {
    #[error("Noise failure: {0}")]
    Noise(#[from] snow::Error),
    #[error("invalid message framing: {0}")]
    Framing(#[from] DecodeError),
    #[error("data after a failed handshake")]
    HandshakeFailed,
}

/// What a received record produced.
pub(super) enum Received {
    Handshake {
        handshake_hash: Hash,
        payload: Vec<u8>,
    },
    Messages(Vec<Vec<u8>>),
}

pub(super) struct Endpoint {
    handshake: Option<Box<HandshakeState>>,
    transport: Option<TransportState>,
    /// Sent inside this end's handshake message.
    handshake_payload: Vec<u8>,
    handshake_record: Option<Vec<u8>>,
    send_buffer: VecDeque<u8>,
    receive_buffer: Vec<u8>,
    in_flight_bytes: usize,
    uncredited_bytes: usize,
}

impl Endpoint {
    pub(super) fn new(
        key: &Secret,
        starts_handshake: bool,
        handshake_payload: Vec<u8>,
        rng: &mut SeededRng,
    ) -> Self {
        let handshake = create_builder("NNpsk0", rng)
            .prologue(PROLOGUE)
            .and_then(|builder| builder.psk(0, key.as_bytes()))
            .and_then(|builder| {
                if starts_handshake {
                    builder.build_initiator()
                } else {
                    builder.build_responder()
                }
            });
        let mut handshake = Box::new(handshake.expect("NNpsk0 needs only a pre-shared key"));
        let handshake_record = starts_handshake.then(|| {
            write_handshake(&mut handshake, &handshake_payload).expect("the initiator writes first")
        });
        Self {
            handshake: Some(handshake),
            transport: None,
            handshake_payload,
            handshake_record,
            send_buffer: VecDeque::new(),
            receive_buffer: Vec::new(),
            in_flight_bytes: 0,
            uncredited_bytes: 0,
        }
    }

    /// Returns the ephemeral key in the handshake message that is waiting to be sent.
    pub(super) fn get_unsent_key(&self) -> Option<EphemeralKey> {
        self.handshake_record.as_ref()?.first_chunk().copied()
    }

    pub(super) fn is_established(&self) -> bool {
        self.transport.is_some()
    }

    pub(super) fn is_writable(&self) -> bool {
        self.is_established() && self.in_flight_bytes + self.send_buffer.len() < WINDOW_BYTES
    }

    pub(super) fn get_buffered_bytes(&self) -> usize {
        self.send_buffer.capacity() + self.receive_buffer.capacity()
    }

    pub(super) fn is_flushed(&self) -> bool {
        self.send_buffer.is_empty()
    }

    pub(super) fn queue_message(&mut self, message: &[u8]) {
        let mut length_prefix = Vec::new();
        write_varint(&mut length_prefix, message.len() as u64);
        self.send_buffer.extend(length_prefix);
        self.send_buffer.extend(message);
    }

    pub(super) fn discard_unsent(&mut self) {
        self.send_buffer.clear();
    }

    pub(super) fn handle_credit(&mut self) {
        self.in_flight_bytes = self.in_flight_bytes.saturating_sub(CREDIT_BYTES);
    }

    pub(super) fn handle_record(&mut self, record: &[u8]) -> Result<Received, EndpointError> {
        self.uncredited_bytes += record.len();
        let mut plaintext = vec![0; record.len()];
        if let Some(mut handshake) = self.handshake.take() {
            let length = handshake.read_message(record, &mut plaintext)?;
            plaintext.truncate(length);
            if !handshake.is_handshake_finished() {
                self.handshake_record =
                    Some(write_handshake(&mut handshake, &self.handshake_payload)?);
            }
            let handshake_hash = Hash(
                handshake
                    .get_handshake_hash()
                    .try_into()
                    .expect("SHA-256 has 32 bytes"),
            );
            self.transport = Some(handshake.into_transport_mode()?);
            return Ok(Received::Handshake {
                handshake_hash,
                payload: plaintext,
            });
        }
        let transport = self
            .transport
            .as_mut()
            .ok_or(EndpointError::HandshakeFailed)?;
        let length = transport.read_message(record, &mut plaintext)?;
        self.receive_buffer.extend_from_slice(&plaintext[..length]);
        Ok(Received::Messages(self.take_messages()?))
    }

    fn take_messages(&mut self) -> Result<Vec<Vec<u8>>, DecodeError> {
        let mut messages = Vec::new();
        let mut reader = Reader::new(&self.receive_buffer);
        let mut consumed_bytes = 0;
        loop {
            match reader.read_bytes("circuit message length", MAX_MESSAGE_BYTES) {
                Ok(message) => messages.push(message.to_vec()),
                Err(DecodeError::Truncated) => break,
                Err(error) => return Err(error),
            }
            consumed_bytes = self.receive_buffer.len() - reader.len();
        }
        self.receive_buffer.drain(..consumed_bytes);
        Ok(messages)
    }

    /// Whether a credit signal is due. Each `true` must be followed by one signal.
    pub(super) fn poll_credit(&mut self) -> bool {
        let remaining = self.uncredited_bytes.checked_sub(CREDIT_BYTES);
        remaining
            .inspect(|remaining| self.uncredited_bytes = *remaining)
            .is_some()
    }

    /// Returns the next record that the window allows.
    pub(super) fn poll_record(&mut self) -> Option<Vec<u8>> {
        let record = self
            .handshake_record
            .take()
            .or_else(|| self.seal_record())?;
        self.in_flight_bytes += record.len();
        Some(record)
    }

    fn seal_record(&mut self) -> Option<Vec<u8>> {
        let transport = self
            .transport
            .as_mut()
            .filter(|_| !self.send_buffer.is_empty() && self.in_flight_bytes < WINDOW_BYTES)?;
        let length = self.send_buffer.len().min(MAX_RECORD_BYTES - TAG_BYTES);
        let mut record = vec![0; length + TAG_BYTES];
        transport
            .write_message(&self.send_buffer.make_contiguous()[..length], &mut record)
            .expect("the record fits a Noise message");
        self.send_buffer.drain(..length);
        Some(record)
    }
}

fn write_handshake(handshake: &mut HandshakeState, payload: &[u8]) -> Result<Vec<u8>, snow::Error> {
    let mut record = vec![0; EPHEMERAL_KEY_BYTES + payload.len() + TAG_BYTES];
    let length = handshake.write_message(payload, &mut record)?;
    record.truncate(length);
    Ok(record)
}
