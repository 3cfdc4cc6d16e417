//! The messages between a browser device and its relay.

use std::fmt;
use std::str::FromStr;

use data_encoding::HEXLOWER_PERMISSIVE as HEX;
use serde::{Deserialize, Serialize};
use shardfeed_core::PeerKey;
use shardfeed_core::codec::{DecodeError, decode_value};

/// The largest number of keys in each list of a [`Request`].
pub(super) const MAX_LISTED_KEY_COUNT: usize = 16;
const MAX_CANDIDATE_COUNT: usize = 4;
/// RFC 8839 allows 256 characters. Browsers use at most 32.
const MAX_CREDENTIAL_BYTES: usize = 64;
const MAX_MESSAGE_BYTES: usize = 512;

/// The first 8 bytes of a peer key.
pub(super) type KeyPrefix = [u8; 8];

pub(super) fn get_key_prefix(key: &PeerKey) -> KeyPrefix {
    *key.0.first_chunk().expect("a peer key has 32 bytes")
}

/// The parameters of one end of a WebRTC connection. Its candidates are random mDNS names, which
/// resolve only on the sender's LAN; it cannot hold an IP address.
///
/// The text form is `UFRAG,PASSWORD,FINGERPRINT,UUID.local:PORT[,...]`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Description {
    username_fragment: String,
    password: String,
    /// The SHA-256 hash of the DTLS certificate.
    fingerprint: [u8; 32],
    /// The UUID of each name, and its UDP port.
    candidates: Vec<([u8; 16], u16)>,
}

impl Description {
    fn is_valid(&self) -> bool {
        let is_credential = |text: &String| {
            (1..=MAX_CREDENTIAL_BYTES).contains(&text.len())
                && (text.bytes()).all(|byte| byte.is_ascii_alphanumeric() || b"+/".contains(&byte))
        };
        is_credential(&self.username_fragment)
            && is_credential(&self.password)
            && (1..=MAX_CANDIDATE_COUNT).contains(&self.candidates.len())
    }

    fn parse(text: &str) -> Option<Self> {
        fn decode_hex<const N: usize>(text: &str) -> Option<[u8; N]> {
            HEX.decode(text.as_bytes()).ok()?.try_into().ok()
        }
        let parse_candidate = |candidate: &str| {
            let (uuid, port) = candidate.split_once(".local:")?;
            Some((decode_hex(&uuid.replace('-', ""))?, port.parse().ok()?))
        };
        let mut fields = text.split(',');
        let description = Self {
            username_fragment: fields.next()?.into(),
            password: fields.next()?.into(),
            fingerprint: decode_hex(fields.next()?)?,
            candidates: (fields.filter_map(parse_candidate))
                .take(MAX_CANDIDATE_COUNT)
                .collect(),
        };
        description.is_valid().then_some(description)
    }
}

impl FromStr for Description {
    type Err = DecodeError;

    /// Omits the candidates that are not mDNS names, and fails if none is left.
    fn from_str(text: &str) -> Result<Self, DecodeError> {
        Self::parse(text).ok_or(DecodeError::Invalid("WebRTC description"))
    }
}

impl fmt::Display for Description {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (username_fragment, password) = (&self.username_fragment, &self.password);
        let fingerprint = HEX.encode(&self.fingerprint);
        write!(formatter, "{username_fragment},{password},{fingerprint}")?;
        for (uuid, port) in &self.candidates {
            let groups = [0..4, 4..6, 6..8, 8..10, 10..16].map(|range| HEX.encode(&uuid[range]));
            write!(formatter, ",{}.local:{port}", groups.join("-"))?;
        }
        Ok(())
    }
}

/// A device's neighbours. It also registers the device for the requests of others.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Request {
    /// The devices to which it has a WebRTC link.
    pub(super) linked: Vec<KeyPrefix>,
    /// Those to which it had one, most recent first.
    pub(super) remembered: Vec<KeyPrefix>,
    /// Whether it asks for introductions, instead of only updating the lists.
    pub(super) is_soliciting: bool,
}

/// One step of an introduction.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Signal {
    /// The relay asks a device for an offer.
    Invite {
        /// Whether the two devices have no common history, so that they may well be on different LANs.
        is_probe: bool,
    },
    /// From the invited device, through the relay, to the other.
    Offer(Description),
    /// The reply to an offer.
    Answer(Description),
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Message {
    Request(Request),
    /// The relay's random id of the introduction, and its next step.
    Signal(u32, Signal),
}

impl Message {
    pub(super) fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let error = DecodeError::Invalid("introduction message");
        if bytes.len() > MAX_MESSAGE_BYTES {
            return Err(error);
        }
        let message = decode_value(bytes)?;
        let is_valid = match &message {
            Self::Request(request) => {
                request.linked.len().max(request.remembered.len()) <= MAX_LISTED_KEY_COUNT
            }
            Self::Signal(_, Signal::Invite { .. }) => true,
            Self::Signal(_, Signal::Offer(description) | Signal::Answer(description)) => {
                description.is_valid()
            }
        };
        is_valid.then_some(message).ok_or(error)
    }
}

#[cfg(test)]
pub(super) mod tests {
    use shardfeed_core::codec::encode_value;

    use super::*;

    const CANDIDATE: &str = "0f1e2d3c-4b5a-4978-8796-a5b4c3d2e1f0.local:50000";

    fn format_description(candidates: &str) -> String {
        format!("Ab+/,{},{},{candidates}", "p".repeat(24), "ab".repeat(32))
    }

    pub(in super::super) fn create_description() -> Description {
        format_description(CANDIDATE).parse().unwrap()
    }

    #[test]
    fn description_keeps_only_mdns_candidates() {
        let other_candidates = "192.168.1.2:9,[2001:db8::1]:9,router.local:9,a.example:9";
        let text = format_description(&format!("{other_candidates},{CANDIDATE}"));
        let description: Description = text.parse().unwrap();
        assert_eq!(description.to_string(), format_description(CANDIDATE));
        assert!((format_description(other_candidates).parse::<Description>()).is_err());
    }

    #[test]
    fn messages_beyond_the_limits_do_not_decode() {
        let create_offer = |modify: fn(&mut Description)| {
            let mut description = create_description();
            modify(&mut description);
            Message::Signal(1, Signal::Offer(description))
        };
        let valid = create_offer(|_| {});
        assert_eq!(Message::decode(&encode_value(&valid)).unwrap(), valid);
        for message in [
            create_offer(|offer| offer.password = "p\r\na=candidate:1".into()),
            create_offer(|offer| offer.username_fragment = "u".repeat(65)),
            create_offer(|offer| offer.candidates.clear()),
            create_offer(|offer| offer.candidates = vec![([0; 16], 1); 5]),
            Message::Request(Request {
                remembered: vec![[0; 8]; 17],
                ..Request::default()
            }),
        ] {
            assert!(
                Message::decode(&encode_value(&message)).is_err(),
                "{message:?}"
            );
        }
    }
}
