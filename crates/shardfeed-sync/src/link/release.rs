//! What each end of a link says about its release in the handshake.
//!
//! A change to an existing frame needs a new [`WIRE_VERSION`](super::WIRE_VERSION), which splits the
//! network until all have upgraded. A new frame needs only a bit in [`Features`].

use std::fmt;

/// A set of optional frames. A node sends one only to a peer that announced it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Features(pub u32);

impl Features {
    /// The features of this release. Every frame of the current wire version is required so far.
    pub const SUPPORTED: Self = Self(0);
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
