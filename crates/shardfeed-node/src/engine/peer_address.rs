//! The text form of a peer's address.

use std::fmt;
use std::str::FromStr;

use shardfeed_core::PeerKey;

use crate::{Error, Result};

/// A peer's `host:port`, or `KEY@host:port` to require its key.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct PeerAddress {
    /// The key that the peer must prove. Without it, the first key seen is pinned.
    pub key: Option<PeerKey>,
    /// The host and port.
    pub address: String,
}

impl FromStr for PeerAddress {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let describe = |cause: &dyn fmt::Display| {
            crate::Reason::InvalidAddress
                .to_error(format!("invalid peer address {text:?}: {cause}"))
        };
        let code = shardfeed_core::normalize_code(text);
        let (key, address) = match code.split_once('@') {
            Some((key, address)) => (
                Some(key.parse().map_err(|error| describe(&error))?),
                address,
            ),
            None => (None, code.as_str()),
        };
        let is_valid_host = |host: &str| {
            (1..=255).contains(&host.len())
                && host
                    .bytes()
                    .all(|byte| byte.is_ascii_alphanumeric() || b".-_:[]%".contains(&byte))
        };
        match address.rsplit_once(':') {
            Some((host, port))
                if is_valid_host(host) && port.parse::<std::num::NonZeroU16>().is_ok() =>
            {
                Ok(Self {
                    key,
                    address: address.to_owned(),
                })
            }
            _ => Err(describe(
                &"expected HOST:PORT or KEY@HOST:PORT in ASCII, with a port from 1 to 65535",
            )),
        }
    }
}

impl fmt::Display for PeerAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.key {
            Some(key) => write!(formatter, "{key}@{}", self.address),
            None => formatter.write_str(&self.address),
        }
    }
}
