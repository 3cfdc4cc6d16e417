//! Removals by a former primary device.
//!
//! A recovery from an outdated root certifies a removed device as live. The removal therefore keeps
//! a head of its own, and it applies until its signer is revoked.

use shardfeed_core::crypto::compute_hash;
use shardfeed_core::replica::{Head, Origin};
use shardfeed_core::tree::{DeviceCertificate, Record, VerifiedCertificate};
use shardfeed_core::{LogId, Topic};

use super::devices::{compute_status_head, get_partition, is_revocation, trust_certificate};
use super::markers::{Marker, MarkerOwner};
use crate::{AttributeOwner, Store, StoreError};

/// The device id and the signer's id follow it in a record's name.
const REMOVAL_PREFIX: &[u8] = b"removal";

impl Store {
    /// Keeps `weaker` if it is a removal under an earlier delegation than that of `stronger`.
    /// Returns whether it is new.
    pub(super) fn retain_superseded_removal(
        &mut self,
        weaker: &VerifiedCertificate,
        stronger: &VerifiedCertificate,
        origin: Origin,
    ) -> Result<bool, StoreError> {
        let (authority, signer) = (weaker.authority(), weaker.root_entry().delegation.primary);
        if !weaker.is_removed()
            || authority.delegation_number >= stronger.authority().delegation_number
            || get_partition(weaker).is_some()
        {
            return Ok(false);
        }
        let user_id = authority.user_id;
        let name = [REMOVAL_PREFIX, &authority.device_id.0, &signer.0].concat();
        let head = Head {
            log_id: LogId(
                compute_hash(
                    "shardfeed v1 superseded removal id",
                    &[&user_id.0, &authority.device_id.0, &signer.0],
                )
                .0,
            ),
            ..compute_status_head(weaker)
        };
        let marker = Marker::SupersededRemoval(name.clone());
        let is_new = self.advance_marker(MarkerOwner::for_user(user_id), head, &marker, origin)?;
        if is_new {
            let bytes = DeviceCertificate::from(weaker).to_bytes();
            self.put_attribute(AttributeOwner::Topic(Topic::User(user_id)), &name, &bytes)?;
            self.update_signer_index(weaker)?;
        }
        Ok(is_new)
    }

    /// Returns the strictest valid removal that the table of `certificate` does not reflect.
    pub fn find_unsettled_removal(
        &self,
        certificate: &VerifiedCertificate,
    ) -> Result<Option<VerifiedCertificate>, StoreError> {
        let (entry, device_id) = (certificate.root_entry(), certificate.proof().device_id());
        // The user key itself vouches for the primary device.
        if entry.delegation.number == 0
            || entry.delegation.primary == device_id
            || is_revocation(certificate)
        {
            return Ok(None);
        }
        let mut removals = Vec::new();
        for removal in self.list_superseded_removals(certificate)? {
            if (is_revocation(&removal) || !certificate.is_removed())
                && !self.is_certificate_void(&removal)?
            {
                removals.push(removal);
            }
        }
        Ok(removals
            .into_iter()
            .max_by_key(|removal| (is_revocation(removal), compute_status_head(removal))))
    }

    /// Whether a primary that is not revoked has revoked the signer of `certificate`, under any
    /// delegation. Groups then refuse the certificate, even if the root still accepts it.
    pub fn is_signer_removed(&self, certificate: &VerifiedCertificate) -> Result<bool, StoreError> {
        let entry = certificate.root_entry();
        let Some(signer) =
            self.read_tracked_certificate(&entry.user_id, &entry.delegation.primary)?
        else {
            return Ok(false);
        };
        let mut is_removed = is_revocation(&signer);
        for removal in self.list_superseded_removals(&signer)? {
            is_removed |= is_revocation(&removal) && !self.is_certificate_void(&removal)?;
        }
        Ok(is_removed)
    }

    /// Lists the superseded removals of the device of `certificate`, void ones included.
    pub(super) fn list_superseded_removals(
        &self,
        certificate: &VerifiedCertificate,
    ) -> Result<Vec<VerifiedCertificate>, StoreError> {
        let authority = certificate.authority();
        let prefix = [REMOVAL_PREFIX, &authority.device_id.0].concat();
        self.list_records(
            AttributeOwner::Topic(Topic::User(authority.user_id)),
            &prefix,
        )?
        .iter()
        .map(|(_, bytes)| trust_certificate(Record::from_bytes(bytes)?))
        .collect()
    }
}
