//! Which devices keep their authority when their user revokes a former primary.
//!
//! A stolen primary can certify any number of devices, so a revocation cannot name them all. It
//! instead applies to every device of the user that no operation confirms. The certificates that
//! accompany logs are not used, because members may hold different ones for one device.

use std::collections::{BTreeMap, BTreeSet};

use super::{Author, Change, OperationError, Revocation, VerifiedOperation};
use crate::tree::{DeviceCertificate, DeviceStatus};
use crate::{DeviceId, UserId};

/// The primary device that signed a certificate.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Certifier {
    /// The primary device.
    pub device_id: DeviceId,
    /// The number of the delegation that made it the primary.
    pub delegation: u32,
}

impl From<&DeviceCertificate> for Certifier {
    fn from(certificate: &DeviceCertificate) -> Self {
        let delegation = &certificate.root_entry.delegation;
        Self {
            device_id: delegation.primary,
            delegation: delegation.number,
        }
    }
}

/// A verified [`OperationBody::ResumeDevice`](super::OperationBody::ResumeDevice).
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Resumption {
    user_id: UserId,
    device_id: DeviceId,
    /// The number of the delegation under which the user confirmed the device.
    delegation: u32,
    certifier: Certifier,
    /// Whether its operation has version 1, in which it ends only suspensions.
    is_legacy: bool,
}

impl Resumption {
    /// Builds the confirmation of the device of `target` by `certifier`.
    #[cfg(test)]
    pub(super) fn new(target: Author, certifier: Certifier) -> Self {
        Self {
            user_id: target.membership.user_id,
            device_id: target.device_id,
            delegation: certifier.delegation,
            certifier,
            is_legacy: false,
        }
    }

    pub(super) fn verify(proof: DeviceCertificate) -> Result<Self, OperationError> {
        let resumption = Self::from_certificate(&proof);
        proof.verify()?;
        resumption.ok_or(OperationError::DeviceNotConfirmed)
    }

    /// Returns `None` unless `certificate` shows a confirmed device or its own signer. It checks no
    /// signature.
    pub(super) fn from_certificate(certificate: &DeviceCertificate) -> Option<Self> {
        let (certifier, record) = (Certifier::from(certificate), certificate.proof.record()?);
        let delegation = match record.status {
            // The user key itself vouches for the primary device.
            _ if record.device_id == certifier.device_id && record.status.is_live() => {
                certifier.delegation
            }
            DeviceStatus::Confirmed(number) => certifier.delegation.min(number),
            _ => return None,
        };
        Some(Self {
            user_id: certificate.root_entry.user_id,
            device_id: record.device_id,
            delegation,
            certifier,
            is_legacy: false,
        })
    }
}

/// The statements of primaries in a set of operations. Each is signed under a delegation, so it
/// counts whether or not its operation has authority.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(super) struct Confirmations {
    certifiers: BTreeMap<(UserId, DeviceId), BTreeSet<Certifier>>,
    /// The latest delegation under which each device was revoked.
    revocations: BTreeMap<(UserId, DeviceId), u32>,
    resumptions: BTreeMap<(UserId, DeviceId), Vec<Resumption>>,
}

impl Confirmations {
    pub(super) fn collect(operations: &[&VerifiedOperation]) -> Self {
        let mut confirmations = Self::default();
        for operation in operations {
            confirmations.record_operation(operation);
        }
        confirmations
    }

    fn record_operation(&mut self, operation: &VerifiedOperation) {
        let mut confirm_device = |user_id, device_id, certifier| {
            let certifiers = self.certifiers.entry((user_id, device_id));
            certifiers.or_default().insert(certifier);
        };
        let signer = operation.get_signer();
        match (&operation.change, &operation.attestation) {
            (_, Some(attestation)) if operation.excluder.is_none() => confirm_device(
                signer.membership.user_id,
                signer.device_id,
                Certifier::from(&attestation.proof.certificate),
            ),
            (Change::ConfirmDevice(certifier), _) => {
                confirm_device(signer.membership.user_id, signer.device_id, *certifier)
            }
            (Change::ResumeDevice(resumption), _) => {
                let target = (resumption.user_id, resumption.device_id);
                confirm_device(target.0, target.1, resumption.certifier);
                self.resumptions
                    .entry(target)
                    .or_default()
                    .push(Resumption {
                        is_legacy: operation.is_legacy(),
                        ..*resumption
                    });
            }
            (Change::RevokeDevice(revocation), _) if revocation.requires_confirmation() => {
                for device_id in &revocation.confirmed_devices {
                    confirm_device(revocation.user_id, *device_id, revocation.certifier);
                }
                let target = (revocation.user_id, revocation.device_id);
                let delegation = self.revocations.entry(target).or_default();
                *delegation = revocation.certifier.delegation.max(*delegation);
            }
            _ => {}
        }
    }

    /// Whether a certificate by `certifier` outlasts a revocation under `delegation`.
    pub(super) fn is_trusted(
        &self,
        user_id: UserId,
        certifier: Certifier,
        delegation: u32,
    ) -> bool {
        certifier.delegation >= delegation
            || self.revocations.get(&(user_id, certifier.device_id)) <= Some(&certifier.delegation)
    }

    /// Whether `revocation` is a removal that a primary which is not revoked has ended.
    pub(super) fn is_resumed(&self, revocation: &Revocation) -> bool {
        let target = (revocation.user_id, revocation.device_id);
        let mut resumptions = self.resumptions.get(&target).into_iter().flatten();
        resumptions.any(|resumption| self.ends_suspension(resumption, revocation))
    }

    /// Whether `resumption` ends `revocation`. Besides a suspension, it ends the removals under earlier
    /// delegations that the root ignores: those by a revoked primary, and any of the present primary.
    pub(super) fn ends_suspension(&self, resumption: &Resumption, revocation: &Revocation) -> bool {
        let is_trusted = |certifier| self.is_trusted(resumption.user_id, certifier, u32::MAX);
        let is_outranked = if revocation.is_suspension {
            resumption.delegation >= revocation.certifier.delegation
        } else {
            let is_primary = resumption.device_id == resumption.certifier.device_id;
            !resumption.is_legacy
                && resumption.delegation > revocation.certifier.delegation
                && (is_primary || !is_trusted(revocation.certifier))
        };
        resumption.device_id == revocation.device_id
            && is_outranked
            && is_trusted(resumption.certifier)
    }

    /// Whether the device of `author` outlasts a revocation of another one under `delegation`.
    pub(super) fn is_confirmed(&self, author: &Author, delegation: u32) -> bool {
        let user_id = author.membership.user_id;
        let mut certifiers = self
            .certifiers
            .get(&(user_id, author.device_id))
            .into_iter()
            .flatten();
        certifiers.any(|certifier| self.is_trusted(user_id, *certifier, delegation))
    }
}
