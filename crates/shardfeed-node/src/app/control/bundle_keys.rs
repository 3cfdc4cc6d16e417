//! Passing epoch keys in bundles, so that a rekey does not lock out members who have no link.
//!
//! The rules are those of the control channel: a key goes only to a device on the roster, a mirror
//! gets no read key, and a receiver keeps only keys that an operation commits to.

use std::collections::BTreeSet;

use shardfeed_core::codec::{decode_value, encode_value};
use shardfeed_core::crypto::{open_stored, seal_deterministic};
use shardfeed_core::group::{EpochId, EpochKey, OperationGraph, Role, Roster};
use shardfeed_core::{GroupId, Hash, Secret, Topic, UserId};
use zeroize::Zeroizing;

use crate::app::membership::{GroupState, StoredGroup};
use crate::app::mirrors::KeyPackage;
use crate::{App, Result};

fn build_sealing_context(group_id: GroupId) -> Vec<u8> {
    [b"shardfeed v1 bundle epoch key".as_slice(), &group_id.0].concat()
}

/// Derives the key that seals a group's other epoch keys. The sync key alone yields another one.
fn derive_wrapping_key(current_key: &EpochKey) -> Secret {
    let (EpochKey::Secret(secret) | EpochKey::SyncOnly(secret)) = current_key;
    secret.derive_secret("bundle wrapping key", &[])
}

/// Proves to a mirror that a holder of `sync_key` made the encoded `package`.
fn compute_package_mac(sync_key: &Secret, package: &[u8]) -> Hash {
    sync_key.compute_mac("bundle key package", package)
}

/// How one export seals a private topic.
#[derive(Debug)]
pub(crate) struct BundleSeal {
    pub(crate) group_id: GroupId,
    /// Seals the topic's batches.
    pub(crate) key: Secret,
    /// Seals `pending_invitations`.
    pub(crate) control_key: Secret,
    /// The epoch key that yields `key`, sealed to each device that may lack it.
    pub(crate) pending_invitations: Vec<Vec<u8>>,
    /// The group's current epoch key, or one that was drawn for this export.
    epoch_key: EpochKey,
    removal_digest: Hash,
}

impl App {
    /// Lists the control keys and sync keys of this device's groups, and the keys of its private shards.
    pub(crate) fn list_bundle_keys(&self) -> Vec<Secret> {
        let records = self.groups.registry.iter().map(|(_, record)| record);
        let own_record = self.find_member_group(&Topic::PrivateShards(self.get_user_id()));
        let own_keys = own_record
            .into_iter()
            .flat_map(|(_, record)| record.keys.iter());
        records
            .filter(|record| record.state == GroupState::Member)
            .flat_map(|record| {
                let sync_keys = record.keys.iter().map(|(_, key)| key.derive_sync_key());
                sync_keys.chain([record.descriptor.derive_control_key()])
            })
            .chain(own_keys.filter_map(|(_, key)| key.derive_shard_key()))
            .collect()
    }

    /// Returns the group whose key covers the private `topic`, if this device is a member.
    fn find_member_group(&self, topic: &Topic) -> Option<(GroupId, &StoredGroup)> {
        let group_id = match topic {
            Topic::Group(group_id) => *group_id,
            Topic::PrivateShards(user_id) if *user_id == self.get_user_id() => {
                self.get_own_devices_group_id()?
            }
            _ => return None,
        };
        let record = self.get_stored_group(group_id).ok()?;
        (record.state == GroupState::Member).then_some((group_id, record))
    }

    /// Like [`Self::find_member_group`], and also returns a group that the user left until its handover ends.
    fn find_exported_group(&self, topic: &Topic) -> Option<(GroupId, &StoredGroup)> {
        self.find_member_group(topic).or_else(|| {
            let Topic::Group(group_id) = *topic else {
                return None;
            };
            let record = self.get_stored_group(group_id).ok()?;
            (record.state == GroupState::Left && self.awaits_receipts(group_id))
                .then_some((group_id, record))
        })
    }

    /// Whether a bundle of this device can carry the private `topic`.
    pub(crate) fn can_export_topic(&self, topic: &Topic) -> bool {
        self.find_exported_group(topic).is_some()
    }

    /// Whether this device may hold the private `topic`, even while it lacks the current key.
    pub(crate) fn is_topic_member(&self, topic: &Topic) -> bool {
        self.find_member_group(topic).is_some()
    }

    /// Lists the founder and every user whom a stored operation adds to the group of `topic`. Former
    /// members and holders of an invite code can seal a bundle too, so its key proves no membership.
    pub(crate) fn list_bundle_authors(&mut self, topic: &Topic) -> Result<BTreeSet<UserId>> {
        let Topic::Group(group_id) = *topic else {
            return Ok(BTreeSet::new());
        };
        let history = self.load_membership_history(group_id)?;
        let invitees = (history.graph.iter()).flat_map(|operation| operation.change.get_invitees());
        let founder = self.get_stored_group(group_id)?.descriptor.founder;
        Ok(invitees
            .map(|invitee| invitee.user_id)
            .chain([founder])
            .collect())
    }

    /// Returns `None` unless `topic` is private and this device may export it. A device without the
    /// current key draws one for this export alone. A mirror cannot derive that of the private shards.
    pub(crate) fn create_bundle_seal(&mut self, topic: &Topic) -> Result<Option<BundleSeal>> {
        let Some((group_id, record)) = self.find_exported_group(topic) else {
            return Ok(None);
        };
        let control_key = record.descriptor.derive_control_key();
        let current_key = record.get_current_key().cloned();
        let needs_offers = current_key.is_none() || self.get_key_after_rekey(group_id)?.is_some();
        let epoch_key = current_key.unwrap_or_else(|| EpochKey::generate(&mut self.rng));
        let key = match topic {
            Topic::PrivateShards(_) => epoch_key.derive_shard_key(),
            _ => Some(epoch_key.derive_sync_key()),
        };
        let pending_invitations = match needs_offers {
            true => self.seal_to_roster(group_id, &epoch_key)?,
            false => Vec::new(),
        };
        let removal_digest = self
            .load_membership_history(group_id)?
            .roster
            .get_removal_digest();
        Ok(key.map(|key| BundleSeal {
            group_id,
            key,
            control_key,
            pending_invitations,
            epoch_key,
            removal_digest,
        }))
    }

    /// Whether no party has been removed since `seal` was created.
    pub(crate) fn is_bundle_seal_safe(&mut self, seal: &BundleSeal) -> Result<bool> {
        Ok(self.can_export_topic(&Topic::Group(seal.group_id))
            && self
                .load_membership_history(seal.group_id)?
                .roster
                .get_removal_digest()
                == seal.removal_digest)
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
        let record = self.get_stored_group(group_id)?;
        Ok(record
            .get_current_key()
            .filter(|_| record.keys.iter().count() > 1)
            .cloned())
    }

    /// Seals `current_key` to each device on the roster that has a log in the group.
    fn seal_to_roster(
        &mut self,
        group_id: GroupId,
        current_key: &EpochKey,
    ) -> Result<Vec<Vec<u8>>> {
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
        Ok(sealed_keys)
    }

    /// Seals every held epoch key under that of `seal`, if the group has been rekeyed. A departed
    /// member, or a mirror after a departure, has no current key, but may be the only holder of the key
    /// of the last messages.
    pub(crate) fn seal_epoch_keys(&self, seal: &BundleSeal) -> Result<Vec<Vec<u8>>> {
        let (group_id, current_key) = (seal.group_id, &seal.epoch_key);
        let record = self.get_stored_group(group_id)?;
        if record.keys.iter().count() <= 1 || !record.uncopied_revocations.is_empty() {
            return Ok(Vec::new());
        }
        let seal_key = |current_key: &EpochKey, key: &EpochKey| {
            // A mirror holds the sync key, so no read key may be sealed under it.
            let key = if current_key.can_read() {
                key.clone()
            } else {
                key.to_sync_only()
            };
            seal_deterministic(
                &derive_wrapping_key(current_key),
                &group_id.0,
                &Zeroizing::new(encode_value(&key)),
            )
        };
        // A mirror gets only the sync form of the drawn key, which is that of no epoch.
        let is_drawn = record.keys.get(&current_key.compute_epoch_id()).is_none();
        let mirror_key = (is_drawn && record.mirror_count > 0).then(|| current_key.to_sync_only());
        let sealed_keys = [current_key]
            .into_iter()
            .chain(&mirror_key)
            .flat_map(|current_key| {
                (record.keys.iter()).map(move |(_, key)| seal_key(current_key, key))
            });
        Ok(sealed_keys.collect())
    }

    /// Encodes the key packages of a group that has been rekeyed, each with its MAC under `sync_key`. A
    /// mirror does not know a key that the exporter has drawn, so that of an epoch replaces it, a safe one if possible.
    pub(crate) fn encode_bundle_packages(
        &mut self,
        group_id: GroupId,
        sync_key: &Secret,
    ) -> Result<Vec<(Vec<u8>, Hash)>> {
        if self.get_stored_group(group_id)?.keys.iter().count() <= 1 {
            return Ok(Vec::new());
        }
        let packages = self.list_bundle_packages(group_id)?;
        let (epoch_ids, record) = (
            self.list_package_epochs(group_id)?,
            self.get_stored_group(group_id)?,
        );
        let is_drawn = (record.keys.iter()).all(|(_, key)| key.derive_sync_key() != *sync_key);
        let epoch_key = (epoch_ids.iter())
            .find_map(|epoch_id| record.keys.get(epoch_id))
            .or(record.keys.iter().map(|(_, key)| key).next())
            .filter(|_| is_drawn)
            .map(EpochKey::derive_sync_key);
        let sync_key = epoch_key.as_ref().unwrap_or(sync_key);
        let encode_package = |package| {
            let bytes = encode_value(package);
            let mac = compute_package_mac(sync_key, &bytes);
            (bytes, mac)
        };
        Ok(packages.iter().map(encode_package).collect())
    }

    /// Lists the epochs whose sync keys authenticate a bundle's packages: the safe ones, and those that
    /// were safe before the departures that no operation follows. A departed member's bundle carries
    /// its departure.
    fn list_package_epochs(&mut self, group_id: GroupId) -> Result<Vec<EpochId>> {
        let history = self.load_membership_history(group_id)?;
        let mut epoch_ids = history.roster.get_safe_epochs().to_vec();
        let departure_ids = BTreeSet::from_iter(
            (history
                .iter_departures()
                .map(|departure| departure.source.id))
            .filter(|id| history.roster.get_frontier().contains(id)),
        );
        if !departure_ids.is_empty() {
            let mut graph = OperationGraph::default();
            for operation in history.graph.iter() {
                if !departure_ids.contains(&operation.source.id) {
                    graph.insert(operation.clone());
                }
            }
            let roster = Roster::compute(&self.get_stored_group(group_id)?.descriptor, &graph);
            epoch_ids.extend(roster.get_safe_epochs());
        }
        Ok(epoch_ids)
    }

    /// A member stores the keys in the encoded `package`. A mirror stores the package if it adds an
    /// epoch. It replaces others only if no removed party, except the last departed members, can have
    /// made it.
    pub(crate) fn accept_bundle_package(
        &mut self,
        group_id: GroupId,
        package: &[u8],
        mac: Hash,
    ) -> Result<()> {
        let Some((_, record)) = self.find_member_group(&Topic::Group(group_id)) else {
            return Ok(());
        };
        let epoch_id = (record.keys.iter())
            .find(|(_, key)| compute_package_mac(&key.derive_sync_key(), package) == mac)
            .map(|(epoch_id, _)| *epoch_id);
        let Ok(package) = decode_value::<KeyPackage>(package) else {
            return Ok(());
        };
        let keys = self.open_key_packages(group_id, std::slice::from_ref(&package))?;
        if self.insert_epoch_keys(group_id, keys)? {
            self.recompute_group_state(group_id)?;
        }
        if let Some(epoch_id) = epoch_id
            && self.has_unpackaged_epoch(group_id, &package)?
        {
            match self.list_package_epochs(group_id)?.contains(&epoch_id) {
                true => self.store_key_packages(group_id, vec![package])?,
                false => self.store_untrusted_package(group_id, package)?,
            }
        }
        Ok(())
    }

    /// Opens one of [`BundleSeal::pending_invitations`] if it is addressed to this device.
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
            self.recompute_group_state(group_id)?;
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
            let keys = [own_group, shards]
                .map(|topic| app.create_bundle_seal(&topic).unwrap().unwrap().key);
            Ok((keys, app.list_bundle_keys()))
        });
        let ([sync_key, shard_key], import_keys) = result.unwrap();
        assert_ne!(shard_key, sync_key);
        assert!(import_keys.contains(&shard_key) && import_keys.contains(&sync_key));
    }
}
