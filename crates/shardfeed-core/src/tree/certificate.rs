//! Self-contained proofs of what a device may do for a user.

use serde::{Deserialize, Serialize};

use super::record::implement_serde;
use super::{
    DeviceKeys, DeviceProof, DeviceRecord, MetafeedEntry, Record, RootEntry, TreeError,
    VerifiedRootEntry,
};
use crate::codec::{DecodeError, Reader};
use crate::crypto::{Signature, VerifyingKey, compute_hash};
use crate::{DeviceId, Hash, UserId};

/// A device's status as of one root entry. It proves a link and a revocation alike.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct DeviceCertificate {
    /// The entry that commits to the device table.
    pub root_entry: RootEntry,
    /// The device's path in that table.
    pub proof: DeviceProof,
}

impl DeviceCertificate {
    /// Verifies the delegation, the entry and the path.
    pub fn verify(self) -> Result<VerifiedCertificate, TreeError> {
        VerifiedCertificate::new(self.root_entry.verify()?, self.proof)
    }
}

impl Record for DeviceCertificate {
    fn encode(&self, output: &mut Vec<u8>) {
        self.root_entry.encode(output);
        let has_proof = self.root_entry.derive_initial_proof().as_ref() != Some(&self.proof);
        output.push(has_proof.into());
        if has_proof {
            self.proof.encode(output);
        }
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let root_entry = RootEntry::decode(reader)?;
        let initial_proof = root_entry.derive_initial_proof();
        let proof = match reader.read_u8()? {
            0 => initial_proof,
            1 => Some(DeviceProof::decode(reader)?)
                .filter(|proof| Some(proof) != initial_proof.as_ref()),
            _ => None,
        };
        Ok(Self {
            root_entry,
            proof: proof.ok_or(DecodeError::Invalid("device proof flag"))?,
        })
    }
}

implement_serde!(DeviceCertificate);

/// A valid [`DeviceCertificate`]. A root entry of greater rank may have changed the status since.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct VerifiedCertificate {
    root_entry: VerifiedRootEntry,
    proof: DeviceProof,
}

impl VerifiedCertificate {
    /// Checks `proof` against `root_entry`.
    pub fn new(root_entry: VerifiedRootEntry, proof: DeviceProof) -> Result<Self, TreeError> {
        proof.verify(&root_entry)?;
        Ok(Self { root_entry, proof })
    }

    /// Returns the root entry.
    pub fn root_entry(&self) -> &VerifiedRootEntry {
        &self.root_entry
    }

    /// Returns the path in the device table.
    pub fn proof(&self) -> &DeviceProof {
        &self.proof
    }

    /// Returns the device's record, or `None` if it is not in the table.
    pub fn record(&self) -> Option<&DeviceRecord> {
        self.proof.record()
    }

    /// Whether the device was retired or revoked.
    pub fn is_removed(&self) -> bool {
        self.record()
            .is_some_and(|record| record.status.is_removed())
    }

    /// Whether the device may act for the user.
    pub fn is_live(&self) -> bool {
        self.record().is_some_and(|record| record.status.is_live())
    }

    /// Returns whom the certificate concerns and how recent it is.
    pub fn authority(&self) -> Authority {
        Authority {
            user_id: self.root_entry.user_id,
            device_id: self.proof.device_id(),
            delegation_number: self.root_entry.delegation.number,
            root_sequence: self.root_entry.sequence,
        }
    }
}

impl From<&VerifiedCertificate> for DeviceCertificate {
    fn from(certificate: &VerifiedCertificate) -> Self {
        Self {
            root_entry: RootEntry::clone(&certificate.root_entry),
            proof: certificate.proof.clone(),
        }
    }
}

/// The subject of a certificate and the position in the root that it refers to.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Authority {
    /// The user.
    pub user_id: UserId,
    /// The device.
    pub device_id: DeviceId,
    /// A statement under a greater number overrides any under a smaller one.
    pub delegation_number: u32,
    /// The sequence of the root entry.
    pub root_sequence: u64,
}

/// A live device's answer to a challenge: it holds the key that the certificate names.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuthorityProof {
    /// The chain from the user key to the device.
    pub certificate: DeviceCertificate,
    /// The device's signature over the challenge.
    pub signature: Signature,
}

impl AuthorityProof {
    /// Answers `challenge`, which must be bound to the session and to the prover's role in it.
    pub fn new(certificate: DeviceCertificate, device: &DeviceKeys, challenge: &Hash) -> Self {
        let hash = hash_challenge(&certificate.root_entry.user_id, challenge);
        Self {
            certificate,
            signature: device.signing_key().sign_hash(&hash),
        }
    }

    /// Checks that a device that was live as of the certificate signed `challenge`.
    pub fn verify(&self, challenge: &Hash) -> Result<Authority, TreeError> {
        let certificate = self.verify_identity(challenge)?;
        let authority = certificate.authority();
        if !certificate.is_live() {
            return Err(TreeError::RemovedDevice(authority.device_id));
        }
        Ok(authority)
    }

    /// Checks that the certificate's device signed `challenge`, whatever its status is.
    pub fn verify_identity(&self, challenge: &Hash) -> Result<VerifiedCertificate, TreeError> {
        let certificate = self.certificate.clone().verify()?;
        let authority = certificate.authority();
        certificate
            .record()
            .ok_or(TreeError::UnknownDevice(authority.device_id))?;
        VerifyingKey::from(authority.device_id).verify_hash(
            &hash_challenge(&authority.user_id, challenge),
            &self.signature,
        )?;
        Ok(certificate)
    }
}

fn hash_challenge(user_id: &UserId, challenge: &Hash) -> Hash {
    compute_hash("shardfeed v1 authority", &[&user_id.0, &challenge.0])
}
