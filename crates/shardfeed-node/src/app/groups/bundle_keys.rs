//! Passing epoch keys in bundles, so that a rekey does not lock out members who have no link.
//!
//! The rules are those of the control channel: a key goes only to a device on the roster, a mirror
//! gets no read key, and a receiver keeps only keys that an operation commits to.

use shardfeed_core::codec::{decode_value, encode_value};
use shardfeed_core::crypto::{open_stored, seal_deterministic};
use shardfeed_core::group::{EpochKey, Role};
use shardfeed_core::{GroupId, Secret, Topic};
use zeroize::Zeroizing;

use super::GroupState;
use super::record::GroupRecord;
use crate::{App, Result};

fn build_sealing_context(group_id: GroupId) -> Vec<u8> {
    [b"shardfeed v1 bundle epoch key".as_slice(), &group_id.0].concat()
}

/// Derives the key that seals a group's other epoch keys. The sync key alone yields another one.
fn derive_wrapping_key(current_key: &EpochKey) -> Secret {
    let (EpochKey::Secret(secret) | EpochKey::SyncOnly(secret)) = current_key;
    secret.derive_secret("bundle wrapping key", &[])
}

impl App {
    /// Lists the control keys and sync keys of this device's groups, and the keys of its private shards.
    pub(crate) fn list_bundle_keys(&self) -> Vec<Secret> {
        let records = self.groups.registry.iter().map(|(_, record)| record);
        let own_record = self.find_member_record(&Topic::PrivateShards(self.get_user_id()));
        let own_keys = own_record.into_iter().flat_map(|record| record.keys.iter());
        records
            .filter(|record| record.state == GroupState::Member)
            .flat_map(|record| {
                let sync_keys = record.keys.iter().map(|(_, key)| key.derive_sync_key());
                sync_keys.chain([record.descriptor.derive_control_key()])
            })
            .chain(own_keys.filter_map(|(_, key)| key.derive_shard_key()))
            .collect()
    }

    /// Returns the record of the group whose key covers the private `topic`, if this device is a
    /// member.
    fn find_member_record(&self, topic: &Topic) -> Option<&GroupRecord> {
        let group_id = match topic {
            Topic::Group(group_id) => *group_id,
            Topic::PrivateShards(user_id) if *user_id == self.get_user_id() => {
                self.get_own_devices_group_id()?
            }
            _ => return None,
        };
        self.get_record(group_id)
            .ok()
            .filter(|record| record.state == GroupState::Member)
    }

    /// Whether this device may hold the private `topic`, even while it lacks the current key.
    pub(crate) fn is_topic_member(&self, topic: &Topic) -> bool {
        self.find_member_record(topic).is_some()
    }

    /// Returns the key that seals the private `topic`. A mirror cannot derive that of the private shards.
    pub(crate) fn find_bundle_key(&self, topic: &Topic) -> Option<Secret> {
        let key = self.find_member_record(topic)?.get_current_key()?;
        match topic {
            Topic::PrivateShards(_) => key.derive_shard_key(),
            _ => Some(key.derive_sync_key()),
        }
    }

    /// Lists the epoch secrets of each mirrored group. A new device cannot get those from the mirror.
    pub(crate) fn list_mirrored_secrets(&self) -> Vec<(GroupId, Vec<EpochKey>)> {
        let groups = self.groups.registry.iter();
        groups
            .filter(|(_, record)| {
                record.mirror_count > 0 && record.require_role(Role::Member).is_ok()
            })
            .map(|(group_id, record)| {
                let keys = record.keys.iter().map(|(_, key)| key);
                (
                    group_id,
                    keys.filter(|key| key.can_read()).cloned().collect(),
                )
            })
            .collect()
    }

    /// Returns the current key if the group has had another one, which a member may still be using.
    fn get_key_after_rekey(&self, group_id: GroupId) -> Result<Option<EpochKey>> {
        let record = self.get_record(group_id)?;
        Ok(record
            .get_current_key()
            .filter(|_| record.keys.iter().count() > 1)
            .cloned())
    }

    /// Seals the current key to each device on the roster that has a log in the group. Also returns
    /// the control key, under which the results travel.
    pub(crate) fn seal_current_key(&mut self, group_id: GroupId) -> Result<(Secret, Vec<Vec<u8>>)> {
        let control_key = self.get_record(group_id)?.descriptor.derive_control_key();
        let Some(current_key) = self.get_key_after_rekey(group_id)? else {
            return Ok((control_key, Vec::new()));
        };
        let mut sealed_keys = Vec::new();
        for (_, encryption_key, role) in self.list_key_recipients(group_id, |_| true)? {
            let key = if role == Role::Mirror {
                current_key.to_sync_only()
            } else {
                current_key.clone()
            };
            let plaintext = Zeroizing::new(encode_value(&key));
            sealed_keys.extend(
                encryption_key
                    .seal(&build_sealing_context(group_id), &plaintext, &mut self.rng)
                    .ok(),
            );
        }
        Ok((control_key, sealed_keys))
    }

    /// Seals every held epoch key under the current one.
    pub(crate) fn seal_epoch_keys(&self, group_id: GroupId) -> Result<Vec<Vec<u8>>> {
        let Some(current_key) = self.get_key_after_rekey(group_id)? else {
            return Ok(Vec::new());
        };
        let seal_key = |key: &EpochKey| {
            // A mirror holds the sync key, so no read key may be sealed under it.
            let key = if current_key.can_read() {
                key.clone()
            } else {
                key.to_sync_only()
            };
            seal_deterministic(
                &derive_wrapping_key(&current_key),
                &group_id.0,
                &Zeroizing::new(encode_value(&key)),
            )
        };
        Ok(self
            .get_record(group_id)?
            .keys
            .iter()
            .map(|(_, key)| seal_key(key))
            .collect())
    }

    /// Opens a result of [`Self::seal_current_key`] if it is addressed to this device.
    pub(crate) fn open_current_key(&self, group_id: GroupId, sealed: &[u8]) -> Option<EpochKey> {
        let plaintext = self
            .get_device_keys()
            .derive_decryption_key()
            .open(&build_sealing_context(group_id), sealed)
            .ok()?;
        decode_value(&Zeroizing::new(plaintext)).ok()
    }

    /// Stores `current_key`, and the key that is `sealed` under it if this device can open that.
    pub(crate) fn accept_bundle_key(
        &mut self,
        group_id: GroupId,
        current_key: &EpochKey,
        sealed: &[u8],
    ) -> Result<()> {
        let opened = open_stored(&derive_wrapping_key(current_key), &group_id.0, sealed).ok();
        let other_key = opened.and_then(|plaintext| decode_value(&Zeroizing::new(plaintext)).ok());
        if self.insert_epoch_keys(
            group_id,
            other_key.into_iter().chain([current_key.clone()]).collect(),
        )? {
            self.review_group(group_id)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::Network;

    #[test]
    fn private_shards_are_not_sealed_under_the_key_that_a_mirror_holds() {
        let mut network = Network::new(1);
        let device = network.add_device();
        let result = network.call(device, |app| {
            let own_group = Topic::Group(app.get_own_devices_group_id().unwrap());
            let shards = Topic::PrivateShards(app.get_user_id());
            let keys = [own_group, shards].map(|topic| app.find_bundle_key(&topic).unwrap());
            Ok((keys, app.list_bundle_keys()))
        });
        let ([sync_key, shard_key], import_keys) = result.unwrap();
        assert_ne!(shard_key, sync_key);
        assert!(import_keys.contains(&shard_key) && import_keys.contains(&sync_key));
    }
}
