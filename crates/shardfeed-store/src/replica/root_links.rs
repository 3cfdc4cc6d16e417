//! Which primaries vouch for each device, as a function of one chain of a root.

use std::collections::{BTreeMap, BTreeSet};

use shardfeed_core::DeviceId;
use shardfeed_core::tree::{DeviceStatus, RootEntry, RootOperation};

/// The `enroller_id` of an adoption which states that the linker of a listed device is unknown.
pub const UNKNOWN_LINKER_ID: DeviceId = DeviceId([0; 32]);

#[derive(Default)]
pub(super) struct LinkHistory {
    /// Maps each device to its linker and to the primary that last vouched for it.
    pub(super) links: BTreeMap<DeviceId, (DeviceId, DeviceId)>,
    /// Maps each device whose linker is unknown to the sequence of the entry that says so.
    unknown_sequences: BTreeMap<DeviceId, u64>,
    /// Maps each device to the sequence of its `EnrollDevice` entry.
    link_sequences: BTreeMap<DeviceId, u64>,
    revoked_ids: BTreeSet<DeviceId>,
    /// The primary with the delegation number 0, if it signed an entry.
    first_primary_id: Option<DeviceId>,
}

impl LinkHistory {
    pub(super) fn apply_entry(&mut self, entry: &RootEntry) {
        let (signer_id, sequence) = (entry.delegation.primary, entry.sequence);
        if entry.delegation.number == 0 {
            self.first_primary_id = Some(signer_id);
        }
        self.links.insert(signer_id, (signer_id, signer_id));
        self.unknown_sequences.remove(&signer_id);
        match &entry.operation {
            RootOperation::EnrollDevice(device_id, _) => {
                self.links.insert(*device_id, (signer_id, signer_id));
                self.link_sequences.insert(*device_id, sequence);
            }
            RootOperation::ConfirmDevice(device_id) => {
                (self.links.entry(*device_id)).and_modify(|link| link.1 = signer_id);
            }
            RootOperation::RevokeDevice(device_id, _) => {
                self.revoked_ids.insert(*device_id);
            }
            RootOperation::AdoptDevice {
                enroller_id,
                record,
            } => {
                let device_id = record.device_id;
                let Some(link) = self.links.get_mut(&device_id) else {
                    self.links.insert(device_id, (*enroller_id, signer_id));
                    // Release 0.4.0 named the signer of a certificate, which only the first primary
                    // is sure to be the linker of. Any other is unknown until an amendment names it.
                    if ![Some(device_id), self.first_primary_id].contains(&Some(*enroller_id)) {
                        self.unknown_sequences.insert(device_id, sequence);
                    }
                    return;
                };
                // Only the primary that vouches for the device amends its linker, so that the
                // revocation of that primary covers a false amendment.
                if record.status != DeviceStatus::Live || link.1 != signer_id {
                    return;
                }
                if *enroller_id == UNKNOWN_LINKER_ID {
                    self.unknown_sequences.entry(device_id).or_insert(sequence);
                } else if self.unknown_sequences.remove(&device_id).is_some() {
                    link.0 = *enroller_id;
                }
            }
            RootOperation::SettleFork { records, .. } => {
                for record in records {
                    if matches!(record.status, DeviceStatus::Revoked(_)) {
                        self.revoked_ids.insert(record.device_id);
                    }
                    (self.links.entry(record.device_id)).or_insert((signer_id, signer_id));
                }
            }
            _ => {}
        }
    }

    /// Maps each device whose linker is unknown to whether a revoked device may have linked it.
    pub(super) fn list_unknown_links(&self) -> BTreeMap<DeviceId, bool> {
        (self.unknown_sequences.iter())
            .map(|(&device_id, &sequence)| (device_id, self.has_revoked_candidate(sequence)))
            .collect()
    }

    /// Whether a revoked device may have linked the one that was adopted at `adoption_sequence`. Any
    /// device that was not linked later may have been the primary of a branch that is not stored.
    fn has_revoked_candidate(&self, adoption_sequence: u64) -> bool {
        self.revoked_ids.iter().any(|device_id| {
            (self.link_sequences.get(device_id))
                .is_none_or(|&link_sequence| link_sequence < adoption_sequence)
        })
    }
}
