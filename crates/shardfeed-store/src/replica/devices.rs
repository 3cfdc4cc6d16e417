//! Device certificates.
//!
//! The store tracks the devices whose logs it holds, with the strongest certificate of each. A
//! status that limits what is shown also has a marker head, so a peer that lacks a revocation has
//! a different fingerprint whatever its root head is.

use shardfeed_core::crypto::compute_hash;
use shardfeed_core::replica::{Head, Origin};
use shardfeed_core::tree::{
    CutoffPartition, DeviceCertificate, DeviceRecord, DeviceStatus, Record, RootState, Verified,
    VerifiedCertificate, compute_root_id,
};
use shardfeed_core::{DeviceId, Hash, Topic, UserId};

use super::Insertion;
use super::markers::{Marker, MarkerOwner, compute_fork_id, compute_status_id};
use crate::{AttributeOwner, Store, StoreError};

const CERTIFICATE_PREFIX: &[u8] = b"d";
/// The number of live devices whose certificates accompany a root head.
const MAX_RECIPIENTS: usize = 8;
/// Proofs grow with the device table, so a root with more than [`LONG_ROOT_ENTRIES`] sends fewer.
const MAX_LONG_ROOT_RECIPIENTS: usize = 4;
const LONG_ROOT_ENTRIES: u64 = 64;

pub(super) fn build_certificate_name(device_id: &DeviceId) -> Vec<u8> {
    [CERTIFICATE_PREFIX, &device_id.0].concat()
}

/// Skips the signature checks of a certificate that comes from the store.
pub(super) fn trust_certificate(
    certificate: DeviceCertificate,
) -> Result<VerifiedCertificate, StoreError> {
    Ok(VerifiedCertificate::new(
        Verified::from_trusted(certificate.root_entry),
        certificate.proof,
    )?)
}

/// Computes the head of a device's status marker. A later delegation outranks an earlier one; under
/// one delegation the order is link, suspension, confirmation, retirement and revocation, and of two
/// revocations the one that preserves fewer entries wins.
pub(super) fn compute_status_head(certificate: &VerifiedCertificate) -> Head {
    let authority = certificate.authority();
    let (severity, hash) = match certificate.record().map(|record| &record.status) {
        Some(status @ DeviceStatus::Revoked(cutoffs)) => {
            let preserved_count = cutoffs
                .iter()
                .map(|cutoff| cutoff.sequence)
                .fold(0, u64::saturating_add);
            let severity = u64::from(u32::MAX).saturating_sub(preserved_count).max(5);
            (
                severity,
                compute_hash("shardfeed v1 device status", &[&status.to_bytes()]),
            )
        }
        Some(DeviceStatus::Retired) => (4, Hash::default()),
        Some(DeviceStatus::Confirmed(number)) if *number == authority.delegation_number => {
            (3, Hash::default())
        }
        Some(DeviceStatus::Suspended(_)) => (2, Hash::default()),
        _ => (1, Hash::default()),
    };
    Head {
        log_id: compute_status_id(&authority.user_id, &authority.device_id),
        sequence: u64::from(authority.delegation_number) << 32 | severity,
        hash,
    }
}

pub(super) fn get_partition(certificate: &VerifiedCertificate) -> Option<CutoffPartition> {
    certificate.record().and_then(CutoffPartition::from_record)
}

pub(super) fn is_revocation(certificate: &VerifiedCertificate) -> bool {
    certificate
        .record()
        .is_some_and(|record| matches!(record.status, DeviceStatus::Revoked(_)))
}

/// Orders the certificates of one device. A removal on any branch outranks a later link.
fn compute_strength(certificate: &VerifiedCertificate) -> impl Ord + use<> {
    let entry = certificate.root_entry();
    (compute_status_head(certificate), entry.rank(), entry.hash())
}

impl Store {
    /// Adds a certificate to the topic of its user, without the rest of the root. A proof of
    /// absence is refused: anyone can derive one for any device id.
    pub fn insert_device_certificate(
        &mut self,
        certificate: &VerifiedCertificate,
        origin: Origin,
    ) -> Result<Insertion, StoreError> {
        if certificate.record().is_none() {
            return Ok(Insertion::Refused);
        }
        let is_new_head = self.advance_root_head(DeviceCertificate::from(certificate), origin)?;
        let is_stronger = self.merge_certificate(certificate, origin)?;
        if is_stronger {
            // The whole root may hold a later status of a device that was not tracked until now.
            let authority = certificate.authority();
            let state = self.load_root_state(&authority.user_id)?;
            self.track_device(&state, authority.device_id, origin)?;
        }
        Ok(Insertion::from_changed(is_new_head || is_stronger))
    }

    /// Returns the certificate that decides the status of a linked device: a valid removal on any
    /// branch of the root, or else the one under the latest delegation.
    pub fn certify_device(
        &mut self,
        user_id: &UserId,
        device_id: DeviceId,
    ) -> Result<Option<VerifiedCertificate>, StoreError> {
        let Some(strongest) = self.find_strongest_certificate(user_id, device_id)? else {
            return Ok(None);
        };
        Ok(self.find_unsettled_removal(&strongest)?.or(Some(strongest)))
    }

    fn find_strongest_certificate(
        &mut self,
        user_id: &UserId,
        device_id: DeviceId,
    ) -> Result<Option<VerifiedCertificate>, StoreError> {
        let from_chain = prove_link(&self.load_root_state(user_id)?, device_id)?;
        let tracked = self.read_tracked_certificate(user_id, &device_id)?;
        Ok(tracked
            .into_iter()
            .chain(from_chain)
            .max_by_key(compute_strength))
    }

    /// Lists the certificates of the devices whose logs are stored, and of those that a losing
    /// branch of the root changed.
    pub fn list_device_certificates(
        &self,
        user_id: &UserId,
    ) -> Result<Vec<VerifiedCertificate>, StoreError> {
        let mut certificates = self.list_tracked_certificates(user_id)?;
        certificates.retain(|certificate| get_partition(certificate).is_none());
        Ok(certificates)
    }

    /// Like [`Self::list_device_certificates`], with the certificates of cut-off partitions.
    pub fn list_tracked_certificates(
        &self,
        user_id: &UserId,
    ) -> Result<Vec<VerifiedCertificate>, StoreError> {
        self.list_records(
            AttributeOwner::Topic(Topic::User(*user_id)),
            CERTIFICATE_PREFIX,
        )?
        .iter()
        .map(|(_, bytes)| trust_certificate(Record::from_bytes(bytes)?))
        .collect()
    }

    /// Lists up to eight devices that are live as of the root head, for sealing an invitation.
    pub fn list_recipient_devices(
        &mut self,
        user_id: &UserId,
    ) -> Result<Vec<DeviceRecord>, StoreError> {
        let certificates = self.certify_recipients(user_id)?;
        Ok(certificates
            .iter()
            .filter_map(|certificate| certificate.record().cloned())
            .collect())
    }

    /// Certifies the [recipients](Self::list_recipient_devices): the primary device, then devices
    /// that have written logs.
    pub fn certify_recipients(
        &mut self,
        user_id: &UserId,
    ) -> Result<Vec<VerifiedCertificate>, StoreError> {
        let limit = match self.get_root_head(user_id)? {
            Some(head) if head.sequence > LONG_ROOT_ENTRIES => MAX_LONG_ROOT_RECIPIENTS,
            _ => MAX_RECIPIENTS,
        };
        self.certify_live_devices(user_id, limit)
    }

    /// Like [`Self::list_recipient_devices`], whatever the length of the root is.
    pub fn list_keyring_recipients(
        &mut self,
        user_id: &UserId,
    ) -> Result<Vec<DeviceRecord>, StoreError> {
        let certificates = self.certify_live_devices(user_id, MAX_RECIPIENTS)?;
        let records = certificates.iter().filter_map(VerifiedCertificate::record);
        Ok(records.cloned().collect())
    }

    fn certify_live_devices(
        &mut self,
        user_id: &UserId,
        limit: usize,
    ) -> Result<Vec<VerifiedCertificate>, StoreError> {
        let Some(head) = self.get_root_head(user_id)? else {
            return Ok(Vec::new());
        };
        let (tracked, state) = (
            self.list_device_certificates(user_id)?,
            self.load_root_state(user_id)?,
        );
        let records = tracked
            .iter()
            .filter_map(VerifiedCertificate::record)
            .chain(state.list_devices());
        let live_ids = records
            .filter(|record| record.status.is_live())
            .map(|record| record.device_id);
        let mut recipients: Vec<VerifiedCertificate> = Vec::new();
        for device_id in std::iter::once(head.delegation.primary).chain(live_ids) {
            if recipients.len() == limit {
                break;
            }
            if recipients
                .iter()
                .all(|recipient| recipient.proof().device_id() != device_id)
            {
                let certificate = self.certify_device(user_id, device_id)?;
                recipients.extend(certificate.filter(|certificate| {
                    certificate.root_entry().hash() == head.hash() && certificate.is_live()
                }));
            }
        }
        Ok(recipients)
    }

    pub(super) fn read_tracked_certificate(
        &self,
        user_id: &UserId,
        device_id: &DeviceId,
    ) -> Result<Option<VerifiedCertificate>, StoreError> {
        self.get_attribute(
            AttributeOwner::Topic(Topic::User(*user_id)),
            &build_certificate_name(device_id),
        )?
        .map(|bytes| trust_certificate(Record::from_bytes(&bytes)?))
        .transpose()
    }

    /// Whether the user has a revoked device and `device_id` is not one.
    pub(crate) fn is_other_device_revoked(
        &self,
        user_id: &UserId,
        device_id: Option<DeviceId>,
    ) -> Result<bool, StoreError> {
        let mut has_revoked_device = false;
        for certificate in self.list_device_certificates(user_id)? {
            if self
                .compute_effective_status(&certificate)?
                .get_cutoffs()
                .is_some()
            {
                if Some(certificate.proof().device_id()) == device_id {
                    return Ok(false);
                }
                has_revoked_device = true;
            }
        }
        Ok(has_revoked_device)
    }

    /// Whether a change of the device's status affects stored logs.
    pub(super) fn is_device_tracked(
        &self,
        user_id: &UserId,
        device_id: &DeviceId,
    ) -> Result<bool, StoreError> {
        Ok(self.read_tracked_certificate(user_id, device_id)?.is_some()
            || !self.list_withheld_logs(user_id, device_id)?.is_empty())
    }

    /// Merges the certificate that `state` gives the device, unless it is void.
    pub(super) fn track_device(
        &mut self,
        state: &RootState,
        device_id: DeviceId,
        origin: Origin,
    ) -> Result<(), StoreError> {
        if let Some(certificate) = prove_link(state, device_id)?
            && !self.is_certificate_void(&certificate)?
        {
            self.merge_certificate(&certificate, origin)?;
        }
        Ok(())
    }

    /// Returns the status that applies to the public logs of a device, and starts to track it.
    /// Returns `None` if no stored record links the device to the user.
    pub(super) fn resolve_device_status(
        &mut self,
        user_id: &UserId,
        device_id: DeviceId,
        origin: Origin,
    ) -> Result<Option<DeviceStatus>, StoreError> {
        let mut certificate = self.read_tracked_certificate(user_id, &device_id)?;
        if certificate.is_none() {
            certificate = prove_link(&self.load_root_state(user_id)?, device_id)?;
            if let Some(certificate) = &certificate {
                self.merge_certificate(certificate, origin)?;
            }
        }
        certificate
            .map(|certificate| self.compute_effective_status(&certificate))
            .transpose()
    }

    /// Proves every tracked device again, after a change of the delegation or of the best chain.
    pub(super) fn refresh_all_devices(
        &mut self,
        user_id: &UserId,
        origin: Origin,
    ) -> Result<(), StoreError> {
        for tracked in self.list_tracked_certificates(user_id)? {
            let strongest = self
                .find_strongest_certificate(user_id, tracked.proof().device_id())?
                .unwrap_or(tracked);
            if !self.merge_certificate(&strongest, origin)? {
                self.publish_status(&strongest, origin)?;
            }
        }
        Ok(())
    }

    /// Stores `certificate` if it is stronger than the tracked one, or a new superseded removal.
    /// Returns whether it did.
    pub(super) fn merge_certificate(
        &mut self,
        certificate: &VerifiedCertificate,
        origin: Origin,
    ) -> Result<bool, StoreError> {
        let authority = certificate.authority();
        let (user_id, device_id) = (authority.user_id, authority.device_id);
        let tracked = self.read_tracked_certificate(&user_id, &device_id)?;
        if let Some(tracked) = &tracked {
            if compute_strength(tracked) >= compute_strength(certificate) {
                let is_retained = self.retain_superseded_removal(certificate, tracked, origin)?;
                if is_retained || self.is_status_marker_behind(tracked)? {
                    self.publish_status(tracked, origin)?;
                }
                return Ok(is_retained);
            }
            self.retain_superseded_removal(tracked, certificate, origin)?;
        }
        let bytes = DeviceCertificate::from(certificate).to_bytes();
        self.put_attribute(
            AttributeOwner::Topic(Topic::User(user_id)),
            &build_certificate_name(&device_id),
            &bytes,
        )?;
        self.update_signer_index(certificate)?;
        if tracked.is_none() {
            self.release_withheld_logs(certificate)?;
        }
        self.publish_status(certificate, origin)?;
        if is_revocation(certificate) && authority.delegation_number > 0 {
            for other_id in self.list_certified_devices(&user_id, device_id)? {
                if let Some(other) = self.read_tracked_certificate(&user_id, &other_id)? {
                    self.publish_status(&other, origin)?;
                }
            }
        }
        if tracked.is_none() && self.needs_status_marker(certificate)? {
            for losing in self.list_losing_certificates(&user_id, Some(device_id))? {
                self.merge_certificate(&losing, origin)?;
            }
        }
        Ok(true)
    }

    /// Updates the status marker of a device, if it needs one, and the limits of its public logs.
    fn publish_status(
        &mut self,
        certificate: &VerifiedCertificate,
        origin: Origin,
    ) -> Result<(), StoreError> {
        let authority = certificate.authority();
        if !self.needs_status_marker(certificate)? {
            return Ok(());
        }
        let (owner, marker) = (
            MarkerOwner::for_user(authority.user_id),
            Marker::DeviceStatus(authority.device_id),
        );
        self.advance_marker(owner, compute_status_head(certificate), &marker, origin)?;
        self.apply_certificate(certificate)
    }

    fn needs_status_marker(&self, certificate: &VerifiedCertificate) -> Result<bool, StoreError> {
        let user_id = &certificate.root_entry().user_id;
        Ok(is_revocation(certificate)
            || self.get_delegation_number(user_id)? > 0
            || certificate.authority().delegation_number > 0
            || self.is_root_forked(user_id)?)
    }

    /// A store of release 0.1.0 lacks some markers, and has lower ones for retirements.
    fn is_status_marker_behind(
        &self,
        certificate: &VerifiedCertificate,
    ) -> Result<bool, StoreError> {
        let head = compute_status_head(certificate);
        let topic = Topic::User(certificate.root_entry().user_id);
        Ok(self.needs_status_marker(certificate)?
            && self
                .get_log(&topic, &head.log_id)?
                .is_none_or(|row| row.head < head))
    }

    /// A losing branch is not a head, so only status markers carry its links to the primary.
    fn is_root_forked(&self, user_id: &UserId) -> Result<bool, StoreError> {
        let fork_id = compute_fork_id(&compute_root_id(user_id));
        Ok(self.get_log(&Topic::User(*user_id), &fork_id)?.is_some())
    }

    /// Whether a later primary has revoked the primary that signed `certificate`. A primary that
    /// was only replaced is still trusted, so a recovery from an outdated root unlinks no device.
    pub fn is_certificate_void(
        &self,
        certificate: &VerifiedCertificate,
    ) -> Result<bool, StoreError> {
        let entry = certificate.root_entry();
        let signer = self.read_tracked_certificate(&entry.user_id, &entry.delegation.primary)?;
        Ok(signer.is_some_and(|signer| {
            is_revocation(&signer) && signer.authority().delegation_number > entry.delegation.number
        }))
    }

    /// A void certificate shows nothing new until one under a later delegation replaces it.
    pub(super) fn compute_effective_status(
        &self,
        certificate: &VerifiedCertificate,
    ) -> Result<DeviceStatus, StoreError> {
        let removal = self.find_unsettled_removal(certificate)?;
        Ok(match removal.as_ref().unwrap_or(certificate).record() {
            Some(record) if !self.is_certificate_void(certificate)? => record.status.clone(),
            _ => DeviceStatus::Revoked(Vec::new()),
        })
    }
}

/// Returns the certificate of `device_id` against the head of `state`, if it was ever linked.
pub(super) fn prove_link(
    state: &RootState,
    device_id: DeviceId,
) -> Result<Option<VerifiedCertificate>, StoreError> {
    let certificate = state.certify_device(device_id);
    certificate
        .filter(|certificate| certificate.proof.record().is_some())
        .map(trust_certificate)
        .transpose()
}
