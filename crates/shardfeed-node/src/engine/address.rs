//! Where a connection goes to or comes from.

use std::borrow::Borrow;
use std::fmt;
use std::net::IpAddr;
use std::num::NonZeroU16;
use std::ops::Deref;

use serde::{Deserialize, Serialize, Serializer};

const MAX_HOST_BYTES: usize = 255;

/// A parsed `host:port`. It is stored, sent, shown and ordered as the text that it was parsed from.
///
/// Any text converts, because a custom transport names its own sources, and an earlier release may have
/// stored an invalid address. Check [`is_valid`](Self::is_valid) on new input from a user or a peer.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(from = "String")]
pub struct Address {
    /// The first field, so that the derived order is that of the text, as [`Borrow`] requires.
    text: String,
    form: Form,
}

/// What the text of an [`Address`] names. It is never stored, so it can gain variants.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Form {
    HostAndPort { host_bytes: usize, port: NonZeroU16 },
    Invalid { host_bytes: usize },
}

impl Form {
    fn parse(text: &str) -> Self {
        let (host, port) = text.rsplit_once(':').unwrap_or((text, ""));
        let is_valid_host = host.len() <= MAX_HOST_BYTES
            && host
                .starts_with(|first: char| first.is_ascii_alphanumeric() || "[:_".contains(first))
            && (host.bytes())
                .all(|byte| byte.is_ascii_alphanumeric() || b".-_:[]%".contains(&byte));
        let host_bytes = host.len();
        match port.parse() {
            Ok(port) if is_valid_host => Self::HostAndPort { host_bytes, port },
            _ => Self::Invalid { host_bytes },
        }
    }
}

impl Address {
    /// Whether this is an ASCII host and a port from 1 to 65535.
    pub fn is_valid(&self) -> bool {
        !matches!(self.form, Form::Invalid { .. })
    }

    /// Returns the text before the port, with the brackets of an IPv6 address.
    pub fn get_host(&self) -> &str {
        let (Form::HostAndPort { host_bytes, .. } | Form::Invalid { host_bytes }) = self.form;
        &self.text[..host_bytes]
    }

    /// Returns the host without brackets, as a resolver takes it.
    pub fn get_unbracketed_host(&self) -> &str {
        self.get_host().trim_matches(['[', ']'])
    }

    /// Returns the port of a valid address.
    pub fn get_port(&self) -> Option<u16> {
        match self.form {
            Form::HostAndPort { port, .. } => Some(port.get()),
            Form::Invalid { .. } => None,
        }
    }

    /// Returns the address of `port` on the same host.
    pub fn with_port(&self, port: u16) -> Self {
        format!("{}:{port}", self.get_host()).into()
    }

    /// Whether the host is an IP address outside the private, link-local and loopback ranges.
    pub fn has_public_ip(&self) -> bool {
        self.get_ip().is_some_and(|ip| !is_local_ip(ip))
    }

    /// Returns the host without its zone, if it is an IP address.
    pub(super) fn get_ip(&self) -> Option<IpAddr> {
        let host = self.get_unbracketed_host();
        host.split_once('%').map_or(host, |(ip, _)| ip).parse().ok()
    }
}

/// The range of carrier NAT, 100.64.0.0/10, is not local: it spans a provider or a VPN.
pub(super) fn is_local_ip(ip: IpAddr) -> bool {
    let ip = ip.to_canonical();
    ip.is_loopback()
        || ip.is_unspecified()
        || match ip {
            IpAddr::V4(ip) => ip.is_private() || ip.is_link_local(),
            IpAddr::V6(ip) => ip.is_unique_local() || ip.is_unicast_link_local(),
        }
}

impl From<String> for Address {
    fn from(text: String) -> Self {
        let form = Form::parse(&text);
        Self { text, form }
    }
}

impl From<&str> for Address {
    fn from(text: &str) -> Self {
        text.to_owned().into()
    }
}

impl From<Address> for String {
    fn from(address: Address) -> Self {
        address.text
    }
}

impl Deref for Address {
    type Target = str;

    fn deref(&self) -> &str {
        &self.text
    }
}

impl Borrow<str> for Address {
    fn borrow(&self) -> &str {
        &self.text
    }
}

impl fmt::Display for Address {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.text.fmt(formatter)
    }
}

impl Serialize for Address {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.text.serialize(serializer)
    }
}

#[cfg(test)]
mod tests {
    use shardfeed_core::codec::{decode_value, encode_value};

    use super::*;

    #[test]
    fn any_text_has_a_host_and_keeps_its_encoding() {
        for (text, host, port) in [
            ("a.example:07655", "a.example", Some(7655)),
            ("[fe80::1%eth0]:1", "[fe80::1%eth0]", Some(1)),
            ("a.example:0", "a.example", None),
            ("村:1", "村", None),
            ("socket", "socket", None),
            ("", "", None),
        ] {
            let (address, bytes) = (Address::from(text), encode_value(&text));
            assert_eq!((address.get_host(), address.get_port()), (host, port));
            assert_eq!(address.is_valid(), port.is_some());
            assert_eq!(encode_value(&address), bytes);
            assert_eq!(decode_value::<Address>(&bytes).unwrap(), address);
        }
    }

    #[test]
    fn only_public_ip_addresses_are_public() {
        let local_hosts = "10.0.0.1 172.31.0.1 192.168.1.1 169.254.0.1 127.0.0.1 0.0.0.0 [::1] \
            [fd00::1] [fe80::1%eth0] [::ffff:192.168.1.1] a.example";
        let public_hosts = "203.0.113.1 172.32.0.1 100.64.0.1 [2001:db8::1] [2001:db8::1%2] \
            [::ffff:203.0.113.1]";
        for (hosts, expected) in [(local_hosts, false), (public_hosts, true)] {
            for host in hosts.split(' ') {
                let address = Address::from(format!("{host}:1"));
                assert_eq!(address.has_public_ip(), expected, "{host}");
            }
        }
    }
}
