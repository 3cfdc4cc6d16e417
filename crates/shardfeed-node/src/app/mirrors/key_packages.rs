//! Epoch secrets that wait on a mirror, sealed to each device of the roster.
//!
//! A member hands them over in the session that gives the mirror the sync key. A mirror that confirms
//! a message therefore also holds its key.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use shardfeed_core::codec::{decode_value, encode_value};
use shardfeed_core::crypto::{EncryptionKey, MultiRecipientCiphertext};
use shardfeed_core::group::{Author, EpochId, EpochKey, Role, Standing};
use shardfeed_core::tree::DeviceCertificate;
use shardfeed_core::{GroupId, Topic, UserId};
use shardfeed_store::{AttributeOwner, LogKind, StoreError};
use zeroize::Zeroizing;

use super::key_gaps::PartitionMask;
use crate::app::Action;
use crate::{App, Event, Result};

shardfeed_store::define_tables! {
    /// Maps a group to its id and the packages for this device's user that none of its keys has opened.
    const UNOPENED_PACKAGES: Table<GroupId, (GroupId, Vec<KeyPackage>)> =
        ("volatile/unopened key packages", Derived, User);
}

/// The partition's index follows it in the name of a topic's record.
const RECORD_PREFIX: &[u8] = b"key packages";
/// Names the record of the epochs that the stored packages cover.
const EPOCHS_RECORD: &[u8] = b"key epochs";
/// Recipients are split by user id, so that a package fits one message and is cheap to load.
const PARTITION_COUNT: u8 = 16;
/// Beyond the newest of this many packages of a partition, a mirror keeps those with further epochs.
const MAX_CONCURRENT_PACKAGES: usize = 8;
/// Bounds the work of one session. The next one brings only the packages that are still needed.
const OPENED_PACKAGE_COUNT_MAX: usize = 1024;
/// The most certificates of devices that a mirror names in one session.
pub(in crate::app) const MAX_NAMED_RECIPIENTS: usize = 256;

/// Every epoch secret that one member held, for the users of one partition.
#[derive(Clone, Serialize, Deserialize)]
pub(in crate::app) struct KeyPackage {
    partition: u8,
    pub(super) epoch_ids: BTreeSet<EpochId>,
    pub(super) ciphertext: MultiRecipientCiphertext,
}

pub(super) fn compute_partition(user_id: &UserId) -> u8 {
    user_id.0[0] % PARTITION_COUNT
}

fn build_context(group_id: GroupId) -> Vec<u8> {
    [b"shardfeed v1 key package".as_slice(), &group_id.0].concat()
}

pub(super) fn build_record_name(partition: u8) -> Vec<u8> {
    [RECORD_PREFIX, &[partition % PARTITION_COUNT]].concat()
}

impl App {
    /// Lists the packages for `peer`, which has `peer_role` and can read the epochs that pass `is_held`.
    /// A member seals them for a mirror, to the devices it knows and to those of `certificates`. A
    /// mirror passes on what it stores, and gives a member only the envelopes of its user.
    pub(in crate::app) fn list_key_packages(
        &mut self,
        group_id: GroupId,
        (peer, peer_role): (&Author, Role),
        certificates: Vec<DeviceCertificate>,
        is_held: impl Fn(&EpochId) -> bool,
    ) -> Result<Vec<KeyPackage>> {
        let (record, user_id) = (self.get_stored_group(group_id)?, peer.membership.user_id);
        let mut packages = match (record.role, peer_role) {
            (Role::Mirror, Role::Mirror) => self.read_key_packages(group_id, RECORD_PREFIX)?,
            // A member holds packages if it has been a mirror.
            (_, Role::Member | Role::Admin) => {
                let mut packages = self
                    .read_key_packages(group_id, &build_record_name(compute_partition(&user_id)))?;
                for package in &mut packages {
                    package.ciphertext = package.ciphertext.select_recipient(&user_id.0);
                }
                packages.retain(|package| package.ciphertext.has_recipient(&user_id.0));
                packages
            }
            (_, Role::Mirror) => {
                let packages =
                    self.seal_key_packages(group_id, PartitionMask::MAX, certificates, is_held)?;
                if !packages.is_empty() {
                    self.schedule_key_audits(group_id)?;
                }
                return Ok(packages);
            }
        };
        packages.retain(|package| !package.epoch_ids.iter().all(&is_held));
        Ok(packages)
    }

    /// Stores `packages` if this node is a mirror of the group.
    pub(in crate::app) fn store_key_packages(
        &mut self,
        group_id: GroupId,
        packages: Vec<KeyPackage>,
    ) -> Result<()> {
        if self.get_stored_group(group_id)?.role != Role::Mirror {
            return Ok(());
        }
        packages
            .into_iter()
            .try_for_each(|package| self.store_key_package(group_id, package))
    }

    /// Stores a `package` that a removed party may have made, only for the unsafe epochs that no
    /// stored package of its partition covers. It then replaces none of those.
    pub(in crate::app) fn store_untrusted_package(
        &mut self,
        group_id: GroupId,
        mut package: KeyPackage,
    ) -> Result<()> {
        let roster = &self.load_membership_history(group_id)?.roster;
        let stored = self.read_key_packages(group_id, &build_record_name(package.partition))?;
        package.epoch_ids.retain(|epoch_id| {
            roster.is_known_epoch(epoch_id)
                && !roster.get_safe_epochs().contains(epoch_id)
                && stored.iter().all(|held| !held.epoch_ids.contains(epoch_id))
        });
        if package.epoch_ids.is_empty() {
            return Ok(());
        }
        self.store_key_packages(group_id, vec![package])
    }

    /// Lists the packages that let a mirror, or a member through a mirror, open the epochs in a bundle.
    pub(in crate::app) fn list_bundle_packages(
        &mut self,
        group_id: GroupId,
    ) -> Result<Vec<KeyPackage>> {
        let record = self.get_stored_group(group_id)?;
        match record.role {
            Role::Mirror => self.read_key_packages(group_id, RECORD_PREFIX),
            _ if record.mirror_count == 0 => Ok(Vec::new()),
            _ => self.seal_key_packages(group_id, PartitionMask::MAX, Vec::new(), |_| false),
        }
    }

    /// Whether the packages stored for the partition of `package` lack one of its epochs.
    pub(in crate::app) fn has_unpackaged_epoch(
        &self,
        group_id: GroupId,
        package: &KeyPackage,
    ) -> Result<bool> {
        let stored = self.read_key_packages(group_id, &build_record_name(package.partition))?;
        let is_missing = |epoch_id| stored.iter().all(|held| !held.epoch_ids.contains(epoch_id));
        Ok(package.epoch_ids.iter().any(is_missing))
    }

    /// Returns the keys in those of `packages` that are sealed to this device.
    pub(in crate::app) fn open_key_packages(
        &mut self,
        group_id: GroupId,
        packages: &[KeyPackage],
    ) -> Result<Vec<EpochKey>> {
        if packages.is_empty() || self.get_stored_group(group_id)?.role == Role::Mirror {
            return Ok(Vec::new());
        }
        self.save_decryption_key()?;
        let (context, user_id) = (build_context(group_id), self.get_user_id());
        let decryption_keys = self.list_decryption_keys()?;
        let (mut keys, mut unopened) = (Vec::new(), Vec::new());
        for package in packages.iter().take(OPENED_PACKAGE_COUNT_MAX) {
            let ciphertext = &package.ciphertext;
            match (decryption_keys.iter())
                .find_map(|key| ciphertext.open(&context, &user_id.0, key))
            {
                Some(plaintext) => {
                    keys.extend(decode_value::<Vec<EpochKey>>(&plaintext).unwrap_or_default())
                }
                None if ciphertext.has_recipient(&user_id.0) => unopened.push(KeyPackage {
                    ciphertext: ciphertext.select_recipient(&user_id.0),
                    ..package.clone()
                }),
                None => {}
            }
        }
        if !unopened.is_empty() && self.is_successor_primary() {
            unopened.sort_by_key(|package| Reverse(package.epoch_ids.len()));
            unopened.truncate(MAX_CONCURRENT_PACKAGES);
            self.store
                .put_row(UNOPENED_PACKAGES, &group_id, &(group_id, unopened))?;
            self.push_action(Action::Emit(Event::Devices));
        }
        Ok(keys)
    }

    /// Lists the unopened packages of the groups in which the user still takes part.
    fn list_unopened_packages(&self) -> Result<Vec<(GroupId, Vec<KeyPackage>)>> {
        let values = self.store.list_rows(UNOPENED_PACKAGES)?.into_iter();
        let mut packages = Vec::from_iter(values.map(|(_, value)| value));
        packages.retain(|(group_id, _)| {
            self.get_stored_group(*group_id)
                .is_ok_and(|record| record.is_active())
        });
        Ok(packages)
    }

    /// Whether a package that may be sealed to an earlier device of the user has a missing secret.
    pub(crate) fn has_unopened_package(&self) -> Result<bool> {
        for (group_id, packages) in self.list_unopened_packages()? {
            let epoch_ids = self.list_available_epochs(group_id)?;
            if (packages.iter()).any(|package| !package.epoch_ids.is_subset(&epoch_ids)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Tries the unopened packages with the present decryption keys. With `is_final`, no further key
    /// can be expected, and those that remain are dropped.
    pub(crate) fn reopen_key_packages(&mut self, is_final: bool) -> Result<()> {
        for (group_id, packages) in self.list_unopened_packages()? {
            self.store.delete_row(UNOPENED_PACKAGES, &group_id)?;
            let keys = self.open_key_packages(group_id, &packages)?;
            if is_final {
                self.store.delete_row(UNOPENED_PACKAGES, &group_id)?;
            }
            if !keys.is_empty() && self.insert_epoch_keys(group_id, keys)? {
                self.recompute_group_state(group_id)?;
            }
        }
        Ok(())
    }

    /// Lists the epochs whose secrets this node holds, or stores in packages as a mirror.
    pub(in crate::app) fn list_available_epochs(
        &self,
        group_id: GroupId,
    ) -> Result<BTreeSet<EpochId>> {
        let record = self.get_stored_group(group_id)?;
        if record.role != Role::Mirror {
            let readable = record.keys.iter().filter(|(_, key)| key.can_read());
            return Ok(readable.map(|(epoch_id, _)| *epoch_id).collect());
        }
        let bytes = self
            .store
            .get_attribute(AttributeOwner::Topic(Topic::Group(group_id)), EPOCHS_RECORD)?;
        Ok(bytes
            .map_or(Ok(BTreeSet::new()), |bytes| decode_value(&bytes))
            .map_err(StoreError::from)?)
    }

    /// Lists the epochs whose secrets this mirror stores sealed to a device of `user_id`.
    pub(in crate::app) fn list_packaged_epochs(
        &self,
        group_id: GroupId,
        user_id: UserId,
    ) -> Result<BTreeSet<EpochId>> {
        let name = build_record_name(compute_partition(&user_id));
        let packages = self.read_key_packages(group_id, &name)?.into_iter();
        Ok(packages
            .filter(|package| package.ciphertext.has_recipient(&user_id.0))
            .flat_map(|package| package.epoch_ids)
            .collect())
    }

    /// Certifies the members' devices that a member may not know. First come those without a log in the
    /// group, such as an invitee's, whose roots only a relay holds. Those that wrote last follow,
    /// because a member can start an epoch before it has synced.
    pub(in crate::app) fn certify_unseen_devices(
        &mut self,
        group_id: GroupId,
    ) -> Result<Vec<DeviceCertificate>> {
        let authors = self.list_log_authors(group_id)?;
        let mut seen_ids = BTreeSet::from_iter(authors.iter().map(|author| author.device_id));
        let mut certificates = Vec::new();
        for (membership, role) in self
            .load_membership_history(group_id)?
            .roster
            .iter_members()
        {
            if role != Role::Mirror && certificates.len() < MAX_NAMED_RECIPIENTS {
                let recipients = self.store.certify_recipients(&membership.user_id)?;
                let unseen = recipients
                    .iter()
                    .filter(|recipient| !seen_ids.contains(&recipient.proof().device_id()));
                certificates.extend(unseen.map(DeviceCertificate::from));
            }
        }
        let mut logs = (self.store).list_logs_of_kind(&Topic::Group(group_id), LogKind::Group)?;
        logs.sort_by_key(|log| Reverse(log.position));
        for log in logs {
            if certificates.len() >= MAX_NAMED_RECIPIENTS {
                break;
            }
            let author = self.get_log_author(&log)?;
            if seen_ids.remove(&author.device_id)
                && self.find_recipient_role(group_id, &author)?.is_some()
            {
                let user_id = author.membership.user_id;
                certificates.extend(
                    self.store
                        .read_member_certificate(&user_id, &author.device_id)?,
                );
            }
        }
        certificates.truncate(MAX_NAMED_RECIPIENTS);
        Ok(certificates)
    }

    /// Seals a package for each of `partitions`, unless every epoch passes `is_held`.
    pub(super) fn seal_key_packages(
        &mut self,
        group_id: GroupId,
        partitions: PartitionMask,
        certificates: Vec<DeviceCertificate>,
        is_held: impl Fn(&EpochId) -> bool,
    ) -> Result<Vec<KeyPackage>> {
        let epoch_ids = self.list_sealable_epochs(group_id)?;
        if epoch_ids.iter().all(is_held) {
            return Ok(Vec::new());
        }
        self.save_decryption_key()?;
        let mut by_partition = BTreeMap::<_, Vec<_>>::new();
        for (user_id, key) in self.list_package_recipients(group_id, partitions, certificates)? {
            by_partition
                .entry(compute_partition(&user_id))
                .or_default()
                .push((user_id.0, key));
        }
        by_partition
            .into_iter()
            .filter(|(partition, _)| partitions & 1 << partition != 0)
            .map(|(partition, recipients)| {
                self.seal_key_package(group_id, partition, epoch_ids.clone(), recipients)
            })
            .collect()
    }

    /// Lists the recorded epochs whose secrets this device holds.
    pub(super) fn list_sealable_epochs(&mut self, group_id: GroupId) -> Result<BTreeSet<EpochId>> {
        let (history, mut epoch_ids) = (
            self.load_membership_history(group_id)?,
            self.list_available_epochs(group_id)?,
        );
        epoch_ids.retain(|epoch_id| history.roster.is_known_epoch(epoch_id));
        Ok(epoch_ids)
    }

    /// Seals the secrets of `epoch_ids` to `recipients`, each a user id with the key of a device.
    pub(super) fn seal_key_package(
        &mut self,
        group_id: GroupId,
        partition: u8,
        epoch_ids: BTreeSet<EpochId>,
        recipients: Vec<([u8; 32], EncryptionKey)>,
    ) -> Result<KeyPackage> {
        let keys = &self.get_stored_group(group_id)?.keys;
        let keys = Vec::from_iter(epoch_ids.iter().filter_map(|epoch_id| keys.get(epoch_id)));
        let (plaintext, context) = (Zeroizing::new(encode_value(&keys)), build_context(group_id));
        let ciphertext =
            MultiRecipientCiphertext::seal(&context, &plaintext, recipients, &mut self.rng);
        Ok(KeyPackage {
            partition,
            epoch_ids,
            ciphertext,
        })
    }

    /// Lists the devices of `partitions` with a log in the group, those of this user and of its invitees, and those
    /// of `offered` that the roster admits.
    fn list_package_recipients(
        &mut self,
        group_id: GroupId,
        partitions: PartitionMask,
        offered: Vec<DeviceCertificate>,
    ) -> Result<BTreeSet<(UserId, EncryptionKey)>> {
        let mut recipients = BTreeSet::new();
        let is_selected = |user_id: &UserId| partitions & 1 << compute_partition(user_id) != 0;
        for (user_id, key, role) in self.list_key_recipients(group_id, is_selected)? {
            recipients.extend((role != Role::Mirror).then_some((user_id, key)));
        }
        let offered = offered.into_iter().take(MAX_NAMED_RECIPIENTS);
        let mut certificates =
            Vec::from_iter(offered.filter_map(|certificate| certificate.verify().ok()));
        for user_id in self
            .list_invitee_ids(group_id)
            .into_iter()
            .chain([self.get_user_id()])
        {
            certificates.extend(self.store.certify_recipients(&user_id)?);
        }
        let history = self.load_membership_history(group_id)?;
        for certificate in certificates {
            let user_id = certificate.authority().user_id;
            if let Some(device) = certificate
                .record()
                .filter(|device| device.status.is_live())
                && let Standing::Active(_, Role::Member | Role::Admin) = history
                    .roster
                    .get_device_standing(&user_id, &device.device_id)
                && history
                    .roster
                    .is_certifier_trusted(user_id, (&DeviceCertificate::from(&certificate)).into())
                && !self.is_device_removed(&user_id, &device.device_id)?
                && !self.has_missing_removal(group_id, user_id, device.device_id)?
            {
                recipients.insert((user_id, device.encryption_key));
            }
        }
        Ok(recipients)
    }

    pub(super) fn save_packaged_epochs(
        &mut self,
        group_id: GroupId,
        epoch_ids: &BTreeSet<EpochId>,
    ) -> Result<()> {
        let owner = AttributeOwner::Topic(Topic::Group(group_id));
        Ok(self
            .store
            .put_attribute(owner, EPOCHS_RECORD, &encode_value(epoch_ids))?)
    }

    /// Adds the epochs of each mirrored group's packages to their record, which a rebuild may have lost.
    pub(in crate::app) fn restore_packaged_epochs(&mut self) -> Result<()> {
        for group_id in self.store.list_stored_groups()? {
            if (self.get_stored_group(group_id)).is_ok_and(|record| record.role == Role::Mirror) {
                let packages = self.read_key_packages(group_id, RECORD_PREFIX)?;
                self.add_packaged_epochs(group_id, &packages)?;
            }
        }
        Ok(())
    }

    /// Records the epochs of `packages` whose sync keys this mirror holds. Returns all recorded epochs.
    fn add_packaged_epochs(
        &mut self,
        group_id: GroupId,
        packages: &[KeyPackage],
    ) -> Result<BTreeSet<EpochId>> {
        let mut epoch_ids = self.list_available_epochs(group_id)?;
        let record = self.get_stored_group(group_id)?;
        epoch_ids.extend(
            (packages.iter().flat_map(|package| &package.epoch_ids))
                .filter(|epoch_id| record.keys.get(epoch_id).is_some()),
        );
        self.save_packaged_epochs(group_id, &epoch_ids)?;
        Ok(epoch_ids)
    }

    /// Replaces the packages of its partition that hold no other epoch.
    fn store_key_package(&mut self, group_id: GroupId, package: KeyPackage) -> Result<()> {
        let (owner, name) = (
            AttributeOwner::Topic(Topic::Group(group_id)),
            build_record_name(package.partition),
        );
        let epoch_ids = self.add_packaged_epochs(group_id, std::slice::from_ref(&package))?;
        let mut packages = self.read_key_packages(group_id, &name)?;
        packages.retain(|held| !held.epoch_ids.is_subset(&package.epoch_ids));
        packages.insert(0, package);
        let (mut uncovered_ids, mut package_count) = (epoch_ids, 0);
        packages.retain(|package| {
            let uncovered_count = uncovered_ids.len();
            uncovered_ids.retain(|epoch_id| !package.epoch_ids.contains(epoch_id));
            package_count += 1;
            package_count <= MAX_CONCURRENT_PACKAGES || uncovered_ids.len() < uncovered_count
        });
        Ok(self
            .store
            .put_attribute(owner, &name, &encode_value(&packages))?)
    }

    pub(super) fn read_key_packages(
        &self,
        group_id: GroupId,
        prefix: &[u8],
    ) -> Result<Vec<KeyPackage>> {
        let mut packages = Vec::new();
        for (_, bytes) in self
            .store
            .list_records(AttributeOwner::Topic(Topic::Group(group_id)), prefix)?
        {
            packages.extend(decode_value::<Vec<KeyPackage>>(&bytes).map_err(StoreError::from)?);
        }
        Ok(packages)
    }
}
