//! An index from each primary device to the devices whose stored certificates it has signed.
//!
//! Only a user who revokes a device after replacing the primary needs it, so it is built then.

use shardfeed_core::tree::VerifiedCertificate;
use shardfeed_core::{DeviceId, Topic, UserId};

use crate::{AttributeOwner, Store, StoreError};

/// The signer's id and the device's id follow it in a record's name.
const SIGNER_PREFIX: &[u8] = b"certified by";

impl Store {
    /// Adds a certificate that was just stored to the index, if its user has one.
    pub(super) fn update_signer_index(
        &mut self,
        certificate: &VerifiedCertificate,
    ) -> Result<(), StoreError> {
        let owner = AttributeOwner::Topic(Topic::User(certificate.root_entry().user_id));
        if self.has_record_with_prefix(owner, SIGNER_PREFIX)? {
            self.put_attribute(owner, &build_record_name(certificate), &[])?;
        }
        Ok(())
    }

    /// Lists the devices for which a certificate or superseded removal by `signer` was stored.
    pub(super) fn list_certified_devices(
        &mut self,
        user_id: &UserId,
        signer: DeviceId,
    ) -> Result<Vec<DeviceId>, StoreError> {
        let owner = AttributeOwner::Topic(Topic::User(*user_id));
        if !self.has_record_with_prefix(owner, SIGNER_PREFIX)? {
            for tracked in self.list_tracked_certificates(user_id)? {
                for certificate in self
                    .list_superseded_removals(&tracked)?
                    .iter()
                    .chain([&tracked])
                {
                    self.put_attribute(owner, &build_record_name(certificate), &[])?;
                }
            }
        }
        let records = self.list_records(owner, &[SIGNER_PREFIX, &signer.0].concat())?;
        let device_ids = records.iter().filter_map(|(name, _)| name.last_chunk());
        Ok(device_ids.copied().map(DeviceId).collect())
    }
}

fn build_record_name(certificate: &VerifiedCertificate) -> Vec<u8> {
    let signer = certificate.root_entry().delegation.primary;
    [SIGNER_PREFIX, &signer.0, &certificate.proof().device_id().0].concat()
}
