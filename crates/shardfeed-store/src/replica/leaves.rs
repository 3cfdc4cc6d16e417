//! Creating leaf logs from their announcements.
//!
//! A leaf's certificate column holds its key, its instance and the shard entry that announced it.

use shardfeed_core::codec::{Reader, write_varint};
use shardfeed_core::crypto::VerifyingKey;
use shardfeed_core::replica::Origin;
use shardfeed_core::tree::{
    Announcement, DeviceCertificate, DeviceStatus, KEYRING_PURPOSE, LeafDescriptor, LeafKind,
    Record, ShardEntry, VerifiedCertificate, VerifiedShardEntry,
};
use shardfeed_core::{DeviceId, GroupId, Secret, Topic, UserId};

use super::devices::build_certificate_name;
use super::log_identity::compute_log_kind;
use super::{Insertion, build_empty_head};
use crate::{AttributeOwner, LogKind, LogRow, NewLog, Scope, Store, StoreError};

crate::define_tables! {
    /// Not a record of the topic, so that the keys survive the rebuild of a damaged store.
    pub(super) const ANNOUNCEMENT_KEYS: Table<GroupId, Secret> =
        ("announcement_keys", Copied, User);
}

pub(super) fn is_leaf(log: &LogRow) -> bool {
    matches!(
        log.kind,
        LogKind::Public | LogKind::Group | LogKind::Membership
    )
}

pub(super) fn compute_leaf_scope(kind: &LeafKind) -> Scope {
    match kind {
        LeafKind::Public(purpose) if purpose != KEYRING_PURPOSE => Scope::Purpose(purpose.clone()),
        LeafKind::Public(_) | LeafKind::Group(_) => Scope::Complete,
        LeafKind::Membership(_) => Scope::Always,
    }
}

pub(super) fn encode_leaf_certificate(entry: &ShardEntry, leaf: &LeafDescriptor) -> Vec<u8> {
    let mut certificate = Vec::with_capacity(288);
    certificate.extend(leaf.key.0);
    write_varint(&mut certificate, leaf.instance.into());
    entry.encode(&mut certificate);
    certificate
}

pub(super) fn decode_leaf_certificate(
    bytes: &[u8],
) -> Result<(VerifyingKey, u32, ShardEntry), StoreError> {
    let mut reader = Reader::new(bytes);
    Ok((
        VerifyingKey(reader.read_array()?),
        reader.read_varint()? as u32,
        Record::decode(&mut reader)?,
    ))
}

impl Store {
    /// Saves the key that opens the announcements of `group_id`. Until then, imports refuse the
    /// group's logs.
    pub fn register_group(
        &mut self,
        group_id: GroupId,
        announcement_key: &Secret,
    ) -> Result<(), StoreError> {
        if self.get_announcement_key(group_id)?.as_ref() == Some(announcement_key) {
            return Ok(());
        }
        self.put_row(ANNOUNCEMENT_KEYS, &group_id, announcement_key)
    }

    pub(super) fn get_announcement_key(
        &self,
        group_id: GroupId,
    ) -> Result<Option<Secret>, StoreError> {
        self.get_row(ANNOUNCEMENT_KEYS, &group_id)
    }

    /// Creates the group log `leaf`, which `entry` announces, without the rest of its shard.
    ///
    /// `certificate` is that of the announcing device. It may be `None` if the store has one.
    pub fn insert_group_log(
        &mut self,
        entry: &VerifiedShardEntry,
        leaf: &LeafDescriptor,
        certificate: Option<&VerifiedCertificate>,
        origin: Origin,
    ) -> Result<Insertion, StoreError> {
        if !self.retain_member_certificate(
            &leaf.shard.user_id,
            leaf.shard.device_id,
            certificate,
        )? {
            return Ok(Insertion::Unlinked);
        }
        Ok(Insertion::from_changed(
            self.create_leaf_row(entry, leaf, true, origin)?.is_some(),
        ))
    }

    /// Adds an announcement by this device to its shard and creates the announced log. If the
    /// device is not linked yet, both are withheld from peers until it is.
    pub fn insert_own_log(
        &mut self,
        entry: &VerifiedShardEntry,
        leaf: &LeafDescriptor,
    ) -> Result<Insertion, StoreError> {
        let insertion = self.insert_shard_entry(entry, Origin::Local)?;
        if entry.shard.index.is_private() {
            let is_linked =
                self.retain_member_certificate(&leaf.shard.user_id, leaf.shard.device_id, None)?;
            self.create_leaf_row(entry, leaf, is_linked, Origin::Local)?;
        }
        Ok(insertion)
    }

    /// Returns what the announcement of a leaf log says about it.
    pub fn describe_leaf(&self, log: &LogRow) -> Result<LeafDescriptor, StoreError> {
        let (key, instance, entry) = self.read_leaf_certificate(log)?;
        let kind = match (entry.announcement, log.topic, log.kind) {
            (Announcement::Public { purpose, .. }, ..) => LeafKind::Public(purpose),
            (_, Topic::Group(group_id), LogKind::Membership) => LeafKind::Membership(group_id),
            (_, Topic::Group(group_id), _) => LeafKind::Group(group_id),
            _ => {
                return Err(StoreError::Damaged(format!(
                    "log {} is in the wrong topic",
                    log.head.log_id
                )));
            }
        };
        Ok(LeafDescriptor {
            log_id: log.head.log_id,
            shard: entry.shard,
            kind,
            instance,
            key,
        })
    }

    pub(super) fn read_announcement(&self, log: &LogRow) -> Result<ShardEntry, StoreError> {
        Ok(self.read_leaf_certificate(log)?.2)
    }

    pub(super) fn read_leaf_key(&self, log: &LogRow) -> Result<VerifyingKey, StoreError> {
        if let Some(key) = self.new_topics.get_leaf_key(log) {
            return Ok(key);
        }
        Ok(VerifyingKey(
            Reader::new(&self.get_certificate(log.key)?).read_array()?,
        ))
    }

    fn read_leaf_certificate(
        &self,
        log: &LogRow,
    ) -> Result<(VerifyingKey, u32, ShardEntry), StoreError> {
        decode_leaf_certificate(&self.get_certificate(log.key)?)
    }

    /// Creates the log that `entry` announces if it is public, selected and new. Returns whether
    /// it did.
    pub(super) fn insert_public_log(
        &mut self,
        entry: &VerifiedShardEntry,
        status: Option<&DeviceStatus>,
        is_selected: impl Fn(&Scope) -> bool,
        origin: Origin,
    ) -> Result<bool, StoreError> {
        let Some(leaf) = entry
            .describe_public_log()
            .filter(|leaf| is_selected(&compute_leaf_scope(&leaf.kind)))
        else {
            return Ok(false);
        };
        let mut log = self.create_leaf_row(entry, &leaf, status.is_some(), origin)?;
        if let (Some(log), Some(status)) = (&mut log, status) {
            self.apply_cutoff(log, status)?;
        }
        Ok(log.is_some())
    }

    /// Returns `None` if the row exists.
    fn create_leaf_row(
        &mut self,
        entry: &ShardEntry,
        leaf: &LeafDescriptor,
        is_linked: bool,
        origin: Origin,
    ) -> Result<Option<LogRow>, StoreError> {
        let is_stored = match self.new_topics.contains_leaf(&leaf.topic(), &leaf.log_id) {
            Some(is_stored) => is_stored,
            None => self.get_log(&leaf.topic(), &leaf.log_id)?.is_some(),
        };
        if is_stored {
            return Ok(None);
        }
        let certificate = encode_leaf_certificate(entry, leaf);
        let new_log = NewLog {
            topic: leaf.topic(),
            head: build_empty_head(leaf.log_id),
            kind: compute_log_kind(&leaf.kind),
            scope: compute_leaf_scope(&leaf.kind),
            author: leaf.shard.user_id,
            certificate: &certificate,
        };
        let log = self.insert_device_log(new_log, &leaf.shard.device_id, is_linked, origin)?;
        self.new_topics.record_leaf(&log, leaf.key);
        Ok(Some(log))
    }

    /// Keeps one certificate for all group logs of a device, apart from the user's own topic, which
    /// may be absent or removed. Returns whether the device has one.
    pub(super) fn retain_member_certificate(
        &mut self,
        user_id: &UserId,
        device_id: DeviceId,
        offered: Option<&VerifiedCertificate>,
    ) -> Result<bool, StoreError> {
        let (owner, name) = (
            AttributeOwner::Author(*user_id),
            build_certificate_name(&device_id),
        );
        if self.get_attribute(owner, &name)?.is_some() {
            return Ok(true);
        }
        let offered = offered.filter(|certificate| {
            certificate.root_entry().user_id == *user_id
                && certificate
                    .record()
                    .is_some_and(|record| record.device_id == device_id)
        });
        let certificate = match offered {
            Some(certificate) => DeviceCertificate::from(certificate),
            None => match self.certify_device(user_id, device_id)? {
                Some(certificate) => DeviceCertificate::from(&certificate),
                None => return Ok(false),
            },
        };
        self.put_attribute(owner, &name, &certificate.to_bytes())
            .map(|()| true)
    }

    /// Returns the certificate that accompanies the group logs of a device.
    pub fn read_member_certificate(
        &self,
        user_id: &UserId,
        device_id: &DeviceId,
    ) -> Result<Option<DeviceCertificate>, StoreError> {
        let record = self.get_attribute(
            AttributeOwner::Author(*user_id),
            &build_certificate_name(device_id),
        )?;
        Ok(record.map(|bytes| Record::from_bytes(&bytes)).transpose()?)
    }
}
