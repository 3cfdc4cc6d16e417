//! Announcing the leaf logs of one device.

use std::collections::BTreeMap;

use super::leaf::encode_leaf_path;
use super::{
    Announcement, DeviceKeys, LeafDescriptor, LeafKind, LeafSpec, Mmr, ShardDescriptor, ShardEntry,
    ShardIndex, TreeError, Verified, VerifiedShardEntry,
};
use crate::UserId;
use crate::crypto::{Signature, SigningKey};
use crate::log::LogWriter;

/// Writes the shards of one device in one generation. Its output is deterministic.
#[derive(Debug, Clone)]
pub struct TreeWriter {
    user_id: UserId,
    device: DeviceKeys,
    generation: u64,
    histories: BTreeMap<ShardIndex, Mmr>,
}

fn derive_leaf_key(
    device: &DeviceKeys,
    shard: &ShardDescriptor,
    kind: &super::LeafKind,
    instance: u32,
) -> SigningKey {
    let path = encode_leaf_path(shard, kind, instance);
    SigningKey::from_secret(&device.secret().derive_secret("leaf signing key", &path))
}

impl TreeWriter {
    /// Creates a writer whose shards are empty.
    pub fn new(user_id: UserId, device: DeviceKeys, generation: u64) -> Self {
        Self {
            user_id,
            device,
            generation,
            histories: BTreeMap::new(),
        }
    }

    /// Computes the shard that announces `spec`.
    pub fn locate_shard(&self, spec: &LeafSpec) -> ShardDescriptor {
        ShardDescriptor {
            user_id: self.user_id,
            device_id: self.device.device_id(),
            generation: self.generation,
            index: spec.compute_shard_index(&self.user_id),
        }
    }

    /// Continues the shard with `index` after the entries in `history`.
    pub fn resume_shard(&mut self, index: ShardIndex, history: Mmr) {
        self.histories.insert(index, history);
    }

    /// Derives the log of `spec` and a writer at its start, whether or not it has been announced.
    pub fn derive_log(&self, spec: &LeafSpec) -> (LeafDescriptor, LogWriter) {
        let shard = self.locate_shard(spec);
        let key = derive_leaf_key(&self.device, &shard, &spec.kind, spec.instance);
        let leaf =
            LeafDescriptor::new(shard, spec.kind.clone(), spec.instance, key.verifying_key());
        let writer = LogWriter::new(leaf.log_id, key);
        (leaf, writer)
    }

    /// Derives a writer at the start of `leaf`, which `device` announced in any generation.
    pub fn derive_writer(device: &DeviceKeys, leaf: &LeafDescriptor) -> LogWriter {
        LogWriter::new(
            leaf.log_id,
            derive_leaf_key(device, &leaf.shard, &leaf.kind, leaf.instance),
        )
    }

    /// Appends the announcement of `spec` to its shard. Also returns [`Self::derive_log`].
    pub fn announce_log(
        &mut self,
        spec: &LeafSpec,
    ) -> Result<(VerifiedShardEntry, LeafDescriptor, LogWriter), TreeError> {
        let (leaf, writer) = self.derive_log(spec);
        let announcement = match (&spec.kind, &spec.announcement_key) {
            (LeafKind::Public(purpose), _) => Announcement::Public {
                purpose: purpose.clone(),
                instance: leaf.instance,
                key: leaf.key,
            },
            (_, key) => {
                Announcement::seal(&leaf, key.as_ref().expect("a group's LeafSpec has a key"))
            }
        };
        let history = self.histories.entry(leaf.shard.index).or_default();
        let entry = ShardEntry {
            shard: leaf.shard,
            sequence: history.leaf_count() + 1,
            history_root: history.compute_root(),
            announcement,
            signature: Signature::PLACEHOLDER,
        };
        let entry = Verified::sign(entry, |entry, hash| {
            entry.signature = self.device.signing_key().sign_hash(hash)
        })?;
        history.push(entry.hash());
        Ok((entry, leaf, writer))
    }
}
