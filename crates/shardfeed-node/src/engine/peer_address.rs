//! The text forms of a peer's address.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use shardfeed_core::PeerKey;

use super::Address;
use crate::{Error, Reason, Result};

/// The TCP port on which a node accepts peers by default.
pub(super) const DEFAULT_TCP_PORT: u16 = 7655;
const HTTPS_PORT: u16 = 443;
/// Precedes the `IP:port` of a native node that a browser dials by WebRTC.
const WEBRTC_PREFIX: &str = "webrtc:";
const URL_SCHEMES: [(&str, u16); 2] = [("https://", HTTPS_PORT), ("http://", 80)];

/// Which of a relay's ports an address names.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum AddressKind {
    /// The port for links over TCP.
    #[default]
    Tcp,
    /// The web port, which takes links over WebSockets. A browser can dial no other.
    Web,
}

/// A peer's `host:port`, or `KEY@host:port` to require its key. It is parsed from any [`PeerCode`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct PeerAddress {
    /// The key that the peer must prove. Without it, the first key seen is pinned.
    pub key: Option<PeerKey>,
    /// The host and port.
    pub address: String,
}

/// What a user enters to add a peer: `[KEY@]host:port`, the URL of a relay's app, or `URL/#peer=KEY@host:port`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct PeerCode {
    pub(super) key: Option<PeerKey>,
    /// One address, or one of each kind.
    pub(super) addresses: Vec<(AddressKind, Address)>,
}

impl PeerCode {
    /// Returns the code that opens a relay's app, and with which any device can add that relay.
    pub fn format_url(app_url: &str, peer_address: &str) -> String {
        format!("{app_url}/#peer={peer_address}")
    }

    /// Returns the address of `kind`, if the code has one.
    pub fn get_address(&self, kind: AddressKind) -> Option<&str> {
        let mut addresses = self.addresses.iter();
        addresses.find_map(|(listed_kind, address)| (*listed_kind == kind).then_some(&**address))
    }

    /// Returns the address of `kind`. Without one, it assumes the default port on the same host, except
    /// that a browser reaches the TCP address of an IP host by WebRTC, on the UDP port of that number.
    pub(super) fn select_address(&self, kind: AddressKind) -> PeerAddress {
        let derive_address = || {
            let other = &self.addresses[0].1;
            // WebRTC does not use the loopback interface.
            let accepts_webrtc = other.get_ip().is_some_and(|ip| !ip.is_loopback())
                && (self.key.is_some() || other.get_port() == Some(DEFAULT_TCP_PORT));
            match (kind, other.get_port()) {
                (AddressKind::Tcp, _) => other.with_port(DEFAULT_TCP_PORT).into(),
                (AddressKind::Web, _) if accepts_webrtc => format!("{WEBRTC_PREFIX}{other}"),
                (AddressKind::Web, Some(DEFAULT_TCP_PORT)) => other.with_port(HTTPS_PORT).into(),
                // A browser's user may enter the web port as `host:port`.
                _ => other.to_string(),
            }
        };
        PeerAddress {
            key: self.key,
            address: self
                .get_address(kind)
                .map_or_else(derive_address, Into::into),
        }
    }
}

impl FromStr for PeerCode {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let describe = |cause: &dyn fmt::Display| {
            Reason::InvalidAddress.to_error(format!("invalid peer address {text:?}: {cause}"))
        };
        let code = shardfeed_core::normalize_code(text);
        if code.contains("#/users/") {
            return Err(Reason::ProfileLinkAsAddress.to_error(format!(
                "invalid peer address {text:?}: it is a link to a person's profile, not to a relay"
            )));
        }
        let (mut key, mut tcp_part) = (None, Some(code.as_str()));
        let mut addresses: Vec<(AddressKind, Address)> = Vec::new();
        for (scheme, default_port) in URL_SCHEMES {
            if let Some(rest) = code.strip_prefix(scheme) {
                let authority = rest.split(['/', '#', '?']).next().unwrap_or(rest);
                let has_port = authority.contains(':') && !authority.ends_with(']');
                let port = if has_port {
                    String::new()
                } else {
                    format!(":{default_port}")
                };
                addresses.push((AddressKind::Web, format!("{authority}{port}").into()));
                tcp_part = rest.split_once("#peer=").map(|(_, part)| part);
            }
        }
        if let Some(mut address) = tcp_part {
            if let Some((key_text, rest)) = address.split_once('@') {
                key = Some(key_text.parse().map_err(|error| describe(&error))?);
                address = rest;
            }
            addresses.push((AddressKind::Tcp, address.into()));
        }
        if addresses.iter().any(|(_, address)| !address.is_valid()) {
            return Err(describe(
                &"expected HOST:PORT, KEY@HOST:PORT or a relay's URL in ASCII, with a port from 1 to 65535",
            ));
        }
        Ok(Self { key, addresses })
    }
}

impl FromStr for PeerAddress {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        Ok(text.parse::<PeerCode>()?.select_address(AddressKind::Tcp))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_code_gives_an_address_of_each_kind() {
        let key = PeerKey([0xab; 32]);
        let url = PeerCode::format_url("https://a.example:8443", &format!("{key}@[::1]:9"));
        for (text, expected_key, expected_addresses) in [
            (url.to_uppercase(), Some(key), ["[::1]:9", "a.example:8443"]),
            (
                format!("{key}@a.example:7655"),
                Some(key),
                ["a.example:7655", "a.example:443"],
            ),
            (
                "ｈｔｔｐｓ://a。example/#/chats\n".into(),
                None,
                ["a.example:7655", "a.example:443"],
            ),
            ("http://[::1]".into(), None, ["[::1]:7655", "[::1]:80"]),
            ("a.example:8443".into(), None, ["a.example:8443"; 2]),
            ("192.168.1.2:8443".into(), None, ["192.168.1.2:8443"; 2]),
            (
                "192.168.1.2:7655".into(),
                None,
                ["192.168.1.2:7655", "webrtc:192.168.1.2:7655"],
            ),
            (
                format!("{key}@[fd00::2]:9"),
                Some(key),
                ["[fd00::2]:9", "webrtc:[fd00::2]:9"],
            ),
        ] {
            let code: PeerCode = text.parse().unwrap();
            let addresses =
                [AddressKind::Tcp, AddressKind::Web].map(|kind| code.select_address(kind).address);
            assert_eq!(
                (code.key, addresses),
                (expected_key, expected_addresses.map(String::from))
            );
        }
    }

    #[test]
    fn malformed_codes_are_refused() {
        for text in [
            "",
            "a.example",
            "a:0",
            "https://",
            "https://a:99999",
            "https://.a",
            "https://user@a",
            "https://a/#peer=",
            "ftp://a:1",
            "https://a.example/#/users/ab",
        ] {
            assert!(text.parse::<PeerCode>().is_err(), "{text}");
        }
    }
}
