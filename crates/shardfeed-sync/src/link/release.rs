//! What each end of a link says about its release in the handshake.
//!
//! A change to an existing frame needs a new [`WIRE_VERSION`](super::WIRE_VERSION), which splits the
//! network until all have upgraded. A new frame needs only a bit in [`Features`].

use std::fmt;

use super::Protocol;

/// A set of optional frames. A node sends one only to a peer that announced it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Features(pub u32);

impl Features {
    /// [`Protocol::Directory`].
    pub const DIRECTORY: Self = Self(1);
    /// [`Protocol::RelayInfo`].
    pub const RELAY_INFO: Self = Self(1 << 1);
    /// The directory message that asks for the age of keyring entries.
    pub const KEYRING_QUERY: Self = Self(1 << 4);
    /// The directory messages that ask for single public entries, and for the deletions in excerpts.
    pub const ENTRY_QUERY: Self = Self(1 << 5);
    /// The features of this release.
    pub const SUPPORTED: Self =
        Self(Self::DIRECTORY.0 | Self::RELAY_INFO.0 | Self::KEYRING_QUERY.0 | Self::ENTRY_QUERY.0);

    /// Whether this set includes all of `other`.
    pub fn contains(self, other: Self) -> bool {
        self.0 & other.0 == other.0
    }

    pub(super) fn allows_protocol(self, protocol: Protocol) -> bool {
        match protocol {
            Protocol::Directory => self.contains(Self::DIRECTORY),
            Protocol::RelayInfo => self.contains(Self::RELAY_INFO),
            Protocol::Session | Protocol::Router | Protocol::File => true,
        }
    }
}

/// The major, minor and patch number of a release. It is only displayed; no protocol rule uses it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Version(pub [u8; 3]);

impl fmt::Display for Version {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [major, minor, patch] = self.0;
        write!(formatter, "{major}.{minor}.{patch}")
    }
}

/// A node's version, and the optional frames that it accepts.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Release {
    /// The version of the program.
    pub version: Version,
    /// It may have bits that this release does not know.
    pub features: Features,
}

const fn parse_version_number(text: &str) -> u8 {
    match u8::from_str_radix(text, 10) {
        Ok(number) => number,
        Err(_) => panic!("each number of the package version must be below 256"),
    }
}

impl Release {
    /// This build.
    pub const CURRENT: Self = Self {
        version: Version([
            parse_version_number(env!("CARGO_PKG_VERSION_MAJOR")),
            parse_version_number(env!("CARGO_PKG_VERSION_MINOR")),
            parse_version_number(env!("CARGO_PKG_VERSION_PATCH")),
        ]),
        features: Features::SUPPORTED,
    };
    pub(super) const ENCODED_BYTES: usize = 7;

    pub(super) fn encode(self, output: &mut Vec<u8>) {
        output.extend(self.version.0);
        output.extend(self.features.0.to_le_bytes());
    }

    pub(super) fn decode([major, minor, patch, features @ ..]: [u8; Self::ENCODED_BYTES]) -> Self {
        Self {
            version: Version([major, minor, patch]),
            features: Features(u32::from_le_bytes(features)),
        }
    }
}
