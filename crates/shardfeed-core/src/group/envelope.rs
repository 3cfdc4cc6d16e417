//! Invitations sealed for a user's inbox.

use serde::{Deserialize, Serialize};

use super::{EpochKey, Invitation};
use crate::codec::{Reader, decode_value, encode_value, write_bytes};
use crate::crypto::{
    DecryptionKey, EncryptionKey, HPKE_OVERHEAD_BYTES, open_deterministic, seal_deterministic,
};
use crate::{Secret, SeededRng, UserId};

const ENVELOPE_VERSION: u8 = 1;
const WRAPPED_KEY_BYTES: usize = 32 + HPKE_OVERHEAD_BYTES;
/// The plaintext is padded to a multiple of this, which hides the length of the group's name.
const PADDING_BLOCK_BYTES: usize = 1024;

/// The most devices that one envelope is sealed to.
pub const MAX_ENVELOPE_RECIPIENTS: usize = 16;

/// The plaintext of an envelope.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Envelope {
    /// The invitation.
    pub invitation: Invitation,
    /// Epoch secrets, for an invitee that may reach only a mirror.
    pub keys: Vec<EpochKey>,
}

impl Envelope {
    /// Encrypts the envelope to `device_keys`, the devices of `recipient`. The output names
    /// neither the sender nor the group. Keys of small order are skipped.
    pub fn seal(
        &self,
        recipient: &UserId,
        device_keys: impl Iterator<Item = EncryptionKey>,
        rng: &mut SeededRng,
    ) -> Vec<u8> {
        let content_key = Secret::generate(rng);
        let wrapped_keys: Vec<_> = device_keys
            .take(MAX_ENVELOPE_RECIPIENTS)
            .filter_map(|key| key.seal(&recipient.0, content_key.as_bytes(), rng).ok())
            .collect();
        let mut plaintext = Vec::new();
        write_bytes(&mut plaintext, &encode_value(self));
        plaintext.resize(plaintext.len().next_multiple_of(PADDING_BLOCK_BYTES), 0);
        [
            vec![ENVELOPE_VERSION, wrapped_keys.len() as u8],
            wrapped_keys.concat(),
            seal_deterministic(&content_key, &recipient.0, &plaintext),
        ]
        .concat()
    }

    /// Decrypts `sealed`. Returns `None` if it is malformed or not sealed to `key`.
    pub fn open(recipient: &UserId, key: &DecryptionKey, sealed: &[u8]) -> Option<Self> {
        let mut reader = Reader::new(sealed.strip_prefix(&[ENVELOPE_VERSION])?);
        let key_count = reader
            .read_count("recipient count", MAX_ENVELOPE_RECIPIENTS)
            .ok()?;
        let mut wrapped_keys = reader
            .read_slice(key_count * WRAPPED_KEY_BYTES)
            .ok()?
            .chunks(WRAPPED_KEY_BYTES);
        let key_bytes = wrapped_keys.find_map(|wrapped| key.open(&recipient.0, wrapped).ok())?;
        let content_key = Secret::from_bytes(key_bytes.try_into().ok()?);
        let plaintext =
            open_deterministic(&content_key, &recipient.0, reader.read_remaining()).ok()?;
        decode_value(
            Reader::new(&plaintext)
                .read_bytes("envelope", plaintext.len())
                .ok()?,
        )
        .ok()
    }
}
