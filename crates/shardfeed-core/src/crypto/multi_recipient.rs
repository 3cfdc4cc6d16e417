//! One ciphertext for many public keys.

use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::{DecryptionKey, EncryptionKey, open_deterministic, seal_deterministic};
use crate::{Secret, SeededRng};

/// A prefix of the id of a recipient, by which it finds its envelopes.
type Label = [u8; 8];

fn compute_label(recipient_id: &[u8; 32]) -> Label {
    std::array::from_fn(|index| recipient_id[index])
}

/// A body under a random key, and one HPKE envelope of that key per recipient. It names its
/// recipients.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct MultiRecipientCiphertext {
    envelopes: Vec<(Label, Vec<u8>)>,
    body: Vec<u8>,
}

impl MultiRecipientCiphertext {
    /// Encrypts `plaintext` to each id and key of `recipients`. An id may have several keys. Keys
    /// of small order are skipped.
    pub fn seal(
        context: &[u8],
        plaintext: &[u8],
        recipients: impl IntoIterator<Item = ([u8; 32], EncryptionKey)>,
        rng: &mut SeededRng,
    ) -> Self {
        let body_key = Secret::generate(rng);
        let envelopes = recipients.into_iter().filter_map(|(recipient_id, key)| {
            let envelope = key.seal(context, body_key.as_bytes(), rng).ok()?;
            Some((compute_label(&recipient_id), envelope))
        });
        Self {
            envelopes: envelopes.collect(),
            body: seal_deterministic(&body_key, context, plaintext),
        }
    }

    /// Decrypts the body. Returns `None` unless `key` opens an envelope of `recipient_id`.
    pub fn open(
        &self,
        context: &[u8],
        recipient_id: &[u8; 32],
        key: &DecryptionKey,
    ) -> Option<Zeroizing<Vec<u8>>> {
        let key_bytes = self
            .iter_envelopes(recipient_id)
            .find_map(|(_, envelope)| key.open(context, envelope).ok())?;
        let body_key = Secret::from_bytes(key_bytes.try_into().ok()?);
        let plaintext = open_deterministic(&body_key, context, &self.body).ok()?;
        Some(Zeroizing::new(plaintext))
    }

    /// Whether `recipient_id` has an envelope.
    pub fn has_recipient(&self, recipient_id: &[u8; 32]) -> bool {
        self.iter_envelopes(recipient_id).next().is_some()
    }

    /// Counts the envelopes of `recipient_id`.
    pub fn count_envelopes(&self, recipient_id: &[u8; 32]) -> usize {
        self.iter_envelopes(recipient_id).count()
    }

    /// Counts the envelopes of all recipients.
    pub fn count_all_envelopes(&self) -> usize {
        self.envelopes.len()
    }

    /// Returns a copy with only the envelopes of `recipient_id`.
    pub fn select_recipient(&self, recipient_id: &[u8; 32]) -> Self {
        Self {
            envelopes: self.iter_envelopes(recipient_id).cloned().collect(),
            body: self.body.clone(),
        }
    }

    fn iter_envelopes(&self, recipient_id: &[u8; 32]) -> impl Iterator<Item = &(Label, Vec<u8>)> {
        let label = compute_label(recipient_id);
        self.envelopes
            .iter()
            .filter(move |(held, _)| *held == label)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn each_recipient_opens_its_selection_and_no_other() {
        let rng = &mut SeededRng::seed_from_u64(1);
        let keys = [(); 3].map(|()| DecryptionKey::from_secret(&Secret::generate(rng)));
        let recipients = [1, 1, 2].map(|byte| [byte; 32]).into_iter();
        let recipients = recipients.zip(keys.iter().map(DecryptionKey::encryption_key));
        let sealed = MultiRecipientCiphertext::seal(b"context", b"text", recipients, rng);
        let selection = sealed.select_recipient(&[1; 32]);
        let can_open = |key| selection.open(b"context", &[1; 32], key).is_some();
        assert_eq!(keys.each_ref().map(can_open), [true, true, false]);
        assert!(!selection.has_recipient(&[2; 32]));
        assert_eq!(
            *sealed.open(b"context", &[2; 32], &keys[2]).unwrap(),
            b"text"
        );
        assert!(sealed.open(b"other", &[2; 32], &keys[2]).is_none());
    }
}
