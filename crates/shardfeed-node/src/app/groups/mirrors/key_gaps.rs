//! Devices for which the key packages on a mirror have no envelope.
//!
//! A member that starts an epoch seals it to the devices that it knows, and may have missed any
//! number of joins. Its next audits therefore seal again each partition in which the mirror knows more.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use shardfeed_core::group::Role;
use shardfeed_core::tree::DeviceCertificate;
use shardfeed_core::{DeviceId, GroupId, UserId};

use super::key_packages::{MAX_NAMED_RECIPIENTS, build_record_name, compute_partition};
use crate::{App, Result};

/// A set of partitions, with bit `n` for partition `n`.
pub(super) type PartitionMask = u16;

/// The partitions in which some device lacks an envelope.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct KeyGaps {
    pub(super) partitions: PartitionMask,
    /// The devices of the first partition that a member may not know. They are omitted if the answer
    /// would be too long.
    pub(super) recipients: Vec<DeviceCertificate>,
}

/// A user's devices. Those without a log in the group have their certificate.
type Devices = BTreeMap<DeviceId, Option<DeviceCertificate>>;

impl App {
    /// Checks the packages of `partitions` against the devices that this mirror knows.
    pub(super) fn find_key_gaps(
        &mut self,
        group_id: GroupId,
        partitions: PartitionMask,
    ) -> Result<KeyGaps> {
        let mut gaps = KeyGaps::default();
        if partitions == 0 {
            return Ok(gaps);
        }
        let epoch_ids = BTreeSet::from_iter(
            self.get_record(group_id)?
                .keys
                .iter()
                .map(|(epoch_id, _)| *epoch_id),
        );
        for (partition, users) in self.list_partition_devices(group_id, partitions)? {
            let packages = self.read_key_packages(group_id, &build_record_name(partition))?;
            let (covered, uncovered): (Vec<_>, Vec<_>) =
                users.into_iter().partition(|(user_id, devices)| {
                    let complete = packages.iter().filter(|package| {
                        package.ciphertext.count_envelopes(&user_id.0) >= devices.len()
                    });
                    epoch_ids.is_subset(
                        &complete
                            .flat_map(|package| package.epoch_ids.iter().copied())
                            .collect(),
                    )
                });
            if uncovered.is_empty() {
                continue;
            }
            if gaps.partitions == 0 {
                for (user_id, devices) in uncovered {
                    for (device_id, certificate) in devices {
                        gaps.recipients.extend(match certificate {
                            None => self.store.read_member_certificate(&user_id, &device_id)?,
                            certificate => certificate,
                        });
                    }
                }
                // The new package replaces the one that has their envelopes.
                gaps.recipients.extend(
                    covered
                        .into_iter()
                        .flat_map(|(_, devices)| devices.into_values().flatten()),
                );
                gaps.recipients.truncate(MAX_NAMED_RECIPIENTS);
            }
            gaps.partitions |= 1 << partition;
        }
        Ok(gaps)
    }

    fn list_partition_devices(
        &mut self,
        group_id: GroupId,
        partitions: PartitionMask,
    ) -> Result<BTreeMap<u8, BTreeMap<UserId, Devices>>> {
        let mut by_partition = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (membership, role) in self.load_ledger(group_id)?.roster.iter_members() {
            let (user_id, partition) = (membership.user_id, compute_partition(&membership.user_id));
            if role != Role::Mirror && partitions & 1 << partition != 0 {
                let recipients = self.store.certify_recipients(&user_id)?;
                let devices = recipients
                    .iter()
                    .map(|recipient| (recipient.proof().device_id(), Some(recipient.into())));
                by_partition
                    .entry(partition)
                    .or_default()
                    .insert(user_id, Devices::from_iter(devices));
            }
        }
        for author in self.list_log_authors(group_id)? {
            let user_id = author.membership.user_id;
            if let Some(users) = by_partition.get_mut(&compute_partition(&user_id))
                && let Some(devices) = users.get_mut(&user_id)
                && self.find_recipient_role(group_id, &author)?.is_some()
            {
                devices.insert(author.device_id, None);
            }
        }
        Ok(by_partition)
    }
}
