//! The frames inside a record.
//!
//! A frame starts with one varint: `length << 5 | protocol << 3 | priority << 1 | is_last`.
//! Protocol 0 with priority 0 is an acknowledgement of `length` plaintext bytes or, with `is_last`, a request for one.
//! A request with a `length` also announces the sender's probe interval.
//! An acknowledgement is followed by its [`Timestamp`].

use std::time::Duration;

use shardfeed_core::codec::{DecodeError, Reader, write_varint};

use crate::Priority;

pub(super) const PRIORITIES: [Priority; 4] = [
    Priority::Control,
    Priority::Interactive,
    Priority::CatchUp,
    Priority::File,
];
pub(super) const MAX_FRAGMENT_HEADER_BYTES: usize = 3;
const ACKNOWLEDGEMENT_REQUEST: u8 = 1;
/// The `length` of a request that ends low-power mode. A greater one is an interval in seconds.
const NO_PROBE_INTERVAL: u64 = 1;
const INTRODUCTION_PRIORITY_BITS: u64 = 3;

/// Milliseconds since one end created the link, modulo 2^16.
pub(super) type Timestamp = u16;

/// The state machine that a message is for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Protocol {
    /// Searches for people. It shares its value with acknowledgements, so it cannot have control
    /// priority.
    Directory = 0,
    /// The sync session with the neighbour.
    Session = 1,
    /// The tree, channels, circuits and multicast.
    Router = 2,
    /// File transfer.
    File = 3,
    /// A relay's addresses and siblings. It is protocol 0 on the wire, and needs [`Priority::CatchUp`].
    RelayInfo = 4,
    /// WebRTC signalling between a browser and its relay. It needs [`Priority::Interactive`], and is
    /// protocol 0 with priority 3 on the wire.
    Introduction = 8,
}

#[derive(Debug)]
pub(super) struct Fragment<'a> {
    pub(super) protocol: Protocol,
    pub(super) priority: Priority,
    pub(super) is_last: bool,
    pub(super) bytes: &'a [u8],
}

#[derive(Debug)]
pub(super) enum Frame<'a> {
    /// The byte count, and when the last of those bytes arrived.
    Acknowledgement(u64, Timestamp),
    AcknowledgementRequest,
    /// A request that announces [`ProbePolicy::interval`](super::ProbePolicy::interval).
    ProbeInterval(Option<Duration>),
    Fragment(Fragment<'a>),
}

impl<'a> Frame<'a> {
    pub(super) fn encode(&self, output: &mut Vec<u8>) {
        match self {
            Self::Acknowledgement(byte_count, timestamp) => {
                write_varint(output, byte_count << 5);
                output.extend(timestamp.to_le_bytes());
            }
            Self::AcknowledgementRequest => output.push(ACKNOWLEDGEMENT_REQUEST),
            Self::ProbeInterval(interval) => {
                let length = interval.map_or(NO_PROBE_INTERVAL, |interval| interval.as_secs());
                write_varint(output, length << 5 | u64::from(ACKNOWLEDGEMENT_REQUEST));
            }
            Self::Fragment(Fragment {
                protocol,
                priority,
                is_last,
                bytes,
            }) => {
                let priority = match protocol {
                    Protocol::Introduction => INTRODUCTION_PRIORITY_BITS,
                    _ => *priority as u64,
                };
                let flags = (*protocol as u64 & 3) << 3 | priority << 1 | u64::from(*is_last);
                write_varint(output, (bytes.len() as u64) << 5 | flags);
                output.extend_from_slice(bytes);
            }
        }
    }

    pub(super) fn decode(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        let header = reader.read_varint()?;
        let length = header >> 5;
        let protocol = match header >> 3 & 3 {
            0 if header == u64::from(ACKNOWLEDGEMENT_REQUEST) => {
                return Ok(Self::AcknowledgementRequest);
            }
            0 if header & 7 == u64::from(ACKNOWLEDGEMENT_REQUEST) => {
                let interval = Duration::from_secs(length).min(super::MAX_PROBE_INTERVAL);
                return Ok(Self::ProbeInterval(
                    (length > NO_PROBE_INTERVAL).then_some(interval),
                ));
            }
            0 if header >> 1 & 3 == Priority::CatchUp as u64 => Protocol::RelayInfo,
            0 if header >> 1 & 3 == INTRODUCTION_PRIORITY_BITS => Protocol::Introduction,
            0 if header >> 1 & 3 != 0 => Protocol::Directory,
            0 => {
                let timestamp = Timestamp::from_le_bytes(reader.read_array()?);
                return Ok(Self::Acknowledgement(length, timestamp));
            }
            1 => Protocol::Session,
            2 => Protocol::Router,
            _ => Protocol::File,
        };
        let bytes = reader.read_slice(usize::try_from(length).unwrap_or(usize::MAX))?;
        Ok(Self::Fragment(Fragment {
            protocol,
            priority: match protocol {
                Protocol::Introduction => Priority::Interactive,
                _ => PRIORITIES[(header >> 1 & 3) as usize],
            },
            is_last: header & 1 == 1,
            bytes,
        }))
    }
}
