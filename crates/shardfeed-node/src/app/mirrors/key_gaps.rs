//! Devices for which the key packages on a mirror have no envelope.
//!
//! A member that starts an epoch seals it to the devices that it knows, and may have missed any
//! number of joins. Its next audits therefore seal again each partition in which the mirror knows more.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use shardfeed_core::group::{Author, Membership, Role};
use shardfeed_core::tree::DeviceCertificate;
use shardfeed_core::{DeviceId, GroupId};
use shardfeed_sync::TokenBucket;

use super::key_packages::{MAX_NAMED_RECIPIENTS, build_record_name, compute_partition};
use crate::{App, Result};

/// A mirror checks the devices of this many members per second, which takes about a tenth of a core.
const CHECKED_MEMBERS_PER_SECOND: u64 = 512;
const CHECKED_MEMBER_BURST: u64 = 4_096;

/// Limits the checks. A mirror that takes over many groups is asked for all of their members at once.
pub(super) struct CheckBudget(TokenBucket);

impl Default for CheckBudget {
    fn default() -> Self {
        Self(TokenBucket::new(
            CHECKED_MEMBERS_PER_SECOND,
            CHECKED_MEMBER_BURST,
        ))
    }
}

/// A set of partitions, with bit `n` for partition `n`.
pub(super) type PartitionMask = u16;

/// The first partition in which some device lacks an envelope.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct KeyGaps {
    /// That partition and the later ones, which were not checked.
    pub(super) partitions: PartitionMask,
    /// The devices of the first partition that a member may not know. Without any, that partition was
    /// not checked either, and the member asks again later.
    pub(super) recipients: Vec<DeviceCertificate>,
}

/// A user's devices. Those without a log in the group have their certificate.
type Devices = BTreeMap<DeviceId, Option<DeviceCertificate>>;

impl App {
    /// Checks the packages of `partitions` against the devices that this mirror knows. `recipient_budget` is
    /// the number of certificates that still fit the answer.
    pub(super) fn find_key_gaps(
        &mut self,
        group_id: GroupId,
        mut partitions: PartitionMask,
        recipient_budget: &mut usize,
    ) -> Result<KeyGaps> {
        let mut recipients = Vec::new();
        while partitions != 0
            && recipients.is_empty()
            && *recipient_budget > 0
            && self.groups.mirrors.check_budget.0.has_tokens(self.now)
        {
            recipients = self.list_gap_recipients(group_id, partitions.trailing_zeros() as u8)?;
            if recipients.is_empty() {
                partitions &= partitions - 1;
            }
        }
        if recipients.len() > *recipient_budget {
            (recipients, *recipient_budget) = (Vec::new(), 0);
        }
        *recipient_budget -= recipients.len();
        Ok(KeyGaps {
            partitions,
            recipients,
        })
    }

    /// Returns nothing if every device of `partition` has an envelope for every epoch.
    fn list_gap_recipients(
        &mut self,
        group_id: GroupId,
        partition: u8,
    ) -> Result<Vec<DeviceCertificate>> {
        let keys = self.get_stored_group(group_id)?.keys.iter();
        let epoch_ids = BTreeSet::from_iter(keys.map(|(epoch_id, _)| *epoch_id));
        let packages = self.read_key_packages(group_id, &build_record_name(partition))?;
        let (mut recipients, mut covered) = (Vec::new(), Vec::new());
        for (membership, role) in self
            .load_membership_history(group_id)?
            .roster
            .iter_members()
        {
            let user_id = membership.user_id;
            if role == Role::Mirror || compute_partition(&user_id) != partition {
                continue;
            }
            self.groups
                .mirrors
                .check_budget
                .0
                .consume_tokens(self.now, 1);
            let devices = self.list_member_devices(group_id, membership)?;
            let complete = packages
                .iter()
                .filter(|package| package.ciphertext.count_envelopes(&user_id.0) >= devices.len());
            let is_covered = epoch_ids.is_subset(
                &complete
                    .flat_map(|package| package.epoch_ids.iter().copied())
                    .collect(),
            );
            for (device_id, certificate) in devices {
                match certificate {
                    _ if is_covered => covered.extend(certificate),
                    Some(certificate) => recipients.push(certificate),
                    None => {
                        recipients.extend(self.store.read_member_certificate(&user_id, &device_id)?)
                    }
                }
            }
        }
        if !recipients.is_empty() {
            // The new package replaces the one that has their envelopes.
            recipients.append(&mut covered);
        }
        recipients.truncate(MAX_NAMED_RECIPIENTS);
        Ok(recipients)
    }

    fn list_member_devices(
        &mut self,
        group_id: GroupId,
        membership: Membership,
    ) -> Result<Devices> {
        let mut devices = Devices::new();
        for recipient in self.store.certify_recipients(&membership.user_id)? {
            devices.insert(recipient.proof().device_id(), Some((&recipient).into()));
        }
        for device_id in self.list_joined_devices(group_id, membership.user_id)? {
            if self
                .find_recipient_role(
                    group_id,
                    &Author {
                        membership,
                        device_id,
                    },
                )?
                .is_some()
            {
                devices.insert(device_id, None);
            }
        }
        Ok(devices)
    }
}
