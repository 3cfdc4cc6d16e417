//! The Noise XX handshake. Its three messages have fixed lengths, so they need no framing.

use std::time::Duration;

use shardfeed_core::{Hash, Instant, PeerKey, SeededRng};

use super::{
    AddressScope, LinkConfig, LinkError, RelayChoice, Release, ReturnPolicy, WIRE_VERSION,
    WIRE_VERSIONS,
};
use crate::{LinkKind, Locality, PeerInfo, Role, noise};

/// One byte of flags, and the sender's release.
const PAYLOAD_BYTES: usize = 1 + Release::ENCODED_BYTES;
/// The first message has no payload.
const MESSAGE_LENGTHS: [usize; 3] = [32, 96 + PAYLOAD_BYTES, 64 + PAYLOAD_BYTES];
const RELAY_FLAG: u8 = 1;
/// The initiator, a device, uses the responder as its relay.
const UPLINK_FLAG: u8 = 2;
/// The sender sees the peer at a public IP address.
const PUBLIC_ADDRESS_FLAG: u8 = 4;
/// The sender discovered the peer on its local network.
const DISCOVERED_FLAG: u8 = 8;
/// The bits from this one on are a relay's return delay in seconds.
const RETURN_DELAY_SHIFT: u8 = 4;
const MAX_RETURN_DELAY_S: u64 = 15;

fn encode_flags(config: &LinkConfig) -> u8 {
    let scope_flag = match config.address_scope {
        AddressScope::Discovered => DISCOVERED_FLAG,
        AddressScope::NotPublic => 0,
        AddressScope::Public => PUBLIC_ADDRESS_FLAG,
    };
    let delay_s = match config.return_policy {
        ReturnPolicy::Announce(delay) => delay.as_secs().min(MAX_RETURN_DELAY_S) as u8,
        _ => 0,
    };
    delay_s << RETURN_DELAY_SHIFT | scope_flag | if config.is_relay { RELAY_FLAG } else { 0 }
}

/// `combined_flags` is the union of the flags of both ends.
fn decode_locality(combined_flags: u8) -> Locality {
    match combined_flags & (PUBLIC_ADDRESS_FLAG | DISCOVERED_FLAG) {
        PUBLIC_ADDRESS_FLAG => Locality::Remote,
        _ => Locality::Local,
    }
}

pub(super) struct Handshake {
    noise: snow::HandshakeState,
    role: Role,
    flags: u8,
    release: Release,
    expected_key: Option<PeerKey>,
    relay_choice: RelayChoice,
    return_policy: ReturnPolicy,
    peer_wire_version: Option<u8>,
    /// What a peer with another wire version has sent after that version.
    refused_byte_count: usize,
    message_index: usize,
    last_sent_at: Instant,
}

impl Handshake {
    pub(super) fn start(
        now: Instant,
        config: &LinkConfig,
        rng: &mut SeededRng,
        output: &mut Vec<u8>,
    ) -> Result<Self, LinkError> {
        let prologue = [b"shardfeed link".as_slice(), &[WIRE_VERSION]].concat();
        let builder = noise::create_builder("XX", rng)
            .prologue(&prologue)?
            .local_private_key(config.static_secret.as_bytes())?;
        let mut handshake = Self {
            noise: match config.role {
                Role::Initiator => builder.build_initiator()?,
                Role::Responder => builder.build_responder()?,
            },
            role: config.role,
            flags: encode_flags(config),
            release: config.release,
            expected_key: config.expected_key,
            relay_choice: config.relay_choice.clone(),
            return_policy: config.return_policy,
            peer_wire_version: None,
            refused_byte_count: 0,
            message_index: 0,
            last_sent_at: now,
        };
        output.push(WIRE_VERSION);
        if config.role == Role::Initiator {
            handshake.write_message(now, &[], output)?;
        }
        Ok(handshake)
    }

    /// Consumes the complete messages of `unread`. Returns the peer once the handshake is finished.
    pub(super) fn advance(
        &mut self,
        now: Instant,
        unread: &mut &[u8],
        output: &mut Vec<u8>,
    ) -> Result<Option<(PeerInfo, Release)>, LinkError> {
        self.peer_wire_version = self
            .peer_wire_version
            .or_else(|| unread.split_off_first().copied());
        match self.peer_wire_version {
            None => return Ok(None),
            Some(WIRE_VERSION) => {}
            // The initiator closes the stream. Closing it here could discard this end's version unsent.
            Some(version) if self.role == Role::Responder && WIRE_VERSIONS.contains(&version) => {
                self.refused_byte_count += std::mem::take(unread).len();
                return Ok(None);
            }
            Some(version) => return Err(LinkError::UnsupportedVersion(version)),
        }
        while let Some(message) = unread.split_off(..MESSAGE_LENGTHS[self.message_index]) {
            let mut payload = [0; PAYLOAD_BYTES];
            self.noise.read_message(message, &mut payload)?;
            let [peer_flags, peer_release @ ..] = payload;
            self.message_index += 1;
            let round_trip_time = now - self.last_sent_at;
            // The initiator checks the pin before it reveals its own key.
            let key = self.check_peer_key()?;
            let delay_s = peer_flags >> RETURN_DELAY_SHIFT;
            if self.return_policy == ReturnPolicy::Wait && delay_s > 0 {
                return Err(LinkError::ReturnDelayed(Duration::from_secs(
                    delay_s.into(),
                )));
            }
            let [is_relay, is_peer_relay] =
                [self.flags, peer_flags].map(|flags| flags & RELAY_FLAG != 0);
            let is_chosen = match (self.role, &self.relay_choice) {
                (Role::Responder, _) => is_relay && key.is_some() && peer_flags & UPLINK_FLAG != 0,
                (Role::Initiator, _) if is_relay || !is_peer_relay => false,
                (Role::Initiator, RelayChoice::Any) => true,
                (Role::Initiator, RelayChoice::Keys(keys)) => {
                    key.is_some_and(|key| keys.contains(&key))
                }
            };
            if !self.noise.is_handshake_finished() {
                let mut payload = vec![self.flags | (u8::from(is_chosen) * UPLINK_FLAG)];
                self.release.encode(&mut payload);
                self.write_message(now, &payload, output)?;
            }
            if let Some(key) = key {
                let peer = PeerInfo {
                    key,
                    role: self.role,
                    handshake_hash: Hash(blake3::hash(self.noise.get_handshake_hash()).into()),
                    kind: if is_relay == is_peer_relay || is_chosen {
                        LinkKind::from_roles(is_relay, is_peer_relay, false)
                    } else {
                        LinkKind::Direct
                    },
                    locality: decode_locality(self.flags | peer_flags),
                    is_relay: is_peer_relay,
                    is_pinned: self.expected_key.is_some(),
                    round_trip_time,
                };
                return Ok(Some((peer, Release::decode(peer_release))));
            }
        }
        Ok(None)
    }

    /// Every release sends its version and a first message of the same length, and then waits. Other
    /// protocols, such as PROXY and SOCKS, also start with a small number.
    pub(super) fn get_refused_version(&self) -> Option<u8> {
        self.peer_wire_version
            .filter(|_| self.refused_byte_count == MESSAGE_LENGTHS[0])
    }

    pub(super) fn into_transport(self) -> Result<snow::TransportState, LinkError> {
        Ok(self.noise.into_transport_mode()?)
    }

    fn check_peer_key(&self) -> Result<Option<PeerKey>, LinkError> {
        let key = self
            .noise
            .get_remote_static()
            .and_then(|key| key.try_into().ok())
            .map(PeerKey);
        match (self.expected_key, key) {
            (Some(expected), Some(actual)) if expected != actual => {
                Err(LinkError::KeyMismatch { expected, actual })
            }
            _ => Ok(key),
        }
    }

    fn write_message(
        &mut self,
        now: Instant,
        payload: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<(), LinkError> {
        let mut message = [0; 128];
        let length = self.noise.write_message(payload, &mut message)?;
        output.extend_from_slice(&message[..length]);
        self.message_index += 1;
        self.last_sent_at = now;
        Ok(())
    }
}
