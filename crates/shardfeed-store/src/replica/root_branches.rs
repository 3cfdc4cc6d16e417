//! The links and removals on a losing branch of a root.
//!
//! They travel to the primary as certificates, which it copies to the best chain. Every follower holds
//! those of tracked devices. Of a long root, the others go only to the holders of the whole root.

use shardfeed_core::crypto::compute_hash;
use shardfeed_core::replica::{Head, Origin};
use shardfeed_core::tree::{DeviceCertificate, Record, RootState, VerifiedCertificate};
use shardfeed_core::{DeviceId, LogId, Topic, UserId};

use super::Insertion;
use super::devices::{compute_status_head, get_partition, prove_link, trust_certificate};
use super::markers::{Marker, MarkerOwner};
use crate::{AttributeOwner, Store, StoreError};

/// The device id and the signer's id follow it in a record's name.
const RECORD_PREFIX: &[u8] = b"losing";
/// All devices that a branch of up to this many entries changes are tracked.
const SHORT_BRANCH_ENTRY_COUNT: u64 = 16;

impl Store {
    /// Lists the certificates from losing branches that only holders of the whole root keep: those
    /// of `device_id`, or all.
    pub fn list_losing_certificates(
        &self,
        user_id: &UserId,
        device_id: Option<DeviceId>,
    ) -> Result<Vec<VerifiedCertificate>, StoreError> {
        let mut prefix = RECORD_PREFIX.to_vec();
        prefix.extend(device_id.iter().flat_map(|device_id| device_id.0));
        self.list_records(AttributeOwner::Topic(Topic::User(*user_id)), &prefix)?
            .iter()
            .map(|(_, bytes)| trust_certificate(Record::from_bytes(bytes)?))
            .collect()
    }

    /// Keeps the certificate that the losing branch with `state` gives the device.
    pub(super) fn retain_branch_device(
        &mut self,
        state: &RootState,
        device_id: DeviceId,
        origin: Origin,
    ) -> Result<(), StoreError> {
        match prove_link(state, device_id)? {
            Some(certificate)
                if certificate.root_entry().sequence > SHORT_BRANCH_ENTRY_COUNT
                    && get_partition(&certificate).is_none()
                    && !self.is_device_tracked(&state.user_id(), &device_id)?
                    && !self.is_certificate_void(&certificate)? =>
            {
                self.insert_branch_certificate(&certificate, origin)
                    .map(drop)
            }
            _ => self.track_device(state, device_id, origin),
        }
    }

    /// Stores `certificate`, which applies here once its device is tracked.
    pub(super) fn insert_branch_certificate(
        &mut self,
        certificate: &VerifiedCertificate,
        origin: Origin,
    ) -> Result<Insertion, StoreError> {
        if certificate.record().is_none() {
            return Ok(Insertion::Refused);
        }
        let (entry, device_id) = (certificate.root_entry(), certificate.proof().device_id());
        let (user_id, signer_id) = (entry.user_id, entry.delegation.primary);
        let parts: [&[u8]; 3] = [&user_id.0, &device_id.0, &signer_id.0];
        let head = Head {
            log_id: LogId(compute_hash("shardfeed v1 branch certificate id", &parts).0),
            ..compute_status_head(certificate)
        };
        let name = [RECORD_PREFIX, &device_id.0, &signer_id.0].concat();
        let marker = Marker::BranchCertificate(name.clone());
        let is_new =
            self.advance_marker(MarkerOwner::for_whole_root(user_id), head, &marker, origin)?;
        if is_new {
            let bytes = DeviceCertificate::from(certificate).to_bytes();
            self.put_attribute(AttributeOwner::Topic(Topic::User(user_id)), &name, &bytes)?;
            if self.is_device_tracked(&user_id, &device_id)? {
                self.merge_certificate(certificate, origin)?;
            }
        }
        Ok(Insertion::from_changed(is_new))
    }
}
