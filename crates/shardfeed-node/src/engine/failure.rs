//! Why a link or a dial ended.

use std::fmt::Display;
use std::io;
use std::time::Duration;

use serde::Serialize;
use shardfeed_core::PeerKey;
use shardfeed_sync::link::{LinkError, WIRE_VERSIONS};

/// The cause of a peer's last error, for programs and translations.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum PeerErrorCode {
    /// The host name could not be resolved.
    DnsFailure,
    /// The host answered, but nothing listens on the port.
    ConnectionRefused,
    /// There is no route to the host, or it did not answer.
    Unreachable,
    /// The peer runs an incompatible release, or is not a Shardfeed node.
    IncompatibleVersion,
    /// The peer's key differs from the one in its address.
    KeyMismatch,
    /// The port accepted the connection, but the handshake failed.
    HandshakeFailure,
    /// The address leads to this node.
    OwnAddress,
    /// An established link ended or stopped answering.
    ConnectionLost,
}

#[derive(Clone)]
pub(super) struct LinkFailure {
    /// `None` if the stage that the link had reached tells the cause.
    pub(super) code: Option<PeerErrorCode>,
    pub(super) message: String,
    /// The key that the peer proved instead of the expected one.
    pub(super) actual_key: Option<PeerKey>,
    /// The wire version of a peer that runs an incompatible release.
    pub(super) wire_version: Option<u8>,
    /// How long the relay asked this device to stay with its sibling.
    pub(super) return_delay: Option<Duration>,
}

impl LinkFailure {
    pub(super) fn new(reason: &dyn Display) -> Self {
        Self {
            code: None,
            message: reason.to_string(),
            actual_key: None,
            wire_version: None,
            return_delay: None,
        }
    }

    pub(super) fn with_code(code: PeerErrorCode, reason: &dyn Display) -> Self {
        Self {
            code: Some(code),
            ..Self::new(reason)
        }
    }
}

impl From<io::Error> for LinkFailure {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::NotFound => Self::with_code(PeerErrorCode::DnsFailure, &error),
            io::ErrorKind::ConnectionRefused => {
                Self::with_code(PeerErrorCode::ConnectionRefused, &error)
            }
            _ => Self::new(&error),
        }
    }
}

impl From<LinkError> for LinkFailure {
    fn from(error: LinkError) -> Self {
        match error {
            LinkError::UnsupportedVersion(version) => Self {
                wire_version: WIRE_VERSIONS.contains(&version).then_some(version),
                ..Self::with_code(PeerErrorCode::IncompatibleVersion, &error)
            },
            LinkError::ReturnDelayed(delay) => Self {
                return_delay: Some(delay),
                ..Self::new(&error)
            },
            LinkError::KeyMismatch { actual, .. } => Self {
                actual_key: Some(actual),
                ..Self::with_code(PeerErrorCode::KeyMismatch, &error)
            },
            _ => Self::new(&error),
        }
    }
}
