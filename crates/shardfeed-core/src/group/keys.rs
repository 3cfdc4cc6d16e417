//! Epoch secrets, the keys derived from them, and message sealing.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::crypto::{
    CryptoError, DecryptionKey, TAG_BYTES, open_deterministic, open_stored, seal_deterministic,
};
use crate::{Hash, Secret, SeededRng, UserId};

/// The length of the epoch id prefix that starts a sealed message.
const EPOCH_PREFIX_BYTES: usize = 2;

/// The bytes that sealing adds to a message.
pub const SEALED_OVERHEAD_BYTES: usize = EPOCH_PREFIX_BYTES + TAG_BYTES;

/// Identifies an epoch and commits to its keys.
pub type EpochId = Hash;

/// What a device holds of one epoch.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum EpochKey {
    /// The epoch secret, which yields the sync key and the read key.
    Secret(Secret),
    /// The sync key alone. It lets a mirror replicate ciphertext.
    SyncOnly(Secret),
}

impl EpochKey {
    /// Draws the secret of a new epoch.
    pub fn generate(rng: &mut SeededRng) -> Self {
        Self::Secret(Secret::generate(rng))
    }

    /// Whether this key decrypts messages.
    pub fn can_read(&self) -> bool {
        matches!(self, Self::Secret(_))
    }

    /// Computes the epoch id.
    pub fn compute_epoch_id(&self) -> EpochId {
        self.derive_sync_key().compute_mac("epoch id", &[])
    }

    /// Derives the key of the epoch's data sessions and multicast frames.
    pub fn derive_sync_key(&self) -> Secret {
        match self {
            Self::Secret(secret) => secret.derive_secret("epoch sync key", &[]),
            Self::SyncOnly(sync_key) => sync_key.clone(),
        }
    }

    /// Returns the part of this key that a mirror may hold.
    pub fn to_sync_only(&self) -> Self {
        Self::SyncOnly(self.derive_sync_key())
    }

    /// Encrypts `content` written by `author`. Returns `None` for a sync-only key.
    pub fn seal_content(&self, author: &UserId, content: &[u8]) -> Option<Vec<u8>> {
        let sealed = seal_deterministic(&self.derive_read_key()?, &author.0, content);
        Some([&self.compute_epoch_id().0[..EPOCH_PREFIX_BYTES], &sealed].concat())
    }

    /// Reverses [`Self::seal_content`]. Returns `None` unless `author` sealed `body` under this key.
    pub fn open_content(&self, author: &UserId, body: &[u8]) -> Option<Vec<u8>> {
        self.open_body(author, body, open_stored)
    }

    /// Like [`Self::open_content`], but only if [`Self::seal_content`] restores `body`, which
    /// excludes entry format 1.
    pub(crate) fn open_resealable_content(&self, author: &UserId, body: &[u8]) -> Option<Vec<u8>> {
        self.open_body(author, body, open_deterministic)
    }

    fn open_body(
        &self,
        author: &UserId,
        body: &[u8],
        open: impl Fn(&Secret, &[u8], &[u8]) -> Result<Vec<u8>, CryptoError>,
    ) -> Option<Vec<u8>> {
        let sealed = body.strip_prefix(&self.compute_epoch_id().0[..EPOCH_PREFIX_BYTES])?;
        open(&self.derive_read_key()?, &author.0, sealed).ok()
    }

    /// Derives the key of the epoch's packed batches. Returns `None` for a sync-only key.
    pub fn derive_batch_key(&self) -> Option<Secret> {
        Some(
            self.derive_read_key()?
                .derive_secret("epoch batch key", &[]),
        )
    }

    /// Derives the key of the epoch's file transfers. Returns `None` for a sync-only key.
    pub fn derive_file_key(&self) -> Option<Secret> {
        Some(self.derive_read_key()?.derive_secret("epoch file key", &[]))
    }

    /// Derives the sync key of a user's private shards from an epoch of the own-devices group. Returns
    /// `None` for a sync-only key.
    pub fn derive_shard_key(&self) -> Option<Secret> {
        Some(
            self.derive_read_key()?
                .derive_secret("private shards sync key", &[]),
        )
    }

    /// Derives the key that opens the requests to join through the epoch's group links. Returns `None`
    /// for a sync-only key.
    pub fn derive_request_key(&self) -> Option<DecryptionKey> {
        let secret = self
            .derive_read_key()?
            .derive_secret("join request key", &[]);
        Some(DecryptionKey::from_secret(&secret))
    }

    fn derive_read_key(&self) -> Option<Secret> {
        match self {
            Self::Secret(secret) => Some(secret.derive_secret("epoch read key", &[])),
            Self::SyncOnly(_) => None,
        }
    }
}

/// The epoch keys that a device holds for one group.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochKeys(BTreeMap<EpochId, EpochKey>);

impl EpochKeys {
    /// Adds `key` unless an equal or stronger one is held. Returns whether it was added.
    pub fn insert(&mut self, key: EpochKey) -> bool {
        let epoch_id = key.compute_epoch_id();
        let is_new = self
            .get(&epoch_id)
            .is_none_or(|held| key.can_read() && !held.can_read());
        if is_new {
            self.0.insert(epoch_id, key);
        }
        is_new
    }

    /// Returns the key of `epoch_id`.
    pub fn get(&self, epoch_id: &EpochId) -> Option<&EpochKey> {
        self.0.get(epoch_id)
    }

    /// Iterates in the order of epoch ids.
    pub fn iter(&self) -> impl Iterator<Item = (&EpochId, &EpochKey)> {
        self.0.iter()
    }

    /// Whether no key is held.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Decrypts a message by `author`. Returns `None` if no held secret authenticates it.
    pub fn open_content(&self, author: &UserId, body: &[u8]) -> Option<Vec<u8>> {
        let prefix = body.get(..EPOCH_PREFIX_BYTES)?;
        let mut lower_bound = EpochId::default();
        lower_bound.0[..EPOCH_PREFIX_BYTES].copy_from_slice(prefix);
        self.0
            .range(lower_bound..)
            .take_while(|(epoch_id, _)| epoch_id.0.starts_with(prefix))
            .find_map(|(_, key)| key.open_content(author, body))
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    const AUTHOR: UserId = UserId([1; 32]);

    #[test]
    fn only_the_epoch_secret_opens_a_message() {
        let key = EpochKey::generate(&mut SeededRng::seed_from_u64(1));
        let body = key.seal_content(&AUTHOR, b"text").unwrap();
        assert_eq!(body.len(), 4 + SEALED_OVERHEAD_BYTES);

        let mut keys = EpochKeys::default();
        assert!(keys.insert(key.to_sync_only()));
        assert_eq!(keys.open_content(&AUTHOR, &body), None);
        assert!(keys.insert(key.clone()));
        assert!(!keys.insert(key.to_sync_only()));
        assert_eq!(keys.open_content(&AUTHOR, &body).unwrap(), b"text");
        assert_eq!(keys.open_content(&UserId([2; 32]), &body), None);
        assert_eq!(keys.open_content(&AUTHOR, &body[..1]), None);
    }

    #[test]
    fn epochs_with_a_common_prefix_both_open() {
        let rng = &mut SeededRng::seed_from_u64(1);
        let mut keys = EpochKeys::default();
        for _ in 0..2000 {
            keys.insert(EpochKey::generate(rng));
        }
        let prefixes: std::collections::BTreeSet<_> =
            keys.iter().map(|(id, _)| &id.0[..2]).collect();
        assert!(prefixes.len() < 2000);
        for (_, key) in keys.iter() {
            let body = key.seal_content(&AUTHOR, b"text").unwrap();
            assert_eq!(keys.open_content(&AUTHOR, &body).unwrap(), b"text");
        }
    }
}
