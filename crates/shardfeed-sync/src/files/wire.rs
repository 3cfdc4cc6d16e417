//! The messages of file transfer between two neighbours.

use serde::{Deserialize, Serialize};
use shardfeed_core::{
    UserId,
    blob::BLOCK_BYTES,
    codec::{DecodeError, Reader, decode_value, encode_value, write_bytes},
};

const MAX_HEADER_BYTES: usize = 80;
/// The largest body of a query or request, and the most that a response adds to its block.
const MAX_CONTROL_BODY_BYTES: usize = 192;

/// A random number that names one search and the transfer that follows it, on every hop.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RouteId(pub [u8; 16]);

impl RouteId {
    /// Whether the encoded `message` is a response on this route.
    pub fn is_own_response(self, message: &[u8]) -> bool {
        decode_message(message)
            .is_ok_and(|(route, kind, _)| (route, kind) == (self, Kind::Response))
    }
}

/// Where to look for a file.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Scope {
    /// On relays and on the devices of this user.
    Author(UserId),
    /// On the subscribers of the private channel with this tag.
    Channel([u8; 32]),
    /// On every node, as far as each forwarder's broadcast budget allows.
    Broadcast,
}

/// Which part of its [`Scope`] a query visits.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reach {
    /// All of it.
    All,
    /// The path to the sender's relay, the other relays, and an author's devices.
    Relays,
    /// Only the receiver.
    Neighbour,
    /// The path to the phone that has claimed the file on this LAN.
    Claimant,
    /// The path back to the requester of this route.
    Requester(RouteId),
}

/// The part of a query that forwarders read.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueryHeader {
    /// Where to look.
    pub scope: Scope,
    /// How far to look.
    pub reach: Reach,
    /// Whether the bodies are the same on every route to this file. See [`FileRouter::merge_query`](super::FileRouter::merge_query).
    pub is_mergeable: bool,
    /// Whether a user waits for the file. Its first responses then precede backlog.
    pub is_urgent: bool,
    /// Whether the file can wait. A relay with a backlog of uploads does not ask its devices for it.
    pub is_deferrable: bool,
}

impl From<Scope> for QueryHeader {
    fn from(scope: Scope) -> Self {
        Self {
            scope,
            reach: Reach::All,
            is_mergeable: false,
            is_urgent: false,
            is_deferrable: false,
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Kind {
    Query { header: QueryHeader, hop_count: u8 },
    Offer,
    Request,
    Response,
    Close,
    Retain,
}

pub(super) fn encode_message(route: RouteId, kind: Kind, body: &[u8]) -> Vec<u8> {
    let mut message = Vec::with_capacity(MAX_HEADER_BYTES + body.len());
    write_bytes(&mut message, &encode_value(&(route, kind)));
    write_bytes(&mut message, body);
    message
}

pub(super) fn decode_message(message: &[u8]) -> Result<(RouteId, Kind, &[u8]), DecodeError> {
    let mut reader = Reader::new(message);
    let (route, kind) =
        decode_value(reader.read_bytes("file message header length", MAX_HEADER_BYTES)?)?;
    let body_limit = match kind {
        Kind::Offer | Kind::Close | Kind::Retain => 0,
        Kind::Query { .. } | Kind::Request => MAX_CONTROL_BODY_BYTES,
        Kind::Response => MAX_CONTROL_BODY_BYTES + BLOCK_BYTES,
    };
    let body = reader.read_bytes("file message body length", body_limit)?;
    reader.finish()?;
    Ok((route, kind, body))
}
